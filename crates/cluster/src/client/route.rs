//! How a client reaches the coordinator: at the address in the lease, or through another node
//! (journal 746).

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use futures::future::{FutureExt, select_ok};
use gridshift_failure::FailureKind;
use gridshift_runtime::Rpc;
use tokio::time::{sleep, timeout};

use super::{CLIENT_RPC_TIMEOUT, Client};
use crate::{
    Error,
    election::{Lease, UnusableLeaseWatcher},
    protocol::{ClientRequest, ClientResponse, Relay},
};

/// Each relay has this head start on the next, as in Happy Eyeballs (RFC 8305).
const RELAY_STAGGER: Duration = Duration::from_millis(250);

/// The node that a client calls.
pub(super) struct Route {
    address: Arc<str>,
    is_relay: bool,
}

impl Route {
    /// The route to the coordinator at `address`.
    pub fn direct(address: Arc<str>) -> Self {
        Self { address, is_relay: false }
    }
}

/// What the tries of one call have found out.
#[derive(Default)]
pub(super) struct RouteSearch {
    watcher: UnusableLeaseWatcher,
    /// The lease whose holder the last try called in vain.
    unreached: Option<Lease>,
}

impl Client {
    /// Calls the coordinator once. Of the errors, only [`Error::NoCoordinator`] is worth a retry.
    pub(super) async fn call_once(
        &self,
        request: &ClientRequest,
        search: &mut RouteSearch,
    ) -> Result<ClientResponse, Error> {
        let known = self.route.lock().take();
        let routes = match known {
            Some(route) => vec![route],
            None => self.find_routes(search).await?,
        };
        let calls = (0..)
            .zip(routes)
            .map(|(turn, route)| self.call_by(route, request, turn * RELAY_STAGGER).boxed());
        let ((route, response), _) = select_ok(calls).await?;
        *self.route.lock() = Some(route);
        Ok(response)
    }

    async fn call_by(
        &self,
        route: Route,
        request: &ClientRequest,
        delay: Duration,
    ) -> Result<(Route, ClientResponse), Error> {
        let address = &route.address;
        let (answer, refusal) = if route.is_relay {
            sleep(delay).await;
            let left = CLIENT_RPC_TIMEOUT.saturating_sub(delay);
            (self.send(&Relay(request.clone()), address, left).await, "reaches no coordinator")
        } else {
            (self.send(request, address, CLIENT_RPC_TIMEOUT).await, "no longer coordinates")
        };
        match answer {
            Ok(Some(response)) => Ok((route, response)),
            Ok(None) => Err(self.no_coordinator(format!("{address} {refusal}"))),
            Err(error) => Err(match error.kind() {
                ErrorKind::PermissionDenied => {
                    Error::refused(FailureKind::AccessDenied, error.to_string())
                }
                ErrorKind::Unsupported => Error::Incompatible(format!("{address}: {error}")),
                _ => self.no_coordinator(format!("{address}: {error}")),
            }),
        }
    }

    /// Makes one call, with the relayed token if there is one.
    async fn send<Q: Rpc>(
        &self,
        request: &Q,
        address: &str,
        deadline: Duration,
    ) -> io::Result<Q::Response> {
        let Some(token) = &self.relayed_token else {
            return request.call(&*self.host, address, deadline).await;
        };
        let token = token.reveal();
        let calling = self.host.call_for_user(&token, address, request.encode()?);
        Q::decode_response(&timeout(deadline, calling).await??)
    }

    /// At least one route. Relays are tried only if the coordinator has renewed its lease while it
    /// did not answer, since they would slow down the search for a dead one's successor.
    async fn find_routes(&self, search: &mut RouteSearch) -> Result<Vec<Route>, Error> {
        let lease = self.read_lease(&mut search.watcher).await?;
        let is_alive = |old: Lease| old.term == lease.term && old.renewals < lease.renewals;
        if search.unreached.take().is_some_and(is_alive) && !lease.relays.is_empty() {
            let relay = |address| Route { address, is_relay: true };
            return Ok(lease.relays.into_iter().map(relay).collect());
        }
        let address = search.unreached.insert(lease).holder.address.clone();
        Ok(vec![Route::direct(address)])
    }

    async fn read_lease(&self, watcher: &mut UnusableLeaseWatcher) -> Result<Lease, Error> {
        let reason = match Lease::newest(&self.store).await {
            Ok(Some(Ok(lease))) => return Ok(lease),
            Ok(Some(Err(unusable))) => {
                watcher.observe(&unusable)?;
                unusable.to_string()
            }
            Ok(None) => "no node has started".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(self.no_coordinator(reason))
    }
}
