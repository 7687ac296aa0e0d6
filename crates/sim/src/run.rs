//! Runs one scenario and checks it, or sweeps over many seeds.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    future::poll_fn,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use gridshift_events::Event;
use gridshift_runtime::Capacity;
use gridshift_storage::Manifest;
use rayon::prelude::*;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    EventPattern, Promise, Scenario, SimEvent, UserScript, Violation,
    checks::{
        auditor::DestObjects, deadline::await_deadline, history::LateWrite, oracle::ReferenceResult,
    },
    checks::{false_alarms::check_false_alarms, lasting::check_lasting_fault},
    host::{
        process::{SILENCE, SimCluster, SimProcess},
        source::InputData,
    },
    operator::{await_fills, declare_sources},
    pattern,
    user::User,
    world::{condition::SIMULATOR, log},
};

/// Faults that have not been triggered by this time, or by the last user's start, are dropped.
const FAULT_PERIOD: Duration = Duration::from_mins(2);

/// The outcome of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct RunReport {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// The log as text, for people. Each line starts with its simulated time in seconds.
    pub log: String,
    /// Every typed event, with the simulated time at which it happened.
    pub events: Vec<(Duration, SimEvent)>,
    /// A digest of every step of every task, and of every byte on a link.
    pub trace: u64,
    /// The number of times that any input chunk was read.
    pub reads: u64,
    /// The bytes that all links carried.
    pub carried_bytes: u64,
    /// For each [`SharedStore`](crate::SharedStore), the times at which its link was busy.
    pub store_busy: BTreeMap<u64, Vec<Range<Duration>>>,
}

impl RunReport {
    /// The times of the events that match `pattern`, in seconds.
    pub fn times_s(&self, pattern: &EventPattern) -> Vec<f64> {
        let matching = self.events.iter().filter(|(_, event)| pattern.matches(event));
        matching.map(|(time, _)| time.as_secs_f64()).collect()
    }

    /// The number of events that match `pattern`.
    pub fn count(&self, pattern: &EventPattern) -> usize {
        self.times_s(pattern).len()
    }

    /// The seconds from the acceptance of each job to its end, in the order of their ends.
    pub fn waits_s(&self) -> Vec<f64> {
        let (mut accepted, mut waits_s) = (BTreeMap::new(), Vec::new());
        for (time, event) in &self.events {
            match event {
                SimEvent::Engine(Event::JobAccepted { job, .. }) => {
                    accepted.insert(job, time);
                }
                SimEvent::Engine(Event::JobEnded { job, .. }) => {
                    waits_s.extend(
                        accepted.get(job).map(|start| time.abs_diff(**start).as_secs_f64()),
                    );
                }
                _ => {}
            }
        }
        waits_s
    }

    /// Whether any event matches `pattern`.
    pub fn has(&self, pattern: &EventPattern) -> bool {
        self.count(pattern) > 0
    }

    /// For each job of `workload` that committed, the time from its submission until its user knew.
    pub fn waits(&self, workload: usize) -> Vec<Range<Duration>> {
        let waits = self.events.iter().filter_map(|(end, event)| match *event {
            SimEvent::UserWaited { workload: own, since } if own == workload => Some(since..*end),
            _ => None,
        });
        waits.collect()
    }

    /// The share of `period` in which the link of the shared store `id` was busy.
    pub fn busy_share(&self, id: u64, period: &Range<Duration>) -> f64 {
        let overlap = |busy: &Range<Duration>| {
            busy.end.min(period.end).saturating_sub(busy.start.max(period.start))
        };
        let busy: Duration = self.store_busy.get(&id).into_iter().flatten().map(overlap).sum();
        busy.div_duration_f64(period.end.saturating_sub(period.start))
    }
}

/// What a finished run leaves for the checks that follow it.
struct FinishedRun {
    report: RunReport,
    manifests: Vec<(usize, Manifest)>,
    successes: Vec<(usize, DestObjects)>,
}

/// Runs `scenario`, and checks every promise.
pub fn run(scenario: &Scenario) -> RunReport {
    run_watching_the_end(scenario, |end| end())
}

/// Like [`run`]. `watch` must call its argument, which ends the nodes and frees their memory, so it
/// can measure what they held.
pub fn run_watching_the_end(scenario: &Scenario, watch: impl FnOnce(&dyn Fn())) -> RunReport {
    let data: Vec<_> = scenario.workloads.iter().cloned().map(InputData::new).collect();
    let finished = simulate(scenario, data.clone(), watch);
    let checked = || {
        check_false_alarms(scenario, &finished.report)
            .and_then(|()| check_lasting_fault(scenario, &finished.report))
            .and_then(|()| compare(scenario, &data, &finished))
    };
    let violation = finished.report.violation.clone().or_else(|| checked().err());
    RunReport { violation, ..finished.report }
}

