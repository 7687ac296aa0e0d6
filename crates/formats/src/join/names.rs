//! Giving each dimension one name in all files, and each file its dates (journal 1640).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    axes::Label,
    equality,
    file::{DataFile, FileCoordinate, FileVariable},
};

/// Makes coordinates of the dates that no attribute names, if the files differ in those.
pub(super) fn adopt_unlisted_dates(files: &mut [DataFile]) {
    let mut digests = BTreeMap::<String, BTreeSet<u128>>::new();
    for (name, dates) in files.iter().filter_map(|file| file.unlisted_dates.as_ref()) {
        digests.entry(name.clone()).or_default().insert(dates.digest);
    }
    for file in files {
        if let Some((name, dates)) =
            file.unlisted_dates.take_if(|dates| digests[&dates.0].len() > 1)
        {
            file.keep_digests();
            file.variables.remove(&name);
            file.coordinates.insert(name, Ok(dates));
        }
    }
}

/// Renames a dimension of a variable as the variable's earliest file does, if both are its time or
/// have the same labels. The CDS, for example, has renamed `time` and `level`.
pub(super) fn unify(files: &mut [DataFile]) {
    let mut earliest = BTreeMap::<&str, (Option<i128>, &DataFile, &FileVariable)>::new();
    for file in &*files {
        let start = file.dated().filter_map(|(_, dates)| dates.first_instant()).min();
        for (name, variable) in file.readable() {
            let known = earliest.entry(name).or_insert((start, file, variable));
            if start.is_some() && (known.0.is_none() || start < known.0) {
                *known = (start, file, variable);
            }
        }
    }
    let mut renamed = BTreeMap::<String, String>::new();
    for file in &*files {
        for (name, variable) in file.readable() {
            let (_, model_file, model) = earliest[name];
            let pairs = variable.dims.iter().zip(&model.dims).filter(|(old, new)| old != new);
            for (old, new) in pairs.filter(|_| variable.dims.len() == model.dims.len()) {
                if renamed.contains_key(old) || renamed.contains_key(new) {
                    continue;
                }
                // If two dimensions have those labels, as in a square, the file may be transposed.
                let alike = (model.dims.iter())
                    .filter(|dim| have_same_labels(file.labels_of(old), model_file.labels_of(dim)));
                if is_time(file, variable, old) && is_time(model_file, model, new)
                    || alike.eq([new])
                {
                    renamed.insert(old.clone(), new.clone());
                }
            }
        }
    }
    // Also in the files of other variables, which would otherwise not share the dimension.
    for (old, new) in renamed {
        for file in &mut *files {
            rename(file, &old, &new);
        }
    }
}

fn is_time(file: &DataFile, variable: &FileVariable, dim: &str) -> bool {
    file.time_axes(variable).first().is_some_and(|time| time.dim == Some(dim))
}

/// Whether both have the same labels, in any order.
fn have_same_labels(ours: Option<&FileCoordinate>, theirs: Option<&FileCoordinate>) -> bool {
    let set = |coordinate| Label::all(coordinate).map(BTreeSet::from_iter);
    ours.zip(theirs).is_some_and(|(ours, theirs)| {
        !equality::units_differ(&ours.coordinate.attributes, &theirs.coordinate.attributes)
            && set(ours).is_some_and(|labels| Some(labels) == set(theirs))
    })
}

/// Renames the dimension `old` and its coordinate, unless the file has a use for the name `new`.
fn rename(file: &mut DataFile, old: &str, new: &str) {
    let is_taken = file.coordinates.contains_key(new)
        || file.variables.contains_key(new)
        || file.readable().any(|(_, variable)| variable.dims.iter().any(|dim| dim == new));
    if is_taken {
        return;
    }
    file.keep_digests();
    let replace = |dims: &mut Vec<String>| {
        dims.iter_mut().filter(|dim| *dim == old).for_each(|dim| *dim = new.into());
    };
    file.variables.values_mut().flatten().for_each(|variable| replace(&mut variable.dims));
    for found in file.coordinates.values_mut().flatten() {
        if found.coordinate.dims.iter().any(|dim| dim == old) {
            replace(&mut Arc::make_mut(found).coordinate.dims);
        }
    }
    if let Some(labels) = file.coordinates.remove(old) {
        file.coordinates.insert(new.into(), labels);
    }
}
