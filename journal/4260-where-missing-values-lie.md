# 4260: An update compares where values are missing, and counts inside concatenations

Subsystem: Updates and edits

Follows [3802](3802-input-values-are-counted-before-any-formula.md), which left four ways to miss a lost value. Each had a test that was expected to fail.

## A formula before `concat` or `shift`

A part's formula ran before the count. Now the parts of such a concatenation count their own operands, and the count travels up through views and maps.

| Option | |
|---|---|
| A second, hidden concatenation of the bare operands | Only the planner changes, but every such request reads its source twice. Not built. |
| Make the formula a stage of its own | It stores the whole mask of hot days. Not built. |
| **Count in the parts** | Chosen. A concatenation that readers hold in memory is decoded once more for it, which is at most 32 MiB. |

I first took `shift` for a concatenation with padding, as the known issue suggests, and built a rule for counting padding. It is a selection that repeats its first or last step under a mask, and that rule went again.
The real fault was another: the last sub-shuffle of a request with `shift(time=1)` was never compared. The result ends one step after the last date that it reads, so no sub-shuffle had the old size. That lag is now taken from the update's own plan.
A shift the other way counts its repeated last step, so growth is refused if the step that takes its place has further gaps. That was so before for more gaps, and is now so for other ones too.

## A gain that hides a loss

To show that every value which is missing now was missing before is the problem of set disjointness. No summary that is smaller than the old mask decides it.

| Option | |
|---|---|
| Store the mask | Exact. But it is a bit for each value of a cloudy archive, and must pass blocks' headers, checkpoints and caches. Beyond any cap it needs one of the other rules. Not built. |
| A hash of the mask, and a refusal if that differs and gaps remain | Sound, but it refuses a station's late report, and each day of an archive that is laid out ahead with NaN. Users would put `allow_loss=True` into their daily jobs, and lose every other check. Not built. |
| Counts in a few bins of time | It misses a gap that moves within a bin, and each bin adds 8 bytes to every block. Not built. |
| **The count, the sum of the positions, and the sum of their squares** | Chosen. |

The three numbers add up, so they travel as the count did. If only gaps were filled, old less new describes a set of positions. Its count is then not negative, nor is its variance, and if it is empty all three are 0. So no filling is ever refused.
A gap that has moved is refused, unless it keeps both its centre and its spread. With G values gained over w steps, L lost ones at d steps from those show once L/G exceeds about (w/d)²/12. These figures are calculated.

**What stays** is a smaller loss within or near what was gained, in an update after which no cell's count falls.

Readers need a pass over each chunk for this. They make it where they counted already, for a result without counts, and in any job with `mode="update"`. A plain run with counts, such as the main job, does not, so its first update is judged by each cell's count alone.
Where they make it, a repair no longer narrows its reads. Every block's header has 32 bytes more. The time of the pass was not measured: the machine was too busy.

## The other two

- **The last period of an extreme that the reader takes.** The old count tells how many steps that period had, so a node counts the steps beyond, and they are subtracted. That retires the rule that a loss needs both fewer valid and more missing values.
- **Other places, and a result without counts.** It gets the rule of formulas: it goes on if nothing is missing or no input has changed, and otherwise needs `allow_loss=True`.

**Tests.** `tests/results/test_update_hidden_losses.py`, and the unit tests of `missing_values.rs`.
