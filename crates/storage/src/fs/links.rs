//! Resolving the symbolic links in a path that may come from anybody.

use std::{
    collections::VecDeque,
    ffi::OsString,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::io::Errno;

use super::MAX_PATH_DEPTH;

/// The most links on one path, as in Linux.
const MAX_LINKS: usize = 40;

/// `path`, which is absolute, without its links. `None` if it has too many, or is too deep.
///
/// Unlike `realpath`, this treats a name that does not exist like a folder that does. So the
/// outcome does not tell a user what is in a folder that only the nodes may read. A link is
/// treated so too, unless its folder `is_visible`.
pub(crate) fn resolve(path: &Path, is_visible: impl Fn(&Path) -> bool) -> Option<PathBuf> {
    let mut rest: VecDeque<OsString> = path.iter().map(Into::into).collect();
    let (mut real, mut links, mut lookups) = (PathBuf::new(), 0, 0);
    // How many of the last names in `real` do not exist. Nothing under those is looked up.
    let mut missing = 0_usize;
    while let Some(name) = rest.pop_front() {
        if name == ".." {
            real.pop();
            missing = missing.saturating_sub(1);
            continue;
        }
        real.push(name);
        if missing > 0 {
            missing += 1;
            continue;
        }
        lookups += 1;
        match real.read_link() {
            Ok(target) if real.parent().is_some_and(&is_visible) => {
                real.pop();
                links += 1;
                let names = target.iter().rev().filter(|name| *name != ".");
                names.for_each(|name| rest.push_front(name.into()));
            }
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {}
            _ => missing = 1,
        }
        if links > MAX_LINKS || lookups > MAX_PATH_DEPTH {
            return None;
        }
    }
    Some(real)
}

/// Whether all accounts can enter `folder`, and each folder above it.
pub(crate) fn is_open(folder: &Path) -> bool {
    let is_closed = |folder: &Path| folder.metadata().is_ok_and(|found| found.mode() & 0o001 == 0);
    !folder.ancestors().any(is_closed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_are_resolved_whether_or_not_their_targets_exist() {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path().canonicalize().unwrap();
        std::fs::create_dir_all(root.join("a/b")).unwrap();
        let targets =
            [("near", "./a/b"), ("up", "near/.."), ("odd", "no/such/../../up"), ("o", "o")];
        for (link, target) in targets {
            std::os::unix::fs::symlink(target, root.join(link)).unwrap();
        }
        std::os::unix::fs::symlink(root.join("near/new"), root.join("far")).unwrap();
        for (path, real) in [("near/x", "a/b/x"), ("up", "a"), ("odd/b", "a/b"), ("far", "a/b/new")]
        {
            assert_eq!(resolve(&root.join(path), |_| true), Some(root.join(real)));
        }
        assert_eq!(resolve(&root.join("o/x"), |_| true), None);
    }
}
