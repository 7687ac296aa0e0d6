//! Carrying the attributes that a user has set in a result over to its next revision (journal 1740).
//!
//! This is a three-way merge, whose base is a hash of each attribute that the last job has written.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridshift_storage::{ResultMetadata, key_in};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    document::{DOCUMENT_NAME, JsonDigest, changes_values},
    v2,
};
use crate::{Attributes, json};

/// The attributes that were added to a result or changed in it, by the path of their array or group.
#[derive(Default)]
pub struct UserAttributes(BTreeMap<String, Attributes>);

/// An array or a group.
struct Node<'a> {
    path: &'a str,
    is_group: bool,
    attributes: Attributes,
}

impl Node<'_> {
    /// Leaves out the name of the group, so that a group for each period takes no more hashes than one.
    fn hash(&self, name: &str, value: &Value) -> u32 {
        let array = if self.is_group { "" } else { split(self.path).1 };
        JsonDigest::deserialize(json!([array, name, value])).unwrap_or_default().0 as u32
    }
}

fn split(key: &str) -> (&str, &str) {
    key.rsplit_once('/').unwrap_or(("", key))
}

fn nodes(objects: &[(String, Bytes)]) -> impl Iterator<Item = Node<'_>> {
    #[derive(Deserialize)]
    struct Document {
        node_type: String,
        attributes: Attributes,
    }
    let keys = objects.iter().map(|(key, _)| split(key));
    let v2_groups: BTreeSet<_> =
        keys.filter(|(_, name)| *name == v2::GROUP).map(|(path, _)| path).collect();
    objects.iter().filter_map(move |(key, bytes)| match split(key) {
        (path, DOCUMENT_NAME) => {
            let Document { node_type, attributes } = json::parse(bytes).ok()?;
            Some(Node { path, is_group: node_type == "group", attributes })
        }
        (path, v2::ATTRIBUTES) => Some(Node {
            path,
            is_group: v2_groups.contains(path),
            attributes: json::parse(bytes).ok()?,
        }),
        _ => None,
    })
}

/// The paths of the groups whose documents are among `objects`. The root's is empty.
pub(crate) fn group_paths(objects: &[(String, Bytes)]) -> impl Iterator<Item = &str> {
    nodes(objects).filter(|node| node.is_group).map(|node| node.path)
}

/// The hash of each attribute in the documents among `objects`.
pub(crate) fn attribute_hashes(objects: &[(String, Bytes)]) -> BTreeSet<u32> {
    let mut hashes = BTreeSet::new();
    for node in nodes(objects) {
        hashes.extend(node.attributes.iter().map(|(name, value)| node.hash(name, value)));
    }
    hashes
}

/// The paths of a result's nodes, each with whether it is a group.
pub(crate) type Layout<'a> = BTreeMap<&'a str, bool>;

/// The `attributes` of nodes in the `old` layout, by the paths that they have in the `new` one. They follow an array
/// that is split into a group for each period, or joined again. The error describes one that would be lost.
pub(crate) fn inherited(
    attributes: &BTreeMap<String, Attributes>,
    old: &Layout,
    new: &Layout,
) -> Result<BTreeMap<String, Attributes>, String> {
    let is_split =
        |layout: &Layout| layout.iter().any(|(path, is_group)| *is_group && !path.is_empty());
    let are_split = (is_split(old), is_split(new));
    let mut moved = BTreeMap::<String, Attributes>::new();
    for (path, own) in attributes {
        let is_heir = |heir: &&&str| match are_split {
            (false, true) => split(heir).1 == path,
            (true, false) if old.get(path.as_str()) == Some(&true) => heir.is_empty(),
            (true, false) => **heir == split(path).1,
            _ => *heir == path,
        };
        for heir in new.keys().filter(is_heir) {
            for (name, value) in own {
                let other =
                    moved.entry((*heir).into()).or_default().insert(name.clone(), value.clone());
                if other.is_some_and(|other| other != *value) {
                    return Err(format!(
                        "its groups would be joined, and their attributes `{name}` differ"
                    ));
                }
            }
        }
    }
    Ok(moved)
}

