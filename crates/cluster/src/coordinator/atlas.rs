//! Which maps a job has to show. Nothing is read here: see the page for that.

use std::collections::VecDeque;

use gridshift_formats::ThumbnailRecipe;
use gridshift_storage::panics;
use parking_lot::Mutex;

use super::{Coordinator, history::truncate_fairly, job::Job};
use crate::{Caller, JobId, records::JobRecord};

/// Enough for every year of a long archive.
const MOST_MAPS: usize = 48;
const ENDED_JOBS_KEPT: usize = 20;

/// A committed period of a job.
#[derive(Clone)]
pub(crate) struct Map {
    /// Its place among the job's periods, committed or not.
    pub number: usize,
    pub label: String,
    pub recipe: ThumbnailRecipe,
}

/// The maps of the jobs that ended last, with their users. Their plans are too large to keep.
#[derive(Default)]
pub(super) struct Atlas(Mutex<VecDeque<(JobId, String, Vec<Map>)>>);

impl Atlas {
    pub fn keep(&self, record: &JobRecord, maps: Vec<Map>) {
        let mut ended = self.0.lock();
        ended.push_front((record.id, record.user.clone(), maps));
        truncate_fairly(&mut ended, ENDED_JOBS_KEPT, |(_, user, _)| user);
    }
}

impl Coordinator {
    /// The maps of job `id`, if `viewer` may see them.
    pub fn maps(&self, id: JobId, viewer: &Caller) -> Vec<Map> {
        let open = self.view(|scheduler| {
            scheduler.jobs.get(&id).filter(|job| viewer.speaks_for(&job.record.user)).map(survey)
        });
        if let Some(maps) = open.flatten() {
            return maps();
        }
        let ended = self.atlas.0.lock();
        let found = ended.iter().find(|(job, user, _)| *job == id && viewer.speaks_for(user));
        found.map(|(_, _, maps)| maps.clone()).unwrap_or_default()
    }
}

/// Notes which periods are committed. The rest is put off, so as not to hold up the scheduler.
pub(super) fn survey(job: &Job) -> impl FnOnce() -> Vec<Map> + use<> {
    let (blueprint, submission) = (job.blueprint.clone(), &job.record.submission);
    let sheets = blueprint.plan.result_maps().take(if submission.sink { 0 } else { MOST_MAPS });
    let mut sheets: Vec<_> = sheets.enumerate().collect();
    sheets.retain(|(_, sheet)| sheet.sub_shuffles.clone().all(|index| job.has_committed(index)));
    let dest = submission.dest.clone();
    move || {
        let maps = sheets.into_iter().filter_map(|(number, sheet)| {
            let recipe = panics::catch(|| ThumbnailRecipe::new(&blueprint.plan, &sheet, &dest));
            let recipe = recipe.ok()??;
            Some(Map { number, label: sheet.label, recipe })
        });
        maps.collect()
    }
}
