//! The job records in CLUSTER, which hold all that a new coordinator needs to carry on.

use std::time::Duration;

use gridshift_failure::FailureKind;
use gridshift_plan::{
    LogicalPlan, RequestFlags,
    operator::{Operator, Scan},
    quoted,
};
use gridshift_scheduler::{EndReason, JobPlan, JobRecord};
use gridshift_storage::{Claim, Location, StoreProvider, WriteMode};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{
    Error, JobId, JobStatus, Submission,
    meta_store::{MetaStore, UnreadableRecord, VersionedRecord},
    protocol::versions::{CLAIM_FORMAT, CLOSING_FORMAT, ENDING_FORMAT, JOB_FORMAT},
};

/// A plan's memory allows for a request of this size.
const USUAL_REQUEST_BYTES: u64 = 8 << 10;

/// The contents of `jobs/JOB`. The plan is included, so that a new coordinator need not open any
/// source.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredJob {
    #[serde(flatten)]
    pub record: JobRecord,
    /// The job's age when this was written. It is not a time of day, since nodes' clocks may be
    /// wrong.
    pub age: Duration,
    #[serde(rename = "blueprint", with = "hex")]
    pub plan: Vec<u8>,
}

impl VersionedRecord for StoredJob {
    const FORMAT: u32 = JOB_FORMAT;
}

/// What it takes to fence a job. `claims/JOB` repeats it, in case `jobs/JOB` is damaged, and
/// `unfenced/JOB` keeps it after the job's end.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClaimedDest {
    pub user: String,
    pub dest: Location,
    pub claim: Claim,
}

impl ClaimedDest {
    /// `None` for a job that never touches DEST.
    pub fn of(record: &JobRecord) -> Option<Self> {
        let (user, dest) = (record.user.clone(), record.submission.dest.clone());
        Some(Self { user, dest, claim: record.claim? })
    }
}

impl VersionedRecord for ClaimedDest {
    const FORMAT: u32 = CLAIM_FORMAT;
    const MIN_FORMAT: u32 = 1;
}

impl VersionedRecord for EndReason {
    const FORMAT: u32 = CLOSING_FORMAT;
}

impl VersionedRecord for JobStatus {
    const FORMAT: u32 = ENDING_FORMAT;
    const MIN_FORMAT: u32 = 1;

    fn problem(&self) -> Option<&'static str> {
        (!self.state.has_ended()).then_some("it names no ending")
    }
}

/// The fields that a job's record has in every format, past and future. They are enough to fence
/// the job's DEST, and to say how to restart it.
#[derive(Deserialize)]
pub(crate) struct StableFields {
    pub user: String,
    pub submission: StableSubmission,
    pub claim: Option<Claim>,
}

#[derive(Deserialize)]
pub(crate) struct StableSubmission {
    source: Location,
    pub dest: Location,
    request: Box<RawValue>,
    #[serde(default)]
    mode: WriteMode,
    #[serde(default)]
    sink: bool,
    #[serde(default)]
    fill: bool,
}

impl StableFields {
    /// `None` for a damaged record, of which nothing is trusted.
    pub fn of(unreadable: &UnreadableRecord) -> Option<Self> {
        let UnreadableRecord::OtherFormat { record, .. } = unreadable else { return None };
        serde_json::from_str(record.get()).ok()
    }

