//! Carrying frames between nodes.
//!
//! ```text
//!   reader ── header ── body ─────────────────────────►  owner
//!                 the body is read only once the owner's pool gives credit for it
//!   reader ◄─ working ─ working ─ done, cut-offs ──────  owner
//! ```
//!
//! A link carries one frame at a time, and a reader keeps a frame's room until it is acknowledged.
//! So an owner that is short of memory or disk slows its readers, and nothing queues anywhere.
//! An owner that is busy keeps saying so; only one that is silent is given up on.

use std::{collections::BTreeMap, io, pin::pin, sync::Arc, time::Duration};

use gridshift_runtime::{Host, NodeId, Peer, Stream};
use gridshift_tuning::Timeouts;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::wire::frame::{Damaged, Frame, FrameHeader, HEADER_LEN, checksum};

const WORKING: u8 = 0;
const DONE: u8 = 1;
/// An answer begins with `DONE` and its length.
const PREFIX_LEN: usize = 1 + size_of::<u64>();

/// Links to a peer that has not been sent to for this long are closed.
const IDLE_FOR: Duration = Duration::from_secs(20);

/// The cut-offs of one tile, on their way back to a reader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Feedback {
    pub tile: u32,
    pub ownership: u64,
    pub values: bytes::Bytes,
}

/// A node's outgoing links, shared by all its attempts.
pub(crate) struct Links {
    silence: Duration,
    peers: Mutex<BTreeMap<NodeId, Arc<PeerLinks>>>,
}

struct PeerLinks {
    lanes: Semaphore,
    idle: Mutex<Vec<(Instant, Box<dyn Stream>)>>,
}

impl Links {
    pub fn new(silence: Duration) -> Self {
        Self { silence, peers: Mutex::default() }
    }

    /// Hands `frame` to `owner`, on one of at most `lanes` links. Sending a frame twice is safe.
    pub async fn deliver(
        &self,
        host: &dyn Host,
        owner: &Peer,
        lanes: usize,
        frame: &Frame,
        longest_answer: u64,
    ) -> io::Result<Vec<Feedback>> {
        let links = self.to(owner.id, lanes);
        let _lane = links.lanes.acquire().await.map_err(io::Error::other)?;
        let mut retries = 1;
        loop {
            let idle = links.idle.lock().pop();
            let reused = idle.is_some();
            let exchange = async {
                let mut link = match idle {
                    Some((_, link)) => link,
                    None => timeout(self.silence, host.connect(&owner.address)).await??,
                };
                let answer = exchange(&mut *link, frame, longest_answer, self.silence).await?;
                links.idle.lock().push((Instant::now(), link));
                Ok::<_, io::Error>(answer)
            };
            match exchange.await {
                Ok(answer) => return Ok(answer),
                // A link that lay idle may have died unnoticed, and a frame may get damaged.
                Err(error)
                    if error.kind() != io::ErrorKind::TimedOut && (reused || retries > 0) =>
                {
                    retries -= u32::from(!reused);
                }
                Err(error) => {
                    // Frames that wait for this peer fail with this one. Later ones start afresh.
                    links.lanes.close();
                    self.peers.lock().retain(|_, links| !links.lanes.is_closed());
                    return Err(error);
                }
            }
        }
    }

    fn to(&self, peer: NodeId, lanes: usize) -> Arc<PeerLinks> {
        let new = || Arc::new(PeerLinks { lanes: Semaphore::new(lanes), idle: Mutex::default() });
        self.peers.lock().entry(peer).or_insert_with(new).clone()
    }

    /// Closes what is no longer used, so that a node's links follow its gangs, not the cluster.
    pub fn trim(&self) {
        self.peers.lock().retain(|_, links| {
            let mut idle = links.idle.lock();
            idle.retain(|(since, _)| since.elapsed() < IDLE_FOR);
            !idle.is_empty() || Arc::strong_count(links) > 1
        });
    }
}

