//! One Zarr array, as it is described to the nodes that read it.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use gridshift_grid::Region;
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, ObjectReader, StoreProvider};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    chunks::{ChunkLayout, ZarrChunks},
    fingerprint::SourceFingerprint,
    region::{LabelArray, read_region},
};
use crate::{
    ArrayDescriptor, Attributes, Result, Source, SourceError, inputs::InputNames,
    source::ChunkSource,
};

/// The [`ArrayDescriptor`] of an array in a Zarr store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZarrArray {
    pub(crate) location: Location,
    /// The array's folder under `location`. It is empty if the store is a lone array.
    pub(crate) folder: String,
    /// The array's Zarr metadata as JSON, without attributes.
    metadata: String,
    /// A hash of `metadata` [without its extent](without_extent), for resuming.
    pub(super) storage_hash: u128,
    /// The metadata and labels that the job was planned from.
    pub(super) fingerprint: SourceFingerprint,
    /// The axis along which the array is expected to grow, and its present length.
    pub(super) append_axis: Option<(usize, u64)>,
}

impl ZarrArray {
    /// The array in `folder` under `location`, taken to have this `metadata` whatever is stored there.
    pub(crate) fn new(location: &Location, folder: String, metadata: &impl ToString) -> Self {
        let metadata = metadata.to_string();
        Self {
            location: location.clone(),
            folder,
            storage_hash: xxh3_128(without_extent(&metadata).as_bytes()),
            metadata,
            fingerprint: SourceFingerprint::default(),
            append_axis: None,
        }
    }

    /// A reader of the array's chunks, which `objects` holds.
    pub(super) fn source(
        &self,
        objects: ObjectReader,
        absent: AbsentChunks,
    ) -> Result<ChunkSource<ZarrChunks>> {
        let (chunks, fill) = self.chunks()?;
        let partly_filled_from = (self.append_axis)
            .and_then(|(axis, len)| Some((axis, chunks.partly_filled_from(axis, len)?)));
        let fill = (absent == AbsentChunks::Fill).then_some(fill);
        Ok(ChunkSource { partly_filled_from, ..ChunkSource::new(objects, chunks, fill) })
    }

    /// The array's folder and metadata. Where links are followed, also each chunk in `region`.
    pub(crate) fn input_names(&self, region: &Region) -> Result<InputNames<'_>> {
        let keys = self.fingerprint.document_keys().chain([self.folder.as_str()]);
        let names: Vec<_> = keys.map(|key| Ok(self.location.join(key))).collect();
        let follows_links = self.location.as_path().is_some() && !self.location.is_confined();
        let chunks = self.chunk_names(region)?.take(if follows_links { usize::MAX } else { 0 });
        Ok(stream::iter(names).chain(chunks).boxed())
    }

    /// Each stored chunk in `region`.
    pub(crate) fn chunk_names(&self, region: &Region) -> Result<InputNames<'_>> {
        Ok(stream::iter(self.chunks_in(region)?)
            .map(|(_, key)| Ok(self.location.join(&key)))
            .boxed())
    }

    /// The index and the key of each stored chunk in `region`, in C order.
    pub(crate) fn chunks_in(
        &self,
        region: &Region,
    ) -> Result<impl Iterator<Item = (Vec<u64>, String)> + Send + use<>> {
        let (chunks, _) = self.chunks()?;
        let numbers = chunks.stored_in(region);
        Ok((0..numbers.elements()).map(move |at| {
            let index = ZarrChunks::index_at(&numbers, at);
            let key = chunks.stored_key(&index);
            (index, key)
        }))
    }

    /// The elements in `region`, in native byte order. Absent chunks are filled. This allocates by what
    /// the store claims, so it is only for planning.
    pub(crate) async fn read_region(
        &self,
        objects: &ObjectReader,
        region: &Region,
    ) -> Result<Vec<u8>> {
        let bytes = read_region(objects, &self.array()?, region).await?.values.into_fixed();
        let corrupt = |error| SourceError::corrupt(self.location.join(&self.folder), error);
        Ok(bytes.map_err(corrupt)?.into_owned())
    }

    fn array(&self) -> Result<LabelArray> {
        let address = self.location.join(&self.folder);
        let metadata = serde_json::from_str(&self.metadata)
            .map_err(|error| SourceError::malformed(&address, error))?;
        LabelArray::new_with_metadata(Arc::new(()), &format!("/{}", self.folder), metadata)
            .map_err(|error| SourceError::malformed(&address, error))
    }

    /// How the array's chunks are stored, and its fill value.
    pub(crate) fn chunks(&self) -> Result<(ZarrChunks, Vec<u8>)> {
        let (array, address) = (self.array()?, self.location.join(&self.folder));
        let chunks = ZarrChunks {
            folder: self.folder.clone(),
            keys: array.chunk_key_encoding().clone(),
            layout: ChunkLayout::of(&array)
                .map_err(|problem| SourceError::unsupported(address, problem))?,
        };
        Ok((chunks, array.fill_value().as_ne_bytes().into()))
    }
}

#[async_trait]
impl ArrayDescriptor for ZarrArray {
    fn location(&self) -> &Location {
        &self.location
    }

    fn identity(&self) -> String {
        // No `..` here: whoever adds a field must decide whether it changes what is read.
        let Self { location, folder, metadata, storage_hash: _, fingerprint: _, append_axis: _ } =
            self;
        let storage = gridshift_storage::Sha256::of(without_extent(metadata).as_bytes());
        serde_json::json!(["zarr", location, folder, storage.to_string()]).to_string()
    }

    fn open(&self, stores: &dyn StoreProvider, absent: AbsentChunks) -> Result<Arc<dyn Source>> {
        Ok(Arc::new(self.source(stores.reader(&self.location)?, absent)?))
    }

    fn restrict(&mut self, region: &Region) {
        self.fingerprint.narrow(&region.0);
    }

    async fn is_untouched(&self, stores: &dyn StoreProvider) -> Result<bool> {
        self.fingerprint.is_untouched(&stores.reader(&self.location)?).await
    }

    async fn check_unchanged(&self, stores: &dyn StoreProvider) -> Result<()> {
        self.fingerprint.check(&stores.reader(&self.location)?).await
    }
}

/// An array's `metadata`, without what an append changes: the shape, and the list of
/// chunks in a rectilinear grid. A plan has both for the chunks that it reads. It does not know
/// where shards end, so a rectilinear grid of shards stays in the hash.
fn without_extent(metadata: &str) -> String {
    let Ok(mut fields) = serde_json::from_str::<Attributes>(metadata) else {
        return metadata.to_owned();
    };
    fields.remove("shape");
    let is_sharded =
        fields.get("codecs").is_some_and(|codecs| codecs.to_string().contains("sharding"));
    if let Some(grid) = fields.get_mut("chunk_grid").filter(|grid| grid["name"] == "rectilinear")
        && !is_sharded
    {
        grid["configuration"].take();
    }
    serde_json::Value::Object(fields).to_string()
}
