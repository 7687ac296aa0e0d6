//! Adding nodes to gangs that run. A node that joins reads batches, and owns shards only if some
//! have no owner.

use gridshift_runtime::AttemptId;

use super::{
    offers,
    placement::{Offer, least_loaded},
    width::{is_worth_helping, max_readers},
};
use crate::{JobId, attempts::RunningAttempt, state::ClusterState};

/// Adds free nodes to the gang of the attempt `id`, if it is narrower than it should be.
///
/// A new member may be given all the shards of a lost one. So it must have less to do than the
/// members have, or it would hold up both this gang and its other one (journal 110).
pub(crate) fn refill(state: &mut ClusterState, id: AttemptId) {
    let Some(running) = state.attempts.get(id) else { return };
    let width = running.gang.len();
    let desired = running.desired_width.max(running.progress.owners_wanted) as usize;
    if running.is_copy() || width >= desired.min(state.members.len()) {
        return;
    }
    let mut offers = offers(state, running.job(), running.position);
    let members = offers.iter().filter(|offer| is_member(state, offer, running));
    let max_load = members.map(|offer| offer.load_ahead).reduce(f64::max).unwrap_or(f64::INFINITY);
    offers.retain(|offer| offer.load_ahead < max_load && can_join(state, offer, running));
    for node in least_loaded(offers, desired - width) {
        state.attempts.add_member(id, node);
    }
}

/// Gives the store to `job`, which has this `position` in the queue and waits only for the `awaited`
/// attempts (journal 083).
///
/// A store serves the nodes about equally, and each node reads for the first job among those that
/// it works for. So every node that reads for no earlier job joins the narrowest of the attempts
/// that wait for their store. Even with no batch left to take, it stops reading for later jobs.
/// Such nodes also help small gangs that have much left to read.
pub(crate) fn spread(state: &mut ClusterState, job: JobId, position: usize, awaited: &[AttemptId]) {
    let narrowest = |state: &ClusterState| Some(narrowest(state, awaited)?.attempt.id);
    if narrowest(state).is_none() {
        return;
    }
    for offer in offers(state, job, position).into_iter().filter(Offer::is_spare) {
        let Some(id) = narrowest(state) else { return };
        if state.attempts.get(id).is_some_and(|running| can_spread(state, &offer, running)) {
            state.attempts.add_member(id, offer.id);
        }
    }
}

/// The narrowest of the `awaited` attempts that can use more readers.
fn narrowest<'a>(state: &'a ClusterState, awaited: &[AttemptId]) -> Option<&'a RunningAttempt> {
    let wants_readers = |running: &&RunningAttempt| {
        let RunningAttempt { attempt, progress, gang, .. } = running;
        (progress.is_store_bound || is_worth_helping(running))
            && progress.done < 1.0
            && gang.len() < max_readers(&attempt.task)
    };
    let running = awaited.iter().filter_map(|&id| state.attempts.get(id));
    running.filter(wants_readers).min_by_key(|running| running.gang.len())
}

/// The `offer` was made to a job that waits for `running`, which may be another job's (journal 955).
fn can_spread(state: &ClusterState, offer: &Offer, running: &RunningAttempt) -> bool {
    state.jobs.get(running.job()).is_none_or(|job| job.welcomes(offer.id))
        && can_join(state, offer, running)
}

fn can_join(state: &ClusterState, offer: &Offer, running: &RunningAttempt) -> bool {
    !is_member(state, offer, running) && offer.can_join(&running.attempt.sizing, running.gang.len())
}

fn is_member(state: &ClusterState, offer: &Offer, running: &RunningAttempt) -> bool {
    state.attempts.on_node(offer.id).any(|other| other.attempt.id == running.attempt.id)
}
