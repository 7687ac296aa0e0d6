//! The description of a fault: its trigger, its target, its kind and its duration.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::scenario::random::pick;

/// A step of a node's work that can trigger a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultPhase {
    /// Writing the coordinator's lease.
    Leasing,
    /// Claiming DEST for a job, writing the result's metadata, or reading a Zarr source's.
    Claiming,
    /// Writing anything else to CLUSTER, such as a job's record.
    Recording,
    /// Opening the slot of a sub-shuffle, as its leader.
    Opening,
    /// Reading input chunks.
    Reading,
    /// Reading a file of a cached result.
    Copying,
    /// Writing to the scratch disk.
    Spilling,
    /// Writing a staged file of the result.
    Staging,
    /// Writing a file of a checkpoint.
    Checkpointing,
    /// Writing a manifest.
    Committing,
    /// Copying a committed file to its Zarr key.
    Publishing,
    /// Fencing a job that has ended, or aborting one of its slots.
    Closing,
}

/// The moment at which a fault begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trigger {
    /// The fault waits for some node to enter this phase.
    pub phase: FaultPhase,
    /// The number of entries into that phase that the trigger ignores first.
    pub skip: u32,
    /// The time from the trigger to the fault. With zero, a store request has not yet been sent.
    pub delay: Duration,
}

/// The nodes that a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    /// The node that entered the phase.
    Actor,
    /// The node that last opened a slot.
    Leader,
    /// The node that last began to lead a gang. That of a job without a DEST opens no slot.
    GangLeader,
    /// The node that holds the newest lease.
    Coordinator,
    /// One node that is neither the leader nor the coordinator, if there is one.
    Member,
    /// The node with the most memory.
    Largest,
    /// A third of the nodes.
    Third,
    /// Every node.
    All,
}

/// What a fault does to the nodes that it affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// SIGKILL. The nodes' ports refuse connections, and new nodes start when the fault ends.
    Kill,
    /// Like `Kill`, but the machines never answer again, not even to refuse a connection.
    Destroy,
    /// SIGTERM. New nodes start when the fault ends.
    Terminate,
    /// The nodes are not affected, and the same number of new nodes join.
    Join,
    /// SIGSTOP.
    Pause,
    /// The nodes compute ten times slower.
    Slow,
    /// The nodes' links carry only 200 kB/s in each direction.
    SlowLink,
    /// The nodes' scratch disks write only 200 kB/s.
    SlowDisk,
    /// The nodes reach the store, but no other process.
    Isolate,
    /// The nodes receive, but nothing that they send arrives.
    DropOutgoing,
    /// The nodes send, but they receive nothing.
    DropIncoming,
    /// The nodes can open connections, and others cannot connect to them.
    BlockInbound,
    /// A network partition between these nodes and the others. Clients still reach all nodes.
    Partition,
    /// Each node's traffic to one other node is lost.
    CutLink,
    /// The nodes' connections are delayed and reset at random.
    FlakyNetwork,
    /// Bits flip on the nodes' links.
    CorruptLinks,
    /// The nodes' store requests fail, are delayed or lose their replies, at random.
    FlakyStore,
    /// Some conditional writes of any node are refused with 409, and have no effect.
    ConflictingWrites,
    /// The nodes reach each other, but not the store.
    NoStore,
    /// Nobody reaches the store.
    StoreGone,
    /// Nobody reaches DEST.
    DestGone,
    /// Bits flip in what the nodes read back from their scratch disks.
    CorruptDisk,
    /// The nodes' scratch disks are full.
    FillDisk,
    /// Every operation on the nodes' scratch disks fails.
    FailDisk,
    /// Some objects of the result cache are damaged or deleted just before the nodes read them.
    DamageCache,
    /// Some files of checkpoints are damaged or deleted just before any node reads them.
    DamageCheckpoints,
    /// Every file of a checkpoint is deleted just before any node reads it.
    LoseCheckpoints,
    /// The whole store is full while it holds three files of checkpoints.
    SmallStore,
    /// DEST is full while it holds a complete checkpoint.
    SmallDest,
    /// Writes of checkpoints get no answer.
    HangCheckpoints,
    /// The nodes' reads of the input get no answer, as on a hard NFS mount whose server is gone.
    SilentSource,
    /// The nodes' writes to their scratch disks do not return.
    HangDisk,
    /// Like `SilentSource`, but only for chunks. The source still answers for its metadata.
    SilentChunks,
    /// The reports of the nodes to their leaders are refused as too large for a message.
    OversizedReports,
}

impl FaultKind {
    /// Every kind of fault that random scenarios draw. They seldom read the cache, so none damages it.
    /// Slow links, slow or hung disks and silent sources have scenarios of their own.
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

/// One fault in a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// When the fault begins. If that moment never comes, there is no fault.
    pub trigger: Trigger,
    /// The nodes that the fault affects, which are chosen when it begins.
    pub target: FaultTarget,
    /// What the fault does to those nodes.
    pub kind: FaultKind,
    /// How long the fault lasts.
    pub duration: Duration,
}

impl Fault {
    /// The duration of a fault that no job may wait out. To the engine, it never ends.
    pub const FOR_GOOD: Duration = Duration::from_mins(10);

    /// Draws graceful restarts during reads: more of them than a retry budget allows crashes.
    pub(crate) fn draw_rolling_restart(rng: &mut impl Rng) -> Vec<Self> {
        use FaultTarget as W;
        let target = pick(rng, [W::Actor, W::Leader, W::Coordinator, W::Largest, W::Third, W::All]);
        let restarts = (0..rng.random_range(14..24)).map(|_| {
            let delay = Duration::from_millis(rng.random_range(0..20));
            Self {
                trigger: Trigger {
                    phase: FaultPhase::Reading,
                    skip: rng.random_range(0..3),
                    delay,
                },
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
        let (phase, max_skipped) = pick(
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
        let max_delay_ms = pick(rng, [0, 10, 500]);
        let delay = Duration::from_millis(rng.random_range(0..=max_delay_ms));
        let (any, max_duration_ms) =
            (pick(rng, FaultKind::ALL), pick(rng, [2_000, 10_000, 30_000, 90_000]));
        Self {
            trigger: Trigger { phase, skip: rng.random_range(0..=max_skipped), delay },
            target: pick(
                rng,
                [W::Actor, W::Actor, W::Leader, W::Coordinator, W::Member, W::Third, W::All],
            ),
            kind: pick(rng, [FaultKind::Kill, FaultKind::Pause, any, any, any, any, any]),
            duration: Duration::from_millis(rng.random_range(max_duration_ms / 4..max_duration_ms)),
        }
    }
}
