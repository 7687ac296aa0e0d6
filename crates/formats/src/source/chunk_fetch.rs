//! Fetching the chunks of one call of [`Source::fetch`], within its memory.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::{Input, index::length};
use gridshift_storage::{Backoff, ObjectReader, Version, panics, requests_for, with_retries};
use tokio::sync::Semaphore;

use super::{ChunkReader, ChunkSource};
use crate::{FetchedChunk, Result, Source, SourceError, Wanted, chunk_parts::Neighbours};

/// One fetch of input chunks has as many requests in flight as fit in this much heap, and at least
/// one.
const MAX_FETCH_HEAP_BYTES: u64 = 32 << 20;
/// The most that the HTTP client holds of one response: two of its largest buffers, and TLS records.
const MAX_RESPONSE_BYTES: u64 = 1 << 20;
/// An upper bound on the keys, paths and futures of one read.
pub(super) const READ_STATE_BYTES: u64 = 16 << 10;
/// An upper bound on one connection's TLS state and smallest buffers.
const CONNECTION_BYTES: u64 = 48 << 10;
/// An upper bound on what a fetch keeps for each input: its place, and what is wanted of it.
pub(super) const INPUT_ENTRY_BYTES: u64 = 1 << 10;

/// The heap that a request for so many `bytes` takes.
fn request_heap_bytes(bytes: u64) -> u64 {
    CONNECTION_BYTES + (2 * bytes).min(MAX_RESPONSE_BYTES)
}

/// One input, with its part of the buffer and the place for what is found of it.
struct Slot<'a> {
    selected: (&'a Input, &'a Wanted),
    into: &'a mut [u8],
    fetched: &'a mut FetchedChunk,
}

impl<R: ChunkReader> ChunkSource<R> {
    /// How many of `inputs` chunks are fetched at once, in how many ranges each, and the heap that
    /// this takes.
    pub(super) fn fetch_concurrency(&self, inputs: usize) -> (u64, u64, u64) {
        let stored_bytes = self.resolver.max_range_bytes();
        let request_bytes = request_heap_bytes(stored_bytes);
        let chunk_bytes = READ_STATE_BYTES + self.resolver.fetch_heap_bytes();
        let affordable = (MAX_FETCH_HEAP_BYTES / (request_bytes + chunk_bytes)).max(1);
        let ranges = requests_for(stored_bytes).min(affordable);
        let chunks = (affordable / ranges).min(inputs as u64).max(1);
        (chunks, ranges, chunks * (chunk_bytes + ranges * request_bytes))
    }

    /// Puts the stored bytes of `input` at the start of `into`, and retries transient errors.
    pub(super) async fn fetch_chunk(
        &self,
        objects: &ObjectReader,
        (input, wanted): (&Input, &Wanted),
        into: &mut [u8],
    ) -> Result<FetchedChunk> {
        let fetching = async {
            let mut backoff = Backoff::for_transfers();
            loop {
                match self.resolver.fetch(objects, input, wanted, Some(into)).await {
                    Ok(FetchedChunk { len: None, .. }) if self.fill.is_none() => {
                        return Err(SourceError::Absent(self.address(input)).into());
                    }
                    Err(error) => backoff.wait_after(error).await?,
                    fetched => return fetched,
                }
            }
        };
        panics::as_error(fetching, || self.activity(input)).await
    }

    /// Fetches each of `inputs` into its part of `into`.
    pub(super) async fn fetch_all(
        &self,
        objects: &ObjectReader,
        (inputs, wanted): (&[Input], &[Wanted]),
        (into, stride): (&mut [u8], usize),
    ) -> Result<Vec<FetchedChunk>> {
        assert_eq!(inputs.len(), wanted.len());
        assert!(inputs.len() <= into.len().div_ceil(stride), "there is room for every input");
        let mut fetched = vec![FetchedChunk::stored(Version::ABSENT, None); inputs.len()];
        let each = inputs.iter().zip(wanted).zip(into.chunks_mut(stride)).zip(&mut fetched);
        let mut slots = Vec::with_capacity(inputs.len());
        for ((selected, into), fetched) in each {
            slots.push(Slot { selected, into, fetched });
        }
        let (at_once, _, heap_bytes) = self.fetch_concurrency(inputs.len());
        let shards = inputs.iter().map_while(|input| self.resolver.shard_of(input));
        if objects.are_remote()
            && (1..inputs.len()).contains(&shards.collect::<BTreeSet<_>>().len())
        {
            let together = self.fetch_neighbours(objects, slots, (at_once as usize, heap_bytes));
            slots = panics::as_error(Box::pin(together), || self.activity(&inputs[0])).await?;
        }
        let fetch = |Slot { selected, into, fetched }| async move {
            self.fetch_chunk(objects, selected, into).await.map(|chunk| *fetched = chunk)
        };
        stream::iter(slots).map(Ok).try_for_each_concurrent(at_once as usize, fetch).await?;
        Ok(fetched)
    }

    /// Fetches those of `slots` whose chunks lie side by side, and returns the others.
    async fn fetch_neighbours<'a>(
        &'a self,
        objects: &ObjectReader,
        slots: Vec<Slot<'a>>,
        (at_once, heap_bytes): (usize, u64),
    ) -> Result<Vec<Slot<'a>>> {
        // The inputs of one shard wait for one read of its index, so the first of each goes ahead.
        let mut shards = BTreeSet::new();
        let (mut ordered, others): (Vec<_>, Vec<_>) = slots
            .into_iter()
            .partition(|slot| shards.insert(self.resolver.shard_of(slot.selected.0)));
        ordered.extend(others);
        let look_up = |slot: Slot<'a>| async move {
            let (input, wanted) = slot.selected;
            let place = with_retries(|| self.resolver.place_of(objects, input, wanted)).await?;
            Result::<_>::Ok((place, slot))
        };
        let mut lookups = stream::iter(ordered).map(look_up).buffer_unordered(at_once).boxed();
        let (mut placed, mut singles) = (Vec::new(), Vec::new());
        while let Some((place, slot)) = lookups.try_next().await? {
            match place {
                Some(place) => placed.push((place, slot)),
                None => singles.push(slot),
            }
        }
        // A request takes its response twice in the HTTP client, and once here.
        let max_bytes = heap_bytes.saturating_sub(READ_STATE_BYTES + CONNECTION_BYTES) / 3;
        let (groups, alone): (Vec<_>, _) = Neighbours::group(placed, max_bytes)
            .into_iter()
            .partition(|group| group.chunks.len() > 1);
        singles.extend(alone.into_iter().flat_map(|group| group.chunks).map(|(_, slot)| slot));
        let heap = &Semaphore::new(heap_bytes as usize);
        let fetch = |group: Neighbours<'a, Slot<'a>>| async move {
            let bytes = length(&group.bytes);
            let _room = heap
                .acquire_many((READ_STATE_BYTES + request_heap_bytes(bytes) + bytes) as u32)
                .await;
            let Some(bytes) = group.fetch(objects).await? else {
                return Result::<_>::Ok(group.chunks);
            };
            for (place, slot) in group.chunks {
                *slot.fetched = place.copy((group.bytes.start, &bytes), slot.into);
            }
            Ok(Vec::new())
        };
        let mut failed = stream::iter(groups).map(fetch).buffer_unordered(at_once).boxed();
        while let Some(chunks) = failed.try_next().await? {
            singles.extend(chunks.into_iter().map(|(_, slot)| slot));
        }
        Ok(singles)
    }
}
