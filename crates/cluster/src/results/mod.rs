//! Reads results for a client that has only a token (journal 4520).
//!
//! ```text
//!   open ── in a sandbox: verify, list the records ──► a version, the metadata, small files
//!   file ── in pieces, and then: is that version still current? ──► bytes, or "replaced"
//! ```
//!
//! **Invariant.** A token's holder gets only what a job of theirs could read as its source, or their own
//! temporary result. They never get all bytes of a file that is not of the version which they have opened.

mod file;
mod open;

use std::collections::BTreeSet;

use gridshift_failure::{Failure, FailureKind};
use gridshift_storage::{BOOKKEEPING, Location, Requester, StoreProvider, panics};

pub(crate) use self::{
    file::{FileReader, PIECE_BYTES},
    open::{OpenBody, OpenResult},
};
use crate::{Caller, Error, Policy};

/// Why a result is not read.
#[derive(Debug)]
pub(crate) enum ReadError {
    /// The result has been overwritten, updated or deleted since it was opened.
    Replaced(Failure),
    /// The result lacks the file.
    Missing(Failure),
    Other(Box<Error>),
}

impl<E: Into<Error>> From<E> for ReadError {
    fn from(error: E) -> Self {
        Self::Other(Box::new(error.into()))
    }
}

impl ReadError {
    /// For a `dest` that has changed `since` some event.
    fn replaced(dest: &Location, since: &str) -> Self {
        let problem = format!(
            "{dest} was overwritten, updated or removed after {since}\n  Open it again, to read \
             what is there now."
        );
        Self::Replaced(Failure::new(FailureKind::DestConflict, problem).about(dest))
    }

    fn missing(file: &Location) -> Self {
        let problem = format!(
            "{file} is missing, or another program has just changed it\n  \
             `gridshift verify` says what the result lacks."
        );
        Self::Missing(Failure::new(FailureKind::DamagedResult, problem).about(file))
    }
}

/// Decides whether `user` may read the result at `dest`. Returns the location to read, and what must
/// still [check](Requester::check) that a folder there is not another user's private result.
pub(crate) async fn permit_reading(
    policy: &Policy,
    user: &str,
    dest: &Location,
    stores: &dyn StoreProvider,
) -> Result<(Location, Requester), Error> {
    // A remote client has no account, and so nothing is shared with it by name or by group.
    let requester = policy.requester(user, None, Some(Vec::new()));
    let caller = Caller::User(user.to_owned());
    if let Some(own) = policy.temporary(&caller, dest, stores).await? {
        return Ok((own.dest().confined(), requester));
    }
    let dest = policy.permit_read(&caller, dest, stores).await?;
    // A bucket has no permissions that could say with whom a result is shared.
    if !is_public(policy, &dest)
        && dest.as_path().is_none()
        && let Some(owner) = stores.destination(&dest)?.owner().await?.filter(|own| own != user)
    {
        let refusal = format!(
            "{dest} is {owner}'s\n  Ask the operator to `gridshift allow CLUSTER --read` it."
        );
        return Err(Error::refused(FailureKind::AccessDenied, refusal));
    }
    Ok((dest, requester))
}

/// Whether `key` stays inside a result, and outside its records and intermediate files.
fn is_served(key: &str) -> bool {
    // Some file systems ignore case, and trailing dots and spaces.
    let is_plain = |name: &str| {
        !matches!(name, "" | "." | "..")
            && !name.contains(|letter: char| letter.is_control() || letter == '\\')
            && !name.trim_end_matches(['.', ' ']).eq_ignore_ascii_case(BOOKKEEPING)
    };
    key.split('/').all(is_plain)
}

/// Refuses `dest` if it is another user's private result, or if any of its `keys` lies in one. Whoever may
/// write a folder can make it look like a result of their own.
pub(crate) async fn check_privacy<'a>(
    requester: &Requester,
    dest: &Location,
    keys: impl IntoIterator<Item = &'a str>,
) -> Result<(), Error> {
    let parents = keys.into_iter().filter_map(|key| Some(key.rsplit_once('/')?.0));
    let folders: BTreeSet<_> = parents.chain([""]).map(|parent| dest.join(parent)).collect();
    let requester = requester.clone();
    blocking(move || folders.iter().try_for_each(|folder| requester.check(folder))).await
}

/// Refuses a user's `dest` that holds another user's result, which its forged records could name
/// (journal 4660). That takes a walk over all its files, so it is done only where others may write.
pub(crate) async fn check_holds_no_others(
    policy: &Policy,
    user: &str,
    dest: &Location,
) -> Result<(), Error> {
    let others = policy.writable().iter().filter(|(other, _)| *other != user);
    if !others.flat_map(|(_, folders)| folders).any(|folder| dest.overlaps(folder)) {
        return Ok(());
    }
    let (requester, dest) = (policy.requester(user, None, None), dest.clone());
    blocking(move || requester.check_holds_no_others(&dest)).await
}

/// Like [`check_holds_no_others`], for a `dest` that is only read.
pub(crate) async fn check_may_verify(
    policy: &Policy,
    user: &str,
    dest: &Location,
) -> Result<(), Error> {
    if is_public(policy, dest) {
        return Ok(());
    }
    check_holds_no_others(policy, user, dest).await
}

fn is_public(policy: &Policy, dest: &Location) -> bool {
    policy.readable().iter().any(|folder| dest.is_within(folder))
}

async fn blocking(
    check: impl FnOnce() -> gridshift_storage::Result<()> + Send + 'static,
) -> Result<(), Error> {
    let checked = panics::spawn_blocking(check).await;
    Ok(checked.map_err(|error| Error::failed(FailureKind::Internal, error.to_string()))??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_spelling_of_a_key_leads_out_of_a_result_or_into_its_records() {
        for key in ["zarr.json", ".zmetadata", "2019/t2m/c/0/0/0", "température/c.0"] {
            assert!(is_served(key), "{key}");
        }
        let records = ["__gridshift/claim.json", "__GridShift./x", "a/__gridshift/x"];
        for key in
            ["", "/a", "a/", "a//b", "..", "a/../..", "./a", "a\\b", "a\0"].iter().chain(&records)
        {
            assert!(!is_served(key), "{key}");
        }
    }
}
