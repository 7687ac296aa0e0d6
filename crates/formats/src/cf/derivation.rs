//! The attributes of a result's arrays, which follow from the source's by the plan's derivations.

use gridshift_grid::{Dtype, InvalidRequest};
use gridshift_plan::{Derivation, LabelOrigin, PhysicalPlan, ResultArray};
use gridshift_reduce::{OutputArray, ResultType};

use super::attributes::{self, ReducedArray};
use crate::{Attributes, Catalog};

/// The attributes of every array that a plan computes, written or not.
pub(crate) struct DerivedAttributes<'a> {
    catalog: &'a dyn Catalog,
    derivations: &'a [Derivation],
    /// The attributes of each derivation, and whether a cell may have no result.
    derived: Vec<(Attributes, bool)>,
    /// For each derivation, whether it comes from booleans that may be missing: their extreme in an
    /// empty period. A comparison of numbers is never missing.
    may_lack_booleans: Vec<bool>,
    /// For each derivation, whether its grid mapping is that of only some operands of an expression.
    has_lent_mapping: Vec<bool>,
}

impl<'a> DerivedAttributes<'a> {
    /// Refuses to compute with dates and durations where the result would be plain numbers.
    pub fn new(catalog: &'a dyn Catalog, plan: &'a PhysicalPlan) -> Result<Self, InvalidRequest> {
        let mut all = Self {
            catalog,
            derivations: plan.derivations(),
            derived: Vec::new(),
            may_lack_booleans: Vec::new(),
            has_lent_mapping: Vec::new(),
        };
        for (index, derivation) in plan.derivations().iter().enumerate() {
            let derived = match derivation {
                Derivation::Variable(name) => {
                    let variable = catalog.dataset().variables.get(name);
                    (
                        catalog.variable_attributes(name).clone(),
                        variable.is_some_and(|stored| stored.encoding.has_masked_integers()),
                    )
                }
                Derivation::Map { operands, attributes, quantity_of } => {
                    let sources: Vec<_> = operands.iter().map(|&at| &all.derived[at].0).collect();
                    if sources.iter().any(|source| attributes::holds_times(source)) {
                        let problem = "an operand of a map or a series holds dates or durations; \
                                       write it, and compute with it in xarray";
                        return Err(InvalidRequest::Plan(problem.into()));
                    }
                    let given: Attributes = serde_json::from_str(attributes).unwrap_or_default();
                    let has_no_gaps =
                        given.get("_FillValue").is_some_and(serde_json::Value::is_null);
                    let quantity = quantity_of.map(|at| &all.derived[at].0);
                    (
                        attributes::of_map(&sources, quantity, &given),
                        !has_no_gaps && operands.iter().any(|&at| all.derived[at].1),
                    )
                }
                Derivation::Concat(parts) => {
                    let mut each = parts.iter().map(|&at| &all.derived[at]);
                    if each.clone().any(|(source, _)| attributes::holds_times(source)) {
                        let problem = "a part of a concatenation holds dates or durations; \
                                       write it, and concatenate it in xarray";
                        return Err(InvalidRequest::Plan(problem.into()));
                    }
                    let has_empty_cells = each.any(|(_, has_empty_cells)| *has_empty_cells);
                    (attributes::derived(&all.derived[parts[0]].0), has_empty_cells)
                }
                Derivation::Function { operands, attributes } => {
                    let sources: Vec<_> = operands.iter().map(|&at| &all.derived[at].0).collect();
                    (attributes::of_function(&sources, attributes.as_deref())?, false)
                }
                Derivation::Edited { input, added } => {
                    let (source, has_empty_cells) = &all.derived[*input];
                    (attributes::edited(source, added.as_deref()), *has_empty_cells)
                }
                Derivation::Series(input) => {
                    let (source, has_empty_cells) = &all.derived[*input];
                    (attributes::derived(source), *has_empty_cells)
                }
                Derivation::Reduce { input, name, reduction, may_leave_cells_empty, .. } => {
                    if all.is_computed(*input) && attributes::holds_dates(&all.derived[*input].0) {
                        let advice = "write it, and reduce it in xarray";
                        return Err(InvalidRequest::variable(name, "holds computed dates", advice));
                    }
                    // xarray holds integers with gaps as floats, and so their sums too.
                    let keeps_type = reduction.picks_a_value() || reduction.name() == "sum";
                    let inherits_empty_cells = keeps_type && all.derived[*input].1;
                    (all.of_reduction(index, None), *may_leave_cells_empty || inherits_empty_cells)
                }
            };
            all.may_lack_booleans.push(match derivation {
                Derivation::Map { operands, .. } | Derivation::Concat(operands) => {
                    derived.1 && operands.iter().any(|&at| all.may_lack_booleans[at])
                }
                Derivation::Reduce { reduction, reduces_booleans, .. } => {
                    reduction.picks_a_value() && *reduces_booleans && derived.1
                }
                Derivation::Edited { input, .. } => all.may_lack_booleans[*input],
                _ => false,
            });
            all.has_lent_mapping.push(all.lends_mapping(derivation));
            all.derived.push(derived);
        }
        Ok(all)
    }

    /// The attributes of `result`, whose elements are those of `output`.
    pub fn of_result(&self, result: &ResultArray, output: OutputArray) -> Attributes {
        self.of_written(result.derivation, result, output)
    }

