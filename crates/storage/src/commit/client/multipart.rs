//! Files that are too large for one request to S3, or to be held in memory.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use object_store::{GetOptions, ObjectMeta, path::Path};
use xxhash_rust::xxh3::Xxh3;

use super::{DestClient, content_of, if_applied};
use crate::{
    Result,
    multipart::{CONCURRENT_UPLOAD_PARTS, MAX_PARTS},
    retry::while_bucket_answers,
};

/// A larger file is uploaded in parts. S3 takes up to 5 GiB at once, but a request must also end in
/// time on a slow link.
const MAX_PUT_BYTES: u64 = 32 << 20;
/// The usual size of a part.
pub(crate) const PART_BYTES: u64 = 8 << 20;

impl DestClient {
    pub fn needs_multipart_upload(&self, len: u64) -> bool {
        len > MAX_PUT_BYTES && !self.is_file_system()
    }

    /// The XXH3 of the object at `key`, if it exists and has `len` bytes.
    pub async fn checksum(&self, key: &Path, len: u64) -> Result<Option<u64>> {
        match self.describe(key).await? {
            Some((seen, _)) if seen.size == len => self.checksum_of_version(key, &seen).await,
            _ => Ok(None),
        }
    }

    /// The XXH3 of the object at `key`. `None` if that is no longer the one that was `seen`.
    ///
    /// Memory is reserved for one part at a time: a user can forge a manifest that names a sparse file
    /// of any length.
    pub async fn checksum_of_version(&self, key: &Path, seen: &ObjectMeta) -> Result<Option<u64>> {
        let mut hasher = Box::new(Xxh3::new());
        // Reading a file costs little per call, and the allocator may keep a buffer in each arena.
        let step = if self.is_file_system() { 1 << 20 } else { PART_BYTES };
        for range in ranges(seen.size, step) {
            let _memory = self.copying.reserve(range.end - range.start).await;
            let Some(part) = self.read_version(key, seen, range).await? else { return Ok(None) };
            hasher.update(&part);
        }
        Ok(Some(hasher.digest()))
    }

    /// A `range` of the object at `key`. `None` if that is no longer the one that was `seen`.
    pub async fn read_version(
        &self,
        key: &Path,
        seen: &ObjectMeta,
        range: Range<u64>,
    ) -> Result<Option<Bytes>> {
        if range.is_empty() {
            return Ok(Some(Bytes::new()));
        }
        let if_match = seen.e_tag.clone().filter(|e_tag| !e_tag.is_empty());
        let part = (range.end - range.start < seen.size).then(|| range.clone().into());
        let options = GetOptions { if_match, range: part, ..GetOptions::default() };
        let get = || async {
            let object = if_applied(self.store.get_opts(key, options.clone()).await)?;
            Ok(object.filter(|object| object.meta.size == seen.size))
        };
        self.retry_read(key, range.end - range.start, get, |object| content_of(key, object)).await
    }

    /// A multipart upload: nothing appears at `key` until all of it does.
    pub(super) async fn upload(&self, key: &Path, bytes: &Bytes) -> object_store::Result<()> {
        let len = bytes.len() as u64;
        let mut upload = self.store.put_multipart_opts(key, self.attributes.clone().into()).await?;
        let outcome = async {
            let mut sending = FuturesUnordered::new();
            for range in ranges(len, part_len(len)) {
                let part = bytes.slice(range.start as usize..range.end as usize);
                sending.push(upload.put_part(part.into()));
                if sending.len() == CONCURRENT_UPLOAD_PARTS {
                    sending.next().await.transpose()?;
                }
            }
            sending.try_collect::<()>().await?;
            while_bucket_answers(&*self.store, key, len, upload.complete()).await.map(drop)
        }
        .await;
        if outcome.is_err()
            && let Err(error) = upload.abort().await
        {
            tracing::warn!(%key, %error, "an unfinished multipart upload is left behind");
        }
        outcome
    }
}

pub(super) fn part_len(len: u64) -> u64 {
    PART_BYTES.max(len.div_ceil(MAX_PARTS))
}

pub(super) fn ranges(len: u64, step: u64) -> impl Iterator<Item = Range<u64>> {
    (0..len).step_by(step as usize).map(move |start| start..len.min(start + step))
}
