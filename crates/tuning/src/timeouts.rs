//! Timeouts between nodes. They are constants, but in units of the peer timeout, and they stand in
//! one table because each must keep its proportion to the others.

use std::time::Duration;

/// The failure detector's timeout, and all the timeouts and intervals that scale with it.
///
/// ```
/// # use std::time::Duration;
/// let timeouts = gridshift_tuning::Timeouts::new(Duration::from_secs(4));
/// assert_eq!(timeouts.heartbeat_interval(), Duration::from_secs(1));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    peer: Duration,
}

impl Timeouts {
    /// The timeouts of a node whose peers may be silent for `peer_timeout` (`--silence`).
    pub const fn new(peer_timeout: Duration) -> Self {
        Self { peer: peer_timeout }
    }

    /// How long a peer may be silent before it is taken to have failed.
    pub const fn peer(self) -> Duration {
        self.peer
    }
}

/// Declares a method of [`Timeouts`] for each `name = multiple of the peer timeout;`.
macro_rules! timeouts {
    ($($(#[doc = $doc:literal])+ $name:ident = $times:literal $(/ $divisor:literal)?;)*) => {
        impl Timeouts {
            $($(#[doc = $doc])+
            pub fn $name(self) -> Duration {
                self.peer.saturating_mul($times) $(/ $divisor)?
            })*
        }
    };
}

timeouts! {
    // Between any two nodes.
    /// The deadline of a report, a heartbeat or a probe, which leaves time for one retry.
    rpc = 1 / 2;
    /// A leader or a coordinator whose own tick is this late was paused itself, so it holds
    /// nobody's silence against them (journal 026).
    own_pause = 1 / 2;
    /// How long a reader waits for a local cache, beyond the time for its bytes, before it reads the
    /// store.
    local_cache_wait = 1 / 2;
    /// How long a local cache that has failed or was too slow is left alone.
    local_cache_backoff = 4;

    // Within a gang.
    /// How often a member reports to its leader if nothing has changed.
    report_interval = 1 / 6;
    /// How often a reader with no batch reports while more are to come.
    idle_reader_report_interval = 1 / 18;
    /// The first pause after a failed report. It doubles each time.
    min_report_backoff = 1 / 1024;
    /// The longest pause after a failed report.
    max_report_backoff = 1 / 12;
    /// How often a member reports while taking inventory, which may wait for a slow disk
    /// (journal 021).
    inventory_keepalive_interval = 1 / 8;
    /// The longest that a reader holds a short frame back. It must stay below the time after which
    /// a leader gives up on a batch (journal 063).
    max_send_linger = 1 / 2;
    /// How often a busy owner tells a reader that it still works on its frame.
    link_keepalive_interval = 1 / 4;
    /// How often a leader's state machine checks its timeouts.
    leader_tick = 1 / 32;
    /// How long a reader that could not reach an owner is given no batches.
    unreachable_owner_backoff = 8;
    /// How long a leader waits for another node to copy a batch of shards from the cache.
    copy_batch = 4;
    /// How often a member considers saving a checkpoint.
    checkpoint_interval = 30;
    /// A member that is not leaving saves no checkpoint of less work than this.
    min_unsaved_work = 150;
    /// How long DEST may take to list its checkpoints before an attempt does without them.
    checkpoint_lookup = 2;
    /// How long a leaving member waits for the last batches while none of their bytes move.
    last_deliveries = 1;

    // A node and its coordinator.
    /// How often a node sends a heartbeat. Large clusters add to it (journal 020).
    heartbeat_interval = 1 / 4;
    /// How often a leader sends a heartbeat, which carries the progress that users watch.
    leader_heartbeat_interval = 1 / 16;
    /// The deadline for each 256 KiB of an attempt that a node fetches.
    attempt_page = 2;
    /// The first pause before a node looks for its coordinator again. It doubles each time.
    min_election_backoff = 1 / 256;
    /// The longest pause before a node looks for its coordinator again.
    max_election_backoff = 1 / 16;
    /// A node whose coordinator has not answered for this long probes the coordinator's machine,
    /// and votes that it is unreachable (journal 026).
    coordinator_suspected = 1 / 2;
    /// A node that has had no coordinator for this long drops its work and frees its scratch.
    orphaned_node = 15;
    /// How long an exiting node tries to tell its leaders, and then its coordinator.
    leave_notice = 1 / 8;
    /// How long an exiting node takes to say so and to give up its lease.
    node_exit = 1 / 2;
    /// How long a coordinator waits for the other nodes when the cluster shuts down.
    cluster_shutdown = 2;

    // The coordinator's lease.
    /// How often the coordinator renews its lease. Others take over after a few missed renewals
    /// (journal 026).
    lease_renewal_interval = 1 / 8;
    /// A coordinator that could not renew its lease for this long tells the nodes so (journal 179).
    lease_overdue = 1;
    /// A coordinator that could not renew its lease for this long steps down.
    lease_renewal_failure = 3;
    /// A coordinator may conclude that it is cut off once no node has joined for this long
    /// (journal 026).
    cut_off_after_last_join = 1 / 4;
    /// How long a node that was cut off as coordinator stays out of elections.
    election_abstention = 2;
    /// A coordinator that has lasted this long forgets for whom earlier ones handed over (journal 411).
    handover_memory = 150;

    // The coordinator.
    /// How often the coordinator's state machine checks its timeouts.
    coordinator_tick = 1 / 32;
    /// How often a request that waits for the coordinator's state checks it again.
    coordinator_poll_interval = 1 / 256;
    /// How long a heartbeat waits for a new coordinator to load its jobs.
    coordinator_startup_wait = 1 / 4;
    /// How long a new coordinator waits for nodes to report their attempts before it starts any.
    recovery_window = 1 / 2;
    /// The least that is left of the recovery window after another node has joined.
    recovery_window_extension = 1 / 8;
    /// A job that takes this long to recover is recovered in the background (journal 047).
    job_recovery = 2;
    /// How long a new coordinator waits for a listing that it can do without.
    optional_listing = 1 / 4;
    /// The pause before a failed request to CLUSTER is tried again.
    store_retry_interval = 1 / 8;
    /// How often the coordinator lists the jobs that others are closing (journal 047).
    closing_poll_interval = 1 / 2;
    /// How often old files are removed from CLUSTER, and the deadline of each step.
    cleanup_interval = 15;
    /// A job that fits no live node fails after this long, unless a larger node is expected back
    /// (journal 045).
    unschedulable_job = 10;
    /// How long a node that has gone is expected back. At two minutes, a job that waits for it in
    /// vain still fails within three (journal 045).
    node_absence = 30;
}
