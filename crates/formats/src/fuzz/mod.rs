//! A whole store as one fuzz input: each object is a line `--- KEY`, and then its bytes.

mod planning;

use bytes::Bytes;
use futures::TryStreamExt;
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use gridshift_storage::Location;
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory, path::Path};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::{Catalog, Result, ResultEncoder, ResultReader, request_hash, result_metadata};

const SEPARATOR: &[u8] = b"\n--- ";

/// What errors call the store.
pub(crate) fn location() -> Location {
    "s3://bucket/fuzzed".parse().unwrap()
}

/// A runtime on which pauses between retries take no time.
pub(crate) fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

/// A read blocks its thread, so another must run the timers of its retries.
pub(crate) fn background_runtime() -> Handle {
    let runtime = runtime();
    let handle = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    handle
}

/// The input that stands for these objects.
pub(crate) fn pack(objects: &[(impl AsRef<str>, impl AsRef<[u8]>)]) -> Vec<u8> {
    let each = objects.iter().map(|(key, bytes)| (key.as_ref().as_bytes(), bytes.as_ref()));
    each.flat_map(|(key, bytes)| [SEPARATOR, key, b"\n", bytes].concat()).collect()
}

/// The input that stands for all that `store` holds.
pub(crate) async fn pack_store(store: &dyn ObjectStore) -> Vec<u8> {
    let mut objects = Vec::new();
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let bytes = store.get(&object.location).await.unwrap().bytes().await.unwrap();
        objects.push((object.location.to_string(), bytes));
    }
    pack(&objects)
}

/// The store that `input` stands for, after `adjust` has had each object's bytes.
pub(crate) async fn unpack(mut input: &[u8], adjust: impl Fn(&[u8]) -> Bytes) -> InMemory {
    let store = InMemory::new();
    while !input.is_empty() {
        let (object, rest) = split_once(input, SEPARATOR).unwrap_or((input, &[]));
        input = rest;
        if let Some((key, bytes)) = split_once(object, b"\n")
            && let Ok(key) = Path::parse(String::from_utf8_lossy(key))
        {
            store.put(&key, adjust(bytes).into()).await.unwrap();
        }
    }
    store
}

/// What lies before and after the first `separator`.
pub(crate) fn split_once<'a>(bytes: &'a [u8], separator: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let at = memchr::memmem::find(bytes, separator)?;
    Some((&bytes[..at], &bytes[at + separator.len()..]))
}

/// Does with an opened source what the planner does.
pub(crate) async fn check_plan(catalog: &dyn Catalog, request: &LogicalPlan) -> Result<()> {
    let (plan, location) = (PhysicalPlan::new(catalog.dataset(), request)?, location());
    result_metadata(catalog, &plan, &location).await?;
    request_hash(catalog, &plan, &location);
    for sub_shuffle in plan.largest() {
        ResultEncoder::new(&plan, &sub_shuffle);
    }
    for stage in 0..plan.stages().len() {
        ResultReader::first_array(&plan, stage, 0, &location);
    }
    Ok(())
}
