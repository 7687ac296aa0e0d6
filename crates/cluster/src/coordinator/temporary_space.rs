//! Limits each user's [temporary results](crate::temporary), and removes those that have expired.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::SystemTime,
};

use bytesize::ByteSize;
use gridshift_failure::FailureKind;
use gridshift_scheduler::Job;
use gridshift_storage::Deletion;
use object_store::{ListResult, ObjectStoreExt};

use super::{api::KeyedMutex, context::CoordinatorContext, jobs::JobDirectory};
use crate::{
    Error, JobId,
    auth::restrict_folder,
    temporary::{FOLDER, LIFETIME, Temporary, USER_PREFIX},
};

/// The most temporary results that one user may have.
const MAX_RESULTS: usize = 64;

/// The account of all users' temporary results. It is kept in CLUSTER, and not here.
pub(crate) struct TemporarySpace {
    /// The most that the results of one user may take, before compression.
    max_bytes: u64,
    /// One user's reservations and removals go one at a time.
    user_locks: KeyedMutex<String>,
}

/// What CLUSTER holds of one temporary result.
#[derive(Default)]
struct Entry {
    /// The keys of its records.
    records: Vec<String>,
    /// `None` for what a late write has left of a result that was removed.
    reserved_bytes: Option<u64>,
    /// When the newest record was written, by the store's clock.
    last_use: Option<SystemTime>,
}

impl TemporarySpace {
    pub fn new(max_bytes: u64) -> Self {
        Self { max_bytes, user_locks: KeyedMutex::new() }
    }

    /// Records that `result` will take up to `bytes`, or refuses it if its user has no room for that.
    pub async fn reserve(
        &self,
        context: &CoordinatorContext,
        directory: &JobDirectory,
        result: &Temporary,
        bytes: u64,
    ) -> Result<(), Error> {
        let Temporary { user, job, .. } = result;
        let _lock = self.user_locks.lock(user).await;
        let mut others = remove_expired(context, directory, user).await?;
        others.remove(job);
        let sizes: Vec<_> = others.values().filter_map(|entry| entry.reserved_bytes).collect();
        self.check_fits(bytes, &sizes)?;
        restrict_folder(&context.store.location, FOLDER, 0o077).await;
        context.store.touch(&format!("{}/{job}.{bytes}", Temporary::folder_of(user))).await
    }

    /// Refuses a result of `bytes` beside those of the same user that have these `sizes`.
    fn check_fits(&self, bytes: u64, sizes: &[u64]) -> Result<(), Error> {
        let used = sizes.iter().copied().fold(0, u64::saturating_add);
        let [wanted, taken, max] = [bytes, used, self.max_bytes].map(ByteSize);
        let advice = "Each goes when its call ends, or an hour after its last use. Try again \
                      then, or store this one with to_zarr.";
        let problem = if bytes > self.max_bytes {
            format!(
                "this job would write {wanted}, and your temporary results may take {max}\n  \
                 Reduce it, select less or ask for longer chunks, or store it with to_zarr."
            )
        } else if used.saturating_add(bytes) > self.max_bytes {
            format!(
                "this job would write {wanted}, and your other temporary results take {taken} of \
                 {max}\n  {advice}"
            )
        } else if sizes.len() >= MAX_RESULTS {
            format!("you have {MAX_RESULTS} temporary results, and may have no more\n  {advice}")
        } else {
            return Ok(());
        };
        Err(Error::refused(FailureKind::InsufficientResources, problem))
    }

    /// Removes `result`, and frees its space. No open job may write it.
    pub async fn remove(
        &self,
        context: &CoordinatorContext,
        result: &Temporary,
    ) -> Result<Deletion, Error> {
        let Temporary { user, job, .. } = result;
        let _lock = self.user_locks.lock(user).await;
        let entry = entries(context, user).await?.remove(job);
        if let Some(entry) = &entry {
            remove(context, user, *job, entry).await?;
        }
        Ok(Deletion { deleted: entry.is_some(), other_files_kept: false })
    }

    /// Removes the expired results of all users.
    pub async fn sweep(
        &self,
        context: &CoordinatorContext,
        directory: &JobDirectory,
    ) -> Result<(), Error> {
        let mut outcome = Ok(());
        for folder in list(context, FOLDER).await?.common_prefixes {
            let Some(user) = folder.filename().and_then(|name| name.strip_prefix(USER_PREFIX))
            else {
                continue;
            };
            let _lock = self.user_locks.lock(&user.to_owned()).await;
            outcome = outcome.and(remove_expired(context, directory, user).await.map(drop));
        }
        outcome
    }
}

/// Removes the expired results of `user`, and returns the others.
async fn remove_expired(
    context: &CoordinatorContext,
    directory: &JobDirectory,
    user: &str,
) -> Result<BTreeMap<JobId, Entry>, Error> {
    // The jobs are listed first, since one that ends meanwhile records a use before it does.
    let open = directory.has_all_plans().then(|| {
        context.scheduler.read(|scheduler| scheduler.jobs().iter().map(Job::id).collect())
    });
    let open: Option<BTreeSet<_>> = open.flatten();
    let (mut entries, leases) =
        futures::try_join!(entries(context, user), context.store.list_oldest_first("lease"))?;
    // The lease is rewritten all the time, so it tells the store's present time.
    let (Some(open), Some(&(_, now, _))) = (open, leases.last()) else { return Ok(entries) };
    let is_expired = |job: &JobId, entry: &mut Entry| {
        !open.contains(job) && entry.last_use.is_none_or(|last_use| last_use + LIFETIME < now)
    };
    let expired: Vec<_> = entries.extract_if(.., is_expired).collect();
    for (job, entry) in expired {
        remove(context, user, job, &entry).await?;
    }
    Ok(entries)
}

async fn remove(
    context: &CoordinatorContext,
    user: &str,
    job: JobId,
    entry: &Entry,
) -> Result<(), Error> {
    let store = &context.store;
    context.destination(&store.location)?.remove_for_good(&Temporary::key_of(user, job)).await?;
    for key in &entry.records {
        match store.objects.delete(&key.as_str().into()).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(Error::cluster_file(&store.location, key, &error)),
        }
    }
    Ok(())
}

/// The temporary results of `user`, by their jobs.
async fn entries(
    context: &CoordinatorContext,
    user: &str,
) -> Result<BTreeMap<JobId, Entry>, Error> {
    let listed = list(context, &Temporary::folder_of(user)).await?;
    let folders = listed.common_prefixes.iter();
    let results = folders.filter_map(|folder| Temporary::job_of(folder.filename()?));
    let mut entries: BTreeMap<_, _> = results.map(|job| (job, Entry::default())).collect();
    for record in listed.objects {
        let name = record.location.filename().and_then(|name| name.split_once('.'));
        let Some((Ok(job), suffix)) = name.map(|(job, suffix)| (job.parse(), suffix)) else {
            continue;
        };
        let entry = entries.entry(job).or_default();
        entry.reserved_bytes = entry.reserved_bytes.max(suffix.parse().ok());
        entry.last_use = entry.last_use.max(Some(record.last_modified.into()));
        entry.records.push(record.location.into());
    }
    Ok(entries)
}

async fn list(context: &CoordinatorContext, folder: &str) -> Result<ListResult, Error> {
    let store = &context.store;
    let listed = store.objects.list_with_delimiter(Some(&folder.into())).await;
    listed.map_err(|error| Error::cluster_file(&store.location, folder, &error))
}
