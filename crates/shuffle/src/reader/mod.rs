//! Reading a batch, and sending each owner what it is owed.
//!
//! ```text
//!   fetch ► turn ► Batch: read, pack ► SendBuffer: frames fill ► window ► owners
//!                               ▲                                    │
//!                               └───────── FeedbackCache: cut-offs ◄────────┘
//! ```
//!
//! A reader makes no promise that its frames arrive. Owners know what they lack.

mod batch;
mod crash_marker;
mod feedback;
mod inputs;
mod preemption;
mod prefetch;
mod send_buffer;

use std::{collections::BTreeSet, sync::Arc};

use gridshift_events::Event;
use gridshift_runtime::Peer;
use gridshift_timing::Activity;
use tokio::sync::{Semaphore, watch};

use self::{
    feedback::FeedbackCache,
    send_buffer::{InFlightBatch, OutgoingFrame, SendBuffer},
};
use crate::{
    Wait,
    owner::Owner,
    wire::{
        Ownership, ReadRequest, RoutingTable,
        frame::{Frame, FrameHeader},
    },
    worker::AttemptContext,
};

pub(crate) struct Reader {
    context: Arc<AttemptContext>,
    /// Frames for this node go to its owner without touching a socket.
    owner: Arc<Owner>,
    routes: watch::Sender<Arc<RoutingTable>>,
    /// `None` if there was no room to keep cut-offs.
    sieves: Option<FeedbackCache>,
    send_buffer: SendBuffer,
    /// One permit for each batch in memory. Paused batches hold no turn, so turns do not limit them.
    in_memory: Semaphore,
}

impl Reader {
    pub fn new(context: Arc<AttemptContext>, owner: Arc<Owner>) -> Self {
        let (sizing, budgets) = (context.sizing(), &context.budgets);
        // Where memory must stand in for scratch, the shards need it more.
        let kept_bytes = if budgets.scratch.capacity() < sizing.shard_bytes {
            2 * sizing.shard_bytes
        } else {
            0
        };
        let reservation =
            budgets.memory.try_reserve(sizing.sieves_bytes, kept_bytes).filter(|_| sizing.sieve);
        let sieves = reservation
            .map(|reservation| FeedbackCache::new(budgets.buffer_pool.buffer(reservation, 0)));
        let in_memory = Semaphore::new(budgets.capacity.cpu_permits() as usize);
        let (routes, send_buffer) = Default::default();
        Self { context, owner, routes, sieves, send_buffer, in_memory }
    }

    pub fn follow(&self, routes: Arc<RoutingTable>) {
        self.routes.send_replace(routes);
    }

    pub fn start(self: &Arc<Self>, read: ReadRequest) {
        if let Some(ticket) = InFlightBatch::issue(&self.context.report_state, read.batch) {
            self.context.scope.spawn(self.clone().serve(read, ticket));
        }
    }

    /// How many more batches like those that it is `reading` would fill the store's request window.
    pub fn batches_ahead(&self, reading: &BTreeSet<u32>) -> u32 {
        let (context, sizing) = (&self.context, self.context.sizing());
        // A folded batch is long, and fetches its own later rounds.
        let Some(fetch) = sizing.read_memory.fetch.filter(|_| !sizing.fold) else { return 0 };
        let inputs: usize = reading.iter().map(|&batch| context.batches.inputs(batch).len()).sum();
        let inputs = (inputs / reading.len().max(1)) as u32;
        let requests = (fetch.requests * inputs).div_ceil(sizing.read_inputs).max(1);
        context.source.request_window() / requests
    }

    /// Sends the frames that wait. Their memory is borrowed, and the next batch may hang in the store.
    pub fn reclaim_memory(self: &Arc<Self>) {
        for shipment in self.send_buffer.clear() {
            let reader = self.clone();
            self.context.scope.spawn(async move { reader.dispatch(shipment).await });
        }
    }

    async fn serve(self: Arc<Self>, read: ReadRequest, ticket: Arc<InFlightBatch>) {
        let (context, budgets) = (&self.context, &self.context.budgets);
        context.wait_for_priority().await;
        self.send_buffer.expect(ticket.batch);
        if let Err(error) = self.read_and_pack(read, &ticket).await {
            context.report_state.fail(error);
        }
        let enough_bytes = if budgets.memory.is_under_pressure() {
            0
        } else {
            context.sizing().frame_target_bytes / 2
        };
        let Some(mut shipments) = self.send_buffer.packed(ticket.batch, enough_bytes) else {
            context.report_state.update_now(|pending| pending.held_back.insert(ticket.batch));
            return;
        };
        // Each reader begins with another owner.
        let first = (ticket.batch as usize).checked_rem(shipments.len()).unwrap_or(0);
        shipments.rotate_left(first);
        for mut shipment in shipments {
            shipment.tickets.push(ticket.clone());
            self.dispatch(shipment).await;
        }
    }

