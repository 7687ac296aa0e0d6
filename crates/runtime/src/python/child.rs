//! One Python child: its start, its calls and its end.

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::{fd::OwnedFd, unix::net},
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};

use memmap2::MmapMut;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{UnixStream, unix::pipe},
    process::{Child, Command},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{ForkServer, footprint, fork_server::Fork, interpreter, shared_memory};
use crate::{sandbox::crash::read_tail, send_descriptor};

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
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChildSpec {
    /// The job and the stage that the child works for. It never works for another.
    pub owner: (u64, usize),
    /// The client's Python, which is used if it exists here and `GRIDSHIFT_PYTHON` names no other.
    pub python: String,
    /// Python code that defines `respond(load, request, shared_memory)`.
    pub program: &'static str,
    /// Python code that defines `load(code)`. The program gets that, with its argument bound.
    pub loader: &'static str,
    /// What is called, which only the loader reads.
    pub code: String,
    /// The installed modules that loading imports, and that a [`ForkServer`] may import in its place.
    pub imports: Vec<String>,
    /// The most memory that Python takes with those imports.
    pub import_bytes: u64,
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
    server: Option<Arc<ForkServer>>,
    process: Option<Process>,
    file: File,
    shared: MmapMut,
}

/// Dropping this kills the process, and all that it has started in its group.
struct Process {
    handle: Handle,
    socket: BufReader<UnixStream>,
    /// What must be sent before the first request.
    setup: Option<String>,
    output: AbortOnDropHandle<io::Result<String>>,
    /// The child is killed by the kernel when this pipe closes.
    lifeline: Option<io::PipeWriter>,
}

/// A process that leads its group.
enum Handle {
    Spawned(Child, Pid),
    Forked(Fork),
}

impl PythonChild {
    /// Makes the shared memory. The caller has reserved it, and the child's own. The process is a fork of
    /// the `server`, if there is one and it can.
    pub fn new(spec: ChildSpec, server: Option<Arc<ForkServer>>) -> io::Result<Self> {
        let (file, shared) = shared_memory::create(spec.shared_bytes)?;
        Ok(Self { spec, server, process: None, file, shared })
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
            let python = interpreter::path(&self.spec.python);
            self.start(&python, deadline).await.map_err(|error| match error.kind() {
                io::ErrorKind::TimedOut => ChildError::TimedOut("It was still importing.\n".into()),
                _ => ChildError::Start(python, error),
            })?
        };
        let (group, max_bytes) =
            (process.handle.id(), self.spec.memory_bytes + self.spec.shared_bytes);
        let response = tokio::select! {
            biased;
            response = timeout(deadline, process.exchange(request)) => response,
            bytes = footprint::until_above(group, max_bytes) => {
                process.handle.kill();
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
                process.handle.abort();
                Err(ChildError::TimedOut(process.end().await.1))
            }
        }
    }

    /// A server whose imports take longer than `deadline` is an error.
    async fn start(&self, python: &OsString, deadline: Duration) -> io::Result<Process> {
        let (socket, childs_socket) = net::UnixStream::pair()?;
        send_descriptor(&socket, &self.file)?;
        socket.set_nonblocking(true)?;
        let ((stdin, lifeline), (output, stderr)) = (io::pipe()?, io::pipe()?);
        let streams: [OwnedFd; 3] = [stdin.into(), childs_socket.into(), stderr.into()];
        let handle = match self.server.as_ref().filter(|server| server.is_alive()) {
            Some(server) => match timeout(deadline, server.fork(&streams)).await? {
                Ok(fork) => Handle::Forked(fork),
                Err(_) => Handle::spawn(python, streams)?,
            },
            None => Handle::spawn(python, streams)?,
        };
        let output = read_tail(pipe::Receiver::from_owned_fd(output.into())?, MAX_OUTPUT_BYTES);
        let ChildSpec { program, loader, code, memory_bytes, .. } = &self.spec;
        let setup = serde_json::json!({
            "program": program,
            "loader": loader,
            "code": code,
            "memory_bytes": memory_bytes,
        });
        Ok(Process {
            handle,
            socket: BufReader::new(UnixStream::from_std(socket)?),
            setup: Some(setup.to_string()),
            output: AbortOnDropHandle::new(tokio::spawn(output)),
            lifeline: Some(lifeline),
        })
    }
}

