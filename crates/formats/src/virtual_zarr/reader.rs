//! Fetching the chunks that a [`Table`] points to. Zarr's codecs and shards apply to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridshift_grid::{Input, index::length};
use gridshift_storage::{
    AccessCheck, ByteSpan, Location, ObjectReader, StoreProvider, Version, with_retries,
};

use super::{
    table::{self, PageTarget, Table},
    targets::check_version,
    writer::key_under,
};
use crate::{
    Error, FetchedChunk, Result, SourceError, Wanted,
    chunk_parts::{ChunkFetch, ChunkPlace, Decoded},
    codec::Decompressors,
    files::zip,
    lru::SingleFlightLru,
    source::{ChunkReader, DecodeMemory, FetchedBytes},
    zarr::ZarrChunks,
};

/// How many pages a reader keeps: a year of hourly chunks has 35.
const MAX_CACHED_PAGES: u64 = 64;
/// The memory in which a reader keeps pages. It always keeps one.
const PAGE_CACHE_BYTES: u64 = 1 << 20;
/// An upper bound on what a cached page, or a row that is in use, takes beside the page.
const BOOKKEEPING_BYTES: u64 = 8 << 10;

/// The [`ChunkReader`] of a virtual array.
pub(super) struct TableReader {
    chunks: ZarrChunks,
    /// The group that holds the array, for messages.
    address: Location,
    table: Option<Table>,
    /// The readers of the source's own folder, of the table's folder, and of each of its roots.
    stores: Vec<ObjectReader>,
    page_bytes: u64,
    cached_pages: u64,
    pages: SingleFlightLru<usize, Vec<u8>>,
}

/// What is fetched of a chunk under a checksum.
static ALL: Wanted = Wanted::ALL;

const OWN: usize = 0;
const TABLE: usize = 1;

/// Where the stored bytes of one chunk or shard lie.
struct Place {
    /// An index into [`TableReader::stores`].
    store: usize,
    key: String,
    range: Option<Range<u64>>,
    /// The version that the object must have, unless it is never rewritten.
    pinned: Option<Version>,
    /// A hash of the reference.
    identity: Version,
    /// The CRC-32 of the bytes, if they are a member of a zip file.
    checksum: Option<u32>,
}

impl Place {
    /// The version of a chunk here, if its object or its bytes have the version `stored`.
    fn chunk_version(&self, stored: Version) -> Version {
        if self.pinned.is_none() {
            return self.identity;
        }
        let version = Version::of([self.identity.0, stored.0].map(u64::to_le_bytes).as_flattened());
        if stored.is_recent() { version.recent() } else { version }
    }
}

impl TableReader {
    /// A reader of `chunks`, which belong to the group at `address` and the source in `folder`.
    pub fn new(
        provider: &dyn StoreProvider,
        (folder, address): (&Location, &Location),
        chunks: ZarrChunks,
        table: Option<Table>,
    ) -> Result<Self> {
        let others = table.iter().flat_map(|table| [&table.folder].into_iter().chain(&table.roots));
        let stores = [folder].into_iter().chain(others).map(|folder| provider.reader(folder));
        let stores = stores.collect::<Result<_, _>>()?;
        let longest = table.iter().flat_map(|table| &table.page_bytes).max();
        let page_bytes = longest.map_or(1, |&bytes| bytes.into());
        let cached_pages = (PAGE_CACHE_BYTES / page_bytes).clamp(1, MAX_CACHED_PAGES);
        let (address, pages) = (address.clone(), SingleFlightLru::new(cached_pages as usize));
        Ok(Self { chunks, address, table, stores, page_bytes, cached_pages, pages })
    }

    /// The store that decides whether chunks are fetched ahead: a remote one, if targets lie in any.
    pub fn slowest_store(&self) -> &ObjectReader {
        let roots = self.stores.get(TABLE + 1..).unwrap_or_default();
        roots.iter().max_by_key(|root| root.are_remote()).unwrap_or(&self.stores[OWN])
    }

