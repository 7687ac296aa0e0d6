//! The stores of one question.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_formats::attachment_name;
use gridshift_storage::{Location, ObjectReader, OsStores, Result, StoreProvider};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, prefix::PrefixStore};
use rayon::{ThreadPool, prelude::*};

/// The folder in memory. No file and no object has an address with this scheme.
const FOLDER: &str = "synth://in-memory";

/// This machine's stores, and a folder in memory for the attachments and tables of references that a
/// job would keep in CLUSTER.
#[derive(Default)]
pub(crate) struct Stores(Arc<InMemory>);

impl Stores {
    /// The folder in memory, once it holds these `attachments`. The `pool` hashes them.
    pub async fn folder_with(&self, attachments: Vec<Bytes>, pool: &ThreadPool) -> Location {
        let names: Vec<_> =
            pool.install(|| attachments.par_iter().map(|bytes| attachment_name(bytes)).collect());
        for (name, bytes) in names.into_iter().zip(attachments) {
            self.0.put(&name.into(), bytes.into()).await.expect("memory does not fail");
        }
        FOLDER.parse().expect("it is a URL")
    }

    fn in_memory(&self, location: &Location) -> Option<Arc<dyn ObjectStore>> {
        let address = location.to_string();
        Some(Arc::new(PrefixStore::new(self.0.clone(), address.strip_prefix(FOLDER)?)))
    }
}

#[async_trait]
impl StoreProvider for Stores {
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>> {
        self.in_memory(location).map_or_else(|| OsStores.store(location), Ok)
    }

    fn reader(&self, location: &Location) -> Result<ObjectReader> {
        match self.in_memory(location) {
            Some(store) => Ok(ObjectReader::in_store(location, store)),
            None => OsStores.reader(location),
        }
    }

    async fn resolve_links(&self, location: &Location) -> Result<Location> {
        OsStores.resolve_links(location).await
    }
}
