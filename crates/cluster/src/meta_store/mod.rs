//! The metadata store: the few records in CLUSTER that must outlast every node, as JSON.
//!
//! ```text
//!   lease/TERM         who coordinates; the highest term counts
//!   pleas/TERM-NODE    a vote: "I cannot reach that coordinator"
//!   jobs/JOB           acknowledged, and not yet ended; with its plan
//!   claims/JOB         its DEST and its claim once more, in case that record is damaged
//!   closing/JOB        why it is ending early
//!   unfenced/JOB       it has ended, and its DEST has yet to be fenced and swept
//!   ended/JOB          how it ended
//!   declarations/N     the archives whose statistics are precomputed; the highest number counts
//!   damaged/…          copies of records that could not be read
//!   temporary/of-USER/ the results of remote clients' jobs that name no DEST
//!   cache/KEY/         a result that is kept for reuse, and may be lost
//! ```
//!
//! A store that fails gives an [`Error`], and is worth asking again. Bytes that are not a valid
//! record give an [`UnreadableRecord`], and are not (journal 047).

mod envelope;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use gridshift_runtime::Host;
use gridshift_storage::{Cache, Location, Purpose, is_bucket_full, put_record};
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload, path::Path,
};
use parking_lot::Mutex;

pub(crate) use self::envelope::{UnreadableRecord, VersionedRecord};
use crate::Error;

/// The deadline for copying a record. A bucket's client has none for a copy.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);

/// Access to CLUSTER. Clones share the list of faults.
#[derive(Clone)]
pub(crate) struct MetaStore {
    pub objects: Arc<dyn ObjectStore>,
    pub location: Location,
    pub cache: Cache,
    /// What this process has found wrong in CLUSTER, until its coordinator shows the faults in
    /// `status`.
    faults: Arc<Mutex<Vec<String>>>,
}

impl MetaStore {
    pub fn open(host: &dyn Host, location: &Location) -> Result<Self, Error> {
        let cache = Cache::new(host.store(&location.join("cache"))?);
        let (objects, faults) = (host.store(location)?, Arc::default());
        Ok(Self { objects, location: location.clone(), cache, faults })
    }

    /// A store whose cache lies among its other files.
    #[cfg(test)]
    pub fn on(objects: Arc<dyn ObjectStore>) -> Self {
        let cache = Cache::new(objects.clone());
        let (location, faults) = ("/cluster".parse().unwrap(), Arc::default());
        Self { objects, location, cache, faults }
    }

    fn error(&self, key: &str, reason: &dyn ToString) -> Error {
        Error::cluster_file(&self.location, key, reason)
    }

