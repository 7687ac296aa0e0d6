//! The coordinator's lease in CLUSTER, and the votes against its holder.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridshift_runtime::{Capacity, NodeId, Peer};
use gridshift_scheduler::largest_nodes;
use gridshift_storage::Location;
use gridshift_tuning::Timeouts;
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::UnusableLease;
use crate::{
    Error,
    meta_store::{MetaStore, VersionedRecord},
    protocol::versions::{LEASE_FORMAT, PROTOCOL_VERSION, RELEASE},
};

/// How many old leases are kept, so that a slow candidate cannot create one again.
const KEPT_LEASE_TERMS: u64 = 8;
/// The folder of CLUSTER that holds the unreachability votes.
const VOTES: &str = "pleas";

/// The right to coordinate for one term.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lease {
    /// Counts up from 1, as in Raft. The lease with the highest term is the one that counts.
    pub term: u64,
    pub holder: Peer,
    /// Counts up with every write, which shows that the holder is alive.
    pub renewals: u64,
    /// How many nodes a successor should expect to hear from.
    pub nodes: usize,
    /// The capacities of the largest nodes seen recently. A successor waits for those too, before it
    /// decides that a job fits no node.
    pub largest_nodes: Vec<Capacity>,
    /// The holder's own capacity, which a successor so knows even if no renewal was written.
    pub(super) holder_capacity: Option<Capacity>,
    pub state: LeaseState,
    /// The node that the holder has resigned in favour of. Others give it a head start.
    pub successor: Option<NodeId>,
    /// The users for whose jobs the last holders have handed over, and the requests, as `USER/ID`.
    pub(super) handed_over_for: Vec<String>,
    /// The addresses of a few other nodes, for clients that cannot reach the holder. All take turns.
    pub relays: Vec<Arc<str>>,
    /// The holder's `--silence`, which says how long the lease of a live cluster can stay unchanged.
    #[serde(default)]
    pub peer_timeout: Duration,
    /// The holder's name for CLUSTER, by which a client suspects that it has been given a copy.
    #[serde(default)]
    pub cluster: Option<Location>,
    /// The version of the protocol that the holder speaks.
    pub(super) protocol: u32,
    /// The holder's release, for error messages.
    pub(super) release: String,
}

impl VersionedRecord for Lease {
    const FORMAT: u32 = LEASE_FORMAT;
    const MIN_FORMAT: u32 = 5;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LeaseState {
    Held,
    /// The holder has released the lease, so any node may take over at once.
    Resigned,
    /// The cluster was shut down. Its nodes leave, and only new ones may take over.
    ShutDown,
}

pub(super) fn lease_key(term: u64) -> String {
    format!("lease/{term:010}")
}

/// The lease files by term. Files with other names are ignored.
async fn list_terms(store: &MetaStore) -> Result<BTreeMap<u64, ObjectMeta>, Error> {
    let leases = store.list("lease").await?.into_iter().filter_map(|file| {
        let term = file.location.filename()?.parse().ok()?;
        (file.location.as_ref() == lease_key(term) && term < u64::MAX).then_some((term, file))
    });
    Ok(leases.collect())
}

impl Lease {
    /// The lease with the highest term. `None` if no node has ever coordinated.
    pub async fn newest(store: &MetaStore) -> Result<Option<Result<Self, UnusableLease>>, Error> {
        let Some((term, file)) = list_terms(store).await?.pop_last() else { return Ok(None) };
        Ok(Some(UnusableLease::check(term, file, store.read(&lease_key(term)).await)))
    }

    pub(super) fn new(term: u64, holder: &Peer) -> Self {
        Self {
            term,
            holder: holder.clone(),
            renewals: 0,
            nodes: 0,
            largest_nodes: Vec::new(),
            holder_capacity: None,
            state: LeaseState::Held,
            successor: None,
            handed_over_for: Vec::new(),
            relays: Vec::new(),
            peer_timeout: Duration::ZERO,
            cluster: None,
            protocol: PROTOCOL_VERSION,
            release: RELEASE.to_owned(),
        }
    }

    /// Tries to create the lease that follows `last`. Returns the winner's, if it is usable.
    pub async fn try_acquire(
        store: &MetaStore,
        last: Option<&Self>,
        me: &Peer,
        capacity: Capacity,
        timeouts: Timeouts,
    ) -> Result<Option<Self>, Error> {
        let held = last.filter(|last| last.state != LeaseState::ShutDown);
        let nodes = held.map_or(0, |last| last.nodes.saturating_sub(1));
        let known =
            held.iter().flat_map(|last| last.largest_nodes.iter().chain(&last.holder_capacity));
        let lease = Self {
            nodes,
            largest_nodes: largest_nodes(&known.copied().collect::<Vec<_>>()),
            holder_capacity: Some(capacity),
            peer_timeout: timeouts.peer(),
            cluster: Some(store.location.clone()),
            handed_over_for: held.map(|last| last.handed_over_for.clone()).unwrap_or_default(),
            ..Self::new(last.map_or(1, |last| last.term + 1), me)
        };
        store.try_create(&lease_key(lease.term), &lease).await?;
        Ok(Self::newest(store).await?.and_then(Result::ok))
    }

