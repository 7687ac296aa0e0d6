# 043: `committed` and `verify` passed for something that was no result

Subsystem: Committing and verifying Zarr results

An outside check of 60cf308 found three ways to get `committed`, and a passing `verify`, over something
that was no result.

## A benchmark's manifests

`--sink` claimed DEST and committed manifests that named no files. The same request without `--sink`
found them and was done at once, with every value missing. It could also join a running `--sink` job.

The small fix is to add the flag to the request's hash, and have `verify` refuse such manifests. I did not
try it: DEST would still hold metadata that xarray opens, and every later reader of manifests would have
to remember the special case.

Instead a `--sink` job gets no claim. `Attempt.claim` and `JobRecord.claim` are options, and every write to
DEST needs a claim, so the compiler found each place. The leader still seals the receipts. Such a job
neither joins another nor is joined, and it was already kept out of the cache. The price is that it starts
over when its coordinator is lost, and that it no longer measures the commit.

Other switches: `--no-cutoffs` and `--no-reuse` give the same bytes, and no environment variable changes a
result. `--absent-chunks` is left out of the request's hash on purpose, so that a failed job can resume with
`fill`. So a DEST that was completed with `fill` also counts as complete for a later run without it. That
stays: its owner asked for those values.

## Damaged metadata

`verify` only looked whether metadata and coordinates existed, because people may add attributes. Now
`contents.json` has a checksum of each coordinate, and a digest of each `zarr.json`.

A checksum of the document would not do, since zarr-python rewrites all of it to add one attribute. The
digest covers the array's structure and the attributes by which xarray decodes values, and ignores the
order of keys and empty members. xarray reads the consolidated copies, so those are compared too. The
digest is made while parsing, because the coordinator runs the same check on a user's DEST before a resume.

A resume could repair a damaged document, since it has the right bytes. It fails instead, because the
"damage" may be someone's deliberate edit. It does write what is absent, so the advice is to remove that file.

The record also closes a gap: a resume used to compare the source's coordinates with the files in DEST,
and so missed new labels if such a file had been removed.

## Two engines in one DEST

The result format was part of the cache's key, but not of the claim. It is now a field of the claim, so
that the refusal can say what differs. The envelope of every record has its own version, which is read
before any other field.
