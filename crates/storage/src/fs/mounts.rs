//! The mount options that commits and locks need of a network file system.

use std::path::{Path, PathBuf};

use super::links;
use crate::{Location, Result, location::bad, panics, retry::look_at};

/// Refuses a `location` on NFS that remembers which names were absent. This machine could then miss
/// the record by which another has fenced a job off (journal 211).
pub async fn check_nfs_options(location: &Location) -> Result<()> {
    let Some(path) = location.as_path().map(ToOwned::to_owned) else { return Ok(()) };
    let look = move || is_mounted(&path, caches_absent_names);
    if !matches!(look_at(location, panics::spawn_blocking(look)).await?, Ok(true)) {
        return Ok(());
    }
    let machine = rustix::system::uname();
    let problem = format_args!(
        "on {} it is on NFS that caches absent names, so a job could commit after its end\n  \
         Mount it with lookupcache=positive on every machine, or run without a cluster.",
        machine.nodename().to_string_lossy()
    );
    Err(bad(&location.to_string(), problem))
}

/// Whether a `flock` at `path` succeeds, and yet is unknown to other machines (journal 2853).
pub fn has_local_locks(path: &Path) -> bool {
    is_mounted(path, |_, options| {
        options
            .iter()
            .any(|option| matches!(*option, "localflock" | "local_lock=flock" | "local_lock=all"))
    })
}

/// Whether another machine's clock may stamp the files at `path`.
pub(crate) fn is_on_file_server(path: &Path) -> bool {
    is_mounted(path, may_be_remote)
}

/// True for every `kind` of file system that is not known to be local, since new network file systems keep coming.
fn may_be_remote(kind: &str, _: &[&str]) -> bool {
    const LOCAL: &str = "bcachefs btrfs erofs exfat ext2 ext3 ext4 f2fs iso9660 jfs ntfs3 overlay \
                         ramfs rootfs squashfs tmpfs vfat xfs zfs";
    !LOCAL.split(' ').any(|local| local == kind)
}

fn caches_absent_names(kind: &str, options: &[&str]) -> bool {
    let is_safe = |option: &&str| {
        matches!(*option, "lookupcache=pos" | "lookupcache=none" | "noac" | "acdirmax=0")
    };
    matches!(kind, "nfs" | "nfs4") && !options.iter().any(is_safe)
}

/// A condition on the kind and the options of a mount.
type Condition = fn(&str, &[&str]) -> bool;

fn is_mounted(path: &Path, condition: Condition) -> bool {
    let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap_or_default();
    is_mounted_in(
        &mounts,
        || links::resolve(path, |_| true).unwrap_or_else(|| path.into()),
        condition,
    )
}

/// `mounts` is in the format of <https://man7.org/linux/man-pages/man5/fstab.5.html>.
fn is_mounted_in(mounts: &str, path: impl FnOnce() -> PathBuf, condition: Condition) -> bool {
    let parse = |line: &str| {
        let [_, folder, kind, options, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        Some((
            folder.replace("\\040", " "),
            condition(kind, &options.split(',').collect::<Vec<_>>()),
        ))
    };
    let mounts: Vec<_> = mounts.lines().filter_map(parse).collect();
    if !mounts.iter().any(|&(_, is_met)| is_met) {
        return false;
    }
    let path = path();
    let above = mounts.iter().filter(|(folder, _)| path.starts_with(folder));
    // Of several mounts on one folder the last counts, and that is the one that `max_by_key` gives.
    above.max_by_key(|(folder, _)| folder.len()).is_some_and(|&(_, is_met)| is_met)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_file_system_counts_as_a_file_server() {
        let mounts = "/dev/a / ext4 rw 0 0\nhost:/x /a fuse.sshfs rw 0 0\n/dev/b /a/b xfs rw 0 0";
        for (path, is_remote) in [("/in", false), ("/a/in", true), ("/a/b/in", false)] {
            assert_eq!(is_mounted_in(mounts, || path.into(), may_be_remote), is_remote, "{path}");
        }
    }

    #[test]
    fn nfs_must_not_cache_absent_names() {
        let mounts = "/dev/a / ext4 rw 0 0\n\
                      auto /a\\040b autofs rw 0 0\n\
                      host:/x /a\\040b nfs4 rw,hard 0 0\n\
                      host:/y /a\\040b/safe nfs rw,lookupcache=pos 0 0";
        for (path, caches) in [("/a", false), ("/a b/out", true), ("/a b/safe/out", false)] {
            assert_eq!(
                is_mounted_in(mounts, || path.into(), caches_absent_names),
                caches,
                "{path}"
            );
        }
    }
}
