//! A job's end: fencing its leaders, finishing their publishes, and sweeping.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{FutureExt, try_join};
use parking_lot::Mutex;

use super::{
    Claim, Destination, Manifest, ManifestLimits, ManifestSummary,
    client::{IN_FLIGHT, each, listing::ListedChild, share_of},
    records::{
        layout::{self, SlotId},
        limits::MAX_GENERATIONS,
    },
};
use crate::Result;

/// The most folders of earlier claims that one job sweeps from a user's DEST.
const MAX_SWEPT_CLAIMS: u64 = 64;

/// The slots that hold a manifest.
pub(super) struct FilledSlots {
    /// In order, and at most one for each sub-shuffle of the plan.
    pub slots: Vec<SlotId>,
    /// One that no job has filled: it is beyond the plan, or the second of a sub-shuffle.
    pub surplus: Option<SlotId>,
}

impl Destination {
    /// Ends the job, whether it succeeded, failed or was cancelled. Afterwards neither it nor an
    /// earlier job can commit, and their staging is gone.
    ///
    /// Returns the summaries of all manifests, in order. Every file of each has been seen at its
    /// Zarr key: one that is missing is an error, raised after the sweep.
    pub async fn close(&self, claim: Claim) -> Result<Vec<ManifestSummary>> {
        self.check_claim(claim.id).await?;
        self.objects.write(&layout::closed(claim), Bytes::new()).await?;
        let unswept = self.abort_open_slots(claim).await?;

        // Aborted staging goes first, since publishing may need the room.
        let limits = &claim.limits;
        let FilledSlots { slots, surplus } = self.filled_slots(claim.id, limits).await?;
        let is_aborted = |slot: &&SlotId| slots.binary_search(slot).is_err();
        let aborted: Vec<_> = unswept.iter().filter(is_aborted).collect();
        each(&aborted, self.sweeps_at_once(), |&&slot| self.sweep(slot)).await?;

        // One damaged sub-shuffle must not keep the others from being published.
        let at_once = self.closing.fits(limits.max_manifest_bytes()).min(IN_FLIGHT);
        let width = share_of(slots.len().min(at_once));
        let first_damage = &Mutex::new(None);
        let finished = each(&slots, at_once, |slot| {
            let finished = self.finish(*slot, limits, unswept.contains(slot), width);
            finished.map(|outcome| match outcome {
                Err(error) if !error.is_transient() => {
                    first_damage.lock().get_or_insert(error);
                    Ok(None)
                }
                outcome => outcome,
            })
        });
        let (finished, ()) = try_join!(finished, self.sweep_leftovers(claim.id))?;
        let forged = |slot: SlotId| self.objects.damaged(&slot.record(), "no job has written it");
        match first_damage.lock().take().or(surplus.map(forged)) {
            Some(error) => Err(error),
            None => Ok(finished.into_iter().flatten().collect()),
        }
    }

    /// The manifests committed so far, in order, published or not. Writes nothing. It goes by
    /// DEST's own word for their size and number, so it is for clients and not for nodes.
    pub async fn manifests(&self) -> Result<Vec<Manifest>> {
        let Some(holder) = self.holder().await? else { return Ok(Vec::new()) };
        let limits = self.contents(holder.id).await?.unwrap_or_default().limits;
        let FilledSlots { mut slots, surplus } = self.filled_slots(holder.id, &limits).await?;
        slots.extend(surplus);
        let contents = each(&slots, IN_FLIGHT, |&slot| self.read_slot(slot, &limits)).await?;
        Ok(contents
            .into_iter()
            .filter_map(|content| Some(*content.committed()?.manifest))
            .collect())
    }

    /// The summaries of the manifests under `claim`. None, if DEST was wiped since.
    pub async fn manifests_of(&self, claim: Claim) -> Result<Vec<ManifestSummary>> {
        let (slots, limits) = (self.durable_slots(claim).await?, &claim.limits);
        let summaries = each(&slots, IN_FLIGHT, |&slot| async move {
            let _room = self.closing.reserve(limits.max_manifest_bytes()).await;
            let committed = self.read_slot(slot, limits).await?.committed();
            Ok(committed.map(|committed| committed.manifest.summary()))
        });
        Ok(summaries.await?.into_iter().flatten().collect())
    }

