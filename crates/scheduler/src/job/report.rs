//! What a job tells its clients: its status, and what it has committed.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_failure::FailureKind;
use gridshift_shuffle::Progress;
use gridshift_storage::{Claim, Location};
use tokio::time::Instant;

use super::{EndReason, Job, tally::CommitTally};
use crate::{JobId, JobPlan, JobRecord, JobState, JobStatus, Limit};

/// The most sub-shuffles that [`JobStatus::strip`] shows.
const MAX_STRIP_LEN: u64 = 200;

/// What a job has written so far, for those who read its result.
pub struct CommittedOutput {
    /// The job's id.
    pub id: JobId,
    /// The user who owns the job.
    pub user: String,
    /// DEST, and the job's claim on it. `None` for a `--sink` job, which writes nothing.
    pub dest: Option<(Location, Claim)>,
    /// The job's plan.
    pub plan: Arc<JobPlan>,
    tally: Arc<CommitTally>,
}

impl CommittedOutput {
    /// Whether the sub-shuffle with this index has a manifest.
    pub fn is_committed(&self, sub_shuffle: u64) -> bool {
        self.tally.contains(sub_shuffle)
    }
}

impl Job {
    /// The status of the job once it has ended for this `reason`. If DEST could not be read, there
    /// `may_be_more` commits than its leaders have reported.
    pub fn final_status(&self, now: Instant, reason: &EndReason, may_be_more: bool) -> JobStatus {
        let plan = &self.plan.physical;
        let nothing = CommitTally::default();
        let in_dest = if self.record.submission.sink { &nothing } else { &self.tally };
        let of_source = self.plan.source_warnings().into_iter().cloned();
        let status = JobStatus {
            warnings: of_source.chain(self.tally.warnings(plan)).collect(),
            waiting_for: None,
            ..self.status(now, &BTreeMap::new())
        };
        let mut reason = reason.clone();
        if let Some(function) = self.record.submission.request.unversioned_function()
            && let Some(failure) = &mut reason.failure
        {
            let note =
                format!("\n  No later job resumes this one, since {function} has no version.");
            failure.message = failure.message.clone().then(note);
        }
        // The sub-shuffles of an update that is refused at its end are committed, but no reader sees them.
        let is_refused = self.record.claim.is_some_and(Claim::is_update)
            && self.uncommitted() == 0
            && reason.failure.as_ref().is_some_and(|own| {
                matches!(own.kind, FailureKind::DestConflict | FailureKind::InsufficientResources)
            });
        if is_refused {
            return reason.complete("All of the update has been computed.", status);
        }
        reason.complete(&in_dest.describe(plan, may_be_more), status)
    }

    /// What the job has committed so far.
    pub fn output(&self) -> CommittedOutput {
        let JobRecord { id, user, submission, .. } = &self.record;
        let dest = self.record.claim.map(|claim| (submission.dest.clone(), claim));
        let (plan, tally) = (self.plan.clone(), self.tally.clone());
        CommittedOutput { id: *id, user: user.clone(), dest, plan, tally }
    }

    /// The job's status, given the progress of its `running` sub-shuffles by their indices.
    pub fn status(&self, now: Instant, running: &BTreeMap<u64, Progress>) -> JobStatus {
        let (plan, listed) = (&self.plan.physical, self.backlog.listed());
        let (mut costs, counts) = (self.tally.costs(), self.tally.counts());
        costs += self.record.spending.total();
        let committed = self.tally.len() + listed.len() as u64;
        let under_way = running.iter().filter(|(index, _)| !listed.contains(index));
        let share = |(&index, progress): (&u64, &Progress)| {
            let program = &plan.stages()[plan.stage_at(index)].pipeline.program;
            program.share_done(progress.done, progress.staged)
        };
        let done = committed as f64 + under_way.map(share).sum::<f64>();
        let is_queued = running.is_empty() && !self.has_begun() && !self.is_ending();
        let waits = running.values().filter_map(|progress| progress.waiting_for);
        let admission = self.waiting_for().filter(|_| running.is_empty());
        let (blank, time_s) = (self.record.blank_status(), self.clock.breakdown(now));
        let is_synthetic = self.record.submission.source.as_synthetic().is_some();
        JobStatus {
            state: if is_queued { JobState::Queued } else { JobState::Running },
            queue_place: self.queue_place.filter(|_| is_queued),
            wall_s: self.age(now).as_secs_f64(),
            sub_shuffles: plan.sub_shuffles(),
            sub_shuffles_committed: committed,
            sub_shuffles_reused: self.tally.reused(),
            sub_shuffles_from_statistics: self.precomputing.served,
            sub_shuffles_precomputed: self.precomputing.computed,
            input_chunks: costs.input_chunks,
            bytes_read: costs.bytes_read,
            local_cache_hits: self.cache_hits.chunks,
            local_cache_hit_bytes: self.cache_hits.bytes,
            bytes_sent: costs.bytes_sent,
            feedback_bytes: costs.feedback_bytes,
            bytes_spilled: costs.bytes_spilled,
            bytes_written: costs.bytes_written,
            elements: counts.planned,
            valid_elements: counts.valid,
            bytes_planned: plan.bytes_read(),
            bytes_done: ((done * self.plan.mean_input_bytes()).ceil() as u64)
                .min(plan.bytes_read()),
            waiting_for: waits.min().map(|wait| wait.to_string()).or(admission.map(Into::into)),
            groups: self.plan.output_groups(),
            strip: self.strip(running),
            time_s,
            limit: Limit::of(&time_s, is_synthetic, self.is_ending()),
            ..blank
        }
    }

    /// One letter for each sub-shuffle: see [`JobStatus::strip`].
    fn strip(&self, running: &BTreeMap<u64, Progress>) -> String {
        let sub_shuffles = self.plan.physical.sub_shuffles();
        let shown = sub_shuffles.min(MAX_STRIP_LEN);
        let letter = |index: u64| match running.get(&index) {
            _ if self.tally.contains(index) || self.has_listed_manifest(index) => 'c',
            Some(progress) if progress.done >= 1.0 => 'f',
            Some(_) => 'r',
            None if self.backlog.is_awaited(index) => 'r',
            None => '.',
        };
        (0..shown).map(|at| letter(at * sub_shuffles / shown)).collect()
    }
}
