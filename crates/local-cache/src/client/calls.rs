//! The reader's side of a get, a put and a peek.
//!
//! Each has a deadline that grows with its bytes. So a home that is slow is given up, like one that
//! is silent.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use gridshift_grid::index::length;
use gridshift_runtime::{Buffer, Stream};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout, timeout_at},
};

use super::CacheLookup;
use crate::{
    ChunkKey, ChunkQuery,
    record::{RecordHeader, begin_checksum},
    wire::{CacheRequest, ChunkAccess, RecordLabel, presence},
};

/// A cache that moves fewer bytes than this in a second, in one call, is skipped.
const MIN_BYTES_PER_SECOND: u64 = 8 << 20;
/// The most bytes that are copied or checksummed at once, on a thread that also serves the network.
const SLICE_BYTES: usize = 256 << 10;

/// Each kind has a limit and circuit breakers of its own, so that a disk which is slow to write is
/// still read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CallKind {
    Get,
    Put,
    Peek,
}

/// One request and its response. It may be run again on another link.
pub(super) trait CacheCall: Send {
    const KIND: CallKind;

    fn run(
        &mut self,
        link: &mut Box<dyn Stream>,
        max_wait: Duration,
    ) -> impl Future<Output = io::Result<()>> + Send;
}

/// The longest that moving so many `bytes` may take.
pub(super) fn transfer_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / MIN_BYTES_PER_SECOND as f64)
}

/// A chunk that is asked for, the place for its bytes, and what has come of it.
pub(super) struct ChunkSlot<'a> {
    pub query: &'a ChunkQuery,
    pub into: &'a mut [u8],
    pub lookup: &'a mut CacheLookup,
}

pub(super) struct GetCall<'a> {
    pub access: ChunkAccess,
    pub slots: Vec<ChunkSlot<'a>>,
}

impl CacheCall for GetCall<'_> {
    const KIND: CallKind = CallKind::Get;

    async fn run(&mut self, link: &mut Box<dyn Stream>, max_wait: Duration) -> io::Result<()> {
        let mut deadline = Instant::now() + max_wait;
        let request = CacheRequest::Get(
            self.access,
            self.slots.iter().map(|slot| slot.query.clone()).collect(),
        );
        let presences = ask(link, &request, self.slots.len(), deadline).await?;
        for (slot, presence) in self.slots.iter_mut().zip(presences) {
            // Until its record has been verified, the slot's bytes are not a hit's.
            *slot.lookup = CacheLookup::Unwanted;
            *slot.lookup = match presence {
                presence::UNWANTED => CacheLookup::Unwanted,
                presence::WANTED => CacheLookup::Wanted,
                presence::HELD => {
                    let len = timeout_at(deadline, link.read_u64_le()).await??;
                    deadline += transfer_time(len.min(slot.into.len() as u64));
                    timeout_at(deadline, read_record(link, slot, len)).await??
                }
                _ => return Err(ErrorKind::InvalidData.into()),
            };
        }
        Ok(())
    }
}

/// Sends a `request` about so many `chunks`, and returns the presence byte of each.
async fn ask(
    link: &mut Box<dyn Stream>,
    request: &CacheRequest,
    chunks: usize,
    deadline: Instant,
) -> io::Result<Vec<u8>> {
    let mut presences = vec![0; chunks];
    let asking = async {
        link.write_all(&request.encode()).await?;
        link.flush().await?;
        link.read_exact(&mut presences).await
    };
    timeout_at(deadline, asking).await??;
    Ok(presences)
}

/// Reads a header and pieces, of `len` bytes together. Puts the pieces into `slot`, and verifies them.
async fn read_record(
    link: &mut Box<dyn Stream>,
    slot: &mut ChunkSlot<'_>,
    len: u64,
) -> io::Result<CacheLookup> {
    let mut header = slot.query.empty_header();
    let pieces_len = len.checked_sub(header.0.len() as u64);
    let Some(into) = pieces_len.and_then(|len| slot.into.get_mut(..len as usize)) else {
        tokio::io::copy(&mut link.take(len), &mut tokio::io::sink()).await?;
        return Ok(CacheLookup::Damaged);
    };
    link.read_exact(&mut header.0).await?;
    link.read_exact(into).await?;
    let hit = CacheLookup::Hit { version: header.version(), len: into.len() };
    Ok(verify(slot.query, &header, into).await.map_or(CacheLookup::Damaged, |()| hit))
}

/// `None` unless `bytes` are exactly the pieces that `query` asks for.
async fn verify(query: &ChunkQuery, header: &RecordHeader, mut bytes: &[u8]) -> Option<()> {
    for run in &query.runs {
        for number in run.clone() {
            let len = length(&header.span(&(number..number + 1))?);
            let mut checksum = begin_checksum(query.key, header.version(), number);
            for slice in bytes.split_off(..len as usize)?.chunks(SLICE_BYTES) {
                checksum.update(slice);
                tokio::task::coop::consume_budget().await;
            }
            header.checksum(number).filter(|&recorded| recorded == checksum.finalize())?;
        }
    }
    bytes.is_empty().then_some(())
}

/// Chunks, each with the place for whether it is held.
pub(super) struct PeekCall<'a>(pub Vec<(ChunkKey, &'a mut bool)>);

impl CacheCall for PeekCall<'_> {
    const KIND: CallKind = CallKind::Peek;

    async fn run(&mut self, link: &mut Box<dyn Stream>, max_wait: Duration) -> io::Result<()> {
        let request = CacheRequest::Peek(self.0.iter().map(|&(key, _)| key).collect());
        let presences = ask(link, &request, self.0.len(), Instant::now() + max_wait).await?;
        for ((_, is_held), presence) in self.0.iter_mut().zip(presences) {
            **is_held = presence == presence::HELD;
        }
        Ok(())
    }
}

pub(super) struct PutCall {
    pub labels: Vec<RecordLabel>,
    /// The records, one after another.
    pub bytes: Buffer,
}

impl CacheCall for PutCall {
    const KIND: CallKind = CallKind::Put;

    async fn run(&mut self, link: &mut Box<dyn Stream>, max_wait: Duration) -> io::Result<()> {
        let Self { labels, bytes } = &*self;
        let sending = async {
            link.write_all(&CacheRequest::Put(labels.clone()).encode()).await?;
            for slice in bytes.chunks(SLICE_BYTES) {
                link.write_all(slice).await?;
            }
            link.flush().await?;
            link.read_u8().await.map(drop)
        };
        timeout(max_wait + transfer_time(bytes.len() as u64), sending).await?
    }
}