    /// The sub-shuffles that have a durable manifest, whatever it says. None is read.
    pub async fn committed_sub_shuffles(&self, claim: Claim) -> Result<BTreeSet<u64>> {
        Ok(self.durable_slots(claim).await?.iter().map(|slot| slot.sub_shuffle).collect())
    }

    /// The slots that may be reported as committed. A manifest is listed before its leader has
    /// synced it, and that leader may never do so.
    async fn durable_slots(&self, claim: Claim) -> Result<Vec<SlotId>> {
        let slots = self.filled_slots(claim.id, &claim.limits).await?.slots;
        let records: Vec<_> = slots.iter().map(|slot| slot.record()).collect();
        self.objects.make_durable(&records, IN_FLIGHT).await?;
        Ok(slots)
    }

    /// Lists the manifests under the claim `id`, and reads none.
    pub(super) async fn filled_slots(
        &self,
        id: u64,
        limits: &ManifestLimits,
    ) -> Result<FilledSlots> {
        let manifest = |child| match child {
            ListedChild::Object { key, len: 1.. } => SlotId::parse(id, &key),
            _ => None,
        };
        let max_slots = limits.sub_shuffles.saturating_add(1);
        let mut listed = self.objects.list(&layout::slots(id), max_slots, manifest).await?;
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

    /// Fills every slot that has an intent or staging, up to the generation of `last`, whose fence
    /// must be written already. Returns those slots.
    pub(super) async fn abort_open_slots(&self, last: Claim) -> Result<BTreeSet<SlotId>> {
        let (folder, sub_shuffles) = (layout::staging(last.id), last.limits.sub_shuffles);
        let open_slot = |child| match child {
            ListedChild::Folder(staging) => SlotId::parse(last.id, &staging).filter(|slot| {
                slot.generation <= last.generation && slot.sub_shuffle < sub_shuffles
            }),
            ListedChild::Object { .. } => None,
        };
        // Each job sweeps when it ends, so true staging comes nowhere near this.
        let max_slots = 2 * sub_shuffles + u64::from(MAX_GENERATIONS);
        let slots = self.objects.list(&folder, max_slots, open_slot).await?;
        each(&slots, IN_FLIGHT, |slot| async { self.objects.create_empty(&slot.record()).await })
            .await?;
        if self.location().is_confined() && slots.len() as u64 == max_slots {
            return Err(self.objects.damaged(&folder, "it holds more than any job leaves there"));
        }
        Ok(slots.into_iter().collect())
    }

    /// A sweep holds a page of names in memory, and in a user's DEST every page may be full.
    fn sweeps_at_once(&self) -> usize {
        if self.location().is_confined() { 2 } else { IN_FLIGHT }
    }

    /// Removes the staging of a slot, on the word of its abort record and not of a listing.
    async fn sweep(&self, slot: SlotId) -> Result<()> {
        if self.objects.len(&slot.record()).await? == Some(0) {
            self.objects.remove_tree(&slot.staging()).await?;
        }
        Ok(())
    }

    /// Sees that a slot's manifest is published, and returns its summary.
    async fn finish(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
        unswept: bool,
        width: usize,
    ) -> Result<Option<ManifestSummary>> {
        let _room = self.closing.reserve(limits.max_manifest_bytes()).await;
        let Some(committed) = self.read_slot(slot, limits).await?.committed() else {
            return Ok(None);
        };
        if unswept {
            self.publish_by(&committed, width).await?;
        } else {
            let files = committed.manifest.files.iter().collect();
            self.confirm_all(&slot.staging(), files, width).await?;
        }
        Ok(Some(committed.manifest.summary()))
    }

    /// Removes what interrupted claims staged, and what late writers of a wiped DEST have left.
    async fn sweep_leftovers(&self, id: u64) -> Result<()> {
        let (bookkeeping, outline) = (layout::bookkeeping(), layout::outline(id));
        let staging = layout::staging(id);
        let other_claim = |child| match child {
            ListedChild::Folder(home) if home != layout::home(id) => Some(home),
            _ => None,
        };
        let (others, (), ()) = try_join!(
            self.objects.list(&bookkeeping, MAX_SWEPT_CLAIMS, other_claim),
            self.objects.remove_tree(&outline),
            self.objects.remove(&staging, Vec::new()),
        )?;
        if !others.is_empty() {
            // Our claim stands after the listing, so the others came before it.
            self.check_claim(id).await?;
            each(&others, 1, |home| self.objects.remove_tree(home)).await?;
        }
        Ok(())
    }
}
