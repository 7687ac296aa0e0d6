//! The logical plan: what a request computes, as a graph of operators (journal 057).
//!
//! `docs/extending.md` shows how to add an operator.

mod dot;
mod json;
mod json_scalar;
pub(crate) mod literal;
mod memory;
pub mod operator;
mod relabel;
pub(crate) mod seams;
mod weights;

use std::collections::BTreeSet;

use gridshift_grid::InvalidRequest;

use self::operator::{
    Aggregate, Change, Function, Lookup, Operator, OperatorId, Rechunk, Relabel, Scan, Select,
    Selector, Write,
};
use crate::options::ChunkSize;

/// What a request computes: a directed acyclic graph of operators, which ends in one `Write`.
///
/// Clients submit it, and job records keep it. The job's source and DEST are given beside it,
/// like the parameters of a prepared statement, so one plan runs on any archive.
///
/// The operators are in topological order: each reads only from earlier ones. Every way to make a
/// plan checks that, so a value of this type is always a well-formed graph within the limits.
///
/// ```
/// use gridshift_plan::LogicalPlan;
///
/// let plan = LogicalPlan::from_json(r#"{"version": 3, "operators": [
///     {"op": "scan", "variables": ["t2m"]},
///     {"op": "aggregate", "inputs": [0], "grouping": {"period": "year"},
///      "functions": [{"name": "quantile", "parameters": {"q": [0.9]}}]},
///     {"op": "write", "outputs": [{"input": 1}]}
/// ]}"#)?;
/// assert_eq!(plan.variables(), Some(vec!["t2m"]));
/// # Ok::<(), gridshift_grid::InvalidRequest>(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct LogicalPlan {
    operators: Vec<Operator>,
}

impl LogicalPlan {
    /// The version of the JSON format. Raise it only when saved plans would change their meaning.
    /// New operators and optional fields do not need that.
    pub const VERSION: u32 = 3;
    /// Raise it, here and in Python, when Python has turned labels into wrong positions or weights.
    /// Saved plans that hold such work are then refused, and all others still run (journal 3600).
    pub const REVISION: u32 = 1;
    /// The longest JSON text that is parsed, apart from the data of attached literals.
    pub const MAX_JSON_BYTES: usize = 6 << 20;
    /// The most operators in a plan. It has room for 2,048 arrays whose labels are all checked.
    pub const MAX_OPERATORS: usize = 16_384;
    /// The most operators in a row, since planning recurses once for each. Those that only check a
    /// digest or relabel make no step, and do not count.
    pub const MAX_DEPTH: usize = 256;

    /// Makes a plan of `operators`, or says why they are not a well-formed graph.
    pub fn new(operators: Vec<Operator>) -> Result<Self, InvalidRequest> {
        let is_step = |operator: &Operator| {
            !matches!(
                operator,
                Operator::Select(Select { by: Selector::Digest(_), .. }) | Operator::Relabel(_)
            )
        };
        check_operator_count(operators.len())?;
        let (mut is_read, mut depths) = (vec![false; operators.len()], vec![0; operators.len()]);
        for (id, operator) in operators.iter().enumerate() {
            if matches!(operator, Operator::Write(_)) != (id + 1 == operators.len()) {
                return Err(invalid_operator(id, "a plan must have one write, and end with it"));
            }
            for input in operator.inputs() {
                if input >= id {
                    let problem = format!("its input {input} is not an earlier operator");
                    return Err(invalid_operator(id, problem));
                }
                is_read[input] = true;
                depths[id] = depths[id].max(depths[input]);
            }
            depths[id] += usize::from(is_step(operator));
            if depths[id] > Self::MAX_DEPTH {
                let (depth, max) = (depths[id], Self::MAX_DEPTH);
                let problem = format!("it has {depth} operators in a row, and may have {max}");
                return Err(InvalidRequest::Plan(problem));
            }
        }
        match is_read.iter().position(|is_read| !is_read) {
            Some(id) if id + 1 < operators.len() => {
                Err(invalid_operator(id, "no other operator has it as an input"))
            }
            Some(0) => Err(invalid_operator(0, "it has no input to write")),
            _ => Ok(Self { operators }),
        }
    }

