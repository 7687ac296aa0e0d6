//! A limit on connections that an attacker cannot use to lock others out.
//!
//! Refusing new connections at the limit would let a few stalled sockets close the port (a
//! Slowloris attack). So a new connection is always admitted, and whoever has the most connections
//! loses their oldest.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Limits the number of connections, and groups them by their holder: an IP address, or a user.
pub(crate) struct ConnectionLimiter<Holder>(Arc<Mutex<SlotTable<Holder>>>);

struct SlotTable<Holder> {
    free: usize,
    arrivals: u64,
    taken: BTreeMap<Holder, BTreeMap<u64, CancellationToken>>,
}

/// One connection's share of a [`ConnectionLimiter`], released when it is dropped.
pub(crate) struct ConnectionSlot<Holder: Ord> {
    slots: Arc<Mutex<SlotTable<Holder>>>,
    holder: Holder,
    arrival: u64,
}

impl<Holder: Ord + Clone> ConnectionLimiter<Holder> {
    pub(crate) fn new(slots: usize) -> Self {
        Self(Arc::new(Mutex::new(SlotTable {
            free: slots.max(1),
            arrivals: 0,
            taken: BTreeMap::new(),
        })))
    }

    /// Admits a connection. If it is evicted later, `disconnect` is cancelled.
    pub(crate) fn admit(
        &self,
        holder: Holder,
        disconnect: &CancellationToken,
    ) -> ConnectionSlot<Holder> {
        let mut slots = self.0.lock();
        if slots.free == 0 {
            slots.evict();
        }
        self.take(&mut slots, holder, disconnect)
    }

    /// Like [`Self::admit`], but only up to `max_held` connections of `holder`, and up to its fair
    /// share: it evicts only from a holder who would still have as many.
    pub(crate) fn try_admit(
        &self,
        holder: Holder,
        max_held: usize,
        disconnect: &CancellationToken,
    ) -> Option<ConnectionSlot<Holder>> {
        let mut slots = self.0.lock();
        let held = slots.taken.get(&holder).map_or(0, BTreeMap::len);
        if held >= max_held {
            return None;
        }
        if slots.free == 0 {
            slots.taken.values().find(|other| other.len() > held + 1)?;
            slots.evict();
        }
        Some(self.take(&mut slots, holder, disconnect))
    }

    fn take(
        &self,
        slots: &mut SlotTable<Holder>,
        holder: Holder,
        disconnect: &CancellationToken,
    ) -> ConnectionSlot<Holder> {
        slots.free -= 1;
        slots.arrivals += 1;
        let arrival = slots.arrivals;
        slots.taken.entry(holder.clone()).or_default().insert(arrival, disconnect.clone());
        ConnectionSlot { slots: self.0.clone(), holder, arrival }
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
            && let Some(disconnect) = self.release(&holder.clone(), arrival)
        {
            disconnect.cancel();
        }
    }

    fn release(&mut self, holder: &Holder, arrival: u64) -> Option<CancellationToken> {
        let held = self.taken.get_mut(holder)?;
        let disconnect = held.remove(&arrival)?;
        if held.is_empty() {
            self.taken.remove(holder);
        }
        self.free += 1;
        Some(disconnect)
    }
}

impl<Holder: Ord> Drop for ConnectionSlot<Holder> {
    fn drop(&mut self) {
        self.slots.lock().release(&self.holder, self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_evicts_only_its_own_oldest() {
        let limiter = ConnectionLimiter::new(3);
        let admit = |holder| {
            let disconnect = CancellationToken::new();
            (limiter.admit(holder, &disconnect), disconnect)
        };
        let mut all = Vec::from(["peer", "flood", "flood", "flood", "flood"].map(admit));
        let evicted = |all: &[(_, CancellationToken)]| {
            all.iter().map(|(_, disconnect)| disconnect.is_cancelled()).collect::<Vec<_>>()
        };
        assert_eq!(evicted(&all), [false, true, true, false, false]);

        // Evicted connections have no slot to release. The one that closes by itself has.
        all.drain(1..4);
        all.extend(["second", "third"].map(admit));
        assert_eq!(evicted(&all), [true, false, false, false]);
    }

    #[test]
    fn a_holder_takes_free_slots_and_its_fair_share_and_no_more() {
        let (limiter, disconnect) = (ConnectionLimiter::new(6), CancellationToken::new());
        let mut kept = Vec::new();
        let mut admitted = |holder| {
            let before = kept.len();
            kept.extend((0..9).filter_map(|_| limiter.try_admit(holder, 5, &disconnect)));
            kept.len() - before
        };
        assert_eq!(["ada", "bo", "cy", "ada"].map(&mut admitted), [5, 3, 2, 0]);
    }
}
