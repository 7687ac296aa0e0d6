//! A reader's log of its blocks, from which they are delivered: to their first owner, and to any later
//! one. Stream processors call this *upstream backup* (journal 1301).
//!
//! ```text
//!   entries   │ batch 3, shards 0-4 │ batch 3, shards 5-9 │ feedback, shards 0-4 │ batch 9, ...
//!   queues      for each ownership, the entries that it has yet to be sent
//! ```
//!
//! The log is only a cache. Whatever it lacks or loses shows up in an inventory, and is read again.
//! Once it runs out of room it keeps no further entries beyond their delivery.
//!
//! **Invariant.** The kept entries are the first so many. So a block is kept only if the feedback that
//! it was written with is kept too.

mod queue;
mod store;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::Reservation;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

pub(super) use self::queue::Parcel;
use self::{
    queue::{Queue, SendRule},
    store::{Extent, Store},
};
use super::context::ReaderContext;
use crate::wire::{
    RoutingTable,
    frame::{Frame, HEADER_LEN, blocks_in},
};

/// Delivered blocks are not kept if a tile has at most this share of the inputs, which are then cheap
/// to read again.
const MAX_CHEAP_REPAIR_SHARE: f64 = 0.25;
/// The memory for the index is reserved for so many entries at a time.
const INDEX_STEP: usize = 256;
/// An entry with its allocation, its place in the index and in a queue, and a segment of its own.
const INDEX_ENTRY_BYTES: u64 = 256;
/// The index takes at most the node's memory divided by this.
const INDEX_MEMORY_DIVISOR: u64 = 16;
/// [`SendRule::delay_bytes`] is the gang's links divided by this. A narrow gang sends few frames, so it
/// need not save any.
const LINKS_PER_DELAY_BYTE: u64 = 4;
/// Blocks are worth a frame once they take its target length divided by this (journal 038).
const ENOUGH_DIVISOR: u64 = 2;
/// Blocks wait for one more linger time for every so many owners.
const OWNERS_PER_LINGER: u32 = 64;
/// With at most so many owners, the next frame for each waits ready behind its link. Among more, those of
/// the slowest would fill the send window (journal 1700).
const MAX_OWNERS_WITH_SPARE_FRAMES: usize = 32;

pub(super) struct BlockLog {
    context: Arc<ReaderContext>,
    store: Store,
    index: Mutex<Index>,
    /// The numbers of the ownerships that have a queue.
    pub ownerships: watch::Sender<BTreeSet<u64>>,
    /// Signalled when a frame may have become due.
    pub has_work: Notify,
    /// Signalled when a round, a frame or an ownership has ended.
    has_advanced: Notify,
}

/// Blocks of one batch, or feedback messages, as they lie in a frame.
struct Entry {
    kind: EntryKind,
    /// The ownership that the blocks were written for, or that made the feedback.
    ownership: u64,
    /// All of the entry's tiles lie in these shards.
    shards: RangeInclusive<u32>,
    extent: Extent,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EntryKind {
    Blocks { batch: u32, is_filtered: bool },
    Feedback,
}

#[derive(Default)]
struct Index {
    /// The entries for later owners, oldest first.
    kept: Vec<Arc<Entry>>,
    /// Whether `kept` has every entry so far.
    keeps_all: bool,
    /// So many of the first of `kept` are known to be on scratch, from where none comes back.
    on_scratch: usize,
    reservations: Vec<Reservation>,
    queues: BTreeMap<u64, Queue>,
    /// For each batch, how many of its entries are in queues or on their way.
    undelivered: BTreeMap<u32, u32>,
    rounds: u32,
    /// The bytes that were queued since the last round ended.
    queued_bytes: u64,
    /// The moving average of the bytes that earlier rounds have queued.
    round_bytes: Option<u64>,
    /// The batches that may add blocks soon.
    active_batches: u32,
    /// Blocks that were queued by then leave, however few they are.
    flushed: Option<Instant>,
    /// The ownership whose turn it is. Readers begin with different ones.
    turn: u64,
}

impl Entry {
    fn bytes(&self) -> u64 {
        self.extent.len as u64
    }

