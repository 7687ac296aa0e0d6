//! Where the logs of detached nodes go, how they are kept short, and how to find out from one why
//! a node ended.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use gridshift_storage::Location;

use super::{Launch, watch::host_name};
use crate::output::{
    ERROR_PREFIX,
    escape::{escape, indent_continuation},
};

const MAX_LOG_BYTES: u64 = 16 << 20;
/// What a node adds to a log that Slurm or Dask keeps, and that it therefore cannot shorten.
const MAX_LAUNCHER_LOG_BYTES: u64 = 1 << 20;
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(5);

static LOGGED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Stderr, with a count of what is logged to it. Each write is one entry, and is escaped.
pub struct LogWriter;

impl io::Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let entry = escape(&indent_continuation(&String::from_utf8_lossy(line))) + "\n";
        LOGGED_BYTES.fetch_add(entry.len() as u64, Relaxed);
        io::stderr().write_all(entry.as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

/// `CLUSTER/logs`, or for a cluster on S3 a folder of this user's. It is created.
pub fn folder(cluster: &Location) -> Result<PathBuf> {
    let folder = cluster.as_path().map_or_else(
        || {
            let home = env::home_dir().unwrap_or_else(env::temp_dir).join(".local/state");
            let state = env::var_os("XDG_STATE_HOME").map_or(home, PathBuf::from);
            state.join("gridshift").join(cluster.to_string().replace("://", "/"))
        },
        |path| path.join("logs"),
    );
    fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    Ok(folder)
}

/// Whenever `log`, which is this process's stderr, has grown long, makes it `log.old` and begins anew.
pub async fn rotate(log: PathBuf) {
    let rotate_if_large = async || -> io::Result<()> {
        if tokio::fs::metadata(&log).await?.len() > MAX_LOG_BYTES {
            tokio::fs::rename(&log, log.with_added_extension("old")).await?;
            rustix::stdio::dup2_stderr(tokio::fs::File::create(&log).await?)?;
        }
        Ok(())
    };
    loop {
        // To say that the log cannot be shortened would only lengthen it.
        rotate_if_large().await.ok();
        tokio::time::sleep(LOG_CHECK_INTERVAL).await;
    }
}

/// Once the host's log has had its share, goes on in a log of this node's own, and keeps that short.
pub async fn leave_launcher_log_when_large(cluster: Location, launch: Launch) {
    let name = format!("{launch}-{}-{}.log", host_name(), std::process::id());
    let switch_log = async || -> Result<PathBuf> {
        let log = folder(&cluster)?.join(&name);
        let file = tokio::fs::File::create(&log).await?;
        tracing::warn!("this node's log goes on in {}", log.display());
        rustix::stdio::dup2_stderr(file)?;
        Ok(log)
    };
    loop {
        tokio::time::sleep(LOG_CHECK_INTERVAL).await;
        if LOGGED_BYTES.load(Relaxed) > MAX_LAUNCHER_LOG_BYTES
            && let Ok(log) = switch_log().await
        {
            return rotate(log).await;
        }
    }
}

/// The first error with which a node ended, along with its advice.
pub fn fatal_error(log: &Path) -> Option<String> {
    let text = fs::read_to_string(log).ok()?;
    let mut lines = text.lines();
    let error = lines.find_map(|line| line.strip_prefix(ERROR_PREFIX))?;
    let advice = lines.take_while(|line| line.starts_with(' '));
    Some([error].into_iter().chain(advice).collect::<Vec<_>>().join("\n"))
}

/// The end of a log that holds no such error, indented to follow a message.
pub fn last_lines(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].iter().flat_map(|line| ["\n  ", line]).collect()
}
