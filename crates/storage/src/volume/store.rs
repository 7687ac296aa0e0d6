//! The wrapper that takes a folder's writes through the account of its volume.

use std::{fmt, path::PathBuf, sync::Arc};

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions, Result,
    path::Path,
};
use tokio::sync::OnceCell;

use super::{Purpose, SpaceReservation, Volume, nearest_folder};
use crate::{error::is_full, fs::store_error, panics::spawn_blocking};

/// A store on a folder. A put may name its [`Purpose`] as an extension. Otherwise a put-if-absent
/// counts as a record, and any other write as a job's.
pub(crate) struct AccountedStore<S> {
    folder: S,
    root: PathBuf,
    /// `None` if the volume holds neither CLUSTER nor scratch, so that there is nothing to protect.
    volume: OnceCell<Option<Arc<Volume>>>,
}

impl<S> AccountedStore<S> {
    pub fn new(folder: S, root: &std::path::Path) -> Self {
        Self { folder, root: root.to_owned(), volume: OnceCell::new() }
    }

    async fn volume(&self) -> Result<Option<Arc<Volume>>> {
        let root = self.root.clone();
        let find = || spawn_blocking(move || Volume::holding(nearest_folder(&root).ok()?));
        Ok(self.volume.get_or_try_init(find).await?.clone())
    }
}

async fn reserve(
    volume: Arc<Volume>,
    key: &Path,
    purpose: Purpose,
    len: usize,
) -> Result<Option<SpaceReservation>> {
    if purpose == Purpose::Record {
        return Ok(None);
    }
    let space = spawn_blocking(move || volume.reserve(purpose, len as u64)).await?;
    space.map(Some).map_err(|error| store_error(key, error))
}

impl<S: fmt::Debug> fmt::Debug for AccountedStore<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.folder.fmt(f)
    }
}

impl<S: fmt::Display> fmt::Display for AccountedStore<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.folder.fmt(f)
    }
}

#[async_trait]
impl<S: ObjectStore> ObjectStore for AccountedStore<S> {
    async fn put_opts(
        &self,
        key: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let Some(volume) = self.volume().await? else {
            return self.folder.put_opts(key, payload, options).await;
        };
        let unnamed = if options.mode == PutMode::Create { Purpose::Record } else { Purpose::Job };
        let purpose = options.extensions.get().copied().unwrap_or(unnamed);
        let _space = reserve(volume.clone(), key, purpose, payload.content_length()).await?;
        loop {
            let outcome = self.folder.put_opts(key, payload.clone(), options.clone()).await;
            let volume = volume.clone();
            let evict = || spawn_blocking(move || volume.evict_after_failure(purpose));
            if !(outcome.as_ref().is_err_and(is_full) && evict().await?) {
                return outcome;
            }
        }
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        // A part can be repeated only by whoever knows its offset, so the upload keeps its own account.
        self.folder.put_multipart_opts(key, options).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        self.folder.get_opts(key, options).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.folder.delete_stream(keys)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.folder.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.folder.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.folder.copy_opts(from, to, options).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, options: RenameOptions) -> Result<()> {
        self.folder.rename_opts(from, to, options).await
    }
}
