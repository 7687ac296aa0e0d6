//! Which thumbnails a job has. Listing them only looks at the plan, and reads nothing.

use std::{collections::VecDeque, sync::Arc};

use gridshift_runtime::{Host, Sandbox, SandboxCall};
use gridshift_scheduler::CommittedOutput;
use gridshift_storage::{Claim, Location, panics};
use parking_lot::Mutex;

use super::layout::{Thumbnail, ThumbnailLayout, map_axes};
use crate::{Caller, JobId, coordinator::jobs::history::truncate_fairly};

/// Enough for every year of a long archive.
const MAX_THUMBNAILS_PER_JOB: usize = 48;
const MAX_ENDED_JOBS: usize = 20;

/// One committed period of a job's result, which can be drawn.
#[derive(Clone)]
pub(crate) struct ThumbnailEntry {
    /// The period's place among the job's periods, committed or not.
    pub number: usize,
    pub label: String,
    pub layout: ThumbnailLayout,
    /// The job's user, its DEST, and its claim on that.
    pub origin: Arc<(String, Location, Claim)>,
}

impl ThumbnailEntry {
    /// Reads the thumbnail. `None` if DEST holds another result by now, which may be another user's.
    pub(super) async fn read(&self, host: &dyn Host, sandbox: &Sandbox) -> Option<Thumbnail> {
        let (_, dest, claim) = &*self.origin;
        let thumbnail = if dest.is_confined() {
            sandbox.run(host, &self.layout).await.ok()??
        } else {
            self.layout.execute(host.stores()).await?
        };
        let dest = host.stores().destination(dest).ok()?;
        dest.holds_result_of(*claim).await.ok()?.then_some(thumbnail)
    }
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
        if let Some(job) = ended.iter().find(|job| job.id == id && viewer.may_act_for(&job.user)) {
            return job.entries.clone();
        }
        drop(ended);
        open.filter(|job| viewer.may_act_for(&job.user)).as_ref().map(entries).unwrap_or_default()
    }
}

/// The committed periods of `output` that are small enough to draw.
fn entries(output: &CommittedOutput) -> Vec<ThumbnailEntry> {
    let (plan, Some((dest, claim))) = (&output.plan.physical, &output.dest) else {
        return Vec::new();
    };
    // A thumbnail is read from the keys of a plain Zarr store.
    if dest.is_repository() {
        return Vec::new();
    }
    let origin = Arc::new((output.user.clone(), dest.clone(), *claim));
    let maps = plan.stages().iter().enumerate().filter(|(_, stage)| map_axes(stage).is_some());
    let periods =
        maps.flat_map(|(stage, _)| plan.result_periods(stage).map(move |period| (stage, period)));
    let shown = periods.take(MAX_THUMBNAILS_PER_JOB).enumerate();
    let entries = shown.filter_map(|(number, (stage, period))| {
        period.sub_shuffles.clone().all(|index| output.is_committed(index)).then_some(())?;
        let layout = panics::catch(|| ThumbnailLayout::new(plan, stage, &period, dest)).ok()??;
        Some(ThumbnailEntry { number, label: period.label, layout, origin: origin.clone() })
    });
    entries.collect()
}