    /// Whether the ownership with this `number` can use the entry only with an earlier one's feedback.
    fn needs_inheriting_by(&self, number: u64) -> bool {
        self.ownership != number
            && !matches!(self.kind, EntryKind::Blocks { is_filtered: false, .. })
    }
}

impl BlockLog {
    pub fn new(context: Arc<ReaderContext>) -> Self {
        let sub_shuffle = context.sub_shuffle();
        let repair_share =
            sub_shuffle.inputs_of(0).count() as f64 / f64::from(sub_shuffle.inputs());
        // The log of a lone node would be lost together with its shards.
        let keeps_all =
            repair_share > MAX_CHEAP_REPAIR_SHARE && context.sizing().exchange.readers > 1;
        Self {
            store: Store::new(&context),
            context,
            index: Mutex::new(Index { keeps_all, ..Index::default() }),
            ownerships: watch::Sender::default(),
            has_work: Notify::new(),
            has_advanced: Notify::new(),
        }
    }

    pub fn keeps_all(&self) -> bool {
        self.index.lock().keeps_all
    }

    pub fn undelivered_batches(&self) -> BTreeSet<u32> {
        self.index.lock().undelivered.keys().copied().collect()
    }

    /// Adds `blocks`, which are laid out as in a frame, and are all of one ownership. They are queued for
    /// whichever others have their shards by now, and for that one if it `lacks` them. Returns whether
    /// they are in the log. This blocks.
    pub fn append(&self, kind: EntryKind, blocks: &[u8], lacks: bool) -> bool {
        let context = &*self.context;
        let headers = || blocks_in(blocks).map(|(header, _)| header);
        let Some(ownership) = headers().next().map(|header| header.ownership) else { return true };
        let shards = headers().map(|header| context.sub_shuffle().shard_of(header.tile));
        let (first, last) =
            shards.fold((u32::MAX, 0), |(a, b), shard| (shard.min(a), shard.max(b)));
        if !lacks && !self.keeps_all() {
            return false;
        }
        let extent = self.store.append(context, blocks);
        let index = &mut *self.index.lock();
        let Some(extent) = extent else {
            // Undelivered blocks need the room more.
            index.forget_resident(2);
            return false;
        };
        let entry = Arc::new(Entry { kind, ownership, shards: first..=last, extent });
        index.keeps_all = index.keeps_all && index.make_room(context);
        if index.keeps_all {
            index.kept.push(entry.clone());
        }
        index.queued_bytes += if lacks { entry.bytes() } else { 0 };
        let rule = self.rule(index);
        let Index { queues, undelivered, keeps_all, rounds, .. } = index;
        for (&number, queue) in queues {
            let is_due = if number == ownership {
                lacks
            } else {
                *keeps_all || !entry.needs_inheriting_by(number)
            };
            if is_due && queue.can_use(&entry) {
                enqueue(queue, undelivered, &entry, *rounds);
                if queue.is_due(rule) || kind == EntryKind::Feedback {
                    self.has_work.notify_one();
                }
            }
        }
        true
    }

    /// Ends the queues of the ownerships that `table` lacks, and queues the kept entries for its new ones.
    pub fn follow(&self, table: &RoutingTable) {
        let index = &mut *self.index.lock();
        let mut ended = std::mem::take(&mut index.queues);
        if ended.is_empty() {
            let first = (self.context.worker.me.id.0 as usize).checked_rem(table.ownerships.len());
            index.turn = first.map_or(0, |first| table.ownerships[first].number);
        }
        for ownership in &table.ownerships {
            let mut queue = ended.remove(&ownership.number).unwrap_or_else(|| {
                let mut queue = Queue::new(ownership);
                for entry in &index.kept {
                    if queue.can_use(entry) {
                        enqueue(&mut queue, &mut index.undelivered, entry, index.rounds);
                    }
                }
                queue
            });
            if queue.follow(ownership) {
                // Blocks may come that were filtered by the bounds of the owner in between (journal 3962).
                for entry in &index.kept {
                    if entry.kind == EntryKind::Feedback && queue.can_use(entry) {
                        enqueue(&mut queue, &mut index.undelivered, entry, index.rounds);
                    }
                }
            }
            index.queues.insert(ownership.number, queue);
        }
        self.ownerships.send_replace(index.queues.keys().copied().collect());
        for queue in ended.into_values() {
            index.settle(&queue.into_entries());
        }
        self.has_work.notify_one();
        self.has_advanced.notify_waiters();
    }

