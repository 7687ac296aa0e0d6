//! What the coordinator knows of one job: a few words for each sub-shuffle, and nothing per chunk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridshift_runtime::NodeId;
use gridshift_shuffle::{Attempt, Progress, Task};
use gridshift_storage::{CacheKey, Costs, Counts};
use tokio::time::Instant;

use super::{
    admission::{Held, Offer},
    fitting::SizingRequest,
    job_clock::JobClock,
    shelf::{Keepsake, Shelf},
};
use crate::{JobState, JobStatus, Limit, blueprint::Blueprint, records::JobRecord};

const STRIP_LEN: u64 = 200;
const LABELS_SHOWN: usize = 6;

/// A period is pointed out if its valid share is this much below the usual.
const SPARSE_BELOW: f64 = 0.95;

pub(super) struct Job {
    pub record: JobRecord,
    /// Whether the saved record says that the job is running. Until it does, no node is given the
    /// job's work, which might crash this coordinator before the job could be charged for it.
    pub is_saved_as_running: bool,
    /// Held while the record is saved, so that an older copy cannot overwrite a newer one.
    pub saving: Arc<tokio::sync::Mutex<()>>,
    pub blueprint: Arc<Blueprint>,
    /// When it came to this coordinator.
    since: Instant,
    /// How old it was then.
    age: Duration,
    /// The sub-shuffles from here on were never admitted, unless they are running or committed.
    cursor: u64,
    /// Those before the cursor that must be admitted again.
    returned: BTreeSet<u64>,
    /// Those that another job is computing.
    following: BTreeMap<u64, CacheKey>,
    /// For the one that is next, which may be asked about many times a second.
    appraised: Option<(u64, Option<Keepsake>)>,
    committed: BTreeSet<u64>,
    /// Those whose manifests a new coordinator has seen, until a leader has confirmed them.
    pub found: BTreeSet<u64>,
    reused: u64,
    /// For each sub-shuffle, how often each live node has failed as its leader. A node that cannot
    /// work is always idle, so it would otherwise be chosen again and again.
    pub failed_leaders: BTreeMap<u64, BTreeMap<NodeId, u32>>,
    /// By variable and period.
    periods: BTreeMap<(usize, String), Counts>,
    counts: Counts,
    costs: Costs,
    pub clock: JobClock,
    /// Set when it is decided how the job ends.
    pub ending: Option<(JobState, Option<String>)>,
    /// The attempt whose error ends the job. That error may name one of the attempt's inputs.
    pub failed_attempt: Option<Arc<Attempt>>,
    /// What keeps its next sub-shuffle from being admitted.
    pub held: Option<Held>,
    /// Until it begins: 1 if no job that has not begun goes before it.
    pub queue_place: Option<u32>,
}

impl Job {
    pub fn new(now: Instant, age: Duration, record: JobRecord, blueprint: Arc<Blueprint>) -> Self {
        Self {
            is_saved_as_running: record.running_in_term.is_some(),
            saving: Arc::default(),
            record,
            blueprint,
            since: now,
            age,
            cursor: 0,
            returned: BTreeSet::new(),
            following: BTreeMap::new(),
            appraised: None,
            committed: BTreeSet::new(),
            found: BTreeSet::new(),
            reused: 0,
            failed_leaders: BTreeMap::new(),
            periods: BTreeMap::new(),
            counts: Counts::default(),
            costs: Costs::default(),
            clock: JobClock::new(now),
            ending: None,
            failed_attempt: None,
            held: None,
            queue_place: None,
        }
    }

    /// The time since it was submitted.
    pub fn age(&self, now: Instant) -> Duration {
        self.age + (now - self.since)
    }

    pub fn sub_shuffles(&self) -> u64 {
        self.blueprint.plan.sub_shuffles()
    }

    pub fn uncommitted(&self) -> u64 {
        self.sub_shuffles() - self.committed.len() as u64
    }

    pub fn has_committed(&self, index: u64) -> bool {
        self.committed.contains(&index)
    }

    /// The average input of its sub-shuffles.
    fn sub_shuffle_bytes(&self) -> f64 {
        self.blueprint.plan.bytes_read() as f64 / self.sub_shuffles().max(1) as f64
    }

    /// The average work of its sub-shuffles. Chunks are read whole, but only what is selected of
    /// them is shuffled, and either may be what takes the time.
    pub fn sub_shuffle_work_bytes(&self) -> f64 {
        let selected = self.blueprint.plan.stages().iter().map(|variable| {
            variable.selection.elements() as f64 * variable.encoding.dtype.bytes() as f64
        });
        self.sub_shuffle_bytes().midpoint(selected.sum::<f64>() / self.sub_shuffles().max(1) as f64)
    }

