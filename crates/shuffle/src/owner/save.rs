//! Writing an owner's shards into the data files of a checkpoint.
//!
//! ```text
//!   file:   │ piece of shard 3 │ piece of shard 3 │ piece of shard 8 │
//!   shard:  │ tile header │ block │ block │ tile header │ block │ ...     records, as in a run
//! ```
//!
//! Each tile is a snapshot by itself. One that is larger than a file is copied under its lock several
//! times, and its shard starts again if it has changed in between.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridshift_runtime::{Buffer, size_class};
use gridshift_storage::{Cipher, Result};
use gridshift_timing::Activity;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{
    OwnedShard, Owner,
    tile::{OwnedTile, TileState},
    tile_buffer::{record_len, write_record},
};
use crate::{
    checkpoint::{CheckpointWrites, Checkpoints},
    config::PAGE_BYTES,
    wire::{Piece, SavedShard},
};

/// The length of a data file, if there is memory for it. S3 takes that in one request.
const FILE_BYTES: u64 = 32 << 20;
/// A piece is at most this long, unless one run is longer. A new owner needs memory for a whole piece.
const MAX_PIECE_BYTES: u64 = 8 << 20;
/// The room that a file needs beyond the next run: for two tags, and the run's padding in the spill.
const SLACK_BYTES: usize = 2 * Cipher::TAG_BYTES + PAGE_BYTES as usize;
/// A data file takes at most the node's memory divided by this, unless one run is longer.
const FILE_MEMORY_DIVISOR: u64 = 8;
/// A checkpoint is given up once it would take this many times the time that it has.
const HOPELESS_SLOWNESS: f64 = 2.0;
/// How many data files a leaving owner writes at once.
const CONCURRENT_FILES: usize = 4;
/// A shard is left out once it has changed this often while it was saved.
const MAX_RESTARTS: u32 = 3;
/// How often a leaving owner looks whether the shards that it is finishing have been staged.
const STAGING_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The record before a tile's blocks.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct TileHeader {
    pub(super) state: TileState,
    pub run_lens: Vec<usize>,
    /// Spilling reorders the runs, and their lengths may not show that.
    resident_bytes: u64,
}

/// The shards whose blocks are in a checkpoint's data files.
#[derive(Default)]
pub(crate) struct SavedBlocks {
    pub shards: BTreeMap<u32, SavedShard>,
    pub bytes: u64,
}

impl Owner {
    /// The length of all the blocks that the owner holds. This blocks.
    pub fn held_bytes(&self) -> u64 {
        let shards = self.shards();
        let tiles = shards.iter().flat_map(|shard| &shard.tiles);
        tiles.map(|tile| tile.lock().buffer().stored_bytes()).sum()
    }

