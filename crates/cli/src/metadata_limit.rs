//! A limit on the memory with which a command reads a source's metadata (journal 784).
//!
//! A few bytes of metadata can ask a library for petabytes. Nodes read it in a subprocess. A command
//! has nothing else to lose, so it has the kernel limit its own process (`RLIMIT_DATA`), and turns
//! the signal that follows a failed allocation into its error.

use std::{
    fmt::Display,
    sync::{
        Once,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use gridshift_cluster::NodeOptions;
use gridshift_failure::{Failure, FailureKind};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::{
    output::{ERROR_PREFIX, ExitState, Output, escape::escape},
    stall_watchdog::{self, MAX_STALL},
};

/// The highest limit, unless the user has set one.
const MAX_BYTES: u64 = 4 << 30;
/// The lowest limit. The stacks of threads count against it, used or not.
const MIN_BYTES: u64 = 512 << 20;
/// Rust aborts when an allocation fails, and C code may follow the null pointer.
const FATAL_SIGNALS: [libc::c_int; 2] = [libc::SIGABRT, libc::SIGSEGV];

/// A panic this close to the limit is put down to it, as when a thread gets no stack.
const PANIC_MARGIN_BYTES: u64 = 64 << 20;

/// The limit that is in force, or the greatest number.
static LIMIT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
/// What the signal handler prints on stderr and on stdout.
static LAST_WORDS: Mutex<[String; 2]> = Mutex::new([String::new(), String::new()]);

/// Awaits `reading`, which reads the metadata of `source`, under the limit. If it passes the limit,
/// crashes or hangs, the process ends with an error. No process may be started meanwhile.
pub async fn within<T>(
    source: &impl Display,
    output: Output,
    reading: impl Future<Output = T>,
) -> T {
    let before = getrlimit(Resource::Data);
    let default_bytes = || NodeOptions::defaults(1).memory_bytes.clamp(MIN_BYTES, MAX_BYTES);
    let bytes = before.current.unwrap_or_else(default_bytes);
    *LAST_WORDS.lock() = last_words(&memory_failure(source, bytes), ExitState::Refused, output);
    let limit = before.current.unwrap_or_else(|| bytes + data_bytes().unwrap_or(0));
    let handlers = FATAL_SIGNALS.map(|signal| set_action(signal, &exit_action()));
    let _restore = Restore { limit: before, handlers };
    abort_on_panics_at_the_limit();
    LIMIT_BYTES.store(limit, Relaxed);
    setrlimit(Resource::Data, Rlimit { current: Some(limit), ..before }).ok();
    unless_stalled(source, output, Box::pin(reading)).await
}

/// Awaits `reading`, which reads of `source`, under no limit. If it hangs, the process ends with an error.
pub async fn unless_stalled<T>(
    source: &impl Display,
    output: Output,
    reading: impl Future<Output = T>,
) -> T {
    let words = last_words(&stall_failure(source), ExitState::Failed, output);
    let _watchdog = stall_watchdog::start(move || exit_with(&words, ExitState::Failed));
    reading.await
}

/// The standard hook deadlocks if memory runs out while it prints a backtrace (journal 2473).
fn abort_on_panics_at_the_limit() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        let earlier_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if data_bytes().unwrap_or(0) + PANIC_MARGIN_BYTES > LIMIT_BYTES.load(Relaxed) {
                std::process::abort();
            }
            earlier_hook(panic);
        }));
    });
}

/// What counts against the limit already. After earlier commands of `serve`, that is their threads' heaps.
fn data_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.split_once("VmData:")?.1.split_whitespace().next()?;
    Some(kib.parse::<u64>().ok()? << 10)
}

fn stall_failure(source: &impl Display) -> Failure {
    let error = format!(
        "a file system does not answer: reading the metadata of {source} has stalled for {} s\n  \
         Check its mount, and run the same command again.",
        MAX_STALL.as_secs()
    );
    Failure::new(FailureKind::StoreFailed, error)
}

fn memory_failure(source: &impl Display, bytes: u64) -> Failure {
    let error = format!(
        "reading the metadata of {source} takes more than {} MiB, or crashes a library\n  \
         If you trust it, allow more memory with `ulimit -d KIB`, and run the same command again.",
        bytes >> 20
    );
    Failure::new(FailureKind::InsufficientResources, error)
}

/// What a command that ends with `failure` prints on stderr and on stdout.
fn last_words(failure: &Failure, state: ExitState, output: Output) -> [String; 2] {
    let error = failure.to_string();
    let answer = json!({ "state": state, "error": error, "failure": failure });
    let stdout = if output.json { format!("{answer}\n") } else { String::new() };
    [format!("{ERROR_PREFIX}{error}\n"), stdout].map(|text| escape(&text))
}

/// Puts back the limit and the signals' actions, which the nodes of a local run must not inherit.
struct Restore {
    limit: Rlimit,
    handlers: [libc::sigaction; 2],
}

impl Drop for Restore {
    fn drop(&mut self) {
        setrlimit(Resource::Data, self.limit).ok();
        LIMIT_BYTES.store(u64::MAX, Relaxed);
        for (signal, action) in FATAL_SIGNALS.into_iter().zip(&self.handlers) {
            set_action(signal, action);
        }
    }
}

#[allow(unsafe_code)]
fn exit_action() -> libc::sigaction {
    // SAFETY: all zeros is a valid `sigaction`.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    action.sa_sigaction = exit_with_error as *const () as usize;
    // Rust gives every thread an alternate stack, so a stack overflow is handled too.
    action.sa_flags = libc::SA_ONSTACK;
    action
}

/// Returns the action that `signal` had before.
#[allow(unsafe_code)]
fn set_action(signal: libc::c_int, action: &libc::sigaction) -> libc::sigaction {
    let mut before = *action;
    // SAFETY: both pointers are valid, and the handler is this module's or was installed before.
    unsafe { libc::sigaction(signal, action, &raw mut before) };
    before
}

/// Makes only calls that are async-signal-safe.
#[allow(unsafe_code)]
extern "C" fn exit_with_error(_: libc::c_int) {
    static IS_EXITING: AtomicBool = AtomicBool::new(false);
    // Several threads may fail at once, and only one may speak.
    while IS_EXITING.swap(true, Relaxed) {
        // SAFETY: it takes no arguments.
        unsafe { libc::pause() };
    }
    let none = [String::new(), String::new()];
    exit_with(LAST_WORDS.try_lock().as_deref().unwrap_or(&none), ExitState::Refused);
}

/// Makes only calls that are async-signal-safe.
#[allow(unsafe_code)]
fn exit_with([stderr, stdout]: &[String; 2], state: ExitState) {
    rustix::io::write(rustix::stdio::stderr(), stderr.as_bytes()).ok();
    rustix::io::write(rustix::stdio::stdout(), stdout.as_bytes()).ok();
    // SAFETY: it takes a plain integer.
    unsafe { libc::_exit(state as i32) }
}
