//! Random concatenations. Each has the values of a simpler formula.

use serde_json::{Value, json};

/// A way to take an operand apart, and to put it together again.
#[derive(Clone, Debug, PartialEq)]
pub enum Concatenation {
    /// Time is cut at these edges, under another name. Every second stretch is transposed, and if
    /// `has_maps` it is also decoded.
    Stretches { edges: Vec<u64>, has_maps: bool },
    /// The even steps of so many are followed by the odd ones, and are then sorted again.
    Interleaved(u64),
    /// The operand, twice it and four times it are members, of which the median is taken.
    Members,
}

impl Concatenation {
    /// The most parts that may read one chunk of the operand.
    pub fn parts(&self) -> usize {
        match self {
            Self::Stretches { edges, .. } => edges.len() - 1,
            Self::Interleaved(_) => 2,
            Self::Members => 3,
        }
    }

    /// The last operator of this concatenation of the operator `input`. The others are added.
    pub fn operator(&self, operators: &mut Vec<Value>, input: usize) -> Value {
        let mut add = |operator| {
            operators.push(operator);
            operators.len() - 1
        };
        let relabel = |input, change| json!({"op": "relabel", "inputs": [input], "change": change});
        let take = |input, runs: Value| json!({"op": "take", "inputs": [input], "dim": "time", "positions": {"time": runs}});
        let unlabelled = match self {
            Self::Stretches { edges, has_maps } => {
                let (renamed, mut parts) =
                    (add(relabel(input, json!({"rename": {"time": "step"}}))), vec![]);
                for ends in edges.windows(2) {
                    let mut part = add(
                        json!({"op": "select", "input": renamed, "dim": "step", "by": {"indices": ends}}),
                    );
                    if parts.len() % 2 == 1 {
                        part = add(relabel(part, json!({"transpose": ["lon"]})));
                        if *has_maps {
                            part =
                                add(json!({"op": "map", "inputs": [part], "expr": [{"input": 0}]}));
                        }
                    }
                    parts.push(part);
                }
                let joined = add(json!({"op": "concat", "inputs": parts, "dim": "step"}));
                add(relabel(joined, json!({"rename": {"step": "time"}})))
            }
            &Self::Interleaved(steps) => {
                let even = steps.div_ceil(2);
                let parts =
                    [[0, 2, even], [1, 2, steps / 2]].map(|run| add(take(input, json!([run]))));
                let joined = add(json!({"op": "concat", "inputs": parts, "dim": "time"}));
                let pairs = (0..even).map(|pair| json!([pair, even, (steps - 2 * pair).min(2)]));
                add(take(joined, pairs.collect()))
            }
            Self::Members => {
                let expr = json!([{"input": 0}, {"call": ["add", [0, 0]]}]);
                let twice = add(json!({"op": "map", "inputs": [input], "expr": expr}));
                let members =
                    [add(json!({"op": "map", "inputs": [twice], "expr": expr})), input, twice];
                let joined = add(json!({"op": "concat", "inputs": members, "dim": "member"}));
                return json!({"op": "aggregate", "inputs": [joined], "over": ["member"], "functions": [{"name": "median"}]});
            }
        };
        json!({"op": "relabel", "inputs": [unlabelled, input], "change": {"assign": ["time"]}})
    }
}
