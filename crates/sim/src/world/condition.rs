//! Process ids, and the conditions that faults put processes in.

/// The id of a simulated process.
pub(crate) type Pid = u32;

/// The process that no fault affects. It runs the network, the store and the faults themselves.
pub(crate) const SIMULATOR: Pid = 0;

/// An effect of a fault, which holds until the fault ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Dead(Pid),
    Paused(Pid),
    Slow(Pid),
    SlowLink(Pid),
    SlowDisk(Pid),
    /// Nothing that the process sends arrives.
    DropOutgoing(Pid),
    /// Nothing that is sent to the process arrives.
    DropIncoming(Pid),
    /// The process can open connections, and others cannot connect to it.
    InboundBlocked(Pid),
    /// Nothing that the first process sends to the second arrives.
    Cut(Pid, Pid),
    /// The process's calls and links are delayed and reset at random.
    FlakyNetwork(Pid),
    CorruptLinks(Pid),
    /// The process's store requests fail, are delayed or lose their replies, at random.
    FlakyStore(Pid),
    /// Some conditional writes are refused with 409, and have no effect.
    ConflictingWrites,
    /// The process's store requests hang.
    NoStore(Pid),
    /// Every store request fails.
    StoreGone,
    /// Every store request fails, except those to CLUSTER.
    DestGone,
    /// Some files of checkpoints are damaged or deleted just before they are read.
    DamagedCheckpoints,
    /// Every file of a checkpoint is deleted just before it is read.
    LostCheckpoints,
    /// The whole store is full while it holds three files of checkpoints.
    SmallStore,
    /// DEST is full while it holds a complete checkpoint.
    SmallDest,
    /// Writes of checkpoints get no answer.
    HungCheckpoints,
    /// The process's reads of the input hang.
    SilentSource(Pid),
    HungDisk(Pid),
    CorruptDisk(Pid),
    FullDisk(Pid),
    FailedDisk(Pid),
    /// What the process reads from the result cache may have been damaged or deleted.
    DamagedCache(Pid),
    /// A source that is silent for the process still answers for its metadata.
    MetadataSpared(Pid),
    /// The process's reports to leaders are too large for a message.
    OversizedReports(Pid),
}
