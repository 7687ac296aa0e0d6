//! Once a store has failed one job, finds the other jobs for which it is gone too (journal 381).
//!
//! They would otherwise find out one after another, as each gets its turn. One job's failure proves
//! nothing about the others, since its cause may be one folder or one chunk. So their own sources and
//! DESTs are asked, from several nodes, and so is the chunk that each would read next (journal 742).
//!
//! The same probes tell a job which nodes its store does answer (journal 741).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::{FutureExt, join_all, select_all};
use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::SourceOpener;
use gridshift_runtime::{Peer, Rpc};
use gridshift_scheduler::{EndReason, Job, JobPlan};
use gridshift_storage::{Location, RecentSince, panics};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Error, JobId,
    coordinator::context::CoordinatorContext,
    election::{NODE_PROBE_TIMEOUT, STORE_ACCESS_SAMPLE_NODES, StoreAccess, StoreNeeds},
    protocol::{CheckStoreAccess, WatchStore},
};

/// A location is gone if no node has an answer from it in this time. A job's own request waits 30 s.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(31);
/// A chunk is gone if no node has read it in this time, which allows for its transfer (journal 850).
const CHUNK_OUTAGE_TIMEOUT: Duration = Duration::from_secs(35);
/// Each node asks anew this long before such a time is up. A store that is back does not answer the
/// requests that it has lost.
const LAST_PROBE_TIME: Duration = Duration::from_secs(20);
/// How often a submission that waits for its turn asks whether its own stores still answer.
const SUBMISSION_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// How long it waits for that answer: as long as its planner would, for a request and its retry.
const SUBMISSION_OUTAGE_TIMEOUT: Duration = Duration::from_mins(1);
/// The most locations that are asked in one store. Each may cost a thread that hangs. If so many are
/// all gone, the whole store is.
const MAX_PROBED_LOCATIONS: usize = 16;
/// How many nodes besides the coordinator ask.
const MAX_OTHER_NODES: usize = 4;
/// The time for finding the chunks to ask for, which can take reads of tables in CLUSTER.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails the jobs whose stores are gone.
pub(crate) struct OutageCheck {
    context: Arc<CoordinatorContext>,
    sources: Arc<dyn SourceOpener>,
    /// Held during a check. Each job that a check fails starts another.
    running: tokio::sync::Mutex<()>,
}

/// An open job that uses some store.
struct AffectedJob {
    id: JobId,
    location: Location,
    /// What is asked for on its behalf. `None` if so much is asked for already.
    probe: Option<StoreAccess>,
    bytes_done: Option<u64>,
}

impl OutageCheck {
    pub fn new(context: Arc<CoordinatorContext>, sources: Arc<dyn SourceOpener>) -> Self {
        Self { context, sources, running: tokio::sync::Mutex::default() }
    }

    /// The stores of the job `id`, if it is ending because a store has failed.
    fn suspects_of(&self, id: JobId) -> Option<Vec<Location>> {
        self.context.scheduler.read(|scheduler| {
            let job = scheduler.jobs().get(id)?;
            let failure = job.end_reason()?.failure.as_ref()?;
            (failure.kind == FailureKind::StoreFailed).then(|| locations_of(job).collect())
        })?
    }

    /// If a store has failed the job that is `ending`, fails the others that get no answer from it.
    pub async fn run(self: Arc<Self>, ending: JobId) {
        if let Some(suspects) = self.suspects_of(ending) {
            self.check_stores(suspects).await;
        }
    }

    /// Asks the stores of the job `id`, and fails the jobs that have no answer `within` this time. Does
    /// nothing if that job makes progress meanwhile.
    pub async fn run_unless_progress(self: Arc<Self>, id: JobId, within: Duration) {
        let bytes_done = self.bytes_done(id);
        sleep(within.saturating_sub(OUTAGE_TIMEOUT)).await;
        let suspects = self
            .context
            .scheduler
            .read(|scheduler| Some(locations_of(scheduler.jobs().active(id)?).collect()));
        if let Some(suspects) = suspects.flatten().filter(|_| self.bytes_done(id) <= bytes_done) {
            self.check_stores(suspects).await;
        }
    }

