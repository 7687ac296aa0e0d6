//! One run: a user's commands in one DEST, each in a process of its own, with the checks that follow each.

use std::{sync::Arc, time::Duration};

use gridshift_formats::metadata_format;
use gridshift_storage::{BOOKKEEPING, Location};
use object_store::ObjectStoreExt;
use tokio::time::{sleep, timeout};

use super::{
    BucketKind, Fault, Layout, Operation, Subject,
    commands::{Caller, Command, Outcome},
    dataset::Archive,
    judge::Judge,
    process::{BUCKET, Process},
    reader::keys_in,
    wire::{Access, LateWrite, Request, RequestName, Traffic, Wire},
};
use crate::{
    Promise,
    dest_reuse::{store::LateStore, updates::QUIET_TIME},
    host::bucket::resolve_now,
};

/// Every command must have ended by then.
const MAX_COMMAND_TIME: Duration = Duration::from_mins(20);

/// Runs `work` on a simulated clock.
pub(super) fn simulate<T>(work: impl Future<Output = T>) -> T {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("a runtime");
    runtime.block_on(tokio::task::unconstrained(work))
}

/// The bucket as the operation of `subject` finds it.
pub(super) async fn initial_bucket(subject: Subject) -> LateStore {
    let empty = || LateStore::immediate(subject.bucket.into());
    if subject.operation == Operation::FirstRun {
        return empty();
    }
    let first_run = Subject { operation: Operation::FirstRun, ..subject };
    let mut session = Session::new(first_run, empty(), false);
    // No later process may draw the ids of this one.
    session.processes = u64::from(u16::MAX);
    let (outcome, _) = session.attempt(Command::Run(Archive::Old), None).await;
    outcome.expect("a job without faults succeeds");
    if !subject.operation.is_on_foreign_store() {
        return session.bucket;
    }
    let copy = empty();
    for key in keys_in(&session.bucket, "").into_iter().filter(|key| !key.contains(BOOKKEEPING)) {
        let (bytes, _) = session.bucket.shared().read(&key.as_str().into()).expect("it is listed");
        resolve_now(copy.put(&key.into(), bytes.into())).expect("memory has room");
    }
    copy
}

pub(super) struct Session {
    subject: Subject,
    bucket: LateStore,
    pub judge: Arc<Judge>,
    processes: u64,
    late_writes: Vec<LateWrite>,
    /// Whether a write has arrived after the end of its command.
    has_had_late_write: bool,
    /// Whether an overwrite has been left unfinished. Its hidden folder stays, so that it can be resumed.
    has_left_overwrite: bool,
    /// The last command, unless it has succeeded.
    unfinished: Option<Command>,
    /// Whether the user has needed `delete --force`.
    pub has_forced: bool,
}

impl Session {
    pub fn new(subject: Subject, bucket: LateStore, logs: bool) -> Self {
        let dataset = (subject.operation != Operation::FirstRun).then(|| Archive::Old.result());
        let judge = Arc::new(Judge::new(bucket.clone(), subject.layout, dataset, logs));
        Self {
            subject,
            bucket,
            judge,
            processes: 0,
            late_writes: Vec::new(),
            has_had_late_write: false,
            has_left_overwrite: false,
            unfinished: None,
            has_forced: false,
        }
    }

    fn in_dest(&self, key: &str) -> String {
        format!("{}/{key}", self.subject.layout.dest_name())
    }

    /// Another program keeps a file beside DEST, and some in any result.
    pub fn add_foreign_files(&self) {
        self.judge.remove_foreign("");
        self.judge.add_foreign(format!("{}.notes", self.subject.layout.dest_name()));
        if self.judge.is_whole() {
            self.judge.add_foreign(self.in_dest("notes.txt"));
            self.judge.add_foreign(self.in_dest("x/notes.txt"));
        }
    }

