//! The objects that an edit adds to a store, or replaces there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;

use crate::{BOOKKEEPING, Destination, RecordBudget, Result};

/// The most bytes of a patch that are in memory at once, unless one object is larger.
const MAX_BYTES_AT_ONCE: u32 = 512 << 20;

/// New objects for a Zarr store, which wait in other folders.
#[derive(Debug)]
pub struct Patch {
    /// The [version](super::EditBase::version) of the store for which it was made.
    pub base: Option<String>,
    /// A hash of the request, by which its rerun knows that it has finished this edit.
    pub request: u128,
    /// What the edit does, for messages.
    pub description: String,
    /// The keys that are documents, and not chunks.
    pub documents: BTreeSet<String>,
    /// The keys in which values that readers see may change, and not only be added.
    pub rewritten: BTreeSet<String>,
    /// The keys whose new objects keep a part of the old ones.
    pub merged: BTreeSet<String>,
    /// The [hash](crate::Sha256) of each object that was read to make its successor. `None` if it was absent.
    pub seen: BTreeMap<String, Option<u128>>,
    /// For each key, the folder that holds its object, and its key there.
    objects: BTreeMap<String, (Arc<Destination>, String)>,
    memory: Arc<RecordBudget>,
}

impl Patch {
    /// A patch without any object.
    pub fn new(base: Option<String>, request: u128, description: String) -> Self {
        let (documents, rewritten, merged, seen, objects) = Default::default();
        let memory = RecordBudget::new(MAX_BYTES_AT_ONCE);
        Self { base, request, description, documents, rewritten, merged, seen, objects, memory }
    }

    /// Adds objects of `folder`. Each of `keys` is a key in the store, and the key in `folder`.
    pub fn add(&mut self, folder: Destination, keys: impl IntoIterator<Item = (String, String)>) {
        let folder = Arc::new(folder);
        let keys = keys.into_iter().filter(|(key, _)| key.split('/').next() != Some(BOOKKEEPING));
        self.objects.extend(keys.map(|(key, source)| (key, (Arc::clone(&folder), source))));
    }

    /// The keys of the store that get a new object.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.objects.keys().map(String::as_str)
    }

    pub(super) fn has(&self, key: &str) -> bool {
        self.objects.contains_key(key)
    }

    /// Whether the object for `key` is a document.
    pub fn is_document(&self, key: &str) -> bool {
        self.documents.contains(key)
    }

    /// Does `work` on the new object for `key`, once there is memory for it.
    pub async fn with_bytes<T, F: Future<Output = Result<T>>>(
        &self,
        key: &str,
        work: impl FnOnce(Bytes) -> F,
    ) -> Result<T> {
        let (folder, source) = &self.objects[key];
        let (client, source) = (&folder.client, folder.final_key(source)?);
        let lost = || client.damaged(&source, "it was removed before it was copied");
        let len = client.len(&source).await?.ok_or_else(lost)?;
        let _memory = self.memory.reserve(len).await;
        work(client.read(&source, len).await?.ok_or_else(lost)?).await
    }
}
