//! Which parts of a source a request needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridshift_plan::{
    AbsentChunks, ChunkSize, GroupKey, Literal, LogicalPlan,
    operator::{
        Aggregate, Change, Concat, CoordinateLabels, ExtraBytes, Irregularity, OldResult, Operator,
        OperatorId, Relabel, Scan, Selector, TimeGaps,
    },
    pins_coordinates,
};
use gridshift_storage::ReadAccess;

/// Tells a catalog which labels to read, and which faults in the source are errors. A faulty array
/// that is not needed is only left out. The default needs every variable, and no dates.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CatalogQuery {
    /// The variables that are needed. `None` means all that can be processed.
    pub variables: Option<BTreeSet<String>>,
    /// Only if the request stands for all variables: the dimensions along which it takes a mean, or
    /// another statistic that text does not have. `None` among them stands for time.
    pub dims_that_drop_text: Option<BTreeSet<Option<String>>>,
    /// The dimensions whose labels must be decoded, if they are dates.
    pub date_dims: BTreeSet<String>,
    /// Whether the labels of every dimension must be decoded if they are dates, because the request
    /// groups by time without naming one.
    pub needs_all_dates: bool,
    /// The dimensions that the request takes for time. `None` stands for each variable's own time.
    pub time_dims: BTreeSet<Option<String>>,
    /// The dimensions whose labels the request selects by, or computes with.
    pub selected_dims: BTreeSet<String>,
    /// The coordinates that the request assigns before it selects or groups by them.
    pub assigned_first: BTreeSet<String>,
    /// The coordinates whose labels are needed because `swap_dims` or `expand_dims` may make them an index.
    pub new_indexes: BTreeSet<String>,
    /// The scans whose values the request computes with. The others' are only copied.
    pub computed_scans: Vec<Scan>,
    /// Which of the `other_sources` is asked. `None` for the job's own source.
    pub source: Option<String>,
    /// Whether the request reads absent chunks as the fill value.
    pub fills_absent_chunks: bool,
    /// The sources whose extra bytes the request calls padding. `None` is the job's own.
    pub padded_sources: BTreeSet<Option<String>>,
    /// The sources whose files may leave gaps in time. `None` is the job's own.
    pub sources_with_gaps: BTreeSet<Option<String>>,
    /// The sources whose files may leave the same gaps in every day, week, month or year.
    pub sources_with_recurring_gaps: BTreeSet<Option<String>>,
    /// The concatenations that lack steps at their seams, each with the sources that it reads.
    pub concatenations_with_gaps: Vec<(Concat, BTreeSet<Option<String>>)>,
    /// The sources whose files may seem to cover the same periods. `None` is the job's own.
    pub overlapping_sources: BTreeSet<Option<String>>,
    /// The sources whose files may have differing copies of a variable. `None` is the job's own.
    pub sources_with_differing_copies: BTreeSet<Option<String>>,
    /// The sources that the request reads without calling them checked. `None` is the job's own.
    pub unchecked_sources: BTreeSet<Option<String>>,
    /// The other sources that are needed, each with its variables.
    pub other_sources: BTreeMap<String, BTreeSet<String>>,
    /// The qualified names of the variables that must have certain units, each with those.
    pub required_units: Vec<(String, String)>,
    /// The request, if it pins coordinates. It is refused unless they still have their values.
    pub pinning_plan: Option<Arc<LogicalPlan>>,
    /// The arrays that are written out in the request.
    pub literals: Vec<Literal>,
    /// The labels that the request computes with.
    pub label_operands: Vec<CoordinateLabels>,
    /// What the source may refer to, beside its own objects.
    pub access: ReadAccess,
    /// The job that is planned, if a long pass over a set of files ends early, with
    /// [`SourceError::PartlyIndexed`](crate::SourceError::PartlyIndexed). Another call for that job goes on
    /// from there.
    pub indexes_in_rounds: Option<u64>,
    /// The nodes' `--settle-time`. A file's index is cached only once it has been at rest that long.
    pub settle_time: Duration,
}

