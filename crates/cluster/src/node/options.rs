//! A node's options, and their defaults on this machine.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use gridshift_runtime::{Capacity, ScratchDir};

use crate::{Error, HttpsOptions, Sharing};

const MIB: u64 = 1 << 20;
/// An upper bound on an idle node's memory. Budgets are counted above that.
const IDLE_NODE_BYTES: u64 = 30 * MIB;
const MIN_DEFAULT_MEMORY_BYTES: u64 = 64 * MIB;
/// Assumed where the system does not say how much memory it has.
const UNKNOWN_MEMORY_BYTES: u64 = 4096 * MIB;

/// What one node may use, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeOptions {
    /// The memory budget, above what an idle node takes.
    pub memory_bytes: u64,
    /// The node keeps its spill in a folder of its own directly under this one.
    pub scratch_dir: PathBuf,
    /// The budget of scratch space, for spill.
    pub scratch_bytes: u64,
    /// The size of the local cache, which keeps input chunks in a folder of its own under
    /// `scratch_dir`. 0 if there is none.
    pub local_cache_bytes: u64,
    /// How many threads may compute at once.
    pub threads: usize,
    /// The node's one port. Port 0 takes any that is free.
    pub listen: SocketAddr,
    /// The `HOST` or `HOST:PORT` by which others reach this node, if not where it listens.
    pub advertise: Option<String>,
    /// The failure detector's timeout: how long a node may be silent before it is replaced
    /// (`--silence`).
    pub peer_timeout: Duration,
    /// How jobs share the cluster while this node coordinates it.
    pub sharing: Sharing,
    /// Whether the node belongs to a single `run`, so that no other machine can end its job.
    pub is_private: bool,
    /// Where the node serves the HTTPS API, if it does.
    pub https: Option<HttpsOptions>,
}

impl NodeOptions {
    /// The smallest memory budget. With less, a node's headroom would not cover coordinating
    /// (journal 025).
    pub const MIN_MEMORY_BYTES: u64 = 40 * MIB;

    /// Refuses a memory budget that a node could not keep.
    pub fn check_memory(bytes: u64) -> Result<(), Error> {
        if bytes < Self::MIN_MEMORY_BYTES { Err(Error::TooLittleMemory(bytes)) } else { Ok(()) }
    }

    /// An equal share of this machine for each of so many nodes, within its cgroup limits.
    pub fn defaults(nodes_on_this_machine: usize) -> Self {
        Self::defaults_in(default_scratch_dir(), nodes_on_this_machine)
    }

    /// Like [`Self::defaults`], with budgets that suit the disk under `scratch_dir`.
    pub fn defaults_in(scratch_dir: PathBuf, nodes_on_this_machine: usize) -> Self {
        let nodes = nodes_on_this_machine.max(1);
        let (memory_bytes, scratch_bytes) = budgets(
            usable_memory_bytes(Path::new("/"), 0),
            ScratchDisk::under(&scratch_dir),
            nodes as u64,
        );
        // This respects both the CPU affinity and a cgroup's quota.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            memory_bytes,
            scratch_dir,
            scratch_bytes,
            local_cache_bytes: 0,
            threads: cores.div_ceil(nodes),
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            advertise: None,
            peer_timeout: Duration::from_secs(4),
            sharing: Sharing::default(),
            is_private: false,
            https: None,
        }
    }

    /// The default scratch budget of each of so many nodes under `scratch_dir`. It counts what nodes
    /// hold there as free, so a restart does not change it. Local caches give way to spill, and are
    /// taken off only where both are memory, of which they must not take more than half together.
    pub fn default_scratch_bytes(scratch_dir: &Path, nodes: usize, local_cache_bytes: u64) -> u64 {
        let (mut disk, held_bytes) =
            (ScratchDisk::under(scratch_dir), ScratchDir::reclaimable_bytes(scratch_dir));
        disk.free_bytes += held_bytes;
        let memory_bytes =
            usable_memory_bytes(Path::new("/"), if disk.is_memory { held_bytes } else { 0 });
        let (_, bytes) = budgets(memory_bytes, disk, nodes.max(1) as u64);
        if disk.is_memory { bytes.saturating_sub(local_cache_bytes).max(bytes / 4) } else { bytes }
    }

    /// Whether the scratch folder is itself memory, as on a tmpfs.
    pub fn has_scratch_in_memory(&self) -> bool {
        ScratchDisk::under(&self.scratch_dir).is_memory
    }

    pub(crate) fn capacity(&self) -> Capacity {
        let Self { memory_bytes, scratch_bytes, threads, .. } = *self;
        Capacity { memory_bytes, scratch_bytes, threads: threads.max(1) as u32 }
    }
}

/// Each node's memory and scratch budgets: its share of 70% of the memory and 80% of the disk. The
/// rest is for sockets, the page cache and other programs.
fn budgets(memory_bytes: u64, disk: ScratchDisk, nodes: u64) -> (u64, u64) {
    let memory = (memory_bytes / 10 * 7).saturating_sub(nodes * IDLE_NODE_BYTES);
    let scratch = disk.free_bytes / 10 * 8;
    let (memory, scratch) = if disk.is_memory {
        let scratch = scratch.min(memory / 2);
        (memory - scratch, scratch)
    } else {
        (memory, scratch)
    };
    ((memory / nodes / MIB * MIB).max(MIN_DEFAULT_MEMORY_BYTES), scratch / nodes / MIB * MIB)
}