    /// The first sub-shuffle that is neither committed nor running, here or for another job.
    /// Those that were found go first, since they wait for nothing.
    pub fn next(&mut self, is_running: impl Fn(u64) -> bool) -> Option<u64> {
        if let Some(&found) = self.found.iter().find(|&&index| !is_running(index)) {
            return Some(found);
        }
        let is_taken = |index| {
            self.committed.contains(&index)
                || self.following.contains_key(&index)
                || is_running(index)
        };
        self.returned.retain(|&index| !is_taken(index));
        while is_taken(self.cursor) {
            self.cursor += 1;
        }
        self.returned.first().copied().or(Some(self.cursor).filter(|&at| at < self.sub_shuffles()))
    }

    pub fn has_begun(&self) -> bool {
        self.cursor > 0 || !self.found.is_empty()
    }

    pub fn task(&self, index: u64) -> Task {
        self.blueprint.task(self.blueprint.plan.sub_shuffle(index))
    }

    /// Asks for sub-shuffle `index` to be sized for the `favoured` nodes, or else for all `offers`.
    pub fn sizing_request(
        &self,
        index: u64,
        offers: Vec<Offer>,
        favoured: Vec<Offer>,
    ) -> SizingRequest {
        SizingRequest {
            job: self.record.id,
            blueprint: self.blueprint.clone(),
            index,
            uncommitted: self.uncommitted(),
            cutoffs: self.record.submission.cutoffs,
            offers,
            favoured,
        }
    }

    /// `None` if the sub-shuffle is not shared with other jobs.
    pub fn keepsake(&mut self, index: u64, cache: &Shelf) -> Option<Keepsake> {
        let submission = &self.record.submission;
        if submission.reuse && !submission.sink && self.appraised.is_none_or(|(of, _)| of != index)
        {
            self.appraised = Some((index, cache.appraise(&self.task(index))));
        }
        self.appraised?.1
    }

    /// Leaves a sub-shuffle to another job.
    pub fn follow(&mut self, index: u64, key: CacheKey) {
        self.following.insert(index, key);
    }

    /// Takes back those that no other job is computing any more.
    pub fn keep_following(&mut self, mut is_running: impl FnMut(CacheKey) -> bool) {
        let ended = self.following.extract_if(.., |_, key| !is_running(*key));
        self.returned.extend(ended.map(|(index, _)| index));
    }

    /// The `offers` of nodes that have failed least often as leaders of a sub-shuffle.
    pub fn least_tried(&self, index: u64, mut offers: Vec<Offer>) -> Vec<Offer> {
        let failed = self.failed_leaders.get(&index);
        let failures = |offer: &Offer| failed.and_then(|failed| failed.get(&offer.id));
        let least = offers.iter().map(failures).min().flatten();
        offers.retain(|offer| failures(offer) == least);
        offers
    }

    /// Whether nodes must not be given its work yet: see [`Self::is_saved_as_running`].
    pub fn awaits_save(&self) -> bool {
        self.record.running_in_term.is_some() && !self.is_saved_as_running
    }

    /// An attempt is over without a manifest.
    pub fn take_back(&mut self, index: u64, costs: Costs) {
        self.returned.insert(index);
        self.costs += costs;
    }

    /// A sub-shuffle has a manifest, which cost this job `costs` unless it was reused.
    pub fn commit(&mut self, index: u64, counts: Counts, valid: &[u64], costs: Option<Costs>) {
        // Whoever owns DEST can put a manifest there for a sub-shuffle that does not exist.
        if index < self.sub_shuffles() && self.committed.insert(index) {
            let sub_shuffle = self.blueprint.plan.sub_shuffle(index);
            let periods = self.blueprint.plan.periods(&sub_shuffle).into_iter().zip(valid);
            for ((period, planned), &valid) in periods {
                *self.periods.entry((sub_shuffle.variable, period)).or_default() +=
                    Counts { planned, valid, ..Counts::default() };
            }
            self.counts += counts;
            self.costs += costs.unwrap_or_default();
            self.reused += u64::from(costs.is_none());
            self.failed_leaders.remove(&index);
            self.found.remove(&index);
        }
    }

