//! Random concatenations. Each has the values of a simpler formula.

use gridshift_grid::Period;
use rand::{Rng, RngExt};
use serde_json::{Value, json};

use super::{Scenario, formula::Formula, random::pick};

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

impl Scenario {
    /// Like [`Self::draw_with_formulas`], but each request relabels and concatenates.
    pub fn draw_with_concatenations(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![draw(rng, workload.hours)];
        })
    }
}

/// A concatenation of hours or of daily maxima, reduced or as it is.
fn draw(rng: &mut impl Rng, hours: u64) -> Formula {
    let daily = Formula::OverTime("max", Some(Period::Day), Formula::Input.into());
    let (operand, steps) =
        if rng.random_ratio(1, 3) { (daily, hours.div_ceil(24)) } else { (Formula::Input, hours) };
    let mut edges: Vec<_> = (0..3).map(|_| rng.random_range(0..steps)).chain([0, steps]).collect();
    edges.sort_unstable();
    edges.dedup();
    let how = match rng.random_range(0..4) {
        0 => Concatenation::Members,
        1 if steps > 1 => Concatenation::Interleaved(steps),
        _ => Concatenation::Stretches { edges, has_maps: rng.random() },
    };
    let joined = Formula::Concatenated(how, operand.into());
    match pick(rng, [None, Some("max"), Some("sum"), Some("median"), Some("quantile")]) {
        Some(name) => {
            Formula::OverTime(name, pick(rng, [None, Some(Period::Month)]), joined.into())
        }
        None => joined,
    }
}

impl Concatenation {
    /// The formula that has the values of this concatenation of `operand`.
    pub fn equivalent(&self, operand: &Formula) -> Formula {
        let twice = Formula::Binary("add", operand.clone().into(), operand.clone().into());
        if *self == Self::Members { twice } else { operand.clone() }
    }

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
