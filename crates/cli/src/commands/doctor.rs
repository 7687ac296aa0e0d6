//! `gridshift doctor`: checks a site before its first job, from the machine that it runs on.

use std::{
    collections::BTreeSet,
    io::Write,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use futures::future::{join_all, try_join_all};
use gridshift_cluster::{Client, NodeOptions};
use gridshift_formats::{CatalogQuery, Source, open_catalog, read_chunks};
use gridshift_grid::{AxisChunks, Input, Region, Variable};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, OsStores, StoreProvider, Version};
use serde::Serialize;
use serde_json::json;
use tokio::{
    net::{TcpListener, TcpStream},
    task::spawn_blocking,
    time::timeout,
};

use crate::{
    launch::status_if_up,
    metadata_limit,
    options::NodeArgs,
    output::{
        ExitState, Output,
        units::{budget, count, size, table, time},
    },
};

/// A check that takes longer has failed. A store's own retries end before this.
const CHECK_TIMEOUT: Duration = Duration::from_mins(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the scratch disk is written, and the source read, at most.
const MEASURING_TIME: Duration = Duration::from_secs(3);
const SCRATCH_BLOCK_BYTES: usize = 8 << 20;
const MAX_SCRATCH_BYTES: u64 = 256 << 20;
/// The requests that each core keeps in flight to a bucket, to hide its latency.
const REMOTE_READERS_PER_THREAD: u64 = 4;

#[derive(Args)]
pub struct DoctorCommand {
    /// The cluster's folder. Its store is tried, and so are the ports of its nodes if it runs
    #[arg(long)]
    cluster: Option<Location>,
    /// A folder or bucket in which results will lie, to try its store; repeatable
    #[arg(long, value_name = "FOLDER")]
    dest: Vec<Location>,
    /// An archive, whose largest variable is read for a few seconds
    #[arg(long)]
    source: Option<Location>,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    passed: bool,
    /// What was measured, or what is wrong.
    finding: String,
}

impl Check {
    async fn of(name: &'static str, check: impl Future<Output = Result<String>>) -> Self {
        let late = |_| Err(anyhow!("it did not end in {CHECK_TIMEOUT:?}"));
        let outcome = timeout(CHECK_TIMEOUT, check).await.unwrap_or_else(late);
        Self {
            name,
            passed: outcome.is_ok(),
            finding: outcome.unwrap_or_else(|error| format!("{error:#}")),
        }
    }
}

impl DoctorCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let node = self.node.resolve(1);
        let tried = self.cluster.iter().chain(&self.dest).filter_map(Location::as_path);
        let tried: Vec<_> = tried.map(PathBuf::from).chain([node.scratch_dir.clone()]).collect();
        let absent = timeout(CONNECT_TIMEOUT, spawn_blocking(move || absent_folders(&tried))).await;
        let mut checks = vec![
            Check::of("scratch", scratch(node.clone())).await,
            Check::of("port", port(&node)).await,
        ];
        if let Some(cluster) = &self.cluster {
            checks.push(Check::of("cluster", store(cluster)).await);
            checks.push(Check::of("nodes", nodes(cluster)).await);
        }
        for dest in &self.dest {
            checks.push(Check::of("dest", destination(dest)).await);
        }
        if let Some(location) = &self.source {
            checks.push(Check::of("source", source(location, &node, output)).await);
        }
        if let Ok(Ok(absent)) = absent {
            // A folder in which anybody has put anything meanwhile stays.
            let remove = move || {
                for folder in absent.iter().rev() {
                    std::fs::remove_dir(folder).ok();
                }
            };
            timeout(CHECK_TIMEOUT, spawn_blocking(remove)).await.ok();
        }
        let passed = checks.iter().all(|check| check.passed);
        let row = |Check { name, passed, finding }: &Check| {
            let verdict = if *passed { "ok" } else { "FAILED" };
            [verdict.into(), (*name).into(), finding.replace("\n  ", ". ")]
        };
        output
            .answer(&json!({ "passed": passed, "checks": checks }), table(checks.iter().map(row)));
        Ok(if passed { ExitState::Done } else { ExitState::Failed })
    }
}

