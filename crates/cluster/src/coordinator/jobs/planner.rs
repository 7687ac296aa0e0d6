//! Plans a job in a sandboxed subprocess, where hostile or huge metadata cannot harm the
//! coordinator (journals 010 and 032).
//!
//! ```text
//!   coordinator ── source, request ──► subprocess: reads metadata and coordinates, and plans
//!        ▲                               │     or is killed by the kernel, and the job is refused
//!        └──── plan and metadata ────────┘     if they are small enough to keep
//! ```
//!
//! Reading the time axis of 45 hourly years takes 10 MB, for a plan of a few kilobytes.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::{
    AlsoRead, Catalog, CatalogQuery, ChunkLookups, Error as FormatError, InputSearch,
    PlannedResult, SourceError, metadata_format, open_catalog, request_hash, result_metadata,
};
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use gridshift_runtime::{Host, Rpc, Sandbox, SandboxCall, SandboxError, subprocess::TimedOut};
use gridshift_scheduler::JobPlan;
use gridshift_storage::{
    Location, ReadAccess, Requester, ResultMetadata, StoreProvider, WithoutPrivateResults,
    WriteMode,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{
    Quota, estimate_on, reference_tables, until_gone,
    update_estimate::{plan_update, recipes},
};
use crate::{
    Caller, Error, JobId, NodeOptions, Submission, coordinator::context::CoordinatorContext,
};

/// How often the planner waits for memory before a job is turned away. A fault may use up one wait,
/// and must cost a user only time.
const PLANNER_MEMORY_WAITS: u32 = 6;

/// How many subprocesses may index one set of files in turn (journal 123).
pub(crate) const MAX_INDEX_ROUNDS: u32 = 32;

/// The call to a subprocess that plans one job.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlanRequest {
    pub job: JobId,
    pub source: Location,
    pub dest: Location,
    pub request: LogicalPlan,
    pub mode: WriteMode,
    pub allows_loss: bool,
    /// For an update, the hash of the request whose result DEST holds.
    pub current_hash: Option<u128>,
    pub quota: Quota,
    /// What the source may refer to.
    pub access: ReadAccess,
    /// For a user's new job, what keeps it out of other users' results.
    pub requester: Option<Requester>,
    /// The folder for the job's tables of references. A call that is run again writes them again.
    pub tables: Location,
    /// The folder of the job's attachments.
    pub attachments: Location,
    /// What the client will remove or replace, with its links resolved.
    pub replaced: Vec<Location>,
    /// How many inputs earlier calls have compared with those places.
    pub compared: usize,
    /// Which input chunks earlier calls have found absent.
    pub lookups: ChunkLookups,
    /// How long a file must have been at rest before its index is cached.
    pub settle_time: Duration,
}

/// What planning returns: all that the coordinator needs to know of the source.
#[derive(Serialize, Deserialize)]
pub(crate) struct PlannedJob {
    /// The encoded plan, for [`JobPlan::decode`].
    pub plan: Bytes,
    /// The result's metadata and coordinates, which claiming DEST writes.
    pub metadata: ResultMetadata,
    /// Identifies the request and the source's metadata. A DEST holds only one such hash.
    pub request_hash: u128,
    /// One of the replaced places that the job reads, although its plan does not tell.
    pub also_read: Option<Location>,
}

/// A subprocess's error.
#[derive(Serialize, Deserialize)]
pub(crate) enum PlanError {
    Refused(Failure),
    Failed(Failure),
    /// The source is a set of files, and another call will index more of them.
    Unfinished(Failure),
}

/// What one call to a subprocess has achieved.
#[derive(Serialize, Deserialize)]
pub(crate) enum Planning {
    Done(Box<PlannedJob>),
    /// Another call must compare the inputs after this many (journal 927).
    Compared(usize),
    /// Another call must look up more input chunks.
    LookedUp(ChunkLookups),
}

impl PlanError {
    /// See [`SandboxCall::may_be_out_of_memory`].
    pub fn may_be_out_of_memory(&self) -> bool {
        // A decompressor calls its input corrupt, and a compressor fails on a coordinate.
        let kinds = [FailureKind::CorruptInput, FailureKind::Unrepresentable];
        matches!(self, Self::Failed(failure) if kinds.contains(&failure.kind))
    }
}

impl From<Error> for PlanError {
    fn from(error: Error) -> Self {
        let failure = Failure::from(&error);
        match error {
            Error::Store(FormatError::Source(SourceError::PartlyIndexed(_))) => {
                Self::Unfinished(failure)
            }
            _ if error.is_refusal() => Self::Refused(failure),
            _ => Self::Failed(failure),
        }
    }
}

impl Rpc for PlanRequest {
    const METHOD: u8 = 20;
    type Response = Result<Planning, PlanError>;
}

