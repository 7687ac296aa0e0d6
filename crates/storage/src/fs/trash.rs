//! Removing files in a way that another process can put an end to, even while this one is paused.
//!
//! A file is first renamed into a *trash* folder, which is held open. Nothing can be renamed into a
//! folder that has been removed. So whoever removes the trash folder takes the right to delete from
//! its holder, in one step of the file system (journal 200).

use std::{
    fs::Metadata,
    io::{self, ErrorKind, Read},
    os::fd::OwnedFd,
};

use object_store::{ObjectMeta, path::Path};
use rustix::{
    fs::{self, AtFlags},
    io::Errno,
};

use super::{OpenRoot, PathHandle, describe_version, is_unfinished};
use crate::{
    BOOKKEEPING, commit::records::layout::TRASH_PREFIX, commit::records::limits::MAX_PASSED_NAMES,
    key_in, watch::pulse,
};

/// How often a trash folder is emptied before it is given up, if its holder keeps filling it.
const REVOKE_ATTEMPTS: usize = 1000;

/// The right to remove files from one folder.
#[derive(Debug)]
pub(crate) struct Trash {
    root: OpenRoot,
    key: String,
    folder: OwnedFd,
}

impl Trash {
    /// Makes a trash folder. On a full volume it shares one that exists, or else takes the folder
    /// `spare` for it, whose files are lost.
    pub fn create(root: OpenRoot, spare: Option<&str>) -> io::Result<Self> {
        let mut key = format!("{BOOKKEEPING}/{TRASH_PREFIX}{:016x}", rand::random::<u64>());
        let entry = root.find(&key)?;
        if let Err(error) = entry.create_folder(0o777) {
            let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
            match (trash_folders(&root)?.next(), spare) {
                (Some(existing), _) if is_full => key = existing?,
                (None, Some(spare)) if is_full => root.find(spare)?.move_to(&entry, true)?,
                _ => return Err(error),
            }
        }
        let folder = root.find(&key)?.enter()?;
        Ok(Self { root, key, folder })
    }

