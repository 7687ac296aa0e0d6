//! The reader's side of a get and of a put.
//!
//! Each has a deadline that grows with its bytes. So a home that is slow is given up, like one that
//! is silent.

use std::{
    io::{self, ErrorKind},
    time::Duration,
};

use gridshift_runtime::{Buffer, Stream};
use gridshift_storage::Version;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout, timeout_at},
};

use super::CacheLookup;
use crate::{
    ChunkKey,
    wire::{
        CacheRequest, ChunkAccess, RECORD_OVERHEAD_BYTES, RecordLabel, begin_checksum, presence,
    },
};

/// A cache that moves fewer bytes than this in a second, in one call, is skipped.
const MIN_BYTES_PER_SECOND: u64 = 8 << 20;
/// The most bytes that are copied or checksummed at once, on a thread that also serves the network.
pub(super) const SLICE_BYTES: usize = 256 << 10;

/// Gets and puts have limits and circuit breakers of their own, so that a disk which is slow to
/// write is still read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CallKind {
    Get,
    Put,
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
    pub key: ChunkKey,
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
        let request =
            CacheRequest::Get(self.access, self.slots.iter().map(|slot| slot.key).collect());
        let mut presences = vec![0; self.slots.len()];
        let asking = async {
            link.write_all(&request.encode()).await?;
            link.flush().await?;
            link.read_exact(&mut presences).await
        };
        timeout_at(deadline, asking).await??;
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

/// Reads a record of `len` bytes into `slot`, and verifies it.
async fn read_record(
    link: &mut Box<dyn Stream>,
    slot: &mut ChunkSlot<'_>,
    len: u64,
) -> io::Result<CacheLookup> {
    let stored_len = len.checked_sub(RECORD_OVERHEAD_BYTES);
    let Some(into) = stored_len.and_then(|len| slot.into.get_mut(..len as usize)) else {
        tokio::io::copy(&mut link.take(len), &mut tokio::io::sink()).await?;
        return Ok(CacheLookup::Damaged);
    };
    let version = Version(link.read_u64_le().await?);
    let mut checksum = begin_checksum(slot.key, version);
    for slice in into.chunks_mut(SLICE_BYTES) {
        link.read_exact(slice).await?;
        checksum.update(slice);
    }
    let is_intact = link.read_u64_le().await? == checksum.finalize();
    Ok(if is_intact { CacheLookup::Hit { version, len: into.len() } } else { CacheLookup::Damaged })
}

pub(super) struct PutCall {
    pub records: Vec<(RecordLabel, Version)>,
    /// The records' stored bytes, one after another.
    pub bytes: Buffer,
}

impl CacheCall for PutCall {
    const KIND: CallKind = CallKind::Put;

    async fn run(&mut self, link: &mut Box<dyn Stream>, max_wait: Duration) -> io::Result<()> {
        let Self { records, bytes } = &*self;
        let sending = async {
            let request = CacheRequest::Put(records.iter().map(|&(label, _)| label).collect());
            link.write_all(&request.encode()).await?;
            let mut rest = &bytes[..];
            for &(label, version) in records {
                let stored;
                (stored, rest) = rest.split_at((label.len - RECORD_OVERHEAD_BYTES) as usize);
                let mut checksum = begin_checksum(label.key, version);
                link.write_u64_le(version.0).await?;
                for slice in stored.chunks(SLICE_BYTES) {
                    checksum.update(slice);
                    link.write_all(slice).await?;
                }
                link.write_u64_le(checksum.finalize()).await?;
            }
            link.flush().await?;
            link.read_u8().await.map(drop)
        };
        timeout(max_wait + transfer_time(bytes.len() as u64), sending).await?
    }
}