    async fn read_bytes(&self, key: &str) -> Result<Option<Bytes>, Error> {
        match async { self.objects.get(&key.into()).await?.bytes().await }.await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.error(key, &error)),
        }
    }

    /// Reads a record. `None` if it is absent. It counts as unreadable only if two reads give the
    /// same bad bytes.
    pub async fn read<T: VersionedRecord>(
        &self,
        key: &str,
    ) -> Result<Option<Result<T, UnreadableRecord>>, Error> {
        let Some(bytes) = self.read_bytes(key).await? else { return Ok(None) };
        let record = envelope::decode(&bytes);
        if record.is_err() && self.read_bytes(key).await? != Some(bytes) {
            return Err(self.error(key, &"it changed while it was read"));
        }
        Ok(Some(record))
    }

    /// Reads a record. One that is unreadable is moved to `damaged/`, and counts as absent.
    pub async fn read_or_quarantine<T: VersionedRecord>(
        &self,
        key: &str,
    ) -> Result<Option<T>, Error> {
        let problem = match self.read(key).await?.transpose() {
            Ok(record) => return Ok(record),
            Err(problem) => problem,
        };
        self.keep_damaged_copy(key, &problem).await;
        self.objects.delete(&key.into()).await.map_err(|error| self.error(key, &error))?;
        Ok(None)
    }

    /// Reports a record that is being given up, and tries to keep a copy of it in `damaged/`.
    pub async fn keep_damaged_copy(&self, key: &str, problem: &(dyn std::fmt::Display + Sync)) {
        let copy = format!("damaged/{}", key.replace('/', "-"));
        let (from, to) = (key.into(), copy.as_str().into());
        let kept = match tokio::time::timeout(COPY_TIMEOUT, self.objects.copy(&from, &to)).await {
            Ok(Ok(())) => format!("it is kept as {copy}"),
            Ok(Err(error)) => format!("it could not be kept: {error}"),
            Err(_) => "it could not be kept: the store does not answer".into(),
        };
        self.report_fault(format!("{key} was set aside: {problem}; {kept}"));
    }

    /// Reports an unreadable file that stays where it is, since it may be a user's own.
    pub fn report_left(&self, key: &str, problem: &UnreadableRecord) {
        self.report_fault(format!("{key} is left alone, since it may be no record: {problem}"));
    }

    /// Leaves a fault for this node's coordinator to log, and to show in `status`.
    pub fn report_fault(&self, fault: String) {
        self.faults.lock().push(fault);
    }

    /// The faults that were reported since the last call.
    pub fn take_faults(&self) -> Vec<String> {
        std::mem::take(&mut self.faults.lock())
    }

    pub async fn write(&self, key: &str, record: &impl VersionedRecord) -> Result<(), Error> {
        self.put(key, envelope::encode(record).into(), PutMode::Overwrite).await.map(drop)
    }

    /// Writes a file that is no record.
    pub async fn write_bytes(&self, key: &str, bytes: bytes::Bytes) -> Result<(), Error> {
        self.put(key, bytes.into(), PutMode::Overwrite).await.map(drop)
    }

    /// Writes an empty file, whose name is the whole message.
    pub async fn touch(&self, key: &str) -> Result<(), Error> {
        self.put(key, PutPayload::new(), PutMode::Overwrite).await.map(drop)
    }

    /// Writes `record` by put-if-absent. False if the key exists.
    pub async fn try_create(
        &self,
        key: &str,
        record: &impl VersionedRecord,
    ) -> Result<bool, Error> {
        self.put(key, envelope::encode(record).into(), PutMode::Create).await
    }

    /// Writes `record`, or else returns the readable one that is there. That may be the same: the
    /// reply to an earlier try may have been lost.
    pub async fn create<T: VersionedRecord>(
        &self,
        key: &str,
        record: &T,
    ) -> Result<Option<T>, Error> {
        for _ in 0..2 {
            if self.try_create(key, record).await? {
                return Ok(None);
            }
            if let Some(first) = self.read_or_quarantine(key).await? {
                return Ok(Some(first));
            }
        }
        Err(self.error(key, &"its name is taken by something that is not a record"))
    }

    /// False if `mode` kept the object from being written.
    async fn put(&self, key: &str, payload: PutPayload, mode: PutMode) -> Result<bool, Error> {
        let mut options = PutOptions::from(mode);
        options.extensions.insert(Purpose::Record);
        let mut evictable = None;
        loop {
            let error =
                match put_record(&*self.objects, &key.into(), payload.clone(), options.clone())
                    .await
                {
                    Ok(_) => return Ok(true),
                    Err(object_store::Error::AlreadyExists { .. }) => return Ok(false),
                    Err(error) => error,
                };
            // The result cache gives way to records, oldest first. A volume sees to that itself.
            if evictable.is_none() && self.location.as_path().is_none() && is_bucket_full(&error) {
                evictable = self.cache.list().await;
            }
            match evictable.as_mut().filter(|_| is_bucket_full(&error)).and_then(Vec::pop) {
                Some((oldest, _)) => self.cache.evict(oldest).await,
                None => return Err(self.error(key, &error)),
            }
        }
    }

    /// Deletes a file that is no longer needed. Nothing depends on that, so failures are ignored.
    pub async fn remove(&self, key: &str) {
        self.objects.delete(&key.into()).await.ok();
    }

    /// The objects directly in `folder`, in any order.
    pub async fn list(&self, folder: &str) -> Result<Vec<ObjectMeta>, Error> {
        let listed = self.objects.list_with_delimiter(Some(&Path::from(folder))).await;
        Ok(listed.map_err(|error| self.error(folder, &error))?.objects)
    }

    /// The names directly in `folder`, oldest first.
    pub async fn names(&self, folder: &str) -> Result<Vec<String>, Error> {
        Ok(self.list_oldest_first(folder).await?.into_iter().map(|(name, ..)| name).collect())
    }

    /// The names directly in `folder`, oldest first, with when each was written by the store's
    /// clock, and its size.
    pub async fn list_oldest_first(
        &self,
        folder: &str,
    ) -> Result<Vec<(String, SystemTime, u64)>, Error> {
        let mut objects = self.list(folder).await?;
        objects.sort_by_key(|object| object.last_modified);
        let entry = |object: &ObjectMeta| {
            Some((object.location.filename()?.into(), object.last_modified.into(), object.size))
        };
        Ok(objects.iter().filter_map(entry).collect())
    }
}
