//! A folder as an object store that follows no symbolic link.
//!
//! Nodes act with the operator's rights in folders that users own, and a user can put a link there
//! at any moment. `object_store` would follow it. This store behaves as a [`LocalFolder`] does, but
//! fails on a link anywhere in a path, and leaves links out of its listings (journal 010).
//!
//! [`LocalFolder`]: super::LocalFolder

#[cfg(test)]
mod tests;

use std::{fmt, io, io::ErrorKind, sync::Arc};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyMode, CopyOptions, Error, Extensions, GetOptions, GetResult, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, RenameOptions, Result, path::Path as Key,
};

use super::{
    ClaimedFolder, Links, OpenRoot, PathHandle, SyncBeforeRead, describe, get_result, store_error,
    upload::FolderUpload, walk::DirectoryWalk,
};
use crate::fs::local::CONCURRENT_DELETES;

/// How often a write is tried, because a cleanup may remove an empty folder between its creation
/// and its use.
const WRITE_ATTEMPTS: usize = 8;

/// A folder that no key and no symbolic link leads out of.
#[derive(Clone, Debug)]
pub(crate) struct ConfinedFolder {
    root: Arc<std::path::Path>,
}

impl ConfinedFolder {
    pub(crate) fn new(root: &std::path::Path) -> Self {
        Self { root: root.into() }
    }

    /// Runs `work` on the root and `key`, off the async threads.
    async fn at<T: Send + 'static>(
        &self,
        key: &Key,
        work: impl FnOnce(&std::path::Path, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (root, name) = (self.root.clone(), key.to_string());
        let outcome = crate::panics::spawn_blocking(move || work(&root, &name)).await?;
        outcome.map_err(|error| store_error(key, error))
    }

    async fn delete_entry(self, key: Result<Key>) -> Result<Key> {
        let key = key?;
        self.at(&key, |root, key| PathHandle::find(root, key)?.remove()).await?;
        Ok(key)
    }

    fn unsupported<T>(&self, operation: &str) -> Result<T> {
        Err(Error::NotImplemented { operation: operation.into(), implementer: self.to_string() })
    }
}

/// Makes the folders of `key` and calls `write`, again if a sweep removes one of them meanwhile.
fn in_new_folders<T>(
    root: &std::path::Path,
    key: &str,
    extensions: &Extensions,
    write: impl Fn(PathHandle) -> io::Result<T>,
) -> io::Result<T> {
    let claimed = extensions.get::<ClaimedFolder>();
    // The folder that was checked is held open, so no other can take its place before the write.
    let prepare = || match claimed.map_or(Ok(None), |claimed| claimed.open(root, Links::Refuse))? {
        Some(root) => root.prepare(key),
        None => PathHandle::prepare(root, key),
    };
    despite_sweeps(|| write(prepare()?))
}

/// Calls `write`, which makes its own folders, until no sweep has removed one of them meanwhile.
pub(super) fn despite_sweeps<T>(write: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let mut attempts = (0..WRITE_ATTEMPTS).map(|_| write());
    let swept = |error: &io::Error| error.kind() == ErrorKind::NotFound;
    let settled = attempts.find(|outcome| !outcome.as_ref().is_err_and(swept));
    settled.unwrap_or_else(|| Err(io::Error::other("its folder keeps being removed")))
}

/// One item for each name that `walk` looks at under `prefix`. Each step is taken off the async threads.
fn names_of(walk: DirectoryWalk, prefix: Key) -> Names {
    let steps = stream::try_unfold((walk, prefix), |(mut walk, prefix)| async move {
        let (names, walk) = crate::panics::spawn_blocking(move || (walk.step(), walk)).await?;
        let failed = |error| store_error(&prefix, error);
        let object = |(key, file)| describe(Key::parse(key)?, &file).map_err(failed);
        let names = names.map_err(failed)?.into_iter().map(|file| file.map(object).transpose());
        let names: Vec<Result<_>> = names.collect();
        Result::<_>::Ok((!names.is_empty()).then(|| (stream::iter(names), (walk, prefix))))
    });
    steps.try_flatten().boxed()
}