    /// Writes the owner's shards, which have about `held_bytes`. `None` as soon as its speed shows that
    /// this will not end by the `deadline`, or if it gets no memory.
    ///
    /// An owner that `is_leaving` takes no frames meanwhile. Any other holds nothing that they need.
    pub async fn save_blocks(
        &self,
        writes: &CheckpointWrites,
        held_bytes: u64,
        deadline: Instant,
        is_leaving: bool,
    ) -> Result<Option<SavedBlocks>> {
        let (context, began) = (&self.context, Instant::now());
        let _pause = if is_leaving { Some(self.pause().await) } else { None };
        let max_len = context.budgets.memory.capacity() / FILE_MEMORY_DIVISOR;
        let mut packer = Packer {
            id: writes.id,
            checkpoints: writes.checkpoints.clone(),
            max_piece_len: MAX_PIECE_BYTES.min(context.sizing().owner.finishing_bytes / 2) as usize,
            wanted_len: (2 * held_bytes + 16 * PAGE_BYTES).min(FILE_BYTES).min(max_len) as usize,
            max_whole_tile_len: if is_leaving { 0 } else { max_len as usize },
            queue: self.shards(),
            shard: ShardProgress::default(),
            next: Piece { number: 0, file: 0, range: 0..0 },
            saved: SavedBlocks::default(),
        };
        let (mut uploads, max_uploads) =
            (VecDeque::new(), if is_leaving { CONCURRENT_FILES } else { 1 });
        while !packer.queue.is_empty() {
            let Some(mut buffer) = self.file_buffer(packer.wanted_len as u64, is_leaving).await
            else {
                return Ok(None);
            };
            let file = packer.next.file;
            let pack = move || (packer.fill(&mut buffer), buffer, packer);
            let (filled, buffer, returned) = context.compute(Activity::Spill, pack).await;
            packer = returned;
            if filled > 0 {
                uploads
                    .push_back(writes.write_data(file, Bytes::from_owner(buffer).slice(..filled)));
            }
            if uploads.len() == max_uploads {
                uploads.pop_front().expect("there are some").await?;
                let time_used = began.elapsed().div_duration_f64(deadline - began);
                let share_done = packer.saved.bytes as f64 / held_bytes as f64;
                if !packer.queue.is_empty() && time_used > HOPELESS_SLOWNESS * share_done {
                    return Ok(None);
                }
            }
        }
        for upload in uploads {
            upload.await?;
        }
        Ok(Some(packer.saved))
    }

    /// A buffer of `len` bytes for a data file. That of a leaving owner may be shorter.
    async fn file_buffer(&self, mut len: u64, is_leaving: bool) -> Option<Buffer> {
        let (context, bytes) = (&self.context, size_class(len));
        let reservation = if is_leaving {
            context.memory.finishing.reserve_up_to(bytes).await
        } else {
            timeout(context.worker.timeouts.rpc(), context.budgets.memory.reserve(bytes))
                .await
                .ok()?
        };
        if reservation.bytes() < bytes {
            // A buffer's size class is up to an eighth more than its length.
            len = reservation.bytes() / 9 * 8;
        }
        Some(context.budgets.buffer_pool.buffer(reservation, len as usize))
    }

    /// Waits until every complete shard that is not `saved` has been staged. Finishing frees a
    /// shard's blocks, so only its receipt can save it.
    pub async fn await_staging(&self, saved: &SavedBlocks) {
        let is_unsaved =
            |held: &Arc<OwnedShard>| held.is_complete() && !saved.shards.contains_key(&held.index);
        while self.shards().iter().any(is_unsaved) {
            sleep(STAGING_POLL_INTERVAL).await;
        }
    }
}

/// Copies shards into one file after another.
struct Packer {
    id: u64,
    checkpoints: Arc<Checkpoints>,
    max_piece_len: usize,
    /// The length of the buffer that the next file should get.
    wanted_len: usize,
    /// A file is made as long as this if a tile then fits in it. A busy tile can be copied in no other way.
    max_whole_tile_len: usize,
    /// The shards that are left. The last is being copied.
    queue: Vec<Arc<OwnedShard>>,
    shard: ShardProgress,
    /// The piece that is being filled.
    next: Piece,
    saved: SavedBlocks,
}

#[derive(Default)]
struct ShardProgress {
    pieces: Vec<Piece>,
    tiles_done: usize,
    /// The header of a tile that is partly copied, and how many of its runs are.
    tile: Option<(TileHeader, usize)>,
    restarts: u32,
}

/// Why a tile was not copied to its end.
enum Interrupted {
    /// The file has no room for the next record or run, which has this length.
    Full(usize),
    /// The tile is no longer as its header says.
    Changed,
    /// The tile has been finished, or its spill cannot be read.
    Gone,
}