    /// The operators, in topological order. An [`OperatorId`] is an index into them.
    pub fn operators(&self) -> &[Operator] {
        &self.operators
    }

    /// The last operator.
    pub(crate) fn write(&self) -> &Write {
        let Some(Operator::Write(write)) = self.operators.last() else {
            unreachable!("a plan ends with a write")
        };
        write
    }

    /// How many outputs the plan writes.
    pub fn output_count(&self) -> usize {
        self.write().outputs.len()
    }

    /// The same plan, which writes of the `outputs` with these numbers only what `by` selects along `dim`.
    pub fn selecting(
        &self,
        outputs: &[usize],
        dim: &str,
        by: &Selector,
    ) -> Result<Self, InvalidRequest> {
        let (mut operators, mut write) = (self.operators.clone(), self.write().clone());
        operators.pop();
        for &output in outputs {
            let input = std::mem::replace(&mut write.outputs[output].input, operators.len());
            operators.push(Operator::Select(Select::new(input, dim, by.clone())));
        }
        operators.push(Operator::Write(write));
        Self::new(operators)
    }

    /// Whether the plan runs a user's code.
    pub fn has_users_code(&self) -> bool {
        let is_users = |operator: &Operator| matches!(operator, Operator::Function(function) if !function.code.is_method());
        self.operators.iter().any(is_users)
    }

    /// Whether the plan runs Python: a user's code, or a method of xarray.
    pub fn has_functions(&self) -> bool {
        self.operators.iter().any(|operator| matches!(operator, Operator::Function(_)))
    }

    /// The name of a function that has no version. Only its user can know whether it has changed, so
    /// such a request differs from every other: no job resumes or joins it (journal 1100).
    pub fn unversioned_function(&self) -> Option<&str> {
        self.operators.iter().find_map(|operator| match operator {
            Operator::Function(function) if function.code.version.is_none() => {
                Some(function.code.name.as_str())
            }
            _ => None,
        })
    }

    /// The plan without its functions' pickles and limits, for a history or a log. A pickle is long, may
    /// hold secrets, and differs from one Python process to the next.
    #[must_use]
    pub fn without_pickles(&self) -> Self {
        let mut plan = self.clone();
        for operator in &mut plan.operators {
            if let Operator::Function(function) = operator {
                function.code = function.code.identity();
            }
        }
        plan
    }

    /// Whether the plan takes extremes, and may keep them in their input's type: its result is
    /// compact, or stores none of them as it is.
    pub(crate) fn has_narrow_extremes(&self) -> bool {
        let is_extreme = |operator: &Operator| {
            matches!(operator, Operator::Aggregate(Aggregate { functions, .. })
                if functions.iter().any(|function| ["min", "max", "first", "last"].contains(&&*function.name)))
        };
        let is_stored = |mut id: OperatorId| loop {
            match &self.operators[id] {
                operator @ Operator::Aggregate(_) => return is_extreme(operator),
                selection @ (Operator::Select(_)
                | Operator::Take(_)
                | Operator::Rechunk(_)
                | Operator::Relabel(_)) => {
                    id = selection.inputs()[0];
                }
                _ => return false,
            }
        };
        let Write { compact, outputs, .. } = self.write();
        self.operators.iter().any(is_extreme)
            && (*compact || !outputs.iter().any(|output| is_stored(output.input)))
    }

    /// The variables that the plan scans in the job's own source. `None` if it leaves the choice to
    /// the source.
    pub fn variables(&self) -> Option<Vec<&str>> {
        self.variables_in(None)
    }

    /// Like [`Self::variables`], for any `source`.
    pub fn variables_in(&self, source: Option<&str>) -> Option<Vec<&str>> {
        let mut names = Vec::new();
        for scan in self.scans().filter(|scan| scan.source.as_deref() == source) {
            if scan.variables.is_empty() {
                return None;
            }
            names.extend(scan.variables.iter().map(String::as_str));
        }
        Some(names)
    }

    fn scans(&self) -> impl Iterator<Item = &Scan> {
        self.operators.iter().filter_map(|operator| match operator {
            Operator::Scan(scan) => Some(scan),
            _ => None,
        })
    }