    /// Runs `work` in a new process. Returns what its user is told, and what it has sent.
    async fn in_process(
        &mut self,
        archive: Archive,
        fault: Option<(Fault, RequestName)>,
        work: impl AsyncFnOnce(&Caller) -> Outcome,
    ) -> (Outcome, Traffic) {
        self.processes += 1;
        let wire = Wire::new(self.bucket.clone(), self.judge.clone(), fault);
        let process = Process::new(self.processes, wire.clone(), archive.store());
        let caller = Caller { process, bucket: self.bucket.clone(), layout: self.subject.layout };
        let life = wire.ended.run_until_cancelled(Box::pin(work(&caller)));
        let ending = timeout(MAX_COMMAND_TIME, life).await;
        wire.ended.cancel();
        self.judge.check(Promise::Liveness, ending.is_ok(), || "a command does not end".into());
        let outcome = ending.ok().flatten().unwrap_or_else(|| Err("killed".into()));
        self.judge.note(format_args!("--> {:?}", outcome.as_ref().map_err(ToString::to_string)));
        (outcome, std::mem::take(&mut wire.traffic.lock()))
    }

    /// Gives `command` once, and checks what it leaves, whether or not it succeeds.
    pub async fn attempt(
        &mut self,
        command: Command,
        fault: Option<(Fault, RequestName)>,
    ) -> (Outcome, Traffic) {
        // Only an empty DEST takes a first result, and only a pure one is overwritten.
        if matches!(command, Command::Run(_) | Command::Overwrite(_)) {
            self.judge.remove_foreign(&self.in_dest(""));
        }
        self.judge.begin(command);
        let execute = async |caller: &Caller| caller.execute(command).await;
        let (outcome, mut traffic) = self.in_process(command.archive(), fault, execute).await;
        self.late_writes.extend(traffic.late.take());
        self.unfinished = outcome.is_err().then_some(command);
        if outcome.is_ok() {
            self.judge.confirm();
        }
        if let Command::Overwrite(_) = command {
            self.has_left_overwrite = outcome.is_err();
        }
        (outcome, traffic)
    }

    /// Checks that `verify` passes only a result that is whole, and that it does if `must_pass`.
    pub async fn verify(&mut self, must_pass: bool) {
        self.judge.note(format_args!("=== Verify"));
        let (outcome, _) = self.in_process(Archive::Old, None, Caller::verify).await;
        let is_true = if outcome.is_ok() { self.judge.is_whole() } else { !must_pass };
        self.judge.check(Promise::HonestSuccess, is_true, || format!("verify says {outcome:?}"));
    }

    /// Gives `command`, which must succeed, if need be after the one step that its refusal asks for.
    /// Returns the requests of the first try.
    pub async fn complete(&mut self, command: Command) -> Vec<Request> {
        let was_deleting = self.unfinished == Some(Command::Delete);
        let (mut outcome, traffic) = self.attempt(command, None).await;
        if outcome.is_err() && was_deleting && command != Command::Delete {
            self.attempt(Command::Delete, None).await.0.ok();
            outcome = self.attempt(command, None).await.0;
        }
        if outcome.is_err() && self.may_close() {
            self.reopen().await;
            outcome = self.attempt(command, None).await.0;
        }
        self.judge
            .check(Promise::Liveness, outcome.is_ok(), || format!("{command:?}: {outcome:?}"));
        traffic.requests
    }

    /// After `command` has succeeded: lets the late writes arrive among another program's files, and verifies.
    pub async fn disturb(&mut self, command: Command) {
        if command == Command::Delete {
            self.deliver_late_writes();
            let key =
                self.in_dest(if self.subject.layout == Layout::Zarr2 { "x/1" } else { "x/c/1" });
            // A delete by name spares no file, so no other program may use a result's keys in such a store.
            if !self.may_close() && self.bucket.shared().read(&key.as_str().into()).is_err() {
                self.judge.add_foreign(key);
            }
        } else {
            self.add_foreign_files();
        }
        self.deliver_late_writes();
        if command != Command::Delete && !self.subject.operation.is_on_foreign_store() {
            self.verify(true).await;
        }
    }

    /// Whether the store cannot revoke a late delete, so that a deletion may leave DEST closed.
    fn may_close(&self) -> bool {
        self.subject.bucket == BucketKind::S3ByName
    }

