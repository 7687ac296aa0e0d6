//! What a revision consists of, as its records say.

use std::collections::BTreeSet;

use futures::try_join;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::diff::{Difference, Part, diff};
use crate::{
    Claim, Committed, Destination, ManifestLimits, MetadataFormat, Result,
    commit::{
        client::{CONCURRENT_COMMIT_REQUESTS, each},
        ownership::Documents,
        records::{
            contents::RecordedContents,
            envelope,
            layout::{self, Revision, SlotId},
        },
        revision::UpdateRecord,
    },
};

/// The most files that one update of a user's DEST replaces. The coordinator holds their keys.
const MAX_USERS_REPLACED_FILES: usize = 100_000;

/// The documents and coordinates of one revision. Its chunks may be millions, so their manifests are read on demand.
pub(in crate::commit) struct Snapshot {
    pub revision: Revision,
    pub contents: RecordedContents,
    pub limits: ManifestLimits,
    /// See [`crate::ResultMetadata::provenance`].
    pub provenance: String,
}

impl Snapshot {
    /// The snapshot of `revision`. It is empty if that has recorded no contents.
    pub async fn read(dest: &Destination, revision: Revision) -> Result<Self> {
        let mut contents = dest.contents_of_other(revision).await?;
        let (limits, provenance) = (contents.limits, std::mem::take(&mut contents.provenance));
        Ok(Self { revision, contents: contents.into_recorded(), limits, provenance })
    }

    pub fn documents<'a>(&'a self, format: &'a dyn MetadataFormat) -> Documents<'a> {
        Documents::new(&self.contents, format)
    }

    /// What `pick` makes of each manifest, in order. `None` unless every sub-shuffle has one.
    pub async fn map_complete<T>(
        &self,
        dest: &Destination,
        pick: impl Fn(Committed) -> T,
    ) -> Result<Option<Vec<T>>> {
        let pick = |_, read: Result<Committed>| read.map(|committed| Some(pick(committed)));
        let all = dest.map_manifests(self.revision, &self.limits, pick).await?;
        Ok((!all.is_empty() && all.len() as u64 == self.limits.sub_shuffles).then_some(all))
    }

    /// Like [`Self::map_complete`], for a revision that has been complete.
    pub async fn map_all<T>(
        &self,
        dest: &Destination,
        pick: impl Fn(Committed) -> T,
    ) -> Result<Vec<T>> {
        match self.map_complete(dest, pick).await? {
            Some(all) => Ok(all),
            None => Err(dest.removed(self.revision, &layout::slots(self.revision)).await),
        }
    }
}

/// A complete revision, the one that it replaces, and their difference.
pub(in crate::commit) struct Change {
    pub update: UpdateRecord,
    pub base: Snapshot,
    pub next: Snapshot,
    pub difference: Difference,
    /// On a file system, the manifests whose files are staged.
    pub computed: Vec<Committed>,
}

/// What is held in memory of one manifest of the next revision.
enum NextManifest {
    /// Its files are the base's, and their list has this hash.
    Kept(SlotId, u128),
    Computed(Box<Committed>),
}

fn hash_of_files(committed: &Committed) -> u128 {
    xxh3_128(&envelope::encode(&committed.manifest.files))
}

impl Change {
    /// Reads the change that makes `revision`. No manifest stays in memory that its base has too.
    ///
    /// With the claim of its `own_job`, this first makes sure that the base gets no more manifests.
    pub async fn read(
        dest: &Destination,
        revision: Revision,
        own_job: Option<Claim>,
    ) -> Result<Self> {
        let (update, next) =
            try_join!(dest.update_record(revision), Snapshot::read(dest, revision))?;
        let read_base = async {
            let base = Snapshot::read(dest, Revision { number: update.base, ..revision }).await?;
            if let Some(claim) = own_job {
                let last = Claim { revision: update.base, limits: base.limits, ..claim };
                dest.abort_open_slots(last).await?;
            }
            Ok(base)
        };
        let sort = |own: Committed| match own.staging_after(update.base) {
            None => NextManifest::Kept(own.slot, hash_of_files(&own)),
            Some(_) => NextManifest::Computed(own.into()),
        };
        let (base, manifests) = try_join!(Box::pin(read_base), Box::pin(next.map_all(dest, sort)))?;
        let (mut kept, mut computed) = (Vec::new(), Vec::new());
        for manifest in manifests {
            match manifest {
                NextManifest::Kept(slot, hash) => kept.push((slot, hash)),
                NextManifest::Computed(committed) => computed.push(*committed),
            }
        }
        let hashes = kept.iter().map(|&(_, hash)| hash).collect();
        let (dropped, shared) = Box::pin(parts_without(dest, &base, &hashes)).await?;

        // An edit lists the files that stay in manifests of its own.
        kept.retain(|(_, hash)| !shared.contains(hash));
        let limits = &next.limits;
        let regrouped = each(&kept, CONCURRENT_COMMIT_REQUESTS, |&(slot, _)| async move {
            match dest.committed_in(slot, limits).await? {
                Some(committed) => Ok(committed),
                None => Err(dest.removed(revision, &slot.record()).await),
            }
        });
        let regrouped = regrouped.await?;
        let on_disk = if dest.client.is_file_system() { computed.clone() } else { Vec::new() };
        let added = computed.into_iter().chain(regrouped).map(|own| part(own, update.base));
        let difference =
            diff(revision, (&base.contents, dropped), (update.metadata.clone(), added.collect()));
        Ok(Self { update, base, next, difference, computed: on_disk })
    }
}

/// The files of `committed`, beside the revision `base`.
fn part(committed: Committed, base: u32) -> Part {
    let staging = committed.staging_after(base);
    let (files, mut identities) = (committed.manifest.files, committed.identities);
    identities.truncate(files.len());
    identities.shrink_to_fit();
    Part { files, identities, staging }
}

/// The manifests of `base` whose files have none of the `hashes`, and the hashes of the others.
async fn parts_without(
    dest: &Destination,
    base: &Snapshot,
    hashes: &BTreeSet<u128>,
) -> Result<(Vec<Part>, BTreeSet<u128>)> {
    let (shared, files) = (Mutex::new(BTreeSet::new()), Mutex::new(0));
    let unless_shared = |_, read: Result<Committed>| {
        let (old, mut files) = (read?, files.lock());
        if let Some(&hash) = hashes.get(&hash_of_files(&old)) {
            shared.lock().insert(hash);
            return Ok(None);
        }
        *files += old.manifest.files.len();
        if dest.location().is_confined() && *files > MAX_USERS_REPLACED_FILES {
            return Err(dest.occupied(format!(
                "is not updated: with a token, at most {MAX_USERS_REPLACED_FILES} files can change"
            )));
        }
        Ok(Some(part(old, base.revision.number)))
    };
    let parts = dest.map_manifests(base.revision, &base.limits, unless_shared).await?;
    Ok((parts, shared.into_inner()))
}
