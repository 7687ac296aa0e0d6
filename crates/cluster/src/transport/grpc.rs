//! Control messages: one gRPC method, with bytes in and bytes out.
//!
//! The messages have their own encoding, so there is no protobuf and no generated code.

use std::{
    io::{self, ErrorKind},
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::{Buf, BufMut, Bytes};
use gridshift_runtime::Stream;
use http::uri::{PathAndQuery, Uri};
use http_body_util::BodyExt;
use hyper::{body::Incoming, client::conn::http2::SendRequest};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::sync::OwnedSemaphorePermit;
use tonic::{
    Code, Status,
    body::Body,
    codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
    metadata::AsciiMetadataValue,
};

use super::Service;
use crate::{
    CallToken, Caller, Error, Token,
    protocol::versions::{PROTOCOL_VERSION, RELEASE},
};

/// The HTTP/2 flow-control window of a call between nodes.
const RPC_WINDOW_BYTES: u32 = 4 << 20;
/// How long a waiting call is silent before it sends an HTTP/2 ping, by which the kernel can notice
/// a partition. It is longer than any heartbeat interval (journal 009).
const PING_INTERVAL: Duration = Duration::from_secs(10);
/// The deadline of a ping. Only a paused process takes this long (journal 009).
const PING_TIMEOUT: Duration = Duration::from_secs(20);
const ORIGIN: &str = "https://gridshift";
/// The path of the one gRPC method. Its package names the protocol's version, as is usual in gRPC.
static METHOD: LazyLock<String> =
    LazyLock::new(|| format!("/gridshift.v{PROTOCOL_VERSION}.Node/Call"));
const BEARER: &str = "Bearer ";

const MAX_OPERATOR_MESSAGE_BYTES: usize = 64 << 20;
/// A user's call needs one of that user's permits for each so many bytes of its message.
const PERMIT_BYTES: usize = 32 << 10;
pub(crate) const MAX_USER_MESSAGE_BYTES: usize = 1 << 20;
/// The header in which a call announces its message's length. Without it, a call has one permit.
const LENGTH_HEADER: &str = "gridshift-length";
/// The header of an answer after which the client should hang up, and call again later.
const CROWDED_HEADER: &str = "gridshift-crowded";
/// All that a connection can make a node buffer before its token is checked.
const USER_WINDOW_BYTES: u32 = 64 << 10;
const MAX_OPERATOR_STREAMS: u32 = 4096;
const MAX_USER_STREAMS: u32 = 64;
const MAX_HEADER_BYTES: u32 = 4 << 10;

/// The client end of a connection. Clones share it.
#[derive(Clone)]
pub(super) struct Channel(SendRequest<Body>);

impl Channel {
    /// Returns the channel, and the future that drives its connection until that closes.
    pub(super) async fn over(link: Box<dyn Stream>) -> io::Result<(Self, impl Future + Send)> {
        let (sender, connection) = hyper::client::conn::http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .handshake(TokioIo::new(link))
            .await
            .map_err(io::Error::other)?;
        Ok((Self(sender), connection))
    }

    pub(super) fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    /// Returns the answer, and whether the node has no room for this connection to stay.
    pub(super) async fn call(
        mut self,
        token: Option<&Token>,
        message: Bytes,
    ) -> io::Result<(Bytes, bool)> {
        let length = message.len();
        let mut request = tonic::Request::new(message);
        if let Some(token) = token {
            request.metadata_mut().insert(LENGTH_HEADER, length.into());
            let bearer = format!("{BEARER}{}", token.reveal());
            let mut bearer = AsciiMetadataValue::try_from(bearer).map_err(io::Error::other)?;
            bearer.set_sensitive(true);
            request.metadata_mut().insert(http::header::AUTHORIZATION.as_str(), bearer);
        }
        let send = tower::service_fn(move |request| self.0.send_request(request));
        let mut client = tonic::client::Grpc::with_origin(send, Uri::from_static(ORIGIN))
            .max_decoding_message_size(MAX_OPERATOR_MESSAGE_BYTES);
        let answer = client.unary(request, PathAndQuery::from_static(&METHOD), BytesCodec).await;
        let answer = answer.map(|answer| {
            let is_crowded = answer.metadata().contains_key(CROWDED_HEADER);
            (answer.into_inner(), is_crowded)
        });
        answer.map_err(|status| {
            let kind = match status.code() {
                Code::Unauthenticated => ErrorKind::PermissionDenied,
                Code::OutOfRange => ErrorKind::InvalidInput,
                Code::Unimplemented => ErrorKind::Unsupported,
                _ => ErrorKind::ConnectionAborted,
            };
            if kind == ErrorKind::InvalidInput {
                tracing::error!(error = status.message(), "a message or its answer is too large");
            }
            io::Error::new(kind, status.message())
        })
    }
}

/// A call that is authenticated, and within its user's limit.
pub(super) struct AdmittedCall {
    pub(super) caller: Caller,
    pub(super) token: CallToken,
    /// Limits a user's concurrent calls, and so the memory and the tasks that one user can hold.
    pub(super) permit: Option<OwnedSemaphorePermit>,
}

/// Serves calls until the connection closes. `admit` is first given each call's token and the number
/// of permits that it needs, and nothing of the message is read unless that succeeds.
pub(super) async fn serve<Admission>(
    link: Box<dyn Stream>,
    is_operator: bool,
    service: Arc<dyn Service>,
    admit: impl Fn(Option<Token>, u32) -> Admission + Clone + Send + 'static,
) -> io::Result<()>
where
    Admission: Future<Output = Result<AdmittedCall, Status>> + Send + 'static,
{
    let calls = tower::service_fn(move |request: http::Request<Incoming>| {
        let (admission, service) =
            (admit(token_of(&request), permits_of(&request)), service.clone());
        async move {
            Ok::<_, std::convert::Infallible>(match admission.await {
                Ok(admitted) => answer(service, admitted, request).await,
                Err(refusal) => refusal.into_http(),
            })
        }
    });
    let (window_bytes, max_calls) = if is_operator {
        (RPC_WINDOW_BYTES, MAX_OPERATOR_STREAMS)
    } else {
        (USER_WINDOW_BYTES, MAX_USER_STREAMS)
    };
    hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .initial_stream_window_size(window_bytes)
        .initial_connection_window_size(2 * window_bytes)
        .max_concurrent_streams(max_calls)
        .max_pending_accept_reset_streams(max_calls as usize)
        .max_header_list_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(link), TowerToHyperService::new(calls))
        .await
        .map_err(io::Error::other)
}

