//! The ways in which a process is asked to stop.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::output::ExitState;

static WAS_TERMINATED: AtomicBool = AtomicBool::new(false);
static HAS_LOST_PARENT: AtomicBool = AtomicBool::new(false);

/// Whether stdin has closed without a word. A parent that lives writes a line before it closes that.
pub fn has_lost_parent() -> bool {
    HAS_LOST_PARENT.load(SeqCst)
}

/// Whether the request to stop was SIGTERM, which is how a batch system ends an allocation.
pub fn was_terminated() -> bool {
    WAS_TERMINATED.load(SeqCst)
}

/// A token that is cancelled by Ctrl-C, by SIGTERM, and, if `with_stdin`, when stdin closes. The
/// kernel closes that pipe however the parent ends. A further Ctrl-C exits at once. A further
/// SIGTERM does not, since Slurm sends two at a job's end.
pub fn stop_requested(with_stdin: bool) -> io::Result<CancellationToken> {
    let stop = CancellationToken::new();
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let on_signal = stop.clone();
    tokio::spawn(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => WAS_TERMINATED.store(true, SeqCst),
        }
        on_signal.cancel();
        interrupt.recv().await;
        std::process::exit(ExitState::Failed as i32);
    });
    if with_stdin {
        let on_close = stop.clone();
        // This is a plain thread, because the runtime would wait for a blocking task when it shuts
        // down.
        std::thread::Builder::new().name("stdin".into()).spawn(move || {
            let bytes = io::copy(&mut io::stdin(), &mut io::sink()).unwrap_or(0);
            HAS_LOST_PARENT.store(bytes == 0, SeqCst);
            on_close.cancel();
        })?;
    }
    Ok(stop)
}

/// A future that is ready after SIGUSR1, which asks a node to finish its work and then leave.
pub fn drain_requested() -> io::Result<impl Future<Output = ()>> {
    let mut requests = signal(SignalKind::user_defined1())?;
    Ok(async move { _ = requests.recv().await })
}
