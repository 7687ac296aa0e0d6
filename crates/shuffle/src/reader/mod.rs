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
use gridshift_timing::Activity;
use tokio::sync::{Semaphore, watch};

use self::{
    feedback::FeedbackCache,
    send_buffer::{InFlightBatch, OutgoingFrame, SendBuffer},
};
use crate::{
    Peer, Wait,
    desk::Desk,
    frame::{Frame, FrameHeader},
    owner::Owner,
    protocol::{Read, Routes, Tenure},
};

pub(crate) struct Reader {
    desk: Arc<Desk>,
    /// Frames for this node go to its owner without touching a socket.
    owner: Arc<Owner>,
    routes: watch::Sender<Arc<Routes>>,
    /// `None` if there was no room to keep cut-offs.
    sieves: Option<FeedbackCache>,
    send_buffer: SendBuffer,
    /// One permit for each batch in memory. Paused batches hold no turn, so turns do not limit them.
    in_memory: Semaphore,
}

impl Reader {
    pub fn new(desk: Arc<Desk>, owner: Arc<Owner>) -> Self {
        let (sizing, budgets) = (desk.sizing(), &desk.site.budgets);
        // Where memory must stand in for scratch, the shards need it more.
        let kept_bytes = if budgets.scratch.capacity() < sizing.shard_bytes {
            2 * sizing.shard_bytes
        } else {
            0
        };
        let room = budgets.memory.take(sizing.sieves_bytes, kept_bytes).filter(|_| sizing.sieve);
        let sieves = room.map(|room| FeedbackCache::new(budgets.recycler.buffer(room, 0)));
        let in_memory = Semaphore::new(budgets.capacity.turns() as usize);
        let (routes, send_buffer) = Default::default();
        Self { desk, owner, routes, sieves, send_buffer, in_memory }
    }

    pub fn follow(&self, routes: Arc<Routes>) {
        self.routes.send_replace(routes);
    }

    pub fn start(self: &Arc<Self>, read: Read) {
        if let Some(ticket) = InFlightBatch::issue(&self.desk.outbox, read.batch) {
            self.desk.scope.spawn(self.clone().serve(read, ticket));
        }
    }

    /// How many more batches like those that it is `reading` would fill the store's request window.
    pub fn batches_ahead(&self, reading: &BTreeSet<u32>) -> u32 {
        let (desk, sizing) = (&self.desk, self.desk.sizing());
        // A folded batch is long, and fetches its own later rounds.
        let Some(fetch) = sizing.read_memory.fetch.filter(|_| !sizing.fold) else { return 0 };
        let inputs: usize = reading.iter().map(|&batch| desk.batches.inputs(batch).len()).sum();
        let inputs = (inputs / reading.len().max(1)) as u32;
        let requests = (fetch.requests * inputs).div_ceil(sizing.read_inputs).max(1);
        desk.source.request_window() / requests
    }

    /// Sends the frames that wait. Their memory is borrowed, and the next batch may hang in the store.
    pub fn make_way(self: &Arc<Self>) {
        for shipment in self.send_buffer.clear() {
            let reader = self.clone();
            self.desk.scope.spawn(async move { reader.dispatch(shipment).await });
        }
    }

