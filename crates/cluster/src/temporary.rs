//! Temporary results: those of remote clients' jobs that name no DEST (journal 4521).
//!
//! ```text
//!   CLUSTER/temporary/of-USER/JOB.BYTES            the space that the job may take
//!                             JOB.used             rewritten while the result is read
//!                             .gridshift-JOB.zarr  the result
//! ```
//!
//! **Invariant.** A result's space is recorded before its first file is written, and until its last is
//! gone. It expires by the age of these two records, so any coordinator can tell when.

use std::time::Duration;

use gridshift_storage::{Location, StoreProvider};

use crate::{Error, JobId, meta_store::MetaStore};

/// The folder in CLUSTER that holds the temporary results of all users.
pub(crate) const FOLDER: &str = "temporary";
/// How a user's folder in [`FOLDER`] begins. A user may be called `..`.
pub(crate) const USER_PREFIX: &str = "of-";
/// A result that has not been used for this long is removed.
pub(crate) const LIFETIME: Duration = Duration::from_hours(1);
/// A use is recorded if the last record is older than this.
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_mins(1);

/// The place of one job's temporary result.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Temporary {
    /// CLUSTER, with its links resolved.
    cluster: Location,
    pub user: String,
    pub job: JobId,
}

impl Temporary {
    /// The place for the `job` of `user`.
    pub async fn new(
        cluster: &Location,
        user: &str,
        job: JobId,
        stores: &dyn StoreProvider,
    ) -> Result<Self, Error> {
        Ok(Self { cluster: stores.resolve_links(cluster).await?, user: user.to_owned(), job })
    }

    /// `dest`, if it is exactly the place of a temporary result of `user`.
    pub async fn at(
        cluster: &Location,
        user: &str,
        dest: &Location,
        stores: &dyn StoreProvider,
    ) -> Result<Option<Self>, Error> {
        let Some(job) = dest.split_name().and_then(|(_, name)| Self::job_of(name)) else {
            return Ok(None);
        };
        let own = Self::new(cluster, user, job, stores).await?;
        Ok((own.dest() == dest.clone().unconfined()).then_some(own))
    }

    /// The job whose result has this `name`.
    pub fn job_of(name: &str) -> Option<JobId> {
        name.strip_prefix(".gridshift-")?.strip_suffix(".zarr")?.parse().ok()
    }

    /// The key in CLUSTER of the folder of `user`.
    pub fn folder_of(user: &str) -> String {
        format!("{FOLDER}/{USER_PREFIX}{user}")
    }

    /// The key in CLUSTER of the result of the `job` of `user`.
    pub fn key_of(user: &str, job: JobId) -> String {
        format!("{}/.gridshift-{job}.zarr", Self::folder_of(user))
    }

    /// The job's DEST.
    pub fn dest(&self) -> Location {
        self.cluster.join(&Self::key_of(&self.user, self.job))
    }

    /// Keeps the result for another [`LIFETIME`].
    pub async fn record_use(&self, store: &MetaStore) -> Result<(), Error> {
        store.touch(&format!("{}/{}.used", Self::folder_of(&self.user), self.job)).await
    }
}
