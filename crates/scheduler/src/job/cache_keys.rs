//! The keys under which a job's sub-shuffles are found in the result cache (journal 013).
//!
//! A key hashes the tiles along each axis, which may be millions. So it is computed on a compute
//! thread, a few sub-shuffles ahead, and the scheduler only looks it up (journal 065).

use std::{ops::Range, sync::Arc};

use gridshift_grid::Region;
use gridshift_reuse::{Declaration, ResultDescription};
use gridshift_shuffle::Task;
use gridshift_storage::{Cache, CacheKey, DeclarationId, Sha256, panics};
use gridshift_tuning::Tuning;

use super::Job;
use crate::{Declarations, JobId, JobPlan};

/// A result is cached if it is at most its input divided by this, so that writing it twice costs
/// little (journal 013).
const CACHED_INPUT_DIVISOR: u64 = 16;
/// For how many sub-shuffles of a running job the cache keys are computed at once.
const CACHE_KEY_LOOKAHEAD: u64 = 16;

/// A result that is worth caching.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CacheCandidate {
    pub key: CacheKey,
    /// An upper bound on the result's size.
    pub max_bytes: u64,
}

impl CacheCandidate {
    /// The key and the size of the result of `task`, which has this `description`. Precomputed
    /// statistics belong to a `declaration`.
    pub fn new(
        task: &Task,
        description: Option<&ResultDescription>,
        declaration: Option<DeclarationId>,
    ) -> Self {
        let max_bytes = max_disk_bytes(task, description);
        Self { key: CacheKey::new(Sha256::of(&task.recipe()), declaration), max_bytes }
    }
}

/// The most space that the result of `task` and its `description` take in the cache.
fn max_disk_bytes(task: &Task, description: Option<&ResultDescription>) -> u64 {
    Cache::max_disk_bytes(task.result_files(), task.max_result_bytes())
        + description.map_or(0, ResultDescription::stored_bytes)
}

/// Whether a sub-shuffle is shared with other jobs through the cache.
#[derive(Clone, Copy)]
pub(crate) enum Cacheability {
    Cached(CacheCandidate),
    NotCached,
}

impl Cacheability {
    /// Writing a result twice costs little only if it is much smaller than its input, or small.
    fn of(
        task: &Task,
        description: Option<&ResultDescription>,
        limit_bytes: u64,
        tuning: &Tuning,
    ) -> Self {
        // Chunks are read whole, so a small region saves as much reading as the whole globe does.
        let read = u64::from(task.sub_shuffle.inputs()) * task.sub_shuffle.largest_input_elements();
        let input_bytes = read * task.pipeline.element_bytes();
        let worthwhile_bytes = (input_bytes / CACHED_INPUT_DIVISOR).max(tuning.small_result_bytes);
        let result_bytes = task.max_result_bytes();
        let max_bytes = max_disk_bytes(task, description);
        // Whoever owns DEST decides what an intermediate input holds, so no other job may rely on it.
        // The same goes for what a function returns.
        if task.pipeline.is_dependent()
            || task.pipeline.program.function.is_some()
            || result_bytes > worthwhile_bytes
            || max_bytes > limit_bytes
        {
            return Self::NotCached;
        }
        Self::Cached(CacheCandidate::new(task, description, None))
    }

    pub fn candidate(self) -> Option<CacheCandidate> {
        match self {
            Self::Cached(candidate) => Some(candidate),
            Self::NotCached => None,
        }
    }
}

/// The cache keys of some consecutive sub-shuffles of one job.
#[derive(Clone, Default)]
pub struct CacheKeys {
    first_index: u64,
    keys: Vec<SubShuffleKeys>,
}

#[derive(Clone)]
struct SubShuffleKeys {
    cacheability: Cacheability,
    description: Option<Arc<ResultDescription>>,
    precomputation: Option<Arc<Precomputation>>,
}

impl SubShuffleKeys {
    const NONE: Self =
        Self { cacheability: Cacheability::NotCached, description: None, precomputation: None };
}

/// The statistics that a sub-shuffle of a declared archive can be computed with (journal 089).
pub(crate) struct Precomputation {
    pub declaration: Arc<Declaration>,
    /// The declared statistics of the sub-shuffle's input chunks.
    pub declared: Arc<ResultDescription>,
    /// The key and the size of the precomputed statistics together with the job's own.
    pub candidate: CacheCandidate,
    /// Set if only this part of `declared` is to be computed, since other results have the rest.
    pub within: Option<Region>,
}

impl Precomputation {
    /// The same for sub-shuffle `index` of `plan`, with only the cells in `region`.
    pub fn only(&self, plan: &JobPlan, index: u64, region: Region) -> Option<Self> {
        let Self { declaration, declared, .. } = self;
        let task = declaration.task(&plan.physical, &plan.task_at(index), true, Some(&region))?;
        let description = ResultDescription::of(&task)?;
        Some(Self {
            declaration: declaration.clone(),
            declared: declared.clone(),
            candidate: CacheCandidate::new(&task, Some(&description), Some(declaration.id)),
            within: Some(region),
        })
    }

