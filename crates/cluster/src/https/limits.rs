//! What the API's connections, calls and users may hold of a node (journal 4501).
//!
//! ```text
//!   accepted ─► a stranger's ─ token ─► in a call ◄─► idle
//!               by address              by user       by user
//! ```
//!
//! Each of the three has a [`ConnectionLimiter`], in which whoever holds most gives way. A connection is
//! a user's only for one call at a time, since a proxy sends the calls of many over one.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{Budgets, MemoryPool, Reservation};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};
use tokio_util::sync::CancellationToken;

use super::response::Rejection;
use crate::{
    Caller,
    transport::{ConnectionLimiter, ConnectionSlot, raise_open_files_limit},
};

/// A connection holds about 60 KiB, and at worst three times that. A node has room in each of the three
/// states for one connection for each so many bytes of its budget.
const MEMORY_BYTES_PER_CONNECTION: u64 = 2 << 20;
const MIN_CONNECTIONS: usize = 64;
const MAX_CONNECTIONS: usize = 2048;
const MAX_CALLS_PER_USER: usize = 128;
/// One user may run a query at once for each so many bytes of the node's budget, which is twice what a
/// subprocess may take. Their further queries wait.
const MEMORY_BYTES_PER_QUERY: u64 = 512 << 20;
const MAX_QUERIES_PER_USER: usize = 4;
/// How many of one user's calls wait at the coordinator at once, which allows a user 64 calls from all
/// nodes together. The others take turns with them.
const MAX_WATCHES_PER_USER: usize = 16;
/// The bodies and answers of one user may take the node's memory budget divided by this.
const USER_MEMORY_DIVISOR: u64 = 16;
const MIN_USER_MEMORY_BYTES: u64 = 8 << 20;
const MAX_USER_MEMORY_BYTES: u64 = 1 << 30;
/// All users together may take so many users' memory.
const USERS_WITH_ALL_MEMORY: u64 = 3;
/// How long a call waits for memory before it is refused.
const MEMORY_WAIT: Duration = Duration::from_secs(5);

/// The limits of one node.
pub(super) struct Limits {
    strangers: ConnectionLimiter<IpAddr>,
    calls: ConnectionLimiter<Caller>,
    idle: ConnectionLimiter<Caller>,
    users: Mutex<BTreeMap<Caller, Arc<UserLimits>>>,
    /// The most that one user's calls may reserve.
    pub user_memory_bytes: u64,
    /// The part of the node's pool that all calls together may reserve.
    memory: MemoryPool,
    budgets: Arc<Budgets>,
}

/// What all calls of one user share.
pub(super) struct UserLimits {
    memory: MemoryPool,
    pub queries: Semaphore,
    pub watches: Semaphore,
    /// Held while the cluster's status is fetched.
    pub status: Semaphore,
}

/// One accepted connection.
pub(super) struct Connection {
    limits: Arc<Limits>,
    /// Cancelled when the connection must give way to another.
    pub disconnect: CancellationToken,
    stranger: Mutex<Option<ConnectionSlot<IpAddr>>>,
    idle: Mutex<Option<ConnectionSlot<Caller>>>,
}

/// A call that is within the limits, and the memory that it has reserved. Once this is dropped, its
/// connection is idle.
pub(super) struct Admission {
    connection: Arc<Connection>,
    caller: Caller,
    pub user: Arc<UserLimits>,
    /// For each reservation: of the user's share, of the API's, and of the node's pool.
    reserved: Mutex<Vec<[Reservation; 3]>>,
    _slot: ConnectionSlot<Caller>,
}

impl Limits {
    pub fn new(budgets: Arc<Budgets>) -> Arc<Self> {
        let memory_bytes = budgets.capacity.memory_bytes;
        let connections = ((memory_bytes / MEMORY_BYTES_PER_CONNECTION) as usize)
            .clamp(MIN_CONNECTIONS, MAX_CONNECTIONS)
            .min(raise_open_files_limit() / 16);
        let user_memory_bytes = (memory_bytes / USER_MEMORY_DIVISOR)
            .clamp(MIN_USER_MEMORY_BYTES, MAX_USER_MEMORY_BYTES);
        Arc::new(Self {
            // Behind one forwarded port, all clients that connect at once have one address.
            strangers: ConnectionLimiter::new(2 * connections),
            calls: ConnectionLimiter::new(connections),
            idle: ConnectionLimiter::new(connections),
            users: Mutex::default(),
            user_memory_bytes,
            memory: MemoryPool::new(USERS_WITH_ALL_MEMORY * user_memory_bytes),
            budgets,
        })
    }

