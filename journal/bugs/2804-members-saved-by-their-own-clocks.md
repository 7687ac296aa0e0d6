# 2804: A replaced node made periodic checkpoints useless

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the known issues, and the list of known bugs, X25.

**How it showed.** Nodes were replaced after two and three minutes, and all crashed after eleven. Nothing had been saved.

**Cause.** Each member saved ten minutes after its own start. Input is read again for whichever shard lacks it, so the oldest checkpoint decides.

**Fix.** Members tell their leader how old the attempt is, and all save by the oldest clock.

A member also saved nothing, and said nothing, if the inputs were not listed yet or DEST took 4 s to answer. It now waits for both until its deadline, and then logs `checkpoint_failed`. That cause of X25 was found by reading. Its other half, a checkpoint whose batches do not suit the new nodes, is documented.

**Test.** `nodes_that_replace_others_save_when_those_would_have`.