    /// The units that variables must have, by their [qualified names](literal::qualified_name).
    pub fn required_units(&self) -> Vec<(String, String)> {
        let each = self.scans().flat_map(|scan| scan.units.iter().map(move |units| (scan, units)));
        each.map(|(scan, (name, units))| {
            (literal::qualified_name(scan.source.as_deref(), name), units.clone())
        })
        .collect()
    }

    /// The sources that the plan names, beside the job's own.
    pub fn other_sources(&self) -> BTreeSet<&str> {
        self.scans().filter_map(|scan| scan.source.as_deref()).collect()
    }

    /// Each mention of another source, so that it can be replaced by the place that it leads to.
    pub fn other_sources_mut(&mut self) -> impl Iterator<Item = &mut String> {
        self.operators.iter_mut().filter_map(|operator| match operator {
            Operator::Scan(scan) => scan.source.as_mut(),
            _ => None,
        })
    }

    /// The dimensions whose labels planning needs, so that undecodable dates on them are an error.
    /// `None` if it may need any, because a grouping names no dimension, or one is renamed.
    pub fn labelled_dims(&self) -> Option<Vec<&str>> {
        let mut dims = Vec::new();
        for operator in &self.operators {
            if let Operator::Aggregate(Aggregate { blocks, .. }) = operator {
                dims.extend(blocks.keys().map(String::as_str));
            }
            match operator {
                Operator::Relabel(Relabel {
                    change: Change::Rename(_) | Change::Swap(_), ..
                }) => return None,
                Operator::Select(Select {
                    by: Selector::Indices(..) | Selector::Digest(_),
                    ..
                })
                | Operator::Aggregate(Aggregate { grouping: None, .. })
                | Operator::Scan(_)
                | Operator::Literal(_)
                | Operator::Labels(_)
                | Operator::Take(_)
                | Operator::Concat(_)
                | Operator::Map(_)
                | Operator::Series(_)
                | Operator::Function(Function { grouping: None, .. })
                | Operator::Pick(_)
                | Operator::SparseWeights(_)
                | Operator::Dot(_)
                | Operator::Relabel(_)
                | Operator::Write(_) => {}
                Operator::Select(Select { dim, .. }) => dims.push(dim.as_str()),
                Operator::Lookup(Lookup { on, dim, .. }) => dims.extend([on.as_str(), dim]),
                Operator::Rechunk(Rechunk { chunks, .. }) => {
                    let periods =
                        chunks.iter().filter(|(_, size)| matches!(size, ChunkSize::Period(_)));
                    dims.extend(periods.map(|(dim, _)| dim.as_str()));
                }
                Operator::Aggregate(Aggregate { grouping: Some(grouping), .. })
                | Operator::Function(Function { grouping: Some(grouping), .. }) => {
                    dims.push(grouping.dim.as_deref()?);
                }
            }
        }
        Some(dims)
    }
}

/// Refuses a plan of `count` operators if it is too long.
fn check_operator_count(count: usize) -> Result<(), InvalidRequest> {
    let max = LogicalPlan::MAX_OPERATORS;
    if (1..=max).contains(&count) {
        return Ok(());
    }
    Err(InvalidRequest::Plan(format!("it has {count} operators, and may have 1 to {max}")))
}

pub(crate) fn invalid_operator(id: OperatorId, problem: impl std::fmt::Display) -> InvalidRequest {
    InvalidRequest::Plan(format!("operator {id}: {problem}"))
}

/// Refuses a name that could not be a node of a Zarr hierarchy.
pub(crate) fn check_name(id: OperatorId, name: &str) -> Result<(), InvalidRequest> {
    /// The longest name of a folder on common file systems.
    const MAX_NAME_BYTES: usize = 255;

    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.chars().any(|letter| letter != '.')
        && !name.chars().any(|letter| letter == '/' || letter.is_control())
        && !name.starts_with("__")
        && name != "zarr.json";
    let problem = || format!("`{}` cannot name an array or a group in Zarr", name.escape_debug());
    if is_valid { Ok(()) } else { Err(invalid_operator(id, problem())) }
}
