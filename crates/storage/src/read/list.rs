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
        let [files, folders] = self.files_and_folders(folder).await?;
        Ok(if kind == EntryKind::File { files } else { folders })
    }

    /// What [`Self::list`] gives for each kind, from one listing.
    pub async fn files_and_folders(&self, folder: &str) -> Result<[Vec<String>; 2]> {
        let list = async || {
            match &self.backend {
                ReadBackend::FileReader(files) => {
                    self.if_present(folder, files.list(folder).map_err(from_io))
                }
                // A bucket has an empty listing for a folder that is absent.
                ReadBackend::Store(remote) => {
                    let names = list_objects(&*remote.store, folder).await;
                    names.map(Some).map_err(|error| self.failed(folder, error))
                }
            }
        };
        let mut names = with_retries(list).await?.unwrap_or_default();
        for of_kind in &mut names {
            of_kind.sort();
        }
        Ok(names)
    }
}

async fn list_objects(
    store: &dyn object_store::ObjectStore,
    folder: &str,
) -> object_store::Result<[Vec<String>; 2]> {
    let listed = store.list_with_delimiter(Some(&Key::parse(folder)?)).await?;
    let files = listed.objects.into_iter().map(|object| object.location).collect();
    let names = |keys: Vec<Key>| keys.iter().filter_map(Key::filename).map(String::from).collect();
    Ok([files, listed.common_prefixes].map(names))
}

impl FileReader {
    /// Bytes of a name that are not UTF-8 are replaced. Such a folder is listed under its new name.
    fn list(&self, folder: &str) -> io::Result<[Vec<String>; 2]> {
        let mut entries = Vec::new();
        for path in self.folders_shown_as(Path::new(folder))? {
            entries.extend(self.entries(&path).map_err(|error| {
                // A broken link of such a name must not pass for an empty folder.
                let problem = format!("{folder} is not UTF-8, and cannot be listed: {error}");
                if path == Path::new(folder) { error } else { io::Error::other(problem) }
            })?);
        }
        Ok([FileType::is_file, FileType::is_dir].map(|is_of_kind| {
            let wanted =
                entries.iter().filter(|(_, entry)| entry.is_symlink() || is_of_kind(entry));
            wanted.map(|(name, _)| name.to_string_lossy().into_owned()).collect()
        }))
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
