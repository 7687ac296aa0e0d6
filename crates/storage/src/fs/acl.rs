//! Who may enter a user's DEST, as a POSIX access control list (ACL) on its top folder (journal 170).
//!
//! ```text
//!   the top folder    the nodes' account and the user may do anything; readers may read; others nothing
//!   all inside it     inherits the same, but lets anybody read who can enter the top folder
//! ```
//!
//! So one list decides who reads a result, however many files it has. The lists are read and written
//! in the kernel's own format, since libacl cannot be part of a wheel and follows links.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{File, Metadata, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    process::Command,
};

use rustix::{
    fs::{XattrFlags, fgetxattr, fsetxattr},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use super::{PathHandle, links};
use crate::read::recent::OVERLAYFS_MAGIC;

/// The type of FUSE file systems, as `statfs(2)` lists it.
const FUSE_MAGIC: i128 = 0x6573_5546;
/// The extended attribute that says who may use a file or folder.
const ACCESS: &str = "system.posix_acl_access";
/// The extended attribute that new files in a folder inherit, in place of the umask.
const DEFAULT: &str = "system.posix_acl_default";
const FORMAT_VERSION: [u8; 4] = 2_u32.to_le_bytes();
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// An entry's tag and its user or group id, as in `<linux/posix_acl.h>`.
type Subject = (u16, u32);
const OWNER: Subject = (0x01, u32::MAX);
const NAMED_USER: u16 = 0x02;
const OWNING_GROUP: Subject = (0x04, u32::MAX);
const NAMED_GROUP: u16 = 0x08;
const MASK: Subject = (0x10, u32::MAX);
const OTHERS: Subject = (0x20, u32::MAX);

const ALL: u16 = 0o7;
const READ: u16 = 0o5;
const WRITE: u16 = 0o2;
const SETGID: u32 = 0o2000;

/// Accounts that may read a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reader {
    /// The account with this user id.
    User(u32),
    /// The members of the group with this id.
    Group(u32),
    /// All accounts.
    Everyone,
}

impl Reader {
    /// Looks up an account, `group:NAME` or `everyone` on this machine, unless it is an id. This blocks.
    pub fn named(name: &str) -> Option<Self> {
        let (database, name, reader): (_, _, fn(u32) -> Self) = match name.strip_prefix("group:") {
            Some(group) => ("group", group, Self::Group),
            None if name == "everyone" => return Some(Self::Everyone),
            None => ("passwd", name, Self::User),
        };
        let look_up = || {
            let entry = Command::new("getent").args([database, "--", name]).output().ok()?.stdout;
            String::from_utf8_lossy(&entry).split(':').nth(2)?.parse().ok()
        };
        name.parse().ok().or_else(look_up).map(reader)
    }
}

/// Whether a new result's folder is closed to the accounts that nobody has let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Privacy {
    /// The folder is private.
    Private,
    /// Its file system cannot let in the user alone.
    NoAcls,
    /// Every account can read it, because another account made it so, and it cannot be replaced.
    /// Nothing was changed.
    LeftOpen,
}

/// The permissions of each subject, with the mask applied.
#[derive(Clone)]
struct Acl(BTreeMap<Subject, u16>);

impl Acl {
    fn of_mode(mode: u32) -> Self {
        let bits = |shift: u32| (mode >> shift) as u16 & ALL;
        Self([(OWNER, bits(6)), (OWNING_GROUP, bits(3)), (OTHERS, bits(0))].into())
    }

