//! One call of a function on one tile, in a Python child. `function.py` is the child's side.

use std::{ops::Range, time::Duration};

use gridshift_events::Event;
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::Tile;
use gridshift_reduce::TileFunction;
use gridshift_runtime::{ChildError, ChildSpec, PythonChild};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::Task;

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

/// One tile, and where its arguments and its results lie in a child's shared memory.
pub struct TileCall {
    pub(super) tile: Tile,
    arguments: Vec<Range<usize>>,
    results: Vec<Range<usize>>,
    bytes: u64,
}

impl TileCall {
    /// The call of `function`, which is that of `task`, on `tile`.
    pub fn new(task: &Task, function: &TileFunction, tile: Tile) -> Self {
        let mut bytes = 0;
        let mut place = |len: u64| {
            let start = bytes;
            bytes = (start + len).next_multiple_of(ALIGNMENT);
            start as usize..(start + len) as usize
        };
        let argument_bytes = tile.region.elements() * task.pipeline.encoding().dtype.bytes() as u64;
        let arguments = (0..function.shuffled_arrays()).map(|_| place(argument_bytes)).collect();
        let results = function.arrays().map(|array| place(array.chunk_bytes(&tile))).collect();
        // Rounded up, so that a leap year's tiles usually fit the children of the year before.
        let bytes = bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(1));
        Self { tile, arguments, results, bytes }
    }

    /// The memory into which each argument is to be gathered. `None` if the tile has no elements.
    pub fn arguments<'a>(&self, child: &'a mut PythonChild) -> Option<Vec<&'a mut [u8]>> {
        let stride = self.arguments[0].len().next_multiple_of(ALIGNMENT as usize);
        let parts = (stride > 0).then(|| child.shared().chunks_mut(stride))?;
        Some(parts.zip(&self.arguments).map(|(part, range)| &mut part[..range.len()]).collect())
    }

    /// Copies those of the function's results that are outputs of `task` to their `chunks`.
    pub fn copy_outputs(&self, task: &Task, child: &mut PythonChild, chunks: &mut [&mut [u8]]) {
        for (chunk, &number) in chunks.iter_mut().zip(&task.pipeline.program.outputs) {
            chunk.copy_from_slice(&child.shared()[self.results[number].clone()]);
        }
    }

    /// Has `child` write the results of `tile`, and starts it again if it crashes.
    pub async fn run(
        &self,
        task: &Task,
        function: &TileFunction,
        child: &mut PythonChild,
    ) -> Result<(), Failure> {
        let (tile, mut request) = (&self.tile, request(task, function, self));
        let (code, memory_mib) = (&function.code, child.spec().memory_bytes >> 20);
        let fail = |problem: String, details: &str| {
            let axes = function.axes.iter().zip(&tile.region.0);
            let ranges = axes.skip((!function.packed.is_empty()).into()).map(|(axis, indices)| {
                // A tile of periods without time steps has no elements.
                let first = indices.clone().next().map_or(0, |at| axis.position(at));
                let stop = indices.clone().next_back().map_or(0, |at| axis.position(at) + 1);
                format!("{}={first}:{stop}", axis.dim)
            });
            let packed = function.packed.iter().map(|(dim, len)| format!("{dim}=0:{len}"));
            let place = packed.chain(ranges).collect::<Vec<_>>().join(", ");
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
                Ok(Err(error)) => {
                    return Err(fail("broke the protocol".into(), &error.to_string()));
                }
                Err(ChildError::Start(python, error)) => {
                    let details =
                        "Set GRIDSHIFT_PYTHON for the nodes to a Python with its packages.";
                    return Err(fail(
                        format!("cannot start {}: {error}", python.display()),
                        details,
                    ));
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
            crash =
                Some(fail(format!("crashed its process ({status})"), &format!("{output}{advice}")));
        }
        Err(crash.expect("there is at least one try"))
    }
}

/// The child that can call `function` on any tile of `task`, which belongs to this `job`.
pub fn child_spec(task: &Task, function: &TileFunction, job: u64) -> ChildSpec {
    let largest = task.sub_shuffle.largest_tile();
    let code = &function.code;
    let spec = ChildSpec {
        owner: (job, task.sub_shuffle.stage),
        program: include_str!("function.py"),
        import_bytes: code.memory_bytes,
        memory_bytes: function.memory_bytes(&largest),
        shared_bytes: TileCall::new(task, function, largest).bytes,
        ..ChildSpec::default()
    };
    // A method needs no grant, so its plan names no program and no module, and its child cannot unpickle.
    if code.is_method() {
        let loader = include_str!("../../../../python/gridshift/udf/methods.py");
        return ChildSpec {
            loader,
            code: code.method.to_string(),
            imports: vec!["xarray".into()],
            ..spec
        };
    }
    ChildSpec {
        python: code.python.clone(),
        loader: include_str!("pickled.py"),
        code: code.pickle.to_string(),
        imports: code.imports.clone(),
        ..spec
    }
}

/// The memory of one child of `task`, shared and private. Zero if the task calls no function.
pub fn child_bytes(task: &Task, largest: &Tile) -> u64 {
    task.pipeline.program.function.as_ref().map_or(0, |function| {
        TileCall::new(task, function, largest.clone()).bytes + function.memory_bytes(largest)
    })
}

/// All that the child must know about `tile`. `function.py` reads it.
fn request(task: &Task, function: &TileFunction, call: &TileCall) -> Value {
    let tile = &call.tile;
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
    let arguments = function.arguments.iter().zip(call.arguments.iter().cycle());
    let arguments = arguments.map(|(argument, range)| {
        json!({ "dtype": name(argument.dtype), "dims": argument.dims, "offset": range.start })
    });
    let results = function.arrays().zip(&call.results).map(|(array, range)| {
        let (dtype, layers, fill) = (name(array.numpy_type), array.layers, array.fill);
        json!({ "dtype": dtype, "offset": range.start, "layers": layers, "fill_bits": fill })
    });
    let encoding = task.pipeline.encoding();
    json!({
        "axes": axes.collect::<Value>(),
        "packed": function.packed,
        "held_as": encoding.dtype.name(),
        "missing_bits": encoding.missing.first().filter(|_| !encoding.dtype.is_float()),
        "arguments": arguments.collect::<Value>(),
        "results": results.collect::<Value>(),
        "may_split": !function.needs_exact_blocks,
    })
}

pub(super) fn failure(function: &TileFunction, problem: &str, details: &str) -> Failure {
    let name = &function.code.name;
    let lines = details.lines().filter(|line| !line.is_empty());
    let message =
        lines.fold(format!("the function {name} {problem}"), |all, line| all + "\n  " + line);
    Failure { name: Some(name.clone()), ..Failure::new(FailureKind::FunctionFailed, message) }
}

#[cfg(test)]
mod fuzz {
    use gridshift_fuzz::{for_each_mutation, within};

    #[test]
    fn responses() {
        let seeds = [r#"{"done":{"function_s":0.5,"splits":2}}"#, r#"{"failed":"Traceback\n"}"#];
        for_each_mutation!(&seeds.map(Vec::from), |input: &[u8]| {
            within(1 << 20, || serde_json::from_slice::<super::Response>(input).is_ok())
        });
    }
}
