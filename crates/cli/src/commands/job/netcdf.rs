//! `run` into a NetCDF file. The job writes a hidden Zarr result, which the Python package then
//! copies into the file with the NetCDF library (journal 147).
//!
//! `python/gridshift/netcdf/__main__.py` describes the exchange of lines with the child process.

use std::process::Stdio;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use gridshift_plan::LogicalPlan;
use gridshift_storage::Location;
use serde::Deserialize;
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdin, ChildStdout, Command},
};

use crate::{launch::dask::interpreter, output::UsageError};

/// Where a job's result goes.
#[derive(Deserialize)]
pub struct Staging {
    /// The location for the job's Zarr result.
    pub folder: Location,
    /// The existing files that the writer will replace or remove.
    pub replaces: Vec<Location>,
    /// The request, with the codecs in which the writer wants each array.
    pub plan: LogicalPlan,
}

/// What the writer has made.
#[derive(Deserialize)]
pub struct Written {
    /// The paths of the files.
    pub files: Vec<String>,
    /// What the user should know of the files.
    pub warnings: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Reply {
    Staging(Staging),
    Written(Written),
    Refused(String),
    Failed(String),
}

/// The child process that writes the files. It ends when this is dropped, or when this process dies.
pub struct NetCdfWriter {
    _child: Child,
    requests: ChildStdin,
    replies: Lines<BufReader<ChildStdout>>,
}

impl NetCdfWriter {
    /// Starts the writer, which refuses a result that it could not write. Also returns the location
    /// to which the job must write.
    pub async fn begin(
        source: &Location,
        dest: &Location,
        plan: &LogicalPlan,
        overwrite: bool,
        series: Option<&str>,
        memory: Option<ByteSize>,
        is_on_cluster: bool,
    ) -> Result<(Self, Staging)> {
        let mut child = Command::new(interpreter())
            .args(["-P", "-m", "gridshift.netcdf"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Ctrl-C is for this process, which then closes the pipe.
            .process_group(0)
            .spawn()
            .map_err(|_| no_python())?;
        let requests = child.stdin.take().expect("it is piped");
        let replies = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let mut writer = Self { _child: child, requests, replies };
        let memory = memory.map(|size| size.0);
        let request = json!({
            "source": source, "dest": dest, "plan": plan, "overwrite": overwrite,
            "series": series, "memory": memory, "is_on_cluster": is_on_cluster
        });
        match writer.ask(&request.to_string()).await? {
            Some(Reply::Staging(staging)) => Ok((writer, staging)),
            _ => bail!(no_python()),
        }
    }

    /// Copies the committed result into its files.
    pub async fn finish(mut self) -> Result<Written> {
        match self.ask("write").await? {
            Some(Reply::Written(written)) => Ok(written),
            _ => bail!("the NetCDF writer died\n  The result is kept: run the same command again."),
        }
    }

    /// The reply to `line`, or `None` if the child has ended.
    async fn ask(&mut self, line: &str) -> Result<Option<Reply>> {
        let _ = self.requests.write_all(format!("{line}\n").as_bytes()).await;
        let Some(reply) = self.replies.next_line().await? else { return Ok(None) };
        match serde_json::from_str(&reply).context("cannot understand the NetCDF writer")? {
            Reply::Refused(message) => bail!(UsageError(message)),
            Reply::Failed(message) => bail!("{message}"),
            reply => Ok(Some(reply)),
        }
    }
}

fn no_python() -> UsageError {
    UsageError(format!(
        "NetCDF is written by the Python package, which {} cannot run\n  \
         Install it with `pip install 'gridshift[netcdf]'`, and use its command, or name its \
         Python in GRIDSHIFT_PYTHON.",
        interpreter().display()
    ))
}
