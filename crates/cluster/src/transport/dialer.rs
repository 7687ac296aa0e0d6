//! The calling side: a new connection for each link, and one shared channel for each address.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use gridshift_runtime::Stream;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::{
    net::TcpStream,
    time::{Instant, timeout},
};
use tokio_rustls::TlsConnector;

use super::{AlpnProtocol, HANDSHAKE, grpc::Channel, socket::Socket, tls};
use crate::{
    Token,
    auth::{Credentials, Identity},
};

/// TCP repeats its first packet after 1 s and 3 s, and then not until 7 s: better to start afresh.
const CONNECT: Duration = Duration::from_secs(4);
/// A channel unused for this long is closed, so that a node's connections follow its gangs.
pub(super) const IDLE: Duration = Duration::from_secs(30);
/// So much is encrypted for one system call. Each write wakes the peer, and stops its work.
const WRITE_BYTES: usize = 256 << 10;

pub(crate) struct Dialer {
    calls: TlsConnector,
    frames: TlsConnector,
    token: Option<Token>,
    channels: Arc<Channels>,
}

type Channels = Mutex<BTreeMap<String, CachedChannel>>;
type Opening = Shared<BoxFuture<'static, Result<Channel, Arc<io::Error>>>>;

struct CachedChannel {
    channel: Opening,
    used: Instant,
}

impl Dialer {
    pub(crate) fn new(credentials: &Credentials) -> Self {
        let channels = Arc::default();
        tokio::spawn(close_idle(Arc::downgrade(&channels)));
        Self {
            calls: tls::connector(credentials, AlpnProtocol::Calls),
            frames: tls::connector(credentials, AlpnProtocol::Frames),
            token: match credentials {
                Credentials::Operator(_) => None,
                Credentials::User { token, .. } => Some(token.clone()),
            },
            channels,
        }
    }

    pub(crate) async fn link(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        dial(&self.frames, address, AlpnProtocol::Frames).await
    }

    /// Never repeats a request: only the caller knows whether that is safe.
    pub(crate) async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes> {
        let channel = self.channel(address).await;
        let channel = channel.map_err(|error| io::Error::new(error.kind(), error))?;
        channel.call(self.token.as_ref(), request).await
    }

    fn channel(&self, address: &str) -> Opening {
        let mut channels = self.channels.lock();
        if let Some(cached) = channels.get_mut(address).filter(|cached| !cached.is_broken()) {
            cached.used = Instant::now();
            return cached.channel.clone();
        }
        let channel = open(self.calls.clone(), address.to_owned()).boxed().shared();
        // Callers come and go with their deadlines, and a slow handshake must outlast them.
        tokio::spawn(channel.clone().map(drop));
        channels.insert(
            address.into(),
            CachedChannel { channel: channel.clone(), used: Instant::now() },
        );
        channel
    }
}

impl CachedChannel {
    fn is_broken(&self) -> bool {
        self.channel.peek().is_some_and(|opened| opened.as_ref().map_or(true, Channel::is_closed))
    }
}

/// A connection closes once its channel is forgotten and its last call has ended.
async fn close_idle(channels: Weak<Channels>) {
    loop {
        tokio::time::sleep(IDLE / 3).await;
        let Some(channels) = channels.upgrade() else { return };
        channels.lock().retain(|_, cached| cached.used.elapsed() < IDLE);
    }
}

async fn open(connector: TlsConnector, address: String) -> Result<Channel, Arc<io::Error>> {
    let link = dial(&connector, &address, AlpnProtocol::Calls).await?;
    let (channel, connection) = Channel::over(link).await?;
    tokio::spawn(connection.map(drop));
    Ok(channel)
}

async fn dial(
    connector: &TlsConnector,
    address: &str,
    protocol: AlpnProtocol,
) -> io::Result<Box<dyn Stream>> {
    let socket = Socket::new(timeout(CONNECT, TcpStream::connect(address)).await??)?;
    socket.break_on_silence(protocol)?;
    let name = ServerName::try_from(Identity::NAME).map_err(io::Error::other)?;
    match timeout(HANDSHAKE, connector.connect(name, socket)).await? {
        Ok(mut link) => {
            link.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
            Ok(Box::new(link))
        }
        // Something else has taken the port, so the node that was meant is as gone as can be.
        Err(error) if error.kind() == ErrorKind::InvalidData => Err(io::Error::new(
            ErrorKind::ConnectionRefused,
            format!("{address} is not a node of this cluster ({error})"),
        )),
        Err(error) => Err(error),
    }
}
