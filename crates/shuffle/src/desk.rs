//! What the reader and the owner of one member share.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_grid::{Field, fields};
use gridshift_plan::SubShuffle;
use gridshift_reduce::Kernel;
use gridshift_storage::Destination;
use gridshift_timing::{Activity, Timer};

use crate::{
    Attempt, Scope, Sizing, Wait,
    batches::Batches,
    budget::{Allowance, Buffer, Rank, Room, Turn},
    outbox::Outbox,
    site::Site,
};

/// One attempt on one node, with its rations reserved.
pub(crate) struct Desk {
    pub site: Arc<Site>,
    pub scope: Scope,
    pub rank: Rank,
    pub outbox: Arc<Outbox>,
    pub timer: Timer,
    pub attempt: Arc<Attempt>,
    pub batches: Batches,
    pub kernel: Kernel,
    pub fields: Vec<Field>,
    pub source: Arc<dyn Source>,
    pub dest: Destination,
    // Each kind of work has a ration of its own, and waits only on those further down this list, so
    // they cannot deadlock.
    // A folded batch takes `reading` before `fetching`, and so do all batches of its attempt.
    pub fetching: Allowance,
    pub reading: Allowance,
    pub outbound: Allowance,
    pub inbound: Allowance,
    pub finishing: Allowance,
    /// Holds the room that pays for the owner's bookkeeping.
    _ledger: Buffer,
}

impl Desk {
    /// Waits until the node has memory for the attempt's rations.
    pub async fn set_up(
        site: Arc<Site>,
        scope: Scope,
        rank: Rank,
        outbox: Arc<Outbox>,
        timer: Timer,
        attempt: Arc<Attempt>,
    ) -> gridshift_formats::Result<Self> {
        let (task, sizing) = (&attempt.task, &attempt.sizing);
        let reserving = site.budgets.memory_queue.reserve(sizing.ration_bytes(), &rank);
        let mut rations = timer.wait(Activity::Memory, reserving).await;
        let mut allowance = |bytes| Allowance::new(rations.split(bytes));
        let short_job_bytes = site.budgets.capacity.short_job_bytes();
        // A folded batch can give its memory back, so it need leave none free.
        let reading_headroom_bytes = if sizing.fold { 0 } else { short_job_bytes };
        Ok(Self {
            fetching: allowance(sizing.fetching_bytes).leaving(short_job_bytes),
            reading: allowance(sizing.reading_bytes).leaving(reading_headroom_bytes),
            outbound: allowance(sizing.frame_room_bytes()),
            inbound: allowance(sizing.frame_room_bytes()),
            finishing: allowance(sizing.finishing_bytes).leaving(short_job_bytes),
            _ledger: site.budgets.recycler.buffer(rations, 0),
            batches: Batches::new(&attempt),
            kernel: task.kernel(sizing.is_on_one_machine),
            fields: fields(&task.reduce, &task.encoding),
            source: scope.host().source(&task.source, task.absent_chunks)?,
            dest: Destination::new(scope.host().store(&attempt.dest)?, attempt.dest.clone()),
            site,
            scope,
            rank,
            outbox,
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
    pub async fn give_way(&self) {
        self.queue(self.site.budgets.precedence.give_way(&self.rank)).await;
    }

    /// Waits for a turn at the cores.
    pub async fn turn(&self) -> Turn {
        self.queue(self.site.budgets.turns.take(&self.rank)).await
    }

    async fn queue<T>(&self, wait: impl Future<Output = T>) -> T {
        self.outbox.wait(Wait::OtherJobs, self.timer.wait(Activity::Queue, wait)).await
    }

    pub fn sub_shuffle(&self) -> &SubShuffle {
        &self.attempt.task.sub_shuffle
    }

    pub fn frame_buffer(&self, room: Room) -> Buffer {
        self.site.budgets.recycler.buffer(room, self.sizing().frame_bytes as usize)
    }

    pub fn sizing(&self) -> &Sizing {
        &self.attempt.sizing
    }
}
