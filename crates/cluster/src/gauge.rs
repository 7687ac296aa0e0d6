//! Asking the kernel how much memory this process has, since that is what a budget promises.

use std::convert::Infallible;

use gridshift_tuning::tuning;
use tokio::time::sleep;

/// Keeps telling `weigh_in` by how much the process has grown since this was called: often, while
/// that is over half of `budget_bytes`.
pub(crate) async fn watch(budget_bytes: u64, weigh_in: impl Fn(u64)) -> Infallible {
    let Some(idle_bytes) = resident_bytes() else { return std::future::pending().await };
    loop {
        let grown_bytes = resident_bytes().unwrap_or(0).saturating_sub(idle_bytes);
        weigh_in(grown_bytes);
        sleep(if grown_bytes > budget_bytes / 2 {
            tuning().memory.fast_rss_interval
        } else {
            tuning().memory.slow_rss_interval
        })
        .await;
    }
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(kib.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
