//! Finishing a shard with a user's function, which runs in a Python child (journal 141).
//!
//! ```text
//!   blocks ─► gather ─► shared memory: arguments │ results ─► the shard's files
//!                                          └► child ─┘
//! ```

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::Tile;
use gridshift_reduce::{TileCounts, TileFunction};
use gridshift_runtime::{ChildError, ChildSpec, MemoryPool, PooledChild, PythonChild};
use gridshift_storage::ResultFile;
use gridshift_timing::Activity;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use super::{OwnedShard, context::OwnerContext, error::ShardError};
use crate::{Task, Wait, receipts::Receipt, shard_buffers::ShardBuffers};

/// What a tile's blocks are divided by in each try. A crash may have come from outside, so the second
/// try is like the first. The third is for libraries that abort when they run out of memory.
const BLOCK_DIVISORS: [u64; 3] = [1, 1, 64];
/// Each array in shared memory starts at a multiple of this.
const ALIGNMENT: u64 = 64;

/// What a child says of a call.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Response {
    Done { function_s: f64, splits: u32 },
    Failed(String),
}

/// Where the arguments and the results of one tile lie in shared memory.
struct SharedLayout {
    arguments: Vec<Range<usize>>,
    results: Vec<Range<usize>>,
    bytes: u64,
}

impl SharedLayout {
    fn new(task: &Task, function: &TileFunction, tile: &Tile) -> Self {
        let mut bytes = 0;
        let mut place = |len: u64| {
            let start = bytes;
            bytes = (start + len).next_multiple_of(ALIGNMENT);
            start as usize..(start + len) as usize
        };
        let argument_bytes = tile.region.elements() * task.pipeline.encoding().dtype.bytes() as u64;
        let arguments = function.arguments.iter().map(|_| place(argument_bytes)).collect();
        let results = function.arrays().map(|array| place(array.chunk_bytes(tile))).collect();
        // Rounded up, so that a leap year's tiles usually fit the children of the year before.
        let bytes = bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(1));
        Self { arguments, results, bytes }
    }
}

/// The memory of one child of `task`, shared and private. Zero if the task calls no function.
pub(crate) fn child_bytes(task: &Task, largest: &Tile) -> u64 {
    task.pipeline.program.function.as_ref().map_or(0, |function| {
        SharedLayout::new(task, function, largest).bytes + function.memory_bytes(largest)
    })
}

/// One shard on its way through a child. It moves to a compute thread and back for each step.
struct Finishing {
    context: Arc<OwnerContext>,
    shard: Arc<OwnedShard>,
    pooled: PooledChild,
    buffers: ShardBuffers,
    workspaces: MemoryPool,
    receipt: Receipt,
}

/// Calls `function` on every tile of a complete shard, and makes the shard's files.
pub(super) async fn finish(
    context: &Arc<OwnerContext>,
    function: &TileFunction,
    shard: Arc<OwnedShard>,
) -> Result<(Receipt, Vec<ResultFile>), ShardError> {
    let task = &context.attempt.task;
    let mut finishing = Finishing::begin(context, function, shard.clone()).await?;
    for (position, &(index, _)) in shard.shard.tiles.iter().enumerate() {
        let tile = task.sub_shuffle.tile(index);
        let layout = SharedLayout::new(task, function, &tile);
        let request = request(task, function, &tile, &layout);
        finishing = finishing.compute(move |own| own.gather(position, &layout.arguments)).await?;
        let calling = call(function, &mut finishing.pooled.child, &tile, request);
        let calling = context.report_state.wait(Wait::Function, calling);
        context.timer.wait(Activity::Finishing, calling).await.map_err(ShardError::Function)?;
        finishing = finishing.compute(move |own| own.encode(&tile, &layout.results)).await?;
    }
    let Finishing { pooled, buffers, receipt, .. } = finishing;
    context.worker.python.give_back(context.scope.host(), pooled);
    let encoder = task.encoder.clone();
    let files = move || buffers.into_files(&encoder, &shard.shard);
    Ok((receipt, context.compute(Activity::Finishing, files).await))
}

