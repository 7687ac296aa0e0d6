//! The leader's side: which checkpoint is the newest of each shard, and when leaving members save.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use gridshift_events::Event;
use gridshift_runtime::{NodeId, Peer, Scope};
use gridshift_storage::{Result, Version};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::index::{Checkpoints, Index, blocks_hash, can_be_forged, checkpoint_claim};
use crate::{
    Attempt,
    config::Batches,
    wire::{CheckpointStatus, LastDeliveries, NewestCheckpoints, Report, SavedShard},
};

/// How many indexes are read, or checkpoints removed, at once.
const CONCURRENT_REQUESTS: usize = 16;
/// From so many losses on, members save often for a while after each (journal 2801).
const MIN_CHURN_LOSSES: u32 = 3;

/// What one leader knows about the checkpoints of its sub-shuffle.
pub(crate) struct Catalog {
    scope: Scope,
    attempt: Arc<Attempt>,
    timeouts: Timeouts,
    /// The digest of the inputs' versions, once they are listed.
    versions: watch::Sender<Option<u128>>,
    /// While this is false, DEST is not asked for checkpoints.
    may_exist: AtomicBool,
    /// Whether this leader, or perhaps an earlier one, has let a checkpoint into the attempt.
    may_have_served: AtomicBool,
    /// The members that are leaving, and when each first said so.
    leaving: Mutex<BTreeMap<NodeId, (Instant, LastDeliveries)>>,
    /// When the attempt's first member began.
    began: Mutex<Instant>,
    /// How often the gang has lost members or a leader, and when it last did.
    losses: Mutex<(u32, Instant)>,
    listings_begun: AtomicU64,
    known: tokio::sync::Mutex<Known>,
}

#[derive(Default)]
struct Known {
    blocks_hash: Option<u128>,
    /// Whether a member of this attempt may be writing a checkpoint, which has no index yet.
    may_have_writers: bool,
    /// The checkpoints whose index has been read.
    read: BTreeSet<u64>,
    /// For each shard, the revision and id of its newest checkpoint, and what that has of it.
    newest: BTreeMap<u32, (u64, u64, SavedShard)>,
}

/// Moves `began` back so that it is at least `age` ago, and returns it.
pub(crate) fn backdate(began: &Mutex<Instant>, age: Duration) -> Instant {
    let mut began = began.lock();
    *began = Instant::now().checked_sub(age).unwrap_or(*began).min(*began);
    *began
}

impl Catalog {
    /// For the leader that has `epoch` others before it.
    pub fn new(scope: Scope, attempt: Arc<Attempt>, timeouts: Timeouts, epoch: u32) -> Self {
        let is_resumed = attempt.resumed_order.is_some();
        Self {
            may_exist: (is_resumed || epoch > 0).into(),
            may_have_served: (is_resumed || epoch > 0).into(),
            known: Known { may_have_writers: !is_resumed || epoch > 0, ..Known::default() }.into(),
            versions: watch::Sender::default(),
            leaving: Mutex::default(),
            began: Instant::now().into(),
            losses: (epoch, Instant::now()).into(),
            listings_begun: AtomicU64::default(),
            scope,
            attempt,
            timeouts,
        }
    }

    /// Records the inputs' `versions`, as they were listed when the term began.
    pub fn set_versions(&self, versions: &[Version]) {
        self.versions.send_replace(Some(Version::digest(versions)));
    }

    /// Records that members have gone. Those that go together count once.
    pub fn on_members_lost(&self) {
        let (count, last) = &mut *self.losses.lock();
        if last.elapsed() > self.timeouts.peer() {
            (*count, *last) = (*count + 1, Instant::now());
        }
    }

    fn is_churning(&self) -> bool {
        let (count, last) = *self.losses.lock();
        count >= MIN_CHURN_LOSSES && last.elapsed() < self.timeouts.checkpoint_interval()
    }

    /// What to tell the member of `gang` that has sent `report`.
    ///
    /// Members that leave together save only when all of them have delivered what they have read.
    /// Otherwise each would lack other batches, and all of those would be read again.
    pub fn on_report(&self, report: &Report, gang: &[Peer]) -> CheckpointStatus {
        let last_deliveries = report.is_leaving.then(|| {
            let batches_left = report.reading.len() + report.delivering.len();
            let moved_bytes = report.costs.bytes_read + report.costs.bytes_sent;
            let mut leaving = self.leaving.lock();
            let since = leaving.get(&report.node).map_or_else(Instant::now, |&(since, _)| since);
            leaving.insert(report.node, (since, LastDeliveries { batches_left, moved_bytes }));
            let members = || gang.iter().filter_map(|peer| Some(leaving.get(&peer.id)?.1));
            // The others may have got the same signal, and not have said so yet.
            let is_early = since.elapsed() < self.timeouts.report_interval() / 2;
            let unheard = if is_early { gang.len() - members().count() } else { 0 };
            LastDeliveries {
                batches_left: unheard + members().map(|member| member.batches_left).sum::<usize>(),
                moved_bytes: members().map(|member| member.moved_bytes).sum(),
            }
        });
        self.may_exist.fetch_or(report.is_leaving || report.has_checkpoint, Relaxed);
        let (versions, may_exist) = (*self.versions.borrow(), self.may_exist.load(Relaxed));
        let attempt_age = backdate(&self.began, report.attempt_age).elapsed();
        CheckpointStatus {
            versions,
            may_exist,
            members: gang.len(),
            attempt_age,
            is_churning: self.is_churning(),
            last_deliveries,
        }
    }

