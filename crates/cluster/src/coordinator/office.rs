//! Holding the lease, and knowing when to give it up.

use std::sync::Arc;

use gridshift_events::Event;
use tokio::time::{Instant, sleep, timeout};

use super::{Coordinator, fitting::largest};
use crate::{
    Error,
    lease::{Lease, LeaseState},
};

impl Coordinator {
    pub fn is_in_office(&self) -> bool {
        self.office.lock().is_some()
    }

    /// Whether this node should leave the next term to others.
    pub fn was_cut_off_lately(&self) -> bool {
        self.cut_off.lock().is_some_and(|at| at.elapsed() < self.timeouts.election_abstention())
    }

    /// Gives up the lease, so that nobody waits for it to go stale.
    pub async fn retire(&self) {
        while self.view(|s| s.shutting_down && !s.census.nodes.is_empty()) == Some(true) {
            sleep(self.timeouts.coordinator_poll_interval()).await;
        }
        self.retiring.cancel();
        self.scope.within(std::future::pending::<()>()).await;
    }

    /// Leaves the next term to others, and never returns.
    pub(super) async fn step_down(&self) {
        *self.cut_off.lock() = Some(Instant::now());
        self.retiring.cancel();
        std::future::pending::<()>().await;
    }

    /// Renews the lease for as long as this node should hold it, and then leaves office.
    pub(super) async fn keep_lease(self: Arc<Self>, mut lease: Lease) {
        let mut renewed = Instant::now();
        // Without the store it can neither take a job nor end one, and another node may have it.
        while renewed.elapsed() < self.timeouts.lease_renewal_failure() {
            let retiring =
                timeout(self.timeouts.lease_renewal_interval(), self.retiring.cancelled()).await;
            match timeout(self.timeouts.peer(), self.renew(&mut lease, retiring.is_ok())).await {
                Ok(Ok(true)) => renewed = Instant::now(),
                Ok(Ok(false)) => break,
                _ if retiring.is_ok() => break,
                failure => tracing::warn!(?failure, "cannot renew the lease"),
            }
        }
        Event::CoordinatorSteppedDown { term: self.term }.emit();
        self.office.lock().take();
    }

    /// Whether this node still holds the lease.
    async fn renew(&self, lease: &mut Lease, retiring: bool) -> Result<bool, Error> {
        let (superseded, pleaders) = futures::try_join!(
            Lease::is_superseded(&self.folder, self.term),
            lease.pleaders(&self.folder)
        )?;
        if superseded {
            return Ok(false);
        }
        self.view(|scheduler| {
            lease.nodes = scheduler.nodes_expected();
            let live = scheduler.census.sizes();
            lease.largest_nodes = largest(&[scheduler.departures.awaited(&live), live].concat());
            if scheduler.is_cut_off(Instant::now(), &pleaders) {
                *self.cut_off.lock() = Some(Instant::now());
                (lease.nodes, lease.state) = (pleaders.len() + 1, LeaseState::Resigned);
            }
        });
        if retiring {
            let shut_down = self.view(|scheduler| scheduler.shutting_down) == Some(true);
            lease.state = if shut_down { LeaseState::ShutDown } else { LeaseState::Resigned };
        }
        lease.renew(&self.folder).await?;
        Ok(lease.state == LeaseState::Held)
    }
}
