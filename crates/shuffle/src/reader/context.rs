//! The handles and the memory that only a member's reader uses.

use std::{ops::Deref, sync::Arc};

use gridshift_formats::Source;
use gridshift_runtime::{Reservation, SubPool};

use super::cached_fetch::CachedFetch;
use crate::context::AttemptContext;

/// A link is idle while its owner inserts a frame. So a node with several threads may use this many
/// links to each owner, and more if it has few owners (journal 112).
const PIPELINED_LINKS: usize = 4;

pub(crate) struct ReaderContext {
    shared: Arc<AttemptContext>,
    pub(super) source: Arc<dyn Source>,
    /// `None` if this member reads the source without the local cache.
    pub(super) cached_fetch: Option<CachedFetch>,
    pub(super) memory: ReaderMemory,
}

/// The reader's part of the attempt's minimum reservation, split between its kinds of work.
///
/// Each kind waits only for kinds further down this list, and for owners, so they cannot deadlock.
/// The exception is an attempt that aggregates at the readers: all of its batches take `reading`
/// before `fetching`.
pub(super) struct ReaderMemory {
    /// The memory for stored chunks, from their download until they are decoded.
    pub fetching: SubPool,
    /// The memory for a batch's decoded chunks, until its blocks are made.
    pub reading: SubPool,
    /// The memory for frames that are being filled or sent.
    pub outbound: SubPool,
}

impl ReaderContext {
    /// Takes the reader's part of `minimum`. `fetching` has been split off already.
    pub fn new(
        shared: Arc<AttemptContext>,
        source: Arc<dyn Source>,
        cached_fetch: Option<CachedFetch>,
        fetching: Reservation,
        minimum: &mut Reservation,
    ) -> Self {
        let (sizing, short_job_bytes) =
            (shared.sizing(), shared.budgets.capacity.short_job_bytes());
        // A batch that is aggregated as it is read can give its memory back, so it need leave none
        // free. Any other leaves the owner as much as it takes itself.
        let reading_free_bytes = if sizing.batching.has_long_batches() {
            0
        } else {
            short_job_bytes.max(sizing.reader.reading_bytes)
        };
        let mut sub_pool = |bytes| SubPool::new(minimum.split(bytes));
        let memory = ReaderMemory {
            fetching: SubPool::new(fetching).leaving_free(short_job_bytes),
            reading: sub_pool(sizing.reader.reading_bytes).leaving_free(reading_free_bytes),
            outbound: sub_pool(sizing.frame_reservation_bytes()),
        };
        Self { shared, source, cached_fetch, memory }
    }

    /// How many links this node may use to each of so many `owners`.
    pub(super) fn max_links(&self, owners: usize) -> usize {
        let threads = self.budgets.capacity.threads as usize;
        threads.div_ceil(owners.max(1)).max(threads.min(PIPELINED_LINKS))
    }
}

impl Deref for ReaderContext {
    type Target = AttemptContext;

    fn deref(&self) -> &AttemptContext {
        &self.shared
    }
}