impl Packer {
    /// Fills `file`, and returns its length. This blocks.
    fn fill(&mut self, file: &mut [u8]) -> usize {
        while let Some(held) = self.queue.last().cloned() {
            let copied = (self.shard.tiles_done..held.tiles.len())
                .try_for_each(|position| self.copy_tile(&held.lock_tile(position), file));
            self.end_piece(file);
            match copied {
                Ok(()) => {
                    let pieces = std::mem::take(&mut self.shard.pieces);
                    self.saved.shards.insert(held.index, SavedShard::Blocks(pieces));
                }
                Err(Interrupted::Full(_)) if self.next.range.end > 0 => break,
                Err(Interrupted::Full(len)) if len + SLACK_BYTES > self.wanted_len => {
                    self.wanted_len = len + SLACK_BYTES;
                    break;
                }
                Err(Interrupted::Changed) if self.shard.restarts < MAX_RESTARTS => {
                    let restarts = self.shard.restarts + 1;
                    self.shard = ShardProgress { restarts, ..ShardProgress::default() };
                    continue;
                }
                Err(_) => {}
            }
            self.queue.pop();
            self.shard = ShardProgress::default();
        }
        let len = std::mem::take(&mut self.next.range).end;
        self.next.file += 1;
        self.saved.bytes += len;
        len as usize
    }

    /// Copies what is left of `tile`.
    fn copy_tile(&mut self, tile: &OwnedTile, file: &mut [u8]) -> Result<(), Interrupted> {
        let (state, run_lens) = (tile.state().ok_or(Interrupted::Gone)?, tile.buffer().run_lens());
        let header = TileHeader { state, run_lens, resident_bytes: tile.buffer().resident_bytes() };
        let runs_done = match self.shard.tile.take() {
            Some((begun, runs_done)) if begun == header => runs_done,
            Some(_) => return Err(Interrupted::Changed),
            None => {
                let record = postcard::to_stdvec(&header).expect("a header is plain data");
                let (len, runs) = (record_len(&record), header.run_lens.iter());
                let whole_len = len + runs.map(|run| run + Cipher::TAG_BYTES).sum::<usize>();
                // A tile that fits one file is copied at one time, so that it cannot change.
                if !self.has_room(whole_len, file) {
                    // The tile may grow before the next file is filled.
                    let ample_len = whole_len + whole_len / 8;
                    if self.next.range.end > 0 || ample_len <= self.max_whole_tile_len {
                        return Err(Interrupted::Full(ample_len));
                    }
                }
                write_record(self.room_for(len, file)?, &record);
                self.next.range.end += len as u64;
                0
            }
        };
        for run in runs_done..header.run_lens.len() {
            let len = header.run_lens[run];
            let Ok(room) = self.room_for(len, file) else {
                self.shard.tile = Some((header, run));
                return Err(Interrupted::Full(len));
            };
            tile.buffer().copy_run(run, room).map_err(|_| Interrupted::Gone)?;
            self.next.range.end += len as u64;
        }
        self.shard.tiles_done += 1;
        Ok(())
    }

    fn has_room(&self, len: usize, file: &[u8]) -> bool {
        self.next.range.end as usize + len + SLACK_BYTES <= file.len()
    }

    /// The rest of `file`, where the next `len` bytes go.
    fn room_for<'a>(
        &mut self,
        len: usize,
        file: &'a mut [u8],
    ) -> Result<&'a mut [u8], Interrupted> {
        if !self.has_room(len, file) {
            return Err(Interrupted::Full(len));
        }
        if (self.next.range.end - self.next.range.start) as usize + len > self.max_piece_len {
            self.end_piece(file);
        }
        Ok(&mut file[self.next.range.end as usize..])
    }

    /// Encrypts the piece that is being filled, unless it is empty, and begins the next.
    fn end_piece(&mut self, file: &mut [u8]) {
        let Piece { number, range, .. } = &mut self.next;
        if range.is_empty() {
            return;
        }
        range.end += Cipher::TAG_BYTES as u64;
        let piece = &mut file[range.start as usize..range.end as usize];
        self.checkpoints.cipher.encrypt((self.id, *number), piece);
        let next = Piece { number: *number + 1, range: range.end..range.end, ..self.next };
        self.shard.pieces.push(std::mem::replace(&mut self.next, next));
    }
}
