//! Staging a sub-shuffle's files from the result cache, in place of computing them (journal 013).

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_reduce::output_arrays;
use gridshift_runtime::{Priority, Scope};
use gridshift_storage::{
    CacheKey, Claim, Costs, Destination, Manifest, ResultFile, Staged, Version, VersionDigest,
};
use gridshift_tuning::tuning;

use super::Outcome;
use crate::{Attempt, owner::StagingWrites, worker::WorkerContext};

/// A leader's copy of a cached result. It needs no gang and no CPU permit.
pub(super) struct CacheRestore<'a> {
    pub worker: &'a WorkerContext,
    pub scope: &'a Scope,
    pub attempt: &'a Attempt,
    pub dest: &'a Destination,
    pub claim: Claim,
    pub priority: &'a Priority,
}

impl CacheRestore<'_> {
    /// Stages all files, if the cache has them for exactly these `input_versions`.
    pub async fn stage(
        &self,
        key: CacheKey,
        input_versions: impl Future<Output = gridshift_formats::Result<Vec<Version>>>,
    ) -> Result<Manifest, Outcome> {
        let (task, write_id) = (&self.attempt.task, self.scope.host().random());
        let (cache, memory) = (&self.worker.cache, &self.worker.budgets.memory);
        let fields = output_arrays(&task.reduce, &task.encoding).len();
        let (entry, versions) = futures::join!(cache.entry(key), input_versions);
        let versions = VersionDigest::of(&versions?);
        let entry = entry.filter(|entry| {
            entry.is_from(versions)
                && entry.files.len() == task.sub_shuffle.shards() as usize * fields
                && entry.files.iter().all(|&(len, _)| len <= memory.capacity())
        });
        let entry = &entry.ok_or(Outcome::CacheMiss)?;

        let (claim, index) = (self.claim, task.sub_shuffle.index);
        let writes = &StagingWrites::begin(self.scope, self.dest, claim, index);
        let copy = |number: usize| async move {
            let (len, checksum) = entry.files[number];
            let reservation = self.worker.budgets.memory_queue.reserve(len, self.priority).await;
            // The store allocates the bytes. An empty buffer holds their reservation, so that the
            // buffer pool counts it and evicts as much free memory.
            let reservation = self.worker.budgets.buffer_pool.buffer(reservation, 0);
            let bytes = cache.file(entry, number).await.ok_or(Outcome::CacheMiss)?;
            let shard = task.sub_shuffle.shard((number / fields) as u32);
            let key = task.encoder.key(number % fields, &shard);
            let sum = || (ResultFile::new(key, bytes), reservation);
            let (file, reservation) = if len <= tuning().gang.max_inline_checksum_bytes {
                sum()
            } else {
                self.scope.blocking(sum).await
            };
            if file.checksum != checksum {
                return Err(Outcome::CacheMiss);
            }
            let stage = |dest: Destination| async move {
                let _reservation = reservation;
                dest.stage(claim, index, write_id, file).await
            };
            Ok(writes.add(stage).await?)
        };
        let copies =
            stream::iter(0..entry.files.len()).map(copy).buffered(tuning().gang.max_restored_files);
        let files: Vec<Staged> = copies.try_collect().await?;
        Ok(Manifest {
            sub_shuffle: task.sub_shuffle.index,
            label: task.sub_shuffle.label.clone(),
            job: entry.job,
            write_id,
            counts: entry.counts,
            valid_by_period: entry.valid_by_period.clone(),
            costs: Costs { bytes_written: files.iter().map(|f| f.len).sum(), ..Costs::default() },
            versions,
            files,
        })
    }
}
