//! Sending the late steps of S3's multipart uploads again (journal 4202).
//!
//! | Step | Why the copy that loses does no harm, whenever it arrives |
//! |---|---|
//! | Opening | It opens another upload, which gets no part and is aborted |
//! | A part | It has the same bytes, and no effect once the upload has ended |
//! | Completing | An upload is completed once at most, and a copy wins only when the key shows that |

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use async_trait::async_trait;
use object_store::{
    Attribute, GetOptions, ObjectStore, PutMode, Result, UpdateVersion, path::Path,
};

use super::{ConditionalWrites, Upload, UploadKind, UploadPart};
use crate::{
    remote::{BucketTraffic, hedging::Step, uploads::begin_upload},
    retry::unseen_work_bytes,
};

/// The `inner` writes to `store`, with hedged uploads.
#[derive(Debug)]
pub(crate) struct HedgedUploads {
    pub inner: Arc<dyn ConditionalWrites>,
    pub store: Arc<dyn ObjectStore>,
    pub traffic: Arc<BucketTraffic>,
}

impl HedgedUploads {
    /// The version of the object at `key`, if that is seen to be from an upload of this `batch`.
    async fn version_from(&self, batch: &str, key: &Path) -> Option<UpdateVersion> {
        let seen = self.store.get_opts(key, GetOptions::new().with_head(true)).await.ok()?;
        let stated = seen.attributes.get(&Attribute::Metadata(Upload::BATCH_METADATA.into()))?;
        (stated.as_ref() == batch)
            .then_some(UpdateVersion { e_tag: seen.meta.e_tag, version: seen.meta.version })
    }
}

#[async_trait]
impl ConditionalWrites for HedgedUploads {
    fn kind(&self) -> UploadKind {
        self.inner.kind()
    }

    /// An upload without a batch is a deleter's or a probe's, and those count the open uploads of a key.
    async fn begin(&self, upload: &Upload) -> Result<String> {
        if upload.batch.is_none() {
            return self.inner.begin(upload).await;
        }
        let begin = || {
            let (writes, upload) = (self.inner.clone(), upload.clone());
            async move { Ok((writes.begin(&upload).await?, writes, upload.key)) }
        };
        let abort = |(id, writes, key): (String, Arc<dyn ConditionalWrites>, Path)| async move {
            writes.abort(&key, &id).await
        };
        Ok(begin_upload(&self.traffic, begin, abort).await?.0)
    }

    async fn put_part(&self, upload: &Upload, index: usize, part: UploadPart) -> Result<String> {
        let put = || self.inner.put_part(upload, index, part.clone());
        match part {
            // The HTTP client hedges these, for all uploads.
            UploadPart::Bytes(_) => put().await,
            UploadPart::Copy(..) => {
                self.traffic
                    .hedging
                    .race(Step::CopyPart, unseen_work_bytes(), put, Result::is_ok)
                    .await
            }
        }
    }

    /// A server that works on one copy may answer the other with success or with an error (journal 1926).
    /// So unless the key shows the upload's batch, every copy is awaited.
    async fn complete(&self, upload: &Upload, mode: &PutMode) -> Result<UpdateVersion> {
        let Some(batch) = &upload.batch else { return self.inner.complete(upload, mode).await };
        let copies = AtomicUsize::new(0);
        let complete = || async {
            copies.fetch_add(1, Relaxed);
            let outcome = self.inner.complete(upload, mode).await;
            if copies.load(Relaxed) > 1
                && let Some(version) = self.version_from(batch, &upload.key).await
            {
                return (Ok(version), true);
            }
            (outcome, false)
        };
        let (step, bytes) = (Step::CompleteUpload, unseen_work_bytes());
        self.traffic.hedging.race(step, bytes, complete, |&(_, is_shown)| is_shown).await.0
    }

    async fn open_uploads(&self, key: &Path) -> Result<Vec<String>> {
        self.inner.open_uploads(key).await
    }

    async fn abort(&self, key: &Path, id: &str) -> Result<()> {
        self.inner.abort(key, id).await
    }

    async fn delete(&self, key: &Path, version: Option<&UpdateVersion>) -> Result<()> {
        self.inner.delete(key, version).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::{Attributes, PutOptions, memory::InMemory};
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Answers the first completion after 9 s, and the others at once. All report success, but only
    /// the copy with the number `effective` writes the object.
    #[derive(Debug)]
    struct SlowCompletion {
        store: Arc<InMemory>,
        effective: usize,
        copies: AtomicUsize,
    }

    #[async_trait]
    impl ConditionalWrites for SlowCompletion {
        fn kind(&self) -> UploadKind {
            UploadKind::Multipart
        }

        async fn put_part(&self, _: &Upload, _: usize, _: UploadPart) -> Result<String> {
            Ok(String::new())
        }

        async fn complete(&self, upload: &Upload, _: &PutMode) -> Result<UpdateVersion> {
            let number = self.copies.fetch_add(1, Relaxed);
            sleep(Duration::from_secs(if number == 0 { 9 } else { 0 })).await;
            if number == self.effective {
                let name = Attribute::Metadata(Upload::BATCH_METADATA.into());
                let attributes = Attributes::from_iter([(name, "batch")]);
                let options = PutOptions { attributes, ..PutOptions::default() };
                self.store.put_opts(&upload.key, "file".into(), options).await?;
            }
            Ok(UpdateVersion { e_tag: None, version: None })
        }

        async fn delete(&self, _: &Path, _: Option<&UpdateVersion>) -> Result<()> {
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_repeat_of_a_completion_wins_only_if_the_key_shows_its_file() {
        for (effective, expected_s) in [(0, 9), (1, 0)] {
            let store = Arc::new(InMemory::new());
            let inner =
                Arc::new(SlowCompletion { store: store.clone(), effective, copies: 0.into() });
            let writes = HedgedUploads { inner, store, traffic: Arc::default() };
            let upload =
                Upload { key: "key".into(), batch: Some("batch".into()), ..Upload::default() };
            let began = Instant::now();
            let version = writes.complete(&upload, &PutMode::Create).await.unwrap();
            assert_eq!((version.e_tag.is_some(), began.elapsed().as_secs()), (true, expected_s));
        }
    }
}
