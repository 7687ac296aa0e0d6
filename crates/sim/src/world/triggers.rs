//! The triggers of faults that have not begun, and the nodes that are leader and coordinator.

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
    pub fn set(&self, trigger: Trigger) -> oneshot::Receiver<Pid> {
        let (sender, fired) = oneshot::channel();
        if !self.is_disarmed.load(Relaxed) {
            self.waiting.lock().push((trigger, sender));
        }
        fired
    }

    /// Fires the triggers that are due, now that the node `actor` enters `phase`.
    pub fn fire(&self, phase: FaultPhase, actor: Pid) {
        if phase == FaultPhase::Opening {
            self.roles.lock().leader = actor;
        }
        let is_due = |(trigger, _): &mut (Trigger, _)| {
            let is_due = trigger.phase == phase && trigger.skip == 0;
            trigger.skip -= u32::from(trigger.phase == phase && !is_due);
            is_due
        };
        for (_, sender) in self.waiting.lock().extract_if(.., is_due) {
            sender.send(actor).ok();
        }
    }

    /// Records that the node `holder` has written the lease at `key`.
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

    /// Drops the faults that have not been triggered.
    pub fn disarm(&self) {
        self.is_disarmed.store(true, Relaxed);
        self.waiting.lock().clear();
    }
}
