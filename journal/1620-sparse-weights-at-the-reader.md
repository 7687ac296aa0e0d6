# 1620: Sparse weights are applied by the reader, to whole fields

Subsystem: Plans and the planner

**The problem.** Regridding and regions had to be written as a take, a map and a grouped sum. The positions travelled in the request, every product was shuffled, and a yearly quantile
of the result was a second stage. With a weighted mean for each of 46 regions, a 1.6 TB archive planned 92 TB of reads.

**The choice.** One operator, `sparse_weights`, which generalises the reader's `Fold`: `inputs ► map ► matrices ► map ► exchange`. The stage has the result's axes. Its inputs run along *source axes*,
which `Pipeline::source_region` already hid from everything else. So tiles, receipts, caches and recovery needed no change. The three arrays of a matrix are ordinary inputs that readers hold.
Their versions, their memory and their place in the cache key come from that.

| Option | For | Against |
|---|---|---|
| A footprint for each tile, and weights at the owner, as 1061 suggested | Any chunks | All the input travels: 36 times the result from 0.25 to 1.5 degrees. |
| Exact partial sums of each chunk, merged at the owner | Any chunks, and little travels | An accumulator for each hour of each cell. The planner reads nothing, and could not know which tiles a chunk feeds. A quantile would be a second stage. |
| A wrapper of each input, like a `View` | `x.regrid(y) - y` is one stage | `hypot(u, v).regrid(y)` would store the wind at full size. |
| **Whole fields at the reader** | One pass, and a fixed order of terms | A box must fit a reader. |

Only the last was built. Where a box would join over 256 MiB of chunks, or 1 GiB in a job of 16 boxes, the planner adds a stage that rechunks the map into fields. That reads the source once and gives the same bits, but the needed cells do travel.
Python first selects the rows and columns that have any weight, so for stations that stage is tiny.

**Several matrices.** Between rectilinear grids the weights are a Kronecker product. From 0.25 to 1.5 degrees one matrix has 1.4 million entries, 17 MB to stream for each field of 4 MB.
One for each axis has 2,520 in all, and the first runs along whole rows in vector registers.

**Sums are not exact here,** unlike aggregates. They need not be to be reproducible, since one thread adds a row's terms in the matrix's order. Rows of over 64 terms, which regions have, use TwoSum in eight lanes.
A mean divides by each row's total. Its valid share is then exactly 1 where nothing is missing, so skipping and not skipping give the same bits there, and the kernel may try the cheaper first.

`integrate` does not use the operator. A map and an exact sum do the same, and need no reader to hold all of time.

**Measured** with `bench/speed/regrid.py`: 336 hours (1.4 GB) from 0.25 to 1.5 degrees, whole commands, alternately on four cores of a very busy machine, without LTO.

| Seconds | NetCDF, deflate | Zarr |
|---|---|---|
| CDO with its weights, one thread, which beat four | 5.6, 5.7, 6.2 | |
| xESMF with its weights, on Dask's threads, which beat processes | 9.9, 10.8 | 8.3, 9.8 |
| Gridshift from a saved plan, which has the weights | 0.66, 0.71, 0.77 | 0.56, 0.61, 0.69 |
| Gridshift with `--regrid 1.5` | 7.5, 7.6 | 5.9, 7.5 |

The last row is nearly all the start of Python, whose environment there had no cached bytecode: the imports alone took 4.5 s. xESMF's times include such a start too, and the input was too small to hide either.
Regridding took 1.9 core-seconds for 1.2 GB, and a plain maximum 1.8, so decoding is the limit. The means of 46 regions took 2.4. With a rechunk first, regridding took 14 to 15, where a maximum of those chunks took 3 to 4.

**Wrong guesses.**

- I took a stage with weights and no map after them for a copy of stored chunks, which keeps them. Seed 46 of `--draw weights` then wrote an intermediate file of 96 bytes for each hour, and did not end in time.
  Such a stage now has its time steps merged, like a selection with gaps.
- Batches are sized by the bytes of their input chunks, which for 46 regions are 368. They now count the stored bytes behind a weighted box.