impl CatalogQuery {
    /// Asks only what the source holds. No labels are read, and no faulty array is an error.
    pub fn schema_only() -> Self {
        Self::of_variables(&[])
    }

    /// Needs only these variables, and no dates.
    pub fn of_variables(names: &[&str]) -> Self {
        Self { variables: Some(names.iter().map(|&name| name.into()).collect()), ..Self::default() }
    }

    /// Whether the variable `name` is needed, by name or because all are.
    pub fn includes(&self, name: &str) -> bool {
        self.variables.is_none() || self.names(name)
    }

    /// Whether `name` was asked for by name.
    pub fn names(&self, name: &str) -> bool {
        self.variables.as_ref().is_some_and(|names| names.contains(name))
    }

    /// The scans of the variable `name` whose values are computed with.
    pub fn scans_to_compute(&self, name: &str) -> impl Iterator<Item = &Scan> {
        self.computed_scans.iter().filter(move |scan| {
            let is_named = scan.variables.iter().any(|variable| variable == name);
            scan.source == self.source && (is_named || scan.variables.is_empty())
        })
    }

    /// Whether bytes that the source's files do not account for are padding.
    pub fn has_padding(&self) -> bool {
        self.padded_sources.contains(&self.source)
    }

    /// Whether steps may be combined although some are missing between two of the source's files.
    pub fn allows_time_gaps(&self) -> bool {
        self.sources_with_gaps.contains(&self.source)
    }

    /// Whether the source's files may leave the same gaps in every day, week, month or year.
    pub fn allows_recurring_gaps(&self) -> bool {
        self.sources_with_recurring_gaps.contains(&self.source)
    }

    /// Whether the source's files are one series although their steps may cover the same periods.
    pub fn allows_time_overlaps(&self) -> bool {
        self.overlapping_sources.contains(&self.source)
    }

    /// Whether a variable without dates is read from the earliest file, whatever the others have.
    pub fn allows_differing_copies(&self) -> bool {
        self.sources_with_differing_copies.contains(&self.source)
    }

    /// Whether the source is refused if it is a result of a release with known wrong answers.
    pub fn refuses_old_results(&self) -> bool {
        self.unchecked_sources.contains(&self.source)
    }

    /// Whether the request groups or selects along `dim`, and expects the source to have that dimension.
    pub(crate) fn needs_dimension(&self, dim: &str) -> bool {
        self.time_dims.contains(&Some(dim.into())) || self.selected_dims.contains(dim)
    }

    /// Whether it is an error if the labels of `dim` are dates that cannot be decoded.
    pub fn needs_dates(&self, dim: &str) -> bool {
        self.needs_all_dates || self.date_dims.contains(dim)
    }
}

