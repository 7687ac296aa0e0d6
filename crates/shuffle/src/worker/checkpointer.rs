//! The member's side: when it saves a checkpoint, and how it finds those of its new shards.

use std::{
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, future::select, stream};
use gridshift_events::Event;
use gridshift_runtime::{Peer, Rpc};
use gridshift_storage::Result;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Reuse,
    checkpoint::{CheckpointWrites, Checkpoints, Index, Layout, backdate, blocks_hash},
    context::AttemptContext,
    owner::{NewShard, Owner, SavedBlocks},
    reader::Reader,
    wire::{CheckpointStatus, FindCheckpoints, LastDeliveries, NewestCheckpoints, SavedShard},
};

/// A periodic checkpoint may take the time since the last one divided by this.
const PERIODIC_COST_DIVISOR: u32 = 40;
/// [`PERIODIC_COST_DIVISOR`] while the gang keeps losing members.
const CHURN_COST_DIVISOR: u32 = 2;
/// Members then save once in so many peer timeouts.
const CHURN_PERIOD_PEER_TIMEOUTS: u32 = 2;
/// A periodic checkpoint leaves out the sums of batches that are younger than its period divided by this.
const UNCUT_AGE_DIVISOR: u32 = 10;
/// The speed at which a member is taken to save, until it has measured that.
const ASSUMED_BYTES_PER_S: f64 = 200e6;
/// The speed that a whole gang is taken to get from the store for its first periodic checkpoint.
const ASSUMED_STORE_BYTES_PER_S: f64 = 1e9;
/// The time that a smaller checkpoint takes says little about the store's speed.
const MIN_MEASURED_BYTES: u64 = 64 << 20;
/// How many shards' checkpoints are asked for in one call.
const SHARDS_PER_CALL: usize = 1024;
/// How often a leader is asked for checkpoints before the shards start empty.
const MAX_CALLS: usize = 3;
/// How many shards are restored at once.
const CONCURRENT_RESTORES: usize = 8;

/// Saves and restores the shards of one member.
pub(crate) struct Checkpointer {
    context: Arc<AttemptContext>,
    owner: Arc<Owner>,
    /// Opened on first use. `None` if the job has no DEST.
    checkpoints: OnceLock<Option<Arc<Checkpoints>>>,
    /// The first digest of the inputs' versions that a leader has sent.
    versions: OnceLock<u128>,
    status: watch::Sender<CheckpointStatus>,
    /// The highest revision that this member knows of.
    revision: AtomicU64,
    saved_receipts: AtomicUsize,
    /// Ends periodic checkpoints.
    leaving: CancellationToken,
    /// When the attempt's first member began.
    began: Mutex<Instant>,
    /// Signalled when the next periodic checkpoint is due at another time.
    rescheduled: Notify,
}

/// What one checkpoint may cost.
#[derive(Clone, Copy)]
struct Limits {
    /// If the owner holds more than this, only receipts are saved.
    max_bytes: f64,
    /// When the blocks must have been written.
    deadline: Instant,
    is_leaving: bool,
}

impl Checkpointer {
    pub fn new(context: Arc<AttemptContext>, owner: Arc<Owner>) -> Self {
        let (checkpoints, versions, status, revision, saved_receipts, leaving) = Default::default();
        let began = Instant::now().into();
        Self {
            context,
            owner,
            checkpoints,
            versions,
            status,
            revision,
            saved_receipts,
            leaving,
            began,
            rescheduled: Notify::new(),
        }
    }

    pub fn attempt_age(&self) -> Duration {
        self.began.lock().elapsed()
    }

    /// Waits for the next time at which the whole gang saves, and returns the period. The input is read again from the oldest
    /// checkpoint of any shard, so a member that has joined late must not save by a clock of its own.
    async fn next_period(&self) -> Duration {
        let (timeouts, asked) = (self.context.worker.timeouts, Instant::now());
        loop {
            let is_churning = self.status.borrow().is_churning;
            let period = if is_churning {
                CHURN_PERIOD_PEER_TIMEOUTS * timeouts.peer()
            } else {
                timeouts.min_unsaved_work()
            };
            let began = *self.began.lock();
            let due = began + period * ((asked - began).div_duration_f64(period) as u32 + 1);
            if timeout_at(due, self.rescheduled.notified()).await.is_err() {
                return period;
            }
        }
    }

