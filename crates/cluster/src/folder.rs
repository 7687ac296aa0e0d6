//! The cluster folder: the little that must outlast every node, as JSON.
//!
//! ```text
//!   lease/TERM         who coordinates; the highest term counts
//!   pleas/TERM-NODE    "I cannot reach that coordinator"
//!   jobs/JOB           acknowledged, and not yet ended; with its plan
//!   closing/JOB        why it is ending early
//!   ended/JOB          how it ended
//!   cache/KEY/         a result that is kept for reuse, and may be lost
//!   crash-markers/     what is being read, for a job under which nodes keep dying
//! ```

use std::{sync::Arc, time::SystemTime};

use gridshift_shuffle::Host;
use gridshift_store::{Cache, CrashMarkers, Location};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, path::Path};
use serde::{Serialize, de::DeserializeOwned};

use crate::Error;

#[derive(Clone)]
pub(crate) struct Folder {
    pub store: Arc<dyn ObjectStore>,
    pub location: Location,
    pub cache: Cache,
    pub crash_markers: CrashMarkers,
}

impl Folder {
    pub fn open(host: &dyn Host, location: &Location) -> Result<Self, Error> {
        let cache = Cache::new(host.store(&location.join("cache"))?);
        let crash_markers = CrashMarkers::new(host.store(&location.join("crash-markers"))?);
        Ok(Self { store: host.store(location)?, location: location.clone(), cache, crash_markers })
    }

    fn error(&self, key: &str, reason: &dyn ToString) -> Error {
        Error::cluster_file(&self.location, key, reason)
    }

    pub async fn read<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, Error> {
        match async { self.store.get(&key.into()).await?.bytes().await }.await {
            Ok(json) => serde_json::from_slice(&json).map(Some).map_err(|e| self.error(key, &e)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.error(key, &error)),
        }
    }

    pub async fn write(&self, key: &str, value: &(impl Serialize + Sync)) -> Result<(), Error> {
        self.put(key, value, PutMode::Overwrite).await.map(drop)
    }

    /// Writes `value`, or else returns what is there. That may be the same: the reply to an
    /// earlier try may have been lost.
    pub async fn create<T>(&self, key: &str, value: &T) -> Result<Option<T>, Error>
    where
        T: Serialize + DeserializeOwned + Sync,
    {
        if self.put(key, value, PutMode::Create).await? { Ok(None) } else { self.read(key).await }
    }

    /// False if `mode` kept it from being written.
    async fn put(
        &self,
        key: &str,
        value: &(impl Serialize + Sync),
        mode: PutMode,
    ) -> Result<bool, Error> {
        let json = serde_json::to_vec(value).map_err(|error| self.error(key, &error))?;
        match self.store.put_opts(&key.into(), json.into(), mode.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(self.error(key, &error)),
        }
    }

    /// Tidies up. Nothing depends on it, so failures are ignored.
    pub async fn remove(&self, key: &str) {
        self.store.delete(&key.into()).await.ok();
    }

    /// The names directly in `folder`, oldest first.
    pub async fn names(&self, folder: &str) -> Result<Vec<String>, Error> {
        Ok(self.list(folder).await?.into_iter().map(|(name, _)| name).collect())
    }

    /// The same, and when each was written by the store's clock.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, SystemTime)>, Error> {
        let listed = self.store.list_with_delimiter(Some(&Path::from(folder))).await;
        let mut objects = listed.map_err(|error| self.error(folder, &error))?.objects;
        objects.sort_by_key(|object| object.last_modified);
        let entry =
            |it: &ObjectMeta| Some((it.location.filename()?.into(), it.last_modified.into()));
        Ok(objects.iter().filter_map(entry).collect())
    }
}
