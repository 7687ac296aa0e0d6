//! Replacing a result in a bucket, which cannot rename a folder (journal 171).
//!
//! ```text
//!   the new result is staged in DEST ► the old one is deleted ► a new claim ► its records
//!                                                ► chunks and coordinates ► documents ► the root
//! ```
//!
//! So a Zarr reader finds all of the old result, none, or all of the new one. Each attempt has a
//! claim of its own, and publishes from names that hold its id. Deleting that claim revokes its
//! moves, as for any other result (journal 202).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::TryStreamExt;
use object_store::{PutMode, path::Path, prefix::PrefixStore};

use super::{
    Destination, MetadataFormat, Staged,
    claim::ClaimRecord,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::LISTING_BYTES, place::Move},
    deleter::{DeleteOptions, REPLACED},
    is_bookkeeping,
    ownership::Documents,
    publish::Replacing,
    records::{
        contents::RecordedContents,
        expected_object::ExpectedObject,
        layout::{self, Revision},
    },
};
use crate::{Error, Result};

/// How often a result is staged, if deletions keep removing it.
const MAX_ATTEMPTS: usize = 3;
const RACE_ADVICE: &str = "Once that has ended, run the same command again.";

/// The claims of a DEST and of the hidden folder beside it, at one moment.
pub struct OverwriteClaims {
    dest: Option<ClaimRecord>,
    hidden: Option<ClaimRecord>,
}

impl OverwriteClaims {
    /// Reads the claims of `dest` and of its `hidden` folder.
    pub async fn read(dest: &Destination, hidden: &Destination) -> Result<Self> {
        let (dest, hidden) = futures::try_join!(dest.claim_record(), hidden.claim_record())?;
        Ok(Self { dest, hidden })
    }

    /// Whether an overwrite has begun, and has not removed its hidden folder.
    pub fn is_unfinished(&self) -> bool {
        self.hidden.is_some()
    }

    /// Whether either folder has got another claim or a tombstone since `earlier`.
    pub fn differ_from(&self, earlier: &Self) -> bool {
        let states = |claims: &Self| {
            [&claims.dest, &claims.hidden]
                .map(|claim| claim.as_ref().map(|claim| (claim.id, claim.is_deleted)))
        };
        states(self) != states(earlier)
    }

    /// Whether an earlier overwrite was unfinished at the `start` of this one, and DEST has got no result
    /// since but that overwrite's. This one is meant to replace that result too (journal 3923).
    pub fn follow_from(&self, start: &Self) -> bool {
        start.hidden.as_ref().is_some_and(|unfinished| {
            self.dest.as_ref().is_none_or(|now| {
                now.is_deleted
                    || start.dest.as_ref().is_some_and(|then| then.id == now.id)
                    || now.is_copy && now.request_hash == unfinished.request_hash
            })
        })
    }
}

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

