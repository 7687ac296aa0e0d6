//! The real [`Host`]: this process's runtime, this machine's network and its disk.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_formats::{Source, SourceArray, SourceOpener};
use gridshift_plan::AbsentChunks;
use gridshift_runtime::{
    Host, ProcessLimits, ScratchDir, SpillFile, Stream, compute_pool, subprocess,
};
use gridshift_storage::{Error as StoreError, Location};
use object_store::ObjectStore;
use tokio::{net::TcpStream, runtime::Handle};

use crate::{
    Error, NodeOptions,
    auth::{Credentials, Identity, Token, Tokens, guard_folders},
    transport::{Dialer, Listener},
};

/// What a node or a client has of the machine that it runs on.
pub struct OsHost {
    runtime: Handle,
    dialer: Dialer,
    /// A client has none.
    scratch: Option<Arc<ScratchDir>>,
}

impl OsHost {
    /// Takes the cluster's identity (making it, if this is the first node), a scratch folder
    /// and a port.
    pub async fn for_node(
        cluster: &Location,
        options: &NodeOptions,
    ) -> Result<(Arc<Self>, Listener), Error> {
        guard_folders(cluster).await;
        let identity = Identity::load_or_create(cluster).await?;
        let listener = Listener::bind(options, &identity, Tokens::of(cluster)?).await?;
        let dir = &options.scratch_dir;
        let scratch = ScratchDir::open(dir)
            .await
            .map_err(|cause| Error::Scratch { dir: dir.clone(), cause })?;
        Ok((Self::new(&Credentials::Operator(identity), Some(scratch)), listener))
    }

    /// Calls as the token's user, or without a token as the operator.
    pub async fn for_client(cluster: &Location, token: Option<String>) -> Result<Arc<Self>, Error> {
        let token = token.as_deref().map(str::parse::<Token>).transpose()?;
        Ok(Self::new(&Credentials::load(cluster, token).await?, None))
    }

    /// Removes the scratch folder now. Dropping the machine does so too, but a process may well
    /// exit while some task still holds it.
    pub fn remove_scratch(&self) {
        if let Some(scratch) = &self.scratch {
            scratch.remove();
        }
    }

    fn new(credentials: &Credentials, scratch: Option<Arc<ScratchDir>>) -> Arc<Self> {
        Arc::new(Self { runtime: Handle::current(), dialer: Dialer::new(credentials), scratch })
    }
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

    async fn tcp_probe(&self, address: &str) -> io::Result<()> {
        TcpStream::connect(address).await.map(drop)
    }

    async fn call_subprocess(&self, request: Bytes, limits: ProcessLimits) -> io::Result<Bytes> {
        subprocess::call(request, limits).await
    }

    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
        let scratch = self.scratch.as_ref();
        scratch.ok_or_else(|| io::Error::other("a client has no scratch folder"))?.spill_file()
    }

    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>, StoreError> {
        location.open()
    }
}

impl SourceOpener for OsHost {
    fn source(
        &self,
        array: &SourceArray,
        absent: AbsentChunks,
    ) -> gridshift_formats::Result<Arc<dyn Source>> {
        let _inside = self.runtime.enter();
        array.open(absent)
    }
}
