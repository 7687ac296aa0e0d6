# 3900: `verify` compares the values of a repository, and an edit records what it builds on

Subsystem: Committing and verifying Zarr results

**The problem.** `verify` looked for another program's change in the history ([3406](bugs/3406-verify-after-an-amendment-or-a-collection.md), [3450](bugs/3450-an-append-made-verify-pass-a-changed-repository.md)). Two reproducers passed it a value of -999: one after an edit had rewritten another step of that chunk, and one in a coordinate of two chunks after a garbage collection.
Reading the code showed more passes: after an expiry between the change and an edit, after another program's new `scale_factor` followed by any edit, in arrays that an edit had added, and in a damaged file that an edit merged. It also failed equal values in other bytes, once the old chunk was collected.
Each came from the same guess: what could no longer be compared counted as unchanged.

## An edit audits its parent

Before it commits, an edit compares the tip with Gridshift's newest snapshot, and records which chunks differ. A chunk leaves that list only if the edit writes all of it. `verify` needs that record and the commits since, and nothing older.

| Option | |
|---|---|
| Refuse an edit that merges a changed chunk | A correction by xarray would stop all appends, and unmerged chunks would still need a record. |
| Keep a shadow tree of what Gridshift vouches for | It would heal when another program restores a value. But each edit after one foreign commit would keep a whole snapshot for ever. |
| The list in the snapshot's metadata | The head holds that of all snapshots, and is limited in a user's repository. |
| **A small record for each edit** | Chosen. A finding stays even if the other program undoes its change later. |

The edit also records fingerprints for the other program's manifests that it builds on. Otherwise xarray's habit of writing all coordinates again would fail a sound result after the second collection.

## Where the digests come from

| Who digests a job's chunks | |
|---|---|
| The owners | The natural place, but there are four paths (in place, streamed, sub-chunked, copied from the cache), and the last never has the values. It would also add a field to every receipt and manifest. Not built. |
| The coordinator, at the commit | It would read a whole rechunked copy again on one node, and decode users' files with C code ([3523](bugs/3523-c-code-read-users-records.md)). Not built. |
| **Nobody: encode again** | Chosen. A job's bytes are a function of its values, so the recorded checksum is a digest of those. `verify` decodes the other program's chunk, encodes it as a job would, and compares. A job pays nothing for its chunks, and it works for results of 0.7.0 and 0.8.0. |

A match is proof. If a later compressor gives other bytes, a sound chunk that was both rewritten and collected fails, and nothing wrong passes. Coordinates and the chunks of edits have real digests, since zarr-python encodes the latter.

**Wrong guesses.**

- That a chunk is padded with its array's fill value. A plain copy is padded with its *source's*, so 3 of 20 trials of types and reductions failed though sound. The run's snapshot now records that padding.
- That an edit of 0.8.0 above a collected foreign commit could simply fail. A result that had only got a mask then failed for good, in every array. Icechunk keeps the transaction logs of expired snapshots, so now only the arrays that those name are in doubt.

**What stays.** If a collection has removed what 0.8.0 or older wrote, and another program has touched those arrays, `verify` can fail a sound result. An array that another program has extended stays a finding after an edit, where it used to pass with a warning.
An edit decodes each chunk that it writes, and writes one record for itself and one for each manifest. That cost was not measured: the machine was too busy.

**Tests.** `tests/results/test_icechunk_values.py`.