    /// Asks the nodes for what the job `id` needs, after one has waited for the object `awaited` in
    /// vain. If some have an answer, the job's work is kept from the others. The nodes that waited are
    /// asked too, since their failure shows that the store was not to blame (journal 952).
    ///
    /// The nodes that had no answer at all go on probing the store of the source, on behalf of all jobs.
    pub async fn probe_nodes(self: Arc<Self>, id: JobId, awaited: String) {
        let CoordinatorContext { scope, scheduler, .. } = &*self.context;
        let found = scheduler.read(|scheduler| {
            let job = scheduler.jobs().active(id)?;
            let nodes = scheduler.members().peers().filter(|peer| !job.avoids(peer.id));
            let waited = job.last_taken_off().filter_map(|node| scheduler.members().peer(node));
            let nodes = nodes.take(STORE_ACCESS_SAMPLE_NODES);
            let nodes: Vec<_> =
                nodes.chain(waited.take(STORE_ACCESS_SAMPLE_NODES)).cloned().collect();
            let needs = StoreNeeds::of(&job.record().submission);
            Some((needs, job.plan().store, job.record().has_untrusted_input, nodes))
        });
        let Some((needs, store, is_untrusted, nodes)) = found.flatten() else { return };
        let object = needs.input_object(&awaited);
        let is_fetched = object.is_some();
        let needs = needs.into_locations().map(StoreAccess::Read);
        let check = CheckStoreAccess(needs.chain(object.map(StoreAccess::Fetch)).collect());
        let ask = async |peer: &Peer| {
            check.call(scope.host(), &peer.address, NODE_PROBE_TIMEOUT).await.ok()
        };
        let answers = join_all(nodes.iter().map(ask)).await;
        if !answers.contains(&Some(true)) {
            return;
        }
        let asked = || nodes.iter().zip(&answers);
        let sick = asked().filter(|(_, answer)| **answer != Some(true));
        let sick = sick.map(|(peer, _)| peer.id).collect();
        scheduler.update(|scheduler, now| {
            scheduler.active_job_mut(id).map(|job| job.on_nodes_probed(now, sick, is_fetched))
        });

        let (Some(store), CheckStoreAccess(mut probes)) = (store, check) else { return };
        probes.retain(|probe| scope.host().stores().store_id(probe.location()) == Some(store));
        // A user could make an object of their own hang, and so keep everybody's jobs off those nodes.
        probes.retain(|probe| !(is_untrusted && matches!(probe, StoreAccess::Fetch(_))));
        let watch = WatchStore { store, probes };
        let silent = asked().filter(|(_, answer)| answer.is_none());
        let calls =
            silent.map(|(peer, _)| watch.call(scope.host(), &peer.address, NODE_PROBE_TIMEOUT));
        join_all(calls).await;
    }

    async fn check_stores(&self, suspects: Vec<Location>) {
        let _alone = self.running.lock().await;
        let stores = self.context.scope.host().stores();
        let suspects: BTreeSet<_> = suspects.iter().filter_map(|at| stores.store_id(at)).collect();
        let used = self.context.scheduler.read(|scheduler| {
            let active = || scheduler.jobs().iter().filter(|job| !job.is_ending());
            let all = active().flat_map(|job| locations_of(job).map(|at| (job.id(), at)));
            let read = active().map(|job| (job.id(), job.record().submission.source.clone()));
            [all.collect(), read.collect::<Vec<_>>()]
        });
        let used = &used.unwrap_or_default();
        let checks = suspects.into_iter().map(|store| {
            let [all, read] = used.each_ref().map(|used| {
                used.iter().filter(|(_, at)| stores.store_id(at) == Some(store)).cloned().collect()
            });
            (self.with_folder_probes(all), read)
        });
        let (folders, read): (Vec<_>, Vec<_>) = checks.unzip();
        let folders = async {
            let gone = join_all(folders.into_iter().map(|jobs| self.unanswered(jobs))).await;
            self.fail(&gone.into_iter().flatten().collect::<Vec<_>>());
        };
        let chunks = read.into_iter().map(|read| async move {
            self.fail(&self.unanswered(self.with_chunk_probes(read).await).await);
        });
        futures::join!(folders, join_all(chunks));
    }

