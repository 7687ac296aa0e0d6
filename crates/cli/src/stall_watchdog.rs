//! Ends a command that hangs in a file system while it reads metadata (journal 2802).
//!
//! Such a call cannot be cancelled, and any library may make one. So this watches no requests, but the
//! process: one that computes, reads slowly or retries uses the processor now and then.

use std::{
    convert::Infallible,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};

/// As long as a job waits for a silent store.
pub const MAX_STALL: Duration = Duration::from_secs(110);
const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// Less processor time than this is the error of reading two clocks one after the other.
const MIN_WORK: Duration = Duration::from_micros(50);

/// Calls `on_stall` if no other thread runs for [`MAX_STALL`] before the returned guard is dropped.
pub fn start(on_stall: impl FnOnce() + Send + 'static) -> impl Sized {
    let (guard, dropped) = mpsc::channel::<Infallible>();
    let watch = move || {
        let (mut used, mut stalled) = (time_of_other_threads(), Duration::ZERO);
        while dropped.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let before = std::mem::replace(&mut used, time_of_other_threads());
            stalled =
                if used > before + MIN_WORK { Duration::ZERO } else { stalled + POLL_INTERVAL };
            if stalled >= MAX_STALL {
                return on_stall();
            }
        }
    };
    thread::Builder::new().stack_size(128 << 10).spawn(watch).ok();
    guard
}

fn time_of_other_threads() -> Duration {
    let [own, all] = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(clock_gettime);
    (all - own).try_into().unwrap_or_default()
}