    /// The list in the `attribute` of `folder`. If there is none, that of `mode`.
    fn read(folder: &File, attribute: &str, mode: u32) -> io::Result<Self> {
        let mut bytes = vec![0; MAX_ATTRIBUTE_BYTES];
        let len = match fgetxattr(folder, attribute, &mut bytes[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => return Ok(Self::of_mode(mode)),
            len => len?,
        };
        let stored = bytes[..len].strip_prefix(&FORMAT_VERSION).ok_or(ErrorKind::InvalidData)?;
        let entry = |&bytes: &[u8; 8]| {
            let entry = u64::from_le_bytes(bytes);
            ((entry as u16, (entry >> 32) as u32), (entry >> 16) as u16)
        };
        let mut acl = Self(stored.as_chunks().0.iter().map(entry).collect());
        let mask = acl.0.remove(&MASK).unwrap_or(ALL);
        let masked = acl.0.iter_mut().filter(|(subject, _)| ![OWNER, OTHERS].contains(subject));
        masked.for_each(|(_, permissions)| *permissions &= mask);
        Ok(acl)
    }

    fn of(folder: &File) -> io::Result<Self> {
        Self::read(folder, ACCESS, folder.metadata()?.mode())
    }

    /// The accounts that the list names, and lets read.
    fn named_readers(&self) -> BTreeSet<u32> {
        let may_read = |(&(tag, id), permissions): (&Subject, &u16)| {
            (tag == NAMED_USER && permissions & READ == READ).then_some(id)
        };
        self.0.iter().filter_map(may_read).collect()
    }

    fn allow(&mut self, subject: Subject, permissions: u16) {
        *self.0.entry(subject).or_default() |= permissions;
    }

    fn write(mut self, folder: &File, attribute: &str) -> io::Result<()> {
        if self.0.keys().any(|(tag, _)| [NAMED_USER, NAMED_GROUP].contains(tag)) {
            self.0.insert(MASK, ALL);
        }
        let entries = self.0.into_iter().flat_map(|((tag, id), permissions)| {
            (u64::from(tag) | u64::from(permissions) << 16 | u64::from(id) << 32).to_le_bytes()
        });
        let bytes: Vec<u8> = FORMAT_VERSION.into_iter().chain(entries).collect();
        fsetxattr(folder, attribute, &bytes, XattrFlags::empty())?;
        folder.sync_all()
    }
}

/// Whether the folder `dest` was made by an account that could then read a user's result against
/// their will. The user's account `uid`, the nodes', root and the owner of `granted` are trusted.
pub fn is_strangers(dest: &Path, granted: &Path, uid: Option<u32>) -> bool {
    owner_of(dest).is_some_and(|owner| !is_trusted(owner, granted, uid))
}

fn owner_of(folder: &Path) -> Option<u32> {
    Some(PathHandle::find(folder, "").ok()?.metadata().ok()?.uid())
}

/// Whether any folder between `granted` and `dest` is a stranger's, and lies where several accounts
/// could have made it.
fn is_under_strangers(dest: &Path, granted: &Path, uid: Option<u32>) -> bool {
    let is_common = |folder: &Path| folder.metadata().is_ok_and(|found| found.mode() & 0o022 != 0);
    let mut parents = dest.ancestors().skip(1).take_while(|parent| parent.starts_with(granted));
    parents
        .any(|folder| is_strangers(folder, granted, uid) && folder.parent().is_some_and(is_common))
}

fn is_trusted(owner: u32, granted: &Path, uid: Option<u32>) -> bool {
    [Some(0), Some(own_uid()), uid, owner_of(granted)].contains(&Some(owner))
}

/// Fails if a stranger owns the folder that was `found`, and so has put it there since the last look.
fn check_trusted(found: &Metadata, granted: &Path, uid: Option<u32>) -> io::Result<()> {
    let refusal = || io::Error::new(ErrorKind::PermissionDenied, "another account made it");
    is_trusted(found.uid(), granted, uid).then_some(()).ok_or_else(refusal)
}

/// Creates the folder `dest` for a new result of the user whose account is `uid`, and closes it to
/// others. Missing folders on the way, from `granted` down, are made writable for that account.
/// Also returns the folder's [inode number](crate::Claim::inode).
pub fn create_private(
    dest: &Path,
    granted: &Path,
    uid: Option<u32>,
) -> io::Result<(Privacy, Option<u64>)> {
    let user = uid.filter(|&uid| uid != own_uid()).map(|uid| (NAMED_USER, uid));
    let parents = dest.ancestors().skip(1).take_while(|parent| parent.starts_with(granted));
    for parent in parents.collect::<Vec<_>>().into_iter().rev() {
        let handle = PathHandle::prepare(parent, "")?;
        if let (true, Some(user)) = (handle.create_folder(0o777)?, user) {
            let folder = handle.open_folder()?;
            let mut acl = Acl::of(&folder)?;
            acl.allow(user, ALL);
            is_supported(acl.write(&folder, ACCESS))?;
        }
    }
    let handle = PathHandle::prepare(dest, "")?;
    // Only its owner can close a folder. So an empty one of the user's that is open to all is made anew.
    let is_open = |found: &Metadata| found.mode() & 0o001 != 0;
    let is_users = |found: &Metadata| Some(found.uid()) == user.map(|(_, uid)| uid);
    if handle.metadata().is_ok_and(|found| is_users(&found) && is_open(&found)) {
        handle.remove_unused(0).ok();
    }
    handle.create_folder(0o700)?;
    let (folder, parent) = (handle.open_folder()?, handle.open_parent()?);
    let inode = lasting_inode(&folder)?;
    let (found, parent_mode) = (folder.metadata()?, parent.metadata()?.mode());
    if found.uid() != own_uid() {
        // Whoever made the folder has chosen its permissions.
        check_trusted(&found, granted, uid)?;
        let is_left_open = is_open(&found) && dest.parent().is_none_or(links::is_open);
        return Ok((if is_left_open { Privacy::LeftOpen } else { Privacy::Private }, inode));
    }
    let (top, inside) = new_lists(dest, granted, uid, &parent)?;
    let group_mode = u32::from(top.0[&OWNING_GROUP]) << 3;
    if is_supported(top.write(&folder, ACCESS).and_then(|()| inside.write(&folder, DEFAULT)))? {
        return Ok((Privacy::Private, inode));
    }
    // Without a list, the user can be let in only together with others.
    let shared_mode = if user.is_some() { parent_mode & 0o055 } else { group_mode };
    let mode = found.mode() & SETGID | 0o700 | shared_mode;
    if let Err(error) = folder.set_permissions(Permissions::from_mode(mode)) {
        tracing::debug!(%error, "the file system has no permissions");
    }
    Ok((Privacy::NoAcls, inode))
}

/// The lists of a new result at `dest`, in the folder `parent`: that of its top folder, and that of all inside.
fn new_lists(
    dest: &Path,
    granted: &Path,
    uid: Option<u32>,
    parent: &File,
) -> io::Result<(Acl, Acl)> {
    let user = uid.filter(|&uid| uid != own_uid()).map(|uid| (NAMED_USER, uid));
    let parent_mode = parent.metadata()?.mode();
    // A parent shares what is made in it by naming others in its default list, or by being setgid.
    // But a stranger who has made it first does not get to choose.
    let may_share = !is_under_strangers(dest, granted, uid);
    let mut inside =
        if may_share { Acl::read(parent, DEFAULT, 0o755)? } else { Acl::of_mode(0o755) };
    inside.0.extend(user.map(|user| (user, ALL)));
    inside.0.extend([(OWNER, ALL), (OTHERS, READ)]);
    let group_mode = if may_share && parent_mode & SETGID != 0 { parent_mode & 0o050 } else { 0 };
    let mut top = inside.clone();
    top.0.extend([(OWNING_GROUP, group_mode as u16 >> 3), (OTHERS, 0)]);
    inside.allow(OWNING_GROUP, READ);
    // The nodes must also be able to remove what the user's own edits create.
    inside.0.extend(user.map(|_| ((NAMED_USER, own_uid()), ALL)));
    Ok((top, inside))
}

/// Lets the account `uid` read the result at `dest`, if a list can say so. Returns the folder's
/// [inode number](crate::Claim::inode).
pub fn add_reader(dest: &Path, granted: &Path, uid: Option<u32>) -> io::Result<Option<u64>> {
    let folder = open_trusted(dest, granted, uid)?;
    uid.map(|uid| add_guest(&folder, uid, |_| Ok(()))).transpose()?;
    lasting_inode(&folder)
}

/// Like [`add_reader`], but lets nobody in.
pub fn inode_of(dest: &Path, granted: &Path, uid: Option<u32>) -> io::Result<Option<u64>> {
    lasting_inode(&open_trusted(dest, granted, uid)?)
}

fn open_trusted(dest: &Path, granted: &Path, uid: Option<u32>) -> io::Result<File> {
    let folder = PathHandle::find(dest, "")?.open_folder()?;
    check_trusted(&folder.metadata()?, granted, uid).map(|()| folder)
}

/// Lets the account `uid` read the result in `folder`, if it cannot yet and a list can say so. Before
/// that, `announce` is given the accounts that can.
pub(crate) fn add_guest(
    folder: &File,
    uid: u32,
    announce: impl FnOnce(&BTreeSet<u32>) -> io::Result<()>,
) -> io::Result<()> {
    let mut acl = Acl::of(folder)?;
    let named = acl.named_readers();
    let is_own = folder.metadata()?.uid() == own_uid();
    if uid == own_uid() || named.contains(&uid) || !is_own || !are_supported(folder) {
        return Ok(());
    }
    announce(&named)?;
    acl.allow((NAMED_USER, uid), READ);
    is_supported(acl.write(folder, ACCESS)).map(drop)
}

/// Takes the accounts `uids` off the list of `folder`. Returns those that are left, since only its owner may.
pub(crate) fn remove_readers(folder: &File, uids: &BTreeSet<u32>) -> io::Result<BTreeSet<u32>> {
    let mut acl = Acl::of(folder)?;
    let named = &acl.named_readers() & uids;
    acl.0.retain(|(tag, id), _| *tag != NAMED_USER || !named.contains(id));
    let is_done = named.is_empty() || is_supported(acl.write(folder, ACCESS))?;
    Ok(if is_done { BTreeSet::new() } else { named })
}

/// Closes the result at `dest` as [`create_private`] closes a new one, since another will replace it.
/// It lets in nobody who was shut out, because the old result is still there.
pub fn reset_readers(dest: &Path, granted: &Path, uid: Option<u32>) -> io::Result<Option<u64>> {
    if owner_of(dest) == Some(own_uid()) {
        let folder = PathHandle::find(dest, "")?.open_folder()?;
        is_supported(narrowed_list(dest, granted, uid)?.write(&folder, ACCESS))?;
    }
    add_reader(dest, granted, uid)
}

/// Like [`reset_readers`], for an overwrite by somebody who names no account. Those who may write it stay.
/// A result that was never private is left as it is.
pub fn reset_readers_but_writers(dest: &Path) -> io::Result<()> {
    let folder = PathHandle::find(dest, "")?.open_folder()?;
    if !was_made_private(&folder)? {
        return Ok(());
    }
    let mut acl = narrowed_list(dest, dest.parent().unwrap_or(dest), None)?;
    writers(&folder)?.into_iter().for_each(|uid| acl.allow((NAMED_USER, uid), ALL));
    acl.write(&folder, ACCESS)
}

/// Whether `folder` is the nodes' own, and has the lists that [`create_private`] gives.
pub(crate) fn was_made_private(folder: &File) -> io::Result<bool> {
    let has_default = fgetxattr(folder, DEFAULT, &mut [0_u8; 0][..]).is_ok();
    Ok(has_default && folder.metadata()?.uid() == own_uid())
}

/// Closes `folder` to all who may only read it.
pub(crate) fn keep_only_writers(folder: &File) -> io::Result<()> {
    let mut acl = Acl::of(folder)?;
    let of_readers = acl.0.values_mut().filter(|permissions| **permissions & WRITE == 0);
    of_readers.for_each(|permissions| *permissions = 0);
    acl.write(folder, ACCESS)
}

/// What the list of `dest` has in common with that of a new result there.
fn narrowed_list(dest: &Path, granted: &Path, uid: Option<u32>) -> io::Result<Acl> {
    let handle = PathHandle::find(dest, "")?;
    let (mut top, _) = new_lists(dest, granted, uid, &handle.open_parent()?)?;
    let before = Acl::of(&handle.open_folder()?)?;
    for (subject, permissions) in &mut top.0 {
        *permissions &= before.0.get(subject).unwrap_or(&0);
    }
    Ok(top)
}

/// The accounts, other than the nodes', that the list of `folder` names and lets write.
pub(super) fn writers(folder: &File) -> io::Result<Vec<u32>> {
    let may_write = |((tag, id), permissions): (Subject, u16)| {
        (tag == NAMED_USER && id != own_uid() && permissions & WRITE != 0).then_some(id)
    };
    Ok(Acl::of(folder)?.0.into_iter().filter_map(may_write).collect())
}

/// The groups that may read the result in `folder`.
pub(crate) fn reading_groups(folder: &File) -> io::Result<Vec<u32>> {
    let owning = folder.metadata()?.gid();
    let group = |(subject, permissions): (Subject, u16)| match subject {
        _ if permissions & READ != READ => None,
        OWNING_GROUP => Some(owning),
        (NAMED_GROUP, gid) => Some(gid),
        _ => None,
    };
    Ok(Acl::of(folder)?.0.into_iter().filter_map(group).collect())
}

/// Whether every account may read the result in `folder`.
pub(crate) fn is_open_to_all(folder: &File) -> io::Result<bool> {
    Ok(folder.metadata()?.mode() as u16 & READ == READ)
}

/// Whether the result in `folder` is open to everybody, to any group, or to the account `uid` beside
/// its user's. A client can name any account, so naming that user's opens no folder of the nodes'.
pub(crate) fn is_shared_with(folder: &File, uid: Option<u32>) -> io::Result<bool> {
    let (acl, writers, owner) = (Acl::of(folder)?, writers(folder)?, folder.metadata()?.uid());
    let admits = |(&subject, permissions): (&Subject, &u16)| {
        permissions & READ == READ
            && match subject {
                OWNER => owner != own_uid() && Some(owner) == uid,
                (NAMED_USER, id) => {
                    Some(id) == uid && (permissions & WRITE == 0 || writers.len() > 1)
                }
                _ => true,
            }
    };
    Ok(acl.0.iter().any(admits))
}

/// Makes `readers` the only accounts that may enter the result in `folder`, apart from its user.
/// That is the account `uid` of whoever asks, or else the only named account that may write there.
pub(crate) fn set_readers(folder: &File, readers: &[Reader], uid: Option<u32>) -> io::Result<()> {
    let mut acl = Acl::of(folder)?;
    acl.0.retain(|&(tag, id), permissions| {
        tag == NAMED_USER && id != own_uid() && *permissions & WRITE != 0
    });
    let asker = uid.map(|uid| (NAMED_USER, uid));
    if uid == Some(own_uid()) || asker.is_some_and(|asker| acl.0.contains_key(&asker)) {
        acl.0.retain(|&subject, _| Some(subject) == asker);
    }
    if acl.0.len() > 1 {
        let ids: Vec<_> = acl.0.keys().map(|(_, id)| id).collect();
        return Err(io::Error::other(format!(
            "the accounts {ids:?} may all write it, so share it from the one that is to keep that right"
        )));
    }
    if let Some(asker) = asker.filter(|_| uid != Some(own_uid())) {
        acl.allow(asker, READ);
    }
    acl.allow(OWNER, ALL);
    acl.allow(OWNING_GROUP, 0);
    acl.allow(OTHERS, 0);
    for reader in readers {
        match *reader {
            Reader::User(uid) => acl.allow((NAMED_USER, uid), READ),
            Reader::Group(gid) => acl.allow((NAMED_GROUP, gid), READ),
            Reader::Everyone => {
                acl.allow(OWNING_GROUP, READ);
                acl.allow(OTHERS, READ);
            }
        }
    }
    acl.write(folder, ACCESS)
}

/// Whether `folder` is on a file system with POSIX ACLs.
fn are_supported(folder: &File) -> bool {
    matches!(fgetxattr(folder, ACCESS, &mut [0_u8; 0][..]), Ok(_) | Err(Errno::NODATA))
}

/// Whether the file system that holds `path` is known to have no POSIX ACLs.
pub fn are_missing(path: &Path) -> bool {
    let look = |folder| rustix::fs::getxattr(folder, ACCESS, &mut [0_u8; 0][..]).err();
    path.ancestors().map(look).find(|&error| error != Some(Errno::NOENT))
        == Some(Some(Errno::NOTSUP))
}

/// The inode number of `folder`, if every node sees the same one for as long as the folder exists.
/// File systems without ACLs are not trusted to, and keep no result private anyway.
fn lasting_inode(folder: &File) -> io::Result<Option<u64>> {
    let kind = i128::from(rustix::fs::fstatfs(folder)?.f_type);
    let is_lasting = ![OVERLAYFS_MAGIC, FUSE_MAGIC].contains(&kind) && are_supported(folder);
    Ok(Some(folder.metadata()?.ino()).filter(|_| is_lasting))
}

pub(super) fn own_uid() -> u32 {
    rustix::process::geteuid().as_raw()
}

/// Turns the error of a file system without ACLs into false. SMB and FUSE mounts report it in several ways.
fn is_supported(written: io::Result<()>) -> io::Result<bool> {
    match written.as_ref().err().and_then(Errno::from_io_error) {
        Some(Errno::NOTSUP | Errno::NOSYS | Errno::PERM | Errno::INVAL) => Ok(false),
        _ => written.map(|()| true),
    }
}
