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
        unix::net::{self, UnixDatagram},
    },
};

use gridshift_storage::Location;
use tokio::net::TcpSocket;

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
    pub(super) async fn claim(&self, cluster: &Location) -> Result<UnixDatagram, Error> {
        let certificate = Identity::load(cluster).await?.certificate;
        let own = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&certificate));
        let claim = async {
            let name = format!("{MARKER_PREFIX}{}/{own}/{:x}", self.address, rand::random::<u64>());
            let marker = UnixDatagram::bind_addr(&net::SocketAddr::from_abstract_name(name)?)?;
            let sockets = tokio::fs::read("/proc/net/unix").await.unwrap_or_default();
            let is_rival = |line: &str| self.claimant_in(line).is_some_and(|other| other != own);
            if String::from_utf8_lossy(&sockets).lines().any(is_rival) {
                return Err(io::Error::new(ErrorKind::AddrInUse, "another cluster listens there"));
            }
            Ok(marker)
        };
        claim.await.map_err(|cause| failed(self.address, cause))
    }

    /// The cluster that claims this port in a `line` of the kernel's list of Unix sockets.
    fn claimant_in<'a>(&self, line: &'a str) -> Option<&'a str> {
        let mut parts = line.split_once(MARKER_PREFIX)?.1.split('/');
        let (own, other) = (self.address, parts.next()?.parse::<SocketAddr>().ok()?);
        let overlaps =
            own.ip() == other.ip() || own.ip().is_unspecified() || other.ip().is_unspecified();
        parts.next().filter(|_| overlaps && own.port() == other.port())
    }
}

pub(super) fn failed(address: SocketAddr, cause: io::Error) -> Error {
    Error::Listen { address, option: "--https", cause }
}