    /// Says how to start the job afresh in `cluster`: by its command, if options can spell that.
    pub fn restart_advice(&self, cluster: &Location) -> String {
        let StableSubmission { source, dest, request, mode, sink, fill } = &self.submission;
        let option = match mode {
            _ if *fill => return "To restart it, run `gridshift precompute --fill` again.".into(),
            _ if *sink => "--sink",
            // A client gives an append, an overwrite, a NetCDF result or a temporary one a hidden DEST.
            _ if dest.to_string().contains(".gridshift-") => {
                return "To restart it, repeat the call or the command that began it.".into();
            }
            WriteMode::Update => "--update",
            WriteMode::Resume | WriteMode::Recompute => "--overwrite",
        };
        let plan = LogicalPlan::from_json(request.get()).ok();
        let command = plan.as_ref().and_then(exact_flags).map(|flags| {
            let [source, dest, cluster] = [source, dest, cluster].map(|at| quoted(at.to_string()));
            format!(
                "\n  As a command: gridshift run {source} {dest} {flags} --cluster {cluster} {option}"
            )
        });
        format!("To restart it, submit it again with {option}.{}", command.unwrap_or_default())
    }

    pub fn blank_status(&self, id: JobId) -> JobStatus {
        let (source, dest) = (self.submission.source.to_string(), self.submission.dest.to_string());
        JobStatus { id, user: self.user.clone(), source, dest, ..JobStatus::default() }
    }
}

/// The flags that write `plan`, with those that say how its source is read. `None` if one is lost.
fn exact_flags(plan: &LogicalPlan) -> Option<RequestFlags> {
    let scan_of = |plan: &LogicalPlan| match plan.operators().first()? {
        Operator::Scan(scan) => Some(Scan { pinned: [].into(), units: [].into(), ..scan.clone() }),
        _ => None,
    };
    let scan @ Scan { absent_chunks, extra_bytes, old_result, .. } = scan_of(plan)?;
    let flags =
        RequestFlags { absent_chunks, extra_bytes, old_result, ..RequestFlags::spelling(plan)? };
    let has_no_flag = |operator: &Operator| match operator {
        Operator::Select(select) => select.squeeze || select.drop,
        Operator::Aggregate(aggregate) => aggregate.like.is_some(),
        Operator::Write(write) => write.attributes.is_some(),
        _ => false,
    };
    let is_exact =
        scan_of(&flags.to_plan().ok()?)? == scan && !plan.operators().iter().any(has_no_flag);
    is_exact.then_some(flags)
}

/// Writes `record` to CLUSTER, with the job's `plan` and its present `age`.
pub(crate) async fn save_job(
    store: &MetaStore,
    record: &JobRecord,
    plan: &JobPlan,
    age: Duration,
) -> Result<(), Error> {
    let stored = StoredJob { record: record.clone(), age, plan: plan.encode() };
    store.write(&job_key(record.id), &stored).await
}

/// Opens the plan of a [`StoredJob`], or one that a subprocess has made. Its memory then includes
/// that of the `submission`, which an open job keeps too.
pub(crate) fn decode_plan(
    bytes: &[u8],
    submission: &Submission,
    stores: &dyn StoreProvider,
) -> Result<JobPlan, Error> {
    let unreadable = || Error::failed(FailureKind::Incompatible, "the job's plan cannot be read");
    let mut plan = JobPlan::decode(bytes, stores).ok_or_else(unreadable)??;
    plan.memory_bytes += unusual_request_bytes(submission);
    Ok(plan)
}

/// The least that the memory of a plan can be after [`decode_plan`].
pub(crate) fn min_plan_bytes(bytes: &[u8], submission: &Submission) -> u64 {
    JobPlan::min_memory_bytes(bytes) + unusual_request_bytes(submission)
}

fn unusual_request_bytes(submission: &Submission) -> u64 {
    submission.request.memory_bytes().saturating_sub(USUAL_REQUEST_BYTES)
}

pub(crate) fn job_key(job: JobId) -> String {
    format!("jobs/{job}")
}

pub(crate) fn claim_key(job: JobId) -> String {
    format!("claims/{job}")
}

pub(crate) fn unfenced_key(job: JobId) -> String {
    format!("unfenced/{job}")
}

/// Writes the second record of where a new job writes.
pub(crate) async fn save_claim(store: &MetaStore, record: &JobRecord) -> Result<(), Error> {
    let Some(claimed) = ClaimedDest::of(record) else { return Ok(()) };
    store.write(&claim_key(record.id), &claimed).await
}

