//! The server side: accepts connections, authenticates them, and hands them to the [`Service`].

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::{
    AlpnProtocol, Service, address,
    dialer::HANDSHAKE_TIMEOUT,
    grpc::{self, AdmittedCall},
    limiter::{ConnectionLimiter, ConnectionSlot},
    node_proof::NodeProof,
    socket::{Socket, defer_accept},
    tls,
};
use crate::{CallToken, Caller, Error, NodeOptions, Token, Tokens, auth::Identity};

/// The pause after a connection could not be accepted.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
/// A connection to the status page is closed after this long.
const MAX_HTTP_CONNECTION_LIFETIME: Duration = Duration::from_mins(1);
/// Enough for every node of the largest cluster to connect to a new coordinator at once.
pub(super) const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 1024;
/// After its handshake, a connection can make a node hold about 400 KiB before it has shown a token.
/// A node keeps one such connection for each so many bytes of its budget.
const MEMORY_BYTES_PER_STRANGER: u64 = 8 << 20;
/// Enough for a team's commands to connect to the smallest node at once.
const MIN_STRANGERS: usize = 48;
const LISTEN_BACKLOG: u32 = 4096;
const MAX_STRANGERS: usize = 512;
/// A client's connection holds about 70 KiB, and at worst three times that. A node lets one client
/// stay connected for each so many bytes of its budget.
const MEMORY_BYTES_PER_CLIENT: u64 = 2 << 20;
const MAX_CLIENTS: usize = 2048;
/// Fewer than a user's concurrent calls, so that long polls leave room for the user's other clients.
const MAX_CLIENTS_PER_USER: usize = 48;
/// How many calls of one connection may wait for their user's permits. A client makes two at most.
const MAX_WAITING_CALLS: usize = 4;
const MAX_HTTP_CONNECTIONS: usize = 128;
/// How many short calls of one user are read and answered at once. A long one counts as several.
const MAX_CONCURRENT_CALLS_PER_USER: usize = 64;
/// The first byte of every TLS connection. That of an HTTP request is a capital letter.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;

/// A node's port, which is bound but not yet served.
pub struct Listener {
    tcp: TcpListener,
    address: String,
    state: Arc<ListenerState>,
}

impl Listener {
    pub(crate) async fn bind(
        options: &NodeOptions,
        identity: &Identity,
        tokens: Tokens,
    ) -> Result<Self, Error> {
        // Even under a low limit on open files, most are left for peers, inputs and spill.
        let max_connections = raise_open_files_limit() / 8;
        let max_strangers = options.capacity().memory_bytes / MEMORY_BYTES_PER_STRANGER;
        let max_strangers = (max_strangers as usize).min(MAX_STRANGERS).min(max_connections);
        let max_clients = (options.capacity().memory_bytes / MEMORY_BYTES_PER_CLIENT) as usize;
        let failed = |cause| Error::Listen { address: options.listen, option: "--listen", cause };
        let tcp = listen(options.listen).map_err(failed)?;
        let bound = tcp.local_addr().map_err(failed)?;
        let state = ListenerState {
            tls: tls::acceptor(identity),
            proof: NodeProof::new(identity),
            tokens: tokens.into(),
            unauthenticated: ConnectionLimiter::new(
                MAX_UNAUTHENTICATED_CONNECTIONS.min(2 * max_connections),
            ),
            strangers: ConnectionLimiter::new(max_strangers.max(MIN_STRANGERS)),
            clients: ConnectionLimiter::new(max_clients.min(MAX_CLIENTS).min(max_connections)),
            http: ConnectionLimiter::new(MAX_HTTP_CONNECTIONS.min(max_connections)),
            permits: Mutex::default(),
        };
        let address = address::advertised(options.advertise.as_deref(), bound).await;
        Ok(Self { tcp, address, state: Arc::new(state) })
    }

    /// The `HOST:PORT` that others should dial.
    pub fn address(&self) -> String {
        self.address.clone()
    }

    /// Serves until the future is dropped, which closes the port and all its connections.
    pub async fn serve(self, service: Arc<dyn Service>) {
        accept_all(&self.tcp, |tcp, peer, disconnect| {
            let has_key = self.state.proof.is_shown_on(&tcp, peer);
            let origin = Origin { address: peer.ip(), has_key };
            Connection::begin(&self.state, origin, disconnect).run(tcp, service.clone())
        })
        .await;
    }
}

