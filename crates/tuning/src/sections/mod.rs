//! The settings, in a file for each part of the engine.

#![allow(clippy::wildcard_imports, reason = "each section imports all of the units")]
#![allow(clippy::struct_field_names, reason = "units end a name")]

mod client;
mod cluster;
mod cpu;
mod gang;
mod local_cache;
mod memory;
mod quantile;
mod reduce;
mod scheduler;
mod shared_scan;
mod shuffle;
mod store;
mod timeouts;

pub use timeouts::Timeouts;

sections! {
    /// Timeouts and intervals between nodes, as multiples of the peer timeout (`--silence`).
    timeouts: TimeoutTuning,
    /// A node's memory and scratch budgets, its buffer pool and its subprocesses.
    memory: MemoryTuning,
    /// How a node shares its cores between jobs.
    cpu: CpuTuning,
    /// How a leader runs its gang: stragglers, unreachable members and poison inputs.
    gang: GangTuning,
    /// The shuffle's data path: batches, frames, send buffers and spill.
    shuffle: ShuffleTuning,
    /// Partial aggregates.
    reduce: ReduceTuning,
    /// Quantiles: when bounds pay, and how selection uses memory.
    quantile: QuantileTuning,
    /// The command line: starting and stopping nodes, their logs, and fetching a trace.
    client: ClientTuning,
    /// How the coordinator orders jobs and chooses gangs.
    scheduler: SchedulerTuning,
    /// When the coordinator merges the sub-shuffles of several jobs into one scan.
    shared_scan: SharedScanTuning,
    /// Membership, election, connections and the status page.
    cluster: ClusterTuning,
    /// Requests to file systems and object stores.
    store: StoreTuning,
    /// The cache of input chunks on the nodes' disks.
    local_cache: LocalCacheTuning,
}