/// The jobs that have a record, with how long ago each was saved, and its size. Only the store's
/// clock is used: this coordinator's lease, which it has just written, stands for the present.
pub(crate) async fn list_jobs(store: &MetaStore) -> Result<Vec<(JobId, Duration, u64)>, Error> {
    let (jobs, leases) =
        futures::try_join!(store.list_oldest_first("jobs"), store.list_oldest_first("lease"))?;
    let since = |written| leases.last()?.1.duration_since(written).ok();
    let job = |(name, at, bytes): (String, _, _)| {
        Some((name.parse().ok()?, since(at).unwrap_or_default(), bytes))
    };
    Ok(jobs.into_iter().filter_map(job).collect())
}

/// The record of `job`, unless it has ended.
pub(crate) async fn read_open_job(
    store: &MetaStore,
    job: JobId,
) -> Result<Option<Result<StoredJob, UnreadableRecord>>, Error> {
    let key = job_key(job);
    let (stored, ending) = futures::try_join!(store.read(&key), read_ending(store, job))?;
    if ending.is_some() {
        // A file that no release can have written may be a user's own.
        if !matches!(&stored, Some(Err(problem)) if StableFields::of(problem).is_none()) {
            remove_job(store, job).await;
        }
        return Ok(None);
    }
    Ok(stored)
}

/// The final status of `job`. An unreadable one is moved aside, so only the operator may call this.
pub(crate) async fn read_ending(store: &MetaStore, job: JobId) -> Result<Option<JobStatus>, Error> {
    store.read_or_quarantine(&format!("ended/{job}")).await
}

/// The final status of `job`, if it can be read. Writes nothing.
pub(crate) async fn peek_at_ending(store: &MetaStore, job: JobId) -> Option<JobStatus> {
    store.read(&format!("ended/{job}")).await.ok()??.ok()
}

/// The jobs that somebody has begun to end early.
pub(crate) async fn closing_jobs(store: &MetaStore) -> Result<Vec<JobId>, Error> {
    Ok(store.names("closing").await?.iter().filter_map(|name| name.parse().ok()).collect())
}

/// Records why a job ends early, before DEST is fenced. A new coordinator that runs into that fence
/// then reports this reason. If a reason is recorded already, it stands, and is returned.
pub(crate) async fn begin_closing(
    store: &MetaStore,
    job: JobId,
    reason: &EndReason,
) -> Result<Option<EndReason>, Error> {
    store.create(&format!("closing/{job}"), reason).await
}

/// Records a job's final status. If one is recorded already, it stands, and is returned.
pub(crate) async fn write_ending(
    store: &MetaStore,
    status: &JobStatus,
) -> Result<Option<JobStatus>, Error> {
    store.create(&format!("ended/{}", status.id), status).await
}

/// Records the final `status` of an update or an overwrite also under the ids of the submissions that have
/// joined it. A late repeat of one would otherwise run as a new job, and replace a later result.
pub(crate) async fn write_joined_endings(
    store: &MetaStore,
    record: &JobRecord,
    status: &JobStatus,
) -> Result<(), Error> {
    if record.submission.mode == WriteMode::Resume {
        return Ok(());
    }
    let keys: Vec<_> = record.subscribers.joined().map(|id| format!("ended/{id}")).collect();
    let writes = keys.iter().map(|key| store.try_create(key, status));
    futures::future::try_join_all(writes).await.map(drop)
}

/// Removes the record of a job whose ending is recorded. No job gets that id again, so the removal may
/// arrive at any time.
pub(crate) async fn remove_job(store: &MetaStore, job: JobId) {
    let (closing, claim) = (format!("closing/{job}"), claim_key(job));
    futures::join!(store.remove(&closing), store.remove(&claim));
    store.remove(&job_key(job)).await;
}
