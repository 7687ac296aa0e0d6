# 130: Climatologies, `groupby`, rolling windows of groups, and any frequency

Subsystem: Plans and the planner

## The problem

A tile's groups were consecutive ranges of time, and a sub-shuffle was a range of tiles. A climatology has neither property: January is thirty
ranges, spread over the whole archive. Done naively it is one sub-shuffle, which commits once and needs scratch for all of its input. A rolling
window adds that one time step lies in five groups, or in 61.

Frequencies had a smaller form of the same problem. The planner knew only years, months and days, which nest. `QS-DEC` and `7D` do not.

## Options

| Option | What it costs | Kept |
|---|---|---|
| Sort time by key at the reader, so that groups are consecutive again | A chunk is decoded once for each group that it holds: 24 times for `time.hour` on chunks of a day, 365 times for `time.dayofyear` on chunks of a year | in part |
| Give time two axes, year and day | Chunks of 100 days are no boxes on that grid, and it has no place for seasons or given labels | no |
| Gather every value, and group at the owner | A mean sends all of its input, and a cell of 30 hourly years takes 1 MB, so tiles have a few cells | for windows |
| Let a tile say which group each element is of | A binary search for each run of elements. But one sub-shuffle | yes |

These costs are counted, and not measured. None of the losers was built.

## The choice

Both levels, since each covers the other's weakness.

- **A tile has `GroupKeys`:** the group of each element along one axis, run-length encoded. `Cells::locate` is the only code that reads them, so every
  reduction, partial aggregates and quantile bounds work as before.
- **Time is sorted into at most 24 sections,** with the same take that serves selections with gaps (journal 135). Within a section time keeps its order, so
  a chunk is read once for each section that needs it. The planner takes the shortest sections that read at most 1.23 times the input. A 5-day window on
  daily chunks gets 21 sections of 18 days. Chunks of a year get one section, and no take.
- **A window is an exchange.** It gathers the section with its halo, and runs the ordinary exchange on the windows of one group after another. So a value is
  sent once, and the bits are those of any other quantile.
- **A further key is an axis of length 1** that has one group for each label. A chunk of (month, hour) has the same bytes as one of month x hour, so only
  `SubShuffle::tile` knows of this, and neither the kernels nor the sink do.
- **Frequencies are pandas' rules, in Rust,** so that the command line has them and a plan stays independent of its archive. Periods that are not plain
  years, months or days share a stage only with their own chain of aggregates, whose tiles follow from the chain and not from dates.

## What went wrong, and what is left

- `ME` and `YE` were stored with the labels of their starts, and relabelled in Python, which had to refuse selections after them. They now have xarray's labels.
- xarray turns a scalar coordinate of a climatology, such as `quantile`, into one along time. The random chains found that. Only `quantile` is treated so here.
- A result that an earlier stage has computed is grouped in one section, since its chunks are chosen after binding. For daily maxima that is a 24th of the input.
- A window of a mean could be made from each day's sums. It gathers instead.
- `min` and `max` of float32 are stored as float32 only with `compact`, and between stages. As the default it would change recorded results, and keep
  such requests from the statistics that a cluster has precomputed.
