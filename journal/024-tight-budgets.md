# 024: Lowering the least memory that a job needs

Subsystem: Memory and disk budgets

**The problem.** Asked for year x 75 x 75 tiles under the small budgets that force a spill, `plan`
refused jobs that should fit. These are the least `--memory` that it named for 150 x 150 on four nodes.

| | before (0baf707) | after (4824bc5) |
|---|---|---|
| rechunk, ample scratch | 456 MiB | 245 MiB |
| rechunk, no scratch | 746 MiB | 516 MiB |
| 90th percentile, 64 MiB of scratch | 315 MiB | 100 MiB |
| 90th percentile, no scratch | 315 MiB | 158 MiB |

**A rechunk held its chunk twice,** once plain and once compressed. zstd's stream copies its input to a
window, so the output can overwrite what has been read, given a little room in front. Its cost in time
was not measured against the call that it replaces. Writing a chunk in slabs would need still less, but
a staged file's name holds its checksum, so the whole file must exist first. That was not tried: a
rechunk still needs memory for one chunk, and for two with gzip or Blosc.

**A quantile kept every value** whenever a merge took over half of the memory, which is just when room
is short. Now, if the usual sizing needs a second pass or does not fit, a thrifty one is tried: it merges
whatever that takes, at twice the tail and not three times.

**What remains.** In 362 random requests, each run with ample budgets and again near the least that was
named, all bytes were equal. One run, with 35 small sub-shuffles of zstd input under `--memory 20MiB`,
peaked at 54 MiB, where an idle node takes 18. The same kind of job peaked at 54 MiB under 32 MiB, and at
57 MiB under 48 MiB. So under about 48 MiB the slack does not cover what threads, code pages and the heap
take. More slack there would refuse the main job at 32 MiB. Such budgets have since been refused (025).