impl Finishing {
    /// Waits for a child, and for the memory of the shard's files.
    async fn begin(
        context: &Arc<OwnerContext>,
        function: &TileFunction,
        shard: Arc<OwnedShard>,
    ) -> Result<Self, ShardError> {
        let (task, memory) = (&context.attempt.task, &context.memory);
        let largest = task.sub_shuffle.largest_tile();
        let spec = ChildSpec {
            owner: (context.attempt.job, task.sub_shuffle.stage),
            python: function.code.python.clone(),
            program: include_str!("function.py"),
            pickle: function.code.pickle.to_string(),
            memory_bytes: function.memory_bytes(&largest),
            shared_bytes: SharedLayout::new(task, function, &largest).bytes,
        };
        let taking = context.worker.python.take(&spec, &memory.function);
        let pooled = context.timer.wait(Activity::Memory, taking).await.map_err(|error| {
            ShardError::Function(failure(function, &format!("has no shared memory: {error}"), ""))
        })?;
        shard.awaits_child.store(false, Relaxed);
        let (at, held) = (context.clone(), shard.clone());
        let wanted_bytes = context.scope.blocking(move || held.finishing_bytes(&at)).await;
        let reserving = memory.finishing.reserve_up_to(wanted_bytes);
        let mut reservation = context.timer.wait(Activity::Memory, reserving).await;
        let buffers = ShardBuffers::carve(
            &task.encoder,
            &context.fields,
            &context.budgets.buffer_pool,
            &mut reservation,
            &task.sub_shuffle.tile(shard.shard.tiles[0].0),
            shard.tiles.len(),
        );
        let receipt = Receipt { shard: shard.index, ..Receipt::default() };
        let (context, workspaces) = (context.clone(), reservation.into_pool());
        Ok(Self { context, shard, pooled, buffers, workspaces, receipt })
    }

    async fn compute(
        mut self,
        step: impl FnOnce(&mut Self) -> Result<(), ShardError> + Send + 'static,
    ) -> Result<Self, ShardError> {
        let context = self.context.clone();
        context.compute(Activity::Finishing, move || step(&mut self).map(|()| self)).await
    }

    /// Assembles the `arguments` of the tile at this `position` in shared memory.
    fn gather(&mut self, position: usize, arguments: &[Range<usize>]) -> Result<(), ShardError> {
        let mut tile = self.shard.tiles[position].lock();
        let mut counts = TileCounts { elements: 0, valid: 0 };
        if !arguments[0].is_empty() {
            let stride = arguments[0].len().next_multiple_of(ALIGNMENT as usize);
            let parts = self.pooled.child.shared().chunks_mut(stride).zip(arguments);
            let mut parts: Vec<_> = parts.map(|(part, range)| &mut part[..range.len()]).collect();
            let reservation = self.workspaces.try_reserve(self.workspaces.capacity(), 0);
            let reservation = reservation.expect("the last tile gave it back");
            let mut workspace = tile.workspace(&self.context, reservation);
            counts = tile.finish(&self.context, &mut workspace, &mut parts)?;
        }
        self.receipt.add_tile(tile.summary, counts);
        Ok(())
    }

    /// Appends those of the function's `results` that are outputs to the shard's files.
    fn encode(&mut self, tile: &Tile, results: &[Range<usize>]) -> Result<(), ShardError> {
        let (task, shared) = (&self.context.attempt.task, self.pooled.child.shared());
        let outputs = &task.pipeline.program.outputs;
        for (chunk, &number) in self.buffers.chunks().into_iter().zip(outputs) {
            chunk.copy_from_slice(&shared[results[number].clone()]);
        }
        Ok(self.buffers.encode(&task.encoder, tile)?)
    }
}

