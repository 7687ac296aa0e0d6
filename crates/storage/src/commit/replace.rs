//! Replacing a result in a bucket, which cannot rename a folder (journal 171).
//!
//! ```text
//!   DEST is deleted ► the new claim ► its records ► chunks and coordinates ► documents ► the root
//! ```
//!
//! So a Zarr reader finds all of the old result, none, or all of the new one.

use futures::TryStreamExt;
use object_store::path::Path;

use super::{
    BOOKKEEPING, Destination,
    claim::MAX_CLAIM_BYTES,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::LISTING_BYTES},
    records::{contents::ExpectedObject, envelope, layout},
};
use crate::{Error, Result};

impl Destination {
    /// Every object in DEST, with its length. Only clients may call this.
    pub async fn objects(&self) -> Result<Vec<(Path, u64)>> {
        let list = || {
            let objects = self.client.store.list(None);
            objects.map_ok(|object| (object.location, object.size)).try_collect()
        };
        self.client.retry("list", &Path::default(), LISTING_BYTES, list).await
    }

    /// Makes the result named `dest` in this folder a copy of the complete one named `new`. Calling
    /// it again finishes a copy that was interrupted.
    pub async fn replace_result(&self, dest: &str, new: &str) -> Result<()> {
        let open = |name| {
            let location = self.location().join(name);
            Ok::<_, Error>(Self::new(location.open()?, location))
        };
        let (to, from) = (open(dest)?, open(new)?);
        let gone = || from.occupied("was removed by another overwrite".into());
        let objects = from.objects().await?;
        let claim = from.claim_record().await?.filter(|claim| !claim.is_deleted);
        let claim = claim.ok_or_else(gone)?;
        let contents = from.contents(claim.id).await?.ok_or_else(gone)?;
        if to.check_claim(claim.id).await.is_err() {
            to.delete(u64::MAX).await?;
            to.client.create(&layout::claim(), envelope::encode(&claim), MAX_CLAIM_BYTES).await?;
        }
        let step_of = |key: &Path| match contents.objects.get(key.as_ref()) {
            Some(ExpectedObject::Document { .. }) => 2 + u8::from(key.parts().count() == 1),
            _ => u8::from(!key.prefix_matches(&BOOKKEEPING.into())),
        };
        let copy = async |(key, len): &&(Path, u64)| {
            let within = |name| self.final_key(&format!("{name}/{key}"));
            let was_there = self.client.place(&within(new)?, &within(dest)?, *len).await?;
            if was_there { Ok(()) } else { Err(gone()) }
        };
        for step in 0..4 {
            let is_due = |(key, _): &&(Path, u64)| step_of(key) == step && *key != layout::claim();
            let due: Vec<_> = objects.iter().filter(is_due).collect();
            to.check_claim(claim.id).await?;
            each(&due, CONCURRENT_COMMIT_REQUESTS, &copy).await?;
        }
        Ok(())
    }
}
