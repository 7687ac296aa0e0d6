# 1191: An upgrade keeps finished results, tokens, grants and declarations, and fails open jobs

Subsystem: Sources that change, resuming and upgrades

Supersedes planning a job again (046), the notice to 0.1.0 (047) and the second version hash (520).

## The problem

Seventeen source files named old releases, to let their open jobs go on. Yet only rechunks and plain reductions of one Zarr source could, and after 1190 none
may. Meanwhile the promise that matters had no test: nothing opened a result that an old engine had really written.

## Finished results

I built the engines of formats 1 to 5 from the history, unoptimised, in five minutes in all, and kept what they and 0.6.0 wrote: a reduction and a rechunk in groups, in a
folder and in a bucket, 5 kB for each format.

I expected all to pass. **Formats 1 and 2 could not be opened, verified or deleted since 0.2.0**, because their records have format 1, and the claim was refused before it was parsed.
The test that existed only edited a number in a new claim.

| Fix | |
|---|---|
| A second `verify` and `delete` for that format | Repeats the protocol, and would fall behind it. |
| Serde defaults and aliases on today's records | A damaged new record would pass too, and `versions` has another type. |
| Convert the three kinds of record as they are decoded | **Chosen:** one file, `records/first_format.rs`. |

0.1.0 recorded only the keys of metadata and coordinates. So `verify` checks their presence and says so, and `delete` removes whatever is at those keys. Chunks have checksums.

## Open jobs

A job's record of another format is read only for the fields that never change: user, SOURCE, DEST, request and claim. The job is fenced and failed, and what it committed stays.
The message has the command, if options can spell the request.

Deleted: planning again and converting records, bare records of 0.1.0, older formats of leases, jobs and reasons for closing, the XXH3 versions with their test for
unreliable times, and the old path of intermediate files.

Still read in older formats: `ended/`, `claims/`, `unfenced/`, `declarations/` and `policy.json`, and the first digests of metadata, which formats 3 to 5 need to verify.
