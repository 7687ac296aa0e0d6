//! The handles and the memory that only a member's owner uses.

use std::{ops::Deref, sync::Arc};

use gridshift_reduce::{BandedFinish, TileArray};
use gridshift_runtime::{Buffer, Reservation, SubPool};
use gridshift_storage::Destination;
use tokio::sync::Semaphore;

use super::staging::LatestWrites;
use crate::{config::StreamMemory, context::AttemptContext};

/// An owner streams at most this many tiles at once for each of its CPU permits, so that some
/// compute while others wait for the store.
const STREAMS_PER_PERMIT: u32 = 2;

pub(crate) struct OwnerContext {
    shared: Arc<AttemptContext>,
    /// The arrays of the result.
    pub(super) fields: Vec<TileArray>,
    pub(super) dest: Destination,
    pub(super) latest_writes: LatestWrites,
    pub(super) memory: OwnerMemory,
    /// Whether tiles may be finished as streams. See [`StreamMemory::suits`].
    pub(super) streams_tiles: bool,
    /// Limits the tiles that are being streamed.
    pub(super) open_streams: Semaphore,
    /// The reservation that covers the owner's records of its tiles.
    _bookkeeping: Buffer,
}

/// The owner's part of the attempt's minimum reservation. Receiving may wait for finishing, and
/// finishing waits for nothing else, so they cannot deadlock.
pub(super) struct OwnerMemory {
    /// For frames that are being received. A reservation from here is the sender's credit.
    pub inbound: SubPool,
    /// For compacting and finishing tiles, and for a shard's files until they are staged.
    pub finishing: SubPool,
    /// For the children that run a user's function. A shard takes its child before it takes `finishing`.
    pub function: SubPool,
}

impl OwnerContext {
    /// Opens DEST, and takes all that the reader has left of `minimum`.
    pub fn new(
        shared: Arc<AttemptContext>,
        mut minimum: Reservation,
    ) -> gridshift_storage::Result<Self> {
        let AttemptContext { worker, budgets, scope, attempt, exchange, .. } = &*shared;
        let (task, sizing, capacity) = (&attempt.task, &attempt.sizing, budgets.capacity);
        let mut sub_pool = |bytes| SubPool::new(minimum.split(bytes));
        Ok(Self {
            fields: task.pipeline.outputs(),
            dest: scope
                .host()
                .destination(&attempt.dest)?
                .copying_within(worker.copy_budget.clone()),
            latest_writes: LatestWrites::default(),
            memory: OwnerMemory {
                inbound: sub_pool(sizing.frame_reservation_bytes()),
                finishing: sub_pool(sizing.owner.finishing_bytes)
                    .leaving_free(capacity.short_job_bytes()),
                function: sub_pool(sizing.owner.function_bytes)
                    .leaving_free(sizing.owner.finishing_bytes + capacity.short_job_bytes()),
            },
            streams_tiles: StreamMemory::suits(task, &**exchange, &attempt.tuning),
            open_streams: Semaphore::new((STREAMS_PER_PERMIT * capacity.cpu_permits()) as usize),
            _bookkeeping: budgets.buffer_pool.buffer(minimum, 0),
            shared,
        })
    }

    /// The exchange's way to finish a tile in bands, if this attempt streams its tiles.
    pub fn bands(&self) -> Option<&dyn BandedFinish> {
        self.exchange.bands().filter(|_| self.streams_tiles)
    }
}

impl Deref for OwnerContext {
    type Target = AttemptContext;

    fn deref(&self) -> &AttemptContext {
        &self.shared
    }
}
