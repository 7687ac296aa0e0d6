//! Fetching one chunk: whole, or its head and then the ranges that hold the wanted elements.

use std::ops::Range;

use gridshift_grid::index::length;
use gridshift_storage::{ByteSpan, ObjectBody, ObjectReader, OpenObject, Version};
use xxhash_rust::xxh3::Xxh3;

use super::{
    ChunkSelection, LastChunk,
    cost::{merge, request_bytes},
    record::{self, trailer_bytes},
};
use crate::{
    ChunkForm, Error, FetchedChunk, Result,
    codec::{CodecPipeline, Head, PartCodecs, PartTable, max_parts},
};

/// An upper bound on what the lists of one fetch take for each part.
const PART_ENTRY_BYTES: u64 = 128;
const NO_PARTS: &str = "it has more blocks than its metadata allows";

/// The most that one fetch of a chunk of up to `chunk_bytes` allocates.
pub(crate) fn fetch_heap_bytes(codecs: &CodecPipeline, chunk_bytes: u64) -> u64 {
    codecs.parts().map_or(0, |parts| {
        2 * parts.max_head_bytes(chunk_bytes)
            + max_parts(chunk_bytes) * PART_ENTRY_BYTES
            + hash_buffer_bytes(chunk_bytes)
    })
}

fn hash_buffer_bytes(chunk_bytes: u64) -> u64 {
    (chunk_bytes / 256).clamp(1 << 10, 1 << 20)
}

/// One chunk to be fetched.
#[derive(Clone, Copy)]
pub(crate) struct ChunkFetch<'a> {
    pub objects: &'a ObjectReader,
    pub key: &'a str,
    /// The chunk's bytes in the object, unless it is the whole object.
    pub place: Option<&'a Range<u64>>,
    pub codecs: &'a CodecPipeline,
    pub selection: &'a ChunkSelection,
    pub last: &'a LastChunk,
    /// Fails unless the chunk may be read from an object of this version and size. It is called before
    /// any byte is used, and also if the object is absent.
    pub check: &'a (dyn Fn(Version, u64) -> Result<()> + Sync),
    /// Makes the error for a problem with the chunk's bytes.
    pub corrupt: &'a (dyn Fn(String) -> Error + Sync),
}

/// One request: its range of the chunk, and the offset in the caller's buffer that it goes to.
struct Request {
    stored: Range<u64>,
    to: u64,
}

impl<'a> ChunkFetch<'a> {
    /// Fills `into` with what [`decode`](super::decode) needs. Without `into`, only learns the version
    /// that a fetch would return, and whether the chunk is there.
    pub async fn run(self, mut into: Option<&mut [u8]>) -> Result<FetchedChunk> {
        let Some(parts) = self.codecs.parts().filter(|_| !self.selection.is_all) else {
            assert!(!self.selection.is_clipped(), "only a chunk with parts is clipped");
            return self.whole(into).await;
        };
        let (is_clipped, mut has_failed) = (self.selection.is_clipped(), false);
        if is_clipped || into.is_some() && self.do_parts_pay(parts) {
            match Box::pin(self.in_parts(parts, into.as_deref_mut())).await {
                Ok(Some(chunk)) => return Ok(chunk),
                Err(error) if is_clipped || error.is_transient() => return Err(error),
                // A web server may serve whole objects only. Otherwise the whole chunk fails too.
                outcome => has_failed = outcome.is_err(),
            }
        }
        let chunk = self.whole(into).await?;
        self.last.0.lock().refuses_ranges |= has_failed;
        Ok(chunk)
    }

    fn chunk_bytes(&self) -> u64 {
        self.selection.chunk.elements() * self.codecs.element_bytes() as u64
    }

    /// The byte ranges of `selection` before compression.
    fn packed_runs(
        &self,
        parts: &PartCodecs,
        selection: &ChunkSelection,
    ) -> impl Iterator<Item = Range<u64>> + use<> {
        let width = parts.packed_width();
        selection.runs(self.codecs).map(move |run| run.bytes(width))
    }

    fn do_parts_pay(&self, parts: &PartCodecs) -> bool {
        let last = *self.last.0.lock();
        let packed_bytes = self.selection.chunk.elements() * parts.packed_width() as u64;
        let sizes = (packed_bytes, parts.usual_part_bytes());
        let runs = || self.packed_runs(parts, self.selection);
        !(last.has_no_parts || last.refuses_ranges)
            && (!parts.has_head() || last.do_parts_pay(runs(), sizes, request_bytes(self.objects)))
    }

    /// Notes for the next chunk what this one's `head` says, if that can be used.
    fn remember(&self, parts: &PartCodecs, head: Option<&Head>, stored_bytes: u64) {
        let mut last = self.last.0.lock();
        last.has_no_parts = true;
        if let Some(Head::Table(table)) = head {
            let packed_bytes = self.selection.chunk.elements() * parts.packed_width() as u64;
            last.parts = Some((table.part_bytes(), stored_bytes as f64 / packed_bytes as f64));
            (last.head_bytes, last.has_no_parts) = (last.head_bytes.max(table.head_bytes()), false);
        }
    }

