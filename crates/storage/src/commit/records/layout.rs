//! The names of the bookkeeping inside DEST.
//!
//! ```text
//! __gridshift/claim.json                    the request's hash, and the claim's id
//! __gridshift/ID/contents.json              what a whole result consists of
//!                withheld.json              documents that wait for their arrays' chunks
//!                readers.json               who has repeated its request
//!                pass.json                  what its readers can show
//!                generations/1              the job that took generation 1
//!                generations/1.closed       that job has ended, or if this is not empty, was taken back
//!                generations/1.checked      it may make its result visible, or if this is empty, has failed
//!                generations/1.0            its submission was repeated, or if this is empty, taken back
//!                slots/7.1                  sub-shuffle 7 in generation 1: its manifest,
//!                                           or an empty file, which is an abort record
//!                staging/7.1/intent         a leader may fill that slot
//!                staging/7.1/WRITER.KEY.SUM a result file that awaits its manifest
//!                staging/7.1/WRITER.KEY.new a streamed file, until its checksum is known
//!                checkpoints/7/ID.index     what an owner has saved of sub-shuffle 7, until that commits
//!                checkpoints/7/ID/0         a data file of that checkpoint
//!                outline/WRITER.KEY.SUM     metadata on its way to its key
//!                intermediate/0.1/...       output 1 of stage 0, until the result is complete
//!                revisions/2/               an update: its own contents.json, slots, staging and outline
//!                revisions/2/update.json    its request, its staged metadata, and the revision that it replaces
//!                revisions/2/earlier.json   the earlier slots whose manifests it may keep
//!                revisions/2/masks          the writer of the markers that hide its base's files
//!                revisions/0.next           the revision that has been committed in the place of revision 0
//!                revisions/2.published      all files of revision 2 are at their keys
//!                revisions/2.new            revision 2 is an overwrite, and no update
//!                revisions/2.refused        revision 2 is complete, and would lose values
//!                delete                     in a bucket, a tombstone may be on its way
//!                kept/NUMBER                changed files that the result's deletion has kept
//! __gridshift/new-ID/WRITER.KEY.0           in a bucket, an overwrite's file on its way to its key
//! __gridshift/guard/BATCH                   in a bucket, keys at which a stalled write may still arrive
//! __gridshift/refused/NUMBER                in a bucket, a receipt for delete markers that can never arrive
//! __gridshift/pending/NUMBER.delete         in a bucket that deletes by name alone, a deletion
//! __gridshift/trash-NUMBER/                 on a file system, a deleter's right to remove files
//! ```
//!
//! Fences and abort records are empty, so that a job which filled the disk can still clean up.

use object_store::path::Path;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Claim, Staged};

/// The folder in DEST that holds the commit protocol's records. Sinks must keep variables from
/// taking this name.
pub const BOOKKEEPING: &str = "__gridshift";

/// How plans and manifests name the folder of the files that only later stages of the job read. They
/// are committed and published like any other, but [under the claim's id](Claim::key_of), and removed
/// once the result is complete (journal 093).
pub const INTERMEDIATES: &str = "__gridshift/intermediate";

/// How the name of a trash folder in [`BOOKKEEPING`] begins.
pub(crate) const TRASH_PREFIX: &str = "trash-";

/// Whether `key`, a file or a folder of DEST, has a name that the commit protocol gives.
pub fn is_bookkeeping(key: &std::path::Path) -> bool {
    const WORDS: &str = "checked checkpoints checksums claim closed contents copy create delete edit earlier \
                         generations guard index intent json kept masks markers new next outline pass pending probe \
                         published readers refused renamed repeated revisions slots staged staging trash update upload \
                         withheld zarr";
    let is_own = |word: &str| {
        u64::from_str_radix(word, 16).is_ok() || WORDS.split(' ').any(|own| own == word)
    };
    let inner = key.strip_prefix(BOOKKEEPING).ok().and_then(std::path::Path::to_str);
    // Up to 0.5.0, intermediate files were not under a claim's id.
    let own_part = |inner| {
        str::split_once(inner, "intermediate").filter(|(before, after)| {
            (before.is_empty() || before.len() == 17)
                && (after.is_empty() || after.starts_with('/'))
        })
    };
    inner.is_some_and(|inner| {
        let inner = own_part(inner).map_or(inner, |(home, _)| home);
        inner.split_terminator(['/', '.', '-']).all(is_own)
    })
}

