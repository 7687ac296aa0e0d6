//! Chooses the attempts that may become shared scans, and replaces them once a merge is planned.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::AttemptId;
use gridshift_shuffle::{Attempt, Reuse};
use tokio::time::Instant;

use super::{
    add_consumers, release,
    search::{GangSpace, MergePlan, MergeSearch, PlannedConsumer, SearchedJob},
    stop,
};
use crate::{
    JobId,
    coordinator::{
        jobs::Job,
        scheduler::{
            ClusterState,
            attempts::RunningAttempt,
            dispatch::{Dispatcher, MAX_AWAITED_INPUT_FACTOR, SHORT_JOB_SUB_SHUFFLES},
            gang,
        },
    },
};

/// How many of the jobs that read the same source are searched for one scan.
const MAX_SEARCHED_JOBS: usize = 32;
/// How many of each job's waiting sub-shuffles are searched.
const MAX_SEARCHED_SUB_SHUFFLES: usize = 128;
/// How long a new attempt may wait for its search to begin, and then again for it to end, if other
/// jobs read its source (journal 068).
const MAX_HOLD: Duration = Duration::from_secs(2);
/// After this many of an attempt's merges were out of date, only a new job brings another search.
const MAX_REJECTED_PLANS: u32 = 8;
/// An attempt is restarted for more jobs only while it has read at most this share of its input,
/// over all its restarts (journal 068).
const MAX_DISCARDED_SHARE: f64 = 0.05;
/// Nor is it restarted once it has been free to read for this long, over all its restarts (journal
/// 068).
const MAX_DISCARDED_TIME: Duration = Duration::from_millis(100);

/// What is remembered about an attempt that may be replaced. Its replacement inherits it.
#[derive(Default)]
struct HostState {
    /// The number of jobs that had arrived when it was last looked at.
    arrivals: Option<u64>,
    /// The jobs that the last search for it went through.
    searched: BTreeSet<JobId>,
    /// Whether any search for it has begun.
    was_searched: bool,
    /// How many plans for it could not be carried out.
    rejected_plans: u32,
    /// The share of its input that the attempts which it replaced had read.
    discarded_share: f64,
    /// Set while its gang is not told of it, because it is new and has yet to be searched.
    held_since: Option<Instant>,
    /// When it, or the first attempt that it replaced, was free to read.
    reading_since: Option<Instant>,
    /// Whether that is too long ago for a restart, however little progress it has reported.
    has_begun: bool,
}

/// Runs one [`MergeSearch`] at a time, for the attempt of the highest priority that may gain by it.
#[derive(Default)]
pub(in crate::coordinator::scheduler) struct ScanMerger {
    hosts: BTreeMap<AttemptId, HostState>,
    /// The host of the search that is under way.
    searching: Option<AttemptId>,
    /// The search that has yet to be handed to a thread.
    search: Option<MergeSearch>,
}

impl ScanMerger {
    /// Stops the shared scans that have not begun, if they have only one consumer left, or if their
    /// results could probably not be written. Their consumers are then faster alone.
    pub fn stop_useless_scans(&self, now: Instant, state: &mut ClusterState) {
        let attempts = &state.attempts;
        let useless = attempts.iter().filter(|it| {
            it.is_shared()
                && (attempts.served_by(it).count() == 1 || state.cache.is_failing(now))
                && self.can_restart(it)
        });
        for id in useless.map(|it| it.attempt.id).collect::<Vec<_>>() {
            if let Some((scan, _)) = stop(state, id) {
                release(state, &scan);
            }
        }
    }

    /// Asks for a search, if some attempt has not been searched against all jobs on its source.
    pub fn search(&mut self, now: Instant, state: &mut ClusterState) {
        let is_enabled = state.tuning.shares_scans && !state.cache.is_failing(now);
        let hosts = state.attempts.iter().filter(|it| is_enabled && self.can_restart(it));
        let mut hosts: Vec<_> = hosts.collect();
        hosts.sort_by_key(|host| host.priority);
        for host in hosts {
            let id = host.attempt.id;
            self.hosts.entry(id).or_insert_with(|| {
                let first = consumers_of(host, state).first().map(|it| it.0);
                let has_partners =
                    first.is_some_and(|it| on_same_source(it, state).next().is_some());
                HostState { held_since: has_partners.then_some(now), ..HostState::default() }
            });
            if self.searching.is_none() {
                self.search = self.search_for(now, host, state);
                self.searching = self.search.as_ref().map(|_| id);
            }
        }
        self.release_holds(now, state);
        self.update_hosts(now, state);
    }

