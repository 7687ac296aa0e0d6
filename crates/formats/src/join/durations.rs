//! Giving a coordinate of durations one unit in all files. xarray writes a forecast step of 12 hours in
//! hours, and one of 24 in days.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_grid::Labels;

use super::file::{DataFile, FileCoordinate, Values};

/// A unit's length in seconds, and its name. Each divides the longer ones.
type Unit = (i128, &'static str);
const UNITS: [Unit; 4] = [(1, "seconds"), (60, "minutes"), (3600, "hours"), (86_400, "days")];

/// Restates durations in the shortest unit that any file has for them. Those that cannot be restated
/// exactly keep their unit, and are not joined.
pub(super) fn unify(files: &mut [DataFile]) {
    let mut ranges = BTreeMap::<&str, [Unit; 2]>::new();
    for (name, found) in files.iter().flat_map(|file| &file.coordinates) {
        if let Some(unit) = found.as_deref().ok().and_then(unit_of) {
            let range = ranges.entry(name).or_insert([unit; 2]);
            *range = [unit.min(range[0]), unit.max(range[1])];
        }
    }
    let mixed = ranges.into_iter().filter(|(_, [shortest, longest])| shortest != longest);
    let mixed: Vec<_> = mixed.map(|(name, [shortest, _])| (name.to_owned(), shortest)).collect();
    for (name, unit) in mixed {
        for file in &mut *files {
            if let Some(restated) = file.coordinate(&name).and_then(|own| restated(own, unit)) {
                file.keep_digests();
                file.coordinates.insert(name.clone(), Ok(Arc::new(restated)));
            }
        }
    }
}

fn unit_of(found: &FileCoordinate) -> Option<Unit> {
    let units = found.dates.is_none().then(|| found.coordinate.attributes.get("units"))??;
    UNITS.into_iter().find(|(_, name)| units == name)
}

/// `found` in a shorter `unit`. Bounds state no unit, so a coordinate with bounds keeps its own.
fn restated(found: &FileCoordinate, (unit_s, name): Unit) -> Option<FileCoordinate> {
    let factor = unit_of(found)?.0 / unit_s;
    if factor == 1 || found.coordinate.attributes.contains_key("bounds") {
        return None;
    }
    let labels = found.labels()?;
    let Labels::Integers(counts) = &labels else { return None };
    let counts = (0..labels.count()).map(|at| i64::try_from(counts.get(at) * factor).ok());
    let mut renamed = found.clone();
    renamed.coordinate.attributes.insert("units".into(), name.into());
    renamed.with_values(Values::of_integers(&counts.collect::<Option<Vec<_>>>()?)).ok()
}
