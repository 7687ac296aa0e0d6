//! The answering side: accepts connections, finds out whose they are, and hands them on.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::{
    AlpnProtocol, HANDSHAKE, Service, address,
    grpc::{self, AdmittedCall},
    limiter::{ConnectionLimiter, ConnectionSlot},
    socket::Socket,
    tls,
};
use crate::{Caller, Error, NodeOptions, Token, Tokens, auth::Identity};

/// Room for every node of the largest cluster to greet a new coordinator at once.
pub(super) const STRANGERS: usize = 1024;
const BACKLOG: u32 = 4096;
const USER_CONNECTIONS: usize = 512;
const PAGE_CONNECTIONS: usize = 128;
const PAGE_LIFETIME: Duration = Duration::from_mins(1);
/// How many calls of one user are read and answered at once. The others wait.
const TURNS_OF_A_USER: usize = 64;
/// The first byte of every TLS connection. That of an HTTP request is a capital letter.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;

/// A node's port: open, but not yet served.
pub struct Listener {
    tcp: TcpListener,
    address: String,
    door: Arc<ListenerState>,
}

impl Listener {
    pub(crate) async fn bind(
        options: &NodeOptions,
        identity: &Identity,
        tokens: Tokens,
    ) -> Result<Self, Error> {
        // Even where files are few, most are left for peers, inputs and spill.
        let most_seats = raise_open_files_limit() / 8;
        let failed = |cause| Error::Listen { address: options.listen, cause };
        let tcp = listen(options.listen).map_err(failed)?;
        let bound = tcp.local_addr().map_err(failed)?;
        let door = ListenerState {
            tls: tls::acceptor(identity),
            tokens,
            strangers: ConnectionLimiter::new(STRANGERS.min(2 * most_seats)),
            users: ConnectionLimiter::new(USER_CONNECTIONS.min(most_seats)),
            pages: ConnectionLimiter::new(PAGE_CONNECTIONS.min(most_seats)),
            turns: Mutex::default(),
        };
        let address = address::advertised(options.advertise.as_deref(), bound).await;
        Ok(Self { tcp, address, door: Arc::new(door) })
    }

    /// The `HOST:PORT` that others should dial.
    pub fn address(&self) -> String {
        self.address.clone()
    }

    /// Serves until the future is dropped, which closes the port and all its connections.
    pub async fn serve(self, service: Arc<dyn Service>) {
        let stopped = CancellationToken::new();
        let _stop_on_drop = stopped.drop_guard_ref();
        loop {
            match self.tcp.accept().await {
                Ok((tcp, peer)) => {
                    let visit = Connection::begin(&self.door, peer.ip(), stopped.child_token());
                    tokio::spawn(visit.run(tcp, service.clone()));
                    // A flood of arrivals must not run ahead of the handshakes that it evicts.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The usual soft limit of 1,024 is too low for a coordinator. Returns the limit now in force.
fn raise_open_files_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize)
}

/// What all connections share.
struct ListenerState {
    tls: TlsAcceptor,
    tokens: Tokens,
    strangers: ConnectionLimiter<IpAddr>,
    users: ConnectionLimiter<String>,
    pages: ConnectionLimiter<IpAddr>,
    turns: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

/// One connection.
struct Connection {
    door: Arc<ListenerState>,
    peer: IpAddr,
    hang_up: CancellationToken,
    /// Held until the connection has shown what it is.
    stranger: Mutex<Option<ConnectionSlot<IpAddr>>>,
    user: Mutex<Option<ConnectionSlot<String>>>,
}

impl Connection {
    fn begin(door: &Arc<ListenerState>, peer: IpAddr, hang_up: CancellationToken) -> Arc<Self> {
        let stranger = Mutex::new(Some(door.strangers.enter(peer, &hang_up)));
        Arc::new(Self { door: door.clone(), peer, hang_up, stranger, user: Mutex::default() })
    }

    async fn run(self: Arc<Self>, tcp: TcpStream, service: Arc<dyn Service>) {
        let overstayed = async {
            sleep(HANDSHAKE).await;
            if self.stranger.lock().is_none() {
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            () = self.hang_up.cancelled() => {}
            () = overstayed => {}
            served = self.serve(tcp, service) => if let Err(error) = served {
                // Anyone can cause this, so it must not be able to fill a log.
                tracing::debug!(peer = %self.peer, %error, "a connection ended badly");
            },
        }
    }

    async fn serve(self: &Arc<Self>, tcp: TcpStream, service: Arc<dyn Service>) -> io::Result<()> {
        let mut first = [0];
        tcp.peek(&mut first).await?;
        match first[0] {
            TLS_HANDSHAKE_RECORD => Box::pin(self.serve_tls(tcp, service)).await,
            b'A'..=b'Z' => {
                let _seat = self.door.pages.enter(self.peer, &self.hang_up);
                self.stranger.lock().take();
                Ok(timeout(PAGE_LIFETIME, service.serve_http(Box::new(tcp))).await?)
            }
            _ => Err(io::Error::other("it speaks neither TLS nor HTTP")),
        }
    }

    async fn serve_tls(
        self: &Arc<Self>,
        tcp: TcpStream,
        service: Arc<dyn Service>,
    ) -> io::Result<()> {
        let link = Box::new(self.door.tls.accept(Socket::new(tcp)?).await?);
        let (socket, session) = link.get_ref();
        let chosen = |protocol: &AlpnProtocol| Some(&*protocol.alpn()) == session.alpn_protocol();
        let protocol = AlpnProtocol::ALL.into_iter().find(chosen);
        let protocol = protocol.ok_or_else(|| io::Error::other("it names no protocol"))?;
        socket.break_on_silence(protocol)?;
        // The handshake fails for any certificate but the cluster's.
        let is_operator = session.peer_certificates().is_some();
        if is_operator {
            self.stranger.lock().take();
        }
        match protocol {
            AlpnProtocol::Calls => {
                let visit = self.clone();
                let admit = move |token| visit.clone().admit(is_operator, token);
                grpc::serve(link, is_operator, service, admit).await
            }
            AlpnProtocol::Frames if is_operator => {
                service.serve_frames(link).await;
                Ok(())
            }
            AlpnProtocol::Frames => Err(io::Error::other("only nodes may send frames")),
        }
    }

    /// A token is checked at every call, so that revoking it reaches open connections too.
    async fn admit(
        self: Arc<Self>,
        is_operator: bool,
        token: Option<Token>,
    ) -> Result<AdmittedCall, Status> {
        if is_operator {
            return Ok(AdmittedCall { caller: Caller::Operator, turn: None });
        }
        let user = self.user_of(token).await?;
        if self.stranger.lock().take().is_some() {
            *self.user.lock() = Some(self.door.users.enter(user.clone(), &self.hang_up));
        }
        let new_turns = || Arc::new(Semaphore::new(TURNS_OF_A_USER));
        let turns = self.door.turns.lock().entry(user.clone()).or_insert_with(new_turns).clone();
        Ok(AdmittedCall { caller: Caller::User(user), turn: turns.acquire_owned().await.ok() })
    }

    async fn user_of(&self, token: Option<Token>) -> Result<String, Status> {
        let refused = || {
            Status::unauthenticated(
                "the token is unknown or revoked: ask the operator for a new one",
            )
        };
        match self.door.tokens.user_of(&token.ok_or_else(refused)?).await {
            Ok(user) => user.ok_or_else(refused),
            Err(error) => {
                tracing::debug!(%error, "cannot check a token");
                Err(Status::unavailable("the cluster cannot read its tokens just now"))
            }
        }
    }
}
