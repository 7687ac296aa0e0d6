# 1404: Nodes on one address sent most of rain and snow

Subsystem: The shuffle, and its speed

**Problem.** Nodes that shared an address neither compressed their blocks nor used upper bounds, to save processor time. But dry hours and missing values pass any filter, and only compression removes them.
Such nodes sent 69% of rain and 93% of snow, and a benchmark of many nodes on one address tested another design than a cluster runs.

One tile, a p90, blocks of 12 hours. Sent and most held, in % of the input, and the time of reader and owner:

| | Synthetic | Rain | Sea with gaps |
|---|---|---|---|
| As on one address | 22%, 16%, 66 ms | 75%, 49%, 108 ms | 66%, 45%, 78 ms |
| With upper bounds | 18%, 8%, 84 ms | 71%, 32%, 113 ms | 66%, 33%, 98 ms |
| And compressed | 6.4%, 2.7%, 103 ms | 7.3%, 3.5%, 199 ms | 4.5%, 2.0%, 132 ms |
| As in a cluster, with seven pairs of bounds | 5.6%, 2.0%, 110 ms | 6.8%, 2.3%, 157 ms | 4.1%, 1.4%, 178 ms |

Treating every gang as a cluster would be simplest, but would cost a lone node about 0.2 core-seconds a GB. Between processes, each byte also costs TLS and two copies.

**Choice.** Only a gang of one node saves the processor time, and only if its input is at most three times its memory. Beyond that it would spill what it holds. Addresses no longer matter.
`bench.scale.many_nodes` gives each node an address of its own, since the width of a gang still depends on its machines.

Readers also stopped using bounds that saved under a sixth of the bytes, before compression (journal 019). That turned them off for dry or masked tiles, where they do pay, and the rule is gone.
