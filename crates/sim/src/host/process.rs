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
use gridshift_cluster::{Node, NodeInfo};
use gridshift_formats::{InputRead, ReadBuffers, Source, SourceArray, SourceOpener, Synthetic};
use gridshift_grid::{Input, Region};
use gridshift_local_cache::LocalCacheGrant;
use gridshift_plan::AbsentChunks;
use gridshift_runtime::{Capacity, Host, NodeId, Peer, SpillFile, Stream};
use gridshift_shuffle::NodeResources;
use gridshift_storage::{Destination, Location, RecentSince, StoreId, StoreProvider};
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Scenario, SimEvent, SourceFormat,
    host::{
        bucket::Bucket,
        cache_disk::{CacheFiles, SimCacheDisk},
        disk::SimDisk,
        locations::cluster,
        network::SimNetwork,
        source::{InputData, SimSource},
        zarr,
    },
    world::{
        World,
        condition::{Condition, Pid, SIMULATOR},
        log,
    },
};

/// The default failure-detector timeout of a real node.
pub(crate) const SILENCE: Duration = Duration::from_secs(4);

/// The processes of one run, and the network, bucket and input that they share.
pub(crate) struct SimCluster {
    pub world: Arc<World>,
    pub network: Arc<SimNetwork>,
    pub bucket: Arc<Bucket>,
    /// The input of each of the scenario's workloads.
    pub data: Vec<Arc<InputData>>,
    /// Every process that has started, dead ones included, except the simulator's own.
    pub processes: Mutex<Vec<Arc<SimProcess>>>,
}

impl SimCluster {
    pub fn new(scenario: &Scenario, data: Vec<Arc<InputData>>) -> Arc<Self> {
        let world = World::new(scenario.clone());
        let (network, bucket) = (SimNetwork::new(world.clone()), Bucket::new(scenario, &data));
        Arc::new(Self { world, network, bucket, data, processes: Mutex::default() })
    }

    /// The nodes that are alive, oldest first.
    pub fn nodes(&self) -> Vec<Arc<SimProcess>> {
        let alive = self.world.nodes();
        self.processes
            .lock()
            .iter()
            .filter(|process| alive.contains(&process.pid))
            .cloned()
            .collect()
    }
}

#[derive(Clone)]
pub(crate) struct SimProcess {
    pub sim: Arc<SimCluster>,
    pub world: Arc<World>,
    pub pid: Pid,
    /// The node's budgets and threads. A client does not use them.
    pub size: Capacity,
    pub disk: Arc<SimDisk>,
    cache_files: Arc<CacheFiles>,
    /// Cancelling this simulates SIGTERM.
    pub leave: CancellationToken,
    /// The address that the node listens on. A client has none.
    address: Option<Arc<str>>,
    /// The number of blocking tasks that now share the node's cores.
    working: Arc<AtomicU32>,
}

impl SimProcess {
    pub fn client(sim: &Arc<SimCluster>) -> Arc<Self> {
        Self::new(sim, sim.world.scenario.capacity, |_| None, None)
    }

    /// Starts a node with an empty disk, at a new address unless one is given.
    pub fn node(sim: &Arc<SimCluster>, size: Capacity, address: Option<Arc<str>>) {
        Self::node_on_disk(sim, size, address, None);
    }

    fn node_on_disk(
        sim: &Arc<SimCluster>,
        size: Capacity,
        address: Option<Arc<str>>,
        old_cache: Option<Arc<CacheFiles>>,
    ) {
        let process =
            Self::new(sim, size, |pid| address.or(Some(format!("p{pid}").into())), old_cache);
        let world = &sim.world;
        let (pid, address) = (process.pid, process.address.clone().unwrap_or_default());
        world.add_node(pid, size);
        // The high bits make the order of ids arbitrary, and the low bits name the process.
        let id = NodeId(world.draw(0..0x100) << 56 | u64::from(pid));
        log::record(SimEvent::NodeStarted { pid, address: address.to_string() });
        let peer = Peer { id, address: address.clone() };
        let info =
            NodeInfo { peer, host: address.to_string(), cores: size.threads, pid, https: None };
        let resources = process.resources();
        let node = Node::new(
            process.clone(),
            &cluster(),
            info,
            resources,
            SILENCE,
            world.scenario.sharing(),
        );
        let node = node.expect("the simulated store always opens");
        sim.network.listen(address, pid, node.clone());
        world.spawn(pid, async move {
            let leave = async {
                process.leave.cancelled().await;
                Node::HAND_OVER_TIMEOUT
            };
            node.run(leave).await.expect("all simulated nodes have one version");
            process.kill();
        });
    }

    fn new(
        sim: &Arc<SimCluster>,
        size: Capacity,
        address: impl FnOnce(Pid) -> Option<Arc<str>>,
        old_cache: Option<Arc<CacheFiles>>,
    ) -> Arc<Self> {
        let mut processes = sim.processes.lock();
        let pid = processes.len() as Pid + 1;
        let (leave, working) = Default::default();
        let (sim, world, address) = (sim.clone(), sim.world.clone(), address(pid));
        let disk = SimDisk::new(world.clone(), pid, size.scratch_bytes);
        let cache_files = old_cache.unwrap_or_else(|| CacheFiles::new(pid.into()));
        let process =
            Arc::new(Self { sim, world, pid, size, disk, cache_files, leave, address, working });
        processes.push(process.clone());
        process
    }

    /// The node's budgets. A local cache's memory comes on top, so that every workload still fits.
    fn resources(&self) -> NodeResources {
        let (world, files) = (self.world.clone(), self.cache_files.clone());
        let disk = Arc::new(SimCacheDisk { world, pid: self.pid, files });
        let cache = self.world.scenario.local_cache;
        let local_cache = cache.map(|cache| LocalCacheGrant::new(disk, cache.bytes, 30 << 20));
        let cache_bytes = local_cache.as_ref().map_or(0, LocalCacheGrant::memory_bytes);
        let capacity = Capacity { memory_bytes: self.size.memory_bytes + cache_bytes, ..self.size };
        NodeResources { capacity, local_cache }
    }

