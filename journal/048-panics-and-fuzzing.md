# 048: A panic fails one job, and parsers of users' bytes are fuzzed

Subsystem: Security, permissions and credentials

## The problem

An array with `filters: [{id: shuffle, elementsize: 0}]` and an empty chunk divides by zero in zarrs.
Release builds had `panic = "abort"`, so at 60cf308 one token holder's job ended 4 of 4 nodes, and then the
4 that replaced them. Any other panic would have done the same. None of the fuzz targets covered Zarr
metadata, chunks or shard indexes.

## Panics

Only the design below was built. The first two were rejected by reading the code.

| Option | Why not |
|---|---|
| Unwind, and do nothing else | Tokio ends only the task. A node whose lease or reader task has died still sends heartbeats, and nobody takes over its work. |
| Report a panic through the member's report to its leader | The task that sends reports may be the one that panicked, and so may the leader. |
| **Boundaries, and an abort everywhere else** | Chosen. |

A thread-local flag says whether a panic would be caught, and the panic hook aborts if not. An attempt's
scope is a boundary: a panic in any of its tasks ends them all, and the next heartbeat tells the
coordinator, which fails the job. There is no retry, since the same data would panic again. The scheduler
is outside every boundary, because all jobs share it.

It was tested with real panics. Before the filter was refused, the array above failed its job in 0.09 s,
named the chunk, and left 4 of 4 nodes alive. Looking for others found one more: chrono panics on a file
whose time lies beyond the year 262,143, which a user can set in DEST on tmpfs. That one is left in place,
as the end-to-end test of the boundary.

The cost of unwinding, in speed, was not measured.

## Aborts that are not panics

- **A long codec chain** overflowed the bound on stored bytes, which grows by 8/7 with each gzip. A bound that
  wraps could pass the memory check, and then be allocated. Found by reading. A chain may now have 32 codecs.
- **Nesting** is limited to 128 levels by serde_json, and nested shards are refused.
- **A memory fault in C** still ends the node. Fuzzing is the defence.

## A child process that crashes

Every signal but KILL and XCPU, and every panic, was taken for lack of memory. Stderr alone cannot tell the
two apart: Blosc does not check `malloc`, and under the child's limit it dies of SIGSEGV without a word
(a valid coordinate of 900,000 labels in one LZ4 block does it). So the child's panic hook and SIGSEGV handler
look at `errno`, and exit with a status of their own after `ENOMEM`. Only that, or Rust's "memory
allocation failed", earns more memory.

My first test of this used zstd inside Blosc, and never reached the handler: zstd checks its pointer, and
the chunk is called corrupt. That is tried once more with twice the memory, so a valid coordinate in one
7 MB zstd block is still wrongly reported as corrupt, as it was at 60cf308.

## Fuzzing

libFuzzer through bolero, with AddressSanitizer, overflow checks and coverage in Rust and in the C
libraries (clang 14). Seeds are made by code, and each target must accept all of its seeds, so a change of
format cannot make it shallow unnoticed. Two runs, of 5 and 6 minutes for each target, the second going on
from the first's corpus. The machine's load was 100 to 180 on 32 cores, so these are short runs.

| Target | Inputs, first run | Second run | Edges covered | Crashes |
|---|---|---|---|---|
| `blosc` | 935,370 | not run | 1,832 | 0 |
| `chunks` | 463,787 | 224,281 | 4,567 | 0 |
| `shard_indexes` | 68,193 | 32,101 | 7,657 | 0 |
| `codec_chains` | 117,573 | 31,633 | 18,138 | 0 |
| `metadata` | 13,744 | 2,138 | 24,758 | 0 |
| `records` | 34,738 | 14,499 | 13,493 | 0 |

Edges are libFuzzer's `cov` at the end, and include the libraries'. `metadata` and `records` need far longer runs.

libFuzzer's leak check and its printing of function names were turned off after `metadata` ran 4 inputs a
second with them. It then ran 45, but 5 in the second run, under more load: so the cause is not certain.

Most byte mutations of JSON are no longer JSON. So `make test` also replaces one number at a time with a
boundary value. These fixed mutations found all of the following, which libFuzzer's first run had not:

| Finding | Now |
|---|---|
| Counts in forged manifests overflow when they are added | They saturate. |
| A rectilinear run `[1, 2147483648]` is expanded to 16 GB. A smaller one passes planning, and every node expands it outside its budget. | Refused above 2^20 chunks. |
| A rectilinear grid with one regular axis of vast length is walked chunk by chunk | The same. |
| A rectilinear grid's lengths overflow in zarrs | Refused. |
| zarrs panics on a string label whose length passes the end of its chunk | An error that names the coordinate. |
| A coordinate of 2 GB strings allocates as much | Left to the child's memory limit. The target skips such inputs. |
