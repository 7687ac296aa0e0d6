# 3001: A running correction passed for an interrupted one

Subsystem: Updates and edits

**Found by** rounds of simultaneous writers, in rounds 6, 27 and 62 of three stores.

**The method.** `GRIDSHIFT_EXAMPLES=200 pytest tests/faults/test_rounds_of_writers.py` makes 200 rounds in each of five kinds of store: a result and a store of xarray's (format 2 or 3), each in a folder and in S3, and a repository. In a round, four processes wait at a barrier, and then each makes one call in the same chunk: a region write, `+ 1` in place on a day that all share, an append, or a new variable. Any error fails the test. After each round the store must equal a model, and a result must pass `verify`.

**How it showed.** Of two processes that each added 1 in place, one was refused: "an interrupted call with this request was finished". Nothing had been interrupted.

**Cause.** The second call saw the first one's mark ([2330](2330-each-edit-is-reported-by-one-call.md)). By the time it read the history, the first had replaced the mark, which passed for a later change of the values. Two equal corrections that also read another source were refused whenever one saw the other's mark.

**Fix.** One function makes all these refusals. It waits up to 10 s for the mark to go, and refuses only if it has removed the mark itself. Otherwise the call is tried again. A refusal after a real kill comes 10 s later, and a call that is paused for that long still passes for killed.

**The outcome.** With the fix, all 1,000 rounds (4,000 calls) ended with no error, on one machine of 32 cores under a load of 60 to 250.

**Not a bug.** A selection by a list or a mask belongs to the labels that it was made from ([2360](2360-pinned-coordinates.md)), so such a correction is refused if an append comes first. The rounds select by slices.

**Test.** `test_a_correction_that_is_about_to_report_does_not_pass_for_an_interrupted_one`, and two rounds in each store.