    /// Whether a blocking task is running.
    pub fn is_computing(&self) -> bool {
        self.working.load(Relaxed) > 0
    }

    pub fn is_node(&self) -> bool {
        self.address.is_some()
    }

    pub fn kill(&self) {
        self.world.add_condition(Condition::Dead(self.pid));
        self.sim.network.close(self.pid);
        self.world.executor.wake_all(self.pid);
    }

    /// Starts a replacement node after `delay`. Half of the time it reuses the address, if that is
    /// free. It finds the old node's local cache, unless a live node has locked that.
    pub fn replace_after(&self, delay: Duration) {
        let Self { sim, world, size, address, cache_files, .. } = self.clone();
        self.world.spawn(SIMULATOR, async move {
            sleep(delay).await;
            let address = address.filter(|at| sim.network.is_free(at) && world.one_in(2));
            let is_locked =
                sim.nodes().iter().any(|node| Arc::ptr_eq(&node.cache_files, &cache_files));
            let old_cache = (!is_locked).then_some(cache_files);
            Self::node_on_disk(&sim, size, address, old_cache);
        });
    }

    /// Sleeps for half the time that one blocking task takes.
    async fn compute_delay(&self) {
        let scenario = &self.world.scenario;
        let sharers = self.working.load(Relaxed).div_ceil(self.size.threads);
        let slowness = if self.world.has(Condition::Slow(self.pid)) { 10 } else { 1 };
        self.world.random_delay(scenario.work_ms * u64::from(sharers * slowness)).await;
    }
}

#[async_trait]
impl Host for SimProcess {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.executor.spawn(self.pid, task);
    }

    async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        // A task of its own, so that like a thread it goes on when its caller is dropped.
        let (process, (done, finished)) = (self.clone(), oneshot::channel::<()>());
        self.world.spawn(self.pid, async move {
            process.working.fetch_add(1, Relaxed);
            process.compute_delay().await;
            work();
            let hung_call = process.world.hung_call.lock().take();
            process.disk.wait_for_writes().await;
            if let Some((condition, request)) = hung_call {
                process.working.fetch_sub(1, Relaxed);
                process.world.wait_until_cleared(&[condition]).await;
                request.end(true);
                process.working.fetch_add(1, Relaxed);
            }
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
        self.sim.network.connect(self.pid, address).await
    }

    async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes> {
        self.sim.network.call(self.pid, address, request).await
    }

    async fn tcp_probe(&self, address: &str) -> io::Result<()> {
        self.sim.network.tcp_probe(self.pid, address).await
    }

    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        self.disk.create()
    }

    fn stores(&self) -> &dyn StoreProvider {
        self
    }
}

impl SimProcess {
    /// The index of the workload whose source is at `location`, if a [`SimSource`] makes its chunks.
    fn simulated_input(&self, location: &Location) -> Option<u64> {
        if let Ok(Some(Synthetic { seed, .. })) = Synthetic::at(location) {
            return Some(seed);
        }
        let index = zarr::workload_at(location)?;
        (self.sim.data[index].workload.format == SourceFormat::Synthetic).then_some(index as u64)
    }
}

#[async_trait]
impl StoreProvider for SimProcess {
    fn store(&self, location: &Location) -> gridshift_storage::Result<Arc<dyn ObjectStore>> {
        Ok(self.sim.bucket.clone().open(self.world.clone(), self.pid, location))
    }

    fn destination(&self, location: &Location) -> gridshift_storage::Result<Destination> {
        let id = xxh3_64(&self.sim.bucket.destinations.fetch_add(1, Relaxed).to_le_bytes());
        Ok(Destination::new(StoreProvider::store(self, location)?, location.clone())
            .with_new_claim_id(id))
    }

    fn store_id(&self, location: &Location) -> Option<StoreId> {
        let Some(workload) = self.simulated_input(location) else { return StoreId::of(location) };
        let store = self.sim.data[workload as usize].workload.store;
        Some(StoreId(store.map_or(u64::MAX, |store| store.id)))
    }

    fn min_stripe_bytes(&self, location: &Location) -> Option<u64> {
        self.sim.data[zarr::workload_at(location)?].workload.min_stripe_bytes()
    }

    /// A bucket has no links.
    async fn resolve_links(&self, location: &Location) -> gridshift_storage::Result<Location> {
        Ok(location.clone())
    }
}

impl SourceOpener for SimProcess {
    fn source(
        &self,
        array: &SourceArray,
        absent: AbsentChunks,
        _: RecentSince,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        let (Some(workload), SourceArray::Synthetic(_) | SourceArray::Zarr(_)) =
            (self.simulated_input(array.location()), array)
        else {
            return array.open(self, absent);
        };
        let data = self.sim.data[workload as usize].clone();
        let reader = self.clone();
        let crash = Box::new(move || {
            reader.kill();
            reader.replace_after(Duration::from_secs(1));
        });
        Ok(Arc::new(SimSource {
            index: workload,
            data,
            world: self.world.clone(),
            pid: self.pid,
            crash,
        }))
    }

    fn read_in_child(
        &self,
        source: &dyn Source,
        _: &dyn Fn() -> Vec<u8>,
        inputs: &[Input],
        buffers: ReadBuffers,
        counted: Option<&Region>,
    ) -> gridshift_formats::Result<Vec<InputRead>> {
        super::source::as_child(|| source.read_and_count(inputs, buffers, counted))
    }
}
