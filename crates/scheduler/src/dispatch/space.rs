//! Finds a job space on the nodes and its store's bandwidth, if need be by [preemption](super::preemption).

use gridshift_runtime::{AttemptId, NodeId};
use gridshift_shuffle::{Progress, Sizing};

use super::{DispatchRound, NextSubShuffle, least_failed, preemption::is_stuck};
use crate::{
    JobId,
    gang::{self, Offer},
    job::PendingReason,
};

impl DispatchRound<'_> {
    /// Chooses a gang from `offers`. A job may preempt others for its first gang, and much longer jobs
    /// also for further ones while some node does not read for it.
    pub(super) fn choose_gang(
        &mut self,
        next: NextSubShuffle,
        sizing: &Sizing,
        desired_width: u32,
        offers: Vec<Offer>,
    ) -> Result<Vec<NodeId>, PendingReason> {
        let state = &*self.state;
        let job = state.jobs.get(next.job).ok_or(PendingReason::Priority)?;
        let is_long = !state.jobs.is_short(job, &state.attempts);
        // A job that is to have the store may take the space for short jobs once on every node.
        let overtakes =
            state.jobs.overtaken_by(next.job, next.position, &state.attempts).next().is_some();
        let runs_on = |node| state.attempts.on_node(node).any(|running| running.job() == next.job);
        let is_long_on = |offer: &Offer| is_long && (!overtakes || runs_on(offer.id));
        let choose = |mut offers: Vec<Offer>| {
            offers.retain(|offer| sizing.space_on(offer.capacity).is_some());
            gang::choose(sizing, desired_width, least_failed(job, next.index, offers), is_long_on)
        };
        let may_preempt = state.attempts.of_job(next.job).next().is_none()
            || overtakes && offers.iter().any(Offer::is_spare);
        let (gang, preemption) = (choose(offers), &mut self.dispatcher.preemption);
        if gang != Err(PendingReason::Resources) || !may_preempt {
            return gang;
        }
        let victims = preemption.stalled(self.now, state, next.job);
        let victims =
            victims.or_else(|| preemption.overtaken(self.now, state, next.job, next.position));
        let Some(mut victims) = victims else { return gang };
        let gang = victims.keep_fewest(|gone| {
            choose(gang::offers_without(state, next.job, next.position, gone)).ok()
        });
        let gang = gang.ok_or(PendingReason::Resources)?;
        victims.keep_on(&gang, &state.attempts);
        preemption.preempt(self.now, self.state, next.job, victims);
        Ok(gang)
    }

    /// Has much longer jobs leave their store to the job `id`, while it has input left to read in its own
    /// attempts, in the `awaited` ones, or in one that is `pending`.
    pub(super) fn reserve_store(
        &mut self,
        id: JobId,
        position: usize,
        awaited: &[AttemptId],
        pending: Option<PendingReason>,
    ) {
        let attempts = &self.state.attempts;
        let awaited = awaited.iter().filter_map(|&attempt| attempts.get(attempt));
        let needs_store = awaited.chain(attempts.of_job(id)).any(|running| {
            let Progress { done, is_store_bound, .. } = running.progress;
            let has_input_left = done < 1.0 || pending.is_some();
            !running.is_copy() && has_input_left && (is_store_bound || done == 0.0)
        });
        if needs_store {
            self.dispatcher.preemption.pause_longer_jobs(self.now, self.state, id, position);
        }
    }

    /// Notes whether the job `id` can do nothing for lack of space. If its first attempt is admitted
    /// and still lacks some, preempts one attempt on the same nodes at a time.
    pub(super) fn watch_wait_for_space(&mut self, id: JobId, pending: Option<PendingReason>) {
        let (preemption, attempts) = (&mut self.dispatcher.preemption, &self.state.attempts);
        let first = attempts.of_job(id).min_by_key(|running| running.index());
        let lacks_space = first.map_or(pending == Some(PendingReason::Resources), is_stuck);
        preemption.note_wait(self.now, id, lacks_space);
        let Some(first) = first else { return };
        let Some(mut victims) = preemption.stalled(self.now, self.state, id) else { return };
        victims.keep_on(&first.gang, attempts);
        victims.attempts.truncate(1);
        preemption.preempt(self.now, self.state, id, victims);
    }
}
