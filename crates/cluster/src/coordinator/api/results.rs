//! Deletes and shares results for their users, who do not own the files that nodes write (journal 170).

use std::{
    io,
    path::{Path, PathBuf},
};

use gridshift_events::Event;
use gridshift_failure::FailureKind;
use gridshift_formats::Repository;
use gridshift_scheduler::JobPlan;
use gridshift_storage::{
    Deletion, Destination, Error as StoreError, Location, Reader, Requester, ResultMetadata,
    ResultVersion, WriteMode,
    acl::{self, Privacy},
    panics,
};
use tokio::sync::oneshot;

use crate::{
    Caller, Error, Policy, Submission,
    coordinator::{
        context::CoordinatorContext,
        jobs::{JobDirectory, Quota, forbidden_input},
    },
    protocol::{ClientResponse, ResultChange},
    results::{check_holds_no_others, check_privacy},
    temporary::Temporary,
};

/// What even the smallest chunk takes of a file system: a block for its file, and one for its folder.
const BYTES_PER_FILE: u64 = 8 << 10;

/// Makes `change` to the result at `dest`, whose links are resolved. The caller may write there, and
/// no submission for it is being accepted.
pub(super) async fn change(
    context: &CoordinatorContext,
    (caller, policy): (&Caller, &Policy),
    dest: Location,
    change: ResultChange,
    quota: Quota,
) -> Result<ClientResponse, Error> {
    let version = match change {
        ResultChange::Delete { version, .. } | ResultChange::Share(version, ..) => version,
        ResultChange::Identify | ResultChange::Rename { .. } => None,
    };
    let (result, first_seen, owner) = own_result(context, (caller, policy), &dest, version).await?;
    if let Some(user) = caller.user().filter(|_| !matches!(change, ResultChange::Identify)) {
        if first_seen.is_none() {
            // The answer would tell which names another user's result holds.
            check_privacy(&policy.requester(user, None, None), &dest, []).await?;
        }
        check_holds_no_others(policy, user, &dest).await?;
    }
    let claim = version.map(|version| version.claim);
    match change {
        ResultChange::Rename { claim, to, exchanges } => {
            let renaming = rename(context, (caller, policy), (&dest, claim), to, exchanges);
            renaming.await.map(ClientResponse::Renamed)
        }
        ResultChange::Share(_, readers, uid) => {
            // The operator's own result has no other user than the nodes' account.
            let is_operators = owner.as_deref() == Some(crate::auth::OPERATOR);
            let own_uid = is_operators.then(|| rustix::process::geteuid().as_raw());
            share(&result, claim, readers, uid.or(own_uid)).await
        }
        ResultChange::Identify => Ok(ClientResponse::Identified(first_seen)),
        ResultChange::Delete { .. } => {
            super::inputs::check_is_unused(context, &dest).await?;
            if let Some(repository) = Repository::of(&result) {
                repository.check_may_be_deleted().await?;
            }
            let deletion = delete(context, result, claim, quota.share_of(caller).bytes).await?;
            let user = match caller {
                Caller::User(user) => user.clone(),
                Caller::Operator => crate::auth::OPERATOR.to_owned(),
            };
            Event::ResultDeleted { user, dest: dest.to_string() }.emit();
            Ok(ClientResponse::Deleted(deletion))
        }
    }
}

/// If `dest` is a temporary result of `user`, reserves the space that their job may take there.
pub(super) async fn reserve_if_temporary(
    context: &CoordinatorContext,
    directory: &JobDirectory,
    (user, dest, plan, metadata): (&str, &Location, &JobPlan, &ResultMetadata),
) -> Result<(), Error> {
    let (cluster, stores) = (&context.store.location, context.scope.host().stores());
    let Some(result) = Temporary::at(cluster, user, dest, stores).await? else { return Ok(()) };
    let objects = metadata.objects.iter().map(|(_, bytes)| bytes.len() as u64);
    let blocks = plan.physical.result_files().saturating_mul(BYTES_PER_FILE);
    let bytes = objects.chain([blocks]).fold(plan.physical.result_bytes(), u64::saturating_add);
    Box::pin(context.temporary.reserve(context, directory, &result, bytes)).await
}

