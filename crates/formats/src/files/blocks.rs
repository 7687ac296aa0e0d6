//! Running a blocking parser on a file that may lie in an object store.
//!
//! The planner's subprocess has one thread, so a parser cannot wait for a request. It is given the
//! blocks that have been fetched so far. If it needs another, that is fetched and it starts again.
//! So many files are read at once, with no thread for each. A local file's blocks are read at once.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use futures::FutureExt;
use gridshift_storage::{ByteSpan, Error as StorageError, Location, ObjectReader, Version, panics};
use hdf5_reader::storage::{DynStorage, Storage, StorageBuffer};
use parking_lot::Mutex;

use crate::{Result, SourceError, files::stat};

/// The size of a request to an object store. It holds all the metadata of most files.
const REMOTE_BLOCK_BYTES: u64 = 128 << 10;
/// The size of a read from a file.
const LOCAL_BLOCK_BYTES: u64 = 16 << 10;

/// One version of a file, and the blocks of it that have been read.
pub(crate) struct FileBlocks {
    objects: ObjectReader,
    key: String,
    version: Version,
    file_bytes: u64,
    block_bytes: u64,
    blocks: Mutex<BTreeMap<u64, Vec<u8>>>,
    /// The first block that the parser has asked for in vain.
    needed: Mutex<Option<u64>>,
}

/// The `bytes` of a file that a parser is given: all, or those of a member of a zip file.
struct Window {
    file: Arc<FileBlocks>,
    bytes: Range<u64>,
}

impl FileBlocks {
    /// The present version of the file `key`, which must exist.
    pub async fn open(objects: &ObjectReader, key: &str) -> Result<Arc<Self>> {
        let (version, file_bytes) = stat(objects, key).await?;
        Ok(Arc::new(Self {
            objects: objects.clone(),
            key: key.into(),
            version,
            file_bytes,
            block_bytes: if objects.are_remote() { REMOTE_BLOCK_BYTES } else { LOCAL_BLOCK_BYTES },
            blocks: Mutex::default(),
            needed: Mutex::default(),
        }))
    }

    pub fn address(&self) -> Location {
        self.objects.address(&self.key)
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn len(&self) -> u64 {
        self.file_bytes
    }

    /// The file's first bytes, which tell its format.
    pub async fn start(&self) -> Result<Vec<u8>> {
        if !self.blocks.lock().contains_key(&0) {
            self.fetch(0).await?;
        }
        Ok(self.blocks.lock().get(&0).into_iter().flatten().copied().take(64).collect())
    }

    /// What `parser` makes of these `bytes` of the file, which have this `name` if they are a member.
    pub async fn parse<T>(
        self: &Arc<Self>,
        (name, bytes): &(String, Range<u64>),
        parser: impl Fn(DynStorage) -> Result<T, String>,
    ) -> Result<T> {
        let fault = |problem: &str| SourceError::file(self.address().join(name), problem);
        let window = Arc::new(Window { file: Arc::clone(self), bytes: bytes.clone() });
        loop {
            let parsed = panics::catch(|| parser(Arc::clone(&window) as DynStorage));
            // Even a success counts for nothing after a miss: the library passes over some errors.
            let Some(block) = self.needed.lock().take() else {
                let parsed = parsed.map_err(|_| fault("it is corrupt, and its parser panicked"))?;
                return parsed.map_err(|problem| fault(&problem));
            };
            self.fetch(block).await?;
        }
    }

    /// These `bytes`, as far as the file has them. They are not kept.
    pub async fn read(&self, bytes: Range<u64>) -> Result<Vec<u8>> {
        // An object store refuses a range that holds nothing.
        if bytes.start >= bytes.end.min(self.file_bytes) {
            return Ok(Vec::new());
        }
        let body = self.objects.get(&self.key, ByteSpan::Range(bytes)).await?;
        let body = body.filter(|body| body.version == self.version);
        Ok(body.ok_or_else(|| StorageError::Changing(self.address()))?.read().await?)
    }

    /// These `bytes`, if they lie in blocks that have been read.
    pub fn held(&self, bytes: Range<u64>) -> Option<Vec<u8>> {
        let (blocks, mut held) = (self.blocks.lock(), Vec::new());
        for block in bytes.start / self.block_bytes..bytes.end.div_ceil(self.block_bytes) {
            let start = block * self.block_bytes;
            let end = (bytes.end - start).min(self.block_bytes);
            let part = bytes.start.saturating_sub(start) as usize..end as usize;
            held.extend_from_slice(blocks.get(&block)?.get(part)?);
        }
        Some(held)
    }

    /// Fetches the blocks that hold these `bytes`, in one request.
    pub async fn prefetch(&self, bytes: Range<u64>) -> Result<()> {
        let (first, end) =
            (bytes.start / self.block_bytes, bytes.end.next_multiple_of(self.block_bytes));
        let bytes = self.read(first * self.block_bytes..end).await?;
        self.blocks
            .lock()
            .extend((first..).zip(bytes.chunks(self.block_bytes as usize).map(Vec::from)));
        Ok(())
    }

    async fn fetch(&self, block: u64) -> Result<()> {
        let bytes = self.read(block * self.block_bytes..(block + 1) * self.block_bytes).await?;
        self.blocks.lock().insert(block, bytes);
        Ok(())
    }

    /// Whether `block` has been read, or can be without waiting.
    fn has(&self, block: u64) -> bool {
        let is_known = self.blocks.lock().contains_key(&block);
        is_known
            || !self.objects.are_remote()
                && matches!(self.fetch(block).now_or_never(), Some(Ok(())))
    }
}

impl Storage for Window {
    fn len(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    fn read_range(&self, offset: u64, len: usize) -> hdf5_reader::error::Result<StorageBuffer> {
        let end = offset.checked_add(len as u64).filter(|&end| end <= self.len());
        let end = end.ok_or_else(|| io::Error::other("it points past its end"))?;
        let (file, offset, end) = (&self.file, self.bytes.start + offset, self.bytes.start + end);
        if let Some(bytes) = file.held(offset..end) {
            return Ok(StorageBuffer::from_vec(bytes));
        }
        for block in offset / file.block_bytes..end.div_ceil(file.block_bytes) {
            if !file.has(block) {
                file.needed.lock().get_or_insert(block);
                return Err(io::Error::from(io::ErrorKind::WouldBlock).into());
            }
        }
        let bytes = file.held(offset..end).ok_or_else(|| io::Error::other("it is cut short"))?;
        Ok(StorageBuffer::from_vec(bytes))
    }
}
