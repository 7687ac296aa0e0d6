//! What all the attempts on a node share.

use std::{collections::BTreeSet, io, sync::Arc};

use gridshift_formats::SourceOpener;
use gridshift_runtime::{Budgets, Capacity, NodeId, Peer};
use gridshift_storage::{Cache, CrashMarkers};
use gridshift_timing::{Recorder, Timer};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::TaskTracker;

use crate::{
    Attempt,
    health::{StragglerDetector, ThroughputEstimate},
    wire::link::Links,
};

pub(crate) struct WorkerContext {
    pub me: Peer,
    pub timeouts: Timeouts,
    pub budgets: Arc<Budgets>,
    pub sources: Arc<dyn SourceOpener>,
    pub links: Links,
    pub stragglers: StragglerDetector,
    pub throughput: ThroughputEstimate,
    pub recorder: Recorder,
    pub cache: Cache,
    pub crash_markers: CrashMarkers,
    /// One task for each crash marker of this node that has yet to be removed.
    pub open_markers: TaskTracker,
    /// Signals something that the coordinator should hear at once.
    pub news: Notify,
    refusing: Mutex<BTreeSet<NodeId>>,
}

impl WorkerContext {
    pub fn new(
        sources: Arc<dyn SourceOpener>,
        me: Peer,
        capacity: Capacity,
        timeouts: Timeouts,
        cache: Cache,
        crash_markers: CrashMarkers,
    ) -> Self {
        Self {
            me,
            timeouts,
            budgets: Arc::new(Budgets::new(capacity)),
            sources,
            links: Links::new(timeouts.peer()),
            stragglers: StragglerDetector::new(timeouts.straggler_window()),
            throughput: ThroughputEstimate::default(),
            recorder: Recorder::new(capacity.threads),
            cache,
            crash_markers,
            open_markers: TaskTracker::new(),
            news: Notify::new(),
            refusing: Mutex::default(),
        }
    }

    /// A timer for this node's part in `attempt`, which a timeline shows as `label`.
    pub fn timer(&self, attempt: &Attempt, label: &str) -> Timer {
        self.recorder.timer(attempt.job, label, attempt.traced_for.as_deref())
    }

    /// A port that refuses is better evidence than any silence, so the coordinator is told.
    pub fn note_failure(&self, node: NodeId, error: &io::Error) {
        if error.kind() == io::ErrorKind::ConnectionRefused && self.refusing.lock().insert(node) {
            self.news.notify_one();
        }
    }

    /// The nodes whose ports have refused since the last call.
    pub fn take_refusing(&self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.refusing.lock())
    }
}
