//! The names of processes, and what can be wrong with them.

/// Names a process.
pub(crate) type Pid = u32;

/// The process that nothing harms. It runs the wires, the store and the faults themselves.
pub(crate) const SIMULATOR: Pid = 0;

/// Something that is wrong for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Dead(Pid),
    Paused(Pid),
    Slow(Pid),
    /// Nothing that it sends arrives.
    DropOutgoing(Pid),
    /// Nothing arrives at it.
    DropIncoming(Pid),
    /// It can call others, and they cannot call it.
    InboundBlocked(Pid),
    /// Nothing that the first sends arrives at the second.
    Cut(Pid, Pid),
    /// Its calls and links are reset, and lag.
    FlakyNetwork(Pid),
    CorruptLinks(Pid),
    /// Its requests fail, lag, or lose their replies.
    FlakyStore(Pid),
    /// Its requests hang.
    NoStore(Pid),
    /// Every request fails.
    StoreGone,
    /// Every request fails, but for the cluster folder.
    DestGone,
    CorruptDisk(Pid),
    FullDisk(Pid),
    FailedDisk(Pid),
}
