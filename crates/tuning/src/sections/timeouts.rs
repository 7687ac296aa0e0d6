use std::time::Duration;

use crate::{PeerTimeouts, tuning};

const fn times(numerator: u32) -> PeerTimeouts {
    PeerTimeouts { numerator, denominator: 1 }
}

const fn one_over(denominator: u32) -> PeerTimeouts {
    PeerTimeouts { numerator: 1, denominator }
}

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

/// Declares each timeout as a setting, and as a method of [`Timeouts`].
macro_rules! timeouts {
    ($($(#[doc = $doc:literal])+ $name:ident = $default:expr, $range:expr;)*) => {
        section! {
            /// Timeouts and intervals as multiples of the peer timeout. [`Timeouts`] turns them
            /// into times.
            pub struct TimeoutTuning {
                $($(#[doc = $doc])+ $name: PeerTimeouts = $default, $range;)*
            }
        }

        impl Timeouts {
            $($(#[doc = $doc])+
            pub fn $name(self) -> Duration {
                tuning().timeouts.$name.of(self.peer)
            })*
        }
    };
}

/// For what must happen at least twice within a peer timeout, or healthy nodes would seem dead.
const SHORT: std::ops::RangeInclusive<PeerTimeouts> = one_over(4096)..=one_over(2);
const ANY: std::ops::RangeInclusive<PeerTimeouts> = one_over(4096)..=times(1000);
const LONG: std::ops::RangeInclusive<PeerTimeouts> = times(1)..=times(1000);

timeouts! {
    // Between any two nodes.
    /// The deadline of a report, a heartbeat or a probe, which leaves time for one retry. A guess.
    rpc = one_over(2), ANY;
    /// A leader or a coordinator whose own tick is this late was paused itself, so it holds
    /// nobody's silence against them (journal 026).
    own_pause = one_over(2), ANY;
    /// How long a reader waits for a local cache, beyond the time for its bytes, before it reads the
    /// store. A guess.
    local_cache_wait = one_over(2), ANY;
    /// How long a local cache that has failed or was too slow is left alone. A guess.
    local_cache_backoff = times(4), ANY;

    // Within a gang.
    /// How often a member reports to its leader if nothing has changed. A guess.
    report_interval = one_over(6), SHORT;
    /// How often a reader with no batch reports while more are to come. A guess.
    idle_reader_report_interval = one_over(18), SHORT;
    /// The first pause after a failed report. It doubles each time. A guess.
    min_report_backoff = one_over(1024), SHORT;
    /// The longest pause after a failed report. A guess.
    max_report_backoff = one_over(12), SHORT;
    /// How often a member reports while taking inventory, which may wait for a slow disk
    /// (journal 021).
    inventory_keepalive_interval = one_over(8), SHORT;
    /// The longest that a reader holds a short frame back. It must stay below the time after which
    /// a leader gives up on a batch (journal 063).
    max_send_linger = one_over(2), SHORT;
    /// How often a busy owner tells a reader that it still works on its frame. A guess.
    link_keepalive_interval = one_over(4), SHORT;
    /// How often a leader's state machine checks its timeouts. A guess.
    leader_tick = one_over(32), SHORT;
    /// The window over which readers measure how long each owner blocks them. A guess.
    straggler_window = one_over(3), ANY;
    /// How long a reader that could not reach an owner is given no batches. A guess.
    unreachable_owner_backoff = times(8), ANY;
    /// How long a leader waits for another node to copy a batch of shards from the cache.
    /// A guess.
    copy_batch = times(4), ANY;

    // A node and its coordinator.
    /// How often a node sends a heartbeat. Large clusters add to it (journal 020).
    heartbeat_interval = one_over(4), SHORT;
    /// How often a leader sends a heartbeat, which carries the progress that users watch. A guess.
    leader_heartbeat_interval = one_over(16), SHORT;
    /// The first pause before a node looks for its coordinator again. It doubles each time. A guess.
    min_election_backoff = one_over(256), ANY;
    /// The longest pause before a node looks for its coordinator again. A guess.
    max_election_backoff = one_over(16), ANY;
    /// A node whose coordinator has not answered for this long probes the coordinator's machine,
    /// and votes that it is unreachable (journal 026).
    coordinator_suspected = one_over(2), ANY;
    /// A node that has had no coordinator for this long drops its work and frees its scratch.
    /// A guess.
    orphaned_node = times(15), LONG;
    /// How long an exiting node tries to tell its leaders, and then its coordinator. A guess.
    leave_notice = one_over(8), ANY;
    /// How long an exiting node takes to say so and to give up its lease. A guess.
    node_exit = one_over(2), ANY;
    /// How long a coordinator waits for the other nodes when the cluster shuts down. A guess.
    cluster_shutdown = times(2), ANY;

    // The coordinator's lease.
    /// How often the coordinator renews its lease. Others take over after a few missed renewals
    /// (journal 026).
    lease_renewal_interval = one_over(8), SHORT;
    /// A coordinator that could not renew its lease for this long steps down. A guess.
    lease_renewal_failure = times(3), LONG;
    /// A coordinator may conclude that it is cut off once no node has joined for this long
    /// (journal 026).
    cut_off_after_last_join = one_over(4), ANY;
    /// How long a node that was cut off as coordinator stays out of elections. A guess.
    election_abstention = times(2), ANY;

    // The coordinator.
    /// How often the coordinator's state machine checks its timeouts. A guess.
    coordinator_tick = one_over(32), SHORT;
    /// How often a request that waits for the coordinator's state checks it again. A guess.
    coordinator_poll_interval = one_over(256), ANY;
    /// How long a heartbeat waits for a new coordinator to load its jobs. A guess.
    coordinator_startup_wait = one_over(4), ANY;
    /// How long a new coordinator waits for nodes to report their attempts before it starts any.
    /// A guess.
    recovery_window = one_over(2), ANY;
    /// The least that is left of the recovery window after another node has joined. A guess.
    recovery_window_extension = one_over(8), ANY;
    /// A job that takes this long to recover is recovered in the background (journal 047).
    job_recovery = times(2), ANY;
    /// How long a new coordinator waits for a listing that it can do without. A guess.
    optional_listing = one_over(4), ANY;
    /// The pause before a failed request to CLUSTER is tried again. A guess.
    store_retry_interval = one_over(8), ANY;
    /// How often the coordinator lists the jobs that others are closing (journal 047).
    closing_poll_interval = one_over(2), ANY;
    /// How often old files are removed from CLUSTER, and the deadline of each step. A guess.
    cleanup_interval = times(15), ANY;
    /// How long a straggler is first left out of new gangs. It doubles each time. A guess.
    straggler_quarantine = times(16), ANY;
    /// A job that fits no live node fails after this long, unless a larger node is expected back
    /// (journal 045).
    unschedulable_job = times(10), ANY;
    /// How long a node that has gone is expected back. At two minutes, a job that waits for it in
    /// vain still fails within three (journal 045).
    node_absence = times(30), ANY;
}
