//! A node's throughput relative to its gang, so that a slow node is assigned fewer shards
//! (journal 039).
//!
//! Reading follows speed by itself, because readers pull batches as they finish. Owning does not:
//! shards are assigned before the first read, and the last owner to finish keeps everyone waiting.
//! But a node that owns too much has little time left to read. So the work of both kinds that it got
//! through measures its throughput, whether its cores, its network or a neighbour limit it.
//!
//! ```text
//!   owned  ████████    █████     ████      a slow node's share, in three sub-shuffles
//!   read   ██          ███       ████
//! ```

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The lowest throughput that a node is credited with, in percent of its gang's mean. At 100,
/// shards are assigned by cores alone.
const MIN_THROUGHPUT_PERCENT: u8 = 33;
/// How long a node's throughput estimate is used.
const ESTIMATE_LIFETIME: Duration = Duration::from_mins(10);

/// Throughput for each core, in percent of the gang's mean. It is capped at 100, so that chance
/// gives no owner much more than its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelativeThroughput(u8);

impl RelativeThroughput {
    pub const AVERAGE: Self = Self(100);

    /// The throughput of a member with these shares of its gang's `cores`, of the `owned` elements
    /// and of the bytes `read`. Owning and reading are about equally much work.
    pub fn of(cores: f64, owned: f64, read: f64) -> Self {
        Self((100.0 * f64::midpoint(owned, read) / cores).round() as u8).bounded()
    }

    pub fn percent(self) -> u64 {
        self.bounded().0.into()
    }

    fn bounded(self) -> Self {
        Self(self.0.clamp(MIN_THROUGHPUT_PERCENT, Self::AVERAGE.0))
    }
}

/// This node's throughput as a leader last estimated it, and when.
#[derive(Default)]
pub(crate) struct ThroughputEstimate(Mutex<Option<(Instant, RelativeThroughput)>>);

impl ThroughputEstimate {
    pub fn set(&self, speed: RelativeThroughput) {
        *self.0.lock() = Some((Instant::now(), speed));
    }

    /// The last estimate, or the average if that is old: the node may have recovered since.
    pub fn get(&self) -> RelativeThroughput {
        let recent = self.0.lock().filter(|(since, _)| since.elapsed() < ESTIMATE_LIFETIME);
        recent.map_or(RelativeThroughput::AVERAGE, |(_, speed)| speed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_of_a_slow_node_settles_at_its_speed() {
        let (truth, mut share) = (0.4, 1.0);
        let percents = [(); 3].map(|()| {
            let speed = RelativeThroughput::of(1.0, share, f64::max(0.0, 2.0 * truth - share));
            share = speed.percent() as f64 / 100.0;
            speed.percent()
        });
        assert_eq!(percents, [50, 40, 40]);
    }

    #[tokio::test(start_paused = true)]
    async fn slowness_is_forgotten() {
        let estimate = ThroughputEstimate::default();
        estimate.set(RelativeThroughput::of(1.0, 0.0, 0.0));
        assert_eq!(estimate.get(), RelativeThroughput(33));
        tokio::time::advance(ESTIMATE_LIFETIME).await;
        assert_eq!(estimate.get(), RelativeThroughput::AVERAGE);
    }
}
