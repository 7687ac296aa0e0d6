//! Which entries of a folder are its data.
//!
//! **Invariant.** An entry that is named as data is read or refused, unless it is an archive whose
//! contents lie beside it (journal 2406).

use gridshift_storage::{Location, ObjectReader, StoreProvider, with_retries};

use super::{
    MAX_REPEATED_BYTES,
    blocks::FileBlocks,
    format::{FileFormat, has_extension, is_named_as_data, is_named_as_store, without_compression},
    glob::Matches,
    listing::{FileList, Named, Naming},
    zip,
};
use crate::{Result, SourceError, kerchunk::is_document};

/// The files or the stores directly in the folder `location`, if it has any.
pub(crate) async fn in_folder(
    stores: &dyn StoreProvider,
    location: &Location,
) -> Result<Option<Named>> {
    if !location.can_list() {
        return Ok(None);
    }
    let objects = stores.reader(location)?;
    let [names, mut folders] = objects.files_and_folders("").await?;
    folders.retain(|name| {
        !name.starts_with('.')
            && (is_named_as_store(name) || is_named_as_data(name) && !names.contains(name))
    });
    let is_there =
        |name: &str| [&names, &folders].iter().any(|all| all.binary_search(&name.into()).is_ok());
    let mut files: Vec<_> = (names.iter())
        .filter(|name| !name.starts_with('.') && is_named_as_data(name))
        .filter(|name| !without_compression(name).is_some_and(is_there))
        .cloned()
        .collect();
    let is_zip = |name: &String| has_extension(name, &["zip"]);
    if !folders.is_empty() || !files.iter().all(is_zip) {
        for name in std::mem::take(&mut files) {
            if !is_zip(&name) || with_retries(|| has_other_data(&objects, &name, is_there)).await? {
                files.push(name);
            }
        }
    }
    // A store or a zip file beside plain files is as often made from them as it is their continuation.
    let kind =
        |name: &String| (is_zip(name), FileFormat::by_extension(name) == Some(FileFormat::Grib));
    let mut kinds = (files.iter().map(|name| (name, kind(name))))
        .chain(folders.iter().map(|name| (name, (true, false))));
    if let Some((first, own)) = kinds.next()
        && let Some((other, _)) = kinds.find(|(_, kind)| *kind != own)
    {
        let problem = format!("{location} has files of two formats, {first} and {other}");
        return Err(SourceError::file_set(location, problem));
    }
    if folders.is_empty() {
        return Ok(FileList::new(location, Naming::Folder, files).map(Named::Files));
    }
    Ok(Some(Named::Stores(Matches { objects, files, folders }.members(""))))
}

/// Whether the zip file `key` holds a Zarr store, or a file of data of which no copy `is_there`. Only
/// [`MAX_REPEATED_BYTES`] are compared.
async fn has_other_data(
    objects: &ObjectReader,
    key: &str,
    is_there: impl Fn(&str) -> bool,
) -> Result<bool> {
    let Some(members) = zip::members(&FileBlocks::open(objects, key).await?).await? else {
        return Ok(true);
    };
    if members.iter().any(|member| is_document(&member.name)) {
        return Ok(true);
    }
    let mut compared_bytes = 0;
    for member in members {
        let name = member.name.rsplit('/').next().unwrap_or_default();
        if !member.is_visible() || !is_named_as_data(name) {
            continue;
        }
        if !is_there(name) {
            return Ok(true);
        }
        let copy = FileBlocks::open(objects, name).await?;
        compared_bytes += copy.len();
        if compared_bytes > MAX_REPEATED_BYTES || !member.is_unpacked_as(&copy).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
