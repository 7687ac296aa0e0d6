# 1901: Two full-size years on 499 machines, and what two lost leaders cost

Subsystem: The shuffle, and its speed

Kind: measurement

600 machines were refused again, as in [1701](1701-the-main-job-on-600-machines.md), so this ran on 500, of which one served S3. Each row ran once, without LTO.
As for [1900](1900-the-cycles-of-a-wide-gang.md), the records were lost, and the figures are from notes. The first answer was checked, and the second had its bytes.

| 17.7 TB | Seconds | Input read | Sent |
|---|---|---|---|
| No fault, on new machines | 165 | 1.005 | 9.0% |
| 125 machines killed after 82 s, both leaders among them | 276 | 1.153 | 11.3% |

The target is 100 s on 600 machines. In proportion they would take 137 s, so it is missed. The target of 1.3 reads is met.

## Why the loss cost so much time

Decoding took 114 s in the second run, and 12 in the first. Nobody knows what a crashed leader was reading, so after two such crashes every batch counted as a possible poison input
([1361](1361-decoding-in-a-child-process.md)). All 9,820 remaining inputs were then decoded in a child process.

| Option | |
|---|---|
| Raise the number of crashes | Not built. A poison input would kill more leaders, and 45 gangs would still reach any number at once. |
| **In a gang of more than eight, suspect only the new leader's own reads** | Chosen (2a8dcc1e). Any other reader's crash shows its batches, so only the leader needs the protection. |

The simulation now loses two leaders of a wide gang, and gives such a gang a poison chunk.

## The rerun on 255 machines

What does a quarter lost, with a leader among them twice, now cost in time on separate machines? The child's cost shows only with chunks of 1 GB on one core, which takes 255 machines for a year.
The same run gives the released build's figures, with their records.

That was 7b77da14, with LTO. An eighth of the machines and the leader were killed after 56 s, and another eighth and the next leader after 81 s. [Scale](../docs/scale.md) has all its runs.

| One full-size year, once each | Seconds | Of them decoding | Input read |
|---|---|---|---|
| No fault | 137 | 11 | 1.00 |
| 66 machines killed | 168 | 13 | **1.45** |

So decoding is no longer slowed. **But the reads miss the target of 1.3,** which is stated for one loss and not for two. The last 2.6 TB were read in 17 s and sent only 18 GB, so they were for a few shards.
Whether their bounds had missed or readers' logs lacked their blocks was not traced: the nodes' logs were not fetched.

The quiet year is faster than any earlier run, but on other machines and with no other build beside it, so that is no measured gain. It read only a quarter of its input in the first 57 s, so the slow start remains.