/// All of this machine's cores, whichever this process may use. `u32::MAX` if that is unknown.
pub(super) fn machine_cores() -> u32 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let cores = stat.lines().filter(|line| line.starts_with("cpu") && !line.starts_with("cpu "));
    Some(cores.count() as u32).filter(|&cores| cores > 0).unwrap_or(u32::MAX)
}

/// `TMPDIR`, else `/tmp`, unless that is memory and `/var/tmp` is a disk.
fn default_scratch_dir() -> PathBuf {
    let (temp, var_tmp) = (std::env::temp_dir(), Path::new("/var/tmp"));
    let prefers_var_tmp = std::env::var_os("TMPDIR").is_none()
        && ScratchDisk::under(&temp).is_memory
        && !ScratchDisk::under(var_tmp).is_memory
        && rustix::fs::access(var_tmp, rustix::fs::Access::WRITE_OK).is_ok();
    if prefers_var_tmp { var_tmp.into() } else { temp }
}

#[derive(Clone, Copy, Default)]
struct ScratchDisk {
    free_bytes: u64,
    /// Files on a tmpfs are charged to the cgroup like any other memory.
    is_memory: bool,
}

impl ScratchDisk {
    /// The file system that holds `dir`, or will once it is made.
    fn under(dir: &Path) -> Self {
        const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
        let dir = std::path::absolute(dir).unwrap_or_default();
        let found = dir.ancestors().find_map(|dir| rustix::fs::statfs(dir).ok());
        found.map_or_else(Self::default, |found| Self {
            free_bytes: found.f_bavail.saturating_mul(found.f_bsize as u64),
            is_memory: found.f_type == TMPFS_MAGIC,
        })
    }
}

/// The smallest of the machine's available memory, with `reclaimable_bytes`, and the limits of this
/// process's cgroups.
fn usable_memory_bytes(root: &Path, reclaimable_bytes: u64) -> u64 {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let available_kib = read(Path::new("proc/meminfo")).lines().find_map(|line| {
        line.strip_prefix("MemAvailable:")?.split_whitespace().next()?.parse::<u64>().ok()
    });
    let cgroups = read(Path::new("proc/self/cgroup"));
    let limits = cgroups.lines().flat_map(limit_files);
    let limits = limits.filter_map(|file| read(&file).trim().parse::<u64>().ok());
    limits
        .chain(available_kib.map(|kib| kib * 1024 + reclaimable_bytes))
        .min()
        .unwrap_or(UNKNOWN_MEMORY_BYTES)
}

/// The files that may limit the cgroup of one line of `/proc/self/cgroup`. Slurm sets its limit
/// on an ancestor, and a container sees its own at the root.
fn limit_files(line: &str) -> Vec<PathBuf> {
    let mut fields = line.splitn(3, ':').skip(1);
    let (mount, names): (_, &[_]) = match fields.next() {
        Some("") => ("sys/fs/cgroup", &["memory.max", "memory.high"]),
        Some(controllers) if controllers.split(',').any(|name| name == "memory") => {
            ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"])
        }
        _ => return Vec::new(),
    };
    let groups = Path::new(fields.next().unwrap_or_default().trim_start_matches('/')).ancestors();
    let folders = groups.map(|group| Path::new(mount).join(group));
    folders.flat_map(|folder| names.iter().map(move |name| folder.join(name))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1024 * MIB;

    fn usable_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        let meminfo = ("proc/meminfo", "MemTotal: 9 kB\nMemAvailable:   8 kB\n");
        for (name, text) in files.iter().chain([&meminfo]) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        usable_memory_bytes(root.path(), 0)
    }

    #[test]
    fn the_tightest_limit_holds() {
        assert_eq!(usable_with(&[]), 8192);
        let slurm = [
            ("proc/self/cgroup", "0::/job/step\n"),
            ("sys/fs/cgroup/job/step/memory.max", "max\n"),
            ("sys/fs/cgroup/job/memory.max", "5000\n"),
        ];
        assert_eq!(usable_with(&slurm), 5000);
        let container_v1 = [
            ("proc/self/cgroup", "5:cpu,cpuacct:/docker/a\n4:memory:/docker/a\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n"),
        ];
        assert_eq!(usable_with(&container_v1), 3000);
    }

    #[test]
    fn nodes_together_leave_headroom_and_spill_in_memory_counts_as_memory() {
        for nodes in [1, 3, 100] {
            let disk = ScratchDisk { free_bytes: 500 * GIB, is_memory: false };
            let (memory, scratch) = budgets(64 * GIB, disk, nodes);
            assert!((40 * GIB..48 * GIB).contains(&(nodes * (memory + IDLE_NODE_BYTES))));
            assert!((350 * GIB..450 * GIB).contains(&(nodes * scratch)));

            let (memory, scratch) =
                budgets(64 * GIB, ScratchDisk { is_memory: true, ..disk }, nodes);
            assert!(scratch > 0 && nodes * (memory + scratch + IDLE_NODE_BYTES) < 48 * GIB);
        }
    }

    #[test]
    fn a_folder_that_is_yet_to_be_made_has_its_parents_disk() {
        let disk = ScratchDisk::under(Path::new("/dev/shm/not/yet"));
        assert!(disk.is_memory && disk.free_bytes > 0);
    }
}