/// Makes `change` to a temporary `result`, which can only be deleted.
pub(super) async fn change_temporary(
    context: &CoordinatorContext,
    directory: &JobDirectory,
    result: &Temporary,
    change: ResultChange,
) -> Result<ClientResponse, Error> {
    let job = result.job;
    match change {
        ResultChange::Identify => {
            let version = context.destination(&result.dest().confined())?.newest_version().await?;
            Ok(ClientResponse::Identified(version))
        }
        ResultChange::Delete { .. } => {
            if directory.find(job).await?.is_some_and(|status| !status.state.has_ended()) {
                return Err(super::inputs::in_use(job, &result.dest()));
            }
            context.temporary.remove(context, result).await.map(ClientResponse::Deleted)
        }
        ResultChange::Share(..) | ResultChange::Rename { .. } => {
            let refusal = "a temporary result is only its user's\n  Store it with to_zarr.";
            Err(Error::refused(FailureKind::InvalidRequest, refusal))
        }
    }
}

/// The result at `dest` with its newest version and its owner, unless `caller` may not change it, or it has
/// been overwritten or updated since it was `seen`.
pub(super) async fn own_result(
    context: &CoordinatorContext,
    (caller, policy): (&Caller, &Policy),
    dest: &Location,
    seen: Option<ResultVersion>,
) -> Result<(Destination, Option<ResultVersion>, Option<String>), Error> {
    let result = context.destination(&dest.clone().confined())?;
    let first_seen = result.newest_version().await?;
    let owner = result.owner().await?;
    if let Some(owner) = owner.as_deref().filter(|owner| !caller.may_act_for(owner)) {
        let refusal = format!("{dest} is {owner}'s, and only they may delete or share it");
        return Err(Error::refused(FailureKind::AccessDenied, refusal));
    }
    if owner.is_none() && policy.is_shared(caller, dest) && result.is_claimed().await? {
        let refusal = format!(
            "{dest} records no owner, and other users may write there too\n  \
             Ask the operator to delete or share it."
        );
        return Err(Error::refused(FailureKind::AccessDenied, refusal));
    }
    if first_seen.zip(seen).is_some_and(|(now, then)| now.follows(then)) {
        let refusal = format!(
            "{dest} was overwritten or updated meanwhile\n  That result is left as it is. Look at it \
             before you run the same command again."
        );
        return Err(Error::refused(FailureKind::DestConflict, refusal));
    }
    Ok((result, first_seen, owner))
}

/// See [`crate::Client::rename`].
async fn rename(
    context: &CoordinatorContext,
    (caller, policy): (&Caller, &Policy),
    (dest, claim): (&Location, u64),
    to: String,
    exchanges: bool,
) -> Result<bool, Error> {
    let hides = |hidden: &str, name: &str| {
        ["new", "previous"].iter().any(|purpose| hidden == format!(".{name}.gridshift-{purpose}"))
    };
    let names = dest.split_name().filter(|(_, name)| hides(name, &to) || hides(&to, name));
    let Some((parent, name)) = names.filter(|_| !matches!(&*to, "" | "." | "..")) else {
        let refusal = format!("no overwrite gives {dest} that name");
        return Err(Error::refused(FailureKind::InvalidRequest, refusal));
    };
    let target =
        policy.permit_write(caller, &parent.join(&to), context.scope.host().stores()).await?;
    let (_, standing, _) = own_result(context, (caller, policy), &target, None).await?;
    let standing = standing.map(|version| version.claim);
    if standing.is_some() != exchanges && standing != Some(claim) {
        return Ok(false);
    }
    let parent = context.destination(&parent.confined())?;
    Ok(parent.rename_result((name.to_owned(), claim), (to, standing)).await?)
}