    /// Counts a new connection from `peer`.
    pub fn connect(
        self: &Arc<Self>,
        peer: IpAddr,
        disconnect: CancellationToken,
    ) -> Arc<Connection> {
        let stranger = Mutex::new(Some(self.strangers.admit(peer, &disconnect)));
        Arc::new(Connection { limits: self.clone(), disconnect, stranger, idle: Mutex::default() })
    }

    fn of_user(&self, caller: &Caller) -> Arc<UserLimits> {
        let queries = (self.budgets.capacity.memory_bytes / MEMORY_BYTES_PER_QUERY) as usize;
        let new = || UserLimits {
            memory: MemoryPool::new(self.user_memory_bytes),
            queries: Semaphore::new(queries.clamp(1, MAX_QUERIES_PER_USER)),
            watches: Semaphore::new(MAX_WATCHES_PER_USER),
            status: Semaphore::new(1),
        };
        self.users.lock().entry(caller.clone()).or_insert_with(|| new().into()).clone()
    }
}

impl Connection {
    /// Whether no call on this connection has been admitted yet.
    pub fn is_stranger(&self) -> bool {
        self.stranger.lock().is_some()
    }

    /// Begins a call of `caller`, unless they have their share of the calls already.
    pub fn admit(self: &Arc<Self>, caller: &Caller) -> Result<Arc<Admission>, Rejection> {
        let limits = &self.limits;
        let slot = limits.calls.try_admit(caller.clone(), MAX_CALLS_PER_USER, &self.disconnect);
        let slot = slot.ok_or_else(|| Rejection::at_limit("you have too many calls at once"))?;
        drop((self.stranger.lock().take(), self.idle.lock().take()));
        Ok(Arc::new(Admission {
            connection: self.clone(),
            caller: caller.clone(),
            user: limits.of_user(caller),
            reserved: Mutex::default(),
            _slot: slot,
        }))
    }
}

impl Admission {
    /// What a call may hold without a reservation. It is counted in its connection's memory.
    pub const FREE_BYTES: u64 = 64 << 10;

    /// Reserves `bytes` more, until the answer has been sent.
    pub async fn reserve(&self, bytes: u64) -> Result<(), Rejection> {
        if bytes <= Self::FREE_BYTES {
            return Ok(());
        }
        let limits = &self.connection.limits;
        let held_bytes: u64 = self.reserved.lock().iter().map(|[own, ..]| own.bytes()).sum();
        if held_bytes.saturating_add(bytes) > limits.user_memory_bytes {
            let problem = format!(
                "this call needs {} MiB, and the node gives a user's calls {} MiB\n  \
                 Ask for less at a time, or ask the operator for more --memory.",
                held_bytes.saturating_add(bytes).div_ceil(1 << 20),
                limits.user_memory_bytes >> 20
            );
            let failure = Failure::new(FailureKind::InsufficientResources, problem);
            return Err(Rejection::new(StatusCode::BAD_REQUEST, failure));
        }
        let own = timeout(MEMORY_WAIT, self.user.memory.reserve(bytes)).await;
        let own = own.map_err(|_| Rejection::at_limit("your other calls hold too much memory"))?;
        let of_node = async {
            (limits.memory.reserve(bytes).await, limits.budgets.memory.reserve(bytes).await)
        };
        let (of_api, of_pool) = (timeout(MEMORY_WAIT, of_node).await)
            .map_err(|_| Rejection::busy("the node has no memory to spare for this call"))?;
        self.reserved.lock().push([own, of_api, of_pool]);
        Ok(())
    }

    /// Like [`Self::reserve`], but only if that memory is free now. Returns whether it was.
    pub fn try_reserve(&self, bytes: u64) -> bool {
        let limits = &self.connection.limits;
        let reserve = || {
            Some([
                self.user.memory.try_reserve(bytes, 0)?,
                limits.memory.try_reserve(bytes, 0)?,
                limits.budgets.optional_reservation(bytes)?,
            ])
        };
        reserve().map(|reservation| self.reserved.lock().push(reservation)).is_some()
    }

    /// Gives back all but `bytes` of what has been reserved.
    pub fn keep_only(&self, mut bytes: u64) {
        for reservations in self.reserved.lock().iter_mut() {
            let kept_bytes = bytes.min(reservations[0].bytes());
            for reservation in reservations {
                *reservation = reservation.split(kept_bytes);
            }
            bytes -= kept_bytes;
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        let Connection { limits, disconnect, idle, .. } = &*self.connection;
        *idle.lock() = Some(limits.idle.admit(self.caller.clone(), disconnect));
    }
}
