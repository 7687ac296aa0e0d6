//! Injects a fault into a running cluster, and ends it.

use std::{cmp::Reverse, sync::Arc};

use tokio::time::sleep;

use crate::{
    Fault, FaultKind, FaultTarget, SimEvent,
    host::process::{SimCluster, SimProcess},
    world::condition::{Condition, Pid},
    world::log,
};

impl Fault {
    /// Waits for the fault's trigger, applies the fault, and ends it after its duration.
    pub(crate) async fn inject(self, sim: Arc<SimCluster>) {
        let world = &sim.world;
        let Ok(actor) = world.triggers.set(self.trigger).await else { return };
        if !self.trigger.delay.is_zero() {
            sleep(self.trigger.delay).await;
        }
        let victims = self.victims(&sim, actor);
        let pids: Vec<_> = victims.iter().map(|victim| victim.pid).collect();
        log::record(SimEvent::FaultInjected {
            kind: self.kind,
            phase: self.trigger.phase,
            pids: pids.clone(),
        });
        let others: Vec<_> = world.nodes().into_iter().filter(|pid| !pids.contains(pid)).collect();
        let conditions: Vec<_> = victims.iter().flat_map(|v| self.apply(v, &others)).collect();
        for &condition in &conditions {
            world.add_condition(condition);
        }
        sleep(self.duration).await;
        tracing::warn!(?pids, "the fault {:?} ends", self.kind);
        world.clear_conditions(&conditions);
    }

    fn victims(self, sim: &SimCluster, actor: Pid) -> Vec<Arc<SimProcess>> {
        let world = &sim.world;
        let (mut nodes, roles) = (sim.nodes(), world.triggers.roles.lock().clone());
        for at in 0..nodes.len() {
            nodes.swap(at, world.draw(0..=at));
        }
        match self.target {
            FaultTarget::Actor => nodes.retain(|node| node.pid == actor),
            FaultTarget::Leader => nodes.retain(|node| node.pid == roles.leader),
            FaultTarget::GangLeader => nodes.retain(|node| node.pid == log::gang_leader()),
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

    /// Applies the fault's permanent effects to `victim`, and returns its temporary conditions.
    fn apply(self, victim: &SimProcess, others: &[Pid]) -> Vec<Condition> {
        use Condition as C;
        let (world, pid) = (&victim.world, victim.pid);
        match self.kind {
            FaultKind::Kill | FaultKind::Destroy | FaultKind::Terminate => {
                if self.kind == FaultKind::Destroy {
                    world.add_condition(C::DropOutgoing(pid));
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
                SimProcess::node(&victim.sim, victim.size, None);
                vec![]
            }
            FaultKind::Pause => vec![C::Paused(pid)],
            FaultKind::Slow => vec![C::Slow(pid)],
            FaultKind::SlowLink => vec![C::SlowLink(pid)],
            FaultKind::SlowDisk => vec![C::SlowDisk(pid)],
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
            FaultKind::ConflictingWrites => vec![C::ConflictingWrites],
            FaultKind::FlakyStore => vec![C::FlakyStore(pid)],
            FaultKind::NoStore => vec![C::NoStore(pid)],
            FaultKind::StoreGone => vec![C::StoreGone],
            FaultKind::DestGone => vec![C::DestGone],
            FaultKind::CorruptDisk => vec![C::CorruptDisk(pid)],
            FaultKind::FillDisk => vec![C::FullDisk(pid)],
            FaultKind::DamageCache => vec![C::DamagedCache(pid)],
            FaultKind::DamageCheckpoints => vec![C::DamagedCheckpoints],
            FaultKind::LoseCheckpoints => vec![C::LostCheckpoints],
            FaultKind::SmallStore => vec![C::SmallStore],
            FaultKind::SmallDest => vec![C::SmallDest],
            FaultKind::HangCheckpoints => vec![C::HungCheckpoints],
            FaultKind::SilentSource => vec![C::SilentSource(pid)],
            FaultKind::SilentChunks => vec![C::SilentSource(pid), C::MetadataSpared(pid)],
            FaultKind::OversizedReports => vec![C::OversizedReports(pid)],
            FaultKind::HangDisk => vec![C::HungDisk(pid)],
            FaultKind::FailDisk => vec![C::FailedDisk(pid)],
        }
    }
}
