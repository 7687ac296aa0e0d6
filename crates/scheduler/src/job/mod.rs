//! What the coordinator knows of one open job: a few words for each sub-shuffle, and nothing for
//! each chunk.

mod backlog;
mod cache_keys;
mod clock;
pub(crate) mod deadline;
mod ending;
mod estimate;
pub(crate) mod plan;
mod precomputing;
pub(crate) mod record;
mod report;
pub(crate) mod silence;
pub(crate) mod spending;
pub(crate) mod subscribers;
mod tally;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridshift_events::Event;
use gridshift_reuse::ResultDescription;
use gridshift_runtime::NodeId;
use gridshift_shuffle::{Attempt, CacheHits};
use gridshift_storage::{CacheKey, Costs, Counts, ManifestSummary};
use gridshift_tuning::Tuning;
use tokio::time::Instant;

use self::{
    backlog::Backlog, cache_keys::Cacheability, clock::JobClock, precomputing::PrecomputeHistory,
    silence::SilenceClock,
};
pub(crate) use self::{
    cache_keys::{CacheCandidate, CoverSearch, Precomputation},
    estimate::JobEstimate,
};
pub use self::{
    cache_keys::{CacheKeyRequest, CacheKeys},
    ending::{EndReason, FenceResult},
    report::CommittedOutput,
    tally::CommitTally,
};
use crate::{Crashes, Deadline, Declarations, JobId, JobPlan, JobRecord, Place, Subscribers};

/// A job's record is saved when the job has read this share of its input again, so a crash of the
/// coordinator leaves at most that much out of `bytes_read`.
const UNSAVED_READ_SHARE: f64 = 0.02;
/// Reads alone cause at most one save in this time, which is as often as GCS lets an object change.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Why a job's next sub-shuffle cannot start, like the reason of a pending job in Slurm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PendingReason {
    /// The cores are taken by jobs that go first, or by this job's earlier sub-shuffles.
    Priority,
    /// The memory or the scratch space is taken.
    Resources,
    /// No node is large enough.
    NoNodeFits,
}

/// An open job. A clone is a snapshot, which can be worked on outside the scheduler's lock.
#[derive(Clone)]
pub struct Job {
    record: JobRecord,
    /// Whether the saved record says that the job is running.
    is_saved_as_running: bool,
    save_lock: Arc<tokio::sync::Mutex<()>>,
    /// When the job's reads last caused a save, and the bytes that it has read since.
    unsaved_reads: (Instant, u64),
    plan: Arc<JobPlan>,
    estimate: JobEstimate,
    /// How many sub-shuffles the job's own gangs have computed under this coordinator.
    computed: u64,
    /// When the job came to this coordinator, and how old it was then.
    arrival: (Instant, Duration),
    backlog: Backlog,
    /// Copied on write, so that snapshots are cheap.
    tally: Arc<CommitTally>,
    /// The input that came from the local cache, since this coordinator took the job on.
    cache_hits: CacheHits,
    cache_keys: CacheKeys,
    /// Set while a compute thread works out more cache keys.
    cache_keys_requested_at: Option<Instant>,
    cover_search: Option<CoverSearch>,
    precomputing: PrecomputeHistory,
    /// How often each node has failed as the leader of each uncommitted sub-shuffle.
    leader_failures: BTreeMap<u64, BTreeMap<NodeId, u32>>,
    clock: JobClock,
    silence: SilenceClock,
    pending: Option<PendingReason>,
    /// The job's place among the jobs that have not begun, counted from 1.
    queue_place: Option<u32>,
    /// Set while no live node is large enough for its next sub-shuffle.
    unschedulable_since: Option<Instant>,
    end_reason: Option<EndReason>,
    failed_attempt: Option<Arc<Attempt>>,
}

impl Job {
    /// A job that is `age` old at `now`.
    pub fn new(now: Instant, age: Duration, record: JobRecord, plan: Arc<JobPlan>) -> Self {
        if let Some(claim) = record.claim {
            plan.set_claim(&record.submission.dest, claim);
        }
        Self {
            is_saved_as_running: record.running_in_term.is_some(),
            save_lock: Arc::default(),
            unsaved_reads: (now, 0),
            record,
            estimate: JobEstimate::of(&plan),
            computed: 0,
            plan,
            arrival: (now, age),
            backlog: Backlog::default(),
            cache_hits: CacheHits::default(),
            tally: Arc::default(),
            cache_keys: CacheKeys::default(),
            cache_keys_requested_at: None,
            cover_search: None,
            precomputing: PrecomputeHistory::default(),
            leader_failures: BTreeMap::new(),
            clock: JobClock::new(now),
            silence: SilenceClock::new(now),
            pending: None,
            queue_place: None,
            unschedulable_since: None,
            end_reason: None,
            failed_attempt: None,
        }
    }

