//! A job's end: fencing its leaders, finishing their publishes, and sweeping.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, try_join};

use super::{
    Claim, Committed, Destination, Manifest,
    layout::{self, SlotId},
    objects::{IN_FLIGHT, each, share_of},
};
use crate::Result;

impl Destination {
    /// Ends the job, whether it succeeded, failed or was cancelled. Afterwards neither it nor an
    /// earlier job can commit, and their staging is gone.
    ///
    /// Returns all manifests in order, without `files` and `versions`. Every file of each has been
    /// seen at its Zarr key: one that is missing is an error, raised after the sweep.
    pub async fn close(&self, claim: Claim) -> Result<Vec<Manifest>> {
        self.check_claim(claim.id).await?;
        self.objects.write(&layout::closed(claim), Bytes::new()).await?;
        let unswept = self.abort_open_slots(claim).await?;

        // Aborted staging goes first, since publishing may need the room.
        let committed: BTreeSet<_> = self.committed_slots(claim.id).await?.into_iter().collect();
        let aborted: Vec<_> = unswept.difference(&committed).copied().collect();
        each(&aborted, IN_FLIGHT, |&slot| self.sweep(slot)).await?;

        // One damaged sub-shuffle must not keep the others from being published.
        let committed: Vec<_> = committed.into_iter().collect();
        let width = share_of(committed.len());
        let finished = each(&committed, IN_FLIGHT, |slot| {
            self.finish(*slot, unswept.contains(slot), width).map(|outcome| match outcome {
                Err(error) if error.is_transient() => Err(error),
                outcome => Ok(outcome),
            })
        });
        let (finished, ()) = try_join!(finished, self.sweep_leftovers(claim.id))?;
        finished.into_iter().filter_map(Result::transpose).collect()
    }

    /// The manifests committed so far, in order, published or not. Writes nothing.
    pub async fn manifests(&self) -> Result<Vec<Manifest>> {
        let Some(holder) = self.holder().await? else { return Ok(Vec::new()) };
        let slots = self.committed_slots(holder.id).await?;
        let contents = each(&slots, IN_FLIGHT, |&slot| self.read_slot(slot)).await?;
        Ok(contents
            .into_iter()
            .filter_map(|content| Some(*content.committed()?.manifest))
            .collect())
    }

    /// The manifests under `claim`, without `files` and `versions`. None, if DEST was wiped since.
    pub async fn manifests_of(&self, claim: Claim) -> Result<Vec<Manifest>> {
        let slots = self.durable_slots(claim.id).await?;
        let summary = |&slot| self.read_slot(slot).map_ok(|it| it.committed().map(summary));
        Ok(each(&slots, IN_FLIGHT, summary).await?.into_iter().flatten().collect())
    }

    /// The sub-shuffles that have a durable manifest, whatever it says. None is read.
    pub async fn committed_sub_shuffles(&self, claim: Claim) -> Result<BTreeSet<u64>> {
        Ok(self.durable_slots(claim.id).await?.iter().map(|slot| slot.sub_shuffle).collect())
    }

    /// The slots that may be reported as committed. A manifest is listed before its leader has
    /// synced it, and that leader may never do so.
    async fn durable_slots(&self, id: u64) -> Result<Vec<SlotId>> {
        let slots = self.committed_slots(id).await?;
        let records: Vec<_> = slots.iter().map(|slot| slot.record()).collect();
        self.objects.make_durable(&records, IN_FLIGHT).await?;
        Ok(slots)
    }

    /// The slots that hold a manifest, in order.
    pub(super) async fn committed_slots(&self, id: u64) -> Result<Vec<SlotId>> {
        let listing = self.objects.list(&layout::slots(id)).await?;
        let manifests = listing.objects.iter().filter(|record| record.size > 0);
        let mut slots: Vec<_> = manifests.filter_map(|m| SlotId::parse(id, &m.location)).collect();
        slots.sort_unstable();
        Ok(slots)
    }

    /// Fills every slot that has an intent or staging, up to the generation of `last`, whose fence
    /// must be written already. Returns those slots.
    pub(super) async fn abort_open_slots(&self, last: Claim) -> Result<BTreeSet<SlotId>> {
        let listing = self.objects.list(&layout::staging(last.id)).await?;
        let slots = listing.common_prefixes.iter().filter_map(|path| SlotId::parse(last.id, path));
        let slots: Vec<_> = slots.filter(|slot| slot.generation <= last.generation).collect();
        each(&slots, IN_FLIGHT, |slot| async {
            self.objects.create(&slot.record(), Bytes::new()).await.map(drop)
        })
        .await?;
        Ok(slots.into_iter().collect())
    }

    /// Removes the staging of a slot, on the word of its abort record and not of a listing.
    async fn sweep(&self, slot: SlotId) -> Result<()> {
        if self.objects.len(&slot.record()).await? == Some(0) {
            self.objects.remove_tree(&slot.staging()).await?;
        }
        Ok(())
    }

    /// Sees that a slot's manifest is published, and returns its summary.
    async fn finish(&self, slot: SlotId, unswept: bool, width: usize) -> Result<Option<Manifest>> {
        let Some(committed) = self.read_slot(slot).await?.committed() else { return Ok(None) };
        if unswept {
            self.publish_by(&committed, width).await?;
        } else {
            let files = committed.manifest.files.iter().collect();
            self.confirm_all(&slot.staging(), files, width).await?;
        }
        Ok(Some(summary(committed)))
    }

    /// Removes what interrupted claims staged, and what late writers of a wiped DEST have left.
    async fn sweep_leftovers(&self, id: u64) -> Result<()> {
        let (bookkeeping, outline) = (layout::bookkeeping(), layout::outline(id));
        let staging = layout::staging(id);
        let (listing, (), ()) = try_join!(
            self.objects.list(&bookkeeping),
            self.objects.remove_tree(&outline),
            self.objects.remove(&staging, Vec::new()),
        )?;
        let mut others = listing.common_prefixes;
        others.retain(|home| *home != layout::home(id));
        if !others.is_empty() {
            // Our claim stands after the listing, so the others came before it.
            self.check_claim(id).await?;
            each(&others, IN_FLIGHT, |home| self.objects.remove_tree(home)).await?;
        }
        Ok(())
    }
}

fn summary(committed: Committed) -> Manifest {
    Manifest { files: Vec::new(), versions: Vec::new(), ..*committed.manifest }
}
