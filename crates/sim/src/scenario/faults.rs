//! What breaks: when, on whom, and for how long.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::scenario::random::pick;

/// Something that a node is about to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum FaultPhase {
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
pub struct Trigger {
    /// It waits for this.
    pub phase: FaultPhase,
    /// It lets so many of those pass.
    pub skip: u32,
    /// With none, it strikes before the request is sent.
    pub delay: Duration,
}

/// Whom it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    /// The node that entered the phase.
    Actor,
    /// The node that last opened a slot.
    Leader,
    /// The node that holds the newest lease.
    Coordinator,
    /// One that is neither of those two, if there is one.
    Member,
    /// The one with the most memory.
    Largest,
    /// A third of the nodes.
    Third,
    /// Every node.
    All,
}

/// What it does to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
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
    DropOutgoing,
    /// They are heard, and hear nothing.
    DropIncoming,
    /// They can call, and cannot be called.
    BlockInbound,
    /// They and the other nodes cannot reach each other. Clients reach all.
    Partition,
    /// What each sends to one other node does not arrive.
    CutLink,
    /// Their connections lag and are reset.
    FlakyNetwork,
    /// Bits flip on their links.
    CorruptLinks,
    /// Their requests to the store lag, fail, and lose their replies.
    FlakyStore,
    /// They reach the other nodes, but not the store.
    NoStore,
    /// Nobody reaches the store.
    StoreGone,
    /// Nobody reaches DEST.
    DestGone,
    /// Bits flip in their spill.
    CorruptDisk,
    /// Their disks take no more.
    FillDisk,
    /// Their disks do nothing any more.
    FailDisk,
}

impl FaultKind {
    /// Every one.
    pub const ALL: [Self; 21] = [
        Self::Kill,
        Self::Destroy,
        Self::Terminate,
        Self::Join,
        Self::Pause,
        Self::Slow,
        Self::Isolate,
        Self::DropOutgoing,
        Self::DropIncoming,
        Self::BlockInbound,
        Self::Partition,
        Self::CutLink,
        Self::FlakyNetwork,
        Self::CorruptLinks,
        Self::FlakyStore,
        Self::NoStore,
        Self::StoreGone,
        Self::DestGone,
        Self::CorruptDisk,
        Self::FillDisk,
        Self::FailDisk,
    ];
}

/// One thing that goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// If that never comes, nothing happens.
    pub when: Trigger,
    /// Chosen as it strikes.
    pub target: FaultTarget,
    /// What happens.
    pub kind: FaultKind,
    /// Until it is mended.
    pub duration: Duration,
}

impl Fault {
    /// Graceful restarts in the middle of reads: more of them than a retry budget allows crashes.
    pub(crate) fn draw_rolling_restart(rng: &mut impl Rng) -> Vec<Self> {
        use FaultTarget as W;
        let target = pick(rng, [W::Actor, W::Leader, W::Coordinator, W::Largest, W::Third, W::All]);
        let restarts = (0..rng.random_range(14..24)).map(|_| {
            let delay = Duration::from_millis(rng.random_range(0..20));
            Self {
                when: Trigger { phase: FaultPhase::Reading, skip: rng.random_range(0..3), delay },
                target,
                kind: FaultKind::Terminate,
                duration: Duration::from_millis(rng.random_range(10..2000)),
            }
        });
        restarts.collect()
    }

    pub(crate) fn draw(rng: &mut impl Rng) -> Self {
        use FaultPhase as P;
        use FaultTarget as W;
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
        let (any, longest_ms) =
            (pick(rng, FaultKind::ALL), pick(rng, [2_000, 10_000, 30_000, 90_000]));
        Self {
            when: Trigger { phase, skip: rng.random_range(0..=most_skipped), delay },
            target: pick(
                rng,
                [W::Actor, W::Actor, W::Leader, W::Coordinator, W::Member, W::Third, W::All],
            ),
            kind: pick(rng, [FaultKind::Kill, FaultKind::Pause, any, any, any, any, any]),
            duration: Duration::from_millis(rng.random_range(longest_ms / 4..longest_ms)),
        }
    }
}