    /// The job's id.
    pub fn id(&self) -> JobId {
        self.record.id
    }

    /// The job's plan.
    pub fn plan(&self) -> &Arc<JobPlan> {
        &self.plan
    }

    pub(crate) fn estimate(&self) -> &JobEstimate {
        &self.estimate
    }

    /// The core seconds in which its gangs have worked under this coordinator.
    pub(crate) fn busy_core_s(&self) -> f64 {
        self.clock.busy_core_s()
    }

    pub(crate) fn computed(&self) -> u64 {
        self.computed
    }

    pub(crate) fn on_computed(&mut self) {
        self.computed += 1;
    }

    /// The time since it was submitted.
    pub fn age(&self, now: Instant) -> Duration {
        self.arrival.1 + (now - self.arrival.0)
    }

    pub(crate) fn clock_mut(&mut self) -> &mut JobClock {
        &mut self.clock
    }

    // The record.

    /// The job's record, as it is to be saved.
    pub fn record(&self) -> &JobRecord {
        &self.record
    }

    pub(crate) fn deadline_mut(&mut self) -> &mut Deadline {
        &mut self.record.deadline
    }

    pub(crate) fn crashes_mut(&mut self) -> &mut Crashes {
        &mut self.record.crashes
    }

    /// The job has computed and committed a sub-shuffle. Returns whether the record should be saved.
    pub(crate) fn forget_setbacks(&mut self) -> bool {
        let had_crashes = std::mem::take(&mut self.record.crashes).total() > 0;
        !std::mem::take(&mut self.record.deadline).wasted().is_zero() || had_crashes
    }

    /// Whether the job has had its turn under this coordinator.
    pub(crate) fn is_running(&self) -> bool {
        self.record.running_in_term.is_some()
    }

    /// Notes that the job runs in the lease `term`. Returns whether its record has changed.
    pub(crate) fn mark_running(&mut self, term: u64) -> bool {
        self.record.running_in_term.replace(term).is_none()
    }

    /// Whether the job is marked as running, and that has yet to be saved. Until it is, no node is
    /// given its work, which might crash this coordinator before the next could know that the job ran.
    pub(crate) fn awaits_save(&self) -> bool {
        self.is_running() && !self.is_saved_as_running
    }

    /// The record was saved as running. Returns whether the job was waiting for that.
    pub fn on_saved_as_running(&mut self) -> bool {
        let was_waiting = self.awaits_save();
        self.is_saved_as_running |= was_waiting;
        was_waiting
    }

    pub(crate) fn set_place(&mut self, place: Option<Place>) {
        self.record.place = place;
    }

    /// The submissions that want the job.
    pub fn subscribers_mut(&mut self) -> &mut Subscribers {
        &mut self.record.subscribers
    }

    /// To be held while the record is saved, so that an older copy cannot overwrite a newer one.
    pub fn save_lock(&self) -> Arc<tokio::sync::Mutex<()>> {
        self.save_lock.clone()
    }

    // The sub-shuffles.

    pub(crate) fn uncommitted(&self) -> u64 {
        self.plan.physical.sub_shuffles() - self.tally.len()
    }

    pub(crate) fn is_committed(&self, index: u64) -> bool {
        self.tally.contains(index)
    }

    /// The first sub-shuffle that has no manifest, as far as this coordinator knows.
    pub(crate) fn first_uncommitted(&self) -> Option<u64> {
        let is_done = |index| self.is_committed(index) || self.has_listed_manifest(index);
        (0..self.plan.physical.sub_shuffles()).find(|&index| !is_done(index))
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.backlog.has_begun()
    }

    /// The first sub-shuffle that is neither committed nor running, for this job or for another,
    /// and whose inputs from earlier stages are committed.
    pub(crate) fn next_sub_shuffle(&mut self, is_running: impl Fn(u64) -> bool) -> Option<u64> {
        let is_taken = |index| self.tally.contains(index) || is_running(index);
        let plan = &self.plan.physical;
        let unmet_need = |index| {
            plan.needs(index)
                .into_iter()
                .flatten()
                .rev()
                .find(|&needed| !self.tally.contains(needed))
        };
        self.backlog.next(plan.sub_shuffles(), is_taken, unmet_need)
    }

