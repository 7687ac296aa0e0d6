# 3942: A check that had a case only by luck

Subsystem: Tests, simulation and outside checks

The short record of revisions once failed because no node had used its scratch, so the check of that budget had no case. In our own run without a spilling job it had one case, among 24 nodes.

| Request of a further user, on nodes with 96 MiB of memory and 32 MiB of scratch | Spilled |
|---|---|
| A median of one year of 60 x 80 cells | 0 MiB on one node, and 3 on six |
| A rechunk of that year | 52 and 25 MiB, but it sends 105 over slow links |
| A median of six years | Refused: a tile of 48 MiB does not fit |
| A median of four years, in tiles of 10 x 10 | 0 or 1 MiB on two to six nodes, and 85 on nine |
| **The same in tiles of 10 x 20** | 102 to 108 MiB on two, four, six and nine nodes, and it sends under 60 |

With the last, the check had five cases. The other users' stories and seeds are unchanged.

We read every other check and forgery for the same fault. Their cases come from stories that repeat until they have caught their moment, or from every job.
Three in the first record are likely and not certain: spill, years from statistics, and hits in the local caches. One run had spill on 15 nodes and 19 such years, so we left them.
