//! The simulated processes. Each is the [`Host`] of a node or of a client.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_cluster::{Nameplate, Node, Sharing};
use gridshift_formats::{Source, SourceArray, SourceOpener, Synthetic};
use gridshift_plan::AbsentChunks;
use gridshift_runtime::{Capacity, Host, NodeId, Peer, SpillFile, Stream};
use gridshift_storage::Location;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    Scenario, SimEvent,
    host::{
        bucket::Bucket,
        disk::SimDisk,
        locations::cluster,
        network::SimNetwork,
        source::{InputData, Reading},
    },
    world::log,
    world::{
        World,
        condition::{Condition, Pid, SIMULATOR},
    },
};

/// The default of a real node.
pub(crate) const SILENCE: Duration = Duration::from_secs(4);

/// The processes of one run, and all that they can reach.
pub(crate) struct SimCluster {
    pub world: Arc<World>,
    pub network: Arc<SimNetwork>,
    pub bucket: Arc<Bucket>,
    /// For each of the scenario's workloads.
    pub data: Vec<Arc<InputData>>,
    /// Every process that there ever was, but for nature.
    pub processes: Mutex<Vec<Arc<SimProcess>>>,
}

impl SimCluster {
    pub fn new(scenario: &Scenario, data: Vec<Arc<InputData>>) -> Arc<Self> {
        let world = World::new(scenario.clone());
        let (network, bucket) = (SimNetwork::new(world.clone()), Bucket::new(scenario));
        Arc::new(Self { world, network, bucket, data, processes: Mutex::default() })
    }

    /// The nodes that are alive, oldest first.
    pub fn nodes(&self) -> Vec<Arc<SimProcess>> {
        let alive = self.world.nodes();
        self.processes.lock().iter().filter(|it| alive.contains(&it.pid)).cloned().collect()
    }
}

#[derive(Clone)]
pub(crate) struct SimProcess {
    pub fleet: Arc<SimCluster>,
    pub world: Arc<World>,
    pub pid: Pid,
    /// Its budgets and threads. A client makes no use of them.
    pub size: Capacity,
    pub disk: Arc<SimDisk>,
    /// Stands for SIGTERM.
    pub leave: CancellationToken,
    /// A client listens nowhere.
    address: Option<Arc<str>>,
    /// Pieces of blocking work that share its cores just now.
    working: Arc<AtomicU32>,
}

impl SimProcess {
    pub fn client(fleet: &Arc<SimCluster>) -> Arc<Self> {
        Self::new(fleet, fleet.world.scenario.capacity, |_| None)
    }

    /// Starts a node, at a new address unless one is given.
    pub fn node(fleet: &Arc<SimCluster>, size: Capacity, address: Option<Arc<str>>) {
        let process = Self::new(fleet, size, |pid| address.or(Some(format!("p{pid}").into())));
        let world = &fleet.world;
        let (pid, address) = (process.pid, process.address.clone().unwrap_or_default());
        world.add_node(pid, size);
        // The high digits say which process it is, and the low ones make the order arbitrary.
        let id = NodeId(world.draw(0..0x100) << 56 | u64::from(pid));
        log::record(SimEvent::NodeStarted { pid, address: address.to_string() });
        let peer = Peer { id, address: address.clone() };
        let cores = size.threads;
        let nameplate = Nameplate { peer, host: address.to_string(), cores, pid };
        let node =
            Node::new(process.clone(), &cluster(), nameplate, size, SILENCE, Sharing::default());
        let node = node.expect("the simulated store always opens");
        fleet.network.listen(address, pid, node.clone());
        world.spawn(pid, async move {
            node.run(&process.leave).await.expect("all simulated nodes have one version");
            process.kill();
        });
    }

    fn new(
        fleet: &Arc<SimCluster>,
        size: Capacity,
        address: impl FnOnce(Pid) -> Option<Arc<str>>,
    ) -> Arc<Self> {
        let mut processes = fleet.processes.lock();
        let pid = processes.len() as Pid + 1;
        let (leave, working) = Default::default();
        let (fleet, world, address) = (fleet.clone(), fleet.world.clone(), address(pid));
        let disk = SimDisk::new(world.clone(), pid, size.scratch_bytes);
        let process = Arc::new(Self { fleet, world, pid, size, disk, leave, address, working });
        processes.push(process.clone());
        process
    }

    pub fn is_node(&self) -> bool {
        self.address.is_some()
    }

    pub fn kill(&self) {
        self.world.impose(Condition::Dead(self.pid));
        self.fleet.network.close(self.pid);
        self.world.executor.wake_all(self.pid);
    }

    /// Starts another node in the stead of this one, on its port if that has come free.
    pub fn replace_after(&self, delay: Duration) {
        let Self { fleet, world, size, address, .. } = self.clone();
        self.world.spawn(SIMULATOR, async move {
            sleep(delay).await;
            Self::node(
                &fleet,
                size,
                address.filter(|at| fleet.network.is_free(at) && world.one_in(2)),
            );
        });
    }

    /// Lets the time pass that half a piece of blocking work takes.
    async fn compute_delay(&self) {
        let scenario = &self.world.scenario;
        let sharers = self.working.load(Relaxed).div_ceil(self.size.threads);
        let slowness = if self.world.has(Condition::Slow(self.pid)) { 10 } else { 1 };
        self.world.lag(scenario.work_ms * u64::from(sharers * slowness)).await;
    }
}

#[async_trait]
impl Host for SimProcess {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.executor.spawn(self.pid, task);
    }

    async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        // A task of its own: like a thread, it goes on when its caller gives up.
        let (process, (done, finished)) = (self.clone(), oneshot::channel::<()>());
        self.world.spawn(self.pid, async move {
            process.working.fetch_add(1, Relaxed);
            process.compute_delay().await;
            work();
            process.compute_delay().await;
            process.working.fetch_sub(1, Relaxed);
            drop(done);
        });
        finished.await.ok();
    }

    fn random(&self) -> u64 {
        self.world.draw(0..=u64::MAX)
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.fleet.network.connect(self.pid, address).await
    }

    async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes> {
        self.fleet.network.call(self.pid, address, request).await
    }

    async fn tcp_probe(&self, address: &str) -> io::Result<()> {
        self.fleet.network.tcp_probe(self.pid, address).await
    }

    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        self.disk.create()
    }

    fn store(&self, location: &Location) -> gridshift_storage::Result<Arc<dyn ObjectStore>> {
        Ok(self.fleet.bucket.clone().open(self.world.clone(), self.pid, location))
    }
}

impl SourceOpener for SimProcess {
    fn source(
        &self,
        array: &SourceArray,
        _: AbsentChunks,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        let workload = Synthetic::at(array.location())?.expect("sources are synthetic").seed;
        let data = self.fleet.data[workload as usize].clone();
        let reader = self.clone();
        let crash = Box::new(move || {
            reader.kill();
            reader.replace_after(Duration::from_secs(1));
        });
        Ok(Arc::new(Reading { data, world: self.world.clone(), pid: self.pid, crash }))
    }
}
