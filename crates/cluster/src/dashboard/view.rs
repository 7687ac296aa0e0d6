//! The JSON that the page's script fetches.

use gridshift_scheduler::UserShare;
use serde::Serialize;

use super::history::{ByteTotals, ClusterHistory};
use crate::{Caller, JobState, JobStatus, NodeId, NodeStatus};

/// The page shows this many queued jobs, and up to as many again of the viewer's own.
const MAX_QUEUED_SHOWN: usize = 10;

/// The cluster, as much as one viewer may see of it.
#[derive(Serialize)]
pub(super) struct DashboardView<'a> {
    /// The viewer's name. `None` for the operator.
    viewer: Option<&'a str>,
    coordinator: NodeId,
    nodes: &'a [NodeStatus],
    jobs: Vec<JobStatus>,
    /// How many jobs are queued, shown or not.
    queued: usize,
    /// The shares that the viewer may see.
    users: Vec<&'a UserShare>,
    /// Each sample's age in seconds and its totals, oldest first.
    traffic: Vec<(f32, ByteTotals)>,
    /// Each fault's age in seconds and its message, oldest first.
    faults: Vec<(f32, &'a str)>,
}

impl<'a> DashboardView<'a> {
    pub fn new(history: &'a ClusterHistory, viewer: &'a Caller) -> Self {
        let ClusterHistory { sampled_at, latest, samples, .. } = history;
        let age_s = |at| sampled_at.duration_since(at).as_secs_f32();
        let (mut queued, mut own_queued) = (0, 0);
        let shown = latest.jobs.iter().filter(|job| {
            let is_own = viewer.may_act_for(&job.user);
            job.state != JobState::Queued || {
                (queued, own_queued) = (queued + 1, own_queued + usize::from(is_own));
                queued <= MAX_QUEUED_SHOWN || (is_own && own_queued <= MAX_QUEUED_SHOWN)
            }
        });
        let without_groups = |job: &JobStatus| JobStatus { groups: Vec::new(), ..job.clone() };
        let jobs = shown.map(|job| without_groups(job).redacted_for(viewer)).collect();
        let faults = latest.faults.visible_to(viewer);
        Self {
            viewer: if let Caller::User(user) = viewer { Some(user) } else { None },
            coordinator: latest.coordinator,
            nodes: &latest.nodes,
            jobs,
            queued,
            users: latest.users.iter().filter(|share| share.is_visible_to(viewer)).collect(),
            traffic: samples.iter().map(|&(at, traffic)| (age_s(at), traffic)).collect(),
            faults: faults.map(|fault| (age_s(fault.at), fault.message.as_str())).collect(),
        }
    }
}