/// All that the child must know about `tile`. `function.py` reads it.
fn request(task: &Task, function: &TileFunction, tile: &Tile, layout: &SharedLayout) -> Value {
    let name = |dtype: Option<gridshift_grid::Dtype>| dtype.map_or("bool", |dtype| dtype.name());
    let axes = function.axes.iter().enumerate().map(|(at, axis)| {
        let Range { start, end } = tile.region.0[at];
        let keys =
            tile.keys.as_ref().filter(|(keyed, _)| *keyed == at).map(|(_, keys)| &keys.groups);
        let keys: Option<Vec<_>> =
            keys.map(|keys| (0..end - start).map(|index| keys.get(index)).collect());
        let positions: Option<Vec<_>> =
            axis.positions.is_some().then(|| (start..end).map(|at| axis.position(at)).collect());
        json!({
            "keys": keys,
            "positions": positions,
            "dim": axis.dim,
            "start": start - axis.origin,
            "stop": end - axis.origin,
            "is_core": axis.is_core,
            "groups": tile.groups[at],
            "chunk_length": tile.chunk_shape[at],
        })
    });
    let arguments = function.arguments.iter().zip(&layout.arguments);
    let arguments =
        arguments.map(|(dtype, range)| json!({ "dtype": name(*dtype), "offset": range.start }));
    let results = function.arrays().zip(&layout.results).map(|(array, range)| {
        let (dtype, layers, fill) = (name(array.numpy_type), array.layers, array.fill);
        json!({ "dtype": dtype, "offset": range.start, "layers": layers, "fill_bits": fill })
    });
    let encoding = task.pipeline.encoding();
    json!({
        "axes": axes.collect::<Value>(),
        "held_as": encoding.dtype.name(),
        "missing_bits": encoding.missing.first().filter(|_| !encoding.dtype.is_float()),
        "arguments": arguments.collect::<Value>(),
        "results": results.collect::<Value>(),
        "may_split": !function.needs_exact_blocks,
    })
}

/// Has `child` write the results of `tile`, and starts it again if it crashes.
async fn call(
    function: &TileFunction,
    child: &mut PythonChild,
    tile: &Tile,
    mut request: Value,
) -> Result<(), Failure> {
    let (code, memory_mib) = (&function.code, child.spec().memory_bytes >> 20);
    let fail = |problem: String, details: &str| {
        let ranges = function.axes.iter().zip(&tile.region.0).map(|(axis, indices)| {
            // A tile of periods without time steps has no elements.
            let first = indices.clone().next().map_or(0, |at| axis.position(at));
            let stop = indices.clone().next_back().map_or(0, |at| axis.position(at) + 1);
            format!("{}={first}:{stop}", axis.dim)
        });
        let place = ranges.collect::<Vec<_>>().join(", ");
        failure(function, &format!("{problem}, in the tile {place}"), details)
    };
    let mut crash = None;
    for divisor in BLOCK_DIVISORS {
        request["block_elements"] = (function.block_elements(tile) / divisor).into();
        let (began, deadline) = (Instant::now(), Duration::from_secs(code.timeout_s.into()));
        let response = child.call(&request.to_string(), deadline).await;
        let (status, output) = match response.map(|line| serde_json::from_str(&line)) {
            Ok(Ok(Response::Done { function_s, splits })) => {
                let (call_s, function) = (began.elapsed().as_secs_f64(), code.name.clone());
                Event::FunctionCalled { function, call_s, function_s, splits }.emit();
                return Ok(());
            }
            Ok(Ok(Response::Failed(details))) => return Err(fail("failed".into(), &details)),
            Ok(Err(error)) => return Err(fail("broke the protocol".into(), &error.to_string())),
            Err(ChildError::Start(python, error)) => {
                let details = "Set GRIDSHIFT_PYTHON for the nodes to a Python with its packages.";
                return Err(fail(format!("cannot start {}: {error}", python.display()), details));
            }
            Err(ChildError::TimedOut(output)) => {
                let advice = "Allow more with gridshift.function(func, timeout=SECONDS).";
                let problem = format!("took more than {} s", code.timeout_s);
                return Err(fail(problem, &format!("{output}{advice}")));
            }
            Err(ChildError::Crashed(status, output)) => (status, output),
        };
        let status = status.map_or("it closed its socket".into(), |status| status.to_string());
        Event::FunctionCrashed { function: code.name.clone(), status: status.clone() }.emit();
        let advice = format!(
            "It may use {memory_mib} MiB. Allow more with gridshift.function(func, memory=SIZE)."
        );
        crash = Some(fail(format!("crashed its process ({status})"), &format!("{output}{advice}")));
    }
    Err(crash.expect("there is at least one try"))
}

fn failure(function: &TileFunction, problem: &str, details: &str) -> Failure {
    let name = &function.code.name;
    let lines = details.lines().filter(|line| !line.is_empty());
    let message =
        lines.fold(format!("the function {name} {problem}"), |all, line| all + "\n  " + line);
    Failure { name: Some(name.clone()), ..Failure::new(FailureKind::FunctionFailed, message) }
}
