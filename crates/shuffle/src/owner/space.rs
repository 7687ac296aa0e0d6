//! The space that is reserved for all that a tile's blocks can ever take: on scratch, or else in memory.

use std::sync::Arc;

use gridshift_runtime::{Buffer, MemoryPool, Reservation, size_class};

use super::{context::OwnerContext, spill::Spill};
use crate::{
    config::{MIN_PADDED_RUN_BYTES, spill_range_bytes},
    wire::Backing,
};

/// In reserved memory, a block that is longer than a run divided by this gets a buffer of its own. So a
/// full run wastes no more than a buffer's size class does: an eighth.
const LARGE_BLOCK_DIVISOR: u64 = 9;
/// A run in reserved memory is at most its tile's limit divided by this, which a spill range has for padding.
const MIN_RUNS_PER_TILE: u64 = 16;

/// The space of one ownership, from which its tiles take theirs in order.
pub(super) enum OwnershipSpace {
    /// A spill file, and the offset up to which tiles have ranges in it.
    Scratch(Arc<Spill>, u64),
    /// The memory that no shard has taken yet.
    Memory(Reservation),
}

#[derive(Clone)]
pub(super) enum TileSpace {
    /// A spill file, and the offset of the tile's range in it.
    Scratch(Arc<Spill>, u64),
    /// The memory of the tile's shard. What is not in buffers is lent to readers' logs.
    Memory(Arc<ShardMemory>),
}

/// The memory that is reserved for one shard, until it is staged.
pub(super) struct ShardMemory {
    pool: MemoryPool,
    /// Its count in the node's `shard_memory`.
    _counted: Option<Reservation>,
}

/// The memory in which blocks are sure to fit, if they need `need_bytes` of a spill file.
pub(super) fn memory_bytes(need_bytes: u64) -> u64 {
    need_bytes / 8 * 9
}

impl OwnershipSpace {
    /// Reserves the space for shards that need `need_bytes`, if it is free.
    pub fn reserve(context: &OwnerContext, backing: Backing, need_bytes: u64) -> Option<Self> {
        let budgets = &context.budgets;
        Some(match backing {
            Backing::Scratch => Self::Scratch(Arc::new(Spill::reserve(budgets, need_bytes)?), 0),
            Backing::Memory => {
                Self::Memory(budgets.memory.try_reserve(memory_bytes(need_bytes), 0)?)
            }
        })
    }

    /// The space of the next shard, whose tiles have these `limits`.
    pub fn take_shard(&mut self, context: &OwnerContext, limits: &[u64]) -> Vec<TileSpace> {
        let ranges = limits.iter().map(|&bytes| spill_range_bytes(bytes));
        match self {
            Self::Scratch(spill, end) => ranges
                .map(|bytes| {
                    TileSpace::Scratch(spill.clone(), std::mem::replace(end, *end + bytes))
                })
                .collect(),
            Self::Memory(reservation) => {
                let bytes = memory_bytes(ranges.sum::<u64>().next_multiple_of(8));
                let memory = Arc::new(ShardMemory {
                    pool: reservation.split(bytes).into_pool(),
                    _counted: context.worker.shard_memory.try_reserve(bytes, 0),
                });
                limits.iter().map(|_| TileSpace::Memory(memory.clone())).collect()
            }
        }
    }
}

impl ShardMemory {
    /// A buffer for a record of `len` bytes, in a tile whose records take at most `limit_bytes`. Unless
    /// it is longer than the record, the tile must go on filling the run that it has.
    pub fn run_for(&self, context: &OwnerContext, len: u64, limit_bytes: u64) -> Buffer {
        let len = run_len(len, limit_bytes, context.sizing().owner.run_bytes);
        let reservation = self.pool.try_reserve(size_class(len), 0);
        let reservation = reservation.expect("a shard's runs stay within its reservation");
        context.budgets.buffer_pool.buffer(reservation, len as usize)
    }
}

fn run_len(record_len: u64, limit_bytes: u64, usual_len: u64) -> u64 {
    if limit_bytes < MIN_PADDED_RUN_BYTES {
        // A small tile has no padding to spend on a partly filled run, so one run holds all of it.
        return limit_bytes / 8 * 8;
    }
    let usual_len = usual_len.min(1 << (limit_bytes / MIN_RUNS_PER_TILE).ilog2());
    if record_len > usual_len / LARGE_BLOCK_DIVISOR { record_len } else { usual_len }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The memory that a full tile takes, if its records have these lengths in turn.
    fn bytes_taken(lens: [u64; 2], limit_bytes: u64, usual_len: u64) -> u64 {
        let (mut held, mut taken, mut room) = (0, 0, 0);
        for len in lens.into_iter().cycle() {
            held += len;
            if held > limit_bytes {
                break;
            } else if len <= room {
                room -= len;
            } else {
                let run = run_len(len, limit_bytes, usual_len);
                taken += size_class(run);
                room = if run > len { run - len } else { room };
            }
        }
        taken
    }

    #[test]
    fn runs_of_any_blocks_fit_the_reservation() {
        let lens =
            || (3..22).flat_map(|bits| [1 << bits, (1 << bits) + 8, (1 << bits) / 72 * 8 + 8]);
        for limit_bytes in [1001, 65_544, 131_071, 131_072, 262_143, 3_000_000] {
            for (first, second) in lens().flat_map(|first| lens().map(move |len| (first, len))) {
                for usual_len in [4 << 10, 2 << 20].into_iter().filter(|_| first + second > 500) {
                    let taken = bytes_taken([first, second], limit_bytes, usual_len);
                    let reserved = memory_bytes(spill_range_bytes(limit_bytes));
                    assert!(taken <= reserved, "{first} and {second} in {limit_bytes}");
                }
            }
        }
    }
}
