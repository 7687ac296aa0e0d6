//! From a complete shard to staged files and a receipt.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, join_all};
use gridshift_formats::ResultEncoder;
use gridshift_grid::{Shard, Tile};
use gridshift_reduce::OutputArray;
use gridshift_runtime::{Buffer, BufferPool, Reservation, size_class};
use gridshift_storage::{Claim, ResultFile, Staged};
use gridshift_timing::Activity;

use super::{OwnedShard, error::ShardError, stream};
use crate::{Reuse, Wait, owner::StagingWrites, receipts::Receipt, worker::AttemptContext};

/// The memory that a shard's files are made in.
pub struct ShardBuffers {
    files: Vec<FileBuffer>,
    _encoding: Buffer,
}

/// One result array's file, and the chunk that goes into it next.
struct FileBuffer {
    /// The file grows from its start, and the chunk lies at its end.
    buffer: Buffer,
    chunk_start: usize,
    in_place: bool,
    /// The lengths of the encoded chunks that are in the file so far.
    lengths: Vec<u64>,
}

fn chunk_bytes(field: &OutputArray, tile: &Tile) -> u64 {
    tile.chunk_shape.iter().product::<u64>() * field.cell_bytes()
}

fn chunk_start(encoder: &ResultEncoder, chunk_bytes: u64, tiles: usize) -> u64 {
    let file_bytes = tiles as u64 * encoder.encoded_bound(chunk_bytes) + encoder.index_bytes();
    encoder.headroom_bytes(chunk_bytes).unwrap_or(file_bytes.next_multiple_of(64))
}

impl ShardBuffers {
    /// The part of [`Self::bytes`] that is given back once the files are made.
    pub fn encoding_bytes(encoder: &ResultEncoder, fields: &[OutputArray], tile: &Tile) -> u64 {
        let overheads = fields.iter().map(|field| encoder.overhead_bytes(chunk_bytes(field, tile)));
        overheads.max().unwrap_or(0)
    }

    /// The room for a shard of so many `tiles`, whose chunks are all shaped like `tile`'s.
    pub fn bytes(
        encoder: &ResultEncoder,
        fields: &[OutputArray],
        tile: &Tile,
        tiles: usize,
    ) -> u64 {
        let chunks = fields.iter().map(|field| chunk_bytes(field, tile));
        let files = chunks.map(|bytes| size_class(chunk_start(encoder, bytes, tiles) + bytes));
        files.sum::<u64>() + Self::encoding_bytes(encoder, fields, tile)
    }

    /// Takes [`Self::bytes`] from `reservation`.
    pub fn carve(
        encoder: &ResultEncoder,
        fields: &[OutputArray],
        buffer_pool: &Arc<BufferPool>,
        reservation: &mut Reservation,
        tile: &Tile,
        tiles: usize,
    ) -> Self {
        let files = fields.iter().map(|field| {
            let bytes = chunk_bytes(field, tile);
            let start = chunk_start(encoder, bytes, tiles);
            FileBuffer {
                buffer: buffer_pool.carve(reservation, start + bytes),
                chunk_start: start as usize,
                in_place: encoder.headroom_bytes(bytes).is_some(),
                lengths: Vec::new(),
            }
        });
        Self {
            files: files.collect(),
            _encoding: buffer_pool
                .buffer(reservation.split(Self::encoding_bytes(encoder, fields, tile)), 0),
        }
    }

    /// Where the next tile's chunk of each field must be written.
    pub fn chunks(&mut self) -> Vec<&mut [u8]> {
        self.files.iter_mut().map(|file| &mut file.buffer[file.chunk_start..]).collect()
    }

    /// Appends the chunks to their files.
    pub fn encode(
        &mut self,
        encoder: &ResultEncoder,
        tile: &Tile,
    ) -> gridshift_formats::Result<()> {
        for (field, file) in self.files.iter_mut().enumerate() {
            let len = if file.in_place {
                encoder.encode_in_place(field, &mut file.buffer, file.chunk_start)
            } else {
                let end = file.end();
                let (out, chunk) = file.buffer.split_at_mut(file.chunk_start);
                encoder.encode(field, tile, chunk, &mut out[end..])
            };
            file.lengths.push(len? as u64);
        }
        Ok(())
    }

    /// Ends each file with its index.
    pub fn into_files(self, encoder: &ResultEncoder, shard: &Shard) -> Vec<ResultFile> {
        let files = self.files.into_iter().enumerate().map(|(field, mut file)| {
            let (end, index) = (file.end(), encoder.shard_index(shard, &file.lengths));
            file.buffer[end..][..index.len()].copy_from_slice(&index);
            let bytes = Bytes::from_owner(file.buffer).slice(..end + index.len());
            ResultFile::new(encoder.key(field, shard), bytes)
        });
        files.collect()
    }
}

impl FileBuffer {
    fn end(&self) -> usize {
        self.lengths.iter().sum::<u64>() as usize
    }
}

