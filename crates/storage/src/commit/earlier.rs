//! Finding the earlier manifest that an update may keep for a sub-shuffle: the newest with its recipe.
//!
//! It comes from the current revision, whose files are published, or from an unfinished update, whose
//! files are staged. So an update that is run again resumes, even if the source has grown meanwhile.

use std::collections::BTreeMap;

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::{
    Claim, Committed, Destination, KeptFrom, Manifest, ManifestLimits, Staged,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    identity::Identity,
    ownership::{Expected, Found},
    records::layout::{self, Revision, SlotId},
    revision::History,
};
use crate::{Error, Result};

/// How many unfinished updates are searched for manifests.
const MAX_UNFINISHED: usize = 4;

/// For each sub-shuffle of an update, the slot of the earlier manifest with its recipe.
#[derive(Default, Serialize, Deserialize)]
pub struct EarlierSlots {
    claim: u64,
    /// The revision that was current.
    base: u32,
    /// The limits of the manifests of each revision that was searched.
    limits: BTreeMap<u32, ManifestLimits>,
    runs: Vec<SlotRun>,
}

/// Consecutive sub-shuffles whose earlier manifests lie in consecutive slots.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct SlotRun {
    start: u64,
    len: u64,
    revision: u32,
    generation: u32,
    /// The index that the sub-shuffle `start` has in the earlier revision.
    earlier_start: u64,
}

/// An earlier manifest with a sub-shuffle's recipe. Its inputs may have changed since.
pub struct Earlier {
    /// The manifest, as the update would commit it.
    pub manifest: Manifest,
    /// Whether all its files are still there.
    pub is_intact: bool,
    identities: Vec<Identity>,
}

impl EarlierSlots {
    /// A claim with which to read the revision that has the earlier manifest of sub-shuffle `index`.
    pub fn claim_of(&self, index: u64) -> Option<Claim> {
        let (SlotId { revision, generation, .. }, &limits) = self.get(index)?;
        let Revision { claim: id, number: revision } = revision;
        Some(Claim { id, generation, revision, limits, ..Claim::default() })
    }

    fn push(&mut self, index: u64, slot: SlotId) {
        let (revision, generation) = (slot.revision.number, slot.generation);
        let run =
            SlotRun { start: index, len: 1, revision, generation, earlier_start: slot.sub_shuffle };
        let after = |last: &SlotRun| SlotRun {
            start: last.start + last.len,
            len: 1,
            earlier_start: last.earlier_start + last.len,
            ..*last
        };
        match self.runs.last_mut() {
            Some(last) if after(last) == run => last.len += 1,
            _ => self.runs.push(run),
        }
    }

    fn get(&self, index: u64) -> Option<(SlotId, &ManifestLimits)> {
        let run = self.runs[..self.runs.partition_point(|run| run.start <= index)].last()?;
        let offset = index.checked_sub(run.start).filter(|offset| *offset < run.len)?;
        let slot = SlotId {
            revision: Revision { claim: self.claim, number: run.revision },
            sub_shuffle: run.earlier_start.checked_add(offset)?,
            generation: run.generation,
        };
        Some((slot, self.limits.get(&run.revision)?))
    }
}

impl Destination {
    /// What an update would find now, if its sub-shuffles had these `recipes`. Writes nothing.
    pub async fn find_earlier(&self, recipes: &[u128]) -> Result<EarlierSlots> {
        let Some(record) = self.inspect().await? else { return Ok(EarlierSlots::default()) };
        self.match_recipes(&self.history(record.id).await?, u32::MAX, recipes).await
    }

    /// What the update of `claim` found as it began.
    pub async fn earlier_slots(&self, claim: Claim) -> Result<EarlierSlots> {
        let revision = Revision::of(claim);
        let slots = self.required_record(revision, &layout::earlier(revision)).await?;
        Ok(EarlierSlots { claim: claim.id, ..slots })
    }

    /// Records the earlier slots of `revision`, unless that is done. Returns the revision that it replaces.
    pub(super) async fn record_earlier(
        &self,
        revision: Revision,
        history: &History,
        recipes: &[u128],
    ) -> Result<u32> {
        let ours = self.match_recipes(history, revision.number, recipes).await?;
        Ok(self.create_record(&layout::earlier(revision), &ours).await?.base)
    }

    /// Searches the current revision, and the unfinished ones below `end`.
    async fn match_recipes(
        &self,
        history: &History,
        end: u32,
        recipes: &[u128],
    ) -> Result<EarlierSlots> {
        let Revision { claim, number: base } = history.current;
        let mut found = EarlierSlots { claim, base, ..EarlierSlots::default() };
        let indices: BTreeMap<_, _> = recipes.iter().copied().zip(0..).collect();
        let unfinished = history.unfinished().iter().rev().filter(|other| other.number < end);
        let (mut slots, mut searched) = (BTreeMap::new(), 0);
        for &revision in unfinished.chain([&history.current]) {
            if slots.len() == recipes.len() || searched == MAX_UNFINISHED && revision.number > base
            {
                continue;
            }
            let limits = self.contents_of_other(revision).await?.limits;
            let matching = |slot, manifest: Result<Committed>| {
                let manifest = match manifest {
                    Err(Error::DamagedResult { .. }) if revision.number > base => return Ok(None),
                    read => read?.manifest,
                };
                // What an unfinished update has kept of a published revision may be gone by now.
                let is_usable = revision.number == base
                    || manifest.kept_from.is_none_or(|origin| origin.revision > base);
                let index = manifest.recipe.and_then(|recipe| indices.get(&recipe));
                Ok(index.filter(|_| is_usable).map(|&index| (index, slot)))
            };
            let matches = self.map_manifests(revision, &limits, matching).await?;
            searched += usize::from(!matches.is_empty());
            found.limits.extend(matches.first().map(|_| (revision.number, limits)));
            for (index, slot) in matches {
                slots.entry(index).or_insert(slot);
            }
        }
        for (index, slot) in slots {
            found.push(index, slot);
        }
        Ok(found)
    }

