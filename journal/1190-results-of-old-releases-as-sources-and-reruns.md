# 1190: Results and saved plans of releases with known wrong answers are refused as sources, reruns and requests

Subsystem: Sources that change, resuming and upgrades

Supersedes the list of resumable requests in 492 and 520.

## The problem

Every release up to 0.6.0 has rows in `docs/wrong-answers.md`. Three paths carried such numbers into 0.7.0 and called them current:

- A rerun into an old DEST said `committed` without computing, if the request was on a list of "plain" ones. Each new wrong answer made that list wrong: a
  valid range that masked good data strikes the plainest reduction.
- An old result as a SOURCE gave a new result, about which `verify` has no warning. Even a rechunk erased the evidence.
- A saved plan keeps what the old Python composed, such as missing weights counted as 0, or a function on pieces of an axis.

## Reruns

A DEST of another result format is never resumed. The refusal names `--overwrite`. Recomputing unasked was weighed and dropped: it replaces numbers that may be
published, and a researcher needs both to see what changed.

## Sources

| How to recognise one | Finds | Misses | |
|---|---|---|---|
| A `history` with `gridshift run` and no version | Copies made by other programs, in any format | One array or group of a result, a DataArray, an edited history. Every new result's bytes would hold the version. | No |
| The claim's result format; in NetCDF the trailer | Every Zarr result, and its groups and arrays, by looking two folders up | Copies without `__gridshift`; NetCDF files that were edited since, or written before there was a trailer | **Chosen** |

It costs three small concurrent reads when a Zarr source is planned. A denied read counts as no claim, since a bucket that may not be listed denies absent keys. A
transient error in the source's own folder fails the planning. At first one in the folders above did too, and a server that answers 400 there failed a sound source.

`old_result` is a field of the scan, so each source of a plan is vouched for separately. It is not part of a request's identity. `describe` and `precompute` make no result, and refuse nothing.

An xarray object may reach the engine as a copy, so Python looks at the files behind it and at `encoding["source"]`. Values that were computed in memory have neither;
`gridshift.open` has warned by then.

## Saved plans

| Option | |
|---|---|
| Keep version 2 | Runs the old client's mistakes. |
| Refuse version 2 | Breaks the plan in 0.6.0's reference, and every plain `plan --save`, for no gain. |
| Read version 2 if it has only `scan`, `select`, `rechunk`, `aggregate` and `write` | **Chosen.** Those repeat what the user wrote. It retires `check_noted_method` and the function `numpy_precision`. |

A plain plan still does what it says, and no more: it lacks a static variable that 0.6.0's Python left out, and does not pin an xarray object's labels.
