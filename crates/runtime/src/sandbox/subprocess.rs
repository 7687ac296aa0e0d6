//! Both ends of the pipe to a subprocess that handles one [`SandboxCall`].
//!
//! The parent writes the protocol's version, the limits and the request to the subprocess's stdin.
//! The subprocess applies the limits to itself, and writes the response to its stdout.

use std::{
    io::{self, ErrorKind, Read, Write},
    process::Stdio,
    time::Duration,
};

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{io::AsyncWriteExt, process::Command};

use super::crash;
use crate::{PROTOCOL_VERSION, ProcessLimits, SandboxCall};

/// How long a subprocess may take to respond.
const SUBPROCESS_TIMEOUT: Duration = Duration::from_mins(1);
/// The exit status of a subprocess with another version of the protocol: `EX_PROTOCOL` of sysexits.h.
const EXIT_OTHER_PROTOCOL: i32 = 76;

/// The subcommand under which the program must call [`receive`] and [`respond`].
pub const SUBCOMMAND: &str = "sandbox";

/// In the parent: runs this program again to handle `request`, and returns the response.
/// This implements [`Host::call_subprocess`](crate::Host::call_subprocess) on a real machine.
pub async fn call(request: Bytes, limits: ProcessLimits) -> io::Result<Bytes> {
    let mut child = command()?.spawn()?;
    let input = postcard::to_extend(&(limits, request), PROTOCOL_VERSION.to_le_bytes().to_vec());
    let input = input.map_err(io::Error::other)?;
    let output = tokio::time::timeout(SUBPROCESS_TIMEOUT, async {
        child.stdin.take().expect("it was piped").write_all(&input).await?;
        let stderr =
            crash::read_tail(child.stderr.take().expect("it was piped"), crash::MAX_STDERR_BYTES);
        tokio::try_join!(child.wait_with_output(), stderr)
    });
    let (output, stderr) = output.await??;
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

fn command() -> io::Result<Command> {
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
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true);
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
    io::stdout().write_all(&C::encode_response(
        &runtime.block_on(call.execute(&gridshift_storage::OsStores)),
    ))?;
    io::stdout().flush()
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
