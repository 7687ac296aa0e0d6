//! What becomes of the commits that others have made since the last run (journal 1581).
//!
//! This is a three-way merge of the last run's snapshot, the tip and the new result. Attributes and
//! further arrays are kept. A change to the result's own values is a conflict, and so is an array whose
//! labels the new result would change.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_storage::key_in;
use icechunk_format::{NodeType, snapshot::NodeSnapshot};
use serde_json::Value;

use super::{
    node::{Nodes, dims_of, have_same_values},
    tip::Kept,
};
use crate::{
    Attributes, json,
    zarr::write::user_attributes::{Layout, inherited},
};

/// Adds to the new `result` what others have put in `tip`, or says why that cannot be done. `base` is the
/// snapshot of the last run, which had `kept` something of theirs.
pub(super) fn merge(
    result: &mut Nodes,
    (base, kept): (&Nodes, &Kept),
    tip: &Nodes,
) -> Result<Kept, String> {
    let is_own = |path: &String| base.contains_key(path) && !kept.nodes.contains(path);
    let (mut keeping, mut attributes) = (Kept::default(), BTreeMap::new());
    for (path, written) in base.iter().filter(|(path, _)| is_own(path)) {
        let now = tip.get(path).filter(|now| have_same_values(now, written));
        let now = now.ok_or_else(|| format!("/{path} has been changed since the last run"))?;
        let mut names = kept.attributes.get(path).cloned().unwrap_or_default();
        names.extend(changed_attributes(written, now));
        let mut own = if names.is_empty() { continue } else { attributes_of(now) };
        own.retain(|name, _| names.contains(name));
        attributes.insert(path.clone(), own);
    }
    let old = layout_of(base.iter().filter(|(path, _)| is_own(path)));
    for (path, own) in inherited(&attributes, &old, &layout_of(result.iter()))? {
        keeping.attributes.insert(path.clone(), own.keys().cloned().collect());
        add_attributes(result.get_mut(&path).expect("it is in the layout"), own);
    }
    let relabelled = changed_coordinates(result, tip, is_own);
    for (path, node) in tip.iter().filter(|(path, _)| !is_own(path)) {
        if result.contains_key(path) {
            return Err(format!("no run has written /{path}"));
        }
        let group = group_of(path);
        let moved = dims_of(node).into_iter().find(|dim| !keeps_labels(dim, group, result, tip));
        if let Some((dim, _)) = moved {
            return Err(format!("/{path} has been added, whose `{dim}` this run would change"));
        }
        let labels_it = |coordinate: &&&String| {
            let home = group_of(coordinate);
            (home.is_empty() || path.starts_with(&format!("{home}/")))
                && node.node_type() == NodeType::Array
                && dims_of(&tip[**coordinate]).iter().all(|dim| dims_of(node).contains(dim))
        };
        if let Some(coordinate) = relabelled.iter().find(labels_it) {
            return Err(format!(
                "/{path} has been added, whose `{coordinate}` this run would change"
            ));
        }
        if tip.contains_key(group) && !result.contains_key(group) {
            return Err(format!("/{path} has been added, whose group this run would remove"));
        }
        result.insert(path.clone(), node.clone());
        keeping.nodes.insert(path.clone());
    }
    Ok(keeping)
}

fn layout_of<'a>(nodes: impl Iterator<Item = (&'a String, &'a NodeSnapshot)>) -> Layout<'a> {
    nodes.map(|(path, node)| (path.as_str(), node.node_type() == NodeType::Group)).collect()
}

/// The coordinates and grid mappings in `tip` that the last run wrote, and that `result` changes or drops.
/// xarray shows a coordinate with every array that has its dimensions, whichever array names it.
fn changed_coordinates<'a>(
    result: &Nodes,
    tip: &'a Nodes,
    is_own: impl Fn(&String) -> bool,
) -> Vec<&'a String> {
    let mut names = BTreeSet::new();
    for node in tip.values() {
        let attributes = attributes_of(node);
        let lists = ["coordinates", "grid_mapping"].map(|name| attributes.get(name)?.as_str());
        let words = lists.into_iter().flatten().flat_map(|list| list.split([' ', ':']));
        names.extend(words.filter(|word| !word.is_empty()).map(String::from));
        names.extend(dims_of(node).into_iter().map(|(dim, _)| dim));
    }
    let changed = tip.iter().filter(|&(path, old)| {
        path.rsplit('/').next().is_some_and(|name| names.contains(name))
            && is_own(path)
            && !result.get(path).is_some_and(|new| have_same_values(old, new))
    });
    changed.map(|(path, _)| path).collect()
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

fn add_attributes(to: &mut NodeSnapshot, more: Attributes) {
    let (mut document, mut attributes) = (document_of(to), attributes_of(to));
    attributes.extend(more);
    document.insert("attributes".into(), attributes.into());
    to.user_data = json::to_text(&document.into()).into();
}
