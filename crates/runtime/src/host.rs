//! The interface between the engine and the machine that it runs on.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_storage::{Destination, Error as StoreError, Location, StoreProvider};
use object_store::ObjectStore;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::ProcessLimits;

/// An ordered, two-way stream of bytes. What is written may stay in a buffer until it is flushed.
/// It is implemented for every type that can read and write.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A node's access to tasks, threads, random numbers, the network, the scratch disk and the stores.
///
/// There is one implementation for a real machine and one for the deterministic simulation
/// (journal 012), which therefore runs the code that runs in production.
///
/// # Notes for implementers
///
/// - Any future returned here may be dropped at any time. That is how callers set deadlines.
/// - Callers tell failures apart by their [`io::ErrorKind`], so return the kinds named below.
/// - A host enforces no budget. Callers have reserved what they use.
/// - To inject a fault or a throttle, wrap the host or what it returns.
///
/// ```
/// # use std::io;
/// # use bytes::Bytes;
/// # use futures::future::BoxFuture;
/// # use gridshift_storage::{Destination, OsStores, StoreProvider};
/// use gridshift_runtime::{Host, SpillFile, Stream, compute_pool};
///
/// /// A machine with neither a network nor a scratch disk.
/// struct Offline;
///
/// #[async_trait::async_trait]
/// impl Host for Offline {
///     fn spawn(&self, task: BoxFuture<'static, ()>) {
///         tokio::spawn(task);
///     }
///     async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) {
///         compute_pool::run(work).await;
///     }
///     fn random(&self) -> u64 {
///         rand::random()
///     }
///     async fn connect(&self, _: &str) -> io::Result<Box<dyn Stream>> {
///         Err(io::ErrorKind::NetworkUnreachable.into())
///     }
///     async fn call(&self, _: &str, _: Bytes) -> io::Result<Bytes> {
///         Err(io::ErrorKind::NetworkUnreachable.into())
///     }
///     async fn tcp_probe(&self, _: &str) -> io::Result<()> {
///         Err(io::ErrorKind::NetworkUnreachable.into())
///     }
///     fn spill_file(&self) -> io::Result<Box<dyn SpillFile>> {
///         Err(io::ErrorKind::StorageFull.into())
///     }
///     fn stores(&self) -> &dyn StoreProvider {
///         &OsStores
///     }
/// }
/// ```
#[async_trait]
pub trait Host: Send + Sync + 'static {
    /// Runs a task in the background.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs work that blocks or computes, off the threads that serve the network. Once it has
    /// started, the work runs to its end even if the future is dropped.
    async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// A random number, for ids and jitter.
    fn random(&self) -> u64;

    /// Opens a connection for shuffle frames to the node at `address`.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;

    /// Sends an RPC request and waits for its response. Fails with
    /// [`io::ErrorKind::ConnectionRefused`] when nobody listens at `address`.
    async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes>;

    /// Like [`Self::call`], with only the rights of the user who holds this token.
    async fn call_for_user(&self, _token: &str, _address: &str, _: Bytes) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns once the machine at `address` accepts a TCP connection. Its kernel does that even for
    /// a paused process, so this tells a network partition from a pause.
    async fn tcp_probe(&self, address: &str) -> io::Result<()>;

    /// Sends a request to a new subprocess, and returns its response.
    ///
    /// Fails with [`io::ErrorKind::OutOfMemory`] if the subprocess exceeds its memory limit, with
    /// [`io::ErrorKind::QuotaExceeded`] if it exceeds its CPU limit, and with the end of its stderr
    /// if it crashes. The default fails with [`io::ErrorKind::Unsupported`], and the
    /// [`Sandbox`](crate::Sandbox) then does the work in this process.
    async fn call_subprocess(&self, _request: Bytes, _limits: ProcessLimits) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Creates an empty file on the scratch disk, which is removed when it is dropped.
    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>>;

    /// Like [`Self::spill_file`], for data that can be done without. Its writes fail before they
    /// would take space from anything else on the disk.
    fn cache_file(&self) -> io::Result<Box<dyn SpillFile>> {
        self.spill_file()
    }

    /// The file systems and object stores that hold sources, results and the cluster's records.
    fn stores(&self) -> &dyn StoreProvider;

    /// Refuses a DEST or a CLUSTER in which this node may not see at once what another machine writes.
    async fn check_shared(&self, _location: &Location) -> Result<(), StoreError> {
        Ok(())
    }

    /// Whether another machine's clock stamps the files of one of these `sources`.
    async fn is_any_on_file_server(&self, _sources: Vec<Location>) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Opens the store that is rooted at `location`. Short for [`StoreProvider::store`].
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>, StoreError> {
        self.stores().store(location)
    }

    /// Opens the DEST at `location`.
    fn destination(&self, location: &Location) -> Result<Destination, StoreError> {
        self.stores().destination(location)
    }
}

/// A temporary file on the scratch disk.
///
/// # Notes for implementers
///
/// Reads and writes block, and transfer all of their bytes or fail. Several threads call them at
/// once, for ranges that do not overlap. Nothing need be durable, and callers checksum what they
/// read back. Dropping the file must free its space.
///
/// ```
/// # use std::{fs::File, io, os::unix::fs::FileExt};
/// struct Unlinked(File);
///
/// impl gridshift_runtime::SpillFile for Unlinked {
///     fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
///         self.0.write_all_at(bytes, offset)
///     }
///     fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
///         self.0.read_exact_at(into, offset)
///     }
/// }
/// ```
pub trait SpillFile: Send + Sync {
    /// Writes `bytes` at `offset`. It does not sync, because spilled data can be recomputed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `into` with the bytes at `offset`.
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Advises that the file will be read many times, so that the page cache is worth using.
    fn expect_rereads(&self) {}
}
