//! How a fault strikes a running fleet, and is mended.

use std::{cmp::Reverse, sync::Arc};

use tokio::time::sleep;

use crate::{
    Fault, FaultKind, FaultTarget, SimEvent,
    host::process::{SimCluster, SimProcess},
    world::condition::{Condition, Pid},
    world::log,
};

impl Fault {
    /// Waits for its moment, strikes, and mends.
    pub(crate) async fn inject(self, fleet: Arc<SimCluster>) {
        let world = &fleet.world;
        let Ok(actor) = world.triggers.set(self.when).await else { return };
        if !self.when.delay.is_zero() {
            sleep(self.when.delay).await;
        }
        let victims = self.victims(&fleet, actor);
        let pids: Vec<_> = victims.iter().map(|victim| victim.pid).collect();
        log::record(SimEvent::FaultInjected {
            kind: self.kind,
            phase: self.when.phase,
            pids: pids.clone(),
        });
        let others: Vec<_> = world.nodes().into_iter().filter(|pid| !pids.contains(pid)).collect();
        let conditions: Vec<_> = victims.iter().flat_map(|v| self.apply(v, &others)).collect();
        for &condition in &conditions {
            world.impose(condition);
        }
        sleep(self.duration).await;
        tracing::warn!(?pids, "the fault {:?} ends", self.kind);
        world.lift(&conditions);
    }

    fn victims(self, fleet: &SimCluster, actor: Pid) -> Vec<Arc<SimProcess>> {
        let world = &fleet.world;
        let (mut nodes, roles) = (fleet.nodes(), world.triggers.roles.lock().clone());
        for at in 0..nodes.len() {
            nodes.swap(at, world.draw(0..=at));
        }
        match self.target {
            FaultTarget::Actor => nodes.retain(|node| node.pid == actor),
            FaultTarget::Leader => nodes.retain(|node| node.pid == roles.leader),
            FaultTarget::Coordinator => nodes.retain(|node| node.pid == roles.coordinator),
            FaultTarget::Member => {
                nodes.sort_by_key(|node| [roles.leader, roles.coordinator].contains(&node.pid));
                nodes.truncate(1);
            }
            FaultTarget::Largest => {
                nodes.sort_by_key(|node| Reverse(node.size.memory_bytes));
                nodes.truncate(1);
            }
            FaultTarget::Third => nodes.truncate(nodes.len().div_ceil(3)),
            FaultTarget::All => {}
        }
        nodes
    }

    /// Does what cannot be undone, and returns the rest.
    fn apply(self, victim: &SimProcess, others: &[Pid]) -> Vec<Condition> {
        use Condition as C;
        let (world, pid) = (&victim.world, victim.pid);
        match self.kind {
            FaultKind::Kill | FaultKind::Destroy | FaultKind::Terminate => {
                if self.kind == FaultKind::Destroy {
                    world.impose(C::DropOutgoing(pid));
                }
                if self.kind == FaultKind::Terminate {
                    victim.leave.cancel();
                } else {
                    victim.kill();
                }
                victim.replace_after(self.duration);
                vec![]
            }
            FaultKind::Join => {
                SimProcess::node(&victim.fleet, victim.size, None);
                vec![]
            }
            FaultKind::Pause => vec![C::Paused(pid)],
            FaultKind::Slow => vec![C::Slow(pid)],
            FaultKind::Isolate => vec![C::DropOutgoing(pid), C::DropIncoming(pid)],
            FaultKind::DropOutgoing => vec![C::DropOutgoing(pid)],
            FaultKind::DropIncoming => vec![C::DropIncoming(pid)],
            FaultKind::BlockInbound => vec![C::InboundBlocked(pid)],
            FaultKind::Partition => {
                others.iter().flat_map(|&o| [C::Cut(pid, o), C::Cut(o, pid)]).collect()
            }
            FaultKind::CutLink => others
                .iter()
                .cycle()
                .nth(world.draw(0..64))
                .map(|&o| C::Cut(pid, o))
                .into_iter()
                .collect(),
            FaultKind::FlakyNetwork => vec![C::FlakyNetwork(pid)],
            FaultKind::CorruptLinks => vec![C::CorruptLinks(pid)],
            FaultKind::FlakyStore => vec![C::FlakyStore(pid)],
            FaultKind::NoStore => vec![C::NoStore(pid)],
            FaultKind::StoreGone => vec![C::StoreGone],
            FaultKind::DestGone => vec![C::DestGone],
            FaultKind::CorruptDisk => vec![C::CorruptDisk(pid)],
            FaultKind::FillDisk => vec![C::FullDisk(pid)],
            FaultKind::FailDisk => vec![C::FailedDisk(pid)],
        }
    }
}
