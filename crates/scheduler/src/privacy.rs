//! What one user may see of another's jobs: whose they are and how far they have come, which
//! explains a wait. Their paths are hidden, and so is every message, which may quote their data.

use gridshift_timing::Breakdown;

use crate::{Caller, JobStatus};

const REDACTED: &str = "(private)";

impl JobStatus {
    /// As much of the status as `caller` may see.
    #[must_use]
    pub fn redacted_for(self, caller: &Caller) -> Self {
        if caller.may_act_for(&self.user) {
            return self;
        }
        Self {
            source: REDACTED.into(),
            dest: REDACTED.into(),
            error: self.error.map(|_| format!("only {} may see why", self.user)),
            failure: None,
            warnings: Vec::new(),
            groups: Vec::new(),
            valid_elements: 0,
            time_s: Breakdown::default(),
            limit: None,
            ..self
        }
    }
}
