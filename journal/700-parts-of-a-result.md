# 700: Pushing selections down, so that only the wanted part of a result is computed

Subsystem: Plans and the planner

**How it showed** (b13, h15). Two years by a list, July of a climatology, a mask after `rolling`, and a box of anomalies or of `tx90p` each read the whole archive.

**The cause.** A selection that could not be pushed below a node became a `Slice` of its whole result, and no later selection went below that slice.
Anomalies and indices look their climatology up through one.

**The fix.** Once a plan is bound, `bound/parts.rs` joins what all slices of a result read, and computes only that part: some periods, some groups of
the first key, the windows of some elements, or a box. The slices read it through a view. A result that anything needs whole is computed whole.
This replaces the rule of [journal 279](bugs/279-a-slice-after-rolling.md).

Pushing each selection down by itself was the other choice. It would have computed a climatology twice for `JJA - DJF`, and for every index that
interpolates between days.

A part is made only if it leaves out a quarter of an axis, since a selection with gaps is slower for each element. If a plan with parts passes one of
the planner's limits, it is planned without them.

**The cost.** A list of periods of a chain of reductions takes a stage for each, and `tx90p` with its bootstrap has six stages for five. The default chunks of such results may differ. A missing input chunk
outside the part no longer fails the job.

**What stays open.** A user's function finds its labels by the place of its block, which a task gives as a range. So its part has no gaps, and a
list of its periods costs their span. A group of it costs all groups. [Journal 943](bugs/943-parts-of-a-functions-result.md) mends that.

**The tests** are in `test_push_down.py`. About 1,900 random programs that select from reductions and series, of which over 500 had a part, gave
xarray's answer, and none was newly refused.
