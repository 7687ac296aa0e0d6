//! Choosing a gang for a sub-shuffle.
//!
//! Nodes enforce their budgets themselves. Admission only keeps from promising the same room
//! twice, so that sub-shuffles wait here, where they hold nothing.

use std::collections::BTreeMap;

use gridshift_runtime::{Capacity, NodeId};
use gridshift_shuffle::Sizing;

/// A node takes on two sub-shuffles: one finishes while the next reads. A third would only hold room.
const FULL_LOAD: f64 = 1.999;
/// A gang starts once it can have three quarters of its cores. Both limits lie a little low, for rounding.
const ENOUGH_SEATS: f64 = 0.749;

/// What an attempt takes on each node of its gang.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Booking {
    pub min_reservation_bytes: u64,
    pub room_bytes: u64,
    /// The most of that room that it takes in memory, if scratch is short. For the rest it reads
    /// its inputs in several passes.
    pub max_in_memory_bytes: u64,
    /// The share of the node's cores that it can keep busy.
    pub load: f64,
}

impl Booking {
    pub fn of(sizing: &Sizing, width: usize, node: Capacity) -> Self {
        let turns = width.max(1) as f64 * f64::from(node.cpu_permits());
        let share_bytes = sizing.total_bytes.div_ceil(width.max(1) as u64);
        let room_bytes = (share_bytes + sizing.shard_bytes).min(sizing.total_bytes);
        let space = sizing.space_on(node);
        Self {
            max_in_memory_bytes: space.map_or(room_bytes, |it| it.memory_bytes.min(room_bytes)),
            min_reservation_bytes: sizing.min_reservation_bytes(),
            room_bytes,
            load: (f64::from(sizing.batches) / turns).min(1.0),
        }
    }
}

impl std::ops::AddAssign for Booking {
    fn add_assign(&mut self, other: Self) {
        self.min_reservation_bytes += other.min_reservation_bytes;
        self.room_bytes += other.room_bytes;
        self.max_in_memory_bytes += other.max_in_memory_bytes;
        self.load += other.load;
    }
}

/// A node, as one job sees it.
#[derive(Clone)]
pub(super) struct Offer {
    pub id: NodeId,
    pub capacity: Capacity,
    pub booked: Booking,
    /// The load of this job and those that go before it, on the node or else on its machine.
    pub load_ahead: f64,
    pub machine: usize,
    /// The share of the machine's cores that its threads are.
    pub cores: f64,
    /// Less than 1 if it takes turns at them with the machine's other nodes.
    pub seat: f64,
    /// Rises whenever the node is chosen, so that equals take turns.
    pub last_chosen: u64,
}

impl Offer {
    pub fn has_cores(&self) -> bool {
        self.load_ahead < FULL_LOAD
    }

    /// One that `leaves_room` keeps out of the last third, for a short job that may yet come.
    pub fn has_room(&self, booking: Booking, leaves_room: bool) -> bool {
        let part = |bytes: u64| if leaves_room { bytes / 3 * 2 } else { bytes };
        let mut all = self.booked;
        all += booking;
        let (memory_bytes, scratch_bytes) =
            (self.capacity.usable_bytes(), self.capacity.scratch_bytes);
        let in_memory_bytes =
            if all.room_bytes <= part(scratch_bytes) { 0 } else { all.max_in_memory_bytes };
        self.booked.min_reservation_bytes == 0
            || all.min_reservation_bytes + in_memory_bytes <= part(memory_bytes)
    }
}

pub(super) fn seats(offers: &[Offer]) -> f64 {
    offers.iter().map(|offer| offer.seat).sum()
}

/// Why a sub-shuffle was not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Held {
    /// The cores are taken by jobs that go first, or by its own job.
    Turn,
    /// Memory or scratch is taken.
    Room,
    /// No node is large enough.
    Unfit,
}

/// The least busy of the `offers`, which fit `sizing`, if nearly as many are free as it could have.
pub(super) fn choose_gang(
    sizing: &Sizing,
    appetite: u32,
    mut offers: Vec<Offer>,
    leaves_room: bool,
) -> Result<Vec<NodeId>, Held> {
    let width = offers.len().min(appetite as usize);
    let enough = (3 * width).div_ceil(4).max(1);
    let enough_seats = seats(&offers).min(width as f64) * ENOUGH_SEATS;
    offers.retain(Offer::has_cores);
    if offers.len() < enough || seats(&offers) < enough_seats {
        return Err(Held::Turn);
    }
    offers.retain(|offer| offer.has_room(Booking::of(sizing, width, offer.capacity), leaves_room));
    if offers.len() < enough {
        return Err(Held::Room);
    }
    Ok(least_busy(offers, width))
}

/// So many of `offers`, spread over machines: each that is taken makes its neighbours busier.
pub(super) fn least_busy(mut offers: Vec<Offer>, count: usize) -> Vec<NodeId> {
    offers.sort_by(|a, b| {
        let busy = |offer: &Offer| (offer.load_ahead, offer.booked.load, offer.last_chosen);
        busy(a).partial_cmp(&busy(b)).unwrap_or(std::cmp::Ordering::Equal)
    });
    let mut taken: BTreeMap<usize, f64> = BTreeMap::new();
    for offer in &mut offers {
        let cores = taken.entry(offer.machine).or_default();
        offer.load_ahead += *cores;
        *cores += offer.cores;
    }
    offers.sort_by(|a, b| a.load_ahead.total_cmp(&b.load_ahead));
    offers.iter().take(count).map(|offer| offer.id).collect()
}
