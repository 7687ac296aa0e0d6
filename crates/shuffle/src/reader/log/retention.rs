//! Which entries a log keeps beyond their delivery, and the memory for its index of them.

use super::{BlockLog, EntryKind, Index, ReaderContext, Tier};

/// Delivered blocks are not kept if a tile has at most this share of the inputs, which are then cheap
/// to read again.
const MAX_CHEAP_REPAIR_SHARE: f64 = 0.25;
/// The memory for the index is reserved for so many entries at a time.
const INDEX_STEP: usize = 256;
/// An entry with its allocation, its place in the index and in a queue, and a segment of its own.
const INDEX_ENTRY_BYTES: u64 = 256;
/// The index takes at most the node's memory divided by this.
const INDEX_MEMORY_DIVISOR: u64 = 16;

/// The blocks that a log keeps although no owner lacks them.
#[derive(Clone, Copy, Default)]
pub(in crate::reader) struct Keeps {
    /// Those of all shards, for the next owner of one that is lost.
    pub all: bool,
    /// Those of the shards that wait for an owner.
    pub waiting: bool,
}

impl Keeps {
    pub(super) fn wanted_in(context: &ReaderContext) -> Self {
        let sub_shuffle = context.sub_shuffle();
        let repair_share =
            sub_shuffle.inputs_of(0).count() as f64 / f64::from(sub_shuffle.inputs());
        let waiting = repair_share > MAX_CHEAP_REPAIR_SHARE;
        // The log of a lone node would be lost together with its shards.
        Self { waiting, all: waiting && context.sizing().exchange.readers > 1 }
    }
}

impl BlockLog {
    /// Whether the log has every entry so far.
    pub fn keeps_all(&self) -> bool {
        self.keeps().all
    }

    /// The blocks that are worth making only for the log. They are not once it has lacked room for others.
    pub fn keeps(&self) -> Keeps {
        let index = self.index.lock();
        let is_whole = |tier| self.is_whole(&index, tier);
        Keeps {
            all: self.wants.all
                && [Tier::Owned, Tier::Waiting, Tier::Feedback].into_iter().all(is_whole),
            waiting: self.wants.waiting && self.store.evictions(Tier::Waiting) == 0,
        }
    }

    /// Whether the log has all feedback so far, and so keeps filtered blocks.
    pub fn keeps_feedback(&self) -> bool {
        self.has_all_feedback(&self.index.lock())
    }

    pub(super) fn has_all_feedback(&self, index: &Index) -> bool {
        self.wants.all && self.is_whole(index, Tier::Feedback)
    }

    fn is_whole(&self, index: &Index, tier: Tier) -> bool {
        !index.has_gaps[tier as usize] && self.store.evictions(tier) == 0
    }

    /// Whether the gang's memory is as large as the unfiltered blocks of so many `shards`. If not, making
    /// them would cost more than the few reads that it saves.
    pub fn can_hold_shards(&self, shards: usize) -> bool {
        let (context, sizing) = (&self.context, self.context.sizing());
        let all_bytes = if sizing.exchange.uses_feedback {
            context.sub_shuffle().elements() * context.element_bytes
        } else {
            sizing.sent_bytes
        };
        let bytes = all_bytes as f64 * shards as f64 / f64::from(context.sub_shuffle().shards());
        bytes <= f64::from(sizing.exchange.readers) * context.budgets.memory.capacity() as f64
    }

    /// The tier of an entry of this `kind` for `ownership`, and whether it is worth keeping.
    pub(super) fn classify(&self, kind: EntryKind, ownership: u64) -> (Tier, bool) {
        let index = self.index.lock();
        let EntryKind::Blocks { is_filtered, .. } = kind else {
            return (Tier::Feedback, self.has_all_feedback(&index));
        };
        let is_usable = !is_filtered || self.has_all_feedback(&index);
        if index.queues.contains_key(&ownership) {
            (Tier::Owned, is_usable && self.wants.all)
        } else {
            (Tier::Waiting, is_usable && self.wants.waiting)
        }
    }

    /// Makes room in the index for an entry of this `kind`, if it can.
    pub(super) fn make_room(&self, index: &mut Index, kind: EntryKind) -> bool {
        self.grow_index(index);
        let is_full = |index: &Index| index.kept.len() >= index.reservations.len() * INDEX_STEP;
        if is_full(index) {
            self.forget_evicted(index);
        }
        // All later blocks need the feedback, so the oldest block gives way to it.
        if is_full(index)
            && kind == EntryKind::Feedback
            && let Some(oldest) = index.kept.iter().position(|entry| entry.kind != kind)
        {
            index.kept.remove(oldest);
            index.has_gaps[Tier::Owned as usize] = true;
        }
        !is_full(index)
    }

    /// Reserves more of the index well before it is full, since borrowers may have all memory for a moment.
    pub(super) fn grow_index(&self, index: &mut Index) {
        let (context, step_bytes) = (&self.context, INDEX_STEP as u64 * INDEX_ENTRY_BYTES);
        let (memory, worker) = (&context.budgets.memory, &context.worker);
        let bytes = index.reservations.len() as u64 * step_bytes;
        let is_low = index.kept.len() + INDEX_STEP / 2 > index.reservations.len() * INDEX_STEP;
        if is_low && bytes < memory.capacity() / INDEX_MEMORY_DIVISOR {
            // The index stays until the attempt ends, so it leaves room for the shards of a later pass.
            // Segments and the present shards will have given theirs back by then.
            let free_bytes = (context.sizing().memory_left_for_shards(context.budgets.capacity))
                .saturating_sub(worker.log_memory.used() + worker.shard_memory.used());
            let reservation = memory.try_reserve(step_bytes, free_bytes);
            index
                .reservations
                .extend(reservation.map(|room| context.budgets.buffer_pool.buffer(room, 0)));
        }
    }

    /// Takes evicted blocks out of the index. Evicted feedback stays, so that its loss is noticed.
    pub(super) fn forget_evicted(&self, index: &mut Index) {
        let evictions = self.store.evictions(Tier::Owned) + self.store.evictions(Tier::Waiting);
        if std::mem::replace(&mut index.forgotten_evictions, evictions) < evictions {
            index
                .kept
                .retain(|entry| entry.kind == EntryKind::Feedback || !entry.extent.is_evicted());
        }
    }
}
