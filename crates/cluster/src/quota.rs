//! What a node may spend on coordinating.
//!
//! It lies in the slack of every node's memory, since any of them may come to coordinate. So a
//! takeover finds it free, and nothing here ever waits for a shuffle to give memory back.

use gridshift_runtime::Capacity;
use serde::{Deserialize, Serialize};

use crate::{Caller, Error};

const MIB: u64 = 1 << 20;
/// Open jobs may take one part in this many of the node's memory, and never less than the least.
const JOBS_ONE_IN: u64 = 32;
const LEAST_JOBS_BYTES: u64 = 4 * MIB;
/// One user may take one part in this many of that, so that the others always have some.
const USER_ONE_IN: u64 = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Quota {
    /// For all open jobs together.
    pub jobs_bytes: u64,
    /// The part of the node's memory that `jobs_bytes` grows with.
    one_in: u64,
}

impl Quota {
    pub fn of(node: Capacity) -> Self {
        Self {
            jobs_bytes: (node.memory_bytes / JOBS_ONE_IN).max(LEAST_JOBS_BYTES),
            one_in: JOBS_ONE_IN,
        }
    }

    /// The part of it that the jobs of `caller` may take.
    pub fn share_of(self, caller: &Caller) -> Self {
        let parts = if *caller == Caller::Operator { 1 } else { USER_ONE_IN };
        Self { jobs_bytes: self.jobs_bytes / parts, one_in: self.one_in * parts }
    }

    /// Refuses a job of `bytes` that would not fit even if it were the only one.
    pub fn allow(self, bytes: u64) -> Result<(), Error> {
        if bytes <= self.jobs_bytes {
            return Ok(());
        }
        Err(Error::PlanTooLarge { bytes, least_memory_bytes: bytes.saturating_mul(self.one_in) })
    }
}