    /// Has the locations that these jobs use asked for their metadata.
    fn with_folder_probes(&self, used: Vec<(JobId, Location)>) -> Vec<AffectedJob> {
        let all: BTreeSet<_> = used.iter().map(|(_, location)| location.clone()).collect();
        let probed: Vec<_> = all.into_iter().take(MAX_PROBED_LOCATIONS).collect();
        let affected = |(id, location): (JobId, Location)| {
            let probe = probed.contains(&location).then(|| StoreAccess::Read(location.clone()));
            AffectedJob { id, location, probe, bytes_done: self.bytes_done(id) }
        };
        used.into_iter().map(affected).collect()
    }

    /// Has the sources that these jobs `read` asked for their next chunks. A source of which no
    /// chunk is asked for is left out, since one archive's silence may be its own, as on tape.
    async fn with_chunk_probes(&self, read: Vec<(JobId, Location)>) -> Vec<AffectedJob> {
        let (mut jobs, mut chunks) = (Vec::<AffectedJob>::new(), BTreeSet::new());
        let deadline = Instant::now() + LOOKUP_TIMEOUT;
        for (id, location) in read {
            let next = self.context.scheduler.read(|scheduler| {
                Some((scheduler.jobs().get(id)?.plan().clone(), scheduler.next_to_read(id)?))
            });
            let Some((plan, index)) = next.flatten() else { continue };
            let probe = if chunks.len() < MAX_PROBED_LOCATIONS {
                let chunk = panics::catch_async(self.first_chunk(plan, index));
                let Ok(Ok(Some(chunk))) = timeout_at(deadline, chunk).await else { continue };
                chunks.insert(chunk.clone());
                Some(StoreAccess::Fetch(chunk))
            } else if jobs.iter().any(|job| job.location == location) {
                None
            } else {
                continue;
            };
            jobs.push(AffectedJob { id, location, probe, bytes_done: self.bytes_done(id) });
        }
        jobs
    }

    /// The object that holds the first input of sub-shuffle `index`.
    async fn first_chunk(&self, plan: Arc<JobPlan>, index: u64) -> Option<Location> {
        let sources = self.sources.clone();
        let open = move || {
            let task = Some(plan.task_at(index)).filter(|task| task.sub_shuffle.inputs() > 0)?;
            let open = |array: &_, absent| sources.source(array, absent, RecentSince::NEVER);
            Some((task.open(open).ok()?, task.sub_shuffle.input(0)))
        };
        let (source, input) = self.context.scope.blocking(|| panics::catch(open)).await.ok()??;
        source.object_of(&input).await
    }

    /// Those `jobs` of one store whose probes get no answer, and that make no progress meanwhile.
    async fn unanswered(&self, jobs: Vec<AffectedJob>) -> Vec<AffectedJob> {
        let mut probes = Vec::new();
        for probe in jobs.iter().filter_map(|job| job.probe.clone()) {
            if !probes.contains(&probe) {
                probes.push(probe);
            }
        }
        let are_gone = probes.iter().map(|probe| is_gone(&self.context, probe, deadline_of(probe)));
        let are_gone = join_all(are_gone).await;
        let is_unanswered = |job: &AffectedJob| {
            let own = probes.iter().position(|probed| Some(probed) == job.probe.as_ref());
            let is_gone = own.map_or_else(|| !are_gone.contains(&false), |own| are_gone[own]);
            is_gone && self.bytes_done(job.id) <= job.bytes_done
        };
        jobs.into_iter().filter(is_unanswered).collect()
    }