    /// Forgets the attempts that have ended, and notes which have begun. Reports of progress come
    /// late, so that is also judged by the time for which an attempt has been free to read.
    pub fn update_hosts(&mut self, now: Instant, state: &ClusterState) {
        let attempts = &state.attempts;
        self.hosts.retain(|&id, host| {
            let Some(running) = attempts.get(id) else { return false };
            let yields = |other: &RunningAttempt| {
                other.is_copy() || other.priority >= running.priority || other.progress.done >= 1.0
            };
            let is_free = || running.gang.iter().any(|&node| attempts.on_node(node).all(yields));
            if host.reading_since.is_none() && host.held_since.is_none() && is_free() {
                host.reading_since = Some(now);
            }
            let max_time = MAX_DISCARDED_TIME;
            host.has_begun = host.reading_since.is_some_and(|since| now - since > max_time);
            true
        });
    }

    /// Whether the attempt `id` is kept from its gang, which would otherwise begin to read for an
    /// attempt that is about to be replaced. One without other jobs on its source never is.
    pub fn holds(&self, id: AttemptId) -> bool {
        self.hosts.get(&id).is_some_and(|host| host.held_since.is_some())
    }

    /// Lets the attempts begin that have been searched, or have waited too long for that.
    fn release_holds(&mut self, now: Instant, state: &mut ClusterState) {
        for (&id, host) in &mut self.hosts {
            let is_due = self.searching.is_some_and(|it| it == id || host.arrivals.is_none());
            let is_over = |since: &mut Instant| !is_due || now - *since > MAX_HOLD;
            if host.held_since.take_if(is_over).is_some() {
                let gang = state.attempts.get(id).map(|running| running.gang.clone());
                state.attempts.wake(gang.unwrap_or_default());
            }
        }
    }

    pub fn take_search(&mut self) -> Option<MergeSearch> {
        self.search.take()
    }

    /// The search has ended. Its `plan` is carried out if all that it rests on is still true.
    pub fn on_planned(
        &mut self,
        state: &mut ClusterState,
        dispatcher: &mut Dispatcher,
        plan: Option<MergePlan>,
    ) {
        self.searching = None;
        let Some(plan) = plan else { return };
        if !exclude_served(state, &plan) && self.is_current(state, &plan) {
            self.replace_host(state, dispatcher.new_attempt_id(), plan);
        } else if let Some(host) = self.hosts.get_mut(&plan.host) {
            host.rejected_plans += 1;
            if host.rejected_plans < MAX_REJECTED_PLANS {
                (host.arrivals, host.searched) = (None, BTreeSet::new());
            }
        }
    }

    /// The share of its input that would be read twice if `running` were restarted now.
    fn discarded_share(&self, running: &RunningAttempt) -> f64 {
        let (inputs, progress) = (running.attempt.task.sub_shuffle.inputs(), &running.progress);
        let read = progress.costs.input_chunks as f64 / f64::from(inputs.max(1));
        let before = self.hosts.get(&running.attempt.id).map_or(0.0, |it| it.discarded_share);
        before + read.max(progress.done)
    }

    /// Whether `running` computes a result for the cache, and has hardly begun.
    fn can_restart(&self, running: &RunningAttempt) -> bool {
        running.cache_key().is_some()
            && !running.is_adopted
            && !self.hosts.get(&running.attempt.id).is_some_and(|host| host.has_begun)
            && self.discarded_share(running) <= MAX_DISCARDED_SHARE
    }