    /// Counts a batch that will add blocks, until [`Self::end_batch`].
    pub fn begin_batch(&self) {
        self.index.lock().active_batches += 1;
    }

    /// Records that all blocks of a round have been added.
    pub fn end_round(&self) {
        let mut index = self.index.lock();
        let bytes = std::mem::take(&mut index.queued_bytes);
        index.round_bytes = Some(index.round_bytes.map_or(bytes, |mean| mean.midpoint(bytes)));
        index.rounds += 1;
        self.has_work.notify_one();
        self.has_advanced.notify_waiters();
    }

    /// Blocks never wait for a batch that has not begun.
    pub fn end_batch(&self) {
        let mut index = self.index.lock();
        index.active_batches -= 1;
        if index.active_batches == 0 {
            index.flushed = Some(Instant::now());
            self.has_work.notify_one();
        }
    }

    /// Sends the blocks of `batch` without waiting for more, and returns once none is left.
    pub async fn deliver(&self, batch: u32) {
        self.index.lock().flushed = Some(Instant::now());
        self.has_work.notify_one();
        self.until(|log| !log.index.lock().undelivered.contains_key(&batch)).await;
    }

    pub fn rounds(&self) -> u32 {
        self.index.lock().rounds
    }

    /// The share of the owners that should have been delivered blocks from before `round`, and have not.
    pub fn share_behind(&self, round: u32) -> f64 {
        let index = self.index.lock();
        let rule = self.rule(&index);
        let behind = index.queues.values().filter(|queue| queue.is_behind(round, rule));
        behind.count() as f64 / index.queues.len().max(1) as f64
    }

    /// Whether blocks for `ownership` are due, or on their way.
    pub fn is_sending_to(&self, ownership: u64) -> bool {
        let index = self.index.lock();
        index
            .queues
            .get(&ownership)
            .is_some_and(|queue| queue.is_behind(u32::MAX, self.rule(&index)))
    }

    /// Waits until `condition` holds.
    pub async fn until(&self, condition: impl Fn(&Self) -> bool) {
        loop {
            let mut advanced = pin!(self.has_advanced.notified());
            advanced.as_mut().enable();
            if condition(self) {
                return;
            }
            advanced.await;
        }
    }

    /// The longest that blocks wait for later ones, in a gang with so many `owners`.
    pub fn linger(&self, owners: usize) -> Duration {
        self.context.worker.timeouts.max_send_linger() * (owners as u32).div_ceil(OWNERS_PER_LINGER)
    }

    fn rule(&self, index: &Index) -> SendRule {
        let (frames, owners) = (self.context.sizing().frames, index.queues.len().max(1));
        SendRule {
            rounds: index.rounds,
            round_bytes: index
                .round_bytes
                .map_or(frames.target_bytes, |bytes| bytes / owners as u64),
            delay_bytes: (owners as u64).pow(2) / LINKS_PER_DELAY_BYTE,
            enough_bytes: frames.target_bytes / ENOUGH_DIVISOR,
            overdue: Instant::now().checked_sub(self.linger(owners)).max(index.flushed),
            max_frame_bytes: frames.max_bytes - HEADER_LEN as u64,
            max_frames: self.context.max_links(owners)
                + usize::from(owners <= MAX_OWNERS_WITH_SPARE_FRAMES),
        }
    }

    /// Removes the entries for the next frame, if one is due. The ownerships take turns.
    pub fn take(&self) -> Option<Parcel> {
        let index = &mut *self.index.lock();
        let (rule, turn) = (self.rule(index), index.turn);
        let later = index.queues.range_mut(turn..).find_map(|(_, queue)| queue.take(rule));
        let parcel = later
            .or_else(|| index.queues.range_mut(..turn).find_map(|(_, queue)| queue.take(rule)))?;
        index.turn = parcel.ownership.number.wrapping_add(1);
        Some(parcel)
    }

