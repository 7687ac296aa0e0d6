//! `gridshift compute`: the result of a request on stdout, for the Python package.
//!
//! It prints lines of JSON: any number with `progress`, and then the answer. That either says why the
//! request is `declined`, or lists the `arrays` whose elements follow the line.
//!
//! A large result is striped over several streams, so that as many cores copy it (journal 2130). The
//! first is stdout. The others are sockets that are passed over stdout, before the answer's line. Each
//! stream has its part of the first array, then its part of the second, and so on.

use std::{
    io::{self, Write, stdout},
    os::unix::net::UnixStream,
    thread,
};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use gridshift_cluster::reports::in_base64;
use gridshift_grid::Region;
use gridshift_in_memory::{Answer, AnswerArray, Budget, Declined, Question};
use gridshift_runtime::send_descriptor;
use gridshift_storage::Location;
use serde_json::json;

use crate::{
    metadata_limit,
    options::{NodeArgs, RequestArgs},
    output::{ExitState, Output},
};

/// A stream is worth its two threads if it carries this much.
const MIN_STREAM_BYTES: u64 = 4 << 20;
/// So many streams use all of a machine's memory bandwidth.
const MAX_STREAMS: usize = 16;

#[derive(Args)]
pub struct ComputeCommand {
    source: Location,
    /// Decline a request that reads more than this
    #[arg(long, value_name = "SIZE")]
    max_input: ByteSize,
    /// Run a user's function here, and do not decline it
    #[arg(long)]
    functions: bool,
    #[command(flatten)]
    request: RequestArgs,
    #[command(flatten)]
    node: NodeArgs,
    /// The chunks of the plan's large literals, which `serve` receives beside the arguments.
    #[arg(skip)]
    pub attachments: Vec<Vec<u8>>,
}

impl ComputeCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let (request, node) = (self.request.into_plan(&self.source)?, self.node.resolve(1));
        let budget = Budget {
            memory_bytes: node.memory_bytes,
            threads: node.threads,
            input_bytes: self.max_input.0,
            settle_time: node.sharing.settle_time,
            calls_functions: self.functions,
        };
        let attachments = self.attachments.into_iter().map(Into::into).collect();
        let planning = Question::plan(&self.source, &request, attachments, budget);
        let progress = |done, planned| output.answer(&json!({ "progress": [done, planned] }), "");
        let answer = match metadata_limit::within(&self.source, output, planning).await? {
            Ok(question) => question.answer(progress).await,
            Err(declined) => Err(declined),
        };
        match answer {
            Ok(answer) => print(answer, budget.threads, output)?,
            Err(Declined::FunctionFailed(failure)) => {
                output.answer(&json!({ "function_failed": { "failure": failure } }), &failure);
            }
            Err(declined) => {
                let is_internal = matches!(declined, Declined::Internal(_));
                let report =
                    json!({ "declined": declined.to_string(), "is_internal": is_internal });
                output.answer(&report, declined);
            }
        }
        Ok(ExitState::Done)
    }
}

/// An array of the answer, and the slabs in which it is written.
struct Striped {
    array: AnswerArray,
    slabs: Vec<Region>,
}

impl Striped {
    /// The slabs that go over one `stream` of so many `streams`.
    fn part(&self, stream: usize, streams: usize) -> &[Region] {
        let edge = |stream| self.slabs.len() * stream / streams;
        &self.slabs[edge(stream)..edge(stream + 1)]
    }

    fn bytes(&self, slabs: &[Region]) -> u64 {
        slabs.iter().map(Region::elements).sum::<u64>() * self.array.values.dtype().bytes() as u64
    }

    fn describe(&self, streams: usize) -> serde_json::Value {
        let AnswerArray { group, name, dims, values } = &self.array;
        let part_bytes: Vec<_> =
            (0..streams).map(|at| self.bytes(self.part(at, streams))).collect();
        json!({
            "group": group,
            "name": name,
            "dims": dims,
            "shape": values.shape(),
            "dtype": values.dtype().to_string(),
            "part_bytes": part_bytes,
        })
    }
}

fn print(answer: Answer, threads: usize, output: Output) -> io::Result<()> {
    let Answer { metadata, arrays, warnings } = answer;
    let striped = |array: AnswerArray| Striped { slabs: array.values.slabs(), array };
    let arrays: Vec<_> = arrays.into_iter().filter(|_| output.json).map(striped).collect();
    let bytes: u64 = arrays.iter().map(|array| array.bytes(&array.slabs)).sum();
    let wanted = ((bytes / MIN_STREAM_BYTES) as usize).min(threads).min(MAX_STREAMS);
    let sockets: Vec<_> = (1..wanted).map_while(|_| pass_socket().ok()).collect();
    let streams = 1 + sockets.len();
    let described: Vec<_> = arrays.iter().map(|array| array.describe(streams)).collect();
    output.answer(
        &json!({ "objects": in_base64(metadata), "arrays": described, "warnings": warnings }),
        "the result is printed only with --json",
    );
    let write = &|stream, mut out: &mut dyn Write| {
        for striped in &arrays {
            striped.array.values.write_to(striped.part(stream, streams), &mut out)?;
        }
        out.flush()
    };
    thread::scope(|scope| {
        for (stream, mut socket) in (1..).zip(sockets) {
            // After any failure the socket closes, and so the reader finds its part cut short.
            thread::Builder::new().spawn_scoped(scope, move || write(stream, &mut socket)).ok();
        }
        write(0, &mut stdout().lock())
    })
}

/// A new socket, whose other end has gone to the reader of stdout.
fn pass_socket() -> io::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    send_descriptor(&stdout(), &theirs)?;
    Ok(ours)
}
