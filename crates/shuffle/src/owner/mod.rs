//! Owning shards: taking in blocks, each once, until a shard can be staged.
//!
//! ```text
//!   frame ► credit ► check ► tile ─► tile_buffer ─ memory ⇄ spill ─► finish ► stage ► receipt
//!                             │  ▲              │
//!                  cut-offs ◄─┘  └──── merge ◄──┘
//! ```
//!
//! Whatever goes wrong with a shard, the owner lets go of it and asks for an audit. The leader
//! then finds it a new tenure, and has its inputs read again.

mod error;
mod finish;
mod receive;
mod spill;
mod tile;
mod tile_buffer;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use gridshift_events::Event;
use gridshift_grid::Shard;
use gridshift_reduce::BatchSet;
use gridshift_timing::blocked;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;

#[cfg(test)]
pub(crate) use self::tile_buffer::records;
use self::{
    error::ShardError,
    spill::{Spill, SpillError},
    tile::{Lacking, OwnedTile},
    tile_buffer::TileBuffer,
};
pub(crate) use self::{
    finish::ShardBuffers, spill::spill_range_bytes, tile_buffer::RECORD_OVERHEAD,
};
use crate::{
    desk::Desk,
    protocol::{Audit, Lack, Routes, Tenure, Trouble},
    receipts::PerInputBox,
};

/// Damage may be a fluke, but a disk that keeps doing it is failing.
const DAMAGES_FORGIVEN: u32 = 2;

pub(crate) struct Owner {
    desk: Arc<Desk>,
    holdings: Mutex<Holdings>,
    /// Cut-offs are urgent, so they do not wait for a turn. This bounds them instead.
    sampling: Semaphore,
}

#[derive(Default)]
struct Holdings {
    shards: BTreeMap<u32, Arc<OwnedShard>>,
    /// Every tenure that was ever offered. None is adopted twice.
    tenures: BTreeMap<u64, Tenure>,
    damages: u32,
}

struct OwnedShard {
    index: u32,
    shard: Shard,
    tenure: u64,
    /// In the order of `shard.tiles`. Locked only on blocking threads: a holder may be spilling.
    tiles: Vec<Mutex<OwnedTile>>,
    lacking: Vec<Lacking>,
    incomplete: AtomicUsize,
    elements: AtomicU64,
}

impl OwnedShard {
    /// Locks a tile. Its holder may be spilling, so waiting for it is not recorded as computing.
    fn lock_tile(&self, place: usize) -> MutexGuard<'_, OwnedTile> {
        self.tiles[place].try_lock().unwrap_or_else(|| blocked(|| self.tiles[place].lock()))
    }
}

impl Owner {
    pub fn new(desk: Arc<Desk>) -> Self {
        let sampling = Semaphore::new(desk.site.budgets.capacity.threads as usize);
        Self { desk, holdings: Mutex::default(), sampling }
    }

    /// Lets go of what `routes` gives to others, and adopts what it gives to this node. Blocks.
    pub fn follow(self: &Arc<Self>, routes: &Routes) {
        let mine = || routes.tenures.iter().filter(|t| t.owner.id == self.desk.site.me.id);
        let given: BTreeSet<_> =
            mine().flat_map(|t| t.shards.iter().map(|&shard| (shard, t.number))).collect();
        self.holdings.lock().shards.retain(|&index, held| given.contains(&(index, held.tenure)));
        for tenure in mine() {
            if self.holdings.lock().tenures.insert(tenure.number, tenure.clone()).is_none() {
                for held in self.adopt(tenure).unwrap_or_default() {
                    self.holdings.lock().shards.insert(held.index, held.clone());
                    // A period without a single time is owed nothing.
                    if held.incomplete.load(Relaxed) == 0 {
                        self.desk.scope.spawn(self.clone().stage(held));
                    }
                }
            }
        }
    }

    /// The empty shards of `tenure`, if there is room for all that they can need.
    fn adopt(&self, tenure: &Tenure) -> Option<Vec<Arc<OwnedShard>>> {
        let (desk, sub_shuffle) = (&*self.desk, self.desk.sub_shuffle());
        let (task, sizing, kernel) = (&desk.attempt.task, desk.sizing(), &desk.kernel);
        let needs = tenure.shards.iter().map(|&s| sizing.shard_need_bytes(task, kernel, s));
        let spill = Arc::new(Spill::reserve(desk, tenure.backing, needs.sum())?);

        let (mut offset, mut owed) = (0, PerInputBox::default());
        let mut hold = |index: u32| {
            let pieces = sub_shuffle.input_box(index).elements();
            let (start, bytes) =
                (offset, sizing.tile_bytes(kernel, &sub_shuffle.tile(index), pieces));
            offset += spill_range_bytes(bytes);
            let owed =
                owed.get(sub_shuffle, index, || Arc::new(desk.batches.owing(sub_shuffle, index)));
            let tile_buffer = TileBuffer::new(spill.clone(), start, bytes);
            Mutex::new(OwnedTile::new(desk, index, owed.clone(), tile_buffer, tenure.sieve))
        };
        let shards = tenure.shards.iter().map(|&index| {
            let shard = sub_shuffle.shard(index);
            let tiles: Vec<_> = shard.tiles.iter().map(|&(tile, _)| hold(tile)).collect();
            let incomplete = tiles.iter().filter(|tile| !tile.lock().is_complete()).count().into();
            let lacking = tiles.iter().map(|tile| tile.lock().lacking()).collect();
            let (tenure, elements) = (tenure.number, AtomicU64::default());
            Arc::new(OwnedShard { index, shard, tenure, tiles, lacking, incomplete, elements })
        });
        Some(shards.collect())
    }

