//! Input stores whose bandwidth all nodes and jobs share, behind the engine's own request window.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use gridshift_storage::{BucketTraffic, FetchLimits, StoreWatch, WatchedRequest};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::locations::SOURCE;
use crate::{SharedStore, world::condition::Pid};

/// A wait for a store with this latency is silence. Other waits are for the link, where bytes move.
const SILENT_LATENCY: Duration = Duration::from_secs(2);
/// About how often a slow transfer delivers a piece.
const PIECE_TIME: Duration = Duration::from_secs(10);

/// The state of every [`SharedStore`] of a run.
#[derive(Default)]
pub(crate) struct SharedStores {
    /// For each store, the times at which its link was busy, or is booked to be.
    busy: Mutex<BTreeMap<u64, Vec<Range<Duration>>>>,
    /// Each process's requests to each store.
    traffic: Mutex<BTreeMap<(Pid, u64), Arc<BucketTraffic>>>,
}

impl SharedStores {
    pub fn traffic(&self, pid: Pid, store: SharedStore) -> Arc<BucketTraffic> {
        self.traffic.lock().entry((pid, store.id)).or_default().clone()
    }

    pub fn busy_times(&self) -> BTreeMap<u64, Vec<Range<Duration>>> {
        self.busy.lock().clone()
    }

    /// Gets one chunk. After the store's latency it waits for the link, first come, first served.
    pub async fn get(
        &self,
        now: impl Fn() -> Duration,
        pid: Pid,
        store: SharedStore,
        limits: FetchLimits,
    ) {
        let mut permit = self.traffic(pid, store).admit(limits).await;
        let sent = now();
        let arrival = self.book_link(store, sent + store.latency);
        let request = (store.latency >= SILENT_LATENCY).then(|| WatchedRequest::begin(SOURCE));
        // The bytes of a long transfer arrive bit by bit.
        let transfer = arrival.saturating_sub(sent + store.latency);
        let pieces = (transfer.as_secs() / PIECE_TIME.as_secs()).max(1) as u32;
        for left in (0..pieces).rev() {
            sleep(arrival.saturating_sub(now() + transfer / pieces * left)).await;
            StoreWatch::count_read(1.0 / f64::from(pieces));
        }
        if let Some(request) = request {
            request.end(true);
        }
        permit.reply_began(now().saturating_sub(sent));
    }

    /// Books the link for one chunk that is `ready` at that time, and returns when it has been sent.
    fn book_link(&self, store: SharedStore, ready: Duration) -> Duration {
        let mut busy = self.busy.lock();
        let times = busy.entry(store.id).or_default();
        if times.last().is_none_or(|last| last.end < ready) {
            times.push(ready..ready);
        }
        let last = times.last_mut().expect("one has just been added");
        last.end += store.chunk_time;
        last.end
    }
}