/// Has `serve` make a task for each connection to `listener`. The task must end when its token is
/// cancelled, as all are when this future is dropped.
pub(crate) async fn accept_all<Task: Future<Output = ()> + Send + 'static>(
    listener: &TcpListener,
    serve: impl Fn(TcpStream, SocketAddr, CancellationToken) -> Task,
) {
    let stopped = CancellationToken::new();
    let _stop_on_drop = stopped.drop_guard_ref();
    loop {
        match listener.accept().await {
            Ok((tcp, peer)) => {
                tokio::spawn(serve(tcp, peer, stopped.child_token()));
                // A flood of new connections must not run ahead of the handshakes that it evicts.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    listen_on(socket)
}

/// Listens on a `socket` that is bound.
pub(crate) fn listen_on(socket: TcpSocket) -> io::Result<TcpListener> {
    if let Err(error) = defer_accept(&socket, HANDSHAKE_TIMEOUT) {
        tracing::warn!(%error, "silent connections can displace others");
    }
    socket.listen(LISTEN_BACKLOG)
}

/// The usual soft limit of 1,024 is too low for a coordinator. Returns the limit now in force.
pub(crate) fn raise_open_files_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}

/// Whose connections count together before a call has named a user.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    address: IpAddr,
    /// Whether the peer has shown that it holds the cluster's key.
    has_key: bool,
}

/// What all connections share.
struct ListenerState {
    tls: TlsAcceptor,
    proof: NodeProof,
    tokens: Arc<Tokens>,
    /// The connections that are in their handshake.
    unauthenticated: ConnectionLimiter<Origin>,
    /// The connections that may make calls, and are neither a node's nor among the `clients`.
    strangers: ConnectionLimiter<Origin>,
    /// The connections of clients that may stay, and wait in long polls.
    clients: ConnectionLimiter<Caller>,
    http: ConnectionLimiter<IpAddr>,
    permits: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

/// What a handshake has shown the peer to be.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PeerKind {
    Node,
    OperatorsClient,
    /// Anybody else. Each call needs a token.
    Anonymous,
}

/// One accepted connection.
struct Connection {
    state: Arc<ListenerState>,
    peer: IpAddr,
    disconnect: CancellationToken,
    /// Held until the connection has become a node's, one of the clients', or plain HTTP.
    temporary: Mutex<Option<ConnectionSlot<Origin>>>,
    client: Mutex<Option<ConnectionSlot<Caller>>>,
    waiting_calls: Semaphore,
}

impl Connection {
    fn begin(state: &Arc<ListenerState>, from: Origin, disconnect: CancellationToken) -> Arc<Self> {
        let temporary = Mutex::new(Some(state.unauthenticated.admit(from, &disconnect)));
        Arc::new(Self {
            state: state.clone(),
            peer: from.address,
            disconnect,
            temporary,
            client: Mutex::default(),
            waiting_calls: Semaphore::new(MAX_WAITING_CALLS),
        })
    }

    async fn run(self: Arc<Self>, tcp: TcpStream, service: Arc<dyn Service>) {
        let handshake_expired = async {
            sleep(HANDSHAKE_TIMEOUT).await;
            if self.temporary.lock().is_none() {
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            () = self.disconnect.cancelled() => {}
            () = handshake_expired => {}
            served = self.serve(tcp, service) => if let Err(error) = served {
                // Anyone can cause this, so it must not be able to fill a log.
                tracing::debug!(peer = %self.peer, %error, "a connection ended with an error");
            },
        }
    }

    async fn serve(self: &Arc<Self>, tcp: TcpStream, service: Arc<dyn Service>) -> io::Result<()> {
        let mut first = [0];
        tcp.peek(&mut first).await?;
        match first[0] {
            TLS_HANDSHAKE_RECORD => Box::pin(self.serve_tls(tcp, service)).await,
            b'A'..=b'Z' => {
                let _slot = self.state.http.admit(self.peer, &self.disconnect);
                self.temporary.lock().take();
                let own = [tcp.local_addr()?.ip(), Ipv4Addr::LOCALHOST.into()];
                let is_local = own.map(|ip| ip.to_canonical()).contains(&self.peer.to_canonical());
                let serving = service.serve_http(Box::new(tcp), is_local);
                Ok(timeout(MAX_HTTP_CONNECTION_LIFETIME, serving).await?)
            }
            _ => Err(io::Error::other("it speaks neither TLS nor HTTP")),
        }
    }

    async fn serve_tls(
        self: &Arc<Self>,
        tcp: TcpStream,
        service: Arc<dyn Service>,
    ) -> io::Result<()> {
        let mut socket = Socket::new(tcp)?;
        socket.limit_handshake(true);
        let mut link = Box::new(self.state.tls.accept(socket).await?);
        let (socket, session) = link.get_mut();
        socket.limit_handshake(false);
        let chosen = |protocol: &AlpnProtocol| Some(&*protocol.alpn()) == session.alpn_protocol();
        let protocol = AlpnProtocol::ALL.into_iter().find(chosen);
        let protocol = protocol.ok_or_else(|| io::Error::other("it names no protocol"))?;
        socket.set_timeouts(protocol)?;
        // The handshake fails for any certificate but the cluster's.
        let is_operator = session.peer_certificates().is_some();
        // Behind a NAT a node's proof is not valid, and still tells it from a client.
        let has_proof = session.server_name().is_some_and(|name| name != Identity::NAME);
        let peer = match is_operator {
            true if has_proof || protocol == AlpnProtocol::Frames => PeerKind::Node,
            true => PeerKind::OperatorsClient,
            false => PeerKind::Anonymous,
        };
        let origin = Origin { address: self.peer, has_key: is_operator };
        let stranger = || self.state.strangers.admit(origin, &self.disconnect);
        *self.temporary.lock() = (peer != PeerKind::Node).then(stranger);
        match protocol {
            AlpnProtocol::Calls => {
                let connection = self.clone();
                let admit = move |token, permits| connection.clone().admit(peer, token, permits);
                // Boxed, so that a connection in its handshake does not hold this future.
                Box::pin(grpc::serve(link, is_operator, service, admit)).await
            }
            AlpnProtocol::Frames if is_operator => {
                service.serve_frames(link).await;
                Ok(())
            }
            AlpnProtocol::Frames => Err(io::Error::other("only nodes may send frames")),
        }
    }

    /// Authenticates one call. A token is checked each time, so that revoking it affects open
    /// connections too.
    async fn admit(
        self: Arc<Self>,
        peer: PeerKind,
        token: Option<Token>,
        needed_permits: u32,
    ) -> Result<AdmittedCall, Status> {
        // A node sends a token when it relays a user's call.
        if peer != PeerKind::Anonymous && token.is_none() {
            let (caller, mut token) = (Caller::Operator, CallToken::default());
            token.is_crowded = peer == PeerKind::OperatorsClient && !self.may_stay(&caller);
            return Ok(AdmittedCall { caller, token, permit: None });
        }
        let (tokens, refused) =
            (&self.state.tokens, || Status::unauthenticated(CallToken::REVOKED));
        let token = token.ok_or_else(refused)?;
        let user = tokens.user_of(&token).await.map_err(grpc::status_of)?.ok_or_else(refused)?;
        let (caller, mut token) =
            (Caller::User(user.clone()), CallToken::new(tokens.clone(), token));
        token.is_crowded = peer != PeerKind::Node && !self.may_stay(&caller);
        let permit = self.permit(user, needed_permits).await?;
        Ok(AdmittedCall { caller, token, permit: Some(permit) })
    }

    /// Whether this connection is among the clients', or now gets a place there.
    fn may_stay(&self, caller: &Caller) -> bool {
        let mut slot = self.client.lock();
        if slot.is_none() {
            let max_held =
                if *caller == Caller::Operator { MAX_CLIENTS } else { MAX_CLIENTS_PER_USER };
            *slot = self.state.clients.try_admit(caller.clone(), max_held, &self.disconnect);
            self.temporary.lock().take_if(|_| slot.is_some());
        }
        slot.is_some()
    }

    /// Waits for `count` of the permits of `user`.
    async fn permit(&self, user: String, count: u32) -> Result<OwnedSemaphorePermit, Status> {
        let new_permits = || Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS_PER_USER));
        let permits = self.state.permits.lock().entry(user).or_insert_with(new_permits).clone();
        if let Ok(permit) = permits.clone().try_acquire_many_owned(count) {
            return Ok(permit);
        }
        let too_many = |_| Status::resource_exhausted("too many calls wait on this connection");
        let _waiting = self.waiting_calls.try_acquire().map_err(too_many)?;
        Ok(permits.acquire_many_owned(count).await.expect("the semaphore is never closed"))
    }
}
