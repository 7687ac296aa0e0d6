//! Submissions, and the status of jobs, nodes and the cluster. Field names appear in `--json`.

use gridshift_failure::Failure;
use gridshift_plan::LogicalPlan;
use gridshift_reuse::{Declaration, ResultDescription};
use gridshift_runtime::{NodeId, identifier};
use gridshift_storage::{Location, WriteMode};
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
    /// The array store to read.
    pub source: Location,
    /// The location of the result.
    pub dest: Location,
    /// What to compute.
    pub request: LogicalPlan,
    /// What the job does with a result that DEST already holds.
    pub mode: WriteMode,
    /// Whether an update may drop values that the result holds.
    pub allows_loss: bool,
    /// The user who owns the job. Only the operator may set this; a token names its own user.
    pub user: Option<String>,
    /// For benchmarks: checksum the result's files and throw them away. DEST is not touched.
    pub sink: bool,
    /// Whether readers may filter values by quantile bounds. The result is the same either way.
    #[serde(rename = "cutoffs")]
    pub allows_feedback: bool,
    /// Whether the job may share sub-shuffles with other jobs. The result is the same either way.
    pub reuse: bool,
    /// Whether nodes keep the job's timeline, for a client to fetch.
    pub trace: bool,
    /// Whether the job only precomputes the declared statistics of what it reads, after all other jobs.
    /// It must also be a `sink`.
    pub fill: bool,
}

/// A declared variable, and the statistics that the cluster has of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Precomputed {
    /// What the operator has declared.
    pub declaration: Declaration,
    /// The space that the statistics take now.
    pub used_bytes: u64,
    /// What each sub-shuffle's statistics hold. The source may have changed since they were computed.
    pub statistics: Vec<ResultDescription>,
}

/// The state of a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum JobState {
    /// The job is recorded, and none of its sub-shuffles has started.
    #[default]
    Queued,
    /// Some of the job's sub-shuffles have started.
    Running,
    /// Every sub-shuffle has a manifest, and is published.
    Committed,
    /// The job ended with an error. What it committed stays.
    Failed,
    /// The job was cancelled. What it committed stays.
    Cancelled,
}

impl JobState {
    /// Whether the job will never change again.
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

/// A job's state, progress and costs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobStatus {
    /// The job's id.
    pub id: JobId,
    /// The user who owns the job.
    pub user: String,
    /// The location that the job reads.
    pub source: String,
    /// The location that the job writes.
    pub dest: String,
    /// Whether the job is a benchmark that discards its result, and writes nothing to `dest`.
    pub sink: bool,
    /// Whether the job is queued, is running or has ended.
    pub state: JobState,
    /// A queued job's place in the queue. The next job to start has 1.
    pub queue_place: Option<u32>,
    /// The seconds from the job's submission until now, or until its end.
    pub wall_s: f64,
    /// How many sub-shuffles the job's plan has.
    pub sub_shuffles: u64,
    /// How many sub-shuffles have a manifest, including reused ones.
    pub sub_shuffles_committed: u64,
    /// How many committed sub-shuffles another job had computed.
    pub sub_shuffles_reused: u64,
    /// How many sub-shuffles were derived from precomputed statistics, under the present coordinator.
    pub sub_shuffles_from_statistics: u64,
    /// How many sub-shuffles precomputed statistics as they read, under the present coordinator.
    pub sub_shuffles_precomputed: u64,
    /// How many input chunks were read, including repeated reads.
    pub input_chunks: u64,
    /// The decoded size of all input chunks that were read.
    pub bytes_read: u64,
    /// How many of the input chunks came from the nodes' local caches, and not from the store.
    pub local_cache_hits: u64,
    /// The size of the chunks that came from local caches, as stored.
    pub local_cache_hit_bytes: u64,
    /// The size of all frames from readers to owners and of their feedback, even where the two are one node.
    pub bytes_sent: u64,
    /// The part of `bytes_sent` that went back from owners to readers: the bounds of quantiles.
    pub feedback_bytes: u64,
    /// The bytes written to scratch disks.
    pub bytes_spilled: u64,
    /// The bytes written to DEST.
    pub bytes_written: u64,
    /// How many input elements the committed sub-shuffles cover.
    pub elements: u64,
    /// How many input elements of the committed sub-shuffles are not missing values.
    pub valid_elements: u64,
    /// The decoded size of all input in the job's plan.
    pub bytes_planned: u64,
    /// How much of the planned input has reached its owners.
    pub bytes_done: u64,
    /// Where the job's wall time went, since the present coordinator took it on.
    pub time_s: Breakdown,
    /// What took most of the job's time, and what would help.
    pub limit: Option<Limit>,
    /// What the job waits for, in words that follow "waiting for".
    pub waiting_for: Option<String>,
    /// What the user should check in the result, such as periods with few valid values.
    pub warnings: Vec<String>,
    /// Why the job ended early, what is committed, and what to do.
    pub failure: Option<Failure>,
    /// The message of `failure`, as the command line prints it. Records of older formats have only this.
    pub error: Option<String>,
    /// The result's groups, in the `groups` layout.
    pub groups: Vec<String>,
    /// One letter for each sub-shuffle, or for an even sample of 200: `.` waiting, `r` reading, `f`
    /// finishing, `c` committed.
    pub strip: String,
}

/// One live node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's id.
    pub id: NodeId,
    /// The host name of the node's machine.
    pub host: String,
    /// The id of the node's process on that machine.
    pub pid: u32,
    /// The node's `HOST:PORT`.
    pub address: String,
    /// How many cores the node may keep busy.
    pub threads: usize,
    /// The node's memory budget.
    pub memory_bytes: u64,
    /// The memory that is reserved now.
    pub memory_used_bytes: u64,
    /// The node's scratch budget.
    pub scratch_bytes: u64,
    /// The scratch space that is reserved now.
    pub scratch_used_bytes: u64,
    /// The size of the node's local cache. 0 if it has none.
    pub local_cache_bytes: u64,
    /// The space that cached chunks take now.
    pub local_cache_used_bytes: u64,
    /// Whether the node takes no new work, and will leave once it has none.
    pub is_draining: bool,
    /// Where the node serves the HTTPS API, if it does.
    pub https: Option<crate::HttpsEndpoint>,
}

/// The cluster, as its coordinator sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// CLUSTER, as the coordinator was given it.
    pub cluster: String,
    /// The node that is the coordinator.
    pub coordinator: NodeId,
    /// The live nodes.
    pub nodes: Vec<NodeStatus>,
    /// The open jobs in queue order, and then those that ended last.
    pub jobs: Vec<JobStatus>,
    /// The latest faults, oldest first.
    pub faults: Vec<String>,
    /// The address of the status page.
    pub page: Option<String>,
    /// Where one of the nodes serves the HTTPS API, if any does.
    pub https: Option<crate::HttpsEndpoint>,
}
