//! A node's one port, and how others reach it.
//!
//! ```text
//!                    ┌─ ALPN "h2" ────────────► gRPC ─► Service::handle_call        operator or token
//!           ┌─ TLS ──┤
//!  first ───┤        └─ ALPN "gridshift-frames/N" ────► Service::serve_frames  operator only
//!  byte     └─ plain HTTP ────────────────────────────► Service::serve_page    anyone
//! ```
//!
//! N, and the gRPC method's name, hold the protocol's version. So nothing that another version
//! sends is ever parsed.
//!
//! Until a connection has proved whose it is, it has a deadline and a seat in a bounded lobby.

mod address;
mod dialer;
mod grpc;
mod limiter;
mod listener;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_runtime::Stream;

pub(crate) use self::dialer::Dialer;
pub(crate) use self::grpc::USER_MESSAGE_BYTES;
pub use self::listener::Listener;
use crate::{Caller, protocol::versions::PROTOCOL_VERSION};

/// How long either side waits for the other to prove who it is.
const HANDSHAKE: Duration = Duration::from_secs(10);

/// What a node does with those who reach it.
#[async_trait]
pub trait Service: Send + Sync + 'static {
    /// Answers a control message. It runs to its end even if the caller stops waiting.
    async fn handle_call(&self, caller: Caller, request: Bytes) -> Bytes;

    /// Serves a link for frames. Only a holder of the cluster's identity gets this far.
    async fn serve_frames(&self, link: Box<dyn Stream>);

    /// Serves a plain HTTP connection, from anyone, for a minute at most. By default, closes it.
    async fn serve_http(&self, link: Box<dyn Stream>) {
        drop(link);
    }
}

/// What a TLS connection carries. Frames have their own, so that control never queues behind them.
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