    fn shards(&self) -> Vec<Arc<OwnedShard>> {
        self.holdings.lock().shards.values().cloned().collect()
    }

    /// What it holds, and which batches that lacks. Blocks.
    pub fn audit(&self) -> Audit {
        let mut holds: BTreeMap<u64, Vec<u32>> = BTreeMap::new();
        let mut lacks: Vec<Lack> = Vec::new();
        for held in self.shards() {
            holds.entry(held.tenure).or_default().push(held.index);
            if held.incomplete.load(Relaxed) == 0 {
                continue;
            }
            let mut covers: Vec<BatchSet> =
                held.lacking.iter().map(|it| it.lock().clone()).collect();
            covers.dedup();
            let batches: BatchSet = covers.iter().flat_map(BatchSet::iter).collect();
            match lacks.last_mut() {
                Some(lack) if lack.batches == batches => lack.shards.push(held.index),
                _ => lacks.push(Lack { shards: vec![held.index], batches }),
            }
        }
        let tenures = &self.holdings.lock().tenures;
        let holds = holds.into_iter().map(|(n, shards)| Tenure { shards, ..tenures[&n].clone() });
        Audit { holds: holds.collect(), lacks, missed: self.desk.outbox.notes().missed.clone() }
    }

    pub fn held_elements(&self) -> u64 {
        self.holdings.lock().shards.values().map(|held| held.elements.load(Relaxed)).sum()
    }

    /// Spills until nobody waits for memory. Blocks.
    pub fn make_way(&self) {
        for held in self.shards() {
            for tile in &held.tiles {
                if !self.desk.site.budgets.memory.is_claimed() {
                    return;
                }
                // A complete shard is about to free its memory, and has sized its workspace.
                let Some(mut tile) = tile.try_lock().filter(|_| held.incomplete.load(Relaxed) > 0)
                else {
                    continue;
                };
                if let Err(error) = tile.evict(&self.desk) {
                    return self.lose(&held, error.into());
                }
            }
        }
    }

    async fn stage(self: Arc<Self>, held: Arc<OwnedShard>) {
        match finish::stage(&self.desk, held.clone()).await {
            // Both under one lock: an audit must find the shard held, or its receipt.
            Ok(receipt) => {
                let mut holdings = self.holdings.lock();
                if holdings.shards.get(&held.index).is_some_and(|now| Arc::ptr_eq(now, &held)) {
                    holdings.shards.remove(&held.index);
                }
                // Its room is free before the leader hears, since the next pass may need it.
                drop(held);
                self.desk.outbox.tell(|notes| notes.receipts.push(receipt));
            }
            Err(loss) => self.lose(&held, loss),
        }
    }

    /// Lets go of a shard that cannot be finished here, and of all that share its spill if that
    /// is the reason.
    fn lose(&self, held: &OwnedShard, loss: ShardError) {
        let (desk, mut holdings) = (&self.desk, self.holdings.lock());
        if holdings.shards.get(&held.index).is_none_or(|now| now.tenure != held.tenure) {
            return;
        }
        Event::ShardLost { shard: held.index, cause: loss.cause(), error: loss.to_string() }.emit();
        holdings.shards.remove(&held.index);
        match loss {
            ShardError::Spill(error) => {
                holdings.shards.retain(|_, other| other.tenure != held.tenure);
                holdings.damages += 1;
                if matches!(error, SpillError::Disk(_)) || holdings.damages > DAMAGES_FORGIVEN {
                    desk.site.budgets.quarantine_scratch(error.to_string());
                }
            }
            ShardError::Kernel(gridshift_reduce::Error::FeedbackFailed) => {
                desk.outbox.notes().missed.push(held.index);
            }
            ShardError::Kernel(error @ gridshift_reduce::Error::Inexact { .. }) => {
                desk.outbox.give_up(Trouble { message: error.to_string(), local: false });
            }
            ShardError::Kernel(error) => {
                let message = format!("the partials of shard {} are wrong: {error}", held.index);
                desk.outbox.give_up(Trouble { message, local: true });
            }
            ShardError::Store(error) => desk.outbox.give_up(error),
        }
        desk.outbox.tell(|notes| notes.needs_audit = true);
    }
}
