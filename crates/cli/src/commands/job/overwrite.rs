//! `run --overwrite`: replaces a result so that readers never find a mixture of the old one and the
//! new one, whenever this process is killed (journals 146 and 171).
//!
//! ```text
//!   the job writes .DEST.gridshift-new ─┬► it is exchanged with DEST ► the old result is deleted
//!                          in a bucket: └► it is staged in DEST ► the old one is deleted ► it is published
//! ```
//!
//! The client does this, with its user's rights.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use gridshift_cluster::Submission;
use gridshift_formats::metadata_format;
use gridshift_storage::{Error, Location, OsStores, StoreProvider, is_bookkeeping};
use rustix::{
    fs::{Access, access},
    io::Errno,
};
use tokio::time::sleep;

use super::renames::{Renamer, location_of};
use crate::{
    commands::results::{delete, destination},
    output::UsageError,
};

/// The most old results that can lie beside one DEST, because they could not be removed.
const MAX_UNDELETED: usize = 16;
/// How often the removal of a folder is tried, if files keep appearing in it.
const REMOVAL_ATTEMPTS: usize = 8;
const LOCK_ATTEMPTS: usize = 80;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Where the job of an overwrite writes, for the DEST with this `name` in `parent`.
pub fn hidden_folder(parent: &Location, name: &str) -> Location {
    parent.join(&format!(".{name}.gridshift-new"))
}

/// A replacement of one DEST that has begun.
pub struct Overwrite {
    dest: Location,
    /// Where the job writes. It stays if the job fails, so that the same request resumes it.
    pub staging: Location,
    /// Tells of each hidden folder that was passed over because it is closed.
    pub warnings: Vec<String>,
    /// Keeps other overwrites out. A bucket has no locks.
    _lock: Option<File>,
}

impl Overwrite {
    /// Refuses a DEST that holds anything but a Gridshift result, and tidies up after an earlier
    /// overwrite that was killed.
    pub async fn begin(submission: &Submission, renamer: Renamer<'_>) -> Result<Self> {
        // A link to a result stays a link.
        let dest = OsStores.resolve_links(&submission.dest).await?;
        if dest.is_repository() || submission.dest.is_repository() {
            bail!(UsageError(format!("{dest} is not replaced, since its history would be lost")));
        }
        check_is_not_read(&dest, submission).await?;
        let Some((parent, name)) = dest.split_name() else {
            bail!(UsageError(format!("cannot overwrite {dest}: there is no place beside it")));
        };
        let staging = hidden_folder(&parent, name);
        let held = match dest.as_path() {
            Some(dest) => Some(lock(dest).await?),
            None => None,
        };
        let mut this = Self { _lock: held, staging, dest, warnings: Vec::new() };
        if let Some(dest) = this.dest.as_path() {
            let previous = beside(dest, "previous");
            if previous.exists() && !dest.exists() {
                renamer.rename(&previous, dest).await?;
            }
            discard(&location_of(&previous)?, renamer).await?;
        } else {
            // The nodes may have credentials that this process lacks.
            OsStores.check_writable(&this.staging).await?;
            let old = destination(&this.dest)?;
            old.check_can_revoke_uploads().await?;
            old.check_is_not_closed().await?;
            this.pass_over_closed_staging().await?;
        }
        check_is_only_a_result(&this.dest).await?;
        this.dest.as_path().map(check_is_removable).transpose()?;
        this.dest.as_path().map(|dest| renamer.check_can_move(dest)).transpose()?;
        Ok(this)
    }

    /// Numbers the hidden folder if a killed deleter has left it closed (journal 600), and returns
    /// whether it has. If all are closed, the job is refused in the last.
    pub async fn pass_over_closed_staging(&mut self) -> Result<bool> {
        let (parent, name) = self.dest.split_name().expect("`begin` has split it");
        let passed = self.warnings.len();
        for number in passed + 2..=MAX_UNDELETED {
            let closed = match destination(&self.staging)?.check_is_not_closed().await {
                Err(Error::RequestsPending { dest, .. }) => dest,
                outcome => return Ok(outcome.map(|()| self.warnings.len() > passed)?),
            };
            self.warnings.push(format!(
                "an earlier overwrite has left {closed}: 15 minutes after it has ended, \
                 `gridshift delete --force {closed}` removes that"
            ));
            self.staging = parent.join(&format!(".{name}.gridshift-new{number}"));
        }
        Ok(self.warnings.len() > passed)
    }

