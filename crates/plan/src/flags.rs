//! The request flags of the command line, which are only a short way to write a plan.

use std::{collections::BTreeMap, fmt, slice, str::FromStr};

use gridshift_failure::{Flag, message};
use gridshift_grid::{InvalidRequest, Isel, LabelQuery, Sel};
use gridshift_reduce::{Expr, MinCount, QuantileMethod, Reduction, ReductionSpec};

use crate::{
    formula::Formula,
    logical::{
        LogicalPlan,
        operator::{
            Aggregate, ExtraBytes, FunctionCall, Irregularity, Map, OldResult, Operator,
            OperatorId, Rechunk, Scan, Select, Selection, Selector, TimeGaps, Write, WriteOutput,
        },
    },
    options::{
        AbsentChunks, ArrayEncoding, ChunkRule, ChunkSize, Codec, GroupKey, Grouping, Layout,
        ValidRange, ZarrFormat,
    },
};

/// The request flags of `gridshift run`: a shorthand for a [`LogicalPlan`] that is one chain of
/// operators. It prints as those flags.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RequestFlags {
    /// The variables. If empty, all.
    pub vars: Vec<String>,
    /// An expression of variables, which takes the place of `vars`.
    pub expr: Option<Formula>,
    /// The weights of a mean or a sum.
    pub weights: Option<Formula>,
    /// Selections by label.
    pub sel: Vec<Sel>,
    /// Selections by index, applied after those by label.
    pub isel: Vec<Isel>,
    /// The shape of a tile.
    pub chunks: Vec<ChunkRule>,
    /// The reductions. If empty, the request is a plain rechunk.
    pub reduce: Vec<Reduction>,
    /// The periods that are reduced one by one. If `None`, the whole selection is one group.
    pub by: Option<Grouping>,
    /// The dimensions to reduce. If empty, time.
    pub over: Vec<String>,
    /// The `method` of each reduction that takes one, unless this is the default.
    pub method: QuantileMethod,
    /// The `ddof` of each reduction that takes one, unless this is 0.
    pub ddof: u64,
    /// With fewer valid values than this, a cell's results are NaN.
    pub min_count: MinCount,
    /// What a missing input chunk means.
    pub absent_chunks: AbsentChunks,
    /// What a value outside a variable's valid range means.
    pub valid_range: ValidRange,
    /// What bytes mean that a file does not account for.
    pub extra_bytes: ExtraBytes,
    /// `--old-result`.
    pub old_result: OldResult,
    /// `--time-gaps`.
    pub time_gaps: TimeGaps,
    /// `--time-overlaps`.
    pub time_overlaps: Irregularity,
    /// How a rechunk into periods of unequal length is stored.
    pub layout: Layout,
    /// How result chunks are compressed. If `None`, the planner chooses for each array.
    pub codec: Option<Codec>,
    /// How some arrays are stored, by name: see [`Write::encoding`].
    pub encoding: BTreeMap<String, ArrayEncoding>,
    /// The Zarr format.
    pub zarr_format: ZarrFormat,
    /// Whether groups hold no copy of the metadata below them.
    pub unconsolidated: bool,
    /// Attributes that the result gets beside those of the source.
    pub attributes: BTreeMap<String, String>,
    /// Whether the result has no counts, and the extremes of `float32` values in that type.
    pub compact: bool,
}

impl RequestFlags {
    /// Builds the chain Scan, Select..., Rechunk, Aggregate, Write, without the operators that have
    /// nothing to do. Refuses flags that contradict each other.
    pub fn to_plan(&self) -> Result<LogicalPlan, InvalidRequest> {
        let mut operators = Vec::new();
        let mut inputs = self.add_arrays(&mut operators)?;
        for input in &mut inputs {
            for (dim, by) in self.selectors() {
                operators.push(Operator::Select(Select::new(*input, dim, by)));
                *input = operators.len() - 1;
            }
            if !self.chunks.is_empty() {
                operators.push(Operator::Rechunk(Rechunk {
                    input: *input,
                    chunks: self.chunk_sizes()?,
                }));
                *input = operators.len() - 1;
            }
        }
        if self.reduce.is_empty() {
            self.check_rechunk()?;
        } else {
            let is_weighted_mean = inputs.len() > 1;
            let reductions = if is_weighted_mean {
                vec![Reduction::of("ratio_of_sums")]
            } else {
                self.reductions()?
            };
            operators.push(Operator::Aggregate(Aggregate {
                numbered: None,
                is_total: false,
                quantile_dim: false,
                like: None,
                inputs,
                grouping: self.by.clone(),
                blocks: [].into(),
                over: Some(self.over.clone()).filter(|over| !over.is_empty()),
                functions: reductions.iter().map(FunctionCall::from).collect(),
                min_count: self.min_count,
            }));
        }
        let is_method_unused = self.method != QuantileMethod::default() && !self.takes("method");
        operators.push(Operator::Write(Write {
            outputs: vec![WriteOutput { input: operators.len() - 1, ..WriteOutput::default() }],
            layout: self.layout,
            codec: self.codec,
            encoding: self.encoding.clone(),
            zarr_format: changed(self.zarr_format),
            consolidated: self.unconsolidated.then_some(false),
            added_attributes: self.attributes.clone(),
            compact: self.compact,
            attributes: None,
            history_note: is_method_unused.then(|| format!("--method {}", self.method)),
        }));
        LogicalPlan::new(operators)
    }

