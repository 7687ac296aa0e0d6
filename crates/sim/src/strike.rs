//! How a fault strikes a running fleet, and is mended.

use std::{cmp::Reverse, sync::Arc};

use tokio::time::sleep;

use crate::{
    Fault, Harm, Whom,
    condition::{Condition, Pid},
    process::{Fleet, Process},
};

impl Fault {
    /// Waits for its moment, strikes, and mends.
    pub(crate) async fn strike(self, fleet: Arc<Fleet>) {
        let world = &fleet.world;
        let Ok(actor) = world.traps.set(self.when).await else { return };
        if !self.when.delay.is_zero() {
            sleep(self.when.delay).await;
        }
        let victims = self.victims(&fleet, actor);
        let pids: Vec<_> = victims.iter().map(|victim| victim.pid).collect();
        tracing::warn!(?pids, lasting = ?self.lasting, "FAULT {:?} in {:?}", self.harm, self.when.phase);
        let others: Vec<_> = world.nodes().into_iter().filter(|pid| !pids.contains(pid)).collect();
        let conditions: Vec<_> = victims.iter().flat_map(|v| self.hurt(v, &others)).collect();
        for &condition in &conditions {
            world.impose(condition);
        }
        sleep(self.lasting).await;
        tracing::warn!(?pids, "MENDED {:?}", self.harm);
        world.lift(&conditions);
    }

    fn victims(self, fleet: &Fleet, actor: Pid) -> Vec<Arc<Process>> {
        let world = &fleet.world;
        let (mut nodes, roles) = (fleet.nodes(), world.traps.roles.lock().clone());
        for at in 0..nodes.len() {
            nodes.swap(at, world.draw(0..=at));
        }
        match self.whom {
            Whom::Actor => nodes.retain(|node| node.pid == actor),
            Whom::Leader => nodes.retain(|node| node.pid == roles.leader),
            Whom::Coordinator => nodes.retain(|node| node.pid == roles.coordinator),
            Whom::Member => {
                nodes.sort_by_key(|node| [roles.leader, roles.coordinator].contains(&node.pid));
                nodes.truncate(1);
            }
            Whom::Largest => {
                nodes.sort_by_key(|node| Reverse(node.size.memory_bytes));
                nodes.truncate(1);
            }
            Whom::Third => nodes.truncate(nodes.len().div_ceil(3)),
            Whom::All => {}
        }
        nodes
    }

    /// Does what cannot be undone, and returns the rest.
    fn hurt(self, victim: &Process, others: &[Pid]) -> Vec<Condition> {
        use Condition as C;
        let (world, pid) = (&victim.world, victim.pid);
        match self.harm {
            Harm::Kill | Harm::Destroy | Harm::Terminate => {
                if self.harm == Harm::Destroy {
                    world.impose(C::Mute(pid));
                }
                if self.harm == Harm::Terminate {
                    victim.leave.cancel();
                } else {
                    victim.kill();
                }
                victim.replace_after(self.lasting);
                vec![]
            }
            Harm::Join => {
                Process::node(&victim.fleet, victim.size, None);
                vec![]
            }
            Harm::Pause => vec![C::Paused(pid)],
            Harm::Slow => vec![C::Slow(pid)],
            Harm::Isolate => vec![C::Mute(pid), C::Deaf(pid)],
            Harm::Mute => vec![C::Mute(pid)],
            Harm::Deafen => vec![C::Deaf(pid)],
            Harm::Wall => vec![C::Walled(pid)],
            Harm::Split => others.iter().flat_map(|&o| [C::Cut(pid, o), C::Cut(o, pid)]).collect(),
            Harm::CutLink => others
                .iter()
                .cycle()
                .nth(world.draw(0..64))
                .map(|&o| C::Cut(pid, o))
                .into_iter()
                .collect(),
            Harm::FlakyNetwork => vec![C::FlakyNetwork(pid)],
            Harm::Garble => vec![C::Garbling(pid)],
            Harm::FlakyStore => vec![C::FlakyStore(pid)],
            Harm::NoStore => vec![C::NoStore(pid)],
            Harm::StoreGone => vec![C::StoreGone],
            Harm::DestGone => vec![C::DestGone],
            Harm::RotDisk => vec![C::RottenDisk(pid)],
            Harm::FillDisk => vec![C::FullDisk(pid)],
            Harm::FailDisk => vec![C::FailedDisk(pid)],
        }
    }
}
