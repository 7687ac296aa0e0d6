//! A newest lease that cannot be followed: it is unreadable, or its holder speaks another protocol.
//!
//! A live holder rewrites its lease twice a second, which repairs damage and shows in the listing.
//! So such a lease is replaced only after it has been unchanged for long, and then like any other:
//! by put-if-absent of the next term. It is never removed, so no term is given twice (journal 047).

use std::sync::Arc;

use gridshift_runtime::Peer;
use gridshift_tuning::Timeouts;
use object_store::ObjectMeta;
use tokio::time::Instant;

use super::{Lease, LeaseState, lease::lease_key};
use crate::{
    Error,
    meta_store::{MetaStore, UnreadableRecord},
    protocol::versions::{LEASE_FORMAT, PROTOCOL_VERSION},
};

/// A lease that is damaged, or of another version, expires after this many missed renewals. This is the
/// longest wait, so that nodes which can read it take over first.
const MISSED_RENEWALS_IF_UNUSABLE: u32 = 12;
/// A holder that is leaving changes its lease once more, so one change does not show that it stays.
const MIN_CHANGES_OF_LIVE_HOLDER: u32 = 2;

/// A lease that this program cannot follow. Its file name still gives its term.
pub(crate) struct UnusableLease {
    term: u64,
    /// The lease's entry in the listing, which changes with every write.
    pub file: Box<ObjectMeta>,
    pub problem: String,
    pub is_other_version: bool,
    /// Set if a later release has written it in a format of which nothing can be read.
    pub has_later_format: bool,
    pub is_shut_down: bool,
    /// The address of its holder, if it can be decoded and is held.
    pub address: Option<Arc<str>>,
}

impl UnusableLease {
    /// The lease that was `read` from the `file` of `term`, if this program can follow it.
    pub(super) fn check(
        term: u64,
        file: ObjectMeta,
        read: Result<Option<Result<Lease, UnreadableRecord>>, Error>,
    ) -> Result<Lease, Self> {
        let address = match &read {
            Ok(Some(Ok(Lease { state: LeaseState::Held, holder, .. }))) => {
                Some(holder.address.clone())
            }
            _ => None,
        };
        let has_later_format = matches!(&read,
            Ok(Some(Err(UnreadableRecord::OtherFormat { format, .. }))) if *format > LEASE_FORMAT);
        let (problem, is_other_version, is_shut_down) = match read {
            Ok(Some(Ok(lease))) if lease.term != term => {
                ("it names another term".into(), false, false)
            }
            Ok(Some(Ok(lease))) if lease.protocol == PROTOCOL_VERSION => return Ok(lease),
            Ok(Some(Ok(Lease { release, protocol, state, .. }))) => {
                let problem =
                    format!("it was written by gridshift {release}, with protocol {protocol}");
                (problem, true, state == LeaseState::ShutDown)
            }
            Ok(Some(Err(problem))) => (
                problem.to_string(),
                matches!(problem, UnreadableRecord::OtherFormat { .. }),
                false,
            ),
            Ok(None) => ("it is listed, but absent".into(), false, false),
            Err(error) => (error.to_string(), false, false),
        };
        Err(Self {
            term,
            file: file.into(),
            problem,
            is_other_version,
            has_later_format,
            is_shut_down,
            address,
        })
    }

    /// Tries to create the next term's lease. Whoever does reports this one, if it is damaged.
    pub async fn try_replace(&self, store: &MetaStore, me: &Peer) -> Result<(), Error> {
        let next = Lease::new(self.term + 1, me);
        if store.try_create(&lease_key(next.term), &next).await? && !self.is_other_version {
            store.keep_damaged_copy(&lease_key(self.term), &self.problem).await;
        }
        Ok(())
    }
}

impl std::fmt::Display for UnusableLease {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} cannot be used: {}", lease_key(self.term), self.problem)
    }
}

/// Tells whether the holder of an unusable lease is alive, from how that lease changes.
#[derive(Default)]
pub(crate) struct UnusableLeaseWatcher {
    /// The lease's entry in the listing, and when it was first seen so.
    seen: Option<(Box<ObjectMeta>, Instant)>,
    changes_by_other_version: u32,
}

impl UnusableLeaseWatcher {
    /// Fails once `lease` has shown that nodes of another version are running.
    pub fn observe(&mut self, lease: &UnusableLease) -> Result<(), Error> {
        let has_changed = self.seen.take_if(|(file, _)| *file != lease.file).is_some();
        if self.seen.is_none() {
            tracing::warn!("{lease}");
            self.seen = Some((lease.file.clone(), Instant::now()));
        }
        self.changes_by_other_version += u32::from(has_changed && lease.is_other_version);
        if self.changes_by_other_version >= MIN_CHANGES_OF_LIVE_HOLDER && !lease.is_shut_down {
            return Err(Error::Incompatible(lease.to_string()));
        }
        Ok(())
    }

    /// Whether the lease has been unchanged for so long that its holder is taken to be gone.
    pub fn has_expired(&self, timeouts: Timeouts) -> bool {
        let wait = MISSED_RENEWALS_IF_UNUSABLE * timeouts.lease_renewal_interval();
        self.seen.as_ref().is_some_and(|(_, since)| since.elapsed() > wait)
    }
}