/// The folders that would be made on the way to `paths`, each before those in it.
fn absent_folders(paths: &[PathBuf]) -> BTreeSet<PathBuf> {
    let all = paths.iter().flat_map(|path| path.ancestors());
    all.filter(|folder| folder.try_exists().is_ok_and(|exists| !exists)).map(Into::into).collect()
}

fn rate(bytes: u64, since: Instant) -> String {
    format!("{}/s", size((bytes as f64 / since.elapsed().as_secs_f64()) as u64))
}

async fn scratch(node: NodeOptions) -> Result<String> {
    let dir = node.scratch_dir.display().to_string();
    let write = move || {
        // Random bytes, since a file system may compress.
        let mut block = vec![0; SCRATCH_BLOCK_BYTES];
        rand::fill(&mut block[..]);
        std::fs::create_dir_all(&node.scratch_dir)?;
        let (mut file, start) = (tempfile::tempfile_in(&node.scratch_dir)?, Instant::now());
        check_can_lock(&file)?;
        let (mut written, wanted) = (0, MAX_SCRATCH_BYTES.min(node.scratch_bytes / 2));
        while written == 0 || (written < wanted && start.elapsed() < MEASURING_TIME) {
            file.write_all(&block)?;
            file.sync_data()?;
            written += block.len() as u64;
        }
        let (spill, memory) = (budget(node.scratch_bytes), budget(node.memory_bytes));
        anyhow::Ok(format!(
            "{}; a node gets {spill} of it, and {memory} of memory",
            rate(written, start)
        ))
    };
    let finding = spawn_blocking(write).await?.with_context(|| format!("cannot write in {dir}"))?;
    Ok(format!("{dir} is written at {finding}"))
}

/// Listens as a node would, and connects by the name that the node would give to others.
async fn port(node: &NodeOptions) -> Result<String> {
    let listener = TcpListener::bind(node.listen).await;
    let bound = listener.with_context(|| format!("cannot listen on {}", node.listen))?;
    let own = bound.local_addr()?;
    let address = match &node.advertise {
        Some(name) if name.contains(':') => name.clone(),
        Some(host) => format!("{host}:{}", own.port()),
        None => own.to_string(),
    };
    connect(&address).await?;
    let is_local = own.ip().is_loopback();
    Ok(format!("{address} answers{}", if is_local { ", to this machine only" } else { "" }))
}

async fn connect(address: &str) -> Result<()> {
    let connected =
        async { anyhow::Ok(timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??) };
    connected.await.map(drop).with_context(|| format!("cannot connect to {address}"))
}

async fn nodes(cluster: &Location) -> Result<String> {
    let client = Client::connect(cluster, None).await;
    if let Ok(client) = &client {
        Box::pin(client.refuse_a_copy()).await?;
    }
    let status = match (status_if_up(cluster).await, client) {
        (Some(status), _) => status,
        (None, Ok(client)) if !client.is_deserted().await.unwrap_or(true) => {
            let status = client.with_patience(CONNECT_TIMEOUT).status().await;
            status.context("nodes run, but none answers this machine")?
        }
        _ => return Ok("none answers the operator, so no port was tried".into()),
    };
    let outcomes = join_all(status.nodes.iter().map(|node| connect(&node.address))).await;
    let (all, failures) =
        (count(outcomes.len() as u64, "node"), outcomes.into_iter().filter_map(Result::err));
    match &failures.collect::<Vec<_>>()[..] {
        [] => Ok(format!("{all} can be reached from here")),
        failures @ [first, ..] => bail!("{} of {all} cannot be reached: {first:#}", failures.len()),
    }
}

async fn store(location: &Location) -> Result<String> {
    gridshift_storage::check_nfs_options(location).await?;
    let start = Instant::now();
    OsStores.destination(location)?.probe().await?;
    let took = time(start.elapsed().as_secs_f64());
    let has_no_acls = location.as_path().is_some_and(gridshift_storage::acl::are_missing);
    let caveat = if has_no_acls {
        "; without POSIX ACLs, users' grants there need --not-private"
    } else {
        ""
    };
    Ok(format!(
        "{location} has put-if-absent, and lists, moves and deletes; tried in {took}{caveat}"
    ))
}

