//! The names and units of parameters, by the rules of ecCodes (journal 1644).
//!
//! `eccodes/rules.txt.zst` is derived from the definition files of ECMWF's ecCodes, which are under the
//! Apache 2.0 licence: see `NOTICE`. `eccodes/generate.py` writes it, and describes its lines.

use std::{collections::BTreeMap, sync::LazyLock};

use parking_lot::Mutex;

use super::{keys::Keys, product::Product};

/// The last version of the WMO's tables before ECMWF renamed many parameters.
const LAST_OLD_TABLES: i64 = 33;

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
        !self.long_name.is_empty()
    }
}

/// Whether levels of this type are pressures, model levels or isentropes.
pub(super) fn is_aloft(level_type: &str) -> bool {
    ["isobaricInhPa", "isobaricInPa", "hybrid", "theta"].contains(&level_type)
}

/// Each rule's numbers and the rest of its line, in the order of the numbers.
static RULES: LazyLock<Vec<(&str, &str)>> = LazyLock::new(|| {
    let text = zstd::decode_all(&include_bytes!("../../eccodes/rules.txt.zst")[..]).ok();
    let text = text.and_then(|text| String::from_utf8(text).ok()).expect("the rules are text");
    text.leak().lines().filter_map(|line| line.split_once('|')).collect()
});

/// The parameter that `product` holds.
pub(super) fn of(product: &Product) -> Parameter {
    // Each file of an archive asks about the same few products.
    static KNOWN: Mutex<BTreeMap<Keys, Option<Parameter>>> = Mutex::new(BTreeMap::new());
    const MAX_KNOWN: usize = 1 << 14;
    let mut known = KNOWN.lock();
    if known.len() == MAX_KNOWN {
        known.clear();
    }
    // A product that cannot be read, such as a probability, must not take the name of one that can.
    let found = known.entry(product.keys).or_insert_with_key(named).clone();
    found.filter(|_| product.level_type != "unknown").unwrap_or_else(|| Parameter {
        name: format!("param_{}", product.parameter.replace('.', "_")),
        ..Parameter::default()
    })
}

/// What ecCodes calls a field with these `keys`, if anything.
fn named(keys: &Keys) -> Option<Parameter> {
    let dataset = value(keys, "", "dataset", ["", ""]);
    let centre = value(keys, "", "centre", ["", ""]).unwrap_or_default();
    let own = dataset.map_or(["", centre], |dataset| [dataset, ""]);
    let is_old = match value(keys, "", "MTG2SwitchConcept", own) {
        _ if keys.get("tablesVersion").is_none() => false,
        Some(generation) => generation == "0",
        None => {
            value(keys, "", "MTG2SwitchViaTablesVersionConcept", own) == Some("1")
                && keys.get("tablesVersion") <= Some(LAST_OLD_TABLES)
        }
    };
    // What the centre's own tables lack is looked for in ECMWF's.
    let (numbers, ecmwf) = (&keys.numbers(), ["", "ecmf"]);
    let find = |file: &str, legacy: &str| {
        (value(keys, numbers, file, own))
            .or_else(|| value(keys, numbers, file, ecmwf))
            .or_else(|| value(keys, numbers, legacy, ecmwf))
    };
    let described = find(if is_old { "parameter.lte33" } else { "parameter" }, "parameter.legacy")?;
    let [name, units, long_name] = fields(described)?;
    let is_edition_1 = keys.get("tablesVersion").is_none();
    let variable = value(keys, numbers, "cfVarName", own)
        .or_else(|| value(keys, numbers, "cfVarName", ecmwf).filter(|_| is_edition_1));
    // A slash would make a path of the name.
    let name = variable.unwrap_or(name).replace('/', "_");
    let standard_name = find("cfName", "cfName.legacy").unwrap_or_default();
    (!name.is_empty()).then_some(Parameter { name, units, long_name, standard_name })
}

/// The value of the rule in `file` that matches the most of `keys`. Among equals, the first of the
/// `tables` wins, and in that the last rule.
fn value(keys: &Keys, numbers: &str, file: &str, tables: [&str; 2]) -> Option<&'static str> {
    let rules = &RULES[RULES.partition_point(|(own, _)| *own < numbers)..];
    let matching = rules.iter().take_while(|(own, _)| *own == numbers).filter_map(|(_, rule)| {
        let [table, conditions, value] = fields(rule.strip_prefix(file)?.strip_prefix('|')?)?;
        let rank = tables.iter().position(|wanted| *wanted == table)?;
        let conditions = conditions.split_terminator(' ');
        let holds = conditions.clone().all(|condition| keys.meet(condition));
        holds.then(|| (conditions.count(), std::cmp::Reverse(rank), value))
    });
    matching.max_by_key(|&(count, rank, _)| (count, rank)).map(|(.., value)| value)
}

/// The first two fields of `line`, and the rest.
fn fields(line: &str) -> Option<[&str; 3]> {
    let mut fields = line.splitn(3, '|');
    Some([fields.next()?, fields.next()?, fields.next()?])
}
