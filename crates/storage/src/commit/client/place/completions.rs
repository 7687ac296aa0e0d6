//! Noticing a write that S3 has begun and not ended (journals 1461 and 1921).
//!
//! Some S3 servers neither list nor abort it, and its file still arrives if its key is free.
//!
//! ```text
//!   a publisher   opens uploads ► records them ► checks the claim ► completes ► removes the record
//!   a deleter     writes the tombstone ► aborts each recorded upload, or finds its file ► deletes
//! ```
//!
//! If the deleter can do neither, the upload's key is [guarded](crate::commit::guard).

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use object_store::{Attribute, path::Path};
use serde::{Deserialize, Serialize};

use super::Move;
use crate::commit::client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, DestClient, each};
use crate::{
    Result, Upload,
    commit::{
        probe::probe_key,
        records::{
            envelope,
            layout::{self, Revision},
        },
    },
};

/// How long after its record a request is waited for.
pub(crate) const MAX_COMPLETION_TIME: Duration = Duration::from_mins(15);
/// The largest record that is read. It has room for a batch with the longest keys.
const MAX_RECORD_BYTES: u64 = 1 << 20;

/// The key in DEST and the id of an upload, and the checksum of the file that it [replaces](Move::replaced).
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordedUpload(
    pub String,
    pub String,
    #[serde(default, skip_serializing_if = "Option::is_none")] pub Option<u64>,
);

/// The uploads of one batch, each with its parsed key.
type Batch = Vec<(Path, RecordedUpload)>;

/// On whose behalf files are moved.
#[derive(Clone, Copy)]
pub(crate) struct Publisher {
    pub revision: Revision,
    /// Whether the files are [markers](crate::commit::masking).
    pub masks: bool,
    /// Whether the last file may appear only if all others have. They must fit in one batch.
    pub last_waits: bool,
}

impl Publisher {
    /// How the names of its batches end.
    pub(super) fn suffix(self) -> String {
        format!(".{}{}", self.revision.number, if self.masks { ".masks" } else { "" })
    }
}

fn records_of(claim: u64) -> Path {
    layout::home(claim).join("upload")
}

impl DestClient {
    /// Records that the `uploads` of one `batch`, each with its move, may be completed under the
    /// `claim`. Returns the record's key, unless no reader would see their files.
    /// A second call for the batch replaces the record.
    pub(super) async fn record_uploads(
        &self,
        claim: u64,
        batch: &str,
        uploads: &[(&Move, &Upload)],
    ) -> Result<Option<Path>> {
        let visible =
            uploads.iter().filter(|(file, _)| !file.to.prefix_matches(&layout::bookkeeping()));
        let record: Vec<_> = visible
            .map(|(file, upload)| {
                RecordedUpload(file.to.to_string(), upload.id.clone(), file.replaced)
            })
            .collect();
        if record.is_empty() {
            return Ok(None);
        }
        let key = records_of(claim).join(batch);
        self.write(&key, envelope::encode(&record)).await.map(|()| Some(key))
    }

    /// Removes the `record` of a batch, if it has one.
    pub async fn forget_uploads(&self, record: Option<Path>) -> Result<()> {
        self.remove(&layout::bookkeeping(), record.into_iter().collect()).await
    }

    /// Removes the records that killed publishers have left under `claim`, if all their files have arrived.
    /// Once one of those is replaced, as by an edit of an attribute, its upload would look stalled.
    pub async fn forget_arrived_uploads(&self, claim: u64) -> Result<()> {
        if !self.records_uploads() {
            return Ok(());
        }
        for record in self.first_keys(&records_of(claim), DELETE_BATCH, |_| true).await? {
            let (uploads, batch) = (self.read_uploads(&record).await?, record.filename());
            let arrivals = each(&uploads, CONCURRENT_COMMIT_REQUESTS, |(key, _)| {
                self.is_of_batch(key, batch.unwrap_or_default())
            });
            if !arrivals.await?.contains(&false) {
                self.forget_uploads(Some(record)).await?;
            }
        }
        Ok(())
    }

    /// The first records of `claim`. It forgets those that a late request has brought back (journal 2612).
    async fn current_records(&self, claim: u64) -> Result<Vec<Path>> {
        let mut current = Vec::new();
        loop {
            let records = self.first_keys(&records_of(claim), DELETE_BATCH, |_| true).await?;
            let is_last_page = records.len() < DELETE_BATCH;
            current.clear();
            for record in records {
                if self.was_settled(claim, &record).await? {
                    self.forget_uploads(Some(record)).await?;
                } else {
                    current.push(record);
                }
            }
            if is_last_page || current.len() == DELETE_BATCH {
                return Ok(current);
            }
        }
    }

