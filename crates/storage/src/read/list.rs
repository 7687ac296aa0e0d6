//! Listing the folder of a source.
//!
//! A store's own listing leaves out the links that it cannot follow. In a set of files that would be
//! a gap that nobody notices, so they are listed here, and fail when they are opened.

use std::{
    ffi::OsString,
    fs::FileType,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use object_store::path::Path as Key;

use super::{FileReader, ObjectReader, ReadBackend, from_io};
use crate::{Result, fs::PathHandle, with_retries};

/// What [`ObjectReader::list`] lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// Files, or objects.
    File,
    /// Folders, or common prefixes.
    Folder,
}

impl ObjectReader {
    /// The sorted names of the entries of this `kind` directly in `folder`, which need not exist. A
    /// link that cannot be followed is of both kinds. For files this blocks.
    pub async fn list(&self, folder: &str, kind: EntryKind) -> Result<Vec<String>> {
        let list = async || {
            let names = match &self.backend {
                ReadBackend::FileReader(files) => files.list(folder, kind).map_err(from_io),
                ReadBackend::Store(remote) => list_objects(&*remote.store, folder, kind).await,
            };
            self.if_present(folder, names)
        };
        let mut names = with_retries(list).await?.unwrap_or_default();
        names.sort();
        Ok(names)
    }
}

async fn list_objects(
    store: &dyn object_store::ObjectStore,
    folder: &str,
    kind: EntryKind,
) -> object_store::Result<Vec<String>> {
    let listed = store.list_with_delimiter(Some(&Key::parse(folder)?)).await?;
    let keys = match kind {
        EntryKind::File => listed.objects.into_iter().map(|object| object.location).collect(),
        EntryKind::Folder => listed.common_prefixes,
    };
    Ok(keys.iter().filter_map(Key::filename).map(String::from).collect())
}

impl FileReader {
    /// Bytes of a name that are not UTF-8 are replaced. Such a folder is listed under its new name.
    fn list(&self, folder: &str, kind: EntryKind) -> io::Result<Vec<String>> {
        let mut entries = Vec::new();
        for path in self.folders_shown_as(Path::new(folder))? {
            entries.extend(self.entries(&path).map_err(|error| {
                // A broken link of such a name must not pass for an empty folder.
                let problem = format!("{folder} is not UTF-8, and cannot be listed: {error}");
                if path == Path::new(folder) { error } else { io::Error::other(problem) }
            })?);
        }
        let is_wanted = |entry: &FileType| {
            entry.is_symlink()
                || if kind == EntryKind::File { entry.is_file() } else { entry.is_dir() }
        };
        let wanted = entries.iter().filter(|(_, entry)| is_wanted(entry));
        Ok(wanted.map(|(name, _)| name.to_string_lossy().into_owned()).collect())
    }

    /// The paths under the root that listings show as `folder` (journal 794).
    fn folders_shown_as(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        let is_replaced = folder.to_string_lossy().contains(char::REPLACEMENT_CHARACTER);
        let Some((parent, shown)) = folder.parent().zip(folder.file_name()).filter(|_| is_replaced)
        else {
            return Ok(vec![folder.into()]);
        };
        let mut paths = Vec::new();
        for parent in self.folders_shown_as(parent)? {
            for (name, entry) in self.entries(&parent)? {
                if *name.to_string_lossy() == *shown && !entry.is_file() {
                    paths.push(parent.join(name));
                }
            }
        }
        Ok(paths)
    }

    fn entries(&self, folder: &Path) -> io::Result<Vec<(OsString, FileType)>> {
        if self.confined {
            let handle = match folder.to_str() {
                Some(key) => PathHandle::find(&self.root, key),
                None => PathHandle::find(&self.root.join(folder), ""),
            };
            let entries = handle?.entries_in_any_encoding()?.into_iter();
            return Ok(entries.map(|(name, metadata)| (name, metadata.file_type())).collect());
        }
        let describe = |entry: io::Result<std::fs::DirEntry>| {
            let entry = entry?;
            // Only a link costs a `stat`, which on a shared file system is a round trip.
            let own = entry.file_type()?;
            let followed = own.is_symlink().then(|| entry.path().metadata().ok()).flatten();
            Ok((entry.file_name(), followed.map_or(own, |target| target.file_type())))
        };
        let vanished = |error: &io::Error| error.kind() == ErrorKind::NotFound;
        let entries = self.root.join(folder).read_dir()?.map(describe);
        entries.filter(|entry| !entry.as_ref().is_err_and(vanished)).collect()
    }
}
