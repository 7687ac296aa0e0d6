//! Memory for child processes.
//!
//! The slack has a few *berths*, and never none, so that a usual child waits for no shuffle. Further
//! children, and whatever one needs beyond a berth, are reserved from the pool.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{Budgets, Capacity, MIB, Rank, Room};

/// What a child is given at first: enough to plan from the hours of 45 years.
pub(crate) const CHILD_BYTES: u64 = 16 * MIB;
/// Berths are seldom held for longer, and a claim on the pool makes owners spill.
const BERTH_PATIENCE: Duration = Duration::from_secs(1);

/// The memory of all berths of a `node`.
pub(super) fn berths_bytes(node: Capacity) -> u64 {
    (node.slack_bytes() / 3 / CHILD_BYTES).max(1) * CHILD_BYTES
}

/// The memory of one child, given back on drop.
pub(crate) struct Lodging<'a> {
    budgets: &'a Budgets,
    berth_bytes: u64,
    pooled_bytes: u64,
    _rooms: [Room; 2],
}

impl Budgets {
    /// Sets `bytes` aside, unless those beyond [`CHILD_BYTES`] cannot be had with this `patience`.
    pub async fn lodge(&self, bytes: u64, patience: Duration) -> Option<Lodging<'_>> {
        let first = Rank::default();
        let extra = self.memory_queue.reserve(bytes - CHILD_BYTES, &first);
        let extra = timeout(patience, extra).await.ok()?;
        let pooled = async {
            if let Some(room) = self.spare_room(CHILD_BYTES) {
                return room;
            }
            sleep(BERTH_PATIENCE).await;
            self.memory.reserve(CHILD_BYTES).await
        };
        let (usual, berth_bytes) = tokio::select! {
            biased;
            berth = self.berths.reserve(CHILD_BYTES) => (berth, CHILD_BYTES),
            room = pooled => (room, 0),
        };
        let pooled_bytes = bytes - berth_bytes;
        self.rebalance(|others| {
            others.berth_bytes += berth_bytes;
            others.pooled_bytes += pooled_bytes;
        });
        Some(Lodging { budgets: self, berth_bytes, pooled_bytes, _rooms: [usual, extra] })
    }
}

impl Drop for Lodging<'_> {
    fn drop(&mut self) {
        self.budgets.rebalance(|others| {
            others.berth_bytes -= self.berth_bytes;
            others.pooled_bytes -= self.pooled_bytes;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);

    /// With a pool of 24 MiB, and one berth.
    fn small_node() -> Budgets {
        Budgets::new(Capacity { memory_bytes: 48 * MIB, scratch_bytes: 0, threads: 1 })
    }

    #[tokio::test(start_paused = true)]
    async fn full_rations_keep_out_all_but_one_usual_child() {
        let budgets = small_node();
        let rations = budgets.memory.take(24 * MIB, 0).unwrap();
        assert!(budgets.lodge(CHILD_BYTES + 1, PATIENCE).await.is_none());

        let _first = budgets.lodge(CHILD_BYTES, PATIENCE).await.unwrap();
        assert!(timeout(9 * PATIENCE, budgets.lodge(CHILD_BYTES, PATIENCE)).await.is_err());
        drop(rations);
        let _second = budgets.lodge(CHILD_BYTES, PATIENCE).await.unwrap();
        assert_eq!(budgets.memory.used(), CHILD_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn a_child_displaces_borrowers_and_kept_buffers() {
        let budgets = small_node();
        drop(budgets.spare_buffer(16 << 20));
        budgets.weigh_in((16 + 6) * MIB);

        let child = budgets.lodge(CHILD_BYTES + 4 * MIB, PATIENCE).await.unwrap();
        assert_eq!(budgets.recycler.resident_bytes(), 0);
        assert!(budgets.memory.borrow(15 * MIB, 0).is_none());
        drop(child);
        assert!(budgets.memory.borrow(24 * MIB, 0).is_some());
    }
}
