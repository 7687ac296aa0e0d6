//! Finishing a large rechunk tile as a stream, in memory that does not depend on the tile's size.
//!
//! ```text
//!   blocks, in memory or spilled ► band ► compressor ► part ► multipart upload to staging
//! ```
//!
//! Each part is made under a CPU permit of its own, and only when there is memory for it. So a slow
//! store holds the stream back (backpressure) without holding a core. The file has the same bytes
//! as one that is made in memory (journals 055 and 056). The result cache gets no copy: it keeps no
//! rechunk of this size.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use gridshift_formats::ChunkCompressor;
use gridshift_reduce::{BandAssembler, TileCounts};
use gridshift_runtime::{Buffer, MemoryPool, Reservation, size_class};
use gridshift_storage::{Backoff, FilePart, PartHasher};
use gridshift_timing::Activity;
use tokio::sync::mpsc;

use super::{
    OwnedShard, context::OwnerContext, error::ShardError, staging::StagingWrites, tile::OwnedTile,
};
use crate::{Wait, config::StreamMemory, receipts::Receipt};

fn ideal_memory(context: &OwnerContext, tile: &OwnedTile) -> StreamMemory {
    let (task, buffer) = (&context.attempt.task, tile.buffer());
    StreamMemory::ideal(task, tile.tile(), buffer.streaming_bytes(), buffer.longest_range())
}

/// Makes the parts of one tile's file, in order.
struct PartProducer {
    assembler: Box<dyn BandAssembler>,
    compressor: ChunkCompressor,
    hasher: PartHasher,
    /// The workspace's reservation also pays for the compressor and the assembler.
    workspace: Buffer,
    band: Buffer,
    /// The bytes of `band` that the compressor has not taken yet.
    unread: Range<usize>,
    /// The bytes of the chunk that no band has held yet.
    unassembled: Range<u64>,
    is_done: bool,
}

impl PartProducer {
    fn new(
        context: &OwnerContext,
        tile: &OwnedTile,
        memory: StreamMemory,
        reservation: &mut Reservation,
    ) -> Result<Self, ShardError> {
        let (task, pool) = (&context.attempt.task, &context.budgets.buffer_pool);
        let workspace = reservation.split(size_class(memory.workspace_bytes) + memory.heap_bytes);
        Ok(Self {
            assembler: tile.band_assembler(context),
            workspace: pool.buffer(workspace, memory.workspace_bytes as usize),
            compressor: task.encoder.compressor(memory.chunk_bytes)?,
            hasher: PartHasher::default(),
            band: pool.carve(reservation, memory.band_bytes),
            unread: 0..0,
            unassembled: 0..memory.chunk_bytes,
            is_done: false,
        })
    }

    /// Fills `part`, unless the file ends first. Blocks.
    fn fill(
        &mut self,
        context: &OwnerContext,
        tile: &OwnedTile,
        mut part: Buffer,
    ) -> Result<Bytes, ShardError> {
        let mut len = 0;
        while len < part.len() && !self.is_done {
            if self.unread.is_empty() && !self.unassembled.is_empty() {
                self.assemble_next_band(context, tile)?;
            }
            let input = &self.band[self.unread.clone()];
            let progress = self.compressor.compress(input, &mut part[len..])?;
            self.unread.start += progress.read_bytes;
            len += progress.written_bytes;
            self.is_done = progress.is_done;
        }
        self.hasher.update(&part[..len]);
        Ok(Bytes::from_owner(part).slice(..len))
    }

    fn assemble_next_band(
        &mut self,
        context: &OwnerContext,
        tile: &OwnedTile,
    ) -> Result<(), ShardError> {
        let start = self.unassembled.start;
        let wanted = start..self.unassembled.end.min(start + self.band.len() as u64);
        let band = &mut self.band[..(wanted.end - start) as usize];
        tile.buffer().fill_band(context, &mut self.workspace, &mut *self.assembler, start, band)?;
        (self.unread, self.unassembled.start) = (0..band.len(), wanted.end);
        Ok(())
    }
}

/// A file whose every part has been handed over.
struct Produced {
    counts: TileCounts,
    len: u64,
}

