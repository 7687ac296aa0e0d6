//! Reading the start of an object, to see that it can be read.

use std::{io, os::unix::fs::FileExt};

use futures::TryStreamExt;
use object_store::{Error::Generic, GetResultPayload, ObjectStore, ObjectStoreExt, path::Path};

use crate::panics;

/// Reads the first `wanted` bytes of `key` as a job would, and drops them. It asks for no range,
/// which an empty object would not have.
pub async fn read_start(
    store: &dyn ObjectStore,
    key: &Path,
    wanted: usize,
) -> object_store::Result<()> {
    let (mut body, mut bytes) = match store.get(key).await?.payload {
        GetResultPayload::Stream(body) => (body, 0),
        GetResultPayload::File(file, _) => {
            let read = panics::spawn_blocking(move || file.read_at(&mut vec![0; wanted], 0));
            let failed = |error: io::Error| Generic { store: "file system", source: error.into() };
            return read.await?.map(drop).map_err(failed);
        }
    };
    while bytes < wanted
        && let Some(piece) = body.try_next().await?
    {
        bytes += piece.len();
    }
    Ok(())
}
