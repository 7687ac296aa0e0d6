//! Lowering: cuts a logical plan into stages, at each shuffle. It needs no metadata of the source.
//!
//! ```text
//!                     ┌► Aggregate(mean by year) ───────────────────────► Write
//!   Scan ─► Select ───┤                                                     ▲
//!                     └► Aggregate(max by day) ─► Aggregate(mean by year) ──┘
//!
//!   stage 0: the scan and its selection, with two branches (mean by year; max by day)
//!   stage 1: reads branch 1 of stage 0, with one branch (mean by year)
//! ```
//!
//! It applies three standard rewrites. Selections are pushed down into the scan. Equal scans become
//! one stage (common subexpression elimination). Aggregates that differ only in their functions
//! are fused into one branch.
//!
//! Any well-formed plan can be lowered. What the executor cannot run is refused afterwards, in one
//! place: [`LogicalPlan::lower_for_execution`].

use std::collections::BTreeMap;

use gridshift_grid::{InvalidRequest, Isel, LabelQuery, Sel};
use gridshift_reduce::{QuantileMethod, Reduction};
use serde::{Deserialize, Serialize};

use super::{
    LogicalPlan, invalid_operator,
    operator::{Aggregate, FunctionCall, Operator, OperatorId, Scan, Select, Selector},
};
use crate::{ChunkSize, Codec, CountRules, Grouping, Layout};

/// The most branches in a lowered plan. Each copies its selections and chunks, so this bounds the
/// memory of lowering.
const MAX_BRANCHES: usize = 32;
/// The most dimensions that a branch may chunk or reduce: NumPy's limit for an array.
const MAX_DIMS: usize = 64;

/// One scan, and the branches that it feeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoweredStage {
    /// What it reads.
    pub input: StageInput,
    /// Selections by label, in order.
    pub sel: Vec<Sel>,
    /// Selections by index, in order. They are applied after those by label.
    pub isel: Vec<Isel>,
    /// What is computed from the selected elements. There is at least one.
    pub branches: Vec<LoweredBranch>,
}

/// What a stage reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StageInput {
    /// The source, as this scan reads it. Of equal scans it is the first.
    Source(OperatorId),
    /// The output of a branch of an earlier stage, on which this stage therefore depends.
    Branch { stage: usize, branch: usize },
}

/// One computation on a stage's scan: a shuffle into tiles, the reductions of each tile, and how
/// the output is stored. It is as the plan spells it, before it is bound to a variable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LoweredBranch {
    /// The tile length along the dimensions for which the plan gives one.
    pub chunks: BTreeMap<String, ChunkSize>,
    /// The reductions. If empty, the branch is a plain rechunk.
    pub reduce: Vec<Reduction>,
    /// The periods that are reduced one by one. If `None`, the whole selection is one group.
    pub grouping: Option<Grouping>,
    /// The dimensions to reduce. If empty, time.
    pub over: Vec<String>,
    /// How quantiles interpolate between two values.
    pub method: QuantileMethod,
    /// How a cell's count of valid values affects its results.
    pub count_rules: CountRules,
    /// How a rechunk into periods of unequal length is stored.
    pub layout: Layout,
    /// How result chunks are compressed.
    pub codec: Codec,
}

impl LoweredBranch {
    /// Whether it only moves the stored values into other chunks.
    pub fn is_rechunk(&self) -> bool {
        self.reduce.is_empty()
    }

    /// The reductions, with the branch's `method` and `ddof` given to those that take them.
    pub fn reductions(&self) -> Result<Vec<Reduction>, InvalidRequest> {
        let (method, ddof) = (self.method, self.count_rules.ddof);
        let options = [
            (method != QuantileMethod::default()).then(|| ("method", method.to_string())),
            (ddof != 0).then(|| ("ddof", ddof.to_string())),
        ];
        let complete = |reduction: &Reduction| {
            let given = options.iter().flatten();
            let mut taken = given.filter(|(name, _)| reduction.parameter(name).is_some());
            taken.try_fold(reduction.clone(), |it, (name, value)| it.with(name, value))
        };
        self.reduce.iter().map(complete).collect()
    }

    /// The dimension that its grouping names, if it names one.
    pub fn grouped_dim(&self) -> Option<&String> {
        self.grouping.as_ref()?.dim.as_ref()
    }

    /// Whether both reduce, and differ in nothing but their functions.
    fn can_fuse_with(&self, other: &Self) -> bool {
        // No `..` here, so that a new field cannot be ignored by accident.
        let Self { reduce: _, chunks, grouping, over, method, count_rules, layout, codec } = self;
        !self.is_rechunk()
            && !other.is_rechunk()
            && (chunks, grouping, over) == (&other.chunks, &other.grouping, &other.over)
            && (method, count_rules) == (&other.method, &other.count_rules)
            && (layout, codec) == (&other.layout, &other.codec)
    }
}

