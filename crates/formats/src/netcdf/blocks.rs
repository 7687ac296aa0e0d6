//! Running a blocking parser on a file that may lie in an object store.
//!
//! The planner's subprocess has one thread, so a parser cannot wait for a request. It is given the
//! blocks that have been fetched so far. If it needs another, that is fetched and it starts again.
//! So many files are read at once, with no thread for each. A local file's blocks are read at once.

use std::{collections::BTreeMap, io, sync::Arc};

use futures::FutureExt;
use gridshift_storage::{ByteSpan, Error as StorageError, ObjectReader, Version, panics};
use hdf5_reader::storage::{DynStorage, Storage, StorageBuffer};
use parking_lot::Mutex;

use crate::{Result, SourceError, files::stat};

/// The size of a request to an object store. It holds all the metadata of most files.
const REMOTE_BLOCK_BYTES: u64 = 128 << 10;
/// The size of a read from a file.
const LOCAL_BLOCK_BYTES: u64 = 16 << 10;

/// One version of a file, and the blocks of it that have been read.
struct FileBlocks {
    objects: ObjectReader,
    key: String,
    version: Version,
    file_bytes: u64,
    block_bytes: u64,
    blocks: Mutex<BTreeMap<u64, Vec<u8>>>,
    /// The first block that the parser has asked for in vain.
    needed: Mutex<Option<u64>>,
}

/// What `parser` makes of the file `key`, and the version of the file that it saw.
pub(super) async fn parse<T>(
    objects: &ObjectReader,
    key: &str,
    parser: impl Fn(DynStorage) -> Result<T, String>,
) -> Result<(Version, T)> {
    let fault = |problem: &str| SourceError::file(objects.address(key), problem);
    let (version, file_bytes) = stat(objects, key).await?;
    let file = Arc::new(FileBlocks {
        objects: objects.clone(),
        key: key.into(),
        version,
        file_bytes,
        block_bytes: if objects.are_remote() { REMOTE_BLOCK_BYTES } else { LOCAL_BLOCK_BYTES },
        blocks: Mutex::default(),
        needed: Mutex::default(),
    });
    loop {
        let parsed = panics::catch(|| parser(Arc::clone(&file) as DynStorage));
        // Even a success counts for nothing after a miss: the library passes over some errors.
        let Some(block) = file.needed.lock().take() else {
            let parsed = parsed.map_err(|_| fault("it is corrupt, and its parser panicked"))?;
            return Ok((version, parsed.map_err(|problem| fault(&problem))?));
        };
        file.fetch(block).await?;
    }
}

impl FileBlocks {
    async fn fetch(&self, block: u64) -> Result<()> {
        let start = block * self.block_bytes;
        let body =
            self.objects.get(&self.key, ByteSpan::Range(start..start + self.block_bytes)).await?;
        let body = body.filter(|body| body.version == self.version);
        let body = body.ok_or_else(|| StorageError::Changing(self.objects.address(&self.key)))?;
        let bytes = body.read().await?;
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

impl Storage for FileBlocks {
    fn len(&self) -> u64 {
        self.file_bytes
    }

    fn read_range(&self, offset: u64, len: usize) -> hdf5_reader::error::Result<StorageBuffer> {
        let end = offset.checked_add(len as u64).filter(|&end| end <= self.file_bytes);
        let end = end.ok_or_else(|| io::Error::other("it points past its end"))?;
        let mut bytes = Vec::new();
        for block in offset / self.block_bytes..end.div_ceil(self.block_bytes) {
            if !self.has(block) {
                self.needed.lock().get_or_insert(block);
                return Err(io::Error::from(io::ErrorKind::WouldBlock).into());
            }
            let start = block * self.block_bytes;
            let part =
                offset.saturating_sub(start) as usize..(end - start).min(self.block_bytes) as usize;
            bytes.extend_from_slice(&self.blocks.lock()[&block][part]);
        }
        Ok(StorageBuffer::from_vec(bytes))
    }
}
