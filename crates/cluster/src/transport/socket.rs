//! The TCP socket beneath TLS: how it notices a lost peer, and how it saves system calls.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::AlpnProtocol;

/// How much is read from a socket at once. rustls asks for only 4 KiB (journal 009).
const SOCKET_READ_BYTES: usize = 64 << 10;
/// `TCP_USER_TIMEOUT` for calls: how long sent data may go unacknowledged (journal 009).
const RPC_ACK_TIMEOUT: Duration = Duration::from_secs(5);
/// `TCP_USER_TIMEOUT` for frames: how long sent data may go unacknowledged (journal 009).
const FRAME_ACK_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a connection is idle before TCP sends keepalive probes.
const TCP_KEEPALIVE_IDLE: Duration = Duration::from_secs(10);
/// The time between TCP keepalive probes.
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// A socket that reads ahead, because rustls asks for only 4 KiB at a time.
///
/// The buffer is freed as soon as it is used up, so that hundreds of idle connections hold none.
pub(super) struct Socket {
    tcp: TcpStream,
    ahead: Vec<u8>,
    taken: usize,
}

impl Socket {
    pub(super) fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        Ok(Self { tcp, ahead: Vec::new(), taken: 0 })
    }

    /// Has the kernel close the connection once the peer's machine stops acknowledging
    /// (`TCP_USER_TIMEOUT`, RFC 5482).
    ///
    /// TCP's retransmission backoff doubles for as long as a partition lasts, so an old connection
    /// may sleep for minutes after it heals, while a new one works at once. A peer that is only
    /// busy is safe, because its kernel answers for it, unless it leaves its socket full until the
    /// timeout.
    pub(super) fn set_timeouts(&self, protocol: AlpnProtocol) -> io::Result<()> {
        let ack_timeout = match protocol {
            AlpnProtocol::Calls => RPC_ACK_TIMEOUT,
            AlpnProtocol::Frames => FRAME_ACK_TIMEOUT,
        };
        let probes =
            TcpKeepalive::new().with_time(TCP_KEEPALIVE_IDLE).with_interval(TCP_KEEPALIVE_INTERVAL);
        let socket = SockRef::from(&self.tcp);
        socket.set_tcp_keepalive(&probes)?;
        socket.set_tcp_user_timeout(Some(ack_timeout))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { tcp, ahead, taken } = self.get_mut();
        if ahead.is_empty() {
            ready!(tcp.poll_read_ready(context))?;
            let mut buffer = Vec::with_capacity(SOCKET_READ_BYTES);
            ready!(tokio_util::io::poll_read_buf(Pin::new(tcp), context, &mut buffer))?;
            *ahead = buffer;
        }
        let len = into.remaining().min(ahead.len() - *taken);
        into.put_slice(&ahead[*taken..][..len]);
        *taken += len;
        if *taken == ahead.len() {
            (*ahead, *taken) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
