//! When the store last let the nodes read each sub-shuffle's inputs (journal 1443).
//!
//! Cached data may serve a job only if the store has allowed reading every input **after that job was
//! submitted**. Asking takes a request for each object. But one answer holds for all jobs that were
//! open when it was asked for, for [a while](MAX_CHECK_AGE). So the jobs of a burst seldom have to ask again.
//! Only one copy at a time asks about the same inputs. Those that wait for it share the next check at the latest.

use std::{collections::BTreeMap, time::Duration};

use gridshift_local_cache::ChunkKey;
use gridshift_runtime::AttemptId;
use gridshift_shuffle::Task;
use tokio::time::Instant;

use super::{DispatchRound, NextSubShuffle};

/// A check holds for attempts that begin within this time of it, however long their jobs have been open
/// (journal 2755).
const MAX_CHECK_AGE: Duration = Duration::from_mins(5);
/// How many boxes of inputs are remembered. One that is forgotten is only checked again.
const MAX_BOXES: usize = 1000;

/// All the stored chunks of one array from a first to a last, along each axis.
type InputBox = [ChunkKey; 2];

/// For each box, when the last attempt began that then read or checked all of it.
#[derive(Default)]
pub(super) struct ConfirmedAccess(BTreeMap<InputBox, Instant>);

impl ConfirmedAccess {
    /// Whether all of `inputs` could be read after `submitted`.
    pub fn holds_since(&self, inputs: InputBox, submitted: Instant) -> bool {
        self.0.get(&inputs).is_some_and(|&began| began > submitted)
    }

    /// An attempt that `began` then has read or checked all of `inputs`.
    pub fn add(&mut self, inputs: InputBox, began: Instant) {
        self.0.entry(inputs).and_modify(|last| *last = began.max(*last)).or_insert(began);
        if self.0.len() > MAX_BOXES
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|&(_, began)| began)
        {
            self.0.remove(&oldest);
        }
    }
}

impl DispatchRound<'_> {
    /// The time after which a check of access must have begun to hold for `next`.
    pub(super) fn access_check_cutoff(&self, next: NextSubShuffle) -> Instant {
        let age = self.job(next).age(self.now).min(MAX_CHECK_AGE);
        self.now.checked_sub(age).unwrap_or(self.now)
    }

    /// Whether a check of all the inputs of `next` holds for its job.
    pub(super) fn is_access_confirmed(&self, next: NextSubShuffle) -> bool {
        let (confirmed, cutoff) =
            (&self.dispatcher.confirmed_access, self.access_check_cutoff(next));
        let inputs = self.job(next).plan().input_box(next.index);
        inputs.is_some_and(|inputs| confirmed.holds_since(inputs, cutoff))
    }

    /// Whether a copy of `next` would have to ask the store about each object that its `task` reads.
    pub(super) fn must_check_each(&self, next: NextSubShuffle, task: &Task) -> bool {
        let job = self.job(next);
        job.estimate().store.is_some()
            && task.needs_check_of_each_object(&job.record().uniform_archives)
            && !self.is_access_confirmed(next)
    }

    /// The inputs of `next`, if they [must be checked](Self::must_check_each) and other jobs could share that.
    pub(super) fn unconfirmed_inputs(&self, next: NextSubShuffle, task: &Task) -> Option<InputBox> {
        self.job(next).plan().input_box(next.index).filter(|_| self.must_check_each(next, task))
    }

    /// The copy that is asking the store about each of these `inputs`.
    pub(super) fn running_check(&self, inputs: InputBox) -> Option<AttemptId> {
        let mut copies = self.state.attempts.iter().filter(|running| running.is_copy());
        let check =
            copies.find(|copy| copy.confirms_access.is_some_and(|(asked, _)| asked == inputs));
        check.map(|copy| copy.attempt.id)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_check_holds_only_for_its_own_inputs_and_for_jobs_submitted_before_it_began() {
        let (year, half_year) = ([0, 364].map(ChunkKey::from), [0, 180].map(ChunkKey::from));
        let start = Instant::now();
        let [before, began, after] = [0, 1, 2].map(|seconds| start + Duration::from_secs(seconds));
        let mut confirmed = ConfirmedAccess::default();
        confirmed.add(half_year, began);
        confirmed.add(half_year, before);
        assert!(confirmed.holds_since(half_year, before));
        assert!(!confirmed.holds_since(half_year, after) && !confirmed.holds_since(year, before));
    }
}