impl From<&LogicalPlan> for CatalogQuery {
    fn from(plan: &LogicalPlan) -> Self {
        let owned = |names: Vec<&str>| names.into_iter().map(String::from).collect();
        let in_source = |source: &str| {
            (source.into(), plan.variables_in(Some(source)).map(owned).unwrap_or_default())
        };
        let literals = plan.operators().iter().filter_map(|operator| match operator {
            Operator::Literal(literal) => Some(literal.clone()),
            _ => None,
        });
        let label_operands = plan.operators().iter().filter_map(|operator| match operator {
            Operator::Labels(labels) => Some(labels.clone()),
            _ => None,
        });
        let sources_where = |holds: fn(&Scan) -> bool| {
            let sources = plan.operators().iter().filter_map(|operator| match operator {
                Operator::Scan(scan) if holds(scan) => Some(scan.source.clone()),
                _ => None,
            });
            sources.collect()
        };
        let with_gaps = plan.operators().iter().filter_map(|operator| match operator {
            Operator::Concat(concat) if !concat.gaps.is_empty() => {
                Some((concat.clone(), sources_behind(plan, &concat.inputs)))
            }
            _ => None,
        });
        let fills = |operator: &Operator| matches!(operator, Operator::Scan(scan) if scan.absent_chunks == AbsentChunks::Fill);
        // Dates that cannot be decoded must not pass for no labels, which match those of any operand.
        let mut date_dims = plan.labelled_dims().filter(|_| plan.other_sources().is_empty());
        let literals: Vec<_> = literals.collect();
        if let Some(dims) = &mut date_dims {
            dims.extend(
                literals.iter().flat_map(|literal| literal.coordinates.keys().map(String::as_str)),
            );
        }
        let is_of_source =
            |dim: &String| !plan.operators().iter().any(|operator| makes(operator, dim));
        let (needs_all_dates, date_dims) = (date_dims.is_none(), date_dims.map(owned));
        Self {
            computed_scans: computed_scans(plan),
            time_dims: plan
                .operators()
                .iter()
                .flat_map(time_dims)
                .filter(|dim| dim.as_ref().is_none_or(is_of_source))
                .collect(),
            selected_dims: plan
                .operators()
                .iter()
                .filter_map(selected_dim)
                .filter(is_of_source)
                .collect(),
            assigned_first: assigned_first(plan),
            new_indexes: new_indexes(plan),
            source: None,
            fills_absent_chunks: plan.operators().iter().any(fills),
            padded_sources: sources_where(|scan| scan.extra_bytes == ExtraBytes::Padding),
            sources_with_gaps: sources_where(|scan| scan.time_gaps == TimeGaps::Allow),
            sources_with_recurring_gaps: sources_where(|scan| {
                scan.time_gaps == TimeGaps::Recurring
            }),
            concatenations_with_gaps: with_gaps.collect(),
            sources_with_differing_copies: sources_where(|scan| {
                scan.differing_copies == Irregularity::Allow
            }),
            overlapping_sources: sources_where(|scan| scan.time_overlaps == Irregularity::Allow),
            unchecked_sources: sources_where(|scan| scan.old_result == OldResult::Error),
            label_operands: label_operands.collect(),
            other_sources: plan.other_sources().into_iter().map(in_source).collect(),
            required_units: plan.required_units(),
            pinning_plan: pins_coordinates(plan).then(|| Arc::new(plan.clone())),
            literals,
            variables: plan.variables().filter(|names| !names.is_empty()).map(owned),
            dims_that_drop_text: (plan.variables().is_none())
                .then(|| plan.operators().iter().flat_map(dims_that_drop_text).collect()),
            needs_all_dates,
            date_dims: date_dims.unwrap_or_default(),
            access: ReadAccess::Anywhere,
            indexes_in_rounds: None,
            settle_time: Duration::ZERO,
        }
    }
}

/// The sources that the operators `ids` read.
fn sources_behind(plan: &LogicalPlan, ids: &[OperatorId]) -> BTreeSet<Option<String>> {
    let (mut open, mut sources) = (ids.iter().copied().collect::<BTreeSet<_>>(), BTreeSet::new());
    while let Some(id) = open.pop_last() {
        match &plan.operators()[id] {
            Operator::Scan(scan) => _ = sources.insert(scan.source.clone()),
            operator => open.extend(operator.inputs()),
        }
    }
    sources
}

/// The dimensions that `operator` needs to be time. See [`CatalogQuery::time_dims`].
fn time_dims(operator: &Operator) -> Vec<Option<String>> {
    match operator {
        Operator::Aggregate(Aggregate { grouping: Some(grouping), .. })
            if grouping.keys.iter().all(|key| matches!(key, GroupKey::Date(_))) =>
        {
            vec![grouping.dim.clone()]
        }
        Operator::Aggregate(Aggregate { grouping: None, over: None, .. }) => vec![None],
        Operator::Rechunk(rechunk) => (rechunk.chunks.iter())
            .filter(|(_, size)| matches!(size, ChunkSize::Period(_)))
            .map(|(dim, _)| Some(dim.clone()))
            .collect(),
        _ => Vec::new(),
    }
}