/// Goes on if this node stops coordinating: a deletion that is dropped stays half done.
async fn delete(
    context: &CoordinatorContext,
    result: Destination,
    claim: Option<u64>,
    max_record_bytes: u64,
) -> Result<Deletion, Error> {
    let format = gridshift_formats::metadata_format();
    let (sender, outcome) = oneshot::channel();
    context.scope.spawn_detached(async move {
        let work = async { Ok(result.delete_identified(claim, max_record_bytes, format).await?) };
        sender.send(panics::as_error(work, || "deleting the result".into()).await).ok();
    });
    outcome.await.map_err(|_| Error::Unavailable("it is stopping".into()))?
}

async fn share(
    result: &Destination,
    claim: Option<u64>,
    readers: Vec<Reader>,
    uid: Option<u32>,
) -> Result<ClientResponse, Error> {
    let dest = result.location();
    if dest.as_path().is_none() {
        let refusal = format!("only the policy of its bucket decides who may read {dest}");
        return Err(Error::refused(FailureKind::InvalidRequest, refusal));
    }
    result.share(claim, readers, uid).await?;
    Ok(ClientResponse::Done)
}

/// What a job with this `metadata` publishes in `dest`. Refuses one whose snapshot a repository would
/// not take.
pub(super) async fn metadata_for(
    dest: &Destination,
    real_dest: &Location,
    submission: &Submission,
    metadata: ResultMetadata,
) -> Result<ResultMetadata, Error> {
    if !submission.sink && dest.location().is_repository() != real_dest.is_repository() {
        let refusal = format!(
            "{} is a link to {real_dest}, and only one of them ends in .icechunk\n  Name DEST itself.",
            dest.location()
        );
        return Err(Error::refused(FailureKind::InvalidRequest, refusal));
    }
    let Some(repository) = Repository::of(dest).filter(|_| !submission.sink) else {
        return Ok(metadata);
    };
    if metadata.objects.iter().any(|(key, _)| key == ".zgroup") {
        let refusal =
            "an Icechunk repository holds only Zarr format 3\n  Choose that, or another DEST.";
        return Err(Error::refused(FailureKind::InvalidRequest, refusal.to_owned()));
    }
    Box::pin(repository.check_takes(&metadata, submission.mode == WriteMode::Recompute)).await?;
    Ok(metadata.into_outline())
}

/// Refuses a `dest` that an account other than the user's has made for them, and could then read.
/// The operator may choose any folder, but has not chosen the hidden one in which a result is staged.
pub(super) async fn check_folder_owner(
    dest: &Location,
    account: Option<&(Location, Option<u32>)>,
) -> Result<(), Error> {
    let staged_in = dest.split_name().filter(|_| is_staging(dest));
    let operator = staged_in.map(|(parent, _)| (parent, None));
    let Some((granted, uid)) = on_file_system(account.or(operator.as_ref())) else { return Ok(()) };
    if !on_folder(dest, move |folder| Ok(acl::is_strangers(folder, &granted, uid))).await? {
        return Ok(());
    }
    let refusal = format!(
        "another account made the folder {dest}, and could read a result in it\n  \
         Have it removed, or choose another DEST."
    );
    Err(Error::refused(FailureKind::DestConflict, refusal))
}

/// Whether `dest` is the hidden folder in which a client has a result made.
fn is_staging(dest: &Location) -> bool {
    dest.split_name().is_some_and(|(_, name)| name.starts_with('.') && name.contains(".gridshift-"))
}

fn on_file_system(account: Option<&(Location, Option<u32>)>) -> Option<(PathBuf, Option<u32>)> {
    account.and_then(|(granted, uid)| Some((granted.as_path()?.to_owned(), *uid)))
}

