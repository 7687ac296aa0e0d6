//! Replacing a result in a bucket, which cannot rename a folder (journal 171).
//!
//! ```text
//!   the new result is staged in DEST ► the old one is deleted ► a new claim ► its records
//!                                                ► chunks and coordinates ► documents ► the root
//! ```
//!
//! So a Zarr reader finds all of the old result, none, or all of the new one. Each attempt has a
//! claim of its own, and publishes from names that hold its id. Deleting that claim removes those
//! names, so a late copy has nothing to move (journal 202).

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use futures::TryStreamExt;
use object_store::{path::Path, prefix::PrefixStore};

use super::{
    Destination, Staged,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    client::{CONCURRENT_COMMIT_REQUESTS, IfTaken, each, listing::LISTING_BYTES},
    copies::Publisher,
    delete::DeleteOptions,
    is_bookkeeping,
    pending::Harmless,
    records::{contents::ExpectedObject, envelope, layout},
};
use crate::{Error, Result};

/// The steps in which a new result appears.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Records,
    Chunks,
    /// From here on a job may resume the result.
    Generations,
    Documents,
    Root,
}

impl Destination {
    /// Every object in DEST, with its length. Only clients may call this.
    pub async fn objects(&self) -> Result<Vec<(Path, u64)>> {
        let list = || {
            let objects = self.client.store.list(None);
            objects.map_ok(|object| (object.location, object.size)).try_collect()
        };
        self.client.retry("list", &Path::default(), LISTING_BYTES, list).await
    }

    /// Makes the result named `dest` in this folder a copy of the complete one named `new`, which
    /// must have the claim `new_id`. The old result stays unless all of the new one could be read.
    pub async fn replace_result(&self, dest: &str, new: &str, new_id: u64) -> Result<()> {
        let (to, from, id) = (self.child(dest), self.child(new), rand::random());
        // A result that comes after this is not replaced.
        let old = to.claim_record().await?;
        let replaced = async {
            let files = self.stage_result(dest, new, new_id, id).await?;
            let claim = from.claim_record().await?.filter(|claim| claim.is_live(new_id));
            to.install(
                old,
                ClaimRecord { id, is_copy: true, ..claim.ok_or_else(|| from.taken())? },
                &files,
            )
            .await
        };
        let outcome = replaced.await;
        outcome.and(to.client.remove_tree(&layout::incoming(id)).await)
    }

    fn child(&self, name: &str) -> Self {
        let prefix = Path::parse(name).unwrap_or_else(|_| name.into());
        let store = PrefixStore::new(Arc::clone(&self.client.store), prefix);
        let mut child = self.clone();
        (child.client.store, child.client.location) = (Arc::new(store), self.location().join(name));
        child
    }

    /// The error for a new result that is not the one that its overwrite has computed.
    pub fn taken(&self) -> Error {
        self.occupied("was removed by another overwrite".into())
    }

    /// Copies the result `new` to the staging of the future claim `id` in `dest`. The copies are that
    /// result's only if its claim is still live afterwards.
    async fn stage_result(
        &self,
        dest: &str,
        new: &str,
        new_id: u64,
        id: u64,
    ) -> Result<Vec<(Step, Staged)>> {
        let from = self.child(new);
        let contents = from.contents(new_id).await?.ok_or_else(|| from.taken())?;
        let target_of = |key: &Path| match contents.objects.get(key.as_ref()) {
            Some(ExpectedObject::Document { .. }) if key.parts().count() == 1 => {
                Some((Step::Root, key.clone()))
            }
            Some(ExpectedObject::Document { .. }) => Some((Step::Documents, key.clone())),
            _ if !key.prefix_matches(&layout::bookkeeping()) => Some((Step::Chunks, key.clone())),
            _ if key.prefix_matches(&layout::generations(new_id)) => {
                Some((Step::Generations, layout::moved_record(key, new_id, id)?))
            }
            _ => Some((Step::Records, layout::moved_record(key, new_id, id)?)),
        };
        let objects = from.objects().await?.into_iter().filter(|(key, _)| !key.is_root());
        let objects: Vec<_> =
            objects.filter_map(|(key, len)| Some((target_of(&key)?, key, len))).collect();
        let (from, folder) = (&from, &self.final_key(&format!("{dest}/{}", layout::incoming(id)))?);
        each(&objects, CONCURRENT_COMMIT_REQUESTS, |((step, target), key, len)| {
            // A copy that arrives late brings whatever lies at its source by then.
            self.client.until_answered(folder, move |client, writer| async move {
                let file = Staged { key: target.to_string(), writer, len: *len, checksum: 0 };
                let (source, name) =
                    (self.final_key(&format!("{new}/{key}"))?, layout::staged(folder, &file));
                let was_there = client.place(&source, &name, *len, IfTaken::Replace).await?;
                if was_there { Ok((*step, file)) } else { Err(from.taken()) }
            })
        })
        .await
    }

