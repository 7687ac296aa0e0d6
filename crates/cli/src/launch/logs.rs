//! The logs of detached nodes: where they go, how they are rotated, and how to find in one why a
//! node ended.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use gridshift_storage::{Location, Purpose, Volume};

use super::{Launch, host_name::host_name};
use crate::output::{
    ERROR_PREFIX,
    escape::{escape, indent_continuation},
};

/// How often a node checks whether its log is due for rotation.
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The size at which a node's own log is rotated.
const MAX_LOG_BYTES: u64 = 16 << 20;
/// The most that a node writes to a log that Slurm or Dask keeps, which it cannot rotate.
const MAX_LAUNCHER_LOG_BYTES: u64 = 1 << 20;

static LOGGED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The logger's writer to stderr. Each write is one entry, which it escapes and counts in
/// `LOGGED_BYTES`. An entry is dropped if it would take the last space of a node's volume.
pub struct LogWriter;

impl io::Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let entry = escape(&indent_continuation(&String::from_utf8_lossy(line))) + "\n";
        LOGGED_BYTES.fetch_add(entry.len() as u64, Relaxed);
        let write = || io::stderr().write_all(entry.as_bytes()).map(|()| line.len());
        match Volume::holding(io::stderr()) {
            Some(volume) => volume.write(Purpose::Log, entry.len() as u64, write),
            None => write(),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stderr().flush()
    }
}

/// Creates and returns the log folder: `CLUSTER/logs`, or for a cluster on S3 one in this user's
/// state directory.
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

/// Rotates `log`, which is this process's stderr, to `log.old` whenever it passes
/// [`MAX_LOG_BYTES`].
pub async fn rotate(log: PathBuf) {
    let rotate_if_large = async || -> io::Result<()> {
        if tokio::fs::metadata(&log).await?.len() > MAX_LOG_BYTES {
            tokio::fs::rename(&log, log.with_added_extension("old")).await?;
            rustix::stdio::dup2_stderr(tokio::fs::File::create(&log).await?)?;
        }
        Ok(())
    };
    loop {
        // A failure is not logged, because that would only lengthen the log.
        rotate_if_large().await.ok();
        tokio::time::sleep(LOG_CHECK_INTERVAL).await;
    }
}

/// After [`MAX_LAUNCHER_LOG_BYTES`], switches stderr from the launcher's log to a rotated file of
/// this node's own.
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

/// The last five lines of a log, indented to follow a message.
pub fn last_lines(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].iter().flat_map(|line| ["\n  ", line]).collect()
}
