//! Fetching a round through the local cache (journals 069, 1462).
//!
//! ```text
//!   get from the homes ► compare the hits with the leader's versions ► fetch the rest ► decode ► put
//! ```
//!
//! A whole chunk is cached in pieces, and serves any region. Where only a part of a chunk is fetched, that
//! is cached as it is, and serves the same region again (journal 4112).
//!
//! The leader lists every input's version when the attempt starts, and commits only what was read in
//! those versions. A hit is used only if it has that version. So it is exactly what an uncached read
//! would have had to return, if the store still allows that read. A listing does not show that, so
//! each object behind a hit costs a request for one byte, unless its archive has uniform access
//! (journal 782). A cold read of an object store does not ask the leader, and so does not wait for the listing.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, OnceLock},
};

use futures::{TryStreamExt, executor::block_on, future::join, stream};
use gridshift_formats::{ChunkForm, FetchMemory, FetchedChunk, Pieces, Result, Source, Wanted};
use gridshift_grid::Input;
use gridshift_local_cache::{CacheLookup, CachePlacement, ChunkCopy, ChunkKey, ChunkQuery};
use gridshift_runtime::{Budgets, Buffer, Peer, Reservation, Rpc, size_class};
use gridshift_storage::{AccessCheck, FetchLimits, StoreId, Version};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Attempt, CacheHits, ReaderSizing, attempt::InputKeys, context::AttemptContext,
    wire::LookUpVersions,
};

/// The stored bytes of one round of a batch.
pub(super) struct FetchedRound {
    pub buffer: Buffer,
    pub chunks: Vec<FetchedChunk>,
    /// The chunks to [put](CachedFetch::put) into the local cache.
    pub copies: Vec<DueCopy>,
}

/// A chunk that was read from the store, and that its home wants.
pub(super) struct DueCopy {
    /// Where its bytes lie in the round's buffer.
    span: Range<usize>,
    key: ChunkKey,
    version: Version,
    /// `None` if it is cached as it was fetched.
    pub pieces: Option<Pieces>,
    replaces: bool,
}

/// How one member reads through the local cache.
pub(crate) struct CachedFetch {
    placement: Arc<CachePlacement>,
    source: Arc<dyn Source>,
    array: InputKeys,
    /// Where the misses are read from.
    store: Option<StoreId>,
    /// Each round holds a clone of this while it reads misses, so the count of clones says whether
    /// any round needs the store.
    reading_misses: Arc<()>,
    /// The attempt's present leader, and its epoch.
    leader: watch::Receiver<(Peer, u32)>,
    /// Whether the source is files, whose fetch blocks.
    is_blocking: bool,
    /// The inputs that are read from the store, whatever is cached.
    distrusted: Mutex<BTreeSet<u32>>,
    /// The one check of permissions that all rounds are part of.
    access: OnceLock<AccessCheck>,
}

impl CachedFetch {
    /// `None` if the attempt uses no cache, or its source has no stored bytes.
    ///
    /// Files are usually read by the thread that decodes them, and the attempt was sized for that. To
    /// fetch them first, this borrows memory, returns it, and changes this node's copy of `attempt`.
    /// Without that memory the node reads the files, so a cache never keeps a job from fitting.
    pub fn set_up(
        attempt: &mut Arc<Attempt>,
        source: &Arc<dyn Source>,
        store: Option<StoreId>,
        budgets: &Budgets,
        leader: watch::Receiver<(Peer, u32)>,
    ) -> Option<(Self, Option<Reservation>)> {
        let (placement, sizing) = (attempt.local_cache.clone()?, &attempt.sizing);
        let array = attempt.task.array_key();
        let is_blocking = sizing.reader.read_memory.fetch.is_none();
        let mut fetching = None;
        if is_blocking {
            let fetch = source.fetch_memory(1, sizing.reader.stride_bytes)?;
            let reader = with_fetch(sizing.reader, fetch, sizing.batching.max_round_inputs());
            // Where memory must stand in for scratch, shards need it more than the cache does.
            let free_bytes = sizing.memory_left_for_shards(budgets.capacity);
            fetching = Some(budgets.memory.try_reserve(reader.fetching_bytes, free_bytes)?);
            Arc::make_mut(attempt).sizing.reader = reader;
        }
        let (source, distrusted, reading_misses) =
            (source.clone(), Mutex::default(), Arc::default());
        Some((
            Self {
                placement,
                source,
                array,
                store,
                reading_misses,
                leader,
                is_blocking,
                distrusted,
                access: OnceLock::new(),
            },
            fetching,
        ))
    }

