//! The coordinator's side of the election: renewing its lease, and knowing when to resign.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use gridshift_events::Event;
use gridshift_runtime::NodeId;
use gridshift_scheduler::LeaseUpdate;
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Lease, LeaseState};
use crate::{Error, JobId, meta_store::MetaStore};

/// How often coordinators hand over at once for one user's jobs, until one has lasted for
/// [`Timeouts::handover_memory`]. A user's own server can fail whichever node it likes (journal 411).
const PROMPT_HANDOVERS_PER_USER: usize = 2;
/// For the next one a coordinator must have lasted for [`Timeouts::peer`]. That time doubles with each
/// further one, up to this many times (journal 743).
const MAX_HANDOVER_DOUBLINGS: usize = 5;
/// How often coordinators hand over for one request. Nodes that lack different things each pass the
/// other's probe, and would take turns for ever (journal 957).
const MAX_HANDOVERS_PER_REQUEST: usize = 4;
/// For how many of the last handovers the lease names the request.
const REMEMBERED_REQUESTS: usize = 64;
/// Stands between the user and the id in a request's name.
const REQUEST_SEPARATOR: char = '/';
/// How many other nodes the lease names at a time.
const RELAYS_PER_RENEWAL: usize = 4;

/// This node's hold on the lease of one term.
pub(crate) struct LeaseHolder {
    store: MetaStore,
    timeouts: Timeouts,
    term: u64,
    holder: NodeId,
    acquired_at: Instant,
    renewed_at: Mutex<Instant>,
    /// Dropped when the lease is lost, which ends all of the coordinator's tasks.
    tasks: Mutex<Option<DropGuard>>,
    resignation: CancellationToken,
    /// When the holder stepped down because most nodes could not reach it, or a store failed it alone.
    stepped_down_at: Mutex<Option<Instant>>,
    /// [`Lease::handed_over_for`], as this term began.
    handed_over_for: Vec<String>,
    handover: OnceLock<Handover>,
}

/// To which node the holder is handing over, and why.
struct Handover {
    successor: NodeId,
    user: Option<String>,
    /// A [`request_name`].
    request: Option<String>,
}

/// Clients choose their ids, so the user is part of it.
fn request_name(user: Option<&str>, id: JobId) -> String {
    format!("{}{REQUEST_SEPARATOR}{id}", user.unwrap_or_default())
}

