//! Testing that a store does what commits and leases rest on, and that a DEST lies in no other.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::{ObjectStoreExt, path::Path};

use super::{BOOKKEEPING, Destination, client::listing::ListedChild, records::layout};
use crate::{Error, Location, Result, error::StoreErrorKind, location::bad};

/// How many writers race for one key in [`Destination::probe`].
const RACING_WRITERS: usize = 16;
const CONTENT: Bytes = Bytes::from_static(b"probe");

impl Destination {
    /// Creates one object twice, and refuses the store unless the second attempt fails. The object
    /// is deleted again.
    pub async fn probe_put_if_absent(&self) -> Result<()> {
        let key = probe_key();
        match self.client.put_if_absent(&key, &CONTENT).await {
            Err(Error::Store { cause, .. })
                if StoreErrorKind::of(&cause) == StoreErrorKind::Unsupported =>
            {
                return Err(self.unfit(NO_PUT_IF_ABSENT));
            }
            first => first?,
        };
        let was_overwritten = self.client.put_if_absent(&key, &CONTENT).await;
        let removed = self.client.remove(&BOOKKEEPING.into(), vec![key]).await;
        if was_overwritten? { Err(self.unfit(NO_PUT_IF_ABSENT)) } else { removed }
    }

    /// Tries each kind of request that a commit makes, in a folder that is deleted again.
    pub async fn probe(&self) -> Result<()> {
        self.probe_put_if_absent().await?;
        let folder = probe_key();
        let outcome = self.probe_in(&folder).await;
        let removed = self.client.remove_tree(&folder).await;
        outcome.and(removed).and(self.client.remove(&BOOKKEEPING.into(), Vec::new()).await)
    }

    async fn probe_in(&self, folder: &Path) -> Result<()> {
        let (client, len) = (&self.client, CONTENT.len() as u64);
        let (staged, published) = (folder.clone().join("staged"), folder.clone().join("published"));
        let content = CONTENT;
        let racing = (0..RACING_WRITERS).map(|_| client.put_if_absent(&staged, &content));
        if try_join_all(racing).await?.into_iter().filter(|&won| won).count() > 1 {
            return Err(self.unfit("its store lets several racing writers win a put-if-absent"));
        }
        let is_staged = |child| matches!(child, ListedChild::Object { key, .. } if key == staged);
        if !client.list(folder, u64::MAX, |child| Some(is_staged(child))).await?.contains(&true) {
            return Err(self.unfit("its store does not list an object as soon as it is written"));
        }
        client.place(&staged, &published, len).await?;
        if client.read(&published, len).await? != Some(CONTENT) {
            return Err(self.unfit("its store does not show an object as soon as it is moved"));
        }
        Ok(())
    }

    fn unfit(&self, problem: &str) -> Error {
        let advice = "For DEST and CLUSTER use a file system, S3, GCS or Azure.";
        bad(&self.location().to_string(), format_args!("{problem}\n  {advice}"))
    }
}

const NO_PUT_IF_ABSENT: &str = "its store has no put-if-absent (conditional writes), so two \
                                writers could overwrite each other";

fn probe_key() -> Path {
    Path::from(format!("{BOOKKEEPING}/probe-{:016x}", rand::random::<u64>()))
}

/// Refuses a `location` that lies inside a result, where it could take the place of a chunk. A folder
/// that may not be read is taken for no result.
pub(crate) async fn check_outside_results(location: &Location) -> Result<()> {
    let parent = |inner: &Location| Some(inner.split_name()?.0.unconfined());
    let claim = &layout::claim();
    let if_claimed = |folder: Location| async move {
        folder.open().ok()?.head(claim).await.is_ok().then_some(folder)
    };
    let results = join_all(std::iter::successors(parent(location), parent).map(if_claimed)).await;
    match results.into_iter().flatten().next() {
        Some(result) => Err(Error::inside(location, format_args!("the result {result}"))),
        None => Ok(()),
    }
}
