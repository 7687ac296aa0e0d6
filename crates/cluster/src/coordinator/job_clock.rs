//! Splits a job's wall time among its activities (journal 051).
//!
//! The coordinator sees when a job is planned, queued or only committing. The rest of the time it
//! is shuffling, and that is split in proportion to the core seconds that its gangs report.

use gridshift_timing::{Activity, Breakdown};
use tokio::time::Instant;

use super::scheduler::Scheduler;

pub(super) struct JobClock {
    /// What the whole job is doing. `None` while it shuffles.
    phase: Option<Activity>,
    phase_began: Instant,
    /// The phases that have ended.
    wall_s: Breakdown,
    shuffling_s: f64,
    core_s: Breakdown,
}

impl JobClock {
    pub fn new(now: Instant) -> Self {
        let (phase, none) = (Some(Activity::Planning), Breakdown::default());
        Self { phase, phase_began: now, wall_s: none, shuffling_s: 0.0, core_s: none }
    }

    fn enter(&mut self, now: Instant, phase: Option<Activity>) {
        (self.wall_s, self.shuffling_s) = self.phases_until(now);
        (self.phase, self.phase_began) = (phase, now);
    }

    fn phases_until(&self, now: Instant) -> (Breakdown, f64) {
        let (mut wall_s, mut shuffling_s) = (self.wall_s, self.shuffling_s);
        let passed_s = (now - self.phase_began).as_secs_f64();
        match self.phase {
            Some(activity) => wall_s[activity] += passed_s,
            None => shuffling_s += passed_s,
        }
        (wall_s, shuffling_s)
    }

    /// A leader has replaced its gang's core seconds so far, `before`, with `after`.
    pub fn update(&mut self, before: &Breakdown, after: &Breakdown) {
        for activity in Activity::ALL {
            let seconds = &mut self.core_s[activity];
            *seconds = (*seconds + after[activity] - before[activity]).max(0.0);
        }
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

impl Scheduler {
    /// Notes the phase that each job is in from `now` on.
    pub fn update_job_clocks(&mut self, now: Instant) {
        for (&id, job) in &mut self.jobs {
            let mut attempts = self.census.of_job(id).peekable();
            let phase = if attempts.peek().is_some() || job.ending.is_some() {
                let is_committing = attempts.all(|it| it.is_copy() || it.progress.is_committing);
                is_committing.then_some(Activity::Committing)
            } else if job.waiting_for().is_some() {
                Some(Activity::Queue)
            } else {
                Some(Activity::Planning)
            };
            job.clock.enter(now, phase);
        }
    }
}
