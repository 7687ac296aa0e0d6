//! Getting chunks from their homes, and putting them there.

mod calls;
mod links;

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use gridshift_events::Event;
use gridshift_runtime::{Budgets, Buffer, NodeId, Peer, Scope, Stream, size_class};
use gridshift_storage::Version;
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::{
    calls::{CallKind, ChunkSlot, GetCall, PeekCall, PutCall, transfer_time},
    links::HomeLinks,
};
use crate::{
    CachePlacement, ChunkKey, ChunkQuery, LocalCacheGrant,
    holder::Holder,
    record::{RecordHeader, begin_checksum},
    wire::{ChunkAccess, MAX_REQUEST_CHUNKS, RecordLabel},
};

/// The memory pool divided by this may be borrowed for chunks on the way to a cache.
const WRITE_BEHIND_MEMORY_DIVISOR: u64 = 8;

/// What a get has found of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheLookup {
    /// The pieces that were asked for have arrived intact.
    Hit {
        /// The version of the cached bytes, which the source may no longer have.
        version: Version,
        /// The length of those pieces together.
        len: usize,
    },
    /// The chunk's home had a record that was lost or failed its checksum.
    Damaged,
    /// The chunk's home lacks it, and would like a copy.
    Wanted,
    /// The chunk's home lacks it and would not admit it, or has not answered.
    Unwanted,
}

/// A chunk that was just read from the store, for its home.
pub struct ChunkCopy<'a> {
    /// The chunk's key.
    pub key: ChunkKey,
    /// The version that `pieces` are of.
    pub version: Version,
    /// All pieces of the chunk, in order.
    pub pieces: Vec<&'a [u8]>,
    /// Whether the home has a stale or damaged record of it.
    pub replaces: bool,
}

impl ChunkCopy<'_> {
    fn record_bytes(&self) -> usize {
        RecordHeader::bytes(self.pieces.len())
            + self.pieces.iter().map(|piece| piece.len()).sum::<usize>()
    }

    /// Writes the chunk's record at the start of `into`.
    fn write_record(&self, into: &mut [u8]) -> RecordLabel {
        let (start, body) = into.split_at_mut(RecordHeader::bytes(self.pieces.len()));
        let (mut header, mut end) = (RecordHeader::new(self.version), 0);
        for (number, piece) in (0..).zip(&self.pieces) {
            let mut checksum = begin_checksum(self.key, self.version, number);
            checksum.update(piece);
            body[end..][..piece.len()].copy_from_slice(piece);
            end += piece.len();
            header.push(end as u64, checksum.finalize());
        }
        start.copy_from_slice(&header.0);
        RecordLabel { key: self.key, len: (start.len() + end) as u64, replaces: self.replaces }
    }
}

/// The size of a node's own cache, and what its readers have found in all caches since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalCacheStatus {
    /// The id of the node's cache.
    pub cache_id: u64,
    /// The size of the node's cache. 0 if it has none.
    pub budget_bytes: u64,
    /// The space that the cache's files take.
    pub used_bytes: u64,
    /// The chunks that arrived intact. Those that were stale count too.
    pub hits: u64,
    /// The hits that came from the node's own disk.
    pub own_hits: u64,
    /// The bytes that the hits have brought.
    pub hit_bytes: u64,
    /// The chunks that were asked for, and did not arrive intact.
    pub misses: u64,
    /// The misses whose records were lost or failed their checksums.
    pub damaged: u64,
    /// The records that were found to be stale or damaged, and so were written again.
    pub replaced: u64,
    /// The chunks that a home wanted and did not get, for lack of memory or time.
    pub dropped_writes: u64,
}

/// A node's access to the caches of its cluster. It also serves the node's own, if it has one.
pub struct LocalCache {
    scope: Scope,
    me: NodeId,
    timeouts: Timeouts,
    budgets: Arc<Budgets>,
    holder: Option<Arc<Holder>>,
    links: HomeLinks,
    counters: Mutex<LocalCacheStatus>,
    /// The memory that copies have borrowed on the way to their homes.
    write_behind_bytes: Mutex<u64>,
}