    /// Puts the stored bytes of `inputs`, which have these `numbers`, at `buffer[i * stride..]`.
    pub(super) async fn fetch(
        &self,
        context: &AttemptContext,
        numbers: &[u32],
        (inputs, mut wanted): (Vec<Input>, Vec<Wanted>),
        mut buffer: Buffer,
        stride: usize,
    ) -> Result<FetchedRound> {
        let pieces =
            inputs.iter().zip(&wanted).map(|(input, wanted)| self.source.pieces(input, wanted));
        let mut pieces: Vec<_> = pieces.collect();
        let query = |(input, pieces): (&Input, &Option<Pieces>)| {
            let key = self.array.chunk(input);
            let Some(pieces) = pieces else { return Some(ChunkQuery::whole(key)) };
            let key = pieces.decoding.as_ref().map_or(key, |decoding| key.decoded_as(decoding));
            Some(ChunkQuery::new(key, pieces.count(), &pieces.wanted()))
        };
        let mut queries: Vec<_> = inputs.iter().zip(&pieces).map(query).collect();
        let (mut lookups, mut hits) =
            self.look_up(context, numbers, &queries, &mut buffer, stride).await;
        let part_queries = part_queries(&queries, &pieces, &hits);
        let mut part_lookups = Vec::new();
        if part_queries.iter().any(Option::is_some) {
            let found = self.look_up(context, numbers, &part_queries, &mut buffer, stride).await;
            for (hit, part) in hits.iter_mut().zip(found.1) {
                *hit = hit.or(part.map(|part| FetchedChunk { form: ChunkForm::Part, ..part }));
            }
            part_lookups = found.0;
        }
        // A round of hits must not give the store away while another round waits for its misses.
        let reading_misses = hits.iter().any(Option::is_none).then(|| self.reading_misses.clone());
        context.gate.set_store(self.store.filter(|_| Arc::strong_count(&self.reading_misses) > 1));
        if reading_misses.is_some() && context.gate.is_behind_another_job() {
            // The job ahead may be reading these very chunks, so look again when it has done so.
            context.gate.wait_for_store().await;
            let missed = queries
                .iter()
                .zip(&hits)
                .map(|(query, hit)| query.clone().filter(|_| hit.is_none()));
            let missed: Vec<_> = missed.collect();
            let again = self.look_up(context, numbers, &missed, &mut buffer, stride).await;
            for at in (0..missed.len()).filter(|&at| missed[at].is_some()) {
                (lookups[at], hits[at]) = (again.0[at], again.1[at]);
            }
        }
        for ((hit, query), pieces) in hits.iter_mut().zip(&queries).zip(&pieces) {
            if let (Some(hit), Some(query), Some(_)) = (hit, query, pieces)
                && hit.form == ChunkForm::Stored
            {
                hit.form = ChunkForm::Pieces { first: query.first_piece() };
            }
        }
        // A small chunk is fetched whole for the cache, but a long job's copies are seldom used (journal 4222).
        for ((wanted, lookup), pieces) in wanted.iter_mut().zip(&lookups).zip(&pieces) {
            let is_due = matches!(lookup, CacheLookup::Wanted | CacheLookup::Damaged);
            let is_small = pieces.as_ref().is_none_or(|pieces| pieces.part.is_none());
            if is_due && is_small && !self.placement.is_long_job() {
                *wanted = Wanted::ALL;
            }
        }
        let selected = (&inputs[..], &wanted[..]);
        // Each takes a round trip through the store's queue, so they go together.
        let fetching = async {
            let round = self.add_misses(context, selected, hits.clone(), buffer, stride).await;
            drop(reading_misses);
            round
        };
        let (round, are_allowed) = join(fetching, self.may_use(context, &inputs, &hits)).await;
        let mut round = round?;
        if !are_allowed {
            // The reads will say what is wrong, if it lasts.
            hits.fill(None);
            round = self.add_misses(context, selected, hits.clone(), round.buffer, stride).await?;
        }
        let chunks = hits.iter().flatten().count() as u64;
        let bytes = stored_bytes(hits.iter().flatten());
        context.report_state.pending().cache_hits +=
            CacheHits { chunks, bytes, missed_bytes: stored_bytes(&round.chunks) - bytes };

        for (at, query) in part_queries.into_iter().enumerate() {
            if round.chunks[at].form == ChunkForm::Part {
                lookups[at] = part_lookups.get(at).copied().unwrap_or(lookups[at]);
                (queries[at], pieces[at]) = (query, None);
            }
        }
        if self.is_blocking {
            self.skip_changed_files(context, numbers, &round.chunks, &mut queries, &lookups).await;
        }
        for (at, (query, pieces)) in queries.into_iter().zip(pieces).enumerate() {
            let (chunk, replaces) = (&mut round.chunks[at], lookups[at] == CacheLookup::Damaged);
            let is_due = replaces || lookups[at] == CacheLookup::Wanted;
            let (Some(query), Some(len), true) = (query, chunk.len, is_due) else { continue };
            let span = at * stride..at * stride + if pieces.is_some() { stride } else { len };
            if pieces.is_some() {
                // Dividing decodes all of a chunk, and must not fail a job that needs only a sound part.
                if self.distrusted.lock().contains(&numbers[at]) {
                    continue;
                }
                chunk.form = ChunkForm::StoredToDivide;
            }
            round.copies.push(DueCopy {
                span,
                key: query.key(),
                version: chunk.version,
                pieces,
                replaces,
            });
        }
        Ok(round)
    }

