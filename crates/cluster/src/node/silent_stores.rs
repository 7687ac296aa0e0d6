//! The stores that answer other nodes, and not this one (journal 1800).
//!
//! A node cannot tell by itself whether it is cut off or one object hangs for everybody. So the coordinator
//! tells it what others have just read. The node then keeps asking for that, and names the store in its
//! heartbeats until it has an answer. That holds for all jobs, and outlives the coordinator.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use gridshift_runtime::{Host, Scope};
use gridshift_storage::StoreId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    election::{NODE_PROBE_TIMEOUT, StoreAccess},
    protocol::WatchStore,
};

/// A store that answers within this time is never reported. The node had waited for something else.
const MIN_REPORTED_SILENCE: Duration = Duration::from_secs(2);
/// After this time jobs try the node again, in case only the probed objects hang.
const MAX_REPORTED_SILENCE: Duration = Duration::from_mins(10);

/// The stores that this node is probing, and since when.
#[derive(Clone, Default)]
pub(super) struct SilentStores(Arc<Mutex<BTreeMap<StoreId, Instant>>>);

impl SilentStores {
    /// Probes a store in the background until it answers, unless that is being done already.
    pub fn watch(&self, scope: &Scope, WatchStore { store, probes }: WatchStore) {
        match self.0.lock().entry(store) {
            Entry::Vacant(entry) => entry.insert(Instant::now()),
            Entry::Occupied(_) => return,
        };
        let (stores, task_scope) = (self.clone(), scope.clone());
        scope.spawn(async move {
            timeout(MAX_REPORTED_SILENCE, until_answered(task_scope.host(), &probes)).await.ok();
            stores.0.lock().remove(&store);
        });
    }

    /// The stores to name in a heartbeat.
    pub fn report(&self) -> BTreeSet<StoreId> {
        let stores = self.0.lock();
        let silent = stores.iter().filter(|(_, since)| since.elapsed() >= MIN_REPORTED_SILENCE);
        silent.map(|(&store, _)| store).collect()
    }
}

/// Returns once all `probes` have had a prompt answer. No probe is given up for a new one, since on a
/// file system each would leave a thread that hangs.
async fn until_answered(host: &dyn Host, probes: &[StoreAccess]) {
    loop {
        let began = Instant::now();
        let answers = join_all(probes.iter().map(|probe| probe.is_answered(host))).await;
        if !answers.contains(&false) && began.elapsed() < NODE_PROBE_TIMEOUT {
            return;
        }
        sleep(NODE_PROBE_TIMEOUT.saturating_sub(began.elapsed())).await;
    }
}
