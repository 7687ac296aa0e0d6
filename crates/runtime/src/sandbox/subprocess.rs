//! Both ends of the pipe to a subprocess that handles one [`SandboxCall`].
//!
//! The parent writes the protocol's version, the limits and the request to the subprocess's stdin.
//! The subprocess applies the limits to itself, and writes the response to its stdout. If it is
//! late, it writes to its stderr what it waits for.

use std::{
    io::{self, ErrorKind, Read, Write},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use bytes::Bytes;
use gridshift_storage::{OsStores, StoreWatch, credentials_known_to_child};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{io::AsyncWriteExt, time::timeout};

use super::crash;
use crate::{PROTOCOL_VERSION, ProcessLimits, SandboxCall};

/// How long a subprocess may take to respond.
const SUBPROCESS_TIMEOUT: Duration = Duration::from_mins(1);
/// How long the stderr of a subprocess that was killed may take to end.
const KILL_TIMEOUT: Duration = Duration::from_secs(1);
/// Begins a line of stderr that names the object for which a late subprocess waits.
const AWAITING: &str = "waiting for ";
const WATCHDOG_STACK_BYTES: usize = 64 << 10;
/// The exit status of a subprocess with another version of the protocol: `EX_PROTOCOL` of sysexits.h.
const EXIT_OTHER_PROTOCOL: i32 = 76;

/// The subcommand under which the program must call [`receive`] and [`respond`].
pub const SUBCOMMAND: &str = "sandbox";

/// A subprocess has not responded in time. This is the cause of an [`ErrorKind::TimedOut`].
#[derive(Debug, thiserror::Error)]
#[error("timed out{}", awaited.as_ref().map(|what| format!(" waiting for {what}")).unwrap_or_default())]
pub struct TimedOut {
    /// The object that it last waited for.
    pub awaited: Option<String>,
}

/// In the parent: runs this program again to handle `request`, and returns the response.
/// This implements [`Host::call_subprocess`](crate::Host::call_subprocess) on a real machine.
pub async fn call(request: Bytes, limits: ProcessLimits) -> io::Result<Bytes> {
    let mut child = tokio::process::Command::from(command()?).kill_on_drop(true).spawn()?;
    let input = postcard::to_extend(&(limits, request), PROTOCOL_VERSION.to_le_bytes().to_vec());
    let input = input.map_err(io::Error::other)?;
    let stderr = child.stderr.take().expect("it was piped");
    let stderr = crash::read_tail(stderr, crash::MAX_STDERR_BYTES);
    let output = async move {
        child.stdin.take().expect("it was piped").write_all(&input).await?;
        child.wait_with_output().await
    };
    let (output, stderr) = tokio::join!(
        timeout(SUBPROCESS_TIMEOUT, output),
        timeout(SUBPROCESS_TIMEOUT + KILL_TIMEOUT, stderr)
    );
    let stderr = stderr.ok().and_then(Result::ok).unwrap_or_default();
    let Ok(output) = output else {
        let awaited = stderr.lines().rev().find_map(|line| line.strip_prefix(AWAITING));
        let cause = TimedOut { awaited: awaited.map(Into::into) };
        return Err(io::Error::new(ErrorKind::TimedOut, cause));
    };
    let output = output?;
    if output.status.success() {
        return Ok(output.stdout.into());
    }
    if output.status.code() == Some(EXIT_OTHER_PROTOCOL) {
        return Err(io::Error::other(
            "the program was replaced by another version while this node ran; restart the node",
        ));
    }
    let error = crash::diagnose(output.status, &stderr, limits);
    if error.kind() == ErrorKind::Other {
        tracing::error!(status = %output.status, stderr, "a child process crashed");
    }
    Err(error)
}

/// Runs this program again under [`SUBCOMMAND`], with pipes for its input and output.
pub fn command() -> io::Result<Command> {
    // On Linux, the very program that is running, even if an upgrade has replaced its file.
    let program =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    command
        .arg(SUBCOMMAND)
        // Stacks count against the memory limit whether they are used or not, and so does memory
        // that is freed and not given back.
        .env("RAYON_NUM_THREADS", "1")
        .env("RUST_MIN_STACK", (256 << 10).to_string())
        .env("MALLOC_ARENA_MAX", "1")
        .env("MALLOC_MMAP_THRESHOLD_", (256 << 10).to_string())
        // A backtrace would need memory, and would push the message out of what is kept of stderr.
        .env("RUST_BACKTRACE", "0")
        .envs([credentials_known_to_child()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    Ok(command)
}

/// In the subprocess: reads the request, and applies its limits. They bind the whole process, which
/// must therefore do nothing else.
pub fn receive() -> io::Result<Vec<u8>> {
    crash::exit_with_cause();
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let Some(input) = input.strip_prefix(&PROTOCOL_VERSION.to_le_bytes()) else {
        std::process::exit(EXIT_OTHER_PROTOCOL);
    };
    let (limits, request): (_, &[u8]) = postcard::from_bytes(input).map_err(io::Error::other)?;
    let request = request.to_vec();
    limit_this_process(limits)?;
    Ok(request)
}

/// In the subprocess: executes `call`, and writes its response to stdout.
pub fn respond<C: SandboxCall>(call: &C) -> io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(4).enable_all().build()?;
    let watch = StoreWatch::default();
    let work = StoreWatch::over(Some(watch.clone()), call.execute(&OsStores));
    // A thread, since a read of a file blocks the runtime.
    let watchdog = thread::Builder::new().stack_size(WATCHDOG_STACK_BYTES);
    watchdog.spawn(move || report_waits(&watch)).ok();
    io::stdout().write_all(&C::encode_response(&runtime.block_on(work)))?;
    io::stdout().flush()
}

/// In the subprocess: once half of its time is up, keeps telling the parent what it waits for.
fn report_waits(watch: &StoreWatch) {
    thread::sleep(SUBPROCESS_TIMEOUT / 2);
    loop {
        if let Some(object) = watch.silence().awaited {
            io::stderr().write_all(format!("{AWAITING}{object}\n").as_bytes()).ok();
        }
        thread::sleep(Duration::from_secs(1));
    }
}

fn limit_this_process(ProcessLimits { memory_bytes, cpu_s }: ProcessLimits) -> io::Result<()> {
    let cpu = cpu_s.map(|seconds| (Resource::Cpu, seconds));
    let others = [(Resource::Data, memory_bytes), (Resource::Core, 0)];
    for (resource, limit) in others.into_iter().chain(cpu) {
        let limit = getrlimit(resource).maximum.map_or(limit, |max| max.min(limit));
        setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit) })?;
    }
    Ok(())
}
