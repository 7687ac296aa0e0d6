//! The Zarr hierarchy of a result, and the objects that store it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridshift_grid::InvalidRequest;
use gridshift_plan::{ResultStorage, ZarrFormat};
use gridshift_storage::{BOOKKEEPING, key_in};
use serde_json::{Value, json};

use super::{coordinates::EncodedCoordinate, document::DOCUMENT_NAME, v2};
use crate::{Attributes, cf::attributes::prune_references, json::to_text};

/// Groups, arrays and the chunks of coordinates. The root is the group named "".
#[derive(Default)]
pub(crate) struct Hierarchy {
    groups: BTreeMap<String, Attributes>,
    /// Each array's metadata, by group and then by name.
    arrays: BTreeMap<String, BTreeMap<String, Value>>,
    chunks: Vec<(String, Bytes)>,
    /// The paths of the arrays that the root lists after all others.
    listed_last: BTreeSet<String>,
}

impl Hierarchy {
    pub fn add_group(&mut self, group: &str, attributes: Attributes) {
        self.groups.insert(group.into(), attributes);
    }

    pub fn add_array(
        &mut self,
        group: &str,
        name: &str,
        metadata: Value,
    ) -> Result<(), InvalidRequest> {
        // A lone array is named after its folder, which may be called anything.
        if [
            BOOKKEEPING,
            DOCUMENT_NAME,
            v2::ARRAY,
            v2::ATTRIBUTES,
            v2::GROUP,
            v2::CONSOLIDATED,
            ".",
            "..",
        ]
        .contains(&name)
        {
            let problem = "has a name that a result cannot give to an array";
            return Err(InvalidRequest::variable(name, problem, "rename it in the source"));
        }
        match self.arrays.entry(group.into()).or_default().insert(name.into(), metadata) {
            None => Ok(()),
            Some(_) => Err(InvalidRequest::variable(
                name,
                "would be the name of two arrays in the result",
                "ask for these variables in separate requests",
            )),
        }
    }

    /// Makes readers of the root show this array after the others, which they show by name.
    pub fn list_last(&mut self, group: &str, name: &str) {
        self.listed_last.insert(key_in(group, name));
    }

    /// Refuses a group whose name an array of the root has too.
    pub fn check_group_names(&self) -> Result<(), InvalidRequest> {
        self.groups.keys().find(|group| self.has_array("", group)).map_or(Ok(()), |name| {
            let problem = "would be the name of an array and of a group in the result";
            Err(InvalidRequest::variable(name, problem, "name the group otherwise"))
        })
    }

    /// Refuses what xarray could not open: a group whose arrays disagree about the length of a
    /// dimension, or that has a scalar with the name of a dimension.
    pub fn check_dimensions(&self) -> Result<(), InvalidRequest> {
        for arrays in self.arrays.values() {
            let mut lengths = BTreeMap::new();
            for (name, array) in arrays {
                for (dim, len) in axes_of(array) {
                    let (other, known) = *lengths.entry(dim).or_insert((name, len));
                    let problem = if known != len {
                        format!("would have {len} elements along `{dim}`, and `{other}` {known}")
                    } else if arrays.get(dim).is_some_and(|own| own["shape"] == json!([])) {
                        format!("would have the dimension `{dim}` beside a scalar of that name")
                    } else {
                        continue;
                    };
                    let advice = "rename one of them, or write them in separate requests";
                    return Err(InvalidRequest::variable(name, problem, advice));
                }
            }
        }
        Ok(())
    }

