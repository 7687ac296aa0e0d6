//! Moving one batch of files in a bucket. Each step is one round trip for all of them.
//!
//! ```text
//!   begin ─┬─ copy the parts ──────┬─ check the claim ─ complete ─ look at the key
//!          └─ record the uploads ──┘
//! ```

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{FutureExt, join};
use object_store::{PutMode, path::Path};

use super::{Move, Publisher};
use crate::{
    Result, Upload, UploadKind,
    commit::client::{DestClient, each},
};

/// The uploads of a larger batch are recorded only after their parts are copied. That takes long, and the record
/// of a publisher that is killed meanwhile would stay until the result's deletion.
const MAX_EARLY_RECORD_BYTES: u64 = 1 << 20;

/// Numbers the batches of this process. Their records are then listed in a fixed order, which a simulation needs to
/// repeat a run.
static BATCHES: AtomicU64 = AtomicU64::new(1);

/// How far one file of a batch has got.
enum State {
    /// It has no upload: one request has copied it, or it was not tried.
    Done { is_placed: bool },
    /// Its upload is open, and is not to be completed.
    Unused(Upload),
    /// Its upload has all its parts.
    Ready(Upload),
    /// Its completion was sent. The error is a conflict, after which the file needs a new upload.
    Sent { is_placed: Result<bool>, in_doubt: Option<Upload> },
}

impl State {
    fn open_upload(&self) -> Option<&Upload> {
        match self {
            Self::Unused(upload) | Self::Ready(upload) => Some(upload),
            Self::Done { .. } | Self::Sent { .. } => None,
        }
    }

    fn is_placed(&self) -> bool {
        matches!(self, Self::Done { is_placed: true } | Self::Sent { is_placed: Ok(true), .. })
    }
}

/// The files of one batch, and whose they are.
struct Batch<'a> {
    client: &'a DestClient,
    files: &'a [Move],
    concurrency: usize,
    /// The claim under which its uploads are recorded, if they are.
    claim: Option<u64>,
    /// What tells its objects from any others at their keys.
    name: String,
    /// See [`Publisher::masks`].
    masks: bool,
}

impl DestClient {
    /// Opens an upload for each of `files`, and completes them after one `check`. A file's own error says that it
    /// needs a new upload. If all have arrived, it also returns the key of their record, which is still there.
    pub(super) async fn place_batch<F: Future<Output = Result<()>>>(
        &self,
        publisher: Option<Publisher>,
        files: &[Move],
        concurrency: usize,
        check: &impl Fn() -> F,
    ) -> Result<(Vec<Result<bool>>, Option<Path>)> {
        let recorder = publisher.filter(|_| self.records_uploads());
        let suffix = recorder.map(Publisher::suffix).unwrap_or_default();
        let (number, random) = (BATCHES.fetch_add(1, Relaxed), rand::random::<u64>());
        let name = format!("{number:016x}-{random:016x}{suffix}");
        let masks = publisher.is_some_and(|own| own.masks);
        let claim = recorder.map(|own| own.revision.claim);
        let batch = Batch { client: self, files, concurrency, claim, name, masks };
        let last_waits = publisher.is_some_and(|own| own.last_waits) && files.len() > 1;
        let leading = files.len() - usize::from(last_waits);

        let mut states = batch.begin(publisher.is_some(), leading).boxed().await?;
        let (record, filled) = batch.fill(&mut states).boxed().await?;
        let is_any_ready = states.iter().any(|state| matches!(state, State::Ready(_)));
        let checked = match filled {
            Ok(()) if is_any_ready => check().await,
            filled => filled,
        };
        if let Err(error) = checked {
            if self.forget_uploads(record).await.is_ok() {
                batch.give_up_open(&states).await;
            }
            return Err(error);
        }

        let (first, last) = states.split_at_mut(leading);
        batch.complete(&files[..leading], first).boxed().await?;
        if first.iter().all(State::is_placed) {
            batch.complete(&files[leading..], last).boxed().await?;
        }
        let spent_record = if states.iter().all(State::is_placed) {
            record
        } else {
            batch.keep_only_doubts(record, &states).boxed().await?;
            batch.give_up_open(&states).await;
            None
        };
        let outcomes = states.into_iter().map(|state| match state {
            State::Sent { is_placed, .. } => is_placed,
            state => Ok(state.is_placed()),
        });
        Ok((outcomes.collect(), spent_record))
    }
}

