//! Which thumbnails a job has. This only looks at the plan, and reads nothing.

use std::collections::VecDeque;

use gridshift_formats::ThumbnailRecipe;
use gridshift_storage::panics;
use parking_lot::Mutex;

use crate::{
    Caller, JobId,
    coordinator::jobs::{CommittedOutput, history::truncate_fairly},
};

/// Enough for every year of a long archive.
const MAX_THUMBNAILS_PER_JOB: usize = 48;
const MAX_ENDED_JOBS: usize = 20;

/// One committed period of a job's result, which can be drawn.
#[derive(Clone)]
pub(crate) struct ThumbnailEntry {
    /// Its place among the job's periods, committed or not.
    pub number: usize,
    pub label: String,
    pub recipe: ThumbnailRecipe,
}

struct EndedJob {
    id: JobId,
    user: String,
    entries: Vec<ThumbnailEntry>,
}

/// The thumbnails of the jobs that ended last, newest first. Their plans are too large to keep.
#[derive(Default)]
pub(crate) struct ThumbnailIndex(Mutex<VecDeque<EndedJob>>);

impl ThumbnailIndex {
    pub fn add_ended(&self, output: &CommittedOutput) {
        let job = EndedJob { id: output.id, user: output.user.clone(), entries: entries(output) };
        let mut ended = self.0.lock();
        ended.push_front(job);
        truncate_fairly(&mut ended, MAX_ENDED_JOBS, |job| &job.user);
    }

    /// The thumbnails of the job `id`, if `viewer` may see them. `open` is set if the job is open.
    pub fn list(
        &self,
        id: JobId,
        open: Option<CommittedOutput>,
        viewer: &Caller,
    ) -> Vec<ThumbnailEntry> {
        let ended = self.0.lock();
        if let Some(job) = ended.iter().find(|it| it.id == id && viewer.may_act_for(&it.user)) {
            return job.entries.clone();
        }
        drop(ended);
        open.filter(|it| viewer.may_act_for(&it.user)).as_ref().map(entries).unwrap_or_default()
    }
}

/// The committed periods of `output` that are small enough to draw.
fn entries(output: &CommittedOutput) -> Vec<ThumbnailEntry> {
    let (plan, Some(dest)) = (&output.plan.physical, &output.dest) else { return Vec::new() };
    let maps = plan.result_maps().take(MAX_THUMBNAILS_PER_JOB).enumerate();
    let committed =
        maps.filter(|(_, map)| map.sub_shuffles.clone().all(|it| output.is_committed(it)));
    let entries = committed.filter_map(|(number, map)| {
        let recipe = panics::catch(|| ThumbnailRecipe::new(plan, &map, dest)).ok()??;
        Some(ThumbnailEntry { number, label: map.label, recipe })
    });
    entries.collect()
}
