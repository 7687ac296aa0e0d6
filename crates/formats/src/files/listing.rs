//! Which files a source names: one file, those in a folder, or those that match a glob.
//!
//! Every key lies under one folder, which is the one that the access policy has checked.

use std::{ffi::OsStr, path::Path};

use glob::{MatchOptions, Pattern};
use gridshift_storage::{
    ByteSpan, EntryKind, Location, ObjectReader, StoreProvider, Version, key_in, with_retries,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, SourceError, kerchunk};

/// The files of a folder that are read, and the objects that are taken for files of a set.
const EXTENSIONS: [(FileFormat, &[&str]); 2] = [
    (FileFormat::NetCdf, &["nc", "nc4", "nc3", "cdf", "netcdf"]),
    (FileFormat::Grib, &["grib", "grib1", "grib2", "grb", "grb1", "grb2"]),
];
/// What else lies among the folders of an archive, and is no folder.
const OTHER_EXTENSIONS: [&str; 16] = [
    "txt", "md", "rst", "pdf", "html", "log", "csv", "json", "yml", "yaml", "xml", "png", "py",
    "ipynb", "sh", "idx",
];
/// A glob whose braces expand to more patterns is refused.
const MAX_ALTERNATIVES: usize = 100_000;

/// What the files of a source hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileFormat {
    NetCdf,
    Grib,
    /// One file of Kerchunk's references.
    Json,
}

/// A source of files, as the user named it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSource {
    pub location: Location,
    naming: Naming,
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
        let split = match self.naming {
            Naming::File => self.location.split_name(),
            Naming::Folder => None,
            Naming::Glob => self.location.split_glob(),
        };
        Ok(stores.reader(split.as_ref().map_or(&self.location, |(folder, _)| folder))?)
    }
}

impl FileList {
    /// The format of the first file, by its extension or else by its first bytes.
    pub async fn format(&self, objects: &ObjectReader) -> Result<FileFormat> {
        let key = &self.keys[0];
        if let Some(format) = format_by_extension(key) {
            return Ok(format);
        }
        let read = || async {
            let len = super::stat(objects, key).await?.1.min(64);
            let body =
                if len > 0 { objects.get(key, ByteSpan::Range(0..len)).await? } else { None };
            Ok::<_, Error>(if let Some(body) = body { body.read().await? } else { Vec::new() })
        };
        Ok(match with_retries(read).await? {
            start if start.starts_with(b"GRIB") => FileFormat::Grib,
            start if self.keys.len() == 1 && kerchunk::json::has_signature(&start) => {
                FileFormat::Json
            }
            _ => FileFormat::NetCdf,
        })
    }
}

/// The files, if `location` is that of one file, or is a glob that matches some.
pub(crate) async fn named_files(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Option<FileList>> {
    let source = |naming| FileSource { location: location.clone(), naming };
    // A path that exists is taken as it is, whatever characters it has.
    let exists = location.file_metadata().is_some();
    if let Some((folder, glob)) = location.split_glob().filter(|_| !exists) {
        let glob = with_literal_folders(&folder, glob);
        let keys = matches(&stores.reader(&folder)?, location, &glob).await?;
        return Ok((!keys.is_empty()).then(|| FileList { source: source(Naming::Glob), keys }));
    }
    // Any other object is looked for only once it has turned out not to be a Zarr store.
    let is_named_as_file = location.split_name().and_then(|(_, name)| format_by_extension(name));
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
    let source = FileSource { location: location.clone(), naming: Naming::File };
    Ok(is_file.then(|| FileList { source, keys: vec![name.into()] }))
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
    keys.retain(|name| format_by_extension(name).is_some() && !name.starts_with('.'));
    if let Some(other) =
        keys.iter().find(|it| format_by_extension(it) != format_by_extension(&keys[0]))
    {
        let problem = format!("{location} has files of two formats, {} and {other}", keys[0]);
        return Err(SourceError::file_set(location, problem));
    }
    let source = FileSource { location: location.clone(), naming: Naming::Folder };
    Ok((!keys.is_empty()).then_some(FileList { source, keys }))
}

fn format_by_extension(name: &str) -> Option<FileFormat> {
    let extension = Path::new(name).extension()?;
    let is_known = |known: &&str| extension.eq_ignore_ascii_case(known);
    EXTENSIONS.iter().find(|(_, known)| known.iter().any(is_known)).map(|(format, _)| *format)
}

/// The keys that match `glob`. If any do, each alternative in braces must match some, so that a
/// list never loses a file unnoticed.
async fn matches(objects: &ObjectReader, location: &Location, glob: &str) -> Result<Vec<String>> {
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
            walk(objects, &parts).await?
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
    let is_known =
        |own: &OsStr| OTHER_EXTENSIONS.iter().any(|known| own.eq_ignore_ascii_case(known));
    let is_a_files = |name: &str| {
        format_by_extension(name).is_some() || Path::new(name).extension().is_some_and(is_known)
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

/// The keys whose folders and name match these `parts`.
async fn walk(objects: &ObjectReader, parts: &[Pattern]) -> Result<Vec<String>> {
    let mut keys = vec![String::new()];
    for (depth, part) in (1..).zip(parts) {
        let kind = if depth == parts.len() { EntryKind::File } else { EntryKind::Folder };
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
