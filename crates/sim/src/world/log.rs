//! What the engine and the simulation say during one run, and a digest of all that happened.

use std::{cell::RefCell, fmt::Write, io, sync::Once, time::Duration};

use xxhash_rust::xxh3::Xxh3Default;

use crate::world::condition::Pid;

thread_local!(static LOG: RefCell<Log> = RefCell::default());

#[derive(Default)]
struct Log {
    text: String,
    digest: Xxh3Default,
    speaker: (Duration, Pid),
}

struct Pen;

impl io::Write for Pen {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        LOG.with_borrow_mut(|Log { text, speaker: (now, pid), .. }| {
            let (now_s, line) = (now.as_secs_f64(), String::from_utf8_lossy(line));
            // A job's age comes from the calendar clock, which decides nothing and is not simulated.
            let words: Vec<_> =
                line.split(' ').filter(|word| !word.starts_with("wall_s=")).collect();
            write!(text, "{now_s:8.3} p{pid:<2} {}", words.join(" ")).map_err(io::Error::other)
        })?;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts this thread's log afresh.
pub(crate) fn begin() {
    static SUBSCRIBE: Once = Once::new();
    SUBSCRIBE.call_once(|| {
        let lines = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
        lines.with_max_level(tracing::Level::DEBUG).with_writer(|| Pen).init();
    });
    LOG.take();
}

/// A task is about to run.
pub(crate) fn enter(now: Duration, pid: Pid, task: u64) {
    LOG.with_borrow_mut(|log| log.speaker = (now, pid));
    digest([now.as_millis() as u64, task].map(u64::to_le_bytes).as_flattened());
}

/// Makes `bytes` part of the trace, without showing them.
pub(crate) fn digest(bytes: &[u8]) {
    LOG.with_borrow_mut(|log| log.digest.update(bytes));
}

/// The text so far, and the digest of the trace.
pub(crate) fn end() -> (String, u64) {
    let Log { text, mut digest, .. } = LOG.take();
    digest.update(text.as_bytes());
    (text, digest.digest())
}