    /// Whether a revision is installed that has settled all uploads of the [`Publisher`] of `record`.
    async fn was_settled(&self, claim: u64, record: &Path) -> Result<bool> {
        let mut words = record.filename().unwrap_or_default().split('.').skip(1);
        let Some(Ok(mut number)) = words.next().map(str::parse) else { return Ok(false) };
        if words.next().is_none() {
            let next = layout::next(Revision { claim, number });
            let successor = self.read(&next, MAX_RECORD_BYTES).await?;
            match successor.and_then(|bytes| envelope::decode(&bytes).ok()) {
                Some(successor) if successor != number => number = successor,
                _ => return Ok(false),
            }
        }
        Ok(self.len(&layout::installed(Revision { claim, number })).await?.is_some())
    }

    /// The uploads in `record`. None if that is gone or damaged.
    pub async fn read_uploads(&self, record: &Path) -> Result<Batch> {
        let bytes = self.read(record, MAX_RECORD_BYTES).await?.unwrap_or_default();
        let uploads: Vec<RecordedUpload> = envelope::decode(&bytes).unwrap_or_default();
        let parsed =
            uploads.into_iter().filter_map(|upload| Some((Path::parse(&upload.0).ok()?, upload)));
        Ok(parsed.filter(|(key, _)| !key.prefix_matches(&layout::bookkeeping())).collect())
    }

    /// The uploads in `record` that replace one of `files`, each a key with a checksum.
    pub async fn replacements(
        &self,
        record: &Path,
        files: &BTreeSet<(&str, u64)>,
    ) -> Result<Batch> {
        let mut uploads = self.read_uploads(record).await?;
        uploads.retain(|(_, RecordedUpload(key, _, replaced))| {
            replaced.is_some_and(|checksum| files.contains(&(key.as_str(), checksum)))
        });
        Ok(uploads)
    }

    /// The record and the key of an upload of `claim` that may be stalling, and would replace one of `files`.
    pub async fn stalled_replacement(
        &self,
        claim: u64,
        files: &BTreeSet<(&str, u64)>,
    ) -> Result<Option<(Path, Path)>> {
        for record in self.current_records(claim).await? {
            let uploads = self.replacements(&record, files).await?;
            let batch = record.filename().unwrap_or_default();
            if let Some((key, _)) = self.unsettled(&uploads, batch, false).await?.pop() {
                return Ok(Some((record, key.clone())));
            }
        }
        Ok(None)
    }

    /// Aborts the recorded uploads of a `claim` that is no longer live, and guards the keys of those that
    /// may still arrive. If it is `patient`, it returns the key of a [recent](Self::is_recent) one instead.
    pub async fn settle_uploads(&self, claim: u64, is_patient: bool) -> Result<Option<Path>> {
        let mut previous = Vec::new();
        loop {
            let names = self.current_records(claim).await?;
            for name in &names {
                let (uploads, batch) = (self.read_uploads(name).await?, name.filename());
                let (batch, mut unsettled) = (batch.unwrap_or_default(), Vec::new());
                // An aborted upload looks like a stalled one, so none is aborted while another is awaited.
                for aborts in [false, true] {
                    unsettled = self.unsettled(&uploads, batch, aborts).await?;
                    if is_patient && !unsettled.is_empty() && self.is_recent(name).await? {
                        return Ok(Some(unsettled[0].0.clone()));
                    }
                }
                if !unsettled.is_empty() {
                    // Each deleter's guard holds all that is truly in doubt, so any may replace another's.
                    let guard: Vec<_> = unsettled.iter().map(|(_, upload)| upload).collect();
                    self.write(&layout::guards().join(batch), envelope::encode(&guard)).await?;
                }
                self.forget_uploads(Some(name.clone())).await?;
            }
            if names.len() < DELETE_BATCH || names == previous {
                return Ok(None);
            }
            previous = names;
        }
    }

    /// Those `uploads` of `batch` that have neither arrived nor are open. It `aborts` the open ones or not.
    async fn unsettled<'a>(
        &self,
        uploads: &'a [(Path, RecordedUpload)],
        batch: &str,
        aborts: bool,
    ) -> Result<Vec<&'a (Path, RecordedUpload)>> {
        let unsettled = each(uploads, CONCURRENT_COMMIT_REQUESTS, |upload| async move {
            let (key, RecordedUpload(_, id, _)) = upload;
            let is_settled =
                self.is_open(key, id, aborts).await? || self.is_of_batch(key, batch).await?;
            Ok((!is_settled).then_some(upload))
        });
        Ok(unsettled.await?.into_iter().flatten().collect())
    }

    /// Whether the upload `id` to `key` is open, or if this `aborts` it, was until then.
    async fn is_open(&self, key: &Path, id: &str, aborts: bool) -> Result<bool> {
        if !aborts {
            return Ok(self.open_uploads(key).await?.iter().any(|open| open == id));
        }
        self.abort_one(key, id).await
    }

    /// Whether `key` holds the file of an upload of this `batch`.
    pub(super) async fn is_of_batch(&self, key: &Path, batch: &str) -> Result<bool> {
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
