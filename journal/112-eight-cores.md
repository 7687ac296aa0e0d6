# 112: Why machines of eight cores idled

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

On 8 VMs of eight cores, a p90 of two years left the cores 40 to 50% idle. Samples of each second showed three causes.

- **The wire, while bounds are loose.** For the first third of each year a node received 250 to 400 MB/s, with its cores half idle. A plain all-to-all gave
  these nodes 303 to 646, and the slowest sets the pace.
- **One frame at a time.** With as many owners as threads, a reader had one link to each, which is idle until its frame is inserted and acknowledged.
- **A gap between the years.** Scratch had no room for both, so the second began only after the first had committed. Nothing was read for about 2 s.

## What we tried

Seconds, at d48cbbdb with the switches of f5176580. These VMs drifted by a fifth within minutes, so only the first four rows, which ran together, can be compared.

| | Two runs on new processes |
|---|---|
| As it was | 28.3, 27.2 |
| The second year reads beside the first | 34.3, 27.4. It had not been admitted, so nothing changed. |
| Four links to each owner | 27.3, 25.3 |
| And a window of 248 frames, and 16 more batches in flight | 24.7, 23.1, with 5% more bytes sent |
| That again, later | 29.4 |
| And frames of 4 MiB | 26.1 |
| Or compute threads at normal priority; or no wait for feedback; or 16 threads | 34.3; 27.0; 30.1 |

## The choice

Four links, a window of 104 frames for eight threads (11f7a3ef), and a committing attempt counts as holding no shards (1e762a7b, corrected in [113](113-new-seeds.md)). Nodes of one thread keep their link and their window.
More batches in flight were left out, since they delay the bounds. On 8 other VMs:

| | Later runs, s | Cores busy | Received, MB/s |
|---|---|---|---|
| 60cf308 | 26.1, 26.0 | 59% | 218 |
| 1e762a7b, which also sends fewer bytes ([116](116-pruning.md)) | 21.2, 20.9 | 64% | 195 |
| **11f7a3ef** | 19.8, 19.9, 20.2 | 65% | 208 |

**The aims of 1.5 times and 85% are missed.** The wire is the limit at the start of a year and the cores later, so neither is full on average.
The next thing to try is to begin a year's sample while the year before is in its last half. That needs room for both, and owners reserve about ten times what they use.