/// Streams the one tile of a complete shard into staging. The caller must hold no CPU permit.
pub(super) async fn stage(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
) -> Result<Receipt, ShardError> {
    let _stream = context.open_streams.acquire().await;
    // One part of an upload cannot be retried alone. The tile's blocks are still here, so the whole
    // file is made and uploaded again.
    let mut retries = Backoff::for_transfers();
    loop {
        match try_stage(context, shard).await {
            Err(ShardError::Store(error)) => retries.wait_after(error).await?,
            outcome => return outcome,
        }
    }
}

async fn try_stage(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
) -> Result<Receipt, ShardError> {
    let (attempt, index) = (&context.attempt, context.sub_shuffle().index);
    let begin = |claim| StagingWrites::begin(&context.scope, &context.dest, claim, index);
    // A `--sink` job has no claim, and its parts go nowhere.
    let writes = attempt.claim.map(begin);
    let key = attempt.task.encoder.key(0, &shard.shard);
    let (sender, staging) =
        writes.as_ref().map(|writes| writes.add_parts(shard.ownership, key)).unzip();
    let mut last_wait = None;
    let producing = async {
        let produced = produce(context, shard, sender).await;
        let waiting = context.report_state.waiting(Wait::Store);
        last_wait = Some((waiting, context.timer.waiting(Activity::Committing)));
        produced
    };
    let (produced, staged) = join(producing, OptionFuture::from(staging)).await;
    let files = staged.transpose()?.flatten().into_iter().collect();
    let Produced { counts, len } = produced?.expect("only a failed upload stops taking parts");
    context.report_state.pending().costs.bytes_written += len;
    let mut receipt = Receipt { shard: shard.index, files, ..Receipt::default() };
    receipt.add_tile(shard.tiles[0].lock().summary, counts);
    Ok(receipt)
}

/// Sends all parts of the tile's file, and its end once the tile has proved complete. Returns `None`
/// if the upload has failed.
async fn produce(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
    sender: Option<mpsc::Sender<FilePart>>,
) -> Result<Option<Produced>, ShardError> {
    let (mut producer, part_pool, part_bytes) = set_up(context, shard).await?;
    let send = async |part| match &sender {
        Some(sender) => sender.send(part).await.is_ok(),
        None => true,
    };
    let mut len = 0;
    while !producer.is_done {
        let written =
            context.timer.wait(Activity::Committing, part_pool.reserve(size_class(part_bytes)));
        let reservation = context.report_state.wait(Wait::Store, written).await;
        let permit = context.cpu_permit().await;
        let (at, shard) = (context.clone(), shard.clone());
        let fill = move || {
            let buffer = at.budgets.buffer_pool.buffer(reservation, part_bytes as usize);
            producer.fill(&at, &shard.tiles[0].lock(), buffer).map(|part| (producer, part))
        };
        let part;
        (producer, part) = context.compute(Activity::Finishing, fill).await?;
        drop(permit);
        len += part.len() as u64;
        if !part.is_empty() && !send(FilePart::Data(part)).await {
            return Ok(None);
        }
    }
    let counts = producer.assembler.finish()?;
    let is_sent = send(FilePart::End { checksum: producer.hasher.finish() }).await;
    Ok(is_sent.then_some(Produced { counts, len }))
}

/// Waits for memory. Returns the producer, the memory for its parts, and the length of each.
async fn set_up(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
) -> Result<(PartProducer, MemoryPool, u64), ShardError> {
    let (at, owned) = (context.clone(), shard.clone());
    let ideal = context.scope.blocking(move || ideal_memory(&at, &owned.tiles[0].lock()));
    let ideal = ideal.await;
    let reserving = context.memory.finishing.reserve_up_to(ideal.bytes());
    let mut reservation = context.timer.wait(Activity::Memory, reserving).await;
    let (at, owned, memory) =
        (context.clone(), shard.clone(), ideal.shrunk_to(reservation.bytes()));
    let start = move || {
        let producer = PartProducer::new(&at, &owned.tiles[0].lock(), memory, &mut reservation)?;
        Ok((producer, reservation.into_pool(), memory.part_bytes))
    };
    context.scope.blocking(start).await
}
