//! A node's one port, and how others connect to it (journal 009).
//!
//! ```text
//!                    ┌─ ALPN "h2" ────────────► gRPC ─► Service::handle_call   operator or token
//!           ┌─ TLS ──┤
//!  first ───┤        └─ ALPN "gridshift-frames/N" ────► Service::serve_frames  operator only
//!  byte     └─ plain HTTP ────────────────────────────► Service::serve_page    anyone
//! ```
//!
//! N, and the gRPC method's name, hold the protocol's version. So nothing that another version
//! sends is ever parsed.
//!
//! Until a connection has authenticated, it has a deadline, and counts against a limit
//! ([`limiter`]), in which a node's [`node_proof`] protects its handshake.
//!
//! Only as many clients stay connected as the node has memory for. Any other is answered without a
//! long poll, and told to hang up and call again in a second (journal 781).

mod address;
mod dialer;
mod grpc;
mod limiter;
mod listener;
mod node_proof;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_runtime::Stream;

pub use self::listener::Listener;
pub(crate) use self::{
    address::{advertised, without_port},
    dialer::{Dialer, HANDSHAKE_TIMEOUT},
    grpc::MAX_USER_MESSAGE_BYTES,
    limiter::{ConnectionLimiter, ConnectionSlot},
    listener::{accept_all, listen_on, raise_open_files_limit},
    socket::Socket,
};
use crate::{CallToken, Caller, protocol::versions::PROTOCOL_VERSION};

/// What a [`Listener`] hands its connections to.
///
/// # Notes for implementers
///
/// - The transport authenticates, and the service authorises: any user with a token can send any
///   bytes to [`Self::handle_call`], so check the [`Caller`] for each kind of request.
/// - A token may be revoked while a call waits. Check it again before work that begins late.
/// - Callers retry when a response is lost, so every call must be idempotent.
/// - The methods run on async threads, and must not block.
///
/// ```
/// use bytes::Bytes;
/// use gridshift_cluster::{CallToken, Caller, Service};
/// use gridshift_runtime::Stream;
///
/// /// Echoes the operator's calls.
/// struct Echo;
///
/// #[async_trait::async_trait]
/// impl Service for Echo {
///     async fn handle_call(&self, caller: Caller, _: CallToken, request: Bytes) -> Bytes {
///         if caller == Caller::Operator { request } else { Bytes::new() }
///     }
///
///     async fn serve_frames(&self, _link: Box<dyn Stream>) {}
/// }
/// ```
#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Handles one call. It runs to its end even if the caller stops waiting.
    async fn handle_call(&self, caller: Caller, token: CallToken, request: Bytes) -> Bytes;

    /// Serves a connection for frames. Only a holder of the cluster's identity gets this far.
    async fn serve_frames(&self, link: Box<dyn Stream>);

    /// Serves a plain HTTP connection, from anyone, for a minute at most. By default, closes it.
    /// `is_local` says whether it comes from this machine.
    async fn serve_http(&self, link: Box<dyn Stream>, _is_local: bool) {
        drop(link);
    }
}

/// What a TLS connection carries, as negotiated by ALPN (RFC 7301). Frames have connections of
/// their own, so that calls never queue behind them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum AlpnProtocol {
    Calls,
    Frames,
}

impl AlpnProtocol {
    const ALL: [Self; 2] = [Self::Calls, Self::Frames];

    fn alpn(self) -> Vec<u8> {
        match self {
            Self::Calls => b"h2".into(),
            Self::Frames => format!("gridshift-frames/{PROTOCOL_VERSION}").into(),
        }
    }
}
