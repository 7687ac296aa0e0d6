//! One side of the comparison: the result, or its update.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::{Labels, Region};
use gridshift_storage::{ByteSpan, ObjectReader, RevisionFiles, StoredFile, key_in, with_retries};
use object_store::{ObjectStoreExt, memory::InMemory, path::Path};

use crate::{
    Result,
    zarr::read::{Place, PlacedArray},
};

/// The documents of an array in Zarr format 3, and in format 2.
const ARRAY_DOCUMENTS: [&str; 3] = ["zarr.json", ".zarray", ".zattrs"];

pub(super) struct Side {
    files: RevisionFiles,
    dest: ObjectReader,
    /// Holds the inline files, and the documents that have been read, at their own keys.
    memory: Arc<InMemory>,
    in_memory: ObjectReader,
    /// Whether a file that cannot be decoded counts as holding nothing, so that an update can repair it.
    may_be_damaged: bool,
}

impl Side {
    pub async fn new(dest: ObjectReader, files: RevisionFiles, may_be_damaged: bool) -> Self {
        let memory = Arc::new(InMemory::new());
        let in_memory = ObjectReader::in_store(&dest.address(""), memory.clone());
        let side = Self { files, dest, memory, in_memory, may_be_damaged };
        for (key, file) in side.files.metadata.iter().chain(&side.files.chunks) {
            if let StoredFile::Inline(bytes) = file {
                side.keep(key, bytes.clone()).await;
            }
        }
        side
    }

    async fn keep(&self, key: &str, bytes: Bytes) {
        if let Ok(key) = Path::parse(key) {
            self.memory.put(&key, bytes.into()).await.expect("it is memory");
        }
    }

    pub fn has_array(&self, path: &str) -> bool {
        ARRAY_DOCUMENTS.iter().any(|name| self.files.metadata.contains_key(&key_in(path, name)))
    }

    /// The names of the changed chunks, by the paths of their arrays.
    pub fn changed_chunks(&self) -> BTreeMap<&str, Vec<&str>> {
        let mut arrays = BTreeMap::<_, Vec<_>>::new();
        for key in self.files.chunks.keys() {
            if let Some((slash, _)) =
                key.rmatch_indices('/').find(|(at, _)| self.has_array(&key[..*at]))
            {
                arrays.entry(&key[..slash]).or_default().push(&key[slash + 1..]);
            }
        }
        arrays
    }

    /// The changed chunk with this `key`.
    pub fn chunk(&self, key: &str) -> Option<&StoredFile> {
        self.files.chunks.get(key)
    }

    fn place(&self, key: &str) -> Option<Place> {
        Some(match self.chunk(key).or_else(|| self.files.metadata.get(key))? {
            StoredFile::At(place, _) => (self.dest.clone(), place.clone()),
            StoredFile::Inline(_) => (self.in_memory.clone(), key.into()),
        })
    }

    /// The array at `path`, if there is one.
    pub async fn array(&self, path: &str) -> Result<Option<PlacedArray>> {
        for key in ARRAY_DOCUMENTS.map(|name| key_in(path, name)) {
            let Some(StoredFile::At(place, _)) = self.files.metadata.get(&key) else { continue };
            let read = with_retries(|| async {
                let Some(body) = self.dest.get(place, ByteSpan::Whole).await? else {
                    return Ok(None);
                };
                body.read().await.map(Some)
            });
            if let Some(bytes) = read.await? {
                self.keep(&key, bytes.into()).await;
            }
        }
        self.unless_damaged(PlacedArray::open(&self.in_memory, path).await)
    }

    /// The labels of a `coordinate`. Bounds have the units of the coordinate that they belong `to`.
    pub async fn labels(
        &self,
        coordinate: &PlacedArray,
        to: &PlacedArray,
    ) -> Result<Option<Labels>> {
        let attributes = if coordinate.attributes.contains_key("units") {
            &coordinate.attributes
        } else {
            &to.attributes
        };
        self.unless_damaged(coordinate.labels(attributes, |key| self.place(key)).await)
    }

    /// The stored numbers in a `region` of `array`.
    pub async fn numbers(&self, array: &PlacedArray, region: &Region) -> Result<Option<Vec<u8>>> {
        let read = array.read(region, |key| self.place(key)).await;
        self.unless_damaged(read.map(|bytes| Some(bytes.into_fixed().ok()?.into_owned())))
    }

    fn unless_damaged<T>(&self, read: Result<Option<T>>) -> Result<Option<T>> {
        match read {
            Err(error)
                if self.may_be_damaged
                    && Failure::from(&error).kind == FailureKind::CorruptInput =>
            {
                Ok(None)
            }
            read => read,
        }
    }
}
