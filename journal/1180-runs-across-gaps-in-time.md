# 1180: Spells (`longest_run`, `count_runs`) end at gaps in time

Subsystem: Reductions, expressions and climate indices

**The problem.** `longest_run`, `count_runs` and `count_in_runs` counted by position. After June to August of five years were selected, the longest run of
true values was 460 days, and not 92. So it was after `where(drop=True)`, and in a source with missing days. The reference said so, and nothing else did.

**What was weighed.** None of the others was built.

| Rule | Why not |
|---|---|
| Refuse uneven times | Months are uneven. Summers and archives with a lost day are ordinary, and have one sensible answer. |
| Neighbours are those of the source | A stride, or each noon of an hourly archive, would have only runs of 1. A source's own gaps would stay. |
| The step is the shortest distance | One stray time at noon makes every day of a daily series a gap, without an error. |
| Use the bounds of time | Most archives have none, and a stride breaks them. |
| **The step is the median distance** | Chosen. |

**The choice** (`crates/grid/src/time/gaps.rs`). Within a quarter of the step, two labels are neighbours: that holds months, years, dekads and rounded times. From 1.75 steps
on there is a gap. Anything else is refused, such as a repeated, stray or unsorted time. Distances across the end of a period do not matter, and are not judged.

Two cases need more than the labels:

- Of scattered days, most distances are gaps. So picked labels keep their source's step if any two of them are neighbours there. If none are, the selection is taken for a stride.
  Two days alone are therefore neighbours: nothing tells them from a stride.
- Daymet leaves out day 366, and some archives leave out 29 February, though both name the standard calendar. Such a day is no gap if the source never has it.

The planner binds the gaps' positions to the reduction, and each takes one false bit in the bitmap of [journal 137](137-weights-and-runs.md). A request without a gap inside a period has the
plan that it had. A list of picked periods is not cut out before such a reduction, since that would renumber the positions.

**What needed nothing.** The climate indices already refuse anything but one step for each day. A `groupby` whose groups are not one stretch was refused, and is.
`rolling`, `diff` and `shift` count by position, as xarray defines them.

**The tests.** `tests/api/test_runs.py`, and those in `gaps.rs`.
