//! Two reasons for a lease that nobody renews, other than that no node runs: its folder is a copy
//! (journal 2758), or its holder has stalled (journal 2760).

use std::{io::ErrorKind, sync::Arc};

use gridshift_failure::FailureKind;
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
        let status = ClientRequest::Status.call(&*self.host, &holder.address, CLIENT_RPC_TIMEOUT);
        if !matches!(status.await, Ok(Some(_))) || !self.is_deserted().await? {
            return Ok(());
        }
        let problem = format!(
            "{ours} is a copy of {theirs}, on which its nodes run\n  \
             Nothing was done. Give that folder instead."
        );
        Err(Error::refused(FailureKind::InvalidRequest, problem))
    }

    /// The address of the lease's holder, if that accepts connections and answers nothing. A kernel
    /// does so for a process that is stopped or swapped out.
    pub async fn stalled_coordinator(&self) -> Option<Arc<str>> {
        let address = self.held_lease().await?.holder.address;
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