/// Finishes every tile of a complete shard, and stages its files.
pub(super) async fn stage(
    context: &Arc<AttemptContext>,
    shard: Arc<OwnedShard>,
) -> Result<Receipt, ShardError> {
    let permit = context.cpu_permit().await;
    let (at, held) = (context.clone(), shard.clone());
    let wanted_bytes = context.scope.blocking(move || wanted_bytes(&at, &held)).await;
    let finishing = &context.memory.finishing;
    let reservation = if context.streams_tiles {
        // On an object store a streamed file costs one more copy, so it is made in memory if there
        // is room now. Waiting here could deadlock: a stream holds memory while it waits for a permit.
        let is_remote = context.attempt.claim.is_some() && context.attempt.dest.as_path().is_none();
        let Some(reservation) = is_remote.then(|| finishing.try_reserve(wanted_bytes)).flatten()
        else {
            drop(permit);
            return stream::stage(context, &shard).await;
        };
        reservation
    } else {
        context.timer.wait(Activity::Memory, finishing.reserve_up_to(wanted_bytes)).await
    };
    let (at, ownership) = (context.clone(), shard.ownership);
    let (mut receipt, files) =
        context.compute(Activity::Finishing, move || finish(&at, &shard, reservation)).await?;
    drop(permit);

    let written_bytes: u64 = files.iter().map(|file| file.bytes.len() as u64).sum();
    if let Some(claim) = context.attempt.claim {
        let _waiting = context.timer.waiting(Activity::Committing);
        let storing = join(
            put(context, claim, ownership, files.clone()),
            keep(context, receipt.shard, &files),
        );
        receipt.files = context.report_state.wait(Wait::Store, storing).await.0?;
    } else if let Reuse::Keep(_) = context.attempt.reuse {
        // These files go only to the cache. The receipts list the files for the cache's entry.
        let _waiting = context.timer.waiting(Activity::Committing);
        context.report_state.wait(Wait::Store, keep(context, receipt.shard, &files)).await;
        let listed = files.into_iter().map(|ResultFile { key, bytes, checksum }| Staged {
            key,
            writer: ownership,
            len: bytes.len() as u64,
            checksum,
        });
        receipt.files = listed.collect();
    }
    context.report_state.pending().costs.bytes_written += written_bytes;
    Ok(receipt)
}

/// Stages `files`. An ownership finishes each shard once, so its number makes their names unique.
async fn put(
    context: &AttemptContext,
    claim: Claim,
    ownership: u64,
    files: Vec<ResultFile>,
) -> gridshift_storage::Result<Vec<Staged>> {
    let index = context.sub_shuffle().index;
    let writes = StagingWrites::begin(&context.scope, &context.dest, claim, index);
    let stage = |file| {
        writes.add(move |dest| async move { dest.stage(claim, index, ownership, file).await })
    };
    join_all(files.into_iter().map(stage)).await.into_iter().collect()
}

/// Gives the cache the files of a shard, straight from the memory that they were made in.
async fn keep(context: &AttemptContext, shard: u32, files: &[ResultFile]) {
    if let Reuse::Keep(key) = context.attempt.reuse {
        let numbered = files.iter().zip(shard as usize * files.len()..);
        join_all(
            numbered.map(|(file, n)| context.worker.cache.keep_file(key, n, file.bytes.clone())),
        )
        .await;
    }
}

fn wanted_bytes(context: &AttemptContext, shard: &OwnedShard) -> u64 {
    let workspaces = shard.tiles.iter().map(|tile| tile.lock().workspace_bytes(context));
    let first = context.sub_shuffle().tile(shard.shard.tiles[0].0);
    ShardBuffers::bytes(&context.attempt.task.encoder, &context.fields, &first, shard.tiles.len())
        + workspaces.max().unwrap_or(0)
}

fn finish(
    context: &AttemptContext,
    shard: &OwnedShard,
    mut reservation: Reservation,
) -> Result<(Receipt, Vec<ResultFile>), ShardError> {
    let encoder = &context.attempt.task.encoder;
    let first = context.sub_shuffle().tile(shard.shard.tiles[0].0);
    let mut buffers = ShardBuffers::carve(
        encoder,
        &context.fields,
        &context.budgets.buffer_pool,
        &mut reservation,
        &first,
        shard.tiles.len(),
    );
    let workspaces = reservation.into_pool();
    let mut receipt = Receipt { shard: shard.index, ..Receipt::default() };
    for tile in &shard.tiles {
        let mut tile = tile.lock();
        let reservation =
            workspaces.try_reserve(workspaces.capacity(), 0).expect("the last tile gave it back");
        let mut workspace = tile.workspace(context, reservation);
        let finished = tile.finish(context, &mut workspace, &mut buffers.chunks())?;
        receipt.add_tile(tile.summary, finished);
        buffers.encode(encoder, tile.tile())?;
    }
    Ok((receipt, buffers.into_files(encoder, &shard.shard)))
}
