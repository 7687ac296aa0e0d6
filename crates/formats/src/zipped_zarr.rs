//! A Zarr store in a zip file, as a [`VirtualStore`] whose references are the file's members.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{BOOKKEEPING, Destination, ObjectReader, key_in, with_retries};
use object_store::{ObjectStoreExt, memory::InMemory};
use parking_lot::Mutex;

use crate::{
    CatalogQuery, Result, SourceError,
    files::{FileBlocks, zip},
    kerchunk::is_document,
    virtual_zarr::{ChunkName, Reference, References, Target, VirtualStore},
};

/// Each member's place costs a request, so those of this many neighbours are looked up together.
const CONCURRENT_MEMBERS: usize = 64;

struct ZipReferences {
    file: Arc<FileBlocks>,
    target: Arc<Target>,
    /// The group's folder in the zip file.
    folder: String,
    members: Vec<zip::Member>,
    /// The bytes of the members that have been looked up, by their numbers.
    places: Mutex<BTreeMap<usize, Range<u64>>>,
}

/// The `group` of the store in the zip file `key`. The store may lie in a folder of that.
pub(crate) async fn open(
    objects: &ObjectReader,
    key: &str,
    group: &str,
    query: &CatalogQuery,
) -> Result<VirtualStore> {
    let (file, address) = (FileBlocks::open(objects, key).await?, objects.address(key));
    let members = zip::members(&file).await?.unwrap_or_default();
    let documents = || members.iter().filter(|member| is_document(&member.name));
    let mut roots: Vec<_> =
        documents().map(|member| member.name.rsplit_once('/').unwrap_or_default().0).collect();
    roots.sort_by_key(|root| root.len());
    let root = roots.first().ok_or_else(|| SourceError::UnknownFormat(address.clone()))?;
    if let Some(other) =
        roots.iter().find(|other| !key_in(other, "").starts_with(&key_in(root, "")))
    {
        let problem = format!("the zip file {address} holds two Zarr stores, {root} and {other}");
        return Err(SourceError::file_set(&address, problem));
    }
    let claim_key = key_in(BOOKKEEPING, "claim.json");
    let claim = members.iter().find(|member| member.name == key_in(root, &claim_key));
    if let Some(claim) = claim.filter(|_| query.refuses_old_results()) {
        let (records, bytes) = (Arc::new(InMemory::new()), claim.read(&file).await?);
        records.put(&claim_key.into(), bytes.into()).await.expect("it is memory");
        if matches!(Destination::new(records, address.clone()).is_old().await, Ok(true)) {
            return Err(SourceError::OldResult(address).into());
        }
    }
    let (folder, mut reads) = (key_in(root, group).trim_end_matches('/').to_owned(), Vec::new());
    for member in documents().filter(|member| member.name.starts_with(&folder)) {
        let file = &file;
        reads.push(async move {
            Result::<_>::Ok((member.name.clone(), member.read(file).await?.into()))
        });
    }
    let documents: Vec<_> = stream::iter(reads).buffered(CONCURRENT_MEMBERS).try_collect().await?;
    let target = Arc::new(Target::Own { key: key.into(), version: Some(file.version()) });
    let places = Mutex::default();
    let references = ZipReferences { file, target, folder: folder.clone(), members, places };
    Ok(VirtualStore::of_group((objects.address(""), &address), &folder, documents, references))
}

impl ZipReferences {
    fn number_of(&self, chunk: ChunkName) -> Option<usize> {
        let name = key_in(&self.folder, chunk.key);
        self.members.binary_search_by(|member| member.name.cmp(&name)).ok()
    }
}

#[async_trait]
impl References for ZipReferences {
    async fn find(&self, chunk: ChunkName<'_>) -> Result<Option<Reference>> {
        let Some(number) = self.number_of(chunk) else { return Ok(None) };
        if !self.places.lock().contains_key(&number) {
            let first = number - number % CONCURRENT_MEMBERS;
            let mut reads = Vec::new();
            for member in self.members[first..].iter().take(CONCURRENT_MEMBERS) {
                reads.push(member.bytes(&self.file));
            }
            let places = futures::future::try_join_all(reads).await?;
            self.places.lock().extend((first..).zip(places));
        }
        let bytes = self.places.lock()[&number].clone();
        Ok(Some(Reference::Member(Arc::clone(&self.target), bytes, self.members[number].checksum)))
    }

    fn has_checksums(&self) -> bool {
        true
    }

    async fn find_shard(&self, shard: ChunkName<'_>) -> Result<Option<Reference>> {
        let Some(number) = self.number_of(shard) else { return Ok(None) };
        let bytes = with_retries(|| self.members[number].checked_bytes(&self.file)).await?;
        Ok(Some(Reference::Object(Arc::clone(&self.target), Some(bytes))))
    }
}
