//! One run from start to verdict, and sweeps over many seeds.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    future::poll_fn,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use gridshift_runtime::Capacity;
use gridshift_storage::Manifest;
use rayon::prelude::*;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    EventPattern, Promise, Scenario, SimEvent, UserScript, Violation,
    checks::false_alarms::check_false_alarms,
    checks::{auditor::Objects, oracle::Reference},
    host::{
        process::{SILENCE, SimCluster, SimProcess},
        source::InputData,
    },
    user::User,
    world::{condition::SIMULATOR, log},
};

/// Faults that have not struck by then never do.
const FAULT_PERIOD: Duration = Duration::from_mins(2);
/// From the last fault's end to the last job's.
const MAX_RECOVERY_TIME: Duration = Duration::from_mins(5);

/// What came of one run.
#[derive(Clone, Debug, PartialEq)]
pub struct RunReport {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// What the engine, the users and the faults said. Each line starts with its time in seconds.
    pub log: String,
    /// Every typed event, with the simulated time at which it happened.
    pub events: Vec<(Duration, SimEvent)>,
    /// A digest of every step of every task, and of every byte on a link.
    pub trace: u64,
    /// Reads of an input chunk.
    pub reads: u64,
    /// On all links.
    pub carried_bytes: u64,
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

    /// Whether any event matches `pattern`.
    pub fn has(&self, pattern: &EventPattern) -> bool {
        self.count(pattern) > 0
    }
}

/// What is left of a world.
struct FinishedRun {
    report: RunReport,
    manifests: Vec<(usize, Manifest)>,
    successes: Vec<(usize, Objects)>,
}

/// Runs `scenario`, and checks every promise.
pub fn run(scenario: &Scenario) -> RunReport {
    run_watching_the_end(scenario, |end| end())
}

/// The same. `watch` must call what it is given, which ends the nodes and frees all that they hold.
pub fn run_watching_the_end(scenario: &Scenario, watch: impl FnOnce(&dyn Fn())) -> RunReport {
    let data: Vec<_> = scenario.workloads.iter().cloned().map(InputData::new).collect();
    let remains = live(scenario, data.clone(), watch);
    let checked = || {
        check_false_alarms(scenario, &remains.report)
            .and_then(|()| compare(scenario, &data, &remains))
    };
    let violation = remains.report.violation.clone().or_else(|| checked().err());
    RunReport { violation, ..remains.report }
}

fn live(
    scenario: &Scenario,
    data: Vec<Arc<InputData>>,
    watch: impl FnOnce(&dyn Fn()),
) -> FinishedRun {
    log::begin();
    let mut clock = tokio::runtime::Builder::new_current_thread();
    let clock = clock.enable_time().start_paused(true).build().expect("a runtime without I/O");
    let _inside = clock.enter();
    let fleet = SimCluster::new(scenario, data);
    let world = &fleet.world;
    world.spawn(SIMULATOR, drive(fleet.clone()));
    let tasks = tokio::task::unconstrained(poll_fn(|cx| world.poll(cx)));
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| clock.block_on(tasks))) {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        world.violate(Promise::NoPanic, text.or(panic.downcast_ref().copied()).unwrap_or_default());
    }

    let log = log::end();
    let processes = std::mem::take(&mut *fleet.processes.lock());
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
        reads: fleet.data.iter().map(|data| data.reads()).sum(),
        carried_bytes: fleet.network.carried_bytes.load(Relaxed),
    };
    let mut auditor = fleet.bucket.auditor.lock();
    let manifests = std::mem::take(&mut auditor.manifests);
    FinishedRun { report, manifests, successes: std::mem::take(&mut auditor.successes) }
}

/// The course of a run: faults and errands side by side, then calm, then a look at what is left.
async fn drive(fleet: Arc<SimCluster>) {
    let (world, scenario) = (&fleet.world, &fleet.world.scenario);
    scenario.sizes().for_each(|size| SimProcess::node(&fleet, size, None));
    fleet.data.iter().for_each(|data| world.spawn(SIMULATOR, data.clone().change()));
    let users: Vec<_> = scenario.users.iter().map(|&script| User::new(&fleet, script)).collect();

    let (done, calm) = (CancellationToken::new(), CancellationToken::new());
    let faults = join_all(scenario.faults.iter().map(|fault| fault.inject(fleet.clone())));
    let series = async {
        for fault in &scenario.series {
            fault.inject(fleet.clone()).await;
        }
    };
    let storm = async {
        let disarm = timeout(FAULT_PERIOD, done.cancelled()).map(|_| world.triggers.disarm());
        futures::join!(faults, series, disarm);
        calm.cancel();
        sleep(MAX_RECOVERY_TIME).await;
    };
    let all_users = async {
        join_all(users.iter().map(User::run)).await;
        done.cancel();
        calm.cancelled().await;
        sleep(3 * SILENCE).await;
        check_cleanup(&fleet, &users).await
    };
    let outcome = tokio::select! {
        biased;
        () = storm => Promise::Liveness.demand(false, || "a job has not ended".into()),
        outcome = all_users => outcome,
    };
    if let Err(Violation { promise, what }) = outcome {
        world.violate(promise, what);
    }
    world.end();
}

