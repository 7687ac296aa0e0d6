//! What breaks: when, on whom, and for how long.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tokio::{sync::oneshot, time::sleep};

use crate::{
    process::Process,
    scenario::pick,
    world::{Condition, Pid, World},
};

/// Something that a node is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Phase {
    Leasing,
    Claiming,
    Recording,
    Opening,
    Reading,
    Spilling,
    Staging,
    Committing,
    Publishing,
    Closing,
}

/// When a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct When {
    /// It waits for this.
    pub phase: Phase,
    /// It lets so many of those pass.
    pub skip: u32,
    /// With none, it strikes before the request is sent.
    pub delay: Duration,
}

/// Whom it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whom {
    /// The node that entered the phase.
    Actor,
    /// The node that last opened a slot.
    Leader,
    /// The node that holds the newest lease.
    Coordinator,
    /// One that is neither of those two, if there is one.
    Member,
    /// A third of the nodes.
    Third,
    /// Every node.
    All,
}

/// What it does to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// SIGKILL. Their ports refuse, and others start when the fault ends.
    Kill,
    /// The same, but their machines fall silent for good.
    Destroy,
    /// SIGTERM. Others start when the fault ends.
    Terminate,
    /// They are unharmed, and as many nodes join.
    Join,
    /// SIGSTOP.
    Pause,
    /// They compute ten times slower.
    Slow,
    /// They reach the store, but no other process.
    Isolate,
    /// They hear others, and are not heard.
    Mute,
    /// They are heard, and hear nothing.
    Deafen,
    /// They can call, and cannot be called.
    Wall,
    /// They and the other nodes cannot reach each other. Clients reach all.
    Split,
    /// What each sends to one other node does not arrive.
    CutLink,
    /// Their connections lag and are reset.
    FlakyNetwork,
    /// Bits flip on their links.
    Garble,
    /// Their requests to the store lag, fail, and lose their replies.
    FlakyStore,
    /// They reach the other nodes, but not the store.
    NoStore,
    /// Nobody reaches the store.
    StoreGone,
    /// Nobody reaches DEST.
    DestGone,
    /// Bits flip in their spill.
    RotDisk,
    /// Their disks take no more.
    FillDisk,
    /// Their disks do nothing any more.
    FailDisk,
}

impl Harm {
    /// Every one.
    pub const ALL: [Self; 21] = [
        Self::Kill,
        Self::Destroy,
        Self::Terminate,
        Self::Join,
        Self::Pause,
        Self::Slow,
        Self::Isolate,
        Self::Mute,
        Self::Deafen,
        Self::Wall,
        Self::Split,
        Self::CutLink,
        Self::FlakyNetwork,
        Self::Garble,
        Self::FlakyStore,
        Self::NoStore,
        Self::StoreGone,
        Self::DestGone,
        Self::RotDisk,
        Self::FillDisk,
        Self::FailDisk,
    ];
}

/// One thing that goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// If that never comes, nothing happens.
    pub when: When,
    /// Chosen as it strikes.
    pub whom: Whom,
    /// What happens.
    pub harm: Harm,
    /// Until it is mended.
    pub lasting: Duration,
}

impl Fault {
    pub(crate) fn draw(rng: &mut impl Rng) -> Self {
        use Phase as P;
        use Whom as W;
        let (phase, most_skipped) = pick(
            rng,
            [
                (P::Leasing, 20),
                (P::Claiming, 12),
                (P::Recording, 3),
                (P::Opening, 3),
                (P::Reading, 10),
                (P::Reading, 40),
                (P::Spilling, 100),
                (P::Staging, 20),
                (P::Committing, 1),
                (P::Publishing, 20),
                (P::Closing, 1),
            ],
        );
        let most_delay_ms = pick(rng, [0, 10, 500]);
        let delay = Duration::from_millis(rng.random_range(0..=most_delay_ms));
        let (any, longest_ms) = (pick(rng, Harm::ALL), pick(rng, [2_000, 10_000, 30_000, 90_000]));
        Self {
            when: When { phase, skip: rng.random_range(0..=most_skipped), delay },
            whom: pick(
                rng,
                [W::Actor, W::Actor, W::Leader, W::Coordinator, W::Member, W::Third, W::All],
            ),
            harm: pick(rng, [Harm::Kill, Harm::Pause, any, any, any, any, any]),
            lasting: Duration::from_millis(rng.random_range(longest_ms / 4..longest_ms)),
        }
    }

    /// Waits for its moment, strikes, and mends.
    pub(crate) async fn strike(self, world: Arc<World>) {
        let Ok(actor) = world.traps.set(self.when).await else { return };
        if !self.when.delay.is_zero() {
            sleep(self.when.delay).await;
        }
        let victims = self.victims(&world, actor);
        let pids: Vec<_> = victims.iter().map(|victim| victim.pid).collect();
        tracing::warn!(?pids, lasting = ?self.lasting, "FAULT {:?} in {:?}", self.harm, self.when.phase);
        let others: Vec<_> = world.nodes().iter().map(|node| node.pid).collect();
        let others: Vec<_> = others.into_iter().filter(|pid| !pids.contains(pid)).collect();
        let conditions: Vec<_> = victims.iter().flat_map(|v| self.hurt(v, &others)).collect();
        for &condition in &conditions {
            world.impose(condition);
        }
        sleep(self.lasting).await;
        tracing::warn!(?pids, "MENDED {:?}", self.harm);
        world.lift(&conditions);
    }

    fn victims(self, world: &World, actor: Pid) -> Vec<Arc<Process>> {
        let (mut nodes, roles) = (world.nodes(), world.traps.roles.lock().clone());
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
                Process::node(world, None);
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

/// The faults that wait for a phase, and who does what.
#[derive(Default)]
pub(crate) struct Traps {
    waiting: Mutex<Vec<(When, oneshot::Sender<Pid>)>>,
    roles: Mutex<Roles>,
}

#[derive(Clone, Default)]
struct Roles {
    leader: Pid,
    coordinator: Pid,
    lease: String,
}

impl Traps {
    fn set(&self, when: When) -> oneshot::Receiver<Pid> {
        let (trap, sprung) = oneshot::channel();
        self.waiting.lock().push((when, trap));
        sprung
    }

    /// The node `actor` enters `phase`.
    pub fn spring(&self, phase: Phase, actor: Pid) {
        if phase == Phase::Opening {
            self.roles.lock().leader = actor;
        }
        let is_due = |(when, _): &mut (When, _)| {
            let is_due = when.phase == phase && when.skip == 0;
            when.skip -= u32::from(when.phase == phase && !is_due);
            is_due
        };
        for (_, trap) in self.waiting.lock().extract_if(.., is_due) {
            trap.send(actor).ok();
        }
    }

    /// The node `holder` has written the lease at `key`.
    pub fn crown(&self, holder: Pid, key: &str) {
        let mut roles = self.roles.lock();
        if *key > *roles.lease {
            (roles.coordinator, roles.lease) = (holder, key.to_owned());
        }
    }

    /// Whether `node` holds the newest lease.
    pub fn reigns(&self, node: Pid) -> bool {
        self.roles.lock().coordinator == node
    }

    /// Calls off the faults that have not struck.
    pub fn disarm(&self) {
        self.waiting.lock().clear();
    }
}
