//! The access policy: where users' jobs may read and write. Nodes act with the operator's rights,
//! so they must check that themselves.
//!
//! Locations are compared with their symbolic links resolved: those of a granted folder when it is
//! granted, and those of a job when it is submitted. The job then gets the resolved locations,
//! confined, so that it follows no link inside them, even one that is swapped in later.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use gridshift_failure::FailureKind;
use gridshift_plan::LogicalPlan;
use gridshift_storage::{Location, OsStores, ReadAccess, Requester, StoreProvider};
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};

use super::{check_user_name, edit::Edit};
use crate::{
    Caller, Error,
    protocol::versions::{POLICY_FORMAT, RELEASE},
    temporary::Temporary,
};

const FILE: &str = "policy.json";
/// A random field, so that no edit restores earlier bytes, whose entity tag a late write may name.
const EDIT_ID: &str = "edit";
const MAX_EDIT_ATTEMPTS: u32 = 100;
/// An edit that has met another waits at random, up to this long for each attempt so far.
const EDIT_BACKOFF: Duration = Duration::from_millis(100);
/// The longest location that a user may name. A glob can list many files.
const MAX_USER_LOCATION_BYTES: usize = 32 << 10;
/// The most names in a user's DEST. Each folder above it is looked into, and may be created.
const MAX_USER_DEST_DEPTH: usize = 256;

type FoldersByUser = BTreeMap<String, BTreeSet<Location>>;

/// The folders that the operator has granted. With none, users may only read synthetic data, and
/// write nowhere.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    cluster: Location,
    grants: Grants,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Grants {
    read: BTreeSet<Location>,
    write: FoldersByUser,
    /// The users who may run their own functions, and so can do all that the nodes can.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    functions: BTreeSet<String>,
    /// Those folders of `write` in which a user's results need not be private.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    not_private: FoldersByUser,
    /// Those folders of `read` in which the store allows reading all objects or none.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    uniform_access: BTreeSet<Location>,
}

impl Grants {
    /// The file has no checksum, since the operator may edit it. Without a version it has format 1.
    fn parse(json: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(json)?;
        let format = fields.remove("format").unwrap_or(1.into());
        if !format.as_u64().is_some_and(|format| (1..=POLICY_FORMAT.into()).contains(&format)) {
            return Err(
                format!("it has format {format}, which gridshift {RELEASE} cannot read").into()
            );
        }
        fields.remove(EDIT_ID);
        Ok(serde_json::from_value(fields.into())?)
    }
}

/// The locations that a job must use, instead of those that it asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "only these locations keep a user's job from following links"]
pub struct Permitted {
    /// The location to read.
    pub source: Location,
    /// The location to write.
    pub dest: Location,
    /// DEST with its links resolved, which is equal for all paths to one DEST.
    pub real_dest: Location,
}

impl Policy {
    /// Reads the policy of `cluster`, whose store is `store`.
    pub async fn load(store: &dyn ObjectStore, cluster: &Location) -> Result<Self, Error> {
        Ok(Self::load_if_present(store, cluster).await?.unwrap_or_else(|| Self::empty(cluster)))
    }

    /// Like [`Self::load`], but `None` if there is no file, as for a moment while an editor saves it.
    pub(crate) async fn load_if_present(
        store: &dyn ObjectStore,
        cluster: &Location,
    ) -> Result<Option<Self>, Error> {
        let grants = match async { store.get(&FILE.into()).await?.bytes().await }.await {
            Ok(json) => {
                Grants::parse(&json).map_err(|error| Error::cluster_file(cluster, FILE, &error))?
            }
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            Err(error) => return Err(Error::cluster_file(cluster, FILE, &error)),
        };
        Ok(Some(Self { cluster: cluster.clone(), grants }))
    }

    /// The policy of `cluster` with these [grants](Self::grants_json).
    pub(crate) fn from_json(cluster: &Location, grants: &str) -> Result<Self, Error> {
        let grants = Grants::parse(grants.as_bytes());
        let grants = grants.map_err(|error| Error::cluster_file(cluster, FILE, &error))?;
        Ok(Self { cluster: cluster.clone(), grants })
    }

    /// The grants, for a subprocess.
    pub(crate) fn grants_json(&self) -> String {
        serde_json::json!(self.grants).to_string()
    }

    /// A policy that allows users nothing.
    pub(crate) fn empty(cluster: &Location) -> Self {
        Self { cluster: cluster.clone(), grants: Grants::default() }
    }

