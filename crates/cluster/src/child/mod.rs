//! Both ends of the pipe to a child process that runs an [`Errand`].

mod crash;

use std::{
    io::{self, ErrorKind, Read, Write},
    process::Stdio,
    time::Duration,
};

use bytes::Bytes;
use gridshift_shuffle::{Bounds, Errand, Question, Rereading};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;

use crate::{drafting::Commission, versions::PROTOCOL_VERSION};

const DEADLINE: Duration = Duration::from_mins(1);
/// How a child ends that speaks another version of the protocol: `EX_PROTOCOL` of sysexits.h.
const OTHER_PROTOCOL: i32 = 76;

/// The subcommand under which this program calls [`run_errand`].
pub const ERRAND: &str = "errand";

/// Runs this program again, with `bounds` and `question` on its stdin, and returns its stdout.
pub(crate) async fn ask(question: Bytes, bounds: Bounds) -> io::Result<Bytes> {
    // On Linux, the very program that is running, even if an upgrade has replaced its file.
    let program =
        if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut child = tokio::process::Command::new(program)
        .arg(ERRAND)
        // Stacks count against its memory whether they are used or not, and so does what is freed
        // and not given back.
        .env("RAYON_NUM_THREADS", "1")
        .env("RUST_MIN_STACK", (256 << 10).to_string())
        // A backtrace would need memory, and would push the message out of what is kept of stderr.
        .env("RUST_BACKTRACE", "0")
        .env("MALLOC_ARENA_MAX", "1")
        .env("MALLOC_MMAP_THRESHOLD_", (256 << 10).to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let input = postcard::to_extend(&(bounds, question), PROTOCOL_VERSION.to_le_bytes().to_vec());
    let input = input.map_err(io::Error::other)?;
    let output = tokio::time::timeout(DEADLINE, async {
        child.stdin.take().expect("it was piped").write_all(&input).await?;
        let stderr = crash::read_tail(child.stderr.take().expect("it was piped"));
        tokio::try_join!(child.wait_with_output(), stderr)
    });
    let (output, stderr) = output.await??;
    if output.status.success() {
        return Ok(output.stdout.into());
    }
    if output.status.code() == Some(OTHER_PROTOCOL) {
        return Err(io::Error::other(
            "the program was replaced by another version while this node ran; restart the node",
        ));
    }
    let error = crash::diagnose(output.status, &stderr, bounds);
    if error.kind() == ErrorKind::Other {
        tracing::error!(status = %output.status, stderr, "a child process crashed");
    }
    Err(error)
}

/// The child's side. It limits the whole process, so it must be all that the process does.
pub fn run_errand() -> io::Result<()> {
    crash::exit_with_cause();
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let Some(input) = input.strip_prefix(&PROTOCOL_VERSION.to_le_bytes()) else {
        std::process::exit(OTHER_PROTOCOL);
    };
    let (bounds, question) = postcard::from_bytes(input).map_err(io::Error::other)?;
    limit_this_process(bounds)?;
    match Commission::recognise(question) {
        Some(commission) => answer(&commission),
        None => answer(&Rereading::recognise(question).ok_or(ErrorKind::InvalidData)?),
    }
}

fn answer<E: Errand>(errand: &E) -> io::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(4).enable_all().build()?;
    io::stdout().write_all(&E::reply(&runtime.block_on(errand.carry_out())))?;
    io::stdout().flush()
}

fn limit_this_process(Bounds { memory_bytes, processor_s }: Bounds) -> io::Result<()> {
    let processor = processor_s.map(|seconds| (Resource::Cpu, seconds));
    let others = [(Resource::Data, memory_bytes), (Resource::Core, 0)];
    for (resource, limit) in others.into_iter().chain(processor) {
        let limit = getrlimit(resource).maximum.map_or(limit, |most| most.min(limit));
        setrlimit(resource, Rlimit { current: Some(limit), maximum: Some(limit) })?;
    }
    Ok(())
}