    /// The first `max_bytes` of the file `key`, in the folder that this trash removes files from.
    pub fn read(&self, key: &str, max_bytes: u64) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::new();
        let read = |entry: PathHandle| entry.open()?.take(max_bytes).read_to_end(&mut bytes);
        Ok(if_found(self.root.find(key).and_then(read))?.map(|_| bytes))
    }

    /// The version of the file `key`. `None` if there is nothing, or anything but a plain file.
    pub fn describe(&self, key: Path) -> io::Result<Option<ObjectMeta>> {
        let found = match self.root.find(key.as_ref()).and_then(|entry| entry.metadata()) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => None,
            found => if_found(found)?,
        };
        found.filter(Metadata::is_file).map(|file| describe_version(key, &file)).transpose()
    }

    /// Removes the file or link `key`, if there is one: only the version with this `e_tag`, if one is given.
    pub fn remove(&self, key: &str, e_tag: Option<&str>) -> io::Result<()> {
        let is_other = |entry: &PathHandle| -> io::Result<bool> {
            let Some(e_tag) = e_tag else { return Ok(false) };
            let found =
                if_found(entry.metadata())?.map(|file| describe_version(Path::default(), &file));
            Ok(found.transpose()?.is_some_and(|found| found.e_tag.as_deref() != Some(e_tag)))
        };
        let Some(entry) = if_found(self.root.find(key))? else { return Ok(()) };
        if if_found(entry.is_folder())? != Some(false) || is_other(&entry)? {
            return Ok(());
        }
        let name = format!("{:016x}", rand::random::<u64>());
        if if_found(entry.move_into(&self.folder, &name))?.is_none() {
            let revoked = || io::Error::other("another process has taken the deletion over");
            return if_found(entry.is_folder())?.map_or(Ok(()), |_| Err(revoked()));
        }
        // Another file may have taken the key between the look and the rename.
        let moved = PathHandle::below(&self.folder, &name, PathHandle::enter)?;
        if is_other(&moved)? {
            return moved.move_to(&entry, false);
        }
        if_found(fs::unlinkat(&self.folder, name, AtFlags::empty()).map_err(Into::into)).map(drop)
    }

    /// Removes the empty folders below `key`, down to `depth`, and the temporary files that killed
    /// writers left among the bookkeeping. What cannot be removed stays.
    pub fn tidy(&self, key: &str, depth: u32) -> io::Result<()> {
        let is_bookkeeping = key.split('/').next() == Some(BOOKKEEPING);
        for name in self.root.find(key)?.names(|_| true)?.take_while(|_| depth > 0) {
            let name = name?;
            let child = key_in(key, &name);
            pulse();
            if is_bookkeeping && is_unfinished(&name) {
                self.remove(&child, None).ok();
            } else if !(key == BOOKKEEPING && name.starts_with(TRASH_PREFIX))
                && self.tidy(&child, depth - 1).is_ok()
            {
                self.root.find(&child).and_then(|folder| folder.remove_if_empty()).ok();
            }
        }
        Ok(())
    }

    /// Removes the temporary files that killed writers have left in `folder`, for keys that are `own`.
    pub fn remove_temporaries(&self, folder: &str, own: fn(&str) -> bool) -> io::Result<()> {
        for name in self.root.find(folder)?.names(is_unfinished)? {
            let key = key_in(folder, &name?);
            if key.split_once('#').is_some_and(|(target, _)| own(target)) {
                self.remove(&key, None)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::tidy`] for all of the result's own folders. Jobs may be writing among the bookkeeping.
    pub fn tidy_outside_bookkeeping(&self, depth: u32) -> io::Result<()> {
        for name in self.root.find("")?.names(|_| true)? {
            let name = name?;
            if name != BOOKKEEPING && self.tidy(&name, depth).is_ok() {
                self.root.find(&name).and_then(|folder| folder.remove_if_empty()).ok();
            }
        }
        Ok(())
    }

    /// Gives up this right, and with `and_others` takes it from all who have it.
    pub fn release(&self, and_others: bool) -> io::Result<()> {
        if and_others { Self::revoke_all(&self.root) } else { revoke(&self.root, &self.key) }
    }

    /// Afterwards no trash that has been made in `root` so far can remove anything.
    pub fn revoke_all(root: &OpenRoot) -> io::Result<()> {
        let Some(mut folders) = if_found(trash_folders(root))? else { return Ok(()) };
        folders.try_for_each(|key| revoke(root, &key?))
    }
}

fn trash_folders(root: &OpenRoot) -> io::Result<impl Iterator<Item = io::Result<String>>> {
    let names = root.find(&format!("{BOOKKEEPING}/{TRASH_PREFIX}"))?;
    let names = names.siblings(|_| true)?;
    Ok(names.zip(0..).filter_map(|(name, passed)| match name {
        _ if passed == MAX_PASSED_NAMES => Some(Err(io::Error::other(format!(
            "{BOOKKEEPING} holds over {MAX_PASSED_NAMES} names that no job has left"
        )))),
        Ok(name) => name.starts_with(TRASH_PREFIX).then(|| Ok(key_in(BOOKKEEPING, &name))),
        Err(error) => Some(Err(error)),
    }))
}

fn revoke(root: &OpenRoot, key: &str) -> io::Result<()> {
    let remove = || {
        let trash = root.find(key)?;
        let folder = trash.enter()?;
        for name in trash.names(|_| true)? {
            if_found(fs::unlinkat(&folder, name?, AtFlags::empty()).map_err(Into::into))?;
        }
        trash.remove_if_empty()
    };
    for _ in 0..REVOKE_ATTEMPTS {
        match if_found(remove()) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
            removed => return removed.map(drop),
        }
    }
    Err(Errno::NOTEMPTY.into())
}

/// Turns "not found" into `None`. NFS says "stale" of a folder that was removed while it was open.
pub(crate) fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome.as_ref().map_err(io::Error::kind) {
        Err(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => Ok(None),
        _ => outcome.map(Some),
    }
}
