//! The sweep: every operation that changes DEST meets every fault at every one of its requests (journal 3980).
//!
//! ```text
//!   a result ─► the operation ─► the same, another, ─► an update ─► an edit ─► delete
//!                    ▲           or delete and run
//!          request n is lost,           └──────────────────┴───────────┴─────────┴─ request n arrives
//!          or its sender killed                                                     late, or again
//! ```
//!
//! Jobs are the production client and node. The steps of the command line and of Python are modelled thinly, in
//! `commands.rs` and `edits.rs`. The checks are those that a user could make, and name no record of the protocol:
//!
//! - After every write a Zarr reader gets only old values, only new ones, or an error. A first result may have gaps.
//! - A success is reported only for a whole result, which stays until the next command.
//! - `verify` passes only a whole result, and passes after every success.
//! - Every command that meets no fault succeeds, in a new process and whatever came before.
//! - Another program's files stay, and a deletion leaves nothing else.
//!
//! Folders are not covered, because the engine reaches them through system calls and not through a store.

mod case;
mod commands;
mod dataset;
mod edits;
mod judge;
mod process;
mod reader;
mod session;
mod wire;

use std::{collections::BTreeSet, fmt, iter::Sum, time::Duration};

use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

pub use self::case::{BucketKind, Case, Layout, Operation, Subject};
use self::{
    case::{Fault, Sequel, Strike},
    session::{Session, initial_bucket, simulate},
    wire::{Access, Request, RequestName},
};
use super::store::LateStore;
use crate::{Promise, Violation};

/// The time between the first result and the operation.
const RESULT_AGE: Duration = Duration::from_hours(1);

/// The cases for each write. A late write that changes nothing leaves what a kill before it does, so `Delay`
/// also stands for that kill with the other sequels.
const WRITE_FAULTS: [(Fault, Sequel); 8] = [
    (Fault::KillBefore, Sequel::Again),
    (Fault::KillAfter, Sequel::Again),
    (Fault::Delay, Sequel::Again),
    (Fault::Delay, Sequel::Other),
    (Fault::Delay, Sequel::Anew),
    (Fault::Repeat, Sequel::Again),
    (Fault::Repeat, Sequel::Other),
    (Fault::Repeat, Sequel::Anew),
];
/// The cases for each read. It changes nothing, so it does not matter whether or when it arrives.
const READ_FAULTS: [(Fault, Sequel); 2] =
    [(Fault::KillBefore, Sequel::Again), (Fault::Repeat, Sequel::Again)];

/// What an operation costs without a fault. Only requests to the bucket of DEST count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The number of requests.
    pub requests: usize,
    /// How many of them can change the bucket.
    pub writes: usize,
    /// The longest chain of requests each of which is sent after the answer to the one before.
    pub round_trips: usize,
}

/// What a sweep has found.
#[derive(Debug, Default)]
pub struct DestSweep {
    /// The number of cases that were run.
    pub cases: usize,
    /// How many of them needed `delete --force` in the end.
    pub forced: usize,
    /// How many of them met a [known bug](Case::is_known_to_break).
    pub known: usize,
    /// The other cases that broke a promise.
    pub failures: Vec<Failure>,
}

impl Sum for DestSweep {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut sum, part| {
            sum.cases += part.cases;
            sum.known += part.known;
            sum.forced += part.forced;
            sum.failures.extend(part.failures);
            sum
        })
    }
}

/// A case that has broken a promise. Its text has the command that replays it.
#[derive(Debug)]
pub struct Failure {
    /// The case.
    pub case: Case,
    /// The first promise that it broke.
    pub violation: Violation,
}

