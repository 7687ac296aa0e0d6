//! Writing a [`Table`]. Only one part of it is in memory at a time.

use std::{collections::BTreeMap, ops::Range};

use gridshift_grid::{
    Region,
    index::{length, product},
};
use gridshift_storage::{Location, Sha256, StoreProvider, Version, with_retries};
use object_store::{ObjectStoreExt, PutPayload};

use super::{
    ChunkName, Reference,
    table::{self, PAGE_ROWS, PART_PAGES, PageTarget, Table},
    targets::{Pinned, PinnedTargets, Targets},
};
use crate::{Error, Result, SourceError, zarr::ZarrChunks};

const SELECT_LESS: &str = "Select a part of it for each job.";

const PART_ROWS: u64 = (PAGE_ROWS * PART_PAGES) as u64;
/// A request that reads more chunks of one array is refused.
const MAX_ROWS: u64 = 1 << 26;
/// The most space in CLUSTER for one table of a user's job.
const MAX_CONFINED_TABLE_BYTES: usize = 256 << 20;
/// The most buckets, hosts and file systems that the targets of one array may lie in.
const MAX_ROOTS: usize = 16;

/// Writes the references of the `chunks` that overlap `region` into `folder`.
pub(super) async fn write_table(
    stores: &dyn StoreProvider,
    targets: &Targets,
    chunks: &ZarrChunks,
    region: &Region,
    folder: &Location,
) -> Result<Table> {
    let address = targets.store.address.join(&chunks.folder);
    let numbers = chunks.stored_in(region);
    let rows = product(numbers.0.iter().map(length));
    if rows > MAX_ROWS {
        let problem = format!("the request reads more than {MAX_ROWS} of its chunks");
        return Err(SourceError::unusable(address, problem, SELECT_LESS));
    }
    let (store, mut page_bytes, mut roots) = (stores.store(folder)?, Vec::new(), Vec::new());
    let (mut table_bytes, mut hash) = (0, Sha256::default());
    for part in 0..rows.div_ceil(PART_ROWS) {
        let mut references = Vec::new();
        for row in part * PART_ROWS..rows.min((part + 1) * PART_ROWS) {
            let index = ZarrChunks::index_at(&numbers, row);
            let key = chunks.stored_key(&index);
            let chunk =
                ChunkName { array: &chunks.folder, index: chunks.zarr_index(&index), key: &key };
            let index = &targets.store.references;
            let reference = if chunks.layout.shards.is_some() {
                index.find_shard(chunk)
            } else {
                index.find(chunk)
            }
            .await?;
            if reference.as_ref().is_some_and(is_empty) {
                return Err(SourceError::corrupt(
                    targets.store.address.join(&key),
                    "it has no bytes",
                ));
            }
            references.push(reference);
        }
        let pinned = targets.pin(stores, &references).await?;
        pinned
            .values()
            .flat_map(|pinned| &pinned.folder)
            .for_each(|folder| cover(&mut roots, folder));
        if roots.len() > MAX_ROOTS {
            let problem = format!("its chunks lie in more than {MAX_ROOTS} buckets or hosts");
            return Err(SourceError::unusable(address, problem, SELECT_LESS));
        }
        let (longest, bytes) = encode_part(part as usize, &references, &pinned);
        table_bytes += bytes.len();
        hash.update(&bytes);
        if address.is_confined() && table_bytes > MAX_CONFINED_TABLE_BYTES {
            let problem = "the references that the request reads take over 256 MiB";
            return Err(SourceError::unusable(address, problem, SELECT_LESS));
        }
        let (key, bytes) = (part.to_string(), PutPayload::from(bytes));
        let put = || async {
            let put = store.put(&key.as_str().into(), bytes.clone()).await;
            put.map_err(|error| Error::store("write", folder.join(&key), error))
        };
        with_retries(put).await?;
        page_bytes.push(longest);
    }
    Ok(Table { folder: folder.clone(), chunks: numbers, page_bytes, roots, digest: hash.finish() })
}

fn is_empty(reference: &Reference) -> bool {
    match reference {
        Reference::Inline(bytes) => bytes.is_empty(),
        Reference::Object(_, range) => range.as_ref().is_some_and(Range::is_empty),
        Reference::Member(_, range, _) => range.is_empty(),
    }
}

/// Widens the root that is in the same store as `folder` until it holds that, or else adds a root.
pub(crate) fn cover(roots: &mut Vec<Location>, folder: &Location) {
    let address = folder.join("x").to_string();
    for root in &mut *roots {
        let parent = |inner: &Location| Some(inner.split_name()?.0);
        let mut ancestors = std::iter::successors(Some(root.clone()), parent);
        if let Some(wider) =
            ancestors.find(|ancestor| key_under(&ancestor.to_string(), &address).is_some())
        {
            *root = wider;
            return;
        }
    }
    roots.push(folder.clone());
}

/// The key of the object at `address`, if it lies under `root`.
pub(super) fn key_under<'a>(root: &str, address: &'a str) -> Option<&'a str> {
    address.strip_prefix(root.trim_end_matches('/'))?.strip_prefix('/')
}

/// The length of a page of the part with this `number`, and the part's bytes.
pub(super) fn encode_part(
    number: usize,
    references: &[Option<Reference>],
    pinned: &PinnedTargets,
) -> (u32, Vec<u8>) {
    let address =
        |Pinned { folder, key, .. }: &Pinned| Some(folder.as_ref()?.join(key).to_string());
    let addresses: BTreeMap<_, _> =
        pinned.iter().filter_map(|(target, pinned)| Some((target, address(pinned)?))).collect();
    let (mut pages, mut inline) = (Vec::new(), Vec::<u8>::new());
    for references in references.chunks(PAGE_ROWS) {
        let mut targets = Vec::new();
        let mut row = |reference: &Reference| {
            let (target, range) = match reference {
                Reference::Inline(bytes) => {
                    let start = inline.len() as u64;
                    inline.extend_from_slice(bytes);
                    let target = PageTarget::Inline { version: Version::of(bytes) };
                    (target, Some(start..inline.len() as u64))
                }
                Reference::Object(target, range) => {
                    let Pinned { key, version, .. } = &pinned[target];
                    let target = match addresses.get(target).zip(*version) {
                        Some((address, version)) => PageTarget::Foreign { address, version },
                        None => PageTarget::Own { key, version: *version },
                    };
                    (target, range.clone())
                }
                Reference::Member(target, range, checksum) => {
                    let Pinned { key, version, .. } = &pinned[target];
                    (
                        PageTarget::Member { key, version: *version, checksum: *checksum },
                        Some(range.clone()),
                    )
                }
            };
            // Neighbouring chunks mostly share a target, or else all differ.
            if targets.last() != Some(&target) {
                targets.push(target);
            }
            ((targets.len() - 1) as u8, range)
        };
        let rows: Vec<_> =
            references.iter().map(|reference| reference.as_ref().map(&mut row)).collect();
        pages.push(table::encode(&targets, &rows));
    }
    let page_bytes = pages.iter().map(Vec::len).max().unwrap_or(0);
    for (at, page) in pages.iter_mut().enumerate() {
        table::seal(page, number * PART_PAGES + at, page_bytes);
    }
    pages.push(inline);
    (page_bytes as u32, pages.concat())
}
