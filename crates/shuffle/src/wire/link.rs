//! Carrying frames between nodes, with credit-based flow control.
//!
//! ```text
//!   reader ── header ── body ─────────────────────────────────►  owner
//!                 the body is read only once the owner has memory for it
//!   reader ◄─ keep-alive ─ keep-alive ─ acknowledgement, feedback ─  owner
//! ```
//!
//! A link carries one frame at a time, and a reader keeps a frame's memory until it is acknowledged.
//! So an owner that is short of memory or disk slows its readers (backpressure), and no queue grows.
//! A busy owner sends keep-alives. A reader gives up only on one that sends nothing.

use std::{cell::RefCell, collections::BTreeMap, io, pin::pin, sync::Arc, time::Duration};

use gridshift_runtime::{Host, NodeId, Peer, Stream};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
    time::{Instant, timeout},
};
use zstd::bulk::Decompressor;

use crate::wire::frame::{
    BlockHeader, CHECKSUM, CHECKSUM_LEN, CorruptFrame, FEEDBACK_NUMBER, Frame, FrameHeader,
    HEADER_LEN, checksum,
};

/// A link that has not been used for this long is closed.
const IDLE_LINK_LIFETIME: Duration = Duration::from_secs(20);
/// The keep-alive that an owner sends while it works on a frame.
const WORKING: u8 = 0;
const DONE: u8 = 1;
/// An acknowledgement begins with `DONE` and the length of its rest.
const PREFIX_LEN: usize = 1 + size_of::<u64>();

/// The feedback of one tile, on its way back to a reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FeedbackMessage {
    pub tile: u32,
    pub ownership: u64,
    /// The message's place in the tile's schedule, from 1. A later step comes from a larger sample.
    pub step: u8,
    /// Compressed until the reader has them.
    pub bytes: bytes::Bytes,
}

/// Compresses a message for its way to the readers, each of which is sent a copy (journal 156).
pub(crate) fn compress_feedback(message: &[u8]) -> bytes::Bytes {
    let compressed = zstd::bulk::compress(message, 1).expect("zstd takes any bytes");
    compressed.into_boxed_slice().into()
}

/// Undoes [`compress_feedback`]. `None` if the message is malformed, or longer than `max_bytes`.
pub(crate) fn decompress_feedback(bytes: &[u8], max_bytes: u64) -> Option<Vec<u8>> {
    thread_local! {
        /// A new context asks the processor for its features, which traps in a virtual machine.
        static ZSTD: RefCell<Decompressor<'static>> = RefCell::default();
    }
    let len = zstd::zstd_safe::get_frame_content_size(bytes).ok()?;
    let len = len.filter(|&len| len <= max_bytes)? as usize;
    ZSTD.with_borrow_mut(|zstd| zstd.decompress(bytes, len)).ok()
}

impl FeedbackMessage {
    pub fn decompress(self, max_bytes: u64) -> Option<Self> {
        Some(Self { bytes: decompress_feedback(&self.bytes, max_bytes)?.into(), ..self })
    }

    /// The header under which a reader keeps this message, and passes it on to the tile's next owner.
    pub fn block_header(&self) -> BlockHeader {
        let (ownership, tile, len) = (self.ownership, self.tile, self.bytes.len() as u64);
        let mut header =
            BlockHeader { ownership, tile, number: FEEDBACK_NUMBER, len, ..BlockHeader::default() };
        // A message stands for no elements, so their count is free to carry the step.
        header.summary.elements = self.step.into();
        header
    }

    /// The step of the message that has this [`block_header`](Self::block_header).
    pub fn step_in(header: &BlockHeader) -> u8 {
        header.summary.elements as u8
    }
}

/// A node's outgoing links, shared by all its attempts.
pub(crate) struct Links {
    peer_timeout: Duration,
    peers: Mutex<BTreeMap<NodeId, Arc<PeerLinks>>>,
}

struct PeerLinks {
    /// One permit for each link that may be in use.
    permits: Semaphore,
    idle: Mutex<Vec<(Instant, Box<dyn Stream>)>>,
}

impl Links {
    pub fn new(peer_timeout: Duration) -> Self {
        Self { peer_timeout, peers: Mutex::default() }
    }

