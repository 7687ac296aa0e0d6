//! A name in a folder that is held open, reached without following any symbolic link.
//!
//! Each path component is opened with `openat` and `O_NOFOLLOW` from the descriptor of the one
//! before, and every operation uses the last descriptor. So no link can be swapped in between a
//! check and a use (a TOCTOU race).

use std::{
    ffi::{OsStr, OsString},
    fs::{File, Metadata},
    io::{self, ErrorKind},
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::FileExt},
    },
    path::{Component, Path},
};

use object_store::PutPayload;
use parking_lot::Mutex;
use rustix::{
    fs::{self, AtFlags, CWD, Dir, FileType, Mode, OFlags, RenameFlags},
    io::Errno,
};

use super::{MAX_KEY_DEPTH, MAX_PATH_DEPTH, NO_LINKS, direct, is_unfinished, walk::DirectoryWalk};
use crate::{Purpose, Volume};

/// What to do with a symbolic link on the way to a name.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Links {
    Follow,
    Refuse,
}

/// A name that may or may not exist, in a folder that does.
#[derive(Debug)]
pub(crate) struct PathHandle {
    folder: OwnedFd,
    name: OsString,
}

impl PathHandle {
    /// Opens each folder on the way to `key` under `root`.
    pub(crate) fn find(root: &Path, key: &str) -> io::Result<Self> {
        Self::walk(root, key, |entry, _| entry.enter())
    }

