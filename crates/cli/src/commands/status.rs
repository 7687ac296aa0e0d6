//! `gridshift status`

use anyhow::{Result, bail};
use clap::Args;
use gridshift_cluster::{ClusterStatus, JobId, JobStatus, NodeStatus};
use gridshift_storage::Location;

use crate::{
    commands::job::{print_job, progress_text, state_name},
    options::ClientArgs,
    output::{
        ExitState, Output,
        escape::indent_continuation,
        units::{budget, count, table, time},
    },
};

/// The most nodes in the table, so that the jobs stay on the screen. `--json` lists them all.
const MAX_NODES_SHOWN: usize = 20;

#[derive(Args)]
pub struct StatusCommand {
    /// The cluster's folder
    cluster: Location,
    /// Show only this job
    job: Option<JobId>,
    #[command(flatten)]
    client: ClientArgs,
}

impl StatusCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let client = self.client.connect_for_query(&self.cluster).await?;
        if let Some(job) = self.job {
            print_job(&client.watch(job).await?, output);
        } else if client.is_shut_down().await? {
            let cluster = self.cluster;
            bail!("the cluster at {cluster} is down\n  Start it with `gridshift up {cluster}`.");
        } else {
            let status = client.status().await?;
            output.answer(&status, overview(&status));
        }
        Ok(ExitState::Done)
    }
}

fn overview(status: &ClusterStatus) -> String {
    let nodes = count(status.nodes.len() as u64, "node");
    let mut sections = vec![format!(
        "{nodes}, coordinated by {}\n{}",
        status.coordinator,
        node_table(&status.nodes)
    )];
    if !status.jobs.is_empty() {
        let jobs = count(status.jobs.len() as u64, "job");
        sections.push(format!("{jobs}\n{}", job_table(&status.jobs)));
    }
    if !status.faults.is_empty() {
        let faults =
            status.faults.iter().map(|fault| indent_continuation(fault).replace('\n', "\n  "));
        sections.push(format!("recent faults\n  {}\n", faults.collect::<Vec<_>>().join("\n  ")));
    }
    sections.extend(addresses(status));
    sections.join("\n")
}

/// The lines that say where the API and the status page are.
pub fn addresses(status: &ClusterStatus) -> impl Iterator<Item = String> {
    let api = status.https.iter();
    let api = api.map(|https| format!("API: {}, fingerprint {}", https.url, https.fingerprint));
    api.chain(status.page.iter().map(|page| format!("status page: {page}")))
}

fn node_table(nodes: &[NodeStatus]) -> String {
    let used = |used, all| format!("{} of {}", budget(used), budget(all));
    let header =
        ["NODE", "HOST", "PID", "THREADS", "MEMORY", "SCRATCH", "LOCAL CACHE"].map(String::from);
    let rows = nodes.iter().take(MAX_NODES_SHOWN).map(|node| {
        [
            format!("{}{}", node.id, if node.is_draining { " (draining)" } else { "" }),
            node.host.clone(),
            node.pid.to_string(),
            node.threads.to_string(),
            used(node.memory_used_bytes, node.memory_bytes),
            used(node.scratch_used_bytes, node.scratch_bytes),
            used(node.local_cache_used_bytes, node.local_cache_bytes),
        ]
    });
    let shown = table([header].into_iter().chain(rows));
    match nodes.len().saturating_sub(MAX_NODES_SHOWN) {
        0 => shown,
        more => format!("{shown}  and {more} more, which --json lists\n"),
    }
}

fn job_table(jobs: &[JobStatus]) -> String {
    let header = ["JOB", "USER", "STATE", "TIME", "DEST", "PROGRESS"].map(String::from);
    let rows = jobs.iter().map(|job| {
        [
            job.id.to_string(),
            job.user.clone(),
            state_name(job.state).to_owned(),
            time(job.wall_s),
            job.dest.clone(),
            progress_text(job),
        ]
    });
    table([header].into_iter().chain(rows))
}
