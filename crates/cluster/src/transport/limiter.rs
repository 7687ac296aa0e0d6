//! A bound on connections that cannot be used to lock anyone out.
//!
//! To turn newcomers away when full would let a few stalled sockets close the port. So a newcomer
//! always gets a seat, and whoever holds the most seats loses their oldest.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Seats for connections, grouped by their holder: an address, or a user.
pub(super) struct ConnectionLimiter<Holder>(Arc<Mutex<SlotTable<Holder>>>);

struct SlotTable<Holder> {
    free: usize,
    arrivals: u64,
    taken: BTreeMap<Holder, BTreeMap<u64, CancellationToken>>,
}

/// A place in a lobby, given up when dropped.
pub(super) struct ConnectionSlot<Holder: Ord> {
    seats: Arc<Mutex<SlotTable<Holder>>>,
    holder: Holder,
    arrival: u64,
}

impl<Holder: Ord + Clone> ConnectionLimiter<Holder> {
    pub(super) fn new(seats: usize) -> Self {
        Self(Arc::new(Mutex::new(SlotTable {
            free: seats.max(1),
            arrivals: 0,
            taken: BTreeMap::new(),
        })))
    }

    /// Seats a connection. Should it lose the seat, `hang_up` is cancelled.
    pub(super) fn enter(
        &self,
        holder: Holder,
        hang_up: &CancellationToken,
    ) -> ConnectionSlot<Holder> {
        let mut seats = self.0.lock();
        if seats.free == 0 {
            seats.evict();
        }
        seats.free -= 1;
        seats.arrivals += 1;
        let arrival = seats.arrivals;
        seats.taken.entry(holder.clone()).or_default().insert(arrival, hang_up.clone());
        ConnectionSlot { seats: self.0.clone(), holder, arrival }
    }
}

impl<Holder: Ord> SlotTable<Holder> {
    fn evict(&mut self)
    where
        Holder: Clone,
    {
        let oldest_of_each = self.taken.iter().filter_map(|(holder, held)| {
            Some((std::cmp::Reverse(held.len()), *held.keys().next()?, holder))
        });
        if let Some((_, arrival, holder)) = oldest_of_each.min()
            && let Some(hang_up) = self.vacate(&holder.clone(), arrival)
        {
            hang_up.cancel();
        }
    }

    fn vacate(&mut self, holder: &Holder, arrival: u64) -> Option<CancellationToken> {
        let held = self.taken.get_mut(holder)?;
        let hang_up = held.remove(&arrival)?;
        if held.is_empty() {
            self.taken.remove(holder);
        }
        self.free += 1;
        Some(hang_up)
    }
}

impl<Holder: Ord> Drop for ConnectionSlot<Holder> {
    fn drop(&mut self) {
        self.seats.lock().vacate(&self.holder, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_evicts_only_its_own_oldest() {
        let lobby = ConnectionLimiter::new(3);
        let enter = |holder| {
            let hang_up = CancellationToken::new();
            (lobby.enter(holder, &hang_up), hang_up)
        };
        let mut all = Vec::from(["peer", "flood", "flood", "flood", "flood"].map(enter));
        let evicted = |all: &[(_, CancellationToken)]| {
            all.iter().map(|(_, hang_up)| hang_up.is_cancelled()).collect::<Vec<_>>()
        };
        assert_eq!(evicted(&all), [false, true, true, false, false]);

        // Those that were evicted have no seat to give back; the one that leaves has.
        all.drain(1..4);
        all.extend(["second", "third"].map(enter));
        assert_eq!(evicted(&all), [true, false, false, false]);
    }
}