    /// Sends `frame` to `owner` on one of at most `max_links` links, and returns the feedback in
    /// its acknowledgement. Sending a frame twice is safe.
    pub async fn deliver(
        &self,
        host: &dyn Host,
        owner: &Peer,
        max_links: usize,
        frame: &Frame,
        max_ack_bytes: u64,
    ) -> io::Result<Vec<FeedbackMessage>> {
        let links = self.to(owner.id, max_links);
        let _permit = links.permits.acquire().await.map_err(io::Error::other)?;
        let mut retries = 1;
        loop {
            let idle = links.idle.lock().pop();
            let reused = idle.is_some();
            let attempt = async {
                let mut link = match idle {
                    Some((_, link)) => link,
                    None => timeout(self.peer_timeout, host.connect(&owner.address)).await??,
                };
                let ack = round_trip(&mut *link, frame, max_ack_bytes, self.peer_timeout).await?;
                links.idle.lock().push((Instant::now(), link));
                Ok::<_, io::Error>(ack)
            };
            match attempt.await {
                Ok(ack) => return Ok(ack),
                // An idle link may have died unnoticed, and a frame may be corrupted on its way.
                Err(error)
                    if error.kind() != io::ErrorKind::TimedOut && (reused || retries > 0) =>
                {
                    retries -= u32::from(!reused);
                }
                Err(error) => {
                    // Frames that wait for this peer fail with this one. Later ones start afresh.
                    links.permits.close();
                    self.peers.lock().retain(|_, links| !links.permits.is_closed());
                    return Err(error);
                }
            }
        }
    }

    fn to(&self, peer: NodeId, max_links: usize) -> Arc<PeerLinks> {
        let new =
            || Arc::new(PeerLinks { permits: Semaphore::new(max_links), idle: Mutex::default() });
        self.peers.lock().entry(peer).or_insert_with(new).clone()
    }

    /// Closes idle links, so that a node's links follow its gangs and not the whole cluster.
    pub fn trim(&self) {
        self.peers.lock().retain(|_, links| {
            let mut idle = links.idle.lock();
            idle.retain(|(since, _)| since.elapsed() < IDLE_LINK_LIFETIME);
            !idle.is_empty() || Arc::strong_count(links) > 1
        });
    }
}

async fn round_trip(
    link: &mut dyn Stream,
    frame: &Frame,
    max_ack_bytes: u64,
    peer_timeout: Duration,
) -> io::Result<Vec<FeedbackMessage>> {
    let (mut from_owner, mut to_owner) = tokio::io::split(link);
    let send = async {
        to_owner.write_all(frame.bytes()).await?;
        to_owner.flush().await
    };
    let listen = async {
        while timeout(peer_timeout, from_owner.read_u8()).await?? == WORKING {}
        let len = timeout(peer_timeout, from_owner.read_u64_le()).await??;
        if len > max_ack_bytes {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut ack = vec![0; len as usize];
        read_exact(&mut from_owner, &mut ack, peer_timeout).await?;
        decode_ack(&ack).map_err(io::Error::other)
    };
    Ok(futures::try_join!(send, listen)?.1)
}

/// Encodes an acknowledgement: `DONE`, the length of the rest, the feedback, and its checksum.
/// Corrupt feedback could drop data that its owner counts on, and nothing later could tell.
pub(crate) fn encode_ack(feedback: &[FeedbackMessage]) -> Vec<u8> {
    let mut ack =
        postcard::to_extend(feedback, vec![DONE; PREFIX_LEN]).expect("feedback is plain data");
    ack.extend(checksum(&ack[PREFIX_LEN..]).to_le_bytes());
    let len = (ack.len() - PREFIX_LEN) as u64;
    ack[1..PREFIX_LEN].copy_from_slice(&len.to_le_bytes());
    ack
}

pub(crate) fn decode_ack(ack: &[u8]) -> Result<Vec<FeedbackMessage>, CorruptFrame> {
    let intact = ack.split_last_chunk().filter(|(body, sum)| checksum(body).to_le_bytes() == **sum);
    postcard::from_bytes(intact.ok_or(CorruptFrame)?.0).map_err(|_| CorruptFrame)
}

/// Serves the owner's end of a link: gives each frame to `handler`, with its body still unread.
/// Returns the link if it turns out to be meant for the local cache.
pub(crate) async fn serve(
    link: Box<dyn Stream>,
    timeouts: Timeouts,
    handler: &impl FrameHandler,
) -> Option<Box<dyn Stream>> {
    let peer_timeout = timeouts.peer();
    let (mut from_reader, mut to_reader) = tokio::io::split(link);
    let served: io::Result<()> = async {
        loop {
            let mut header = [0; HEADER_LEN];
            read_exact(&mut from_reader, &mut header, 3 * IDLE_LINK_LIFETIME).await?;
            if header == gridshift_local_cache::PREFACE {
                return Ok(());
            }
            let header: FrameHeader = bytemuck::pod_read_unaligned(&header);
            let body = IncomingFrame { header, link: &mut from_reader, peer_timeout };
            let mut receiving = pin!(handler.receive(body));
            let feedback = loop {
                match timeout(timeouts.link_keepalive_interval(), &mut receiving).await {
                    Ok(feedback) => break feedback?,
                    Err(_) => write_all(&mut to_reader, &[WORKING], peer_timeout).await?,
                }
            };
            write_all(&mut to_reader, &encode_ack(&feedback), peer_timeout).await?;
        }
    }
    .await;
    served.inspect_err(|error| tracing::debug!(%error, "a link closed")).ok()?;
    Some(from_reader.unsplit(to_reader))
}

/// Decides what becomes of incoming frames, and returns the feedback for their acknowledgements.
pub(crate) trait FrameHandler: Sync {
    fn receive(
        &self,
        body: IncomingFrame<'_>,
    ) -> impl Future<Output = io::Result<Vec<FeedbackMessage>>> + Send;
}

/// A frame of which only the header has left the socket.
pub(crate) struct IncomingFrame<'a> {
    pub header: FrameHeader,
    link: &'a mut (dyn AsyncRead + Send + Unpin),
    peer_timeout: Duration,
}

