# 957: Two coordinators handed over to each other for ever

Subsystem: Slow, silent and unreachable stores

**How it showed.** One node could not list a source, and the other could not read its chunks. The operator's request never ended, and caused 122 elections in 45 s. A user's did the same at its [pace](743-paced-handovers.md).

**Cause.** A successor must pass a probe of what its predecessor lacks ([950](950-a-planner-that-times-out.md)), and may lack something else. Nothing counted the handovers of one request.
A large node that cannot fence a job would likewise take turns with a small one that [cannot read its plan](954-a-plan-too-large-to-read.md).

**Fix.** The lease lists the request or job of each of the last 64 handovers, beside the users. Each has four. Then the coordinator reports its error.

**Cost.** A request fails if five coordinators in a row each lack something else, though a sixth would not.

**Test.** `test_nodes_that_lack_different_things_do_not_hand_over_for_ever`.
