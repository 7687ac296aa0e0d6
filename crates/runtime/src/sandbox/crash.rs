//! Telling a subprocess that ran out of memory from one that crashed.
//!
//! Only the first is worth another try with more memory. A failed allocation can end a process in
//! three ways: Rust aborts and says so, a library panics (it could not start a thread), or C code
//! follows the null pointer. For the last two, the subprocess looks at `errno` as it dies.

use std::{
    io::{self, ErrorKind, Write},
    os::unix::process::ExitStatusExt,
    process::ExitStatus,
};

use gridshift_storage::panics;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::ProcessLimits;

/// The exit status of a subprocess that panicked or faulted after an allocation had failed.
const EXIT_OUT_OF_MEMORY: i32 = 12;
/// The exit status of any other panic, as usual in Rust.
const EXIT_PANICKED: i32 = 101;
/// How much of the end of a subprocess's stderr is kept.
pub(super) const MAX_STDERR_BYTES: usize = 1000;

/// In the subprocess: makes a panic on any thread end the process, with a status that tells the cause.
/// One that a boundary will catch goes on, unless it follows a failed allocation.
pub(super) fn exit_with_cause() {
    std::panic::set_hook(Box::new(|panic| {
        let status = if allocation_has_failed() { EXIT_OUT_OF_MEMORY } else { EXIT_PANICKED };
        if status == EXIT_PANICKED && panics::is_inside_boundary() {
            return;
        }
        writeln!(io::stderr(), "{panic}").ok();
        std::process::exit(status);
    }));
    #[allow(unsafe_code)]
    // SAFETY: all zeros is a valid `sigaction`, and the handler is async-signal-safe. `SA_ONSTACK`
    // runs it on the alternate stack that Rust gives every thread, so a stack overflow is handled.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_segmentation_fault as *const () as usize;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        libc::sigaction(libc::SIGSEGV, &raw const action, std::ptr::null_mut());
    }
}

extern "C" fn on_segmentation_fault(signal: i32) {
    #[allow(unsafe_code)]
    // SAFETY: both calls take plain integers, and are async-signal-safe.
    unsafe {
        if allocation_has_failed() {
            libc::_exit(EXIT_OUT_OF_MEMORY);
        }
        libc::raise(signal);
    }
}

/// Whether the last call to fail on this thread failed for lack of memory.
fn allocation_has_failed() -> bool {
    io::Error::last_os_error().raw_os_error() == Some(libc::ENOMEM)
}

/// In the parent: reads a subprocess's stderr to its end, and returns the last of it.
pub(crate) async fn read_tail(
    mut stderr: impl AsyncRead + Unpin,
    max_bytes: usize,
) -> io::Result<String> {
    let mut tail = Vec::with_capacity(2 * max_bytes);
    while stderr.read_buf(&mut tail).await? > 0 {
        tail.drain(..tail.len().saturating_sub(max_bytes));
    }
    Ok(String::from_utf8_lossy(&tail).into_owned())
}

/// In the parent: why a subprocess failed, in the terms of [`crate::Host::call_subprocess`].
pub(super) fn diagnose(status: ExitStatus, stderr: &str, limits: ProcessLimits) -> io::Error {
    match (status.code(), status.signal()) {
        (Some(EXIT_OUT_OF_MEMORY), _) => ErrorKind::OutOfMemory.into(),
        (_, Some(libc::SIGABRT)) if stderr.contains("memory allocation of") => {
            ErrorKind::OutOfMemory.into()
        }
        (_, Some(libc::SIGKILL | libc::SIGXCPU)) if limits.cpu_s.is_some() => {
            ErrorKind::QuotaExceeded.into()
        }
        _ => {
            let words: Vec<_> = stderr.split_whitespace().collect();
            let colon = if words.is_empty() { "" } else { ": " };
            io::Error::other(format!("its process crashed ({status}){colon}{}", words.join(" ")))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use rustix::process::{Resource, Rlimit, setrlimit};

    use super::*;

    const IS_CHILD: &str = "GRIDSHIFT_TEST_CHILD";

    /// Runs the calling test again in a process that `die` ends, and diagnoses that.
    fn diagnosis_of(die: impl FnOnce()) -> io::Error {
        if env::var_os(IS_CHILD).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            exit_with_cause();
            die();
        }
        let test = std::thread::current().name().unwrap().to_owned();
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child.args(["--exact", &test]).env(IS_CHILD, "1").output().unwrap();
        let limits = ProcessLimits { memory_bytes: 0, cpu_s: None };
        diagnose(output.status, &String::from_utf8_lossy(&output.stderr), limits)
    }

    fn try_to_allocate_too_much() -> Result<(), impl std::fmt::Debug> {
        std::hint::black_box(&mut Vec::<u8>::new()).try_reserve(1 << 60)
    }

    #[test]
    fn a_panic_is_a_crash_and_keeps_its_message() {
        let error = diagnosis_of(|| panic!("no such axis"));
        assert!(error.kind() == ErrorKind::Other && error.to_string().contains("no such axis"));
    }

    #[test]
    fn a_stack_overflow_is_a_crash() {
        fn recurse(depth: u64) -> u64 {
            if depth == 0 { 0 } else { std::hint::black_box(recurse(depth - 1)) + 1 }
        }
        let error = diagnosis_of(|| _ = recurse(std::hint::black_box(u64::MAX)));
        assert!(error.to_string().contains("SIGSEGV"), "{error}");
    }

    #[test]
    fn a_failed_allocation_is_lack_of_memory() {
        let error = diagnosis_of(|| drop(std::hint::black_box(vec![0_u8; 1 << 60])));
        assert_eq!(error.kind(), ErrorKind::OutOfMemory);
    }

    #[test]
    fn a_panic_after_a_failed_allocation_is_lack_of_memory() {
        let error = diagnosis_of(|| try_to_allocate_too_much().unwrap());
        assert_eq!(error.kind(), ErrorKind::OutOfMemory);
    }
}
