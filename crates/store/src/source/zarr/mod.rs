//! Reading the chunks of a stored Zarr array, straight into the caller's memory.
//!
//! zarrs says what the metadata means. The bytes do not pass through it, since it would allocate
//! as much as a chunk claims to hold, and use threads that a node has not budgeted.

mod chunking;
mod decoder;
mod shards;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{AbsentChunks, Input, Region};
use gridshift_timing::{Activity, during};
use tokio::runtime::Handle;
use zarrs::array::{Array, ChunkKeyEncoding, FillValue};

pub(super) use self::chunking::{Chunking, numeric_type};
use self::shards::Shards;
use super::{
    Source, SourceArray, SourceError,
    objects::{Body, Objects, Retries, Span},
    premise::Premises,
};
use crate::{Location, Result, Version, location::key_in, panics};

/// So much in flight hides a store's delay from one thread. More only floods a store that is the
/// limit: it then sends packets twice, and some connections starve for many seconds.
const IN_FLIGHT_BYTES: u64 = 8 << 20;
/// One connection is slower than a thread, so even large chunks are fetched several at once.
const LEAST_IN_FLIGHT: u64 = 4;
/// But only as far as their buffers stay within this.
const MOST_BUFFERED_BYTES: u64 = 64 << 20;

pub(super) struct ZarrSource {
    objects: Objects,
    location: Location,
    folder: String,
    premises: Premises,
    keys: ChunkKeyEncoding,
    chunking: Chunking,
    /// What an absent chunk is filled with, unless it is an error.
    fill: Option<FillValue>,
    runtime: Handle,
}

impl ZarrSource {
    pub(super) fn new(
        source: &SourceArray,
        objects: Objects,
        absent: AbsentChunks,
    ) -> Result<Self> {
        let address = source.location.join(&source.folder);
        let metadata = serde_json::from_str(&source.metadata)
            .map_err(|error| SourceError::malformed(&address, error))?;
        let array = Array::new_with_metadata(Arc::new(()), "/", metadata)
            .map_err(|error| SourceError::malformed(&address, error))?;
        Ok(Self {
            objects,
            location: source.location.clone(),
            folder: source.folder.clone(),
            premises: source.premises.clone(),
            keys: array.chunk_key_encoding().clone(),
            chunking: Chunking::of(&array).map_err(|it| SourceError::unsupported(address, it))?,
            fill: (absent == AbsentChunks::Fill).then(|| array.fill_value().clone()),
            runtime: Handle::current(),
        })
    }

    /// The key of the object that holds `input`.
    fn key(&self, input: &Input) -> String {
        let key = match &self.chunking.shards {
            Some(shards) => self.keys.encode(&shards.place(input).shard),
            None => self.keys.encode(&input.index),
        };
        key_in(&self.folder, key.as_str())
    }

    fn address(&self, input: &Input) -> String {
        self.location.join(&self.name(input)).to_string()
    }

    /// How many chunks are fetched at once.
    fn width(&self) -> usize {
        let buffered = self.chunking.decoder.buffered_bytes(self.chunking.largest_bytes);
        let index = self.chunking.shards.as_ref().map_or(0, Shards::loading_bytes);
        let useful = (IN_FLIGHT_BYTES / self.chunking.largest_bytes.max(1)).max(LEAST_IN_FLIGHT);
        let affordable = MOST_BUFFERED_BYTES / (buffered + index).max(1);
        (useful.min(affordable) as usize).clamp(1, self.objects.concurrent_reads())
    }

    async fn read_chunk(&self, input: &Input, into: &mut [u8]) -> Result<Version> {
        let mut retries = Retries::default();
        loop {
            match self.try_read_chunk(input, into).await {
                Err(error) => retries.after(error).await?,
                version => return version,
            }
        }
    }

    async fn try_read_chunk(&self, input: &Input, into: &mut [u8]) -> Result<Version> {
        let key = self.key(input);
        let (version, body) = if let Some(shards) = &self.chunking.shards {
            shards.get(&self.objects, &key, input).await?
        } else {
            let body = self.get_unsharded(&key, input).await?;
            (body.as_ref().map_or(Version::ABSENT, |body| body.version), body)
        };
        match (body, &self.fill) {
            (Some(body), _) => self.decode(input, body, into).await?,
            (None, Some(fill)) => {
                let fill = fill.as_ne_bytes();
                into.chunks_exact_mut(fill.len()).for_each(|element| element.copy_from_slice(fill));
            }
            (None, None) => return Err(SourceError::Absent(self.address(input)).into()),
        }
        Ok(version)
    }

