//! Writing a file while it is still being produced, as a multipart upload.
//!
//! The producer sends [`FilePart`]s. Each part owns its memory until the store has it, so a
//! slow store holds the producer back (journal 056).

use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream::FuturesUnordered};
use object_store::{Extensions, MultipartUpload, ObjectStore, PutMultipartOptions, path::Path};

use crate::{
    Location,
    retry::{Patience, while_bucket_answers, with_deadline},
};

/// How many parts of one multipart upload are sent at once.
pub(crate) const CONCURRENT_UPLOAD_PARTS: usize = 4;
/// S3's minimum for each part of a multipart upload but the last.
/// <https://docs.aws.amazon.com/AmazonS3/latest/userguide/qfacts.html>
const MIN_PART_BYTES: u64 = 5 << 20;
/// The most parts that S3 allows in one upload.
pub(crate) const MAX_PARTS: u64 = 10_000;

/// The next step of a file that is written in parts. If the sequence stops before
/// [`End`](Self::End), the file is discarded.
#[derive(Clone, Debug)]
pub enum FilePart {
    /// The next bytes. All parts but the last must be [`part_bytes`] long.
    Data(Bytes),
    /// The file is complete.
    End {
        /// The XXH3 of all the file's bytes.
        checksum: u64,
    },
}

/// Computes the checksum of a file part by part. Use it off the async threads.
#[derive(Default)]
pub struct PartHasher(Box<xxhash_rust::xxh3::Xxh3Default>);

impl PartHasher {
    /// Adds the next part.
    pub fn update(&mut self, part: &[u8]) {
        self.0.update(part);
    }

    /// The XXH3 of all parts so far.
    pub fn finish(&self) -> u64 {
        self.0.digest()
    }
}

/// The length of each part of a file that has at most `max_file_bytes`.
pub fn part_bytes(max_file_bytes: u64) -> u64 {
    max_file_bytes.div_ceil(MAX_PARTS).next_multiple_of(1 << 20).max(MIN_PART_BYTES)
}

/// How many of the `len` bytes of a write to `location` show no progress. An upload to a bucket does.
pub(crate) fn unseen_bytes(location: &Location, len: u64) -> u64 {
    location.as_path().map_or(0, |_| len)
}

/// A file that is complete in its store.
pub(crate) struct Uploaded {
    pub len: u64,
    pub checksum: u64,
}

/// Writes `parts` to `key`, where nothing appears until all of it does. Its full `address` is for
/// messages. Returns `None` if the parts stop early.
pub(crate) async fn upload(
    store: &dyn ObjectStore,
    key: &Path,
    address: &Location,
    extensions: Extensions,
    parts: impl Stream<Item = FilePart>,
) -> object_store::Result<Option<Uploaded>> {
    let options = PutMultipartOptions { extensions, ..PutMultipartOptions::default() };
    let mut upload =
        with_deadline(Patience::USUAL, address, store.put_multipart_opts(key, options)).await?;
    let outcome = send_all(&mut *upload, (store, key), address, parts).await;
    if !matches!(outcome, Ok(Some(_)))
        && let Err(error) = with_deadline(Patience::USUAL, address, upload.abort()).await
    {
        tracing::debug!(%key, %error, "an unfinished multipart upload may be left behind");
    }
    outcome
}

async fn send_all(
    upload: &mut dyn MultipartUpload,
    (store, key): (&dyn ObjectStore, &Path),
    address: &Location,
    parts: impl Stream<Item = FilePart>,
) -> object_store::Result<Option<Uploaded>> {
    let (mut parts, mut sending, mut len) = (pin!(parts), FuturesUnordered::new(), 0);
    let checksum = loop {
        tokio::select! {
            biased;
            Some(sent) = sending.next() => sent?,
            part = parts.next(), if sending.len() < CONCURRENT_UPLOAD_PARTS => match part {
                Some(FilePart::Data(bytes)) => {
                    len += bytes.len() as u64;
                    // Several parts share the disk, and so each may take as long as all of them.
                    let all_bytes = (CONCURRENT_UPLOAD_PARTS * bytes.len()) as u64;
                    let patience = Patience::for_work_on(unseen_bytes(address, all_bytes));
                    let part = upload.put_part(bytes.into());
                    sending.push(with_deadline(patience, address, part));
                }
                Some(FilePart::End { checksum }) => break checksum,
                None => return Ok(None),
            },
        }
    };
    sending.try_collect::<()>().await?;
    // Completing syncs the whole file, or has the store join its parts.
    let synced_bytes = unseen_bytes(address, len);
    let completing = while_bucket_answers(store, key, len - synced_bytes, upload.complete());
    with_deadline(Patience::for_work_on(synced_bytes), address, Box::pin(completing)).await?;
    Ok(Some(Uploaded { len, checksum }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_respect_the_limits_of_s3() {
        for len in [1, 5 << 20, 50 << 30, 5 << 40] {
            assert!(
                part_bytes(len) >= MIN_PART_BYTES && len.div_ceil(part_bytes(len)) <= MAX_PARTS
            );
        }
    }
}
