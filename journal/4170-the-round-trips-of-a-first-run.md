# 4170: A first run makes 40 round trips in a row, and not 78

Subsystem: Committing and verifying Zarr results

## The problem

A job of four chunks waited 2.7 s for an S3 that is 30 ms away, and did 0.2 s of work. The target was 20 round trips. **It is missed.** Journal 4101 lists the orders that must stay.

A proxy that delays each request by 200 ms and logs it shows the chain exactly. No poll, heartbeat or sleep lay on it.

## What each change gains

These are steps in those two logs, on a node that has run a job in the bucket before. They are counts, and the changes were not timed one by one.

| Phase | Before | After | Change |
|---|---|---|---|
| Planning | 7 | 6 | The root document was read twice. |
| Looks at DEST | 2 | 0 | They go beside planning, and count only if they find nothing and are under 2 s old. The look that decides follows the claim, as before. |
| Probe of completions | 8 | 0 | A pass is remembered for each client of a bucket. Other credentials make another client. |
| Claim | 6 | 4 | No look before the completion. Rivals' uploads are revoked beside the read, if the server honours conditions. |
| Look for data, records | 2 | 2 | |
| Metadata | 19 | 8 | One batch, whose root is completed once all others have arrived. The record goes beside the parts, both checks go together, and one request deletes the record and the staging. |
| Opening the slot | 3 | 2 | A first generation writes its intent beside the check of its job. |
| Reads, looks, commit | 5.5 | 5.5 | |
| Publishing | 10 | 6 | A new manifest's uploads are opened before the staging is listed again. |
| Close | 9 | 4 | A complete, published result is confirmed beside the fence, since nothing more can commit. |
| Final check, lost metadata | 4 | 2 | Side by side. |

`bench.stores.round_trips`, one alternating run on four quiet cores. The old build is optimised and the new one is not. There was no time for three runs.

| | Old | New |
|---|---|---|
| On a cluster | 2.73 s, 78 round trips | 1.54 s, 40 |
| CLUSTER in the bucket too | 3.01 s, 89 | 1.82 s, 48 |
| Without a cluster | 3.23 s, 92 | 2.19 s, 54 |
| Two years of ERA5's grid, 800 files, over 4 s of reads | 2.40 | 1.98 |

The sweep counts only DEST, and a test now bounds these: Zarr 3 on S3 fell from 55 to 36, on Azure from 43 to 32, on GCS from 39 to 29. Zarr 2 on S3 fell from 78 to 50, and Icechunk from 77 to 67.

`to_zarr` then made 26 more, since each of xarray's seven reads of a coordinate was followed by two checks. They are now made once, which leaves 14 (calculated).

## Five requests for a file, not four

There were seven: stage, begin, part, a look, complete, a look, and on average one for the check of the slot after each shard. Writes that overlap now share that check.

The first look guards against servers that ignore a completion's condition. It goes once the probe has seen the server refuse, and keep the refused upload open. A leader with 64 files or more probes by itself.

**The second look stays.** The design wanted one listing to confirm many files. Journal 1926 has already rejected that: a listing shows no metadata, and another publisher's file has the same `ETag`, so a stalled upload would be forgotten.

Batches hold 512 files and not 256, and a new manifest has 256 requests in flight and not 128. In a log of the globe, on a loaded machine, the emulator took 250 ms for each completion. So that figure is partly the emulator's.

## A hundred submissions

Eight were handled at once, and each kept its place while it claimed DEST: 100 / 8 x 1.2 s. Now a submission gives up its place after planning, if 16 MiB shared by all has room for its metadata. A node plans up to 32 at once, by its memory.

**No gain was measured.** With a load of 70 on 28 cores and an unoptimised build, the slowest 5% took 14 and 15 s. The log shows them side by side, but clients took up to 6 s to arrive, and the emulator 4 s for eight round trips. It needs a quiet machine.

## What failed

- Masks of an update were first completed without a look too. They expect a taken key, so that only turned a read into a write, and a test stalled the wrong completion. They keep the look.
- A killed publisher now leaves its record earlier, and one seed no longer replayed: a deleter met two records in the order of their random names. Names now begin with a count. Batches over 1 MiB still record after their parts.

## What is left, and not built

| Option | Gain (calculated) | Why not |
|---|---|---|
| Start the job while its metadata is published | 8 | An accepted job could lack its metadata, and a refusal would become a failure after the work. Somebody would have to finish that step. |
| The final check beside the close | 2 | It needs the manifests a second time. |
| The look for a fence beside the reads; the commit's checks beside the second look; uploads begun beside the manifest | 1 each | The last leaves uploads that no record names. |
| The source's listing beside its root, and labels' versions from their reads | 2 | |
| Without a cluster, plan once | 6 | A refusal would come after the nodes have started. |

The first four together would leave 25. Twenty needs fewer steps for each upload, or metadata that is not ordered.