    /// Like [`Self::find`], but creates and syncs the folders that are missing. A missing `root` is
    /// closed to other accounts: a late writer must not publish the data of a deleted result.
    pub(super) fn prepare(root: &Path, key: &str) -> io::Result<Self> {
        Self::walk(root, key, |entry, is_root| match entry.enter() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                entry.create_folder(if is_root { 0o700 } else { 0o777 })?;
                entry.enter()
            }
            entered => entered,
        })
    }

    /// Durably creates this folder. Returns false if the name was taken.
    pub(super) fn create_folder(&self, mode: u32) -> io::Result<bool> {
        match fs::mkdirat(&self.folder, &self.name, Mode::from(mode)) {
            created @ (Ok(()) | Err(Errno::EXIST)) => self.sync_name().map(|()| created.is_ok()),
            Err(error) => Err(error.into()),
        }
    }

    /// `enter` opens a folder, and is told whether that is `root`.
    fn walk(
        root: &Path,
        key: &str,
        enter: fn(&Self, bool) -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        let folder = fs::openat(CWD, "/", OFlags::PATH | NO_LINKS, Mode::empty())?;
        let root_depth = root.components().count() - 1;
        let steps = root.components().skip(1).chain(Path::new(key).components());
        Self::descend(folder, steps, key, |entry, depth| enter(entry, depth == root_depth))
    }

    /// Opens each folder on the way to `key` under `folder`, with `enter`.
    pub(super) fn below(
        folder: &OwnedFd,
        key: &str,
        enter: impl Fn(&Self) -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        Self::descend(folder.try_clone()?, Path::new(key).components(), key, |entry, _| {
            enter(entry)
        })
    }

    fn descend<'a>(
        folder: OwnedFd,
        steps: impl Iterator<Item = Component<'a>>,
        key: &str,
        enter: impl Fn(&Self, usize) -> io::Result<OwnedFd>,
    ) -> io::Result<Self> {
        let mut entry = Self { folder, name: ".".into() };
        for (depth, step) in steps.enumerate() {
            let Component::Normal(name) = step else {
                return Err(forbidden(&format!("the name {key:?} may lead out of its store")));
            };
            if depth >= MAX_PATH_DEPTH {
                return Err(forbidden(&format!("it is over {MAX_PATH_DEPTH} folders deep")));
            }
            entry = Self { folder: enter(&entry, depth)?, name: name.to_owned() };
        }
        Ok(entry)
    }

    /// Opens the file for reading. A pipe in its place is refused rather than waited for.
    pub(crate) fn open(&self) -> io::Result<File> {
        self.open_file(OFlags::RDONLY)
    }

    pub(crate) fn open_to_update(&self) -> io::Result<File> {
        self.open_file(OFlags::RDWR)
    }

    fn open_file(&self, access: OFlags) -> io::Result<File> {
        let file = File::from(self.open_as(access | OFlags::NONBLOCK)?);
        match file.metadata()?.file_type() {
            kind if kind.is_file() => Ok(file),
            kind if kind.is_dir() => Err(ErrorKind::NotFound.into()),
            _ => Err(forbidden(&format!("{} is not a plain file", self.name.display()))),
        }
    }

    /// Describes whatever has this name, without opening it. A link is not followed.
    pub(crate) fn metadata(&self) -> io::Result<Metadata> {
        File::from(self.open_as(OFlags::PATH)?).metadata()
    }

    pub(super) fn open_folder(&self) -> io::Result<File> {
        self.open_as(OFlags::RDONLY | OFlags::DIRECTORY).map(File::from)
    }

    pub(super) fn open_parent(&self) -> io::Result<File> {
        Ok(fs::openat(&self.folder, ".", OFlags::RDONLY | NO_LINKS, Mode::empty())?.into())
    }

    /// Whether this folder holds nothing at all.
    pub(crate) fn is_empty(&self) -> io::Result<bool> {
        Ok(names_in(&self.open_folder()?.into(), |_| true)?.next().is_none())
    }

    /// Whether this is a folder, and not a file or a link.
    pub(super) fn is_folder(&self) -> io::Result<bool> {
        let found = fs::statat(&self.folder, &self.name, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok(FileType::from_raw_mode(found.st_mode).is_dir())
    }

    /// The `wanted` names in this folder.
    pub(super) fn names(
        &self,
        wanted: fn(&str) -> bool,
    ) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
        names_in(&self.open_folder()?.into(), wanted)
    }

    /// The `wanted` names in the folder that holds this name.
    pub(super) fn siblings(
        &self,
        wanted: fn(&str) -> bool,
    ) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
        names_in(&self.open_parent()?.into(), wanted)
    }

    /// The files and folders directly in this folder, without links and temporary files.
    pub(super) fn children(&self) -> io::Result<Vec<(String, Metadata)>> {
        let mut children = self.entries()?;
        children.retain(|(_, child)| child.is_file() || child.is_dir());
        Ok(children)
    }

    /// All that is directly in this folder, but for temporary files. Links are not followed.
    pub(crate) fn entries(&self) -> io::Result<Vec<(String, Metadata)>> {
        let entries = self.entries_in_any_encoding()?.into_iter();
        Ok(entries.filter_map(|(name, own)| Some((name.into_string().ok()?, own))).collect())
    }

    /// Like [`Self::entries`], but also those whose names are not UTF-8.
    pub(crate) fn entries_in_any_encoding(&self) -> io::Result<Vec<(OsString, Metadata)>> {
        let folder = self.open_as(OFlags::RDONLY | OFlags::DIRECTORY)?;
        let mut children = Vec::new();
        for entry in Dir::read_from(&folder)? {
            let name = OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned();
            if name == "." || name == ".." || name.to_str().is_some_and(is_unfinished) {
                continue;
            }
            match fs::openat(&folder, &name, OFlags::PATH | NO_LINKS, Mode::empty()) {
                Ok(child) => children.push((name, File::from(child).metadata()?)),
                Err(Errno::NOENT) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(children)
    }

    /// Starts a walk over all files under this folder, whose key is `key`.
    pub(super) fn files_below(&self, key: &str) -> io::Result<DirectoryWalk> {
        DirectoryWalk::new(key, self.open_as(OFlags::RDONLY | OFlags::DIRECTORY)?)
    }

    /// Writes and syncs a file, which takes this name only once it is whole.
    pub(super) fn write(self, payload: &PutPayload, replace: bool) -> io::Result<()> {
        let file = self.begin_file()?;
        match payload.as_ref() {
            [whole] => direct::write(&file.file, whole)?,
            _ => file.write_at(0, payload)?,
        }
        file.finish(replace)
    }

    /// Like [`Self::write`], with the contents of `source`.
    pub(super) fn write_from(self, source: &File) -> io::Result<()> {
        const STEP_BYTES: u64 = 8 << 20;
        let file = self.begin_file()?;
        while io::copy(&mut io::Read::take(source, STEP_BYTES), &mut &file.file)? > 0 {
            crate::watch::pulse();
        }
        file.finish(false)
    }

    /// Gives this file the name of `target` too.
    pub(super) fn link_as(&self, target: &Self) -> rustix::io::Result<()> {
        fs::linkat(&self.folder, &self.name, &target.folder, &target.name, AtFlags::empty())
    }

    /// Creates an empty file that can later take this name.
    pub(super) fn begin_file(self) -> io::Result<UnfinishedFile> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | NO_LINKS;
        let mut number = 0;
        loop {
            number += 1;
            let name = format!("{}#{number}", self.name.display());
            match fs::openat(&self.folder, &name, flags, Mode::from(0o666)) {
                Err(Errno::EXIST) => {}
                opened => {
                    let (file, name) = (opened?.into(), Mutex::new(Some(name)));
                    return Ok(UnfinishedFile { target: self, name, file });
                }
            }
        }
    }

    /// Durably gives this the name of `target`. Without `replace`, fails if a file or a link has that.
    pub(super) fn move_to(&self, target: &Self, replace: bool) -> io::Result<()> {
        let rename = || {
            if replace {
                return fs::renameat(&self.folder, &self.name, &target.folder, &target.name);
            }
            self.move_unless_taken(target)
        };
        match rename() {
            Err(Errno::ISDIR | Errno::EXIST) if target.remove_unused(MAX_KEY_DEPTH).is_ok() => {
                rename()
            }
            renamed => renamed,
        }?;
        target.sync_name()?;
        self.sync_name()
    }

    /// Atomically swaps this file and `other`, and syncs nothing. False if the file system cannot, as NFS.
    pub(super) fn exchange_with(&self, other: &Self) -> io::Result<bool> {
        let (Self { folder, name }, flags) = (self, RenameFlags::EXCHANGE);
        let exchange = || fs::renameat_with(folder, name, &other.folder, &other.name, flags);
        match rustix::io::retry_on_intr(exchange) {
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => Ok(false),
            exchanged => Ok(exchanged.map(|()| true)?),
        }
    }

    /// NFS and some other file systems cannot rename without replacing, but a hard link never replaces.
    fn move_unless_taken(&self, target: &Self) -> Result<(), Errno> {
        let (Self { folder, name }, flags) = (self, RenameFlags::NOREPLACE);
        match fs::renameat_with(folder, name, &target.folder, &target.name, flags) {
            Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {}
            renamed => return renamed,
        }
        fs::linkat(folder, name, &target.folder, &target.name, AtFlags::empty())?;
        // The new name must be durable before the old one goes.
        fs::fsync(fs::openat(&target.folder, ".", OFlags::RDONLY | NO_LINKS, Mode::empty())?)?;
        match fs::unlinkat(folder, name, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            unlinked => unlinked,
        }
    }

    /// Removes a file or a link. Of a folder, removes its temporary files, and itself if empty.
    pub(super) fn remove(&self) -> io::Result<()> {
        match fs::unlinkat(&self.folder, &self.name, AtFlags::empty()) {
            Err(Errno::ISDIR) => {}
            removed => return Ok(removed?),
        }
        let folder = self.open_as(OFlags::RDONLY | OFlags::DIRECTORY)?;
        for name in names_in(&folder, is_unfinished)? {
            fs::unlinkat(&folder, name?, AtFlags::empty())?;
        }
        match fs::unlinkat(&self.folder, &self.name, AtFlags::REMOVEDIR) {
            Err(Errno::NOTEMPTY) => Ok(()),
            removed => Ok(removed?),
        }
    }

    /// Removes this folder if it holds only folders, down to `depth`. It cannot remove a file, and
    /// so is safe beside others who publish.
    pub(crate) fn remove_unused(&self, depth: u32) -> io::Result<()> {
        let folder = self.open_as(OFlags::RDONLY | OFlags::DIRECTORY)?;
        for name in names_in(&folder, |_| true)?.take_while(|_| depth > 0) {
            Self { folder: folder.try_clone()?, name: name?.into() }.remove_unused(depth - 1).ok();
        }
        self.remove_if_empty()
    }

    pub(crate) fn remove_if_empty(&self) -> io::Result<()> {
        Ok(fs::unlinkat(&self.folder, &self.name, AtFlags::REMOVEDIR)?)
    }

    /// Renames this to `name` in `folder`, and syncs nothing.
    pub(super) fn move_into(&self, folder: &OwnedFd, name: &str) -> io::Result<()> {
        Ok(fs::renameat(&self.folder, &self.name, folder, name)?)
    }

    /// Gives this the name of `target`, and syncs nothing.
    pub(super) fn move_beside(&self, target: &Self) -> io::Result<()> {
        Ok(fs::renameat(&self.folder, &self.name, &target.folder, &target.name)?)
    }

    pub(super) fn sync_name(&self) -> io::Result<()> {
        self.open_parent()?.sync_all()
    }

    /// Opens this folder for further lookups. Like a path, that needs only the search permission.
    pub(super) fn enter(&self) -> io::Result<OwnedFd> {
        self.enter_with(Links::Refuse)
    }

    pub(super) fn enter_with(&self, links: Links) -> io::Result<OwnedFd> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        match links {
            Links::Follow => Ok(fs::openat(&self.folder, &self.name, flags, Mode::empty())?),
            Links::Refuse => self.open_as(flags),
        }
    }

    /// Opens the name with `flags`. A link gives a permission error, because "not found" would let
    /// a job read it as an absent chunk.
    fn open_as(&self, flags: OFlags) -> io::Result<OwnedFd> {
        let is_link = || {
            fs::statat(&self.folder, &self.name, AtFlags::SYMLINK_NOFOLLOW)
                .is_ok_and(|found| FileType::from_raw_mode(found.st_mode).is_symlink())
        };
        fs::openat(&self.folder, &self.name, flags | NO_LINKS, Mode::empty()).map_err(|error| {
            if error == Errno::LOOP || (error == Errno::NOTDIR && is_link()) {
                let name = self.name.display();
                forbidden(&format!("{name} is a symbolic link, and a user's job follows none"))
            } else {
                error.into()
            }
        })
    }
}