/// The key in DEST of the file that the plan and the manifests of the claim `id` call `key`.
pub(crate) fn published(id: u64, key: &str) -> String {
    match key.strip_prefix(INTERMEDIATES).filter(|rest| rest.starts_with('/')) {
        // Keys are sorted by their depth, so that no revision needs a file where another has a folder.
        Some(rest) => format!("{}/{}{rest}", intermediates(id), rest.matches('/').count()),
        None => key.to_owned(),
    }
}

pub(crate) fn checkpoints(id: u64) -> Path {
    home(id).join("checkpoints")
}

pub(crate) fn readers(id: u64) -> Path {
    home(id).join("readers.json")
}

pub(crate) fn pass(id: u64) -> Path {
    home(id).join("pass.json")
}

pub(crate) fn intermediates(id: u64) -> Path {
    home(id).join("intermediate")
}

/// Where an overwrite stages the result that is to have the claim `id`.
pub(crate) fn incoming(id: u64) -> Path {
    bookkeeping().join(format!("new-{id:016x}"))
}

/// Earlier releases [know](is_bookkeeping) this name too.
pub(crate) fn overwrite(revision: Revision) -> Path {
    revisions(revision.claim).join(format!("{}.new", revision.number))
}

pub(crate) fn guards() -> Path {
    bookkeeping().join("guard")
}

/// The name is one that earlier releases [know](is_bookkeeping) too, so they delete it with the rest.
pub(crate) fn receipts() -> Path {
    bookkeeping().join("refused")
}

pub(crate) fn pending_records() -> Path {
    bookkeeping().join("pending")
}

pub(crate) fn pending_delete(number: u64) -> Path {
    pending_records().join(format!("{number:016x}.delete"))
}

/// Where a [`bookkeeping_marker`](crate::MetadataFormat::bookkeeping_marker) lies.
pub(crate) fn marker() -> Path {
    bookkeeping().join("zarr.json")
}

/// The key that the record `key` of the claim `from` has in a copy whose claim is `to`. `None` for
/// bookkeeping that a copy does without.
pub(crate) fn moved_record(key: &Path, from: u64, to: u64) -> Option<Path> {
    let is_marker = *key == marker();
    let first = Revision::first(from);
    let kept = [contents(first), generations(from), slots(first)];
    if !kept.iter().any(|kept| key.prefix_matches(kept)) {
        return is_marker.then(|| key.clone());
    }
    Some(home(to).parts().chain(key.parts().skip(2)).collect())
}

pub(crate) fn bookkeeping() -> Path {
    Path::from(BOOKKEEPING)
}

pub(crate) fn claim() -> Path {
    bookkeeping().join("claim.json")
}

/// The folder of all records that belong to the claim `id`.
pub(crate) fn home(id: u64) -> Path {
    bookkeeping().join(format!("{id:016x}"))
}

/// Whether `folder` is the [`home`] of some claim.
pub(crate) fn is_home(folder: &Path) -> bool {
    id_of_home(folder).is_some()
}

/// The claim whose [`home`] is `folder`.
pub(crate) fn id_of_home(folder: &Path) -> Option<u64> {
    u64::from_str_radix(folder.filename()?, 16).ok().filter(|&id| home(id) == *folder)
}

pub(crate) fn deletion_intent(id: u64) -> Path {
    home(id).join("delete")
}

pub(crate) fn kept(id: u64) -> Path {
    home(id).join("kept")
}

/// Names one revision of the result of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Revision {
    pub claim: u64,
    /// 0 at first. An update's is one more than its job's generation.
    pub number: u32,
}

impl Revision {
    pub fn first(claim: u64) -> Self {
        Self { claim, number: 0 }
    }

    pub fn of(claim: Claim) -> Self {
        Self { claim: claim.id, number: claim.revision }
    }

    /// The folder of the revision's records.
    pub fn folder(self) -> Path {
        match self.number {
            0 => home(self.claim),
            number => revisions(self.claim).join(number.to_string()),
        }
    }
}

pub(crate) fn revisions(id: u64) -> Path {
    home(id).join("revisions")
}

pub(crate) fn next(revision: Revision) -> Path {
    revisions(revision.claim).join(format!("{}.next", revision.number))
}

pub(crate) fn installed(revision: Revision) -> Path {
    revisions(revision.claim).join(format!("{}.published", revision.number))
}