impl Case {
    /// Whether `violation` is one of the open bugs that the sweep has found (journal 3981).
    pub fn is_known_to_break(&self, violation: &Violation) -> bool {
        let Subject { operation, layout, bucket } = self.subject;
        let says =
            |promise, words| violation.promise == promise && violation.detail.contains(words);
        // The chunk of a coordinate has never arrived, and the source has grown since.
        let is_update_refused = (operation, self.sequel) == (Operation::FirstRun, Sequel::Other)
            && says(Promise::Liveness, "may hold other labels, since a chunk of");
        // The write by which the killed command takes DEST has arrived after the deletion.
        let is_run_refused = matches!(operation, Operation::FirstRun | Operation::Overwrite)
            && self.sequel == Sequel::Anew
            && says(Promise::Liveness, "holds the result of another request");
        // The engine's own copy of a coordinate has got earlier bytes back, and with them the version that a late
        // write replaces. The snapshot is sound.
        let is_false_alarm = layout == Layout::Icechunk
            && matches!(bucket, BucketKind::S3 | BucketKind::S3ByName)
            && says(Promise::HonestSuccess, "damaged: __gridshift/outline/");
        is_update_refused || is_run_refused || is_false_alarm
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let violation = self.violation.to_string().replace('\n', " ");
        write!(f, "make simulate SEEDS='dest --replay {}': {violation}", self.case)
    }
}

/// Which of a subject's cases a sweep runs.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// One case in this many is run. With 1 the sweep is exhaustive.
    pub one_in: u64,
    /// Whether each case is also run with each fault in the command that follows. Those pairs are what
    /// `one_in` then thins out.
    pub has_pairs: bool,
    /// Whether every write is delayed and its command given again, whatever `one_in` says.
    pub delays_every_write: bool,
}

impl Extent {
    fn includes(self, case: &Case) -> bool {
        let is_delay = case.sequel == Sequel::Again && case.strikes[0].fault == Fault::Delay;
        self.delays_every_write && is_delay
            || xxh3_64(case.to_string().as_bytes()).is_multiple_of(self.one_in)
    }
}

/// What one case has shown.
struct Run {
    violation: Option<Violation>,
    has_forced: bool,
    /// The requests of the first command that has met no fault, in a fixed order.
    next_requests: Vec<Request>,
    log: String,
}

/// How much of a case is run.
#[derive(Clone, Copy)]
enum Mode<'a> {
    /// All of it, with a log.
    Replay,
    /// Only as far as it takes to know [`Run::next_requests`].
    Survey,
    /// All of it, unless its faults leave the writes and the sequel of a case that is in this set.
    Check(&'a Mutex<BTreeSet<(Sequel, Vec<RequestName>)>>),
}

/// Runs the cases of one subject.
struct Sweeper {
    subject: Subject,
    initial: LateStore,
}

impl Sweeper {
    fn new(subject: Subject) -> Self {
        Self { subject, initial: simulate(initial_bucket(subject)) }
    }

    /// Runs the operation and the `sequel`. The first commands meet the `faults`, one each.
    fn run(&self, sequel: Sequel, faults: &[(Fault, RequestName)], mode: Mode<'_>) -> Run {
        simulate(async {
            let logs = matches!(mode, Mode::Replay);
            let mut session = Session::new(self.subject, self.initial.fork(), logs);
            sleep(RESULT_AGE).await;
            session.add_foreign_files();
            let next_requests = self.play(&mut session, sequel, faults, mode).await;
            let (violation, log) = (session.judge.violation(), session.judge.take_log());
            Run { violation, has_forced: session.has_forced, next_requests, log }
        })
    }

