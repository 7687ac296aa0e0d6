//! Waiting until a file server's timestamps have moved on, whatever its clock says (journals 3842, 4262).
//!
//! A server gives all writes within one tick of its clock the same timestamp. If that clock is late, a file
//! that it has just stamped looks as if it were at rest. So files on a file or web server are listed first, and read
//! only a tick later. Any write after that read gets a later timestamp than the listed one.

use std::{
    collections::BTreeSet,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use super::stamp::Stamp;
use crate::{Location, Result, Version, fs::mounts::is_on_file_server, panics, retry::look_at};

/// The longest tick of timestamps that have fractions of a second. It is 10 ms on Linux, and 16 on Windows.
const FINE_TICK: Duration = Duration::from_millis(20);

/// How many versions a process remembers having waited for.
const MAX_REMEMBERED: usize = 1 << 14;

static COARSE_TICKS: Mutex<CoarseTicks> =
    Mutex::new(CoarseTicks { seen: BTreeSet::new(), end: None });

/// The versions with a timestamp in whole seconds that this process has seen, and when all those seconds have
/// passed for certain. So an archive at rest is waited for only once. No timestamp is compared with another, since
/// several clocks may stamp one source.
#[derive(Default)]
struct CoarseTicks {
    seen: BTreeSet<Version>,
    end: Option<Instant>,
}

impl CoarseTicks {
    fn note(&mut self, version: Version, tick: Duration, now: Instant) {
        if self.seen.len() >= MAX_REMEMBERED {
            self.seen.clear();
        }
        if self.seen.insert(version) {
            self.end = self.end.max(Some(now + tick + FINE_TICK));
        }
    }

    fn wait(&self, now: Instant) -> Duration {
        self.end.unwrap_or(now).saturating_duration_since(now).max(FINE_TICK)
    }
}

/// Notes that this process has seen this `version` of `file`.
pub(super) fn note_stamp(file: &Stamp, version: Version) {
    if let [second, 0] = file.changed {
        // FAT has only even seconds.
        note_whole_seconds(version, if second % 2 == 0 { 2 } else { 1 });
    }
}

/// Notes that this process has seen a `version` whose timestamp moves on only after so many `seconds`.
pub(super) fn note_whole_seconds(version: Version, seconds: u64) {
    let mut ticks = COARSE_TICKS.lock().unwrap_or_else(PoisonError::into_inner);
    ticks.note(version, Duration::from_secs(seconds), Instant::now());
}

/// How long it is until a write gives any file a later timestamp than those that this process has listed.
pub fn time_to_next_stamp() -> Duration {
    COARSE_TICKS.lock().unwrap_or_else(PoisonError::into_inner).wait(Instant::now())
}

/// Whether one of `sources` is on a web server or a network file system, and so is stamped by another machine's clock.
pub async fn is_any_on_file_server(sources: Vec<Location>) -> Result<bool> {
    if !sources.iter().all(Location::can_list) {
        return Ok(true);
    }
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
    fn each_version_is_waited_for_once_whichever_clock_has_stamped_it() {
        let (mut ticks, start) = (CoarseTicks::default(), Instant::now());
        let [second, later] = [1, 5].map(Duration::from_secs);
        assert_eq!(ticks.wait(start), FINE_TICK);
        ticks.note(Version(1001), second, start);
        assert_eq!(ticks.wait(start), second + FINE_TICK);
        ticks.note(Version(1001), second, start + later);
        assert_eq!(ticks.wait(start + later), FINE_TICK);
        ticks.note(Version(7), second, start + later);
        assert_eq!(ticks.wait(start + later), second + FINE_TICK);
    }
}