    fn checkpoints(&self) -> Option<&Arc<Checkpoints>> {
        let open = || Checkpoints::open(self.context.scope.host(), &self.context.attempt);
        self.checkpoints.get_or_init(|| open().map(Arc::new)).as_ref()
    }

    /// Takes in what a leader has responded.
    pub fn on_response(&self, status: CheckpointStatus) {
        if let Some(versions) = status.versions {
            self.versions.get_or_init(|| versions);
        }
        let is_late = status.attempt_age > self.attempt_age() + self.context.worker.timeouts.peer();
        backdate(&self.began, status.attempt_age);
        if self.status.send_replace(status).is_churning != status.is_churning || is_late {
            self.rescheduled.notify_one();
        }
    }

    /// Gives the owner its new `shards`, each as the newest usable checkpoint has it, or else empty.
    pub async fn restore(&self, leader: &Peer, shards: Vec<NewShard>) {
        let may_exist = self.status.borrow().may_exist;
        let Some(checkpoints) = may_exist.then(|| self.checkpoints()).flatten() else {
            return shards.into_iter().for_each(|shard| self.owner.admit(shard));
        };
        let mut found = Vec::new();
        for group in shards.chunks(SHARDS_PER_CALL) {
            let mut newest = self.find(leader, group.iter().map(NewShard::index).collect()).await;
            self.revision.fetch_max(newest.revision, Relaxed);
            newest.shards.resize(group.len(), None);
            found.extend(newest.shards);
        }
        let restore = |(shard, saved)| self.owner.restore(checkpoints, shard, saved);
        let each = stream::iter(shards.into_iter().zip(found));
        each.for_each_concurrent(CONCURRENT_RESTORES, restore).await;
    }

    async fn find(&self, leader: &Peer, shards: Vec<u32>) -> NewestCheckpoints {
        let (host, timeouts) = (self.context.scope.host(), self.context.worker.timeouts);
        let request = FindCheckpoints { attempt: self.context.attempt.id, shards };
        for _ in 0..MAX_CALLS {
            match request.call(host, &leader.address, timeouts.checkpoint_interval()).await {
                Ok(Some(newest)) => return newest,
                _ => sleep(timeouts.max_report_backoff()).await,
            }
        }
        NewestCheckpoints::default()
    }

    /// Saves a checkpoint whenever that costs little beside the work that it protects. Returns when one
    /// has failed, or the member leaves.
    pub async fn save_periodically(&self, reader: &Reader) {
        let (mut blocks_at, mut measured_bytes_per_s) = (None, None);
        let saving = async {
            loop {
                let period = self.next_period().await;
                let CheckpointStatus { members, is_churning, .. } = *self.status.borrow();
                let divisor = if is_churning { CHURN_COST_DIVISOR } else { PERIODIC_COST_DIVISOR };
                let assumed = ASSUMED_BYTES_PER_S.min(ASSUMED_STORE_BYTES_PER_S / members as f64);
                let unsaved = blocks_at.unwrap_or(*self.began.lock()).elapsed().max(period);
                let time = unsaved / divisor;
                // A margin, since one save that runs out of time is the last.
                let max_bytes = measured_bytes_per_s.map_or(assumed, |speed: f64| speed / 2.0)
                    * time.as_secs_f64();
                if self.should_cut(max_bytes).await {
                    reader.cut_batches_before(Instant::now() - period / UNCUT_AGE_DIVISOR);
                    // All members cut at the same time, and the sums of each must reach this owner.
                    sleep(period / divisor / 2).await;
                }
                let began = Instant::now();
                let limits = Limits { max_bytes, deadline: began + time, is_leaving: false };
                let Some(bytes) = Box::pin(self.save(limits)).await else { return };
                if bytes > 0 {
                    blocks_at = Some(Instant::now());
                }
                if bytes >= MIN_MEASURED_BYTES {
                    measured_bytes_per_s = Some(bytes as f64 / began.elapsed().as_secs_f64());
                }
            }
        };
        self.leaving.run_until_cancelled(saving).await;
    }

