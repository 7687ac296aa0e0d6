//! `gridshift reductions`: the registry, for people and for the Python package.

use gridshift_reduce::{REDUCTIONS, ReductionSpec};
use serde_json::json;

use crate::output::{ExitState, Output};

/// Lists the reductions that a request can use. With `--json` it prints every declaration.
pub fn list(output: Output) -> ExitState {
    let mut lines = Vec::new();
    for spec in ReductionSpec::available() {
        lines.push(format!("{:<22} {}", spec.usage(), spec.help));
        for parameter in spec.parameters {
            let default =
                parameter.default.map(|value| format!(" [default: {value}]")).unwrap_or_default();
            lines.push(format!("{:<24} {} is {}{default}", "", parameter.name, parameter.help));
        }
    }
    lines.push("\nA parameter with a default is given by name: --reduce std:ddof=1".into());
    output.answer(&json!({ "reductions": REDUCTIONS }), lines.join("\n"));
    ExitState::Done
}
