//! How much memory the coordinator may spend on the plans of open jobs (journal 025).
//!
//! That memory lies in every node's headroom, since any node may become the coordinator. So it is
//! free at a failover, and the coordinator never waits for a shuffle to give memory back.

use gridshift_runtime::Capacity;
use serde::{Deserialize, Serialize};

use crate::{Caller, Error};

/// Open jobs may take the node's memory budget divided by this.
const MEMORY_DIVISOR: u64 = 32;
/// Open jobs may take this much however small the node is.
const MIN_QUOTA_BYTES: u64 = 4 << 20;
/// One user's jobs may take the quota divided by this, so that the others always have some.
const USER_DIVISOR: u64 = 2;

/// A limit on the memory of open jobs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Quota {
    /// The limit, for all the jobs that it applies to together.
    pub bytes: u64,
    /// The node's memory budget divided by this gives the limit. Errors use it to suggest a budget.
    divisor: u64,
}

impl Quota {
    pub fn of(node: Capacity) -> Self {
        let bytes = (node.memory_bytes / MEMORY_DIVISOR).max(MIN_QUOTA_BYTES);
        Self { bytes, divisor: MEMORY_DIVISOR }
    }

    /// The part of the quota that the jobs of `caller` may take.
    pub fn share_of(self, caller: &Caller) -> Self {
        let parts = if *caller == Caller::Operator { 1 } else { USER_DIVISOR };
        Self { bytes: self.bytes / parts, divisor: self.divisor * parts }
    }

    /// Refuses a job of `bytes` that would not fit even if it were the only one.
    pub fn check(self, bytes: u64) -> Result<(), Error> {
        if bytes <= self.bytes {
            return Ok(());
        }
        Err(Error::PlanTooLarge { bytes, min_memory_bytes: bytes.saturating_mul(self.divisor) })
    }
}
