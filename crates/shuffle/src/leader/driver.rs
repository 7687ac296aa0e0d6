//! The I/O of one leader: open the slot, run the shuffle, seal, commit and publish.

use std::sync::{Arc, OnceLock};

use futures::{
    TryFutureExt,
    future::{join, try_join},
};
use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_runtime::{LongPolls, NodeId, Peer, Priority, Scope};
use gridshift_storage::{Claim, Committed, Destination, Manifest, Slot, Version, VersionDigest};
use gridshift_timing::Activity;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use super::{
    LeaderStatus, Outcome, Progress,
    inputs::Inputs,
    partly_filled::{hashes_of, without},
    state::{Leader, LeaderAction, ShardSize},
};
use crate::{
    Assignment, Attempt, Compaction, CopyContext, RestoreRequest, Reuse, Sizing, Wait,
    checkpoint::Catalog,
    config::Batches,
    context::WorkerContext,
    health::Suspects,
    owner::StagingWrites,
    receipts::{Receipt, Unsealed, seal},
    wire::{NewestCheckpoints, Report, ReportResponse},
};

/// One node's term as the leader of an attempt. It feeds reports and ticks to the [`Leader`] state
/// machine, and carries out its actions.
pub(crate) struct LeaderDriver {
    worker: Arc<WorkerContext>,
    scope: Scope,
    attempt: Arc<Attempt>,
    /// How many leaders the attempt had before this one.
    epoch: u32,
    /// [`Assignment::crashes`], when this leader started.
    crashes: u32,
    /// The priority with which a copy from the cache waits for memory.
    priority: Priority,
    gang: watch::Sender<Vec<Peer>>,
    /// The state machine. It is set once DEST is known to have no manifest for the sub-shuffle, and
    /// until then reports wait.
    leader: watch::Sender<Option<Arc<Mutex<Leader>>>>,
    /// Carries the state machine's actions to [`Self::run`].
    actions: mpsc::UnboundedSender<LeaderAction>,
    long_polls: LongPolls,
    /// The inputs' versions once they are listed, for the members that have hits in a local cache.
    listed: watch::Sender<Option<Vec<Version>>>,
    checkpoints: Catalog,
    /// Set when the term has ended.
    outcome: Mutex<Option<Outcome>>,
}

