//! Memory that a node and its child both map.

use std::{fs::File, io};

use memmap2::MmapMut;

/// A file in memory of `bytes`, and this process's mapping of it.
pub(super) fn create(bytes: u64) -> io::Result<(File, MmapMut)> {
    let file = file_of_fixed_size(bytes)?;
    // SAFETY: the file cannot shrink, so every page stays mapped. A child can write to it at any time,
    // but the node only copies these bytes and never interprets them.
    #[allow(unsafe_code)]
    let mapping = unsafe { MmapMut::map_mut(&file) }?;
    Ok((file, mapping))
}

/// The seals keep a child from truncating the file, which would kill the node with `SIGBUS`.
#[cfg(target_os = "linux")]
fn file_of_fixed_size(bytes: u64) -> io::Result<File> {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let file = File::from(memfd_create("gridshift-tile", flags)?);
    file.set_len(bytes)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

#[cfg(not(target_os = "linux"))]
fn file_of_fixed_size(_: u64) -> io::Result<File> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "functions run only on Linux"))
}