    /// Deletes the result of the claim `old`, and publishes the staged `files` under `claim`.
    async fn install(
        &self,
        old: Option<ClaimRecord>,
        claim: ClaimRecord,
        files: &[(Step, Staged)],
    ) -> Result<()> {
        let (id, folder) = (claim.id, layout::incoming(claim.id));
        let in_steps = |steps: RangeInclusive<Step>| {
            files.iter().filter(move |(step, _)| steps.contains(step)).map(|(_, file)| file)
        };
        let early = in_steps(Step::Records..=Step::Chunks).map(|file| file.key.clone());
        let creating: BTreeSet<_> = early.collect();
        let (creating, spared) = (Some(&creating), Some(&folder));
        let harmless = Harmless { creating, ..Harmless::default() };
        self.check_nothing_pending(harmless).await?;

        let tombstone = old.clone().map(|old| ClaimRecord { is_deleted: true, ..old });
        if let Some(old) = old.filter(|old| !old.is_deleted) {
            self.write_tombstone(old).await?;
        }
        // Until the new files have taken their keys, no manifest may name a late upload.
        let kept = self.keep_pending_keys().await?;
        let options = DeleteOptions { spared, creating, ..DeleteOptions::new(u64::MAX) };
        self.delete_claim(tombstone, options).await?;
        self.check_nothing_pending(harmless).await?;
        let ours = envelope::encode(&claim);
        if self.client.create(&layout::claim(), ours.clone(), MAX_CLAIM_BYTES).await? != ours {
            return Err(self.occupied("was deleted, and holds another new result by now".into()));
        }
        self.exclude_earlier_claims(harmless).await?;
        self.give_way_to_other_data(id, files).await?;
        let publisher = Publisher { claim: id, folder: &folder, is_first: true };
        self.check_claim(id).await?;
        for step in [Step::Records, Step::Chunks, Step::Generations, Step::Documents, Step::Root] {
            let due: Vec<_> = in_steps(step..=step).collect();
            let moved = self.move_into_place(publisher, &due, CONCURRENT_COMMIT_REQUESTS).await;
            // A file that was found in place, or that seems damaged, may be a later result's.
            self.check_claim(id).await.and(moved)?;
        }
        self.client.remove(&layout::pending_records(), Vec::from_iter(kept)).await
    }

    /// Gives up the new claim `id` if another program has written at a key of `files` while DEST had no
    /// claim. Publishing would replace that object, and a deletion take it for the result's (journal 688).
    async fn give_way_to_other_data(&self, id: u64, files: &[(Step, Staged)]) -> Result<()> {
        let late_uploads = self.pending_keys().await?;
        let objects = self.objects().await?;
        let taken: BTreeSet<&str> = objects.iter().map(|(key, _)| key.as_ref()).collect();
        let mut keys = files.iter().map(|(_, file)| file.key.as_str());
        let is_foreign = |key: &&str| {
            taken.contains(key) && !late_uploads.contains(*key) && !is_bookkeeping(key.as_ref())
        };
        let Some(key) = keys.find(is_foreign) else { return Ok(()) };
        self.check_claim(id).await?;
        self.delete_if_claimed_by(id).await?;
        Err(self.occupied(format!("has got other data meanwhile ({key})")))
    }
}
