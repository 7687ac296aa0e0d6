//! Which files a source names: one file, those in a folder, or those that match a glob.
//!
//! Every key lies under one folder, which is the one that the access policy has checked.

use std::{ffi::OsStr, path::Path};

use glob::{MatchOptions, Pattern};
use gridshift_storage::{
    EntryKind, Location, ObjectReader, ReadAccess, StoreProvider, Version, key_in, with_retries,
};
use serde::{Deserialize, Serialize};

use super::{
    blocks::FileBlocks,
    format::{FileFormat, has_extension},
    zip,
};
use crate::{Result, SourceError, kerchunk};

/// The files of a folder that are read if it has no NetCDF or GRIB files by name.
const CONTAINER_EXTENSIONS: [&str; 4] = ["zip", "h5", "hdf5", "he5"];
/// How many names at the end of a source may be the path of a group.
const MAX_GROUP_DEPTH: usize = 4;
/// What else lies among the folders of an archive, and is no folder.
const OTHER_EXTENSIONS: [&str; 16] = [
    "txt", "md", "rst", "pdf", "html", "log", "csv", "json", "yml", "yaml", "xml", "png", "py",
    "ipynb", "sh", "idx",
];
/// A glob whose braces expand to more patterns is refused.
const MAX_ALTERNATIVES: usize = 100_000;

/// A source of files, as the user named it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSource {
    pub location: Location,
    naming: Naming,
    /// The path of the group that is read of each file, with which `location` ends.
    pub group: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Naming {
    File,
    Folder,
    Glob,
}

/// A source, and the sorted keys of its files. There is at least one.
pub(crate) struct FileList {
    pub source: FileSource,
    pub keys: Vec<String>,
}