/// Overwriting and NetCDF results lock a file beside DEST.
async fn destination(location: &Location) -> Result<String> {
    let mut finding = store(location).await?;
    if let Some(path) = location.as_path().map(ToOwned::to_owned) {
        let lock = move || {
            let folder = path.ancestors().find(|folder| folder.exists()).unwrap_or(&path);
            check_can_lock(&tempfile::tempfile_in(folder)?)
        };
        let failure = || format!("--overwrite and NetCDF results would fail in {location}");
        spawn_blocking(lock).await?.with_context(failure)?;
        if std::fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|value| value == b"0\n") {
            finding +=
                "; with fs.protected_hardlinks=0, a user can make the nodes read any file there";
        }
    }
    Ok(finding)
}

fn check_can_lock(file: &std::fs::File) -> std::io::Result<()> {
    file.try_lock().map_err(|error| gridshift_storage::cannot_lock(&error.into()))
}

/// Reads and decodes chunks of the largest variable on all of the node's threads.
async fn source(location: &Location, node: &NodeOptions, output: Output) -> Result<String> {
    let query = CatalogQuery::schema_only();
    let catalog =
        metadata_limit::within(location, output, open_catalog(&OsStores, location, &query)).await?;
    let variables = catalog.schema().stored_variables();
    let largest = variables.max_by_key(|(_, variable)| {
        variable.shape.iter().map(|&len| u128::from(len)).fold(1, u128::saturating_mul)
    });
    let (name, variable) = largest.with_context(|| format!("{location} has no variables"))?;
    let source = catalog.array(name).open(&OsStores, AbsentChunks::Fill)?;
    let elements: u64 = variable.chunks.iter().map(AxisChunks::longest).product();
    let chunk_bytes = elements * variable.encoding.dtype.bytes() as u64;
    let reader_bytes = chunk_bytes + source.read_memory(1, chunk_bytes).total_bytes(1);
    let per_thread = if location.as_path().is_some() { 1 } else { REMOTE_READERS_PER_THREAD };
    let readers = (node.threads as u64 * per_thread).min(node.memory_bytes / reader_bytes.max(1));
    if readers == 0 {
        bail!(
            "reading a chunk of {name} takes {}, more than a node's memory",
            budget(reader_bytes)
        );
    }
    let (next, start) = (Arc::new(AtomicU64::new(0)), Instant::now());
    let read = |_| {
        let (source, variable, next) = (source.clone(), variable.clone(), next.clone());
        spawn_blocking(move || {
            read_until(start + MEASURING_TIME, &*source, &variable, chunk_bytes, &next)
        })
    };
    let bytes: u64 = try_join_all((0..readers).map(read)).await?.into_iter().sum::<Result<_>>()?;
    if bytes == 0 {
        return Ok(format!("the first chunks of {name} are absent, so no speed was measured"));
    }
    let (rate, threads) = (rate(bytes, start), count(node.threads as u64, "thread"));
    Ok(format!("{} of {name} was read and decoded at {rate}, on {threads}", size(bytes)))
}

/// Reads the `next` chunks until `end` or the last one, and returns the decoded size of those that exist.
fn read_until(
    end: Instant,
    source: &dyn Source,
    variable: &Variable,
    chunk_bytes: u64,
    next: &AtomicU64,
) -> Result<u64> {
    let (mut buffer, mut elements) = (vec![0; chunk_bytes as usize], 0);
    while let Some(input) = chunk(&variable.chunks, next.fetch_add(1, Relaxed)) {
        let own_elements = input.region.elements();
        if read_chunks(source, &[input], &mut buffer, chunk_bytes as usize)? != [Version::ABSENT] {
            elements += own_elements;
        }
        if Instant::now() > end {
            break;
        }
    }
    Ok(elements * variable.encoding.dtype.bytes() as u64)
}

/// The chunk with this `number` in C order, if there are so many.
fn chunk(axes: &[AxisChunks], mut number: u64) -> Option<Input> {
    let mut index = vec![0; axes.len()];
    for (at, axis) in index.iter_mut().zip(axes).rev() {
        (*at, number) = (number.checked_rem(axis.count())?, number / axis.count());
    }
    let region = Region(axes.iter().zip(&index).map(|(axis, &at)| axis.range(at)).collect());
    (number == 0).then_some(Input { index, region })
}
