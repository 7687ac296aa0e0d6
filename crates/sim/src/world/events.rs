//! The typed events of a run, and patterns that select them.

use std::{fmt, time::Duration};

use gridshift_cluster::JobState;
use gridshift_events::Event;

use crate::{FaultKind, FaultPhase};

/// Something that happened in a run: in the engine, in the simulated world, or to a user.
#[derive(Clone, Debug, PartialEq)]
pub enum SimEvent {
    /// A node logged this event.
    Engine(Event),
    /// A node's process started.
    NodeStarted {
        /// The process's id.
        pid: u32,
        /// The address that the node listens on.
        address: String,
    },
    /// A fault began.
    FaultInjected {
        /// What the fault does.
        kind: FaultKind,
        /// The phase that triggered the fault.
        phase: FaultPhase,
        /// The processes that the fault affects.
        pids: Vec<u32>,
    },
    /// A node created a file on its scratch disk.
    SpillFileCreated,
    /// A Zarr source's metadata or labels were overwritten.
    MetadataChanged,
    /// A chunk was replaced between the read of its table and that of its blocks.
    ReplacedAfterTable,
    /// A link corrupted the bytes that it carried.
    BitFlipped,
    /// A request to the store took effect, and its caller was told that it failed.
    ReplyLost {
        /// The key of the request.
        key: String,
    },
    /// Reading a poison chunk killed a node.
    PoisonChunkRead,
    /// A sub-shuffle was committed.
    ManifestWritten {
        /// The manifest's key in DEST.
        key: String,
    },
    /// A user deleted everything in DEST.
    DestWiped {
        /// The name of that DEST.
        dest: String,
    },
    /// A user asked to cancel a job.
    CancelRequested,
    /// The coordinator refused a user's submission.
    JobRefused {
        /// The error that the user was shown.
        error: String,
    },
    /// A user saw the number of committed sub-shuffles fall.
    ProgressRegressed,
    /// A user was told the final state of a job.
    UserTold(JobState),
    /// A user was told that a job has committed.
    UserWaited {
        /// The index of the job's workload.
        workload: usize,
        /// When the user submitted the job.
        since: Duration,
    },
    /// With its final state, a user was told how many bytes a job sent between nodes.
    UserToldBytesSent(u64),
}

/// A named predicate on events. [`pattern!`](crate::pattern) makes one from a Rust pattern.
pub struct EventPattern {
    name: String,
    predicate: Box<dyn Fn(&SimEvent) -> bool + Send + Sync>,
}

impl EventPattern {
    /// A pattern that selects the events for which `predicate` is true, and is shown as `name`.
    pub fn new(
        name: impl Into<String>,
        predicate: impl Fn(&SimEvent) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self { name: name.into(), predicate: Box::new(predicate) }
    }

    /// Whether this pattern selects `event`.
    pub fn matches(&self, event: &SimEvent) -> bool {
        (self.predicate)(event)
    }
}

impl fmt::Display for EventPattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// Makes an [`EventPattern`] from a pattern on [`SimEvent`] and an optional guard, as `matches!` does.
///
/// ```
/// use gridshift_events::Event::CoordinatorElected;
/// use gridshift_sim::{SimEvent::Engine, pattern};
///
/// let failover = pattern!(Engine(CoordinatorElected { term }) if *term > 1);
/// assert!(failover.matches(&Engine(CoordinatorElected { term: 2 })));
/// assert!(!failover.matches(&Engine(CoordinatorElected { term: 1 })));
/// ```
#[macro_export]
macro_rules! pattern {
    ($($pattern:tt)+) => {
        $crate::EventPattern::new(stringify!($($pattern)+), move |event| matches!(event, $($pattern)+))
    };
}