    /// Fails `jobs`, each of which is listed for every location of its own that is gone.
    fn fail(&self, jobs: &[AffectedJob]) {
        for AffectedJob { id, location, probe, .. } in jobs {
            let location = probe.as_ref().map_or(location, StoreAccess::location);
            self.context.scheduler.update(|scheduler, _| {
                let job = scheduler.active_job_mut(*id)?;
                let dest = &job.record().submission.dest;
                let role = if location.is_within(dest) { "DEST" } else { "the source" };
                let error = format!(
                    "{role} {location} does not answer any node that was asked\n  \
                     Check that the store can be reached, and run the same command again."
                );
                let failure = Failure::new(FailureKind::StoreFailed, error).about(location);
                if jobs.iter().any(|gone| gone.id == *id && gone.location == *dest) {
                    job.on_dest_gone();
                }
                scheduler.end_job(*id, EndReason::failed(failure));
                Some(())
            });
        }
    }

    fn bytes_done(&self, id: JobId) -> Option<u64> {
        let status = self.context.scheduler.read(|scheduler| scheduler.status(Instant::now(), id));
        Some(status??.bytes_done)
    }
}

/// Returns the error for a submission once `location` is gone. It asks only while the submission
/// `is_waiting` for others, since its planner would otherwise find out.
pub(crate) async fn until_gone(
    context: &CoordinatorContext,
    location: &Location,
    is_waiting: impl Fn() -> bool,
) -> Error {
    let need = StoreAccess::Read(location.clone());
    loop {
        sleep(SUBMISSION_CHECK_INTERVAL).await;
        if is_waiting() && Box::pin(is_gone(context, &need, SUBMISSION_OUTAGE_TIMEOUT)).await {
            let advice = "Check that the store can be reached, and run the same command again.";
            let problem = format!("{location} does not answer\n  {advice}");
            return Error::failed(FailureKind::StoreFailed, problem);
        }
    }
}

/// How long a store has for answering `probe`.
fn deadline_of(probe: &StoreAccess) -> Duration {
    if matches!(probe, StoreAccess::Fetch(_)) { CHUNK_OUTAGE_TIMEOUT } else { OUTAGE_TIMEOUT }
}

/// Whether no node that is asked has an answer to `probe` `within` this time.
async fn is_gone(context: &CoordinatorContext, probe: &StoreAccess, within: Duration) -> bool {
    let others = context.scheduler.read(|scheduler| {
        let others =
            || scheduler.members().peers().filter(|peer| peer.id != context.lease.holder());
        // Those that were taken off a job may be sick themselves.
        let is_avoided = |peer: &&Peer| scheduler.jobs().iter().any(|job| job.avoids(peer.id));
        let others = others().filter(|peer| !is_avoided(peer)).chain(others().filter(is_avoided));
        others.take(MAX_OTHER_NODES).cloned().map(Some).collect::<Vec<_>>()
    });
    let nodes = others.unwrap_or_default().into_iter().chain([None]);
    let delays = [Duration::ZERO, within.saturating_sub(LAST_PROBE_TIME)];
    let askers = nodes.flat_map(|node| delays.map(|delay| (node.clone(), delay)));
    let until_answered = |(node, delay): (Option<Peer>, Duration)| async move {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        while !answers(context, probe, node.as_ref()).await {
            sleep(context.timeouts.rpc()).await;
        }
    };
    let started = Instant::now();
    let any_answer = select_all(askers.map(|asker| until_answered(asker).boxed()));
    // A coordinator that was paused has not been asking.
    timeout(within, any_answer).await.is_err()
        && started.elapsed() < within + context.timeouts.own_pause()
}

/// Whether `probe` gets any answer on another `node`, or without one on this node.
async fn answers(context: &CoordinatorContext, probe: &StoreAccess, node: Option<&Peer>) -> bool {
    let host = context.scope.host();
    if let Some(peer) = node {
        let check = CheckStoreAccess(vec![probe.clone()]);
        return matches!(check.call(host, &peer.address, deadline_of(probe)).await, Ok(true));
    }
    probe.is_answered(host).await
}

/// The sources of `job`, and its DEST if it has one.
fn locations_of(job: &Job) -> impl Iterator<Item = Location> + use<> {
    StoreNeeds::of(&job.record().submission).into_locations()
}
