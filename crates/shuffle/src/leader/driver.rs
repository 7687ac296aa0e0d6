//! One leader's term of office: open the slot, run the shuffle, seal, commit, publish.

use std::sync::Arc;

use futures::TryFutureExt;
use gridshift_events::Event;
use gridshift_runtime::{LongPolls, NodeId, Peer, Priority, Scope};
use gridshift_storage::{Claim, Committed, Destination, Manifest, Slot, Version};
use gridshift_timing::Activity;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    time::Instant,
};

use super::{
    Leadership, Outcome, Progress,
    cache_restore::CacheRestore,
    inputs::Inputs,
    source_check,
    state::{Leader, LeaderAction, ShardSize},
};
use crate::{
    Assignment, Attempt, Reuse, Sizing, Wait,
    config::Batches,
    health::{PoisonTracker, accuse},
    owner::StagingWrites,
    receipts::{Receipt, seal},
    wire::{Report, ReportResponse},
    worker::WorkerContext,
};

pub(crate) struct LeaderDriver {
    worker: Arc<WorkerContext>,
    scope: Scope,
    attempt: Arc<Attempt>,
    epoch: u32,
    /// How much of its retry budget the sub-shuffle had spent when this term began.
    retries_spent: u32,
    /// A copy from the cache waits for its memory with this.
    priority: Priority,
    gang: watch::Sender<Vec<Peer>>,
    /// Set once the slot is known to be open. Until then, reports wait.
    leader: watch::Sender<Option<Arc<Mutex<Leader>>>>,
    actions: mpsc::UnboundedSender<LeaderAction>,
    long_polls: LongPolls,
    outcome: Mutex<Option<Outcome>>,
}

