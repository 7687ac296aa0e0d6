//! Splits a job's wall time among its activities (journal 051).
//!
//! The coordinator sees when a job is planned, queued or only committing. The rest of the time it
//! is shuffling, and that is split in proportion to the core seconds that its gangs report.

use gridshift_timing::{Activity, Breakdown};
use tokio::time::Instant;

/// Where one job's wall time has gone.
#[derive(Clone)]
pub(crate) struct JobClock {
    /// What the whole job is doing. `None` while it shuffles.
    phase: Option<Activity>,
    phase_start: Instant,
    /// The wall time of the phases that have ended, other than shuffling.
    wall_s: Breakdown,
    shuffling_s: f64,
    /// The core seconds that the job's gangs have reported.
    core_s: Breakdown,
}

impl JobClock {
    pub fn new(now: Instant) -> Self {
        let (phase, none) = (Some(Activity::Planning), Breakdown::default());
        Self { phase, phase_start: now, wall_s: none, shuffling_s: 0.0, core_s: none }
    }

    /// The job is in this `phase` from `now` on. `None` stands for shuffling.
    pub fn enter(&mut self, now: Instant, phase: Option<Activity>) {
        (self.wall_s, self.shuffling_s) = self.phases_until(now);
        (self.phase, self.phase_start) = (phase, now);
    }

    fn phases_until(&self, now: Instant) -> (Breakdown, f64) {
        let (mut wall_s, mut shuffling_s) = (self.wall_s, self.shuffling_s);
        let elapsed_s = (now - self.phase_start).as_secs_f64();
        match self.phase {
            Some(activity) => wall_s[activity] += elapsed_s,
            None => shuffling_s += elapsed_s,
        }
        (wall_s, shuffling_s)
    }

    /// A leader's total of its gang's core seconds has changed from `before` to `after`.
    pub fn update(&mut self, before: &Breakdown, after: &Breakdown) {
        for activity in Activity::ALL {
            let seconds = &mut self.core_s[activity];
            *seconds = (*seconds + after[activity] - before[activity]).max(0.0);
        }
    }

    /// The core seconds in which the job's gangs have computed, spilled or written.
    pub fn busy_core_s(&self) -> f64 {
        let busy = Activity::COMPUTING.into_iter().chain([Activity::Spill, Activity::Committing]);
        busy.map(|activity| self.core_s[activity]).sum()
    }

    /// The wall seconds since the job came to this coordinator.
    pub fn breakdown(&self, now: Instant) -> Breakdown {
        let (mut wall_s, shuffling_s) = self.phases_until(now);
        wall_s += self.core_s.scaled_to(shuffling_s);
        if self.core_s.total() == 0.0 {
            // No gang has worked yet: leaders are looking for manifests, and may find them all.
            wall_s[Activity::Committing] += shuffling_s;
        }
        wall_s
    }
}
