//! The owner: receives blocks, each exactly once, until a shard is complete and can be staged.
//!
//! ```text
//!   frame ► credit ► check ► tile ─► tile buffer: memory ⇄ spill ─► finish ► stage ► receipt
//!                             │  ▲                 │
//!                  feedback ◄─┘  └──── compact ◄───┘
//! ```
//!
//! Whatever goes wrong with a shard, the owner drops it and asks for an inventory. The leader then
//! gives the shard a new ownership, and has its inputs read again. If the exchange says that its
//! feedback has failed, the new ownership uses none.

mod context;
mod error;
mod finish;
mod first_feedback;
mod function;
mod lacking;
mod receive;
mod restore;
mod save;
mod space;
mod spill;
mod staging;
mod stream;
mod tile;
mod tile_buffer;
mod tile_call;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::Shard;
use gridshift_timing::blocked;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::SemaphorePermit;
use tokio::sync::{Semaphore, watch};

pub use self::staging::StagingWrites;
pub use self::tile_call::{TileCall, child_bytes, child_spec};
pub(crate) use self::{context::OwnerContext, save::SavedBlocks};
use self::{
    error::ShardError,
    lacking::Lacking,
    space::{OwnershipSpace, memory_bytes},
    spill::SpillError,
    tile::{MissingBlocks, OwnedTile},
    tile_buffer::TileBuffer,
};
#[cfg(test)]
pub(crate) use self::{save::TileHeader, tile_buffer::records};
use crate::{
    health::Work,
    receipts::PerInputBox,
    shard_buffers::ShardBuffers,
    wire::{Backing, BatchSet, Inventory, MemberError, MissingBatches, Ownership, RoutingTable},
};

/// A scratch disk is taken out of use when an owner has lost spill more often than this.
const MAX_SPILL_LOSSES: u32 = 2;

pub(crate) struct Owner {
    context: Arc<OwnerContext>,
    state: Mutex<OwnerState>,
    /// Feedback is urgent, so making it does not wait for a CPU permit. These permits limit it
    /// instead.
    feedback_permits: Semaphore,
    /// How often a tile has made feedback.
    feedback_made: watch::Sender<usize>,
}

#[derive(Default)]
struct OwnerState {
    shards: BTreeMap<u32, Arc<OwnedShard>>,
    /// Every ownership that this node was ever given. None is adopted twice.
    ownerships: BTreeMap<u64, Ownership>,
    /// How often spilled blocks could not be written or read back.
    spill_losses: u32,
}

struct OwnedShard {
    index: u32,
    shard: Shard,
    ownership: u64,
    uses_feedback: bool,
    /// The tiles, in the order of `shard.tiles`. They are locked only on blocking threads, since
    /// the lock's holder may be spilling.
    tiles: Vec<Mutex<OwnedTile>>,
    /// For each tile, the blocks that it is missing.
    missing: Vec<MissingBlocks>,
    /// The number of tiles that are still missing blocks.
    incomplete: AtomicUsize,
    /// The number of elements that the blocks so far stand for.
    elements: AtomicU64,
    /// Whether the shard is for a user's function and has no child yet, which may take long.
    awaits_child: AtomicBool,
}

/// A shard that has its space, and takes no frame until it is [admitted](Owner::admit).
pub(crate) struct NewShard(Arc<OwnedShard>);

impl NewShard {
    pub fn index(&self) -> u32 {
        self.0.index
    }
}

impl OwnedShard {
    fn is_complete(&self) -> bool {
        self.incomplete.load(Relaxed) == 0
    }

    /// The memory for the shard's result chunks, and for finishing its largest tile.
    fn finishing_bytes(&self, context: &OwnerContext) -> u64 {
        let workspaces = self.tiles.iter().map(|tile| tile.lock().workspace_bytes(context));
        let first = context.sub_shuffle().tile(self.shard.tiles[0].0);
        ShardBuffers::bytes(
            &context.attempt.task.encoder,
            &context.fields,
            &first,
            self.tiles.len(),
        ) + workspaces.max().unwrap_or(0)
    }

    /// Locks a tile. The lock's holder may be spilling, so waiting for it is not recorded as
    /// computing.
    fn lock_tile(&self, position: usize) -> MutexGuard<'_, OwnedTile> {
        self.tiles[position].try_lock().unwrap_or_else(|| blocked(|| self.tiles[position].lock()))
    }
}

impl Owner {
    pub fn new(context: Arc<OwnerContext>) -> Self {
        let feedback_permits = Semaphore::new(context.budgets.capacity.threads as usize);
        Self {
            context,
            state: Mutex::default(),
            feedback_permits,
            feedback_made: watch::Sender::default(),
        }
    }

