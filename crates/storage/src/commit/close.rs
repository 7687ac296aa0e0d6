//! The end of a job: fencing off its leaders, finishing their publishing, and deleting staged
//! files.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{FutureExt, try_join};
use parking_lot::Mutex;

use super::{
    Claim, Destination, Manifest, ManifestLimits, ManifestSummary, MetadataFormat,
    client::{concurrency_share, each, listing::ListedChild},
    records::{
        layout::{self, Revision, SlotId},
        limits::MAX_GENERATIONS,
    },
};
use crate::{Error, Fence, Result, commit::client::CONCURRENT_COMMIT_REQUESTS, fs::OpenRoot};

/// The most folders of earlier claims that one job sweeps from a user's DEST.
const MAX_SWEPT_CLAIMS: u64 = 64;

/// The slots that hold a manifest.
pub(super) struct FilledSlots {
    /// The slots in order, at most one for each sub-shuffle of the plan.
    pub slots: Vec<SlotId>,
    /// A slot that no job can have filled, because it is outside the plan or a sub-shuffle's
    /// second.
    pub surplus: Option<SlotId>,
}

impl Destination {
    /// Ends the job, whether it succeeded, failed or was cancelled. Afterwards neither it nor an
    /// earlier job can commit, their staging is gone, and no document of a whole array is withheld.
    ///
    /// Returns the summaries of all manifests, in order, once each of their files has been seen at
    /// its final key. A missing file is an error, which is returned after the cleanup.
    pub async fn close(
        &self,
        claim: Claim,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<ManifestSummary>> {
        self.close_with(claim, Bytes::new(), format).await
    }

    /// Like [`Self::close`], with a `note` in the fence.
    pub(super) async fn close_with(
        &self,
        claim: Claim,
        note: Bytes,
        format: &dyn MetadataFormat,
    ) -> Result<Vec<ManifestSummary>> {
        let (revision, limits) = (Revision::of(claim), &claim.limits);
        let published = Box::pin(self.if_all_published(claim)).map(Ok);
        let (unswept, published) = try_join!(Box::pin(self.fence_off(claim, note)), published)?;
        let remove_checkpoints = Box::pin(self.remove_checkpoints(claim));
        let sweep_leftovers = Box::pin(self.sweep_leftovers(claim.id));
        let (finished, damage, is_guarded) =
            if let Some(finished) = published.filter(|_| unswept.is_empty()) {
                let (is_guarded, (), ()) =
                    try_join!(self.check_complete(claim), remove_checkpoints, sweep_leftovers)?;
                (finished, None, is_guarded)
            } else {
                // Aborted staging and checkpoints are deleted first, because publishing may need the space.
                let (FilledSlots { slots, surplus }, ()) =
                    try_join!(self.filled_slots(revision, limits), remove_checkpoints)?;
                let is_aborted = |slot: &&SlotId| slots.binary_search(slot).is_err();
                let aborted: Vec<_> = unswept.iter().filter(is_aborted).collect();
                each(&aborted, self.sweeps_at_once(), |&&slot| self.sweep(slot)).await?;

                let is_complete = slots.len() as u64 == limits.sub_shuffles;
                // A later revision takes the manifests of this one away.
                let is_current = async {
                    if !is_complete && self.history(claim.id).await?.current > revision {
                        return Err(self.fenced(Fence::Updated));
                    }
                    Ok(())
                };
                let finishing = Box::pin(self.finish_all(claim, &slots, &unswept));
                let ((finished, damage), (), ()) =
                    try_join!(finishing, sweep_leftovers, Box::pin(is_current))?;
                if !is_complete && slots.iter().any(|slot| unswept.contains(slot)) {
                    self.check_revision(revision).await?;
                }
                let forged =
                    |slot: SlotId| self.client.damaged(&slot.record(), "no job has written it");
                let is_guarded = is_complete && self.check_complete(claim).await?;
                (finished, damage.or(surplus.map(forged)), is_guarded)
            };
        let released = Box::pin(self.release_withheld(claim, &finished, format)).await;
        damage.map_or(released, Err)?;
        if is_guarded {
            self.remove_guarding_markers(claim.id).boxed().await?;
        }
        Ok(finished)
    }

    /// Writes the fence of `claim` with a `note`, and aborts the slots that are open. Returns all that have staging.
    async fn fence_off(&self, claim: Claim, note: Bytes) -> Result<BTreeSet<SlotId>> {
        if claim.job.is_some() {
            self.check_is_ours(claim).await?;
        } else {
            self.check_claim_has(claim.id, &layout::generation(claim.id, claim.generation)).await?;
        }
        self.client.write(&layout::closed(claim), note).await?;
        self.abort_open_slots(claim).await
    }

    /// The summaries of a first run in a bucket, if every sub-shuffle has a manifest whose files are all at their
    /// keys. Nothing more can commit then, so this need not wait for the fence. `None` after any failure.
    async fn if_all_published(&self, claim: Claim) -> Option<Vec<ManifestSummary>> {
        let (revision, sub_shuffles) = (Revision::of(claim), claim.limits.sub_shuffles);
        if self.client.is_file_system() || revision.number > 0 {
            return None;
        }
        let staging = layout::staging(revision);
        let (FilledSlots { slots, surplus }, staged) = try_join!(
            self.filled_slots(revision, &claim.limits),
            self.client.list(&staging, 1, Some)
        )
        .ok()?;
        if slots.len() as u64 != sub_shuffles || surplus.is_some() || !staged.is_empty() {
            return None;
        }
        let (finished, _) = self.finish_all(claim, &slots, &BTreeSet::new()).await.ok()?;
        Some(finished).filter(|finished| finished.len() == slots.len())
    }

    /// [Finishes](Self::finish) `slots`. One that is damaged does not keep the others from being published: it is
    /// left out, and the first such error is returned too.
    async fn finish_all(
        &self,
        claim: Claim,
        slots: &[SlotId],
        unswept: &BTreeSet<SlotId>,
    ) -> Result<(Vec<ManifestSummary>, Option<Error>)> {
        let at_once =
            self.closing.fits(claim.limits.max_manifest_bytes()).min(CONCURRENT_COMMIT_REQUESTS);
        let concurrency = concurrency_share(slots.len().min(at_once));
        let first_damage = &Mutex::new(None);
        let finished = each(slots, at_once, |slot| {
            let finished = self.finish(claim, *slot, unswept.contains(slot), concurrency);
            finished.map(|outcome| match outcome {
                Err(error) if !error.is_transient() => {
                    first_damage.lock().get_or_insert(error);
                    Ok(None)
                }
                outcome => outcome,
            })
        });
        let finished = finished.await?.into_iter().flatten().collect();
        Ok((finished, first_damage.lock().take()))
    }

    /// Fails if the files of all manifests of `claim`, which have been found in place, may be a later result's or
    /// a later revision's. Returns whether the result is now complete, and may hold markers at guarded keys.
    async fn check_complete(&self, claim: Claim) -> Result<bool> {
        let is_current = self.check_revision(Revision::of(claim));
        // An update's result is complete only once it is installed.
        if claim.is_update() || !self.client.records_uploads() {
            return is_current.await.map(|()| false);
        }
        let forget = self.client.forget_arrived_uploads(claim.id).boxed();
        try_join!(is_current, forget, self.has_guards()).map(|((), (), has_guards)| has_guards)
    }

    /// Removes the files that only later stages read. Every sub-shuffle must have a manifest under
    /// `claim`, so that no job will read them again. They stay once the result has had an update, or was
    /// begun by one.
    pub async fn remove_intermediates(&self, claim: Claim) -> Result<()> {
        let (record, history) = try_join!(self.claim_record(), self.history(claim.id))?;
        let record = record.filter(|record| record.is_live(claim.id));
        let record = record.ok_or_else(|| self.fenced(Fence::Wiped))?;
        if record.expects_updates || !history.recorded.is_empty() {
            return Ok(());
        }
        self.client.remove_tree(&layout::intermediates(claim.id)).await
    }

    /// The manifest of `sub_shuffle`, which the job of `claim` or an earlier one has committed.
    pub async fn manifest(&self, claim: Claim, sub_shuffle: u64) -> Result<Manifest> {
        let newest = SlotId::new(claim, sub_shuffle);
        for generation in (claim.revision.saturating_sub(1)..=claim.generation).rev() {
            let content = self.read_slot(SlotId { generation, ..newest }, &claim.limits).await?;
            if let Some(committed) = content.committed() {
                return Ok(*committed.manifest);
            }
        }
        Err(self.removed(newest.revision, &newest.record()).await)
    }

    /// The manifests committed so far, in order, published or not. Writes nothing. It trusts DEST's
    /// own record of their size and number, so only clients may call it, and nodes must not.
    pub async fn manifests(&self) -> Result<Vec<Manifest>> {
        let Some(claim_record) = self.claim_record().await? else { return Ok(Vec::new()) };
        let current = self.history(claim_record.id).await?.current;
        let limits = self.contents(current).await?.unwrap_or_default().limits;
        let FilledSlots { mut slots, surplus } = self.filled_slots(current, &limits).await?;
        slots.extend(surplus);
        let contents =
            each(&slots, CONCURRENT_COMMIT_REQUESTS, |&slot| self.read_slot(slot, &limits)).await?;
        Ok(contents
            .into_iter()
            .filter_map(|content| Some(*content.committed()?.manifest))
            .collect())
    }

    /// The summaries of the manifests under `claim`. There are none if DEST has been deleted since.
    pub async fn manifests_of(&self, claim: Claim) -> Result<Vec<ManifestSummary>> {
        let (slots, limits) = (self.durable_slots(claim).await?, &claim.limits);
        let summaries = each(&slots, CONCURRENT_COMMIT_REQUESTS, |&slot| async move {
            let _room = self.closing.reserve(limits.max_manifest_bytes()).await;
            let committed = self.read_slot(slot, limits).await?.committed();
            Ok(committed.map(|committed| committed.manifest.summary()))
        });
        Ok(summaries.await?.into_iter().flatten().collect())
    }

    /// The sub-shuffles that have a durable manifest. No manifest is read or validated.
    pub async fn committed_sub_shuffles(&self, claim: Claim) -> Result<BTreeSet<u64>> {
        Ok(self.durable_slots(claim).await?.iter().map(|slot| slot.sub_shuffle).collect())
    }

    /// The filled slots, after syncing them. A listing shows a manifest before its leader has
    /// synced it, and that leader may crash first.
    async fn durable_slots(&self, claim: Claim) -> Result<Vec<SlotId>> {
        let slots = self.filled_slots(Revision::of(claim), &claim.limits).await?.slots;
        let records: Vec<_> = slots.iter().map(|slot| slot.record()).collect();
        self.client.make_durable(&records, CONCURRENT_COMMIT_REQUESTS).await?;
        Ok(slots)
    }

    /// Lists the manifests of `revision`, and reads none.
    pub(super) async fn filled_slots(
        &self,
        revision: Revision,
        limits: &ManifestLimits,
    ) -> Result<FilledSlots> {
        let manifest = |child| match child {
            ListedChild::Object { key, len: 1.. } => SlotId::parse(revision, &key),
            _ => None,
        };
        let max_slots = limits.sub_shuffles.saturating_add(1);
        let mut listed = self.client.list(&layout::slots(revision), max_slots, manifest).await?;
        listed.sort_unstable();
        let (mut slots, mut surplus) = (Vec::<SlotId>::new(), None);
        for slot in listed {
            let is_second = slots.last().is_some_and(|last| last.sub_shuffle == slot.sub_shuffle);
            if is_second || slot.sub_shuffle >= limits.sub_shuffles {
                surplus.get_or_insert(slot);
            } else {
                slots.push(slot);
            }
        }
        Ok(FilledSlots { slots, surplus })
    }

    /// Writes an abort record to every unfilled slot that has an intent or staged files, up to the
    /// generation of `last`. That generation's fence must be written already. Returns all slots
    /// that have staging.
    pub(super) async fn abort_open_slots(&self, last: Claim) -> Result<BTreeSet<SlotId>> {
        let (folder, sub_shuffles) =
            (layout::staging(Revision::of(last)), last.limits.sub_shuffles);
        let open_slot = |child| match child {
            ListedChild::Folder(staging) => {
                SlotId::parse(Revision::of(last), &staging).filter(|slot| {
                    slot.generation <= last.generation && slot.sub_shuffle < sub_shuffles
                })
            }
            ListedChild::Object { .. } => None,
        };
        // Each job cleans up when it ends, so only a forged DEST reaches this limit.
        let max_slots = 2 * sub_shuffles + u64::from(MAX_GENERATIONS);
        let slots = self.client.list(&folder, max_slots, open_slot).await?;
        each(&slots, CONCURRENT_COMMIT_REQUESTS, |slot| async {
            self.client.create_empty(&slot.record()).await
        })
        .await?;
        if self.location().is_confined() && slots.len() as u64 == max_slots {
            return Err(self.client.damaged(&folder, "it holds more than any job leaves there"));
        }
        Ok(slots.into_iter().collect())
    }

    /// How many slots are cleaned up at once. Each holds a page of names in memory, and in a user's
    /// DEST every page may be full.
    fn sweeps_at_once(&self) -> usize {
        if self.location().is_confined() { 2 } else { CONCURRENT_COMMIT_REQUESTS }
    }

    /// Deletes a slot's staging, after checking that it holds an abort record. A listing is not
    /// proof of that.
    async fn sweep(&self, slot: SlotId) -> Result<()> {
        if self.client.len(&slot.record()).await? == Some(0) {
            self.client.remove_tree(&slot.staging()).await?;
        }
        Ok(())
    }

    /// Makes sure that a slot's manifest is published, and returns its summary. An update accepts only the
    /// manifests that its own job has put there (journal 3823).
    async fn finish(
        &self,
        claim: Claim,
        slot: SlotId,
        unswept: bool,
        concurrency: usize,
    ) -> Result<Option<ManifestSummary>> {
        let _room = self.closing.reserve(claim.limits.max_manifest_bytes()).await;
        let Some(committed) = self.committed_in(slot, &claim.limits).await? else {
            return Ok(None);
        };
        let jobs = claim.job.zip(committed.filled_by).filter(|_| claim.is_update());
        if jobs.is_some_and(|(ours, theirs)| ours != theirs) {
            return Err(self.unfinished(
                "a job from before the result was restored has written into it, and nothing was replaced",
            ));
        }
        if unswept {
            self.publish_by(&committed, concurrency).await?;
        } else {
            let files = committed.manifest.files.iter().filter(|file| !slot.defers(file)).collect();
            self.confirm_all(slot, files, concurrency).await?;
        }
        Ok(Some(committed.manifest.summary()))
    }

    /// Deletes the metadata that interrupted claims staged, the temporary files of killed writers,
    /// and what late writers left under earlier claims.
    async fn sweep_leftovers(&self, id: u64) -> Result<()> {
        let first = Revision::first(id);
        let (bookkeeping, metadata) = (layout::bookkeeping(), layout::metadata_staging(first));
        let staging = layout::staging(first);
        let other_claim = |child| match child {
            ListedChild::Folder(home) if layout::is_home(&home) && home != layout::home(id) => {
                Some(home)
            }
            _ => None,
        };
        let records = [
            layout::bookkeeping(),
            layout::home(id),
            layout::generations(id),
            layout::slots(first),
        ];
        let remove_temporaries = move |root: std::io::Result<OpenRoot>| {
            if let Ok(root) = root.map(OpenRoot::refusing_links) {
                for folder in records {
                    root.remove_superseded_temporaries(folder.as_ref()).ok();
                }
            }
            Ok(())
        };
        let (others, _, (), ()) = try_join!(
            self.client.list(&bookkeeping, MAX_SWEPT_CLAIMS, other_claim),
            self.client.in_folder("clean up", remove_temporaries),
            self.client.remove_tree(&metadata),
            self.client.remove(&staging, Vec::new()),
        )?;
        if !others.is_empty() {
            // Our claim is still there after the listing, so the other claims are older.
            self.check_claim(id).await?;
            each(&others, 1, |home| self.client.remove_tree(home)).await?;
        }
        Ok(())
    }
}