impl LocalCache {
    /// Starts the cache of the node `me`. The memory of `grant` must have been left out of `budgets`.
    pub fn start(
        scope: &Scope,
        me: NodeId,
        timeouts: Timeouts,
        budgets: Arc<Budgets>,
        grant: Option<LocalCacheGrant>,
    ) -> Arc<Self> {
        let holder = grant.map(|grant| Holder::start(scope, timeouts, grant));
        let links = HomeLinks::new(scope.clone(), me, timeouts, holder.clone());
        let (scope, (counters, write_behind_bytes)) = (scope.clone(), Default::default());
        Arc::new(Self { scope, me, timeouts, budgets, holder, links, counters, write_behind_bytes })
    }

    /// Asks the chunks' homes for the pieces in `queries`. Hit `i` is put at `into[i * stride..]`,
    /// and the places of the others may be overwritten. A query that is `None` is not sent.
    pub async fn get(
        &self,
        placement: &CachePlacement,
        queries: &[Option<ChunkQuery>],
        into: &mut [u8],
        stride: usize,
    ) -> Vec<CacheLookup> {
        let mut lookups = vec![CacheLookup::Unwanted; queries.len()];
        let places = queries.iter().zip(into.chunks_mut(stride)).zip(&mut lookups);
        let slots = places.filter_map(|((query, into), lookup)| {
            Some(ChunkSlot { query: query.as_ref()?, into, lookup })
        });
        let access = ChunkAccess { job: placement.job, weight: placement.weight };
        let mut calls = Vec::new();
        for (home, slots) in by_home(placement, slots, |slot| slot.query.key) {
            calls.push(self.get_from(home, GetCall { access, slots }));
        }
        join_all(calls).await;
        lookups
    }

    async fn get_from(&self, home: &Peer, mut call: GetCall<'_>) {
        self.links.call(home, &mut call).await;
        let (mut counters, mut damaged) = (self.counters.lock(), 0);
        for slot in call.slots {
            if let CacheLookup::Hit { len, .. } = *slot.lookup {
                counters.hits += 1;
                counters.own_hits += u64::from(home.id == self.me);
                counters.hit_bytes += len as u64;
            } else {
                counters.misses += 1;
                damaged += u64::from(*slot.lookup == CacheLookup::Damaged);
            }
        }
        counters.damaged += damaged;
        if damaged > 0 {
            Event::LocalCacheDamaged { node: home.id.to_string(), chunks: damaged }.emit();
        }
    }

    /// Whether the home of each of `keys` says that it holds that chunk, in whichever version.
    pub async fn peek(&self, placement: &CachePlacement, keys: &[ChunkKey]) -> Vec<bool> {
        let (mut are_held, mut calls) = (vec![false; keys.len()], Vec::new());
        let slots = keys.iter().copied().zip(&mut are_held);
        for (home, slots) in by_home(placement, slots, |slot| slot.0) {
            calls.push(async move { self.links.call(home, &mut PeekCall(slots)).await });
        }
        join_all(calls).await;
        are_held
    }

    /// Copies `chunks` into borrowed memory, from which they go to their homes in the background
    /// (write-behind). It waits for nothing: what finds no memory is not cached this time.
    /// The copying blocks.
    pub fn put(self: &Arc<Self>, placement: &CachePlacement, chunks: Vec<ChunkCopy<'_>>) {
        for (home, chunks) in by_home(placement, chunks.into_iter(), |chunk| chunk.key) {
            let len = chunks.iter().map(ChunkCopy::record_bytes).sum();
            let is_skipped = self.links.is_skipped(home.id, CallKind::Put);
            let Some((share, mut bytes)) = (!is_skipped).then(|| self.borrow(len)).flatten() else {
                self.counters.lock().dropped_writes += chunks.len() as u64;
                continue;
            };
            let (mut labels, mut copied) = (Vec::new(), 0);
            for chunk in chunks {
                let label = chunk.write_record(&mut bytes[copied..]);
                copied += label.len as usize;
                labels.push(label);
            }
            self.scope.spawn(share.send(home.clone(), PutCall { labels, bytes }));
        }
    }

