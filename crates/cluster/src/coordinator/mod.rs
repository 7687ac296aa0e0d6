//! The coordinator: which nodes live, which jobs there are, and which gang runs which sub-shuffle.
//!
//! ```text
//!   heartbeats ─┐                ┌─► directives, bells
//!   wishes ─────┼─► scheduler ───┼─► probes
//!   ticks ──────┘                └─► closing a job: fence DEST, record the ending
//! ```
//!
//! All that it knows is in the job records, the manifests and the nodes, so any node can succeed it.
//!
//! `scheduler` is a pure state machine, and this file does the I/O around it. A job goes through:
//!
//! | | |
//! |---|---|
//! | `wishes` | A client's submission is checked, planned and recorded. |
//! | `priority` | The job gets its place in line. |
//! | `dispatch` | Its next sub-shuffle follows another job's, is copied, or waits for a gang. |
//! | `fitting` | It is sized for as many nodes as [`crate::width`] advises, on another thread (`sizings`). |
//! | `admission` | Those nodes are chosen. |
//! | `outcomes` | The leader reports a commit, or is replaced. |
//! | `retries` | A failure is charged to the job's retry budget. |
//! | `closing` | DEST is fenced, and the ending recorded. |
//!
//! Meanwhile `census` keeps track of nodes and attempts, `job` of one job, and `shelf` of the cache.
//! `office` holds the lease. A new holder reads the open jobs in `recovery`, and learns in `takeover`
//! what is still running. `upgrade` deals with records that it cannot read, and `offline_cancel` with
//! a cancel that finds no coordinator.

mod admission;
mod atlas;
mod budget_check;
mod census;
mod closing;
mod denial;
mod departures;
mod dispatch;
mod fitting;
mod history;
mod job;
mod job_clock;
mod joining;
mod machines;
mod office;
mod offline_cancel;
mod open_jobs;
mod outcomes;
mod pace;
mod priority;
mod record_budgets;
mod recovery;
mod retries;
mod scheduler;
mod shelf;
mod sizings;
mod submissions;
mod takeover;
#[cfg(test)]
mod tests;
mod upgrade;
mod wishes;

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use gridshift_events::Event;
use gridshift_formats::SourceOpener;
use gridshift_runtime::{LongPolls, NodeId, Peer, Probe, Rpc, Scope};
use gridshift_shuffle::Worker;
use gridshift_storage::{Destination, Location, panics};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use self::{atlas::Map, offline_cancel::cancel_offline};
use self::{
    departures::Departure,
    fitting::SizingRequest,
    scheduler::{Action, Scheduler},
    wishes::Intake,
};
use crate::{
    Error, JobId, JobState, JobStatus, Sharing,
    folder::Folder,
    lease::Lease,
    protocol::{Directive, Heartbeat},
    quota::Quota,
    records,
};

pub(crate) struct Coordinator {
    scope: Scope,
    /// Dropped when it leaves office, which ends its tasks.
    office: Mutex<Option<DropGuard>>,
    folder: Folder,
    term: u64,
    me: Peer,
    timeouts: Timeouts,
    /// When it took office.
    started: Instant,
    /// Set once the job records are read.
    scheduler: OnceLock<Mutex<Scheduler>>,
    ready: CancellationToken,
    /// Jobs whose recovery is slow, and goes on while the others are served.
    recovering: Mutex<BTreeSet<JobId>>,
    retiring: CancellationToken,
    /// When it resigned because most nodes could not reach it, or a store denied it alone.
    cut_off: Mutex<Option<Instant>>,
    long_polls: LongPolls,
    sources: Arc<dyn SourceOpener>,
    intake: Intake,
    /// The last jobs that ended, newest first.
    ended: Mutex<VecDeque<JobStatus>>,
    job_ended: Notify,
    atlas: atlas::Atlas,
    record_budgets: record_budgets::RecordBudgets,
}

