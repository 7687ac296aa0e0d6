//! What has become of a job's shared scans, which decides whether it takes part in more (journal 068).

use std::collections::BTreeSet;

/// A job runs alone once this many of its shared scans have come to nothing.
const MAX_FAILURES_PER_JOB: u32 = 2;

/// Each sub-shuffle gets one shared scan that runs to its end. If that comes to nothing it runs
/// alone, so sharing can delay a job but never keep it from finishing.
#[derive(Clone, Default)]
pub(crate) struct ScanHistory {
    /// Whether the job has ever been a consumer of a shared scan.
    has_joined: bool,
    /// The uncommitted sub-shuffles that may join no further scan.
    excluded: BTreeSet<u64>,
    /// Those whose scan has finished, and that have yet to be copied from its result.
    scanned: BTreeSet<u64>,
    /// How many scans have failed, or have left a result that could not be copied.
    failures: u32,
}

impl ScanHistory {
    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    /// Whether sub-shuffle `index` may join a scan.
    pub fn allows(&self, index: u64) -> bool {
        self.failures < MAX_FAILURES_PER_JOB && !self.excluded.contains(&index)
    }

    /// The sub-shuffles whose scans have finished, and that have yet to be copied.
    pub fn scanned(&self) -> impl Iterator<Item = u64> {
        self.scanned.iter().copied()
    }

    /// Keeps sub-shuffle `index` out of all further scans.
    pub fn exclude(&mut self, index: u64) {
        self.excluded.insert(index);
    }

    pub fn on_scan_finished(&mut self, index: u64) {
        self.exclude(index);
        self.scanned.insert(index);
    }

    pub fn on_scan_failed(&mut self, index: u64) {
        self.exclude(index);
        self.failures += 1;
    }

    pub(super) fn on_joined(&mut self) {
        self.has_joined = true;
    }

    /// An attempt at sub-shuffle `index` has ended without a manifest.
    pub(super) fn on_requeued(&mut self, index: u64) {
        self.failures += u32::from(self.scanned.remove(&index));
    }

    pub(super) fn on_committed(&mut self, index: u64) {
        self.excluded.remove(&index);
        self.scanned.remove(&index);
    }
}