/// A file that is being written beside its target, under a name that no listing shows. It is
/// removed on drop, unless it has been renamed.
#[derive(Debug)]
pub(super) struct UnfinishedFile {
    target: PathHandle,
    /// `None` once the name is gone, since another writer may then take it.
    name: Mutex<Option<String>>,
    pub(super) file: File,
}

impl UnfinishedFile {
    pub(super) fn write_at(&self, mut offset: u64, payload: &PutPayload) -> io::Result<()> {
        for piece in payload {
            self.file.write_all_at(piece, offset)?;
            offset += piece.len() as u64;
        }
        Ok(())
    }

    /// Writes one part of a job's file, through the account of its volume if that has one.
    pub(super) fn write_part(&self, offset: u64, part: &PutPayload) -> io::Result<()> {
        let write = || self.write_at(offset, part);
        match Volume::holding(&self.file) {
            Some(volume) => volume.write(Purpose::Job, part.content_length() as u64, write),
            None => write(),
        }
    }

    /// Syncs the file and gives it the target's name. Without `replace`, fails if that is taken.
    pub(super) fn finish(&self, replace: bool) -> io::Result<()> {
        self.file.sync_all()?;
        let (PathHandle { folder, name: target }, mut held) = (&self.target, self.name.lock());
        let name = held.as_ref().ok_or(ErrorKind::NotFound)?;
        if replace {
            fs::renameat(folder, name, folder, target)?;
            *held = None;
        } else {
            fs::linkat(folder, name, folder, target, AtFlags::empty())?;
        }
        drop(held);
        self.discard().ok();
        self.target.sync_name()
    }

