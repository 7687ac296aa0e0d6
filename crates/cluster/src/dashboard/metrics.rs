//! Prometheus metrics, in its [text
//! format](https://prometheus.io/docs/instrumenting/exposition_formats/).
//!
//! Anyone may read them, so there are only totals: no label names a user, a job, a path or a node.
//! That also fixes the number of series. Each node reports itself, and the coordinator adds the
//! cluster. Only a request with a view key also gets the shares of the users whom that key may see.

use std::fmt::{Display, Write};

use gridshift_local_cache::LocalCacheStatus;
use gridshift_scheduler::{UserShare, explain_limit};
use gridshift_shuffle::WorkerStatus;
use gridshift_timing::Activity;

use super::history::{ClusterHistory, FINAL_STATES};
use crate::{Caller, JobState, NodeStatus};

pub(super) fn text(
    node: &WorkerStatus,
    cluster: Option<&ClusterHistory>,
    viewer: Option<&Caller>,
) -> String {
    let mut text = MetricsText::default();
    text.gauge("node_coordinates", "1 on the coordinator", cluster.is_some().into());
    text.gauge(
        "node_sub_shuffles",
        "Sub-shuffles that this node works on",
        node.attempts.len() as u64,
    );
    text.gauge(
        "node_memory_budget_bytes",
        "The memory budget of this node",
        node.capacity.memory_bytes,
    );
    text.gauge("node_memory_used_bytes", "Memory reserved on this node", node.memory_used_bytes);
    text.gauge(
        "node_scratch_budget_bytes",
        "The scratch budget of this node",
        node.capacity.scratch_bytes,
    );
    text.gauge("node_scratch_used_bytes", "Scratch reserved on this node", node.scratch_used_bytes);
    add_local_cache(&mut text, node.local_cache);
    if let Some(cluster) = cluster {
        add_nodes(&mut text, &cluster.latest.nodes);
        add_jobs(&mut text, cluster);
        add_limits(&mut text, cluster);
        if let Some(viewer) = viewer {
            add_users(&mut text, &cluster.latest.users, viewer);
        }
    }
    text.0
}

fn add_local_cache(text: &mut MetricsText, cache: LocalCacheStatus) {
    text.gauge(
        "node_local_cache_budget_bytes",
        "The size of this node's local cache",
        cache.budget_bytes,
    );
    text.gauge("node_local_cache_used_bytes", "Chunks cached on this node", cache.used_bytes);
    let counters = [
        ("hits", "Chunks that this node got intact from any local cache", cache.hits),
        ("own_hits", "Hits on this node's own disk", cache.own_hits),
        ("hit_bytes", "The stored size of the hits", cache.hit_bytes),
        ("misses", "Chunks that this node asked for and did not get", cache.misses),
        ("damaged", "Misses that were lost files or failed their checksums", cache.damaged),
        ("replaced", "Stale or damaged chunks that this node wrote again", cache.replaced),
        ("dropped_writes", "Chunks not cached for lack of memory or time", cache.dropped_writes),
    ];
    for (name, help, value) in counters {
        text.counter(&format!("node_local_cache_{name}_total"), help, value);
    }
}

fn add_nodes(text: &mut MetricsText, nodes: &[NodeStatus]) {
    let sum = |of: fn(&NodeStatus) -> u64| nodes.iter().map(of).fold(0, u64::saturating_add);
    text.gauge("nodes", "Live nodes", nodes.len() as u64);
    text.gauge(
        "memory_budget_bytes",
        "The memory budgets of all nodes",
        sum(|node| node.memory_bytes),
    );
    text.gauge(
        "memory_used_bytes",
        "Memory reserved on all nodes",
        sum(|node| node.memory_used_bytes),
    );
    text.gauge(
        "scratch_budget_bytes",
        "The scratch budgets of all nodes",
        sum(|node| node.scratch_bytes),
    );
    text.gauge(
        "scratch_used_bytes",
        "Scratch reserved on all nodes",
        sum(|node| node.scratch_used_bytes),
    );
    text.gauge(
        "local_cache_budget_bytes",
        "The local caches of all nodes",
        sum(|node| node.local_cache_bytes),
    );
    text.gauge(
        "local_cache_used_bytes",
        "Chunks cached on all nodes",
        sum(|node| node.local_cache_used_bytes),
    );
}

