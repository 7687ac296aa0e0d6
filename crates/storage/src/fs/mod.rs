//! A folder as an object store: [`LocalFolder`] for the operator's jobs, and [`ConfinedFolder`] for a user's.
//!
//! A file system needs three things beyond what an object store does.
//!
//! - A name can be visible before it is durable. A read with [`SyncBeforeRead`] closes that gap.
//! - Folders outlive their objects, and killed writers leave temporary files that no listing
//!   shows. Deleting a folder's own key removes both, and never an object. Empty folders give
//!   way to an object that is moved to their name.
//! - Permissions follow the umask, and syncing takes time. A write to a [`LocalFolder`] with
//!   [`NoSync`] is private, and is not synced.

pub mod acl;
mod claimed;
mod confined;
mod direct;
mod exchange;
mod handle;
pub(crate) mod links;
mod local;
mod local_listing;
pub(crate) mod mounts;
mod root;
mod trash;
pub(crate) mod tree;
mod upload;
mod walk;

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    time::{Duration, SystemTime},
};

use object_store::{
    Attributes, Error, Extensions, GetOptions, GetResult, GetResultPayload, ObjectMeta, Result,
    path::Path,
};
use rustix::{
    fs::{Access, OFlags},
    io::Errno,
};

pub(crate) use self::{
    claimed::ClaimedFolder,
    confined::{ConfinedFolder, Names},
    exchange::IfUnchanged,
    handle::{Links, PathHandle},
    local::{CONCURRENT_DELETES, LocalFolder},
    root::{OpenRoot, UnlessExists},
    trash::{Trash, if_found},
};

/// The flags with which every path component is opened.
const NO_LINKS: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC);

/// The most folders in a key. A chunk's key has one for each dimension, and NumPy allows this many.
pub(crate) const MAX_KEY_DEPTH: u32 = 64;

/// The most names in a path that a user's job follows, which bounds the time of one lookup.
const MAX_PATH_DEPTH: usize = 512;

/// The start of the year 10,000. A file may have a time beyond what `ObjectMeta` can hold.
const MAX_FILE_TIME: Duration = Duration::from_hours(70_389_528);

/// A request extension for a read: sync the object's folder first, so that the name which is seen
/// is durable.
#[derive(Clone, Copy)]
pub(crate) struct SyncBeforeRead;

/// A request extension for a write that may be lost. Nothing is synced, and the root folder is
/// first closed to other users.
#[derive(Clone, Copy)]
pub(crate) struct NoSync;

/// Opens `path` for reading, through any links. A pipe is refused, since it may never be written.
pub(crate) fn open_unless_pipe(path: &std::path::Path) -> io::Result<File> {
    Ok(open_with_metadata(path)?.0)
}

/// Like [`open_unless_pipe`], with the attributes that it has looked at.
#[expect(clippy::disallowed_methods, reason = "it only reads")]
pub(crate) fn open_with_metadata(path: &std::path::Path) -> io::Result<(File, Metadata)> {
    let no_wait = OFlags::NONBLOCK.bits().cast_signed();
    let file = match File::options().read(true).custom_flags(no_wait).open(path) {
        // Another process has a lease, which only a plain file can have, and is about to give it up.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => File::open(path)?,
        opened => opened?,
    };
    let metadata = file.metadata()?;
    if metadata.file_type().is_fifo() {
        let problem = format!("{} is not a plain file", path.display());
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, problem));
    }
    Ok((file, metadata))
}

/// Explains the `error` of a `flock` that failed for another reason than that the lock is held.
pub fn cannot_lock(error: &io::Error) -> io::Error {
    let message = format!(
        "its file system cannot lock files (flock: {error})\n  Use another file system, or have \
         this one mounted with locks, as Lustre is by the option `flock`."
    );
    io::Error::new(error.kind(), message)
}

/// Whether this process may not write in `folder`, or in the nearest one above it that exists.
pub(crate) fn is_read_only(folder: &std::path::Path) -> bool {
    let mut errors =
        folder.ancestors().map(|ancestor| rustix::fs::access(ancestor, Access::WRITE_OK).err());
    let error = errors.find(|&error| error != Some(Errno::NOENT)).flatten();
    matches!(error, Some(Errno::ROFS | Errno::ACCESS))
}

/// Converts the operating system's error about `key` to an object store's.
pub(crate) fn store_error(key: &Path, error: io::Error) -> Error {
    let (kind, path, source) = (error.kind(), key.to_string(), error.into());
    match kind {
        io::ErrorKind::NotFound => Error::NotFound { path, source },
        io::ErrorKind::AlreadyExists => Error::AlreadyExists { path, source },
        _ => Error::Generic { store: "file system", source },
    }
}

fn describe(location: Path, file: &Metadata) -> io::Result<ObjectMeta> {
    let epoch = SystemTime::UNIX_EPOCH;
    let last_modified = file.modified()?.clamp(epoch, epoch + MAX_FILE_TIME).into();
    Ok(ObjectMeta { location, last_modified, size: file.len(), e_tag: None, version: None })
}

/// Like [`describe`], with an `ETag` as `object_store` spells it, since Icechunk's references may hold one.
/// Its `version` is the change time in microseconds.
fn describe_version(location: Path, file: &Metadata) -> io::Result<ObjectMeta> {
    let meta = describe(location, file)?;
    let (inode, micros) = (file.ino(), meta.last_modified.timestamp_micros());
    let changed = i128::from(file.ctime()) * 1_000_000 + i128::from(file.ctime_nsec() / 1000);
    Ok(ObjectMeta {
        version: Some(changed.to_string()),
        e_tag: Some(format!("\"{inode:x}-{micros:x}-{:x}\"", meta.size)),
        ..meta
    })
}

/// The response to a read of `key` in the folder `root`, whose file is open.
fn get_result(
    root: &std::path::Path,
    key: &Path,
    (file, metadata): (File, Metadata),
    options: &GetOptions,
) -> Result<GetResult> {
    let meta = describe_version(key.clone(), &metadata).map_err(|error| store_error(key, error))?;
    options.check_preconditions(&meta)?;
    let range = options.range.as_ref().map_or(Ok(0..meta.size), |range| range.as_range(meta.size));
    Ok(GetResult {
        range: range.map_err(|error| store_error(key, io::Error::other(error)))?,
        payload: GetResultPayload::File(file, root.join(key.as_ref())),
        meta,
        attributes: Attributes::default(),
        extensions: Extensions::default(),
    })
}

/// Whether `name` is a temporary file's. A store writes `name#1`, and renames it when it is
/// complete.
fn is_unfinished(name: &str) -> bool {
    name.split_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}
