//! Writing the cache's entries, and loading and checking those that an attempt copies from.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};
use gridshift_shuffle::{Outcome, Reuse, Task};
use gridshift_storage::{Cache, CacheEntry, CacheKey, Manifest, Version, VersionDigest};

use crate::{ResultDescription, copier::ShardCopier, derive::Derivation};

/// How many entries are read at once. Each lists its files, which takes up to 100 kB.
const MAX_ENTRIES_IN_FLIGHT: usize = 8;

/// Completes the result of `task` in the cache, once its owners have written its files. `manifest`
/// must be the leader's own, made from inputs with these `versions`. Returns the result's size there.
pub(crate) async fn keep(
    cache: &Cache,
    key: CacheKey,
    task: &Task,
    manifest: &Manifest,
    versions: &[Version],
) -> Option<u64> {
    let description = ResultDescription::of(task);
    let describing = description.as_ref().map(|it| cache.put_description(key, it.encode()));
    let is_listed = description.as_ref().is_some_and(|it| it.listed_inputs() > 0);
    let listing = is_listed.then(|| cache.put_versions(key, versions));
    let (entry_bytes, ..) = futures::join!(
        cache.put_entry(key, manifest),
        OptionFuture::from(describing),
        OptionFuture::from(listing)
    );
    Some(entry_bytes? + description.map_or(0, |it| it.stored_bytes()))
}

/// The cached results that an attempt's files are made from.
pub(crate) enum CachedEntries {
    /// A result with exactly the wanted files.
    Same(CacheEntry),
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
            let entry = cache.entry(key).await.filter(|entry| {
                entry.files.len() as u64 == task.result_files()
                    && entry.files.iter().all(|&(len, _)| len <= max_bytes)
            });
            return entry.map(Self::Same).ok_or(Outcome::BadCacheEntry(key));
        }
        let load = |key| async move {
            let (entry, description) =
                futures::join!(cache.entry(key), ResultDescription::load(cache, key));
            entry.zip(description).ok_or(Outcome::BadCacheEntry(key))
        };
        let loads = stream::iter(attempt.reuse.cached_sources().to_vec()).map(load);
        let sources = loads.buffered(MAX_ENTRIES_IN_FLIGHT).try_collect().await?;
        Ok(Self::Containing(Derivation::new(task, sources, max_bytes)?.into()))
    }

    fn entries(&self) -> Vec<&CacheEntry> {
        match self {
            Self::Same(entry) => vec![entry],
            Self::Containing(it) => it.sources.iter().map(|source| &source.entry).collect(),
        }
    }

    /// The job that computed the first of the results.
    pub fn job(&self) -> u64 {
        self.entries()[0].job
    }

    /// The input versions of each result. With its key, they decide all that a result holds.
    pub fn digests(&self) -> Vec<VersionDigest> {
        self.entries().into_iter().map(|entry| entry.versions).collect()
    }

    /// Fails unless each of the attempt's inputs had its version of `now` when the results were computed.
    /// A result's other inputs do not matter, and the source is not asked about them.
    pub async fn check_versions(
        &self,
        copier: &ShardCopier,
        now: &[Version],
    ) -> Result<(), Outcome> {
        let ShardCopier { cache, worker, attempt, priority, .. } = copier;
        let task = &attempt.task;
        let sources = match self {
            Self::Same(entry) if entry.versions == VersionDigest::of(now) => return Ok(()),
            Self::Same(entry) => return Err(Outcome::BadCacheEntry(entry.key)),
            Self::Containing(derivation) => &derivation.sources,
        };
        for source in sources {
            let (key, cached) = (source.entry.key, &source.description.sub_shuffle);
            let (inputs, budgets) = (cached.inputs() as usize, &worker.budgets);
            let common = task.sub_shuffle.common_inputs(cached);
            let common = common.ok_or(Outcome::BadCacheEntry(key))?;
            // The list is held twice: as it is stored, and parsed.
            let bytes = (2 * size_of::<Version>() * inputs) as u64;
            let reserving =
                budgets.memory_queue.reserve(bytes.min(budgets.memory.capacity()), priority);
            let _list = budgets.buffer_pool.buffer(reserving.await, 0);
            let mut versions = if common.size_hint().0 == inputs {
                vec![Version::ABSENT; inputs]
            } else {
                cache.versions(key, inputs).await.ok_or(Outcome::BadCacheEntry(key))?
            };
            // The digest then matches only if the common inputs are unchanged and the list is intact.
            common.for_each(|(ours, theirs)| versions[theirs as usize] = now[ours as usize]);
            if VersionDigest::of(&versions) != source.entry.versions {
                return Err(Outcome::BadCacheEntry(key));
            }
        }
        Ok(())
    }
}
