//! Sets of files, of any format: which files a source names, and the cached index of each.

mod blocks;
mod folder;
mod format;
mod glob;
mod index;
mod index_cache;
mod listing;
mod missing_steps;
pub(crate) mod zip;

use gridshift_storage::{
    ByteSpan, Location, ObjectReader, ReadAccess, StoreProvider, Version, with_retries,
};

pub(crate) use self::{
    blocks::FileBlocks,
    folder::in_folder,
    format::FileFormat,
    index::{FileIndex, Indexer, Part, index_files},
    listing::{FileList, FileSource, Named, files_with_group, named, one_file},
    missing_steps::{Step, Steps},
};
use crate::{Result, SourceError};

/// The most bytes of one variable that planning compares because two files repeat them.
pub(crate) const MAX_REPEATED_BYTES: u64 = 512 << 20;

/// The paths of the local files that `source` names, by itself or as a glob. A folder names none.
pub async fn local_files(
    stores: &dyn StoreProvider,
    source: &Location,
    access: &ReadAccess,
) -> Result<Vec<String>> {
    if source.as_path().is_none() {
        return Ok(Vec::new());
    }
    stores.check_may_enter(source)?;
    let files = match files_with_group(stores, (source, access), true).await? {
        None => listing::named_without_group(stores, source).await?.and_then(Named::files),
        files => files,
    };
    let Some(files) = files else { return Ok(Vec::new()) };
    let objects = files.source.reader(stores)?;
    Ok(files.keys.iter().map(|key| objects.address(key).to_string()).collect())
}

/// The version and the size of the file `key`, which must exist.
pub(crate) async fn stat(objects: &ObjectReader, key: &str) -> Result<(Version, u64)> {
    // An object store refuses any range of an empty object. A span this long is opened by a HEAD.
    let whole = objects.get(key, ByteSpan::WholeUpTo(u64::MAX)).await?;
    let whole = whole.ok_or_else(|| SourceError::file(objects.address(key), "it is missing"))?;
    Ok((whole.version, whole.object_bytes))
}

/// The bytes of the file `key`, if it exists. Only the planner's subprocess may call this.
pub(crate) async fn read_whole(objects: &ObjectReader, key: &str) -> Result<Option<Vec<u8>>> {
    with_retries(|| async {
        match objects.get(key, ByteSpan::Whole).await? {
            Some(body) => Ok(Some(body.read().await?)),
            None => Ok(None),
        }
    })
    .await
}
