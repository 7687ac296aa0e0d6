//! The variables of a request's sources: what its plan reads of each, and what tells their elements apart.

use std::{collections::BTreeMap, ops::Range};

use gridshift_grid::{Concatenated, Dataset, Labels, Region, SourceCoordinate, Variable};
use gridshift_plan::{
    AbsentChunks, LogicalPlan, Origin, PhysicalPlan, operator::Operator, qualified_name,
    split_qualified_name,
};

use super::{label_set::are_unique, runs::Runs};
use crate::{
    Catalog, Coordinate, Result,
    cf::{labels, time_axis::has_date_units},
};

/// The longest auxiliary coordinate that is read for its labels.
pub(super) const MAX_AUXILIARY_LABELS: u64 = 1 << 20;
const MAX_ADDRESS_BYTES: usize = 200;

/// Some elements of a variable, by their indices along each dimension.
pub(super) type Selection = BTreeMap<String, Runs>;

/// A request with its opened sources.
pub(super) struct Sources<'a> {
    pub catalog: &'a dyn Catalog,
    pub variables: Vec<SourceVariable<'a>>,
    request: &'a LogicalPlan,
    /// The labels of the coordinates that the catalog has not read, by qualified name.
    auxiliary: BTreeMap<String, Option<Labels>>,
}

/// One variable of one source.
pub(super) struct SourceVariable<'a> {
    /// The qualified name in the catalog.
    pub qualified: &'a str,
    /// The name in its source. A literal has none.
    pub name: Option<&'a str>,
    /// The location of its source, or the hash of a literal.
    pub address: String,
    /// The number of its source among the request's sources, or among its literals.
    pub place: usize,
    pub variable: &'a Variable,
    /// Empty if the plan does not read the variable.
    pub read: Selection,
    /// Whether the plan reads absent chunks as the fill value.
    pub fills: bool,
    /// Whether the elements of such a chunk may count as valid.
    pub may_hide_absences: bool,
    /// The operators that read its source.
    scans: Vec<usize>,
}

/// The start of an `address`, which may list many files, and a hash of the rest.
fn abridged(address: &str) -> String {
    match address.split_at(address.floor_char_boundary(MAX_ADDRESS_BYTES)) {
        (all, "") => all.into(),
        (start, rest) => format!("{start}...{:x}", xxhash_rust::xxh3::xxh3_64(rest.as_bytes())),
    }
}

pub(super) fn length_along(variable: &Variable, dim: &str) -> u64 {
    variable.dims.iter().position(|own| own == dim).map_or(1, |axis| variable.shape[axis])
}

/// The ranges that are read along each dimension of a variable, and whether absent chunks are filled.
type Reading<'a> = (BTreeMap<&'a str, Vec<Range<u64>>>, bool);

/// What `plan` reads of each variable.
fn readings<'a>(dataset: &'a Dataset, plan: &'a PhysicalPlan) -> BTreeMap<&'a str, Reading<'a>> {
    let mut all = BTreeMap::<&str, Reading>::new();
    for (input, axes) in plan.stages().iter().flat_map(|stage| stage.indices_read()) {
        let Origin::Source { variable } = &input.origin else { continue };
        let (read, fills) = all.entry(variable).or_default();
        *fills |= input.absent_chunks == AbsentChunks::Fill;
        for (dim, ranges) in dataset.variables[variable].dims.iter().zip(axes) {
            read.entry(dim).or_default().extend(ranges);
        }
    }
    all
}

