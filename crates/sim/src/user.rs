//! A simulated user, who wants one result and submits the same request until it is committed.

use std::{sync::Arc, time::Duration};

use gridshift_cluster::{Client, Error, JobId, JobState, JobStatus, Submitted};
use gridshift_events::Event;
use gridshift_failure::FailureKind;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    ChunkFault, Interruption, MetadataChange, Promise, SimEvent, SourceFormat, UserScript,
    Violation,
    checks::{history::Need, net_progress::SeenProgress},
    host::{
        locations,
        process::{SimCluster, SimProcess},
        source::PANIC_MESSAGE,
    },
    pattern,
    world::log,
};

/// The engine repeats a request to a store for longer than this, so a shorter outage fails no job.
const MIN_EXCUSING_OUTAGE: Duration = Duration::from_secs(10);

pub(crate) struct User {
    sim: Arc<SimCluster>,
    script: UserScript,
    process: Arc<SimProcess>,
    pub client: Client,
    pub dest: String,
    /// When the user last sent a submission.
    submitted: Mutex<Duration>,
    /// The job that the user last watched, and its progress.
    watched: Mutex<(String, SeenProgress)>,
    /// The calls that repeated a submission of the interrupted job. Each may claim DEST late.
    duplicates: Mutex<u64>,
}

impl User {
    pub fn new(sim: &Arc<SimCluster>, script: UserScript) -> Self {
        let process = SimProcess::client(sim);
        let dest = format!("dest{}", process.pid);
        let client =
            Client::on(process.clone(), &locations::cluster()).expect("the store always opens");
        let (submitted, watched, duplicates) = Default::default();
        Self { sim: sim.clone(), script, process, client, dest, submitted, watched, duplicates }
    }

    pub async fn run(&self) {
        sleep(self.script.start).await;
        if let Some(Interruption { workload, after, cancel, wipe }) = self.script.interruption {
            let job = self.submit(workload).await;
            *self.duplicates.lock() = self.sim.network.calls_from(self.process.pid) - 1;
            if timeout(after, self.watch(job, workload)).await.is_err() && cancel {
                log::record(SimEvent::CancelRequested);
                self.on_final_status(&self.retry(|| self.client.cancel(job)).await, workload);
            }
            if wipe {
                self.sim.bucket.wipe(&self.dest);
            }
        }
        self.run_until_committed().await;
    }

    /// Submits the user's workload until it is committed.
    pub async fn run_until_committed(&self) {
        let workload = self.script.workload;
        loop {
            let status = self.watch(self.submit(workload).await, workload).await;
            // This warning asks for the same request again, as an error does.
            let left = status.warnings.into_iter().find(|text| text.contains("are left in DEST"));
            if let Some(warning) = &left {
                self.check_failure(workload, warning, self.start_of(status.id));
            }
            let Some(error) = status.error.or(left) else { return };
            // A job that was planned from a redefined source could rightly commit, and the bucket
            // would take that for a broken promise. That needs a result without a time coordinate,
            // since a resume is refused if the coordinate in DEST differs.
            let asked = &self.sim.world.scenario.workloads[workload];
            if asked.reduce.is_some() && asked.by.is_none() {
                self.sim.bucket.restore_metadata(self.sim.world.now());
            }
            if error.contains("was committed\n") {
                self.sim.bucket.wipe(&self.dest);
            }
            let source = self.sim.world.scenario.workloads[workload].input_of.unwrap_or(workload);
            self.sim.data[source].remove_poison();
            sleep(Duration::from_secs(2)).await;
        }
    }