impl Coordinator {
    pub fn start(
        node: &Scope,
        folder: Folder,
        lease: Lease,
        timeouts: Timeouts,
        sharing: Sharing,
        quota: Quota,
        worker: &Worker,
    ) -> Arc<Self> {
        Event::CoordinatorElected { term: lease.term }.emit();
        let (scope, office) = node.child();
        let coordinator = Arc::new(Self {
            scope,
            office: Mutex::new(Some(office)),
            folder,
            term: lease.term,
            me: lease.holder.clone(),
            timeouts,
            started: Instant::now(),
            scheduler: OnceLock::new(),
            ready: CancellationToken::new(),
            recovering: Mutex::default(),
            retiring: CancellationToken::new(),
            cut_off: Mutex::default(),
            long_polls: LongPolls::default(),
            intake: Intake::new(quota, worker.sandbox()),
            sources: worker.sources(),
            ended: Mutex::default(),
            job_ended: Notify::new(),
            atlas: atlas::Atlas::default(),
            record_budgets: record_budgets::RecordBudgets::default(),
        });
        coordinator.scope.spawn(coordinator.clone().keep_time(lease.clone(), sharing));
        coordinator.scope.spawn(coordinator.clone().keep_tidy(lease.clone()));
        coordinator.scope.spawn(coordinator.clone().keep_lease(lease));
        coordinator
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub async fn hear(self: Arc<Self>, heartbeat: Heartbeat) -> (Directive, Duration) {
        timeout(self.timeouts.coordinator_startup_wait(), self.ready.cancelled()).await.ok();
        let (id, was_busy) = (heartbeat.node.peer.id, !heartbeat.standing.attempts.is_empty());
        let answer = self.decide(|scheduler, now| {
            (scheduler.on_heartbeat(now, heartbeat), scheduler.grant_respite(now, id, was_busy))
        });
        answer.unwrap_or((Directive::CarryOn, Duration::ZERO))
    }

    pub async fn listen(&self, node: NodeId) -> Option<bool> {
        self.scope.within(self.long_polls.wait(node)).await
    }

    fn destination(&self, dest: &Location) -> gridshift_storage::Result<Destination> {
        Ok(Destination::new(self.scope.host().store(dest)?, dest.clone()))
    }

    fn view<T>(&self, look: impl FnOnce(&Scheduler) -> T) -> Option<T> {
        Some(look(&self.scheduler.get()?.lock()))
    }

    /// Gives the state machine an event, and carries out what it decides.
    fn decide<T>(self: &Arc<Self>, event: impl FnOnce(&mut Scheduler, Instant) -> T) -> Option<T> {
        let mut scheduler = self.scheduler.get()?.lock();
        for fault in self.folder.faults.lock().drain(..) {
            scheduler.census.note_fault(fault);
        }
        let answer = panics::outside_boundary(|| event(&mut scheduler, Instant::now()));
        for node in std::mem::take(&mut scheduler.census.to_ring) {
            if scheduler.census.nodes.contains_key(&node) {
                self.long_polls.notify(node);
            }
        }
        for action in scheduler.actions.drain(..) {
            match action {
                Action::Probe(peer) => self.scope.spawn(self.clone().probe(peer)),
                Action::Close(job) => self.scope.spawn(self.clone().close(job)),
                Action::Refile(job) => self.scope.spawn(self.clone().refile(job)),
            }
        }
        for request in scheduler.sizings.to_start.drain(..) {
            self.scope.spawn(self.clone().size(request));
        }
        for key in scheduler.shelf.evicted.drain(..) {
            let cache = self.folder.cache.clone();
            self.scope.spawn(async move { cache.evict(key).await });
        }
        Some(answer)
    }

    /// Sizes a sub-shuffle on a compute thread, and gives the scheduler the result.
    async fn size(self: Arc<Self>, request: SizingRequest) {
        let (job, sources) = (request.job, self.sources.clone());
        let size = move || request.run(|task| sources.source(&task.source, task.absent_chunks));
        let fitting = self.scope.blocking(|| panics::catch(size)).await;
        let fitting =
            fitting.unwrap_or_else(|panic| Err(panic.into_error("sizing the job").into()));
        let fitting = fitting.map_err(|error| error.to_string());
        self.decide(|scheduler, now| scheduler.on_sized(now, job, fitting));
    }

    /// A node whose port refuses, or is now another's, is not waited for.
    async fn probe(self: Arc<Self>, peer: Peer) {
        let is_gone = match Probe.call(self.scope.host(), &peer.address, self.timeouts.peer()).await
        {
            Ok(id) => id != peer.id,
            Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
        };
        if is_gone {
            self.decide(|scheduler, now| scheduler.on_loss(now, peer.id, Departure::Gone));
        }
    }

    /// Repeats a step in the cluster folder until it succeeds. That ends, since a coordinator
    /// that cannot use the folder soon leaves office.
    async fn insist<T, F: Future<Output = Result<T, Error>>>(&self, step: impl Fn() -> F) -> T {
        loop {
            match step().await {
                Ok(done) => return done,
                Err(error) => tracing::warn!(%error, "trying the cluster folder again"),
            }
            sleep(self.timeouts.store_retry_interval()).await;
        }
    }

    async fn keep_time(self: Arc<Self>, lease: Lease, sharing: Sharing) {
        let jobs = self.insist(|| self.recover_jobs()).await;
        // If this is too slow, `follow_closings` will bring it.
        let closing = self.insist(|| records::closing_jobs(&self.folder));
        let closing = timeout(self.timeouts.peer(), closing).await.unwrap_or_default();
        // If this is too slow, the next tidying will bring it.
        let stock = timeout(self.timeouts.optional_listing(), self.folder.cache.stock()).await;
        let (now, seed) = (Instant::now(), self.scope.host().random());
        let mut scheduler =
            Scheduler::new(now, self.me.id, self.term, self.timeouts, sharing, seed);
        scheduler.departures.expect(now, lease.largest_nodes);
        scheduler.on_stock(stock.ok().flatten().unwrap_or_default());
        scheduler.take_over(now, jobs, lease.nodes);
        for id in closing {
            // The reason that is recorded stands, whatever is given here.
            scheduler.end(id, JobState::Cancelled, None);
        }
        self.scheduler.get_or_init(|| Mutex::new(scheduler));
        self.ready.cancel();
        self.scope.spawn(self.clone().follow_closings(self.timeouts.closing_poll_interval()));
        loop {
            self.decide(Scheduler::on_tick);
            sleep(self.timeouts.coordinator_tick()).await;
        }
    }

    async fn keep_tidy(self: Arc<Self>, lease: Lease) {
        loop {
            sleep(self.timeouts.cleanup_interval()).await;
            self.view(|scheduler| {
                self.long_polls.retain(|node| scheduler.census.nodes.contains_key(&node));
            });
            let tidied = futures::try_join!(lease.tidy(&self.folder), history::tidy(&self.folder));
            tracing::debug!(?tidied, "tidied the cluster folder");
            let is_open = |job| self.view(|s| s.jobs.contains_key(&JobId(job))) != Some(false);
            timeout(self.timeouts.cleanup_interval(), self.folder.crash_markers.tidy(is_open))
                .await
                .ok();
            if let Ok(Some(stock)) =
                timeout(self.timeouts.cleanup_interval(), self.folder.cache.stock()).await
            {
                self.decide(|scheduler, _| scheduler.on_stock(stock));
            }
        }
    }
}
