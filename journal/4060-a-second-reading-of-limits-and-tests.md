# 4060: A second reading of the limits, and of the changed tests

Subsystem: Tests, simulation and outside checks

Kind: measurement

A reader who wrote none of the fixes since 0.8.0 judged two things: which wrong answers may count as limits, and whether a changed test is as strict as before.

## Limits

A wrong answer is a limit only if another program does the damage, or reads across a write that the user asked for, or if two sound inputs have the same bytes.

| Agreed | Why |
|---|---|
| Icechunk's package displaces a commit; another program undoes an edit of plain Zarr; faulty Kerchunk references; a dirty memory map; a half-repacked store | Another program's write |
| xarray reads across an update, a region write or an overwrite | The user asked for that write |
| A lost label that reads as 0; cut GRIB and NetCDF files; two sets of means; a missing first or last file; a migrated store without its old documents | The same bytes |
| `setup=`, `per_cell=True` and `version=` are the user's word | The request itself is then wrong |

| Proposed as a limit, and judged a bug | Evidence | Left to try |
|---|---|---|
| In a folder, our rename replaces another program's write to plain Zarr | A test that is expected to fail | The exchange of [3901](3901-no-head-is-removed-unseen.md) |
| A result forgets earlier layouts beyond 24 KiB | Read in 3820 | A record of its own, or a refusal |
| Late clocks on the web, or several with whole seconds | 3842 rejects the cure for its cost | Always list, wait a tick, and read |
| The same on a network file system that is not among eight known kinds | Read in the code | List the local kinds |
| A setting of the standard library | A precision of 2 in `decimal` gave 1.333 for 1.32 | Ask for `setup=` |
| A versioned function lists a folder | It gave 4 for 8 after a file was added | Watch listings |
| Outputs of one random call with different core dimensions | A sum differed from its terms by 0.68 | One call for all |
| A copy drops a coordinate that no variable has | It did, without a warning | Store it |
| Every second file is missing, and bounds show it | Twelve daily sums gave 6 | Take the step from the bounds |

Some of these were being fixed meanwhile. The README says which are still open.

## Changed tests

About 3,400 lines of differences were read, in 70 files. No limit, seed or workload was loosened. Most changes add an argument that a new default asks for.

| Test | Verdict |
|---|---|
| The eighth user of the revisions record | Stricter. The others keep their names, seeds, stories and tiles, and the load is higher. |
| Two tests that now need `delete --force` | As strict, for the new rule of [3822](3822-a-guard-does-not-expire.md). Both still assert the refusal and the final values. That a killed overwrite can need force is a step back for users, and a known issue. |
| The loser of two overwrites gets SIGTERM | Weaker: nothing checked the values and the leftovers after a loser that goes on. A test now does. |
| `test_random_appends_and_corrections` | Weaker in three ways, all restored. It allowed a loss and a refusal also if the last request was the same, or DEST a repository. It did not look at the result after a refusal. And it deleted by force without need. Five of its 22 seeds end in a refusal, and so no longer update to another request. |
| An update reads no untouched chunk | The changed year is now compared, so only the other two are judged. That is the new design. |
| A function's result has xarray's units "or none" | Weaker alone, but a new test states the exact attributes. |
| Deleted tests of guessed units, settings and other cells | Their guesses are gone, and each kind has a test of the refusal that replaced it. Settings of the standard library had none, before or after. |

**`make test`** runs the same Python files and marks, doctests, lints, seeds and planted bugs. nextest's two filters are each other's complement, and it retries nothing. Debug assertions stay on.
In a copy with stubs for the steps, each of seven steps was made to fail and to be killed, and `make` failed all 14 times. Four `alone` tests now run at once, which can only make them fail more often.

The testers' later changes, 700 more lines, loosen nothing either. One reads a node's log before its proxy has gone, which leaves out only what follows the job's end.
