//! Which files a source names: one file, those in a folder, or those that match a glob.
//!
//! Every key lies under one folder, which is the one that the access policy has checked.

use gridshift_storage::{
    Location, ObjectReader, ReadAccess, StoreProvider, Version, key_in, with_retries,
};
use serde::{Deserialize, Serialize};

use super::{
    blocks::FileBlocks,
    folder::in_folder,
    format::{FileFormat, is_named_as_data, is_named_as_store},
    glob::Matches,
    zip,
};
use crate::{Result, SourceError, kerchunk};

/// The names by which the root of a Zarr store, of an Icechunk repository or of Parquet references is known.
const STORE_MARKERS: [&str; 4] = ["zarr.json", ".zgroup", ".zmetadata", "transactions"];
/// How many names at the end of a source may be the path of a group.
const MAX_GROUP_DEPTH: usize = 4;

/// A source of files, as the user named it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSource {
    pub location: Location,
    naming: Naming,
    /// The path of the group that is read of each file, with which `location` ends.
    pub group: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Naming {
    File,
    Folder,
    Glob,
}

/// A source, and the sorted keys of its files. There is at least one.
pub(crate) struct FileList {
    pub source: FileSource,
    pub keys: Vec<String>,
}

/// What a glob, a list or a folder names.
pub(crate) enum Named {
    Files(FileList),
    /// Stores, and any files among them. Each is opened by itself.
    Stores(Vec<Location>),
}

impl Named {
    pub fn files(self) -> Option<FileList> {
        if let Self::Files(list) = self { Some(list) } else { None }
    }
}

impl FileSource {
    /// Whether the source is one file, and no folder or glob.
    pub fn is_one_file(&self) -> bool {
        self.naming == Naming::File
    }

    /// A reader of the folder that the files' keys start from.
    pub fn reader(&self, stores: &dyn StoreProvider) -> Result<ObjectReader> {
        let mut files = self.location.clone();
        for _ in self.group.split_terminator('/') {
            files = files.split_name().map_or(files.clone(), |(parent, _)| parent);
        }
        let split = match self.naming {
            Naming::File => files.split_name(),
            Naming::Folder => None,
            Naming::Glob => files.split_glob(),
        };
        Ok(stores.reader(split.as_ref().map_or(&files, |(folder, _)| folder))?)
    }
}

impl FileList {
    /// The files `keys` that `location` names in this way, if there are any.
    pub(super) fn new(location: &Location, naming: Naming, keys: Vec<String>) -> Option<Self> {
        let source = FileSource { location: location.clone(), naming, group: String::new() };
        (!keys.is_empty()).then_some(Self { source, keys })
    }

    /// The format of the first file, by its extension or else by its first bytes. That of a zip file is
    /// that of its members.
    pub async fn format(&self, objects: &ObjectReader) -> Result<FileFormat> {
        match FileFormat::by_extension(&self.keys[0]) {
            Some(format) => Ok(format),
            None => with_retries(|| self.format_by_contents(objects)).await,
        }
    }

    async fn format_by_contents(&self, objects: &ObjectReader) -> Result<FileFormat> {
        let file = FileBlocks::open(objects, &self.keys[0]).await?;
        let mut start = file.start().await?;
        if let Some(members) = zip::members(&file).await? {
            if members.iter().any(|member| kerchunk::is_document(&member.name)) {
                return Ok(FileFormat::ZippedZarr);
            }
            let first = zip::data_files(&file.address(), &members)?[0].bytes(&file).await?;
            start = file.read(first.start..first.start + 4).await?;
        } else if kerchunk::json::has_signature(&start) {
            if self.keys.len() > 1 {
                let problem = format!(
                    "{} is JSON, and Kerchunk's references are read only as a single file. Name one, or \
                     combine them with Kerchunk",
                    file.address()
                );
                return Err(SourceError::file_set(&file.address(), problem));
            }
            return Ok(FileFormat::Json);
        }
        Ok(if start.starts_with(b"GRIB") { FileFormat::Grib } else { FileFormat::NetCdf })
    }
}

/// Each way to divide `location` into a source and the path of a group in that, the shortest path first.
fn with_groups(location: &Location) -> Vec<(Location, String)> {
    let is_group = |name: &str| {
        !name.contains(['*', '?', '[', '}']) && FileFormat::by_extension(name).is_none()
    };
    let all = std::iter::successors(Some((location.clone(), String::new())), |(source, group)| {
        let (parent, name) = source.split_name().filter(|(_, name)| is_group(name))?;
        Some((parent, key_in(name, group).trim_end_matches('/').to_owned()))
    });
    let depth = if location.file_metadata().is_some() { 0 } else { MAX_GROUP_DEPTH };
    all.skip(1).take(depth).collect()
}

