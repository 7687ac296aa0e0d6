//! Which Python a node starts, and in which surroundings.

use std::{
    env,
    ffi::{OsStr, OsString},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
};

/// The first code of a child.
pub(super) const CHILD_START: &str = include_str!("start.py");
/// The variables that a child inherits. All others may hold secrets.
const INHERITED: [&str; 9] = [
    "HOME",
    "LANG",
    "LC_ALL",
    "LD_LIBRARY_PATH",
    "PATH",
    "PYTHONHOME",
    "PYTHONPATH",
    "TMPDIR",
    "TZ",
];
/// The variables that keep numerical libraries to one thread. A child stands for one core.
const THREAD_COUNTS: [&str; 5] = [
    "MKL_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
];
/// Allocations up to this size come from the heap, and twice as much stays there when it is freed. So
/// a function's temporary arrays do not cost a page fault for each page in each call.
const HEAP_ALLOCATION_BYTES: u64 = 32 << 20;

/// The Python in `GRIDSHIFT_PYTHON`, or else the `clients`, the one that the engine was installed with, or
/// the one on the path.
pub(super) fn path(clients: &str) -> OsString {
    let beside = env::current_exe().map(|engine| engine.with_file_name("python3"));
    let found = [PathBuf::from(clients)].into_iter().chain(beside).find(|path| path.is_file());
    env::var_os("GRIDSHIFT_PYTHON").or(found.map(Into::into)).unwrap_or_else(|| "python3".into())
}

/// The command by which `python` runs `code`, in a process group of its own.
pub(super) fn command(python: &OsStr, code: &str) -> Command {
    let mut command = Command::new(python);
    command
        .args(["-P", "-u", "-c", code])
        .env_clear()
        .envs(INHERITED.iter().filter_map(|name| Some((name, env::var_os(name)?))))
        .envs(THREAD_COUNTS.map(|name| (name, "1")))
        // pandas uses Arrow, whose own allocator maps a gibibyte that counts against the limit.
        .env("ARROW_DEFAULT_MEMORY_POOL", "system")
        .env("PYTHONHASHSEED", "0")
        .env("MALLOC_MMAP_THRESHOLD_", HEAP_ALLOCATION_BYTES.to_string())
        .env("MALLOC_TRIM_THRESHOLD_", (2 * HEAP_ALLOCATION_BYTES).to_string())
        .process_group(0);
    command
}
