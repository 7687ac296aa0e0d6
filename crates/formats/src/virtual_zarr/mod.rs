//! Virtual Zarr: sources that are Zarr metadata and a reference for each chunk. Kerchunk, Icechunk
//! and GRIB are read in this way (journal 120).
//!
//! ```text
//!   in the planner's subprocess                        in CLUSTER     on every node
//!   VirtualStore ─► catalog ─► targets ─► writer ────► table ───────► reader
//!   the format's    schema,    permitted,  the job's    pages with     one page at a time,
//!   own index       labels     versioned   chunks       checksums      then the chunk
//! ```
//!
//! **Invariant.** A node parses no index of a user's. It reads only targets that the planner has
//! checked against the user's grants, and only in the versions that the planner saw.

mod catalog;
mod descriptor;
#[cfg(test)]
mod fuzz;
mod reader;
mod table;
mod targets;
mod writer;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_storage::{Location, Version};

pub use self::descriptor::VirtualArray;
pub(crate) use self::{catalog::VirtualCatalog, writer::cover};
use crate::Result;

/// One Zarr group whose chunks are references. It lives only in the planner's subprocess.
pub(crate) struct VirtualStore {
    /// The folder that the keys of [`Target::Own`] start from.
    pub folder: Location,
    /// What the group is called in messages and in the caches. It names no snapshot, so that a chunk
    /// which a commit leaves alone stays cached.
    pub address: Location,
    /// The metadata documents of the group and its arrays, by their keys.
    pub documents: BTreeMap<String, Bytes>,
    pub references: Box<dyn References>,
    /// The variables that have no documents, each with the reason.
    pub left_out: BTreeMap<String, String>,
    /// The names of the variables, if the format keeps their order.
    pub order: Vec<String>,
    /// Whether even the inline chunks may be copies of those of NetCDF files.
    pub is_kerchunk: bool,
}

/// A format's own index of chunks.
#[async_trait]
pub(crate) trait References: Send + Sync {
    /// Where `chunk` lies, unless it is absent. An array's chunks are asked for in C order, so the
    /// part of the index that was read last is worth keeping.
    async fn find(&self, chunk: ChunkName<'_>) -> Result<Option<Reference>>;

    /// Like [`Self::find`], for a chunk of which readers fetch only parts. They cannot check a checksum of
    /// the whole.
    async fn find_shard(&self, shard: ChunkName<'_>) -> Result<Option<Reference>> {
        self.find(shard).await
    }

    /// Whether chunks lie under a checksum of the format's own, and so must be read whole.
    fn has_checksums(&self) -> bool {
        false
    }
}

/// One stored chunk of one array: a shard, if the array has those.
#[derive(Clone, Copy)]
pub(crate) struct ChunkName<'a> {
    pub array: &'a str,
    pub index: &'a [u64],
    /// The chunk's Zarr key in the group.
    pub key: &'a str,
}

/// Where the stored bytes of a chunk are.
#[derive(Clone, Debug)]
pub(crate) enum Reference {
    /// The index holds the bytes itself.
    Inline(Bytes),
    /// A range of an object, or all of it.
    Object(Arc<Target>, Option<Range<u64>>),
    /// A range of a zip file that is the source itself, and its CRC-32.
    Member(Arc<Target>, Range<u64>, u32),
}

/// An object that chunks lie in.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    /// An object of the source itself, with the version that was indexed. An object that is never
    /// rewritten has none.
    Own { key: String, version: Option<Version> },
    /// An object anywhere, as the user's data names it.
    Url { url: String, checksum: Option<Checksum> },
}

/// What the author of a reference recorded of its target.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Checksum {
    ETag(String),
    /// The target was last modified no later than so many seconds after 1970.
    ModifiedBy(i64),
}

impl VirtualStore {
    /// The `group` of the source at `folder`, given the `documents` of all its groups.
    pub fn of_group(
        (folder, address): (Location, &Location),
        group: &str,
        documents: impl IntoIterator<Item = (String, Bytes)>,
        references: impl References + 'static,
    ) -> Self {
        let prefix = gridshift_storage::key_in(group, "");
        let inside = |(key, text): (String, _)| Some((key.strip_prefix(&prefix)?.to_owned(), text));
        Self {
            folder,
            address: address.join(group),
            documents: documents.into_iter().filter_map(inside).collect(),
            references: Box::new(references),
            left_out: BTreeMap::new(),
            order: Vec::new(),
            is_kerchunk: false,
        }
    }
}
