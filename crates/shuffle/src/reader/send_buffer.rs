//! Frames that wait to be filled.
//!
//! ```text
//!   batch      1   2   3   4   5   6   7   8   9  10  11  12  13
//!   frames     ▪   ▪   ▪   ▪   ▪───▪   ▪───▪───▪   ▪───▪───▪───▪
//! ```
//!
//! A network charges for each frame, and what one batch owes one of a hundred owners, once it is
//! sieved, is not worth a message. So its blocks stay at the send_buffer, and the next batch's join them.
//! All frames leave together, so that no owner seems to be behind the others.
//!
//! Frames wait only for the batch that began last. An earlier one that is still not packed may hang
//! in the store, and the leader would then have all that waited for it read again.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_runtime::Peer;
use parking_lot::Mutex;

use crate::{wire::frame::Frame, worker::ReportState};

/// Owners make cut-offs from what has arrived, and readers learn of them from the answers to
/// frames. So for each batch that a reader holds back, it must have sent this many.
const SENT_FOR_EACH_HELD: u32 = 2;

/// A batch counts as being read for as long as its ticket lives.
pub(super) struct InFlightBatch {
    pub batch: u32,
    report_state: Arc<ReportState>,
}

impl InFlightBatch {
    /// `None` if `batch` is being read already.
    pub fn issue(report_state: &Arc<ReportState>, batch: u32) -> Option<Arc<Self>> {
        let is_new = report_state.pending().reading.insert(batch);
        is_new.then(|| Arc::new(Self { batch, report_state: report_state.clone() }))
    }
}

impl Drop for InFlightBatch {
    fn drop(&mut self) {
        self.report_state.update_now(|pending| {
            pending.reading.remove(&self.batch);
            pending.held_back.remove(&self.batch);
        });
    }
}

/// A frame, where it is going, and the batches that are not delivered until it is.
pub(super) struct OutgoingFrame {
    pub frame: Frame,
    pub owner: Peer,
    pub ownership: u64,
    pub tickets: Vec<Arc<InFlightBatch>>,
    /// Not if it is in the attempt's minimum reservation, which the next frame may need.
    pub may_wait: bool,
}

#[derive(Default)]
pub(super) struct SendBuffer(Mutex<Pending>);

#[derive(Default)]
struct Pending {
    /// By ownership. There are several if threads pack for one ownership at the same time.
    shipments: BTreeMap<u64, Vec<OutgoingFrame>>,
    /// The batch that began last, until it is packed.
    coming: Option<u32>,
    /// Batches that were packed since frames last left, and before.
    held: u32,
    sent: u32,
    /// Some frame could not wait, so the others must not.
    is_overdue: bool,
}

impl SendBuffer {
    /// `batch` has begun. [`Self::packed`] must follow.
    pub fn expect(&self, batch: u32) {
        self.0.lock().coming = Some(batch);
    }

    /// A frame for `ownership` that has room left.
    pub fn take(&self, ownership: u64) -> Option<OutgoingFrame> {
        self.0.lock().shipments.get_mut(&ownership)?.pop()
    }

    /// Keeps `shipment`, or gives it back if it must leave now.
    pub fn keep(&self, shipment: OutgoingFrame, is_full: bool) -> Option<OutgoingFrame> {
        let mut quay = self.0.lock();
        if is_full || !shipment.may_wait {
            quay.is_overdue = true;
            return Some(shipment);
        }
        quay.shipments.entry(shipment.ownership).or_default().push(shipment);
        None
    }

    /// `batch` is packed. Returns all frames if it is time for them: at the latest when they
    /// have `enough_bytes` on average.
    pub fn packed(&self, batch: u32, enough_bytes: u64) -> Option<Vec<OutgoingFrame>> {
        let mut quay = self.0.lock();
        quay.coming.take_if(|coming| *coming == batch);
        quay.held += 1;
        let shipments = quay.shipments.values().flatten();
        let (count, bytes) = shipments
            .fold((0, 0), |(n, bytes), shipment| (n + 1, bytes + shipment.frame.block_bytes()));
        let may_wait = quay.coming.is_some()
            && !quay.is_overdue
            && (quay.held + 1) * SENT_FOR_EACH_HELD <= quay.sent
            && bytes < count * enough_bytes;
        (!may_wait).then(|| quay.clear())
    }

