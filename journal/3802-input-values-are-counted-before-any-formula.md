# Input values are counted before any formula

Subsystem: Updates and edits

## The problem

An update compares cells (journal 3800) and the valid elements that its tiles have received (journal 3801). Both look after the reader's formula. `t2m > 300` is never missing, so a source with NaN over a year made that year's hot days 0, under the defaults. The same held for `fillna`, `where`, spells, a daily maximum that the reader takes, and sparse weights.

Two more cases had no usable count once a period had grown: overlapping tiles, as under a rolling window, and a function of several arguments.

## Options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Refuse whenever an input chunk has changed under such a formula | Refuses every correction. |
| Plan a hidden `count` stage | Needs no new message, but reads the source twice, and changes every estimate and plan. |
| Count in the final check, or at the leader | A second read of everything, through child processes. It is also too late for the old values. |
| Report counts with a reader's progress | Those reports are not exactly-once, and a checkpoint does not keep them. |
| Count at the reader, and send the number in the block's header | One vectorised pass over values that are in the cache anyway, and 8 bytes a block. |

## The choice

The mapped source counts the missing values of each operand that comes from the source, slice by slice, before it evaluates them. An input's count travels with its piece for its first tile. So it is added exactly once by the machinery that already does that for elements, through repairs, cuts and checkpoints, and overlapping tiles do not multiply it. A task that needs no such count, as the main job, skips all of it, and its manifest takes the tiles' count.

The manifest and the cache's entry record the valid and the missing values, and the size of the region. That size matches old and new sub-shuffles under a window too. A loss needs fewer valid values *and* more missing ones. Missing values alone would refuse a masked archive whenever the last day of a daily maximum grows, and valid values alone a request that drops an operand.

A series that now begins earlier is cut at the result's first date, as it was already cut at its last.

## Without a count to compare with

That is a result of 0.8.0, a part of a cached result that had missing values, or an update that reads other places or variables. One rule covers them. The update goes on if the shared steps have no missing value, or if the input chunks still have the versions that the result has read. Otherwise it is refused, and `allow_loss=True` settles it without computing again. So the first update of such a result of 0.8.0, from a masked archive that has grown, needs that argument once. Taking the mask from unchanged years would avoid that, but it is a guess.

## What went wrong

- My first tests wrote a year of NaN with Zarr's defaults, which omit such chunks. So the survey of absent chunks refused them, and one passed that should have failed. They now write every chunk.
- A label names its variable only if the plan has several. Adding a variable therefore renamed every sub-shuffle, and an unchanged one was refused.
- I hoped to retire the count of absent elements. An absent chunk whose fill value is a number is still seen by nothing else.

## What it still misses

Each has a strict `xfail` test.

- The counts are totals of a sub-shuffle, so filled gaps hide as many lost values. To tell needs the old mask, or a count for each input chunk, which a fixed header cannot carry.
- A formula within a part of a concatenation, as before a `shift`, is evaluated before the count.
- The last period of an extreme that the reader takes is counted whole, so its new steps hide as many lost ones.
- A result without counts and without such a formula is not compared once the source has other places.
