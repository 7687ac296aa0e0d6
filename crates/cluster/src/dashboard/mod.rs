//! The status page and the Prometheus metrics, served on the node's own port and over HTTPS (journal 015).
//!
//! ```text
//!                        once a second                      GET /            anyone
//!   coordinator ───────► history ─────────────────────────► GET /metrics     anyone: totals; a view key: shares
//!        │                   └────────────────────────────► GET /status      a view key
//!        └─ thumbnails ─► DEST ─► one at a time, cached ──► GET /maps/JOB/N  that job's view key
//! ```
//!
//! **Invariant.** A visitor can change nothing, sees no more than `gridshift status` would show the
//! key's owner, and costs the node a bounded amount. Without TLS another machine gets only the
//! totals, so no browser sends its key in the clear.
//! The simulation runs without this module.

mod history;
mod http;
mod metrics;
pub(crate) mod thumbnails;
mod view;

use std::{convert::Infallible, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_runtime::{Rpc, Stream};
use gridshift_storage::Location;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) use self::http::FetchPageData;
use self::{
    history::ClusterHistory,
    thumbnails::{ThumbnailCache, ThumbnailIndex},
};
use crate::{
    CallToken, Caller, Error, Node, Service,
    auth::ViewKeys,
    protocol::{ClientRequest, ClientResponse},
};

/// How often the status page and the metrics sample the coordinator (journal 015).
const DASHBOARD_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Wraps a [`Node`], and adds the status page and the metrics to what it serves.
pub(crate) struct Dashboard {
    node: Arc<Node>,
    keys: ViewKeys,
    /// `None` unless this node is the coordinator.
    history: Mutex<Option<Arc<ClusterHistory>>>,
    thumbnail_index: Arc<ThumbnailIndex>,
    thumbnails: Arc<ThumbnailCache>,
}

impl Dashboard {
    pub(crate) async fn new(node: Arc<Node>, cluster: &Location) -> Result<Self, Error> {
        let keys = ViewKeys::of(cluster).await?;
        let thumbnail_index = Arc::new(ThumbnailIndex::default());
        let index = thumbnail_index.clone();
        node.observe_job_ends(Arc::new(move |output| index.add_ended(output)));
        let (history, thumbnails) = Default::default();
        Ok(Self { node, keys, history, thumbnail_index, thumbnails })
    }

    /// The history, if this node is the coordinator. A visitor who comes between the election and the
    /// next periodic snapshot causes the first one.
    fn history(&self) -> Option<Arc<ClusterHistory>> {
        let coordinator = self.node.coordinator()?;
        let first =
            || Arc::new(ClusterHistory::after(None, Instant::now(), coordinator.snapshot()));
        Some(self.history.lock().get_or_insert_with(first).clone())
    }

    /// Takes the snapshots that all visitors share, so that visitors never hold up the scheduler.
    pub(crate) async fn sample_periodically(&self) -> Infallible {
        loop {
            let last = self.history.lock().clone();
            let snapshot = self.node.coordinator().map(|coordinator| coordinator.snapshot());
            let next = snapshot
                .map(|snapshot| ClusterHistory::after(last.as_deref(), Instant::now(), snapshot));
            *self.history.lock() = next.map(Arc::new);
            sleep(DASHBOARD_SAMPLE_INTERVAL).await;
        }
    }
}

#[async_trait]
impl Service for Dashboard {
    /// Passes calls on to the node, and adds the caller's link to the page to the cluster's status.
    async fn handle_call(&self, caller: Caller, token: CallToken, request: Bytes) -> Bytes {
        if caller == Caller::Operator
            && let Some(wanted) = FetchPageData::decode_request(&request)
        {
            return FetchPageData::encode_response(&Box::pin(self.data(wanted)).await);
        }
        // Comparing the bytes saves parsing a large request twice.
        let is_status =
            ClientRequest::Status.encode().is_ok_and(|status| request.starts_with(&status));
        let Some(coordinator) = self.node.coordinator().filter(|_| is_status) else {
            return self.node.handle_call(caller, token, request).await;
        };
        let mut response = coordinator.handle(caller.clone(), token, ClientRequest::Status).await;
        if let Some(ClientResponse::Cluster(status)) = &mut response {
            let plain = || format!("http://{}", self.node.address());
            let site = status.https.as_ref().map_or_else(plain, |https| https.url.clone());
            // A browser does not send a URL's fragment to the server.
            let link = |key| format!("{site}/#{key}");
            status.page = self.keys.key_for(&caller).await.map(link);
        }
        ClientRequest::encode_response(&response)
    }

    async fn serve_frames(&self, link: Box<dyn Stream>) {
        self.node.serve_frames(link).await;
    }

    async fn serve_http(&self, link: Box<dyn Stream>, is_local: bool) {
        self.serve_plain(link, is_local).await;
    }
}