    /// Makes `change` to the policy of `cluster`, and returns the new policy.
    /// If another edit comes between, `change` is made again, to its outcome.
    pub async fn edit<E: From<Error>>(
        cluster: &Location,
        change: impl AsyncFn(&mut Self) -> Result<(), E>,
    ) -> Result<Self, E> {
        let failed = |error: &dyn ToString| Error::cluster_file(cluster, FILE, error);
        let store = cluster.open().map_err(Error::from)?;
        for attempt in 1..=MAX_EDIT_ATTEMPTS {
            let edit = Edit::begin(cluster, FILE).await.map_err(|error| failed(&error))?;
            let mut policy = Self::load(&*store, cluster).await?;
            change(&mut policy).await?;
            let mut fields = serde_json::json!(policy.grants);
            fields["format"] = POLICY_FORMAT.into();
            fields[EDIT_ID] = format!("{:016x}", rand::random::<u64>()).into();
            if edit.finish(format!("{fields:#}\n")).await.map_err(|error| failed(&error))? {
                return Ok(policy);
            }
            tokio::time::sleep((attempt * EDIT_BACKOFF).mul_f64(rand::random())).await;
        }
        Err(failed(&"other commands keep changing it").into())
    }

    /// Whether this policy denies `user` anything that an `earlier` one allowed.
    pub(crate) fn withdraws_from(&self, user: &str, earlier: &Self) -> bool {
        let (now, then, none) = (&self.grants, &earlier.grants, BTreeSet::new());
        let shrinks = |then: &FoldersByUser, now: &FoldersByUser| {
            !then.get(user).unwrap_or(&none).is_subset(now.get(user).unwrap_or(&none))
        };
        !then.read.is_subset(&now.read)
            || shrinks(&then.write, &now.write)
            || shrinks(&then.not_private, &now.not_private)
            || (then.functions.contains(user) && !now.functions.contains(user))
    }

    /// Whether a user other than `caller` may write `real_dest`. The operator shares with nobody.
    pub(crate) fn is_shared(&self, caller: &Caller, real_dest: &Location) -> bool {
        let Caller::User(user) = caller else { return false };
        let others = self.grants.write.iter().filter(|(other, _)| *other != user);
        others.flat_map(|(_, folders)| folders).any(|folder| real_dest.is_within(folder))
    }

    /// The folders that every user may read.
    pub fn readable(&self) -> &BTreeSet<Location> {
        &self.grants.read
    }

    /// The folders in which each user may write, and also read.
    pub fn writable(&self) -> &FoldersByUser {
        &self.grants.write
    }

    /// Lets every user read all that is under `folder`.
    pub async fn allow_read(&mut self, folder: &Location) -> Result<(), Error> {
        self.grants.read.insert(OsStores.resolve_links(folder).await?);
        Ok(())
    }

    /// Those [readable](Self::readable) folders in which the store allows reading all objects or none.
    pub fn uniform_archives(&self) -> impl Iterator<Item = &Location> {
        self.grants.uniform_access.intersection(&self.grants.read)
    }

    /// Says whether one policy of the store covers all that is under `folder`.
    pub async fn set_uniform_access(
        &mut self,
        folder: &Location,
        is_uniform: bool,
    ) -> Result<(), Error> {
        if is_uniform {
            self.grants.uniform_access.insert(OsStores.resolve_links(folder).await?);
        } else {
            withdraw(&mut self.grants.uniform_access, folder).await?;
        }
        Ok(())
    }

    /// Those [writable](Self::writable) folders in which results need not be private.
    pub fn not_private(&self) -> &FoldersByUser {
        &self.grants.not_private
    }

    /// Lets `user` write and read all that is under `folder`. A grant that `is_private` holds only
    /// where the file system can keep results so.
    pub async fn allow_write(
        &mut self,
        user: &str,
        folder: &Location,
        is_private: bool,
    ) -> Result<(), Error> {
        check_user_name(user)?;
        let folder = OsStores.resolve_links(folder).await?;
        if is_private {
            withdraw_from_user(&mut self.grants.not_private, user, &folder).await?;
        } else {
            self.grants.not_private.entry(user.to_owned()).or_default().insert(folder.clone());
        }
        self.grants.write.entry(user.to_owned()).or_default().insert(folder);
        Ok(())
    }

    /// Undoes [`Self::allow_read`], and says whether there was such a grant.
    pub async fn withdraw_read(&mut self, folder: &Location) -> Result<bool, Error> {
        self.set_uniform_access(folder, false).await?;
        withdraw(&mut self.grants.read, folder).await
    }

    /// Undoes [`Self::allow_write`], and says whether there was such a grant.
    pub async fn withdraw_write(&mut self, user: &str, folder: &Location) -> Result<bool, Error> {
        withdraw_from_user(&mut self.grants.not_private, user, folder).await?;
        withdraw_from_user(&mut self.grants.write, user, folder).await
    }

    /// The users who may run their own functions.
    pub fn function_users(&self) -> &BTreeSet<String> {
        &self.grants.functions
    }

