//! Moving files inside DEST: by renaming on a file system, and by an [`Upload`] in a bucket.

mod batch;
mod completions;

use std::sync::{Arc, Once};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::{
    ObjectMeta, ObjectStoreExt, PutMode, RenameOptions, RenameTargetMode, UpdateVersion, path::Path,
};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::completions::Publisher;
pub(crate) use self::completions::{MAX_COMPLETION_TIME, RecordedUpload};
use super::{
    DestClient, each, found, if_applied,
    multipart::{part_len, ranges},
};
use crate::{
    BOOKKEEPING, Backoff, ConditionalWrites, Error, Result, Upload, UploadKind, UploadPart,
    error::needs_new_upload,
    multipart::CONCURRENT_UPLOAD_PARTS,
    remote::checksum_attributes,
    retry::{Patience, while_bucket_answers, with_deadline},
};

/// The most uploads that are opened before one check of the claim.
pub(crate) const MAX_OPEN_UPLOADS: usize = 512;
/// How to allow what is refused because a gateway [may repeat requests](ConditionalWrites::may_repeat_requests).
pub(crate) const NO_REPEATS_ADVICE: &str = "Or, if no gateway repeats requests, set \
    GRIDSHIFT_NO_REPEATED_REQUESTS=1 for clients and nodes.";
static FIRST_REFUSED_COPY: Once = Once::new();

/// The [`ConditionalWrites`] of DEST's bucket.
#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    pub writes: Arc<dyn ConditionalWrites>,
    /// Where DEST lies among the keys of `writes`.
    pub prefix: Path,
    /// Set for a forced deletion that may not list uploads, and so revokes none.
    pub ignores_uploads: bool,
}

impl Bucket {
    pub fn key(&self, key_in_dest: &Path) -> Path {
        self.prefix.parts().chain(key_in_dest.parts()).collect()
    }
}

/// One file that is to get another name.
#[derive(Clone)]
pub(crate) struct Move {
    pub from: Path,
    pub to: Path,
    pub len: u64,
    pub checksum: u64,
    /// What it may replace.
    pub mode: PutMode,
    /// On S3, the checksum of the file that it replaces, whose `ETag` the same bytes would have again.
    pub replaced: Option<u64>,
}

impl DestClient {
    pub fn upload_kind(&self) -> UploadKind {
        self.bucket.writes.kind()
    }

    /// Whether a completion can outlast its upload, as on S3, so that each is [recorded](completions).
    pub fn records_uploads(&self) -> bool {
        self.upload_kind() == UploadKind::Multipart
    }

    /// Whether the bucket can rename an object in one step, as GCS can.
    fn renames_objects(&self) -> bool {
        self.upload_kind() == UploadKind::Copy && self.bucket.writes.has_versions()
    }

    /// Whether [`Self::place_under`] a claim leaves nothing at the source of `file`.
    pub fn takes_source(&self, file: &Move) -> bool {
        self.is_file_system() || self.renames_objects() && !self.is_plain_copy(file)
    }

    /// The client that stages a file with this `checksum`. A rename cannot add it to the metadata later.
    #[must_use]
    pub fn staging(mut self, checksum: u64) -> Self {
        if self.renames_objects() {
            self.attributes = checksum_attributes(checksum);
        }
        self
    }

    /// Makes each file appear at its target, whole or not at all, and returns which are known to have.
    /// The others have lost their source or found their target taken, perhaps by this very call.
    ///
    /// In a bucket the sources stay, to be deleted with many others in one request. There, `check` is
    /// awaited between the opening of an upload and its completion.
    pub async fn place<F: Future<Output = Result<()>>>(
        &self,
        moves: &[Move],
        concurrency: usize,
        check: impl Fn() -> F,
    ) -> Result<Vec<bool>> {
        Ok(self.place_under(None, moves, concurrency, check).await?.0)
    }

    /// Like [`Self::place`]. With a `publisher`, whoever deletes its claim can stop even a write that the store has
    /// begun: on S3 the uploads are [recorded](completions), and on GCS they take their sources.
    ///
    /// If all files have arrived, it leaves the record of the last batch and returns its key, for the caller to
    /// delete with the sources.
    pub async fn place_under<F: Future<Output = Result<()>>>(
        &self,
        publisher: Option<Publisher>,
        moves: &[Move],
        concurrency: usize,
        check: impl Fn() -> F,
    ) -> Result<(Vec<bool>, Option<Path>)> {
        if self.is_file_system() {
            let renames = each(moves, concurrency, |file| self.rename(file, publisher));
            return Ok((renames.await?, None));
        }
        let (mut placed, mut spent_record) = (vec![false; moves.len()], None);
        let indices: Vec<_> = (0..moves.len()).collect();
        for batch in indices.chunks(MAX_OPEN_UPLOADS) {
            let (mut due, mut backoff) = (batch.to_vec(), Backoff::for_commits());
            while !due.is_empty() {
                self.forget_uploads(spent_record.take()).await?;
                let files: Vec<_> = due.iter().map(|&index| moves[index].clone()).collect();
                // A file that waits is not tried again here, since it has no conflict of its own.
                let has_last = due.last() == indices.last();
                let publisher = publisher
                    .map(|own| Publisher { last_waits: own.last_waits && has_last, ..own });
                let (outcomes, record) =
                    Box::pin(self.place_batch(publisher, &files, concurrency, &check)).await?;
                spent_record = record;
                let mut conflict = None;
                for (index, outcome) in std::mem::take(&mut due).into_iter().zip(outcomes) {
                    match outcome {
                        Ok(is_placed) => placed[index] = is_placed,
                        Err(error) => {
                            due.push(index);
                            conflict = Some(error);
                        }
                    }
                }
                if let Some(error) = conflict {
                    backoff.wait_after(error).await?;
                }
            }
        }
        self.forget_uploads(spent_record.take_if(|_| placed.contains(&false))).await?;
        Ok((placed, spent_record))
    }

