//! A multipart upload to the simulated bucket. Each step is a request of its own, which faults can
//! delay or fail, and the object appears only when the upload is completed.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::{
    Error, MultipartUpload, PutOptions, PutPayload, PutResult, Result, UploadPart, path::Path,
};
use parking_lot::Mutex;

use crate::host::bucket::SimStore;

#[derive(Debug)]
pub(super) struct SimUpload {
    store: SimStore,
    key: Path,
    /// One entry for each part that has been sent, which is `None` until that part has arrived.
    parts: Arc<Mutex<Vec<Option<Bytes>>>>,
}

impl SimUpload {
    pub async fn begin(store: &SimStore, key: &Path) -> Result<Self> {
        store.request(key, |_, _| Ok(())).await?;
        Ok(Self { store: store.clone(), key: key.clone(), parts: Arc::default() })
    }
}

#[async_trait]
impl MultipartUpload for SimUpload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        let (store, key, parts) = (self.store.clone(), self.key.clone(), self.parts.clone());
        let index = parts.lock().len();
        parts.lock().push(None);
        Box::pin(async move {
            // Copy the bytes, because the caller's buffer holds a reservation of the node's memory.
            let data = Bytes::from(data);
            let bytes = Bytes::copy_from_slice(&data);
            store.fire_triggers(&key, bytes.len());
            let arrive = move |_: &SimStore, _: &Path| {
                parts.lock()[index] = Some(bytes);
                Ok(())
            };
            store.request(&key, arrive).await
        })
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let parts: Option<Vec<Bytes>> = self.parts.lock().iter().cloned().collect();
        let missing = || Error::Generic { store: "simulated", source: "a part is missing".into() };
        let bytes = Bytes::from(parts.ok_or_else(missing)?.concat());
        self.store.fire_triggers(&self.key, bytes.len());
        let write = |store: &SimStore, key: &Path| store.write(key, bytes, PutOptions::default());
        self.store.request(&self.key, write).await
    }

    async fn abort(&mut self) -> Result<()> {
        self.store.request(&self.key, |_, _| Ok(())).await
    }
}
