//! What the reader and the owner of one member share.

use std::sync::Arc;

use gridshift_grid::Tile;
use gridshift_plan::SubShuffle;
use gridshift_reduce::Cancellation;
use gridshift_reduce::Exchange;
use gridshift_runtime::{Budgets, Buffer, CpuPermit, GateTicket, Priority, Reservation, Scope};
use gridshift_storage::FetchLimits;
use gridshift_timing::{Activity, Timer};

use crate::{
    Attempt, Compaction, Sizing, Wait,
    config::{Batches, RECORD_OVERHEAD_BYTES},
    context::{ReportState, WorkerContext},
    health::Work,
};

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
    pub gate: Arc<GateTicket>,
    pub report_state: Arc<ReportState>,
    pub timer: Timer,
    pub attempt: Arc<Attempt>,
    pub batches: Batches,
    pub exchange: Arc<dyn Exchange>,
    /// Whether the exchange's receivers look at each block only once.
    pub is_single_pass: bool,
    /// The room that one element takes in an input chunk.
    pub element_bytes: u64,
}

impl AttemptContext {
    /// Runs `work` on a compute thread, and records the time as `activity`.
    pub async fn compute<T: Send + 'static>(
        &self,
        activity: Activity,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (timer, _busy) = (self.timer.clone(), self.report_state.busy.begin(Work::Task));
        let scope = self.scope.clone();
        let run = move || {
            let _cancellation = Cancellation::when(move || scope.has_ended());
            timer.run(activity, work)
        };
        self.scope.blocking(run).await
    }

    /// Like [`Self::compute`], for work on one frame or acknowledgement. Those take turns.
    pub async fn compute_frame<T: Send + 'static>(
        &self,
        activity: Activity,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _busy = self.report_state.busy.begin(Work::Task);
        self.budgets.in_frame_turn(self.compute(activity, work)).await
    }

    /// Waits until no attempt of higher priority needs this node's cores.
    pub async fn wait_for_priority(&self) {
        self.queue(self.gate.wait_for_cores()).await;
    }

    /// The limits on the attempt's requests to an object store, each of which waits for its turn.
    pub fn fetch_limits(&self) -> FetchLimits {
        self.budgets.capacity.fetch_limits(self.gate.clone())
    }

    /// Waits for a permit to decode chunks. Files are read by the thread that decodes them, so for
    /// those it first waits for the attempt's turn at the store. If that thread will then mostly
    /// wait, it leaves the cores to other jobs.
    pub async fn read_permit(&self) -> CpuPermit {
        if self.sizing().reader.read_memory.fetch.is_none() {
            self.queue(self.gate.wait_for_store()).await;
            if self.gate.is_store_bound() {
                return CpuPermit::unmetered();
            }
        }
        self.cpu_permit().await
    }

    /// Waits for a permit to keep one core busy.
    pub async fn cpu_permit(&self) -> CpuPermit {
        self.queue(self.budgets.cpu_permits.acquire(&self.priority)).await
    }

    /// Awaits `wait`, and shows the time as spent waiting for other jobs.
    async fn queue<T>(&self, wait: impl Future<Output = T>) -> T {
        let _busy = self.report_state.busy.begin(Work::Task);
        self.report_state.wait(Wait::OtherJobs, self.timer.wait(Activity::Queue, wait)).await
    }

    pub fn sub_shuffle(&self) -> &SubShuffle {
        &self.attempt.task.sub_shuffle
    }

    /// Whether compaction makes room for any number of cuts in `tile`, whose blocks may take `limit_bytes`.
    pub fn compacts_cuts(&self, tile: &Tile, limit_bytes: u64) -> bool {
        let (costs, sizing) = (self.exchange.costs(tile), self.sizing());
        let next_bytes = sizing.blocks.block_bytes(tile, &costs) + 2 * RECORD_OVERHEAD_BYTES;
        let compacted_bytes =
            costs.compacted_bytes_below(tile.region.elements(), self.batches.exchange_numbers());
        sizing.owner.compaction != Compaction::Never
            && compacted_bytes.is_some_and(|bytes| bytes + next_bytes <= limit_bytes)
    }

    /// Whether [`Self::compacts_cuts`] holds for every tile of the sub-shuffle. This blocks.
    pub fn do_all_tiles_take_cuts(&self) -> bool {
        let (sub_shuffle, sizing) = (self.sub_shuffle(), self.sizing());
        (0..sub_shuffle.tiles()).all(|index| {
            let (tile, pieces) = (sub_shuffle.tile(index), sub_shuffle.pieces_of(index));
            let (costs, compaction) = (self.exchange.costs(&tile), sizing.owner.compaction);
            self.compacts_cuts(&tile, sizing.blocks.tile_bytes(&tile, &costs, pieces, compaction))
        })
    }

    /// Turns `reservation` into a buffer that holds any frame of this attempt.
    pub fn frame_buffer(&self, reservation: Reservation) -> Buffer {
        self.budgets.buffer_pool.buffer(reservation, self.sizing().frames.max_bytes as usize)
    }

    pub fn sizing(&self) -> &Sizing {
        &self.attempt.sizing
    }
}