    async fn rename(&self, file: &Move, publisher: Option<Publisher>) -> Result<bool> {
        let (Move { from, to, len, mode, .. }, mut extensions) = (file, self.extensions.clone());
        if let (PutMode::Update(version), Some(Publisher { revision, .. })) = (mode, publisher)
            && let Some(e_tag) = version.e_tag.clone()
        {
            let link = crate::commit::records::layout::exchange_link(revision, rand::random());
            extensions.insert(crate::fs::IfUnchanged { e_tag, link: link.into() });
        }
        let target_mode = match mode {
            PutMode::Create => RenameTargetMode::Create,
            PutMode::Overwrite | PutMode::Update(_) => RenameTargetMode::Overwrite,
        };
        let options = || RenameOptions { target_mode, extensions: extensions.clone() };
        let rename = || async { if_applied(self.store.rename_opts(from, to, options()).await) };
        Ok(self.retry("publish", to, *len, rename).await?.is_some())
    }

    /// Whether one request does it: `file` needs no condition, and the store can copy it.
    fn is_plain_copy(&self, file: &Move) -> bool {
        file.mode == PutMode::Overwrite
            && file.len <= self.max_server_copy_bytes
            && self.upload_kind() != UploadKind::Blocks
    }

    async fn copy(&self, Move { from, to, len, .. }: &Move) -> Result<bool> {
        let copy = || async {
            let copy = self.store.copy(from, to);
            if_applied(while_bucket_answers(&*self.store, from, *len, copy).await)
        };
        Ok(self.retry("publish", to, 0, copy).await?.is_some())
    }

    /// Gives `upload` the content of `file`, and returns its parts. `None` if the source is gone, or the upload revoked.
    async fn copy_parts(&self, file: &Move, upload: &Upload) -> Result<Option<Vec<String>>> {
        let (kind, max_copy_bytes) = (self.upload_kind(), self.max_server_copy_bytes);
        let spans: Vec<_> = match kind {
            UploadKind::Blocks => ranges(file.len, part_len(file.len)).map(Some).collect(),
            UploadKind::Multipart if file.len > max_copy_bytes => {
                ranges(file.len, part_len(file.len).max(max_copy_bytes)).map(Some).collect()
            }
            UploadKind::Multipart | UploadKind::Copy => vec![None],
        };
        let spans: Vec<_> = spans.into_iter().enumerate().collect();
        let put_part = |(index, span): &(usize, Option<std::ops::Range<u64>>)| {
            let (index, span) = (*index, span.clone());
            async move {
                let len = span.as_ref().map_or(file.len, |span| span.end - span.start);
                let part = UploadPart::Copy(self.bucket.key(&file.from), span.clone());
                let copied = self.put_part(&file.to, upload, index, part, len).await;
                // Azure refuses a source that it may not read itself, as under a customer's key.
                let is_refused =
                    copied.as_ref().map_or_else(|error| !error.is_transient(), Option::is_none);
                let Some(span) = span.filter(|_| is_refused && kind == UploadKind::Blocks) else {
                    return copied;
                };
                let _memory = self.copying.reserve(len).await;
                let Some(bytes) = self.read_range(&file.from, span).await? else {
                    return Ok(None);
                };
                // A repeat of such a block and its list would bring a deleted file back (journal 2271).
                if self.bucket.writes.may_repeat_requests()
                    && !file.to.prefix_matches(&BOOKKEEPING.into())
                    && !self.location.is_repository()
                {
                    return copied.map_err(|error| self.refused_copy(&error));
                }
                FIRST_REFUSED_COPY.call_once(|| {
                    let error = copied.err().map(|error| error.to_string());
                    tracing::warn!(error, "Azure refuses to copy a block, so this node sends it");
                });
                self.put_part(&file.to, upload, index, UploadPart::Bytes(bytes), 0).await
            }
        };
        Ok(each(&spans, CONCURRENT_UPLOAD_PARTS, put_part).await?.into_iter().collect())
    }

    fn refused_copy(&self, error: &Error) -> Error {
        let problem = format!(
            "Azure refuses to copy a block there ({}), and without that a repeated request could bring a \
             deleted chunk back\n  Use a DEST that ends in .icechunk, or other credentials. {NO_REPEATS_ADVICE}",
            error.to_string().lines().next().unwrap_or_default()
        );
        Error::BadLocation { location: self.location.to_string(), problem }
    }

