//! Finding the files of a result to which its update only adds values, as an append does to a partly filled
//! chunk. They stay readable while they are replaced (journal 2602).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridshift_storage::{ByteSpan, ObjectReader, ReplacedFile, with_retries};
use tokio::time::Instant;
use zarrs::{
    array::{ArrayBytes, ArraySubset},
    storage::{WritableStorageTraits, store::MemoryStore},
};

use super::{
    metadata::{self, ZarrFormat},
    region::LabelArray,
};
use crate::Result;

/// How long files are compared. The others count as changed.
const MAX_TIME: Duration = Duration::from_secs(20);
/// A file with more elements than this counts as changed.
const MAX_ELEMENTS: u64 = 1 << 26;

/// The keys of those `files` in which a reader with the present documents would find the same values afterwards.
///
/// It decodes bytes that a user controls, so only a sandboxed subprocess may call it.
pub async fn extended_files(
    dest: &ObjectReader,
    files: &[ReplacedFile],
) -> Result<BTreeSet<String>> {
    let (mut extended, mut arrays) = (BTreeSet::new(), BTreeMap::new());
    let deadline = Instant::now() + MAX_TIME;
    for file in files.iter().take_while(|_| Instant::now() < deadline) {
        // An array lies in the root, or in a group there.
        for (slash, _) in file.key.match_indices('/').take(2) {
            let (folder, name) = file.key.split_at(slash);
            if !arrays.contains_key(folder) {
                arrays.insert(folder, array_in(dest, folder).await?);
            }
            let Some(array) = &arrays[folder] else { continue };
            let index: Vec<_> = name.split(['/', '.']).flat_map(str::parse).collect();
            if keeps_values(dest, array, &index, file).await? {
                extended.insert(file.key.clone());
            }
            break;
        }
    }
    Ok(extended)
}

async fn array_in(dest: &ObjectReader, folder: &str) -> Result<Option<LabelArray>> {
    for format in [ZarrFormat::V3, ZarrFormat::V2] {
        if let Some(array) = metadata::describe(dest, format, folder).await? {
            let path = format!("/{folder}");
            return Ok(LabelArray::new_with_metadata(Arc::new(()), &path, array.metadata).ok());
        }
    }
    Ok(None)
}

/// Whether the `file` that is the chunk `index` of `array` changes only beyond the array's end.
async fn keeps_values(
    dest: &ObjectReader,
    array: &LabelArray,
    index: &[u64],
    file: &ReplacedFile,
) -> Result<bool> {
    let (Ok(whole), Ok(used)) = (array.chunk_subset(index), array.chunk_subset_bounded(index))
    else {
        return Ok(false);
    };
    if whole == used || whole.num_elements() > MAX_ELEMENTS {
        return Ok(false);
    }
    let old = values(dest, array, (index, &used), &file.key).await?;
    Ok(old.is_some() && old == values(dest, array, (index, &used), &file.staged).await?)
}

/// The `used` elements of `array`, if the object at `key` were its chunk `index`.
async fn values(
    dest: &ObjectReader,
    array: &LabelArray,
    (index, used): (&[u64], &ArraySubset),
    key: &str,
) -> Result<Option<ArrayBytes<'static>>> {
    let read = with_retries(|| async {
        let Some(body) = dest.get(key, ByteSpan::Whole).await? else { return Ok(None) };
        body.read().await.map(Some)
    });
    Ok(read.await?.and_then(|bytes| {
        let store = Arc::new(MemoryStore::new());
        store.set(&array.chunk_key(index), bytes.into()).ok()?;
        array.with_storage(store).retrieve_array_subset(used).ok()
    }))
}