/// Whether `key` lies in the [staging](layout::incoming) of any overwrite.
pub(super) fn is_incoming(key: &Path) -> bool {
    key.as_ref().starts_with(layout::incoming(0).as_ref().trim_end_matches('0'))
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
    pub async fn replace_result(
        &self,
        dest: &str,
        new: &str,
        new_id: u64,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let to = self.child(dest);
        // A result that comes after this is not replaced.
        let mut old = to.claim_record().await?;
        for _ in 1..MAX_ATTEMPTS {
            let id = rand::random();
            let outcome = Box::pin(self.try_replace((dest, old, id), (new, new_id), format)).await;
            // A deletion of the old result may have removed staged files after the claim (journal 3006).
            let Err(Error::DamagedResult { .. }) = outcome else { return outcome };
            old = to.claim_record().await?.filter(|claim| claim.is_live(id));
            if old.is_none() {
                return outcome;
            }
        }
        Box::pin(self.try_replace((dest, old, rand::random()), (new, new_id), format)).await
    }

    /// Replaces the result of the claim `old` in `dest` by a copy of `new`, which gets the claim `id`.
    async fn try_replace(
        &self,
        (dest, old, id): (&str, Option<ClaimRecord>, u64),
        (new, new_id): (&str, u64),
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let (to, from) = (self.child(dest), self.child(new));
        let replaced = async {
            let contents = from
                .contents(Revision::first(new_id))
                .await?
                .ok_or_else(|| from.taken())?
                .into_recorded();
            let files = self.stage_result(dest, new, new_id, id, &contents).await?;
            let claim = from.claim_record().await?.filter(|claim| claim.is_live(new_id));
            let claim = ClaimRecord { id, is_copy: true, ..claim.ok_or_else(|| from.taken())? };
            to.install_copy(old, claim, &files, &contents, format).await
        };
        let outcome = replaced.await;
        outcome.and(to.client.remove_tree(&layout::incoming(id)).await)
    }

    fn child(&self, name: &str) -> Self {
        let prefix = Path::parse(name).unwrap_or_else(|_| name.into());
        let store = PrefixStore::new(Arc::clone(&self.client.store), prefix.clone());
        let mut child = self.clone();
        child.client.bucket.prefix = self.client.bucket.key(&prefix);
        (child.client.store, child.client.location) = (Arc::new(store), self.location().join(name));
        child
    }

    /// The error for a new result that is not the one that its overwrite has computed.
    pub fn taken(&self) -> Error {
        self.occupied(format!("was removed by another overwrite\n  {RACE_ADVICE}"))
    }

    /// Copies the result `new` to the staging of the future claim `id` in `dest`. The copies are that
    /// result's only if its claim is still live afterwards.
    async fn stage_result(
        &self,
        dest: &str,
        new: &str,
        new_id: u64,
        id: u64,
        contents: &RecordedContents,
    ) -> Result<Vec<(Step, Staged)>> {
        let from = self.child(new);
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
        let chunks = from.manifests().await?.into_iter().flat_map(|manifest| manifest.files);
        let checksums: &BTreeMap<_, _> = &chunks.map(|file| (file.key, file.checksum)).collect();
        let guarded = from.guarded_keys().await?;
        let is_marker = |key: &Path| {
            guarded.contains(key)
                && !checksums.contains_key(key.as_ref())
                && !contents.objects.contains_key(key.as_ref())
        };
        let objects = from.objects().await?.into_iter();
        let objects = objects.filter(|(key, _)| !key.is_root() && !is_marker(key));
        let objects: Vec<_> =
            objects.filter_map(|(key, len)| Some((target_of(&key)?, key, len))).collect();
        let (from, folder) = (&from, &self.final_key(&format!("{dest}/{}", layout::incoming(id)))?);
        let files =
            each(&objects, CONCURRENT_COMMIT_REQUESTS, |((step, target), key, len)| async move {
                let checksum = match checksums.get(key.as_ref()) {
                    Some(checksum) => *checksum,
                    None => from.client.checksum(key, *len).await?.ok_or_else(|| from.taken())?,
                };
                let file = Staged { key: target.to_string(), writer: 0, len: *len, checksum };
                let (from, to) =
                    (self.final_key(&format!("{new}/{key}"))?, layout::staged(folder, &file));
                // A copy that arrived late would bring whatever lies at its source by then.
                Ok((
                    (*step, file),
                    Move { from, to, len: *len, checksum, mode: PutMode::Create, replaced: None },
                ))
            });
        let (files, moves): (Vec<_>, Vec<_>) = files.await?.into_iter().unzip();
        let placed =
            self.client.place(&moves, CONCURRENT_COMMIT_REQUESTS, || async { Ok(()) }).await?;
        for (copy, _) in moves.iter().zip(placed).filter(|(_, is_placed)| !is_placed) {
            self.client.len(&copy.to).await?.ok_or_else(|| from.taken())?;
        }
        Ok(files)
    }

    /// Deletes the result of the claim `old`, and publishes the staged `files` under `claim`.
    async fn install_copy(
        &self,
        old: Option<ClaimRecord>,
        claim: ClaimRecord,
        files: &[(Step, Staged)],
        contents: &RecordedContents,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        let (id, folder) = (claim.id, layout::incoming(claim.id));
        self.check_is_not_closed().await?;
        if old.is_some() {
            Box::pin(self.check_keys_can_be_reused()).await?;
            self.check_publishing_is_conditional().await?;
        }
        let new = files.iter().map(|(_, file)| (file.key.as_str(), file.checksum)).collect();
        self.check_revives_no_write(&new, old.as_ref().map(|old| old.id)).await?;
        let options = DeleteOptions {
            spares_incoming: true,
            waits: true,
            ..DeleteOptions::new(u64::MAX, format)
        };
        self.delete_claim(old, options).await?;
        // Whoever gets the claim must still have its files, so only the winner removes the others' (journal 2857).
        let staged =
            self.client.first_keys(&layout::bookkeeping(), usize::MAX, is_incoming).await?;
        let (own, others): (Vec<_>, Vec<_>) =
            staged.into_iter().partition(|key| key.prefix_matches(&folder));
        if own.len() < files.len() {
            return Err(self.occupied(format!(
                "has been deleted or replaced by another command\n  {RACE_ADVICE}"
            )));
        }
        if !self.create_claim_once(&claim).await?.is_live(id) {
            return Err(self.occupied(REPLACED.into()));
        }
        self.exclude_earlier_deleters().await?;
        self.client.remove(&layout::bookkeeping(), others).await?;
        let objects = self.objects().await?;
        let guarded = self.guarded_keys().await?;
        let unguarded = objects.iter().filter(|(key, _)| !guarded.contains(key));
        let taken: BTreeSet<&str> = unguarded.map(|(key, _)| key.as_ref()).collect();
        let mut keys = files.iter().map(|(_, file)| file.key.as_str());
        if let Some(key) = keys.find(|key| taken.contains(key) && !is_bookkeeping(key.as_ref())) {
            return self.give_way(id, key, format).await;
        }
        let documents = Documents::new(contents, format);
        for step in [Step::Records, Step::Chunks, Step::Generations, Step::Documents, Step::Root] {
            let due: Vec<_> = files
                .iter()
                .filter(|(its_step, _)| *its_step == step)
                .map(|(_, file)| file)
                .collect();
            let moving = self.move_into_place(
                Revision::first(id),
                &folder,
                &due,
                Replacing::Blanks(&documents),
                CONCURRENT_COMMIT_REQUESTS,
            );
            let moved = moving.await;
            // A file that was found in place, or that seems damaged, may be a later result's.
            self.check_claim(id).await.and(moved)?;
        }
        Box::pin(self.remove_guarding_markers(id)).await
    }
}
