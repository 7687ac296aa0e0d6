//! Looking up a chunk in HDF5's [version 1
//! B-tree](https://support.hdfgroup.org/documentation/hdf5/latest/_f_m_t3.html#subsubsec_fmt3_infra_btrees_v1),
//! the chunk index that the NetCDF library writes.
//!
//! This is the only part of HDF5 that a node parses. A lookup holds one node of the tree at a time,
//! and each step goes down a level, so no file can make it take more memory or loop.

use gridshift_storage::{ByteSpan, Error as StorageError, ObjectReader, Version};

use super::stored::{ChunkReference, MAX_AXES, StoredArray};
use crate::{Result, SourceError, lru::SingleFlightLru};

/// The signature, and the type of a node that indexes chunks.
pub(super) const SIGNATURE: &[u8; 5] = b"TREE\x01";
/// The signature and type, the level, the number of entries, and the addresses of two siblings.
const HEADER_BYTES: usize = 24;
/// Twice HDF5's default `K`, which the NetCDF library never changes.
const MAX_ENTRIES: usize = 64;
/// A tree of this height could index more chunks than any file holds.
const MAX_LEVEL: u8 = 16;
/// How many nodes a reader keeps.
const CACHED_NODES: usize = 64;
/// An upper bound on what a cached node takes beside its entries.
const BOOKKEEPING_BYTES: u64 = 512;

/// The B-trees of one variable in all its files, with the nodes that were read last.
pub(super) struct BTreeCache {
    nodes: SingleFlightLru<NodeId, Node>,
}

impl Default for BTreeCache {
    fn default() -> Self {
        Self { nodes: SingleFlightLru::new(CACHED_NODES) }
    }
}

/// The number of a file, and an offset in it.
type NodeId = (usize, u64);

/// The file that a lookup is made in.
#[derive(Clone, Copy)]
pub(super) struct IndexedFile<'a> {
    pub objects: &'a ObjectReader,
    pub key: &'a str,
    /// Tells the file from the others that the cache serves.
    pub number: usize,
    pub stored: &'a StoredArray,
}

struct Node {
    version: Version,
    level: u8,
    /// For each entry: a chunk's size and filter mask, its first index on each axis, a zero, and
    /// the address of the chunk or of the child node.
    words: Vec<u64>,
}

impl BTreeCache {
    /// The most that one lookup in an array with so many `axes` allocates.
    pub fn lookup_bytes(axes: usize) -> u64 {
        2 * node_bytes(axes) + BOOKKEEPING_BYTES
    }

    /// The most that the cache takes.
    pub fn cache_bytes(axes: usize) -> u64 {
        CACHED_NODES as u64 * (node_bytes(axes) + BOOKKEEPING_BYTES)
    }

    /// The chunk that starts at the element `first`, if it was written, and the version of the file
    /// whose index says so. The file may have changed since: then [`forget`](Self::forget) it.
    pub async fn look_up(
        &self,
        file: IndexedFile<'_>,
        root: u64,
        first: &[u64],
    ) -> Result<(Version, Option<ChunkReference>)> {
        let (mut offset, mut parent) = (root, None::<(Version, u8)>);
        loop {
            let cell = self.nodes.cell((file.number, offset));
            let node = cell.get_or_try_init(|| Node::read(file, offset, first.len())).await?;
            let has_changed = parent.is_some_and(|(version, _)| version != node.version);
            // A recent file's bytes may change while its version stays the same.
            if has_changed || node.version.is_recent() {
                self.forget(file.number);
            }
            if has_changed {
                return Err(StorageError::Changing(file.objects.address(file.key)).into());
            }
            if parent.is_some_and(|(_, level)| level != node.level + 1) {
                return Err(file.corrupt("has a node on the wrong level"));
            }
            let entries = node.words.chunks_exact(entry_words(first.len()));
            let found = entries.take_while(|entry| entry[1..=first.len()] <= *first).last();
            match found {
                Some(&[.., child]) if node.level > 0 => offset = child,
                Some(&[size_and_mask, ref start @ .., _, address]) if start == first => {
                    let bytes = address..address.saturating_add(size_and_mask & 0xffff_ffff);
                    let skipped_filters = (size_and_mask >> 32) as u32;
                    return Ok((node.version, Some(ChunkReference { bytes, skipped_filters })));
                }
                _ => return Ok((node.version, None)),
            }
            parent = Some((node.version, node.level));
        }
    }

    /// Drops the cached nodes of the file with this `number`.
    pub fn forget(&self, number: usize) {
        self.nodes.forget(|(file, _)| *file == number);
    }
}

impl IndexedFile<'_> {
    pub fn missing(self) -> crate::Error {
        SourceError::file(self.objects.address(self.key), "it is missing")
    }

    pub fn corrupt(self, problem: &str) -> crate::Error {
        SourceError::file(self.objects.address(self.key), format!("its chunk index {problem}"))
    }
}

impl Node {
    async fn read(file: IndexedFile<'_>, offset: u64, axes: usize) -> Result<Self> {
        if offset >= file.stored.file_bytes {
            return Err(file.corrupt("points outside the file"));
        }
        let start = file.stored.base + offset;
        let span = ByteSpan::Range(start..start + node_bytes(axes));
        let body = file.objects.get(file.key, span).await?.ok_or_else(|| file.missing())?;
        let version = body.version;
        Self::parse(&body.read().await?, axes, version).map_err(|problem| file.corrupt(problem))
    }

    fn parse(bytes: &[u8], axes: usize, version: Version) -> Result<Self, &'static str> {
        const CUT_SHORT: &str = "is cut short";
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>().ok_or(CUT_SHORT)?;
        let (level, entries) = (header[5], usize::from(u16::from_le_bytes([header[6], header[7]])));
        if !header.starts_with(SIGNATURE) || level > MAX_LEVEL {
            return Err("is corrupt");
        }
        if entries > MAX_ENTRIES {
            return Err("is corrupt, or has wider nodes than the NetCDF library writes");
        }
        let words = rest.as_chunks().0.get(..entries * entry_words(axes)).ok_or(CUT_SHORT)?;
        let words: Vec<_> = words.iter().map(|word| u64::from_le_bytes(*word)).collect();
        let starts = words.chunks_exact(entry_words(axes)).map(|entry| &entry[1..=axes]);
        if !starts.is_sorted_by(|earlier, later| earlier < later) {
            return Err("is out of order");
        }
        Ok(Self { version, level, words })
    }
}

fn entry_words(axes: usize) -> usize {
    axes.min(MAX_AXES) + 3
}

/// The length of a full node, without the key that closes it.
fn node_bytes(axes: usize) -> u64 {
    (HEADER_BYTES + MAX_ENTRIES * entry_words(axes) * 8) as u64
}
