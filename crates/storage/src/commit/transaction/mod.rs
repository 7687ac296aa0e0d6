//! Taking DEST from one revision to the next (journals 1560 and 4152).
//!
//! ```text
//!   two snapshots ──► diff ──► checks ──► BASE.next ──► apply ──► N.published
//!                                         the commit
//! ```
//!
//! This is a redo log. Once `BASE.next` names a revision, anyone may apply it, any number of times, and no
//! later revision begins until that is done. So a key only ever goes from the base's file to the new one,
//! perhaps by way of a [marker](masks).
//!
//! A step that runs late finds its source moved, or its target in another version. On S3, where a version
//! can come back, the next transaction revokes it.

mod apply;
mod checks;
pub(super) mod diff;
pub(super) mod give_up;
mod install;
pub(super) mod masks;
pub(super) mod merge;
pub(super) mod snapshot;

use std::collections::BTreeMap;

use object_store::path::Path;

use self::{diff::Difference, snapshot::Change};
use super::{
    Destination, MetadataFormat, Staged,
    ownership::{Documents, Expected},
    records::layout::Revision,
    revision::UpdateRecord,
};
use crate::Result;

/// How many sub-shuffles have their files moved at once.
const CONCURRENT_SUB_SHUFFLES: usize = 8;

/// The steps that put one complete revision in the place of its base.
pub(super) struct Transaction<'a> {
    dest: &'a Destination,
    format: &'a dyn MetadataFormat,
    change: &'a Change,
    revision: Revision,
    base: Revision,
    update: &'a UpdateRecord,
    difference: &'a Difference,
    old_documents: Documents<'a>,
    new_documents: Documents<'a>,
}

impl<'a> Transaction<'a> {
    pub fn new(dest: &'a Destination, change: &'a Change, format: &'a dyn MetadataFormat) -> Self {
        Self {
            dest,
            format,
            change,
            revision: change.next.revision,
            base: change.base.revision,
            update: &change.update,
            difference: &change.difference,
            old_documents: change.base.documents(format),
            new_documents: change.next.documents(format),
        }
    }

    /// What the base has at `key`, which is one that may change.
    fn old(&self, key: &str) -> Option<Expected<'_>> {
        self.difference.old_files.get(key).copied().or_else(|| self.old_documents.expected(key))
    }

    /// What the base has at the keys of `files`.
    fn replaced_by<'b>(
        &self,
        files: impl IntoIterator<Item = &'b Staged>,
    ) -> Result<BTreeMap<Path, Expected<'_>>> {
        let replaced = files.into_iter().filter_map(|file| Some((file, self.old(&file.key)?)));
        replaced.map(|(file, old)| Ok((self.dest.final_key(&file.key)?, old))).collect()
    }

    /// Whether the revision is an edit's.
    async fn is_edit(&self) -> Result<bool> {
        self.dest.is_edit(self.revision).await
    }
}
