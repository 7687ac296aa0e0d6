//! Replacing a file only if it is unchanged, which no rename can do (journal 4151).
//!
//! The new file is exchanged with the old one, which so keeps a name. If that is not the expected file, another
//! program has just written it, and it is put back.

use std::io::{self, ErrorKind};

use object_store::path::Path;

use super::{OpenRoot, PathHandle, describe_version};

/// How often two files are exchanged, if another program keeps replacing one of them.
const MAX_EXCHANGES: usize = 8;

/// A request extension for a rename: it replaces only the file that has this `ETag`.
#[derive(Clone, Debug)]
pub(crate) struct IfUnchanged {
    pub e_tag: String,
    /// An unused key. The source is exchanged under this second name, so that the old file never lies where
    /// another process looks for the new one. Removing the name revokes the rename.
    pub link: String,
}

/// The `ETag` of `entry`, if that is a plain file.
fn e_tag_of(entry: &PathHandle) -> io::Result<Option<String>> {
    let file = entry.metadata()?;
    Ok(describe_version(Path::default(), &file)?.e_tag.filter(|_| file.is_file()))
}

impl PathHandle {
    /// Durably swaps this file, whose name no other process uses, with `target`. Fails with
    /// [`ErrorKind::AlreadyExists`] unless `target` has the `e_tag`. False if only a rename can replace it:
    /// it is a link, or its file system cannot exchange two files.
    pub(super) fn exchange_if_unchanged(&self, target: &Self, e_tag: &str) -> io::Result<bool> {
        let mut expected = e_tag_of(target)?;
        match expected.as_deref() {
            None => return Ok(false),
            Some(found) if found != e_tag => return Err(ErrorKind::AlreadyExists.into()),
            Some(_) => {}
        }
        for round in 0..MAX_EXCHANGES {
            let offered = e_tag_of(self)?;
            if !self.exchange_with(target)? {
                return Ok(false);
            }
            if e_tag_of(self)? == expected {
                target.sync_name()?;
                return if round == 0 { Ok(true) } else { Err(ErrorKind::AlreadyExists.into()) };
            }
            expected = offered;
        }
        Err(io::Error::other("another program keeps replacing it"))
    }
}

impl OpenRoot {
    /// Moves `source` to `to` by [`PathHandle::exchange_if_unchanged`]. False if only a rename can do it.
    pub(super) fn move_if_unchanged(
        &self,
        source: &PathHandle,
        to: &str,
        IfUnchanged { e_tag, link }: &IfUnchanged,
    ) -> io::Result<bool> {
        let link = self.prepare(link)?;
        // Some file systems have no hard links, and another account's file may take none.
        if source.link_as(&link).is_err() {
            return Ok(false);
        }
        let exchanged = self.find(to).and_then(|target| link.exchange_if_unchanged(&target, e_tag));
        super::if_found(link.remove())?;
        if matches!(exchanged, Ok(true)) {
            super::if_found(source.remove().and_then(|()| source.sync_name()))?;
        }
        exchanged
    }
}

#[test]
fn a_rename_replaces_only_the_file_that_was_seen() -> io::Result<()> {
    use object_store::{RenameOptions, RenameTargetMode};
    let folder = tempfile::tempdir()?;
    let (root, key) =
        (OpenRoot::open(folder.path(), super::Links::Refuse)?, folder.path().join("key"));
    for (theirs, left) in [(Some("theirs"), "theirs"), (None, "new")] {
        root.replace("key", "old".into())?;
        root.replace("staged", "new".into())?;
        let e_tag = e_tag_of(&root.find("key")?)?.unwrap();
        theirs.map(|text| root.replace("key", text.into())).transpose()?;
        let mut options = RenameOptions::new().with_target_mode(RenameTargetMode::Overwrite);
        options.extensions.insert(IfUnchanged { e_tag, link: "link".into() });

        assert_eq!(root.rename("staged", "key", &options).is_ok(), theirs.is_none());
        assert_eq!(std::fs::read_to_string(&key)?, left);
        assert_eq!(folder.path().read_dir()?.count(), 1 + usize::from(theirs.is_some()));
    }
    Ok(())
}
