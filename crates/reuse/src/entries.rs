//! Writing the cache's entries, and loading and checking those that an attempt copies from.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use gridshift_plan::SubShuffle;
use gridshift_shuffle::{Inputs, Outcome, Reuse, Task};
use gridshift_storage::{
    Cache, CacheEntry, CacheKey, Counts, Manifest, RecentSince, StoredCounts, Version,
    VersionDigest,
};

use crate::{
    ResultDescription,
    copier::ShardCopier,
    derive::{CachedSource, Derivation},
};

/// How many entries are read at once. Each lists its files, which takes up to 100 kB.
const MAX_ENTRIES_IN_FLIGHT: usize = 8;

/// The description of an attempt's own result, and that of a cached one which has some of it.
type WantedAndCached<'a> = (&'a ResultDescription, &'a ResultDescription);

/// Completes the result of `task` in the cache, once its owners have written its files. `manifest`
/// must be the leader's own, made from inputs with these `versions`. Returns the result's size there.
pub(crate) async fn keep(
    cache: &Cache,
    key: CacheKey,
    task: &Task,
    manifest: &Manifest,
    versions: &[Version],
) -> Option<u64> {
    let description = ResultDescription::under(key, task);
    let describing =
        description.as_ref().map(|description| cache.put_description(key, description.encode()));
    let is_listed = description.as_ref().is_some_and(|description| description.listed_inputs() > 0);
    let listing = is_listed.then(|| cache.put_versions(key, versions));
    let (entry_bytes, ..) = futures::join!(
        cache.put_entry(key, manifest),
        OptionFuture::from(describing),
        OptionFuture::from(listing)
    );
    Some(entry_bytes? + description.map_or(0, |description| description.stored_bytes()))
}

/// The cached results that an attempt's files are made from.
pub(crate) enum CachedEntries {
    /// A result with exactly the wanted files.
    Same(Box<CacheEntry>),
    /// Results that together contain the wanted one.
    Containing(Arc<Derivation>),
}

impl CachedEntries {
    /// Loads the entries that the copier's attempt names. It does not check that they are current.
    pub async fn load(copier: &ShardCopier) -> Result<Self, Outcome> {
        let ShardCopier { cache, worker, attempt, .. } = copier;
        let task = &attempt.task;
        let max_bytes = worker.budgets.memory.capacity();
        if let Reuse::Copy(key) = attempt.reuse {
            let entry = cache.entry(key).await?.filter(|entry| {
                entry.files.len() as u64 == task.result_files()
                    && entry.files.iter().all(|&(len, _)| len <= max_bytes)
            });
            return entry.map(Box::new).map(Self::Same).ok_or(Outcome::BadCacheEntry(key));
        }
        let load = |key| async move {
            let (entry, description) =
                futures::try_join!(cache.entry(key), ResultDescription::load(cache, key))?;
            entry.zip(description).ok_or(Outcome::BadCacheEntry(key))
        };
        let loads = stream::iter(attempt.reuse.cached_sources().to_vec()).map(load);
        let sources = loads.buffered(MAX_ENTRIES_IN_FLIGHT).try_collect().await?;
        Ok(Self::Containing(Derivation::new(task, sources, max_bytes)?.into()))
    }

    fn entries(&self) -> Vec<&CacheEntry> {
        match self {
            Self::Same(entry) => vec![entry],
            Self::Containing(derivation) => {
                derivation.sources.iter().map(|source| &source.entry).collect()
            }
        }
    }

    /// What the entries tell of the stored values of `task`, which has these `counts`. They do not tell in which
    /// part of a containing result a value is missing.
    pub fn stored_counts(&self, task: &Task, counts: Counts) -> Option<StoredCounts> {
        if let Self::Same(entry) = self {
            return entry.stored;
        }
        let lacks_none = |entry: &&CacheEntry| entry.stored.is_some_and(|own| own.missing == 0);
        (!task.counts_stored_values() || self.entries().iter().all(lacks_none))
            .then(|| task.stored_counts(counts, gridshift_storage::MissingValues::default()))
    }

    /// The job that computed the first of the results.
    pub fn job(&self) -> u64 {
        self.entries()[0].job
    }

    /// The input versions of each result. With its key, they decide all that a result holds.
    pub fn digests(&self) -> Vec<VersionDigest> {
        self.entries().into_iter().map(|entry| entry.versions).collect()
    }

    /// The hash of the elements in the inputs of `wanted` that are `partly_filled` (ascending). That of
    /// containing results covers their other elements too, and so comes with their keys (journal 934).
    pub fn element_hashes(
        &self,
        wanted: &SubShuffle,
        partly_filled: &[u32],
    ) -> Option<(u64, Vec<CacheKey>)> {
        let sources = match self {
            Self::Same(entry) => return Some((entry.versions.partly_filled?.elements, Vec::new())),
            // The task's view could not read the inputs of those results again.
            Self::Containing(all) if partly_filled.is_empty() || all.wanted.has_gaps() => {
                return None;
            }
            Self::Containing(derivation) => &derivation.sources,
        };
        let (mut sum, mut keys) = (0_u64, Vec::new());
        for CachedSource { entry, description, .. } in sources {
            let mut common = wanted.common_inputs(&description.sub_shuffle)?;
            if common.any(|(ours, _)| partly_filled.binary_search(&ours).is_ok()) {
                sum = sum.wrapping_add(entry.versions.partly_filled?.elements);
                keys.push(entry.key);
            }
        }
        (keys.len() <= Manifest::MAX_HASHED_WITH).then_some((sum, keys))
    }