    /// Lets `user` run their own functions or stops them, and says whether that is a change.
    pub fn allow_functions(&mut self, user: &str, is_allowed: bool) -> Result<bool, Error> {
        check_user_name(user)?;
        let users = &mut self.grants.functions;
        Ok(if is_allowed { users.insert(user.to_owned()) } else { users.remove(user) })
    }

    /// Refuses a `request` that runs a function of a user who has no grant for that.
    pub fn permit_functions(&self, caller: &Caller, request: &LogicalPlan) -> Result<(), Error> {
        match caller {
            Caller::User(user)
                if request.has_users_code() && !self.grants.functions.contains(user) =>
            {
                let problem = format!(
                    "{user} may not run Python functions on this cluster\n  A function has all the \
                     rights of the nodes. Run it on a cluster of your own, or ask the operator for \
                     `gridshift allow CLUSTER --user {user} --functions`."
                );
                Err(Error::refused(FailureKind::AccessDenied, problem))
            }
            _ => Ok(()),
        }
    }

    /// Decides whether `caller` may run a job from `source` to `dest`. Call it before either is
    /// opened. It touches the file system only for local paths.
    pub async fn permit(
        &self,
        caller: &Caller,
        source: &Location,
        dest: &Location,
        stores: &dyn StoreProvider,
    ) -> Result<Permitted, Error> {
        let source = self.permit_read(caller, source, stores).await?;
        let real_dest = self.permit_write(caller, dest, stores).await?;
        let dest =
            if *caller == Caller::Operator { dest.clone() } else { real_dest.clone().confined() };
        Ok(Permitted { source, dest, real_dest })
    }

    /// Decides whether `caller` may run the functions of `request`, and read `source` and its other sources.
    /// Returns the location to read for `source`, and puts those for the others into `request`.
    pub(crate) async fn permit_request(
        &self,
        caller: &Caller,
        source: &Location,
        request: &mut LogicalPlan,
        stores: &dyn StoreProvider,
    ) -> Result<Location, Error> {
        self.permit_functions(caller, request)?;
        let source = self.permit_read(caller, source, stores).await?;
        self.permit_other_sources(caller, request, stores).await?;
        Ok(source)
    }

    /// Decides whether `caller` may read the other sources of `request`, and resolves their links.
    pub(crate) async fn permit_other_sources(
        &self,
        caller: &Caller,
        request: &mut LogicalPlan,
        stores: &dyn StoreProvider,
    ) -> Result<(), Error> {
        for other in request.other_sources_mut() {
            *other = self.permit_read(caller, &other.parse()?, stores).await?.to_string();
        }
        Ok(())
    }

    /// Decides whether `caller` may write `dest`, and returns it with its links resolved.
    pub(crate) async fn permit_write(
        &self,
        caller: &Caller,
        dest: &Location,
        stores: &dyn StoreProvider,
    ) -> Result<Location, Error> {
        check_length(caller, dest)?;
        if let Some(own) = self.temporary(caller, dest, stores).await? {
            return Ok(own.dest());
        }
        let real_dest = self.resolve_outside_cluster(caller, dest, stores).await?;
        let Caller::User(user) = caller else { return Ok(real_dest) };
        // `status` prints it on the operator's terminal, which would act on a control character.
        let is_printable = !real_dest.to_string().contains(char::is_control);
        if !is_printable || self.grant_for(caller, &real_dest).is_none() {
            return Err(Error::Forbidden {
                user: user.clone(),
                action: "write to",
                location: dest.clone(),
            });
        }
        if real_dest.to_string().matches('/').count() > MAX_USER_DEST_DEPTH {
            let problem = format!("with a token, DEST may be {MAX_USER_DEST_DEPTH} folders deep");
            return Err(Error::refused(FailureKind::InvalidRequest, problem));
        }
        Ok(real_dest)
    }

    /// `dest`, if it is the place of a temporary result of `caller`, which needs no grant.
    pub(crate) async fn temporary(
        &self,
        caller: &Caller,
        dest: &Location,
        stores: &dyn StoreProvider,
    ) -> Result<Option<Temporary>, Error> {
        let Caller::User(user) = caller else { return Ok(None) };
        Temporary::at(&self.cluster, user, dest, stores).await
    }

    /// The granted folder in which a user may write `real_dest`. The operator needs none.
    pub(crate) fn grant_for(&self, caller: &Caller, real_dest: &Location) -> Option<&Location> {
        let Caller::User(user) = caller else { return None };
        self.grants.write.get(user)?.iter().find(|folder| real_dest.is_within(folder))
    }

    /// Whether the operator accepts that other accounts can read a result of `user` at `real_dest`.
    pub(crate) fn waives_privacy(&self, user: &str, real_dest: &Location) -> bool {
        let mut folders = self.grants.not_private.get(user).into_iter().flatten();
        folders.any(|folder| real_dest.is_within(folder))
    }

