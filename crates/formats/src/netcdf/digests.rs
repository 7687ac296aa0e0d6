//! Hashes of the values that many files of an archive repeat: a variable without dates, such as a
//! land mask, or the step at which one file ends and the next begins.
//!
//! They are cached as the files' indexes are, so equal copies are read once and not for every plan.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_storage::{ObjectReader, Version, with_retries};
use xxhash_rust::xxh3::Xxh3;

use super::{index::NetCdfIndexer, segments::stored};
use crate::{
    CatalogQuery, Result,
    files::{FileIndex, Indexer, Part, index_files},
    join::{DataFile, Digests, SLAB_BYTES},
    references::read_region,
};

/// Hashes `variable` in a `group` of `files`: its first and last step, if it has a `time_axis`.
pub(super) async fn read(
    (objects, group): (&ObjectReader, &str),
    files: &[&DataFile],
    (variable, time_axis): (&str, Option<usize>),
    query: &CatalogQuery,
) -> Result<Digests> {
    let indexer = DigestIndexer { group: group.into(), variable: variable.into(), time_axis };
    // The members of a zip file have one key.
    let mut keys: Vec<_> = files.iter().map(|file| file.key.clone()).collect();
    keys.dedup();
    let found = index_files(objects, &keys, indexer, query).await?;
    let (found, mut all) = (keys.iter().zip(found).collect::<BTreeMap<_, _>>(), Digests::new());
    for file in files {
        let (version, digests) = &found[&file.key];
        if let Some(Ok(own)) = file.variables.get(variable).filter(|_| *version == file.version) {
            let steps = digests.range((stored(own).base, 0)..=(stored(own).base, u64::MAX));
            all.extend(steps.map(|(&(_, step), &digest)| ((file.number, step), digest)));
        }
    }
    Ok(all)
}

#[derive(Clone)]
struct DigestIndexer {
    group: Arc<str>,
    variable: Arc<str>,
    time_axis: Option<usize>,
}

impl DigestIndexer {
    async fn hash(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        let headers = NetCdfIndexer::new("", &self.group);
        let index = headers.index(objects, key).await?;
        let files = headers.load(objects, key, &index).expect("an indexer loads its own index");
        let (axis, mut digests) = (self.time_axis.unwrap_or(0), BTreeMap::new());
        for file in &files {
            let Some(Ok(variable)) = file.contents.variables.get(&*self.variable) else { continue };
            let Some(&len @ 1..) = variable.shape.get(axis) else { continue };
            let stored = stored(variable);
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
                digests.insert((stored.base, steps.start), hash.digest128());
            }
        }
        // If the file has changed meanwhile, the hashes are never used: they have the old version.
        Ok(FileIndex { version: index.version, parts: vec![Part::of(&digests)] })
    }
}

impl Indexer for DigestIndexer {
    /// The hashes go by where a file starts in its zip file, and by the step.
    type File = (Version, BTreeMap<(u64, u64), u128>);

    fn format(&self) -> String {
        let headers = NetCdfIndexer::new("", &self.group).format();
        format!("digests 1 of {headers} {:?} {:?}", self.variable, self.time_axis)
    }

    async fn index(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        with_retries(|| self.hash(objects, key)).await
    }

    fn load(&self, _: &ObjectReader, _: &str, index: &FileIndex) -> Option<Self::File> {
        Some((index.version, index.parts.first()?.decode()?))
    }
}