    fn checked(&self, body: Option<ObjectBody<'a>>) -> Result<Option<ObjectBody<'a>>> {
        let (version, size) =
            body.as_ref().map_or((Version::ABSENT, 0), |body| (body.version, body.object_bytes));
        (self.check)(version, size).map(|()| body)
    }

    async fn whole(&self, into: Option<&mut [u8]>) -> Result<FetchedChunk> {
        let Self { objects, key, codecs, selection, .. } = *self;
        let all = ByteSpan::WholeUpTo(codecs.max_stored_bytes(self.chunk_bytes()));
        let span = self.place.cloned().map_or(all, ByteSpan::Range);
        let Some(body) = self.checked(objects.get(key, span).await?)? else {
            return Ok(FetchedChunk::stored(Version::ABSENT, None));
        };
        let (stored_bytes, len) = (body.len, body.len as usize);
        let fits = codecs.check_stored_len(stored_bytes, self.chunk_bytes());
        let Some(into) = into else {
            // A file of the wrong length may be vast. It is never read, so no hash of it can match.
            let version = if fits.is_ok() { body.content_version().await? } else { body.version };
            return Ok(FetchedChunk::stored(version, Some(len)));
        };
        fits.map_err(self.corrupt)?;
        let version = body.read_into(&mut into[..len]).await?;
        if let Some(parts) = codecs.parts().filter(|_| !selection.is_all) {
            let head = parts.read_head(&into[..len], stored_bytes, selection.chunk.elements());
            self.remember(parts, head.ok().filter(|_| !version.is_recent()).as_ref(), stored_bytes);
        }
        Ok(FetchedChunk::stored(version, Some(record::finish_whole(codecs, into, len))))
    }

    /// `None` if the chunk must be fetched whole, which a clipped one never is.
    async fn in_parts(
        &self,
        parts: &PartCodecs,
        into: Option<&mut [u8]>,
    ) -> Result<Option<FetchedChunk>> {
        let (is_clipped, elements) = (self.selection.is_clipped(), self.selection.chunk.elements());
        let (reads, into) = (into.is_some(), into.unwrap_or_default());
        // Without a head the ranges are known already, so the first of them tells the version.
        let mut requests = (reads && !parts.has_head())
            .then(|| self.requests(parts, &PartTable::HEADLESS, into.len()))
            .flatten();
        let first = match requests.as_deref() {
            Some([first, ..]) => first.stored.clone(),
            None if !is_clipped && !parts.has_head() => return Ok(None),
            _ => 0..parts.usual_head_bytes(elements).max(self.last.0.lock().head_bytes) as u64,
        };
        let Range { start, end } = self.place.cloned().unwrap_or(0..u64::MAX);
        let [from, to] = [first.start, first.end].map(|at| start.saturating_add(at).min(end));
        let body = self.checked(self.objects.get(self.key, ByteSpan::Range(from..to)).await?)?;
        let Some(body) = body else {
            return Ok(Some(FetchedChunk::stored(Version::ABSENT, None)));
        };
        let (mut version, stored_bytes) =
            (body.version, length(&(start..end.min(body.object_bytes))));
        if version.is_recent() && !is_clipped {
            return Ok(None);
        }
        if !reads && !version.is_recent() {
            return Ok(Some(FetchedChunk::stored(version, Some(0))));
        }
        self.codecs.check_stored_len(stored_bytes, self.chunk_bytes()).map_err(self.corrupt)?;
        let object = body.keep_open()?;
        let (head, body) = if parts.has_head() {
            (self.head(parts, (body, &object), start..start + stored_bytes).await?, None)
        } else {
            (Vec::new(), Some(body))
        };
        let found = parts.read_head(&head, stored_bytes, elements).map_err(self.corrupt)?;
        self.remember(parts, Some(&found), stored_bytes);
        let table = match found {
            Head::Table(table) => table,
            _ if is_clipped => return Err((self.corrupt)(NO_PARTS.into())),
            _ => return Ok(None),
        };
        if reads && parts.has_head() {
            requests = self.requests(parts, &table, into.len());
        }
        if requests.is_none() && !is_clipped {
            return Ok(None);
        }

        // If they do not fit, nothing is fetched, and the decoder finds that it lacks parts.
        let requests = requests.unwrap_or_default();
        let mut buffers = buffers_of(&requests, start, into);
        if let Some(body) = body.filter(|_| !buffers.is_empty()) {
            body.read_into(buffers.remove(0).1).await?;
        }
        object.read(buffers).await?;
        let head = &head[..table.head_bytes()];
        if version.is_recent() {
            let hash =
                self.content_hash((parts, &table), (&object, start), head, (&requests, into));
            version = version.with_content(hash.await?);
        }
        let len = if !reads || self.codecs.is_in_place() {
            requests.last().map_or(0, |last| last.to + length(&last.stored)) as usize
        } else {
            into[..head.len()].copy_from_slice(head);
            let head = Some(0..head.len() as u64).filter(|head| !head.is_empty());
            let ranges = head.into_iter().chain(requests.into_iter().map(|request| request.stored));
            record::finish(into, &ranges.collect::<Vec<_>>(), stored_bytes)
        };
        let form =
            if self.selection.wants_all_held() { ChunkForm::Stored } else { ChunkForm::Part };
        Ok(Some(FetchedChunk { version, len: Some(len), form }))
    }

    /// At least the head of the chunk at `place`, of which `body` is the start.
    async fn head(
        &self,
        parts: &PartCodecs,
        (body, object): (ObjectBody<'_>, &OpenObject<'_>),
        place: Range<u64>,
    ) -> Result<Vec<u8>> {
        let (mut head, elements) = (body.read().await?, self.selection.chunk.elements());
        while let Ok(Head::Longer(len)) = parts.read_head(&head, length(&place), elements) {
            let known = head.len();
            head.reserve_exact(len - known);
            head.resize(len, 0);
            object.read(vec![(place.start + known as u64, &mut head[known..])]).await?;
        }
        Ok(head)
    }

    /// The requests for the wanted elements. `None` if their bytes do not fit a buffer of `room` bytes.
    fn requests(&self, parts: &PartCodecs, table: &PartTable, room: usize) -> Option<Vec<Request>> {
        let (max, request_bytes) =
            (max_parts(self.chunk_bytes()) as usize, request_bytes(self.objects));
        if self.codecs.is_in_place() {
            // A gap is fetched too, so it must have a place in the buffer.
            let width = self.codecs.element_bytes();
            let runs = self.selection.runs(self.codecs);
            let shifted =
                runs.map(|run| (run.bytes(width), (run.from.start - run.to) * width as u64));
            let merged = merge(shifted, request_bytes).take(max + 1);
            let each = merged.map(|(stored, shift)| Request { to: stored.start - shift, stored });
            return Some(each.collect::<Vec<_>>()).filter(|requests| requests.len() <= max);
        }
        [request_bytes, 0].into_iter().find_map(|max_gap| {
            let ranges = table.stored_ranges(self.packed_runs(parts, self.selection));
            let mut end = table.head_bytes() as u64;
            let each = merge(ranges.map(|range| (range, ())), max_gap).map(|(stored, ())| {
                end += length(&stored);
                Request { to: end - length(&stored), stored }
            });
            let requests: Vec<_> = each.take(max + 1).collect();
            let fits = end + trailer_bytes(1 + requests.len() as u64) <= room as u64;
            (fits && requests.len() <= max).then_some(requests)
        })
    }

    /// The hash of a recent chunk that is clipped: of its `head`, and of the parts behind all held
    /// elements, wanted or not. Those that `requests` have put in `buffer` are not read again, since the
    /// hash must be of the very bytes that are used.
    async fn content_hash(
        &self,
        (parts, table): (&PartCodecs, &PartTable<'_>),
        (object, start): (&OpenObject<'_>, u64),
        head: &[u8],
        (mut requests, buffer): (&[Request], &[u8]),
    ) -> Result<u64> {
        let mut hash = Box::new(Xxh3::new());
        hash.update(head);
        let mut spare = vec![0; hash_buffer_bytes(self.chunk_bytes()) as usize];
        let ranges = table.stored_ranges(self.packed_runs(parts, &self.selection.all_held()));
        for (mut range, ()) in merge(ranges.map(|range| (range, ())), 0) {
            while !range.is_empty() {
                requests =
                    &requests[requests.partition_point(|own| own.stored.end <= range.start)..];
                let bytes = match requests.first() {
                    Some(Request { stored, to }) if stored.start <= range.start => {
                        let len = stored.end.min(range.end) - range.start;
                        &buffer[(to + range.start - stored.start) as usize..][..len as usize]
                    }
                    next => {
                        let end = next.map_or(range.end, |next| next.stored.start.min(range.end));
                        let len = spare.len().min((end - range.start) as usize);
                        object.read(vec![(start + range.start, &mut spare[..len])]).await?;
                        &spare[..len]
                    }
                };
                hash.update(bytes);
                range.start += bytes.len() as u64;
            }
        }
        Ok(hash.digest())
    }
}

/// For each of `requests`, its offset in an object in which the chunk begins at `start`, and its part of
/// `buffer`.
fn buffers_of<'a>(
    requests: &[Request],
    start: u64,
    mut buffer: &'a mut [u8],
) -> Vec<(u64, &'a mut [u8])> {
    let mut taken = 0;
    let take = |Request { stored, to }: &Request| {
        let (skipped, len) = ((to - taken) as usize, length(stored) as usize);
        taken = to + length(stored);
        let own = buffer.split_off_mut(..skipped + len).expect("the requests fit the buffer");
        (start + stored.start, &mut own[skipped..])
    };
    requests.iter().map(take).collect()
}