    /// Decides whether `caller` may read `source`, and returns the location that a job must read.
    pub(crate) async fn permit_read(
        &self,
        caller: &Caller,
        source: &Location,
        stores: &dyn StoreProvider,
    ) -> Result<Location, Error> {
        let Caller::User(user) = caller else { return Ok(source.clone()) };
        check_length(caller, source)?;
        let real_source = self.resolve_outside_cluster(caller, source, stores).await?;
        // A glob may match anything under its folder, CLUSTER included.
        let reach = match real_source.split_glob() {
            Some((folder, _)) => self.resolve_outside_cluster(caller, &folder, stores).await?,
            None => real_source.clone(),
        };
        let access = self.read_access(caller, stores).await?;
        if source.as_synthetic().is_none()
            && (access.permit(&reach).is_err() || access.permit(&real_source).is_err())
        {
            return Err(Error::Forbidden {
                user: user.clone(),
                action: "read",
                location: source.clone(),
            });
        }
        Ok(real_source.confined())
    }

    /// What `caller` may read, for the locations that a source refers to.
    pub(crate) async fn read_access(
        &self,
        caller: &Caller,
        stores: &dyn StoreProvider,
    ) -> Result<ReadAccess, Error> {
        let Caller::User(user) = caller else { return Ok(ReadAccess::Anywhere) };
        let cluster = stores.resolve_links(&self.cluster).await?;
        Ok(ReadAccess::Within { folders: self.readable_by(user).cloned().collect(), cluster })
    }

    /// The folders that `user` may read.
    pub(crate) fn readable_by(&self, user: &str) -> impl Iterator<Item = &Location> {
        self.grants.write.get(user).into_iter().flatten().chain(&self.grants.read)
    }

    /// What keeps the job of `user`, who names the account `uid`, out of others' private results.
    pub(crate) fn requester(
        &self,
        user: &str,
        uid: Option<u32>,
        passes: Option<Vec<u64>>,
    ) -> Requester {
        let public = self.grants.read.iter().cloned().collect();
        Requester { user: user.to_owned(), uid, passes, shown_at: SystemTime::now(), public }
    }

    /// Whether any holder of a token may write what `real_source` names. Its links are resolved.
    pub(crate) fn lets_anybody_write(&self, real_source: &Location) -> bool {
        let reach = real_source.split_glob().map_or(real_source.clone(), |(folder, _)| folder);
        self.grants.write.values().flatten().any(|folder| reach.overlaps(folder))
    }

    /// Whether any holder of a token may read `real_source`, whose links are resolved.
    pub(crate) fn lets_anybody_read(&self, real_source: &Location) -> bool {
        let mut folders = self.grants.write.values().flatten().chain(&self.grants.read);
        folders.any(|folder| real_source.is_within(folder))
    }

    /// Refuses the `text` of a location that is longer than a user's may be.
    pub(crate) fn check_location_length(text: &str) -> Result<(), Error> {
        if text.len() <= MAX_USER_LOCATION_BYTES {
            return Ok(());
        }
        Err(Error::refused(FailureKind::InvalidRequest, "with a token, a location may take 32 KiB"))
    }

    /// Resolves `location`, and refuses it if it lies in CLUSTER or contains it. From a folder that
    /// contains CLUSTER, a variable's name could lead there.
    async fn resolve_outside_cluster(
        &self,
        caller: &Caller,
        location: &Location,
        stores: &dyn StoreProvider,
    ) -> Result<Location, Error> {
        let real = self.read_access(caller, stores).await?.resolve_links(stores, location).await?;
        if real.overlaps(&stores.resolve_links(&self.cluster).await?) {
            return Err(Error::InCluster(location.clone()));
        }
        Ok(real)
    }
}

/// Refuses a user's long location, before anything is looked up.
fn check_length(caller: &Caller, location: &Location) -> Result<(), Error> {
    caller.user().map_or(Ok(()), |_| Policy::check_location_length(&location.to_string()))
}

/// Removes a grant. `folder` is first tried as given, because it may have become a link since.
async fn withdraw(grants: &mut BTreeSet<Location>, folder: &Location) -> Result<bool, Error> {
    Ok(grants.remove(folder) || grants.remove(&OsStores.resolve_links(folder).await?))
}

async fn withdraw_from_user(
    grants: &mut FoldersByUser,
    user: &str,
    folder: &Location,
) -> Result<bool, Error> {
    let Some(own) = grants.get_mut(user) else { return Ok(false) };
    let withdrawn = withdraw(own, folder).await?;
    grants.retain(|_, folders| !folders.is_empty());
    Ok(withdrawn)
}

#[cfg(test)]
mod tests;