    /// Does what the refusal of a closed DEST advises: waits until all requests have arrived, and forces a deletion.
    async fn reopen(&mut self) {
        self.deliver_late_writes();
        self.late_writes.clear();
        sleep(QUIET_TIME).await;
        for place in self.places() {
            let check =
                async |caller: &Caller| Ok(caller.open(&place).check_is_not_closed().await?);
            if self.in_process(Archive::Old, None, check).await.0.is_err() {
                self.delete(&place, true).await;
            }
        }
    }

    /// Deletes whatever is left at `place`.
    async fn delete(&mut self, place: &Location, is_forced: bool) {
        self.has_forced |= is_forced;
        let delete = async |caller: &Caller| {
            if !is_forced {
                return caller.delete(place).await;
            }
            Ok(Box::pin(caller.open(place).delete_by_force(metadata_format())).await.map(drop)?)
        };
        self.in_process(Archive::Old, None, delete).await.0.ok();
    }

    /// DEST, and the hidden folder of its overwrites.
    fn places(&self) -> [Location; 2] {
        let hidden = format!("{BUCKET}/{}", self.subject.layout.hidden_name());
        [self.subject.layout.dest(), hidden.parse().expect("a URL")]
    }

    pub fn has_late_writes(&self) -> bool {
        !self.late_writes.is_empty()
    }

    fn deliver_late_writes(&mut self) {
        for write in &self.late_writes {
            self.judge.note(format_args!("=== {} arrives late", write.name.text));
            (write.arrive)();
            self.has_had_late_write = true;
        }
        self.late_writes.retain(|write| write.access != Access::UnrepeatableWrite);
    }

    /// Checks that the last command, a deletion, has left nothing, and that late writes then bring no result back.
    pub async fn check_deletion(&mut self) {
        let [dest, hidden] = self.places();
        if self.has_had_late_write || self.has_left_overwrite {
            self.delete(&hidden, false).await;
        }
        // On S3 nobody can tell whether a write without an answer has stalled in the server. So a file that no reader
        // can decode keeps its key occupied, until a deletion is forced.
        let left = self.leftovers();
        let is_guarded = self.subject.bucket == BucketKind::S3
            && self.subject.layout != Layout::Icechunk
            && left.iter().any(|key| !key.contains(BOOKKEEPING));
        if is_guarded || self.may_close() && !left.is_empty() {
            self.judge.remove_foreign(&self.in_dest(""));
            self.reopen().await;
            self.delete(&dest, true).await;
            self.delete(&hidden, true).await;
        }
        self.check_is_clean(|_| true);
        if self.has_late_writes() {
            self.disturb(Command::Delete).await;
            self.judge.remove_foreign("");
            self.delete(&dest, self.may_close()).await;
            self.delete(&hidden, self.may_close()).await;
            // Without its repository, nothing shows that a late chunk or snapshot is the engine's.
            let is_plain = self.subject.layout != Layout::Icechunk;
            self.check_is_clean(|key| is_plain || key.contains(BOOKKEEPING));
        }
    }

    /// Checks that the edits of another program's store have left no record there. A repository keeps its
    /// records. Nothing removes what a late write has brought, nor on S3 the note that a rewrite may have stalled.
    pub fn check_foreign_store(&self) {
        let Subject { operation, layout, bucket } = self.subject;
        let may_have_stalled = operation == Operation::ForeignRegionWrite
            && matches!(bucket, BucketKind::S3 | BucketKind::S3ByName);
        if layout != Layout::Icechunk && !self.has_had_late_write && !may_have_stalled {
            self.check_is_clean(|key| key.contains(BOOKKEEPING));
        }
    }

    fn leftovers(&self) -> Vec<String> {
        let mut keys = keys_in(&self.bucket, "");
        keys.retain(|key| !self.judge.is_foreign(key));
        keys
    }

    fn check_is_clean(&self, counts: impl Fn(&str) -> bool) {
        let left: Vec<_> = self.leftovers().into_iter().filter(|key| counts(key)).collect();
        self.judge.check(Promise::Cleanup, left.is_empty(), || format!("{left:?} is left"));
    }
}
