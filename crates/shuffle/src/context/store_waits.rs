//! Finding out whether a member is limited by its store, or by its cores and links (journal 083).

use gridshift_timing::{Activity, Breakdown};

/// The least time that a sample covers, for each core.
const SAMPLE_S: f64 = 0.2;

/// Compares the time that a member waits for its store with all its other time.
#[derive(Default)]
pub(crate) struct StoreWaitMeter {
    /// The job's core seconds on this node when the present sample began.
    start: Option<Breakdown>,
    /// Whether the last sample was mostly spent waiting. `None` if there is no recent one.
    mostly_waits: Option<bool>,
}

impl StoreWaitMeter {
    /// Takes the job's `core_s` so far on this node of so many `threads`, and returns whether the member
    /// mostly waits for its store. Only a member that `is_reading` can tell.
    pub fn update(&mut self, core_s: Breakdown, threads: u32, is_reading: bool) -> Option<bool> {
        let Some(start) = self.start.filter(|_| is_reading) else {
            *self = Self { start: Some(core_s), mostly_waits: None };
            return None;
        };
        let spent_s = |activity| core_s[activity] - start[activity];
        let active_s = core_s.total() - start.total() - spent_s(Activity::Queue);
        if active_s >= SAMPLE_S * f64::from(threads) {
            self.mostly_waits = Some(spent_s(Activity::Store) > active_s / 2.0);
            self.start = Some(core_s);
        }
        self.mostly_waits
    }
}
