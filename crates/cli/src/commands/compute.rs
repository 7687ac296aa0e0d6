//! `gridshift compute`: the result of a request on stdout, for the Python package.
//!
//! It prints lines of JSON: any number with `progress`, and then the answer. That either says why the
//! request is `declined`, or lists the `arrays` whose elements follow the line.

use std::io::{Write, stdout};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use gridshift_in_memory::{Answer, AnswerArray, Budget, Question};
use gridshift_storage::Location;
use serde_json::json;

use super::schema::in_base64;
use crate::{
    metadata_limit,
    options::{NodeArgs, RequestArgs},
    output::{ExitState, Output},
};

#[derive(Args)]
pub struct ComputeCommand {
    source: Location,
    /// Decline a request that reads more than this
    #[arg(long, value_name = "SIZE")]
    max_input: ByteSize,
    #[command(flatten)]
    request: RequestArgs,
    #[command(flatten)]
    node: NodeArgs,
}

impl ComputeCommand {
    pub async fn execute(self, output: Output) -> Result<ExitState> {
        let (request, node) = (self.request.into_plan(&self.source)?, self.node.resolve(1));
        let budget = Budget {
            memory_bytes: node.memory_bytes,
            threads: node.threads,
            input_bytes: self.max_input.0,
            settle_time: node.sharing.settle_time,
        };
        let planning = Question::plan(&self.source, &request, budget);
        let progress = |done, planned| output.answer(&json!({ "progress": [done, planned] }), "");
        let answer = match metadata_limit::within(&self.source, output, planning).await? {
            Ok(question) => question.answer(progress).await,
            Err(declined) => Err(declined),
        };
        match answer {
            Ok(answer) => print(answer, output)?,
            Err(declined) => output.answer(&json!({ "declined": declined.to_string() }), declined),
        }
        Ok(ExitState::Done)
    }
}

fn print(Answer { metadata, arrays, warnings }: Answer, output: Output) -> std::io::Result<()> {
    let describe = |AnswerArray { group, name, dims, values }: &AnswerArray| {
        let (shape, dtype) = (values.shape(), values.dtype().to_string());
        json!({ "group": group, "name": name, "dims": dims, "shape": shape, "dtype": dtype })
    };
    let described: Vec<_> = arrays.iter().map(describe).collect();
    output.answer(
        &json!({ "objects": in_base64(metadata), "arrays": described, "warnings": warnings }),
        "the result is printed only with --json",
    );
    let mut stdout = stdout().lock();
    for array in arrays.iter().filter(|_| output.json) {
        array.values.write_to(&mut stdout)?;
    }
    stdout.flush()
}
