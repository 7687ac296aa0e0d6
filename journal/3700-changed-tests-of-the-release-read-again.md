# 3700: The last changes to tests before 0.8.0, read again

Subsystem: Tests, simulation and outside checks

Kind: measurement

A reader who had written none of them read each change from 60dbbbe0 to 298f3072 that removes or alters a line of a test or a checker, and the claims in entries 3400 to 3605. Nothing was run.

## Weaker

| What | What it can miss |
|---|---|
| **8eaad744 overwrote `test_killed_updates.py`** with one new test. Its seven tests, thirteen cases, were nowhere else, and no entry said so. They have been restored unchanged since this reading. | Failed, killed and half published updates, late requests, and a paused coordinator's commit. They held the fixes of 2612 and 3257, and alone catch one planted bug (3204). |
| `a_healthy_job_outlives_thirty_coordinators` lost its case on three nodes ([3562](bugs/3562-the-healthy-job-kept-nothing.md)). | Little. The old test was wrong: that job keeps nothing for over 110 s, so promise 11 lets it fail. Twelve seeds of a job that gains must now survive, and failures are timed again. But five of the twelve others may fail, where one in twenty does, so a sevenfold rise would probably pass. |

## As strict, or following a deliberate change

- Edits below a consolidated root were refused, and must now be seen from it. The command line must finish a killed append. An append that unaligns a tree is refused.
- `test_undecoded.py` gives its store units, because of the restored refusal of kelvins.
- `test_upgrade.py` keeps every assertion for 0.6.0. Four apply only to it, since 0.7.0 is trusted. 0.7.0 has its own tests of reruns and plans, but none there of its NetCDF series.
- Expected failures that became tests keep their case or widen it. The large baseline and the lost tile keep an expected failure for what remains.
- The helpers in `test_late_steps.py` and `wire.py` change no assertion.
- Stricter: random programs allow overlaps only for steps of 700 hours; the time limit on two nodes is back, as an expected failure; bounds must save bytes again.

## Claims of no bug, or no fix

| Claim | Verdict |
|---|---|
| Icechunk's own rename, NFS, a killed overwrite, ignored conditions, a collected run (3409); stations without ids (3405); other bytes after a collection (3406); a chunk written back (3444); plans without a digest (3600) | Agreed: the information or the atomic step does not exist. |
| Another `experiment_id` (3521); the rest of P21 (3524); the 2,400 seeds (3563) | Agreed. |
| Another client's memory map (3520) | Plausible, and not run. |
| A paused correction (3446) | Agreed for a bucket. **Open** in a folder, where a kernel lock outlasts a pause and not a kill. |
| Neither side has units (3442) | **Open** for Gridshift's own stores, which could record their conversion. |
| A long coordinate (3406); a partly rewritten chunk (3450) | **Open.** A digest, or a comparison before the edit, would tell. |
| The rest of 3404, 3409, 3446, 3520, 3521, 3523, 3525, 3560, 3564, 3565, 3568 and 3601; six quantiles (3563) | **Open,** and listed. Remedies were rejected for their cost, or not built. |
| A restore and a second job within one sub-shuffle (3604); a later release's stalled node (3569) | **Open.** They have known issues now, but no test. |

## Expected failures

Each known issue has an expected failure, and each expected failure a known issue. Some lines are only partly shown: a kill in Gridshift's commit, three writers, expired snapshots before an edit, and six rare differences of [3485](bugs/3485-further-finds-of-the-random-programs.md).
