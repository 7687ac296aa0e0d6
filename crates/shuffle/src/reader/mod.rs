//! The reader: reads batches of input chunks, and sends each tile's owner its blocks.
//!
//! ```text
//!   prefetch ► CPU permit ► round ► batch: blocks ► log ► delivery: frames ► owners
//!                                          ▲                                   │
//!                                          └─────────── feedback ◄─────────────┘
//! ```
//!
//! A reader does not promise that its frames arrive. Owners know which blocks they are missing.

mod batch;
mod cached_fetch;
mod context;
mod delivery;
mod feedback;
mod in_flight;
mod inputs;
mod log;
mod pacing;
mod preemption;
mod prefetch;
mod round;
mod routes;
mod tile_runs;

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU32},
};

use gridshift_timing::Activity;
use tokio::{
    sync::{OnceCell, Semaphore, watch},
    time::Instant,
};

use self::{
    batch::Batch,
    feedback::FeedbackCache,
    in_flight::InFlightBatch,
    inputs::BatchInputs,
    log::{BlockLog, EntryKind},
    routes::Routes,
};
pub(crate) use self::{cached_fetch::CachedFetch, context::ReaderContext};
use crate::{
    owner::Owner,
    wire::{ReadRequest, RoutingTable, frame::Frame},
};

/// A member comes back from failed reads at most this often in one attempt. Each failure loses its
/// shards, so without a limit a flaky store could keep a job running for ever.
const MAX_RECOVERIES: u32 = 2;

pub(crate) struct Reader {
    context: Arc<ReaderContext>,
    /// This node's owner, which is given its frames without a socket.
    owner: Arc<Owner>,
    routes: watch::Sender<Arc<Routes>>,
    /// `None` if the exchange has no feedback, or there was no memory to keep it.
    feedback: Option<FeedbackCache>,
    log: BlockLog,
    /// The rounds that have asked to be written.
    rounds_begun: AtomicU32,
    /// See [`pacing::sample_rounds`].
    sample_rounds: Option<u32>,
    /// Set once the wait for the first feedback is over.
    first_feedback: OnceCell<()>,
    /// One permit for each batch in memory. CPU permits do not limit these batches: a paused batch has
    /// no CPU permit.
    in_memory: Semaphore,
    /// The long batches that began before this time must send what they have, for a checkpoint.
    cut_before: watch::Sender<Instant>,
}

impl Reader {
    pub fn new(context: Arc<ReaderContext>, owner: Arc<Owner>) -> Arc<Self> {
        let (sizing, budgets) = (context.sizing(), &context.budgets);
        let free_bytes = sizing.memory_left_for_shards(budgets.capacity);
        let feedback = (budgets.memory.try_reserve(sizing.reader.feedback_bytes, free_bytes))
            .filter(|_| sizing.exchange.uses_feedback)
            .map(|reservation| FeedbackCache::new(budgets.buffer_pool.buffer(reservation, 0)));
        let in_memory = Semaphore::new(budgets.capacity.cpu_permits() as usize);
        let reader = Arc::new(Self {
            log: BlockLog::new(context.clone()),
            sample_rounds: feedback.as_ref().and_then(|_| pacing::sample_rounds(&context)),
            rounds_begun: AtomicU32::default(),
            first_feedback: OnceCell::new(),
            context,
            owner,
            routes: watch::Sender::default(),
            feedback,
            in_memory,
            cut_before: watch::Sender::new(Instant::now()),
        });
        let delivering = reader.clone().deliver_log();
        reader.context.scope.spawn(async { match delivering.await {} });
        reader
    }

    /// Sends by `table` from now on. Its owners must have adopted their shards, or they would drop
    /// the blocks.
    pub fn follow(&self, table: Arc<RoutingTable>) {
        self.log.follow(&table);
        let can_hold = self.log.can_hold_shards(table.waiting.len());
        let routes =
            self.routes.borrow().next(table, self.context.sub_shuffle().shards(), can_hold);
        self.routes.send_replace(Arc::new(routes));
    }

    /// Cuts the long batches that have begun before `time`, or will.
    pub fn cut_batches_before(&self, time: Instant) {
        self.cut_before.send_modify(|before| *before = time.max(*before));
    }

    /// The batches of which the log has blocks to deliver.
    pub fn undelivered_batches(&self) -> BTreeSet<u32> {
        self.log.undelivered_batches()
    }

    /// Whether a new owner of any shard would get the blocks of all that this reader has read.
    pub fn keeps_all(&self) -> bool {
        self.log.keeps_all()
    }

    /// Starts to read a batch, unless it is being read already.
    pub fn start(self: &Arc<Self>, read: ReadRequest) {
        if let Some(in_flight) = InFlightBatch::begin(&self.context.report_state, read.batch) {
            self.context.scope.spawn(self.clone().run_batch(read, in_flight));
        }
    }

