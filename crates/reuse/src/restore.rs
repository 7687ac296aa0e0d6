//! Staging a sub-shuffle's files from the result cache, in place of computing them (journals 013 and
//! 067).
//!
//! The leader checks the cache's entries, and then all nodes of the gang take batches of shards from
//! one work queue. A node that fails is given no more, and its batches go back in the queue.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use futures::future::{join_all, try_join_all};
use gridshift_events::Event;
use gridshift_runtime::Peer;
use gridshift_shuffle::{Inputs, Outcome};
use gridshift_storage::{Claim, Costs, Counts, Destination, Manifest, VersionDigest};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    access::AccessChecks,
    copier::ShardCopier,
    entries::CachedEntries,
    staging::{CopiedShards, CopyShards},
};

/// How many batches a node works on at once, so that it is not idle while one of them ends.
const BATCHES_PER_NODE: usize = 2;

/// A leader's copy from the cache.
pub(crate) struct CacheRestore<'a> {
    pub copier: ShardCopier,
    pub access: &'a AccessChecks,
    pub gang: &'a watch::Sender<Vec<Peer>>,
    pub dest: Option<(&'a Destination, Claim)>,
}

/// The batches of shards that nobody works on, and those that are staged.
struct CopyQueue {
    waiting: Mutex<VecDeque<Range<u32>>>,
    /// The staged batches, by their first shards.
    staged: Mutex<BTreeMap<u32, CopiedShards>>,
}

impl CopyQueue {
    fn take(&self) -> Option<Range<u32>> {
        self.waiting.lock().pop_front()
    }
}

impl CacheRestore<'_> {
    /// Stages all files, if the cache has their values for the `inputs` as they are now.
    pub async fn stage(&self, inputs: &Inputs<'_>) -> Result<Manifest, Outcome> {
        let ShardCopier { cache, scope, attempt, .. } = &self.copier;
        let (access, entries, versions) = futures::join!(
            self.access.check_on_gang(&self.copier, self.gang),
            CachedEntries::load(&self.copier),
            inputs.versions()
        );
        // The user can read staged files, so nothing is staged before access is confirmed.
        let ((), versions, entries) = (access?, versions?, entries?);
        let settled = entries.check_versions(&self.copier, inputs, &versions).await?;

        let CopiedShards { files, valid_by_period } = self.stage_all(&entries).await?;
        // Only now, since the gang's other nodes have had to find the entries as the leader did.
        join_all(settled.iter().map(|result| result.store(cache))).await;
        let sub_shuffle = &attempt.task.sub_shuffle;
        let (counts, valid_by_period) = match &entries {
            CachedEntries::Same(entry) => (entry.counts, entry.valid_by_period.clone()),
            // Each element is in one cell, and the seal of that cell's result counted it once.
            CachedEntries::Containing(_) => {
                let (all, valid) = (sub_shuffle.elements(), valid_by_period.iter().sum());
                (Counts { planned: all, read: all, received: all, valid }, valid_by_period)
            }
        };
        let (elements, hashed_with) =
            entries.element_hashes(sub_shuffle, &inputs.partly_filled().await).unwrap_or_default();
        let partly_filled = inputs.record_partly_filled(&versions, elements).await;
        Ok(Manifest {
            renamed_by: None,
            sub_shuffle: sub_shuffle.index,
            label: sub_shuffle.label.clone(),
            job: entries.job(),
            write_id: scope.host().random(),
            counts,
            valid_by_period,
            costs: Costs { bytes_written: files.iter().map(|f| f.len).sum(), ..Costs::default() },
            versions: VersionDigest::of(&versions, attempt.recent_since)
                .with_partly_filled(partly_filled),
            hashed_with,
            may_have_filled: attempt.task.pipeline.fills_absent_chunks(),
            absent_elements: None,
            stored: entries.stored_counts(&attempt.task, counts),
            recipe: attempt.task.manifest_recipe(),
            kept_from: None,
            files,
            references: Vec::new(),
        })
    }

    async fn stage_all(&self, entries: &CachedEntries) -> Result<CopiedShards, Outcome> {
        let ShardCopier { worker, attempt, .. } = &self.copier;
        let Some(dest) = self.dest else { return Ok(CopiedShards::default()) };
        let waiting = Mutex::new(crate::staging::batches(&attempt.task).collect());
        let queue = &CopyQueue { waiting, staged: Mutex::default() };
        let (gang, digests) = (self.gang.borrow().clone(), &entries.digests());
        Event::CopyStarted {
            label: attempt.task.sub_shuffle.label.clone(),
            is_derived: matches!(entries, CachedEntries::Containing(_)),
            results: digests.len(),
            nodes: gang.len(),
        }
        .emit();

        let here =
            || try_join_all((0..BATCHES_PER_NODE).map(|_| self.work_here(entries, dest, queue)));
        let others = gang.iter().filter(|peer| peer.id != worker.me.id);
        let others = (0..BATCHES_PER_NODE).flat_map(|_| others.clone());
        let elsewhere =
            join_all(others.map(|peer| self.work_on(peer, digests, queue)).collect::<Vec<_>>());
        futures::try_join!(here(), async { Ok(elsewhere.await) })?;
        // Other nodes may have given batches back after this one had found the queue empty.
        here().await?;

        let mut all = CopiedShards::default();
        for batch in std::mem::take(&mut *queue.staged.lock()).into_values() {
            all.append(batch);
        }
        Ok(all)
    }

    /// Stages batches on this node until none is waiting.
    async fn work_here(
        &self,
        entries: &CachedEntries,
        (dest, claim): (&Destination, Claim),
        queue: &CopyQueue,
    ) -> Result<(), Outcome> {
        while let Some(shards) = queue.take() {
            let copied = self.copier.stage(entries, dest, claim, shards.clone()).await?;
            queue.staged.lock().insert(shards.start, copied);
        }
        Ok(())
    }

    /// Has `peer` stage batches until none is waiting, or it fails or leaves the gang. Its failure
    /// may be its own, so only the leader's failure ends the copy.
    async fn work_on(&self, peer: &Peer, digests: &[VersionDigest], queue: &CopyQueue) {
        while let Some(shards) = queue.take() {
            let (first, digests) = (shards.start, digests.to_vec());
            let request = CopyShards { attempt: self.copier.attempt.id, shards, digests };
            let Some(copied) = self.copier.call(self.gang, peer, &request).await.flatten() else {
                Event::CopyReassigned { node: peer.id.to_string() }.emit();
                return queue.waiting.lock().push_back(request.shards);
            };
            queue.staged.lock().insert(first, copied);
        }
    }
}