async fn exchange(
    link: &mut dyn Stream,
    frame: &Frame,
    longest_answer: u64,
    silence: Duration,
) -> io::Result<Vec<Feedback>> {
    let (mut from_owner, mut to_owner) = tokio::io::split(link);
    let send = async {
        to_owner.write_all(frame.bytes()).await?;
        to_owner.flush().await
    };
    let listen = async {
        while timeout(silence, from_owner.read_u8()).await?? == WORKING {}
        let len = timeout(silence, from_owner.read_u64_le()).await??;
        if len > longest_answer {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut answer = vec![0; len as usize];
        fill(&mut from_owner, &mut answer, silence).await?;
        open_answer(&answer).map_err(io::Error::other)
    };
    Ok(futures::try_join!(send, listen)?.1)
}

/// `DONE`, the length of the rest, the cut-offs, and their checksum. A cut-off that is raised on
/// its way would drop values that its owner counts on, and nothing later could tell.
pub(crate) fn answer(cutoffs: &[Feedback]) -> Vec<u8> {
    let mut answer =
        postcard::to_extend(cutoffs, vec![DONE; PREFIX_LEN]).expect("cut-offs are plain data");
    answer.extend(checksum(&answer[PREFIX_LEN..]).to_le_bytes());
    let len = (answer.len() - PREFIX_LEN) as u64;
    answer[1..PREFIX_LEN].copy_from_slice(&len.to_le_bytes());
    answer
}

pub(crate) fn open_answer(answer: &[u8]) -> Result<Vec<Feedback>, Damaged> {
    let intact =
        answer.split_last_chunk().filter(|(body, sum)| checksum(body).to_le_bytes() == **sum);
    postcard::from_bytes(intact.ok_or(Damaged)?.0).map_err(|_| Damaged)
}

/// The owner's end of a link: gives each frame's header and unread body to `receive`.
pub(crate) async fn serve(link: Box<dyn Stream>, timeouts: Timeouts, receiver: &impl Receiver) {
    let silence = timeouts.peer();
    let (mut from_reader, mut to_reader) = tokio::io::split(link);
    let served: io::Result<()> = async {
        loop {
            let mut header = [0; HEADER_LEN];
            fill(&mut from_reader, &mut header, 3 * IDLE_FOR).await?;
            let header: FrameHeader = bytemuck::pod_read_unaligned(&header);
            let body = Body { header, link: &mut from_reader, silence };
            let mut receiving = pin!(receiver.receive(body));
            let cutoffs = loop {
                match timeout(timeouts.link_keepalive_interval(), &mut receiving).await {
                    Ok(cutoffs) => break cutoffs?,
                    Err(_) => say(&mut to_reader, &[WORKING], silence).await?,
                }
            };
            say(&mut to_reader, &answer(&cutoffs), silence).await?;
        }
    }
    .await;
    tracing::debug!(?served, "a link closed");
}

/// Whoever decides what becomes of incoming frames.
pub(crate) trait Receiver: Sync {
    fn receive(&self, body: Body<'_>) -> impl Future<Output = io::Result<Vec<Feedback>>> + Send;
}

/// A frame of which only the header has left the socket.
pub(crate) struct Body<'a> {
    pub header: FrameHeader,
    link: &'a mut (dyn AsyncRead + Send + Unpin),
    silence: Duration,
}

impl Body<'_> {
    /// Reads the whole frame into `buffer`, which is as long as the header says.
    pub async fn read(self, buffer: &mut [u8]) -> io::Result<()> {
        let (header, body) = buffer.split_at_mut(HEADER_LEN);
        header.copy_from_slice(bytemuck::bytes_of(&self.header));
        fill(self.link, body, self.silence).await
    }

    /// Reads past a frame that nobody wants.
    pub async fn discard(self) -> io::Result<()> {
        let mut left = self.header.len.saturating_sub(HEADER_LEN as u64);
        let mut bin = vec![0; 16 << 10];
        while left > 0 {
            let len = bin.len().min(left as usize);
            fill(self.link, &mut bin[..len], self.silence).await?;
            left -= len as u64;
        }
        Ok(())
    }
}

/// Reads all of `into`, however slowly it comes, unless nothing comes for `silence`.
async fn fill(
    link: &mut (impl AsyncRead + Unpin + ?Sized),
    mut into: &mut [u8],
    silence: Duration,
) -> io::Result<()> {
    while !into.is_empty() {
        match timeout(silence, link.read(into)).await?? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => into = &mut into[read..],
        }
    }
    Ok(())
}

/// Writes all of `bytes`, however slowly they go, unless nothing goes for `silence`.
async fn say(
    link: &mut (impl AsyncWrite + Unpin),
    bytes: &[u8],
    silence: Duration,
) -> io::Result<()> {
    for part in bytes.chunks(64 << 10) {
        timeout(silence, link.write_all(part)).await??;
    }
    timeout(silence, link.flush()).await?
}