    async fn play(
        &self,
        session: &mut Session,
        sequel: Sequel,
        faults: &[(Fault, RequestName)],
        mode: Mode<'_>,
    ) -> Vec<Request> {
        let mut commands = self.subject.commands_after(sequel);
        let (own, mut writes) = (self.subject.operation.command(), None);
        for (command, (fault, target)) in [own, commands[0]].into_iter().zip(faults) {
            let (_, traffic) = session.attempt(command, Some((*fault, target.clone()))).await;
            let unsent = || format!("{target:?} was not sent, so the run is not deterministic");
            session.judge.check(Promise::Liveness, traffic.is_struck, unsent);
            writes = Some(traffic.writes);
        }
        if faults.is_empty() {
            commands.insert(0, own);
        }
        if let (Mode::Check(seen), Some(mut writes)) = (mode, writes) {
            writes.sort();
            if !session.has_late_writes() && !seen.lock().insert((sequel, writes)) {
                return Vec::new();
            }
        }
        session.verify(false).await;
        let mut next_requests = session.complete(commands[0]).await;
        next_requests.sort();
        if matches!(mode, Mode::Survey) {
            return next_requests;
        }
        for (&done, &next) in commands.iter().zip(&commands[1..]) {
            session.disturb(done).await;
            if session.judge.violation().is_some() {
                return next_requests;
            }
            session.complete(next).await;
        }
        if self.subject.operation.is_on_foreign_store() {
            session.disturb(own).await;
            session.check_foreign_store();
        } else {
            session.check_deletion().await;
        }
        next_requests
    }

    /// Runs each case that adds one strike to `earlier`, whose requests are named in `faults`.
    fn sweep(&self, earlier: &Case, faults: &[(Fault, RequestName)], extent: Extent) -> DestSweep {
        let requests = self.run(earlier.sequel, faults, Mode::Survey).next_requests;
        let mut cases = Vec::new();
        for (request, Request { name, access, .. }) in (1..).zip(requests) {
            let kinds: &[_] = if access == Access::Read { &READ_FAULTS } else { &WRITE_FAULTS };
            for &(fault, sequel) in kinds {
                if faults.is_empty() || sequel == earlier.sequel {
                    let strikes = [&earlier.strikes[..], &[Strike { fault, request }]].concat();
                    let faults = [faults, &[(fault, name.clone())]].concat();
                    cases.push((Case { subject: self.subject, sequel, strikes }, faults));
                }
            }
        }
        let seen = Mutex::default();
        let run = |(case, faults): (Case, Vec<_>)| {
            if extent.has_pairs {
                return self.sweep(&case, &faults, Extent { has_pairs: false, ..extent });
            }
            if !extent.includes(&case) {
                return DestSweep::default();
            }
            let Run { violation, has_forced, .. } =
                self.run(case.sequel, &faults, Mode::Check(&seen));
            let is_known = violation.as_ref().is_some_and(|own| case.is_known_to_break(own));
            let violation = violation.filter(|_| !is_known);
            let failure = violation.map(|violation| Failure { case, violation });
            // Print it now, because a long sweep may be interrupted.
            if let Some(failure) = &failure {
                eprintln!("{failure}");
            }
            DestSweep {
                cases: 1,
                known: is_known.into(),
                forced: has_forced.into(),
                failures: Vec::from_iter(failure),
            }
        };
        cases.into_par_iter().map(run).sum()
    }
}

impl Subject {
    /// What the operation costs without a fault.
    pub fn cost(self) -> Cost {
        let requests = Sweeper::new(self).run(Sequel::Again, &[], Mode::Survey).next_requests;
        Cost {
            requests: requests.len(),
            writes: requests.iter().filter(|request| request.access != Access::Read).count(),
            round_trips: requests.last().map_or(0, |request| request.depth),
        }
    }

    /// Lets each request of the operation meet each fault, on all cores. Prints each case that breaks a promise.
    pub fn sweep(self, extent: Extent) -> DestSweep {
        let no_fault = Case { subject: self, sequel: Sequel::Again, strikes: Vec::new() };
        Sweeper::new(self).sweep(&no_fault, &[], extent)
    }
}

impl Case {
    /// Runs this case. Returns every command and request as text, and the first promise that was broken.
    /// Panics if a command sends fewer requests than a strike's number.
    pub fn replay(&self) -> (String, Option<Violation>) {
        let (sweeper, mut faults) = (Sweeper::new(self.subject), Vec::new());
        for strike in &self.strikes {
            let requests = sweeper.run(self.sequel, &faults, Mode::Survey).next_requests;
            faults.push((strike.fault, requests[strike.request - 1].name.clone()));
        }
        let Run { log, violation, .. } = sweeper.run(self.sequel, &faults, Mode::Replay);
        (log, violation)
    }
}
