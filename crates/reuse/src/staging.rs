//! One node's part of a copy from the cache: it stages the shards that the leader gives it.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use gridshift_runtime::{AttemptId, Buffer, Rpc};
use gridshift_shuffle::{Outcome, StagingWrites, Task};
use gridshift_storage::{CacheEntry, Claim, Destination, ResultFile, Staged, VersionDigest};
use serde::{Deserialize, Serialize};

use crate::{
    ResultDescription,
    copier::ShardCopier,
    derive::{Derivation, DeriveMemory, DerivedShards},
    entries::CachedEntries,
};

/// A leader's request that another node of its gang stage some shards from the result cache.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyShards {
    pub attempt: AttemptId,
    pub shards: Range<u32>,
    /// The input versions of each cached result, which the leader has found to be current.
    pub digests: Vec<VersionDigest>,
}

impl Rpc for CopyShards {
    const METHOD: u8 = 4;
    /// `None` if the node could not stage them all, for any reason.
    type Response = Option<CopiedShards>;
}

/// A copy from the cache is given to its nodes in batches of at most this many files. A node works
/// on two batches at once, as memory allows.
pub const COPY_BATCH_FILES: usize = 64;
/// A batch of a copy from the cache has at most this size before compression, unless one shard is
/// larger.
pub const COPY_BATCH_BYTES: u64 = 32 << 20;
/// A cached file up to this size is checksummed on the async thread, since the compute threads may
/// all be busy.
const MAX_INLINE_CHECKSUM_BYTES: u64 = 256 << 10;

/// Consecutive shards that have been staged from the cache.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopiedShards {
    /// The shards' files, in the manifest's order.
    pub files: Vec<Staged>,
    /// The shards' valid input elements in each period. Empty if the files are those of one cached
    /// result, whose entry has the counts.
    pub valid_by_period: Vec<u64>,
}

impl CopiedShards {
    /// Adds the shards that follow these.
    pub fn append(&mut self, Self { files, valid_by_period }: Self) {
        self.files.extend(files);
        self.valid_by_period.resize(self.valid_by_period.len().max(valid_by_period.len()), 0);
        self.valid_by_period.iter_mut().zip(valid_by_period).for_each(|(sum, valid)| *sum += valid);
    }
}

impl ResultDescription {
    /// The least memory in which a node can make this result's shards from `sources`.
    pub fn min_derive_bytes(&self, sources: &[&Self]) -> u64 {
        DeriveMemory::new(self, sources.iter().copied()).bytes(1, 1)
    }
}

impl ShardCopier {
    /// Stages `shards` for a leader, which has found that entries with these `digests` are current.
    pub async fn stage_for_leader(
        &self,
        digests: &[VersionDigest],
        shards: Range<u32>,
    ) -> Result<CopiedShards, Outcome> {
        let Self { worker, scope, attempt, .. } = self;
        let entries = CachedEntries::load(self).await?;
        let claim = attempt.claim.filter(|_| entries.digests() == digests);
        let dest =
            scope.host().destination(&attempt.dest)?.copying_within(worker.copy_budget.clone());
        self.stage(&entries, &dest, claim.ok_or(Outcome::CacheMiss)?, shards).await
    }

    /// Stages `shards` under names of their own, so it is safe if another node stages them too.
    pub async fn stage(
        &self,
        entries: &CachedEntries,
        dest: &Destination,
        claim: Claim,
        shards: Range<u32>,
    ) -> Result<CopiedShards, Outcome> {
        let (index, writer) = (self.attempt.task.sub_shuffle.index, self.scope.host().random());
        let staging = &StagingWrites::begin(&self.scope, dest, claim, index);
        let stage = |file| {
            staging.add(move |dest| async move { dest.stage(claim, index, writer, file).await })
        };
        let mut copied = CopiedShards::default();
        match entries {
            CachedEntries::Same(entry) => {
                let arrays = entry.files.len() / self.attempt.task.sub_shuffle.shards() as usize;
                let copy = |number| async move {
                    Ok::<_, Outcome>(stage(self.read_file(entry, arrays, number).await?).await?)
                };
                let numbers =
                    stream::iter(shards.start as usize * arrays..shards.end as usize * arrays);
                let files = numbers.map(copy).buffered(COPY_BATCH_FILES);
                copied.files = files.try_collect().await?;
            }
            CachedEntries::Containing(derivation) => {
                let derive = |group| async move {
                    let DerivedShards { files, valid_by_period } =
                        derivation.derive(self, group).await?;
                    let files = try_join_all(files.into_iter().map(stage)).await?;
                    Ok::<_, Outcome>(CopiedShards { files, valid_by_period })
                };
                let Derivation { shards_per_group, groups_in_flight, .. } = **derivation;
                let groups = stream::iter(split(shards, shards_per_group));
                let mut groups = groups.map(derive).buffered(groups_in_flight);
                while let Some(group) = groups.try_next().await? {
                    copied.append(group);
                }
            }
        }
        Ok(copied)
    }

    /// Reads and verifies the file with this `number` of a result that has so many `arrays`. The
    /// file's bytes hold their reservation. It needs no CPU permit.
    async fn read_file(
        &self,
        entry: &CacheEntry,
        arrays: usize,
        number: usize,
    ) -> Result<ResultFile, Outcome> {
        let (task, budgets) = (&self.attempt.task, &self.worker.budgets);
        let (len, checksum) = entry.files[number];
        let reservation = budgets.memory_queue.reserve(len, &self.priority).await;
        // The store allocates the bytes. An empty buffer holds their reservation, so that the
        // buffer pool counts it and evicts as much free memory.
        let reservation = budgets.buffer_pool.buffer(reservation, 0);
        let bytes = self.cache.file(entry, number).await?;
        let bytes = bytes.ok_or(Outcome::BadCacheEntry(entry.key))?;
        let bytes = Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation });
        let key =
            task.encoder.key(number % arrays, &task.sub_shuffle.shard((number / arrays) as u32));
        let file = if len <= MAX_INLINE_CHECKSUM_BYTES {
            ResultFile::new(key, bytes)
        } else {
            self.scope.blocking(|| ResultFile::new(key, bytes)).await
        };
        if file.checksum == checksum { Ok(file) } else { Err(Outcome::BadCacheEntry(entry.key)) }
    }
}

/// Bytes that keep their memory reserved for as long as anybody holds them.
struct ReservedBytes {
    bytes: Bytes,
    _reservation: Buffer,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The shards of `task`, in the batches in which they are given to nodes.
pub(crate) fn batches(task: &Task) -> impl Iterator<Item = Range<u32>> + use<> {
    let shards = task.sub_shuffle.shards();
    let shard_bytes = task.max_result_bytes().div_ceil(shards.into());
    let arrays = task.result_files() / u64::from(shards);
    let len = (COPY_BATCH_BYTES / shard_bytes).min(COPY_BATCH_FILES as u64 / arrays);
    split(0..shards, len.max(1) as u32)
}

/// Cuts `shards` into consecutive ranges of at most `len`.
pub(crate) fn split(shards: Range<u32>, len: u32) -> impl Iterator<Item = Range<u32>> {
    let end = shards.end;
    shards.step_by(len as usize).map(move |start| start..end.min(start.saturating_add(len)))
}