impl FileSource {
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
    fn new(location: &Location, naming: Naming, keys: Vec<String>) -> Option<Self> {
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
        } else if self.keys.len() == 1 && kerchunk::json::has_signature(&start) {
            return Ok(FileFormat::Json);
        }
        Ok(if start.starts_with(b"GRIB") { FileFormat::Grib } else { FileFormat::NetCdf })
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
    let (mut files, mut group) = (location.clone(), String::new());
    for _ in (0..MAX_GROUP_DEPTH).take_while(|_| location.file_metadata().is_none()) {
        let is_group = |name: &str| {
            !name.contains(['*', '?', '[', '}']) && FileFormat::by_extension(name).is_none()
        };
        let Some((parent, name)) = files.split_name().filter(|(_, name)| is_group(name)) else {
            break;
        };
        (group, files) = (key_in(name, &group).trim_end_matches('/').to_owned(), parent);
        if access.permit(&files).is_err() {
            break;
        }
        let found = match named_files(stores, &files).await? {
            None if is_thorough
                && (files.as_path().is_none() || files.file_metadata().is_some()) =>
            {
                match one_file(stores, &files).await? {
                    None => files_in_folder(stores, &files).await?,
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

/// The folders that `location` names, if it is a glob or a list that names folders and no files.
pub(crate) async fn named_stores(
    stores: &dyn StoreProvider,
    location: &Location,
    files: Option<&FileList>,
) -> Result<Vec<Location>> {
    let Some((folder, glob)) = location.split_glob().filter(|_| location.file_metadata().is_none())
    else {
        return Ok(Vec::new());
    };
    let objects = stores.reader(&folder)?;
    // The names in a list are taken for files until one is opened.
    if let Some(FileList { keys, .. }) = files {
        let is_file = FileFormat::by_extension(&keys[0]).is_some()
            || one_file(stores, &objects.address(&keys[0])).await?.is_some();
        if is_file {
            return Ok(Vec::new());
        }
    }
    let glob = with_literal_folders(&folder, glob);
    let keys = matches(&objects, location, &glob, EntryKind::Folder).await?;
    Ok(keys.iter().map(|key| objects.address(key)).collect())
}

/// The files, if `location` is that of one file, or is a glob that matches some.
pub(crate) async fn named_files(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Option<FileList>> {
    // A path that exists is taken as it is, whatever characters it has.
    let exists = location.file_metadata().is_some();
    if let Some((folder, glob)) = location.split_glob().filter(|_| !exists) {
        let glob = with_literal_folders(&folder, glob);
        let keys = matches(&stores.reader(&folder)?, location, &glob, EntryKind::File).await?;
        return Ok(FileList::new(location, Naming::Glob, keys));
    }
    // Any other object is looked for only once it has turned out not to be a Zarr store.
    let is_named_as_file =
        location.split_name().and_then(|(_, name)| FileFormat::by_extension(name));
    if exists || is_named_as_file.is_some() { one_file(stores, location).await } else { Ok(None) }
}

/// `glob`, with those of its leading folders escaped that exist in `folder` under just that name.
/// A relative glob starts with the current folder, whose name may have brackets or braces.
fn with_literal_folders(folder: &Location, glob: &str) -> String {
    let exists = |end: &usize| {
        folder.join(&glob[..*end]).file_metadata().is_some_and(|found| found.is_dir())
    };
    let ends = glob.match_indices('/').map(|(end, _)| end);
    let (literal, rest) = glob.split_at(ends.take_while(exists).last().unwrap_or(0));
    Pattern::escape(literal).replace('{', "[{]").replace('}', "[}]") + rest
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

/// The NetCDF or GRIB files directly in the folder `location`, if it has any.
pub(crate) async fn files_in_folder(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Option<FileList>> {
    if !location.can_list() {
        return Ok(None);
    }
    let mut keys = stores.reader(location)?.list("", EntryKind::File).await?;
    keys.retain(|name| !name.starts_with('.'));
    if keys.iter().any(|name| FileFormat::by_extension(name).is_some()) {
        keys.retain(|name| FileFormat::by_extension(name).is_some());
    } else {
        keys.retain(|name| has_extension(name, &CONTAINER_EXTENSIONS));
    }
    if let Some(other) =
        keys.iter().find(|key| FileFormat::by_extension(key) != FileFormat::by_extension(&keys[0]))
    {
        let problem = format!("{location} has files of two formats, {} and {other}", keys[0]);
        return Err(SourceError::file_set(location, problem));
    }
    Ok(FileList::new(location, Naming::Folder, keys))
}

/// The folders directly in `location` whose names end in `.zarr`, in order.
pub(crate) async fn stores_in_folder(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Vec<Location>> {
    if !location.can_list() {
        return Ok(Vec::new());
    }
    let objects = stores.reader(location)?;
    let mut names = objects.list("", EntryKind::Folder).await?;
    names.retain(|name| !name.starts_with('.') && has_extension(name, &["zarr"]));
    Ok(names.iter().map(|name| objects.address(name)).collect())
}

/// The keys of this `kind` that match `glob`. If any do, each alternative in braces must match some, so that a
/// list never loses a file unnoticed.
async fn matches(
    objects: &ObjectReader,
    location: &Location,
    glob: &str,
    kind: EntryKind,
) -> Result<Vec<String>> {
    let invalid =
        |problem| SourceError::file_set(location, format!("the glob {location} {problem}"));
    let (mut keys, mut unmatched) = (Vec::new(), None);
    for alternative in expand_braces(glob).map_err(invalid)? {
        let parse = |part| match part {
            "" | "." | ".." => Err(invalid("has an empty name, `.` or `..` in its braces")),
            "**" => Err(invalid("has `**`, which is not supported: give a `*` for each folder")),
            part => Pattern::new(part).map_err(|_| invalid("is not valid")),
        };
        let parts = alternative.split('/').map(parse).collect::<Result<Vec<_>>>()?;
        let found = if alternative.contains(['*', '?', '[']) {
            walk(objects, &parts, kind).await?
        } else {
            // A file that is missing is reported when it is opened.
            vec![alternative.clone()]
        };
        if found.is_empty() {
            unmatched = Some(objects.address(&alternative));
        }
        keys.extend(found);
    }
    if let Some(unmatched) = unmatched.filter(|_| !keys.is_empty()) {
        return Err(SourceError::file_set(location, format!("no file matches {unmatched}")));
    }
    keys.sort();
    keys.dedup();
    Ok(keys)
}

/// As in a shell, no wildcard matches the dot that starts a name.
fn is_match(part: &Pattern, name: &str) -> bool {
    let options = MatchOptions { require_literal_leading_dot: true, ..MatchOptions::new() };
    part.matches_with(name, options)
}

/// Whether the broken `link`, which matches the `part` of a glob, can have led to none of its files
/// but those that the glob finds without it (journal 772).
fn is_unrelated(link: &Location, target: &Path, part: Option<&Pattern>) -> bool {
    let Some((link, name)) = link.as_path().zip(target.file_name().and_then(OsStr::to_str)) else {
        return false;
    };
    let is_a_files = |name: &str| {
        FileFormat::by_extension(name).is_some() || has_extension(name, &OTHER_EXTENSIONS)
    };
    // A link such as `2001` stands for a period, whatever it names (journal 776).
    let own_name = link.file_name().unwrap_or_default().to_string_lossy();
    if own_name.contains(|letter: char| letter.is_ascii_digit()) && !is_a_files(&own_name) {
        return false;
    }
    let was_another_name_for_a_match =
        target.parent() == link.parent() && part.is_some_and(|part| is_match(part, name));
    is_a_files(name) || was_another_name_for_a_match
}

/// The keys of this `kind` whose folders and name match these `parts`.
async fn walk(objects: &ObjectReader, parts: &[Pattern], kind: EntryKind) -> Result<Vec<String>> {
    let mut keys = vec![String::new()];
    for (depth, part) in (1..).zip(parts) {
        let kind = if depth == parts.len() { kind } else { EntryKind::Folder };
        for folder in std::mem::take(&mut keys) {
            let names = objects.list(&folder, kind).await?;
            // A link to a disk that is not mounted would pass for an empty folder.
            let address = objects.address(&folder);
            if names.is_empty()
                && let Some(target) = address.broken_link_target()
                && !is_unrelated(&address, &target, parts[..depth - 1].last())
            {
                let problem = "it is a link to something that is not there";
                return Err(SourceError::file(address, problem));
            }
            let matching = names.iter().filter(|name| is_match(part, name));
            keys.extend(matching.map(|name| key_in(&folder, name)));
        }
    }
    keys.iter().try_for_each(|key| check_is_utf8(&objects.address(key)))?;
    Ok(keys)
}

/// A listing replaces the bytes of a name that are not UTF-8, and no `file` has the new name.
fn check_is_utf8(file: &Location) -> Result<()> {
    let is_replaced = |path: &Path| path.to_string_lossy().contains(char::REPLACEMENT_CHARACTER);
    if file.as_path().is_some_and(is_replaced) && file.file_metadata().is_none() {
        let problem = format!("the path of {file} is not UTF-8: rename it, or narrow the glob");
        return Err(SourceError::file_set(file, problem));
    }
    Ok(())
}

/// Expands `{a,b}`, as a shell does. Braces do not nest, and inside `[...]` they are plain characters.
fn expand_braces(glob: &str) -> Result<Vec<String>, &'static str> {
    // Each group has its alternatives. Text outside braces is a group with one.
    let (mut groups, mut is_open, mut rest) = (vec![vec![String::new()]], false, glob);
    while let Some(first) = rest.chars().next() {
        let set_len = || Some(rest.get(2..).filter(|_| first == '[')?.find(']')? + 3);
        let (token, group);
        (token, rest) = rest.split_at(set_len().unwrap_or(first.len_utf8()));
        group = groups.last_mut().expect("there is a first group");
        match (token, is_open) {
            ("{", true) => return Err("has nested braces"),
            ("{", false) | ("}", true) => {
                is_open = !is_open;
                groups.push(vec![String::new()]);
            }
            (",", true) => group.push(String::new()),
            _ => group.last_mut().expect("a group has an alternative").push_str(token),
        }
    }
    if is_open {
        return Err("has a brace that is not closed");
    }
    groups.iter().try_fold(vec![String::new()], |starts, group| {
        if starts.len() * group.len() > MAX_ALTERNATIVES {
            return Err("has too many alternatives");
        }
        let each =
            starts.iter().flat_map(|start| group.iter().map(move |end| format!("{start}{end}")));
        Ok(each.collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn braces_expand_outside_sets() {
        assert_eq!(
            expand_braces("{a,b/c}_{1,}.nc").unwrap(),
            ["a_1.nc", "a_.nc", "b/c_1.nc", "b/c_.nc"]
        );
        assert_eq!(expand_braces("{a[,]é,[{][]]}").unwrap(), ["a[,]é", "[{][]]"]);
        assert!(expand_braces("{a,{b}}").is_err());
        assert!(expand_braces("{a").is_err());
        assert!(expand_braces(&"{a,b}".repeat(64)).is_err());
    }
}