    /// Whether the store still allows reading those `inputs` that are among the `hits`.
    async fn may_use(
        &self,
        context: &AttemptContext,
        inputs: &[Input],
        hits: &[Option<FetchedChunk>],
    ) -> bool {
        let cached = inputs.iter().zip(hits).filter(|(_, hit)| hit.is_some());
        let cached: Vec<_> = cached.map(|(input, _)| input.clone()).collect();
        let new_check =
            || AccessCheck::new(context.fetch_limits(), &context.attempt.uniform_archives);
        cached.is_empty()
            || context.attempt.is_access_confirmed
            || context.attempt.leader_checks_access()
            || self.source.check_readable(&cached, self.access.get_or_init(new_check)).await.is_ok()
    }

    /// Completes a round with the `inputs` that are not among the `hits`.
    async fn add_misses(
        &self,
        context: &AttemptContext,
        (inputs, wanted): (&[Input], &[Wanted]),
        hits: Vec<Option<FetchedChunk>>,
        buffer: Buffer,
        stride: usize,
    ) -> Result<FetchedRound> {
        if hits.iter().all(Option::is_some) {
            return Ok(complete(buffer, hits));
        }
        if !self.is_blocking {
            return fetch_misses(context, &*self.source, (inputs, wanted), hits, buffer, stride)
                .await;
        }
        context.gate.wait_for_store().await;
        let (source, inputs, wanted) = (self.source.clone(), inputs.to_vec(), wanted.to_vec());
        context
            .scope
            .blocking(move || read_misses(&*source, (&inputs, &wanted), hits, buffer, stride))
            .await
    }