/// Lets a user into a `dest` that is free for the request, and closes a new one to others. `account`
/// is the granted folder that holds it, and the user's id. Returns the inode number that the job's claim
/// must have. The `user` who repeats another's request reads only those values, unless `passes` show more.
pub(super) async fn admit_user(
    policy: &Policy,
    dest: &Destination,
    (request_hash, mode): (u128, WriteMode),
    account: Option<&(Location, Option<u32>)>,
    (user, passes): (&str, &[u64]),
) -> Result<Option<u64>, Error> {
    let Some((granted, uid)) = on_file_system(account) else { return Ok(None) };
    let location = dest.location();
    let needs_acls = !policy.waives_privacy(user, location);
    if needs_acls && on_folder(location, |folder| Ok(acl::are_missing(folder))).await? {
        return Err(not_private(location, user, &granted));
    }
    if mode == WriteMode::Resume {
        dest.check(request_hash).await?;
    } else {
        dest.check_can_update().await?;
    }
    if dest.is_claimed().await? {
        if let Some(uid) = uid
            && dest.owner().await?.is_some_and(|owner| owner != user)
        {
            dest.admit_repeater(uid, passes.to_vec()).await?;
            return on_folder(location, move |folder| acl::inode_of(folder, &granted, Some(uid)))
                .await;
        }
        // A remote client names no account, so its user's own is one of those that may write there.
        if mode == WriteMode::Recompute && uid.is_none() {
            on_folder(location, acl::reset_readers_but_writers).await?;
        }
        let resets = mode == WriteMode::Recompute && uid.is_some();
        let admit = if resets { acl::reset_readers } else { acl::add_reader };
        return on_folder(location, move |folder| admit(folder, &granted, uid)).await;
    }
    let top = granted.clone();
    let create = move |folder: &Path| acl::create_private(folder, &top, uid);
    let (privacy, inode) = on_folder(location, create).await?;
    match privacy {
        // SMB and FUSE mounts may show only now that they keep no list.
        Privacy::NoAcls if needs_acls => return Err(not_private(location, user, &granted)),
        Privacy::Private | Privacy::NoAcls => {}
        Privacy::LeftOpen => {
            let refusal = format!(
                "every account can enter the folder {location}, and the nodes cannot close it\n  \
                 Choose a new folder inside it as DEST. If it is empty, you may remove it so that they make it."
            );
            return Err(Error::refused(FailureKind::DestConflict, refusal));
        }
    }
    Ok(inode)
}

fn not_private(dest: &Location, user: &str, granted: &Path) -> Error {
    let refusal = format!(
        "other accounts could read {dest}, because its file system has no POSIX ACLs. No result was \
         written\n  Choose another DEST, or ask the operator for `gridshift allow CLUSTER --user {user} \
         --write {} --not-private`.",
        granted.display()
    );
    Error::refused(FailureKind::AccessDenied, refusal)
}

/// Refuses another user's private repository as `dest`. Whoever repeats a request may read its result,
/// and a repository holds earlier ones too.
pub(super) async fn check_may_repeat(
    requester: Option<Requester>,
    dest: &Location,
) -> Result<(), Error> {
    let has_history = dest.is_repository() && dest.as_path().is_some();
    let Some(requester) = requester.filter(|_| has_history) else { return Ok(()) };
    let checked = dest.clone();
    Ok(on_folder(dest, move |_| Ok(requester.check(&checked))).await??)
}

/// Shuts out the readers of another's result, which the operator changes in place under the name `user`.
/// They stay for an update from sources that its owner may read, who could have made it too.
pub(super) async fn close_if_anothers(
    context: &CoordinatorContext,
    policy: &Policy,
    (user, mode, plan): (&str, WriteMode, &JobPlan),
    (dest, real_dest): (&Destination, &Location),
) -> Result<(), Error> {
    let is_anothers = |owner: &String| owner != user && owner != crate::auth::OPERATOR;
    let Some(owner) = dest.owner().await?.filter(is_anothers) else { return Ok(()) };
    // Nothing shows which shared results the owner can read.
    let owner = policy.requester(&owner, None, Some(Vec::new()));
    if mode == WriteMode::Recompute
        || forbidden_input(context, policy, owner, plan).await?.is_some()
    {
        on_folder(real_dest, acl::reset_readers_but_writers).await?;
    }
    Ok(())
}

/// Runs `work` on the folder of `dest`, off the async threads.
async fn on_folder<T: Send + 'static>(
    dest: &Location,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let folder = dest.as_path().map(Path::to_owned).unwrap_or_default();
    let outcome = async { panics::spawn_blocking(move || work(&folder)).await? }.await;
    outcome.map_err(|error: io::Error| {
        let cause = object_store::Error::Generic { store: "file system", source: error.into() };
        StoreError::store("set the permissions of", dest, cause).into()
    })
}
