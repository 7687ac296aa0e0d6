//! Which scalar coordinates, such as a level, are true of a result that has several sources.

use std::collections::BTreeSet;

use gridshift_grid::Region;
use gridshift_plan::{Derivation, PhysicalPlan, qualified_name};

use crate::{Catalog, Result, cf::decode::masked_value};

/// Whether the scalar coordinate `name` of the job's own source labels any of the arrays with these
/// `derivations`. As in xarray, it labels one that is made from that source, and from none with
/// another value. It gives way to another operand's dimension of its name, even if that is reduced.
pub(super) async fn labels_any(
    catalog: &dyn Catalog,
    plan: &PhysicalPlan,
    name: &str,
    derivations: impl IntoIterator<Item = usize>,
) -> Result<bool> {
    for derivation in derivations {
        let sources = sources_of(plan.derivations(), derivation);
        let mut agree = sources.contains(&None)
            && !reduces_with_own_source(plan.derivations(), derivation, name);
        for source in sources.into_iter().flatten() {
            agree = agree && !differ(catalog, name, &qualified_name(Some(source), name)).await?;
        }
        if agree {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The derivation `last`, and all that it is made from.
fn steps_of(derivations: &[Derivation], last: usize) -> Vec<&Derivation> {
    let (mut open, mut steps) = (BTreeSet::from([last]), Vec::new());
    while let Some(index) = open.pop_last() {
        steps.push(&derivations[index]);
        match &derivations[index] {
            Derivation::Variable(_) => {}
            Derivation::Map { operands, .. } | Derivation::Function { operands, .. } => {
                open.extend(operands);
            }
            Derivation::Series(input) | Derivation::Reduce { input, .. } => open.extend([input]),
        }
    }
    steps
}

/// The sources of the variables that the derivation `last` is made from. `None` is the job's own.
fn sources_of(derivations: &[Derivation], last: usize) -> BTreeSet<Option<&str>> {
    let sources = steps_of(derivations, last).into_iter().filter_map(|step| match step {
        Derivation::Variable(name) => Some(name.rsplit_once('/').map(|(source, _)| source)),
        _ => None,
    });
    sources.collect()
}

/// Whether a step towards `last` reduces `dim` of an array that is made from the job's own source.
fn reduces_with_own_source(derivations: &[Derivation], last: usize, dim: &str) -> bool {
    steps_of(derivations, last).into_iter().any(|step| {
        matches!(step, Derivation::Reduce { input, dims, .. }
            if dims.iter().any(|own| own == dim) && sources_of(derivations, *input).contains(&None))
    })
}

/// Whether there is a scalar coordinate `theirs`, with another value than `ours`.
async fn differ(catalog: &dyn Catalog, ours: &str, theirs: &str) -> Result<bool> {
    let all = catalog.coordinates();
    let Some(other) = all.get(theirs).filter(|other| other.dims.is_empty()) else {
        return Ok(false);
    };
    let (own, scalar) = (&all[ours], Region(Vec::new()));
    let own_bytes = catalog.read_coordinate(ours, &scalar).await?.bytes;
    let other_bytes = catalog.read_coordinate(theirs, &scalar).await?.bytes;
    let (Some(own_type), Some(other_type)) = (&own.encoding, &other.encoding) else {
        return Ok(own_bytes != other_bytes);
    };
    let number = |encoding, bytes: zarrs::array::ArrayBytes| {
        bytes.into_fixed().ok().map(|bytes| masked_value(encoding, &bytes).to_bits())
    };
    let units = own.attributes.get("units").zip(other.attributes.get("units"));
    Ok(number(own_type, own_bytes) != number(other_type, other_bytes)
        || units.is_some_and(|(own, other)| own != other))
}