    /// Offers `copies`, whose bytes are in `buffer`, to their homes. Blocks.
    pub(super) fn put(&self, context: &AttemptContext, copies: Vec<DueCopy>, buffer: &[u8]) {
        let copy = |DueCopy { span, key, version, pieces, replaces }| {
            let bytes = &buffer[span];
            let pieces = pieces.map_or_else(|| Some(vec![bytes]), |pieces| pieces.split(bytes))?;
            Some(ChunkCopy { key, version, pieces, replaces })
        };
        context
            .worker
            .local_cache
            .put(&self.placement, copies.into_iter().filter_map(copy).collect());
    }

    /// Treats all further hits for the inputs `numbers` as damaged, because reading them has failed:
    /// their bytes may have been damaged on their way from the store. Returns whether that is new.
    pub fn distrust(&self, numbers: &[u32]) -> bool {
        let mut distrusted = self.distrusted.lock();
        let before = distrusted.len();
        distrusted.extend(numbers);
        distrusted.len() > before
    }

    /// Gets what the cache has of `queries`. Returns each lookup, and its chunk if it is a hit in the
    /// version that the leader has listed. Any other hit is marked as damaged, so that it is replaced.
    async fn look_up(
        &self,
        context: &AttemptContext,
        numbers: &[u32],
        queries: &[Option<ChunkQuery>],
        buffer: &mut [u8],
        stride: usize,
    ) -> (Vec<CacheLookup>, Vec<Option<FetchedChunk>>) {
        let cache = &context.worker.local_cache;
        let mut lookups = cache.get(&self.placement, queries, buffer, stride).await;
        for (lookup, number) in lookups.iter_mut().zip(numbers) {
            if matches!(lookup, CacheLookup::Hit { .. }) && self.distrusted.lock().contains(number)
            {
                *lookup = CacheLookup::Damaged;
            }
        }
        let mut hits = vec![None; lookups.len()];
        if !lookups.iter().any(|lookup| matches!(lookup, CacheLookup::Hit { .. })) {
            return (lookups, hits);
        }
        let listed = self.listed_versions(context, numbers).await;
        for ((lookup, hit), listed) in lookups.iter_mut().zip(&mut hits).zip(listed) {
            match *lookup {
                CacheLookup::Hit { version, len }
                    if version == listed && listed != Version::ABSENT =>
                {
                    *hit = Some(FetchedChunk::stored(version, Some(len)));
                }
                CacheLookup::Hit { .. } => *lookup = CacheLookup::Damaged,
                _ => {}
            }
        }
        (lookups, hits)
    }

    /// Takes out the `queries` of the `chunks` that were read in another version than the leader has
    /// listed, or from a recent file. A listing could not tell whether a copy of those is current.
    async fn skip_changed_files<K>(
        &self,
        context: &AttemptContext,
        numbers: &[u32],
        chunks: &[FetchedChunk],
        queries: &mut [Option<K>],
        lookups: &[CacheLookup],
    ) {
        if lookups.iter().any(|lookup| matches!(lookup, CacheLookup::Wanted | CacheLookup::Damaged))
        {
            let listed = self.listed_versions(context, numbers).await;
            for (at, (query, chunk)) in queries.iter_mut().zip(chunks).enumerate() {
                query.take_if(|_| {
                    chunk.version.is_recent() || listed.get(at) != Some(&chunk.version)
                });
            }
        }
    }

    /// The versions that the leader has listed for the inputs `numbers`. Empty if it does not answer.
    async fn listed_versions(&self, context: &AttemptContext, numbers: &[u32]) -> Vec<Version> {
        let request = LookUpVersions { attempt: context.attempt.id, inputs: numbers.to_vec() };
        let (leader, _) = self.leader.borrow().clone();
        let listed =
            request.call(context.scope.host(), &leader.address, context.worker.timeouts.peer());
        listed.await.ok().flatten().unwrap_or_default()
    }
}

