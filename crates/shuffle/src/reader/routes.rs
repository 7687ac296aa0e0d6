//! A routing table as a reader needs it: the ownership for which each shard's blocks are written.

use std::{collections::BTreeMap, sync::Arc};

use crate::wire::{Ownership, RoutingTable};

/// The ownership that blocks are written for if their shard has never had one. They only go into the log.
const NO_OWNERSHIP: u64 = 0;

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
    /// The routes that follow these, in a sub-shuffle of so many `shards`. Those that wait for their
    /// first owner get blocks only if the log `can_hold` so many.
    pub fn next(&self, table: Arc<RoutingTable>, shards: u32, can_hold: bool) -> Self {
        let mut of_shard = vec![None; shards as usize];
        for &shard in &table.waiting {
            of_shard[shard as usize] = self.of_shard(shard).or(can_hold.then_some(NO_OWNERSHIP));
        }
        for Ownership { number, shards, .. } in &table.ownerships {
            for &shard in shards {
                of_shard[shard as usize] = Some(*number);
            }
        }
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