impl UserAttributes {
    /// Those attributes in `documents` whose hashes are not among the `written` ones.
    pub(crate) fn among(documents: &[(String, Bytes)], written: &BTreeSet<u32>) -> Self {
        let edited = nodes(documents).filter_map(|mut node| {
            let mut own = std::mem::take(&mut node.attributes);
            own.retain(|name, value| {
                !written.contains(&node.hash(name, value)) && !changes_values::<true>(name)
            });
            (!own.is_empty()).then(|| (node.path.to_owned(), own))
        });
        Self(edited.collect())
    }

    /// Sets the attributes in each document of `metadata`, and in the consolidated copies. The error describes one
    /// that would be lost.
    pub fn add_to(
        &self,
        metadata: &mut ResultMetadata,
        earlier: &[(String, Bytes)],
    ) -> Result<(), String> {
        if self.0.is_empty() {
            return Ok(());
        }
        let [old, new] = [earlier, &metadata.objects]
            .map(|objects| nodes(objects).map(|node| (node.path, node.is_group)).collect());
        Self(inherited(&self.0, &old, &new)?).add_to_documents(metadata);
        Ok(())
    }

    fn add_to_documents(&self, metadata: &mut ResultMetadata) {
        for (key, bytes) in &mut metadata.objects {
            if [DOCUMENT_NAME, v2::ATTRIBUTES, v2::CONSOLIDATED].contains(&split(key).1)
                && let Ok(mut document) = json::parse(bytes)
            {
                self.add_to_document(key, &mut document);
                *bytes = json::to_text(&document).into();
            }
        }
    }

    fn add_to_document(&self, key: &str, document: &mut Value) {
        let (path, name) = split(key);
        let (attributes, copies) = pointers(name);
        if let Some((own, attributes)) = self.0.get(path).zip(object_at(document, attributes)) {
            attributes.extend(own.clone());
        }
        for (below, copy) in object_at(document, copies).into_iter().flatten() {
            let below = key_in(path, below);
            let key = if name == DOCUMENT_NAME { key_in(&below, name) } else { below };
            self.add_to_document(&key, copy);
        }
    }
}

/// Where a document of this `name` has its attributes, and its copies of other documents.
fn pointers(name: &str) -> (Option<&'static str>, Option<&'static str>) {
    match name {
        DOCUMENT_NAME => (Some("/attributes"), Some("/consolidated_metadata/metadata")),
        v2::ATTRIBUTES => (Some(""), None),
        v2::CONSOLIDATED => (None, Some("/metadata")),
        _ => (None, None),
    }
}

/// Changes the attributes of the `document` at `key`, and of its copies of others, as a user has changed them
/// from `before` to `after`.
pub(super) fn repeat_changes(key: &str, before: &Value, after: &Value, document: &mut Value) {
    let (name, none) = (split(key).1, Attributes::new());
    let (attributes, copies) = pointers(name);
    let both = |pointer: Option<&str>| {
        [before, after]
            .map(|own| pointer.and_then(|at| own.pointer(at)?.as_object()).unwrap_or(&none))
    };
    let [old, new] = both(attributes);
    if let Some(attributes) = object_at(document, attributes) {
        let names: BTreeSet<_> = old.keys().chain(new.keys()).collect();
        for name in names.into_iter().filter(|name| !changes_values::<true>(name)) {
            match (old.get(name), new.get(name)) {
                (old, new) if old == new => {}
                (old, Some(new)) => {
                    let joined = with_added_lines(old, new, attributes.get(name));
                    attributes.insert(name.clone(), joined.unwrap_or_else(|| new.clone()));
                }
                (_, None) => drop(attributes.shift_remove(name)),
            }
        }
    }
    let [old, new] = both(copies);
    for (below, copy) in object_at(document, copies).into_iter().flatten() {
        if let Some((before, after)) = old.get(below).zip(new.get(below)) {
            repeat_changes(if name == DOCUMENT_NAME { name } else { below }, before, after, copy);
        }
    }
}

/// A user's `new` text, and the lines that `ours` adds to the `old` one, as an edit does to `history`.
fn with_added_lines(old: Option<&Value>, new: &Value, ours: Option<&Value>) -> Option<Value> {
    let (added, new) = (ours?.as_str()?.strip_prefix(old?.as_str()?)?, new.as_str()?);
    (added.starts_with('\n') && !new.contains(added)).then(|| format!("{new}{added}").into())
}

fn object_at<'a>(document: &'a mut Value, pointer: Option<&str>) -> Option<&'a mut Attributes> {
    document.pointer_mut(pointer?)?.as_object_mut()
}