    /// Fills `frame` with the blocks of `parcel` that are for its ownership, and returns whether all were
    /// intact. `None` if some are on scratch, unless the caller `may_block`.
    pub fn load(&self, parcel: &Parcel, frame: &mut Frame, may_block: bool) -> Option<bool> {
        let (context, ownership, mut are_intact) = (&*self.context, &*parcel.ownership, true);
        frame.clear();
        for Entry { extent, .. } in parcel.entries.iter().map(|entry| &**entry) {
            if extent.read(context, frame.spare(extent.len), may_block)? {
                frame.keep_spare(extent.len, ownership.number, |tile| {
                    parcel.shards.binary_search(&context.sub_shuffle().shard_of(tile)).is_ok()
                });
            } else {
                are_intact = false;
            }
        }
        Some(are_intact)
    }

    /// Ends the sending of `parcel`. What did not arrive is not sent again.
    pub fn end(&self, parcel: &Parcel, is_intact: bool, has_arrived: bool) {
        let number = parcel.ownership.number;
        let replayed = parcel.entries.iter().filter(|entry| entry.ownership != number);
        let bytes = replayed.map(|entry| entry.bytes()).sum();
        if bytes > 0 {
            Event::BlocksReplayed { bytes, is_complete: is_intact && has_arrived }.emit();
        }
        let mut index = self.index.lock();
        let queue = index.queues.get_mut(&number);
        let queue = queue.filter(|queue| Arc::ptr_eq(&queue.ownership, &parcel.ownership));
        let given_up = queue.map(|queue| queue.end(parcel, is_intact, has_arrived));
        index.settle(&parcel.entries);
        index.settle(&given_up.unwrap_or_default());
        if !is_intact {
            index.keeps_all = false;
            self.store.distrust_scratch();
        }
        if index.undelivered.is_empty() && index.active_batches == 0 {
            self.context.report_state.changed.notify_one();
        }
        self.has_work.notify_one();
        self.has_advanced.notify_waiters();
    }

    /// Whether [`Self::reclaim_memory`] has work to do.
    pub fn holds_wanted_memory(&self) -> bool {
        self.context.budgets.memory.is_under_pressure() || self.store.holds_too_much(&self.context)
    }

    /// Moves entries to scratch. If memory is still lacking, has all others delivered, and forgets them.
    /// This blocks.
    pub fn reclaim_memory(&self) {
        self.store.shrink(&self.context);
        if self.context.budgets.memory.is_under_pressure() && self.store.has_full_segments() {
            let mut index = self.index.lock();
            index.forget_resident(1);
            index.flushed = Some(Instant::now());
            self.has_work.notify_one();
        }
    }
}

fn enqueue(
    queue: &mut Queue,
    undelivered: &mut BTreeMap<u32, u32>,
    entry: &Arc<Entry>,
    round: u32,
) {
    if let EntryKind::Blocks { batch, .. } = entry.kind {
        *undelivered.entry(batch).or_default() += 1;
    }
    queue.push(entry.clone(), round);
}

impl Index {
    /// Stops counting `entries` as undelivered.
    fn settle(&mut self, entries: &[Arc<Entry>]) {
        for entry in entries {
            let EntryKind::Blocks { batch, .. } = entry.kind else { continue };
            match self.undelivered.get_mut(&batch) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.undelivered.remove(&batch)),
            }
        }
    }

    /// Stops keeping entries, and forgets the newest of those in memory: their number divided by `divisor`.
    fn forget_resident(&mut self, divisor: usize) {
        self.keeps_all = false;
        let unknown = self.kept[self.on_scratch..].iter();
        self.on_scratch += unknown.take_while(|entry| !entry.extent.is_resident()).count();
        let resident = self.kept.len() - self.on_scratch;
        self.kept.truncate(self.kept.len() - resident.div_ceil(divisor));
    }

    /// Makes room for one more kept entry, if there is memory for that.
    fn make_room(&mut self, context: &ReaderContext) -> bool {
        let (memory, step_bytes) = (&context.budgets.memory, INDEX_STEP as u64 * INDEX_ENTRY_BYTES);
        let steps = self.reservations.len();
        if self.kept.len() >= steps * INDEX_STEP
            && steps as u64 * step_bytes < memory.capacity() / INDEX_MEMORY_DIVISOR
        {
            // Segments give way to shards, but the index does not.
            let free_bytes = (context.sizing().memory_left_for_shards(context.budgets.capacity))
                .saturating_sub(context.worker.log_memory.used());
            self.reservations.extend(memory.try_reserve(step_bytes, free_bytes));
        }
        self.kept.len() < self.reservations.len() * INDEX_STEP
    }
}
