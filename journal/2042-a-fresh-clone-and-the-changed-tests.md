# 2042: A fresh clone, and a second reading of the last tests that changed

Subsystem: Tests, simulation and outside checks

Kind: measurement

## A fresh clone of 2a2c47f8

| Step | Outcome |
|---|---|
| `make demo` | Passes. All 8,100 values equal NumPy's. |
| `make docs` | Passes, with two warnings about one docstring, which is reworded. |
| `make wheel`, with the release's own profile | Passes, and the wheel needs glibc 2.17. |
| That wheel, and `pip install` from a git URL, each in a new environment | Outside the checkout, the README's job equals NumPy to the last bit, from the command line and from Python. |

The first two and the git URL shared one build, without LTO. Compiled dependencies came from earlier builds. Debian's pip refuses `NAME @ git+file:///PATH`, and takes `git+file://localhost/PATH`.

## Changed tests

Somebody who had not written them read the changes up to dbd15d7c. The verdicts come from reading.

| Weaker | What is no longer checked |
|---|---|
| Two tests of late publishers, in `test_late_steps.py` | On GCS, that a plain `delete` leaves no file. Markers now stay on purpose, and the test checks that `--force` removes them. |
| `a_job_of_several_stages_outlives_many_restarts_of_its_only_node` | The seed as it was drawn. It passes with files as input, or with 1 MiB more memory. [1944](bugs/1944-three-known-issues-of-waiting-jobs.md) blames the simulation, which is plausible, but no test on real nodes shows it. |
| `test_batches_go_to_the_nodes_that_hold_them` | The share of own hits in one job. It is now that of five together. |
| `test_lost_coordinators_count_only…` | Its clock now starts before the last gain, so the least time to failure is looser by that gain's length. |
| `test_an_earlier_stage_is_resumed…` | It had lost its stock reader, which is back. |
| The random programs | A mean of cftime's dates may be a microsecond later than xarray's, as the reference says. |

| Not weaker | Why |
|---|---|
| Two tests of the guess at what is cached, and the tests of an owner's slowest reader | They went with their mechanisms, whose successors have tests. |
| The median of several passes, and the stall of 25 s in `verify` | Both are as strict as at 0.6.0 again. |
| `a_member_is_reinstated_only_twice…` | It counts failures in place of outages, and judges every run. |
| Expected failures that now pass | The deadline's two have more cases. Restarts that keep some work are a new expected failure. |