impl SandboxCall for PlanRequest {
    fn is_confined(&self) -> bool {
        self.source.is_confined()
    }

    async fn execute(&self, stores: &dyn StoreProvider) -> Self::Response {
        let Some(requester) = &self.requester else { return Ok(self.plan(stores).await?) };
        self.replaced.iter().try_for_each(|place| requester.check(place)).map_err(Error::from)?;
        Ok(Box::pin(self.plan(&WithoutPrivateResults(stores, requester))).await?)
    }

    fn may_be_out_of_memory(answer: &Self::Response) -> bool {
        answer.as_ref().is_err_and(PlanError::may_be_out_of_memory)
    }
}

/// Plans submissions in sandboxed subprocesses.
pub(crate) struct Planner {
    quota: Quota,
    pub sandbox: Sandbox,
    settle_time: Duration,
}

impl Planner {
    pub fn new(quota: Quota, sandbox: Sandbox, settle_time: Duration) -> Self {
        Self { quota, sandbox, settle_time }
    }

    /// The memory that the plans of all open jobs may take together.
    pub fn quota(&self) -> Quota {
        self.quota
    }

    /// Plans `submission`, or refuses it if its plan would exceed the quota of `caller`.
    pub async fn plan(
        &self,
        context: &CoordinatorContext,
        job: JobId,
        (caller, access, requester): (&Caller, ReadAccess, Option<Requester>),
        submission: &Submission,
        replaced: &[Location],
    ) -> Result<PlannedJob, Error> {
        let Submission { source, request, .. } = submission;
        let quota = self.quota.share_of(caller);
        // The operator fills in statistics from a source as its users will read it.
        let is_for_users = *caller == Caller::Operator && source.is_confined();
        let access = if is_for_users { ReadAccess::AnywhereConfined } else { access };
        let (host, tables) = (context.scope.host(), reference_tables::folder(context, job));
        let (request, replaced) = (request.clone(), replaced.to_vec());
        let current_hash = match submission.mode {
            WriteMode::Update => context.destination(&submission.dest)?.request_hash().await?,
            _ => None,
        };
        let call = PlanRequest {
            job,
            source: source.clone(),
            dest: submission.dest.clone(),
            request,
            mode: submission.mode,
            allows_loss: submission.allows_loss,
            current_hash,
            quota,
            access,
            requester,
            tables,
            attachments: context.store.location.join(&reference_tables::attachments_key(job)),
            replaced,
            compared: 0,
            lookups: ChunkLookups::default(),
            settle_time: self.settle_time,
        };
        let has_store = host.stores().store_id(source).is_some();
        let is_waiting = || has_store && self.sandbox.is_contended();
        let outcome = tokio::select! {
            biased;
            outcome = self.run(host, call).boxed() => outcome,
            error = until_gone(context, source, is_waiting).boxed() => return Err(error),
        };
        match outcome {
            Ok(Ok(planned)) => Ok(planned),
            Ok(Err(PlanError::Refused(refusal))) => Err(Error::Refused(refusal)),
            Ok(Err(PlanError::Failed(failure) | PlanError::Unfinished(failure))) => {
                Err(Error::Failed(failure))
            }
            Err(SandboxError::NoFreeMemory) => Err(Error::Overloaded),
            Err(SandboxError::Process(error)) => Err(Error::Failed(lost_planner(source, &error))),
            Err(too_large @ SandboxError::TooLarge(_)) => {
                let remedy = if source.is_confined() {
                    "have the operator run it"
                } else {
                    "give the nodes more --memory"
                };
                Err(Error::refused(
                    FailureKind::InsufficientResources,
                    format!(
                        "{source} cannot be planned: {too_large}\n  \
                     Check its metadata, ask for fewer and larger chunks, or {remedy}."
                    ),
                ))
            }
        }
    }

    /// Runs `call` until it has had memory, has indexed all files, and has compared all inputs.
    async fn run(
        &self,
        host: &dyn Host,
        mut call: PlanRequest,
    ) -> Result<Result<PlannedJob, PlanError>, SandboxError> {
        let (mut waits, mut rounds) = (1, 1);
        loop {
            match self.sandbox.run(host, &call).await {
                Err(SandboxError::NoFreeMemory) if waits < PLANNER_MEMORY_WAITS => {
                    Event::PlanningAwaitsMemory {}.emit();
                    waits += 1;
                }
                Ok(Err(PlanError::Unfinished(_))) if rounds < MAX_INDEX_ROUNDS => rounds += 1,
                Ok(Ok(Planning::Compared(count))) => call.compared = count,
                Ok(Ok(Planning::LookedUp(lookups))) => call.lookups = lookups,
                Ok(Ok(Planning::Done(planned))) => return Ok(Ok(*planned)),
                Ok(Err(error)) => return Ok(Err(error)),
                Err(error) => return Err(error),
            }
        }
    }
}