/// For each of the chunks `queries` that is not among the `hits`, the query for the part that a fetch
/// may bring instead. A plain part lies scattered in its buffer, and is not cached.
fn part_queries(
    queries: &[Option<ChunkQuery>],
    pieces: &[Option<Pieces>],
    hits: &[Option<FetchedChunk>],
) -> Vec<Option<ChunkQuery>> {
    let query = |at: usize| {
        let pieces =
            pieces[at].as_ref().filter(|pieces| hits[at].is_none() && !pieces.is_plain())?;
        Some(ChunkQuery::whole(queries[at].as_ref()?.key().of_part(pieces.part.as_ref()?)))
    };
    (0..queries.len()).map(query).collect()
}

/// The sizing of a `reader` of files that fetches rounds of so many `inputs`, one chunk at a time.
fn with_fetch(mut reader: ReaderSizing, fetch: FetchMemory, inputs: u32) -> ReaderSizing {
    let stride_bytes = fetch.stored_stride_bytes.unwrap_or(reader.stride_bytes);
    reader.fetching_bytes = size_class(u64::from(inputs) * stride_bytes) + fetch.heap_bytes;
    reader.read_memory.fetch = Some(fetch);
    if fetch.stored_stride_bytes.is_none() {
        reader.reading_bytes -= size_class(std::mem::take(&mut reader.decoded_bytes));
    }
    reader
}

/// Fetches from an object store the `inputs` that are not among the `hits`.
async fn fetch_misses(
    context: &AttemptContext,
    source: &dyn Source,
    (inputs, wanted): (&[Input], &[Wanted]),
    mut hits: Vec<Option<FetchedChunk>>,
    mut buffer: Buffer,
    stride: usize,
) -> Result<FetchedRound> {
    let reader = &context.sizing().reader;
    let limits = context.fetch_limits();
    if hits.iter().all(Option::is_none) {
        let chunks = source.fetch(inputs, wanted, &mut buffer, stride, limits).await?;
        return Ok(FetchedRound { buffer, chunks, copies: Vec::new() });
    }
    // As many chunks at once as one fetch of them all would take, since that is what was reserved.
    let requests =
        |fetch: Option<FetchMemory>| fetch.map_or(1, |fetch| fetch.requests.max(1)) as usize;
    let at_once =
        requests(reader.read_memory.fetch) / requests(source.fetch_memory(1, reader.stride_bytes));
    let mut misses = Vec::new();
    let each = inputs.chunks(1).zip(wanted.chunks(1));
    for (((input, wanted), into), hit) in each.zip(buffer.chunks_mut(stride)).zip(&mut hits) {
        if hit.is_none() {
            let limits = limits.clone();
            misses.push(Ok(async move {
                source
                    .fetch(input, wanted, into, stride, limits)
                    .await
                    .map(|mut chunks| *hit = chunks.pop())
            }));
        }
    }
    stream::iter(misses).try_buffer_unordered(at_once.max(1)).try_collect::<()>().await?;
    Ok(complete(buffer, hits))
}

/// Reads from files the `inputs` that are not among the `hits`. Blocks.
fn read_misses(
    source: &dyn Source,
    (inputs, wanted): (&[Input], &[Wanted]),
    mut hits: Vec<Option<FetchedChunk>>,
    mut buffer: Buffer,
    stride: usize,
) -> Result<FetchedRound> {
    let each = inputs.chunks(1).zip(wanted.chunks(1));
    for (((input, wanted), into), hit) in each.zip(buffer.chunks_mut(stride)).zip(&mut hits) {
        if hit.is_none() {
            *hit =
                block_on(source.fetch(input, wanted, into, stride, FetchLimits::default()))?.pop();
        }
    }
    Ok(complete(buffer, hits))
}

fn stored_bytes<'a>(chunks: impl IntoIterator<Item = &'a FetchedChunk>) -> u64 {
    chunks.into_iter().filter_map(|chunk| chunk.len).sum::<usize>() as u64
}

fn complete(buffer: Buffer, chunks: Vec<Option<FetchedChunk>>) -> FetchedRound {
    let chunks = chunks.into_iter().map(|chunk| chunk.expect("a fetch returns each of its inputs"));
    FetchedRound { buffer, chunks: chunks.collect(), copies: Vec::new() }
}
