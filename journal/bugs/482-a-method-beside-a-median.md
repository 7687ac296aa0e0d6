# 482: `--method` was ignored for a median

Subsystem: Reductions, expressions and climate indices

**How it showed.** `--reduce median --method lower` gave the interpolated median, and its history said `lower` (a06).

**Cause.** `median` takes no method, and an unused `--method` was only noted.

**Fix.** The six methods whose quantile 0.5 is not the median are refused beside `median`, with the spelling to use, unless there is a quantile to take them, as in Python. The other seven give the same number, and stay. The recorded case `method_of_a_median` now uses one of those; only its `history` changed.

**Test.** `bad_requests_say_what_to_change`.
