//! What clients ask for, and what they are shown.

use gridshift_plan::LogicalPlan;
use gridshift_runtime::{NodeId, identifier};
use gridshift_storage::Location;
use gridshift_timing::Breakdown;
use serde::{Deserialize, Serialize};

use crate::Limit;

identifier! {
    /// One run of one request. Running the request again makes a new job, which resumes.
    #[derive(Default)]
    JobId
}

/// A job, as a client asks for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::struct_excessive_bools, reason = "they are flags")]
pub struct Submission {
    /// What to read.
    pub source: Location,
    /// Where to write.
    pub dest: Location,
    /// What to compute.
    pub request: LogicalPlan,
    /// Whose share it counts against. Only an operator may say; a token says for itself.
    pub user: Option<String>,
    /// For benchmarks: checksum the result's files and throw them away. DEST is not touched.
    pub sink: bool,
    /// Whether readers may sieve by cut-offs. The answer is the same either way.
    pub cutoffs: bool,
    /// Whether it may share sub-shuffles with other jobs. The answer is the same either way.
    pub reuse: bool,
    /// Whether nodes keep its timeline, for its user to fetch with [`crate::Client::trace`].
    #[serde(default)]
    pub trace: bool,
}

/// Where a job stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    /// Recorded, with nothing admitted yet.
    #[default]
    Queued,
    /// Under way.
    Running,
    /// Every sub-shuffle has a manifest, and is published.
    Committed,
    /// Ended early. What it committed stands.
    Failed,
    /// Ended on request. What it committed stands.
    Cancelled,
}

impl JobState {
    /// Whether the job will never change again.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

/// All that there is to say about a job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobStatus {
    /// Its name.
    pub id: JobId,
    /// Whose it is.
    pub user: String,
    /// What it reads.
    pub source: String,
    /// Where it writes.
    pub dest: String,
    /// Whether it is a benchmark that throws its result away, and writes nothing to `dest`.
    #[serde(default)]
    pub sink: bool,
    /// Where it stands.
    pub state: JobState,
    /// While queued: 1 if it is next.
    pub queue_place: Option<u32>,
    /// Since it was submitted, until it ended.
    pub wall_s: f64,
    /// In its plan.
    pub sub_shuffles: u64,
    /// Those with a manifest, reused ones included.
    pub sub_shuffles_committed: u64,
    /// Those that it did not have to compute.
    pub sub_shuffles_reused: u64,
    /// Reads of an input chunk, repeated ones included.
    pub input_chunks: u64,
    /// The decoded size of those reads.
    pub bytes_read: u64,
    /// Frames from readers to owners, whether or not the two shared a node.
    pub bytes_sent: u64,
    /// Written to scratch.
    pub bytes_spilled: u64,
    /// Written to DEST.
    pub bytes_written: u64,
    /// Input elements in what is committed.
    pub elements: u64,
    /// Those of them that are not missing.
    pub valid_elements: u64,
    /// The decoded input in its plan.
    pub bytes_planned: u64,
    /// How much of that has reached its owners.
    pub bytes_done: u64,
    /// Where its wall time went, since the present coordinator took it on.
    #[serde(default)]
    pub time_s: Breakdown,
    /// What took most of that time, and what would help.
    pub limit: Option<Limit>,
    /// What holds it back.
    pub waiting_for: Option<String>,
    /// What its user should look into.
    pub warnings: Vec<String>,
    /// Why it ended early, what is committed, and what to do.
    pub error: Option<String>,
    /// The result's groups, in the `groups` layout.
    pub groups: Vec<String>,
    /// Its sub-shuffles in order, or an even sample of 200: `.` waiting, `r` reading,
    /// `f` finishing, `c` committed.
    pub strip: String,
}

/// One live node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its name.
    pub id: NodeId,
    /// Its machine.
    pub host: String,
    /// Its process there.
    pub pid: u32,
    /// Its port.
    pub address: String,
    /// The cores that it may keep busy.
    pub threads: usize,
    /// Its budget.
    pub memory_bytes: u64,
    /// Reserved now.
    pub memory_used_bytes: u64,
    /// Its budget.
    pub scratch_bytes: u64,
    /// Reserved now.
    pub scratch_used_bytes: u64,
}

/// The cluster, as its coordinator sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Who is speaking.
    pub coordinator: NodeId,
    /// The live nodes.
    pub nodes: Vec<NodeStatus>,
    /// Those under way in order of priority, then the last that ended.
    pub jobs: Vec<JobStatus>,
    /// The last things that went wrong, oldest first.
    pub faults: Vec<String>,
    /// The address of the status page.
    pub page: Option<String>,
}