    /// What `pick` makes of each manifest of `revision`, in order. Few are in memory at a time.
    pub(super) async fn map_manifests<T>(
        &self,
        revision: Revision,
        limits: &ManifestLimits,
        pick: impl Fn(SlotId, Result<Committed>) -> Result<Option<T>>,
    ) -> Result<Vec<T>> {
        let (slots, pick) = (self.filled_slots(revision, limits).await?.slots, &pick);
        let picked = each(&slots, CONCURRENT_COMMIT_REQUESTS, |&slot| async move {
            let _room = self.closing.reserve(limits.max_manifest_bytes()).await;
            let read = self.committed_in(slot, limits).await;
            read.transpose().map_or(Ok(None), |committed| pick(slot, committed))
        });
        Ok(picked.await?.into_iter().flatten().collect())
    }

    /// The earlier manifest of the sub-shuffle with this `index` and `recipe`, if `slots` has one.
    pub async fn earlier(
        &self,
        slots: &EarlierSlots,
        index: u64,
        recipe: u128,
    ) -> Result<Option<Earlier>> {
        let Some((slot, limits)) = slots.get(index) else { return Ok(None) };
        let committed = self.committed_in(slot, limits).await?;
        let Some(committed) = committed.filter(|found| found.manifest.recipe == Some(recipe))
        else {
            return Ok(None);
        };
        let staging = committed.staging_after(slots.base);
        let identities = self.present_identities(&committed, staging.as_ref()).await?;
        let kept_from = Some(committed.origin());
        let manifest = Manifest { sub_shuffle: index, kept_from, ..*committed.manifest };
        let is_intact = identities.is_some();
        Ok(Some(Earlier { manifest, is_intact, identities: identities.unwrap_or_default() }))
    }

    /// Commits an `earlier` manifest again, whose inputs are unchanged. Its slot must be open.
    pub async fn commit_earlier(&self, claim: Claim, earlier: Earlier) -> Result<Committed> {
        assert!(earlier.is_intact, "only a manifest whose files are there can be kept");
        self.fill_slot(claim, earlier.manifest, earlier.identities).await
    }

    /// The identities that the files and references of `committed` have now, or `None` if one is lost or
    /// changed. Its result files lie in `staging`, or else at their keys.
    async fn present_identities(
        &self,
        committed: &Committed,
        staging: Option<&Path>,
    ) -> Result<Option<Vec<Identity>>> {
        let Committed { slot, manifest, identities, .. } = committed;
        let key_of = |file: &Staged| match staging.filter(|_| !file.is_intermediate()) {
            Some(folder) => Ok(layout::staged(folder, file)),
            None => self.published_key(slot.revision.claim, file),
        };
        let mut keys = manifest.files.iter().map(key_of).collect::<Result<Vec<_>>>()?;
        keys.extend(manifest.references.iter().map(Staged::chunk_key));
        let files = manifest.files.iter().chain(&manifest.references);
        let files: Vec<_> = files.zip(&keys).enumerate().collect();
        let found = each(&files, CONCURRENT_COMMIT_REQUESTS, |&(at, (file, key))| async move {
            Ok(match self.look(key, Expected::of(file, identities.get(at))).await? {
                Found::Own(seen) => Some(Identity::of(&seen)),
                _ => None,
            })
        });
        let found: Option<Vec<_>> = found.await?.into_iter().collect();
        // A publisher of revision 0 may have been killed before it synced its folders.
        if found.is_some() && slot.revision.number == 0 {
            self.client.make_durable(&keys, CONCURRENT_COMMIT_REQUESTS).await?;
        }
        Ok(found.map(|all| if self.client.is_file_system() { all } else { Vec::new() }))
    }
}

impl Committed {
    /// The slot in which the manifest's files were computed.
    fn origin(&self) -> KeptFrom {
        let SlotId { revision, sub_shuffle, .. } = self.slot;
        self.manifest.kept_from.unwrap_or(KeptFrom { revision: revision.number, sub_shuffle })
    }

    /// The folder in which the manifest's files wait, unless the revision `base` has them at their keys.
    pub(super) fn staging_after(&self, base: u32) -> Option<Path> {
        let KeptFrom { revision: number, sub_shuffle } = self.origin();
        let revision = Revision { number, ..self.slot.revision };
        (number > base).then(|| SlotId { revision, sub_shuffle, generation: number - 1 }.staging())
    }
}