    /// Reads a batch, and packs all that it owes.
    async fn read_and_pack(
        self: &Arc<Self>,
        read: ReadRequest,
        ticket: &Arc<InFlightBatch>,
    ) -> gridshift_formats::Result<()> {
        let (context, sizing) = (&self.context, self.context.sizing());
        let (mut batch, mut routes, _permits) = self.read_batch(&read).await?;
        // If an owner was lost meanwhile, this spares its heirs a second read.
        let newest = self.routes.borrow().clone();
        if newest.ownerships != routes.ownerships && batch.reroute(context, &read, &newest) {
            routes = newest;
        }

        // Every reader is sending too much until this node has made its cut-offs.
        self.owner.give_way_to_samples().await;

        while let Some(creditor) = batch.next_creditor() {
            let mut shipment = self.shipment_for(&routes.ownerships[creditor]).await;
            shipment.tickets.push(ticket.clone());
            let (reader, routes) = (self.clone(), routes.clone());
            let packing = context.compute(Activity::Filtering, move || {
                batch.pack(&reader.context, reader.sieves.as_ref(), &routes, &mut shipment.frame);
                (batch, shipment)
            });
            (batch, shipment) = context.worker.stragglers.during(packing).await;
            let is_full = shipment.frame.block_bytes() >= sizing.frame_target_bytes;
            if let Some(shipment) = self.send_buffer.keep(shipment, is_full) {
                self.dispatch(shipment).await;
            }
        }
        Ok(())
    }

    /// A frame that is waiting for `ownership`, or a new one once there is room.
    async fn shipment_for(&self, ownership: &Ownership) -> OutgoingFrame {
        if let Some(shipment) = self.send_buffer.take(ownership.number) {
            return shipment;
        }
        let (context, bytes) = (&self.context, self.context.sizing().frame_reservation_bytes());
        let (reservation, may_wait) = match context.budgets.optional_reservation(bytes) {
            Some(reservation) => (reservation, true),
            None => (
                context
                    .report_state
                    .wait(Wait::Network, context.memory.outbound.reserve(bytes))
                    .await,
                false,
            ),
        };
        let (attempt, reader) = (context.attempt.id.0, context.worker.me.id.0);
        let header = FrameHeader {
            attempt,
            reader,
            sieves: self.sieves.is_some().into(),
            ..FrameHeader::default()
        };
        let frame = Frame::new(context.frame_buffer(reservation), header);
        OutgoingFrame {
            frame,
            owner: ownership.owner.clone(),
            ownership: ownership.number,
            tickets: Vec::new(),
            may_wait,
        }
    }

    /// Waits for a place in the window, and lets `shipment` go its way.
    async fn dispatch(self: &Arc<Self>, shipment: OutgoingFrame) {
        let (reader, window) = (self.clone(), self.context.budgets.send_window.clone());
        let permit = self.context.report_state.wait(Wait::Network, window.acquire_owned()).await;
        self.context.scope.spawn(async move {
            let OutgoingFrame { frame, owner, ownership, tickets, .. } = shipment;
            reader
                .context
                .report_state
                .wait(Wait::Network, reader.send(&owner, ownership, frame))
                .await;
            drop((permit, tickets));
        });
    }

    /// Sends `frame`, unless its ownership ends first.
    async fn send(&self, owner: &Peer, ownership: u64, mut frame: Frame) {
        let (context, worker) = (&self.context, &self.context.worker);
        let mut routes = self.routes.subscribe();
        // Few peers with many cores need several links each to keep the cores busy.
        let lanes = (worker.budgets.capacity.threads as usize)
            .div_ceil(routes.borrow().ownerships.len().max(1));
        let len = frame.bytes().len() as u64;
        let _awaiting = worker.stragglers.awaiting(owner.id, len);
        let delivery = async {
            if owner.id == worker.me.id {
                return Ok(self.owner.accept(frame).await);
            }
            frame.close();
            let _waiting = context.timer.waiting(Activity::Network);
            let longest_answer = 2 * context.sizing().frame_bytes;
            worker.links.deliver(context.scope.host(), owner, lanes, &frame, longest_answer).await
        };
        let ended =
            routes.wait_for(|routes| routes.ownerships.iter().all(|t| t.number != ownership));
        let delivered = tokio::select! {
            biased;
            _ = ended => return,
            delivered = delivery => delivered,
        };
        match delivered {
            Ok(cutoffs) => {
                context.report_state.pending().costs.bytes_sent += len;
                if let Some(sieves) = &self.sieves {
                    sieves.learn(cutoffs);
                }
            }
            Err(error) => {
                Event::FrameUndelivered { owner: owner.id.to_string(), error: error.to_string() }
                    .emit();
                worker.note_failure(owner.id, &error);
                context.report_state.update_now(|pending| pending.cannot_reach.insert(owner.id));
            }
        }
    }
}
