//! Finishing a large shard of a rechunk as a stream, in memory that does not depend on its size.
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
use gridshift_reduce::BandAssembler;
use gridshift_runtime::{Buffer, MemoryPool, Reservation, size_class};
use gridshift_storage::{Backoff, FilePart, PartHasher};
use gridshift_timing::Activity;
use tokio::sync::mpsc;

use super::{
    OwnedShard,
    context::OwnerContext,
    error::ShardError,
    staging::{StagingWrites, outlasting_outage},
    tile::OwnedTile,
};
use crate::{Wait, config::StreamMemory, receipts::Receipt};

fn ideal_memory(context: &OwnerContext, shard: &OwnedShard) -> StreamMemory {
    let (mut streaming_bytes, mut longest_range) = (0, 0);
    for tile in &shard.tiles {
        let tile = tile.lock();
        streaming_bytes = tile.buffer().streaming_bytes().max(streaming_bytes);
        longest_range = tile.buffer().longest_range().max(longest_range);
    }
    let first = shard.tiles[0].lock();
    StreamMemory::ideal(&context.attempt.task, first.tile(), streaming_bytes, longest_range)
}

/// The chunk of one tile, while it is assembled and compressed.
struct OpenChunk {
    assembler: Box<dyn BandAssembler>,
    compressor: ChunkCompressor,
    /// The bytes of the producer's band that the compressor has not taken yet.
    unread: Range<usize>,
    /// The bytes of the chunk that no band has held yet.
    unassembled: Range<u64>,
    encoded_bytes: u64,
}

/// Makes the parts of one shard's file, in order: the chunk of each tile, and then the shard's index.
struct PartProducer {
    chunk: Option<OpenChunk>,
    chunk_bytes: u64,
    hasher: PartHasher,
    /// The workspace's reservation also pays for the compressor, the assembler and the index.
    workspace: Buffer,
    band: Buffer,
    /// The encoded length of each complete chunk.
    lengths: Vec<u64>,
    /// The counts of the complete chunks.
    receipt: Receipt,
    /// What is left to write of the index, once all chunks are complete.
    index: Option<Bytes>,
}

impl PartProducer {
    fn new(context: &OwnerContext, memory: StreamMemory, reservation: &mut Reservation) -> Self {
        let pool = &context.budgets.buffer_pool;
        let workspace = reservation.split(size_class(memory.workspace_bytes) + memory.heap_bytes);
        Self {
            chunk: None,
            chunk_bytes: memory.chunk_bytes,
            hasher: PartHasher::default(),
            workspace: pool.buffer(workspace, memory.workspace_bytes as usize),
            band: pool.carve(reservation, memory.band_bytes),
            lengths: Vec::new(),
            receipt: Receipt::default(),
            index: None,
        }
    }

    fn is_done(&self) -> bool {
        self.index.as_ref().is_some_and(Bytes::is_empty)
    }

    /// Fills `part`, unless the file ends first. Blocks.
    fn fill(
        &mut self,
        context: &OwnerContext,
        shard: &OwnedShard,
        mut part: Buffer,
    ) -> Result<Bytes, ShardError> {
        let mut len = 0;
        while len < part.len() && !self.is_done() {
            let out = &mut part[len..];
            if let Some(index) = &mut self.index {
                let head = index.split_to(index.len().min(out.len()));
                out[..head.len()].copy_from_slice(&head);
                len += head.len();
            } else if let Some(tile) = shard.tiles.get(self.lengths.len()) {
                len += self.compress(context, &tile.lock(), out)?;
            } else {
                let encoder = &context.attempt.task.encoder;
                self.index = Some(encoder.shard_index(0, &shard.shard, &self.lengths).into());
            }
        }
        self.hasher.update(&part[..len]);
        Ok(Bytes::from_owner(part).slice(..len))
    }

