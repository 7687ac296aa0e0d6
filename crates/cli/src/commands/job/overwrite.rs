//! `run --overwrite`: replaces a result so that readers find either all of the old one or all of the
//! new one, whenever this process is killed (journal 146).
//!
//! ```text
//!   the job writes .DEST.gridshift-new ──► it is exchanged with DEST ──► the old result is deleted
//! ```
//!
//! The client does this, with its user's rights, so no node can be made to delete anything.

use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use gridshift_storage::{Destination, Error, Location, is_bookkeeping};
use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    io::Errno,
};

use crate::output::UsageError;

/// The name under which each array of a result keeps its chunks.
const CHUNKS: &str = "c";

/// The sole right to replace one DEST.
pub struct Overwrite {
    dest: PathBuf,
    _lock: File,
}

impl Overwrite {
    /// Refuses a `dest` that holds anything but a Gridshift result, and tidies up after an earlier
    /// overwrite that was killed.
    pub async fn begin(dest: &Location) -> Result<Self> {
        let Some(path) = dest.as_path() else {
            bail!(UsageError(format!(
                "cannot overwrite {dest}: an object store cannot replace a folder in one step\n  \
                 Write to a new location, and then remove this one."
            )));
        };
        // A link to a result stays a link.
        let dest = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
        let this = Self { _lock: lock(&dest)?, dest };
        let previous = beside(&this.dest, "previous");
        if previous.exists() && !this.dest.exists() {
            fs::rename(&previous, &this.dest)?;
        }
        check_is_only_a_result(&this.dest).await?;
        discard(&previous).await?;
        Ok(this)
    }

    /// Where the job writes. It stays if the job fails, so that the same request resumes it.
    pub fn staging(&self) -> PathBuf {
        beside(&self.dest, "new")
    }

    /// Puts the complete result in staging in the place of DEST, and deletes the old one.
    pub async fn finish(self) -> Result<()> {
        let (new, dest) = (self.staging(), &self.dest);
        check_is_only_a_result(dest).await?;
        let old = exchange(&new, dest).with_context(|| {
            format!("cannot move the new result, {}, to {}", new.display(), dest.display())
        })?;
        if let Some(parent) = dest.parent() {
            File::open(parent)?.sync_all()?;
        }
        discard(&old).await
    }
}

impl Drop for Overwrite {
    fn drop(&mut self) {
        let _ = fs::remove_file(beside(&self.dest, "lock"));
    }
}

/// Deletes any result at the hidden `path`. It is first renamed, so that no half-deleted result is
/// ever resumed.
pub async fn discard(path: &Path) -> Result<()> {
    let trash = path.with_extension("gridshift-deleted");
    let cannot = || format!("cannot delete {}", trash.display());
    unless_absent(fs::remove_dir_all(&trash)).with_context(cannot)?;
    check_is_only_a_result(path).await?;
    unless_absent(fs::rename(path, &trash)).with_context(cannot)?;
    unless_absent(fs::remove_dir_all(&trash)).with_context(cannot)
}

/// A hidden name in the folder of `dest`.
fn beside(dest: &Path, purpose: &str) -> PathBuf {
    let mut name = OsString::from(".");
    name.push(dest.file_name().unwrap_or_default());
    name.push(format!(".gridshift-{purpose}"));
    dest.with_file_name(name)
}

/// Takes a lock that the kernel releases however this process ends.
fn lock(dest: &Path) -> Result<File> {
    let path = beside(dest, "lock");
    let cannot = |error| UsageError(format!("cannot write beside {}: {error}", dest.display()));
    path.parent().map_or(Ok(()), fs::create_dir_all).map_err(cannot)?;
    let file = File::options().append(true).create(true).open(&path).map_err(cannot)?;
    let is_taken = match file.try_lock() {
        Err(TryLockError::WouldBlock) => true,
        Err(TryLockError::Error(error)) => bail!(cannot(error)),
        // The last holder may have removed the file after it was opened here.
        Ok(()) => fs::metadata(&path).ok().map(|named| named.ino()) != Some(file.metadata()?.ino()),
    };
    if is_taken {
        bail!(occupied(dest, "is being overwritten by another command".into())?);
    }
    Ok(file)
}