    /// Appends the operators that read the input, and returns those whose arrays are reduced. For a
    /// weighted mean these are the weighted values, and the weights.
    fn add_arrays(&self, operators: &mut Vec<Operator>) -> Result<Vec<OperatorId>, InvalidRequest> {
        let scan = Scan {
            variables: self.vars.clone(),
            absent_chunks: self.absent_chunks,
            valid_range: self.valid_range,
            extra_bytes: self.extra_bytes,
            old_result: self.old_result,
            time_gaps: self.time_gaps,
            time_overlaps: self.time_overlaps,
            ..Scan::default()
        };
        match &self.expr {
            None => operators.push(Operator::Scan(scan.clone())),
            Some(expr) if self.vars.is_empty() => _ = expr.add_to(operators, &scan),
            Some(_) => {
                return Err(InvalidRequest::option(
                    Flag::Var,
                    "--expr names the variables",
                    "leave it out",
                ));
            }
        }
        let values = operators.len() - 1;
        let Some(weights) = &self.weights else { return Ok(vec![values]) };
        let reductions = self.reductions()?;
        let names: Vec<_> = reductions.iter().map(Reduction::name).collect();
        if !matches!(names[..], ["mean" | "sum"]) || self.expr.is_none() && self.vars.len() != 1 {
            let advice = "give one --var or --expr, and --reduce mean or sum";
            return Err(InvalidRequest::option(
                "--weights",
                "it weights one array in one reduction",
                advice,
            ));
        }
        let inputs = vec![values, weights.add_to(operators, &scan)];
        let weight = Expr::call("float64", &[Expr::call("checked_weight", &[Expr::input(1)])?])?;
        let product = weighted(Expr::input(0), &weight)?;
        let first = operators.len();
        let product = Map::new([&inputs[..], &[values]].concat(), product);
        operators.push(Operator::Map(Map { keeps_quantity: true, ..product }));
        operators.extend((names == ["mean"]).then(|| Operator::Map(Map::new(inputs, weight))));
        Ok((first..operators.len()).collect())
    }

    /// The flags that write `plan`, if there are any. Selections are sorted by dimension, and
    /// the flags that only accept a doubtful source, such as `absent_chunks`, are left out.
    pub fn spelling(plan: &LogicalPlan) -> Option<Self> {
        let write = plan.write();
        let mut chains = write.outputs.iter().map(|output| {
            let is_plain = output.name.is_none() && output.group.is_none();
            Self::of_chain(plan, output.input).filter(|_| is_plain)
        });
        let mut flags = chains.next()??;
        for chain in chains {
            let chain = chain?;
            let is_alike = Self { reduce: flags.reduce.clone(), ..chain.clone() } == flags;
            if !is_alike || flags.reduce.is_empty() || chain.reduce.is_empty() {
                return None;
            }
            flags.reduce.extend(chain.reduce);
        }
        // The sorts are stable, because the order of selections on one dimension matters.
        flags.sel.sort_by(|a, b| a.dim.cmp(&b.dim));
        flags.isel.sort_by(|a, b| a.dim.cmp(&b.dim));
        flags.method = flags.take_common("method").unwrap_or_default();
        flags.ddof = flags.take_common("ddof").unwrap_or_default();
        Some(Self {
            layout: write.layout,
            codec: write.codec,
            encoding: write.encoding.clone(),
            zarr_format: write.zarr_format.unwrap_or_default(),
            unconsolidated: write.consolidated == Some(false),
            attributes: write.added_attributes.clone(),
            compact: write.compact,
            ..flags
        })
    }