    /// Tries to follow this lease with one that says that the cluster was shut down. Its holder has the
    /// id `nobody`, so that no node takes it for its own.
    pub async fn try_shut_down(&self, store: &MetaStore, nobody: NodeId) -> Result<(), Error> {
        let holder = Peer { id: nobody, ..self.holder.clone() };
        let lease = Self { state: LeaseState::ShutDown, ..Self::new(self.term + 1, &holder) };
        store.try_create(&lease_key(lease.term), &lease).await.map(drop)
    }

    pub(super) async fn renew(&mut self, store: &MetaStore) -> Result<(), Error> {
        self.renewals += 1;
        store.write(&lease_key(self.term), self).await
    }

    /// Whether the holder of `term` released its lease, as it does on a clean exit. A lease that is
    /// absent or damaged counts as a crash.
    ///
    /// A store's error is no answer, so the read is retried for a peer timeout. If it still fails
    /// while the lease of `own_term` can be read, only that one file is affected. It then counts as
    /// damaged, so that it cannot hold up a job for ever.
    pub async fn was_released(
        store: &MetaStore,
        term: u64,
        own_term: u64,
        timeouts: Timeouts,
    ) -> Result<bool, Error> {
        let deadline = Instant::now() + timeouts.peer();
        loop {
            let is_last_try = Instant::now() >= deadline;
            if is_last_try {
                store.read::<Self>(&lease_key(own_term)).await?;
            }
            match store.read::<Self>(&lease_key(term)).await {
                Ok(lease) => {
                    return Ok(matches!(lease, Some(Ok(found)) if found.state != LeaseState::Held));
                }
                Err(_) if is_last_try => return Ok(false),
                Err(_) => sleep(timeouts.store_retry_interval()).await,
            }
        }
    }

    /// Whether there is a lease with a higher term than `term`.
    pub(super) async fn is_superseded(store: &MetaStore, term: u64) -> Result<bool, Error> {
        Ok(list_terms(store).await?.keys().any(|&other| other > term))
    }

    /// The file by which `node` votes that it cannot reach the holder.
    pub(super) fn vote_key(&self, node: NodeId) -> String {
        format!("{VOTES}/{}-{node}", self.term)
    }

    /// The nodes that vote that they cannot reach the holder.
    pub(super) async fn votes(&self, store: &MetaStore) -> Result<Vec<NodeId>, Error> {
        let (names, prefix) = (store.names(VOTES).await?, format!("{}-", self.term));
        Ok(names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).collect())
    }

    /// Removes the votes of earlier terms, and all but their last few leases.
    pub async fn clean_up(&self, store: &MetaStore) -> Result<(), Error> {
        let oldest_kept = self.term.saturating_sub(KEPT_LEASE_TERMS);
        for (&term, _) in list_terms(store).await?.range(..oldest_kept) {
            store.remove(&lease_key(term)).await;
        }
        for name in store.names(VOTES).await? {
            let vote = name.split_once('-').filter(|(_, node)| node.parse::<NodeId>().is_ok());
            let term = vote.and_then(|(term, _)| term.parse::<u64>().ok());
            if term.is_some_and(|term| term < self.term) {
                store.remove(&format!("{VOTES}/{name}")).await;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink, path::PathBuf, sync::Arc, time::Duration};

    use object_store::local::LocalFileSystem;

    use super::*;

    const TIMEOUTS: Timeouts = Timeouts::new(Duration::from_secs(4));

    /// A CLUSTER with a lease of term 1 in some state, and a held one of term 2.
    struct TwoTerms(tempfile::TempDir, MetaStore);

    impl TwoTerms {
        async fn new(state: LeaseState) -> Self {
            let folder = tempfile::tempdir().unwrap();
            let store = MetaStore::on(Arc::new(LocalFileSystem::new_with_prefix(&folder).unwrap()));
            let holder = Peer { id: NodeId(1), address: "".into() };
            Lease { state, ..Lease::new(1, &holder) }.renew(&store).await.unwrap();
            Lease::new(2, &holder).renew(&store).await.unwrap();
            Self(folder, store)
        }

        /// Makes reads of a lease fail, by a link to itself. Returns how to rename it back.
        fn break_reads(&self, term: u64) -> (PathBuf, PathBuf) {
            let path = self.0.path().join(lease_key(term));
            let hidden = path.with_extension("hidden");
            fs::rename(&path, &hidden).unwrap();
            symlink(&path, &path).unwrap();
            (hidden, path)
        }

        async fn was_released(&self) -> Result<bool, Error> {
            Lease::was_released(&self.1, 1, 2, TIMEOUTS).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_passing_store_error_is_taken_for_neither_a_crash_nor_a_clean_exit() {
        for (state, expected) in [(LeaseState::Held, false), (LeaseState::Resigned, true)] {
            let cluster = TwoTerms::new(state).await;
            let (hidden, path) = cluster.break_reads(1);
            let repair = async {
                sleep(TIMEOUTS.peer() / 2).await;
                fs::rename(hidden, path).unwrap();
            };
            assert_eq!(tokio::join!(cluster.was_released(), repair).0.unwrap(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_that_stays_unreadable_counts_as_a_crash_unless_the_whole_store_fails() {
        let cluster = TwoTerms::new(LeaseState::Resigned).await;
        cluster.break_reads(1);
        assert!(!cluster.was_released().await.unwrap());
        cluster.break_reads(2);
        assert!(cluster.was_released().await.is_err());
    }
}