    /// A listing of DEST has shown manifests for these sub-shuffles. Leaders must confirm them.
    pub fn set_listed_manifests(&mut self, mut indices: BTreeSet<u64>) {
        indices.retain(|&index| index < self.plan.physical.sub_shuffles());
        self.backlog.set_listed(indices);
    }

    pub(crate) fn has_listed_manifest(&self, index: u64) -> bool {
        self.backlog.listed().contains(&index)
    }

    /// A leader did not find the manifest that was listed for sub-shuffle `index`.
    pub(crate) fn on_manifest_missing(&mut self, index: u64) {
        self.backlog.unlist(index);
    }

    /// Leaves sub-shuffle `index` to another job, which is computing the same result.
    pub(crate) fn await_other_job(&mut self, index: u64, key: CacheKey) {
        self.backlog.await_other_job(index, key);
    }

    /// Takes back the sub-shuffles that no other job is computing any more.
    pub(crate) fn retain_awaited(&mut self, is_computed: impl FnMut(CacheKey) -> bool) {
        self.backlog.retain_awaited(is_computed);
    }

    /// An attempt at sub-shuffle `index` has ended without a manifest.
    pub(crate) fn requeue(&mut self, index: u64) {
        self.backlog.requeue(index);
        self.record.spending.on_attempt_ended(index);
    }

    /// Takes in what the `members` of an attempt at sub-shuffle `index` have spent so far. Returns
    /// whether the record should be saved for that.
    pub(crate) fn on_member_costs(
        &mut self,
        now: Instant,
        index: u64,
        members: impl Iterator<Item = (u64, Costs)>,
    ) -> bool {
        let (saved_at, bytes) = self.unsaved_reads;
        let bytes = bytes.saturating_add(self.record.spending.on_report(index, members));
        let is_due = now >= saved_at + MIN_SAVE_INTERVAL
            && bytes as f64 > UNSAVED_READ_SHARE * self.plan.physical.bytes_read() as f64;
        self.unsaved_reads = if is_due { (now, 0) } else { (saved_at, bytes) };
        is_due
    }

    /// Sub-shuffle `index` has a manifest. It cost this job `costs`, or `None` if it was reused.
    pub(crate) fn commit(
        &mut self,
        index: u64,
        counts: Counts,
        valid: &[u64],
        costs: Option<Costs>,
    ) {
        let tally = Arc::make_mut(&mut self.tally);
        let is_new = tally.add(&self.plan.physical, index, counts, valid, costs);
        self.record.spending.on_commit(index, costs.filter(|_| is_new).unwrap_or_default());
        self.leader_failures.remove(&index);
        self.backlog.on_committed(index);
        self.precomputing.on_committed(index);
    }

    /// An attempt's hits in the local cache have grown from `before` to `after`.
    pub(crate) fn add_cache_hits(&mut self, before: CacheHits, after: CacheHits) {
        self.cache_hits.chunks += after.chunks.saturating_sub(before.chunks);
        self.cache_hits.missed_bytes += after.missed_bytes.saturating_sub(before.missed_bytes);
        self.cache_hits.bytes += after.bytes.saturating_sub(before.bytes);
    }

    pub(crate) fn on_leader_failed(&mut self, index: u64, leader: NodeId) {
        *self.leader_failures.entry(index).or_default().entry(leader).or_default() += 1;
    }

    /// How often `node` has failed as the leader of sub-shuffle `index`.
    pub(crate) fn leader_failures(&self, index: u64, node: NodeId) -> u32 {
        self.leader_failures
            .get(&index)
            .and_then(|failures| failures.get(&node))
            .copied()
            .unwrap_or(0)
    }

    // The result cache.

    /// Whether sub-shuffle `index` may be cached. `None` until a compute thread has found out.
    pub(crate) fn cache_lookup(&self, index: u64) -> Option<Cacheability> {
        let submission = &self.record.submission;
        if !submission.reuse || submission.sink && !submission.fill {
            return Some(Cacheability::NotCached);
        }
        self.cache_keys.get(index)
    }

    /// What sub-shuffle `index` holds, if cached results may serve it. It comes with the cache keys.
    pub(crate) fn description(&self, index: u64) -> Option<&Arc<ResultDescription>> {
        self.cache_keys.description(index)
    }

    pub(crate) fn cover_search_mut(&mut self) -> &mut Option<CoverSearch> {
        &mut self.cover_search
    }

