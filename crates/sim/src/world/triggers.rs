//! The faults that wait for their moment, and which node has which role.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{FaultPhase, Trigger, world::condition::Pid};

#[derive(Default)]
pub(crate) struct Triggers {
    waiting: Mutex<Vec<(Trigger, oneshot::Sender<Pid>)>>,
    is_disarmed: AtomicBool,
    pub roles: Mutex<Roles>,
}

#[derive(Clone, Default)]
pub(crate) struct Roles {
    pub leader: Pid,
    pub coordinator: Pid,
    lease: String,
}

impl Triggers {
    pub fn set(&self, when: Trigger) -> oneshot::Receiver<Pid> {
        let (trap, sprung) = oneshot::channel();
        if !self.is_disarmed.load(Relaxed) {
            self.waiting.lock().push((when, trap));
        }
        sprung
    }

    /// The node `actor` enters `phase`.
    pub fn fire(&self, phase: FaultPhase, actor: Pid) {
        if phase == FaultPhase::Opening {
            self.roles.lock().leader = actor;
        }
        let is_due = |(when, _): &mut (Trigger, _)| {
            let is_due = when.phase == phase && when.skip == 0;
            when.skip -= u32::from(when.phase == phase && !is_due);
            is_due
        };
        for (_, trap) in self.waiting.lock().extract_if(.., is_due) {
            trap.send(actor).ok();
        }
    }

    /// The node `holder` has written the lease at `key`.
    pub fn record_lease(&self, holder: Pid, key: &str) {
        let mut roles = self.roles.lock();
        if *key > *roles.lease {
            (roles.coordinator, roles.lease) = (holder, key.to_owned());
        }
    }

    /// Whether `node` holds the newest lease.
    pub fn is_coordinator(&self, node: Pid) -> bool {
        self.roles.lock().coordinator == node
    }

    /// Calls off the faults that have not struck.
    pub fn disarm(&self) {
        self.is_disarmed.store(true, Relaxed);
        self.waiting.lock().clear();
    }
}
