//! Sampling the resident set size (RSS), which is what a memory budget limits.
//!
//! The RSS includes the pages of the program that the kernel has mapped. Some kernels map 2 MiB for each
//! function that is called, which soon outweighs a small budget. So a small node unmaps them (journal 1943).

use std::{convert::Infallible, time::Duration};

use tokio::time::sleep;

/// How often the resident set size (RSS) is sampled while it is near the budget.
const FAST_RSS_INTERVAL: Duration = Duration::from_millis(50);
/// How often the resident set size is sampled otherwise.
const SLOW_RSS_INTERVAL: Duration = Duration::from_millis(500);
/// What an idle node is promised to take. Any more counts against the budget.
const IDLE_BYTES: u64 = 30_000_000;
/// Beyond that, the program's pages may take the budget divided by this.
const PROGRAM_DIVISOR: u64 = 8;

/// Keeps calling `record` with this process's RSS above an idle node's. It samples more often while that
/// could soon pass half of `budget_bytes`. Without `/proc` it does nothing.
pub async fn monitor_rss(
    budget_bytes: u64,
    is_busy: impl Fn() -> bool,
    record: impl Fn(u64),
) -> Infallible {
    let Some(Rss { total_bytes, .. }) = Rss::now() else { return std::future::pending().await };
    let idle_bytes = total_bytes.min(IDLE_BYTES);
    loop {
        let mut rss = Rss::now().unwrap_or_default();
        if rss.file_bytes > IDLE_BYTES + budget_bytes / PROGRAM_DIVISOR && is_busy() {
            unmap_code();
            // The code that is in use comes back at once.
            rss.total_bytes -= rss.file_bytes - IDLE_BYTES;
        }
        let grown_bytes = rss.total_bytes.saturating_sub(idle_bytes);
        record(grown_bytes);
        let is_high = grown_bytes + IDLE_BYTES > budget_bytes / 2;
        sleep(if is_high { FAST_RSS_INTERVAL } else { SLOW_RSS_INTERVAL }).await;
    }
}

#[derive(Default)]
struct Rss {
    total_bytes: u64,
    /// The part that is mapped from files, which are the program and its libraries.
    file_bytes: u64,
}

impl Rss {
    fn now() -> Option<Self> {
        let status = std::fs::read_to_string("/proc/self/status").ok()?;
        let bytes = |field| field_bytes(&status, field);
        let total_bytes = bytes("VmRSS:")?;
        Some(Self { total_bytes, file_bytes: bytes("RssFile:").unwrap_or(0).min(total_bytes) })
    }
}

/// The size that the `text` of a file in `/proc` gives after the name `field`.
pub(crate) fn field_bytes(text: &str, field: &str) -> Option<u64> {
    let kib = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

/// Takes the program's code out of the RSS. It stays in the page cache, and is mapped again when it runs.
fn unmap_code() -> Option<()> {
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let code = maps.lines().find_map(|line| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let [addresses, "r-xp", _, _, inode, ..] = fields[..] else { return None };
        let (start, end) = addresses.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        (inode != "0" && range.contains(&(unmap_code as *const ()).addr())).then_some(range)
    })?;
    #[allow(unsafe_code)]
    // SAFETY: this is a read-only mapping of a file, so its pages come back with the same contents.
    let outcome = unsafe {
        libc::madvise(std::ptr::without_provenance_mut(code.start), code.len(), libc::MADV_DONTNEED)
    };
    (outcome == 0).then_some(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn the_program_finds_its_code_and_runs_on_without_it() {
        assert_eq!([super::unmap_code(), super::unmap_code()], [Some(()); 2]);
    }
}
