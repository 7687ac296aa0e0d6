//! Shows a [`StoreWatch`](crate::StoreWatch) the reads of a library that uses a store directly.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use futures::{StreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, RenameOptions, Result,
    path::Path,
};

use crate::{Location, WatchedRequest, watch};

/// A store whose reads of objects are [requests](WatchedRequest) under the current watch.
#[derive(Debug)]
pub struct WatchedStore {
    /// The store that does the work.
    pub store: Arc<dyn ObjectStore>,
    /// Where it is rooted.
    pub location: Location,
}

impl fmt::Display for WatchedStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.store, f)
    }
}

#[async_trait]
impl ObjectStore for WatchedStore {
    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let request = WatchedRequest::begin(self.location.join(key.as_ref()));
        let (mut object, request) =
            request.end_unless_ok(self.store.get_opts(key, options).await)?;
        if let GetResultPayload::Stream(body) = object.payload {
            let body = body.inspect(move |_| {
                let _under_way = &request;
                watch::pulse();
            });
            object.payload = GetResultPayload::Stream(body.boxed());
        }
        Ok(object)
    }

    async fn put_opts(&self, key: &Path, data: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.store.put_opts(key, data, how).await
    }

    async fn put_multipart_opts(
        &self,
        key: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.store.put_multipart_opts(key, how).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.store.delete_stream(keys)
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.store.list(folder)
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.store.list_with_delimiter(folder).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.store.copy_opts(from, to, how).await
    }

    async fn rename_opts(&self, from: &Path, to: &Path, how: RenameOptions) -> Result<()> {
        self.store.rename_opts(from, to, how).await
    }
}