async fn check_cleanup(fleet: &SimCluster, users: &[User]) -> Result<(), Violation> {
    let status = loop {
        match users[0].client.status().await {
            Ok(status) if status.jobs.iter().all(|job| job.state.has_ended()) => break status,
            // One that was abandoned, or whose acknowledgement was lost.
            _ => sleep(SILENCE).await,
        }
    };
    let (nodes, heard) = (fleet.nodes(), status.nodes.len());
    Promise::Liveness.demand(nodes.len() == heard, || format!("{heard} nodes are members"))?;
    let mut nodes = status.nodes.iter();
    let holder = nodes.find(|node| node.memory_used_bytes + node.scratch_used_bytes > 0);
    Promise::Cleanup.demand(holder.is_none(), || format!("{holder:?} holds reservations"))?;
    let spill_bytes: u64 = fleet.nodes().iter().map(|node| node.disk.used_bytes()).sum();
    Promise::Cleanup.demand(spill_bytes == 0, || format!("{spill_bytes} bytes are spilled"))?;

    for user in users {
        let staging = || fleet.bucket.auditor.lock().staging(&user.dest);
        if staging().iter().any(|(_, is_late)| *is_late) {
            tracing::info!("a late writer has left staging for the next job to sweep");
            let kept = staging().into_iter().find(|(_, is_late)| !is_late);
            Promise::Cleanup.demand(kept.is_none(), || format!("{kept:?} was not swept"))?;
            user.run_until_committed().await;
        }
        let kept = staging().pop();
        Promise::Cleanup.demand(kept.is_none(), || format!("{kept:?} was not swept"))?;
    }
    Ok(())
}

/// Compares all that was committed or reported with a run on one node, and that with the oracle.
fn compare(
    scenario: &Scenario,
    data: &[Arc<InputData>],
    remains: &FinishedRun,
) -> Result<(), Violation> {
    let (mut references, mut committed) = (BTreeMap::new(), BTreeSet::new());
    for (workload, manifest) in &remains.manifests {
        // It is held to the original data if it has those versions, and else to the rewritten.
        for is_rewritten in [false, true] {
            let reference = match references.entry((*workload, is_rewritten)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(refer(scenario, data, *workload, is_rewritten)?),
            };
            if is_rewritten || reference.has_versions_of(manifest) {
                reference.check_manifest(manifest)?;
                committed.insert((*workload, is_rewritten));
                break;
            }
        }
    }
    for (workload, seen) in &remains.successes {
        let editions = committed.range((*workload, false)..=(*workload, true));
        let checks = editions.map(|edition| references[edition].check_success(seen));
        let unfounded = || Promise::HonestSuccess.demand(false, || "there is no manifest".into());
        checks.reduce(Result::or).unwrap_or_else(unfounded)?;
    }
    Ok(())
}

fn refer(
    scenario: &Scenario,
    data: &[Arc<InputData>],
    workload: usize,
    is_rewritten: bool,
) -> Result<Reference, Violation> {
    let data: Vec<_> = data.iter().map(|data| data.at_rest(is_rewritten)).collect();
    let alone = Scenario {
        nodes: 1,
        capacity: Capacity { memory_bytes: 1 << 30, scratch_bytes: 1 << 30, threads: 1 },
        work_ms: 1,
        users: vec![UserScript { start: Duration::ZERO, workload, interruption: None }],
        faults: Vec::new(),
        series: Vec::new(),
        other_sizes: Vec::new(),
        ..scenario.clone()
    };
    let FinishedRun { report, manifests, mut successes } = live(&alone, data.clone(), |end| end());
    report.violation.map_or(Ok(()), Err)?;
    let (_, objects) = successes.pop().expect("a run ends only once its errands have succeeded");
    let reference = Reference { objects, manifests: manifests.into_iter().map(|m| m.1).collect() };
    reference.check_values(&data[workload])?;
    Ok(reference)
}

/// What came of many runs.
#[derive(Debug, Default)]
pub struct Sweep {
    /// By seed.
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
            // At once, since a long sweep may never be seen through.
            eprintln!("seed {seed}: {}", violation.to_string().replace('\n', " "));
            sweep.violations.insert(seed, violation);
        }
    });
    sweep.into_inner()
}