impl Batch<'_> {
    /// Begins the uploads. Those of the `leading` files that need none are copied at once.
    async fn begin(&self, has_publisher: bool, leading: usize) -> Result<Vec<State>> {
        let client = self.client;
        let files: Vec<_> = self.files.iter().enumerate().collect();
        each(&files, self.concurrency, |&(index, file)| async move {
            if client.is_plain_copy(file) {
                return Ok(State::Done { is_placed: index < leading && client.copy(file).await? });
            }
            let upload = client.begin(&file.to, file.checksum, Some(self.name.clone())).await?;
            let takes_source = has_publisher && client.takes_source(file);
            Ok(State::Unused(Upload { takes_source, ..upload }))
        })
        .await
    }

    /// Copies the parts, and records the uploads. Returns the key of that record, and any error of a part.
    async fn fill(&self, states: &mut [State]) -> Result<(Option<Path>, Result<()>)> {
        let uploads: Vec<_> =
            self.files.iter().zip(states.iter().map(State::open_upload)).collect();
        let copy = each(&uploads, self.concurrency, |&(file, upload)| async move {
            let Some(upload) = upload else { return Ok(None) };
            self.client.copy_parts(file, upload).boxed().await
        });
        let bytes = self.files.iter().map(|file| file.len).fold(0, u64::saturating_add);
        let (parts, record) = if bytes <= MAX_EARLY_RECORD_BYTES {
            join!(copy, self.record(states, State::open_upload))
        } else {
            match copy.await {
                Ok(parts) => (Ok(parts), self.record(states, State::open_upload).await),
                Err(error) => (Err(error), Ok(None)),
            }
        };
        let filled = parts.map(|parts| {
            for (state, parts) in states.iter_mut().zip(parts) {
                if let (Some(upload), Some(parts)) = (state.open_upload(), parts) {
                    *state = State::Ready(Upload { parts, ..upload.clone() });
                }
            }
        });
        Ok((record?, filled))
    }

    /// Writes the batch's record, with the uploads that are `picked` from `states`.
    async fn record(
        &self,
        states: &[State],
        picked: fn(&State) -> Option<&Upload>,
    ) -> Result<Option<Path>> {
        let Some(claim) = self.claim else { return Ok(None) };
        let files = self.files.iter().zip(states);
        let uploads: Vec<_> =
            files.filter_map(|(file, state)| Some((file, picked(state)?))).collect();
        self.client.record_uploads(claim, &self.name, &uploads).await
    }

    /// Completes those of `files` that are ready.
    async fn complete(&self, files: &[Move], states: &mut [State]) -> Result<()> {
        let files: Vec<_> = files.iter().zip(&*states).collect();
        let sent = each(&files, self.concurrency, |&(file, state)| async move {
            let State::Ready(upload) = state else { return Ok(None) };
            self.complete_one(file, upload).await.map(Some)
        });
        let sent = sent.await?;
        for (state, sent) in states.iter_mut().zip(sent) {
            if let Some(sent) = sent {
                *state = sent;
            }
        }
        Ok(())
    }

    async fn complete_one(&self, file: &Move, upload: &Upload) -> Result<State> {
        let client = self.client;
        // A mask expects to find its key taken, and a look says so without a write.
        let expects_free_key = file.mode == PutMode::Create && !self.masks;
        let trusts_condition = expects_free_key && client.probes.trusts_completions();
        let upload = &Upload { trusts_condition, ..upload.clone() };
        let version = client.send_completion(&file.to, upload, &file.mode, file.len).await?;
        if client.upload_kind() != UploadKind::Multipart {
            let is_placed = version.map(|version| version.is_some());
            return Ok(State::Sent { is_placed, in_doubt: None });
        }
        // While an S3 server works on a completion, it may answer a repeat of it with success or with
        // an error. So no answer counts (journal 1926).
        let has_arrived = client.is_of_batch(&file.to, &self.name).await?;
        // A job may lack the permission to abort. The upload is then left to a deleter.
        let is_settled =
            has_arrived || client.abort_one(&file.to, &upload.id).await.unwrap_or(false);
        let is_placed = if has_arrived { Ok(true) } else { version.map(|_| false) };
        Ok(State::Sent { is_placed, in_doubt: (!is_settled).then(|| upload.clone()) })
    }

    /// Leaves in `record` only the uploads that may still arrive, or removes it if there are none.
    async fn keep_only_doubts(&self, record: Option<Path>, states: &[State]) -> Result<()> {
        fn in_doubt(state: &State) -> Option<&Upload> {
            match state {
                State::Sent { in_doubt, .. } => in_doubt.as_ref(),
                _ => None,
            }
        }
        let doubts = states.iter().filter_map(in_doubt).count();
        let uploads = states.iter().filter(|state| !matches!(state, State::Done { .. })).count();
        // Whoever has removed the record has settled its uploads, perhaps by aborting them.
        if let Some(key) = &record
            && doubts < uploads
            && (doubts == 0 || self.client.len(key).await?.is_some())
            && self.record(states, in_doubt).await?.is_none()
        {
            self.client.forget_uploads(record).await?;
        }
        Ok(())
    }

    /// Aborts the uploads that were never completed. No record may name them, or they would look stalled.
    async fn give_up_open(&self, states: &[State]) {
        let uploads: Vec<_> = states.iter().filter_map(State::open_upload).collect();
        self.client.give_up(uploads).await;
    }
}