impl LeaderDriver {
    pub fn start(
        worker: Arc<WorkerContext>,
        scope: Scope,
        attempt: Arc<Attempt>,
        assignment: &Assignment,
    ) -> Arc<Self> {
        // The channel stays short: it gets `ReadsEnded` at most once for each inventory, and one
        // last action.
        let (sender, actions) = mpsc::unbounded_channel();
        let driver = Arc::new(Self {
            epoch: assignment.epoch,
            crashes: assignment.crashes,
            priority: Priority::new(attempt.job, assignment.priority),
            gang: watch::Sender::new(assignment.gang.clone()),
            leader: watch::Sender::default(),
            long_polls: LongPolls::default(),
            listed: watch::Sender::default(),
            checkpoints: Catalog::new(
                scope.clone(),
                attempt.clone(),
                worker.timeouts,
                assignment.epoch,
            ),
            outcome: Mutex::default(),
            actions: sender,
            worker,
            scope,
            attempt,
        });
        let running = driver.clone();
        driver.scope.spawn(async move {
            let began = Instant::now();
            let outcome = running.run(actions).await.unwrap_or_else(|outcome| outcome);
            outcome.back_off(began).await;
            *running.outcome.lock() = Some(outcome);
            running.worker.status_changed.notify_one();
        });
        driver
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    fn gang(&self) -> Vec<Peer> {
        self.gang.borrow().clone()
    }

    /// Applies a change of priority or of the gang's members.
    pub fn reassign(&self, Assignment { gang, priority, .. }: &Assignment) {
        self.priority.set(*priority);
        if *self.gang.borrow() != *gang {
            if self.gang.send_replace(gang.clone()).iter().any(|peer| !gang.contains(peer)) {
                self.checkpoints.on_members_lost();
            }
            self.decide(|leader, now| leader.on_gang(now, gang));
        }
    }

    /// Records that the member `node` is about to exit cleanly.
    pub fn on_leaving(&self, node: NodeId) {
        self.decide(|leader, _| leader.on_leaving(node));
    }

    fn progress(&self) -> Progress {
        let lacks_memory = self.worker.budgets.memory_queue.has_request_of(&self.priority);
        let wait = if lacks_memory { Wait::Memory } else { Wait::Store };
        let opening = Progress { waiting_for: Some(wait), ..Progress::default() };
        self.decide(|leader, _| leader.progress()).unwrap_or(opening)
    }

    pub fn leadership(&self) -> LeaderStatus {
        // The outcome is read first, so that the figures that go with it are final.
        let outcome = self.outcome.lock().clone();
        let member_costs = self.decide(|leader, _| leader.member_costs()).unwrap_or_default();
        LeaderStatus { epoch: self.epoch, progress: self.progress(), member_costs, outcome }
    }

    /// Handles a member's report. `None` if the sender is not in the gang, or the term has ended.
    pub async fn on_report(&self, report: Report) -> Option<ReportResponse> {
        let mut leader = self.leader.subscribe();
        self.scope.within(leader.wait_for(Option::is_some)).await?.ok()?;
        if report.is_leaving {
            self.on_leaving(report.node);
        }
        let checkpoints = self.checkpoints.on_report(&report, &self.gang.borrow());
        let response = self.decide(|leader, now| leader.on_report(now, report))??;
        Some(ReportResponse { checkpoints, ..response })
    }

    /// The newest checkpoints of `shards`. `None` if the term ends first.
    pub async fn find_checkpoints(&self, shards: &[u32]) -> Option<NewestCheckpoints> {
        self.scope.within(Box::pin(self.checkpoints.find(shards))).await
    }

    /// Serves a member's long poll. `None` if the term ends first.
    pub async fn long_poll(&self, node: NodeId) -> Option<bool> {
        self.scope.within(self.long_polls.wait(node)).await
    }

    /// The versions in which these `inputs` must be read. `None` if the term ends before they are
    /// listed.
    pub async fn listed_versions(&self, inputs: &[u32]) -> Option<Vec<Version>> {
        let mut listed = self.listed.subscribe();
        let listed = self.scope.within(listed.wait_for(Option::is_some)).await?.ok()?;
        inputs.iter().map(|&input| listed.as_ref()?.get(input as usize).copied()).collect()
    }

    /// Gives the state machine an event, and carries out what it decides.
    fn decide<T>(&self, event: impl FnOnce(&mut Leader, Instant) -> T) -> Option<T> {
        let leader = self.leader.borrow().clone()?;
        let mut leader = leader.lock();
        let answer = self.scope.catch(|| event(&mut leader, Instant::now()))?;
        for action in leader.actions.drain(..) {
            match action {
                LeaderAction::NotifyMembers => {
                    self.gang.borrow().iter().for_each(|peer| self.long_polls.notify(peer.id));
                }
                action => {
                    if matches!(action, LeaderAction::ReadsEnded | LeaderAction::Seal(_)) {
                        // The store or the gang is free, so other work can go on during this one's end.
                        self.worker.status_changed.notify_one();
                    }
                    // The receiver is gone once the term has ended.
                    self.actions.send(action).ok();
                }
            }
        }
        Some(answer)
    }

    /// Leads the attempt from start to end. `Ok` and `Err` both hold its outcome: `Err` is for
    /// leaving early with `?`.
    async fn run(
        self: &Arc<Self>,
        mut actions: mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<Outcome, Outcome> {
        let (attempt, host) = (&*self.attempt, self.scope.host());
        if attempt.reuse == Reuse::CheckAccess {
            let is_allowed = self.worker.cache.may_read(self.copy_context(), &self.gang).await;
            return Ok(Outcome::AccessChecked { is_allowed });
        }
        let sub_shuffle = &attempt.task.sub_shuffle;
        let inputs = Inputs::of_attempt(&self.worker, &self.scope, attempt, &self.priority)?;

        let timer = self.worker.timer(attempt, &format!("leading {}", sub_shuffle.label));
        let Some(claim) = attempt.claim else {
            return self.run_without_commit(&inputs, &mut actions).await;
        };
        let mut committing = timer.waiting(Activity::Committing);
        host.check_shared(&attempt.dest).await?;
        let dest = host
            .destination(&attempt.dest)?
            .with_max_server_copy(attempt.tuning.max_server_copy_bytes)
            .copying_within(self.worker.copy_budget.clone());
        let index = sub_shuffle.index;
        let open = |dest: Destination| async move { dest.open(claim, index).await };
        let mut slot = StagingWrites::begin(&self.scope, &dest, claim, index).add(open).await?;
        if claim.is_update() && attempt.reuse == Reuse::Found && matches!(slot, Slot::Open) {
            slot = Box::pin(inputs.keep_earlier(attempt, &dest, claim)).await?;
        }
        // The coordinator takes a first leader's success to show that the inputs may be read.
        if matches!(slot, Slot::Committed(_)) && attempt.reuse != Reuse::Found && self.epoch == 0 {
            inputs.check_readable(0..sub_shuffle.inputs()).await?;
        }
        let (committed, kept_bytes) = match (slot, &attempt.reuse) {
            // An earlier leader of this same job wrote the manifest, and has checked the inputs.
            (Slot::Committed(ours), _)
                if claim.is_update() || ours.manifest().job == attempt.job =>
            {
                (ours, None)
            }
            (Slot::Committed(committed), _) => {
                inputs.check_committed(&committed.manifest().summary()).await?;
                (committed, None)
            }
            (Slot::Open, Reuse::Found | Reuse::CheckAccess) => return Err(Outcome::CacheMiss),
            (Slot::Open, Reuse::Copy(_) | Reuse::Derive(_)) => {
                // A copy mostly waits for the source, which must not count as the job's use of the cores.
                drop(committing);
                // The cache knows chunks by their indices, which may have other labels by now. So
                // those are checked on both sides of its look at the chunks (journal 975).
                inputs.check_metadata().await?;
                let manifest = self.restore(&inputs, Some((&dest, claim))).await?;
                let manifest = Box::pin(inputs.with_absences(manifest)).await?;
                inputs.check_metadata().await?;
                committing = timer.waiting(Activity::Committing);
                (dest.commit(claim, manifest).await?, None)
            }
            (Slot::Open, Reuse::Precompute(_)) => {
                drop(committing);
                return self.run_without_commit(&inputs, &mut actions).await;
            }
            (Slot::Open, Reuse::Never | Reuse::Keep(_)) => {
                drop(committing);
                let (manifest, versions) = self.compute(&inputs, &mut actions).await?;
                let manifest = Box::pin(inputs.with_absences(manifest)).await?;
                committing = timer.waiting(Activity::Committing);
                self.commit(&dest, claim, manifest, &versions).await?
            }
        };
        join(dest.publish(&committed), Box::pin(self.checkpoints.remove_all())).await.0?;
        if committed.manifest().job != attempt.job && !claim.is_update() {
            dest.check_published(&committed).await?;
        }
        drop(committing);
        Ok(Outcome::of(committed.manifest(), kept_bytes))
    }

    /// Leads an attempt that writes nothing to DEST: it precomputes, or its job has no DEST.
    async fn run_without_commit(
        self: &Arc<Self>,
        inputs: &Inputs<'_>,
        actions: &mut mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<Outcome, Outcome> {
        if self.attempt.reuse.needs_no_gang() {
            return Ok(Outcome::of(&self.restore(inputs, None).await?, None));
        }
        let (manifest, versions) = self.compute(inputs, actions).await?;
        Ok(match self.attempt.reuse {
            Reuse::Precompute(_) => {
                Box::pin(self.checkpoints.remove_all()).await;
                Outcome::Precomputed { kept_bytes: self.keep(&manifest, &versions).await }
            }
            _ => Outcome::of(&manifest, None),
        })
    }

    /// Stages the result in `dest` from the cache. Without a `dest`, only checks the cache's entries.
    async fn restore(
        &self,
        inputs: &Inputs<'_>,
        dest: Option<(&Destination, Claim)>,
    ) -> Result<Manifest, Outcome> {
        let (context, gang) = (self.copy_context(), &self.gang);
        self.worker.cache.restore(RestoreRequest { context, gang, dest, inputs }).await
    }

    fn copy_context(&self) -> CopyContext {
        let (worker, scope) = (self.worker.clone(), self.scope.clone());
        CopyContext {
            worker,
            scope,
            attempt: self.attempt.clone(),
            priority: self.priority.clone(),
        }
    }

    /// Leads the gang through the shuffle, and seals its receipts. Also returns the inputs' versions.
    async fn compute(
        self: &Arc<Self>,
        inputs: &Inputs<'_>,
        actions: &mut mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<(Manifest, Vec<Version>), Outcome> {
        let listed = Box::pin(inputs.listed_a_tick_ago()).await?;
        let first_look = listed.map_or_else(OnceLock::new, OnceLock::from);
        self.start_state_machine().await;
        let computing = async {
            let (mut receipts, mut versions, appended) =
                self.shuffle(inputs, actions, &first_look).await?;
            let read_again =
                Box::pin(inputs.adopt_append(&mut receipts, &mut versions, appended)).await?;
            // Since the last look, a lost shard's inputs may have been read again (journal 936), or a
            // user's function may have run for hours (journal 1742).
            let has_function = self.attempt.task.pipeline.program.function.is_some();
            let is_stale = has_function || !read_again.is_empty();
            if let Some(listed) = first_look.get().filter(|_| is_stale) {
                Box::pin(inputs.check_unchanged(&self.attempt, listed)).await?;
            }
            Ok((self.seal(inputs, receipts, &versions, &read_again).await?, versions))
        };
        match (computing.await, first_look.get()) {
            (Err(Outcome::Failed(why)), listed) if why.kind == FailureKind::CorruptInput => {
                Err(Box::pin(inputs.after_undecodable(why, listed)).await)
            }
            (Err(outcome), Some(listed)) => {
                Err(Box::pin(inputs.retry_if_replaced(outcome, listed)).await)
            }
            (computed, _) => computed,
        }
    }

    /// Creates the state machine, and starts the task that ticks it.
    async fn start_state_machine(self: &Arc<Self>) {
        let attempt = self.attempt.clone();
        let Sizing { batches, batching, exchange, owner, .. } = attempt.sizing;
        let (label, gang) = (&attempt.task.sub_shuffle.label, self.gang.borrow().len());
        Event::LeaderStarted {
            job: format!("{:016x}", attempt.job),
            is_resumed: attempt.resumed_order.is_some(),
            label: label.clone(),
            epoch: self.epoch.into(),
            members: gang,
            batches,
            blocks_per_batch: batching.blocks_per_batch(),
            aggregates_partially: exchange.aggregates_at_readers,
            uses_feedback: exchange.uses_feedback,
            compacts_eagerly: owner.compaction == Compaction::Eager,
        }
        .emit();
        let sizes = self.scope.blocking(move || shard_sizes(&attempt)).await;
        let suspects = Suspects::after(self.crashes, self.worker.me.id, gang);
        let batch_homes = self.batch_homes().await;
        let (now, timeouts) = (Instant::now(), self.worker.timeouts);
        // A term is never 0, which stands for a member that has had no response from a leader.
        let (me, term) = (self.worker.me.id, self.scope.host().random() | 1);
        let mut leader = Leader::new(now, me, term, timeouts, self.epoch, sizes, suspects);
        leader.batch_homes = batch_homes;
        self.leader.send_replace(Some(Arc::new(Mutex::new(leader))));
        self.decide(|leader, now| leader.on_gang(now, &self.gang()));
        let driver = self.clone();
        self.scope.spawn(async move { driver.checkpoints.keep_tidy().await });
        let driver = self.clone();
        self.scope.spawn(async move {
            loop {
                tokio::time::sleep(timeouts.leader_tick()).await;
                driver.decide(Leader::on_tick);
            }
        });
    }

    /// For each batch, the node whose local cache is the home of its inputs. Empty without a cache.
    async fn batch_homes(&self) -> Vec<NodeId> {
        if self.attempt.local_cache.is_none() {
            return Vec::new();
        }
        Batches::compute(&self.scope, &self.attempt).await.homes
    }

    /// Waits for every receipt. It looks up the inputs' versions as reading starts, and checks that
    /// they are unchanged as it ends. Returns them as readers must have seen them, and what
    /// [`Inputs::check`] says of an append.
    async fn shuffle(
        &self,
        inputs: &Inputs<'_>,
        actions: &mut mpsc::UnboundedReceiver<LeaderAction>,
        first_look: &OnceLock<Vec<Version>>,
    ) -> Result<(Vec<Receipt>, Vec<Version>, Option<Outcome>), Outcome> {
        let listing = async {
            match first_look.get() {
                Some(versions) => Ok(versions.clone()),
                None => inputs.listed().await,
            }
        };
        // Members use no hit before they have its version, so the leader can check one object for them all.
        let access = async {
            if self.attempt.local_cache.is_none() || !self.attempt.leader_checks_access() {
                return Ok(());
            }
            Box::pin(inputs.check_readable(0..self.attempt.task.sub_shuffle.inputs())).await
        };
        let listing = try_join(listing, access).map_ok(|(versions, ())| versions);
        let looking_up = listing.err_into().inspect_ok(|versions| {
            first_look.get_or_init(|| versions.clone());
            self.checkpoints.set_versions(versions);
            self.listed.send_replace(self.attempt.local_cache.as_ref().map(|_| versions.clone()));
        });
        let (versions, mut receipts) = tokio::select! {
            biased;
            read = try_join(looking_up, Self::next(actions)) => read?,
            changed = Box::pin(inputs.watch(first_look)) => return Err(changed),
        };
        let staged = async {
            loop {
                match receipts {
                    Some(receipts) => return Ok(receipts),
                    None => receipts = Self::next(actions).await?,
                }
            }
        };
        let unchanged = async {
            let appended = inputs.check_unchanged(&self.attempt, &versions).await?;
            Ok((inputs.with_contents(versions).await?, appended))
        };
        try_join(unchanged, staged).map_ok(|(seen, receipts)| (receipts, seen.0, seen.1)).await
    }

    /// Waits for the state machine's next action. Returns `None` when reading has ended, and the
    /// receipts when staging has.
    async fn next(
        actions: &mut mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<Option<Vec<Receipt>>, Outcome> {
        Err(match actions.recv().await.expect("the driver holds the sender") {
            LeaderAction::NotifyMembers | LeaderAction::ReadsEnded => return Ok(None),
            LeaderAction::Seal(receipts) => return Ok(Some(receipts)),
            LeaderAction::Fail(failure) => Outcome::Failed(failure),
            LeaderAction::Stall(failure) => Outcome::Stalled(failure),
            LeaderAction::Resign => Outcome::Resigned(Failure::new(
                FailureKind::NodesLost,
                "a leader could not reach its gang",
            )),
        })
    }

    /// Checks the receipts against the plan, and makes the manifest. They lack the versions of `read_again`.
    async fn seal(
        &self,
        inputs: &Inputs<'_>,
        receipts: Vec<Receipt>,
        versions: &[Version],
        read_again: &[u32],
    ) -> Result<Manifest, Outcome> {
        let elements = hashes_of(&receipts).elements;
        let partly_filled = inputs.record_partly_filled(versions, elements).await;
        let (attempt, as_read) = (self.attempt.clone(), without(versions.to_vec(), read_again));
        let sealing =
            self.scope.blocking(move || seal(&attempt.task.sub_shuffle, receipts, &as_read));
        let sealed = sealing.await;
        // A recent file can change under the same listed version, so a checkpoint may prove stale only here.
        // So may what was read under an earlier leader. A source that lacks chunks may be being deleted.
        let has_earlier_reads = self.attempt.resumed_order.is_some()
            || (self.epoch > 0 && !versions.contains(&Version::ABSENT));
        let may_be_stale = has_earlier_reads && matches!(sealed, Err(Unsealed::Versions(_)));
        if may_be_stale {
            Box::pin(self.checkpoints.remove_all()).await;
        }
        let outcome = if may_be_stale { Outcome::Stalled } else { Outcome::Failed };
        let sealed = sealed.map_err(|unsealed| {
            let label = &self.attempt.task.sub_shuffle.label;
            let kind = match unsealed {
                Unsealed::Versions(_) => FailureKind::SourceChanged,
                _ => FailureKind::Internal,
            };
            let advice = match unsealed {
                Unsealed::Versions(_) if self.attempt.task.pipeline.is_dependent() => {
                    "\n  That may be an intermediate result in DEST. If the next run fails too, write to \
                     a new DEST, or pass --overwrite."
                }
                _ => "",
            };
            outcome(Failure::new(kind, format!("{label} was not committed: {unsealed}{advice}")))
        })?;
        let write_id = self.scope.host().random();
        let digest = VersionDigest::of(versions, self.attempt.recent_since);
        let digest = digest.with_partly_filled(partly_filled);
        Ok(sealed.into_manifest(&self.attempt, digest, write_id, self.progress().costs))
    }

    /// Commits `manifest`, and meanwhile completes the cache's entry. The entry is made from this
    /// manifest and not from the one in the slot, which whoever owns DEST could have forged. Also
    /// returns the bytes that the result takes in the cache.
    async fn commit(
        &self,
        dest: &Destination,
        claim: Claim,
        manifest: Manifest,
        versions: &[Version],
    ) -> Result<(Committed, Option<u64>), Outcome> {
        let caching = self.keep(&manifest, versions);
        let (committed, kept_bytes) = futures::join!(dest.commit(claim, manifest.clone()), caching);
        Ok((committed?, kept_bytes))
    }

    /// Completes the cache's entry, if the attempt has one. Returns the bytes that the result takes.
    async fn keep(&self, manifest: &Manifest, versions: &[Version]) -> Option<u64> {
        let key = self.attempt.reuse.kept_under().filter(|_| !self.checkpoints.may_be_forged())?;
        self.worker.cache.keep(key, &self.attempt.task, manifest, versions).await
    }
}

/// The work and the space of each shard. This blocks.
fn shard_sizes(attempt: &Attempt) -> Vec<ShardSize> {
    let (task, exchange) = (&attempt.task, attempt.task.exchange(attempt.sizing.exchange));
    let size = |shard| {
        let tiles = task.sub_shuffle.shard(shard).tiles.into_iter();
        ShardSize {
            elements: tiles.map(|(tile, _)| task.sub_shuffle.tile(tile).region.elements()).sum(),
            need_bytes: attempt.sizing.shard_need_bytes(task, &*exchange, shard, true),
            unfiltered_need_bytes: attempt.sizing.shard_need_bytes(task, &*exchange, shard, false),
        }
    };
    task.sub_shuffle.measure_shards(size)
}