/// See [`CatalogQuery::dims_that_drop_text`].
fn dims_that_drop_text(operator: &Operator) -> Vec<Option<String>> {
    const ONLY_OF_NUMBERS: [&str; 6] = ["sum", "mean", "var", "std", "median", "quantile"];
    let Operator::Aggregate(Aggregate { functions, over, grouping, .. }) = operator else {
        return Vec::new();
    };
    match over {
        _ if !functions.iter().all(|call| ONLY_OF_NUMBERS.contains(&&*call.name)) => Vec::new(),
        Some(dims) => dims.iter().cloned().map(Some).collect(),
        None => vec![grouping.as_ref().and_then(|grouping| grouping.dim.clone())],
    }
}

/// Whether `operator` may make a dimension that is called `dim`.
fn makes(operator: &Operator, dim: &String) -> bool {
    match operator {
        Operator::Relabel(Relabel { change: Change::Rename(new) | Change::Swap(new), .. }) => {
            new.values().any(|new| new == dim)
        }
        Operator::Relabel(Relabel { change: Change::Expand { dim: new, .. }, .. }) => new == dim,
        Operator::Take(take) => take.dim == *dim && !take.positions.contains_key(dim),
        _ => false,
    }
}

/// The dimension whose labels `operator` selects by or computes with, if any.
fn selected_dim(operator: &Operator) -> Option<String> {
    match operator {
        Operator::Select(select)
            if !matches!(select.by, Selector::Indices(..) | Selector::Digest { .. }) =>
        {
            Some(select.dim.clone())
        }
        Operator::Labels(labels) => Some(labels.dim.clone()),
        _ => None,
    }
}

/// See [`CatalogQuery::assigned_first`].
fn assigned_first(plan: &LogicalPlan) -> BTreeSet<String> {
    let (mut used, mut assigned) = (BTreeSet::new(), BTreeSet::new());
    for operator in plan.operators() {
        used.extend(time_dims(operator).into_iter().flatten().chain(selected_dim(operator)));
        if let Operator::Relabel(Relabel { change: Change::Assign(names), .. }) = operator {
            assigned.extend(names.iter().filter(|name| !used.contains(*name)).cloned());
        }
    }
    assigned
}

/// Each name that `plan` makes a dimension, and the names that it had before it was renamed.
fn new_indexes(plan: &LogicalPlan) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for operator in plan.operators().iter().rev() {
        let Operator::Relabel(Relabel { change, .. }) = operator else { continue };
        match change {
            Change::Swap(swapped) => names.extend(swapped.values().cloned()),
            Change::Expand { dim, .. } => _ = names.insert(dim.clone()),
            Change::Rename(renamed) => {
                let earlier = renamed.iter().filter(|(_, new)| names.contains(*new));
                names.extend(earlier.map(|(old, _)| old.clone()).collect::<Vec<_>>());
            }
            _ => {}
        }
    }
    names
}

/// Whether `plan` may store a variable of `scan` as other numbers, of which its valid range is untrue.
fn is_recoded(plan: &LogicalPlan, scan: &Scan) -> bool {
    let Some(Operator::Write(write)) = plan.operators().last() else { return false };
    write.encoding.iter().filter(|(_, asked)| asked.recodes()).any(|(path, _)| {
        let name = path.rsplit('/').next().unwrap_or(path);
        let renamed = write.outputs.iter().flat_map(|output| &output.name);
        name.is_empty()
            || scan.variables.is_empty()
            || scan.variables.iter().chain(renamed).any(|variable| variable == name)
    })
}

/// The scans of `plan` whose values reach an operator that does more than copy them.
fn computed_scans(plan: &LogicalPlan) -> Vec<Scan> {
    use Operator::{Rechunk, Scan, Select, Take, Write};
    let (mut is_computed, mut scans) = (vec![false; plan.operators().len()], Vec::new());
    for (id, operator) in plan.operators().iter().enumerate().rev() {
        match operator {
            Scan(scan) if is_computed[id] || is_recoded(plan, scan) => scans.push(scan.clone()),
            Select(_) | Take(_) | Rechunk(_) | Write(_) if !is_computed[id] => {}
            _ => operator.inputs().into_iter().for_each(|input| is_computed[input] = true),
        }
    }
    scans
}
