//! Noticing a multipart completion that an S3 server has begun and not ended (journal 1461).
//!
//! Some servers neither list nor abort such an upload, and its file still arrives if its key is free.
//!
//! ```text
//!   a publisher   opens uploads ► records them ► checks the claim ► completes ► removes the record
//!   a deleter     writes the tombstone ► aborts each recorded upload, or finds its file ► deletes
//! ```
//!
//! An upload for which the deleter can do neither makes the deletion wait.

use std::time::Duration;

use bytes::Bytes;
use object_store::{Attribute, path::Path};

use crate::commit::client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, DestClient, each};
use crate::{
    Result, Upload,
    commit::{
        probe::probe_key,
        records::{envelope, layout},
    },
};

/// No completion is expected this long after its record.
pub(crate) const MAX_COMPLETION_TIME: Duration = Duration::from_mins(15);
/// The largest record that is read. It has room for a batch with the longest keys.
const MAX_RECORD_BYTES: u64 = 1 << 20;

/// The key in DEST and the id of each upload of one batch.
type CompletionRecord = Vec<(String, String)>;

fn records_of(claim: u64) -> Path {
    layout::home(claim).join("upload")
}

impl DestClient {
    /// Records that the `uploads` of one `batch`, each with its key in DEST, may be completed under the
    /// `claim`. Returns the record's key, unless no reader would see their files.
    pub(super) async fn record_uploads(
        &self,
        claim: u64,
        batch: &str,
        uploads: &[(&Path, &Upload)],
    ) -> Result<Option<Path>> {
        let visible = uploads.iter().filter(|(key, _)| !key.prefix_matches(&layout::bookkeeping()));
        let record: CompletionRecord =
            visible.map(|(key, upload)| (key.to_string(), upload.id.clone())).collect();
        if record.is_empty() {
            return Ok(None);
        }
        let key = records_of(claim).join(batch);
        self.write(&key, envelope::encode(&record)).await.map(|()| Some(key))
    }

    /// Removes the `record` of a batch, if it has one.
    pub(super) async fn forget_uploads(&self, record: Option<Path>) -> Result<()> {
        self.remove(&layout::bookkeeping(), record.into_iter().collect()).await
    }

    /// Aborts the recorded uploads of a `claim` that is no longer live. Returns a key at which one of
    /// them may still put its file.
    pub async fn settle_uploads(&self, claim: u64) -> Result<Option<Path>> {
        for name in self.first_keys(&records_of(claim), DELETE_BATCH, |_| true).await? {
            let bytes = self.read(&name, MAX_RECORD_BYTES).await?.unwrap_or_default();
            let record: CompletionRecord = envelope::decode(&bytes).unwrap_or_default();
            let batch = name.filename().unwrap_or_default();
            // An aborted upload looks like a stalled one, so none is aborted while another is in doubt.
            for aborts in [false, true] {
                let unsettled = each(&record, CONCURRENT_COMMIT_REQUESTS, |(key, id)| async move {
                    let Ok(key) = Path::parse(key) else { return Ok(None) };
                    let is_settled = self.is_open(&key, id, aborts).await?
                        || self.is_of_batch(&key, batch).await?;
                    Ok((!is_settled).then_some(key))
                });
                let unsettled = unsettled.await?.into_iter().flatten().next();
                if unsettled.is_some() && self.is_recent(&name).await? {
                    return Ok(unsettled);
                }
            }
            self.forget_uploads(Some(name)).await?;
        }
        Ok(None)
    }

    /// Whether the upload `id` to `key` is open, or if this `aborts` it, was until then.
    async fn is_open(&self, key: &Path, id: &str, aborts: bool) -> Result<bool> {
        if !aborts {
            return Ok(self.open_uploads(key).await?.iter().any(|open| open == id));
        }
        self.abort_one(key, id).await
    }

    /// Whether `key` holds the file of an upload of this `batch`.
    async fn is_of_batch(&self, key: &Path, batch: &str) -> Result<bool> {
        let Some((_, attributes)) = self.describe(key).await? else { return Ok(false) };
        let stated = attributes.get(&Attribute::Metadata(Upload::BATCH_METADATA.into()));
        Ok(stated.is_some_and(|stated| stated.as_ref() == batch))
    }

    /// Whether `record` is there, and younger than [`MAX_COMPLETION_TIME`] by the store's clock.
    pub async fn is_recent(&self, record: &Path) -> Result<bool> {
        let probe = probe_key();
        self.write(&probe, Bytes::new()).await?;
        let now = self.describe(&probe).await?.map(|(seen, _)| seen.last_modified);
        self.remove(&layout::bookkeeping(), vec![probe]).await?;
        let Some((record, _)) = self.describe(record).await? else { return Ok(false) };
        Ok(now.is_none_or(|now| now < record.last_modified + MAX_COMPLETION_TIME))
    }
}