impl LeaderDriver {
    pub fn start(
        worker: Arc<WorkerContext>,
        scope: Scope,
        attempt: Arc<Attempt>,
        assignment: &Assignment,
    ) -> Arc<Self> {
        // It cannot grow long: the leader says `Drained` at most once for each inventory, and ends once.
        let (actions, decided) = mpsc::unbounded_channel();
        let term = Arc::new(Self {
            epoch: assignment.epoch,
            retries_spent: assignment.retries_spent,
            priority: Priority::new(attempt.job, assignment.priority),
            gang: watch::Sender::new(assignment.gang.clone()),
            leader: watch::Sender::default(),
            long_polls: LongPolls::default(),
            outcome: Mutex::default(),
            actions,
            worker,
            scope,
            attempt,
        });
        let serving = term.clone();
        term.scope.spawn(async move {
            let outcome = serving.serve(decided).await.unwrap_or_else(|outcome| outcome);
            *serving.outcome.lock() = Some(outcome);
            serving.worker.news.notify_one();
        });
        term
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    fn gang(&self) -> Vec<Peer> {
        self.gang.borrow().clone()
    }

    pub fn reassign(&self, Assignment { gang, priority, .. }: &Assignment) {
        self.priority.set(*priority);
        if *self.gang.borrow() != *gang {
            self.gang.send_replace(gang.clone());
            self.decide(|leader, now| leader.on_gang(now, gang));
        }
    }

    /// The member `node` is about to exit cleanly.
    pub fn on_leaving(&self, node: NodeId) {
        self.decide(|leader, _| leader.on_leaving(node));
    }

    fn progress(&self) -> Progress {
        let lacks_memory = self.worker.budgets.memory_queue.has_request_of(&self.priority);
        let wait = if lacks_memory { Wait::Memory } else { Wait::Store };
        let opening = Progress { waiting_for: Some(wait), ..Progress::default() };
        self.decide(|leader, _| leader.progress()).unwrap_or(opening)
    }

    pub fn leadership(&self) -> Leadership {
        let progress = self.progress();
        Leadership { epoch: self.epoch, progress, outcome: self.outcome.lock().clone() }
    }

    pub async fn hear(&self, report: Report) -> Option<ReportResponse> {
        let mut leader = self.leader.subscribe();
        self.scope.within(leader.wait_for(Option::is_some)).await?.ok()?;
        self.decide(|leader, now| leader.on_report(now, report))?
    }

    pub async fn listen(&self, node: NodeId) -> Option<bool> {
        self.scope.within(self.long_polls.wait(node)).await
    }

    /// Gives the state machine an event, and carries out what it decides.
    fn decide<T>(&self, event: impl FnOnce(&mut Leader, Instant) -> T) -> Option<T> {
        let leader = self.leader.borrow().clone()?;
        let mut leader = leader.lock();
        let answer = self.scope.catch(|| event(&mut leader, Instant::now()))?;
        for action in leader.actions.drain(..) {
            match action {
                LeaderAction::Ring => {
                    self.gang.borrow().iter().for_each(|peer| self.long_polls.notify(peer.id))
                }
                action => {
                    // Nobody listens once the term has ended.
                    self.actions.send(action).ok();
                }
            }
        }
        Some(answer)
    }

    async fn serve(
        self: &Arc<Self>,
        mut decided: mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<Outcome, Outcome> {
        let (attempt, host) = (&*self.attempt, self.scope.host());
        let sub_shuffle = &attempt.task.sub_shuffle;
        let source =
            self.worker.sources.source(&attempt.task.source, attempt.task.absent_chunks)?;
        let inputs = Inputs { source, sub_shuffle, memory: &self.worker.budgets.memory };

        let timer = self.worker.timer(attempt, &format!("leading {}", sub_shuffle.label));
        let Some(claim) = attempt.claim else {
            let manifest = self.compute(&inputs, &mut decided).await?;
            return Ok(Outcome::of(&manifest, None));
        };
        let mut committing = timer.waiting(Activity::Committing);
        let dest = Destination::new(host.store(&attempt.dest)?, attempt.dest.clone());
        let index = sub_shuffle.index;
        let open = |dest: Destination| async move { dest.open(claim, index).await };
        let slot = StagingWrites::begin(&self.scope, &dest, claim, index).add(open).await?;
        let (committed, kept_bytes) = match (slot, attempt.reuse) {
            // The leader that wrote it has checked the inputs for this very job.
            (Slot::Committed(ours), _) if ours.manifest().job == attempt.job => (ours, None),
            (Slot::Committed(committed), _) => {
                let since = format!("{} was committed", sub_shuffle.label);
                let advice = "Write to a new DEST, or remove this one, to compute it afresh.";
                inputs.check_digest(committed.manifest().versions, &since, advice).await?;
                (committed, None)
            }
            (Slot::Open, Reuse::Found) => return Err(Outcome::Missed),
            (Slot::Open, Reuse::Copy(key)) => {
                let Self { worker, scope, priority, .. } = &**self;
                let copyist = CacheRestore { worker, scope, attempt, dest: &dest, claim, priority };
                let manifest = copyist.stage(key, inputs.versions()).await?;
                // The cache knows chunks by their indices, which may have other labels by now.
                self.check_premises(&inputs).await?;
                (dest.commit(claim, manifest).await?, None)
            }
            (Slot::Open, Reuse::Never | Reuse::Keep(_)) => {
                drop(committing);
                let manifest = self.compute(&inputs, &mut decided).await?;
                committing = timer.waiting(Activity::Committing);
                self.commit(&dest, claim, manifest).await?
            }
        };
        dest.publish(&committed).await?;
        drop(committing);
        Ok(Outcome::of(committed.manifest(), kept_bytes))
    }

    /// Leads the gang through the shuffle, and seals its receipts.
    async fn compute(
        self: &Arc<Self>,
        inputs: &Inputs<'_>,
        decided: &mut mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<Manifest, Outcome> {
        self.take_office().await;
        let (receipts, versions) = self.shuffle(inputs, decided).await?;
        self.seal(receipts, versions).await
    }

    /// Starts the state machine and its clock.
    async fn take_office(self: &Arc<Self>) {
        let attempt = self.attempt.clone();
        let Sizing { batches, fold, sieve, thrifty, .. } = attempt.sizing;
        let (label, gang) = (&attempt.task.sub_shuffle.label, self.gang.borrow().len());
        Event::LeaderStarted {
            label: label.clone(),
            epoch: self.epoch.into(),
            members: gang,
            batches,
            aggregates_partially: fold,
            uses_feedback: sieve,
            compacts_eagerly: thrifty,
        }
        .emit();
        let weights = self.scope.blocking(move || weigh(&attempt)).await;
        let poison = self.poison_tracker().await;
        let (now, timeouts) = (Instant::now(), self.worker.timeouts);
        // Never 0, which is the term of a member that has heard no leader.
        let (me, term) = (self.worker.me.id, self.scope.host().random() | 1);
        let leader = Leader::new(now, me, term, timeouts, self.epoch, weights, poison);
        self.leader.send_replace(Some(Arc::new(Mutex::new(leader))));
        self.decide(|leader, now| leader.on_gang(now, &self.gang()));
        let term = self.clone();
        self.scope.spawn(async move {
            loop {
                tokio::time::sleep(timeouts.leader_tick()).await;
                term.decide(Leader::on_tick);
            }
        });
    }

    /// Starts from what the crash markers say of earlier readers, if they may have left any.
    async fn poison_tracker(&self) -> PoisonTracker {
        let attempt = self.attempt.clone();
        let mut poison = PoisonTracker::after(self.retries_spent);
        if poison.needs_crash_markers {
            let id = (attempt.job, attempt.task.sub_shuffle.index);
            let left = self.worker.crash_markers.left_by(id).await;
            Event::CrashMarkersRead { inputs: left.len() }.emit();
            let batches = self.scope.blocking(move || Batches::new(&attempt)).await;
            for (input, readers) in left {
                if let Some(batch) = batches.of(input) {
                    poison.inherit(batch, readers);
                }
            }
        }
        poison
    }

    /// Waits for every receipt. Looks at the inputs' versions as reading starts and as it ends.
    async fn shuffle(
        &self,
        inputs: &Inputs<'_>,
        decided: &mut mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<(Vec<Receipt>, Vec<Version>), Outcome> {
        let survey = inputs.versions().err_into();
        let (versions, mut receipts) = futures::try_join!(survey, self.next(inputs, decided))?;
        let staged = async {
            loop {
                match receipts {
                    Some(receipts) => return Ok(receipts),
                    None => receipts = self.next(inputs, decided).await?,
                }
            }
        };
        let advice = "Run the same command again once the source is at rest.";
        let unchanged = inputs.check(&versions, "the job began", advice);
        let understood = self.check_premises(inputs);
        let ((), (), receipts) = futures::try_join!(unchanged, understood, staged)?;
        Ok((receipts, versions))
    }

    async fn check_premises(&self, inputs: &Inputs<'_>) -> Result<(), Outcome> {
        let array = &self.attempt.task.source;
        source_check::check(&self.worker, self.scope.host(), array, &*inputs.source).await
    }

    /// The next thing that the state machine decides: `None` when reading has ended, and the
    /// receipts when staging has.
    async fn next(
        &self,
        inputs: &Inputs<'_>,
        decided: &mut mpsc::UnboundedReceiver<LeaderAction>,
    ) -> Result<Option<Vec<Receipt>>, Outcome> {
        Err(match decided.recv().await.expect("the term holds the sender") {
            LeaderAction::Ring | LeaderAction::Drained => return Ok(None),
            LeaderAction::Seal(receipts) => return Ok(Some(receipts)),
            LeaderAction::Fail(message) => Outcome::Failed(message),
            LeaderAction::Stall(message) => Outcome::Stalled(message),
            LeaderAction::Resign => Outcome::Resigned("a leader could not reach its gang".into()),
            LeaderAction::Poisoned(worst) => {
                let batches = Batches::new(&self.attempt);
                let suspects = worst.into_iter().flat_map(|batch| batches.inputs(batch));
                Outcome::Failed(accuse(&suspects.map(|&it| inputs.name(it)).collect::<Vec<_>>()))
            }
        })
    }

    async fn seal(
        &self,
        receipts: Vec<Receipt>,
        versions: Vec<Version>,
    ) -> Result<Manifest, Outcome> {
        let attempt = self.attempt.clone();
        let sealing =
            self.scope.blocking(move || seal(&attempt.task.sub_shuffle, receipts, &versions));
        let sealed = sealing.await.map_err(|unsealed| {
            let label = &self.attempt.task.sub_shuffle.label;
            Outcome::Failed(format!("{label} was not committed: {unsealed}"))
        })?;
        let write_id = self.scope.host().random();
        Ok(sealed.into_manifest(&self.attempt, write_id, self.progress().costs))
    }

    /// Commits, and meanwhile completes the cache's entry. That is made from our own `manifest`,
    /// since whoever owns DEST could have forged the one in the slot. Also returns the bytes that
    /// the result takes in the cache.
    async fn commit(
        &self,
        dest: &Destination,
        claim: Claim,
        manifest: Manifest,
    ) -> Result<(Committed, Option<u64>), Outcome> {
        let keeping = async {
            let Reuse::Keep(key) = self.attempt.reuse else { return None };
            self.worker.cache.keep_entry(key, &manifest).await
        };
        let (committed, kept_bytes) = futures::join!(dest.commit(claim, manifest.clone()), keeping);
        Ok((committed?, kept_bytes))
    }
}

fn weigh(attempt: &Attempt) -> Vec<ShardSize> {
    let (task, kernel) = (&attempt.task, attempt.task.kernel(attempt.sizing.is_on_one_machine));
    let weigh = |shard| {
        let tiles = task.sub_shuffle.shard(shard).tiles.into_iter();
        ShardSize {
            elements: tiles.map(|(tile, _)| task.sub_shuffle.tile(tile).region.elements()).sum(),
            need_bytes: attempt.sizing.shard_need_bytes(task, &kernel, shard),
        }
    };
    (0..task.sub_shuffle.shards()).map(weigh).collect()
}
