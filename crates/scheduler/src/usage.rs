//! Measures which jobs and users have had the cluster (journal 1422).
//!
//! A node works for the first of its attempts by priority, so all its time counts for that attempt's
//! job. A job's *service time* is the time that it would have taken with the cluster to itself: each
//! second is divided among the jobs by the threads that work for them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Caller, JobId, attempts::RunningAttempt, state::ClusterState};

/// In a user's recent share, use counts half after this many seconds.
const HALF_LIFE_S: f64 = 3600.0;
/// The most users who are remembered, and so have metrics. Those with the least recent use are
/// forgotten first.
const MAX_USERS: usize = 250;

/// What one user has had of the cluster, under the present coordinator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UserShare {
    /// The user's name.
    pub user: String,
    /// The share of the cluster's threads that work for the user now.
    pub now: f64,
    /// The user's share of all recent use, which has a half-life of an hour.
    pub recent: f64,
    /// The seconds in which threads have worked for the user, added up.
    pub thread_s: f64,
}

impl UserShare {
    /// Whether `caller` may see this: the operator sees every share, and users their own.
    pub fn is_visible_to(&self, caller: &Caller) -> bool {
        caller.may_act_for(&self.user)
    }
}

#[derive(Default)]
struct UserUsage {
    threads: f64,
    thread_s: f64,
    recent_thread_s: f64,
}

#[derive(Default)]
struct JobUsage {
    threads: f64,
    service_s: f64,
}

/// The use of the cluster by each open job and each user.
#[derive(Default)]
pub(crate) struct UsageMeter {
    updated_at: Option<Instant>,
    jobs: BTreeMap<JobId, JobUsage>,
    users: BTreeMap<String, UserUsage>,
    /// The threads of all nodes that may take work.
    pub threads: f64,
}

impl UsageMeter {
    /// Adds the time since the last update, and notes who has the threads from `now` on.
    pub fn update(&mut self, now: Instant, state: &ClusterState) {
        let elapsed_s = (now - self.updated_at.replace(now).unwrap_or(now)).as_secs_f64();
        let busy_threads = self.jobs.values().map(|job| job.threads).sum::<f64>().max(1.0);
        for job in self.jobs.values_mut() {
            job.service_s += elapsed_s * std::mem::take(&mut job.threads) / busy_threads;
        }
        let decay = (-elapsed_s / HALF_LIFE_S).exp2();
        for user in self.users.values_mut() {
            let thread_s = elapsed_s * std::mem::take(&mut user.threads);
            user.thread_s += thread_s;
            user.recent_thread_s = user.recent_thread_s * decay + thread_s;
        }
        self.threads = 0.0;
        for node in state.members.eligible(state.coordinator) {
            let threads = f64::from(node.capacity.threads);
            self.threads += threads;
            let rank = |running: &&RunningAttempt| {
                (running.is_copy() || running.progress.is_committing, running.priority)
            };
            if let Some(first) = state.attempts.on_node(node.id).min_by_key(rank) {
                self.jobs.entry(first.job()).or_default().threads += threads;
            }
        }
        self.jobs.retain(|&id, usage| {
            let Some(job) = state.jobs.get(id) else { return false };
            if usage.threads > 0.0 {
                self.users.entry(job.record().user.clone()).or_default().threads += usage.threads;
            }
            true
        });
        if self.users.len() > MAX_USERS {
            let idle = self.users.values().filter(|user| user.threads == 0.0);
            let least = idle.map(|user| user.recent_thread_s).fold(f64::INFINITY, f64::min);
            self.users.retain(|_, user| user.threads > 0.0 || user.recent_thread_s > least);
        }
    }

    /// The service time of the job `id`, as of the last update.
    pub fn service_s(&self, id: JobId) -> f64 {
        self.jobs.get(&id).map_or(0.0, |job| job.service_s)
    }

    /// Each user's share, the largest recent one first.
    pub fn shares(&self) -> Vec<UserShare> {
        let recent_s: f64 = self.users.values().map(|user| user.recent_thread_s).sum();
        let share = |(user, usage): (&String, &UserUsage)| UserShare {
            user: user.clone(),
            now: usage.threads / self.threads.max(1.0),
            recent: usage.recent_thread_s / recent_s.max(f64::MIN_POSITIVE),
            thread_s: usage.thread_s,
        };
        let mut shares: Vec<_> = self.users.iter().map(share).collect();
        shares.sort_by(|a, b| b.recent.total_cmp(&a.recent));
        shares
    }
}
