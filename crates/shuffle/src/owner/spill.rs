//! Where blocks go when memory is short.
//!
//! An ownership has one spill file, in which each tile has a range as long as it can ever need. So the
//! file never outgrows its reservation, and a tile is read back sequentially. Spill can be
//! recomputed: it is never synced, and no other process ever reads it.

use std::{
    io,
    ops::Range,
    sync::{Arc, OnceLock},
};

use gridshift_runtime::{Budgets, Reservation, SpillFile};
use gridshift_timing::{Activity, during};

use super::context::OwnerContext;
use crate::{
    Wait,
    config::{MIN_PADDED_RUN_BYTES, PAGE_BYTES},
    wire::frame::{CHECKSUM, checksum},
};

/// Why spilled bytes are lost.
#[derive(Debug, thiserror::Error)]
pub(crate) enum SpillError {
    #[error("the scratch disk failed: {0}")]
    Disk(#[from] io::Error),
    #[error("the scratch disk gave back other bytes than were written")]
    Damaged,
}

/// The scratch space that is reserved for the tiles of one ownership.
pub(super) struct Spill {
    /// The file is created when it is first needed. It is declared first, so that it is deleted
    /// before its reservation is released.
    file: OnceLock<io::Result<Box<dyn SpillFile>>>,
    _reservation: Reservation,
    budgets: Arc<Budgets>,
}

/// One run of blocks in a spill file, with its checksum.
#[derive(Clone)]
pub(super) struct SpillExtent {
    /// The run's range in the file, with its padding.
    pub range: Range<u64>,
    /// The range of the tile's elements that the run's blocks touch. Empty unless tiles are streamed.
    pub elements: Range<u64>,
    pub len: usize,
    checksum: u64,
}

impl SpillExtent {
    /// Places the parts of `run` in a file that is used up to `end`.
    pub fn after(end: u64, run: &[&[u8]], elements: Range<u64>) -> Self {
        let mut digest = crc_fast::Digest::new(CHECKSUM);
        for part in run {
            digest.update(part);
        }
        let len = digest.get_amount();
        let step = if len < MIN_PADDED_RUN_BYTES { 1 } else { PAGE_BYTES };
        let start = end.next_multiple_of(step);
        let range = start..start + len.next_multiple_of(step);
        Self { range, elements, len: len as usize, checksum: digest.finalize() }
    }

    /// Finds the run in `bytes`, which were read from `offset`, and verifies its checksum.
    pub fn run_in<'a>(&self, bytes: &'a [u8], offset: u64) -> Result<&'a [u8], SpillError> {
        let run = &bytes[(self.range.start - offset) as usize..][..self.len];
        if checksum(run) == self.checksum { Ok(run) } else { Err(SpillError::Damaged) }
    }
}

impl Spill {
    pub fn reserve(budgets: &Arc<Budgets>, bytes: u64) -> Option<Self> {
        Some(Self {
            file: OnceLock::new(),
            _reservation: budgets.scratch_cache.reserve_evicting(bytes)?,
            budgets: budgets.clone(),
        })
    }

    pub fn write(
        &self,
        context: &OwnerContext,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), SpillError> {
        let _waiting = context.report_state.waiting(Wait::Disk);
        let create = || context.scope.host().spill_file();
        let write = || opened(self.file.get_or_init(create))?.write_at(offset, bytes);
        during(Activity::Spill, || self.budgets.on_scratch(write))?;
        context.report_state.pending().costs.bytes_spilled += bytes.len() as u64;
        Ok(())
    }

    /// Tells the file that it will be read several times, so that the page cache is worth using.
    pub fn expect_rereads(&self) {
        if let Some(Ok(file)) = self.file.get() {
            file.expect_rereads();
        }
    }

    /// Reads `range` of the spill into the start of `into`.
    pub fn read<'a>(&self, range: Range<u64>, into: &'a mut [u8]) -> Result<&'a [u8], SpillError> {
        let into = &mut into[..(range.end - range.start) as usize];
        let file = opened(self.file.get().ok_or(SpillError::Damaged)?)?;
        let read = || file.read_at(range.start, into);
        during(Activity::Spill, || self.budgets.on_scratch(read))?;
        Ok(into)
    }
}

fn opened(file: &io::Result<Box<dyn SpillFile>>) -> io::Result<&dyn SpillFile> {
    file.as_deref().map_err(|error| io::Error::new(error.kind(), error.to_string()))
}
