//! A folder as an object store: `object_store`'s own implementation, with what the commit protocol
//! and the cache need added.

use std::{
    fmt,
    fs::{self, DirBuilder, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::PathBuf,
    sync::Arc,
};

use async_trait::async_trait;
use futures::{StreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, Extensions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    RenameOptions, Result, local::LocalFileSystem, path::Path, prefix::PrefixStore,
};

use super::{
    ClaimedFolder, Links, NoSync, OpenRoot, SyncBeforeRead, confined::despite_sweeps, direct,
    get_result, if_found, is_unfinished, local_listing, open_unless_pipe, store_error,
    upload::FolderUpload,
};
use crate::error::io_kind;

/// How many files one bulk delete removes from a folder at once.
pub(crate) const CONCURRENT_DELETES: usize = 16;

/// A folder that need not exist yet. Writes are synced, with the folders that they create.
#[derive(Clone, Debug)]
pub(crate) struct LocalFolder {
    root: PathBuf,
    files: Arc<PrefixStore<LocalFileSystem>>,
    unsynced: Arc<PrefixStore<LocalFileSystem>>,
}

impl LocalFolder {
    pub(crate) fn new(root: &std::path::Path) -> Result<Self> {
        let prefix = Path::from_absolute_path(root)?;
        let files =
            |sync| PrefixStore::new(LocalFileSystem::new().with_fsync(sync), prefix.clone());
        Ok(Self { root: root.to_owned(), files: files(true).into(), unsynced: files(false).into() })
    }

    /// Runs `work` on the path of `key`, off the async threads.
    async fn on_path<T: Send + 'static>(
        &self,
        key: &Path,
        work: impl FnOnce(&std::path::Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let path = self.root.join(key.as_ref());
        let outcome = crate::panics::spawn_blocking(move || work(&path)).await?;
        outcome.map_err(|error| store_error(key, error))
    }

    /// Fails if a write with these `extensions` is meant for another folder than this one is now.
    async fn check_is_claimed(&self, extensions: &Extensions) -> Result<()> {
        let Some(claimed) = extensions.get::<ClaimedFolder>().cloned() else { return Ok(()) };
        self.on_path(&Path::default(), move |root| claimed.open(root, Links::Follow).map(drop))
            .await
    }

    /// Stages a large file with direct I/O, which `object_store` lacks. Returns false, with nothing
    /// written, for any other write, and if a folder on the way is missing or removed meanwhile.
    async fn stage_directly(
        &self,
        key: &Path,
        payload: &PutPayload,
        options: &PutOptions,
    ) -> Result<bool> {
        let is_staged = options.extensions.get::<ClaimedFolder>().is_some()
            && options.mode == PutMode::Overwrite;
        if !is_staged || !matches!(payload.as_ref(), [whole] if direct::suits(whole)) {
            return Ok(false);
        }
        let (root, name, payload) = (self.root.clone(), key.to_string(), payload.clone());
        let write =
            move || OpenRoot::open(&root, Links::Follow)?.prepare(&name)?.write(&payload, true);
        Ok(self.on_path(key, move |_| if_found(write())).await?.is_some())
    }

    async fn delete_entry(self, key: Result<Path>) -> Result<Path> {
        let key = key?;
        if !self.on_path(&key, remove_if_folder).await? {
            self.files.delete(&key).await?;
        }
        Ok(key)
    }
}

/// Makes the name of `path` durable, by syncing its folder.
fn sync_name(path: &std::path::Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// Makes a folder that only its owner can enter. Fails if it exists and belongs to another user.
fn make_private(folder: &std::path::Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    fs::set_permissions(folder, Permissions::from_mode(0o700))
}

/// If `path` is a folder, removes its temporary files, and itself if nothing else is in it.
fn remove_if_folder(path: &std::path::Path) -> io::Result<bool> {
    if !fs::symlink_metadata(path)?.is_dir() {
        return Ok(false);
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_unfinished) {
            fs::remove_file(entry.path())?;
        }
    }
    match fs::remove_dir(path) {
        Err(error) if error.kind() != io::ErrorKind::DirectoryNotEmpty => Err(error),
        _ => Ok(true),
    }
}

impl fmt::Display for LocalFolder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

#[async_trait]
impl ObjectStore for LocalFolder {
    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let sync = options.extensions.get::<SyncBeforeRead>().is_some();
        let opening = self.on_path(key, move |path| {
            let file = open_unless_pipe(path)?;
            let metadata = file.metadata()?;
            if metadata.is_dir() {
                return Err(io::ErrorKind::NotFound.into());
            }
            if sync {
                sync_name(path)?;
            }
            Ok((file, metadata))
        });
        get_result(&self.root, key, opening.await?, &options)
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let folder = self.clone();
        keys.map(move |key| folder.clone().delete_entry(key)).buffered(CONCURRENT_DELETES).boxed()
    }

    async fn put_opts(
        &self,
        key: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.check_is_claimed(&options.extensions).await?;
        if options.extensions.get::<NoSync>().is_none() {
            if self.stage_directly(key, &payload, &options).await? {
                return Ok(PutResult {
                    e_tag: None,
                    version: None,
                    extensions: Extensions::default(),
                });
            }
            // A sweep may remove the temporary file of a record that another writer has created.
            return match self.files.put_opts(key, payload.clone(), options.clone()).await {
                Err(error) if io_kind(&error) == Some(io::ErrorKind::NotFound) => {
                    self.files.put_opts(key, payload, options).await
                }
                outcome => outcome,
            };
        }
        self.on_path(&Path::default(), make_private).await?;
        self.unsynced.put_opts(key, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.check_is_claimed(&options.extensions).await?;
        let begin = |path: &std::path::Path| {
            let top = OpenRoot::open("/".as_ref(), Links::Follow)?;
            despite_sweeps(|| top.prepare(&path.to_string_lossy()[1..])?.begin_file())
        };
        Ok(Box::new(FolderUpload::new(key.clone(), self.on_path(key, begin).await?)))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        local_listing::files(&self.root, prefix.cloned().unwrap_or_default())
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        local_listing::children(&self.root, prefix.cloned().unwrap_or_default()).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, options).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, options: RenameOptions) -> Result<()> {
        let (root, source, target) = (self.root.clone(), from.to_string(), to.to_string());
        // A link in DEST may lead into another result.
        self.on_path(from, move |_| {
            OpenRoot::open(&root, Links::Follow)?
                .refusing_links()
                .rename(&source, &target, &options)
        })
        .await
    }
}
