//! The seam between the engine and the machine that it runs on.
//!
//! The shuffle and the coordinator reach tasks, threads, chance, the network, the scratch disk and
//! the stores through a [`Host`], so a seeded simulation can run the code that runs in production.
//! Planning, the check of a source's metadata, access checks and the status page do not.

use std::{io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridshift_formats::{Source, SourceArray};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Error as StoreError, Location};
use object_store::ObjectStore;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Bounds;

/// An ordered, two-way stream of bytes. What is written may stay in a buffer until it is flushed.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Everything that a node may touch.
#[async_trait]
pub trait Host: Send + Sync + 'static {
    /// Runs a task in the background.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Runs work that blocks or computes, off the threads that serve the network.
    async fn run_blocking(&self, work: Box<dyn FnOnce() + Send>);

    /// A random number, for ids and jitter.
    fn random(&self) -> u64;

    /// Opens a link for frames to the node at `address`.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;

    /// Sends a control message and waits for its answer. Callers set a deadline by dropping the
    /// future. Fails with [`io::ErrorKind::ConnectionRefused`] when nobody listens at `address`.
    async fn call(&self, address: &str, request: Bytes) -> io::Result<Bytes>;

    /// Returns once the machine at `address` accepts a connection, as its kernel does even for a
    /// process that is paused or starved.
    async fn hail(&self, address: &str) -> io::Result<()>;

    /// Puts a question to a child process, whose death harms nobody. Fails with
    /// [`io::ErrorKind::OutOfMemory`] or, for the processor, [`io::ErrorKind::QuotaExceeded`] if it
    /// passes its bounds, and with the end of its stderr if it crashes.
    /// By default it is not supported.
    async fn ask_child(&self, _question: Bytes, _bounds: Bounds) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Makes an empty file on the scratch disk, which is removed when it is dropped.
    fn spill_file(&self) -> io::Result<Box<dyn SpillFile>>;

    /// Opens the store that is rooted at `location`.
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>, StoreError>;

    /// Opens one variable of an archive for reading.
    fn source(
        &self,
        array: &SourceArray,
        absent: AbsentChunks,
    ) -> gridshift_formats::Result<Arc<dyn Source>>;
}

/// A file on the scratch disk. Reads and writes block, and move all of their bytes or fail.
pub trait SpillFile: Send + Sync {
    /// Writes `bytes` at `offset`, without syncing: spill can be recomputed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `into` from `offset`.
    fn read_at(&self, offset: u64, into: &mut [u8]) -> io::Result<()>;

    /// Advises that it will be read many times over.
    fn expect_rereads(&self) {}
}
