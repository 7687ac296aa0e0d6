//! The port of the HTTPS API, which the nodes of one cluster on one machine share (`SO_REUSEPORT`).
//!
//! The kernel would let another cluster of the same account share it too, and hand it some of the
//! connections. So each node names its port and its cluster in an abstract Unix socket, which lasts
//! exactly as long as its process, and refuses a port that another cluster has named.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{self, UnixListener},
    },
};

use gridshift_storage::Location;
use tokio::net::{TcpSocket, UnixStream};

use crate::{Error, auth::Identity};

const MARKER_PREFIX: &str = "gridshift-https/";

/// A port that is bound, and on which nothing listens yet.
pub struct SharedPort {
    pub(super) socket: TcpSocket,
    /// The address, with the port that the kernel chose if 0 was asked for.
    pub address: SocketAddr,
}

impl SharedPort {
    /// Binds `address`. Nodes can bind it too while this is held.
    pub fn bind(address: SocketAddr) -> Result<Self, Error> {
        let bind = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            // Port 0 with `SO_REUSEPORT` could give a port that other nodes share already.
            socket.set_reuseaddr(address.port() != 0)?;
            socket.set_reuseport(address.port() != 0)?;
            socket.bind(address)?;
            socket.set_reuseaddr(true)?;
            socket.set_reuseport(true)?;
            Ok(Self { address: socket.local_addr()?, socket })
        };
        bind().map_err(|cause| failed(address, cause))
    }

    /// Claims the port for `cluster`, for as long as the returned marker is held.
    pub(super) async fn claim(&self, cluster: &Location) -> Result<UnixListener, Error> {
        let certificate = Identity::load(cluster).await?.certificate;
        let own = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&certificate));
        let claim = async {
            let name = format!("{MARKER_PREFIX}{}/{own}/{:x}", self.address, rand::random::<u64>());
            let marker = UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name)?)?;
            let sockets = tokio::fs::read("/proc/net/unix").await.unwrap_or_default();
            for line in String::from_utf8_lossy(&sockets).lines() {
                let name = line.split_once('@').unwrap_or_default().1;
                if self.claimant_in(name).is_some_and(|other| other != own)
                    && is_own_accounts(name).await
                {
                    return Err(io::Error::new(
                        ErrorKind::AddrInUse,
                        "another cluster listens there",
                    ));
                }
            }
            Ok(marker)
        };
        claim.await.map_err(|cause| failed(self.address, cause))
    }

    /// The cluster that claims this port by the marker with this `name`.
    fn claimant_in<'a>(&self, name: &'a str) -> Option<&'a str> {
        let mut parts = name.strip_prefix(MARKER_PREFIX)?.split('/');
        let (own, other) = (self.address, parts.next()?.parse::<SocketAddr>().ok()?);
        let overlaps =
            own.ip() == other.ip() || own.ip().is_unspecified() || other.ip().is_unspecified();
        parts.next().filter(|_| overlaps && own.port() == other.port())
    }
}

/// Whether this account holds the marker `name`. Any account can take any name, but share no port with us.
async fn is_own_accounts(name: &str) -> bool {
    let holder = UnixStream::connect(format!("\0{name}")).await.and_then(|link| link.peer_cred());
    holder.is_ok_and(|holder| holder.uid() == rustix::process::geteuid().as_raw())
}

pub(super) fn failed(address: SocketAddr, cause: io::Error) -> Error {
    Error::Listen { address, option: "--https", cause }
}
