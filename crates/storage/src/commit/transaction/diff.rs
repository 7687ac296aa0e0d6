//! What must change to turn one revision into another, and in which order. Nothing here reads or writes.

use std::collections::{BTreeMap, BTreeSet};

use object_store::path::Path;

use crate::{
    Staged,
    commit::{
        identity::Identity,
        ownership::{Expected, Target},
        records::{
            contents::RecordedContents,
            layout::{self, Revision},
        },
    },
};

/// The [stage](removal_stage) of all files that no reader needs to open the result.
pub(in crate::commit) const LAST_STAGE: usize = usize::MAX;

/// The files of one manifest.
pub(in crate::commit) struct Part {
    pub files: Vec<Staged>,
    pub identities: Vec<Identity>,
    /// The folder in which they wait, unless they are at their keys.
    pub staging: Option<Path>,
}

/// Files that wait in one staging folder.
pub(in crate::commit) struct Waiting {
    pub folder: Path,
    pub files: Vec<Staged>,
}

/// How a revision differs from its base.
pub(in crate::commit) struct Difference {
    /// The new chunks of each sub-shuffle that was computed.
    pub chunks: Vec<Waiting>,
    /// All new documents and coordinates. The last is the root.
    pub metadata: Waiting,
    /// The base's files that may change, but for its metadata, by their keys in DEST.
    pub old_files: BTreeMap<String, Expected<'static>>,
    /// The base's keys that the revision does not use.
    pub obsolete: BTreeSet<String>,
}

/// Compares the metadata of `revision` and of its base, and the manifests that only one of them has.
pub(in crate::commit) fn diff(
    revision: Revision,
    (old_metadata, dropped): (&RecordedContents, Vec<Part>),
    (metadata, added): (Vec<Staged>, Vec<Part>),
) -> Difference {
    let key_of = |file: &Staged| layout::published(revision.claim, &file.key);
    let mut old_files = BTreeMap::new();
    for Part { files, identities, .. } in dropped {
        let expected = |(at, file)| (key_of(file), Expected::of(file, identities.get(at)));
        old_files.extend(files.iter().enumerate().map(expected));
    }
    let mut obsolete: BTreeSet<_> =
        old_files.keys().chain(old_metadata.objects.keys()).cloned().collect();
    for file in added.iter().flat_map(|part| &part.files).chain(&metadata) {
        obsolete.remove(&key_of(file));
    }
    let waiting = |Part { mut files, staging, .. }| {
        files.retain(|file| !file.is_intermediate());
        Some(Waiting { folder: staging?, files })
    };
    let metadata = Waiting { folder: layout::metadata_staging(revision), files: metadata };
    Difference {
        chunks: added.into_iter().filter_map(waiting).collect(),
        metadata,
        old_files,
        obsolete,
    }
}

impl Difference {
    /// The new metadata, and then the new chunks.
    pub fn waiting(&self) -> impl Iterator<Item = &Waiting> {
        [&self.metadata].into_iter().chain(&self.chunks)
    }

    pub fn new_files(&self) -> impl Iterator<Item = &Staged> {
        self.waiting().flat_map(|waiting| &waiting.files)
    }
}

/// When `target` is removed. Documents go from the root down, and before all other files, so that no reader
/// opens a group or an array with holes in it. The removals of one stage are independent.
pub(in crate::commit) fn removal_stage((key, expected): &Target<'_>) -> usize {
    match expected {
        Expected::File { .. } => LAST_STAGE,
        _ if key.prefix_matches(&layout::bookkeeping()) => LAST_STAGE,
        _ => key.parts().count(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit::records::expected_object::ExpectedObject;

    fn files(keys: &[&str]) -> Vec<Staged> {
        keys.iter().map(|&key| Staged { key: key.into(), writer: 0, len: 1, checksum: 1 }).collect()
    }

    fn part(keys: &[&str], staging: Option<&str>) -> Part {
        Part { files: files(keys), identities: Vec::new(), staging: staging.map(Path::from) }
    }

    #[test]
    fn only_keys_that_the_next_revision_lacks_are_obsolete() {
        let objects =
            ["zarr.json", "y/zarr.json"].map(|key| (key.into(), ExpectedObject::Unrecorded));
        let old = RecordedContents { objects: objects.into(), has_second_digests: true };
        let dropped = vec![part(&["x/0", "x/1", "y/0"], None)];
        let computed = part(&["x/1", "x/2", "__gridshift/intermediate/0"], Some("staging"));
        let next = (files(&["zarr.json"]), vec![part(&["x/0"], None), computed]);

        let difference = diff(Revision { claim: 1, number: 2 }, (&old, dropped), next);
        assert_eq!(Vec::from_iter(&difference.obsolete), ["y/0", "y/zarr.json"]);
        let moved: Vec<_> = difference.new_files().map(|file| &file.key).collect();
        assert_eq!(moved, ["zarr.json", "x/1", "x/2"]);
    }
}
