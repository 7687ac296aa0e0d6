//! The folders in CLUSTER that hold jobs' tables of references (journal 120).
//!
//! The planner's subprocess writes a table, and readers read it, so the coordinator only names and
//! removes them. A folder is `references/JOB/TERM`: a coordinator that has been replaced, and still
//! plans the same job, cannot touch its successor's table. The job's attachments lie beside those
//! folders, and are removed with them.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, TryStreamExt};
use gridshift_storage::Location;
use object_store::{ObjectStoreExt, path::Path};

use super::records::job_key;
use crate::{Error, JobId, coordinator::context::CoordinatorContext, meta_store::MetaStore};

const FOLDER: &str = "references";
/// A table of this age whose job has no record was left by a coordinator that crashed.
const ORPHAN_AGE: Duration = Duration::from_hours(24);

/// The folder for the tables that this coordinator plans for `job`.
pub(crate) fn folder(context: &CoordinatorContext, job: JobId) -> Location {
    context.store.location.join(&planned_key(context, job))
}

/// The key of the folder for the attachments of `job`.
pub(crate) fn attachments_key(job: JobId) -> String {
    format!("{FOLDER}/{job}/attachments")
}

/// The key of an empty file, which says that `user` has sent attachments for `job`.
pub(crate) fn sender_key(job: JobId, user: &str) -> String {
    format!("{FOLDER}/{job}/senders/{user}")
}

/// The jobs for which `user` has sent attachments, each with the name of each of those.
pub(crate) async fn attachments_of(
    store: &MetaStore,
    user: &str,
) -> Result<BTreeSet<(JobId, String)>, Error> {
    let listed: Vec<_> = store
        .objects
        .list(Some(&FOLDER.into()))
        .try_collect()
        .await
        .map_err(|error| Error::cluster_file(&store.location, FOLDER, &error))?;
    let keys: BTreeSet<_> = listed.into_iter().map(|file| file.location).collect();
    let own = keys.iter().filter_map(|key| {
        let job = key.parts().nth(1)?.as_ref().parse().ok()?;
        let is_own = key.prefix_matches(&attachments_key(job).into())
            && keys.contains(&sender_key(job, user).into());
        Some((job, key.filename()?.to_owned())).filter(|_| is_own)
    });
    Ok(own.collect())
}

fn planned_key(context: &CoordinatorContext, job: JobId) -> String {
    format!("{FOLDER}/{job}/{}", context.lease.term())
}

/// Removes what this coordinator has planned for a submission that will not become a job.
pub(crate) async fn discard(context: &CoordinatorContext, job: JobId) {
    remove(&context.store, &planned_key(context, job)).await;
}

/// Removes the tables of a `job` that has ended, and any orphans.
pub(crate) async fn remove_ended(store: &MetaStore, job: JobId) {
    remove(store, &format!("{FOLDER}/{job}")).await;
    remove_orphans(store).await;
}

/// Removes old files whose job has no record, and returns the jobs whose files are left.
pub(crate) async fn remove_orphans(store: &MetaStore) -> BTreeSet<JobId> {
    let mut owners = BTreeSet::new();
    let listed: Vec<_> = store.objects.list(Some(&FOLDER.into())).collect().await;
    for table in listed.into_iter().flatten() {
        let is_old =
            SystemTime::from(table.last_modified).elapsed().is_ok_and(|age| age > ORPHAN_AGE);
        let owner = table.location.parts().nth(1).and_then(|name| name.as_ref().parse().ok());
        if let Some(owner) = owner.filter(|_| is_old)
            && let Err(object_store::Error::NotFound { .. }) =
                store.objects.head(&job_key(owner).into()).await
        {
            remove_part(store, &table.location).await;
        } else {
            owners.extend(owner);
        }
    }
    owners
}

/// Removes all that is under `key`. What is left after a failure becomes an orphan.
async fn remove(store: &MetaStore, key: &str) {
    let listed: Vec<_> = store.objects.list(Some(&key.into())).collect().await;
    for table in listed.iter().flatten() {
        remove_part(store, &table.location).await;
    }
}

/// Removes one part of a table, and on a file system its folders once they are empty.
async fn remove_part(store: &MetaStore, part: &Path) {
    let levels = if store.location.as_path().is_some() { 4 } else { 1 };
    for key in std::iter::successors(Some(part.clone()), Path::parent).take(levels) {
        store.objects.delete(&key).await.ok();
    }
}