    /// Fails unless each of the attempt's `inputs` is what it was when the results were computed.
    /// `now` has their versions. A result's other inputs do not matter, and the source is not asked
    /// about them. Returns the results whose recent inputs have settled since.
    pub async fn check_versions<'a>(
        &'a self,
        copier: &ShardCopier,
        inputs: &Inputs<'_>,
        now: &'a [Version],
    ) -> Result<Vec<SettledResult<'a>>, Outcome> {
        let results: Vec<_> = match self {
            Self::Same(entry) => vec![(&**entry, None)],
            Self::Containing(derivation) => {
                let sources = derivation.sources.iter();
                let of_source = |source: &'a CachedSource| {
                    (&source.entry, Some((&derivation.wanted, &source.description)))
                };
                sources.map(of_source).collect()
            }
        };
        let (is_at_rest, mut settled) = (!now.iter().any(|version| version.is_recent()), vec![]);
        for (entry, description) in results {
            if had_versions(copier, entry, description, now).await? {
                continue;
            }
            // The versions may differ only because other files were recent then than are now.
            let is_current = (entry.versions.recent.is_some() || !is_at_rest) && {
                let versions = inputs.versions_as_in(&entry.versions).await?;
                had_versions(copier, entry, description, &versions).await?
            };
            if !is_current {
                return Err(Outcome::BadCacheEntry(entry.key));
            }
            // `now` was listed before the contents were compared, so it stands for those contents.
            if is_at_rest {
                settled.extend(SettledResult::of(&copier.attempt.task, entry, description, now));
            }
        }
        Ok(settled)
    }
}

/// A cached result of recent files, which are now at rest and have the same contents.
pub(crate) struct SettledResult<'a> {
    entry: &'a CacheEntry,
    versions: &'a [Version],
    /// Whether the cache holds a list of the result's versions.
    is_listed: bool,
}

impl<'a> SettledResult<'a> {
    /// `None` unless the result has just the inputs of `task`, whose `versions` are given.
    fn of(
        task: &Task,
        entry: &'a CacheEntry,
        description: Option<WantedAndCached>,
        versions: &'a [Version],
    ) -> Option<Self> {
        let listed_inputs = match description {
            None => ResultDescription::under(entry.key, task).map_or(0, |own| own.listed_inputs()),
            Some((wanted, cached)) => {
                let common = wanted.common_inputs(cached)?;
                let is_same = common.len() == versions.len()
                    && common.len() == cached.inputs() as usize
                    && common.iter().all(|(ours, theirs)| ours == theirs);
                is_same.then(|| cached.listed_inputs())?
            }
        };
        Some(Self { entry, versions, is_listed: listed_inputs > 0 })
    }

    /// Stores the result's new versions, so that later jobs need not read those files again.
    pub async fn store(&self, cache: &Cache) {
        let digest = VersionDigest::of(self.versions, RecentSince::NEVER);
        let listing = self.is_listed.then(|| cache.put_versions(self.entry.key, self.versions));
        futures::join!(cache.refresh_entry(self.entry, digest), OptionFuture::from(listing));
    }
}

/// Whether the attempt's inputs had the versions `now` when `entry` was computed. A result that is
/// not the attempt's own comes with its `description`.
async fn had_versions(
    ShardCopier { cache, worker, priority, .. }: &ShardCopier,
    entry: &CacheEntry,
    description: Option<WantedAndCached<'_>>,
    now: &[Version],
) -> Result<bool, Outcome> {
    let Some((wanted, cached)) = description else { return Ok(entry.versions.matches(now)) };
    let (key, inputs, budgets) = (entry.key, cached.inputs() as usize, &worker.budgets);
    // The list is held twice: as it is stored, and parsed. The common inputs take as much again.
    let bytes = (4 * size_of::<Version>() * inputs) as u64;
    let reserving = budgets.memory_queue.reserve(bytes.min(budgets.memory.capacity()), priority);
    let _list = budgets.buffer_pool.buffer(reserving.await, 0);
    let common = wanted.common_inputs(cached).ok_or(Outcome::BadCacheEntry(key))?;
    let mut versions = if common.len() == inputs {
        vec![Version::ABSENT; inputs]
    } else {
        cache.versions(key, inputs).await?.ok_or(Outcome::BadCacheEntry(key))?
    };
    // The digest then matches only if the common inputs are unchanged and the list is intact.
    for (ours, theirs) in common {
        versions[theirs as usize] = now[ours as usize];
    }
    Ok(entry.versions.matches(&versions))
}
