//! A node's throughput relative to its gang, so that a slow node is assigned fewer shards
//! (journal 039).
//!
//! Reading follows speed by itself, because readers pull batches as they finish. Owning does not:
//! shards are assigned before the first read, and the last owner to finish keeps everyone waiting.
//! So the leader tells each owner [how its pace compares](super::Pace::estimate), and the node
//! reports that to the leaders of its next sub-shuffles.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// How long an estimate is used. A node that owns no shards gets no new one, so this bounds what a
/// wrong estimate costs.
const ESTIMATE_LIFETIME: Duration = Duration::from_mins(2);

/// Throughput for each core, in percent of the gang's median. It is capped at 100, so that chance
/// gives no owner much more than its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelativeThroughput(u8);

impl RelativeThroughput {
    pub const AVERAGE: Self = Self(100);
    /// The lowest that a node is credited with. So is one whose shards had to be moved.
    pub const MIN: Self = Self(1);

    /// This throughput times `factor`, within its limits.
    pub fn times(self, factor: f64) -> Self {
        Self((self.percent() as f64 * factor).round() as u8).bounded()
    }

    pub fn percent(self) -> u64 {
        self.bounded().0.into()
    }

    fn bounded(self) -> Self {
        Self(self.0.clamp(Self::MIN.0, Self::AVERAGE.0))
    }
}

impl Default for RelativeThroughput {
    fn default() -> Self {
        Self::AVERAGE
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

    #[tokio::test(start_paused = true)]
    async fn slowness_is_forgotten() {
        let estimate = ThroughputEstimate::default();
        estimate.set(RelativeThroughput::AVERAGE.times(0.0));
        assert_eq!(estimate.get(), RelativeThroughput::MIN);
        tokio::time::advance(ESTIMATE_LIFETIME).await;
        assert_eq!(estimate.get(), RelativeThroughput::AVERAGE);
    }
}
