# 078: Separate contexts for readers and owners, to end import cycles

Subsystem: Code structure, packaging and documents

**Problem,** from an independent reading of 238e92f. 17 files of `shuffle` imported each other in a circle. `AttemptContext` had 17 public fields, and knew the
reader's `CachedFetch` and the owner's `StreamMemory`, while every file of both knew it. `config` took its sizes from `owner`. So no part could be read first.

**What the fields showed.** Readers alone used the source, the local cache and three memory pools. Owners alone used DEST, the result's arrays, the streams and two pools.
Ten fields were shared.

**Choice.** `context` holds what is shared, and knows neither side. `ReaderContext` and `OwnerContext` add their own fields, which are private to their modules, so an owner
can no longer take a reader's memory. The `Member` builds all three. The sizes that both `config` and `owner` need moved down: to `config/limits.rs`,
`config/stream_memory.rs` and `shard_buffers.rs`.

Both contexts dereference to `AttemptContext`. A plain field would be the more usual Rust, but would put `.shared` into about 200 expressions, and tell their reader nothing.
Only this design was built. Reservations are taken in the same order and sizes as before.

**Smaller circles** each had one item in the wrong file, which moved: `CallKind`, `with_deadline`, `with_type!`, the parsing of attributes' numbers, the making of an accumulator,
the handles of a copy from the result cache, and the simulated bucket's `ObjectStore`.

**What remains.** A module's children still use the types of their parent, and some pairs of types name each other through the crate's root: `Attempt` holds a `Sizing`, whose
`Batches` are computed from an attempt; `ResultCache` takes a `WorkerContext`, which holds one; a `Reduction` makes an `Accumulator` from arguments that include it.

**No lint.** None was added: we know of no well-kept tool that checks the files of a Rust crate cheaply. Cargo forbids circles between crates.