    fn search_for(
        &mut self,
        now: Instant,
        host: &RunningAttempt,
        state: &ClusterState,
    ) -> Option<MergeSearch> {
        let (id, arrivals) = (host.attempt.id, Some(state.jobs.arrivals()));
        if std::mem::replace(&mut self.hosts.entry(id).or_default().arrivals, arrivals) == arrivals
        {
            return None;
        }
        let consumers = consumers_of(host, state);
        let first = consumers.first()?.0;
        if !consumers.iter().all(|&(job, index)| job.may_share(index)) {
            return None;
        }
        let is_new = |job: &&Job| consumers.iter().all(|it| it.0.id() != job.id());
        let others = on_same_source(first, state).filter(is_new);
        let others = others.take(MAX_SEARCHED_JOBS);
        let partners: Vec<_> = others.filter_map(|job| self.partner(job, host, state)).collect();
        let HostState { searched, was_searched, held_since, .. } = self.hosts.get_mut(&id)?;
        if partners.iter().all(|partner| searched.contains(&partner.job)) {
            return None;
        }
        *searched = partners.iter().map(|partner| partner.job).collect();
        if !std::mem::replace(was_searched, true) {
            // The wait for other attempts' searches does not use up the time for its own.
            *held_since = held_since.map(|_| now);
        }
        let consumers =
            consumers.iter().map(|&(job, index)| SearchedJob::new(job, vec![index], state));
        // The search assumes that every attempt on the same chunks will be replaced.
        let served = partners.iter().flat_map(|partner| state.attempts.serving(partner.job));
        let replaced = served.map(|(_, other)| other).filter(|other| {
            self.can_absorb(host, other)
                && other.attempt.task.sub_shuffle.has_common_input(&host.attempt.task.sub_shuffle)
        });
        let space = gang_space(state, host, first, replaced);
        Some(MergeSearch {
            host: host.attempt.clone(),
            consumers: consumers.collect(),
            partners,
            space,
        })
    }

    /// The sub-shuffles of `job` that may join `host`, if there are any.
    fn partner(
        &self,
        job: &Job,
        host: &RunningAttempt,
        state: &ClusterState,
    ) -> Option<SearchedJob> {
        let started = state.attempts.serving(job.id()).map(|(index, _)| index);
        let waiting = job.upcoming().take(MAX_SEARCHED_SUB_SHUFFLES);
        let indices = started.chain(waiting).filter(|&it| self.may_join(job, it, host, state));
        let indices: BTreeSet<_> = indices.collect();
        (!indices.is_empty()).then(|| SearchedJob::new(job, indices.into_iter().collect(), state))
    }

    /// Whether `host` may take over the work of `other`. That must not have begun and must come
    /// later, so that work never moves back and forth.
    fn can_absorb(&self, host: &RunningAttempt, other: &RunningAttempt) -> bool {
        other.priority >= host.priority && self.can_restart(other)
    }

    /// Whether sub-shuffle `index` of `job` may be given to the scan that replaces `host`.
    fn may_join(&self, job: &Job, index: u64, host: &RunningAttempt, state: &ClusterState) -> bool {
        job.may_share(index)
            && match state.attempts.server_of(job.id(), index) {
                Some(other) => self.can_absorb(host, other),
                None => !job.is_awaited(index),
            }
    }

    /// Whether `plan` still has all the host's consumers, and they and the space are still there.
    fn is_current(&self, state: &ClusterState, plan: &MergePlan) -> bool {
        let ClusterState { attempts, jobs, .. } = state;
        let Some(host) = attempts.get(plan.host) else { return false };
        let Some(first) = jobs.active(plan.consumers[0].job()) else { return false };
        let may_join = |it: &PlannedConsumer| {
            jobs.active(it.job()).is_some_and(|job| self.may_join(job, it.index(), host, state))
        };
        let is_planned = |served| plan.consumers.iter().any(|it| (it.job(), it.index()) == served);
        let servers =
            plan.consumers.iter().filter_map(|it| attempts.server_of(it.job(), it.index()));
        let replaced = servers.filter(|other| attempts.served_by(other).all(is_planned));
        self.can_restart(host)
            && plan.consumers.iter().all(may_join)
            && attempts.served_by(host).all(is_planned)
            && gang_space(state, host, first, replaced).fits(&plan.sizing, plan.result)
    }

    /// Starts the shared scan `id` on the gang of the plan's host, in place of the attempts that
    /// its consumers had.
    fn replace_host(&mut self, state: &mut ClusterState, id: AttemptId, plan: MergePlan) {
        let MergePlan { host, consumers, task, sizing, result } = plan;
        let (ClusterState { attempts, .. }, key) = (&*state, result.key);
        // Another attempt makes the very same result, so its consumers will find it there.
        let is_taken = attempts.uses(key) || state.cache.contains(key);
        let Some(old) = attempts.get(host).filter(|_| !is_taken) else { return };
        let discarded_share = self.discarded_share(old);
        let attempt = Attempt {
            id,
            job: consumers[0].consumer.job,
            consumers: consumers.iter().map(|it| it.consumer).collect(),
            task,
            claim: None,
            reuse: Reuse::Keep(key),
            sizing,
            ..(*old.attempt).clone()
        };
        let (leader, gang) = (old.leader.clone(), old.gang.clone());
        let scan = RunningAttempt::new(attempt.into(), leader, old.desired_width, old.position);

        let served: Vec<_> = consumers.iter().map(|it| (it.job(), it.index())).collect();
        for &(job, index) in &served {
            withdraw(state, job, index);
        }
        let ClusterState { attempts, jobs, cache, .. } = state;
        if !cache.reserve(result, |key| attempts.uses(key)) {
            return;
        }
        cache.describe(key, &scan.attempt.task);
        let label = scan.attempt.task.sub_shuffle.label.clone();
        Event::SharedScanStarted { label, consumers: served.len() }.emit();
        attempts.insert(scan);
        for node in gang {
            attempts.add_member(id, node);
        }
        add_consumers(attempts, jobs, id, served);
        let inherited = self.hosts.remove(&host).unwrap_or_default();
        self.hosts.insert(id, HostState { discarded_share, ..inherited });
    }
}