/// What `location` names, unless it is one store, one folder, or an object without a file's extension.
///
/// **Invariant.** All that a glob matches is in the answer, so it is read or refused (journal 2404).
pub(crate) async fn named(
    stores: &dyn StoreProvider,
    location: &Location,
    access: &ReadAccess,
) -> Result<Option<Named>> {
    // A web server cannot list, and each name in a list is opened anyway.
    let may_be_group = |path: &str| {
        location.can_list()
            && !path.split('/').any(|name| is_named_as_store(name) || is_named_as_data(name))
    };
    for (glob, group) in with_groups(location)
        .into_iter()
        .rev()
        .filter(|(_, path)| may_be_group(path))
        .collect::<Vec<_>>()
    {
        let Some(matches) = Matches::of(stores, &glob).await? else { continue };
        for folder in &matches.folders {
            let names = matches.objects.files_and_folders(folder).await?.concat();
            if names.iter().any(|name| STORE_MARKERS.contains(&name.as_str())) {
                return Ok(Some(Named::Stores(matches.members(&group))));
            }
        }
    }
    match files_with_group(stores, (location, access), false).await? {
        None => named_without_group(stores, location).await,
        files => Ok(files.map(Named::Files)),
    }
}

/// The files that `location` starts with, if it ends with the path of a group in them.
///
/// Unless the search `is_thorough`, it passes over a folder of files, and an object that is not named
/// as a file is. It then asks a store nothing about what may be a Zarr store.
pub(crate) async fn files_with_group(
    stores: &dyn StoreProvider,
    (location, access): (&Location, &ReadAccess),
    is_thorough: bool,
) -> Result<Option<FileList>> {
    for (files, group) in with_groups(location) {
        if access.permit(&files).is_err() {
            break;
        }
        let found = match named_without_group(stores, &files).await?.and_then(Named::files) {
            None if is_thorough
                && (files.as_path().is_none() || files.file_metadata().is_some()) =>
            {
                match one_file(stores, &files).await? {
                    None => in_folder(stores, &files).await?.and_then(Named::files),
                    found => found,
                }
            }
            found => found,
        };
        if let Some(mut list) = found {
            let objects = list.source.reader(stores)?;
            if one_file(stores, &objects.address(&list.keys[0])).await?.is_none() {
                continue;
            }
            let start = || async { FileBlocks::open(&objects, &list.keys[0]).await?.start().await };
            let start = with_retries(start).await?;
            (list.source.location, list.source.group) = (location.clone(), group);
            // Only HDF5 and zip files have groups.
            return Ok((start.starts_with(b"\x89HDF") || start.starts_with(zip::SIGNATURE))
                .then_some(list));
        }
        if files.file_metadata().is_some() {
            break;
        }
    }
    Ok(None)
}

/// What `location` names, if it is that of one file, or is a glob that matches something.
pub(super) async fn named_without_group(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Option<Named>> {
    let mut matches = Matches::of(stores, location).await?;
    if let Some(found) = &mut matches {
        found.drop_folders_of_notes().await?;
    }
    match matches {
        Some(found) if found.folders.is_empty() => {
            return Ok(FileList::new(location, Naming::Glob, found.files).map(Named::Files));
        }
        Some(found) => return Ok(Some(Named::Stores(found.members("")))),
        None => {}
    }
    // Any other object is looked for only once it has turned out not to be a Zarr store.
    let is_named_as_file =
        location.split_name().and_then(|(_, name)| FileFormat::by_extension(name));
    if location.file_metadata().is_none() && is_named_as_file.is_none() {
        return Ok(None);
    }
    Ok(one_file(stores, location).await?.map(Named::Files))
}

/// The file or the object at `location`, if there is one.
pub(crate) async fn one_file(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Option<FileList>> {
    let Some((folder, name)) = location.split_name() else { return Ok(None) };
    let is_file = match location.as_path() {
        // A link in a user's source fails when it is opened.
        Some(_) => {
            location.file_metadata().is_some_and(|found| found.is_file() || found.is_symlink())
        }
        None => stores.reader(&folder)?.versions(vec![name.into()]).await? != [Version::ABSENT],
    };
    Ok(FileList::new(location, Naming::File, vec![name.into()]).filter(|_| is_file))
}