    async fn get_unsharded<'a>(&'a self, key: &'a str, input: &Input) -> Result<Option<Body<'a>>> {
        let Some((part, chunk_bytes)) = self.chunking.part(input) else {
            return self.objects.get(key, Span::Whole).await;
        };
        let Some(body) = self.objects.get(key, Span::Range(part)).await? else { return Ok(None) };
        // A place in a chunk means nothing if the chunk has the wrong size.
        let checked = self.chunking.decoder.check_stored_len(body.object_bytes, chunk_bytes);
        checked.map_err(|problem| SourceError::corrupt(self.address(input), problem))?;
        Ok(Some(body))
    }

    async fn decode(&self, input: &Input, body: Body<'_>, into: &mut [u8]) -> Result<()> {
        let decoder = &self.chunking.decoder;
        let corrupt = |problem| SourceError::corrupt(self.address(input), problem);
        decoder.check_stored_len(body.len, into.len() as u64).map_err(corrupt)?;
        if decoder.is_in_place() {
            body.read_into(into).await?;
            decoder.to_native_order(into);
            return Ok(());
        }
        let stored = body.read().await?;
        during(Activity::Decoding, || decoder.decode(stored, &input.region.shape(), into))
            .map_err(corrupt)
    }
}

#[async_trait]
impl Source for ZarrSource {
    fn read(&self, inputs: &[Input], into: &mut [u8], stride: usize) -> Result<Vec<Version>> {
        let mut versions = vec![Version::ABSENT; inputs.len()];
        let mut slots = into.chunks_mut(stride.max(1));
        let reads = inputs.iter().zip(&mut versions).map(|(input, version)| {
            let len = input.region.elements() as usize * self.chunking.decoder.element_bytes();
            let slot = &mut slots.next().expect("there is room for every input")[..len];
            let doing = || format!("reading input chunk {}", self.address(input));
            async move {
                let reading = panics::as_error(self.read_chunk(input, slot), doing);
                reading.await.map(|read| *version = read)
            }
        });
        // The runtime drives sockets and timers, while all reading and decoding stays here.
        let _inside = self.runtime.enter();
        let reads = stream::iter(reads).buffer_unordered(self.width());
        during(Activity::Store, || futures::executor::block_on(reads.try_collect::<()>()))?;
        Ok(versions)
    }

    fn narrow(&self, mut input: Input, wanted: &Region) -> Input {
        self.chunking.narrow(&mut input.region, wanted);
        input
    }

    fn overhead_bytes(&self, inputs: usize, chunk_bytes: u64) -> u64 {
        let Chunking { decoder, shards, .. } = &self.chunking;
        let fetching = self.objects.request_bytes()
            + decoder.buffered_bytes(chunk_bytes)
            + shards.as_ref().map_or(0, Shards::loading_bytes);
        fetching * self.width().min(inputs) as u64
            + decoder.working_bytes(chunk_bytes)
            + shards.as_ref().map_or(0, Shards::cache_bytes)
            + (inputs * size_of::<Version>()) as u64
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        let keys: Vec<String> = inputs.iter().map(|input| self.key(input)).collect();
        if self.chunking.shards.is_none() {
            return self.objects.versions(keys).await;
        }
        let shards: BTreeSet<&String> = keys.iter().collect();
        let versions = self.objects.versions(shards.iter().copied().cloned().collect()).await?;
        let versions: BTreeMap<_, _> = shards.into_iter().zip(versions).collect();
        Ok(keys.iter().map(|key| versions[key]).collect())
    }

    fn lists_versions(&self) -> bool {
        self.objects.are_remote()
    }

    async fn premises_are_untouched(&self) -> Result<bool> {
        self.premises.are_untouched(&self.objects).await
    }

    fn name(&self, input: &Input) -> String {
        match self.chunking.shards {
            Some(_) => format!("{} (inner chunk {:?})", self.key(input), input.index),
            None => self.key(input),
        }
    }
}
