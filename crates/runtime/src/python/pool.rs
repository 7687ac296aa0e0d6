//! A node's idle Python children and its fork servers. Imports can take longer than a sub-shuffle.

use std::{io, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{ChildSpec, ForkServer, PythonChild};
use crate::{Budgets, Host, Reservation, SubPool};

/// How long a child is kept without work.
const IDLE_LIFETIME: Duration = Duration::from_secs(10);
/// How often an idle child's keeper checks for memory pressure, under which it ends the child.
const PRESSURE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Children take memory from owners' blocks only up to the pool's size divided by this.
const CHILDREN_DIVISOR: u64 = 2;
/// How long one request for a child may keep the node under memory pressure.
const MAX_PRESSURE_TIME: Duration = Duration::from_secs(5);

/// Keeps children between calls, each with the reservation of its memory.
pub struct PythonPool {
    budgets: Arc<Budgets>,
    idle: Mutex<Vec<(Instant, PooledChild)>>,
    returned: Notify,
    servers: Mutex<Vec<Arc<ForkServer>>>,
    /// Is held while a server's memory is reserved, so that all children wait for the same server.
    starting: tokio::sync::Mutex<()>,
}

/// A child and its memory. Dropping it ends the child.
pub struct PooledChild {
    /// The child.
    pub child: PythonChild,
    _memory: ChildMemory,
}

/// The reservation of a child or a fork server, which the node's buffer pool leaves free too.
struct ChildMemory {
    budgets: Arc<Budgets>,
    reservation: Reservation,
    shared_bytes: u64,
}

impl PythonPool {
    /// An empty pool, whose children count against `budgets`.
    pub fn new(budgets: Arc<Budgets>) -> Arc<Self> {
        let (idle, returned, servers, starting) = Default::default();
        Arc::new(Self { budgets, idle, returned, servers, starting })
    }

    /// Waits for an idle child that suits `spec`, or for the `memory` of a new one.
    pub async fn take(
        self: &Arc<Self>,
        host: &dyn Host,
        spec: &ChildSpec,
        memory: &SubPool,
    ) -> io::Result<PooledChild> {
        let (bytes, shared_bytes) = (spec.memory_bytes + spec.shared_bytes, spec.shared_bytes);
        let reservation = tokio::select! {
            biased;
            child = self.take_idle(spec) => return Ok(child),
            reservation = memory.reserve(bytes) => reservation,
            Some(reservation) = self.displace_borrowers(bytes) => reservation,
        };
        let memory = ChildMemory::new(&self.budgets, reservation, shared_bytes);
        let child = PythonChild::new(spec.clone(), self.server_for(host, spec).await)?;
        Ok(PooledChild { child, _memory: memory })
    }

    /// A server that has the imports of `spec`. `None` if there are none, or if a server has no room.
    async fn server_for(
        self: &Arc<Self>,
        host: &dyn Host,
        spec: &ChildSpec,
    ) -> Option<Arc<ForkServer>> {
        let known = || self.servers.lock().iter().find(|server| server.serves(spec)).cloned();
        if spec.imports.is_empty() {
            return None;
        } else if let Some(server) = known() {
            return Some(server);
        }
        let _alone = timeout(MAX_PRESSURE_TIME, self.starting.lock()).await.ok()?;
        if let Some(server) = known() {
            return Some(server);
        }
        let reservation = self.displace_borrowers(spec.import_bytes).await?;
        let server =
            ForkServer::start(spec, ChildMemory::new(&self.budgets, reservation, 0)).ok()?;
        self.servers.lock().push(server.clone());
        let (pool, kept) = (self.clone(), Arc::downgrade(&server));
        host.spawn(Box::pin(async move {
            while kept.strong_count() > 0 {
                sleep(PRESSURE_POLL_INTERVAL).await;
                let is_wanted = pool.budgets.memory.is_under_pressure();
                let is_kept = |own: &Arc<ForkServer>| {
                    own.is_alive() && !(is_wanted && Arc::strong_count(own) == 1)
                };
                pool.servers.lock().retain(is_kept);
            }
        }));
        Some(server)
    }

    /// Reserves `bytes` by making owners spill, unless children have their share already. Owners' blocks
    /// fill all free memory, and would otherwise leave a slow function a single core.
    async fn displace_borrowers(&self, bytes: u64) -> Option<Reservation> {
        let memory = &self.budgets.memory;
        let has_room =
            || self.budgets.subprocess_pool_bytes() + bytes <= memory.capacity() / CHILDREN_DIVISOR;
        let reserving = has_room().then(|| timeout(MAX_PRESSURE_TIME, memory.reserve(bytes)))?;
        reserving.await.ok().filter(|_| has_room())
    }

    async fn take_idle(&self, spec: &ChildSpec) -> PooledChild {
        let suits = |(_, idle): &(_, PooledChild)| idle.child.spec().covers(spec);
        loop {
            let mut returned = pin!(self.returned.notified());
            returned.as_mut().enable();
            {
                let mut idle = self.idle.lock();
                // A child that is too small would only keep memory from its successor.
                idle.retain(|entry| entry.1.child.spec().owner != spec.owner || suits(entry));
                if let Some(at) = idle.iter().rposition(suits) {
                    return idle.remove(at).1;
                }
            }
            returned.await;
        }
    }

    /// Keeps `child` for a while, unless its memory is wanted for something else.
    pub fn give_back(self: &Arc<Self>, host: &dyn Host, child: PooledChild) {
        let (pool, since) = (self.clone(), Instant::now());
        self.idle.lock().push((since, child));
        self.returned.notify_waiters();
        host.spawn(Box::pin(async move {
            while pool.idle.lock().iter().any(|(own, _)| *own == since) {
                sleep(PRESSURE_POLL_INTERVAL).await;
                if since.elapsed() > IDLE_LIFETIME || pool.budgets.memory.is_under_pressure() {
                    pool.idle.lock().retain(|(own, _)| *own != since);
                }
            }
        }));
    }
}

impl ChildMemory {
    fn new(budgets: &Arc<Budgets>, reservation: Reservation, shared_bytes: u64) -> Self {
        budgets.update_unbuffered(|unbuffered| {
            unbuffered.subprocess_pool_bytes += reservation.bytes();
            unbuffered.shared_bytes += shared_bytes;
        });
        Self { budgets: budgets.clone(), reservation, shared_bytes }
    }
}

impl Drop for ChildMemory {
    fn drop(&mut self) {
        self.budgets.update_unbuffered(|unbuffered| {
            unbuffered.subprocess_pool_bytes -= self.reservation.bytes();
            unbuffered.shared_bytes -= self.shared_bytes;
        });
    }
}
