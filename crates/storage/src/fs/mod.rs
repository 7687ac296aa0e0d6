//! A folder as an object store: [`LocalFolder`] for the operator's jobs, and [`ConfinedFolder`] for a user's.
//!
//! A file system needs three things beyond what an object store does.
//!
//! - A name can be visible before it is durable. A read with [`SyncBeforeRead`] closes that gap.
//! - Folders outlive their objects, and killed writers leave unfinished files that no listing
//!   shows. Deleting a folder's own key removes both, and never an object. Empty folders give
//!   way to an object that is moved to their name.
//! - Permissions follow the umask, and syncing takes time. A write to a [`LocalFolder`] with
//!   [`NoSync`] is private, is not synced, and does not take the last of the volume.

mod confined;
mod handle;
mod local;
mod walk;

use std::io;

use object_store::{Error, path::Path};

pub(crate) use self::{confined::ConfinedFolder, handle::PathHandle, local::LocalFolder};

const DELETES_IN_FLIGHT: usize = 16;

/// A chunk's key has a folder for each dimension, and NumPy allows this many.
const DEEPEST_KEY: u32 = 64;

/// An extension of a read: answer only once the object's name is on disk.
#[derive(Clone, Copy)]
pub(crate) struct SyncBeforeRead;

/// An extension of a write: sync nothing, and first close the root folder to other users. It fails
/// as if the volume were full if it would leave too little for the writes that matter.
#[derive(Clone, Copy)]
pub(crate) struct NoSync;

/// The system's error about `key`, in the terms of an object store.
fn store_error(key: &Path, error: io::Error) -> Error {
    let (kind, path, source) = (error.kind(), key.to_string(), error.into());
    match kind {
        io::ErrorKind::NotFound => Error::NotFound { path, source },
        io::ErrorKind::AlreadyExists => Error::AlreadyExists { path, source },
        _ => Error::Generic { store: "file system", source },
    }
}

/// The store writes `name#1`, and renames it when it is whole.
fn is_unfinished(name: &str) -> bool {
    name.split_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}
