//! Making an NFS client look up names afresh (journal 2706).
//!
//! The client trusts a name that it knows until its folder's attributes expire, for up to a minute
//! (see nfs(5)). So after another machine has exchanged a folder, a path still leads into the old one.

use std::{collections::BTreeSet, path::Path};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

/// Has the server asked for the attributes of each folder on the way to `keys` under `root`, outermost
/// first. The client then drops the names of any that has changed. If `is_confined`, no link is followed.
pub(super) fn folders_of(root: &Path, keys: &[impl AsRef<Path>], is_confined: bool) {
    // Linux gives a file system without a disk of its own the major number 0.
    let no_links = if is_confined { AtFlags::SYMLINK_NOFOLLOW } else { AtFlags::empty() };
    let look = |path: &Path, how| statx(CWD, path, how | no_links, StatxFlags::BASIC_STATS);
    if look(root, AtFlags::STATX_DONT_SYNC).is_ok_and(|found| found.stx_dev_major != 0) {
        return;
    }
    let target = (!is_confined).then(|| root.canonicalize().ok()).flatten();
    let paths: Vec<_> = keys.iter().map(|key| root.join(key)).chain(target).collect();
    let folders: BTreeSet<_> = paths.iter().flat_map(|path| path.ancestors().skip(1)).collect();
    let mut dead_end = None;
    for folder in folders {
        if dead_end.is_some_and(|end| folder.starts_with(end)) {
            continue;
        }
        let found = look(folder, AtFlags::STATX_FORCE_SYNC);
        if !found.is_ok_and(|found| FileType::from_raw_mode(found.stx_mode.into()).is_dir()) {
            dead_end = Some(folder);
        }
    }
}
