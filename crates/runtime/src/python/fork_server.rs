//! A Python process that has imported some installed modules, and of which children are forks, as
//! with the `forkserver` of Python's `multiprocessing` (journal 4422).
//!
//! ```text
//!   node ── control: a link for each child ──► server ── fork ──► child
//!     └──── link: ► the child's three streams, signals  ◄ its id, and at last its status
//! ```
//!
//! The server runs no function, so nothing passes from one child to another. It refuses to fork once a
//! file that it has imported has changed. A child that it does not fork is started by itself.

use std::{
    any::Any,
    ffi::OsString,
    io,
    os::{
        fd::OwnedFd,
        unix::{net, process::ExitStatusExt},
    },
    process::{Child, ExitStatus, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};

use parking_lot::Mutex;
use rustix::process::Pid;
use tokio::{io::AsyncReadExt, net::UnixStream};

use super::{ChildSpec, interpreter};
use crate::send_descriptor;

/// A process to fork children from. Dropping it ends the process.
pub struct ForkServer {
    python: OsString,
    imports: Vec<String>,
    control: net::UnixStream,
    /// The process, and the reservation of its memory.
    process: Mutex<Option<(Child, Box<dyn Any + Send>)>>,
    has_refused: AtomicBool,
}

/// A child of a [`ForkServer`]. Dropping it kills the child's process group.
pub(super) struct Fork {
    pub id: Pid,
    link: UnixStream,
    /// Set once the child has ended. It holds an error if the server has ended first.
    end: Option<io::Result<ExitStatus>>,
    _server: Arc<ForkServer>,
}

impl ForkServer {
    /// Begins the imports of `spec`. The server keeps `memory`, which reserves what those may take.
    pub fn start(spec: &ChildSpec, memory: impl Any + Send) -> io::Result<Arc<Self>> {
        let (python, (control, theirs)) =
            (interpreter::path(&spec.python), net::UnixStream::pair()?);
        control.set_nonblocking(true)?;
        let process = interpreter::command(&python, include_str!("fork_server.py"))
            .args([interpreter::CHILD_START, &spec.import_bytes.to_string()])
            .args(&spec.imports)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Arc::new(Self {
            python,
            imports: spec.imports.clone(),
            control,
            process: Mutex::new(Some((process, Box::new(memory)))),
            has_refused: AtomicBool::new(false),
        }))
    }

    /// Whether the server still forks.
    pub fn is_alive(&self) -> bool {
        let is_running = |(process, _): &mut (Child, _)| matches!(process.try_wait(), Ok(None));
        !self.has_refused.load(Relaxed) && self.process.lock().as_mut().is_some_and(is_running)
    }

    /// Whether the server forks children for `spec`. Further imports could change a function's results.
    pub fn serves(&self, spec: &ChildSpec) -> bool {
        self.imports == spec.imports
            && self.python == interpreter::path(&spec.python)
            && self.is_alive()
    }

    /// Waits for the imports, and forks a child whose stdin, stdout and stderr are these `streams`.
    pub(super) async fn fork(self: &Arc<Self>, streams: &[OwnedFd; 3]) -> io::Result<Fork> {
        let (link, theirs) = net::UnixStream::pair()?;
        streams.iter().try_for_each(|stream| send_descriptor(&link, stream))?;
        send_descriptor(&self.control, &theirs)?;
        drop(theirs);
        link.set_nonblocking(true)?;
        let mut link = UnixStream::from_std(link)?;
        let id = link.read_i32().await.inspect_err(|_| self.has_refused.store(true, Relaxed))?;
        let id = Pid::from_raw(id.max(0)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(Fork { id, link, end: None, _server: self.clone() })
    }
}

impl Drop for ForkServer {
    fn drop(&mut self) {
        if let Some((mut process, memory)) = self.process.get_mut().take() {
            process.kill().ok();
            // The kernel takes a while to free the memory.
            thread::Builder::new().spawn(move || drop((process.wait(), memory))).ok();
        }
    }
}

impl Fork {
    /// Waits for the child's end. The server sends the status in one piece, so this may be dropped.
    pub async fn ended(&mut self) -> Option<ExitStatus> {
        if self.end.is_none() {
            self.end = Some(self.link.read_i32().await.map(ExitStatus::from_raw));
        }
        self.end.as_ref()?.as_ref().ok().copied()
    }

    /// Sends `SIGABRT` to the child.
    pub fn abort(&self) {
        rustix::io::write(&self.link, b"a").ok();
    }

    /// Kills the child's process group.
    pub fn kill(&self) {
        rustix::io::write(&self.link, b"k").ok();
    }
}
