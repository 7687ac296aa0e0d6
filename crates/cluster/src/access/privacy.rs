//! What one user learns of another's jobs: whose they are and how far they have come, which
//! explains a wait. Their places, and every message, which may quote their data, are withheld.

use gridshift_timing::Breakdown;

use super::Caller;
use crate::{ClusterStatus, JobStatus};

const WITHHELD: &str = "(private)";

impl Caller {
    /// Whether this caller may see, and cancel, what belongs to `user`.
    pub(crate) fn speaks_for(&self, user: &str) -> bool {
        match self {
            Self::Operator => true,
            Self::User(name) => name == user,
        }
    }

    /// A fault begins with the node or the job that it befell.
    pub(crate) fn may_see_fault(&self, fault: &str, jobs: &[JobStatus]) -> bool {
        let mut theirs = jobs.iter().filter(|job| self.speaks_for(&job.user));
        *self == Self::Operator
            || fault.starts_with("node ")
            || theirs.any(|job| fault.starts_with(&format!("job {}", job.id)))
    }
}

impl JobStatus {
    pub(crate) fn seen_by(self, caller: &Caller) -> Self {
        if caller.speaks_for(&self.user) {
            return self;
        }
        Self {
            source: WITHHELD.into(),
            dest: WITHHELD.into(),
            error: self.error.map(|_| format!("only {} may see why", self.user)),
            warnings: Vec::new(),
            groups: Vec::new(),
            valid_elements: 0,
            time_s: Breakdown::default(),
            limit: None,
            ..self
        }
    }
}

impl ClusterStatus {
    pub(crate) fn seen_by(mut self, caller: &Caller) -> Self {
        self.faults.retain(|fault| caller.may_see_fault(fault, &self.jobs));
        self.jobs = self.jobs.into_iter().map(|job| job.seen_by(caller)).collect();
        self
    }
}