    /// `None` unless the `declaration` applies to the `request`, and its statistics would contain it.
    fn of(declaration: &Arc<Declaration>, plan: &JobPlan, request: &Task) -> Option<Self> {
        let task = declaration.task(&plan.physical, request, true, None)?;
        let description = ResultDescription::of(&task);
        let candidate = CacheCandidate::new(&task, description.as_ref(), Some(declaration.id));
        let statistics = ResultDescription::under(candidate.key, &task)?;
        let declared = declaration.task(&plan.physical, request, false, None)?;
        let declared = ResultDescription::under(candidate.key, &declared)?;
        (statistics.contains(&ResultDescription::of(request)?)).then(|| Self {
            declaration: declaration.clone(),
            declared: declared.into(),
            candidate,
            within: None,
        })
    }
}

impl CacheKeys {
    /// `None` if sub-shuffle `index` is not among them.
    pub(super) fn get(&self, index: u64) -> Option<Cacheability> {
        Some(self.at(index)?.cacheability)
    }

    fn at(&self, index: u64) -> Option<&SubShuffleKeys> {
        self.keys.get(index.checked_sub(self.first_index)? as usize)
    }

    pub(super) fn precomputation(&self, index: u64) -> Option<&Arc<Precomputation>> {
        self.at(index)?.precomputation.as_ref()
    }

    /// The index and the description of each that has one.
    pub(super) fn descriptions(&self) -> impl Iterator<Item = (u64, &ResultDescription)> {
        let indexed = (self.first_index..).zip(&self.keys);
        indexed.filter_map(|(index, keys)| Some((index, keys.description.as_deref()?)))
    }

    /// What sub-shuffle `index` holds, if it is among them and other results may contain it.
    pub(super) fn description(&self, index: u64) -> Option<&Arc<ResultDescription>> {
        self.at(index)?.description.as_ref()
    }
}

/// The outcome of the last search for cached results that contain a job's next sub-shuffle. It saves
/// searching again in every round while the job waits.
#[derive(Clone)]
pub(crate) struct CoverSearch {
    /// The sub-shuffle's index.
    pub index: u64,
    /// The search saw the descriptions with lower sequence numbers.
    pub next_sequence: u64,
    /// The results that together contain the sub-shuffle, if the search found any.
    pub found: Option<Vec<CacheKey>>,
}

/// All that is needed to compute [`CacheKeys`] outside the scheduler's lock.
#[derive(Clone)]
pub struct CacheKeyRequest {
    job: JobId,
    plan: Arc<JobPlan>,
    indices: Range<u64>,
    /// Larger results are not cached.
    limit_bytes: u64,
    declarations: Declarations,
    is_fill: bool,
    tuning: Tuning,
}

impl CacheKeyRequest {
    /// A request for the keys from sub-shuffle `index` on. A queued job gets only one, since
    /// thousands of them may ask at once after a failover.
    pub(super) fn new(
        job: &Job,
        index: u64,
        limit_bytes: u64,
        declarations: Declarations,
        tuning: Tuning,
    ) -> Self {
        let count = if job.has_begun() { CACHE_KEY_LOOKAHEAD } else { 1 };
        let indices = index..(index + count).min(job.plan().physical.sub_shuffles());
        let (plan, is_fill) = (job.plan().clone(), job.is_fill());
        Self { job: job.id(), plan, indices, limit_bytes, declarations, is_fill, tuning }
    }

    /// Computes the keys. A sub-shuffle on which that panics is not cached.
    pub fn run(&self) -> (JobId, CacheKeys) {
        let keys = (self.indices.clone())
            .map(|index| panics::catch(|| self.keys_of(index)).unwrap_or(SubShuffleKeys::NONE));
        (self.job, CacheKeys { first_index: self.indices.start, keys: keys.collect() })
    }

    fn keys_of(&self, index: u64) -> SubShuffleKeys {
        let task = self.plan.task_at(index);
        let precomputation = (self.declarations.iter())
            .find_map(|declaration| Precomputation::of(declaration, &self.plan, &task))
            .map(Arc::new);
        if self.is_fill {
            // A fill wants nothing but the declared statistics.
            let description = precomputation.as_ref().map(|wanted| wanted.declared.clone());
            return SubShuffleKeys { description, precomputation, ..SubShuffleKeys::NONE };
        }
        let description = ResultDescription::of(&task);
        let cacheability =
            Cacheability::of(&task, description.as_ref(), self.limit_bytes, &self.tuning);
        SubShuffleKeys { cacheability, description: description.map(Arc::new), precomputation }
    }
}
