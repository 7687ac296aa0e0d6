//! The batches that wait for a reader, and who has delivered the others.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_runtime::NodeId;
use tokio::time::Instant;

use crate::wire::BatchSet;

/// The last time that a reader was done with a batch. The reader may still keep its blocks.
#[derive(Clone, Copy)]
pub(super) struct Delivery {
    pub reader: NodeId,
    /// The newest inventory round at that time. Only later rounds are sure to show what arrived.
    pub round: u64,
}

/// Batches that are read for the first time go before those that are read again. So the shards that
/// were never lost are staged without delay, and one second read serves all the losses until then.
#[derive(Default)]
pub(super) struct BatchQueue {
    first_reads: BTreeSet<u32>,
    repeats: BTreeSet<u32>,
    /// The last delivery of each batch, by its number.
    deliveries: BTreeMap<u32, Delivery>,
    /// Since when readers have asked while batches waited here, and none has got any.
    pub unclaimed_since: Option<Instant>,
    /// The batches that have been delivered in this pass.
    delivered: BatchSet,
}

impl BatchQueue {
    pub fn len(&self) -> usize {
        self.first_reads.len() + self.repeats.len()
    }

    /// How many batches wait to be read again.
    pub fn repeats(&self) -> usize {
        self.repeats.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The batches among which the next one is chosen.
    pub fn front(&mut self) -> &mut BTreeSet<u32> {
        if self.first_reads.is_empty() { &mut self.repeats } else { &mut self.first_reads }
    }

    pub fn remove(&mut self, batch: u32) {
        self.first_reads.remove(&batch);
        self.repeats.remove(&batch);
    }

    pub fn retain(&mut self, batches: &BatchSet) {
        self.first_reads.retain(|&batch| batches.contains(batch));
        self.repeats.retain(|&batch| batches.contains(batch));
    }

    /// Counts all batches as unread. The deliveries stay, since their readers may keep the blocks of
    /// the shards that have waited.
    pub fn begin_pass(&mut self) {
        *self = Self { deliveries: std::mem::take(&mut self.deliveries), ..Self::default() };
    }

    /// Whether any batch has been delivered in this pass.
    pub fn has_deliveries(&self) -> bool {
        !self.delivered.is_empty()
    }

    /// The last reader of each batch that has been delivered.
    pub fn readers(&self) -> impl Iterator<Item = NodeId> {
        self.deliveries.values().map(|delivery| delivery.reader)
    }

    pub fn record_delivery(&mut self, batch: u32, delivery: Delivery) {
        self.deliveries.insert(batch, delivery);
        self.delivered.insert(batch);
    }

    /// Queues `batch`, unless its last delivery `may_suffice`.
    pub fn insert_unless(&mut self, batch: u32, may_suffice: impl Fn(Delivery) -> bool) {
        match self.deliveries.get(&batch) {
            Some(&delivery) if may_suffice(delivery) || self.first_reads.contains(&batch) => {}
            _ if self.delivered.contains(batch) => _ = self.repeats.insert(batch),
            _ => _ = self.first_reads.insert(batch),
        }
    }
}