/// A listing with an item for each name that it looks at: the object, or `None` for anything else.
pub(crate) type Names = BoxStream<'static, Result<Option<ObjectMeta>>>;

impl ConfinedFolder {
    /// The names under `prefix`. If `is_shallow`, those in each child folder only up to its first file.
    pub(crate) fn names(&self, prefix: Key, is_shallow: bool) -> Names {
        let store = self.clone();
        let start = async move {
            match store.at(&prefix, |root, key| PathHandle::find(root, key)?.files_below(key)).await
            {
                Err(Error::NotFound { .. }) => Ok(stream::empty().boxed()),
                Err(error) => Err(error),
                Ok(mut walk) => {
                    walk.is_shallow = is_shallow;
                    Ok(names_of(walk, prefix))
                }
            }
        };
        stream::once(start).try_flatten().boxed()
    }
}

impl fmt::Display for ConfinedFolder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

#[async_trait]
impl ObjectStore for ConfinedFolder {
    async fn get_opts(&self, key: &Key, options: GetOptions) -> Result<GetResult> {
        let sync = options.extensions.get::<SyncBeforeRead>().is_some();
        let opening = self.at(key, move |root, key| {
            let entry = PathHandle::find(root, key)?;
            let file = entry.open()?;
            if sync {
                entry.sync_name()?;
            }
            file.metadata().map(|metadata| (file, metadata))
        });
        get_result(&self.root, key, opening.await?, &options)
    }

    async fn put_opts(
        &self,
        key: &Key,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let replace = match options.mode {
            PutMode::Overwrite => true,
            PutMode::Create => false,
            PutMode::Update(_) => return self.unsupported("a conditional update"),
        };
        let write = move |path: PathHandle| path.write(&bytes, replace);
        self.at(key, move |root, key| in_new_folders(root, key, &options.extensions, write))
            .await?;
        Ok(PutResult { e_tag: None, version: None, extensions: Extensions::default() })
    }

    async fn put_multipart_opts(
        &self,
        key: &Key,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        let file = self.at(key, move |root, key| {
            in_new_folders(root, key, &options.extensions, PathHandle::begin_file)
        });
        Ok(Box::new(FolderUpload::new(key.clone(), file.await?)))
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Key>>,
    ) -> BoxStream<'static, Result<Key>> {
        let store = self.clone();
        keys.map(move |key| store.clone().delete_entry(key)).buffered(CONCURRENT_DELETES).boxed()
    }

    fn list(&self, prefix: Option<&Key>) -> BoxStream<'static, Result<ObjectMeta>> {
        let names = self.names(prefix.cloned().unwrap_or_default(), false);
        names.try_filter_map(|name| std::future::ready(Ok(name))).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Key>) -> Result<ListResult> {
        let prefix = prefix.cloned().unwrap_or_default();
        let children =
            match self.at(&prefix, |root, key| PathHandle::find(root, key)?.children()).await {
                Err(Error::NotFound { .. }) => Vec::new(),
                children => children?,
            };
        let (mut common_prefixes, mut objects) = (Vec::new(), Vec::new());
        for (name, child) in children {
            let key = Key::parse(format!("{prefix}/{name}"))?;
            if child.is_dir() {
                common_prefixes.push(key);
            } else {
                objects.push(describe(key, &child).map_err(|error| store_error(&prefix, error))?);
            }
        }
        common_prefixes.sort();
        Ok(ListResult { common_prefixes, objects, extensions: Extensions::default() })
    }

    /// Copies the bytes, where `object_store` would make a hard link.
    async fn copy_opts(&self, from: &Key, to: &Key, options: CopyOptions) -> Result<()> {
        let mode =
            if options.mode == CopyMode::Create { PutMode::Create } else { PutMode::Overwrite };
        let bytes = self.get(from).await?.bytes().await?;
        self.put_opts(to, bytes.into(), mode.into()).await.map(drop)
    }

    async fn rename_opts(&self, from: &Key, to: &Key, options: RenameOptions) -> Result<()> {
        let to = to.to_string();
        self.at(from, move |root, from| {
            OpenRoot::open(root, Links::Refuse)?.rename(from, &to, &options)
        })
        .await
    }
}
