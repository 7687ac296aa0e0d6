//! Whether a job's sub-shuffles precompute statistics, and what has come of that (journal 089).

use std::{collections::BTreeMap, sync::Arc};

use gridshift_events::Event;
use gridshift_failure::Failure;
use gridshift_reuse::ResultDescription;

use super::{Job, Precomputation};

/// How often one sub-shuffle may precompute bands that lie apart, with cached ones between them.
const MAX_ROUNDS: u32 = 3;

/// Each sub-shuffle precomputes at most [`MAX_ROUNDS`] times, and after one failure none does. So
/// precomputing can delay a job, but never keep it from finishing.
#[derive(Clone, Default)]
pub(super) struct PrecomputeHistory {
    /// The sub-shuffles whose statistics are made, and that have yet to be derived from them. Each has
    /// the number of attempts that have made some.
    finished: BTreeMap<u64, u32>,
    /// Why the job no longer precomputes.
    failure: Option<Failure>,
    /// How many sub-shuffles have precomputed the statistics of a declaration.
    pub computed: u64,
    /// How many sub-shuffles were derived from statistics, whichever job made those.
    pub served: u64,
}

impl PrecomputeHistory {
    pub fn on_committed(&mut self, index: u64) {
        self.finished.remove(&index);
    }
}

impl Job {
    /// Whether the job exists only to precompute (`precompute --fill`).
    pub(crate) fn is_fill(&self) -> bool {
        self.record.submission.fill
    }

    /// The statistics that sub-shuffle `index` may precompute. They come with the cache keys.
    pub(crate) fn precomputation(&self, index: u64) -> Option<&Arc<Precomputation>> {
        let may_precompute = self.precomputing.failure.is_none() && self.rounds_left(index) > 0;
        self.cache_keys.precomputation(index).filter(|_| may_precompute)
    }

    /// How many more attempts at sub-shuffle `index` may precompute declared statistics.
    pub(crate) fn rounds_left(&self, index: u64) -> u32 {
        let rounds = if self.is_fill() { 1 } else { MAX_ROUNDS };
        rounds.saturating_sub(self.precomputing.finished.get(&index).copied().unwrap_or(0))
    }

    /// Whether sub-shuffle `index` may still be computed as part of a task that other jobs share.
    pub(crate) fn may_precompute(&self, index: u64) -> bool {
        self.precomputing.failure.is_none() && !self.has_precomputed(index)
    }

    /// The descriptions that are at hand of sub-shuffles that have yet to commit, with their indices.
    pub(crate) fn uncommitted_descriptions(
        &self,
    ) -> impl Iterator<Item = (u64, &ResultDescription)> {
        self.cache_keys.descriptions().filter(|&(index, _)| !self.tally.contains(index))
    }

    /// Whether sub-shuffle `index` has made its statistics, and has yet to be derived from them.
    pub(crate) fn has_precomputed(&self, index: u64) -> bool {
        self.precomputing.finished.contains_key(&index)
    }

    pub(crate) fn on_precomputed(&mut self, index: u64, is_declared: bool) {
        let rounds = self.precomputing.finished.entry(index).or_default();
        *rounds += 1;
        self.precomputing.computed += u64::from(is_declared && *rounds == 1);
    }

    pub(crate) fn on_derived_from_statistics(&mut self) {
        self.precomputing.served += 1;
    }

    /// From now on the job computes only what it was asked for.
    pub(crate) fn stop_precomputing(&mut self, error: &Failure) {
        if self.precomputing.failure.is_none() {
            Event::PrecomputeFailed { job: self.id().to_string(), error: error.to_string() }.emit();
            self.precomputing.failure = Some(error.clone());
        }
    }

    /// Why the job no longer precomputes.
    pub(crate) fn precompute_failure(&self) -> Option<&Failure> {
        self.precomputing.failure.as_ref()
    }
}