    /// Drops the shards that `routes` gives to others, and returns those that it newly gives to this
    /// node. This blocks.
    pub fn follow(&self, routes: &RoutingTable) -> Vec<NewShard> {
        let mine = || {
            routes
                .ownerships
                .iter()
                .filter(|ownership| ownership.owner.id == self.context.worker.me.id)
        };
        let given: BTreeSet<_> = mine()
            .flat_map(|ownership| ownership.shards.iter().map(|&shard| (shard, ownership.number)))
            .collect();
        self.state.lock().shards.retain(|&index, held| given.contains(&(index, held.ownership)));
        let mut adopted = Vec::new();
        for ownership in mine() {
            if self.state.lock().ownerships.insert(ownership.number, ownership.clone()).is_none() {
                adopted.extend(self.adopt(ownership).into_iter().flatten().map(NewShard));
            }
        }
        adopted
    }

    /// Has borrowers give back the memory that the new ownerships in `routes` need. It waits only
    /// briefly: shards that cannot be adopted are assigned again.
    pub async fn make_room_for(self: &Arc<Self>, routes: &RoutingTable) {
        let is_new_in_memory = |ownership: &&Ownership| {
            ownership.backing == Backing::Memory
                && !self.state.lock().ownerships.contains_key(&ownership.number)
        };
        let new: Vec<_> = routes.ownerships.iter().filter(is_new_in_memory).cloned().collect();
        let (owner, context) = (self.clone(), &self.context);
        if new.is_empty() {
            return;
        }
        let need = move |ownership| memory_bytes(owner.need_bytes(&ownership));
        let bytes = context.scope.blocking(move || new.into_iter().map(need).sum()).await;
        let patience = context.worker.timeouts.report_interval();
        tokio::time::timeout(patience, context.budgets.memory.reserve(bytes)).await.ok();
    }

    /// The memory or scratch that the shards of `ownership` can need.
    fn need_bytes(&self, ownership: &Ownership) -> u64 {
        let (task, exchange) = (&self.context.attempt.task, &*self.context.exchange);
        let need = |&shard: &u32| {
            self.context.sizing().shard_need_bytes(task, exchange, shard, ownership.uses_feedback)
        };
        ownership.shards.iter().map(need).sum()
    }

    /// Holds a new shard from now on.
    pub fn admit(self: &Arc<Self>, NewShard(held): NewShard) {
        self.state.lock().shards.insert(held.index, held.clone());
        // A checkpoint may have all its blocks, and a period without any time step expects none.
        if held.is_complete() {
            self.context.scope.spawn(self.clone().stage(held));
        }
    }