fn simulate(
    scenario: &Scenario,
    data: Vec<Arc<InputData>>,
    watch: impl FnOnce(&dyn Fn()),
) -> FinishedRun {
    log::begin();
    let mut clock = tokio::runtime::Builder::new_current_thread();
    let clock = clock.enable_time().start_paused(true).build().expect("a runtime without I/O");
    let _inside = clock.enter();
    let sim = SimCluster::new(scenario, data);
    let world = &sim.world;
    world.spawn(SIMULATOR, drive(sim.clone()));
    let tasks = tokio::task::unconstrained(poll_fn(|cx| world.poll(cx)));
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| clock.block_on(tasks))) {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        world.violate(Promise::NoPanic, text.or(panic.downcast_ref().copied()).unwrap_or_default());
    }

    let log = log::end();
    let processes = std::mem::take(&mut *sim.processes.lock());
    processes.iter().filter(|process| !process.is_node()).for_each(|client| client.kill());
    watch(&|| {
        processes.iter().filter(|process| process.is_node()).for_each(|node| node.kill());
        world.executor.clear();
    });
    let report = RunReport {
        violation: world.end(),
        trace: log.digest.digest(),
        log: log.text,
        events: log.events,
        reads: sim.data.iter().map(|data| data.reads()).sum(),
        store_busy: world.stores.busy_times(),
        carried_bytes: sim.network.carried_bytes.load(Relaxed),
    };
    let mut auditor = sim.bucket.auditor.lock();
    let manifests = std::mem::take(&mut auditor.manifests);
    FinishedRun { report, manifests, successes: std::mem::take(&mut auditor.successes) }
}

/// Drives a run: injects the faults while the users run their jobs, and then checks the cleanup.
async fn drive(sim: Arc<SimCluster>) {
    let (world, scenario) = (&sim.world, &sim.world.scenario);
    scenario.sizes().for_each(|size| SimProcess::node(&sim, size, None));
    sim.data.iter().for_each(|data| world.spawn(SIMULATOR, data.clone().change(world.clone())));
    let users: Vec<_> = scenario.users.iter().map(|&script| User::new(&sim, script)).collect();

    let (done, faults_over) = (CancellationToken::new(), CancellationToken::new());
    let faults = join_all(scenario.faults.iter().map(|fault| fault.inject(sim.clone())));
    let sequential_faults = async {
        for fault in &scenario.sequential_faults {
            fault.inject(sim.clone()).await;
        }
    };
    let inject_all = async {
        let period = scenario.users.iter().map(|user| user.start).fold(FAULT_PERIOD, Duration::max);
        let disarm = timeout(period, done.cancelled()).map(|_| world.triggers.disarm());
        futures::join!(faults, sequential_faults, disarm);
        faults_over.cancel();
        let last_start = scenario.users.iter().map(|script| script.start).max();
        sleep(last_start.unwrap_or_default().saturating_sub(world.now())).await;
        let is_computing = || sim.nodes().iter().any(|node| node.is_computing());
        await_deadline(&sim.world.scenario, &sim.world.progress, is_computing).await;
    };
    let all_users = async {
        declare_sources(&sim).await;
        join_all(users.iter().map(User::run)).await;
        await_fills(&sim, &users[0].client).await;
        done.cancel();
        faults_over.cancelled().await;
        sleep(3 * SILENCE).await;
        check_cleanup(&sim, &users).await
    };
    let outcome = tokio::select! {
        biased;
        () = inject_all => Promise::Liveness.check(false, || "a job has not ended".into()),
        outcome = all_users => outcome,
    };
    if let Err(Violation { promise, detail }) = outcome {
        world.violate(promise, detail);
    }
    world.end();
}

async fn check_cleanup(sim: &SimCluster, users: &[User]) -> Result<(), Violation> {
    let began = sim.world.now();
    let status = loop {
        if let Ok(status) = users[0].client.status().await {
            // A job may still be open: one that was abandoned, or whose acknowledgement was lost.
            // Reservations are as of each node's last heartbeat, so that must follow the job's end.
            let is_open = status.jobs.iter().any(|job| !job.state.has_ended());
            let last_end = log::last_time(&pattern!(SimEvent::Engine(Event::JobEnded { .. })));
            // A node may take longer to leave than its fault lasts.
            let is_leaving = sim.nodes().iter().any(|node| node.leave.is_cancelled());
            let may_leave = sim.world.now() < began + gridshift_cluster::Node::HAND_OVER_TIMEOUT;
            if !(is_open || is_leaving && may_leave)
                && last_end.is_none_or(|end| sim.world.now() >= end + SILENCE)
            {
                break status;
            }
        }
        sleep(SILENCE).await;
    };
    let (nodes, members) = (sim.nodes(), status.nodes.len());
    Promise::Liveness.check(nodes.len() == members, || format!("{members} nodes are members"))?;
    let mut nodes = status.nodes.iter();
    let holder = nodes.find(|node| node.memory_used_bytes + node.scratch_used_bytes > 0);
    Promise::Cleanup.check(holder.is_none(), || format!("{holder:?} holds reservations"))?;
    let spill_bytes: u64 = sim.nodes().iter().map(|node| node.disk.used_bytes()).sum();
    Promise::Cleanup.check(spill_bytes == 0, || format!("{spill_bytes} bytes are spilled"))?;

    for user in users {
        let staging = || sim.bucket.auditor.lock().staging(&user.dest);
        if !staging().is_empty() {
            let is_excused = |late: LateWrite| sim.world.history.lock().may_not_sweep(late);
            let kept = staging().into_iter().find(|(_, late)| !late.is_some_and(is_excused));
            Promise::Cleanup.check(kept.is_none(), || format!("{kept:?} was not swept"))?;
            tracing::info!("a late writer has left staging for the next job to sweep");
            user.run_until_committed().await;
        }
        let intermediate = sim.bucket.auditor.lock().intermediate(&user.dest);
        let kept = staging().pop().map(|(key, _)| key).or(intermediate);
        Promise::Cleanup.check(kept.is_none(), || format!("{kept:?} was not swept"))?;
    }
    Ok(())
}