    /// What [`Self::finish`] will delete, and so the job must not read.
    pub fn replaced(&self) -> &[Location] {
        let is_absent = self.dest.as_path().is_some_and(|dest| !dest.exists());
        if is_absent { &[] } else { std::slice::from_ref(&self.dest) }
    }

    /// Puts the result that `job` has completed in staging in the place of DEST, and deletes the old
    /// one. Returns a warning if something could not be deleted.
    pub async fn finish(self, job: u64, renamer: Renamer<'_>) -> Result<Option<String>> {
        let Self { dest, staging, .. } = &self;
        let cannot = || format!("cannot move the new result, {staging}, to {dest}");
        // These are no refusals, since the job has run.
        check_is_only_a_result(dest).await.map_err(|error| anyhow!("{}: {error:#}", cannot()))?;
        let failed = |error: Error| anyhow!("{}: {error}", cannot());
        let staged = destination(staging)?;
        let claim = staged.claim_of(job).await?.ok_or_else(|| failed(staged.taken()))?;
        if let (Some(new), Some(dest)) = (staging.as_path(), dest.as_path()) {
            keep_closed(new, dest).ok();
            let old = exchange(new, dest, renamer)
                .await
                .map_err(|error| anyhow!("{}: {error:#}", cannot()))?;
            if let Some(parent) = dest.parent() {
                File::open(parent)?.sync_all()?;
            }
            let left = discard(&location_of(&old)?, renamer).await.unwrap_or_else(Some);
            // Exchanging the two again could displace a later result (journal 688).
            return Ok(left.map(|error| match error.downcast_ref() {
                Some(Error::Occupied { .. } | Error::Altered { .. }) => format!(
                    "other files were put into DEST just as it was replaced, and are now in {}: \
                     take them from there, and then remove that folder",
                    old.display()
                ),
                _ => format!("an old result is left beside DEST: {error:#}"),
            }));
        }
        let names = dest.split_name().zip(staging.split_name());
        let ((parent, name), (_, new_name)) = names.expect("`begin` has split them");
        destination(&parent)?
            .replace_result(name, new_name, claim, metadata_format())
            .await
            .map_err(failed)?;
        let left = staged.delete_if_claimed_by(claim, metadata_format()).await.err();
        Ok(left.map(|error| format!("a copy of the result is left beside DEST: {error}")))
    }
}

impl Drop for Overwrite {
    fn drop(&mut self) {
        if let Some(dest) = self.dest.as_path() {
            let _ = fs::remove_file(beside(dest, "lock"));
        }
    }
}

/// Deletes any result at a `hidden` location, so that no half-deleted result is ever resumed. If its
/// name is free afterwards but some files could not be removed, returns why.
pub async fn discard(hidden: &Location, renamer: Renamer<'_>) -> Result<Option<anyhow::Error>> {
    let Some(path) = hidden.as_path() else { return delete(hidden).await.map(|_| None) };
    let cannot = |path: &Path| format!("cannot delete {}", path.display());
    let trash = (1..).map(|number| match number {
        1 => path.with_extension("gridshift-deleted"),
        _ => path.with_extension(format!("gridshift-deleted{number}")),
    });
    let mut trash: Vec<_> = trash.take(MAX_UNDELETED).collect();
    let exists = |path: &PathBuf| path.symlink_metadata().is_ok();
    let free = trash.iter().find(|path| !exists(path) || remove_folder(path).is_ok());
    let free = free.with_context(|| cannot(&trash[0]))?;
    check_is_only_a_result(hidden).await?;
    if let Err(error) = unless_absent(fs::rename(path, free)) {
        let nodes =
            renamer.owner_after(&error).await?.ok_or(error).with_context(|| cannot(path))?;
        nodes.delete(hidden).await?;
    }
    trash.retain(exists);
    let removals = trash.iter().map(|path| remove_folder(path).with_context(|| cannot(path)));
    Ok(removals.filter_map(Result::err).collect::<Vec<_>>().pop())
}

