//! Writes the files that decide who may do what.
//!
//! An object store on a file system leaves a file's permissions to the umask, which may let a
//! whole group read a key or add a token. On S3 it is the bucket's policy that must keep them out.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt},
    path::Path,
};

use gridshift_storage::{Location, Purpose, Volume, put_record};
use object_store::PutMode;
use tempfile::NamedTempFile;

use crate::Error;

/// Who may read a file. Only the operator may change it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FileKind {
    /// Only the operator may read the file. It is written if absent, and losing that race is no
    /// error.
    Secret,
    /// Anyone may read the file. It replaces what is there.
    Public,
}

/// The folders of CLUSTER, and the permission bits that are cleared on each. Users must read the
/// lease to find the coordinator. Records and logs would show them each other's work.
const FOLDERS: [(&str, u32); 13] = [
    ("", 0o022),
    ("lease", 0o022),
    ("pleas", 0o077),
    ("launches", 0o022),
    ("jobs", 0o077),
    ("claims", 0o077),
    ("closing", 0o077),
    ("unfenced", 0o077),
    ("ended", 0o077),
    ("declarations", 0o077),
    ("references", 0o077),
    ("damaged", 0o077),
    ("logs", 0o077),
];
const STICKY: u32 = 0o1000;

/// Creates the cluster's folders with narrow permissions, and narrows those of existing ones. If
/// that fails the node goes on, since some file systems have no permissions.
pub(crate) async fn restrict_folders(cluster: &Location) {
    for (name, denied) in FOLDERS {
        restrict_folder(cluster, name, denied).await;
    }
}

/// Does that for the folder `name`, on which the permission bits `denied` are cleared.
pub(crate) async fn restrict_folder(cluster: &Location, name: &str, denied: u32) {
    let Some(root) = cluster.as_path() else { return };
    let path = root.join(name);
    let restricted = async {
        tokio::fs::DirBuilder::new().recursive(true).mode(0o777 & !denied).create(&path).await?;
        let mode = tokio::fs::metadata(&path).await?.permissions().mode();
        // A sticky folder is shared on purpose, and keeps others from replacing what is in it.
        if mode & denied != 0 && mode & STICKY == 0 {
            tokio::fs::set_permissions(&path, Permissions::from_mode(mode & !denied)).await?;
        }
        io::Result::Ok(())
    };
    if let Err(error) = restricted.await {
        tracing::warn!(folder = %path.display(), %error, "cannot keep other accounts out");
    }
}

/// Writes the file `name` in CLUSTER, atomically and durably.
pub(super) async fn write(
    cluster: &Location,
    name: &str,
    kind: FileKind,
    text: String,
) -> Result<(), Error> {
    let outcome = if let Some(path) = cluster.as_path().map(|folder| folder.join(name)) {
        let bytes = text.len();
        let write = move |path: &Path| publish(&draft_of(path, ".new-")?, path, kind, &text);
        on_volume(&path, bytes, write).await
    } else {
        let mode = if kind == FileKind::Secret { PutMode::Create } else { PutMode::Overwrite };
        match put_record(&*cluster.open()?, &name.into(), text.into(), mode.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    };
    outcome.map_err(|error| Error::cluster_file(cluster, name, &error))
}

/// Runs `write`, which takes so many `bytes` at `path`, through the account of that volume. It is
/// repeated if it finds the volume full, and room can be made.
pub(super) async fn on_volume<T: Send + 'static>(
    path: &Path,
    bytes: usize,
    write: impl Fn(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let path = path.to_owned();
    let write = move || Volume::open(&path)?.write(Purpose::Record, bytes as u64, || write(&path));
    tokio::task::spawn_blocking(write).await?
}

/// A temporary file beside `path`, which only its owner can read from the moment that it exists.
#[expect(clippy::disallowed_methods, reason = "the caller goes through the account")]
pub(super) fn draft_of(path: &Path, prefix: &str) -> io::Result<NamedTempFile> {
    let folder = path.parent().ok_or(ErrorKind::InvalidInput)?;
    DirBuilder::new().recursive(true).mode(0o755).create(folder)?;
    NamedTempFile::with_prefix_in(prefix, folder)
}

/// Fills `draft` with `text`, and durably gives it the name `path`.
pub(super) fn publish(
    draft: &NamedTempFile,
    path: &Path,
    kind: FileKind,
    text: &str,
) -> io::Result<()> {
    let file = draft.as_file();
    file.write_all_at(text.as_bytes(), 0)?;
    if kind == FileKind::Public {
        file.set_permissions(Permissions::from_mode(0o644))?;
    }
    file.sync_all()?;
    let named = match kind {
        FileKind::Secret => fs::hard_link(draft, path),
        FileKind::Public => fs::rename(draft, path),
    };
    match named {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => File::open(path.with_file_name(""))?.sync_all(),
    }
}
