//! Whether a web server shows a part of some results, under any name (journal 680).
//!
//! An address says nothing of where a server finds its bytes. So two things are compared:
//!
//! - the claims in the folders above each input, with those of the results;
//! - each input, with the results' files of the same size. That finds a server which shows only a
//!   part of a result, or hides its claim.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};

use crate::{
    BOOKKEEPING, ByteSpan, Error, Location, Result, Sha256, StoreProvider,
    commit::{
        client::each,
        records::{envelope, layout},
    },
    error::StoreErrorKind,
    retry::{Patience, with_deadline},
    with_retries,
};

/// How many inputs a planner compares in one call, whose time is limited (journal 927).
const BATCH_INPUTS: usize = 4096;
/// How much of the end of an object is compared. A NetCDF result has its checksum there.
const COMPARED_BYTES: u64 = 64 << 10;
const CONCURRENT_REQUESTS: usize = 32;

/// What a request reads from web servers.
#[derive(Debug, Default)]
pub struct WebInputs {
    /// The folders above the inputs.
    folders: BTreeSet<Location>,
    objects: Vec<Location>,
    ignores_errors: bool,
}

/// An input that may be a file of a result.
struct Candidate<'a> {
    address: &'a Location,
    /// The time that such a file must have, if any. A server that shows no claim may invent times.
    modified_s: Option<i64>,
}

impl WebInputs {
    /// For inputs that another library has read, perhaps by a protocol that only it speaks. Those
    /// that cannot be looked at are passed over.
    pub fn of_another_reader() -> Self {
        Self { ignores_errors: true, ..Self::default() }
    }

    /// Adds an `input` that holds values, if it lies on a web server.
    pub fn add(&mut self, input: &Location) {
        if input.can_list() || self.objects.last() == Some(input) {
            return;
        }
        self.add_folders_of(input);
        self.objects.push(input.clone());
    }

    /// Adds an `input` whose bytes prove nothing, such as a chunk of labels, which many stores have alike.
    pub fn add_folders_of(&mut self, input: &Location) {
        self.folders.extend(folders_above(input).filter(|_| !input.can_list()));
    }

    /// Whether a caller with little time should search these inputs before it adds more.
    pub fn is_full(&self) -> bool {
        self.objects.len() >= BATCH_INPUTS
    }

    /// One of `places` that a server shows as an input. A copy that has the same claim, or the same
    /// bytes and no claim, passes for the same.
    pub async fn find_in(
        mut self,
        stores: &dyn StoreProvider,
        places: &[Location],
    ) -> Result<Option<Location>> {
        if self.folders.is_empty() || !has_any_file(stores, places).await? {
            return Ok(None);
        }
        let own = claims_of(stores, places.to_vec()).await;
        let shown = claims_of(stores, self.folders.into_iter().collect()).await;
        if let Some((place, _)) =
            own.iter().find(|(_, claim)| shown.values().any(|other| other == *claim))
        {
            return Ok(Some(place.clone()));
        }
        self.objects.sort_unstable();
        self.objects.dedup();
        let look = async |input| match head(stores, input).await {
            Err(_) if self.ignores_errors => Ok(None),
            outcome => outcome,
        };
        let heads = each(&self.objects, CONCURRENT_REQUESTS, look).await?;
        let mut by_size = BTreeMap::<u64, Vec<Candidate>>::new();
        for (address, head) in self.objects.iter().zip(heads) {
            if let Some(ObjectMeta { size: size @ 1.., last_modified, .. }) = head {
                // Only another claim tells that equal bytes are another result's.
                let has_claim = folders_above(address).any(|folder| shown.contains_key(&folder));
                let modified_s = has_claim.then_some(last_modified.timestamp());
                // Zero stands for a time that the server does not tell.
                if modified_s != Some(0) {
                    by_size.entry(size).or_default().push(Candidate { address, modified_s });
                }
            }
        }
        for place in places.iter().filter(|_| !by_size.is_empty()) {
            if with_retries(|| holds_any(stores, place, &by_size)).await? {
                return Ok(Some(place.clone()));
            }
        }
        Ok(None)
    }
}

type Files = BoxStream<'static, object_store::Result<ObjectMeta>>;

/// The files of `place`, which is a file or a folder.
async fn files_of(stores: &dyn StoreProvider, place: &Location) -> Result<Files> {
    Ok(match head(stores, place).await? {
        Some(file) => stream::iter([Ok(ObjectMeta { location: Path::default(), ..file })]).boxed(),
        None => stores.store(place)?.list(None),
    })
}

async fn next_file(files: &mut Files, place: &Location) -> Result<Option<ObjectMeta>> {
    let next = with_deadline(Patience::USUAL, place, files.try_next()).await;
    Ok(unless_absent(next, place)?.flatten())
}

