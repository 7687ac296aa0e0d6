//! Hashes of the values that many files of an archive repeat: a variable without dates, such as a
//! land mask, or the step at which one file ends and the next begins.
//!
//! They are cached as the files' indexes are, so equal copies are read once and not for every plan.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_storage::{ObjectReader, Version, with_retries};
use xxhash_rust::xxh3::Xxh3;

use super::{file::NetCdfFile, index::NetCdfIndexer};
use crate::{
    CatalogQuery, Result,
    files::{FileIndex, Indexer, Part, index_files},
    references::read_region,
};

/// Values are read in slabs of about this size.
pub(super) const SLAB_BYTES: u64 = 4 << 20;

/// The hashes of one variable's stored values and encoding, by the file's key and the time step.
/// A variable without dates has one hash of all its values, as step 0.
pub(super) struct Digests(BTreeMap<String, (Version, BTreeMap<u64, u128>)>);

impl Digests {
    /// Hashes `variable` in the files `keys`: its first and last step, if it has a `time_axis`.
    pub async fn read(
        objects: &ObjectReader,
        keys: Vec<String>,
        (variable, time_axis): (&str, Option<usize>),
        query: &CatalogQuery,
    ) -> Result<Self> {
        let indexer = DigestIndexer { variable: variable.into(), time_axis };
        let digests = index_files(objects, &keys, indexer, query).await?;
        Ok(Self(keys.into_iter().zip(digests).collect()))
    }

    /// The hash of `step` in this version of `file`, if there is one.
    pub fn get(&self, file: &NetCdfFile, step: u64) -> Option<u128> {
        let (version, digests) = self.0.get(&file.key)?;
        digests.get(&step).copied().filter(|_| *version == file.version)
    }
}

#[derive(Clone)]
struct DigestIndexer {
    variable: Arc<str>,
    time_axis: Option<usize>,
}

impl DigestIndexer {
    async fn hash(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        let headers = NetCdfIndexer::default();
        let index = headers.index(objects, key).await?;
        let file = headers.load(objects, key, &index).expect("an indexer loads its own index");
        let (axis, mut digests) = (self.time_axis.unwrap_or(0), BTreeMap::new());
        if let Some(Ok(variable)) = file.variables.get(&*self.variable)
            && let Some(&len @ 1..) = variable.stored.shape.get(axis)
        {
            let stored = &variable.stored;
            let slab = (SLAB_BYTES / variable.step_bytes(axis)).max(stored.chunk_shape[axis]);
            let ends = self.time_axis.map(|_| vec![0..1, len - 1..len]);
            for steps in ends.unwrap_or_else(|| std::iter::once(0..len).collect()) {
                let mut hash = Xxh3::new();
                hash.update(&Part::of(&variable.encoding).hash.to_le_bytes());
                for start in steps.clone().step_by(slab as usize) {
                    let region = variable.steps(axis, start..steps.end.min(start + slab));
                    let read = read_region(objects, key, &self.variable, stored, &region).await?;
                    hash.update(&read.values);
                }
                digests.insert(steps.start, hash.digest128());
            }
        }
        // If the file has changed meanwhile, the hashes are never used: they have the old version.
        Ok(FileIndex { version: index.version, parts: vec![Part::of(&digests)] })
    }
}

impl Indexer for DigestIndexer {
    type File = (Version, BTreeMap<u64, u128>);

    fn format(&self) -> String {
        let headers = NetCdfIndexer::default().format();
        format!("digests 1 of {headers} {:?} {:?}", self.variable, self.time_axis)
    }

    async fn index(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        with_retries(|| self.hash(objects, key)).await
    }

    fn load(&self, _: &ObjectReader, _: &str, index: &FileIndex) -> Option<Self::File> {
        Some((index.version, index.parts.first()?.decode()?))
    }
}
