//! A thin model of the Python half of an edit: it asks for the base, makes a patch, and has that applied.
//!
//! Python also runs a job for the new values, reads the store, keeps marks in `history`, and gives up an edit
//! that another program has overtaken. None of that is modelled, and none of its requests are counted.

use std::sync::Arc;

use gridshift_formats::{Repository, metadata_format};
use gridshift_storage::{Destination, Patch, Result, Sha256};
use object_store::{ObjectStoreExt, memory::InMemory};
use serde_json::{Value, json};

use super::{
    Layout,
    dataset::{Dataset, Edit},
    reader::{self, Array, Files},
};
use crate::{dest_reuse::store::LateStore, host::bucket::resolve_now};

/// How often a patch is made, if the store keeps changing under it.
const MAX_ATTEMPTS: usize = 4;

/// Makes `edit`, and returns whether that has succeeded.
pub(super) async fn edit(
    dest: &Destination,
    (bucket, layout): (&LateStore, Layout),
    edit: Edit,
) -> Result<bool> {
    let repository = Repository::of(dest);
    // Each of the two calls of `gridshift edit` begins in this way.
    let start = async || {
        dest.shut_out_repeaters().await?;
        if repository.is_some() { dest.exclude_deletion().await } else { Ok(()) }
    };
    for _ in 0..MAX_ATTEMPTS {
        start().await?;
        let base = match repository {
            Some(repository) => repository.edit_base().await?,
            None => dest.edit_base(metadata_format()).await?,
        };
        let files = reader::visible_files(bucket, layout).unwrap_or_default();
        let view = reader::open(&files, layout, false);
        let Some(old) = view.as_ref().and_then(reader::values_of) else { return Ok(false) };
        let new = edit.apply(old.clone());
        // The call repeats one that was interrupted, and has been finished by now.
        if new == old {
            return Ok(true);
        }
        let mut patch = Patch::new(base.version, 1, format!("{edit:?}"));
        fill(&mut patch, &files, changed_files(&files, layout, (&old, &new)), edit);
        start().await?;
        let is_applied = match repository {
            Some(repository) => repository.apply(&patch).await?.is_some(),
            None => dest.apply(&patch, metadata_format()).await?,
        };
        if is_applied {
            return Ok(true);
        }
    }
    Ok(false)
}

fn fill(patch: &mut Patch, files: &Files, changed: Files, edit: Edit) {
    let folder = InMemory::new();
    for (key, bytes) in &changed {
        resolve_now(folder.put(&key.as_str().into(), bytes.clone().into())).expect("memory");
        let name = key.rsplit('/').next().unwrap_or_default();
        if name == "zarr.json" || name.starts_with(".z") {
            patch.documents.insert(key.clone());
        } else if matches!(edit, Edit::Region(_)) {
            patch.rewritten.insert(key.clone());
            continue;
        }
        // Documents, and the chunks that an append fills up, are made from their predecessors.
        if let Some(old) = files.get(key) {
            patch.merged.insert(key.clone());
            patch.seen.insert(key.clone(), Some(Sha256::of(old)));
        }
    }
    let folder = Destination::new(Arc::new(folder), "s3://patch".parse().expect("a URL"));
    patch.add(folder, changed.into_keys().map(|key| (key.clone(), key)));
}

/// The files that turn a store of the values `old` into one of the values `new`. A new array is stored like `x`.
fn changed_files(files: &Files, layout: Layout, (old, new): (&Dataset, &Dataset)) -> Files {
    let read = |key: &str| reader::document(files, key);
    let (mut changed, mut documents) = (Files::new(), Vec::<(String, Value)>::new());
    for (name, values) in new {
        let before = old.get(name).map_or(&[][..], Vec::as_slice);
        let (model, own) = (if before.is_empty() { "x" } else { name }, layout.array_document());
        let mut document = read(&format!("{model}/{own}")).expect("the store is whole");
        document["shape"][0] = new["time"].len().into();
        let array = Array::parse(&document).expect("the store is whole");
        for (index, chunk) in values.chunks(array.chunk_len).enumerate() {
            if before.chunks(array.chunk_len).nth(index) != Some(chunk) {
                changed.insert(array.chunk_key(name, index), array.encode(chunk));
            }
        }
        if before.len() != values.len() {
            documents.push((format!("{name}/{own}"), document));
        }
        let attributes = read("x/.zattrs").filter(|_| before.is_empty());
        documents.extend(attributes.map(|attributes| (format!("{name}/.zattrs"), attributes)));
    }
    // Every edit adds a line to the root's history, and brings the root's copies up to date.
    let with_line = |history: &Value| json!(format!("{}\nan edit", history.as_str().unwrap_or("")));
    if layout == Layout::Zarr2 {
        let mut attributes = read(".zattrs").unwrap_or_default();
        attributes["history"] = with_line(&attributes["history"]);
        documents.push((".zattrs".into(), attributes));
        let mut root = read(".zmetadata").expect("the store is consolidated");
        for (key, document) in &documents {
            root["metadata"][key] = document.clone();
        }
        documents.push((".zmetadata".into(), root));
    } else {
        let mut root = read("zarr.json").expect("the store is whole");
        root["attributes"]["history"] = with_line(&root["attributes"]["history"]);
        if let Some(copies) = root.pointer_mut("/consolidated_metadata/metadata") {
            for (key, document) in &documents {
                copies[key.trim_end_matches("/zarr.json")] = document.clone();
            }
        }
        documents.push(("zarr.json".into(), root));
    }
    changed.extend(documents.into_iter().map(|(key, value)| (key, value.to_string().into())));
    changed
}