/// The jobs that `host` works for, in queue order, each with the index of its sub-shuffle.
fn consumers_of<'a>(host: &RunningAttempt, state: &'a ClusterState) -> Vec<(&'a Job, u64)> {
    let served: BTreeMap<_, _> = state.attempts.served_by(host).collect();
    let in_order = state.jobs.order().iter().skip(host.position);
    let consumers = in_order.filter_map(|&id| Some((state.jobs.get(id)?, *served.get(&id)?)));
    consumers.take(served.len()).collect()
}

/// The jobs that ask for something else than `first` does from the same source, in queue order.
fn on_same_source<'a>(first: &'a Job, state: &'a ClusterState) -> impl Iterator<Item = &'a Job> {
    let ours = &first.record().submission;
    state.jobs.order().iter().filter_map(|&id| state.jobs.get(id)).filter(move |job| {
        let theirs = &job.record().submission;
        theirs.reuse && theirs.source == ours.source && theirs.request != ours.request
    })
}

/// Keeps the plan's new consumers out of all scans if cached results, or attempts that go on anyway,
/// will serve them. Returns whether there were any.
fn exclude_served(state: &mut ClusterState, plan: &MergePlan) -> bool {
    let ClusterState { attempts, jobs, cache, .. } = state;
    let server = |it: &PlannedConsumer| attempts.server_of(it.job(), it.index());
    let replaced: BTreeSet<_> =
        plan.consumers.iter().filter_map(server).map(|it| it.attempt.id).collect();
    let mut found = false;
    for waiting in plan.consumers.iter().filter(|it| server(it).is_none()) {
        let max_inputs = MAX_AWAITED_INPUT_FACTOR * waiting.consumer.inputs;
        let cover = cache.descriptions().cover(&waiting.description, |key, other| {
            cache.contains(key)
                || attempts.producer(key).is_some_and(|id| !replaced.contains(&id))
                    && u64::from(other.inputs()) <= max_inputs
        });
        if let Some(job) = jobs.get_mut(waiting.job()).filter(|_| cover.is_some()) {
            job.scans_mut().exclude(waiting.index());
            found = true;
        }
    }
    found
}

/// Takes sub-shuffle `index` of the job `id` from the attempt that has it, if there is one.
fn withdraw(state: &mut ClusterState, id: JobId, index: u64) {
    let Some(running) = state.attempts.server_of(id, index) else { return };
    if let Some(job) = state.jobs.get_mut(id) {
        job.requeue(index, running.progress_for(id).costs);
    }
    if let Some(stopped) = state.attempts.withdraw(id, index) {
        release(state, &stopped);
    }
}

/// The space that a scan would have in place of `host`, whose `first` consumer is given, and of the
/// other `replaced` attempts.
fn gang_space<'a>(
    state: &ClusterState,
    host: &'a RunningAttempt,
    first: &Job,
    replaced: impl Iterator<Item = &'a RunningAttempt>,
) -> GangSpace {
    let replaced: BTreeSet<_> = replaced.chain([host]).map(|it| it.attempt.id).collect();
    let ClusterState { attempts, cache, .. } = state;
    let mut offers = gang::offers_without(state, host.position, &replaced);
    offers.retain(|offer| host.gang.contains(&offer.id));
    let others = attempts.iter().filter(|it| !replaced.contains(&it.attempt.id));
    let in_use = others.flat_map(|it| {
        it.cache_key().into_iter().chain(it.attempt.reuse.cached_sources().iter().copied())
    });
    GangSpace {
        offers,
        is_long: first.uncommitted() > SHORT_JOB_SUB_SHUFFLES,
        max_result_bytes: cache.max_shared_result_bytes().min(cache.reservable_bytes(in_use)),
    }
}
