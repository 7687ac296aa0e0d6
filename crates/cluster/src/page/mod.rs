//! The status page and the metrics, on the node's one port.
//!
//! ```text
//!                        once a second                      GET /            anyone
//!   coordinator ───────► snapshot, history ───────────────► GET /metrics     anyone: totals only
//!        │                        └───────────────────────► GET /status      a view key
//!        └─ maps ──► DEST ──► one at a time, cached ──────► GET /maps/JOB/N  that job's view key
//! ```
//!
//! The invariants: a visitor can change nothing, sees no more than `gridshift status` would show
//! the key's owner, and costs the node a bounded amount. The simulation runs without all this.

mod history;
mod http;
mod maps;
mod metrics;
mod view;

use std::{convert::Infallible, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_runtime::{Rpc, Stream};
use gridshift_storage::Location;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::{history::Snapshot, maps::Maps};
use crate::{
    Caller, Error, Node, Service,
    access::ViewKeys,
    protocol::{Reply, Wish},
};

const SNAPSHOT_EVERY: Duration = Duration::from_secs(1);

/// A node, with a page in front of it.
pub(crate) struct Page {
    node: Arc<Node>,
    keys: ViewKeys,
    /// Only while this node coordinates.
    snapshot: Mutex<Option<Arc<Snapshot>>>,
    maps: Arc<Maps>,
}

impl Page {
    pub(crate) async fn new(node: Arc<Node>, cluster: &Location) -> Result<Self, Error> {
        let keys = ViewKeys::of(cluster).await?;
        Ok(Self { node, keys, snapshot: Mutex::default(), maps: Arc::default() })
    }

    /// Takes the snapshots that all visitors share, so that they never hold up the scheduler.
    pub(crate) async fn observe(&self) -> Infallible {
        loop {
            let last = self.snapshot.lock().clone();
            let status = self.node.coordinator().map(|coordinator| coordinator.status());
            *self.snapshot.lock() = status
                .map(|status| Arc::new(Snapshot::after(last.as_deref(), Instant::now(), status)));
            sleep(SNAPSHOT_EVERY).await;
        }
    }
}

#[async_trait]
impl Service for Page {
    /// Adds the caller's address of the page to the cluster's status.
    async fn answer(&self, caller: Caller, request: Bytes) -> Bytes {
        let wish = Wish::decode_request(&request);
        let (Some(coordinator), Some(Wish::Status)) = (self.node.coordinator(), wish) else {
            return self.node.answer(caller, request).await;
        };
        let mut reply = coordinator.grant(caller.clone(), Wish::Status).await;
        if let Some(Reply::Cluster(status)) = &mut reply {
            // A browser keeps a fragment to itself, and carries it over a redirect.
            let page = |key| format!("http://{}/#{key}", self.node.address());
            status.page = self.keys.key_for(&caller).await.map(page);
        }
        Wish::encode_response(&reply)
    }

    async fn serve_frames(&self, link: Box<dyn Stream>) {
        self.node.serve_frames(link).await;
    }

    async fn serve_page(&self, link: Box<dyn Stream>) {
        http::serve(self, link).await;
    }
}
