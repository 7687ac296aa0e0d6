//! The TCP socket beneath TLS: how it notices a lost peer, and how it saves system calls.

use std::{
    cell::Cell,
    io::{self, IoSlice},
    os::fd::AsRawFd,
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
/// The most that a peer may send in its handshake. Gridshift sends under 1 KiB, and OpenSSL 2 KiB.
const MAX_HANDSHAKE_BYTES: usize = 4 << 10;
/// `TCP_USER_TIMEOUT` for calls: how long sent data may go unacknowledged (journal 009).
const RPC_ACK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a connection is idle before TCP sends keepalive probes.
const TCP_KEEPALIVE_IDLE: Duration = Duration::from_secs(10);
/// The time between TCP keepalive probes.
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

thread_local! {
    /// The buffer that this thread used up last. Allocating one makes glibc consolidate its free lists.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A socket that reads ahead, because rustls asks for only 4 KiB at a time.
///
/// The buffer is given up as soon as it is used up, so that hundreds of idle connections hold none.
pub(crate) struct Socket {
    tcp: TcpStream,
    ahead: Vec<u8>,
    taken: usize,
    /// How much more may be read before the TLS handshake has ended, if that is limited.
    handshake_bytes: Option<usize>,
    /// Whether a read has found that limit reached.
    is_at_limit: bool,
}

impl Socket {
    pub(crate) fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        Ok(Self { tcp, ahead: Vec::new(), taken: 0, handshake_bytes: None, is_at_limit: false })
    }

    /// Limits what the peer can make TLS buffer before its handshake has ended, or lifts the limit.
    pub(crate) fn limit_handshake(&mut self, is_limited: bool) {
        self.handshake_bytes = is_limited.then_some(MAX_HANDSHAKE_BYTES);
    }

    /// Reads up to `left` bytes, and nothing ahead.
    fn poll_read_handshake(
        &mut self,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
        left: usize,
    ) -> Poll<io::Result<()>> {
        if left == 0 {
            if std::mem::replace(&mut self.is_at_limit, true) {
                return Poll::Ready(Err(io::Error::other("its handshake is too long")));
            }
            // TLS reads on into the data that follows. At a pause it sees that its handshake is over.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(into.initialize_unfilled_to(left.min(into.remaining())));
        ready!(Pin::new(&mut self.tcp).poll_read(context, &mut part))?;
        let len = part.filled().len();
        into.advance(len);
        self.handshake_bytes = Some(left - len);
        Poll::Ready(Ok(()))
    }

    /// Has the kernel close a connection for calls once the peer's machine stops acknowledging
    /// (`TCP_USER_TIMEOUT`, RFC 5482).
    ///
    /// TCP's retransmission backoff doubles for as long as a partition lasts, so an old connection
    /// may sleep for minutes after it heals, while a new one works at once. A peer that is only
    /// busy is safe, because its kernel answers for it, unless it leaves its socket full until the
    /// timeout. A busy owner does just that, so links for frames rely on their own keep-alives
    /// (journal 1900).
    pub(super) fn set_timeouts(&self, protocol: AlpnProtocol) -> io::Result<()> {
        let probes =
            TcpKeepalive::new().with_time(TCP_KEEPALIVE_IDLE).with_interval(TCP_KEEPALIVE_INTERVAL);
        let socket = SockRef::from(&self.tcp);
        socket.set_tcp_keepalive(&probes)?;
        socket.set_tcp_user_timeout((protocol == AlpnProtocol::Calls).then_some(RPC_ACK_TIMEOUT))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Some(left) = self.handshake_bytes {
            return self.get_mut().poll_read_handshake(context, into, left);
        }
        let Self { tcp, ahead, taken, .. } = self.get_mut();
        if ahead.is_empty() {
            ready!(tcp.poll_read_ready(context))?;
            let mut buffer = SPARE_BUFFER.take();
            buffer.clear();
            buffer.reserve_exact(SOCKET_READ_BYTES);
            if tokio_util::io::poll_read_buf(Pin::new(tcp), context, &mut buffer)?.is_pending() {
                SPARE_BUFFER.set(buffer);
                return Poll::Pending;
            }
            *ahead = buffer;
        }
        let len = into.remaining().min(ahead.len() - *taken);
        into.put_slice(&ahead[*taken..][..len]);
        *taken += len;
        if *taken == ahead.len() {
            SPARE_BUFFER.set(std::mem::take(ahead));
            *taken = 0;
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

/// Has the kernel keep each new connection to `listener` until its first bytes have come, or `wait`
/// has passed (`TCP_DEFER_ACCEPT`). So a silent connection displaces no other.
pub(super) fn defer_accept(listener: &impl AsRawFd, wait: Duration) -> io::Result<()> {
    let seconds = wait.as_secs() as libc::c_int;
    #[allow(unsafe_code)]
    // SAFETY: the descriptor is open, and the option's value is the integer that it expects.
    let status = unsafe {
        libc::setsockopt(
            listener.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_DEFER_ACCEPT,
            (&raw const seconds).cast(),
            size_of_val(&seconds) as libc::socklen_t,
        )
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