    /// Whether a periodic checkpoint of up to `max_bytes` should have the sums of unfinished batches. Every tile
    /// must be sure to take them, or a batch that outlasts the period would begin again each time (journal 3202).
    async fn should_cut(&self, max_bytes: f64) -> bool {
        let context = self.context.clone();
        context.batches.can_be_cut()
            && self.checkpoints().is_some()
            && self.held_bytes().await as f64 <= max_bytes
            && self.context.scope.blocking(move || context.do_all_tiles_take_cuts()).await
    }

    /// Waits until the leaving members have delivered their batches, or nothing moves.
    async fn await_deliveries(&self) {
        let (mut status, timeouts) = (self.status.subscribe(), self.context.worker.timeouts);
        let mut seen = None;
        while seen.is_none_or(|seen: LastDeliveries| seen.batches_left > 0) {
            let change = status.wait_for(|status| status.last_deliveries != seen);
            let Ok(Ok(now)) = timeout(timeouts.last_deliveries(), change).await else { return };
            seen = now.last_deliveries;
        }
    }

    /// Lets `reader` deliver what it has of its batches, and saves a checkpoint, all within `notice`.
    pub async fn hand_over(&self, reader: &Reader, notice: Duration) {
        let deadline = Instant::now() + notice;
        self.leaving.cancel();
        if self.checkpoints().is_none() {
            return;
        }
        // While deliveries go on, waiting saves reads. But it must leave twice the time that saving takes.
        let wait = async |divisor: u32| {
            let patience = async {
                let saving =
                    Duration::from_secs_f64(self.held_bytes().await as f64 / ASSUMED_BYTES_PER_S);
                sleep((notice * 3 / 4).saturating_sub(2 * saving).max(notice / 10) / divisor).await;
            };
            let (deliveries, patience) = (pin!(self.await_deliveries()), pin!(patience));
            timeout(notice / 2 / divisor, select(deliveries, patience)).await.ok();
        };
        if self.context.batches.can_be_cut() {
            wait(2).await;
            reader.cut_batches_before(deadline);
            wait(2).await;
        } else {
            wait(1).await;
        }
        // A quarter of the time is kept for the index, or for removing the files.
        let max_bytes = 2.0 * ASSUMED_BYTES_PER_S * notice.as_secs_f64();
        let limits = Limits { max_bytes, deadline: deadline - notice / 4, is_leaving: true };
        let saving = async {
            if self.save(limits).await.is_none() {
                self.save(Limits { max_bytes: 0.0, ..limits }).await;
            }
        };
        timeout_at(deadline, Box::pin(saving)).await.ok();
    }

    /// If the member leaves, lets it stage the complete shards that are not `saved`.
    async fn await_staging(&self, saved: &SavedBlocks, limits: Limits) {
        if limits.is_leaving {
            timeout_at(limits.deadline, self.owner.await_staging(saved)).await.ok();
        }
    }

    /// Waits until a leader has listed the inputs, and returns the digest of their versions.
    async fn listed_versions(&self) -> u128 {
        self.status.subscribe().wait_for(|_| self.versions.get().is_some()).await.ok();
        *self.versions.get().expect("it was waited for")
    }

    async fn held_bytes(&self) -> u64 {
        let owner = self.owner.clone();
        self.context.scope.blocking(move || owner.held_bytes()).await
    }