    /// The flags for the operators from a scan to `last`, if these are a chain that flags can write.
    fn of_chain(plan: &LogicalPlan, last: OperatorId) -> Option<Self> {
        let mut flags = match &plan.operators()[last] {
            Operator::Scan(scan) if scan.source.is_none() => Self {
                vars: scan.variables.clone(),
                valid_range: scan.valid_range,
                ..Self::default()
            },
            operator => match operator.inputs()[..] {
                [input] => Self::of_chain(plan, input).filter(|flags| flags.reduce.is_empty())?,
                _ => return None,
            },
        };
        match &plan.operators()[last] {
            Operator::Scan(_) | Operator::Select(Select { by: Selector::Digest(_), .. }) => {}
            Operator::Select(select) => match select.selection() {
                Selection::ByIndex(isel) => flags.isel.push(isel),
                Selection::ByLabel(sel) if flags.isel.iter().all(|isel| isel.dim != sel.dim) => {
                    flags.sel.push(sel);
                }
                Selection::ByLabel(_) => return None,
            },
            Operator::Rechunk(rechunk) => {
                let mut sizes = flags.chunk_sizes().ok()?;
                sizes.extend(rechunk.chunks.clone());
                flags.chunks =
                    sizes.into_iter().map(|(dim, size)| ChunkRule { dim, size }).collect();
            }
            Operator::Aggregate(aggregate) => {
                let mut keys = aggregate.grouping.iter().flat_map(|grouping| &grouping.keys);
                if aggregate.quantile_dim
                    || !aggregate.blocks.is_empty()
                    || keys.any(|key| matches!(key, GroupKey::Given { .. }))
                {
                    return None;
                }
                let reductions = aggregate.functions.iter().map(FunctionCall::resolve);
                flags.reduce = reductions.collect::<Result<_, _>>().ok()?;
                flags.by.clone_from(&aggregate.grouping);
                flags.over = aggregate.over.clone().unwrap_or_default();
                flags.min_count = aggregate.min_count;
            }
            _ => return None,
        }
        Some(flags)
    }

    /// If all reductions that take `parameter` have the same value for it, resets it in them and
    /// returns that value.
    fn take_common<T: FromStr>(&mut self, parameter: &str) -> Option<T> {
        let mut values = self.reduce.iter().filter_map(|reduction| reduction.parameter(parameter));
        let first = values.next()?;
        let common = values.all(|value| value == first).then(|| first.to_string().parse().ok())?;
        for reduction in &mut self.reduce {
            if let Some(default) =
                reduction.spec().parameter(parameter).and_then(|spec| spec.default)
            {
                *reduction = reduction.with(parameter, default).expect("defaults are valid");
            }
        }
        common
    }

    fn takes(&self, parameter: &str) -> bool {
        self.reduce.iter().any(|reduction| reduction.parameter(parameter).is_some())
    }

    /// The reductions, with `method` and `ddof` given to those that take them.
    fn reductions(&self) -> Result<Vec<Reduction>, InvalidRequest> {
        if self.ddof > 0 && !self.takes("ddof") {
            let takers = ReductionSpec::available().filter(|spec| spec.parameter("ddof").is_some());
            let names: Vec<_> =
                takers.filter(|spec| spec.inputs == 1).map(|spec| spec.name).collect();
            let advice =
                message!["add ", Flag::Reduce.with(names.join(" or ")), ", or leave this out"];
            let problem = "there is no variance to apply it to";
            return Err(InvalidRequest::option(Flag::Ddof, problem, advice));
        }
        if !self.takes("method") && self.reduce.iter().any(|own| own.name() == "median") {
            check_method_of_median(self.method)?;
        }
        let for_all = [
            (self.method != QuantileMethod::default()).then(|| ("method", self.method.to_string())),
            (self.ddof > 0).then(|| ("ddof", self.ddof.to_string())),
        ];
        let mut reductions = self.reduce.clone();
        for (name, value) in for_all.into_iter().flatten() {
            for reduction in &mut reductions {
                if reduction.given_parameters().any(|(given, _)| given == name) {
                    let problem = format!("`{name}` is given both for one reduction and for all");
                    return Err(InvalidRequest::option(
                        format!("--{name}"),
                        problem,
                        "give it once",
                    ));
                }
                if reduction.parameter(name).is_some() {
                    *reduction = reduction.with(name, &value)?;
                }
            }
        }
        Ok(reductions)
    }

    fn selectors(&self) -> impl Iterator<Item = (&String, Selector)> {
        let by_label = self.sel.iter().map(|Sel { dim, wanted }| match wanted.clone() {
            LabelQuery::Label(label) => (dim, Selector::Label(label)),
            LabelQuery::Between(first, last) => (dim, Selector::Between(first, last)),
            LabelQuery::List(list) => (dim, Selector::List(list)),
            LabelQuery::Nearest(label) => (dim, Selector::Nearest(label)),
        });
        by_label.chain(
            self.isel.iter().map(|isel| (&isel.dim, Selector::Indices(isel.start, isel.stop))),
        )
    }

