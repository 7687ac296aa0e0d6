# 4351: Padding hid a loss from an update

Subsystem: Updates and edits

A request that pads a growing source to fixed dates keeps its size. So no sub-shuffle of the update had as many shared elements as the result's had in all, and nothing was compared.
Of seven such requests, six took a lost value. Only the plain copy noticed it, by its cells.

Now a stage that has kept its size while its source has grown gets a further comparison, of the steps before the padding.

| Option | |
|---|---|
| Compare the whole sub-shuffles | Not built. Each new step is then a gain, and hides a loss nearby |
| Have readers count padding apart | Not built. It is exact, but a reader does not know which elements are padding, and the manifest would change |
| **Take all of the old padding for missing** | Chosen. That is exact for NaN, and otherwise too strict, never too lax |

An update also goes on if the whole has the same gaps as before, as when the last step of a masked field is repeated.

**What it costs.** Padding with values, on a source with gaps, needs `allow_loss=True` at each growth. This comparison has counts and no positions, so a gap that moves is not seen in the sub-shuffle that grows.

**What stays.** A stage that groups no dates, such as that of `reindex(...).fillna(0)`, has lost them in the concatenation with its padding. It is compared whole, so the new steps hide a loss near them. It has an `xfail`.

**`shift(time=-1)`** repeats its last step and counts it, so growth is refused if the next step has other gaps ([4260](4260-where-missing-values-lie.md)). The repeated step could be subtracted for one operand, but a count does not tell two operands apart, as in `x.shift(time=-1) - x`. That needs the second option above, and has an `xfail`.

**A false refusal.** The full run of the tests refused an update of a plain mean as padded: a stage of its partial sums was as large as before. Only a stage that reads a concatenation or a view can pad, so no other gets this comparison.