/// What is read of the variable `name`, or of the parts that a catalog has joined it from.
fn reading_of<'a>(
    dataset: &'a Dataset,
    name: &str,
    all: &BTreeMap<&str, Reading<'a>>,
) -> Reading<'a> {
    let Some(Concatenated { dim, parts, order }) = dataset.concatenations.get(name) else {
        return all.get(name).cloned().unwrap_or_default();
    };
    let ((mut read, mut fills), mut offset) = (Reading::default(), 0);
    for part in parts {
        let (mut own, own_fills) = reading_of(dataset, part, all);
        if !own.is_empty() {
            for along in own.entry(dim).or_insert_with(|| Vec::from_iter(Some(0..1))) {
                *along = offset + along.start..offset + along.end;
            }
        }
        for (dim, ranges) in own {
            read.entry(dim).or_default().extend(ranges);
        }
        fills |= own_fills;
        offset += length_along(&dataset.variables[part], dim);
    }
    if let Some((order, along)) = order.as_ref().zip(read.get_mut(dim.as_str())) {
        let joined: BTreeMap<u64, u64> = order.iter().zip(0..).collect();
        let indices = along.drain(..).flatten().filter_map(|index| joined.get(&index));
        *along = indices.map(|&index| index..index + 1).collect();
    }
    (read, fills)
}

impl<'a> Sources<'a> {
    pub async fn new(
        catalog: &'a dyn Catalog,
        request: &'a LogicalPlan,
        plan: &'a PhysicalPlan,
    ) -> Result<Self> {
        let (mut scanned, mut counts) = (BTreeMap::new(), [0, 0]);
        for (id, operator) in request.operators().iter().enumerate() {
            let (source, is_literal) = match operator {
                Operator::Scan(scan) => (scan.source.clone(), false),
                Operator::Literal(literal) => (Some(literal.source()), true),
                _ => continue,
            };
            let count = &mut counts[usize::from(is_literal)];
            let first = || (is_literal, std::mem::replace(count, *count + 1), Vec::new());
            scanned.entry(source).or_insert_with(first).2.push(id);
        }
        let (dataset, readings) = (catalog.dataset(), readings(catalog.dataset(), plan));
        let hides = plan.stages().iter().any(|stage| stage.pipeline.may_hide_absent_chunks());
        let variables = dataset.variables.iter().filter_map(|(qualified, variable)| {
            let (source, name) = split_qualified_name(qualified);
            let (is_literal, place, scans) = scanned.get(&source.map(String::from))?.clone();
            let (read, fills) = reading_of(dataset, qualified, &readings);
            let read = read.into_iter().map(|(dim, all)| (dim.into(), Runs::union(all))).collect();
            let address = abridged(source.or(catalog.name()).unwrap_or_default());
            let name = (!is_literal).then_some(name);
            let may_hide_absences = fills && hides;
            Some(SourceVariable {
                qualified,
                name,
                address,
                place,
                variable,
                read,
                fills,
                may_hide_absences,
                scans,
            })
        });
        let mut sources =
            Self { catalog, variables: variables.collect(), request, auxiliary: BTreeMap::new() };
        let read = sources.variables.iter().filter(|variable| !variable.read.is_empty());
        let unread: Vec<_> = read.flat_map(|variable| sources.unread_labels(variable)).collect();
        for name in unread {
            if !sources.auxiliary.contains_key(&name) {
                sources.auxiliary.insert(name.clone(), read_labels(catalog, &name).await?);
            }
        }
        Ok(sources)
    }

