//! Staging files only in the folder that their job has claimed (journal 961).
//!
//! Nodes find DEST by its path, and whoever may write in a folder above it can give that path to a
//! folder of their own.

use std::{
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::Path,
};

use super::{Links, OpenRoot, acl, if_found};

/// A request extension for a write: it fails unless the store's folder is the one that a job claimed.
#[derive(Clone, Debug)]
pub(crate) struct ClaimedFolder {
    /// The key of a record that the job wrote when it claimed the folder.
    pub record: String,
    /// The inode number of a private folder. Unlike a record, no other account can forge it.
    pub inode: Option<u64>,
}

impl ClaimedFolder {
    /// Opens the folder at `path`, if it may be written. `None` if it must be made first.
    pub(super) fn open(&self, path: &Path, links: Links) -> io::Result<Option<OpenRoot>> {
        let root = if_found(OpenRoot::open(path, links))?;
        let is_claimed = match (&root, self.inode) {
            (None, inode) => inode.is_none(),
            (Some(root), Some(inode)) => root.metadata()?.ino() == inode,
            (Some(root), None) => {
                root.metadata()?.uid() == acl::own_uid()
                    || if_found(root.find(&self.record).and_then(|file| file.metadata()))?.is_some()
            }
        };
        let problem = "DEST is not the folder that the job claimed: it was removed or replaced, or \
                       this node does not see the same DEST as the others";
        is_claimed
            .then_some(root)
            .ok_or_else(|| io::Error::new(ErrorKind::PermissionDenied, problem))
    }
}
