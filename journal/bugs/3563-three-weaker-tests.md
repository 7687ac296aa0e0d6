# 3563: Three tests that had got weaker

Subsystem: Tests, simulation and outside checks

**Found by** the reading in [3300](../3300-further-changed-tests-and-closures-read-again.md), and [3203](3203-five-simulated-tests-traced.md). The fourth is in [3562](3562-the-healthy-job-kept-nothing.md).

**Bounds: restored.** Nothing checked that a reader uses the bounds that it receives ([3253](3253-a-test-of-tuning-depended-on-timing.md)). In the simulation the links carry 2.4 to 2.5 MB with bounds and 18.4 MB without, whatever the machine's load.
`readers_leave_out_what_the_bounds_of_a_quantile_exclude` demands under a quarter, and catches the planted bug `readers-ignore-bounds`.

**The updates' 2,400 seeds: not restored.** Of the first 2,000, 493 have several partial updates, and the old test demanded over 500. Of 2,400, 606 have. Every seed is checked as before, so the test now checks more runs, and as many of that kind.
It would miss only that such runs have become up to a sixth rarer. They have, because markers make an update longer. To get the old rate back takes another workload, or no markers.

**Six quantiles: not restored.** With the four latencies of the test they wait 2.11, 2.28, 2.14 and 2.18 times as long as one, and the limit is 2.1. The limit stands in the expected failure, which also notices a ratio over 2.5. Only speed work would meet it.
