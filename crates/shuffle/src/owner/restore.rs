//! Filling a new shard from a checkpoint, before it takes any frame.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use gridshift_events::Event;
use gridshift_timing::Activity;

use super::{
    NewShard, OwnedShard, Owner, OwnerContext,
    save::TileHeader,
    tile::TileState,
    tile_buffer::{record_len, records},
};
use crate::{
    checkpoint::Checkpoints,
    wire::{Piece, SavedShard},
};

const DAMAGED: &str = "a data file is damaged";
const NO_ROOM: &str = "a tile has no room for its blocks";

impl Owner {
    /// Admits `shard` with what is `saved` of it in the checkpoint with that id, or else empty.
    pub async fn restore(
        self: &Arc<Self>,
        checkpoints: &Arc<Checkpoints>,
        shard: NewShard,
        saved: Option<(u64, SavedShard)>,
    ) {
        let index = shard.index();
        let restored = match saved {
            None => return self.admit(shard),
            Some((id, SavedShard::Blocks(pieces))) => {
                self.load(checkpoints, &shard.0, id, pieces).await
            }
            Some((_, SavedShard::Staged { generation, mut receipt })) => {
                match checkpoints.folder.adopt_staged(generation, &mut receipt.files).await {
                    Ok(true) => {
                        drop(shard);
                        let (elements, state) = (receipt.received, &self.context.report_state);
                        Event::ShardRestored { shard: index, elements, is_staged: true }.emit();
                        return state.update_now(|pending| pending.receipts.push(receipt));
                    }
                    Ok(false) => Err("its staged files are gone".into()),
                    Err(error) => Err(error.to_string()),
                }
            }
        };
        match restored {
            Ok(elements) => Event::ShardRestored { shard: index, elements, is_staged: false },
            Err(reason) => Event::CheckpointDiscarded { reason },
        }
        .emit();
        self.admit(shard);
    }

    /// Loads all `pieces` into `shard`, and returns how many elements they stand for. If that
    /// fails, the shard is left empty.
    async fn load(
        &self,
        checkpoints: &Arc<Checkpoints>,
        shard: &Arc<OwnedShard>,
        id: u64,
        pieces: Vec<Piece>,
    ) -> Result<u64, String> {
        let context = &self.context;
        // No other thread has the shard yet, so its locks are free.
        let empty: Vec<TileState> =
            shard.tiles.iter().map(|tile| tile.lock().state().expect("it is new")).collect();
        let loading = async {
            let mut progress = LoadProgress::default();
            for Piece { number, file, range } in pieces {
                let len = range.end - range.start;
                let reservation = context.memory.finishing.reserve_up_to(len).await;
                if reservation.bytes() < len {
                    return Err("there is no memory to read it".to_owned());
                }
                // The store allocates the memory, and an empty buffer holds its reservation.
                let room = context.budgets.buffer_pool.buffer(reservation, 0);
                let read = checkpoints.folder.read_data(id, file, range).await;
                let bytes =
                    read.map_err(|error| error.to_string())?.ok_or("a data file is gone")?;
                let (at, shard, checkpoints) =
                    (context.clone(), shard.clone(), checkpoints.clone());
                let insert = move || {
                    let (_room, mut bytes) = (room, Vec::from(bytes));
                    let piece = checkpoints.cipher.decrypt((id, number), &mut bytes);
                    records(piece.ok_or(DAMAGED)?)
                        .try_for_each(|record| progress.insert(&at, &shard, record))
                        .map(|()| progress)
                };
                progress = context.compute(Activity::Spill, insert).await?;
            }
            let is_whole = progress.tiles_begun == shard.tiles.len() && progress.bytes_left == 0;
            if !is_whole {
                return Err(DAMAGED.into());
            }
            let has_room =
                shard.tiles.iter().all(|tile| tile.lock().has_room_for_the_rest(context));
            if has_room { Ok(()) } else { Err(NO_ROOM.into()) }
        };
        if let Err(reason) = loading.await {
            shard.tiles.iter().zip(empty).for_each(|(tile, state)| tile.lock().reset(state));
            return Err(reason);
        }
        let tiles = || shard.tiles.iter().map(|tile| tile.lock());
        let elements = tiles().map(|tile| tile.summary.elements).sum();
        shard.incomplete.store(tiles().filter(|tile| !tile.is_complete()).count(), Relaxed);
        shard.elements.store(elements, Relaxed);
        Ok(elements)
    }
}

#[derive(Clone, Copy, Default)]
struct LoadProgress {
    tiles_begun: usize,
    /// The length of the records that the last tile begun still lacks.
    bytes_left: usize,
}

impl LoadProgress {
    /// Gives `shard` its next `record`: a tile's header, or one of its blocks. This blocks.
    fn insert(
        &mut self,
        context: &OwnerContext,
        shard: &OwnedShard,
        record: &[u8],
    ) -> Result<(), String> {
        if self.bytes_left > 0 {
            self.bytes_left = self.bytes_left.checked_sub(record_len(record)).ok_or(DAMAGED)?;
            return match shard.lock_tile(self.tiles_begun - 1).restore_block(context, record) {
                Ok(true) => Ok(()),
                Ok(false) => Err(NO_ROOM.into()),
                Err(error) => Err(error.to_string()),
            };
        }
        let header: TileHeader = postcard::from_bytes(record).map_err(|_| DAMAGED)?;
        if header.state.has_feedback() && !shard.uses_feedback {
            return Err("its feedback may have failed".into());
        }
        shard.tiles.get(self.tiles_begun).ok_or(DAMAGED)?.lock().reset(header.state);
        *self =
            Self { tiles_begun: self.tiles_begun + 1, bytes_left: header.run_lens.iter().sum() };
        Ok(())
    }
}
