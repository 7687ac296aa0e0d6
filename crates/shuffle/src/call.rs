//! Control calls: typed questions over the host's plain bytes.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use gridshift_tuning::tuning;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{sync::Notify, time::timeout};

use crate::{Host, NodeId};

/// Covers all messages between clients, nodes and a node's child processes, and the layout of
/// frames and of the data in them. Only equal versions talk to each other. Gridshift 0.1.0 counts as 1.
pub const PROTOCOL_VERSION: u32 = 5;

/// Something that one process asks of another.
pub trait Question: Serialize + DeserializeOwned + Sync {
    /// The first byte on the wire, unique among questions.
    const TOPIC: u8;
    /// What comes back.
    type Answer: Serialize + DeserializeOwned;

    /// Asks the node at `address`, and waits at most `deadline`.
    fn ask(
        &self,
        host: &dyn Host,
        address: &str,
        deadline: Duration,
    ) -> impl Future<Output = io::Result<Self::Answer>> + Send {
        async move { Self::understand(&timeout(deadline, host.call(address, self.encode()?)).await??) }
    }

    /// The question, as it is sent.
    fn encode(&self) -> io::Result<Bytes> {
        Ok(postcard::to_extend(self, vec![Self::TOPIC]).map_err(io::Error::other)?.into())
    }

    /// The answer in `reply`.
    fn understand(reply: &[u8]) -> io::Result<Self::Answer> {
        postcard::from_bytes(reply).map_err(io::Error::other)
    }

    /// The question in `request`, if it is of this kind.
    fn recognise(request: &[u8]) -> Option<Self> {
        postcard::from_bytes(request.strip_prefix(&[Self::TOPIC])?).ok()
    }

    /// An answer, as the asker expects it.
    fn reply(answer: &Self::Answer) -> Bytes {
        postcard::to_stdvec(answer).expect("answers are plain data").into()
    }
}

/// Is anybody there?
///
/// A node whose report went unanswered asks this until it is answered, and only then reports again.
/// So one that is heard but hears nothing falls silent, and is replaced like any other.
#[derive(Serialize, Deserialize)]
pub struct Probe;

impl Question for Probe {
    const TOPIC: u8 = 0;
    type Answer = NodeId;
}

/// How a leader or a coordinator says "report now" to nodes that it never calls.
///
/// A bell carries no news, so a lost ring costs only the wait for the next regular report.
#[derive(Default)]
pub struct Bells(Mutex<BTreeMap<NodeId, Arc<Notify>>>);

impl Bells {
    fn of(&self, node: NodeId) -> Arc<Notify> {
        self.0.lock().entry(node).or_default().clone()
    }

    /// Wakes the node's listener, now or when it next comes.
    pub fn ring(&self, node: NodeId) {
        self.of(node).notify_one();
    }

    /// Waits a while for a ring, and says whether one came.
    pub async fn listen(&self, node: NodeId) -> bool {
        let bell = self.of(node);
        // An earlier listener has lost its caller, and must not swallow the next ring.
        bell.notify_waiters();
        timeout(tuning().gang.long_poll_duration, bell.notified()).await.is_ok()
    }

    /// Forgets the nodes that are gone.
    pub fn retain(&self, is_live: impl Fn(NodeId) -> bool) {
        self.0.lock().retain(|&node, _| is_live(node));
    }

    /// The other end: keeps `listen` open at `address`, and passes every ring on to `news`.
    /// A bell that breaks is news too: whoever rang it may be gone.
    pub async fn relay<Q: Question<Answer = Option<bool>>>(
        host: &dyn Host,
        address: &str,
        listen: Q,
        news: &Notify,
    ) -> std::convert::Infallible {
        let (mut was_broken, mut pause) = (false, tuning().gang.max_long_poll_backoff / 64);
        loop {
            let answer = listen.ask(host, address, tuning().gang.long_poll_duration * 2).await;
            // One that answers, but has no bell, may be just about to hear of its appointment.
            pause = if answer.is_ok() { pause } else { tuning().gang.max_long_poll_backoff };
            let rang = answer.ok().flatten();
            if rang.unwrap_or(!was_broken) {
                news.notify_one();
            }
            was_broken = rang.is_none();
            if was_broken {
                tokio::time::sleep(pause).await;
                pause = tuning().gang.max_long_poll_backoff.min(2 * pause);
            }
        }
    }
}
