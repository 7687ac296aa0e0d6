# 1520: Small questions from memory

Subsystem: The Python client and the command line

Status: partly superseded by [2000](2000-the-memory-of-a-question.md)

## The problem

A `compute` on 5 MB took 200 to 450 ms, where plain xarray takes about 40. Nearly all of it was fixed: one process for the schema, one for `run`, a node, a planning subprocess, an election,
TLS, a claim, synced files, a commit, and then Zarr reading the result back with a look at the claim for each array. `source`, `.plan()` and `.shape` each started a process too.

## Options

| Option | For and against |
|---|---|
| A node that stays up, with DEST and CLUSTER in memory | No second way to run a task. But heartbeats, rounds of inventories and the commit stay on the path, and each costs a tick. |
| The engine as an extension module | No socket. But a decoder's crash or hostile metadata would end Python, the limit on memory is per process, threads do not survive a fork, and Ctrl-C needs cooperation everywhere. |
| One process that serves many calls at once | It needs cancellation, one environment for each call, and a crash fails them all. |
| **Processes that serve one call at a time, and a small executor** | Chosen. |

Only the last was built. With one call at a time, every hard case is "end the process": an interrupt, a hung store, a changed environment, too much retained memory. A second thread starts a second engine.
`serve` parses ordinary command lines, so `describe`, `schema` and `plan` needed no second form.

The executor uses a job's plan, readers and exchanges, and so has its bits. It has no recovery and no error messages of its own: **it answers or declines,** and after a decline Python runs the job.
A failing request therefore reads its input up to twice, which the limit of 64 GiB bounds.

Nothing about a source is kept between calls, so no answer can be stale. Within a call, the metadata and each chunk's version are checked after the last read, as before a commit.
A cache of decoded chunks would save the 4 ms of inflating this input. It was left out.

## What else mattered

- Zarr's own reader takes about a millisecond for each coordinate. Numeric ones are now decoded directly, and values arrive as plain arrays.
- `compute` asked for the schema first, only to check the result's size. The engine now does that.
- Rayon takes from a thread's own queue before the shared one. That is the order that frees blocks earliest, so no scheduler had to be written.
- My first timings were 25 to 55 ms. The build had no inlining between codegen units, so the kernels were not vectorised.

## Measurements

`python -m bench.speed.small_questions --runs 5`, on 8 cores of a machine whose other cores were busy, with a build without link-time optimisation.
The input is 5 MB of compressed NetCDF. These are the median and the worst milliseconds, of alternating runs with checked answers. The job already has the resident engine for its schema.

| Question | From memory | As a job | xarray |
|---|---|---|---|
| `mean("time")` | 13.8 (17) | 174 (632) | 52 (55) |
| `std("time")` | 16.0 (18) | 147 (176) | 47 (59) |
| One map | 9.3 (11) | 126 (131) | 9.6 (16) |
| One series | 12.7 (14) | 155 (168) | 39 (44) |
| `mean("lon")` | 17.2 (19) | 165 (184) | 50 (56) |
| Daily means | 16.4 (20) | 236 (247) | 58 (69) |
| Means by hour | 16.2 (21) | 319 (438) | 137 (192) |
| `median("time")` | 16.3 (20) | 168 (191) | 79 (107) |
| A count above a threshold | 15.0 (17) | 171 (189) | 35 (49) |
| A weighted mean, with making its weights | 31.9 (33) | 218 (232) | 52 (71) |
| The greatest anomaly | 18.0 (20) | 188 (210) | 47 (49) |
| The greatest rolling mean | 27.6 (29) | 277 (279) | 121 (129) |

Two miss the target of 20 ms. About 4 ms of each are xarray building the result, and 3 ms are planning.

On 1.1 GB of Zarr, with one run each of an earlier build, in seconds:

| Question | From memory | As a job |
|---|---|---|
| `std("time")` | 0.22 | 0.60 |
| Daily means | 0.33 | 0.98 |
| Means by hour | 0.16 | 0.57 |
| The greatest anomaly | 0.31 | 0.73 |
| `median("time")` | 0.61 | 0.77 |
| `quantile(0.9, "time")` | 0.62 | 0.58 |

## What is left

A user's function still needs a job. One tile is finished by one thread. A quantile holds its whole sub-shuffle, since there is no feedback, and so gains nothing over a job at a gigabyte.
Threads wait for their own requests, so more than 256 MiB from an object store go to a job. That limit is a guess, and was not measured.