async fn answer(
    service: Arc<dyn Service>,
    AdmittedCall { caller, token, permit }: AdmittedCall,
    request: http::Request<Incoming>,
) -> http::Response<Body> {
    if request.uri().path() != *METHOD {
        let version = format!(
            "the node runs gridshift {RELEASE}, and speaks only protocol {PROTOCOL_VERSION}"
        );
        return Status::unimplemented(version).into_http();
    }
    let message_bytes = match caller {
        Caller::Operator => MAX_OPERATOR_MESSAGE_BYTES,
        Caller::User(_) => permits_of(&request) as usize * PERMIT_BYTES,
    };
    let mut server = tonic::server::Grpc::new(BytesCodec).max_decoding_message_size(message_bytes);
    let (permit, is_crowded) = (permit.map(Arc::new), token.is_crowded);
    let method = tower::service_fn(|request: tonic::Request<Bytes>| {
        let (service, caller, permit) = (service.clone(), caller.clone(), permit.clone());
        let token = token.clone();
        // In a task of its own, so that a caller who disconnects cannot leave a request half done.
        let answering = tokio::spawn(async move {
            let _permit = permit;
            // The message may have come long after the headers.
            token.check().await.map_err(status_of)?;
            Ok(tonic::Response::new(service.handle_call(caller, token, request.into_inner()).await))
        });
        async { answering.await.map_err(|_| Status::unavailable("the node is stopping"))? }
    });
    let mut response = server.unary(method, request).await;
    if is_crowded {
        response.headers_mut().insert(CROWDED_HEADER, 1.into());
    }
    let Some(permit) = permit else { return response };
    let unsent = move |bytes| Bytes::from_owner(UnsentAnswer { bytes, _permit: permit.clone() });
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&unsent))))
}

/// An answer that keeps its call's permit until it is sent, since its caller need never read it.
struct UnsentAnswer {
    bytes: Bytes,
    _permit: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for UnsentAnswer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The answer to a call whose token has failed its check.
#[expect(clippy::needless_pass_by_value, reason = "it is given to `map_err`")]
pub(super) fn status_of(error: Error) -> Status {
    if error.is_refusal() {
        return Status::unauthenticated(error.to_string());
    }
    tracing::debug!(%error, "cannot check a token");
    Status::unavailable("the cluster cannot read its tokens just now")
}

fn token_of(request: &http::Request<Incoming>) -> Option<Token> {
    crate::auth::bearer(request.headers())?.parse().ok()
}

fn permits_of(request: &http::Request<Incoming>) -> u32 {
    let header = request.headers().get(LENGTH_HEADER);
    let length = header.and_then(|header| header.to_str().ok()?.parse().ok()).unwrap_or(0_usize);
    // A message that is too long is refused at once, and need not wait for permits.
    let is_allowed = (1..=MAX_USER_MESSAGE_BYTES).contains(&length);
    if is_allowed { length.div_ceil(PERMIT_BYTES) as u32 } else { 1 }
}

/// A gRPC codec that leaves bytes as they are.
struct BytesCodec;

impl BytesCodec {
    /// Small buffers, since most messages are heartbeats, and a thousand calls may be open at once.
    fn small_buffers() -> BufferSettings {
        BufferSettings::new(512, 32 << 10)
    }
}

impl Codec for BytesCodec {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, into: &mut EncodeBuf<'_>) -> Result<(), Status> {
        into.put(message);
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        Self::small_buffers()
    }
}

impl Decoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, from: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(from.copy_to_bytes(from.remaining())))
    }

    fn buffer_settings(&self) -> BufferSettings {
        Self::small_buffers()
    }
}