/// Removes a folder, in which a replaced job may still be finishing a few writes.
fn remove_folder(path: &Path) -> io::Result<()> {
    let is_refilled = |error: &io::Error| error.kind() == ErrorKind::DirectoryNotEmpty;
    let mut attempts = (0..REMOVAL_ATTEMPTS).map(|_| unless_absent(fs::remove_dir_all(path)));
    let settled = attempts.find(|outcome| !outcome.as_ref().is_err_and(is_refilled));
    settled.unwrap_or_else(|| Err(ErrorKind::DirectoryNotEmpty.into()))
}

/// Refuses a `dest` whose files this process may not remove, such as one that was made read-only.
fn check_is_removable(dest: &Path) -> Result<()> {
    if access(dest, Access::WRITE_OK) == Err(Errno::ACCESS) {
        let problem = "is not overwritten: you may not remove its files (`gridshift delete \
                       --cluster` may, if the result is yours)";
        bail!(Error::Occupied { dest: location_of(dest)?, problem: problem.into() });
    }
    Ok(())
}

/// A hidden name in the folder of `dest`.
fn beside(dest: &Path, purpose: &str) -> PathBuf {
    let mut name = OsString::from(".");
    name.push(dest.file_name().unwrap_or_default());
    name.push(format!(".gridshift-{purpose}"));
    dest.with_file_name(name)
}

/// Takes a lock that the kernel releases however this process ends. Its holder may be the command of
/// a Python that was just killed, which needs some seconds to cancel its job (journal 3071).
async fn lock(dest: &Path) -> Result<File> {
    for _ in 0..LOCK_ATTEMPTS {
        if let Some(file) = try_lock(dest)? {
            return Ok(file);
        }
        sleep(LOCK_RETRY_DELAY).await;
    }
    let problem = "is being overwritten by another command\n  Wait for that to end.".into();
    bail!(Error::Occupied { dest: location_of(dest)?, problem })
}

#[tokio::test(start_paused = true)]
async fn an_overwrite_waits_for_one_that_is_ending() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let dest = folder.path().join("out.zarr");
    let earlier = lock(&dest).await?;
    assert!(lock(&dest).await.is_err());
    let end = async {
        sleep(2 * super::SIGNAL_SKEW).await;
        drop(earlier);
    };
    tokio::join!(lock(&dest), end).0.map(drop)
}

/// The lock, unless another command has it.
fn try_lock(dest: &Path) -> Result<Option<File>> {
    let path = beside(dest, "lock");
    let cannot = |error| UsageError(format!("cannot write beside {}: {error}", dest.display()));
    path.parent().map_or(Ok(()), create_folders).map_err(cannot)?;
    let file = File::options().append(true).create(true).open(&path).map_err(cannot)?;
    let is_taken = match file.try_lock() {
        Err(TryLockError::WouldBlock) => true,
        Err(TryLockError::Error(error)) => {
            // After any other error, another machine may hold the lock.
            if error.kind() == std::io::ErrorKind::Unsupported {
                fs::remove_file(&path).ok();
            }
            bail!(cannot(gridshift_storage::cannot_lock(&error)));
        }
        // The last holder may have removed the file after it was opened here.
        Ok(()) => fs::metadata(&path).ok().map(|named| named.ino()) != Some(file.metadata()?.ino()),
    };
    if is_taken {
        return Ok(None);
    }
    let machine = rustix::system::uname();
    if gridshift_storage::has_local_locks(&path)
        && let Some(other) = other_holder(&path, &file, &machine.nodename().to_string_lossy())?
    {
        let problem = format!(
            "is being overwritten on {other}. If that command has ended, remove {}",
            path.display()
        );
        bail!(Error::Occupied { dest: location_of(dest)?, problem });
    }
    Ok(Some(file))
}

/// Adds this `machine` to the lock's `file` at `path`. Returns the machine that has done so first, if it is another.
fn other_holder(path: &Path, mut file: &File, machine: &str) -> io::Result<Option<String>> {
    io::Write::write_all(&mut file, format!("{machine}\n").as_bytes())?;
    file.sync_all()?;
    Ok(fs::read_to_string(path)?.lines().next().filter(|first| *first != machine).map(String::from))
}

#[test]
fn an_overwrite_with_local_locks_keeps_other_machines_out() -> io::Result<()> {
    let lock = tempfile::NamedTempFile::new()?;
    for (machine, other) in [("a", None), ("b", Some("a")), ("a", None)] {
        assert_eq!(other_holder(lock.path(), lock.as_file(), machine)?.as_deref(), other);
    }
    Ok(())
}

