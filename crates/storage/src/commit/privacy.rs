//! Keeps a user's job out of other users' private results, in folders that several may write (journal 2750).
//!
//! Nodes can read every result, so its permissions do not stop them. The planner opens each store and
//! each folder of referenced files before any node does, and it does so through [`WithoutPrivateResults`].

use std::{
    io::{
        self,
        ErrorKind::{
            InvalidFilename, NotADirectory, NotFound, PermissionDenied, ReadOnlyFilesystem,
        },
        Read,
    },
    sync::Arc,
    time::SystemTime,
};

use async_trait::async_trait;
use object_store::ObjectStore;
use serde::{Deserialize, Serialize};

use super::{
    Claim, Destination,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    pass::Pass,
    records::layout,
};
use crate::{
    Error, Location, ObjectReader, Result, StoreId, StoreProvider, acl,
    fs::{Links, OpenRoot, if_found},
};

/// The user name of the operator's own jobs. No user may have it.
pub const OPERATOR: &str = "operator";

const NOT_SHARED: &str =
    "Ask them to `gridshift share` it, or the operator to `gridshift allow CLUSTER --read` it.";
const PASS_NOT_RENEWABLE: &str = "A group may read it, but the nodes can check who is still in that \
    group only if they may write there. Ask the operator to `gridshift allow CLUSTER --read` it.";
const LIES_IN_DEST: &str = "Name a folder that holds no result of another user.";

/// The holder of a token who has submitted a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Requester {
    /// The name of the token's user.
    pub user: String,
    /// The account that the client says it has. Nothing proves that.
    pub uid: Option<u32>,
    /// The [passes](Destination::pass) by which the client shows that it can read shared results.
    /// `None` if none is asked for, since the job has been admitted.
    pub passes: Option<Vec<u64>>,
    /// When the passes were shown. They do not expire while the request waits, or is planned.
    pub shown_at: SystemTime,
    /// The folders that the operator lets every user read, with all results in them.
    pub public: Vec<Location>,
}

