# 3863: A plain run never replaces the result of an earlier release

Subsystem: Sources that change, resuming and upgrades

**Problem.** 0.8.0 gave wrong answers, so `ANSWERS_VERSION` is 9. Since [2200](bugs/2200-two-versions-of-a-result.md), a plain run that met a result of an earlier version guessed from its description and its attributes whether the request was the same, and then replaced it. The guess was mended once ([3601](bugs/3601-another-request-replaced-a-result-of-0-7-0.md)), and still took `isel(lat=0)` for `isel(lat=slice(0, 1))`.

| Option | |
|---|---|
| Compare dimensions too | A third patch to a list that will miss something else. |
| Keep the guess for unfinished results | Keeps all of its code, and saves nothing: no value of an earlier version is reused anyway. |
| **Refuse, and name `--update` and `--overwrite`** | Chosen. |

That deletes a second way through the acceptance of a job, a field of the planner's message, and the comparison of attributes. An unfinished job is finished by `--update`, which the tests do on what the real 0.7.0 and 0.8.0 left when they were killed, in Zarr 2, Zarr 3 and Icechunk.

**Cost.** A script that repeats its request stops once at the upgrade.
