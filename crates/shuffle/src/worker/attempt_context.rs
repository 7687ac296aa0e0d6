//! What the reader and the owner of one member share.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_plan::SubShuffle;
use gridshift_reduce::{BandedFinish, Exchange, OutputArray, output_arrays};
use gridshift_runtime::{Budgets, Buffer, CpuPermit, Peer, Priority, Reservation, Scope, SubPool};
use gridshift_storage::Destination;
use gridshift_timing::{Activity, Timer};
use tokio::sync::{Semaphore, watch};

use crate::{
    Attempt, Sizing, Wait,
    config::Batches,
    owner::StreamMemory,
    reader::CachedFetch,
    worker::{ReportState, WorkerContext},
};

/// An owner streams at most this many tiles at once for each of its CPU permits, so that some
/// compute while others wait for the store.
const STREAMS_PER_PERMIT: u32 = 2;

/// One attempt on one node, like DataFusion's `TaskContext`. It exists only once the attempt's
/// minimum memory is reserved.
pub(crate) struct AttemptContext {
    /// What the attempt shares with all others on the node.
    pub worker: Arc<WorkerContext>,
    /// The node's budgets, which `worker` holds too.
    pub budgets: Arc<Budgets>,
    /// Cancels the member's tasks when the attempt ends here.
    pub scope: Scope,
    pub priority: Priority,
    pub report_state: Arc<ReportState>,
    pub timer: Timer,
    pub attempt: Arc<Attempt>,
    pub batches: Batches,
    pub exchange: Arc<dyn Exchange>,
    /// Whether the exchange's receivers look at each block only once.
    pub is_single_pass: bool,
    pub fields: Vec<OutputArray>,
    pub source: Arc<dyn Source>,
    /// `None` if this member reads the source without the local cache.
    pub cached_fetch: Option<CachedFetch>,
    pub dest: Destination,
    pub memory: AttemptMemory,
    /// Whether its tiles may be finished as streams. See [`StreamMemory::suits`].
    pub streams_tiles: bool,
    /// Limits the tiles that are being streamed.
    pub open_streams: Semaphore,
    /// The reservation that covers the owner's records of its tiles.
    _bookkeeping: Buffer,
}

/// An attempt's minimum reservation, split between its kinds of work.
///
/// Each kind waits only for kinds further down this list, so they cannot deadlock. The exception is
/// an attempt that aggregates at the readers: all of its batches take `reading` before `fetching`.
pub(crate) struct AttemptMemory {
    /// For stored chunks, from their download until they are decoded.
    pub fetching: SubPool,
    /// For a batch's decoded chunks, until its blocks are made.
    pub reading: SubPool,
    /// For frames that are being filled or sent.
    pub outbound: SubPool,
    /// For frames that are being received. A reservation from here is the sender's credit.
    pub inbound: SubPool,
    /// For compacting and finishing tiles, and for a shard's files until they are staged.
    pub finishing: SubPool,
}

impl AttemptContext {
    /// Waits for the attempt's minimum reservation, and opens its source and DEST.
    pub async fn set_up(
        worker: Arc<WorkerContext>,
        scope: Scope,
        priority: Priority,
        report_state: Arc<ReportState>,
        timer: Timer,
        mut attempt: Arc<Attempt>,
        leader: watch::Receiver<(Peer, u32)>,
    ) -> gridshift_formats::Result<Self> {
        let reserving =
            worker.budgets.memory_queue.reserve(attempt.sizing.min_reservation_bytes(), &priority);
        let mut minimum = timer.wait(Activity::Memory, reserving).await;
        let source = worker.open_source(&attempt.task, attempt.recent_since)?;
        let (cached_fetch, for_files) =
            CachedFetch::set_up(&mut attempt, &*source, &worker.budgets, leader).unzip();
        let (task, sizing) = (&attempt.task, &attempt.sizing);
        let fetching =
            for_files.flatten().unwrap_or_else(|| minimum.split(sizing.reader.fetching_bytes));
        let batches = Batches::compute(&scope, &attempt).await;
        let mut sub_pool = |bytes| SubPool::new(minimum.split(bytes));
        let short_job_bytes = worker.budgets.capacity.short_job_bytes();
        // A batch that is aggregated as it is read can give its memory back, so it need leave none
        // free.
        let max_streams = STREAMS_PER_PERMIT * worker.budgets.capacity.cpu_permits();
        let reading_free_bytes =
            if sizing.batching.has_long_batches() { 0 } else { short_job_bytes };
        let exchange = task.exchange(sizing.exchange);
        Ok(Self {
            budgets: worker.budgets.clone(),
            memory: AttemptMemory {
                fetching: SubPool::new(fetching).leaving_free(short_job_bytes),
                reading: sub_pool(sizing.reader.reading_bytes).leaving_free(reading_free_bytes),
                outbound: sub_pool(sizing.frame_reservation_bytes()),
                inbound: sub_pool(sizing.frame_reservation_bytes()),
                finishing: sub_pool(sizing.owner.finishing_bytes).leaving_free(short_job_bytes),
            },
            _bookkeeping: worker.budgets.buffer_pool.buffer(minimum, 0),
            streams_tiles: StreamMemory::suits(task, &*exchange, &attempt.tuning),
            open_streams: Semaphore::new(max_streams as usize),
            batches,
            is_single_pass: exchange.costs(&task.sub_shuffle.tile(0)).is_single_pass,
            exchange,
            fields: output_arrays(&task.reduce, &task.encoding),
            source,
            cached_fetch,
            dest: Destination::new(scope.host().store(&attempt.dest)?, attempt.dest.clone())
                .copying_within(worker.copy_budget.clone()),
            worker,
            scope,
            priority,
            report_state,
            timer,
            attempt,
        })
    }

    /// Runs `work` on a compute thread, and records the time as `activity`.
    pub async fn compute<T: Send + 'static>(
        &self,
        activity: Activity,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let timer = self.timer.clone();
        self.scope.blocking(move || timer.run(activity, work)).await
    }

    /// Waits until no attempt of higher priority has batches left for this node.
    pub async fn wait_for_priority(&self) {
        self.queue(self.budgets.priority_gate.wait(&self.priority)).await;
    }

    /// Waits for a permit to keep one core busy.
    pub async fn cpu_permit(&self) -> CpuPermit {
        self.queue(self.budgets.cpu_permits.acquire(&self.priority)).await
    }

    /// Awaits `wait`, and shows the time as spent waiting for other jobs.
    async fn queue<T>(&self, wait: impl Future<Output = T>) -> T {
        self.report_state.wait(Wait::OtherJobs, self.timer.wait(Activity::Queue, wait)).await
    }

    pub fn sub_shuffle(&self) -> &SubShuffle {
        &self.attempt.task.sub_shuffle
    }

    /// Turns `reservation` into a buffer that holds any frame of this attempt.
    pub fn frame_buffer(&self, reservation: Reservation) -> Buffer {
        self.budgets.buffer_pool.buffer(reservation, self.sizing().frames.max_bytes as usize)
    }

    /// The exchange's way to finish a tile in bands, if this attempt streams its tiles.
    pub fn bands(&self) -> Option<&dyn BandedFinish> {
        self.exchange.bands().filter(|_| self.streams_tiles)
    }

    /// The size of one stored element of the input.
    pub fn element_bytes(&self) -> u64 {
        self.attempt.task.encoding.dtype.bytes() as u64
    }

    pub fn sizing(&self) -> &Sizing {
        &self.attempt.sizing
    }
}