    /// Returns all frames, however short they are.
    pub fn clear(&self) -> Vec<OutgoingFrame> {
        self.0.lock().clear()
    }
}

impl Pending {
    fn clear(&mut self) -> Vec<OutgoingFrame> {
        self.sent += std::mem::take(&mut self.held);
        self.is_overdue = false;
        std::mem::take(&mut self.shipments).into_values().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::frame::{BlockHeader, FrameHeader};
    use gridshift_runtime::{BufferPool, MemoryPool, NodeId};

    const AMPLE_BYTES: u64 = 1 << 20;

    /// Packs a block for one ownership, and says how many batches' blocks then leave.
    fn pack(
        send_buffer: &SendBuffer,
        report_state: &Arc<ReportState>,
        batch: u32,
        enough_bytes: u64,
    ) -> Option<usize> {
        let mut shipment = send_buffer.take(1).unwrap_or_else(|| {
            let reservation = MemoryPool::new(4096).try_reserve(4096, 0).unwrap();
            let buffer = Arc::new(BufferPool::new(4096)).buffer(reservation, 4096);
            let (frame, owner) = (
                Frame::new(buffer, FrameHeader::default()),
                Peer { id: NodeId(1), address: "".into() },
            );
            OutgoingFrame { frame, owner, ownership: 1, tickets: Vec::new(), may_wait: true }
        });
        shipment.frame.push(|_| BlockHeader { batch, ..BlockHeader::default() });
        shipment.tickets.extend(InFlightBatch::issue(report_state, batch));
        assert!(send_buffer.keep(shipment, false).is_none());
        Some(send_buffer.packed(batch, enough_bytes)?[0].frame.blocks().count())
    }

    #[test]
    fn frames_wait_longer_and_longer_but_never_for_a_batch_that_has_not_begun() {
        let (send_buffer, report_state) = (SendBuffer::default(), Arc::default());
        (0..22).for_each(|batch| send_buffer.expect(batch));
        let sent =
            (0..21).filter_map(|batch| pack(&send_buffer, &report_state, batch, AMPLE_BYTES));
        assert_eq!(sent.collect::<Vec<_>>(), [1, 1, 1, 1, 2, 3, 4, 6]);
        assert_eq!(report_state.pending().reading, [19, 20].into(), "they are not delivered yet");
        assert_eq!(pack(&send_buffer, &report_state, 21, AMPLE_BYTES), Some(3));
        assert!(report_state.pending().reading.is_empty());
    }

    #[test]
    fn frames_that_wait_for_a_stuck_batch_can_be_sent_without_it() {
        let (send_buffer, report_state) = (SendBuffer::default(), Arc::default());
        (0..6).for_each(|batch| send_buffer.expect(batch));
        let sent: Vec<_> =
            (0..5).map(|batch| pack(&send_buffer, &report_state, batch, AMPLE_BYTES)).collect();
        assert_eq!((sent[4], send_buffer.clear().len()), (None, 1));
        assert!(report_state.pending().reading.is_empty());
    }

    #[test]
    fn frames_do_not_wait_for_a_batch_that_was_overtaken() {
        let (send_buffer, report_state) = (SendBuffer::default(), Arc::default());
        (0..6).for_each(|batch| send_buffer.expect(batch));
        let sent = (1..6).filter_map(|batch| pack(&send_buffer, &report_state, batch, AMPLE_BYTES));
        assert_eq!(sent.sum::<usize>(), 5);
    }

    #[test]
    fn frames_that_are_long_enough_leave() {
        let (send_buffer, report_state) = (SendBuffer::default(), Arc::default());
        (0..99).for_each(|batch| send_buffer.expect(batch));
        let three_blocks = 3 * size_of::<BlockHeader>() as u64;
        let sent =
            (0..30).filter_map(|batch| pack(&send_buffer, &report_state, batch, three_blocks));
        assert_eq!(sent.max(), Some(3));
    }
}