/// Compares every commit and success with a run on one node, and that run with the oracle.
fn compare(
    scenario: &Scenario,
    data: &[Arc<InputData>],
    finished: &FinishedRun,
) -> Result<(), Violation> {
    let (mut references, mut committed) = (BTreeMap::new(), BTreeSet::new());
    for (workload, manifest) in &finished.manifests {
        // Use the original input if the manifest has its versions, and otherwise the rewritten one.
        for is_rewritten in [false, true] {
            let reference = match references.entry((*workload, is_rewritten)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(reference_run(scenario, data, *workload, is_rewritten)?)
                }
            };
            if is_rewritten || reference.has_versions_of(manifest) {
                reference.check_manifest(manifest)?;
                committed.insert((*workload, is_rewritten));
                break;
            }
        }
    }
    for (workload, seen) in &finished.successes {
        let versions = committed.range((*workload, false)..=(*workload, true));
        let checks = versions.map(|version| references[version].check_success(seen));
        let no_manifest = || Promise::HonestSuccess.check(false, || "there is no manifest".into());
        checks.reduce(Result::or).unwrap_or_else(no_manifest)?;
    }
    Ok(())
}

fn reference_run(
    scenario: &Scenario,
    data: &[Arc<InputData>],
    workload: usize,
    is_rewritten: bool,
) -> Result<ReferenceResult, Violation> {
    let workloads = scenario.workloads.iter().enumerate();
    let data = workloads.map(|(at, workload)| {
        // A very slow store would keep this run from ending in time.
        let mut workload = workload.clone();
        if let Some(store) = &mut workload.store {
            store.chunk_time = store.chunk_time.min(crate::SharedStore::ARCHIVE.chunk_time);
        }
        data[workload.input_of.unwrap_or(at)].frozen(&workload, is_rewritten)
    });
    let data: Vec<_> = data.collect();
    let one_node = Scenario {
        nodes: 1,
        capacity: Capacity { memory_bytes: 1 << 30, scratch_bytes: 1 << 30, threads: 1 },
        work_ms: 1,
        users: vec![UserScript { start: Duration::ZERO, workload, interruption: None }],
        faults: Vec::new(),
        sequential_faults: Vec::new(),
        other_sizes: Vec::new(),
        local_cache: None,
        precomputing: None,
        ..scenario.clone()
    };
    let FinishedRun { report, manifests, mut successes } =
        simulate(&one_node, data.clone(), |end| end());
    report.violation.map_or(Ok(()), Err)?;
    let (_, objects) =
        successes.pop().expect("a run ends only once its users' jobs have succeeded");
    let reference =
        ReferenceResult { objects, manifests: manifests.into_iter().map(|m| m.1).collect() };
    reference.check_values(&data[workload])?;
    Ok(reference)
}

/// The outcome of many runs.
#[derive(Debug, Default)]
pub struct Sweep {
    /// The first broken promise of each seed that broke one.
    pub violations: BTreeMap<u64, Violation>,
    /// For each pattern that was looked for, the number of runs in which it occurred.
    pub coverage: BTreeMap<String, u64>,
}

/// Runs the `scenario` of each of `seeds` on all cores, and looks for `patterns` in their events.
/// Prints each seed that breaks a promise.
pub fn sweep(
    seeds: Range<u64>,
    scenario: impl Fn(u64) -> Scenario + Sync,
    patterns: &[EventPattern],
) -> Sweep {
    let sweep = parking_lot::Mutex::new(Sweep::default());
    seeds.into_par_iter().for_each(|seed| {
        let (report, mut sweep) = (run(&scenario(seed)), sweep.lock());
        for pattern in patterns {
            *sweep.coverage.entry(pattern.to_string()).or_default() +=
                u64::from(report.has(pattern));
        }
        if let Some(violation) = report.violation {
            // Print it now, because a long sweep may be interrupted.
            eprintln!("seed {seed}: {}", violation.to_string().replace('\n', " "));
            sweep.violations.insert(seed, violation);
        }
    });
    sweep.into_inner()
}