    /// Borrows `len` bytes for copies. One put may exceed the limit, or large chunks were never cached.
    fn borrow(self: &Arc<Self>, len: usize) -> Option<(WriteBehindShare, Buffer)> {
        let Budgets { memory, buffer_pool, .. } = &*self.budgets;
        let max_bytes = memory.capacity() / WRITE_BEHIND_MEMORY_DIVISOR;
        let (bytes, mut borrowed_bytes) = (size_class(len as u64), self.write_behind_bytes.lock());
        if *borrowed_bytes > 0 && *borrowed_bytes + bytes > max_bytes {
            return None;
        }
        let reservation = memory.try_borrow(bytes, 0)?;
        *borrowed_bytes += bytes;
        drop(borrowed_bytes);
        Some((
            WriteBehindShare { cache: self.clone(), bytes },
            buffer_pool.buffer(reservation, len),
        ))
    }

    /// Answers another node's requests on `link`, whose [`PREFACE`](crate::PREFACE) has been read.
    pub async fn serve(&self, link: Box<dyn Stream>) {
        if let Some(holder) = self.holder.clone() {
            holder.serve(link).await;
        }
    }

    /// Frees the links and the buffers that have been idle for a while.
    pub fn trim(&self) {
        self.links.trim();
        self.holder.iter().for_each(|holder| holder.trim());
    }

    /// A lower bound on how much of [`LocalCacheGrant::memory_bytes`] is in use.
    pub fn resident_bytes(&self) -> u64 {
        self.holder.as_ref().map_or(0, |holder| holder.resident_bytes())
    }

    /// The state of this node's cache, and the counts of its readers.
    pub fn status(&self) -> LocalCacheStatus {
        let sizes = self
            .holder
            .as_ref()
            .map(|holder| (holder.disk.id(), holder.budget_bytes, holder.used_bytes()));
        let (cache_id, budget_bytes, used_bytes) = sizes.unwrap_or_default();
        LocalCacheStatus { cache_id, budget_bytes, used_bytes, ..*self.counters.lock() }
    }
}

/// One put's part of the memory for write-behind, which it gives back when dropped.
struct WriteBehindShare {
    cache: Arc<LocalCache>,
    bytes: u64,
}

impl WriteBehindShare {
    /// Makes `call`. Its memory is borrowed, so even its wait for a turn has a deadline.
    async fn send(self, home: Peer, mut call: PutCall) {
        let LocalCache { links, timeouts, counters, .. } = &*self.cache;
        let max_wait = 2 * timeouts.local_cache_wait() + transfer_time(self.bytes);
        let is_sent = timeout(max_wait, links.call(&home, &mut call)).await == Ok(true);
        let labels = call.labels.iter();
        if is_sent {
            counters.lock().replaced += labels.filter(|label| label.replaces).count() as u64;
        } else {
            counters.lock().dropped_writes += labels.count() as u64;
        }
    }
}

impl Drop for WriteBehindShare {
    fn drop(&mut self) {
        *self.cache.write_behind_bytes.lock() -= self.bytes;
    }
}

/// Divides `chunks` into groups that have one home and fit one request.
fn by_home<T>(
    placement: &CachePlacement,
    chunks: impl Iterator<Item = T>,
    key: impl Fn(&T) -> ChunkKey,
) -> Vec<(&Peer, Vec<T>)> {
    let (mut open, mut groups) = (BTreeMap::<u32, Vec<T>>::new(), Vec::new());
    for chunk in chunks {
        let home = placement.home(key(&chunk));
        let group = open.entry(home).or_default();
        if group.len() == MAX_REQUEST_CHUNKS {
            groups.push((home, std::mem::take(group)));
        }
        group.push(chunk);
    }
    let groups = groups.into_iter().chain(open);
    groups.map(|(home, group)| (&placement.nodes()[home as usize].peer, group)).collect()
}