    async fn submit(&self, workload: usize) -> JobId {
        let submission =
            self.sim.world.scenario.workloads[workload].submission(workload, &self.dest);
        self.sim.bucket.auditor.lock().submitted.insert(self.dest.clone(), workload);
        loop {
            *self.submitted.lock() = self.sim.world.now();
            match self.client.submit(submission.clone()).await {
                Ok(Submitted { job, .. }) => {
                    tracing::info!(%job, self.dest, workload, "a job is acknowledged");
                    return job;
                }
                // A duplicate of the earlier submission was delayed, and arrived after the wipe.
                Err(Error::Refused(why))
                    if why.kind == FailureKind::DestConflict
                        && why.to_string().contains("another request")
                        && self.wipes()
                        && *self.duplicates.lock() > 0 =>
                {
                    *self.duplicates.lock() -= 1;
                    self.sim.bucket.wipe(&self.dest);
                }
                Err(Error::Refused(why)) => {
                    let why = why.to_string();
                    log::record(SimEvent::JobRefused { error: why.clone() });
                    let submitted = *self.submitted.lock();
                    self.check_failure(workload, &why, submitted);
                }
                Err(error) => {
                    tracing::info!(%error, "a job is not acknowledged");
                    self.restore_source_if_named(&error.to_string());
                }
            }
            sleep(Duration::from_secs(2)).await;
        }
    }

    async fn watch(&self, job: JobId, workload: usize) -> JobStatus {
        let mut committed = 0;
        if self.watched.lock().0 != job.to_string() {
            *self.watched.lock() = (job.to_string(), SeenProgress::default());
        }
        loop {
            let status = self.retry(|| self.client.watch(job)).await;
            if status.sub_shuffles_committed < committed {
                log::record(SimEvent::ProgressRegressed);
            }
            committed = status.sub_shuffles_committed;
            if status.state.has_ended() {
                self.on_final_status(&status, workload);
                return status;
            }
            self.watched.lock().1.record(self.sim.world.now(), status.bytes_done, committed);
        }
    }