    /// The scalar coordinates of `variable`, or those that lie along `dim` alone.
    fn coordinates(
        &self,
        variable: &SourceVariable,
        dim: Option<&str>,
    ) -> impl Iterator<Item = &'a SourceCoordinate> {
        let all = self.catalog.dataset().coordinates.get(variable.qualified).into_iter().flatten();
        all.filter(move |own| own.is_attached && own.dims.iter().eq(dim))
    }

    /// The qualified names of the coordinates that may identify elements of `variable`, and have to be read.
    fn unread_labels(&self, variable: &SourceVariable) -> Vec<String> {
        let (source, mut names) = (split_qualified_name(variable.qualified).0, Vec::new());
        for dim in variable.variable.dims.iter().map(|dim| Some(dim.as_str())).chain([None]) {
            let index = dim.and_then(|dim| self.labels(variable, dim));
            if matches!(index, Some(Labels::Times(_))) || dim.is_none() && self.is_dated(variable) {
                continue;
            }
            let may_identify = |Coordinate { shape, encoding, attributes, .. }: &Coordinate| {
                let is_exact = encoding.as_ref().is_none_or(|own| !own.decoded.is_float());
                shape.iter().all(|&len| len <= MAX_AUXILIARY_LABELS)
                    && (index.is_none() || is_exact || has_date_units(attributes))
            };
            let unread = self.coordinates(variable, dim);
            let unread = unread.filter(|own| self.labels(variable, &own.name).is_none());
            let unread = unread.map(|own| qualified_name(source, &own.name));
            names.extend(
                unread
                    .filter(|name| self.catalog.coordinates().get(name).is_some_and(may_identify)),
            );
        }
        names
    }

    /// The labels of the `coordinate` in the source of `variable`, if they have been read.
    pub fn labels(&self, variable: &SourceVariable, coordinate: &str) -> Option<&Labels> {
        let name = qualified_name(split_qualified_name(variable.qualified).0, coordinate);
        self.catalog.dataset().labels.get(&name).or_else(|| self.auxiliary.get(&name)?.as_ref())
    }

    /// The labels that `variable` has in `coordinate`, and their dimension unless that is a scalar.
    pub fn axis(
        &self,
        variable: &SourceVariable<'a>,
        coordinate: &str,
    ) -> Option<(&Labels, Option<&'a str>)> {
        let dims = variable.variable.dims.iter().map(|dim| Some(dim.as_str()));
        let dim = dims.chain([None]).find(|&dim| {
            dim == Some(coordinate)
                || self.coordinates(variable, dim).any(|own| own.name == coordinate)
        })?;
        let len = dim.map_or(1, |dim| length_along(variable.variable, dim));
        Some((self.labels(variable, coordinate).filter(|labels| labels.count() == len)?, dim))
    }

    /// Whether `variable` is read, and is stored or else a literal like an archive that xarray has opened. Weights,
    /// masks and whatever is made from the labels of one dimension are a part of the request, which may change.
    pub fn is_data(&self, variable: &SourceVariable) -> bool {
        let is_read = |own: &SourceVariable| own.read.values().map(Runs::len).min() > Some(0);
        let dims = &variable.variable.dims;
        let mut stored = self.variables.iter().filter(|own| own.name.is_some() && is_read(own));
        let mut is_like_an_archive = || {
            dims.iter().any(|dim| self.labels(variable, dim).is_some())
                && (dims.len() > 1 && self.is_dated(variable)
                    || stored.any(|own| own.variable.dims.iter().all(|dim| dims.contains(dim))))
        };
        is_read(variable) && (variable.name.is_some() || is_like_an_archive())
    }

    /// Where the literal `variable` cuts the request short.
    pub fn cuts(&self, variable: &SourceVariable) -> &'a [[u64; 2]] {
        match &self.request.operators()[variable.scans[0]] {
            Operator::Literal(literal) => &literal.cuts,
            _ => &[],
        }
    }

    /// Whether a dimension of `variable` has dates.
    fn is_dated(&self, variable: &SourceVariable) -> bool {
        variable.variable.dims.iter().any(|dim| {
            let mut names = self.coordinates(variable, Some(dim)).map(|own| &own.name).chain([dim]);
            names.any(|name| matches!(self.labels(variable, name), Some(Labels::Times(_))))
        })
    }

    /// The coordinates that identify the elements of `variable` along `dim`, or with `None` all of it.
    ///
    /// Others only describe an element, and may be corrected: the `expver` of a step, or the height of a
    /// station that has a declared id.
    pub fn identifying(
        &self,
        variable: &SourceVariable<'a>,
        dim: Option<&'a str>,
    ) -> Vec<(&'a str, &Labels)> {
        let others = self.coordinates(variable, dim).map(|own| own.name.as_str());
        let names = dim.into_iter().chain(others.filter(|name| Some(*name) != dim));
        let mut all: Vec<_> =
            names.filter_map(|name| Some((name, self.axis(variable, name)?.0))).collect();
        let is_index = |name: &str| {
            let source = split_qualified_name(variable.qualified).0;
            Some(name) == dim || !self.auxiliary.contains_key(&qualified_name(source, name))
        };
        let has_time_index = match dim {
            Some(dim) => matches!(self.labels(variable, dim), Some(Labels::Times(_))),
            None => self.is_dated(variable),
        };
        let is_id = |&(name, labels): &(&str, &Labels)| self.is_station_id(variable, name, labels);
        let has_ids = dim.is_some() && all.iter().any(is_id);
        let identifies = |own @ (name, labels): &(&str, &Labels)| match labels {
            _ if is_index(name) => true,
            _ if has_time_index => false,
            Labels::Times(_) | Labels::Integers(_) if has_ids => is_id(own),
            Labels::Times(_) => true,
            Labels::Floats { .. } => dim.is_none(),
            Labels::Integers(_) | Labels::Text(_) => are_unique(labels),
        };
        if dim.is_none() || all.iter().any(identifies) {
            all.retain(identifies);
        }
        all
    }

    /// Whether the `coordinate` of `variable` declares its `labels` to be the ids of stations, as in
    /// [CF 9.5](https://cfconventions.org/cf-conventions/cf-conventions.html#coordinates-metadata).
    /// Numbers that count from 0 or 1 may be given anew in each version of an archive.
    fn is_station_id(&self, variable: &SourceVariable, coordinate: &str, labels: &Labels) -> bool {
        let name = qualified_name(split_qualified_name(variable.qualified).0, coordinate);
        let role =
            self.catalog.coordinates().get(&name).and_then(|own| own.attributes.get("cf_role"));
        let counts_from =
            |first: u64| (0..labels.count()).all(|at| labels.show(at) == (first + at).to_string());
        role.is_some_and(|role| role == "timeseries_id")
            && matches!(labels, Labels::Integers(_) | Labels::Text(_))
            && are_unique(labels)
            && !(counts_from(0) || counts_from(1))
    }

    /// Whether the request uses the elements of `other` in place of those that `variable` lacks: the two are
    /// concatenated, or are combined before `other` is reduced, as it would be for a baseline.
    pub fn may_stand_in(&self, other: &SourceVariable, variable: &SourceVariable) -> bool {
        #[derive(Clone, Copy)]
        struct Reads {
            variable: bool,
            other: bool,
            unreduced_other: bool,
        }
        let mut all: Vec<Reads> = Vec::new();
        for (id, operator) in self.request.operators().iter().enumerate() {
            let inputs: Vec<_> = operator.inputs().into_iter().map(|input| all[input]).collect();
            let any = |holds: &dyn Fn(&Reads) -> bool| inputs.iter().any(holds);
            let joins = |input: &Reads| match operator {
                Operator::Concat(_) => input.other,
                Operator::Map(_) => input.unreduced_other,
                _ => false,
            };
            if any(&|input| input.variable) && any(&|input| joins(input) && !input.variable) {
                return true;
            }
            let (is_other, reduces) = (
                other.scans.contains(&id),
                matches!(operator, Operator::Aggregate(_) | Operator::Dot(_)),
            );
            all.push(Reads {
                variable: variable.scans.contains(&id) || any(&|input| input.variable),
                other: is_other || any(&|input| input.other),
                unreduced_other: is_other || !reduces && any(&|input| input.unreduced_other),
            });
        }
        false
    }
}

/// `None` if the coordinate `name` cannot be decoded. The request does not need it, so that is no error.
pub(super) async fn read_labels(catalog: &dyn Catalog, name: &str) -> Result<Option<Labels>> {
    let Coordinate { shape, encoding, attributes, .. } = &catalog.coordinates()[name];
    match catalog.read_coordinate(name, &Region(shape.iter().map(|&len| 0..len).collect())).await {
        Ok(values) => Ok(labels::of_values(values, encoding.as_ref(), attributes).ok().flatten()),
        Err(error) if error.is_transient() => Err(error),
        Err(_) => Ok(None),
    }
}
