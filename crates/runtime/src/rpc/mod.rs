//! Typed remote procedure calls over [`Host::call`].
//!
//! A request is one byte that names its method, and then the request in
//! [postcard](https://postcard.jamesmunns.com/wire-format). A response is postcard alone.

mod long_poll;

use std::{io, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;

pub use self::long_poll::LongPolls;
use crate::{Host, NodeId};

/// The version of all messages between clients, nodes and subprocesses, and of the layout of frames
/// and of the data in them. Only equal versions talk to each other (journal 046).
pub const PROTOCOL_VERSION: u32 = 86;

/// A request that one process sends to another.
///
/// # Notes for implementers
///
/// - Choose a [`METHOD`](Self::METHOD) that no other request has, and add the request to its
///   crate's `schemas` test, which says when [`PROTOCOL_VERSION`] must be raised.
/// - A call that fails may still have been handled, so make the request idempotent.
/// - Postcard encodes by position. Fields can be renamed freely, but not reordered.
///
/// ```
/// use gridshift_runtime::Rpc;
///
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Double(u32);
///
/// impl Rpc for Double {
///     const METHOD: u8 = 200;
///     type Response = u32;
/// }
///
/// // `Double(21).call(host, address, deadline)` does the first and the last of these.
/// let request = Double(21).encode()?;
/// let Double(number) = Double::decode_request(&request).unwrap();
/// let response = Double::encode_response(&(2 * number));
/// assert_eq!(Double::decode_response(&response)?, 42);
/// # Ok::<(), std::io::Error>(())
/// ```
pub trait Rpc: Serialize + DeserializeOwned + Sync {
    /// The request's first byte on the wire.
    const METHOD: u8;
    /// What the server sends back.
    type Response: Serialize + DeserializeOwned;

    /// Sends this request to the node at `address`, and waits at most `deadline` for the response.
    fn call(
        &self,
        host: &dyn Host,
        address: &str,
        deadline: Duration,
    ) -> impl Future<Output = io::Result<Self::Response>> + Send {
        async move {
            Self::decode_response(&timeout(deadline, host.call(address, self.encode()?)).await??)
        }
    }

    /// The bytes of this request.
    fn encode(&self) -> io::Result<Bytes> {
        Ok(postcard::to_extend(self, vec![Self::METHOD]).map_err(io::Error::other)?.into())
    }

    /// Decodes `request`. `None` if it is for another method, or malformed.
    fn decode_request(request: &[u8]) -> Option<Self> {
        postcard::from_bytes(request.strip_prefix(&[Self::METHOD])?).ok()
    }

    /// The bytes of `response`.
    fn encode_response(response: &Self::Response) -> Bytes {
        postcard::to_stdvec(response).expect("responses are plain data").into()
    }

    /// Decodes the bytes that the server sent back.
    fn decode_response(response: &[u8]) -> io::Result<Self::Response> {
        postcard::from_bytes(response).map_err(io::Error::other)
    }
}

/// A liveness probe, which any node answers with its id.
///
/// A node whose report got no response sends this until it gets one, and only then reports again.
/// So a node that can send but not receive falls silent, and is replaced like any failed node.
#[derive(Serialize, Deserialize)]
pub struct Probe;

impl Rpc for Probe {
    const METHOD: u8 = 0;
    type Response = NodeId;
}
