# 1541: `encoding` is applied by the encoder, and a value that does not fit fails the job

Subsystem: Zarr, codecs and CF conventions

**Problem.** People publish float32 or packed integers, with their own chunks and time units. Gridshift wrote only what it computed, so they passed each result through xarray again.

| Where values are converted | |
|---|---|
| In Python, as an expression with `astype` | Not built. A map of a reduction loses its count, and the engine holds every integer in 64 bits. |
| In the NetCDF client | Not built. Zarr would need a second implementation, and the nodes could not compress (journal 1540). |
| **In the owner's encoder, before the codec** | Chosen: `cf/packing.rs`. One implementation serves both formats and the coordinates. |

**Failing.** NumPy wraps, so 700 K in `int16` at a scale of 0.01 reads back as 44.64 K. Clipping gives a plausible number too, and masking hides the extremes that people look for. So the job fails.
A value that would land on the fill value fails as well. We considered choosing a `_FillValue` where none is given, but then xarray reads all integers as floats.

**Padding.** An edge chunk is padded with the source's fill value, often 0, which need not fit. Every element is converted, and only one that fails is asked whether it is padding.
The opposite order would turn a mistake about the padding into missing data.

**Chunks are exact.** A rechunk is only a wish, which halos and groups overrule. The planner builds the stage, compares its grid, and otherwise adds the copying stage that it already had for unequal periods.

**One syntax.** The plan holds the text of `--encoding`, and Python translates xarray's dicts into it. So there is one parser.

**Wrong at first.** Whether an absent chunk reads as missing was still judged by the computed type. Floats that were stored as `int16` without a fill value were therefore published early,
and an absent year read as 0. `test_an_absent_chunk_of_integers_is_never_read_as_a_number` found that before it was merged.

**A count's name.** Reducing a result again makes `t2m_count` twice. As in xarray, the user's variable keeps its name. The new count is `t2m_count_2`, which `ancillary_variables` names.