impl Process {
    /// `None` if the child ends, or sends no whole line.
    async fn exchange(&mut self, request: &str) -> Option<String> {
        let Self { handle, socket, setup, .. } = self;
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
            () = handle.until_ended() => None,
        }
    }

    /// Gives the child a moment to end, and returns its status and the end of its output.
    async fn end(mut self) -> (Option<ExitStatus>, String) {
        let has_ended = timeout(LAST_WORDS_TIMEOUT, self.handle.until_ended()).await.is_ok();
        // Its programs would stay, and keep its output open.
        self.handle.kill();
        let status = if has_ended { self.handle.status().await } else { None };
        self.lifeline = None;
        let output = timeout(LAST_WORDS_TIMEOUT, &mut self.output).await;
        let output = output.ok().and_then(|output| output.ok()?.ok()).unwrap_or_default();
        let lines = output.lines().filter(|line| !line.starts_with("Extension modules:"));
        let mut lines: Vec<_> = lines.rev().take(MAX_OUTPUT_LINES).collect();
        lines.reverse();
        (status, lines.join("\n") + "\n")
    }
}

impl Handle {
    /// Starts `python` with these `streams` as its stdin, stdout and stderr.
    fn spawn(python: &OsString, [stdin, stdout, stderr]: [OwnedFd; 3]) -> io::Result<Self> {
        let mut command = Command::from(interpreter::command(python, interpreter::CHILD_START));
        let child =
            command.stdin(stdin).stdout(stdout).stderr(stderr).kill_on_drop(true).spawn()?;
        let id = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        Ok(Self::Spawned(child, id.expect("the child has not been waited for")))
    }

    fn id(&self) -> Pid {
        match self {
            Self::Spawned(_, id) | Self::Forked(Fork { id, .. }) => *id,
        }
    }

    /// Waits for the end of the process, and does not reap it. So no other process can get its id, or lead
    /// a group with it, before its group has been killed.
    async fn until_ended(&mut self) {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        match self {
            Self::Spawned(_, id) => {
                while matches!(waitid(WaitId::Pid(*id), options), Ok(None)) {
                    sleep(EXIT_POLL_INTERVAL).await;
                }
            }
            Self::Forked(fork) => _ = fork.ended().await,
        }
    }

    async fn status(&mut self) -> Option<ExitStatus> {
        match self {
            Self::Spawned(child, _) => child.wait().await.ok(),
            Self::Forked(fork) => fork.ended().await,
        }
    }

    fn abort(&self) {
        match self {
            Self::Spawned(_, id) => _ = kill_process(*id, Signal::ABORT),
            Self::Forked(fork) => fork.abort(),
        }
    }

    /// Kills the whole group.
    fn kill(&self) {
        match self {
            // Once the child has been waited for, its id may be another's.
            Self::Spawned(child, _) if child.id().is_none() => {}
            Self::Spawned(_, id) => _ = kill_process_group(*id, Signal::KILL),
            Self::Forked(fork) => fork.kill(),
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_child_that_has_ended_keeps_its_id_until_its_group_is_killed() {
        let child =
            PythonChild::new(ChildSpec { shared_bytes: 4096, ..ChildSpec::default() }, None);
        let mut process = child.unwrap().start(&"false".into(), Duration::MAX).await.unwrap();
        // As if a program that the child has started kept the socket open.
        let (socket, _peer) = UnixStream::pair().unwrap();
        process.socket = BufReader::new(socket);
        assert_eq!(process.exchange("").await, None);
        let is_unreaped =
            matches!(&process.handle, Handle::Spawned(child, _) if child.id().is_some());
        assert!(is_unreaped, "the child was reaped before its group was killed");
        assert_eq!(process.end().await.0.and_then(|status| status.code()), Some(1));
    }
}