impl LogicalPlan {
    /// Lowers the plan to what the executor runs: one scan of the source, with one branch.
    pub(crate) fn lower_for_execution(&self) -> Result<(&Scan, LoweredStage), InvalidRequest> {
        let mut stages = self.lower()?;
        let is_chained = stages.iter().any(|it| matches!(it.input, StageInput::Branch { .. }));
        let problem = match (&self.operators[0], stages.len(), stages[0].branches.len()) {
            // The first operator can have no input, and one stage means that all scans are equal.
            (Operator::Scan(scan), 1, 1) => return Ok((scan, stages.remove(0))),
            _ if is_chained => "it selects, rechunks or reduces the output of a reduction",
            (_, 1, _) => "its outputs differ in more than their reduction functions",
            _ => "its outputs scan different variables or selections",
        };
        Err(InvalidRequest::Plan(format!(
            "{problem}, which one job cannot do; split it into several jobs"
        )))
    }

    /// The stages of the plan, each after those that it depends on. There is at least one.
    fn lower(&self) -> Result<Vec<LoweredStage>, InvalidRequest> {
        let mut lowering = Lowering { plan: self, stages: Vec::new(), branches: BTreeMap::new() };
        for (id, operator) in self.operators.iter().enumerate() {
            // An aggregate ends its branch, whatever reads it. A write ends all of its inputs.
            let is_write = matches!(operator, Operator::Write(_));
            for &input in operator.inputs() {
                if is_write || matches!(self.operators[input], Operator::Aggregate(_)) {
                    lowering.end_branch_at(input, id)?;
                }
            }
        }
        Ok(lowering.stages)
    }
}

/// The state of [`LogicalPlan::lower`].
struct Lowering<'a> {
    plan: &'a LogicalPlan,
    stages: Vec<LoweredStage>,
    /// For each aggregate that a later stage reads, the branch that computes it.
    branches: BTreeMap<OperatorId, StageInput>,
}

impl Lowering<'_> {
    /// Adds the branch that ends with the operator `last`, whose output goes to `reader`.
    fn end_branch_at(
        &mut self,
        last: OperatorId,
        reader: OperatorId,
    ) -> Result<(), InvalidRequest> {
        let (stage, mut branch) = self.pipeline_ending_at(last)?;
        let write = match &self.plan.operators[reader] {
            Operator::Write(write) => Some(write),
            _ if self.branches.contains_key(&last) => return Ok(()),
            _ => None,
        };
        if let Some(write) = write {
            (branch.layout, branch.codec) = (write.layout, write.codec);
        }
        let has_same_scan = |it: &LoweredStage| {
            (&it.input, &it.sel, &it.isel) == (&stage.input, &stage.sel, &stage.isel)
        };
        let index = self.stages.iter().position(has_same_scan).unwrap_or(self.stages.len());
        if index == self.stages.len() {
            self.stages.push(stage);
        }
        // A branch that a later stage reads keeps its own functions, since they are its output.
        let is_read = |at| {
            self.branches.values().any(|it| *it == StageInput::Branch { stage: index, branch: at })
        };
        let branches = &mut self.stages[index].branches;
        let fusable =
            (0..branches.len()).find(|&at| !is_read(at) && branches[at].can_fuse_with(&branch));
        match (write, fusable) {
            (Some(_), Some(at)) => branches[at].reduce.append(&mut branch.reduce),
            (Some(_), None) => branches.push(branch),
            (None, _) => {
                self.branches
                    .insert(last, StageInput::Branch { stage: index, branch: branches.len() });
                branches.push(branch);
            }
        }
        if self.stages.iter().map(|it| it.branches.len()).sum::<usize>() > MAX_BRANCHES {
            return Err(InvalidRequest::Plan(format!("it has more than {MAX_BRANCHES} branches")));
        }
        Ok(())
    }

    /// Collects the operators from `last` back to a scan or to an earlier stage's output.
    fn pipeline_ending_at(
        &self,
        last: OperatorId,
    ) -> Result<(LoweredStage, LoweredBranch), InvalidRequest> {
        let (mut chain, mut id) = (Vec::new(), last);
        let input = loop {
            match (&self.plan.operators[id], self.branches.get(&id)) {
                (scan @ Operator::Scan(_), _) => {
                    let first = self.plan.operators.iter().position(|other| other == scan);
                    break StageInput::Source(first.unwrap_or(id));
                }
                (_, Some(output)) if id != last => break *output,
                (operator, _) => {
                    chain.push((id, operator));
                    id = operator.inputs()[0];
                }
            }
        };
        let mut stage =
            LoweredStage { input, sel: Vec::new(), isel: Vec::new(), branches: Vec::new() };
        let mut branch = LoweredBranch::default();
        for (id, operator) in chain.into_iter().rev() {
            match operator {
                Operator::Select(select) => push_down(id, select, &mut stage)?,
                Operator::Rechunk(rechunk) => branch.chunks.extend(rechunk.chunks.clone()),
                Operator::Aggregate(aggregate) => add_aggregate(id, aggregate, &mut branch)?,
                Operator::Scan(_) | Operator::Write(_) => unreachable!("they only end a chain"),
            }
            if branch.chunks.len().max(branch.over.len()) > MAX_DIMS {
                return Err(invalid_operator(
                    id,
                    format!("it names more than {MAX_DIMS} dimensions"),
                ));
            }
        }
        Ok((stage, branch))
    }
}