fn add_jobs(
    text: &mut MetricsText,
    ClusterHistory { latest, traffic, endings, .. }: &ClusterHistory,
) {
    let those = |state| latest.jobs.iter().filter(move |job| job.state == state);
    let label = |state: JobState| format!("{{state=\"{}\"}}", format!("{state:?}").to_lowercase());
    let open = [JobState::Queued, JobState::Running];
    let counts = open.map(|state| (label(state), those(state).count() as u64));
    text.family("gauge", "jobs", "Jobs that have not ended", counts);
    let waited_s = those(JobState::Queued).map(|job| job.wall_s as u64).max().unwrap_or(0);
    text.gauge("queue_longest_wait_seconds", "The age of the oldest queued job", waited_s);
    let ended = FINAL_STATES.map(label).into_iter().zip(*endings);
    text.family("counter", "jobs_ended_total", "Jobs that ended", ended);
    text.counter("read_bytes_total", "Decoded input", traffic.read);
    text.counter("sent_bytes_total", "Frames from readers to owners", traffic.sent);
    text.counter("spilled_bytes_total", "Written to scratch", traffic.spilled);
    text.counter("written_bytes_total", "Written to results", traffic.written);
    text.counter("faults_total", "Lost nodes, and retries of sub-shuffles", latest.faults.total());
}

fn add_limits(text: &mut MetricsText, ClusterHistory { latest, time_s, .. }: &ClusterHistory) {
    let label = |activity: Activity| format!("{{activity=\"{}\"}}", activity.name());
    let open = latest.jobs.iter().filter(|job| !job.state.has_ended());
    let limits = open.filter_map(|job| Some(job.limit.as_ref()?.activity));
    let limited = Activity::ALL
        .map(|activity| (label(activity), limits.clone().filter(|&by| by == activity).count()));
    text.family("gauge", "jobs_limited", "Jobs that have not ended, by what limits them", limited);
    let seconds = Activity::ALL.map(|activity| (label(activity), time_s[activity]));
    text.family("counter", "job_seconds_total", "Where the time of ended jobs went", seconds);
    let advice = Activity::ALL.map(|activity| {
        let (name, (description, advice)) = (activity.name(), explain_limit(activity));
        (format!("{{activity={name:?},description={description:?},advice={advice:?}}}"), 1)
    });
    text.family("gauge", "limit_info", "What each limit means, and what would help", advice);
}

fn add_users(text: &mut MetricsText, users: &[UserShare], viewer: &Caller) {
    let series = |value: fn(&UserShare) -> f64| {
        users.iter().filter(|share| share.is_visible_to(viewer)).map(move |share| {
            let user = share.user.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            (format!("{{user=\"{user}\"}}"), value(share))
        })
    };
    let help = "The share of the threads that work for a user now";
    text.family("gauge", "user_share", help, series(|share| share.now));
    let help = "The time in which threads have worked for a user";
    text.family("counter", "user_thread_seconds_total", help, series(|share| share.thread_s));
}

#[derive(Default)]
struct MetricsText(String);

impl MetricsText {
    fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.family("gauge", name, help, [(String::new(), value)]);
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.family("counter", name, help, [(String::new(), value)]);
    }

    fn family(
        &mut self,
        kind: &str,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        writeln!(self.0, "# HELP gridshift_{name} {help}\n# TYPE gridshift_{name} {kind}").ok();
        for (labels, value) in series {
            writeln!(self.0, "gridshift_{name}{labels} {value}").ok();
        }
    }
}