    /// Repeats a request about an acknowledged job until it is answered.
    async fn retry<F>(&self, ask: impl Fn() -> F) -> JobStatus
    where
        F: Future<Output = Result<JobStatus, Error>>,
    {
        loop {
            match ask().await {
                Ok(status) => return status,
                Err(Error::Refused(why)) => {
                    self.sim.world.violate(Promise::Liveness, why.to_string());
                }
                Err(error) => tracing::info!(%error, "the user has no answer"),
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    fn on_final_status(&self, status: &JobStatus, workload: usize) {
        log::record(SimEvent::UserTold(status.state));
        log::record(SimEvent::UserToldBytesSent(status.bytes_sent));
        let error = status.error.as_deref().unwrap_or_default();
        match status.state {
            JobState::Committed => {
                log::record(SimEvent::UserWaited { workload, since: *self.submitted.lock() });
                self.sim.bucket.auditor.lock().succeed(&self.dest, workload);
            }
            JobState::Failed => self.check_failure(workload, error, self.start_of(status.id)),
            _ => {}
        }
        let mut auditor = self.sim.bucket.auditor.lock();
        auditor.ended.insert(status.id.0);
        // A DEST that failed the job, or could not be reached to end it, is swept once it is back.
        let is_dest_away = error.contains("DEST could not be reached")
            || error.contains("simulated error") && error.contains(&format!("/{}/", self.dest));
        if !is_dest_away
            && let Err(Violation { promise, detail }) = auditor.check_swept(&self.dest, status.id.0)
        {
            self.sim.world.violate(promise, detail);
        }
    }

    /// Undoes a change to a Zarr source's metadata, if `error` is about one.
    fn restore_source_if_named(&self, error: &str) {
        if error.contains("changed") {
            self.sim.bucket.restore_metadata(self.sim.world.now());
        }
    }

    fn wipes(&self) -> bool {
        self.script.interruption.is_some_and(|interruption| interruption.wipe)
    }

    /// When the latest submission was sent, or the `job` that it joined was accepted.
    fn start_of(&self, job: JobId) -> Duration {
        let id = job.to_string();
        let accepted = pattern!(SimEvent::Engine(Event::JobAccepted { job, .. }) if *job == id);
        log::last_time(&accepted).unwrap_or(Duration::MAX).min(*self.submitted.lock())
    }

    /// Whether the job that the user has watched since its `start` has got nowhere while nodes were lost.
    fn has_got_nowhere(&self, start: Duration) -> bool {
        use crate::FaultKind::{Kill, Terminate};
        let (own, seen) = &*self.watched.lock();
        let own = own.clone();
        let losses = log::times(&pattern!(SimEvent::FaultInjected { kind: Kill | Terminate, .. }));
        let mut tries = log::times(&pattern!(
            SimEvent::Engine(Event::LeaderStarted { job, epoch: 0, is_resumed: false, .. }) if *job == own
        ));
        // Sub-shuffles that begin side by side, with no loss between them, are one try.
        tries.dedup_by_key(|began| losses.partition_point(|loss| loss <= began));
        seen.has_got_nowhere((start, self.sim.world.now()), &losses, &tries)
    }

    /// Checks that the cause which `error` gives is true, and could keep a job that began at `start`
    /// from finishing. Like a real user, this has only the error's text.
    fn check_failure(&self, workload: usize, error: &str, start: Duration) {
        let world = &self.sim.world;
        let asked = &world.scenario.workloads[workload];
        let is_redefined = matches!(
            asked.format,
            SourceFormat::Zarr(Some(MetadataChange::Rescaled | MetadataChange::Relabelled))
        ) && self.sim.bucket.was_redefined_since(*self.submitted.lock());
        self.restore_source_if_named(error);
        let own_dest = self.dest.clone();
        let wiped = log::last_time(&pattern!(SimEvent::DestWiped { dest } if *dest == own_dest));
        let input = &self.sim.data[asked.input_of.unwrap_or(workload)];
        // An earlier job in the same DEST may have committed what a chunk held before.
        let has_changed = matches!(
            input.fault_since(wiped.unwrap_or(self.script.start).min(start)),
            Some(ChunkFault::Rewritten(_) | ChunkFault::Restored(..))
        );
        let chunk_fault = input.fault_since(start);
        let stranded = |need| world.time_stranded(workload, need, start);
        let lacked = |need| !stranded(need).is_zero();
        let mut excuses = world.excuses.lock()[workload].clone();
        let (submitted, now) = (*self.submitted.lock(), world.now());
        // The words by which an error gives a cause, and whether that cause is true.
        let causes: [(&[&str], bool); _] = [
            (&["changed"], (has_changed || is_redefined) && !error.contains("may have changed")),
            (&["crashes the process"], chunk_fault == Some(ChunkFault::Poison)),
            (&["makes no net progress"], self.has_got_nowhere(start)),
            (&[PANIC_MESSAGE], chunk_fault == Some(ChunkFault::Panics)),
            (&["was removed", "lost since"], wiped >= Some(start)),
            (&["simulated error", "does not answer"], stranded(Need::Store) >= MIN_EXCUSING_OUTAGE),
            (&["not reach", "after another was lost"], lacked(Need::Network)),
            (&["no node that is left"], excuses.allow_failure(submitted, now)),
            (&["no plan fits"], excuses.allow_refusal(submitted, now)),
            // This is how "no plan fits" is worded if the largest known node has lost its disk.
            (
                &["does not fit without them"],
                excuses.allow_refusal(submitted, now)
                    && world.history.lock().had_a_bad_disk_since(start),
            ),
            (&["scratch disk"], lacked(Need::Scratch)),
        ];
        // The other lines give advice, and may mention an outage that came after the failure.
        let cause = error.lines().next().unwrap_or_default();
        let is_excused = causes
            .iter()
            .any(|(words, is_true)| *is_true && words.iter().any(|word| cause.contains(word)));
        if !is_excused {
            world.violate(Promise::Liveness, format!("a job failed without cause: {error}"));
        }
    }
}
