//! How fast a node is beside the others, so that it is dealt no more shards than it can carry.
//!
//! Reading follows speed by itself, because readers ask for batches as they finish. Owning does not:
//! shards are dealt before the first read, and the last owner to finish keeps everyone waiting. But
//! a node that is dealt too much has little time left to read. So the work that it got through, of
//! both kinds, tells its speed, whether it is held back by its cores, its network or a neighbour.
//!
//! ```text
//!   owned  ████████    █████     ████      a slow node's share, in three sub-shuffles
//!   read   ██          ███       ████
//! ```

use gridshift_tuning::tuning;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// For each core, in percent of the gang's mean. None counts as faster than that, so that chance
/// gives no owner much more than its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelativeThroughput(u8);

impl RelativeThroughput {
    pub const USUAL: Self = Self(100);
    const LEAST: Self = Self(33);

    /// Of a member that has so large a share of its gang's cores, shards and reading.
    /// Owning and reading are about as much work as each other.
    pub fn of(cores: f64, owned: f64, read: f64) -> Self {
        Self((100.0 * f64::midpoint(owned, read) / cores).round() as u8).bounded()
    }

    pub fn percent(self) -> u64 {
        self.bounded().0.into()
    }

    fn bounded(self) -> Self {
        Self(self.0.clamp(Self::LEAST.0, Self::USUAL.0))
    }
}

/// What a leader last found this node's speed to be.
#[derive(Default)]
pub(crate) struct ThroughputEstimate(Mutex<Option<(Instant, RelativeThroughput)>>);

impl ThroughputEstimate {
    pub fn learn(&self, speed: RelativeThroughput) {
        *self.0.lock() = Some((Instant::now(), speed));
    }

    pub fn speed(&self) -> RelativeThroughput {
        let recent =
            self.0.lock().filter(|(since, _)| since.elapsed() < tuning().gang.estimate_lifetime);
        recent.map_or(RelativeThroughput::USUAL, |(_, speed)| speed)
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
        let throughput = ThroughputEstimate::default();
        throughput.learn(RelativeThroughput::of(1.0, 0.0, 0.0));
        assert_eq!(throughput.speed(), RelativeThroughput::LEAST);
        tokio::time::advance(tuning().gang.estimate_lifetime).await;
        assert_eq!(throughput.speed(), RelativeThroughput::USUAL);
    }
}
