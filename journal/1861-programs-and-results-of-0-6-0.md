# 1861: The programs and the results of 0.6.0, under 0.7.0

Subsystem: Tests, simulation and outside checks

Kind: measurement

Two things are promised. A program that follows a release's documents keeps working, or the changelog gives the step. And a stored result opens in every later release.
The project's own tests cannot show the first, since they change with the code. So those of 1d1c6d4b were run unchanged against the new package and engine.

| What was run | Outcome |
|---|---|
| The pages, the examples and the tables for CDO and xclim of 0.6.0: 55 tests | 54 pass. **The tutorial fails,** at `client.jobs()[0]`: so small a `compute` is no longer a job. |
| 15 files of its tests of the Python API: 819 tests | 740 pass. Most of the other 79 expect a refusal of what now works, a bug that is fixed, a message, or something that had its row in the changelog. |
| 50 results of the real 0.6.0: 25 kinds, each in a folder and on S3 | `gridshift.open` gives what 0.6.0's gave, attributes included. All verify, and `delete` leaves no file. |
| A token, its grants, a declaration and a user's private result, through `down` and `up` | All work. The result can be shared and deleted with the token. |

Three changes had no upgrade step, and now have one: a small `compute` is no job; a quantile drops scalar coordinates such as `height`; and operands with different labels are aligned, where they were refused.
The first and the last were listed among the new features, where nobody looks for what breaks.

Making every `compute` on a cluster a job again would have kept the tutorial running. It would also have taken the quick answers from everybody with a `Client`, so the step was documented.

Not run: the old tests of formats, functions, faults and deployment.
