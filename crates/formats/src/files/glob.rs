//! The files and the folders that match a glob or a list.

use std::{ffi::OsStr, path::Path};

use glob::{MatchOptions, Pattern};
use gridshift_storage::{Location, ObjectReader, StoreProvider, Version, key_in};

use super::format::{FileFormat, has_extension};
use crate::{Result, SourceError};

/// What else lies among the folders of an archive, and is no folder.
const OTHER_EXTENSIONS: [&str; 16] = [
    "txt", "md", "rst", "pdf", "html", "log", "csv", "json", "yml", "yaml", "xml", "png", "py",
    "ipynb", "sh", "idx",
];
/// A glob whose braces expand to more patterns is refused.
const MAX_ALTERNATIVES: usize = 100_000;

/// All that a glob matches, as sorted keys of `objects`.
pub(super) struct Matches {
    /// The folder before the glob's first wildcard.
    pub objects: ObjectReader,
    pub files: Vec<String>,
    pub folders: Vec<String>,
}

impl Matches {
    /// What `location` matches, if it is a glob. If anything does, each alternative in braces must match
    /// something, so that a list never loses a file unnoticed.
    pub async fn of(stores: &dyn StoreProvider, location: &Location) -> Result<Option<Self>> {
        // A path that exists is taken as it is, whatever characters it has.
        let Some((folder, glob)) =
            location.split_glob().filter(|_| location.file_metadata().is_none())
        else {
            return Ok(None);
        };
        let objects = stores.reader(&folder)?;
        let invalid =
            |problem| SourceError::file_set(location, format!("the glob {location} {problem}"));
        let (mut files, mut folders, mut literal, mut unmatched) =
            (Vec::new(), Vec::new(), Vec::new(), None);
        for alternative in expand_braces(&with_literal_folders(&folder, glob)).map_err(invalid)? {
            let parse = |part| match part {
                "" | "." | ".." => Err(invalid("has an empty name, `.` or `..` in its braces")),
                "**" => {
                    Err(invalid("has `**`, which is not supported: give a `*` for each folder"))
                }
                part => Pattern::new(part).map_err(|_| invalid("is not valid")),
            };
            let parts = alternative.split('/').map(parse).collect::<Result<Vec<_>>>()?;
            if !alternative.contains(['*', '?', '[']) {
                if let Some((parent, _)) = alternative.rsplit_once('/') {
                    stores.check_may_enter(&objects.address(parent))?;
                }
                literal.push(alternative);
                continue;
            }
            let [own_files, own_folders] = walk(stores, &objects, &parts).await?;
            if own_files.is_empty() && own_folders.is_empty() {
                unmatched = Some(objects.address(&alternative));
            }
            files.extend(own_files);
            folders.extend(own_folders);
        }
        let [literal_files, literal_folders] = by_kind(&objects, literal).await?;
        for (keys, more) in [(&mut files, literal_files), (&mut folders, literal_folders)] {
            keys.extend(more);
            keys.sort();
            keys.dedup();
        }
        if let Some(unmatched) = unmatched.filter(|_| files.len() + folders.len() > 0) {
            return Err(SourceError::file_set(location, format!("no file matches {unmatched}")));
        }
        // A link that cannot be followed is listed as both, and fails when it is opened.
        folders.retain(|key| files.binary_search(key).is_err());
        Ok(Some(Self { objects, files, folders }))
    }

    /// Drops the folders among files that hold only plots, logs and the like. An empty one may be a store
    /// that is not mounted.
    pub async fn drop_folders_of_notes(&mut self) -> Result<()> {
        while let Some(folder) =
            self.folders.last().filter(|_| !self.files.is_empty() && self.objects.can_list())
        {
            let [files, folders] = self.objects.files_and_folders(folder).await?;
            let is_note = |name: &String| {
                has_extension(name, &OTHER_EXTENSIONS) && !has_extension(name, &["json"])
            };
            if files.is_empty() || !folders.is_empty() || !files.iter().all(is_note) {
                break;
            }
            self.folders.pop();
        }
        Ok(())
    }

    /// The address of the `group` in each folder and in each file, in the order of their names.
    pub fn members(self, group: &str) -> Vec<Location> {
        let mut keys = [self.files, self.folders].concat();
        keys.sort();
        keys.iter().map(|key| self.objects.address(key).join(group)).collect()
    }
}

/// The files and the folders among `keys`. One that is missing is reported when it is opened.
async fn by_kind(objects: &ObjectReader, keys: Vec<String>) -> Result<[Vec<String>; 2]> {
    let (files, others): (Vec<_>, Vec<_>) =
        keys.into_iter().partition(|key| FileFormat::by_extension(key).is_some());
    let are_folders: Vec<_> = if objects.are_remote() {
        objects
            .versions(others.clone())
            .await?
            .iter()
            .map(|version| *version == Version::ABSENT)
            .collect()
    } else {
        let is_folder =
            |key: &String| objects.address(key).file_metadata().is_some_and(|found| found.is_dir());
        others.iter().map(is_folder).collect()
    };
    let mut kinds = [files, Vec::new()];
    for (key, is_folder) in others.into_iter().zip(are_folders) {
        kinds[usize::from(is_folder)].push(key);
    }
    Ok(kinds)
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

/// The keys of the files and of the folders that match these `parts`.
async fn walk(
    stores: &dyn StoreProvider,
    objects: &ObjectReader,
    parts: &[Pattern],
) -> Result<[Vec<String>; 2]> {
    let mut keys = [Vec::new(), vec![String::new()]];
    for (depth, part) in (1..).zip(parts) {
        let [_, folders] = std::mem::take(&mut keys);
        for folder in folders {
            let address = objects.address(&folder);
            stores.check_may_enter(&address)?;
            let names = objects.files_and_folders(&folder).await?;
            // A link to a disk that is not mounted would pass for an empty folder.
            if names.iter().all(Vec::is_empty)
                && let Some(target) = address.broken_link_target()
                && !is_unrelated(&address, &target, parts[..depth - 1].last())
            {
                let problem = "it is a link to something that is not there";
                return Err(SourceError::file(address, problem));
            }
            for (keys, names) in keys.iter_mut().zip(names) {
                let matching = names.iter().filter(|name| is_match(part, name));
                keys.extend(matching.map(|name| key_in(&folder, name)));
            }
        }
    }
    keys.iter().flatten().try_for_each(|key| check_is_utf8(&objects.address(key)))?;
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
