//! A store's folder, held open. An overwrite gives the folder's path to another folder, and steps
//! that find all their names from one descriptor cannot cross from the one to the other.

use std::{
    fs::{File, Metadata, Permissions},
    io::{self, ErrorKind, Read},
    os::{fd::OwnedFd, unix::fs::PermissionsExt},
    path::Path,
};

use object_store::{RenameOptions, RenameTargetMode};
use rustix::fs::{self, Mode, OFlags};

use super::{PathHandle, acl, handle::Links, is_unfinished, walk::DirectoryWalk};
use crate::{commit::records::limits::MAX_PASSED_NAMES, key_in};

/// How often a move is tried, because a cleanup may remove the empty folder that it leads to.
const MOVE_ATTEMPTS: usize = 8;

/// A request extension for a rename: its source counts as gone if the file with this key exists. That is checked
/// once the source's folder is open, so a rename that is paused finds nothing in a later folder of that name.
#[derive(Clone, Debug)]
pub(crate) struct UnlessExists(pub String);

/// The folder that a path named when it was opened.
#[derive(Debug)]
pub(crate) struct OpenRoot {
    folder: OwnedFd,
    links: Links,
}

impl OpenRoot {
    pub fn open(path: &Path, links: Links) -> io::Result<Self> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let folder = match links {
            Links::Follow => fs::open(path, flags, Mode::empty())?,
            Links::Refuse => PathHandle::find(path, "")?.enter()?,
        };
        Ok(Self { folder, links })
    }

    /// The same folder, in which no link is followed from now on.
    pub fn refusing_links(self) -> Self {
        Self { links: Links::Refuse, ..self }
    }

    /// The folder itself, opened so that its attributes can be changed.
    pub fn open_folder(&self) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        Ok(fs::openat(&self.folder, ".", flags, Mode::empty())?.into())
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        File::from(self.folder.try_clone()?).metadata()
    }

    pub fn find(&self, key: &str) -> io::Result<PathHandle> {
        PathHandle::below(&self.folder, key, |entry| entry.enter_with(self.links))
    }

    /// The folder `key` in this one.
    pub fn enter(&self, key: &str) -> io::Result<Self> {
        Ok(Self { folder: self.find(key)?.enter_with(self.links)?, links: self.links })
    }

    /// The keys of all files under this folder that this account can list. No link is followed.
    pub fn keys(&self) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
        let mut walk = DirectoryWalk::new("", self.open_folder()?.into())?;
        Ok(std::iter::from_fn(move || walk.next_key().transpose()))
    }

    /// Makes `to` a durable copy of the file `from`, with the present time by its server's clock. It is a hard
    /// link, unless the file is another account's, or the file system has none.
    pub fn copy_as_new(&self, from: &str, to: &str) -> io::Result<()> {
        let (source, target) = (self.find(from)?, self.find(to)?);
        match self.touch(from).and_then(|()| Ok(source.link_as(&target)?)) {
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
            {
                target.write_from(&source.open()?)
            }
            linked => linked.and_then(|()| target.sync_name()),
        }
    }

    /// Gives the file `key` the present time, by its server's clock.
    pub fn touch(&self, key: &str) -> io::Result<()> {
        let now = fs::Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
        let times = fs::Timestamps { last_access: now, last_modification: now };
        Ok(fs::futimens(self.find(key)?.open()?, &times)?)
    }

    /// Like [`Self::find`], but creates and syncs the folders that are missing.
    pub fn prepare(&self, key: &str) -> io::Result<PathHandle> {
        PathHandle::below(&self.folder, key, |entry| match entry.enter_with(self.links) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                entry.create_folder(0o777)?;
                entry.enter_with(self.links)
            }
            entered => entered,
        })
    }

    /// Makes the folder `key` unless it exists, and keeps all other accounts out of it. Fails if it
    /// belongs to another account, if a user may have written in it, or if the folder above it is missing.
    pub fn make_private_folder(&self, key: &str) -> io::Result<()> {
        let entry = self.find(key)?;
        if entry.create_folder(0o700)? {
            return Ok(());
        }
        let folder = entry.open_folder()?;
        if !acl::writers(&folder)?.is_empty() {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "a user may write in it"));
        }
        folder.set_permissions(Permissions::from_mode(0o700))
    }

    /// Makes the folder `key` unless it exists. Fails if it belongs to another account, or if the
    /// folder above it is missing.
    pub fn make_own_folder(&self, key: &str) -> io::Result<()> {
        let entry = self.find(key)?;
        if entry.create_folder(0o777)? {
            return Ok(());
        }
        // Only its owner may do this, whichever id a file server shows for that account.
        let folder = entry.open_folder()?;
        folder.set_permissions(folder.metadata()?.permissions())
    }

    /// Removes those temporary files in `folder` whose own name exists. The folder must hold only
    /// records that never change, so that no writer can still need such a file.
    pub fn remove_superseded_temporaries(&self, folder: &str) -> io::Result<()> {
        for name in self.find(folder)?.names(|_| true)?.take(MAX_PASSED_NAMES as usize) {
            let (key, name) = name.map(|name| (key_in(folder, &name), name))?;
            let record = key.rsplit_once('#').unwrap_or_default().0;
            if is_unfinished(&name) && self.find(record)?.is_folder().is_ok() {
                self.find(&key)?.remove().ok();
            }
        }
        Ok(())
    }

    /// Durably puts the file `from` in the place of `to`, which has just been seen to hold `expected`. If another
    /// program has replaced `to` since, its file is put back. False then, and if either file is gone.
    ///
    /// No unexpected file is removed: it is left at `from`. Unless it `may_exchange` the two and the
    /// file system can, it is left at `aside`, and there is no file at `to` for a moment.
    pub fn replace_if_holding(
        &self,
        (from, aside): (&str, &str),
        to: &str,
        expected: &[u8],
        may_exchange: bool,
    ) -> io::Result<bool> {
        let holds_expected = |file: &PathHandle| {
            let mut bytes = Vec::new();
            let read = |file: File| file.take(expected.len() as u64 + 1).read_to_end(&mut bytes);
            file.open().and_then(read).is_ok() && bytes == expected
        };
        let replace = || {
            let (source, aside, target) = (self.find(from)?, self.find(aside)?, self.find(to)?);
            if may_exchange && source.exchange_with(&target)? {
                let is_replaced = holds_expected(&source);
                if !is_replaced {
                    source.exchange_with(&target)?;
                }
                target.sync_name()?;
                return source.sync_name().map(|()| is_replaced);
            }
            target.move_beside(&aside)?;
            let is_replaced = holds_expected(&aside) && source.move_to(&target, false).is_ok();
            if is_replaced { aside.remove() } else { aside.move_to(&target, false) }?;
            Ok(is_replaced)
        };
        match super::if_found(replace()) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            replaced => Ok(replaced?.unwrap_or(false)),
        }
    }

    /// Durably gives the file `key` these `bytes`, in one step.
    pub fn replace(&self, key: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.prepare(key)?.write(&bytes.into(), true)
    }

    /// Like [`Self::replace`], for a file that all may read who can get to it, whatever the umask.
    pub fn replace_readable(&self, key: &str, bytes: Vec<u8>) -> io::Result<()> {
        let unfinished = self.prepare(key)?.begin_file()?;
        // Some file systems have no modes.
        unfinished.file.set_permissions(Permissions::from_mode(0o644)).ok();
        unfinished.write_at(0, &bytes.into())?;
        unfinished.finish(true)
    }

    /// Like [`Self::replace`], but the file keeps its group, mode and ACL. False if it no longer has the `e_tag`.
    pub fn replace_keeping_access(
        &self,
        key: &str,
        e_tag: &str,
        bytes: Vec<u8>,
    ) -> io::Result<bool> {
        use std::os::unix::fs::{MetadataExt, fchown};

        use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
        const ACL: &str = "system.posix_acl_access";
        let old = self.find(key)?.open()?;
        let (seen, unfinished) = (old.metadata()?, self.prepare(key)?.begin_file()?);
        // Only root may give a file away, and the group matters only if it has other rights than everybody.
        fchown(&unfinished.file, Some(seen.uid()), None).ok();
        let grouped = fchown(&unfinished.file, None, Some(seen.gid()));
        if (seen.mode() >> 3 ^ seen.mode()) & 0o7 != 0 {
            grouped?;
        }
        // Some file systems have no modes, and no ACLs.
        unfinished.file.set_permissions(seen.permissions()).ok();
        let mut acl = vec![0; 1 << 16];
        if let Ok(len) = fgetxattr(&old, ACL, &mut acl[..]) {
            fsetxattr(&unfinished.file, ACL, &acl[..len], XattrFlags::empty())?;
        }
        unfinished.write_at(0, &bytes.into())?;
        match unfinished.finish_if_unchanged(e_tag) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            finished => finished.map(|()| true),
        }
    }

    /// Durably moves the folder `from` to `to`, or `exchanges` the two. False if the file system cannot do that.
    pub fn rename_folder(&self, from: &str, to: &str, exchanges: bool) -> io::Result<bool> {
        let (source, target) = (self.find(from)?, self.find(to)?);
        if !exchanges {
            return source.move_to(&target, true).map(|()| true);
        }
        Ok(source.exchange_with(&target)? && target.sync_name().map(|()| true)?)
    }

    /// Durably moves the file `from` to `to`.
    pub fn rename(&self, from: &str, to: &str, options: &RenameOptions) -> io::Result<()> {
        let (source, replace) =
            (self.find(from)?, options.target_mode == RenameTargetMode::Overwrite);
        if let Some(UnlessExists(fence)) = options.extensions.get()
            && super::if_found(self.find(fence).and_then(|record| record.metadata()))?.is_some()
        {
            return Err(ErrorKind::NotFound.into());
        }
        for _ in 0..MOVE_ATTEMPTS {
            // Makes no folder for a file that is not there, and publishes no user's link.
            match self.links {
                Links::Follow => source.is_folder().map(drop)?,
                Links::Refuse => source.open().map(drop)?,
            }
            if let Some(condition) = options.extensions.get()
                && self.move_if_unchanged(&source, to, condition)?
            {
                return Ok(());
            }
            match self.prepare(to).and_then(|target| source.move_to(&target, replace)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                moved => return moved,
            }
        }
        Err(io::Error::other("its folder keeps being removed"))
    }
}

#[test]
fn a_file_that_another_program_has_just_replaced_is_put_back() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let (root, head) = (OpenRoot::open(folder.path(), Links::Follow)?, folder.path().join("head"));
    for (standing, is_replaced, left) in [("theirs", false, "theirs"), ("old", true, "ours")] {
        std::fs::write(&head, standing)?;
        std::fs::write(folder.path().join("staged"), "ours")?;
        assert_eq!(
            root.replace_if_holding(("staged", "aside"), "head", b"old", true)?,
            is_replaced
        );
        assert_eq!(std::fs::read_to_string(&head)?, left);
    }
    assert!(!root.replace_if_holding(("revoked", "aside"), "head", b"ours", true)?);
    Ok(())
}
