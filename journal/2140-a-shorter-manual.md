# 2140: The manual became 8% shorter, and not a quarter

Subsystem: Code structure, packaging and documents

**The problem.** The pages in `docs/` had 65,600 words, and 74,400 with the notes on releases. The reference was one page of 14,800. The aim was a quarter fewer.
Our guess was that much of it was said twice. **That held only for the architecture and the notes on 0.6.0.** Most of the rest is one rule, limit or refusal to a sentence.

| Page | Words before | After | What went, and where it is now |
|---|---|---|---|
| Architecture | 7,100 | 4,700 | The rules of each mechanism. They are in its module's documentation, or in its journal entry. |
| Notes on 0.6.0 | 7,700 | 3,300 | A second list of the wrong answers, and internal costs. The security holes, refusals and upgrade steps stay. |
| Operating | 5,600 | 4,600 | The thresholds of preemption, planning and disk space, which no operator can change |
| Guarantees | 4,400 | 3,600 | How each promise is kept, and its tests. About 400 words of that moved to `tests/README.md`. |
| Reference and limits | 16,700 | 16,400 | Repeats between the two. Sources and results now have their own pages. Plain sentences took back most of the saving. |

Appending joined the page on updates, and Dask the page on xarray. The examples of regions, stations and NetCDF files are now in the recipes. In all, that leaves 60,400 words, and 64,800 with the releases.

| Not done | It would save | Why not |
|---|---|---|
| Move the wrong answers of 0.5.0 and older to their releases' pages | 7,500 | It only moves words. Error messages send a user to one page, and a researcher who searches it must find every case. |
| Leave the plan's operators to the crate's documentation | 1,400 | Users save plans and may write them by hand, so this is a format of the product. |
| Drop the rare rules for joining files, masks and dates | About 2,000 | Each decides a number or a refusal. |

## Rules of the queue that left the manual

- A job may take the free third of a busy node only if it has nothing running yet, and at most half the work of the longest running job that needs the same store or cores. If their store is the limit, it may do so once on every node.
- A sub-shuffle whose DEST has been silent for 15 s gives way to a job that writes to another store. Once it has read all its input, it gives way to any job.
- A reduction that readers aggregate pauses between input chunks, and keeps its sums. If the shorter job lacks memory, some batches give theirs back, and are read again.
- Small jobs divide the cost of input that they share through the local cache.

## What was stale

- Promise 16 and the reference said that intermediate files are always removed. An update keeps them.
- The architecture said that a changed input fails a job without a retry. Its sub-shuffle is computed again.
- The refusal of an unknown key of `encoding` named a page that did not list the keys.