    /// Refuses any of `names` that stands for no array, alone or as `GROUP/NAME`.
    pub fn check_has<'a>(
        &self,
        names: impl Iterator<Item = &'a String>,
    ) -> Result<(), InvalidRequest> {
        let known: BTreeSet<_> = self.arrays.values().flat_map(BTreeMap::keys).collect();
        for path in names.filter(|name| !name.is_empty() && !known.contains(name)) {
            if !path.rsplit_once('/').is_some_and(|(group, name)| self.has_array(group, name)) {
                return Err(InvalidRequest::unknown("variable to encode", path, &known));
            }
        }
        Ok(())
    }

    fn has_array(&self, group: &str, name: &str) -> bool {
        self.arrays.get(group).is_some_and(|arrays| arrays.contains_key(name))
    }

    pub(crate) fn add_coordinate(
        &mut self,
        group: &str,
        name: &str,
        coordinate: EncodedCoordinate,
    ) -> Result<(), InvalidRequest> {
        for (key, chunk) in coordinate.chunks {
            self.chunks.push((format!("{}/{key}", key_in(group, name)), chunk));
        }
        self.add_array(group, name, coordinate.metadata)
    }

    /// Every object with its key. Each comes after all that it describes, so the root comes last.
    pub fn into_objects(
        mut self,
        storage: &ResultStorage,
    ) -> Result<Vec<(String, Bytes)>, InvalidRequest> {
        self.prune_references();
        match storage.zarr_format {
            ZarrFormat::V2 => self.into_v2(!storage.is_unconsolidated),
            ZarrFormat::V3 => Ok(self.into_v3(!storage.is_unconsolidated)),
        }
    }

    fn into_v2(self, is_consolidated: bool) -> Result<Vec<(String, Bytes)>, InvalidRequest> {
        let (mut objects, mut documents) = (self.chunks, Vec::new());
        for (key, _) in &mut objects {
            let (array, chunk) = key.rsplit_once('/').expect("a chunk lies in an array");
            *key = key_in(array, v2::chunk_key(chunk));
        }
        for (group, attributes) in self.groups.into_iter().rev() {
            let first = documents.len();
            for (name, metadata) in self.arrays.get(&group).into_iter().flatten() {
                let lacks = || {
                    InvalidRequest::variable(name, "has a type that Zarr format 2 lacks", "drop it")
                };
                let ([array, attributes], path) =
                    (v2::documents_of(metadata).ok_or_else(lacks)?, key_in(&group, name));
                documents.push((key_in(&path, v2::ATTRIBUTES), attributes));
                documents.push((key_in(&path, v2::ARRAY), array));
            }
            documents.push((key_in(&group, v2::ATTRIBUTES), attributes.into()));
            documents.push((key_in(&group, v2::GROUP), json!({ "zarr_format": 2 })));
            objects.extend(
                documents[first..].iter().map(|(key, own)| (key.clone(), to_text(own).into())),
            );
            if is_consolidated {
                let (folder, first) =
                    (key_in(&group, ""), if group.is_empty() { 0 } else { first });
                let copies = documents[first..]
                    .iter()
                    .map(|(key, own)| (key[folder.len()..].into(), own.clone()));
                let all = json!({ "zarr_consolidated_format": 1, "metadata": copies.collect::<Attributes>() });
                objects.push((key_in(&group, v2::CONSOLIDATED), to_text(&all).into()));
            }
        }
        Ok(objects)
    }

    fn into_v3(mut self, is_consolidated: bool) -> Vec<(String, Bytes)> {
        let group_metadata = |attributes: &Attributes, below: Vec<(String, Value)>| {
            let mut group =
                json!({ "zarr_format": 3, "node_type": "group", "attributes": attributes });
            if is_consolidated {
                let below = Attributes::from_iter(below);
                group["consolidated_metadata"] =
                    json!({ "kind": "inline", "must_understand": false, "metadata": below });
            }
            group
        };
        let mut objects = self.chunks;
        let mut below_root = BTreeMap::new();
        let root = self.groups.remove("").unwrap_or_default();
        for (group, arrays) in &self.arrays {
            for (name, metadata) in arrays {
                objects.push(document(&key_in(group, name), metadata));
                below_root.insert(key_in(group, name), metadata.clone());
            }
        }
        // Each group is consolidated too, so that its folder opens as a store of its own.
        for (group, attributes) in self.groups {
            let arrays = self.arrays.remove(&group).unwrap_or_default();
            objects.push(document(&group, &group_metadata(&attributes, Vec::from_iter(arrays))));
            below_root.insert(group, group_metadata(&attributes, Vec::new()));
        }
        let mut listed = Vec::from_iter(below_root);
        listed.sort_by_key(|(path, _)| self.listed_last.contains(path));
        objects.push(document("", &group_metadata(&root, listed)));
        objects
    }

    fn prune_references(&mut self) {
        for (group, attributes) in &mut self.groups {
            let arrays = self.arrays.entry(group.clone()).or_default();
            let names: BTreeSet<String> = arrays.keys().cloned().collect();
            let of_arrays = arrays
                .values_mut()
                .filter_map(|array| array.get_mut("attributes")?.as_object_mut());
            for attributes in of_arrays.chain([attributes]) {
                prune_references(attributes, |name| names.contains(name));
            }
        }
    }
}

/// The name and the length of each axis of the array with this `metadata`.
fn axes_of(metadata: &Value) -> impl Iterator<Item = (&str, u64)> {
    let list = |key: &str| metadata[key].as_array().into_iter().flatten();
    list("dimension_names")
        .zip(list("shape"))
        .filter_map(|(dim, len)| dim.as_str().zip(len.as_u64()))
}

fn document(node: &str, metadata: &Value) -> (String, Bytes) {
    (key_in(node, DOCUMENT_NAME), to_text(metadata).into())
}

#[test]
fn a_group_that_xarray_could_not_open_is_refused() {
    let check = |name, shape: Value, dims: Value| {
        let mut hierarchy = Hierarchy::default();
        hierarchy.add_array("2019", "t", json!({"shape": [365], "dimension_names": ["time"]}))?;
        hierarchy.add_array("2020", "t", json!({"shape": [366], "dimension_names": ["time"]}))?;
        hierarchy.add_array("2019", name, json!({"shape": shape, "dimension_names": dims}))?;
        hierarchy.check_dimensions()
    };
    assert!(check("time", json!([365]), json!(["time"])).is_ok());
    assert!(check("time", json!([731]), json!(["time"])).is_err());
    assert!(check("time", json!([]), json!([])).is_err());
}