    /// Returns a request for the cache keys from sub-shuffle `index` on, unless one is under way,
    /// and the time of the request that is. Results over `max_bytes` are not cached.
    pub(crate) fn request_cache_keys(
        &mut self,
        now: Instant,
        index: u64,
        max_bytes: u64,
        declarations: Declarations,
        tuning: Tuning,
    ) -> (Option<CacheKeyRequest>, Instant) {
        let is_new = self.cache_keys_requested_at.is_none();
        let request =
            is_new.then(|| CacheKeyRequest::new(self, index, max_bytes, declarations, tuning));
        (request, *self.cache_keys_requested_at.get_or_insert(now))
    }

    pub(crate) fn set_cache_keys(&mut self, keys: CacheKeys) {
        (self.cache_keys, self.cache_keys_requested_at) = (keys, None);
    }

    // Waiting.

    pub(crate) fn set_pending(&mut self, reason: Option<PendingReason>, queue_place: Option<u32>) {
        (self.pending, self.queue_place) = (reason, queue_place);
    }

    #[cfg(test)]
    pub(crate) fn pending_reason(&self) -> Option<PendingReason> {
        self.pending
    }

    /// Whether no live node is large enough for its next sub-shuffle.
    pub(crate) fn is_unschedulable(&self) -> bool {
        self.unschedulable_since.is_some()
    }

    /// Notes whether the job `fits_no_node`. If so, returns since when.
    pub(crate) fn set_unschedulable(
        &mut self,
        now: Instant,
        fits_no_node: bool,
    ) -> Option<Instant> {
        if fits_no_node {
            // A probe that ends while the job waits may find its only large node sick (journal 3207).
            self.silence.avoid_none();
        }
        if fits_no_node && !self.is_unschedulable() {
            Event::JobAwaitsLargerNode { job: self.id().to_string() }.emit();
        }
        self.unschedulable_since = self.unschedulable_since.or(Some(now)).filter(|_| fits_no_node);
        self.unschedulable_since
    }

    /// What keeps its next sub-shuffle from starting, in words that follow "waiting for".
    pub(crate) fn waiting_for(&self) -> Option<&'static str> {
        if self.backlog.awaits_other_jobs() {
            return Some("another job that reads the same input");
        }
        Some(match self.pending? {
            PendingReason::Priority => "its turn",
            PendingReason::Resources => "memory and scratch space",
            PendingReason::NoNodeFits => "a node that is large enough",
        })
    }

    // Ending.

    /// Whether it is decided how the job ends.
    pub fn is_ending(&self) -> bool {
        self.end_reason.is_some()
    }

    /// How the job ends, once that is decided.
    pub fn end_reason(&self) -> Option<&EndReason> {
        self.end_reason.as_ref()
    }

    pub(crate) fn end(&mut self, reason: EndReason) {
        (self.end_reason, self.unschedulable_since) = (Some(reason), None);
    }

    /// The attempt whose error ends the job. That error may name one of the attempt's inputs.
    pub fn failed_attempt(&self) -> Option<&Arc<Attempt>> {
        self.failed_attempt.as_ref()
    }

    pub(crate) fn set_failed_attempt(&mut self, attempt: Arc<Attempt>) {
        self.failed_attempt = Some(attempt);
    }

    /// Whether DEST holds the whole result, given all its `manifests`. Call this before they are
    /// [added](Self::add_manifests): what an earlier job left in DEST counts only once one of this
    /// job's leaders has checked its inputs.
    pub fn is_complete(&self, manifests: &[ManifestSummary]) -> bool {
        if self.record.submission.sink {
            return self.uncommitted() == 0;
        }
        let is_first_job = self.record.claim.is_some_and(|claim| claim.generation == 0);
        let is_current = |manifest: &ManifestSummary| {
            is_first_job || manifest.job == self.id().0 || self.tally.contains(manifest.sub_shuffle)
        };
        manifests.len() as u64 == self.plan.physical.sub_shuffles()
            && manifests.iter().all(is_current)
    }

    /// Whether leaders have reported all of these `manifests`.
    pub fn knows_all(&self, manifests: &[ManifestSummary]) -> bool {
        manifests.iter().all(|manifest| self.tally.contains(manifest.sub_shuffle))
    }

    /// Counts all `manifests` of DEST as committed, and no others that were only listed. Each new
    /// one takes a look into the plan.
    pub fn add_manifests(&mut self, manifests: &[ManifestSummary]) {
        self.backlog.set_listed(BTreeSet::new());
        for manifest in manifests {
            let costs = (manifest.job == self.id().0).then_some(manifest.costs);
            self.commit(manifest.sub_shuffle, manifest.counts, &manifest.valid_by_period, costs);
        }
    }
}
