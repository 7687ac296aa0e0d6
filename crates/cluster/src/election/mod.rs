//! Leader election: which node is the coordinator.
//!
//! ```text
//!   lease/0000000007   created by put-if-absent, then rewritten by its holder twice a second
//!   lease/0000000008   whoever creates the next term's lease is the next coordinator
//!   pleas/7-NODE       a vote: "I cannot reach the holder of term 7"
//! ```
//!
//! A node tries for the next term only when it cannot reach the holder *and* the lease has stopped
//! changing. So one node that is cut off deposes nobody. It votes instead, and a holder that has
//! more votes against it than live nodes resigns.
//!
//! **Safety does not depend on any of this.** Two coordinators only waste work, since one manifest
//! wins. So there is no consensus protocol, and each node measures time only on its own clock.
//!
//! | | |
//! |---|---|
//! | [`lease`] | The stored record, and the votes. |
//! | [`holder`] | The coordinator's side: renewing and resigning. |
//! | [`watcher`] | The other nodes' side: the failure detector for the coordinator. |
//! | [`unusable`] | A lease that is damaged, or of another version. |
//! | [`store_access`] | A coordinator that cannot use a store hands over to a node that can. |

mod holder;
mod lease;
mod store_access;
mod unusable;
mod watcher;

pub(crate) use self::{
    holder::LeaseHolder,
    lease::{Lease, LeaseState},
    store_access::{
        NODE_PROBE_TIMEOUT, STORE_ACCESS_SAMPLE_NODES, StoreAccess, StoreNeeds, better_coordinator,
    },
    unusable::{UnusableLease, UnusableLeaseWatcher},
    watcher::{ContactFailure, LeaseWatcher},
};