/// Whether there is anything in `places` that a server could show.
pub async fn has_any_file(stores: &dyn StoreProvider, places: &[Location]) -> Result<bool> {
    for place in places {
        let first = || async { next_file(&mut files_of(stores, place).await?, place).await };
        if with_retries(first).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `place`, a file or a folder, has the bytes of one of the candidates.
async fn holds_any(
    stores: &dyn StoreProvider,
    place: &Location,
    by_size: &BTreeMap<u64, Vec<Candidate<'_>>>,
) -> Result<bool> {
    let (mut files, mut ends) = (files_of(stores, place).await?, BTreeMap::new());
    loop {
        let Some(file) = next_file(&mut files, place).await? else { return Ok(false) };
        let key = file.location.as_ref();
        if key.starts_with(BOOKKEEPING) || key.ends_with("zarr.json") {
            continue;
        }
        let is_as_old = |input: &&Candidate| {
            input.modified_s.is_none_or(|time| time.abs_diff(file.last_modified.timestamp()) <= 1)
        };
        let alike: Vec<_> =
            by_size.get(&file.size).into_iter().flatten().filter(is_as_old).collect();
        let own = if alike.is_empty() { None } else { end_of(stores, &place.join(key)).await? };
        for Candidate { address, .. } in alike.into_iter().filter(|_| own.is_some()) {
            if !ends.contains_key(address) {
                ends.insert(address, end_of(stores, address).await?);
            }
            if ends[address] == own {
                return Ok(true);
            }
        }
    }
}

/// Whether `input` ends in the key of a Zarr chunk.
pub fn is_named_like_a_chunk(input: &Location) -> bool {
    array_of(input).is_some()
}

/// The folder of the Zarr array, if `input` is named like a chunk of one.
fn array_of(input: &Location) -> Option<Location> {
    let is_index =
        |name: &str| name.split('.').all(|part| part == "c" || part.parse::<u64>().is_ok());
    let (mut folder, _) = input.split_name().filter(|(_, name)| is_index(name))?;
    while let Some((parent, name)) = folder.split_name().filter(|(_, name)| is_index(name)) {
        if name == "c" {
            return Some(parent);
        }
        folder = parent;
    }
    Some(folder)
}

fn folders_above(input: &Location) -> impl Iterator<Item = Location> {
    let parent = |inner: &Location| Some(inner.split_name()?.0);
    successors(array_of(input).or_else(|| parent(input)), parent)
}

/// A hash of the claim in each of `folders` that shows one. Servers fail in many ways at such a name,
/// and some show a page of their own for it (journal 916).
async fn claims_of(stores: &dyn StoreProvider, folders: Vec<Location>) -> BTreeMap<Location, u128> {
    let read = |folder: Location| async move {
        let claim = folder.join(layout::claim().as_ref());
        let hash = |bytes: &[u8]| envelope::is_record(bytes).then(|| Sha256::of(bytes));
        Some((folder, with_end_of(stores, &claim, hash).await.ok()???))
    };
    let claims = stream::iter(folders).map(read).buffered(CONCURRENT_REQUESTS);
    claims.filter_map(std::future::ready).collect().await
}

async fn head(stores: &dyn StoreProvider, object: &Location) -> Result<Option<ObjectMeta>> {
    let Some((folder, name)) = object.split_name() else { return Ok(None) };
    let (store, key) = (stores.store(&folder)?, Path::parse(name).unwrap_or_default());
    with_retries(|| async {
        unless_absent(
            with_deadline(Patience::USUAL, object, Box::pin(store.head(&key))).await,
            object,
        )
    })
    .await
}

/// A folder, or a name that may not be read, is no object.
fn unless_absent<T>(outcome: object_store::Result<T>, name: &Location) -> Result<Option<T>> {
    match outcome {
        Err(cause) if StoreErrorKind::of(&cause) == StoreErrorKind::Transient => {
            Err(Error::store("look for", name, cause))
        }
        outcome => Ok(outcome.ok()),
    }
}

/// A hash of the end of `object`, if that exists.
pub(crate) async fn end_of(stores: &dyn StoreProvider, object: &Location) -> Result<Option<u128>> {
    with_end_of(stores, object, Sha256::of).await
}

async fn with_end_of<T>(
    stores: &dyn StoreProvider,
    object: &Location,
    digest: fn(&[u8]) -> T,
) -> Result<Option<T>> {
    let Some((folder, name)) = object.split_name() else { return Ok(None) };
    let objects = stores.reader(&folder)?;
    with_retries(|| async {
        match objects.get(name, ByteSpan::Last(COMPARED_BYTES)).await? {
            Some(body) if body.len <= COMPARED_BYTES => Ok(Some(digest(&body.read().await?))),
            _ => Ok(None),
        }
    })
    .await
}
