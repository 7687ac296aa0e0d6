//! Who coordinates.
//!
//! Whoever creates the next term's lease does. A node tries that only when it cannot reach the
//! holder *and* the lease has stopped changing, so one node that is cut off deposes nobody. It
//! leaves a plea instead, and a holder that has more pleas than nodes resigns.
//!
//! A lease that is unreadable, or of another protocol, still has a term in its name, and the
//! listing shows when it changes. So the same rule holds for it: see [`unusable`].
//!
//! Time is only ever measured on one node's own clock, and safety does not rest on any of this:
//! two coordinators waste work, and one manifest wins.

mod unusable;

use std::{collections::BTreeMap, io};

use gridshift_runtime::{Capacity, NodeId, Peer};
use gridshift_tuning::Timeouts;
use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use self::unusable::{UnusableLease, UnusableLeaseWatcher};
use crate::{
    Error,
    envelope::{Record, UNVERSIONED_RELEASE},
    folder::Folder,
    versions::{LEASE_FORMAT, PROTOCOL_VERSION, RELEASE},
};

/// Old leases are kept for a while, so that a slow candidate cannot create one again.
const TERMS_KEPT: u64 = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lease {
    pub term: u64,
    pub holder: Peer,
    pub renewals: u64,
    /// How many nodes a successor should expect to hear from.
    pub nodes: usize,
    /// The sizes of the largest nodes seen lately. A successor waits for those too, before it
    /// says that a job fits no node.
    #[serde(default)]
    pub largest_nodes: Vec<Capacity>,
    pub state: LeaseState,
    /// The version of the protocol that the holder speaks.
    #[serde(default = "unversioned_protocol")]
    protocol: u32,
    /// The holder's release, for messages.
    #[serde(default = "unversioned_release")]
    release: String,
}

fn unversioned_protocol() -> u32 {
    1
}

fn unversioned_release() -> String {
    UNVERSIONED_RELEASE.to_owned()
}

impl Record for Lease {
    const FORMAT: u32 = LEASE_FORMAT;
    const NOTICE_TO_UNVERSIONED: Option<&str> =
        Some("THIS CLUSTER NEEDS GRIDSHIFT 0.2.0 OR NEWER. Upgrade this program.");
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum LeaseState {
    Held,
    Resigned,
    /// The cluster was shut down. Its nodes leave, and only new ones may take over.
    ShutDown,
}

fn key(term: u64) -> String {
    format!("lease/{term:010}")
}

/// The leases by term. Files with other names are ignored.
async fn terms(folder: &Folder) -> Result<BTreeMap<u64, ObjectMeta>, Error> {
    let leases = folder.objects("lease").await?.into_iter().filter_map(|file| {
        let term = file.location.filename()?.parse().ok()?;
        (file.location.as_ref() == key(term) && term < u64::MAX).then_some((term, file))
    });
    Ok(leases.collect())
}

impl Lease {
    /// `None` if no node has ever coordinated.
    pub async fn newest(folder: &Folder) -> Result<Option<Result<Self, UnusableLease>>, Error> {
        let Some((term, file)) = terms(folder).await?.pop_last() else { return Ok(None) };
        Ok(Some(UnusableLease::check(term, file, folder.read(&key(term)).await)))
    }

    fn new(term: u64, holder: &Peer) -> Self {
        let (holder, state) = (holder.clone(), LeaseState::Held);
        let (protocol, release) = (PROTOCOL_VERSION, RELEASE.to_owned());
        Self {
            term,
            holder,
            renewals: 0,
            nodes: 0,
            largest_nodes: Vec::new(),
            state,
            protocol,
            release,
        }
    }

    /// Tries to succeed `last`, and returns the lease of whoever did, if it is usable.
    pub async fn contest(
        folder: &Folder,
        last: Option<&Self>,
        me: &Peer,
    ) -> Result<Option<Self>, Error> {
        let held = last.filter(|last| last.state != LeaseState::ShutDown);
        let nodes = held.map_or(0, |last| last.nodes.saturating_sub(1));
        let largest_nodes = held.map(|last| last.largest_nodes.clone()).unwrap_or_default();
        let lease =
            Self { nodes, largest_nodes, ..Self::new(last.map_or(1, |last| last.term + 1), me) };
        folder.try_create(&key(lease.term), &lease).await?;
        Ok(Self::newest(folder).await?.and_then(Result::ok))
    }

    pub async fn renew(&mut self, folder: &Folder) -> Result<(), Error> {
        self.renewals += 1;
        folder.write(&key(self.term), self).await
    }

    /// Whether the holder of `term` gave its lease up, as it does on a clean exit. If the store will
    /// not say, it is taken to have: a lease that cannot be read must not hold up a job.
    pub async fn was_given_up(folder: &Folder, term: u64) -> bool {
        match folder.read::<Self>(&key(term)).await {
            Ok(Some(Ok(lease))) => lease.state != LeaseState::Held,
            Ok(_) => false,
            Err(_) => true,
        }
    }