    async fn serve(self: Arc<Self>, read: Read, ticket: Arc<InFlightBatch>) {
        let (desk, budgets) = (&self.desk, &self.desk.site.budgets);
        desk.give_way().await;
        self.send_buffer.expect(ticket.batch);
        if let Err(error) = self.read_and_pack(read, &ticket).await {
            desk.outbox.give_up(error);
        }
        let enough_bytes =
            if budgets.memory.is_claimed() { 0 } else { desk.sizing().frame_target_bytes / 2 };
        let Some(mut shipments) = self.send_buffer.packed(ticket.batch, enough_bytes) else {
            desk.outbox.tell(|notes| notes.held_back.insert(ticket.batch));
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
        read: Read,
        ticket: &Arc<InFlightBatch>,
    ) -> gridshift_formats::Result<()> {
        let (desk, sizing) = (&self.desk, self.desk.sizing());
        let (mut batch, mut routes, _permits) = self.read_batch(&read).await?;
        // If an owner was lost meanwhile, this spares its heirs a second read.
        let newest = self.routes.borrow().clone();
        if newest.tenures != routes.tenures && batch.reroute(desk, &read, &newest) {
            routes = newest;
        }

        // Every reader is sending too much until this node has made its cut-offs.
        self.owner.give_way_to_samples().await;

        while let Some(creditor) = batch.next_creditor() {
            let mut shipment = self.shipment_for(&routes.tenures[creditor]).await;
            shipment.tickets.push(ticket.clone());
            let (reader, routes) = (self.clone(), routes.clone());
            let packing = desk.compute(Activity::Filtering, move || {
                batch.pack(&reader.desk, reader.sieves.as_ref(), &routes, &mut shipment.frame);
                (batch, shipment)
            });
            (batch, shipment) = desk.site.drag.during(packing).await;
            let is_full = shipment.frame.block_bytes() >= sizing.frame_target_bytes;
            if let Some(shipment) = self.send_buffer.keep(shipment, is_full) {
                self.dispatch(shipment).await;
            }
        }
        Ok(())
    }

    /// A frame that is waiting for `tenure`, or a new one once there is room.
    async fn shipment_for(&self, tenure: &Tenure) -> OutgoingFrame {
        if let Some(shipment) = self.send_buffer.take(tenure.number) {
            return shipment;
        }
        let (desk, bytes) = (&self.desk, self.desk.sizing().frame_room_bytes());
        let (room, may_wait) = match desk.site.budgets.spare_room(bytes) {
            Some(room) => (room, true),
            None => (desk.outbox.wait(Wait::Network, desk.outbound.take(bytes)).await, false),
        };
        let (attempt, reader) = (desk.attempt.id.0, desk.site.me.id.0);
        let header = FrameHeader {
            attempt,
            reader,
            sieves: self.sieves.is_some().into(),
            ..FrameHeader::default()
        };
        let frame = Frame::new(desk.frame_buffer(room), header);
        OutgoingFrame {
            frame,
            owner: tenure.owner.clone(),
            tenure: tenure.number,
            tickets: Vec::new(),
            may_wait,
        }
    }

    /// Waits for a place in the window, and lets `shipment` go its way.
    async fn dispatch(self: &Arc<Self>, shipment: OutgoingFrame) {
        let (reader, window) = (self.clone(), self.desk.site.budgets.window.clone());
        let permit = self.desk.outbox.wait(Wait::Network, window.acquire_owned()).await;
        self.desk.scope.spawn(async move {
            let OutgoingFrame { frame, owner, tenure, tickets, .. } = shipment;
            reader.desk.outbox.wait(Wait::Network, reader.send(&owner, tenure, frame)).await;
            drop((permit, tickets));
        });
    }

    /// Sends `frame`, unless its tenure ends first.
    async fn send(&self, owner: &Peer, tenure: u64, mut frame: Frame) {
        let (desk, site) = (&self.desk, &self.desk.site);
        let mut routes = self.routes.subscribe();
        // Few peers with many cores need several links each to keep the cores busy.
        let lanes =
            (site.budgets.capacity.threads as usize).div_ceil(routes.borrow().tenures.len().max(1));
        let len = frame.bytes().len() as u64;
        let _awaiting = site.drag.awaiting(owner.id, len);
        let delivery = async {
            if owner.id == site.me.id {
                return Ok(self.owner.accept(frame).await);
            }
            frame.close();
            let _waiting = desk.timer.waiting(Activity::Network);
            let longest_answer = 2 * desk.sizing().frame_bytes;
            site.links.deliver(desk.scope.host(), owner, lanes, &frame, longest_answer).await
        };
        let ended = routes.wait_for(|routes| routes.tenures.iter().all(|t| t.number != tenure));
        let delivered = tokio::select! {
            biased;
            _ = ended => return,
            delivered = delivery => delivered,
        };
        match delivered {
            Ok(cutoffs) => {
                desk.outbox.notes().costs.bytes_sent += len;
                if let Some(sieves) = &self.sieves {
                    sieves.learn(cutoffs);
                }
            }
            Err(error) => {
                Event::FrameUndelivered { owner: owner.id.to_string(), error: error.to_string() }
                    .emit();
                site.note_failure(owner.id, &error);
                desk.outbox.tell(|notes| notes.cannot_reach.insert(owner.id));
            }
        }
    }
}