    /// How many more batches like those that it is `reading` would fill the store's request window.
    pub fn batches_ahead(&self, reading: &BTreeSet<u32>) -> u32 {
        let (context, sizing) = (&self.context, self.context.sizing());
        // A long batch prefetches its own later rounds.
        let fetch = sizing.reader.read_memory.fetch.filter(|_| !sizing.batching.has_long_batches());
        let Some(fetch) = fetch else { return 0 };
        let inputs: usize = reading.iter().map(|&batch| context.batches.inputs(batch).len()).sum();
        let inputs = (inputs / reading.len().max(1)) as u32;
        let requests = (fetch.requests * inputs).div_ceil(sizing.batching.max_inputs).max(1);
        context.source.request_window() / requests
    }

    /// Gives back the log's borrowed memory, as far as others want it.
    pub async fn reclaim_memory(self: &Arc<Self>) {
        if self.log.holds_wanted_memory() {
            let reader = self.clone();
            self.context.scope.blocking(move || reader.log.reclaim_memory()).await;
        }
    }

    async fn run_batch(self: Arc<Self>, read: ReadRequest, in_flight: Arc<InFlightBatch>) {
        let report_state = &self.context.report_state;
        self.context.wait_for_priority().await;
        self.log.begin_batch();
        let outcome = self.read_batch(&read, &in_flight, None).await;
        let mut awaits_store = false;
        match outcome {
            Ok((mut batch, _permits)) => {
                batch.reroute(&self.context, &read, self.routes_with_owners().await);
                self.write_frames(batch, &in_flight).await;
            }
            Err(error)
                if error.is_transient() && report_state.pending().recoveries < MAX_RECOVERIES =>
            {
                report_state.update_now(|pending| {
                    awaits_store = pending.transient_error.is_none();
                    pending.transient_error.get_or_insert_with(|| error.into());
                });
            }
            Err(error) => report_state.fail(error),
        }
        self.log.end_batch();
        if awaits_store {
            Box::pin(self.await_store(&read, &in_flight)).await;
        }
    }

    /// Waits until the owners have all blocks of a batch so far. They take a cut only after the blocks before it,
    /// and those after it only then.
    async fn await_delivery(&self, in_flight: &InFlightBatch) {
        drop(in_flight.sending.write().await);
        self.log.deliver(in_flight.batch).await;
    }

    /// The newest routes. While every shard starts again they have no owners, and blocks that were
    /// written for the old ones might be of no use. So this waits a little for the new owners.
    async fn routes_with_owners(&self) -> Arc<Routes> {
        let mut routes = self.routes.subscribe();
        let has_owners = routes.wait_for(|routes| !routes.table.ownerships.is_empty());
        tokio::time::timeout(self.context.worker.timeouts.report_interval(), has_owners).await.ok();
        self.routes.borrow().clone()
    }

    /// Tries a batch that could not be read until it can, and then lets the member work again. Others
    /// deliver that batch. Without this, a short outage would leave a gang only the members that it
    /// had spared (journal 179).
    async fn await_store(self: &Arc<Self>, read: &ReadRequest, in_flight: &Arc<InFlightBatch>) {
        let context = &self.context;
        let inputs = Arc::new(BatchInputs::for_trial(context, read));
        loop {
            tokio::time::sleep(context.worker.timeouts.peer()).await;
            match self.read_batch(read, in_flight, Some(inputs.clone())).await {
                Ok(_) => break,
                Err(error) if error.is_transient() => {}
                Err(error) => return context.report_state.fail(error),
            }
        }
        context.report_state.update_now(|pending| {
            pending.transient_error = None;
            pending.recoveries += 1;
        });
    }

    /// Writes all blocks that are due for the rounds read so far.
    async fn write_frames(
        self: &Arc<Self>,
        mut batch: Batch,
        in_flight: &Arc<InFlightBatch>,
    ) -> Batch {
        let context = &self.context;
        self.pace(in_flight).await;
        while batch.next_destination(context).is_some() {
            let (reader, number, frame) = (self.clone(), in_flight.batch, self.new_frame().await);
            let write = move || (reader.write_to_log(&mut batch, number, frame), batch);
            let unsent;
            (unsent, batch) = context.compute(Activity::Filtering, write).await;
            if let Some((number, frame)) = unsent
                && let Some(ownership) = batch.routes.ownership(number)
            {
                self.send_directly(ownership, frame, in_flight.clone()).await;
            }
        }
        self.log.end_round();
        batch
    }

    /// Writes the next blocks of `batch`, which has this `number`, through `frame` into the log or to this
    /// node's owner. It stops at blocks that neither takes now, and returns them with their ownership.
    /// This blocks.
    fn write_to_log(
        &self,
        batch: &mut Batch,
        number: u32,
        mut frame: Frame,
    ) -> Option<(u64, Frame)> {
        let context = &*self.context;
        loop {
            let destination = batch.next_destination(context)?;
            let is_filtered =
                batch.write_blocks(context, self.feedback.as_ref(), destination, &mut frame);
            let ownership =
                batch.routes.ownership(destination.ownership).filter(|_| destination.lacks);
            let is_remote =
                ownership.is_some_and(|ownership| ownership.owner.id != context.worker.me.id);
            let kind = EntryKind::Blocks { batch: number, is_filtered };
            let is_queued = self.log.append(kind, frame.block_section(), is_remote);
            if ownership.is_some() && !is_queued && (is_remote || !self.owner.try_insert(&frame)) {
                return Some((destination.ownership, frame));
            }
            frame.clear();
        }
    }
}