    /// The table, and the numbers of the page and the row of `input`.
    fn locate(&self, input: &Input) -> Option<(&Table, usize, usize)> {
        let table = self.table.as_ref()?;
        let (page, row) = table.locate(&self.chunks.stored_index(input))?;
        Some((table, page, row))
    }

    /// Where `input` lies, unless it is absent.
    async fn find(&self, input: &Input) -> Result<Option<Place>> {
        let (table, number, row) =
            self.locate(input).expect("a job has the references of all its input chunks");
        let cell = self.pages.cell(number);
        let page = cell.get_or_try_init(|| self.read_page(table, number)).await?;
        Self::place_in(table, (page, number), row, input).ok_or_else(|| damaged(table, number))
    }

    async fn read_page(&self, table: &Table, number: usize) -> Result<Vec<u8>> {
        let (key, range) = table.place_of(number);
        let body = self.stores[TABLE].get(&key, ByteSpan::Range(range)).await?;
        let page = body.ok_or_else(|| damaged(table, number))?.read().await?;
        if table::is_intact(&page, number) { Ok(page) } else { Err(damaged(table, number)) }
    }

    /// The addresses of the objects that the page with this `number` points into.
    pub async fn targets_of(&self, table: &Table, number: usize) -> Result<Vec<Location>> {
        let page = with_retries(|| self.read_page(table, number)).await?;
        let address = |target| match target {
            PageTarget::Own { key, .. } | PageTarget::Member { key, .. } => {
                Some(self.stores[OWN].address(key))
            }
            PageTarget::Foreign { address, .. } => (table.roots.iter())
                .find_map(|root| Some(root.join(key_under(&root.to_string(), address)?))),
            PageTarget::Inline { .. } => None,
        };
        let targets = table::targets(&page).ok_or_else(|| damaged(table, number))?;
        Ok(targets.into_iter().filter_map(address).collect())
    }

    /// What a `row` of a page says of `input`, or `None` if the page is malformed.
    #[expect(clippy::option_option, reason = "the inner one tells an absent chunk")]
    fn place_in(
        table: &Table,
        (page, number): (&[u8], usize),
        row: usize,
        input: &Input,
    ) -> Option<Option<Place>> {
        let Some((target, mut range)) = table::find(page, row)? else { return Some(None) };
        // Whoever writes the references chooses all of this. The kind keeps inline bytes from passing
        // for a target, and the index makes a search for a collision good for one chunk only.
        let identity = match target {
            PageTarget::Own { key, .. } | PageTarget::Member { key, .. } => {
                ("own", key, range.clone(), None)
            }
            PageTarget::Foreign { address, .. } => ("foreign", address, range.clone(), None),
            PageTarget::Inline { version } => ("inline", "", None, Some(version)),
        };
        let identity = Version::of(&postcard::to_stdvec(&(identity, &input.index)).ok()?);
        let (store, key, pinned) = match target {
            PageTarget::Own { key, version } | PageTarget::Member { key, version, .. } => {
                (OWN, key.to_owned(), version)
            }
            PageTarget::Foreign { address, version } => {
                let under = |(store, root): (_, &Location)| {
                    Some((store, key_under(&root.to_string(), address)?))
                };
                let (store, key) = (TABLE + 1..).zip(&table.roots).find_map(under)?;
                (store, key.to_owned(), Some(version))
            }
            PageTarget::Inline { .. } => {
                let (Range { start, end }, shift) = (range?, table.inline_start(number));
                range = Some(start.checked_add(shift)?..end.checked_add(shift)?);
                (TABLE, table.place_of(number).0, None)
            }
        };
        let checksum =
            if let PageTarget::Member { checksum, .. } = target { Some(checksum) } else { None };
        Some(Some(Place { store, key, range, pinned, identity, checksum }))
    }
}

fn damaged(table: &Table, page: usize) -> Error {
    SourceError::DamagedTable(table.folder.join(&table.place_of(page).0)).into()
}

impl ChunkReader for TableReader {
    fn element_bytes(&self) -> usize {
        self.chunks.element_bytes()
    }

