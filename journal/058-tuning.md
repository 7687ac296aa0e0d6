# 058: Every tuning constant as a setting

Subsystem: Running and watching a cluster

Status: superseded by [100](100-few-settings.md)

## The problem

A review of 60cf308 counted 336 named numeric constants, and about 48 inline multiples of `--silence`, from 1/1024 to 15.
None said where its value came from. To try another value one had to edit and build, so the experiments of
[038](038-fewer-bytes.md) and [039](039-samples-first.md) ran on builds that were never committed, and cannot be repeated.

## Where the values live

Only the choice was built. The others were weighed by reasoning.

| Option | |
|---|---|
| A flag for each | Hundreds of flags that no operator should touch, each to be passed on to Slurm, Dask and subprocesses. |
| A structure passed down from `main` | The cleanest, and a test could vary it within one process. But it would be one more argument of almost every constructor, down to the kernels. |
| A TOML file and serde | Refuses unknown keys, but has no ranges, and the documentation would be a second copy. A file must also be readable on every node. |
| **One structure for the process, declared by a macro, and overridden by one variable** | Chosen. A setting's type, default, range and description are written once. The parser and `docs/tuning.md` are made from that, and child processes inherit the variable. |

The price is that all nodes of one simulation share their tuning. Multiples of `--silence` are exact fractions, so the
timeouts are what they were. Formats' sizes and limits on users stay constants: they are promises, and not choices.

Tests hold that every setting is used somewhere, has a default within its range, is in `docs/tuning.md`, and either cites a
journal entry that exists or says that it is a guess. **Most say so.** Looking for the evidence was the useful part: even where an
entry is cited, it mostly shows that the mechanism pays, and not that the number is the best one.

## When two nodes differ

The coordinator sizes an attempt, and its members derive reservations from the same constants. Nothing that we know of would
give a wrong answer if they differed, since the exactly-once check does not depend on any of them. But that would have to
be argued again for each new setting, and a benchmark on a cluster that is tuned only in part measures nothing.

| Option | |
|---|---|
| Allow it, and warn | Rests on that argument for ever. |
| Refuse the node when it joins | Needs a new lease format, and a cluster could not change its tuning by a rolling restart. |
| Send the coordinator's tuning with each attempt, and use that | A node's pools and threads are shared by its attempts, and exist before any of them. |
| **Send the overrides with each attempt, and fail the job on a node whose own differ** | Chosen. It is one string, which is empty by default, and the error can name both. |

`tests/results/test_tuning.py` also runs nine recorded requests with every count and size at a third of its default, and at three
times it. The bytes are the recorded ones. Those inputs are small, so a setting that only acts on large ones is not tested by this.
