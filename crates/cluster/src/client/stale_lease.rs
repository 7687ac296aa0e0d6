//! Two reasons for a lease that nobody renews, other than that no node runs: its folder is a copy
//! (journal 2758), or its holder has stalled (journal 2760).

use std::{io::ErrorKind, sync::Arc};

use futures::future::join_all;
use gridshift_failure::FailureKind;
use gridshift_runtime::NodeId;
use gridshift_runtime::Rpc;
use tokio::time::timeout;

use super::{CLIENT_RPC_TIMEOUT, Client, route::Route};
use crate::{
    Error,
    election::{Lease, LeaseState},
    protocol::ClientRequest,
};

impl Client {
    /// Refuses a copy of a running cluster's folder, which has the original's keys and addresses.
    /// Unlike another path to the original, it has a lease that nobody renews.
    pub async fn refuse_a_copy(&self) -> Result<(), Error> {
        let (ours, stores) = (&self.store.location, self.host.stores());
        let Some(Lease { holder, cluster: Some(theirs), .. }) = self.held_lease().await else {
            return Ok(());
        };
        // This saves the next call from reading the lease again.
        *self.route.lock() = Some(Route::direct(holder.address.clone()));
        if theirs == *ours
            || stores.resolve_links(&theirs).await? == stores.resolve_links(ours).await?
        {
            return Ok(());
        }
        // The original may have another coordinator by now. Only one with these keys answers.
        let current = match Self::on(self.host.clone(), &theirs) {
            Ok(original) => original.held_lease().await.map(|lease| lease.holder),
            Err(_) => None,
        };
        let address = current.unwrap_or(holder).address;
        let status = ClientRequest::Status.call(&*self.host, &address, CLIENT_RPC_TIMEOUT);
        if !matches!(status.await, Ok(Some(_))) || !self.is_deserted().await? {
            return Ok(());
        }
        let problem = format!(
            "{ours} is a copy of {theirs}, on which its nodes run\n  \
             Nothing was done. Give that folder instead, or shut its nodes down first."
        );
        Err(Error::refused(FailureKind::InvalidRequest, problem))
    }

    /// Refuses a lease in the format of a later release, which does not tell where its holder might be stalled.
    pub async fn check_lease_is_readable(&self) -> Result<(), Error> {
        let newest = self.within_patience(Lease::newest(&self.store)).await?;
        let Some(lease) = newest.and_then(Result::err).filter(|lease| lease.has_later_format)
        else {
            return Ok(());
        };
        let problem = format!(
            "{lease}\n  Nothing was done, since that release's nodes may only have stalled. Run `down` \
             with their version, or add --force if they are gone."
        );
        Err(Error::refused(FailureKind::InvalidRequest, problem))
    }

    /// Records that a cluster without a coordinator is shut down, so that a node leaves if it wakes.
    /// Returns the nodes that its lease names and that have stalled, or `None` if one has taken over.
    pub async fn shut_down_deserted(&self) -> Result<Option<Vec<Arc<str>>>, Error> {
        let newest = self.within_patience(Lease::newest(&self.store)).await?.and_then(Result::ok);
        // The lease also changes if another command shuts the cluster down meanwhile.
        let is_deserted = self.is_deserted().await?;
        if !is_deserted && !self.is_shut_down().await? {
            return Ok(None);
        }
        let Some(last) = newest.filter(|lease| lease.state != LeaseState::ShutDown) else {
            return Ok(Some(Vec::new()));
        };
        if is_deserted {
            let nobody = NodeId(self.host.random());
            self.within_patience(last.try_shut_down(&self.store, nobody)).await?;
        }
        if !self.is_shut_down().await? {
            return Ok(None);
        }
        let addresses = last.relays.into_iter().chain([last.holder.address]);
        let stalled = join_all(addresses.map(|address| self.if_stalled(address))).await;
        Ok(Some(stalled.into_iter().flatten().collect()))
    }

    /// `address`, if it accepts connections and answers nothing. A kernel does so for a process that
    /// is stopped or swapped out.
    pub(super) async fn if_stalled(&self, address: Arc<str>) -> Option<Arc<str>> {
        timeout(CLIENT_RPC_TIMEOUT, tokio::net::TcpStream::connect(&*address)).await.ok()?.ok()?;
        let status = ClientRequest::Status.call(&*self.host, &address, CLIENT_RPC_TIMEOUT).await;
        status.is_err_and(|error| error.kind() == ErrorKind::TimedOut).then_some(address)
    }

    /// `None` also if the lease cannot be read at the first try.
    async fn held_lease(&self) -> Option<Lease> {
        let lease =
            timeout(CLIENT_RPC_TIMEOUT, Lease::newest(&self.store)).await.ok()?.ok()??.ok()?;
        (lease.state == LeaseState::Held).then_some(lease)
    }
}