    /// Like [`Self::finish`], but fails unless the target [is unchanged](PathHandle::exchange_if_unchanged).
    pub(super) fn finish_if_unchanged(&self, e_tag: &str) -> io::Result<()> {
        self.file.sync_all()?;
        let name = self.name.lock().clone().ok_or(ErrorKind::NotFound)?.into();
        let own = PathHandle { folder: self.target.folder.try_clone()?, name };
        if own.exchange_if_unchanged(&self.target, e_tag)? {
            self.discard()
        } else {
            self.finish(true)
        }
    }

    pub(super) fn discard(&self) -> io::Result<()> {
        let Some(name) = self.name.lock().take() else { return Ok(()) };
        Ok(fs::unlinkat(&self.target.folder, name, AtFlags::empty())?)
    }
}

impl Drop for UnfinishedFile {
    fn drop(&mut self) {
        self.discard().ok();
    }
}

/// The `wanted` names in `folder`, read as they are needed: a user's folder may have millions.
fn names_in(
    folder: &OwnedFd,
    wanted: fn(&str) -> bool,
) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
    let name_of = move |entry: fs::DirEntry| {
        let name = entry.file_name().to_str().ok()?;
        (!matches!(name, "." | "..") && wanted(name)).then(|| name.to_owned())
    };
    let entries = Dir::read_from(folder)?;
    Ok(entries.filter_map(move |entry| entry.map(name_of).map_err(Into::into).transpose()))
}

fn forbidden(reason: &str) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, reason)
}
