//! Waiting until a file server's timestamps have moved on, whatever its clock says (journal 3842).
//!
//! A server gives all writes within one tick of its clock the same timestamp. If that clock is late, a file
//! that it has just stamped looks as if it were at rest. So files on a file server are listed first, and read
//! only a tick later. Any write after that read gets a later timestamp than the listed one.

use std::{
    collections::BTreeMap,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use super::stamp::Stamp;
use crate::{Location, Result, fs::mounts::is_on_file_server, panics, retry::look_at};

/// The longest tick of timestamps that have fractions of a second. It is 10 ms on Linux, and 16 on Windows.
const FINE_TICK: Duration = Duration::from_millis(20);

static COARSE_TICKS: Mutex<CoarseTicks> = Mutex::new(CoarseTicks(BTreeMap::new()));

/// For each device that stamps in whole seconds, the latest second that this process has seen, and when that
/// has passed for certain. So has every earlier second, and an archive at rest is waited for only once.
struct CoarseTicks(BTreeMap<u64, (i64, Instant)>);

impl CoarseTicks {
    fn note(&mut self, device: u64, second: i64, now: Instant) {
        if self.0.get(&device).is_none_or(|&(latest, _)| latest < second) {
            // FAT has only even seconds.
            let tick = Duration::from_secs(if second % 2 == 0 { 2 } else { 1 });
            self.0.insert(device, (second, now + tick + FINE_TICK));
        }
    }

    fn wait(&self, now: Instant) -> Duration {
        let left = self.0.values().map(|(_, end)| end.saturating_duration_since(now));
        left.fold(FINE_TICK, Duration::max)
    }
}

/// Notes that this process has seen the timestamp of `file`.
pub(super) fn note_stamp(file: &Stamp) {
    if let [second, 0] = file.changed {
        let mut ticks = COARSE_TICKS.lock().unwrap_or_else(PoisonError::into_inner);
        ticks.note(file.device, second, Instant::now());
    }
}

/// How long it is until a write gives any file a later timestamp than those that this process has listed.
pub fn time_to_next_stamp() -> Duration {
    COARSE_TICKS.lock().unwrap_or_else(PoisonError::into_inner).wait(Instant::now())
}

/// Whether one of `sources` is on a network file system, and so is stamped by another machine's clock.
pub async fn is_any_on_file_server(sources: Vec<Location>) -> Result<bool> {
    let Some(first) = sources.iter().find(|source| source.as_path().is_some()).cloned() else {
        return Ok(false);
    };
    let look = move || sources.iter().filter_map(Location::as_path).any(is_on_file_server);
    Ok(look_at(&first, panics::spawn_blocking(look)).await?.unwrap_or(true))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_second_is_waited_for_once_however_old_it_looks() {
        let (mut ticks, start) = (CoarseTicks(BTreeMap::new()), Instant::now());
        let [second, later] = [1, 5].map(Duration::from_secs);
        assert_eq!(ticks.wait(start), FINE_TICK);
        ticks.note(0, 1001, start);
        assert_eq!(ticks.wait(start), second + FINE_TICK);
        ticks.note(0, 1001, start + later);
        ticks.note(0, 7, start + later);
        assert_eq!(ticks.wait(start + later), FINE_TICK);
        ticks.note(1, 8, start + later);
        assert_eq!(ticks.wait(start + later), 2 * second + FINE_TICK);
    }
}
