//! A routing table as a reader needs it: the ownership for which each shard's blocks are written.

use std::{collections::BTreeMap, sync::Arc};

use crate::wire::{Ownership, RoutingTable};

#[derive(Default)]
pub(super) struct Routes {
    pub table: Arc<RoutingTable>,
    /// For each shard, the number of its ownership. A shard that has lost its owner keeps the old
    /// number until it has a new one, so that its blocks still go into the log.
    of_shard: Vec<Option<u64>>,
    /// The position of each ownership in `table`, by its number.
    positions: BTreeMap<u64, usize>,
}

impl Routes {
    /// The routes that follow these, in a sub-shuffle of so many `shards`.
    pub fn next(&self, table: Arc<RoutingTable>, shards: u32) -> Self {
        let owned = || {
            table.ownerships.iter().flat_map(|ownership| {
                ownership.shards.iter().map(|&shard| (shard, ownership.number))
            })
        };
        // A pass begins only when the shards of the one before are staged.
        let begins_pass = owned().any(|(shard, _)| self.of_shard(shard).is_none());
        let mut of_shard = if begins_pass { Vec::new() } else { self.of_shard.clone() };
        of_shard.resize(shards as usize, None);
        owned().for_each(|(shard, number)| of_shard[shard as usize] = Some(number));
        let positions =
            table.ownerships.iter().map(|ownership| ownership.number).zip(0..).collect();
        Self { table, of_shard, positions }
    }

    pub fn of_shard(&self, shard: u32) -> Option<u64> {
        *self.of_shard.get(shard as usize)?
    }

    /// The ownership with this `number`, unless it has ended.
    pub fn ownership(&self, number: u64) -> Option<&Ownership> {
        self.table.ownerships.get(*self.positions.get(&number)?)
    }
}