    fn is_in_place(&self) -> bool {
        self.chunks.is_in_place()
    }

    fn max_range_bytes(&self) -> u64 {
        self.chunks.max_range_bytes()
    }

    fn decode_memory(&self, chunk_bytes: u64) -> DecodeMemory {
        let mut memory = self.chunks.decode_memory(chunk_bytes);
        memory.heap_bytes += self.cached_pages * (self.page_bytes + 256) + BOOKKEEPING_BYTES;
        memory
    }

    fn fetch_heap_bytes(&self) -> u64 {
        self.chunks.fetch_heap_bytes() + 2 * self.page_bytes + BOOKKEEPING_BYTES
    }

    fn name(&self, input: &Input) -> String {
        self.chunks.name(input)
    }

    /// Names the target too, while the page that leads there is cached.
    fn address(&self, _: &ObjectReader, input: &Input) -> String {
        let place = self.locate(input).and_then(|(table, number, row)| {
            Self::place_in(table, (self.pages.cell(number).get()?, number), row, input)?
        });
        let chunk = self.address.join(&self.name(input));
        match place.filter(|place| place.store != TABLE) {
            Some(Place { store, key, range, .. }) => {
                let (file, start) =
                    (self.stores[store].address(&key), range.map_or(0, |range| range.start));
                format!("{chunk} (from byte {start} of {file})")
            }
            None => chunk.to_string(),
        }
    }

    async fn object_of(&self, _: &ObjectReader, input: &Input) -> Option<Location> {
        let place = self.find(input).await.ok()??;
        Some(self.stores[place.store].address(&place.key))
    }

    async fn versions(&self, _: &ObjectReader, inputs: &[Input]) -> Result<Vec<Version>> {
        let (mut places, mut listed) = (Vec::new(), vec![BTreeMap::new(); self.stores.len()]);
        for input in inputs {
            let place = with_retries(|| self.find(input)).await?;
            if let Some(Place { store, key, pinned: Some(_), .. }) = &place {
                listed[*store].insert(key.clone(), Version::ABSENT);
            }
            places.push(place);
        }
        for (objects, listed) in
            self.stores.iter().zip(&mut listed).filter(|store| !store.1.is_empty())
        {
            let now = objects.versions(listed.keys().cloned().collect()).await?;
            listed.values_mut().zip(now).for_each(|(known, now)| *known = now);
        }
        let version = |place: Place| {
            place.chunk_version(*listed[place.store].get(&place.key).unwrap_or(&Version::ABSENT))
        };
        Ok(places.into_iter().map(|place| place.map_or(Version::ABSENT, version)).collect())
    }

    async fn check_readable(
        &self,
        _: &ObjectReader,
        inputs: &[Input],
        check: &AccessCheck,
    ) -> Result<()> {
        let mut keys = vec![BTreeSet::new(); self.stores.len()];
        for input in inputs {
            if let Some(Place { store, key, .. }) = with_retries(|| self.find(input)).await? {
                keys[store].insert(key);
            }
        }
        keys[TABLE].clear();
        for (objects, keys) in self.stores.iter().zip(keys) {
            objects.check_readable(keys, check).await?;
        }
        Ok(())
    }

