//! Memory for child processes.
//!
//! The slack has a few *berths*, and never none, so that a usual child waits for no shuffle. Further
//! children, and whatever one needs beyond a berth, are reserved from the pool.

use std::time::Duration;

use gridshift_tuning::tuning;
use tokio::time::{sleep, timeout};

use super::{Budgets, Capacity, Rank, Room};

/// The memory of all berths of a `node`.
pub(super) fn berths_bytes(node: Capacity) -> u64 {
    (node.slack_bytes() / 3 / tuning().memory.initial_subprocess_bytes).max(1)
        * tuning().memory.initial_subprocess_bytes
}

/// The memory of one child, given back on drop.
pub(crate) struct Lodging<'a> {
    budgets: &'a Budgets,
    berth_bytes: u64,
    pooled_bytes: u64,
    _rooms: [Room; 2],
}

impl Budgets {
    /// Sets `bytes` aside, unless those beyond the initial limit cannot be had with this `patience`.
    pub async fn lodge(&self, bytes: u64, patience: Duration) -> Option<Lodging<'_>> {
        let first = Rank::default();
        let extra =
            self.memory_queue.reserve(bytes - tuning().memory.initial_subprocess_bytes, &first);
        let extra = timeout(patience, extra).await.ok()?;
        let pooled = async {
            if let Some(room) = self.spare_room(tuning().memory.initial_subprocess_bytes) {
                return room;
            }
            sleep(tuning().memory.subprocess_headroom_wait).await;
            self.memory.reserve(tuning().memory.initial_subprocess_bytes).await
        };
        let (usual, berth_bytes) = tokio::select! {
            biased;
            berth = self.berths.reserve(tuning().memory.initial_subprocess_bytes) => (berth, tuning().memory.initial_subprocess_bytes),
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
    use super::{super::MIB, *};

    const PATIENCE: Duration = Duration::from_secs(10);

    /// With a pool of 24 MiB, and one berth.
    fn small_node() -> Budgets {
        Budgets::new(Capacity { memory_bytes: 48 * MIB, scratch_bytes: 0, threads: 1 })
    }

    #[tokio::test(start_paused = true)]
    async fn full_rations_keep_out_all_but_one_usual_child() {
        let budgets = small_node();
        let rations = budgets.memory.take(24 * MIB, 0).unwrap();
        assert!(
            budgets.lodge(tuning().memory.initial_subprocess_bytes + 1, PATIENCE).await.is_none()
        );

        let _first =
            budgets.lodge(tuning().memory.initial_subprocess_bytes, PATIENCE).await.unwrap();
        assert!(
            timeout(
                9 * PATIENCE,
                budgets.lodge(tuning().memory.initial_subprocess_bytes, PATIENCE)
            )
            .await
            .is_err()
        );
        drop(rations);
        let _second =
            budgets.lodge(tuning().memory.initial_subprocess_bytes, PATIENCE).await.unwrap();
        assert_eq!(budgets.memory.used(), tuning().memory.initial_subprocess_bytes);
    }

    #[tokio::test(start_paused = true)]
    async fn a_child_displaces_borrowers_and_kept_buffers() {
        let budgets = small_node();
        drop(budgets.spare_buffer(16 << 20));
        budgets.weigh_in((16 + 6) * MIB);

        let child = budgets
            .lodge(tuning().memory.initial_subprocess_bytes + 4 * MIB, PATIENCE)
            .await
            .unwrap();
        assert_eq!(budgets.recycler.resident_bytes(), 0);
        assert!(budgets.memory.borrow(15 * MIB, 0).is_none());
        drop(child);
        assert!(budgets.memory.borrow(24 * MIB, 0).is_some());
    }
}