    /// Compresses some more of the chunk of `tile` into `out`. Returns how many bytes it wrote.
    fn compress(
        &mut self,
        context: &OwnerContext,
        tile: &OwnedTile,
        out: &mut [u8],
    ) -> Result<usize, ShardError> {
        let mut chunk = match self.chunk.take() {
            Some(chunk) => chunk,
            None => OpenChunk {
                assembler: tile.band_assembler(context),
                compressor: context.attempt.task.encoder.compressor(self.chunk_bytes)?,
                unread: 0..0,
                unassembled: 0..self.chunk_bytes,
                encoded_bytes: 0,
            },
        };
        if chunk.unread.is_empty() && !chunk.unassembled.is_empty() {
            let start = chunk.unassembled.start;
            let end = chunk.unassembled.end.min(start + self.band.len() as u64);
            let (band, assembler) =
                (&mut self.band[..(end - start) as usize], &mut *chunk.assembler);
            tile.buffer().fill_band(context, &mut self.workspace, assembler, start, band)?;
            (chunk.unread, chunk.unassembled.start) = (0..band.len(), end);
        }
        let progress = chunk.compressor.compress(&self.band[chunk.unread.clone()], out)?;
        chunk.unread.start += progress.read_bytes;
        chunk.encoded_bytes += progress.written_bytes as u64;
        if progress.restarts {
            (chunk.assembler, chunk.unassembled.start) = (tile.band_assembler(context), 0);
        }
        if progress.is_done {
            self.receipt.add_tile(tile.summary, chunk.assembler.finish()?);
            self.lengths.push(chunk.encoded_bytes);
        } else {
            self.chunk = Some(chunk);
        }
        Ok(progress.written_bytes)
    }
}

/// A file whose every part has been handed over.
struct Produced {
    /// The shard's receipt, without its number and its file.
    receipt: Receipt,
    len: u64,
}

/// Streams the tiles of a complete shard into staging. The caller must hold no CPU permit.
pub(super) async fn stage(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
) -> Result<Receipt, ShardError> {
    let _stream = context.open_streams.acquire().await;
    // One part of an upload cannot be retried alone. The tile's blocks are still here, so the whole
    // file is made and uploaded again.
    let with_retries = || async {
        let mut retries = Backoff::for_transfers();
        loop {
            match try_stage(context, shard).await {
                Err(ShardError::Store(error)) => retries.wait_after(error).await?,
                outcome => return outcome,
            }
        }
    };
    outlasting_outage(context, with_retries).await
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
    let Produced { receipt, len } = produced?.expect("only a failed upload stops taking parts");
    context.report_state.pending().costs.bytes_written += len;
    Ok(Receipt { shard: shard.index, files, ..receipt })
}

/// Sends all parts of the shard's file, and its end once all tiles have proved complete. Returns `None`
/// if the upload has failed.
async fn produce(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
    sender: Option<mpsc::Sender<FilePart>>,
) -> Result<Option<Produced>, ShardError> {
    let (mut producer, part_pool, part_bytes) = set_up(context, shard).await;
    let send = async |part| match &sender {
        Some(sender) => sender.send(part).await.is_ok(),
        None => true,
    };
    let mut len = 0;
    while !producer.is_done() {
        let written =
            context.timer.wait(Activity::Committing, part_pool.reserve(size_class(part_bytes)));
        let reservation = context.report_state.wait(Wait::Store, written).await;
        let permit = context.cpu_permit().await;
        let (at, shard) = (context.clone(), shard.clone());
        let fill = move || {
            let buffer = at.budgets.buffer_pool.buffer(reservation, part_bytes as usize);
            producer.fill(&at, &shard, buffer).map(|part| (producer, part))
        };
        let part;
        (producer, part) = context.compute(Activity::Finishing, fill).await?;
        drop(permit);
        len += part.len() as u64;
        if !part.is_empty() && !send(FilePart::Data(part)).await {
            return Ok(None);
        }
    }
    let is_sent = send(FilePart::End { checksum: producer.hasher.finish() }).await;
    Ok(is_sent.then_some(Produced { receipt: producer.receipt, len }))
}

/// Waits for memory. Returns the producer, the memory for its parts, and the length of each.
async fn set_up(
    context: &Arc<OwnerContext>,
    shard: &Arc<OwnedShard>,
) -> (PartProducer, MemoryPool, u64) {
    let (at, owned) = (context.clone(), shard.clone());
    let ideal = context.scope.blocking(move || ideal_memory(&at, &owned));
    let ideal = ideal.await;
    let reserving = context.memory.finishing.reserve_up_to(ideal.bytes());
    let mut reservation = context.timer.wait(Activity::Memory, reserving).await;
    let (at, memory) = (context.clone(), ideal.shrunk_to(reservation.bytes()));
    let start = move || {
        let producer = PartProducer::new(&at, memory, &mut reservation);
        (producer, reservation.into_pool(), memory.part_bytes)
    };
    context.scope.blocking(start).await
}