    /// Until the permit is dropped, no further frame is taken from a link, and no feedback is made.
    async fn pause(&self) -> SemaphorePermit<'_> {
        let all = self.feedback_permits.acquire_many(self.context.budgets.capacity.threads);
        all.await.expect("the semaphore is never closed")
    }

    /// Creates the empty shards of `ownership`, if all the memory or scratch that they can need can
    /// be reserved.
    fn adopt(&self, ownership: &Ownership) -> Option<Vec<Arc<OwnedShard>>> {
        let (context, sub_shuffle) = (&*self.context, self.context.sub_shuffle());
        let (task, sizing, exchange) =
            (&context.attempt.task, context.sizing(), &*context.exchange);
        let mut space =
            OwnershipSpace::reserve(context, ownership.backing, self.need_bytes(ownership))?;
        let compaction = sizing.owner.compaction.for_ownership(ownership.uses_feedback);
        let limit_bytes = |&(index, _): &(u32, _)| {
            let (tile, pieces) = (sub_shuffle.tile(index), sub_shuffle.pieces_of(index));
            sizing.blocks.tile_bytes(&tile, &exchange.costs(&tile), pieces, compaction)
        };
        let mut expected = PerInputBox::default();
        let mut new_tile = |(&(index, _), buffer): (&(u32, _), TileBuffer)| {
            let blocks = || Arc::new(context.batches.expected_blocks(sub_shuffle, index));
            let expected = expected.get(sub_shuffle, index, blocks).clone();
            Mutex::new(OwnedTile::new(context, index, expected, buffer, ownership.uses_feedback))
        };
        let shards = ownership.shards.iter().map(|&index| {
            let shard = sub_shuffle.shard(index);
            let limits: Vec<_> = shard.tiles.iter().map(limit_bytes).collect();
            let spaces = space.take_shard(context, &limits).into_iter().zip(limits);
            let buffers = spaces.map(|(space, limit_bytes)| TileBuffer::new(space, limit_bytes));
            let tiles: Vec<_> = shard.tiles.iter().zip(buffers).map(&mut new_tile).collect();
            let incomplete = tiles.iter().filter(|tile| !tile.lock().is_complete()).count().into();
            let missing = tiles.iter().map(|tile| tile.lock().missing()).collect();
            let Ownership { number: ownership, uses_feedback, .. } = *ownership;
            let awaits_child = task.pipeline.program.function.is_some().into();
            Arc::new(OwnedShard {
                index,
                shard,
                ownership,
                uses_feedback,
                tiles,
                missing,
                incomplete,
                elements: AtomicU64::default(),
                awaits_child,
            })
        });
        Some(shards.collect())
    }

    fn shards(&self) -> Vec<Arc<OwnedShard>> {
        self.state.lock().shards.values().cloned().collect()
    }

    /// The shards that this owner holds, and the batches that they are missing. This blocks.
    pub fn inventory(&self) -> Inventory {
        let mut holds: BTreeMap<u64, Vec<u32>> = BTreeMap::new();
        let mut missing: Vec<MissingBatches> = Vec::new();
        // Neighbouring shards mostly lack the same blocks, of which there may be 400,000.
        let mut last_sets = Vec::new();
        for held in self.shards() {
            holds.entry(held.ownership).or_default().push(held.index);
            if held.is_complete() {
                continue;
            }
            let mut sets: Vec<_> =
                held.missing.iter().map(|missing| missing.lock().clone()).collect();
            sets.dedup();
            if let Some(last) = missing.last_mut().filter(|_| sets == last_sets) {
                last.shards.push(held.index);
                continue;
            }
            let blocks = sets.iter().flat_map(|lacking| lacking.blocks.iter());
            let batches: BatchSet =
                blocks.map(|block| self.context.batches.of_block(block)).collect();
            let first_rounds = Lacking::first_rounds_of(&sets, &self.context.batches);
            match missing.last_mut() {
                Some(last) if last.batches == batches && last.first_rounds == first_rounds => {
                    last.shards.push(held.index);
                }
                _ => {
                    missing.push(MissingBatches {
                        shards: vec![held.index],
                        batches,
                        first_rounds,
                    });
                }
            }
            last_sets = sets;
        }
        let ownerships = &self.state.lock().ownerships;
        let holds =
            holds.into_iter().map(|(n, shards)| Ownership { shards, ..ownerships[&n].clone() });
        Inventory {
            holds: holds.collect(),
            missing,
            feedback_failed: self.context.report_state.pending().feedback_failed.clone(),
        }
    }

    /// The number of input elements that have arrived for the shards that it holds.
    pub fn held_elements(&self) -> u64 {
        self.state.lock().shards.values().map(|held| held.elements.load(Relaxed)).sum()
    }

    /// Spills until the memory pressure is gone. This blocks.
    pub fn reclaim_memory(&self) {
        for held in self.shards() {
            for tile in &held.tiles {
                if !self.context.budgets.memory.is_under_pressure() {
                    return;
                }
                // Skip a complete shard: it is about to free its memory, and its workspace was
                // sized for the blocks that it has in memory now.
                let may_spill =
                    || held.incomplete.load(Relaxed) > 0 || held.awaits_child.load(Relaxed);
                let Some(mut tile) = tile.try_lock().filter(|_| may_spill()) else {
                    continue;
                };
                if let Err(error) = tile.evict(&self.context) {
                    return self.drop_shard(&held, error.into());
                }
            }
        }
    }

    async fn stage(self: Arc<Self>, held: Arc<OwnedShard>) {
        // A user's function may take far longer on some tiles, which says nothing about their owner.
        let has_function = self.context.attempt.task.pipeline.program.function.is_some();
        let _owning = (!has_function).then(|| self.context.report_state.begin_owning(Work::Task));
        match finish::stage(&self.context, held.clone()).await {
            // Remove the shard and add its receipt under one lock: an inventory must find either
            // the shard or its receipt.
            Ok(receipt) => {
                let mut state = self.state.lock();
                if state.shards.get(&held.index).is_some_and(|now| Arc::ptr_eq(now, &held)) {
                    state.shards.remove(&held.index);
                }
                // Free its memory and scratch before the leader hears, since the next pass may need
                // them.
                drop(held);
                self.context.report_state.update_now(|pending| pending.receipts.push(receipt));
            }
            Err(error) => self.drop_shard(&held, error),
        }
    }

    /// Drops a shard that cannot be finished here. If its spill has failed, drops all shards that
    /// share that spill.
    fn drop_shard(&self, held: &OwnedShard, error: ShardError) {
        let (context, mut state) = (&self.context, self.state.lock());
        if state.shards.get(&held.index).is_none_or(|now| now.ownership != held.ownership) {
            return;
        }
        Event::ShardLost { shard: held.index, cause: error.cause(), error: error.to_string() }
            .emit();
        state.shards.remove(&held.index);
        match error {
            ShardError::Spill(error) => {
                state.shards.retain(|_, other| other.ownership != held.ownership);
                state.spill_losses += 1;
                if matches!(error, SpillError::Disk(_)) || state.spill_losses > MAX_SPILL_LOSSES {
                    context.budgets.quarantine_scratch(error.to_string());
                    context.worker.status_changed.notify_one();
                }
            }
            ShardError::Exchange(gridshift_reduce::Error::FeedbackFailed) => {
                context.report_state.pending().feedback_failed.push(held.index);
            }
            ShardError::Exchange(error) if error.is_caused_by_values() => {
                context.report_state.fail(MemberError { failure: (&error).into(), local: false });
            }
            ShardError::Exchange(error) => {
                let message = format!("the blocks of shard {} are wrong: {error}", held.index);
                let failure = Failure::new(FailureKind::Internal, message);
                context.report_state.fail(MemberError { failure, local: true });
            }
            ShardError::Function(failure) => {
                context.report_state.fail(MemberError { failure, local: false });
            }
            ShardError::Store(error) => context.report_state.fail(error),
        }
        context.report_state.update_now(|pending| pending.needs_inventory = true);
    }
}
