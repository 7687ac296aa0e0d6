# 2461: `down` took a slow lease for a dead cluster

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's tools, f10.

**How it showed.** With `--silence 30s` and a hung coordinator it stopped nothing, and exited with 0.

**Cause.** A lease that was unchanged for 5 s counted as deserted, whatever `--silence` was.

**Fix.** The lease records `--silence` (format 6), and clients wait for a takeover. 1.25 times the silence was too short: a takeover was seen after 1.73 times. One run in eight under load also asked the new coordinator before its own node had joined, and counted none, so `down` waits for that. `down` on a dead cluster with a long silence now takes that long too.

**Test.** `test_down_waits_for_a_takeover_under_a_long_silence`.
