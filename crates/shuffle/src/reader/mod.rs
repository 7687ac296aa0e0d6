//! The reader: reads batches of input chunks, and sends each tile's owner its blocks.
//!
//! ```text
//!   prefetch ► CPU permit ► round ► batch: blocks ► send buffer ► send window ► owners
//!                                          ▲                                     │
//!                                          └─────────── feedback ◄───────────────┘
//! ```
//!
//! A reader does not promise that its frames arrive. Owners know which blocks they are missing.
//! Where the store is the limit, it also keeps a log of its blocks, to replay if their owner is lost.

mod batch;
mod cached_fetch;
mod context;
mod crash_marker;
mod feedback;
mod inputs;
mod preemption;
mod prefetch;
mod replay;
mod round;
mod send_buffer;
mod sent_log;
mod trial;

use std::{collections::BTreeSet, sync::Arc};

use gridshift_events::Event;
use gridshift_runtime::{Peer, Reservation};
use gridshift_storage::Costs;
use gridshift_timing::Activity;
use tokio::sync::{RwLock, Semaphore, watch};
use zstd::bulk::Decompressor;

use self::{
    batch::Batch,
    feedback::FeedbackCache,
    inputs::BatchInputs,
    send_buffer::{FlushDecision, InFlightBatch, OutgoingFrame, SendBuffer},
    sent_log::SentLog,
};
pub(crate) use self::{cached_fetch::CachedFetch, context::ReaderContext};
use crate::{
    Wait,
    owner::Owner,
    wire::{
        Ownership, ReadRequest, RoutingTable,
        frame::{Frame, FrameHeader},
        link::FeedbackMessage,
    },
};

/// A member comes back from failed reads at most this often in one attempt. Each failure loses its
/// shards, so without a limit a flaky store could keep a job running for ever.
const MAX_RECOVERIES: u32 = 2;
/// A send buffer is flushed once its frames have this share of their target length on average
/// (journal 038).
const FLUSH_AT_SHARE_OF_TARGET: f64 = 0.5;
/// A link is idle while its owner inserts a frame. So a node with several threads may use this many
/// links to each owner, and more if it has few owners (journal 112).
const PIPELINED_LINKS: usize = 4;

pub(crate) struct Reader {
    context: Arc<ReaderContext>,
    /// This node's owner, which is given its frames without a socket.
    owner: Arc<Owner>,
    routes: watch::Sender<Arc<RoutingTable>>,
    /// `None` if the exchange has no feedback, or there was no memory to keep it.
    feedback: Option<FeedbackCache>,
    send_buffer: SendBuffer,
    /// `None` if this reader keeps no blocks.
    sent_log: Option<SentLog>,
    /// One permit for each batch in memory. CPU permits do not limit these batches: a paused batch has
    /// no CPU permit.
    in_memory: Semaphore,
    /// Shared by the batches that are being read. The trial of inputs that a reader has crashed in
    /// holds it alone.
    reading: RwLock<()>,
}

impl Reader {
    pub fn new(context: Arc<ReaderContext>, owner: Arc<Owner>) -> Self {
        let (sizing, budgets) = (context.sizing(), &context.budgets);
        // Where memory must stand in for scratch, shards need it more than feedback does.
        let has_scratch = budgets.scratch.capacity() >= sizing.shard_bytes;
        let free_bytes = if has_scratch { 0 } else { 2 * sizing.shard_bytes };
        let feedback = (budgets.memory.try_reserve(sizing.reader.feedback_bytes, free_bytes))
            .filter(|_| sizing.exchange.uses_feedback)
            .map(|reservation| FeedbackCache::new(budgets.buffer_pool.buffer(reservation, 0)));
        let in_memory = Semaphore::new(budgets.capacity.cpu_permits() as usize);
        let send_buffer = SendBuffer::new(context.worker.timeouts.max_send_linger());
        Self {
            sent_log: SentLog::new(&context),
            context,
            owner,
            routes: watch::Sender::default(),
            feedback,
            send_buffer,
            in_memory,
            reading: RwLock::default(),
        }
    }