    fn lends_mapping(&self, derivation: &Derivation) -> bool {
        let is_lent = |at: &usize| self.has_lent_mapping[*at];
        let has_none = |at: &usize| !self.derived[*at].0.contains_key("grid_mapping");
        match derivation {
            Derivation::Variable(_) => false,
            Derivation::Map { operands, .. } => {
                operands.iter().any(|at| is_lent(at) || has_none(at))
            }
            Derivation::Concat(inputs) | Derivation::Function { operands: inputs, .. } => {
                inputs.iter().any(is_lent)
            }
            Derivation::Edited { input, .. }
            | Derivation::Series(input)
            | Derivation::Reduce { input, .. } => is_lent(input),
        }
    }

    /// Whether `result` lies on the grid of no variable that has this `mapping`, as when it has only
    /// met an area mean of one (journal 3490). CF puts a grid's dimensions last.
    fn is_off_the_grid(&self, result: &ResultArray, mapping: &serde_json::Value) -> bool {
        let has = |dim: &&String| result.dims.iter().any(|(own, axis)| [own, axis].contains(dim));
        let mut mapped = (self.catalog.dataset().variables.iter())
            .filter(|(name, _)| {
                self.catalog.variable_attributes(name).get("grid_mapping") == Some(mapping)
            })
            .map(|(_, variable)| &variable.dims)
            .peekable();
        mapped.peek().is_some()
            && !mapped.any(|dims| {
                dims.iter().filter(has).count() >= dims.len().min(2)
                    && dims.iter().rev().take(2).any(|dim| has(&dim))
            })
    }

    fn is_computed(&self, index: usize) -> bool {
        let unedited = Derivation::unedited(self.derivations, index);
        !matches!(self.derivations[unedited], Derivation::Variable(_))
    }

    /// The attributes that `result` has at its derivation `index`.
    fn of_written(&self, index: usize, result: &ResultArray, output: OutputArray) -> Attributes {
        let (derived, may_have_empty_cells) = &self.derived[index];
        let (mut attributes, has_no_other_mask) = match &self.derivations[index] {
            Derivation::Variable(_) => return derived.clone(),
            Derivation::Edited { input, added } => {
                return attributes::edited(
                    &self.of_written(*input, result, output),
                    added.as_deref(),
                );
            }
            Derivation::Map { .. }
            | Derivation::Concat(_)
            | Derivation::Series(_)
            | Derivation::Function { .. } => (derived.clone(), output.numpy_type.is_some()),
            Derivation::Reduce { input, reduction, .. } => (
                self.of_reduction(index, Some((result, output))),
                match reduction.spec().result {
                    ResultType::Integer | ResultType::Float => true,
                    // Times have `NaT`, and the extremes of a stored variable are floats if they need NaN.
                    ResultType::InputValue => {
                        self.is_computed(*input) && !attributes::holds_times(derived)
                    }
                    _ => false,
                },
            ),
        };
        let mapping = attributes.get("grid_mapping").filter(|_| self.has_lent_mapping[index]);
        if mapping.is_some_and(|mapping| self.is_off_the_grid(result, mapping)) {
            attributes.remove("grid_mapping");
        }
        // xarray would read a missing boolean as True, so those that may be missing stay numbers.
        let is_boolean = output.numpy_type.is_none() && output.dtype.bytes() == 1;
        if is_boolean && self.may_lack_booleans[index] {
            attributes.insert("_FillValue".into(), (-1).into());
        } else if is_boolean {
            attributes.insert("dtype".into(), "bool".into());
        }
        // A `_FillValue` makes xarray read integers as floats, so it is declared only where it is needed.
        if has_no_other_mask && *may_have_empty_cells && !output.dtype.is_float() {
            let is_unsigned = output.dtype == Dtype::U64;
            let fill =
                if is_unsigned { output.fill.into() } else { output.fill.cast_signed().into() };
            attributes.insert("_FillValue".into(), fill);
        }
        attributes::make_missing_durations_visible(&mut attributes);
        attributes
    }

    /// The attributes of the derivation `index`, which is a reduction, and may be `written`.
    fn of_reduction(
        &self,
        index: usize,
        written: Option<(&ResultArray, OutputArray)>,
    ) -> Attributes {
        let Derivation::Reduce { input, name, reduction, dims, labels, .. } =
            &self.derivations[index]
        else {
            unreachable!("the derivation is a reduction")
        };
        let coordinate = of_labels(self.catalog, labels);
        let reduced = ReducedArray {
            name,
            attributes: &self.derived[*input].0,
            dims,
            coordinate: Some(&coordinate),
        };
        attributes::of_reduction(&reduced, reduction, written)
    }
}

/// The attributes of labels that have this `origin`.
pub(crate) fn of_labels(catalog: &dyn Catalog, origin: &LabelOrigin) -> Attributes {
    match origin {
        LabelOrigin::Source(name) => catalog.coordinates()[name].attributes.clone(),
        LabelOrigin::Periods { grouped, units } => {
            let mut attributes = of_labels(catalog, grouped);
            attributes.insert("units".into(), units.as_str().into());
            attributes
        }
        LabelOrigin::Means(of) => {
            let mut attributes = of_labels(catalog, of);
            if let Some(units) = attributes.get_mut("units")
                && units.as_str().is_some_and(super::labels::count_from_a_date)
            {
                *units = gridshift_grid::Times::UNITS_OF_MEANS.into();
            }
            attributes
        }
        LabelOrigin::Given(attributes) => serde_json::from_str(attributes).unwrap_or_default(),
    }
}