/// Creates `folder` and those above it, so that they survive a power loss.
fn create_folders(folder: &Path) -> io::Result<()> {
    let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Takes from the folder `new` the permissions that `dest` does not give. Only its owner may.
fn keep_closed(new: &Path, dest: &Path) -> io::Result<()> {
    let (mode, allowed) = (new.metadata()?.mode(), dest.metadata()?.mode() | !0o077);
    fs::set_permissions(new, fs::Permissions::from_mode(mode & allowed))
}

/// Moves `new` to `dest`, and returns where anything that was at `dest` now is.
async fn exchange(new: &Path, dest: &Path, renamer: Renamer<'_>) -> Result<PathBuf> {
    if renamer.exchange(new, dest).await? {
        return Ok(new.to_owned());
    }
    // If the process dies between these two steps, the next overwrite takes the first one back.
    let previous = beside(dest, "previous");
    renamer.rename_any(dest, &previous).await?;
    if let Err(error) = renamer.rename(new, dest).await {
        renamer.rename_any(&previous, dest).await?;
        return Err(error);
    }
    Ok(previous)
}

/// Refuses a `dest` that holds a source. After a kill, nobody could tell whether running the same
/// command again would finish the overwrite, or apply the request to its own result.
async fn check_is_not_read(dest: &Location, submission: &Submission) -> Result<()> {
    let others = submission.request.other_sources();
    let others = others.iter().filter_map(|source| source.parse().ok());
    for source in others.chain([submission.source.clone()]) {
        // The nodes may be allowed to look where this process is not.
        if OsStores.resolve_links(&source).await.unwrap_or(source).is_within(dest) {
            let problem = "is not overwritten: the request reads it".into();
            bail!(Error::Occupied { dest: dest.clone(), problem });
        }
    }
    Ok(())
}

/// Refuses `dest` if deleting it would lose anything that no Gridshift job has written.
async fn check_is_only_a_result(dest: &Location) -> Result<()> {
    let result = destination(dest)?;
    let refusal = |entry: &Location| {
        let problem = format!("is not overwritten: no Gridshift job wrote {entry}");
        Error::Occupied { dest: dest.clone(), problem }
    };
    let mut entries = Vec::new();
    match dest.as_path() {
        Some(path) if !path.exists() => return Ok(()),
        Some(path) if !path.is_dir() => bail!(refusal(dest)),
        Some(path) => list_entries(path, Path::new(""), &mut entries)?,
        None => {
            // S3 consoles create a folder as an empty object with the folder's own key.
            let objects = result.objects().await?.into_iter().filter(|(key, _)| !key.is_root());
            entries.extend(objects.map(|(key, _)| key.as_ref().into()));
        }
    }
    // A job that still runs records each file before it appears, so the records are read last.
    let keys = result.own_keys(metadata_format()).await?;
    let recorded: BTreeSet<_> = keys.iter().flat_map(|key| Path::new(key).ancestors()).collect();
    let is_own = |entry: &&PathBuf| {
        let key =
            entry.to_str().map_or(entry.as_path(), |key| without_temporary_suffix(key).as_ref());
        let is_recorded = entry.to_str().is_some_and(|entry| keys.contains(entry));
        is_recorded || is_bookkeeping(key) || (key != *entry && recorded.contains(key))
    };
    match entries.iter().find(|entry| !is_own(entry)) {
        Some(foreign) => bail!(refusal(&dest.join(&foreign.to_string_lossy()))),
        None => Ok(()),
    }
}

/// Adds all that is under `root/folder` to `entries`, but for folders. No link is followed.
fn list_entries(root: &Path, folder: &Path, entries: &mut Vec<PathBuf>) -> io::Result<()> {
    let children = match fs::read_dir(root.join(folder)) {
        // The job of a client that was killed may still be removing its own folders.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        children => children?,
    };
    for child in children {
        let child = child?;
        let path = folder.join(child.file_name());
        if child.file_type()?.is_dir() {
            list_entries(root, &path, entries)?;
        } else {
            entries.push(path);
        }
    }
    Ok(())
}

/// A file is called `KEY#NUMBER` while it is being written.
fn without_temporary_suffix(path: &str) -> &str {
    let temporary = path.rsplit_once('#').filter(|(_, suffix)| suffix.parse::<u64>().is_ok());
    temporary.map_or(path, |(key, _)| key)
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
