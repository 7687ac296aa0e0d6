//! Staging a sub-shuffle's files from the result cache, in place of computing them (journals 013 and
//! 067).
//!
//! The leader checks the cache's entries, and then all nodes of the gang take batches of shards from
//! one work queue. A node that fails is given no more, and its batches go back in the queue.

use futures::future::join_all;
use gridshift_events::Event;
use gridshift_runtime::Peer;
use gridshift_shuffle::{Inputs, Outcome};
use gridshift_storage::{Claim, Costs, Counts, Destination, Manifest, VersionDigest};
use tokio::sync::watch;

use crate::{
    copier::ShardCopier,
    entries::CachedEntries,
    staging::{CopiedShards, CopyShards},
};

/// A leader's copy from the cache.
pub(crate) struct CacheRestore<'a> {
    pub copier: ShardCopier,
    pub gang: &'a watch::Sender<Vec<Peer>>,
    pub dest: Option<(&'a Destination, Claim)>,
}

impl CacheRestore<'_> {
    /// Stages all files, if the cache has their values for the `inputs` as they are now.
    pub async fn stage(&self, inputs: &Inputs<'_>) -> Result<Manifest, Outcome> {
        let ShardCopier { cache, scope, attempt, .. } = &self.copier;
        let (access, entries, versions) = futures::join!(
            self.copier.check_access(self.gang),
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
        let Self { copier, gang, .. } = self;
        let Some((dest, claim)) = self.dest else { return Ok(CopiedShards::default()) };
        let (attempt, digests) = (&copier.attempt, &entries.digests());
        Event::CopyStarted {
            label: attempt.task.sub_shuffle.label.clone(),
            is_derived: matches!(entries, CachedEntries::Containing(_)),
            results: digests.len(),
            nodes: gang.borrow().len(),
        }
        .emit();

        let here = |shards| copier.stage(entries, dest, claim, shards);
        let elsewhere = |peer: Peer, shards| async move {
            let request = CopyShards { attempt: attempt.id, shards, digests: digests.clone() };
            let copied = copier.call(gang, &peer, &request).await.flatten();
            if copied.is_none() {
                Event::CopyReassigned { node: peer.id.to_string() }.emit();
            }
            copied
        };
        let batches = crate::staging::batches(&attempt.task).collect();
        let mut all = CopiedShards::default();
        for batch in copier.share_out(gang, batches, here, elsewhere).await? {
            all.append(batch);
        }
        Ok(all)
    }
}
