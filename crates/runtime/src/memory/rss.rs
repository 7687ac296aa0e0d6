//! Sampling the resident set size (RSS), which is what a memory budget limits.

use std::{convert::Infallible, time::Duration};

use tokio::time::sleep;

/// How often the resident set size (RSS) is sampled while it is over half of the budget.
const FAST_RSS_INTERVAL: Duration = Duration::from_millis(50);
/// How often the resident set size is sampled otherwise.
const SLOW_RSS_INTERVAL: Duration = Duration::from_millis(500);

/// Keeps calling `record` with the growth of this process's RSS since this was called. It samples
/// more often while that is over half of `budget_bytes`. Without `/proc` it does nothing.
pub async fn monitor_rss(budget_bytes: u64, record: impl Fn(u64)) -> Infallible {
    let Some(idle_bytes) = resident_bytes() else { return std::future::pending().await };
    loop {
        let grown_bytes = resident_bytes().unwrap_or(0).saturating_sub(idle_bytes);
        record(grown_bytes);
        let is_high = grown_bytes > budget_bytes / 2;
        sleep(if is_high { FAST_RSS_INTERVAL } else { SLOW_RSS_INTERVAL }).await;
    }
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
