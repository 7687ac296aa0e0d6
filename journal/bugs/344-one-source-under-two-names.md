# 344: A change between two stages went unnoticed if the source had two names

Subsystem: Sources that change, resuming and upgrades

**How it showed.** `max(x - x.max())` was 997, when the two `x` were a glob and one of its files, or a folder and a link, and a chunk changed between the stages (g14).

**Cause.** Stages were rechecked only if they read a variable of the same name.

**Fix.** Variables of different sources count as possibly the same, since no comparison of names can rule that out. If that makes more than 512 sub-shuffles to recheck, it is left to [the final check](343-the-final-check.md), so no request is newly refused.

**Cost.** A later stage lists the inputs of the earlier ones on other sources again.

**Test.** `test_two_stages_that_read_one_source_under_two_names`.