    /// Requests have the limits of `limited`.
    async fn fetch(
        &self,
        limited: &ObjectReader,
        input: &Input,
        wanted: &Wanted,
        mut into: Option<&mut [u8]>,
    ) -> Result<FetchedChunk> {
        let Some(place) = self.find(input).await? else {
            return Ok(FetchedChunk::stored(Version::ABSENT, None));
        };
        let Place { store, key, range, pinned, checksum, .. } = &place;
        let (objects, layout) = (&self.stores[*store].limited_as(limited), &self.chunks.layout);
        // Kerchunk takes the length of a GRIB 1 message from where GRIB 2 has it, which gives
        // hundreds of megabytes. The message ends by itself, and its decoder notices if it is cut.
        let max_bytes = self.max_range_bytes();
        let may_be_endless = layout.shards.is_none() && layout.codecs.ignores_trailing_bytes();
        let endless = range.as_ref().filter(|range| may_be_endless && length(range) > max_bytes);
        let endless = endless.map(|range| range.start..range.start + max_bytes);
        let check = |version, object_bytes| {
            check_version(objects, key, Some(version), *pinned)?;
            if endless.is_none() && range.as_ref().is_some_and(|range| range.end > object_bytes) {
                return Err(SourceError::file(objects.address(key), "it is truncated"));
            }
            Ok(())
        };
        let fetch = ChunkFetch {
            objects,
            key,
            place: endless.as_ref().or(range.as_ref()),
            codecs: &layout.codecs,
            selection: &layout.selection(input, if checksum.is_some() { &ALL } else { wanted }),
            last: &layout.last,
            check: &check,
            corrupt: &|problem| SourceError::corrupt(self.address(limited, input), problem),
        };
        let chunk = match &layout.shards {
            Some(shards) => shards.fetch(fetch, input, into.as_deref_mut()).await?,
            None => fetch.run(into.as_deref_mut()).await?,
        };
        if let (Some(checksum), Some(range), Some(into)) = (checksum, fetch.place, into)
            && !zip::has_checksum(&into[..length(range) as usize], *checksum)
        {
            return Err((fetch.corrupt)("its checksum in the zip file does not match".into()));
        }
        Ok(FetchedChunk { version: place.chunk_version(chunk.version), ..chunk })
    }

    fn shard_of(&self, input: &Input) -> Option<Vec<u64>> {
        self.chunks.shard_of(input)
    }

    async fn place_of(
        &self,
        limited: &ObjectReader,
        input: &Input,
        wanted: &Wanted,
    ) -> Result<Option<ChunkPlace<'_>>> {
        let Some(shard) = self.find(input).await? else { return Ok(None) };
        let (store, key) = (&self.stores[shard.store], (shard.key.clone(), shard.range.as_ref()));
        let found =
            self.chunks.place_in_shard(&store.limited_as(limited), key, (input, wanted)).await?;
        let is_pinned = |place: &ChunkPlace| {
            check_version(store, &shard.key, Some(place.listed), shard.pinned).is_ok()
        };
        Ok(found.filter(is_pinned).map(|place| ChunkPlace {
            store: Some(store),
            version: shard.chunk_version(place.listed),
            ..place
        }))
    }

    fn part_axes(&self, rank: usize) -> Option<Vec<usize>> {
        self.chunks.part_axes(rank)
    }

    fn decode(
        &self,
        input: &Input,
        chunk: FetchedBytes,
        into: &mut [u8],
        scratch: &mut [u8],
        decompressors: &mut Decompressors,
    ) -> Result<Decoded, String> {
        self.chunks.decode(input, chunk, into, scratch, decompressors)
    }
}

#[cfg(test)]
mod tests {
    use gridshift_grid::Region;

    use super::*;

    fn place_of(target: PageTarget) -> Place {
        let (folder, chunks) = (crate::fuzz::location(), Region(vec![0..1; 1]));
        let input = Input { index: vec![0], region: chunks.clone() };
        let table = Table { folder, chunks, page_bytes: vec![64], roots: Vec::new(), digest: 0 };
        let page = table::encode(&[target], &[Some((0, Some(0..16)))]);
        TableReader::place_in(&table, (&page, 0), 0, &input).unwrap().unwrap()
    }

    /// The caches would serve the target's values to a user who may not read them.
    #[test]
    fn inline_bytes_cannot_pass_for_a_target() {
        let stored = Version::of(b"what stat says");
        let target = place_of(PageTarget::Own { key: "private", version: Some(stored) });
        let forged = [target.identity.0, stored.0].map(u64::to_le_bytes);
        let inline = place_of(PageTarget::Inline { version: Version::of(forged.as_flattened()) });
        assert_ne!(inline.chunk_version(Version::ABSENT), target.chunk_version(stored));
    }
}
