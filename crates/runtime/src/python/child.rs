//! One Python child: its start, its calls and its end.

use std::{
    env,
    ffi::OsString,
    fs::File,
    io,
    os::{fd::OwnedFd, unix::net},
    path::Path,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use memmap2::MmapMut;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::UnixStream,
    process::{Child, ChildStdin, Command},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{footprint, shared_memory};
use crate::{sandbox::crash::read_tail, send_descriptor};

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
/// The longest response, which is mostly a traceback.
const MAX_RESPONSE_BYTES: u64 = 64 << 10;
/// How much is kept of the end of a child's output. `faulthandler` ends with a list of all extension
/// modules, which can take several kilobytes.
const MAX_OUTPUT_BYTES: usize = 16 << 10;
/// How many of those lines are shown to the user.
const MAX_OUTPUT_LINES: usize = 40;
/// How long a child that is ending has to write its last words.
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the node looks whether a child has ended.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a child runs, and within which limits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChildSpec {
    /// The job and the stage that the child works for. It never works for another.
    pub owner: (u64, usize),
    /// The client's Python, which is used if it exists here and `GRIDSHIFT_PYTHON` names no other.
    pub python: String,
    /// Python code that defines `respond(pickle, request, shared_memory)`.
    pub program: &'static str,
    /// The user's function, which only the program reads.
    pub pickle: String,
    /// The most private memory that the child may map (`RLIMIT_DATA`).
    pub memory_bytes: u64,
    /// The size of the shared memory.
    pub shared_bytes: u64,
}

impl ChildSpec {
    /// Whether a child with this spec can do the work of one with the `wanted` spec.
    pub fn covers(&self, wanted: &Self) -> bool {
        self.owner == wanted.owner
            && self.memory_bytes >= wanted.memory_bytes
            && self.shared_bytes >= wanted.shared_bytes
    }
}

/// Why a call has no response. The child is then gone. Each text is the end of its output.
#[derive(Debug)]
pub enum ChildError {
    /// The program could not be started.
    Start(OsString, io::Error),
    /// The child ended by itself, or broke the protocol.
    Crashed(Option<ExitStatus>, String),
    /// The child did not respond in time.
    TimedOut(String),
}

/// A Python process and its shared memory. The process starts with the first call, or with the first
/// after a failure.
pub struct PythonChild {
    spec: ChildSpec,
    process: Option<Process>,
    file: File,
    shared: MmapMut,
}

/// Dropping this kills the process, and all that it has started in its group.
struct Process {
    child: Child,
    group: Pid,
    socket: BufReader<UnixStream>,
    /// What must be sent before the first request.
    setup: Option<String>,
    output: AbortOnDropHandle<io::Result<String>>,
    /// The child is killed by the kernel when this pipe closes.
    lifeline: Option<ChildStdin>,
}

impl PythonChild {
    /// Makes the shared memory. The caller has reserved it, and the child's own.
    pub fn new(spec: ChildSpec) -> io::Result<Self> {
        let (file, shared) = shared_memory::create(spec.shared_bytes)?;
        Ok(Self { spec, process: None, file, shared })
    }

    /// What the child runs.
    pub fn spec(&self) -> &ChildSpec {
        &self.spec
    }

    /// The memory that the child maps too.
    pub fn shared(&mut self) -> &mut [u8] {
        &mut self.shared
    }

    /// Sends `request`, and returns the response. Both are JSON. Dropping the future kills the process.
    pub async fn call(&mut self, request: &str, deadline: Duration) -> Result<String, ChildError> {
        let mut process = if let Some(process) = self.process.take() {
            process
        } else {
            let python = self.python();
            self.start(&python).map_err(|error| ChildError::Start(python, error))?
        };
        let (group, max_bytes) = (process.group, self.spec.memory_bytes + self.spec.shared_bytes);
        let response = tokio::select! {
            biased;
            response = timeout(deadline, process.exchange(request)) => response,
            bytes = footprint::until_above(group, max_bytes) => {
                kill_process_group(group, Signal::KILL).ok();
                let (status, output) = process.end().await;
                let excess = format!(
                    "It was stopped at {} MiB, with its shared memory and its subprocesses.\n",
                    (bytes - self.spec.shared_bytes) >> 20
                );
                return Err(ChildError::Crashed(status, output + &excess));
            }
        };
        match response {
            Ok(Some(response)) => {
                self.process = Some(process);
                Ok(response)
            }
            Ok(None) => {
                let (status, output) = process.end().await;
                Err(ChildError::Crashed(status, output))
            }
            Err(_) => {
                // Python's `faulthandler` then prints where the function was.
                kill_process(process.group, Signal::ABORT).ok();
                Err(ChildError::TimedOut(process.end().await.1))
            }
        }
    }

    fn python(&self) -> OsString {
        let clients = Path::new(&self.spec.python).is_file().then(|| (&self.spec.python).into());
        env::var_os("GRIDSHIFT_PYTHON").or(clients).unwrap_or_else(|| "python3".into())
    }

    fn start(&self, python: &OsString) -> io::Result<Process> {
        let (socket, childs_socket) = net::UnixStream::pair()?;
        send_descriptor(&socket, &self.file)?;
        socket.set_nonblocking(true)?;
        let mut child = Command::new(python)
            .args(["-P", "-u", "-c", include_str!("start.py")])
            .env_clear()
            .envs(INHERITED.iter().filter_map(|name| Some((name, env::var_os(name)?))))
            .envs(THREAD_COUNTS.map(|name| (name, "1")))
            // pandas uses Arrow, whose own allocator maps a gibibyte that counts against the limit.
            .env("ARROW_DEFAULT_MEMORY_POOL", "system")
            .env("PYTHONHASHSEED", "0")
            .env("MALLOC_MMAP_THRESHOLD_", HEAP_ALLOCATION_BYTES.to_string())
            .env("MALLOC_TRIM_THRESHOLD_", (2 * HEAP_ALLOCATION_BYTES).to_string())
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(OwnedFd::from(childs_socket))
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let group = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        let output =
            tokio::spawn(read_tail(child.stderr.take().expect("it was piped"), MAX_OUTPUT_BYTES));
        let ChildSpec { program, pickle, memory_bytes, .. } = &self.spec;
        let setup = serde_json::json!({ "program": program, "pickle": pickle, "memory_bytes": memory_bytes });
        Ok(Process {
            group: group.expect("the child has not been waited for"),
            socket: BufReader::new(UnixStream::from_std(socket)?),
            setup: Some(setup.to_string()),
            output: AbortOnDropHandle::new(output),
            lifeline: child.stdin.take(),
            child,
        })
    }
}

impl Process {
    /// `None` if the child ends, or sends no whole line.
    async fn exchange(&mut self, request: &str) -> Option<String> {
        let Self { group, socket, setup, .. } = self;
        let talk = async {
            for line in setup.take().as_deref().into_iter().chain([request]) {
                socket.write_all(format!("{line}\n").as_bytes()).await.ok()?;
            }
            let mut response = String::new();
            socket.take(MAX_RESPONSE_BYTES).read_line(&mut response).await.ok()?;
            response.ends_with('\n').then_some(response)
        };
        tokio::select! {
            biased;
            response = talk => response,
            // A process that the child has forked may keep the socket open.
            () = until_ended(*group) => None,
        }
    }

    /// Gives the child a moment to end, and returns its status and the end of its output.
    async fn end(mut self) -> (Option<ExitStatus>, String) {
        let has_ended = timeout(LAST_WORDS_TIMEOUT, until_ended(self.group)).await.is_ok();
        // Its programs would stay, and keep its output open.
        kill_process_group(self.group, Signal::KILL).ok();
        let status = if has_ended { self.child.wait().await.ok() } else { None };
        self.lifeline = None;
        let output = timeout(LAST_WORDS_TIMEOUT, &mut self.output).await;
        let output = output.ok().and_then(|output| output.ok()?.ok()).unwrap_or_default();
        let lines = output.lines().filter(|line| !line.starts_with("Extension modules:"));
        let mut lines: Vec<_> = lines.rev().take(MAX_OUTPUT_LINES).collect();
        lines.reverse();
        (status, lines.join("\n") + "\n")
    }
}

/// Waits for the end of the child `id`, and does not reap it. So no other process can get that id, or lead a
/// group with it, before the child's group has been killed.
async fn until_ended(id: Pid) {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    while matches!(waitid(WaitId::Pid(id), options), Ok(None)) {
        sleep(EXIT_POLL_INTERVAL).await;
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Once the child has been waited for, its id may be another's. `end` has then ended the rest.
        if self.child.id().is_some() {
            kill_process_group(self.group, Signal::KILL).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_child_that_has_ended_keeps_its_id_until_its_group_is_killed() {
        let spec = ChildSpec {
            owner: (0, 0),
            python: String::new(),
            program: "",
            pickle: String::new(),
            memory_bytes: 0,
            shared_bytes: 4096,
        };
        let mut process = PythonChild::new(spec).unwrap().start(&"false".into()).unwrap();
        // As if a program that the child has started kept the socket open.
        let (socket, _peer) = UnixStream::pair().unwrap();
        process.socket = BufReader::new(socket);
        assert_eq!(process.exchange("").await, None);
        assert!(process.child.id().is_some(), "the child was reaped before its group was killed");
        assert_eq!(process.end().await.0.and_then(|status| status.code()), Some(1));
    }
}
