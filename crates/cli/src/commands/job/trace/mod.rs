//! `run --trace FILE`: fetches a job's events from every node while it runs.
//!
//! ```text
//!   node ─ bounded buffer ◄─┐ one task for each node,
//!   node ─ bounded buffer ◄─┼─ five times a second ──► this machine's clock ──► FILE
//!   node ─ bounded buffer ◄─┘
//! ```
//!
//! Events pass through no store and no coordinator, and are written as they come. A node that does
//! not answer holds up only its own task, and never the job.

mod chrome;
mod clock;

use std::{collections::BTreeSet, path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use gridshift_cluster::{Client, JobId, NodeId, NodeStatus};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

pub use self::chrome::TraceFile;
use self::clock::ClockOffset;
use crate::output::{UsageError, print_stderr};

/// How often `--trace` fetches each node's events.
const TRACE_FETCH_INTERVAL: Duration = Duration::from_millis(200);
/// How often `--trace` looks for new nodes.
const TRACE_LIST_INTERVAL: Duration = Duration::from_secs(1);
/// How long `--trace` waits for the nodes' last events after the job has ended.
const TRACE_DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Creates the file, so that a path that cannot be written is refused before the job starts.
pub fn create(path: &Path) -> Result<TraceFile, UsageError> {
    TraceFile::create(path)
        .map_err(|error| UsageError(format!("cannot write {}: {error}", path.display())))
}

/// Writes the timeline of `job` to `file`, if there is one, until `following` ends.
pub async fn record<T>(
    file: Option<TraceFile>,
    client: &Client,
    job: JobId,
    following: impl Future<Output = T>,
) -> T {
    let Some(file) = file else { return following.await };
    let collector = TraceCollector {
        client,
        job,
        file: Mutex::new(file),
        started: Instant::now(),
        live: watch::Sender::default(),
        job_ended: CancellationToken::new(),
    };
    let following = async {
        let _ended = collector.job_ended.drop_guard_ref();
        following.await
    };
    let (ending, ()) = tokio::join!(following, collector.follow_nodes());
    for warning in collector.file.into_inner().finish(job) {
        print_stderr(format_args!("warning: {warning}"));
    }
    ending
}

struct TraceCollector<'a> {
    client: &'a Client,
    job: JobId,
    file: Mutex<TraceFile>,
    /// Time 0 in the file.
    started: Instant,
    /// The nodes that the coordinator listed last.
    live: watch::Sender<Arc<[NodeStatus]>>,
    job_ended: CancellationToken,
}

/// How far one node's events have been fetched.
#[derive(Default)]
struct TraceCursor {
    next_event: u64,
    offset: ClockOffset,
    /// Whether the node had no more events for the job when it last answered.
    is_complete: bool,
}

impl TraceCollector<'_> {
    /// Follows every node that is live at any time during the job.
    async fn follow_nodes(&self) {
        let (mut followed, mut followers) = (BTreeSet::new(), FuturesUnordered::new());
        let (mut live, mut is_listing) = (self.live.subscribe(), true);
        let mut listing = std::pin::pin!(self.list_nodes());
        while is_listing || !followers.is_empty() {
            tokio::select! {
                () = &mut listing, if is_listing => is_listing = false,
                _ = live.changed() => {}
                Some(()) = followers.next() => {}
            }
            let nodes = live.borrow_and_update().clone();
            let new = nodes.iter().filter(|node| followed.insert(node.id));
            followers.extend(new.map(|node| self.follow_node(node.clone())));
        }
    }

    /// Keeps the list of nodes up to date, until just after the job's end.
    async fn list_nodes(&self) {
        let list = async || {
            if let Ok(status) = self.client.status().await {
                self.live.send_replace(status.nodes.into());
            }
        };
        while self.job_ended.run_until_cancelled(list()).await.is_some() {
            self.job_ended.run_until_cancelled(sleep(TRACE_LIST_INTERVAL)).await;
        }
        timeout(TRACE_DRAIN_TIMEOUT, list()).await.ok();
    }

    fn is_live(&self, id: NodeId) -> bool {
        self.live.borrow().iter().any(|node| node.id == id)
    }

    async fn follow_node(&self, node: NodeStatus) {
        let mut cursor = TraceCursor::default();
        let polling = async {
            loop {
                if self.is_live(node.id) {
                    self.fetch(&node, &mut cursor).await;
                }
                sleep(TRACE_FETCH_INTERVAL).await;
            }
        };
        self.job_ended.run_until_cancelled(polling).await;

        // Nodes learn of the job's end just after its client does, and only then close their last
        // spans.
        cursor.is_complete &= !self.is_live(node.id);
        let draining = async {
            while self.is_live(node.id) && self.fetch(&node, &mut cursor).await {
                if cursor.is_complete {
                    return;
                }
                sleep(TRACE_FETCH_INTERVAL / 10).await;
            }
        };
        timeout(TRACE_DRAIN_TIMEOUT, draining).await.ok();
        if !cursor.is_complete {
            self.file.lock().note_lost_node(&node);
        }
    }

    /// Writes all events that `node` has ready. False if it does not answer.
    async fn fetch(&self, node: &NodeStatus, cursor: &mut TraceCursor) -> bool {
        let now_us = || self.started.elapsed().as_micros() as i64;
        loop {
            let asked_us = now_us();
            let Some(page) = self.client.trace(node, self.job, cursor.next_event).await else {
                return false;
            };
            let offset_us = cursor.offset.update(asked_us, page.now_us, now_us());
            let dropped = page.first.abs_diff(cursor.next_event);
            self.file.lock().add(node, dropped, &page.events, offset_us);
            cursor.next_event = page.first + page.events.len() as u64;
            cursor.is_complete = !page.has_more && !page.is_running;
            if !page.has_more {
                return true;
            }
            // A node that makes events as fast as they are fetched must not starve the others.
            tokio::task::yield_now().await;
        }
    }
}
