//! Visiting all files under a folder, a few at a time, without following any symbolic link.

use std::{
    fs::{File, Metadata},
    io,
    os::fd::OwnedFd,
};

use rustix::{
    fs::{self, Dir, Mode, OFlags},
    io::Errno,
};

use super::{MAX_KEY_DEPTH, NO_LINKS, is_unfinished};
use crate::{commit::records::limits::MAX_KEY_BYTES, location::key_in};

/// The most names that one step looks at.
const MAX_NAMES_PER_STEP: usize = 256;

/// A depth-first walk, whose memory does not grow with the number of files.
pub(super) struct DirectoryWalk {
    /// The folders that are being read, outermost first, each with its key.
    open: Vec<(String, Dir)>,
    /// Whether each child folder is left as soon as one file is found in it.
    pub is_shallow: bool,
}

impl DirectoryWalk {
    /// Starts in `folder`, which is open for reading and has this `key`.
    pub fn new(key: &str, folder: OwnedFd) -> io::Result<Self> {
        Ok(Self { open: vec![(key.to_owned(), Dir::new(folder)?)], is_shallow: false })
    }

    /// Looks at the next names, of which there are none at the end, and gives the key of each that is
    /// a file. Not so of links, temporary files, and whatever is deeper or has a longer key than any
    /// object may.
    pub fn step(&mut self) -> io::Result<Vec<Option<(String, Metadata)>>> {
        let mut names = Vec::new();
        while names.len() < MAX_NAMES_PER_STEP && !self.open.is_empty() {
            let file = match self.visit_next() {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::NOENT) => None,
                file => file?,
            };
            if self.is_shallow && file.is_some() {
                self.open.truncate(1);
            }
            names.push(file);
        }
        Ok(names)
    }

    /// The key of the next file. Folders that this account may not list are passed over.
    pub fn next_key(&mut self) -> io::Result<Option<String>> {
        let is_closed =
            |error: &_| matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::ACCESS));
        while !self.open.is_empty() {
            match self.visit_next() {
                Ok(Some((key, _))) => return Ok(Some(key)),
                Err(error) if !is_closed(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Looks at the next name, and returns it if it is a file.
    fn visit_next(&mut self) -> io::Result<Option<(String, Metadata)>> {
        let depth = self.open.len();
        let Some((prefix, folder)) = self.open.last_mut() else { return Ok(None) };
        let Some(entry) = folder.next().transpose()? else {
            self.open.pop();
            return Ok(None);
        };
        let Ok(name) = entry.file_name().to_str() else { return Ok(None) };
        let key = key_in(prefix, name);
        if matches!(name, "." | "..") || is_unfinished(name) || key.len() > MAX_KEY_BYTES {
            return Ok(None);
        }
        let child = fs::openat(folder.fd()?, name, OFlags::PATH | NO_LINKS, Mode::empty())?;
        let child = File::from(child);
        let metadata = child.metadata()?;
        if metadata.is_dir() && depth <= MAX_KEY_DEPTH as usize {
            let readable = fs::openat(&child, ".", OFlags::RDONLY | NO_LINKS, Mode::empty())?;
            self.open.push((key, Dir::new(readable)?));
            return Ok(None);
        }
        Ok(metadata.is_file().then_some((key, metadata)))
    }
}