    fn chunk_sizes(&self) -> Result<BTreeMap<String, ChunkSize>, InvalidRequest> {
        let mut sizes = BTreeMap::new();
        for ChunkRule { dim, size } in &self.chunks {
            if sizes.insert(dim.clone(), *size).is_some() {
                let problem = format!("`{dim}` is given twice");
                return Err(InvalidRequest::option(Flag::Chunks, problem, "give it once"));
            }
        }
        Ok(sizes)
    }

    /// Refuses the flags that mean nothing without a reduction.
    fn check_rechunk(&self) -> Result<(), InvalidRequest> {
        let given = [
            (Flag::By, self.by.is_some()),
            (Flag::Over, !self.over.is_empty()),
            (Flag::Ddof, self.ddof > 0),
            (Flag::MinCount, self.min_count != MinCount::default()),
        ];
        given.into_iter().find(|(_, is_given)| *is_given).map_or(Ok(()), |(flag, _)| {
            let advice = message!["add one, such as ", Flag::Reduce, " mean, or leave this out"];
            Err(InvalidRequest::option(flag, "there is no reduction to apply it to", advice))
        })
    }
}

/// Refuses a `method` that the median would ignore.
fn check_method_of_median(method: QuantileMethod) -> Result<(), InvalidRequest> {
    if !method.has_another_median() {
        return Ok(());
    }
    let advice = format!("write quantile:0.5:method={method} in place of median");
    let problem = "`median` is always the mean of the two middle values";
    Err(InvalidRequest::option("--method", problem, advice))
}

/// `value` times `weight`. An infinite weight stands in for a NaN, which a reduction would skip.
fn weighted(value: Expr, weight: &Expr) -> Result<Expr, InvalidRequest> {
    let product = Expr::call("multiply", &[value, weight.clone()])?;
    let is_infinite = Expr::call("isinf", slice::from_ref(weight))?;
    let is_nan = Expr::call("isnan", slice::from_ref(&product))?;
    let is_lost = Expr::call("logical_and", &[is_infinite, is_nan])?;
    Expr::call("where", &[is_lost, weight.clone(), product])
}

/// `value`, unless it is the default.
fn changed<T: Default + PartialEq>(value: T) -> Option<T> {
    (value != T::default()).then_some(value)
}

/// A result's `history` attribute holds this text, so a change here changes result bytes.
impl fmt::Display for RequestFlags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn each(flag: &str, values: impl IntoIterator<Item: fmt::Display>) -> Vec<String> {
            values
                .into_iter()
                .map(|value| format!("--{flag} {}", quoted(value.to_string())))
                .collect()
        }
        let chunks: Vec<_> = self.chunks.iter().map(ChunkRule::to_string).collect();
        let options = [
            each("var", &self.vars),
            each("expr", &self.expr),
            each("weights", &self.weights),
            each("sel", &self.sel),
            each("isel", &self.isel),
            each("chunks", changed(chunks.join(","))),
            each("by", &self.by),
            each("over", changed(self.over.join(","))),
            each("reduce", &self.reduce),
            each("method", changed(self.method)),
            each("ddof", changed(self.ddof)),
            each("min-count", changed(self.min_count)),
            each("absent-chunks", changed(self.absent_chunks)),
            each("valid-range", changed(self.valid_range)),
            each("extra-bytes", changed(self.extra_bytes)),
            each("old-result", changed(self.old_result)),
            each("time-gaps", changed(self.time_gaps)),
            each("time-overlaps", changed(self.time_overlaps)),
            each("layout", changed(self.layout)),
            each("codec", self.codec),
            each("encoding", self.encoding.iter().map(|(name, asked)| format!("{name}:{asked}"))),
            each("zarr-format", changed(self.zarr_format)),
            Vec::from_iter(self.unconsolidated.then(|| "--no-consolidated".into())),
            each("attr", self.attributes.iter().map(|(key, text)| format!("{key}={text}"))),
            Vec::from_iter(self.compact.then(|| "--compact".into())),
        ];
        f.write_str(&options.concat().join(" "))
    }
}

/// Quotes `word` for a POSIX shell, if it needs that.
pub fn quoted(word: String) -> String {
    if word.chars().all(|c| c.is_alphanumeric() || "=.,:_-+/".contains(c)) {
        return word;
    }
    format!("'{}'", word.replace('\'', r"'\''"))
}
