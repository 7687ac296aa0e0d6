//! Reads a literal whose chunks are *attachments*: files beside its job, each named by its hash
//! (journal 1621).

use std::sync::Arc;

use async_trait::async_trait;
use gridshift_grid::{Input, Shared, index::ravel};
use gridshift_plan::{AbsentChunks, Attached};
use gridshift_storage::{
    AccessCheck, ByteSpan, Location, ObjectReader, Sha256, StoreProvider, Version,
};
use object_store::memory::InMemory;
use serde::{Deserialize, Serialize};

use super::codec::{INFLATER_BYTES, unpack};
use crate::{
    ArrayDescriptor, FetchedChunk, Result, Source, SourceError, Wanted,
    chunk_parts::Decoded,
    codec::Decompressors,
    source::{ChunkReader, ChunkSource, DecodeMemory, FetchedBytes},
};

/// The name of the attachment that has these `bytes`.
pub fn attachment_name(bytes: &[u8]) -> String {
    name_of(Sha256::of(bytes))
}

fn name_of(hash: u128) -> String {
    format!("{hash:032x}")
}

/// The [`ArrayDescriptor`] of an attached literal. Its values can never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachedArray {
    /// The source of the job whose plan has the literal.
    pub(crate) location: Location,
    /// The folder of the job's attachments. `None` in a plan that is not run.
    pub(crate) folder: Option<Location>,
    /// The hash of the type, the shapes and `hashes`.
    pub(crate) identity: u128,
    pub(crate) width: usize,
    /// The number of chunks along each axis.
    pub(crate) grid: Vec<u64>,
    /// The hash of each chunk, in C order.
    pub(crate) hashes: Shared<Vec<u128>>,
}

impl AttachedArray {
    fn hash_of(&self, input: &Input) -> u128 {
        self.hashes[ravel(input.index.iter().copied().zip(self.grid.iter().copied())) as usize]
    }

    fn version_of(&self, input: &Input) -> Version {
        Version::of(&self.hash_of(input).to_le_bytes())
    }
}

#[async_trait]
impl ArrayDescriptor for AttachedArray {
    fn location(&self) -> &Location {
        &self.location
    }

    fn identity(&self) -> String {
        format!("attached literal {}", name_of(self.identity))
    }

    fn open(&self, stores: &dyn StoreProvider, _: AbsentChunks) -> Result<Arc<dyn Source>> {
        let objects = match &self.folder {
            Some(folder) => stores.reader(folder)?,
            None => ObjectReader::in_store(&self.location, Arc::new(InMemory::new())),
        };
        Ok(Arc::new(ChunkSource::new(objects, self.clone(), None)))
    }

    async fn is_untouched(&self, _: &dyn StoreProvider) -> Result<bool> {
        Ok(true)
    }

    async fn check_unchanged(&self, _: &dyn StoreProvider) -> Result<()> {
        Ok(())
    }
}

impl ChunkReader for AttachedArray {
    fn element_bytes(&self) -> usize {
        self.width
    }

    fn is_in_place(&self) -> bool {
        false
    }

    fn max_range_bytes(&self) -> u64 {
        Attached::MAX_STORED_BYTES
    }

    fn decode_memory(&self, chunk_bytes: u64) -> DecodeMemory {
        DecodeMemory {
            buffered_bytes: Attached::MAX_STORED_BYTES,
            scratch_bytes: chunk_bytes / self.width as u64,
            heap_bytes: INFLATER_BYTES,
        }
    }

    fn fetch_heap_bytes(&self) -> u64 {
        0
    }

    fn name(&self, input: &Input) -> String {
        name_of(self.hash_of(input))
    }

    async fn object_of(&self, _: &ObjectReader, _: &Input) -> Option<Location> {
        None
    }

    async fn versions(&self, _: &ObjectReader, inputs: &[Input]) -> Result<Vec<Version>> {
        Ok(inputs.iter().map(|input| self.version_of(input)).collect())
    }

    async fn check_readable(&self, _: &ObjectReader, _: &[Input], _: &AccessCheck) -> Result<()> {
        Ok(())
    }

    async fn fetch(
        &self,
        objects: &ObjectReader,
        input: &Input,
        _: &Wanted,
        into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let (key, version) = (self.name(input), self.version_of(input));
        let Some(into) = into else { return Ok(FetchedChunk::stored(version, Some(0))) };
        let lost = || {
            let problem = "this copy of an operand is lost; submit the request again";
            SourceError::corrupt(objects.address(&key), problem)
        };
        let body = objects.get(&key, ByteSpan::Whole).await?;
        let body = body.filter(|body| body.len <= Attached::MAX_STORED_BYTES).ok_or_else(lost)?;
        let bytes = &mut into[..body.len as usize];
        body.read_into(bytes).await?;
        if attachment_name(bytes) != key {
            return Err(lost());
        }
        Ok(FetchedChunk::stored(version, Some(bytes.len())))
    }

    fn decode(
        &self,
        input: &Input,
        chunk: FetchedBytes,
        into: &mut [u8],
        scratch: &mut [u8],
        _: &mut Decompressors,
    ) -> Result<Decoded, String> {
        let plane = &mut scratch[..input.region.elements() as usize];
        unpack(&chunk.buffer[..chunk.len], self.width, into, plane)
            .map(|()| Decoded::Complete)
            .map_err(|error| error.to_string())
    }
}
