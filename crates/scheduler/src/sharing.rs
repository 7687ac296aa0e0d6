//! The operator's choices about how jobs share the cluster.

use std::{sync::Arc, time::Duration};

use gridshift_reuse::Declaration;
use gridshift_tuning::Tuning;

/// How jobs share a cluster. Only the coordinator's settings count, so give every node the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharing {
    /// The order in which jobs are served.
    pub queueing: Queueing,
    /// The size limit of the result cache in CLUSTER.
    pub cache_bytes: u64,
    /// The most that one user's temporary results may take in CLUSTER, before compression.
    pub temporary_bytes: u64,
    /// The settings that tests and benchmarks change.
    pub tuning: Tuning,
    /// How long an input file must have been unchanged before its timestamp is trusted. Until then
    /// it is checked by its contents, and stays out of the local cache (journal 074).
    pub settle_time: Duration,
}

impl Default for Sharing {
    fn default() -> Self {
        Self {
            queueing: Queueing::Fair,
            cache_bytes: 32 << 30,
            temporary_bytes: 16 << 30,
            settle_time: Duration::from_secs(10),
            tuning: Tuning::default(),
        }
    }
}

/// The order in which jobs are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queueing {
    /// Shortest remaining work first, with ageing and a limit for each user.
    Fair,
    /// First come, first served.
    Arrival,
}

/// All declarations, as the scheduler and its compute threads share them.
pub type Declarations = Arc<[Arc<Declaration>]>;
