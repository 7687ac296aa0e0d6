//! Asking a store whether its objects may still be read, which a listing does not show (journal 4220).

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use super::{ByteSpan, ObjectReader};
use crate::{Error, FetchLimits, Location, Result, with_retries};

/// How many objects one call asks about at once, if the store's request window allows that many.
const CONCURRENT_CHECKS: usize = 32;

/// One check of permissions, which may take many calls of [`ObjectReader::check_readable`].
pub struct AccessCheck {
    limits: FetchLimits,
    /// The archives that one policy covers, each with whether an object in it has been read.
    uniform: Vec<(Location, Mutex<bool>)>,
}

impl AccessCheck {
    /// A check whose requests wait under `limits`. In each of the `uniform_archives`, one object
    /// answers for all.
    pub fn new(limits: FetchLimits, uniform_archives: &[Location]) -> Self {
        let unasked = |archive: &Location| (archive.clone(), Mutex::new(false));
        Self { limits, uniform: uniform_archives.iter().map(unasked).collect() }
    }
}

impl ObjectReader {
    /// Fails if an object store denies reading one of `keys`. Files need no check, since a change of
    /// permissions changes their version.
    pub async fn check_readable(
        &self,
        mut keys: BTreeSet<String>,
        check: &AccessCheck,
    ) -> Result<()> {
        if !self.are_remote() {
            return Ok(());
        }
        for (archive, is_confirmed) in &check.uniform {
            if !archive.overlaps(&self.location) {
                continue;
            }
            let covered = keys.extract_if(.., |key| self.address(key).is_within(archive));
            let covered: Vec<_> = covered.collect();
            let mut is_confirmed = is_confirmed.lock().await;
            // An absent object shows nothing, so the search widens until it meets one that is there.
            let (mut left, mut at_once) = (&covered[..], 1);
            while !*is_confirmed && !left.is_empty() {
                let (asked, rest) = left.split_at(at_once.min(left.len()));
                *is_confirmed = self.read_a_byte_of_each(asked.to_vec()).await?;
                (left, at_once) = (rest, 2 * at_once);
            }
        }
        let objects = self.limited(check.limits.clone(), 1);
        objects.read_a_byte_of_each(keys.into_iter().collect()).await.map(drop)
    }

    /// Fails if the store denies one of `keys`. Returns whether it has served any.
    async fn read_a_byte_of_each(&self, keys: Vec<String>) -> Result<bool> {
        let check = |key: String| async move {
            let read = || async {
                let Some(body) = self.get(&key, ByteSpan::Range(0..1)).await? else {
                    return Ok(false);
                };
                body.read().await.map(|_| true)
            };
            // A web server may serve whole objects, and no ranges.
            with_retries(read).await.or_else(|error: Error| {
                if error.is_denial() || error.is_transient() { Err(error) } else { Ok(false) }
            })
        };
        let checks = stream::iter(keys).map(check).buffer_unordered(CONCURRENT_CHECKS);
        checks.try_fold(false, |any, is_served| async move { Ok(any || is_served) }).await
    }
}