impl IncomingFrame<'_> {
    /// Reads the whole frame into `buffer`, which is as long as the header says.
    pub async fn read(self, buffer: &mut [u8]) -> io::Result<()> {
        let (header, body) = buffer.split_at_mut(HEADER_LEN);
        header.copy_from_slice(bytemuck::bytes_of(&self.header));
        read_exact(self.link, body, self.peer_timeout).await
    }

    /// Reads and discards a frame that nobody wants. Fails if it is damaged, since its header may then
    /// be why, and its reader must not take it for delivered (journal 3566).
    pub async fn discard(self) -> io::Result<()> {
        let mut digest = crc_fast::Digest::new(CHECKSUM);
        digest.update(&bytemuck::bytes_of(&self.header)[CHECKSUM_LEN..]);
        let mut left = self.header.len.saturating_sub(HEADER_LEN as u64);
        let mut discarded = vec![0; left.min(16 << 10) as usize];
        while left > 0 {
            let len = discarded.len().min(left as usize);
            read_exact(self.link, &mut discarded[..len], self.peer_timeout).await?;
            digest.update(&discarded[..len]);
            left -= len as u64;
        }
        let is_intact = digest.finalize() == self.header.checksum;
        is_intact.then_some(()).ok_or_else(|| io::Error::other(CorruptFrame))
    }
}

/// Reads all of `into`, however slowly it comes, unless nothing comes for `peer_timeout`.
async fn read_exact(
    link: &mut (impl AsyncRead + Unpin + ?Sized),
    mut into: &mut [u8],
    peer_timeout: Duration,
) -> io::Result<()> {
    while !into.is_empty() {
        match timeout(peer_timeout, link.read(into)).await?? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => into = &mut into[read..],
        }
    }
    Ok(())
}

/// Writes all of `bytes`, however slowly they go, unless nothing goes for `peer_timeout`.
async fn write_all(
    link: &mut (impl AsyncWrite + Unpin),
    bytes: &[u8],
    peer_timeout: Duration,
) -> io::Result<()> {
    for part in bytes.chunks(64 << 10) {
        timeout(peer_timeout, link.write_all(part)).await??;
    }
    timeout(peer_timeout, link.flush()).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_intact_frame_is_discarded_without_an_error() {
        let body = vec![7; 40_000];
        let len = (HEADER_LEN + body.len()) as u64;
        let mut header = FrameHeader { len, attempt: 8, ..FrameHeader::default() };
        header.checksum = checksum(&[&bytemuck::bytes_of(&header)[CHECKSUM_LEN..], &body].concat());
        let is_discarded = async |header| {
            let peer_timeout = Duration::from_mins(10);
            IncomingFrame { header, link: &mut &body[..], peer_timeout }.discard().await.is_ok()
        };
        assert!(is_discarded(header).await);
        assert!(!is_discarded(FrameHeader { attempt: 9, ..header }).await);
        assert!(!is_discarded(FrameHeader { len: HEADER_LEN as u64, ..header }).await);
    }
}