    /// Saves the member's receipts, and its blocks if the `limits` allow. Returns the bytes of the
    /// saved blocks. `None` if it has failed, and then leaves no file.
    async fn save(&self, limits: Limits) -> Option<u64> {
        let Some(checkpoints) = self.checkpoints() else { return Some(0) };
        let (context, held_bytes) = (&self.context, self.held_bytes().await);
        let block_bytes = if held_bytes as f64 <= limits.max_bytes { held_bytes } else { 0 };
        if block_bytes == 0 {
            self.await_staging(&SavedBlocks::default(), limits).await;
            if self.receipts().len() == self.saved_receipts.load(Relaxed) {
                return Some(0);
            }
        }
        let patience = limits.deadline.max(Instant::now() + context.worker.timeouts.peer());
        let asking = async {
            // The leader may commit without this member, and then never sends it the versions.
            while checkpoints.folder.is_wanted().await? {
                let listing = timeout(context.worker.timeouts.peer(), self.listed_versions());
                if let Ok(versions) = listing.await {
                    return Result::<_>::Ok(Some(versions));
                }
            }
            Ok(None)
        };
        let versions = match timeout_at(patience, Box::pin(asking)).await {
            Ok(Ok(Some(versions))) => versions,
            Ok(Ok(None)) => return Some(0),
            Ok(Err(_)) | Err(_) => {
                let reason = "DEST does not answer, or the input is not listed yet".into();
                Event::CheckpointFailed { reason }.emit();
                return Some(0);
            }
        };
        context.report_state.update_now(|pending| pending.has_checkpoint = true);
        let reason = match Box::pin(self.write(checkpoints, versions, block_bytes, limits)).await {
            Ok(Some(bytes)) => return Some(bytes),
            Ok(None) => "there is too little time or memory".into(),
            Err(error) => error.to_string(),
        };
        Event::CheckpointFailed { reason }.emit();
        None
    }

    /// Writes the data files, if about `block_bytes` are to be saved, and then the index.
    async fn write(
        &self,
        checkpoints: &Arc<Checkpoints>,
        versions: u128,
        block_bytes: u64,
        limits @ Limits { deadline, is_leaving, .. }: Limits,
    ) -> Result<Option<u64>> {
        let context = self.context.clone();
        let writes = CheckpointWrites::begin(&context.scope, checkpoints).await?;
        let mut saved = SavedBlocks::default();
        if block_bytes > 0 {
            let saving = self.owner.save_blocks(&writes, block_bytes, deadline, is_leaving);
            let outcome = timeout_at(deadline, saving).await.unwrap_or(Ok(None));
            saved = match outcome {
                Ok(Some(saved)) => saved,
                failed => {
                    writes.give_up().await;
                    return failed.map(|_| None);
                }
            };
            self.await_staging(&saved, limits).await;
        }
        let (SavedBlocks { mut shards, bytes }, receipts) = (saved, self.receipts());
        let receipt_count = receipts.len();
        shards.extend(receipts);
        let hash = move || blocks_hash(&context.attempt, &context.batches);
        let index = Index {
            layout: Layout::of(&self.context.attempt, self.context.gate.is_store_bound()),
            blocks_hash: self.context.scope.blocking(hash).await,
            versions,
            revision: self.revision.fetch_add(1, Relaxed) + 1,
            shards: shards.into_iter().collect(),
        };
        writes.write_index(&index).await?;
        self.saved_receipts.store(receipt_count, Relaxed);
        Event::CheckpointSaved { shards: index.shards.len(), bytes, is_leaving }.emit();
        Ok(Some(bytes))
    }

    /// The shards that this member has staged. Precomputed statistics are not staged in DEST.
    fn receipts(&self) -> Vec<(u32, SavedShard)> {
        let attempt = &self.context.attempt;
        let claim = attempt.claim.filter(|_| !matches!(attempt.reuse, Reuse::Precompute(_)));
        let Some(generation) = claim.map(|claim| claim.generation) else { return Vec::new() };
        let receipts = self.context.report_state.pending().receipts.clone().into_iter();
        receipts
            .map(|receipt| (receipt.shard, SavedShard::Staged { generation, receipt }))
            .collect()
    }
}
