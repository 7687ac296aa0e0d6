# 067: Serving a request from a cached result that contains it

Subsystem: Caches and reuse

## The problem

The result cache (journal 013) found a sub-shuffle by a hash of everything that decides its files. So a
region of a cached global p90 read the whole input again, and so did other tiles, another codec, or one
of three cached quantiles. A copy was also made by one node, and a full-size year is 3 GB.

## The choice

**Compare values, not files.** A reduced result is a value for each statistic and each cell, and that value
depends only on the cell's source elements. The exact reductions (journals 003 and 054) are what make this
true to the bit. So a sub-shuffle is contained in some cached results if, for each of its statistics and cells,
one of them has the same statistic of the same source elements. This is answering queries from materialized views.

| Case | Rule |
|---|---|
| A kept axis | Any range of indices. |
| A reduced axis | A group must have exactly the same indices. So part of a year is not in the year, and a smaller region is not in a spatial mean. |
| Quantiles | Each level is a statistic of its own, with its method. The median is not the 0.5 quantile, whose rounding differs. |
| `ddof`, and any later parameter | Part of the statistic. |
| `idxmax`, `idxmin` | The labels must also be equal where the two overlap. |
| `min_count`, `absent_chunks`, the encoding, the source | Must be equal. |
| The count | Every result has it. Its sum over the wanted cells is the manifest's number of valid elements. |

The wanted chunks are filled in from the decoded ones, and then go through the owner's own buffers and
encoder. A second encoder would have had to agree with the first about padding, shard indexes, and zstd's
different output in place.

**Several results may serve one request.** A single containing result was the first plan. But where
sub-shuffles are cut depends on the tiles: twelve monthly sub-shuffles become one with `--chunks time=year`,
and a source that is chunked in space is cut at other places for other tiles. So the coordinator takes the
smallest result that is enough alone, or else a greedy set cover, by subtracting boxes for each statistic.

**Versions.** An entry has one digest of its inputs' versions, and a part of a result may need only some of them.

| Option | Why not, or why |
|---|---|
| Look up all the cached result's inputs | One day of a cached year would ask for 8,760 versions where a cold run reads 24 chunks. A change outside the region would be a miss, and the job would ask about chunks that it did not select. |
| Always store every version | 70 kB a year, which is more than many results. |
| **Store them only if some cell lacks some input** | Chosen. The main job needs no list. The leader writes the present versions of the common inputs over the list, and compares the digest, which so checks the list too. |

**The index.** A description of about 400 bytes lies beside each entry. The coordinator keeps the most
recently used 8 MiB of them, and a successor reads them after its listing. A job remembers its last
search, and repeats it only when a newer description overlaps. The index is a hint: the leader loads the
descriptions itself, and checks the cover again. A miss names the one bad entry, so the others stay in use.

**Running results count too,** if they read at most four times as many inputs as the request. Otherwise a
request for one chunk could wait for a whole scan.

**Spreading.** A copy through the shuffle's readers and owners would have had their recovery for free, but
also their sizing, minimum reservations and turn in the queue, which a copy is meant to pass. Instead the leader has a work
queue of batches of shards, and calls the other nodes. A batch is staged under names of its own, so a
second try is harmless. Identical copies use the same queue. A node that fails gets no more batches, and only the leader's own
failure makes an entry count as bad. A new leader starts the copy again.

**Memory.** A group of shards takes one reservation, for its chunks, the cached files that it reads at once,
and the codecs. The coordinator uses only nodes that can hold one shard and one cached file. If there is none, the
sub-shuffle is computed.

**Permissions** need no new code. A job is admitted by its source's location, that location is part of what
must be equal, and only the job's own cells are written to its DEST.

## Measured

Four nodes on one machine, with two quantiles of 4000 x 4000 cells cached in uncompressed tiles of 300 x 300 (423 MB).
The bytes are the nodes' own counts of reads and writes. No request read any input.

| Request | Read from the cache, MB | Written by each node, MB |
|---|---|---|
| The same | 424 | 162, 130, 65, 67 |
| One of the two quantiles | 424 | 66, 84, 66, 66 |
| Tiles of 75 x 75 | 886 | 100, 104, 104, 86 |
| Tiles of 10 x 4000 | 1,875 | 123, 61, 118, 82 |
| A region of 400 x 400 | 11 | 0, 9, 0, 0 |

A full-size year was not run.

`test_contained.py` compares every file and the manifests' counts and versions with a cold run's, for random pairs of
requests. `sim/tests/contained.rs` kills, pauses and isolates nodes while they copy, and damages the cache under them.

## Not done

- A rechunk serves only identical sub-shuffles. It has no count array to give the manifest's counts, and few
  rechunks are small enough to be cached.
- A sub-shuffle that is contained only in part is computed whole.
- Nothing is computed from cached values: no year's maximum from its months', no stricter `min_count` from the counts.
- A derived result is not cached, since its sources are.
- A cached file is read whole, because its checksum covers it all. Wanted shards that are far smaller than
  the cached files read those once for each group.
