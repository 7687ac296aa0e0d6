//! A reader's log of its blocks, from which they are delivered: to their first owner, and to any later
//! one. Stream processors call this *upstream backup* (journal 1301).
//!
//! ```text
//!   entries   │ batch 3, shards 0-4 │ batch 3, shards 5-9 │ feedback, shards 0-4 │ batch 9, ...
//!   queues      for each ownership, the entries that it has yet to be sent
//! ```
//!
//! The log is only a cache. Whatever it lacks or loses shows up in an inventory, and is read again.
//! It also keeps the blocks of shards that wait for a later pass, which then needs no read (journal 4240).
//!
//! **Invariant.** A block is kept only if the feedback that it was written with has an entry too. If
//! that entry's bytes are lost, the block is not sent to a later owner.

mod queue;
mod retention;
mod store;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::Buffer;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

pub(super) use self::{queue::Parcel, retention::Keeps};
use self::{
    queue::{Queue, SendRule},
    store::{Extent, Store, Tier},
};
use super::context::ReaderContext;
use crate::wire::{
    RoutingTable,
    frame::{Frame, HEADER_LEN, blocks_in},
};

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
    /// What is worth keeping in this attempt, if there is room.
    wants: Keeps,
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
    /// For each [`Tier`], whether an entry has found no room, or could not be read back.
    has_gaps: [bool; 3],
    /// The store's evictions when the evicted entries were last taken out of `kept`.
    forgotten_evictions: u64,
    reservations: Vec<Buffer>,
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
        let log = Self {
            store: Store::new(&context),
            wants: Keeps::wanted_in(&context),
            context,
            index: Mutex::default(),
            ownerships: watch::Sender::default(),
            has_work: Notify::new(),
            has_advanced: Notify::new(),
        };
        if log.wants.all {
            log.grow_index(&mut log.index.lock());
        }
        log
    }

    pub fn undelivered_batches(&self) -> BTreeSet<u32> {
        self.index.lock().undelivered.keys().copied().collect()
    }

    /// Adds `blocks`, which are laid out as in a frame, and are all of one ownership. They are queued for
    /// whichever others have their shards by now, and for that one if it `lacks` them. Returns whether
    /// the log will deliver them to that one. This blocks.
    pub fn append(&self, kind: EntryKind, blocks: &[u8], lacks: bool) -> bool {
        let context = &*self.context;
        let headers = || blocks_in(blocks).map(|(header, _)| header);
        let Some(ownership) = headers().next().map(|header| header.ownership) else { return lacks };
        let shards = headers().map(|header| context.sub_shuffle().shard_of(header.tile));
        let mut shards: Vec<u32> = shards.collect();
        shards.sort_unstable();
        shards.dedup();
        let (first, last) = (shards[0], shards[shards.len() - 1]);
        let (tier, is_wanted) = self.classify(kind, ownership);
        if !lacks && !is_wanted {
            return false;
        }
        let extent = self.store.append(context, tier, blocks, is_wanted);
        let index = &mut *self.index.lock();
        let is_kept = is_wanted && extent.is_some() && self.make_room(index, kind);
        index.has_gaps[tier as usize] |= is_wanted && !is_kept;
        let Some(extent) = extent else { return false };
        // Blocks that may be evicted before they leave are sent directly.
        let lacks = lacks && !extent.is_cached();
        let entry = Arc::new(Entry { kind, ownership, shards: first..=last, extent });
        if is_kept {
            index.kept.push(entry.clone());
        }
        index.queued_bytes += if lacks { entry.bytes() } else { 0 };
        let (rule, has_all_feedback) = (self.rule(index), self.has_all_feedback(index));
        let Index { queues, undelivered, rounds, .. } = index;
        for (&number, queue) in queues {
            let is_due = if number == ownership {
                lacks
            } else {
                has_all_feedback || !entry.needs_inheriting_by(number)
            };
            if is_due && queue.can_use(&entry) && queue.has_any(&shards) {
                enqueue(queue, undelivered, &entry, *rounds);
                if queue.is_due(rule) || kind == EntryKind::Feedback {
                    self.has_work.notify_one();
                }
            }
        }
        entry.extent.unpin();
        lacks
    }

    /// Ends the queues of the ownerships that `table` lacks, and queues the kept entries for its new ones.
    pub fn follow(&self, table: &RoutingTable) {
        let index = &mut *self.index.lock();
        self.forget_evicted(index);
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
            if self.store.read(context, extent, frame.spare(extent.len), may_block)? {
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
        index.has_gaps[Tier::Owned as usize] |= !is_intact;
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

    /// Moves entries out of borrowed memory. If that is not enough, has the undelivered ones sent, so
    /// that they can follow. This blocks.
    pub fn reclaim_memory(&self) {
        self.store.shrink(&self.context);
        if self.context.budgets.memory.is_under_pressure() && self.store.has_full_segments() {
            self.index.lock().flushed = Some(Instant::now());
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
        entry.extent.pin();
    }
    queue.push(entry.clone(), round);
}

impl Index {
    /// Stops counting `entries` as undelivered.
    fn settle(&mut self, entries: &[Arc<Entry>]) {
        for entry in entries {
            let EntryKind::Blocks { batch, .. } = entry.kind else { continue };
            entry.extent.unpin();
            match self.undelivered.get_mut(&batch) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.undelivered.remove(&batch)),
            }
        }
    }
}