    fn open(&self) -> Option<Checkpoints> {
        self.may_exist.load(Relaxed).then(|| Checkpoints::open(self.scope.host(), &self.attempt))?
    }

    /// The newest checkpoints of `shards`, among all that were complete before this call.
    pub async fn find(&self, shards: &[u32]) -> NewestCheckpoints {
        let Some(checkpoints) = self.open() else { return NewestCheckpoints::default() };
        let begun_before = self.listings_begun.load(Relaxed);
        let mut known = self.known.lock().await;
        // Calls that have waited for one listing share the next.
        if self.listings_begun.load(Relaxed) == begun_before
            && let Err(error) = self.refresh(&checkpoints, &mut known).await
        {
            tracing::warn!(%error, "checkpoints cannot be looked up");
        }
        let newest = |shard| known.newest.get(shard).map(|(_, id, saved)| (*id, saved.clone()));
        let has_any = shards.iter().any(|shard| known.newest.contains_key(shard));
        self.may_have_served.fetch_or(has_any, Relaxed);
        NewestCheckpoints {
            revision: known.newest.values().map(|&(revision, ..)| revision).max().unwrap_or(0),
            shards: shards.iter().map(newest).collect(),
        }
    }

    /// Whether the result may rest on a checkpoint that no node has written. It then serves only its own
    /// DEST, whose chunks a forger could write as well.
    pub fn may_be_forged(&self) -> bool {
        can_be_forged(&self.attempt)
            && checkpoint_claim(&self.attempt).is_some()
            && self.may_have_served.load(Relaxed)
    }

    /// Reads the indexes that are new, and removes the checkpoints that are no shard's newest.
    async fn refresh(&self, checkpoints: &Checkpoints, known: &mut Known) -> Result<()> {
        let Checkpoints { folder, cipher } = checkpoints;
        self.listings_begun.fetch_add(1, Relaxed);
        let may_have_writers = std::mem::replace(&mut known.may_have_writers, true);
        let listing = timeout(self.timeouts.checkpoint_lookup(), folder.list()).await;
        let Some(mut listing) = listing.ok().transpose()? else { return Ok(()) };
        let unread = &listing.indexed - &known.read;
        if !unread.is_empty() {
            folder.make_private().await?;
            let expected = (self.blocks_hash(known).await, self.listed_versions().await);
            let read = |id| async move { (id, folder.read_index(id).await) };
            let mut indexes = stream::iter(unread).map(read).buffered(CONCURRENT_REQUESTS);
            while let Some((id, bytes)) = indexes.next().await {
                let bytes = match bytes {
                    Err(error) if error.is_transient() => return Err(error),
                    bytes => bytes.ok().flatten(),
                };
                known.add(id, bytes.and_then(|bytes| Index::decode(cipher, id, bytes)), expected);
            }
        }

        listing.with_data.retain(|id| !may_have_writers || known.read.contains(id));
        for (_, id, saved) in known.newest.values() {
            listing.indexed.remove(id);
            if matches!(saved, SavedShard::Blocks(_)) {
                listing.with_data.remove(id);
            }
        }
        let folder = folder.clone();
        self.scope.spawn(async move {
            let data = stream::iter(listing.with_data).map(|id| folder.remove_data(id));
            data.buffer_unordered(CONCURRENT_REQUESTS).count().await;
            let indexes = stream::iter(listing.indexed).map(|id| folder.remove_index(id));
            indexes.buffer_unordered(CONCURRENT_REQUESTS).count().await;
        });
        Ok(())
    }

    async fn blocks_hash(&self, known: &mut Known) -> u128 {
        if let Some(hash) = known.blocks_hash {
            return hash;
        }
        let attempt = self.attempt.clone();
        let hash = self.scope.blocking(move || blocks_hash(&attempt, &Batches::new(&attempt)));
        *known.blocks_hash.insert(hash.await)
    }

    async fn listed_versions(&self) -> u128 {
        let mut versions = self.versions.subscribe();
        let listed = versions.wait_for(Option::is_some).await.expect("the catalog has the sender");
        listed.expect("it was waited for")
    }

    /// Removes the checkpoints that newer ones replace, for as long as the term lasts.
    pub async fn keep_tidy(&self) {
        loop {
            let usual = self.timeouts.checkpoint_interval() / 2;
            tokio::time::sleep(if self.is_churning() { self.timeouts.peer() } else { usual }).await;
            self.find(&[]).await;
        }
    }

    /// Removes all checkpoints of the sub-shuffle. What is left goes at the job's end.
    pub async fn remove_all(&self) {
        if let Some(checkpoints) = self.open()
            && let Err(error) = checkpoints.folder.remove_all().await
        {
            tracing::warn!(%error, "checkpoints are left until the job ends");
        }
    }
}

impl Known {
    /// Takes in the `index` of the checkpoint `id`, if it has the expected hash of blocks and versions.
    fn add(&mut self, id: u64, index: Option<Index>, (blocks_hash, versions): (u128, u128)) {
        self.read.insert(id);
        let reason = match index {
            None => "its index is damaged, or of another task",
            Some(index) if index.blocks_hash != blocks_hash => "it has other batches",
            Some(index) if index.versions != versions => "the input has changed",
            Some(Index { revision, shards, .. }) => {
                for (shard, saved) in shards {
                    if self.newest.get(&shard).is_none_or(|&(newest, ..)| newest < revision) {
                        self.newest.insert(shard, (revision, id, saved));
                    }
                }
                return;
            }
        };
        Event::CheckpointDiscarded { reason: reason.into() }.emit();
    }
}
