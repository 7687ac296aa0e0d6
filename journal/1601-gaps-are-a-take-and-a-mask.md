# 1601: Alignment and reindexing are a take and a mask

Subsystem: Selections, labels and coordinates

## The problem

`hindcast - era` was refused unless both had the same labels, and there was no `reindex`, `pad` or `convert_calendar`. The plan was to give Take an index that means "missing".

## Options for the gaps

| Option | Against it |
|---|---|
| A missing index in `View` | Every use of an `IndexMap` must know it, and so must the coordinates. Integers and packed values need a map anyway, to get a type that has NaN. |
| A take from a concatenation with one NaN | Each gap ends a chunk of the view, so a stored chunk is decoded once for each gap in it. Daily values at hourly labels would decode a yearly chunk 365 times. |
| **A take in which a gap repeats its neighbour, and a map that masks it** | A long gap decodes its neighbour's chunk again, about once for each chunk's length. |

The last needs nothing of the engine. `shift` already did it by hand. xarray works out positions and coordinates on a Dataset of positions, so each method is one line beside its arguments.

That cost was larger than I guessed: `combine_first` of 1980 to 2018 with 2019 to 2024 planned 3.6 TB of reads for 1.6 TB. The long gaps are nearly always at the ends,
so those are concatenated as constants once they are a tenth of the dimension.

## When to ask for labels

An inner join needs both operands' labels, which takes a call of the engine for each. That would slow every `a - b`, most of which have equal labels.
So Python first compares their *lineage*: the source and the steps that made the labels of each dimension. If that is the same, it asks nothing.
A wrong guess is harmless, since the engine still refuses labels that differ. For the same reason, a join that fails in Python leaves the operands as they are.

## What is not copied

xarray joins a float32 grid and its float64 twin on the few labels that are exact in both, or interleaves them. We refuse that. It also gives a concatenation the units of its first part.