impl Requester {
    /// Refuses a `location` that is another user's private result, or lies in one. This blocks.
    pub fn check(&self, location: &Location) -> Result<()> {
        let is_public = self.public.iter().any(|folder| location.is_within(folder));
        let Some(path) = location.as_path().filter(|_| !is_public) else { return Ok(()) };
        let mut result: Location = "/".parse()?;
        let mut next = OpenRoot::open("/".as_ref(), Links::Refuse);
        for name in path.iter().skip(1).map(|name| name.to_string_lossy()) {
            (result, next) = (result.join(&name), next.and_then(|parent| parent.enter(&name)));
            let folder = match &next {
                Ok(folder) => folder,
                // The job cannot get there either.
                Err(error) if is_dead_end(error) => break,
                Err(error) => return Err(failed(&result, error)),
            };
            match self.refusal(&result, folder) {
                Ok(Some(refusal)) => return Err(refusal),
                Err(error) if !is_dead_end(&error) => return Err(failed(&result, &error)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Refuses a `dest` that has another user's result below it. Whoever may write in a folder can forge
    /// records there, by which the nodes would verify, replace or delete any file below. This blocks.
    pub fn check_holds_no_others(&self, dest: &Location) -> Result<()> {
        let Some(path) = dest.as_path() else { return Ok(()) };
        let search = || {
            let (root, claim) =
                (OpenRoot::open(path, Links::Refuse)?, format!("/{}", layout::claim()));
            for key in root.keys()? {
                let key = key?;
                let Some(name) = key.strip_suffix(&claim) else { continue };
                let result = dest.join(name);
                let read = |folder| confined_dest(&result)?.claim_record_in(&folder);
                let record = match root.enter(name).and_then(read) {
                    Err(error) if is_dead_end(&error) => continue,
                    record => record?,
                };
                if let Some(owner) = record.and_then(|own| own.user).filter(|own| *own != self.user)
                {
                    return Ok(Some(Error::PrivateResult { result, owner, advice: LIES_IN_DEST }));
                }
            }
            Ok(None)
        };
        match search() {
            Ok(Some(refusal)) => Err(refusal),
            Err(error) if !is_dead_end(&error) => Err(failed(dest, &error)),
            _ => Ok(()),
        }
    }

    /// Why the `result` in `folder` is closed to this user, if it is.
    fn refusal(&self, result: &Location, folder: &OpenRoot) -> io::Result<Option<Error>> {
        let claim = confined_dest(result)?.claim_record_in(folder)?;
        let Some(ClaimRecord { id, user: Some(owner), .. }) = claim else { return Ok(None) };
        let opened = || folder.open_folder();
        if owner == self.user || acl::is_open_to_all(&opened()?)? {
            return Ok(None);
        }
        let closed = |advice| Error::PrivateResult { result: result.clone(), owner, advice };
        if !acl::is_shared_with(&opened()?, self.uid)? {
            return Ok(Some(closed(NOT_SHARED)));
        }
        let Some(passes) = &self.passes else { return Ok(None) };
        let is_renewed = match Pass::renew_if_expired(folder, id, self.shown_at) {
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                return Ok(Some(closed(PASS_NOT_RENEWABLE)));
            }
            renewed => renewed.map_err(io::Error::other)?,
        };
        if is_renewed && let Some((parent, _)) = result.split_name() {
            // A glob would otherwise be refused, and planned again, for each result that it matches.
            confined_dest(&parent)
                .and_then(|parent| parent.renew_passes_inside(self.shown_at))
                .ok();
        }
        Ok((!passes.contains(&Pass::of(folder, id)?)).then(|| closed(NOT_SHARED)))
    }
}

fn confined_dest(folder: &Location) -> io::Result<Destination> {
    let store = folder.clone().confined().open().map_err(io::Error::other)?;
    Ok(Destination::new(store, folder.clone()))
}

fn is_dead_end(error: &io::Error) -> bool {
    matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | InvalidFilename)
}

fn failed(folder: &Location, error: &io::Error) -> Error {
    let source = error.to_string().into();
    Error::store("look at", folder, object_store::Error::Generic { store: "file system", source })
}

impl Destination {
    /// Keeps those with whom a private result is shared out of the files of its earlier stages, which
    /// may tell more than the result does (journal 2770).
    pub async fn close_intermediates(&self, claim: Claim) -> Result<()> {
        let close = move |root: io::Result<OpenRoot>| {
            let (root, key) = (root?, layout::intermediates(claim.id));
            if !acl::was_made_private(&root.open_folder()?)? {
                return Ok(());
            }
            root.make_own_folder(key.as_ref())?;
            acl::keep_only_writers(&root.enter(key.as_ref())?.open_folder()?)
        };
        self.client.in_folder("set the permissions of", close).await.map(drop)
    }

    /// The claim in this DEST's open `folder`, if it has one that can be decoded. This blocks.
    pub(super) fn claim_record_in(&self, folder: &OpenRoot) -> io::Result<Option<ClaimRecord>> {
        let opened = folder.find(layout::claim().as_ref()).and_then(|claim| claim.open());
        let Some(file) = if_found(opened)? else { return Ok(None) };
        let mut bytes = Vec::new();
        file.take(MAX_CLAIM_BYTES).read_to_end(&mut bytes)?;
        Ok(self.decode_claim_record(&bytes).ok())
    }
}

/// Other stores, apart from the sources that [`Requester::check`] refuses. Opening one waits for its
/// file system, so this is only for a subprocess.
pub struct WithoutPrivateResults<'a>(pub &'a dyn StoreProvider, pub &'a Requester);

#[async_trait]
impl StoreProvider for WithoutPrivateResults<'_> {
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>> {
        self.1.check(location)?;
        self.0.store(location)
    }

    fn reader(&self, location: &Location) -> Result<ObjectReader> {
        self.1.check(location)?;
        self.0.reader(location)
    }

    fn destination(&self, location: &Location) -> Result<Destination> {
        self.0.destination(location)
    }

    fn check_may_enter(&self, folder: &Location) -> Result<()> {
        self.1.check(folder)
    }

    fn store_id(&self, location: &Location) -> Option<StoreId> {
        self.0.store_id(location)
    }

    fn min_stripe_bytes(&self, location: &Location) -> Option<u64> {
        self.0.min_stripe_bytes(location)
    }

    async fn resolve_links(&self, location: &Location) -> Result<Location> {
        self.0.resolve_links(location).await
    }
}
