# 4221: Lookups of versions are shared, if they begin after the call

Subsystem: Caches and reuse

**Problem.** With the checks of [4220](4220-one-object-answers-for-an-archive.md) gone, a repeat consists of lookups. Stripes would multiply them by up to 64.

| For each sub-shuffle in 0.8.0 | Listings of its inputs | Looks at the metadata (11 HEADs in Zarr 2, 7 in Zarr 3) |
|---|---|---|
| Computed | 3: as reading begins, after it, and in the final check | 2 |
| Copied | 2: before the copy, and in the final check | 3 |

The final check took four sub-shuffles at a time, all on the coordinator: twelve rounds for 45 years.
A year is not nine pages either. Keys sort as text, so hours 10,000 to 39,448 lie among ten times as many others and take about 100 pages, and the first 4,000 hours of an archive take a HEAD each.

## Options

| Option | |
|---|---|
| Keep a listing for some seconds | Stale. A chunk that was replaced before its sub-shuffle began would fail the job. |
| Send the age of the moment that a caller must observe | A node that was suspended takes an old listing for a young one. |
| Number the coordinator's rounds, and share within a round | Safe, but it serves only first looks, and needs listings to be kept. |
| Skip the final check of a job that has only copied | It still holds one state of its source. But a chunk that is replaced after its commit is promised to fail the job. |
| Skip a copy's first look at the metadata | One change of the source would then do what takes two ([975](bugs/975-a-source-that-is-rolled-back.md)). |
| **Group commit:** callers wait for the next lookup of the same keys | Chosen. It needs no clock, and no caller has to say what it must observe. |

So no look was dropped. Each is shared among those who ask together:

- `ObjectReader::versions` shares by the exact keys and credentials, so a wrong guess about who reads alike costs only a saving. A caller stops waiting for a lookup that has been silent for a second.
- The scheduler names one *lister* for the attempts with the same first and last chunk, or with the same source if they have under 1,000 inputs. Their leaders ask it, and look by themselves if it fails or takes 4 s.
- The final check sends batches of up to 16 sub-shuffles to up to 16 nodes. A batch looks at the metadata once, and lists equal inputs once. Sixty-four stripes thus take four listings (calculated).
- A large lookup has up to 512 HEADs in flight, where it had 64.

The look after a stripe's last read cannot be shared with one that began earlier. Stripes that end at different times still list by themselves: ten pages beside 8,760 reads.

## Measured

`python -m bench.sharing.repeats`: eight nodes, 30 ms, 5,500 requests a second. All answers were right. Twenty years, single runs on a loaded machine:

| Without uniform access | 0.8.0 | Now |
|---|---|---|
| Ten repeats of the same two years | 61 s; 329,011 checks, 435,599 refusals, 427 pages | 5.1 s; 17,660 checks, 828 refusals, 150 pages |
| Ten different pairs, and all twenty years | 99 to 109 s; 574,341 checks | 7 to 47 s; 214,998 checks |

With uniform access and 45 years, three runs on four quiet cores that the store's server shared:

| | Longest wait |
|---|---|
| Ten repeats of the same two years | 1.7, 1.6, 1.5 s |
| Ten different pairs, beside all years | 5.7 s (median of the three) |
| All 45 years, among them | 8.5, 10.2, 9.2 s |

**The 5 s are missed for 45 years.** That trial makes 2,445 pages and 15,400 HEADs. The HEADs are the first 4,000 hours, four times over, and take the store 2.8 s.
One listing of the whole variable would show them all in 395 pages. That needs lookups to share pages, and not only equal sets of keys, which was not built. The parts of this change were not timed singly.
