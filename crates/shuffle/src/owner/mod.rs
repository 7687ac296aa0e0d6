//! Owning shards: taking in blocks, each once, until a shard can be staged.
//!
//! ```text
//!   frame ► credit ► check ► tile ─► tile_buffer ─ memory ⇄ spill ─► finish ► stage ► receipt
//!                             │  ▲              │
//!                  cut-offs ◄─┘  └──── merge ◄──┘
//! ```
//!
//! Whatever goes wrong with a shard, the owner lets go of it and asks for an inventory. The leader
//! then finds it a new ownership, and has its inputs read again.

mod error;
mod finish;
mod receive;
mod spill;
mod staging;
mod stream;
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
    finish::ShardBuffers, spill::spill_range_bytes, staging::StagingWrites, stream::StreamMemory,
    tile_buffer::RECORD_OVERHEAD,
};
use crate::{
    receipts::PerInputBox,
    wire::{Inventory, MemberError, MissingBatches, Ownership, RoutingTable},
    worker::AttemptContext,
};

/// Damage may be a fluke, but a disk that keeps doing it is failing.
const DAMAGES_FORGIVEN: u32 = 2;

pub(crate) struct Owner {
    context: Arc<AttemptContext>,
    holdings: Mutex<Holdings>,
    /// Cut-offs are urgent, so they do not wait for a turn. This bounds them instead.
    sampling: Semaphore,
}

#[derive(Default)]
struct Holdings {
    shards: BTreeMap<u32, Arc<OwnedShard>>,
    /// Every ownership that was ever offered. None is adopted twice.
    ownerships: BTreeMap<u64, Ownership>,
    damages: u32,
}

struct OwnedShard {
    index: u32,
    shard: Shard,
    ownership: u64,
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
    pub fn new(context: Arc<AttemptContext>) -> Self {
        let sampling = Semaphore::new(context.budgets.capacity.threads as usize);
        Self { context, holdings: Mutex::default(), sampling }
    }

    /// Lets go of what `routes` gives to others, and adopts what it gives to this node. Blocks.
    pub fn follow(self: &Arc<Self>, routes: &RoutingTable) {
        let mine = || routes.ownerships.iter().filter(|t| t.owner.id == self.context.worker.me.id);
        let given: BTreeSet<_> =
            mine().flat_map(|t| t.shards.iter().map(|&shard| (shard, t.number))).collect();
        self.holdings.lock().shards.retain(|&index, held| given.contains(&(index, held.ownership)));
        for ownership in mine() {
            if self.holdings.lock().ownerships.insert(ownership.number, ownership.clone()).is_none()
            {
                for held in self.adopt(ownership).unwrap_or_default() {
                    self.holdings.lock().shards.insert(held.index, held.clone());
                    // A period without a single time is owed nothing.
                    if held.incomplete.load(Relaxed) == 0 {
                        self.context.scope.spawn(self.clone().stage(held));
                    }
                }
            }
        }
    }

    /// The empty shards of `ownership`, if there is room for all that they can need.
    fn adopt(&self, ownership: &Ownership) -> Option<Vec<Arc<OwnedShard>>> {
        let (context, sub_shuffle) = (&*self.context, self.context.sub_shuffle());
        let (task, sizing, kernel) = (&context.attempt.task, context.sizing(), &context.kernel);
        let needs = ownership.shards.iter().map(|&s| sizing.shard_need_bytes(task, kernel, s));
        let spill = Arc::new(Spill::reserve(context, ownership.backing, needs.sum())?);

        let (mut offset, mut owed) = (0, PerInputBox::default());
        let mut hold = |index: u32| {
            let pieces = sub_shuffle.input_box(index).elements();
            let (start, bytes) =
                (offset, sizing.tile_bytes(kernel, &sub_shuffle.tile(index), pieces));
            offset += spill_range_bytes(bytes);
            let owed = owed
                .get(sub_shuffle, index, || Arc::new(context.batches.owing(sub_shuffle, index)));
            let tile_buffer = TileBuffer::new(spill.clone(), start, bytes);
            Mutex::new(OwnedTile::new(context, index, owed.clone(), tile_buffer, ownership.sieve))
        };
        let shards = ownership.shards.iter().map(|&index| {
            let shard = sub_shuffle.shard(index);
            let tiles: Vec<_> = shard.tiles.iter().map(|&(tile, _)| hold(tile)).collect();
            let incomplete = tiles.iter().filter(|tile| !tile.lock().is_complete()).count().into();
            let lacking = tiles.iter().map(|tile| tile.lock().lacking()).collect();
            let (ownership, elements) = (ownership.number, AtomicU64::default());
            Arc::new(OwnedShard { index, shard, ownership, tiles, lacking, incomplete, elements })
        });
        Some(shards.collect())
    }

