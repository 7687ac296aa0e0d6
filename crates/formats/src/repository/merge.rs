//! What becomes of the commits that others have made since the last run (journal 1581).
//!
//! This is a three-way merge of the last run's snapshot, the tip and the new result. Attributes and
//! further arrays are kept. A change to the result's own values is a conflict, and so is an array whose
//! labels the new result would change.

use std::collections::BTreeSet;

use gridshift_storage::key_in;
use icechunk_format::snapshot::NodeSnapshot;
use serde_json::Value;

use super::{
    node::{Nodes, dims_of, have_same_values},
    tip::Kept,
};
use crate::{Attributes, json};

/// Adds to the new `result` what others have put in `tip`, or says why that cannot be done. `base` is the
/// snapshot of the last run, which had `kept` something of theirs.
pub(super) fn merge(
    result: &mut Nodes,
    (base, kept): (&Nodes, &Kept),
    tip: &Nodes,
) -> Result<Kept, String> {
    let is_own = |path: &String| base.contains_key(path) && !kept.nodes.contains(path);
    let mut keeping = Kept::default();
    for (path, written) in base.iter().filter(|(path, _)| is_own(path)) {
        let now = tip.get(path).filter(|now| have_same_values(now, written));
        let now = now.ok_or_else(|| format!("/{path} has been changed since the last run"))?;
        let mut names = kept.attributes.get(path).cloned().unwrap_or_default();
        names.extend(changed_attributes(written, now));
        if let Some(node) = result.get_mut(path).filter(|_| !names.is_empty()) {
            copy_attributes(now, node, &names);
            keeping.attributes.insert(path.clone(), names);
        }
    }
    for (path, node) in tip.iter().filter(|(path, _)| !is_own(path)) {
        if result.contains_key(path) {
            return Err(format!("no run has written /{path}"));
        }
        let group = group_of(path);
        let moved = dims_of(node).into_iter().find(|dim| !keeps_labels(dim, group, result, tip));
        if let Some((dim, _)) = moved {
            return Err(format!("/{path} has been added, whose `{dim}` this run would change"));
        }
        if tip.contains_key(group) && !result.contains_key(group) {
            return Err(format!("/{path} has been added, whose group this run would remove"));
        }
        result.insert(path.clone(), node.clone());
        keeping.nodes.insert(path.clone());
    }
    Ok(keeping)
}

fn group_of(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(group, _)| group)
}

/// Whether an array in `group` of `tip` would have the same labels along `dim` in `result`.
fn keeps_labels((dim, len): &(String, u64), group: &str, result: &Nodes, tip: &Nodes) -> bool {
    let coordinate = key_in(group, dim);
    let has_same_labels = match (tip.get(&coordinate), result.get(&coordinate)) {
        (Some(old), Some(new)) => have_same_values(old, new),
        (_, new) => new.is_none(),
    };
    let beside = result.iter().filter(|(path, _)| group_of(path) == group);
    let mut dims = beside.flat_map(|(_, node)| dims_of(node));
    // A group inherits the coordinates of those above it.
    has_same_labels
        && dims.all(|(other, other_len)| other != *dim || other_len == *len)
        && (group.is_empty() || keeps_labels(&(dim.clone(), *len), group_of(group), result, tip))
}

fn document_of(node: &NodeSnapshot) -> Attributes {
    json::parse(&node.user_data).unwrap_or_default()
}

fn attributes_of(node: &NodeSnapshot) -> Attributes {
    match document_of(node).remove("attributes") {
        Some(Value::Object(attributes)) => attributes,
        _ => Attributes::new(),
    }
}

/// Removed ones do not count, since xarray removes all of a group's whenever it adds an array.
fn changed_attributes(old: &NodeSnapshot, new: &NodeSnapshot) -> Vec<String> {
    if old.user_data == new.user_data {
        return Vec::new();
    }
    let (old, new) = (attributes_of(old), attributes_of(new));
    new.keys().filter(|&name| old.get(name) != new.get(name)).cloned().collect()
}

fn copy_attributes(from: &NodeSnapshot, to: &mut NodeSnapshot, names: &BTreeSet<String>) {
    let (mut document, mut attributes) = (document_of(to), attributes_of(to));
    attributes.extend(attributes_of(from).into_iter().filter(|(name, _)| names.contains(name)));
    document.insert("attributes".into(), attributes.into());
    to.user_data = json::to_text(&document.into()).into();
}