    /// Sends by `routes` from now on.
    pub fn follow(&self, routes: Arc<RoutingTable>) {
        self.sent_log.as_ref().inspect(|log| log.follow(&self.context, &routes));
        self.routes.send_replace(routes);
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

    /// Flushes the send buffer, whose memory is borrowed.
    pub fn reclaim_memory(self: &Arc<Self>) {
        for outgoing in self.send_buffer.flush() {
            let reader = self.clone();
            self.context.scope.spawn(async move { reader.dispatch(outgoing).await });
        }
    }

    async fn run_batch(self: Arc<Self>, read: ReadRequest, in_flight: Arc<InFlightBatch>) {
        let report_state = &self.context.report_state;
        self.context.wait_for_priority().await;
        if read.needs_trial
            && let Err(error) = Box::pin(self.try_inputs(&read, &in_flight)).await
        {
            return report_state.fail(error);
        }
        let with_others = self.reading.read().await;
        self.send_buffer.begin_batch();
        let outcome = self.read_batch(&read, &in_flight, None).await;
        drop(with_others);
        let mut awaits_store = false;
        match outcome {
            Ok((mut batch, _permits)) => {
                let routes = self.routes.borrow().clone();
                batch.reroute(&self.context, &read, routes);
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
        self.send_buffer.end_batch();
        if !self.flush_if_due(&in_flight).await {
            // The batch only waits for its frames to fill, so ask for another in its place.
            report_state.update_now(|pending| pending.held_back.insert(in_flight.batch));
        }
        if awaits_store {
            Box::pin(self.await_store(&read, &in_flight)).await;
        }
    }

    /// Tries a batch that could not be read until it can, and then lets the member work again. Others
    /// deliver that batch. Without this, a short outage would leave a gang only the members that it
    /// had spared (journal 179).
    async fn await_store(self: &Arc<Self>, read: &ReadRequest, in_flight: &Arc<InFlightBatch>) {
        let context = &self.context;
        let inputs = Arc::new(BatchInputs::for_trial(context, context.batches.inputs(read.batch)));
        loop {
            tokio::time::sleep(context.worker.timeouts.peer()).await;
            let _with_others = self.reading.read().await;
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

    /// Writes all blocks that are due for the rounds read so far. Full frames are sent at once.
    async fn write_frames(
        self: &Arc<Self>,
        mut batch: Batch,
        in_flight: &Arc<InFlightBatch>,
    ) -> Batch {
        let context = &self.context;
        if self.feedback.is_some() {
            // Acknowledgements bring feedback. If the rounds of a long batch ran ahead of them, a
            // busy owner would be sent more than an idle one (journal 117).
            drop(context.report_state.wait(Wait::Network, in_flight.sending.write()).await);
        }
        // Let this node's owner make the feedback that is due first: until it has, all readers send
        // it more than it needs.
        self.owner.wait_for_feedback().await;
        while let Some(destination) = batch.next_destination(context) {
            let outgoing = self.frame_for(&batch.routes.ownerships[destination]).await;
            let (reader, in_flight) = (self.clone(), in_flight.clone());
            let writing = context.compute(Activity::Filtering, move || {
                (reader.fill_frames(&mut batch, &in_flight, outgoing), batch)
            });
            let due;
            (due, batch) = writing.await;
            if let Some(outgoing) = due {
                self.dispatch(outgoing).await;
            }
        }
        batch
    }

    /// Writes the next blocks of `batch` into `outgoing`, and goes on with other owners' frames for
    /// as long as that needs no wait. Returns a frame that must be sent now. This blocks.
    fn fill_frames(
        &self,
        batch: &mut Batch,
        in_flight: &Arc<InFlightBatch>,
        mut outgoing: OutgoingFrame,
    ) -> Option<OutgoingFrame> {
        let context = &*self.context;
        let mut destination = batch.next_destination(context)?;
        loop {
            outgoing.batches.push(in_flight.clone());
            self.write_blocks(batch, in_flight.batch, destination, &mut outgoing);
            let is_full = outgoing.frame.block_bytes() >= context.sizing().frames.target_bytes;
            if let Some(due) = self.send_buffer.put(outgoing, is_full) {
                return Some(due);
            }
            destination = batch.next_destination(context)?;
            let ownership = &batch.routes.ownerships[destination];
            outgoing =
                self.send_buffer.take(ownership.number).or_else(|| self.borrow_frame(ownership))?;
        }
    }

    /// Adds the blocks of `batch`, which has this `number`, for `destination` to a frame, and keeps a
    /// copy if that pays. This blocks.
    fn write_blocks(
        &self,
        batch: &mut Batch,
        number: u32,
        destination: usize,
        outgoing: &mut OutgoingFrame,
    ) {
        let (context, feedback) = (&*self.context, self.feedback.as_ref());
        let start = outgoing.frame.bytes().len();
        let mut used = batch.write_blocks(context, feedback, destination, &mut outgoing.frame);
        // This node's log would be lost together with its own shards.
        let is_remote = outgoing.owner.id != context.worker.me.id;
        let Some(log) = self.sent_log.as_ref().filter(|log| is_remote && log.has_time(context))
        else {
            return;
        };
        used.retain(|message| feedback.is_some_and(|cache| !cache.is_kept(message)));
        if log.keep_feedback(context, &used) {
            feedback.inspect(|cache| cache.mark_kept(&used));
            log.keep_blocks(context, outgoing.ownership, number, &outgoing.frame.bytes()[start..]);
        }
    }

    /// Flushes the send buffer after a round of `in_flight`, or leaves that to its timer. Returns
    /// whether it has flushed.
    async fn flush_if_due(self: &Arc<Self>, in_flight: &Arc<InFlightBatch>) -> bool {
        let context = &self.context;
        let share =
            if context.budgets.memory.is_under_pressure() { 0.0 } else { FLUSH_AT_SHARE_OF_TARGET };
        match self.send_buffer.decide((context.sizing().frames.target_bytes as f64 * share) as u64)
        {
            FlushDecision::Flush(frames) => {
                self.dispatch_all(frames, in_flight.batch, Some(in_flight)).await;
                return true;
            }
            FlushDecision::StartTimer { linger, generation } => {
                let (reader, batch) = (self.clone(), in_flight.batch);
                context.scope.spawn(async move {
                    tokio::time::sleep(linger).await;
                    reader
                        .dispatch_all(reader.send_buffer.flush_generation(generation), batch, None)
                        .await;
                });
            }
            FlushDecision::Wait => {}
        }
        false
    }

    /// A buffered frame for `ownership`, or a new one once there is memory for it.
    async fn frame_for(&self, ownership: &Ownership) -> OutgoingFrame {
        match self.send_buffer.take(ownership.number) {
            Some(outgoing) => outgoing,
            None => self.new_frame(ownership).await,
        }
    }

    async fn new_frame(&self, ownership: &Ownership) -> OutgoingFrame {
        if let Some(outgoing) = self.borrow_frame(ownership) {
            return outgoing;
        }
        let (context, bytes) = (&self.context, self.context.sizing().frame_reservation_bytes());
        let reserving = context.memory.outbound.reserve(bytes);
        self.frame_in(context.report_state.wait(Wait::Network, reserving).await, ownership)
    }

    /// A new frame in borrowed memory, if there is some to spare.
    fn borrow_frame(&self, ownership: &Ownership) -> Option<OutgoingFrame> {
        let (context, bytes) = (&self.context, self.context.sizing().frame_reservation_bytes());
        let reservation = context.budgets.optional_reservation(bytes)?;
        Some(OutgoingFrame { may_wait: true, ..self.frame_in(reservation, ownership) })
    }

    fn frame_in(&self, reservation: Reservation, ownership: &Ownership) -> OutgoingFrame {
        let context = &self.context;
        let header = FrameHeader {
            attempt: context.attempt.id.0,
            reader: context.worker.me.id.0,
            wants_feedback: self.feedback.is_some().into(),
            ..FrameHeader::default()
        };
        OutgoingFrame {
            frame: Frame::new(context.frame_buffer(reservation), header),
            owner: ownership.owner.clone(),
            ownership: ownership.number,
            batches: Vec::new(),
            may_wait: false,
            failures: None,
        }
    }

    /// Dispatches `frames`, beginning with another owner for each `batch`. The batch that flushes
    /// them stays `in_flight` until all are acknowledged, which is backpressure on its reader.
    async fn dispatch_all(
        self: &Arc<Self>,
        mut frames: Vec<OutgoingFrame>,
        batch: u32,
        in_flight: Option<&Arc<InFlightBatch>>,
    ) {
        let first = (batch as usize).checked_rem(frames.len()).unwrap_or(0);
        frames.rotate_left(first);
        for mut outgoing in frames {
            outgoing.batches.extend(in_flight.cloned());
            self.dispatch(outgoing).await;
        }
    }

    /// Waits for a place in the send window, and sends `outgoing` in a task of its own.
    async fn dispatch(self: &Arc<Self>, outgoing: OutgoingFrame) {
        let (reader, window) = (self.clone(), self.context.budgets.send_window.clone());
        let share = |batch: &Arc<InFlightBatch>| batch.sending.clone().try_read_owned().ok();
        let unacknowledged: Vec<_> = outgoing.batches.iter().filter_map(share).collect();
        let permit = self.context.report_state.wait(Wait::Network, window.acquire_owned()).await;
        self.context.scope.spawn(async move {
            let OutgoingFrame { frame, owner, ownership, batches, failures, .. } = outgoing;
            let sending = reader.send(&owner, ownership, frame);
            if !reader.context.report_state.wait(Wait::Network, sending).await {
                failures.inspect(|failures| _ = failures.try_send(()));
            }
            drop((permit, unacknowledged, batches));
        });
    }

    /// Sends `frame` and waits for its acknowledgement, unless its ownership ends first. Returns
    /// false if the frame could not be delivered.
    async fn send(&self, owner: &Peer, ownership: u64, mut frame: Frame) -> bool {
        let (context, worker) = (&self.context, &self.context.worker);
        let mut routes = self.routes.subscribe();
        let (threads, owners) =
            (worker.budgets.capacity.threads as usize, routes.borrow().ownerships.len().max(1));
        let max_links = threads.div_ceil(owners).max(threads.min(PIPELINED_LINKS));
        let len = frame.bytes().len() as u64;
        let delivery = async {
            if owner.id == worker.me.id {
                return Ok(self.owner.accept(frame).await);
            }
            frame.close();
            let _waiting = context.timer.waiting(Activity::Network);
            let max_ack_bytes = 2 * context.sizing().frames.max_bytes;
            worker
                .links
                .deliver(context.scope.host(), owner, max_links, &frame, max_ack_bytes)
                .await
        };
        let ended = routes
            .wait_for(|routes| routes.ownerships.iter().all(|current| current.number != ownership));
        let delivered = tokio::select! {
            biased;
            _ = ended => return true,
            delivered = delivery => delivered,
        };
        match delivered {
            Ok(messages) => {
                let feedback_bytes: u64 =
                    messages.iter().map(|message| message.bytes.len() as u64).sum();
                tracing::trace!(len, feedback_bytes, "a frame was acknowledged");
                context.report_state.pending().costs +=
                    Costs { bytes_sent: len + feedback_bytes, feedback_bytes, ..Costs::default() };
                if let Some(feedback) = self.feedback.as_ref().filter(|_| feedback_bytes > 0) {
                    let (mut zstd, frames) = (Decompressor::default(), context.sizing().frames);
                    let decompress =
                        |message: FeedbackMessage| message.decompress(&mut zstd, frames.max_bytes);
                    feedback.insert(messages.into_iter().filter_map(decompress).collect());
                }
                true
            }
            Err(error) => {
                Event::FrameUndelivered { owner: owner.id.to_string(), error: error.to_string() }
                    .emit();
                worker.note_failure(owner.id, &error);
                context.report_state.update_now(|pending| pending.cannot_reach.insert(owner.id));
                false
            }
        }
    }
}