/// Makes `select` part of the stage's scan.
fn push_down(
    id: OperatorId,
    select: &Select,
    stage: &mut LoweredStage,
) -> Result<(), InvalidRequest> {
    let dim = select.dim.clone();
    let wanted = match select.by.clone() {
        Selector::Indices(start, stop) => {
            stage.isel.push(Isel { dim, start, stop });
            return Ok(());
        }
        Selector::Label(label) => LabelQuery::Label(label),
        Selector::Between(first, last) => LabelQuery::Between(first, last),
        Selector::Nearest(label) => LabelQuery::Nearest(label),
    };
    if stage.isel.iter().any(|isel| isel.dim == dim) {
        let problem = format!("`{dim}` is already selected by index; select by label first");
        return Err(invalid_operator(id, problem));
    }
    stage.sel.push(Sel { dim, wanted });
    Ok(())
}

fn add_aggregate(
    id: OperatorId,
    aggregate: &Aggregate,
    branch: &mut LoweredBranch,
) -> Result<(), InvalidRequest> {
    // No `..` here, so that a new field cannot be ignored by accident.
    let Aggregate { input: _, grouping, over, functions, method, ddof, min_count } = aggregate;
    if functions.is_empty() {
        return Err(invalid_operator(id, "it has no function"));
    }
    if let Some(FunctionCall { name, .. }) = functions.iter().find(|it| !it.inputs.is_empty()) {
        let problem = format!("`{name}` cannot be given inputs; choose its variables in the scan");
        return Err(invalid_operator(id, problem));
    }
    for (name, is_set) in [("method", *method != QuantileMethod::default()), ("ddof", *ddof != 0)] {
        if is_set && functions.iter().any(|function| function.parameters.contains_key(name)) {
            let problem = format!("`{name}` is given both for one function and for all of them");
            return Err(invalid_operator(id, problem));
        }
    }
    branch.reduce = functions.iter().map(FunctionCall::resolve).collect::<Result<_, _>>()?;
    branch.grouping.clone_from(grouping);
    branch.over.clone_from(over);
    branch.method = *method;
    branch.count_rules = CountRules { ddof: *ddof, min_count: *min_count };
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn aggregate(input: usize, function: &str, period: &str) -> Value {
        let functions = [json!({"name": function})];
        json!({"op": "aggregate", "input": input, "grouping": {"period": period}, "functions": functions})
    }

    /// A line for each stage: what it reads, and the functions of each branch.
    fn stages(operators: &[Value]) -> Vec<String> {
        let text = json!({"version": 1, "operators": operators}).to_string();
        let describe = |stage: &LoweredStage| {
            let names =
                |it: &LoweredBranch| it.reduce.iter().map(Reduction::to_string).collect::<Vec<_>>();
            let branches: Vec<_> = stage.branches.iter().map(|it| names(it).join("+")).collect();
            match stage.input {
                StageInput::Source(_) => format!("source: {}", branches.join(", ")),
                StageInput::Branch { stage, branch } => {
                    format!("{stage}.{branch}: {}", branches.join(", "))
                }
            }
        };
        LogicalPlan::from_json(&text).unwrap().lower().unwrap().iter().map(describe).collect()
    }

    #[test]
    fn equal_scans_are_shared_and_compatible_aggregates_are_fused() {
        let operators = [
            json!({"op": "scan"}),
            json!({"op": "scan"}),
            aggregate(0, "mean", "year"),
            aggregate(1, "max", "month"),
            aggregate(1, "median", "year"),
            json!({"op": "write", "inputs": [2, 3, 4, 0]}),
        ];
        assert_eq!(stages(&operators), ["source: mean+median, max, "]);
    }

    #[test]
    fn a_step_that_two_others_read_is_one_branch_on_which_they_depend() {
        let operators = [
            json!({"op": "scan"}),
            aggregate(0, "max", "day"),
            json!({"op": "select", "input": 1, "dim": "time", "by": {"label": "2019"}}),
            aggregate(2, "median", "year"),
            aggregate(1, "sum", "year"),
            aggregate(0, "min", "day"),
            json!({"op": "write", "inputs": [3, 4, 5]}),
        ];
        assert_eq!(stages(&operators), ["source: max, min", "0.0: median", "0.0: sum"]);
    }
}