/// Moves `new` to `dest`, and returns where anything that was at `dest` now is.
fn exchange(new: &Path, dest: &Path) -> io::Result<PathBuf> {
    match renameat_with(CWD, new, CWD, dest, RenameFlags::EXCHANGE) {
        Ok(()) => Ok(new.to_owned()),
        // DEST is absent, or its file system cannot exchange, as NFS cannot. If the process dies
        // between these two steps, the next overwrite takes the first one back.
        Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
            let previous = beside(dest, "previous");
            unless_absent(fs::rename(dest, &previous))?;
            if let Err(error) = fs::rename(new, dest) {
                unless_absent(fs::rename(&previous, dest))?;
                return Err(error);
            }
            Ok(previous)
        }
        Err(error) => Err(error.into()),
    }
}

/// Refuses `folder` if deleting it would lose anything that a Gridshift job did not write.
async fn check_is_only_a_result(folder: &Path) -> Result<()> {
    if !folder.exists() {
        return Ok(());
    }
    let foreign = if folder.is_dir() {
        let location = location_of(folder)?;
        let keys = Destination::new(location.open()?, location).metadata_keys().await?;
        let written = keys.iter().flat_map(|key| Path::new(key).ancestors());
        first_foreign(folder, Path::new(""), &written.collect())?
    } else {
        Some(folder.to_owned())
    };
    let Some(foreign) = foreign else { return Ok(()) };
    let problem = format!("is not overwritten: no Gridshift job wrote {}", foreign.display());
    bail!(occupied(folder, problem)?)
}

/// The first entry under `root/folder` that is neither `written`, nor a chunk, nor bookkeeping.
fn first_foreign(
    root: &Path,
    folder: &Path,
    written: &BTreeSet<&Path>,
) -> io::Result<Option<PathBuf>> {
    let entries = match fs::read_dir(root.join(folder)) {
        // The job of a client that was killed may still be removing its own folders.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        let path = folder.join(entry.file_name());
        let is_own = |key: &str| {
            let key = Path::new(without_temporary_suffix(key));
            written.contains(key) || is_chunk(key, written) || is_bookkeeping(key)
        };
        if !written.contains(path.as_path()) && !path.to_str().is_some_and(is_own) {
            return Ok(Some(entry.path()));
        }
        if entry.file_type()?.is_dir()
            && let Some(foreign) = first_foreign(root, &path, written)?
        {
            return Ok(Some(foreign));
        }
    }
    Ok(None)
}

/// A file is called `KEY#NUMBER` while it is being written.
fn without_temporary_suffix(path: &str) -> &str {
    path.rsplit_once('#').filter(|(_, suffix)| is_number(suffix)).map_or(path, |(key, _)| key)
}

/// Whether `key` is `ARRAY/c`, followed by any number of indices, for an array that is `written`.
fn is_chunk(key: &Path, written: &BTreeSet<&Path>) -> bool {
    let is_index = |path: &Path| path.file_name().and_then(OsStr::to_str).is_some_and(is_number);
    let chunks = key.ancestors().find(|path| !is_index(path)).filter(|path| path.ends_with(CHUNKS));
    let array = chunks.and_then(Path::parent);
    array.is_some_and(|array| !array.as_os_str().is_empty() && written.contains(array))
}

fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok()
}

pub fn location_of(path: &Path) -> Result<Location> {
    Ok(path.to_str().context("the path is not valid UTF-8")?.parse()?)
}

fn occupied(dest: &Path, problem: String) -> Result<Error> {
    Ok(Error::Occupied { dest: location_of(dest)?, problem })
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