    pub async fn is_superseded(folder: &Folder, term: u64) -> Result<bool, Error> {
        Ok(terms(folder).await?.keys().any(|&other| other > term))
    }

    fn plea(&self, node: NodeId) -> String {
        format!("pleas/{}-{node}", self.term)
    }

    /// The nodes that say that they cannot reach the holder.
    pub async fn pleaders(&self, folder: &Folder) -> Result<Vec<NodeId>, Error> {
        let (names, prefix) = (folder.names("pleas").await?, format!("{}-", self.term));
        Ok(names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).collect())
    }

    /// Removes what earlier terms left behind.
    pub async fn tidy(&self, folder: &Folder) -> Result<(), Error> {
        for (&term, _) in terms(folder).await?.range(..self.term.saturating_sub(TERMS_KEPT)) {
            folder.remove(&key(term)).await;
        }
        for name in folder.names("pleas").await? {
            let term = name.split('-').next().and_then(|term| term.parse::<u64>().ok());
            if term.is_some_and(|term| term < self.term) {
                folder.remove(&format!("pleas/{name}")).await;
            }
        }
        Ok(())
    }
}

/// How a coordinator has failed to answer. The less that load could explain it, the sooner it is
/// given up.
#[derive(Clone, Copy)]
pub(crate) enum Absence {
    /// Nobody listens on its port.
    Refused,
    /// Not even its machine answers.
    Unreachable,
    /// It may be paused, or only starved.
    Silent,
}

impl From<io::Error> for Absence {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::ConnectionRefused { Self::Refused } else { Self::Silent }
    }
}

/// A node's watch over a coordinator that does not answer it.
#[derive(Default)]
pub(crate) struct Vigil {
    /// The lease, and when this node first saw it so.
    seen: Option<(Lease, Instant)>,
    /// The term whose holder has failed to answer, and how.
    missed: Option<(u64, Absence)>,
    plea: Option<String>,
}

impl Vigil {
    pub fn miss(&mut self, lease: &Lease, absence: Absence) {
        self.missed = Some((lease.term, absence));
    }

    /// How the holder of `lease` has failed to answer. Its predecessor's failings are not its own.
    pub fn absence(&self, lease: &Lease) -> Option<Absence> {
        self.missed.filter(|&(term, _)| term == lease.term).map(|(_, absence)| absence)
    }

    /// Whether the holder of `lease` is taken to be gone.
    pub fn is_vacant(&mut self, lease: &Lease, timeouts: Timeouts) -> bool {
        let absence = self.absence(lease).unwrap_or(Absence::Silent);
        self.seen.take_if(|(seen, _)| seen != lease);
        let (_, since) = self.seen.get_or_insert_with(|| (lease.clone(), Instant::now()));
        let renewals_missed = match absence {
            Absence::Refused => 2,
            Absence::Unreachable => 4,
            Absence::Silent => 6,
        };
        lease.state != LeaseState::Held
            || since.elapsed() > renewals_missed * timeouts.lease_renewal_interval()
    }

    /// Pleads against the holder of `lease`, if it has been tried.
    pub async fn plead(&mut self, folder: &Folder, lease: &Lease, me: NodeId) -> Result<(), Error> {
        let plea = lease.plea(me);
        if self.absence(lease).is_some() && self.plea.as_ref() != Some(&plea) {
            folder.touch(&plea).await?;
            self.plea = Some(plea);
        }
        Ok(())
    }

    /// The coordinator answers again.
    pub async fn end(&mut self, folder: &Folder) {
        if let Some(plea) = std::mem::take(self).plea {
            folder.remove(&plea).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use gridshift_storage::{Cache, CrashMarkers};
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn nobody_pleads_against_a_successor_before_trying_it() {
        let store = std::sync::Arc::new(InMemory::new());
        let (cache, crash_markers) = (Cache::new(store.clone()), CrashMarkers::new(store.clone()));
        let (location, faults) = ("/cluster".parse().unwrap(), std::sync::Arc::default());
        let folder = Folder { store, location, cache, crash_markers, faults };
        let (holder, me) = (Peer { id: NodeId(1), address: "".into() }, NodeId(2));
        let first = Lease::contest(&folder, None, &holder).await.unwrap().unwrap();
        let second = Lease { term: first.term + 1, ..first.clone() };

        let mut vigil = Vigil::default();
        for (missed, pleaders) in [(&first, vec![]), (&second, vec![me])] {
            vigil.miss(missed, Absence::Silent);
            vigil.plead(&folder, &second, me).await.unwrap();
            assert_eq!(second.pleaders(&folder).await.unwrap(), pleaders);
        }
    }
}