    fn shards(&self) -> Vec<Arc<OwnedShard>> {
        self.holdings.lock().shards.values().cloned().collect()
    }

    /// What it holds, and which batches that lacks. Blocks.
    pub fn inventory(&self) -> Inventory {
        let mut holds: BTreeMap<u64, Vec<u32>> = BTreeMap::new();
        let mut missing: Vec<MissingBatches> = Vec::new();
        for held in self.shards() {
            holds.entry(held.ownership).or_default().push(held.index);
            if held.incomplete.load(Relaxed) == 0 {
                continue;
            }
            let mut covers: Vec<BatchSet> =
                held.lacking.iter().map(|it| it.lock().clone()).collect();
            covers.dedup();
            let batches: BatchSet = covers.iter().flat_map(BatchSet::iter).collect();
            match missing.last_mut() {
                Some(lack) if lack.batches == batches => lack.shards.push(held.index),
                _ => missing.push(MissingBatches { shards: vec![held.index], batches }),
            }
        }
        let ownerships = &self.holdings.lock().ownerships;
        let holds =
            holds.into_iter().map(|(n, shards)| Ownership { shards, ..ownerships[&n].clone() });
        Inventory {
            holds: holds.collect(),
            missing,
            missed: self.context.report_state.pending().missed.clone(),
        }
    }

    pub fn held_elements(&self) -> u64 {
        self.holdings.lock().shards.values().map(|held| held.elements.load(Relaxed)).sum()
    }

    /// Spills until nobody waits for memory. Blocks.
    pub fn reclaim_memory(&self) {
        for held in self.shards() {
            for tile in &held.tiles {
                if !self.context.budgets.memory.is_under_pressure() {
                    return;
                }
                // A complete shard is about to free its memory, and has sized its workspace.
                let Some(mut tile) = tile.try_lock().filter(|_| held.incomplete.load(Relaxed) > 0)
                else {
                    continue;
                };
                if let Err(error) = tile.evict(&self.context) {
                    return self.lose(&held, error.into());
                }
            }
        }
    }

    async fn stage(self: Arc<Self>, held: Arc<OwnedShard>) {
        match finish::stage(&self.context, held.clone()).await {
            // Both under one lock: an inventory must find the shard held, or its receipt.
            Ok(receipt) => {
                let mut holdings = self.holdings.lock();
                if holdings.shards.get(&held.index).is_some_and(|now| Arc::ptr_eq(now, &held)) {
                    holdings.shards.remove(&held.index);
                }
                // Its room is free before the leader hears, since the next pass may need it.
                drop(held);
                self.context.report_state.update_now(|pending| pending.receipts.push(receipt));
            }
            Err(loss) => self.lose(&held, loss),
        }
    }

    /// Lets go of a shard that cannot be finished here, and of all that share its spill if that
    /// is the reason.
    fn lose(&self, held: &OwnedShard, loss: ShardError) {
        let (context, mut holdings) = (&self.context, self.holdings.lock());
        if holdings.shards.get(&held.index).is_none_or(|now| now.ownership != held.ownership) {
            return;
        }
        Event::ShardLost { shard: held.index, cause: loss.cause(), error: loss.to_string() }.emit();
        holdings.shards.remove(&held.index);
        match loss {
            ShardError::Spill(error) => {
                holdings.shards.retain(|_, other| other.ownership != held.ownership);
                holdings.damages += 1;
                if matches!(error, SpillError::Disk(_)) || holdings.damages > DAMAGES_FORGIVEN {
                    context.budgets.quarantine_scratch(error.to_string());
                }
            }
            ShardError::Kernel(gridshift_reduce::Error::FeedbackFailed) => {
                context.report_state.pending().missed.push(held.index);
            }
            ShardError::Kernel(error @ gridshift_reduce::Error::Inexact { .. }) => {
                context.report_state.fail(MemberError { message: error.to_string(), local: false });
            }
            ShardError::Kernel(error) => {
                let message = format!("the partials of shard {} are wrong: {error}", held.index);
                context.report_state.fail(MemberError { message, local: true });
            }
            ShardError::Store(error) => context.report_state.fail(error),
        }
        context.report_state.update_now(|pending| pending.needs_inventory = true);
    }
}
