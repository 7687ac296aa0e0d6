# 066: Separating storage from file formats

Subsystem: Zarr, codecs and CF conventions

## The problem

One crate held object I/O, Zarr reading, Zarr writing and the commit protocol. Only `Source` was an
interface. Above it everything was Zarr: the planner held a zarrs `Array` for each coordinate, the
synthetic source built a Zarr store in memory in order to be parsed again, and the commit protocol parsed
`zarr.json`. A codec had to be named in up to four files. NetCDF, GRIB and Icechunk could not be added
beside that.

Planning and the check for a changed source opened their stores directly. So the simulation never ran
them, although a stale plan has given wrong answers before (journal 031).

## The choices

**Two crates.** `storage` moves keys and bytes, and depends on neither zarrs nor the planner. `formats`
has the traits, Zarr and the synthetic source. Each has its own error type.

**Five traits, split by where they run.** `Catalog` and `ResultSink` run once, in the planner's
subprocess, and may use any amount of memory. `ArrayDescriptor`, `Source` and `TileEncoder` run in nodes.
The synthetic source now has a catalog of its own, with no Zarr in it. That is the evidence that the
interface is neutral, and a test compares its schema with that of the same data written as Zarr.

**Enums carry descriptors between nodes.** The alternative was a format's name and opaque bytes, which
would let another crate add a format. But the schema snapshots (journal 046) cannot see into bytes, and a
task would be decoded and encoded again just to narrow its labels. So a format is a variant in
`registry.rs`, and must live in this crate.

**One chunk reader.** A format implements `ChunkResolver`, from a chunk to an object and a range.
Fetching, retries, memory bounds and the panic boundary are shared. A source decodes bytes that were
fetched earlier even when it reads files, which is what a cache of stored bytes needs.

**Coordinates keep zarrs' element types,** inside `CoordinateValues`. A result copies any NumPy type
unchanged, and an enum of our own would have repeated that list.

**One table of codecs.** Each is a `BytesDecoder`, and one zarrs plugin offers those that zarrs lacks.
The numcodecs filters used to allocate their output for every chunk, and now write to reserved buffers.

**The commit protocol takes a `MetadataFormat`,** which gives the digest of a document, and the marker
that hides the bookkeeping folder. It is an argument of `claim` and `verify`, and not a default, so it
cannot be forgotten. The protocol's steps and records are unchanged.

**One backoff, with two settings.** One policy for reads and commits was the aim, and was not tried. The
tests require a read to give up after five attempts, and a commit to last through 15 s of errors. Each
limit is wrong for the other: a limit on time gives no retry to a large chunk that breaks off after 20 s,
and five attempts at a dead S3 take over a minute.

**`StoreProvider` is the seam,** and `Host::stores` gives it. Planning, the check for a changed source,
and the access policy's resolution of links go through it.

## The simulation

`Scenario::with_zarr_sources` stores every input as Zarr in the simulated bucket. The real catalog and
the real chunk reader then run under its faults. The metadata can change when the first leader opens its
slot: a new `scale_factor`, shifted time labels, or an append. A manifest that is written while the source
is redefined is a violation. The existing scenarios still use the synthetic source, so that their
workloads are the same.

200 random scenarios with Zarr sources kept every promise on their first run, so they found no bug.
With the leader's check taken out, the test of a redefined source fails: the bucket sees the manifest.

## What did not change, and what did

The 48 recorded requests give the same bytes. Cache keys have changed, so old entries are misses. So has
the resume hash of a synthetic source, and of a source with LZ4, Fletcher-32 or a numcodecs filter.

A resolver still has one codec pipeline for a whole variable, and one location. Files that are packed
differently, and references to other stores, will have to widen that.