/// The failure of a subprocess that has planned for `source`, and has not responded.
fn lost_planner(source: &Location, error: &io::Error) -> Failure {
    let problem = format!("cannot plan {source}: {error}");
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(TimedOut { awaited: Some(object) }) => {
            let advice = "Check that the store can be reached, and run the same command again.";
            let failure = Failure::new(FailureKind::StoreFailed, format!("{problem}\n  {advice}"));
            failure.about(object).about(source)
        }
        _ => Failure::new(FailureKind::Internal, problem).about(source),
    }
}

impl PlanRequest {
    /// See [`PlannedResult::record_provenance`].
    async fn record_provenance(
        &self,
        stores: &dyn StoreProvider,
        catalog: &dyn Catalog,
        plan: &PhysicalPlan,
        metadata: &mut ResultMetadata,
    ) -> Result<Option<ChunkLookups>, Error> {
        let Self { request, access, tables, lookups, .. } = self;
        // The coordinator says better why a result cannot be updated from itself.
        let updates = self.mode == WriteMode::Update && self.dest != self.source;
        let dest = updates.then(|| stores.destination(&self.dest)).transpose()?;
        if self.mode == WriteMode::Recompute && !self.dest.is_repository() {
            // What another program has added would stay, under the labels of the new result.
            let base = stores.destination(&self.dest)?.update_base(metadata_format()).await?;
            metadata.checked_base = Some(base.checked());
        }
        let planned =
            PlannedResult { catalog, request, plan, access, tables, allows_loss: self.allows_loss };
        Ok(planned.record_provenance(stores, metadata, dest.as_ref(), lookups.clone()).await?)
    }

    /// Runs in the subprocess.
    async fn plan(&self, stores: &dyn StoreProvider) -> Result<Planning, Error> {
        let Self { job, source, request, quota, access, tables, replaced, settle_time, .. } = self;
        let query = CatalogQuery {
            access: access.clone(),
            indexes_in_rounds: Some(job.0),
            settle_time: *settle_time,
            ..request.into()
        };
        let catalog = open_catalog(stores, source, &query).await?;
        let plan = match self.mode {
            WriteMode::Update => {
                plan_update(&*catalog, source, request, self.current_hash, stores)?
            }
            _ => JobPlan::new(&*catalog, request, stores)?,
        };
        quota.check(plan.memory_bytes)?;
        if source.is_confined() {
            // The coordinator will size this plan too. If that can kill a process, it should be
            // this one. The estimate is dropped, since only the coordinator knows the nodes.
            let options = NodeOptions::defaults(1);
            estimate_on(&plan, stores, 1, options.capacity(), options.sharing.tuning).ok();
        }
        let mut metadata = result_metadata(&*catalog, &plan.physical, source).await?;
        // The descriptors now also cover the coordinates that were copied into the result.
        let plan = JobPlan::bind(&*catalog, plan.into_physical(), stores)?;
        if let Some(lookups) =
            Box::pin(self.record_provenance(stores, &*catalog, &plan.physical, &mut metadata))
                .await?
        {
            return Ok(Planning::LookedUp(lookups));
        }
        let metadata_bytes = metadata.objects.iter().map(|(_, bytes)| bytes.len() as u64).sum();
        quota.check(plan.memory_bytes.max(metadata_bytes))?;
        if source.is_confined() {
            // The coordinator reads manifests when the job ends, and a user can forge the largest.
            quota.check(metadata.limits.max_manifest_bytes())?;
        }
        let mut request_hash = request_hash(&*catalog, &plan.physical, source);
        if request.unversioned_function().is_some() {
            request_hash = xxh3_128_with_seed(&request_hash.to_le_bytes(), job.0);
        }
        let plan = plan.with_attachments(&self.attachments).with_tables(stores, tables).await?;
        if self.mode == WriteMode::Update {
            metadata.recipes = recipes(&plan);
        }
        let others = request.other_sources().into_iter().flat_map(str::parse::<Location>);
        let others =
            others.map(|other| if source.is_confined() { other.confined() } else { other });
        let sources: Vec<_> = others.chain([source.clone()]).collect();
        let also_read = InputSearch::find_while_planning(
            stores,
            (&sources, &*catalog),
            &plan.arrays_read(),
            replaced,
            self.compared,
        )
        .await?;
        Ok(match also_read {
            AlsoRead::NotAmong(count) => Planning::Compared(count),
            AlsoRead::Known(also_read) => {
                let plan = plan.with_settle_margin().encode().into();
                Planning::Done(PlannedJob { plan, metadata, request_hash, also_read }.into())
            }
        })
    }
}
