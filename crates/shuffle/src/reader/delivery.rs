//! Sending frames to their owners, and taking in the feedback that comes back.

use std::{convert::Infallible, sync::Arc};

use gridshift_events::Event;
use gridshift_runtime::Peer;
use gridshift_storage::Costs;
use gridshift_timing::Activity;
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

use super::{
    Reader,
    in_flight::InFlightBatch,
    log::{EntryKind, Parcel},
};
use crate::{
    Wait,
    health::Work,
    wire::{
        Ownership,
        frame::{Frame, FrameHeader, HEADER_LEN},
        link::FeedbackMessage,
    },
};

/// How often in each linger time the log is asked for blocks that have waited long enough.
const CHECKS_PER_LINGER: u32 = 4;

impl Reader {
    /// Sends the frames that are due in the log, each in a task of its own.
    pub(super) async fn deliver_log(self: Arc<Self>) -> Infallible {
        loop {
            while let Some(parcel) = self.log.take() {
                let frame = self.new_frame().await;
                let permit = self.place_in_window().await;
                self.context.scope.spawn(self.clone().deliver(parcel, frame, permit));
            }
            timeout(self.log.linger(1) / CHECKS_PER_LINGER, self.log.has_work.notified())
                .await
                .ok();
        }
    }

    async fn deliver(
        self: Arc<Self>,
        mut parcel: Parcel,
        mut frame: Frame,
        _permit: OwnedSemaphorePermit,
    ) {
        let mut is_intact = self.log.load(&parcel, &mut frame, false);
        if is_intact.is_none() {
            let reader = self.clone();
            let load = move || (reader.log.load(&parcel, &mut frame, true), parcel, frame);
            (is_intact, parcel, frame) = self.context.compute_frame(Activity::Spill, load).await;
        }
        let Ownership { owner, number, .. } = &*parcel.ownership;
        let has_arrived = frame.block_bytes() == 0 || self.send(owner, *number, frame).await;
        self.log.end(&parcel, is_intact == Some(true), has_arrived);
    }

    /// Sends a frame that is not queued in the log, in a task of its own. Its batch stays `in_flight`
    /// until it is acknowledged, which is backpressure on the reader.
    pub(super) async fn send_directly(
        self: &Arc<Self>,
        ownership: &Ownership,
        frame: Frame,
        in_flight: Arc<InFlightBatch>,
    ) {
        let (reader, owner, number) = (self.clone(), ownership.owner.clone(), ownership.number);
        let unacknowledged = in_flight.sending.clone().try_read_owned();
        let permit = self.place_in_window().await;
        self.context.scope.spawn(async move {
            reader.send(&owner, number, frame).await;
            drop((permit, unacknowledged, in_flight));
        });
    }

    /// Waits for a place in the send window. Whoever waits here has its frame's memory already.
    async fn place_in_window(&self) -> OwnedSemaphorePermit {
        let acquiring = self.context.budgets.send_window.clone().acquire_owned();
        let permit = self.context.report_state.wait(Wait::Network, acquiring).await;
        permit.expect("the window is never closed")
    }

    /// An empty frame, once there is memory for it.
    pub(super) async fn new_frame(&self) -> Frame {
        let context = &self.context;
        let reserving = context.memory.outbound.reserve(context.sizing().frame_reservation_bytes());
        let reservation = context.report_state.wait(Wait::Network, reserving).await;
        Frame::new(context.frame_buffer(reservation), self.frame_header())
    }

    /// A frame without room for blocks, if there is memory for it. It asks an owner for feedback.
    pub(super) fn empty_frame(&self) -> Option<Frame> {
        let budgets = &self.context.budgets;
        let reservation = budgets.memory.try_reserve(HEADER_LEN as u64, 0)?;
        Some(Frame::new(budgets.buffer_pool.buffer(reservation, HEADER_LEN), self.frame_header()))
    }

    fn frame_header(&self) -> FrameHeader {
        FrameHeader {
            attempt: self.context.attempt.id.0,
            reader: self.context.worker.me.id.0,
            wants_feedback: self.feedback.is_some().into(),
            ..FrameHeader::default()
        }
    }

    /// Sends `frame` and waits for its acknowledgement, unless its ownership ends first. Returns
    /// false if the frame could not be delivered.
    pub(super) async fn send(
        self: &Arc<Self>,
        owner: &Peer,
        ownership: u64,
        mut frame: Frame,
    ) -> bool {
        let (context, worker) = (&self.context, &self.context.worker);
        let mut current = self.log.ownerships.subscribe();
        let max_links = context.max_links(current.borrow().len());
        let len = frame.bytes().len() as u64;
        let delivery = async {
            if owner.id == worker.me.id {
                return Ok((self.owner.accept(frame).await, None));
            }
            frame.close();
            let _waiting = context.timer.waiting(Activity::Network);
            let (host, max_ack_bytes) =
                (context.scope.host(), 2 * context.sizing().frames.max_bytes);
            // An empty frame waits for feedback, and not for its link.
            let clock = context.report_state.links.to(owner.id).filter(|_| frame.block_bytes() > 0);
            let _running = clock.as_ref().map(|clock| clock.begin(Work::Task));
            let messages =
                worker.links.deliver(host, owner, max_links, &frame, max_ack_bytes).await;
            messages.map(|messages| (messages, Some(frame)))
        };
        let delivered = tokio::select! {
            biased;
            _ = current.wait_for(|current| !current.contains(&ownership)) => return true,
            delivered = context.report_state.wait(Wait::Network, delivery) => delivered,
        };
        match delivered {
            // The frame's reservation covers the messages.
            Ok((messages, _frame)) => {
                let feedback_bytes: u64 =
                    messages.iter().map(|message| message.bytes.len() as u64).sum();
                tracing::trace!(len, feedback_bytes, "a frame was acknowledged");
                context.report_state.pending().costs +=
                    Costs { bytes_sent: len + feedback_bytes, feedback_bytes, ..Costs::default() };
                if feedback_bytes > 0 {
                    let reader = self.clone();
                    context
                        .compute_frame(Activity::Filtering, move || reader.learn(messages))
                        .await;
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

    /// Logs the feedback of one acknowledgement, and only then lets blocks be written with it. This blocks.
    fn learn(&self, mut messages: Vec<FeedbackMessage>) {
        let Some(cache) = &self.feedback else { return };
        let max_bytes = self.context.sizing().frames.max_bytes;
        let (max_len, mut entry) = (max_bytes as usize - HEADER_LEN, Vec::new());
        if self.log.keeps_feedback() {
            messages.retain(|message| {
                let header = message.block_header();
                let len = size_of_val(&header) + message.bytes.len().next_multiple_of(8);
                if entry.len() + len > max_len {
                    self.log.append(EntryKind::Feedback, &std::mem::take(&mut entry), false);
                }
                if len <= max_len {
                    entry.extend(bytemuck::bytes_of(&header));
                    entry.extend(&message.bytes[..]);
                    entry.resize(entry.len().next_multiple_of(8), 0);
                }
                len <= max_len
            });
            self.log.append(EntryKind::Feedback, &entry, false);
        }
        let decompress = |message: FeedbackMessage| message.decompress(max_bytes);
        cache.insert(messages.into_iter().filter_map(decompress).collect());
    }
}
