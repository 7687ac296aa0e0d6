//! Reacts to nodes whose requests get no answer: by moving their work to nodes that may get one, or
//! by failing the job. [`SilenceClock`](crate::job::silence::SilenceClock) has the times.

use std::{collections::BTreeSet, time::Duration};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{AttemptId, NodeId};
use gridshift_storage::Silence;

use super::Supervisor;
use crate::{
    EndReason, Job, JobId,
    attempts::RunningAttempt,
    faults::Audience,
    job::{
        deadline::{Extent, MAX_WASTED_TIME},
        silence::SUSPECT_SILENCE,
    },
    state::ClusterState,
};

/// A shorter silence than this fails no job, however little is left of its deadline.
const MIN_FATAL_SILENCE: Duration = Duration::from_secs(5);

impl Supervisor<'_> {
    /// Takes in the `silence` that `node` reports for the attempt `id`. Returns whether that has
    /// changed what runs.
    pub fn on_silence(&mut self, node: NodeId, id: AttemptId, silence: Option<&Silence>) -> bool {
        let ClusterState { attempts, jobs, .. } = self.state;
        let after = silence.map(|silence| silence.duration);
        let before = attempts.set_silence(id, node, silence);
        if before.or(after).is_none() {
            return false;
        }
        let Some(running) = attempts.get(id).filter(|running| running.gang.contains(&node)) else {
            return false;
        };
        let Some(job) = jobs.active_mut(running.job()) else { return false };
        job.silence_mut().on_report(
            self.now,
            before.unwrap_or_default(),
            after.unwrap_or_default(),
        );
        let Some(Silence { duration, awaited: Some(object) }) = silence else { return false };
        let (job_id, in_vain) = (job.id(), job.wasted_with(self.now, *duration));
        // An ordinary wait must not be named as the cause of what lost nodes have wasted.
        let is_silent = in_vain >= job.record().deadline.wasted() + MIN_FATAL_SILENCE;
        if in_vain >= MAX_WASTED_TIME && is_silent {
            let error = format!(
                "{object} does not answer, and the job has got no further for {} s\n  \
                 Check that the store can be reached, and run the same command again.",
                in_vain.as_secs()
            );
            let failure = Failure::new(FailureKind::StoreFailed, error).about(object);
            jobs.end(job_id, EndReason::failed(failure), attempts);
            return true;
        }
        let (silent, gang) = (suspects(running).count(), running.gang.len());
        *duration >= job.silence().patience(node, gang > 1 && 2 * silent > gang)
            && self.move_work(id, object)
    }

    /// Takes the silent nodes off the job of the attempt `id`, which waits for `object`.
    /// Returns false if no other node could do their work, so that waiting on loses nothing.
    fn move_work(&mut self, id: AttemptId, object: &str) -> bool {
        let Some(running) = self.state.attempts.get(id) else { return false };
        let job_id = running.job();
        let silent: BTreeSet<_> = self.state.attempts.of_job(job_id).flat_map(suspects).collect();
        if !self.has_substitute(running, |node| silent.contains(&node)) {
            return false;
        }
        let ClusterState { attempts, jobs, faults, .. } = self.state;
        let Some(job) = jobs.active_mut(job_id) else { return false };
        let waited = longest_silence(attempts.of_job(job.id()));
        job.take_off(self.now, &silent, waited);
        let of_job: Vec<_> = attempts.of_job(job.id()).map(|running| running.attempt.id).collect();
        for node in silent {
            Event::NodeTakenOffJob { node: node.to_string(), job: job.id().to_string() }.emit();
            for &attempt in &of_job {
                attempts.remove_member(attempt, node);
            }
            let message = format!("job {}: node {node} gets no answer from {object}", job.id());
            faults.add(self.now, Audience::User(job.record().user.clone()), message);
        }
        jobs.probe_nodes(job_id, object);
        self.check_outage_by_deadline(job_id);
        true
    }

    /// Has the stores of the job `id` checked by the time that its deadline would pass. Jobs that take
    /// turns at a store which is gone would otherwise each waste only a part of theirs.
    pub(super) fn check_outage_by_deadline(&mut self, id: JobId) {
        let Some(job) = self.state.jobs.active(id) else { return };
        let left = MAX_WASTED_TIME.saturating_sub(job.record().deadline.wasted());
        self.state.jobs.check_outage(id, left);
    }

    /// A leader or a gang of the job `id` gives up, so the job's silence so far has been in vain.
    pub(super) fn count_silence(&mut self, id: JobId) {
        let ClusterState { attempts, jobs, .. } = self.state;
        if let Some(job) = jobs.get_mut(id) {
            job.on_silence_ended(self.now, longest_silence(attempts.of_job(id)));
        }
    }

    /// Starts the deadline of the job `id` again if it has gained.
    pub(super) fn note_progress(&mut self, id: JobId) {
        let ClusterState { attempts, jobs, .. } = self.state;
        let Some(job) = jobs.get_mut(id) else { return };
        let progress = progress_of(job, attempts.of_job(id));
        let longest_read = attempts.of_job(id).map(|running| running.progress.longest_read).max();
        let (age, has_gained) = (job.age(self.now), job.on_progress(self.now, progress));
        if job.deadline_mut().on_read_time(age, longest_read.unwrap_or_default()) || has_gained {
            jobs.save(id);
        }
    }
}

/// The members of the gang that have had no answer for some time.
pub(super) fn suspects(running: &RunningAttempt) -> impl Iterator<Item = NodeId> {
    let is_silent = |node: &NodeId| running.silences.get(node) >= Some(&SUSPECT_SILENCE);
    running.gang.iter().copied().filter(is_silent)
}

fn longest_silence<'a>(running: impl Iterator<Item = &'a RunningAttempt>) -> Duration {
    running.flat_map(|running| running.silences.values().copied()).max().unwrap_or_default()
}

/// How far `job` has come with these attempts `running`. Fetching, decoding and delivering count apart,
/// since on a slow store a batch can take minutes for each. A commit counts for more than all that
/// leads to it. What is delivered counts as fetched and decoded too, since it may come from a checkpoint
/// (journal 1802). Even then, each read that arrives counts a little.
fn progress_of<'a>(job: &Job, running: impl Iterator<Item = &'a RunningAttempt>) -> Extent {
    let plan = &job.plan().physical;
    let mean_result_bytes = plan.result_bytes() as f64 / plan.sub_shuffles() as f64;
    let mean_chunks = plan.input_chunks() as f64 / plan.sub_shuffles() as f64;
    let under_way = running.map(|RunningAttempt { progress, .. }| {
        let read = progress.costs.bytes_read as f64 / job.plan().mean_input_bytes().max(1.0);
        let written = progress.costs.bytes_written as f64 / mean_result_bytes.max(1.0);
        let fetched = progress.reads / mean_chunks.max(1.0);
        let [at_least_fetched, read] = [fetched, read].map(|share| share.max(progress.done));
        let shares = [at_least_fetched, read, progress.done, written].map(|share| share.min(1.0));
        [shares.iter().sum::<f64>() + fetched.min(1.0) / 100.0, progress.done]
    });
    let committed = (plan.sub_shuffles() - job.uncommitted()) as f64;
    under_way.fold([5.0 * committed, committed], |sum, own| [sum[0] + own[0], sum[1] + own[1]])
}
