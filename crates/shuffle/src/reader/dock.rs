//! Frames that wait to be filled.
//!
//! ```text
//!   batch      1   2   3   4   5   6   7   8   9  10  11  12  13
//!   frames     ▪   ▪   ▪   ▪   ▪───▪   ▪───▪───▪   ▪───▪───▪───▪
//! ```
//!
//! A network charges for each frame, and what one batch owes one of a hundred owners, once it is
//! sieved, is not worth a message. So its parcels stay at the dock, and the next batch's join them.
//! All frames leave together, so that no owner seems to be behind the others.
//!
//! Frames wait only for the batch that began last. An earlier one that is still not packed may hang
//! in the store, and the leader would then have all that waited for it read again.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use crate::{Peer, frame::Frame, outbox::Outbox};

/// Owners make cut-offs from what has arrived, and readers learn of them from the answers to
/// frames. So for each batch that a reader holds back, it must have sent this many.
const SENT_FOR_EACH_HELD: u32 = 2;

/// A batch counts as being read for as long as its ticket lives.
pub(super) struct Ticket {
    pub batch: u32,
    outbox: Arc<Outbox>,
}

impl Ticket {
    /// `None` if `batch` is being read already.
    pub fn issue(outbox: &Arc<Outbox>, batch: u32) -> Option<Arc<Self>> {
        let is_new = outbox.notes().reading.insert(batch);
        is_new.then(|| Arc::new(Self { batch, outbox: outbox.clone() }))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.outbox.tell(|notes| {
            notes.reading.remove(&self.batch);
            notes.held_back.remove(&self.batch);
        });
    }
}

/// A frame, where it is going, and the batches that are not delivered until it is.
pub(super) struct Shipment {
    pub frame: Frame,
    pub owner: Peer,
    pub tenure: u64,
    pub tickets: Vec<Arc<Ticket>>,
    /// Not if it is in the attempt's ration, which the next frame may need.
    pub may_wait: bool,
}

#[derive(Default)]
pub(super) struct Dock(Mutex<Quay>);

#[derive(Default)]
struct Quay {
    /// By tenure. There are several if threads pack for one tenure at the same time.
    shipments: BTreeMap<u64, Vec<Shipment>>,
    /// The batch that began last, until it is packed.
    coming: Option<u32>,
    /// Batches that were packed since frames last left, and before.
    held: u32,
    sent: u32,
    /// Some frame could not wait, so the others must not.
    is_overdue: bool,
}

impl Dock {
    /// `batch` has begun. [`Self::packed`] must follow.
    pub fn expect(&self, batch: u32) {
        self.0.lock().coming = Some(batch);
    }

    /// A frame for `tenure` that has room left.
    pub fn take(&self, tenure: u64) -> Option<Shipment> {
        self.0.lock().shipments.get_mut(&tenure)?.pop()
    }

    /// Keeps `shipment`, or gives it back if it must leave now.
    pub fn keep(&self, shipment: Shipment, is_full: bool) -> Option<Shipment> {
        let mut quay = self.0.lock();
        if is_full || !shipment.may_wait {
            quay.is_overdue = true;
            return Some(shipment);
        }
        quay.shipments.entry(shipment.tenure).or_default().push(shipment);
        None
    }

    /// `batch` is packed. Returns all frames if it is time for them: at the latest when they
    /// have `enough_bytes` on average.
    pub fn packed(&self, batch: u32, enough_bytes: u64) -> Option<Vec<Shipment>> {
        let mut quay = self.0.lock();
        quay.coming.take_if(|coming| *coming == batch);
        quay.held += 1;
        let shipments = quay.shipments.values().flatten();
        let (count, bytes) = shipments
            .fold((0, 0), |(n, bytes), shipment| (n + 1, bytes + shipment.frame.parcel_bytes()));
        let may_wait = quay.coming.is_some()
            && !quay.is_overdue
            && (quay.held + 1) * SENT_FOR_EACH_HELD <= quay.sent
            && bytes < count * enough_bytes;
        (!may_wait).then(|| quay.clear())
    }

    /// Returns all frames, however short they are.
    pub fn clear(&self) -> Vec<Shipment> {
        self.0.lock().clear()
    }
}

impl Quay {
    fn clear(&mut self) -> Vec<Shipment> {
        self.sent += std::mem::take(&mut self.held);
        self.is_overdue = false;
        std::mem::take(&mut self.shipments).into_values().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        NodeId,
        budget::{Pool, Recycler},
        frame::{Header, Label},
    };

    const AMPLE_BYTES: u64 = 1 << 20;

    /// Packs a parcel for one tenure, and says how many batches' parcels then leave.
    fn pack(dock: &Dock, outbox: &Arc<Outbox>, batch: u32, enough_bytes: u64) -> Option<usize> {
        let mut shipment = dock.take(1).unwrap_or_else(|| {
            let room = Pool::new(4096).take(4096, 0).unwrap();
            let buffer = Arc::new(Recycler::new(4096)).buffer(room, 4096);
            let (frame, owner) =
                (Frame::new(buffer, Header::default()), Peer { id: NodeId(1), address: "".into() });
            Shipment { frame, owner, tenure: 1, tickets: Vec::new(), may_wait: true }
        });
        shipment.frame.push(|_| Label { batch, ..Label::default() });
        shipment.tickets.extend(Ticket::issue(outbox, batch));
        assert!(dock.keep(shipment, false).is_none());
        Some(dock.packed(batch, enough_bytes)?[0].frame.parcels().count())
    }

    #[test]
    fn frames_wait_longer_and_longer_but_never_for_a_batch_that_has_not_begun() {
        let (dock, outbox) = (Dock::default(), Arc::default());
        (0..22).for_each(|batch| dock.expect(batch));
        let sent = (0..21).filter_map(|batch| pack(&dock, &outbox, batch, AMPLE_BYTES));
        assert_eq!(sent.collect::<Vec<_>>(), [1, 1, 1, 1, 2, 3, 4, 6]);
        assert_eq!(outbox.notes().reading, [19, 20].into(), "they are not delivered yet");
        assert_eq!(pack(&dock, &outbox, 21, AMPLE_BYTES), Some(3));
        assert!(outbox.notes().reading.is_empty());
    }

    #[test]
    fn frames_that_wait_for_a_stuck_batch_can_be_sent_without_it() {
        let (dock, outbox) = (Dock::default(), Arc::default());
        (0..6).for_each(|batch| dock.expect(batch));
        let sent: Vec<_> = (0..5).map(|batch| pack(&dock, &outbox, batch, AMPLE_BYTES)).collect();
        assert_eq!((sent[4], dock.clear().len()), (None, 1));
        assert!(outbox.notes().reading.is_empty());
    }

    #[test]
    fn frames_do_not_wait_for_a_batch_that_was_overtaken() {
        let (dock, outbox) = (Dock::default(), Arc::default());
        (0..6).for_each(|batch| dock.expect(batch));
        let sent = (1..6).filter_map(|batch| pack(&dock, &outbox, batch, AMPLE_BYTES));
        assert_eq!(sent.sum::<usize>(), 5);
    }

    #[test]
    fn frames_that_are_long_enough_leave() {
        let (dock, outbox) = (Dock::default(), Arc::default());
        (0..99).for_each(|batch| dock.expect(batch));
        let three_parcels = 3 * size_of::<Label>() as u64;
        let sent = (0..30).filter_map(|batch| pack(&dock, &outbox, batch, three_parcels));
        assert_eq!(sent.max(), Some(3));
    }
}