    /// Writes a few `bytes` at `key`, if that is as `mode` says. False unless this call is known to have.
    pub async fn put_if(&self, key: &Path, bytes: &Bytes, mode: &PutMode) -> Result<bool> {
        let put = || async {
            if_applied(self.store.put_opts(key, bytes.clone().into(), mode.clone().into()).await)
        };
        Ok(self.retry("write", key, 0, put).await?.is_some())
    }

    /// Opens an upload of a few `bytes` to `key`. `None` if it has been revoked already.
    pub async fn open_upload(&self, key: &Path, bytes: Bytes) -> Result<Option<Upload>> {
        let upload = self.begin(key, xxh3_64(&bytes), None).await?;
        let part = self.put_part(key, &upload, 0, UploadPart::Bytes(bytes), 0).await?;
        Ok(part.map(|part| Upload { parts: vec![part], ..upload }))
    }

    async fn begin(&self, key: &Path, checksum: u64, batch: Option<String>) -> Result<Upload> {
        let upload = Upload { key: self.bucket.key(key), checksum, batch, ..Upload::default() };
        let id = self.retry("write", key, 0, || self.bucket.writes.begin(&upload)).await?;
        Ok(Upload { id, ..upload })
    }

    /// The store copies `copied_bytes` for it, and shows no progress meanwhile.
    async fn put_part(
        &self,
        key: &Path,
        upload: &Upload,
        index: usize,
        part: UploadPart,
        copied_bytes: u64,
    ) -> Result<Option<String>> {
        let put = || async {
            let put = self.bucket.writes.put_part(upload, index, part.clone());
            if_applied(while_bucket_answers(&*self.store, key, copied_bytes, put).await)
        };
        self.retry("publish", key, 0, put).await
    }

    /// Completes `upload`, which has `len` bytes, and returns the new version of `key`, unless the store
    /// refuses. An S3 server may state a version that it has not written yet, so callers look at `key`.
    /// After a conflict the upload is over, and the error [says so](Error::needs_new_upload).
    pub async fn complete(
        &self,
        key: &Path,
        upload: &Upload,
        mode: &PutMode,
        len: u64,
    ) -> Result<Option<UpdateVersion>> {
        let version = self.send_completion(key, upload, mode, len).await?;
        if !matches!(version, Ok(Some(_))) {
            self.give_up([upload]).await;
        }
        version
    }

    /// The inner error is a conflict, after which this upload is not tried again.
    pub async fn send_completion(
        &self,
        key: &Path,
        upload: &Upload,
        mode: &PutMode,
        len: u64,
    ) -> Result<Result<Option<UpdateVersion>>> {
        let complete = || async {
            let complete = self.bucket.writes.complete(upload, mode);
            match if_applied(while_bucket_answers(&*self.store, key, len, complete).await) {
                Err(cause) if needs_new_upload(&cause) => {
                    Ok(Err(Error::store("publish", self.name(key), cause)))
                }
                outcome => outcome.map(Ok),
            }
        };
        self.retry("publish", key, 0, complete).await
    }

    /// Tries once to abort this process's own `uploads`, so that their parts take no space.
    pub async fn give_up(&self, uploads: impl IntoIterator<Item = &Upload>) {
        let aborts = uploads.into_iter().map(|Upload { key, id, .. }| {
            with_deadline(Patience::USUAL, &self.location, self.bucket.writes.abort(key, id))
        });
        join_all(aborts).await;
    }

    /// The ids of all open uploads to `key`.
    pub async fn open_uploads(&self, key: &Path) -> Result<Vec<String>> {
        if self.bucket.ignores_uploads {
            return Ok(Vec::new());
        }
        let full_key = self.bucket.key(key);
        self.retry("list the uploads to", key, 0, || self.bucket.writes.open_uploads(&full_key))
            .await
    }

    /// Aborts the uploads to `key` that have these `ids`, unless they have ended.
    pub async fn abort(&self, key: &Path, ids: &[String]) -> Result<()> {
        try_join_all(ids.iter().map(|id| self.abort_one(key, id))).await.map(drop)
    }

    /// Aborts the upload `id` to `key`, and returns whether it was open.
    pub async fn abort_one(&self, key: &Path, id: &str) -> Result<bool> {
        let full_key = &self.bucket.key(key);
        let abort = || async { found(self.bucket.writes.abort(full_key, id).await) };
        Ok(self.retry("abort an upload to", key, 0, abort).await?.is_some())
    }
}

/// The mode that replaces only the object that was `seen`. A file that was put straight into the folder
/// of an S3 gateway has no `ETag`, and can only be replaced by name.
pub(crate) fn replacing(seen: &ObjectMeta) -> PutMode {
    match seen.e_tag.as_deref() {
        None | Some("") => PutMode::Overwrite,
        Some(_) => PutMode::Update(version_of(seen)),
    }
}

pub(crate) fn version_of(object: &ObjectMeta) -> UpdateVersion {
    UpdateVersion { e_tag: object.e_tag.clone(), version: object.version.clone() }
}
