//! The names and units of the common parameters, from `parameters.txt`.
//!
//! ecCodes knows thousands, by rules that depend on the level, the time range and the centre. Here a
//! parameter has a name only in the combinations that a test has compared with ecCodes. Any other is
//! named by its numbers, and has no units.

use std::{collections::BTreeMap, sync::LazyLock};

use super::product::Product;

/// What cfgrib says of a parameter. A text that is not known is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Parameter {
    pub name: String,
    pub units: &'static str,
    pub long_name: &'static str,
    pub standard_name: &'static str,
}

impl Parameter {
    /// False if the parameter is known only by its numbers.
    pub fn is_named(&self) -> bool {
        !self.units.is_empty()
    }
}

/// Whether levels of this type are pressures, model levels or isentropes.
pub(super) fn is_aloft(level_type: &str) -> bool {
    ["isobaricInhPa", "isobaricInPa", "hybrid", "theta"].contains(&level_type)
}

/// The parameters, by their keys.
static KNOWN: LazyLock<BTreeMap<&str, Parameter>> = LazyLock::new(|| {
    let rows = include_str!("parameters.txt").lines().filter(|line| !line.starts_with('#'));
    let parse = |row: &'static str| {
        let fields: Vec<_> = row.split('|').map(str::trim).collect();
        let [name, units, long_name, standard_name, keys] = fields[..] else {
            unreachable!("each row of parameters.txt has five fields")
        };
        let parameter = Parameter { name: name.into(), units, long_name, standard_name };
        keys.split(' ').map(move |key| (key, parameter.clone()))
    };
    rows.flat_map(parse).collect()
});

/// The parameter that `product` holds.
pub(super) fn of(Product { parameter, level_type, level, step_type, .. }: &Product) -> Parameter {
    let levels = if is_aloft(level_type) { "aloft" } else { level_type };
    let keys = [
        format!("{parameter}/{levels}={level}/{step_type}"),
        format!("{parameter}/{levels}/{step_type}"),
        parameter.clone(),
    ];
    let unnamed = || Parameter {
        name: format!("param_{}", parameter.replace('.', "_")),
        ..Parameter::default()
    };
    keys.iter().find_map(|key| KNOWN.get(key.as_str())).cloned().unwrap_or_else(unnamed)
}
