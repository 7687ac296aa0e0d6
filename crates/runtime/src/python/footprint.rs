//! The memory of a child with all that it has started. The kernel's limit counts only the private
//! memory of each process by itself, and a cgroup needs privileges (journal 3159).

use std::{fs, path::Path, time::Duration};

use rustix::process::Pid;
use tokio::time::sleep;

use crate::memory::rss::field_bytes;

/// How often the memory of a child that works is measured.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The places of two fields in `stat`, and the flag of a process that has not called `exec`. See `proc_pid_stat(5)`.
const STATE: usize = 0;
const FLAGS: usize = 6;
const PF_FORKNOEXEC: u64 = 0x40;

/// Returns what `root` and its descendants take, once that exceeds `max_bytes`.
pub(super) async fn until_above(root: Pid, max_bytes: u64) -> u64 {
    loop {
        sleep(SAMPLE_INTERVAL).await;
        if let Ok(Some(bytes)) =
            gridshift_storage::panics::spawn_blocking(move || excess(root, max_bytes)).await
        {
            return bytes;
        }
    }
}

fn excess(root: Pid, max_bytes: u64) -> Option<u64> {
    let processes = with_descendants(root);
    let above = |file: &str, fields: [&str; 2]| {
        let texts =
            processes.iter().flat_map(|pid| fs::read_to_string(format!("/proc/{pid}/{file}")));
        let of =
            |text: String| fields.iter().filter_map(|name| field_bytes(&text, name)).sum::<u64>();
        Some(texts.map(of).sum()).filter(|&bytes| bytes > max_bytes)
    };
    // The resident set counts a page for each process that has it. The proportional set is slow to read.
    above("status", ["RssAnon:", "RssShmem:"])?;
    above("smaps_rollup", ["Pss_Anon:", "Pss_Shmem:"])
}

fn with_descendants(root: Pid) -> Vec<String> {
    let (mut found, mut looked_at) = (vec![root.as_raw_pid().to_string()], 0);
    while let Some(pid) = found.get(looked_at) {
        for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            // Until its `exec`, a child of `vfork` shows all its parent's pages, and the parent is not in state S.
            let is_asleep = stat_field(&thread.path(), STATE).is_some_and(|state| state == "S");
            let has_own_pages = |child: &&str| is_asleep || has_executed(child);
            found.extend(children.split_whitespace().filter(has_own_pages).map(String::from));
        }
        looked_at += 1;
    }
    found
}

fn has_executed(pid: &str) -> bool {
    let flags = stat_field(&Path::new("/proc").join(pid), FLAGS);
    flags
        .and_then(|flags| flags.parse::<u64>().ok())
        .is_some_and(|flags| flags & PF_FORKNOEXEC == 0)
}

/// One field of the `stat` of a process or a thread, counted from the first after its name.
fn stat_field(folder: &Path, number: usize) -> Option<String> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    Some(stat.rsplit_once(')')?.1.split_whitespace().nth(number)?.to_owned())
}
