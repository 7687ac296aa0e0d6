//! How long a reader has had frames on their way to each owner (journal 1960).
//!
//! While a frame waits in the queue of a slow link, neither end is busy, and its owner does not know of it.
//! Only the reader can time that. All of its links share its own end, so it compares them with each other.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridshift_runtime::NodeId;
use parking_lot::Mutex;

use super::{BusyClock, lower_median};

/// A clock for each other node that owns shards, which runs while a frame for it is unacknowledged.
#[derive(Default)]
pub(crate) struct LinkClocks(Mutex<Links>);

#[derive(Default)]
struct Links {
    clocks: BTreeMap<NodeId, Arc<BusyClock>>,
    /// The time of the median link under earlier routing tables.
    earlier: Duration,
}

/// How a reader's links compare. With fewer than two there is nothing to compare.
#[derive(Debug, PartialEq)]
pub(crate) struct LinkTimes {
    /// The time of the median link, in the whole attempt.
    pub usual: Duration,
    /// The owner whose link has had the longest time under the present routing table, and by how much
    /// that exceeds the median.
    pub slowest: Option<(NodeId, Duration)>,
}

impl LinkClocks {
    /// Starts afresh, with the `owners` of a new routing table.
    pub fn follow(&self, owners: impl Iterator<Item = NodeId>) {
        let clocks = owners.map(|owner| (owner, Arc::default())).collect();
        let earlier = self.compare().usual;
        *self.0.lock() = Links { clocks, earlier };
    }

    pub fn to(&self, owner: NodeId) -> Option<Arc<BusyClock>> {
        self.0.lock().clocks.get(&owner).cloned()
    }

    pub fn compare(&self) -> LinkTimes {
        let Links { clocks, earlier } = &*self.0.lock();
        let times: Vec<_> = clocks.iter().map(|(&owner, clock)| (clock.elapsed(), owner)).collect();
        let Some(&(longest, owner)) = times.iter().max().filter(|_| times.len() > 1) else {
            return LinkTimes { usual: *earlier, slowest: None };
        };
        let median = lower_median(times.iter().map(|&(time, _)| time));
        LinkTimes {
            usual: *earlier + median,
            slowest: Some((owner, longest.saturating_sub(median))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::health::Work;

    #[tokio::test(start_paused = true)]
    async fn the_slowest_link_is_compared_with_the_median_of_the_present_owners() {
        let (clocks, seconds) = (LinkClocks::default(), Duration::from_secs);
        clocks.follow([1, 2, 3].map(NodeId).into_iter());
        let frames = [(1, 2), (2, 3), (3, 9), (3, 10)].map(|(owner, took_s)| {
            let clock = clocks.to(NodeId(owner)).unwrap();
            async move {
                let _running = clock.begin(Work::Task);
                sleep(seconds(took_s)).await;
            }
        });
        futures::future::join_all(frames).await;
        let times = |usual_s, owner, excess_s| LinkTimes {
            usual: seconds(usual_s),
            slowest: Some((NodeId(owner), seconds(excess_s))),
        };
        assert_eq!(clocks.compare(), times(3, 3, 7));
        clocks.follow([1, 2].map(NodeId).into_iter());
        assert_eq!(clocks.compare(), times(3, 2, 0));
        clocks.follow([NodeId(2)].into_iter());
        assert_eq!(clocks.compare().slowest, None);
    }
}
