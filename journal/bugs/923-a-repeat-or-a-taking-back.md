# 923: A submission is either repeated or undone, never both

Subsystem: Lost nodes, stragglers and coordinators

**How it showed.** A coordinator failed to save a job, and stalled while it closed the claim. The closing then failed the repeated submission under its successor ([872](872-a-late-closing.md)).

**Cause.** The repeat looked for the closing, and kept its generation if there was none yet.

**Fix.** Both take the generation's next *turn*, a small file that is created by put-if-absent. A taking back closes the claim only after it has won a turn, and gives up at the turn of a later coordinator.
A repeat that finds a taking back gets a new generation, or is refused if its record was recovered. Otherwise it keeps the generation, so a save that arrives late still names the right one.

**Cost.** A repeated submission writes a file in DEST, and a taking back one more. If DEST is silent, a recovered job is acknowledged without its turn, as before.

**Tests.** `test_a_late_taking_back_leaves_the_claim_of_the_repeated_submission`, `test_a_taking_back_that_begins_late_does_not_fail_the_repeat`.