    /// How the job stands, given the progress of its running sub-shuffles.
    pub fn status(&self, now: Instant, running: &BTreeMap<u64, Progress>) -> JobStatus {
        let plan = &self.blueprint.plan;
        let (mut costs, counts) = (self.costs, self.counts);
        for progress in running.values() {
            costs += progress.costs;
        }
        let committed = (self.committed.len() + self.found.len()) as u64;
        let under_way = running.iter().filter(|(index, _)| !self.found.contains(index));
        let done = committed as f64 + under_way.map(|(_, progress)| progress.done).sum::<f64>();
        let is_queued = running.is_empty() && !self.has_begun() && self.ending.is_none();
        let waits = running.values().filter_map(|progress| progress.waiting_for);
        let admission = self.waiting_for().filter(|_| running.is_empty());
        let parts = plan.stages().iter().flat_map(|variable| &variable.parts);
        let groups: BTreeSet<_> = parts.map(|part| &part.group).filter(|g| !g.is_empty()).collect();
        let (blank, time_s) = (self.record.blank_status(), self.clock.breakdown(now));
        JobStatus {
            state: if is_queued { JobState::Queued } else { JobState::Running },
            queue_place: self.queue_place.filter(|_| is_queued),
            wall_s: self.age(now).as_secs_f64(),
            sub_shuffles: self.sub_shuffles(),
            sub_shuffles_committed: committed,
            sub_shuffles_reused: self.reused,
            input_chunks: costs.input_chunks,
            bytes_read: costs.bytes_read,
            bytes_sent: costs.bytes_sent,
            bytes_spilled: costs.bytes_spilled,
            bytes_written: costs.bytes_written,
            elements: counts.planned,
            valid_elements: counts.valid,
            bytes_planned: plan.bytes_read(),
            bytes_done: ((done * self.sub_shuffle_bytes()).ceil() as u64).min(plan.bytes_read()),
            waiting_for: waits.min().map(|wait| wait.to_string()).or(admission.map(Into::into)),
            groups: groups.into_iter().cloned().collect(),
            strip: self.strip(running),
            time_s,
            limit: Limit::of(&time_s, &blank.source, self.ending.is_some()),
            ..blank
        }
    }

    pub fn waiting_for(&self) -> Option<&'static str> {
        Some(match self.held {
            _ if !self.following.is_empty() => "another job that computes the same",
            None => return None,
            Some(Held::Turn) => "its turn",
            Some(Held::Room) => "memory and scratch space",
            Some(Held::Unfit) => "a node that is large enough",
        })
    }

    fn strip(&self, running: &BTreeMap<u64, Progress>) -> String {
        let shown = self.sub_shuffles().min(STRIP_LEN);
        let mark = |index: u64| match running.get(&index) {
            _ if self.committed.contains(&index) || self.found.contains(&index) => 'c',
            Some(progress) if progress.done >= 1.0 => 'f',
            Some(_) => 'r',
            None if self.following.contains_key(&index) => 'r',
            None => '.',
        };
        (0..shown).map(|at| mark(at * self.sub_shuffles() / shown)).collect()
    }

    /// Points out the periods in which far fewer values are valid than in the others.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        for (index, variable) in self.blueprint.plan.stages().iter().enumerate() {
            let periods =
                self.periods.iter().filter(|((of, _), counts)| *of == index && counts.planned > 0);
            let share = |counts: &Counts| counts.valid as f64 / counts.planned as f64;
            let mut shares: Vec<_> = periods.map(|((_, period), c)| (share(c), period)).collect();
            shares.sort_by(|a, b| a.0.total_cmp(&b.0));
            let Some(&(usual, _)) = shares.get(shares.len() / 2) else { continue };
            let sparse = shares.iter().filter(|(share, _)| *share < usual * SPARSE_BELOW);
            warnings.extend(sparse.take(LABELS_SHOWN).map(|(share, period)| {
                let (name, share, usual) = (&variable.name, share * 100.0, usual * 100.0);
                format!("only {share:.1}% of {name} is valid in {period}, against {usual:.1}% in other periods")
            }));
        }
        warnings
    }

    /// Says which sub-shuffles are committed and which are not.
    pub fn what_is_committed(&self) -> String {
        let list = |indices: &mut dyn Iterator<Item = u64>, count: u64| {
            let labels =
                indices.take(LABELS_SHOWN).map(|i| self.blueprint.plan.sub_shuffle(i).label);
            let labels = labels.collect::<Vec<_>>().join(", ");
            match count.saturating_sub(LABELS_SHOWN as u64) {
                0 if count == 1 => format!("{labels} is"),
                0 => format!("{labels} are"),
                more => format!("{labels} and {more} more are"),
            }
        };
        let committed = list(&mut self.committed.iter().copied(), self.committed.len() as u64);
        let mut missing = (0..self.sub_shuffles()).filter(|index| !self.committed.contains(index));
        match self.uncommitted() {
            _ if self.committed.is_empty() || self.record.submission.sink => {
                "Nothing is committed.".to_owned()
            }
            0 => format!("{committed} committed."),
            count => format!("{committed} committed; {} not.", list(&mut missing, count)),
        }
    }
}