impl LeaseHolder {
    /// Holds a `lease` that was just acquired. `tasks` is dropped when it is lost.
    pub fn new(lease: &Lease, tasks: DropGuard, store: MetaStore, timeouts: Timeouts) -> Self {
        Self {
            store,
            timeouts,
            term: lease.term,
            holder: lease.holder.id,
            acquired_at: Instant::now(),
            renewed_at: Mutex::new(Instant::now()),
            tasks: Mutex::new(Some(tasks)),
            resignation: CancellationToken::new(),
            stepped_down_at: Mutex::default(),
            handed_over_for: lease.handed_over_for.clone(),
            handover: OnceLock::new(),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// This node's id.
    pub fn holder(&self) -> NodeId {
        self.holder
    }

    pub fn acquired_at(&self) -> Instant {
        self.acquired_at
    }

    /// Whether this node still takes itself for the coordinator.
    pub fn is_held(&self) -> bool {
        self.tasks.lock().is_some()
    }

    /// Whether renewals have failed for so long that another node may do better.
    pub fn is_overdue(&self) -> bool {
        self.since_renewal() > self.timeouts.lease_overdue()
    }

    fn since_renewal(&self) -> Duration {
        self.renewed_at.lock().elapsed()
    }

    /// Whether this node has just stepped down, and should leave the next term to others.
    pub fn abstains(&self) -> bool {
        let stepped_down_at = *self.stepped_down_at.lock();
        stepped_down_at.is_some_and(|at| at.elapsed() < self.timeouts.election_abstention())
    }

    /// Has the lease released at once.
    pub fn resign(&self) {
        self.resignation.cancel();
    }

    fn recent_handovers(&self) -> &[String] {
        let is_recent = self.acquired_at.elapsed() < self.timeouts.handover_memory();
        if is_recent { &self.handed_over_for } else { &[] }
    }

    fn handovers_for(&self, name: &str) -> usize {
        self.recent_handovers().iter().filter(|other| *other == name).count()
    }

    /// Whether the request or job `id` of `user` has a handover left.
    pub fn may_hand_over_for(&self, user: Option<&str>, id: JobId) -> bool {
        self.handovers_for(&request_name(user, id)) < MAX_HANDOVERS_PER_REQUEST
    }

    /// When a job of `user` may make this coordinator hand over. `None` if it may at once.
    pub fn delayed_handover_for(&self, user: &str) -> Option<Instant> {
        let doublings = self.handovers_for(user).checked_sub(PROMPT_HANDOVERS_PER_USER)?;
        Some(self.acquired_at + self.timeouts.peer() * (1 << doublings.min(MAX_HANDOVER_DOUBLINGS)))
    }

    /// Resigns in favour of `successor`, for the request `id` of `user` if any, and abstains from the
    /// next election. Never returns: the caller's task is ended.
    pub async fn hand_over(&self, successor: NodeId, user: Option<&str>, id: Option<JobId>) {
        let request = id.map(|id| request_name(user, id));
        self.handover.get_or_init(|| Handover { successor, user: user.map(Into::into), request });
        *self.stepped_down_at.lock() = Some(Instant::now());
        self.resign();
        std::future::pending::<()>().await;
    }

    /// Checks in CLUSTER that there is no newer coordinator. If there is, ends this one's tasks, and
    /// so never returns.
    pub async fn confirm(&self) -> Result<(), Error> {
        if Lease::is_superseded(&self.store, self.term).await? {
            self.tasks.lock().take();
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    /// Renews `lease` until it is released or lost, and then ends the coordinator's tasks. `update`
    /// is given the unreachability votes, and returns `None` until the scheduler has started.
    pub async fn renew_until_lost(
        &self,
        mut lease: Lease,
        update: impl Fn(&[NodeId]) -> Option<LeaseUpdate>,
    ) {
        let timeouts = self.timeouts;
        // Without CLUSTER it can neither accept a job nor end one, and another node may have access.
        while self.since_renewal() < timeouts.lease_renewal_failure() {
            let pause = timeout(timeouts.lease_renewal_interval(), self.resignation.cancelled());
            let is_resigning = pause.await.is_ok();
            match timeout(timeouts.peer(), self.renew(&mut lease, is_resigning, &update)).await {
                Ok(Ok(true)) => *self.renewed_at.lock() = Instant::now(),
                Ok(Ok(false)) => break,
                _ if is_resigning => break,
                failure => tracing::warn!(?failure, "cannot renew the lease"),
            }
        }
        Event::CoordinatorSteppedDown { term: self.term }.emit();
        self.tasks.lock().take();
    }

    /// Writes `lease` once. Returns whether this node still holds it.
    async fn renew(
        &self,
        lease: &mut Lease,
        is_resigning: bool,
        update: impl Fn(&[NodeId]) -> Option<LeaseUpdate>,
    ) -> Result<bool, Error> {
        let store = &self.store;
        let (is_superseded, votes) =
            futures::try_join!(Lease::is_superseded(store, self.term), lease.votes(store))?;
        if is_superseded {
            return Ok(false);
        }
        let mut final_state = LeaseState::Resigned;
        if let Some(update) = update(&votes) {
            (lease.nodes, lease.largest_nodes) = (update.nodes, update.largest_nodes);
            lease.relays = take_turns(&update.other_nodes, lease.renewals);
            if update.is_cut_off {
                *self.stepped_down_at.lock() = Some(Instant::now());
                (lease.nodes, lease.state) = (votes.len() + 1, LeaseState::Resigned);
            }
            if update.is_shutting_down {
                final_state = LeaseState::ShutDown;
            }
        }
        lease.handed_over_for = self.recent_handovers().to_vec();
        if is_resigning {
            lease.state = final_state;
        }
        if let (LeaseState::Resigned, Some(handover)) = (lease.state, self.handover.get()) {
            self.note_handover(handover, lease);
        }
        lease.renew(store).await?;
        Ok(lease.state == LeaseState::Held)
    }

    fn note_handover(&self, Handover { successor, user, request }: &Handover, lease: &mut Lease) {
        lease.successor = Some(*successor);
        let max_counted = PROMPT_HANDOVERS_PER_USER + MAX_HANDOVER_DOUBLINGS;
        let counted = user.clone().filter(|user| self.handovers_for(user) < max_counted);
        let names = &mut lease.handed_over_for;
        names.extend(counted.into_iter().chain(request.clone()));
        let mut requests = (0..names.len()).filter(|&at| names[at].contains(REQUEST_SEPARATOR));
        if let Some(forgotten) = requests.nth_back(REMEMBERED_REQUESTS) {
            names.remove(forgotten);
        }
    }
}

/// Those of the nodes at these `addresses` whose turn it is after so many `renewals`.
fn take_turns(addresses: &[Arc<str>], renewals: u64) -> Vec<Arc<str>> {
    let mut groups = addresses.chunks(RELAYS_PER_RENEWAL);
    groups.nth(renewals as usize % groups.len().max(1)).unwrap_or_default().to_vec()
}

#[cfg(test)]
mod tests {
    use gridshift_runtime::Peer;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_further_handover_for_a_user_waits_twice_as_long() {
        let wait_s = |handovers: usize, user: &str| {
            let mut lease = Lease::new(1, &Peer { id: NodeId(1), address: "".into() });
            lease.handed_over_for = vec!["ada".into(); handovers];
            let (tasks, store) = (CancellationToken::new().drop_guard(), Arc::new(InMemory::new()));
            let timeouts = Timeouts::new(Duration::from_secs(4));
            let holder = LeaseHolder::new(&lease, tasks, MetaStore::on(store), timeouts);
            holder.delayed_handover_for(user).map(|due| (due - Instant::now()).as_secs())
        };
        let of_ada = [1, 2, 3, 7, 50].map(|handovers| wait_s(handovers, "ada"));
        assert_eq!(of_ada, [None, Some(4), Some(8), Some(128), Some(128)]);
        assert_eq!(wait_s(7, "bo"), None);
    }
}
