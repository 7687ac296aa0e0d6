//! The production [`Host`]: this process's runtime, and this machine's network and disk.

use std::{io, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_formats::{InputRead, ReadBuffers, Source, SourceArray, SourceOpener};
use gridshift_grid::{Input, Region};
use gridshift_local_cache::add_caches_under;
use gridshift_plan::AbsentChunks;
use gridshift_runtime::{
    Host, ProcessLimits, ScratchDir, SpillFile, Stream, compute_pool, subprocess,
};
use gridshift_storage::{
    CacheRank, Location, OsStores, Purpose, RecentSince, ResultCacheFolder, StoreProvider, Volume,
    WithRecentFiles, check_nfs_options,
};
use tokio::{net::TcpStream, runtime::Handle};

use crate::{
    Error, NodeOptions,
    auth::{Credentials, Identity, Token, Tokens, restrict_folders},
    transport::{Dialer, Listener},
};

/// The operating system's services, for a node or a client.
pub struct OsHost {
    runtime: Handle,
    dialer: Dialer,
    /// `None` for a client.
    scratch: Option<Arc<ScratchDir>>,
    /// See [`NodeOptions::is_private`].
    is_private: bool,
    /// Keeps the accounts of the volumes of CLUSTER and of scratch open.
    _volumes: Vec<Arc<Volume>>,
}

impl OsHost {
    /// Loads the cluster's identity, or creates it if this is the first node. Then claims a scratch
    /// folder and binds a port.
    pub async fn for_node(
        cluster: &Location,
        options: &NodeOptions,
    ) -> Result<(Arc<Self>, Listener), Error> {
        if !options.is_private {
            check_nfs_options(cluster).await?;
        }
        let volumes = open_volumes(cluster, Some(&options.scratch_dir)).await;
        restrict_folders(cluster).await;
        let identity = Identity::load_or_create(cluster).await?;
        RecentSince::follow_clock_of(cluster).await;
        let listener = Listener::bind(options, &identity, Tokens::of(cluster)?).await?;
        let dir = &options.scratch_dir;
        let scratch = ScratchDir::open(dir)
            .await
            .map_err(|cause| Error::Scratch { dir: dir.clone(), cause })?;
        Ok((
            Self::new(Dialer::for_node(identity), Some(scratch), volumes, options.is_private),
            listener,
        ))
    }

    /// A host that calls as the token's user, or without a token as the operator.
    pub async fn for_client(cluster: &Location, token: Option<String>) -> Result<Arc<Self>, Error> {
        let token = token.as_deref().map(str::parse::<Token>).transpose()?;
        Ok(Self::new(
            Dialer::for_client(&Credentials::load(cluster, token).await?),
            None,
            open_volumes(cluster, None).await,
            false,
        ))
    }

    /// Removes the scratch folder now. Dropping the host does so too, but a process may exit while
    /// some task still holds it.
    pub fn remove_scratch(&self) {
        if let Some(scratch) = &self.scratch {
            scratch.remove();
        }
    }

    /// The account of the scratch folder's volume. `None` for a client.
    pub(crate) fn scratch_volume(&self) -> Option<Arc<Volume>> {
        self.scratch.as_ref().map(|scratch| scratch.volume().clone())
    }

    fn scratch_file(&self, purpose: Purpose) -> io::Result<Box<dyn SpillFile>> {
        let scratch = self.scratch.as_ref();
        scratch.ok_or_else(|| io::Error::other("a client has no scratch folder"))?.file(purpose)
    }

    fn new(
        dialer: Dialer,
        scratch: Option<Arc<ScratchDir>>,
        volumes: Vec<Arc<Volume>>,
        is_private: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: Handle::current(),
            dialer,
            scratch,
            is_private,
            _volumes: volumes,
        })
    }
}

/// Opens the accounts of the volumes that hold CLUSTER and scratch, and tells them of the caches that
/// earlier nodes may have left there. So even the first write finds room on a volume that is full.
async fn open_volumes(cluster: &Location, scratch_dir: Option<&Path>) -> Vec<Arc<Volume>> {
    let [cluster, scratch_dir] =
        [cluster.as_path(), scratch_dir].map(|dir| dir.map(Path::to_owned));
    let open = move || {
        let results = cluster.as_ref().and_then(|cluster| {
            let volume = Volume::open(&cluster.join("cache")).ok()?;
            volume.add_cache(CacheRank::Results, ResultCacheFolder(cluster.join("cache")));
            Some(volume)
        });
        let scratch = scratch_dir.and_then(|dir| {
            Volume::open(&dir).ok().inspect(|volume| add_caches_under(&dir, volume))
        });
        let records = cluster.and_then(|cluster| Volume::open(&cluster).ok());
        [records, results, scratch].into_iter().flatten().collect()
    };
    tokio::task::spawn_blocking(open).await.unwrap_or_default()
}

#[async_trait]
impl Host for OsHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        compute_pool::run(work).await;
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.dialer.link(address).await
    }

    async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes> {
        self.dialer.call(address, request).await
    }

    async fn call_for_user(&self, token: &str, address: &str, request: Bytes) -> io::Result<Bytes> {
        self.dialer.call_for_user(&token.parse().map_err(io::Error::other)?, address, request).await
    }

    async fn tcp_probe(&self, address: &str) -> io::Result<()> {
        TcpStream::connect(address).await.map(drop)
    }

    async fn call_subprocess(&self, request: Bytes, limits: ProcessLimits) -> io::Result<Bytes> {
        subprocess::call(request, limits).await
    }

    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        self.scratch_file(Purpose::Job)
    }

    fn cache_file(&self) -> io::Result<Box<dyn SpillFile>> {
        self.scratch_file(Purpose::LocalCache)
    }

    fn stores(&self) -> &dyn StoreProvider {
        &OsStores
    }

    async fn check_shared(&self, location: &Location) -> gridshift_storage::Result<()> {
        if self.is_private { Ok(()) } else { check_nfs_options(location).await }
    }

    async fn is_any_on_file_server(
        &self,
        sources: Vec<Location>,
    ) -> gridshift_storage::Result<bool> {
        gridshift_storage::is_any_on_file_server(sources).await
    }
}

impl SourceOpener for OsHost {
    fn source(
        &self,
        array: &SourceArray,
        absent: AbsentChunks,
        since: RecentSince,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        let _inside = self.runtime.enter();
        array.open(&WithRecentFiles(&OsStores, since), absent)
    }

    fn read_in_child(
        &self,
        source: &dyn Source,
        encode_task: &dyn Fn() -> Vec<u8>,
        inputs: &[Input],
        buffers: ReadBuffers,
        counted: Option<&Region>,
    ) -> gridshift_formats::Result<Vec<InputRead>> {
        crate::subprocess::read_in_child(source, &encode_task(), inputs, buffers, counted)
    }
}
