//! The process of one command: a client and its private node, as `gridshift run` starts them.

use std::{
    future::pending,
    io,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use gridshift_cluster::{CallToken, Caller, Client, Node, NodeInfo, Service, Sharing};
use gridshift_formats::{Source, SourceArray, SourceOpener};
use gridshift_plan::AbsentChunks;
use gridshift_runtime::{Capacity, Host, NodeId, Peer, SpillFile, Stream};
use gridshift_shuffle::NodeResources;
use gridshift_storage::{Destination, Location, RecentSince, Result, StoreProvider};
use object_store::{ObjectStore, memory::InMemory, prefix::PrefixStore};
use tokio::{io::duplex, sync::oneshot};
use xxhash_rust::xxh3::xxh3_64;

use super::wire::Wire;
use crate::{dest_reuse::StoreKind, host::process::SILENCE};

/// The bucket of DEST. Only its requests are counted, and meet faults.
pub(super) const BUCKET: &str = "s3://results";
pub(super) const SOURCE: &str = "s3://archive";
const CLUSTER: &str = "s3://cluster";
const CAPACITY: Capacity = Capacity { memory_bytes: 1 << 30, scratch_bytes: 0, threads: 4 };
const SOCKET_BYTES: usize = 64 << 10;

pub(super) struct Process {
    pub wire: Wire,
    source: Arc<InMemory>,
    /// The records of the private cluster, which end with the process.
    cluster: Arc<InMemory>,
    node: OnceLock<Weak<Node>>,
    /// The state from which random numbers follow.
    counter: AtomicU64,
    /// Whether the bucket has passed the test that a process makes before its first write.
    is_probed: OnceLock<()>,
}

impl Process {
    /// `number` tells it from the other processes of its run.
    pub fn new(number: u64, wire: Wire, source: Arc<InMemory>) -> Arc<Self> {
        let (cluster, node, is_probed) = Default::default();
        let counter = AtomicU64::new(number << 32);
        Arc::new(Self { wire, source, cluster, node, counter, is_probed })
    }

    /// A client of this process's node, which the first call starts.
    pub fn client(self: &Arc<Self>) -> Client {
        let cluster: Location = CLUSTER.parse().expect("a URL");
        self.node.get_or_init(|| {
            let peer = Peer { id: NodeId(self.random()), address: "node".into() };
            let info = NodeInfo {
                peer,
                host: "node".into(),
                cores: CAPACITY.threads,
                pid: 1,
                https: None,
            };
            let resources = NodeResources { capacity: CAPACITY, local_cache: None };
            let node =
                Node::new(self.clone(), &cluster, info, resources, SILENCE, Sharing::default());
            let node = node.expect("memory always opens");
            let handle = Arc::downgrade(&node);
            self.spawn(async move { drop(node.run(pending()).await) }.boxed());
            handle
        });
        Client::on(self.clone(), &cluster).expect("memory always opens")
    }

    fn node(&self) -> io::Result<Arc<Node>> {
        self.node.get().and_then(Weak::upgrade).ok_or(io::ErrorKind::ConnectionRefused.into())
    }
}

#[async_trait]
impl Host for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.wire.ended.clone().run_until_cancelled_owned(task));
    }

    async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn random(&self) -> u64 {
        xxh3_64(&self.counter.fetch_add(1, Relaxed).to_le_bytes())
    }

    async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
        let (node, (dialled, accepted)) = (self.node()?, duplex(SOCKET_BYTES));
        self.spawn(async move { node.serve_frames(Box::new(accepted)).await }.boxed());
        Ok(Box::new(dialled))
    }

    async fn call(&self, _: &str, request: Bytes) -> io::Result<Bytes> {
        let (node, (answer, answered)) = (self.node()?, oneshot::channel());
        self.spawn(Box::pin(async move {
            answer
                .send(node.handle_call(Caller::Operator, CallToken::default(), request).await)
                .ok();
        }));
        answered.await.map_err(|_| io::ErrorKind::ConnectionReset.into())
    }

    async fn tcp_probe(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn stores(&self) -> &dyn StoreProvider {
        self
    }
}

#[async_trait]
impl StoreProvider for Process {
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>> {
        let url = location.to_string();
        let buckets: [(_, Arc<dyn ObjectStore>); 3] = [
            (BUCKET, Arc::new(self.wire.clone())),
            (SOURCE, self.source.clone()),
            (CLUSTER, self.cluster.clone()),
        ];
        let found =
            buckets.into_iter().find_map(|(name, all)| Some((all, url.strip_prefix(name)?)));
        let (bucket, folder) = found.expect("the sweep has no other bucket");
        Ok(Arc::new(PrefixStore::new(bucket, folder)))
    }

    fn destination(&self, location: &Location) -> Result<Destination> {
        let dest = Destination::new(StoreProvider::store(self, location)?, location.clone());
        if !location.to_string().starts_with(BUCKET) {
            return Ok(dest);
        }
        // The process remembers a probe of one kind of S3 server, and of the other it does not.
        let dest = dest.writing_with(Arc::new(self.wire.clone()));
        Ok(if self.wire.store_kind() == StoreKind::S3 { dest.trusting_completions() } else { dest })
    }

    async fn check_writable(&self, location: &Location) -> Result<()> {
        if location.to_string().starts_with(BUCKET) && self.is_probed.get().is_none() {
            StoreProvider::destination(self, location)?.probe_put_if_absent().await?;
            self.is_probed.set(()).ok();
        }
        Ok(())
    }

    async fn resolve_links(&self, location: &Location) -> Result<Location> {
        Ok(location.clone())
    }
}

impl SourceOpener for Process {
    fn source(
        &self,
        array: &SourceArray,
        absent: AbsentChunks,
        _: RecentSince,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        array.open(self, absent)
    }
}