pub(crate) fn refused(revision: Revision) -> Path {
    revisions(revision.claim).join(format!("{}.refused", revision.number))
}

/// An empty file, which says that `revision` was made by an edit.
pub(crate) fn edit(revision: Revision) -> Path {
    revision.folder().join("edit")
}

/// Names the writer of the [markers](crate::commit::masking) of `revision`, if it has any.
pub(crate) fn masks(revision: Revision) -> Path {
    revision.folder().join("masks")
}

pub(crate) fn update(revision: Revision) -> Path {
    revision.folder().join("update.json")
}

pub(crate) fn earlier(revision: Revision) -> Path {
    revision.folder().join("earlier.json")
}

pub(crate) fn contents(revision: Revision) -> Path {
    revision.folder().join("contents.json")
}

pub(crate) fn withheld(revision: Revision) -> Path {
    revision.folder().join("withheld.json")
}

pub(crate) fn metadata_staging(revision: Revision) -> Path {
    revision.folder().join("outline")
}

/// The [second name](crate::fs::IfUnchanged::link) of a file of `revision`, while it replaces another.
pub(crate) fn exchange_link(revision: Revision, number: u64) -> Path {
    metadata_staging(revision).join(format!("{number:016x}.copy"))
}

pub(crate) fn is_exchange_link(key: &Path) -> bool {
    key.extension() == Some("copy")
}

pub(crate) fn generations(id: u64) -> Path {
    home(id).join("generations")
}

pub(crate) fn generation(id: u64, generation: u32) -> Path {
    generations(id).join(generation.to_string())
}

pub(crate) fn closed(claim: Claim) -> Path {
    generations(claim.id).join(format!("{}.closed", claim.generation))
}

pub(crate) fn checked(claim: Claim) -> Path {
    generations(claim.id).join(format!("{}.checked", claim.generation))
}

pub(crate) fn turn(claim: Claim, turn: u32) -> Path {
    generations(claim.id).join(format!("{}.{turn}", claim.generation))
}

pub(crate) fn slots(revision: Revision) -> Path {
    revision.folder().join("slots")
}

pub(crate) fn staging(revision: Revision) -> Path {
    revision.folder().join("staging")
}

/// The name of `file` in a staging `folder`. It contains the checksum, so any writer, however late,
/// writes the same bytes there.
pub(crate) fn staged(folder: &Path, file: &Staged) -> Path {
    let key = xxh3_64(file.key.as_bytes());
    folder.clone().join(format!("{:016x}.{key:016x}.{:016x}", file.writer, file.checksum))
}

/// The hash of the key of the file that is [`staged`] under `name`.
pub(crate) fn key_hash_in(name: &Path) -> Option<u64> {
    u64::from_str_radix(name.filename()?.split('.').nth(1)?, 16).ok()
}

/// The name in a staging `folder` under which `writer` streams the file for `key`. No
/// manifest can refer to it.
pub(crate) fn streamed(folder: &Path, writer: u64, key: &str) -> Path {
    folder.clone().join(format!("{writer:016x}.{:016x}.new", xxh3_64(key.as_bytes())))
}

/// Names the slot in which one generation may commit one sub-shuffle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SlotId {
    pub revision: Revision,
    pub sub_shuffle: u64,
    pub generation: u32,
}

impl SlotId {
    pub fn new(claim: Claim, sub_shuffle: u64) -> Self {
        Self { revision: Revision::of(claim), sub_shuffle, generation: claim.generation }
    }

    /// The slot whose record or staging folder is at `path`.
    pub fn parse(revision: Revision, path: &Path) -> Option<Self> {
        let (sub_shuffle, generation) = path.filename()?.split_once('.')?;
        let (sub_shuffle, generation) = (sub_shuffle.parse().ok()?, generation.parse().ok()?);
        Some(Self { revision, sub_shuffle, generation })
    }

    pub fn record(self) -> Path {
        slots(self.revision).join(self.name())
    }

    pub fn staging(self) -> Path {
        staging(self.revision).join(self.name())
    }

    /// Whether `file` stays staged until the slot's whole revision is installed.
    pub fn defers(self, file: &Staged) -> bool {
        self.revision.number > 0 && !file.is_intermediate()
    }

    pub fn intent(self) -> Path {
        self.staging().join("intent")
    }

    fn name(self) -> String {
        format!("{}.{}", self.sub_shuffle, self.generation)
    }
}
