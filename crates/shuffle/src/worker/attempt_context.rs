//! What the reader and the owner of one member share.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_grid::{Field, fields};
use gridshift_plan::SubShuffle;
use gridshift_reduce::Kernel;
use gridshift_runtime::{Budgets, Buffer, CpuPermit, Priority, Reservation, Scope, SubPool};
use gridshift_storage::Destination;
use gridshift_timing::{Activity, Timer};

use crate::{
    Attempt, Sizing, Wait,
    config::Batches,
    worker::{ReportState, WorkerContext},
};

/// One attempt on one node, with its minimum reservation reserved.
pub(crate) struct AttemptContext {
    pub worker: Arc<WorkerContext>,
    pub budgets: Arc<Budgets>,
    pub scope: Scope,
    pub priority: Priority,
    pub report_state: Arc<ReportState>,
    pub timer: Timer,
    pub attempt: Arc<Attempt>,
    pub batches: Batches,
    pub kernel: Kernel,
    pub fields: Vec<Field>,
    pub source: Arc<dyn Source>,
    pub dest: Destination,
    pub memory: AttemptMemory,
    /// Holds the room that pays for the owner's bookkeeping.
    _ledger: Buffer,
}

pub(crate) struct AttemptMemory {
    // Each kind of work has a minimum reservation of its own, and waits only on those further down this list, so
    // they cannot deadlock.
    // A folded batch takes `reading` before `fetching`, and so do all batches of its attempt.
    pub fetching: SubPool,
    pub reading: SubPool,
    pub outbound: SubPool,
    pub inbound: SubPool,
    pub finishing: SubPool,
}

impl AttemptContext {
    /// Waits until the node has memory for the attempt's minimum reservation.
    pub async fn set_up(
        worker: Arc<WorkerContext>,
        scope: Scope,
        priority: Priority,
        report_state: Arc<ReportState>,
        timer: Timer,
        attempt: Arc<Attempt>,
    ) -> gridshift_formats::Result<Self> {
        let (task, sizing) = (&attempt.task, &attempt.sizing);
        let reserving =
            worker.budgets.memory_queue.reserve(sizing.min_reservation_bytes(), &priority);
        let mut rations = timer.wait(Activity::Memory, reserving).await;
        let mut allowance = |bytes| SubPool::new(rations.split(bytes));
        let short_job_bytes = worker.budgets.capacity.short_job_bytes();
        // A folded batch can give its memory back, so it need leave none free.
        let reading_headroom_bytes = if sizing.fold { 0 } else { short_job_bytes };
        Ok(Self {
            budgets: worker.budgets.clone(),
            memory: AttemptMemory {
                fetching: allowance(sizing.fetching_bytes).leaving_free(short_job_bytes),
                reading: allowance(sizing.reading_bytes).leaving_free(reading_headroom_bytes),
                outbound: allowance(sizing.frame_reservation_bytes()),
                inbound: allowance(sizing.frame_reservation_bytes()),
                finishing: allowance(sizing.finishing_bytes).leaving_free(short_job_bytes),
            },
            _ledger: worker.budgets.buffer_pool.buffer(rations, 0),
            batches: Batches::new(&attempt),
            kernel: task.kernel(sizing.is_on_one_machine),
            fields: fields(&task.reduce, &task.encoding),
            source: worker.sources.source(&task.source, task.absent_chunks)?,
            dest: Destination::new(scope.host().store(&attempt.dest)?, attempt.dest.clone()),
            worker,
            scope,
            priority,
            report_state,
            timer,
            attempt,
        })
    }

    /// Runs `work` on a blocking thread, and records the time as `activity`.
    pub async fn compute<T: Send + 'static>(
        &self,
        activity: Activity,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let timer = self.timer.clone();
        self.scope.blocking(move || timer.run(activity, work)).await
    }

    /// Waits until no attempt ahead in line has batches left for this node.
    pub async fn wait_for_priority(&self) {
        self.queue(self.budgets.priority_gate.wait(&self.priority)).await;
    }

    /// Waits for a turn at the cores.
    pub async fn cpu_permit(&self) -> CpuPermit {
        self.queue(self.budgets.cpu_permits.acquire(&self.priority)).await
    }

    async fn queue<T>(&self, wait: impl Future<Output = T>) -> T {
        self.report_state.wait(Wait::OtherJobs, self.timer.wait(Activity::Queue, wait)).await
    }

    pub fn sub_shuffle(&self) -> &SubShuffle {
        &self.attempt.task.sub_shuffle
    }

    pub fn frame_buffer(&self, reservation: Reservation) -> Buffer {
        self.budgets.buffer_pool.buffer(reservation, self.sizing().frame_bytes as usize)
    }

    pub fn sizing(&self) -> &Sizing {
        &self.attempt.sizing
    }
}
