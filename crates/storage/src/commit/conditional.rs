//! Deleting only the versions of objects that were seen under a claim (journal 880).
//!
//! ```text
//!   reads each object's ETag ► checks the claim ► deletes each, if it still has that ETag
//! ```
//!
//! A later result's objects are written after that check, and so on Azure have other `ETag`s. Nothing
//! here depends on time, and no [pending record](super::pending) is needed. On S3 equal bytes have
//! equal `ETag`s, so there this spares only what differs, and the record is needed too (journal 922).

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use object_store::{Error as StoreError, ObjectStoreExt, path::Path};

use super::{
    Destination,
    client::{CONCURRENT_COMMIT_REQUESTS, each, found},
    probe::probe_key,
    records::layout,
};
use crate::{ConditionalDeletes, Result, error::StoreErrorKind, remote::Service};

/// How often an object may be written again while it is being deleted.
const MAX_ROUNDS: usize = 8;

/// Sends the deletes of one deletion.
pub(super) struct ConditionalSender {
    dest: Destination,
    bucket: Arc<dyn ConditionalDeletes>,
}

impl ConditionalSender {
    /// Whether a sender for `dest` spares an object that has been written again with the same bytes.
    pub fn is_fence_in(dest: &Destination) -> bool {
        dest.location().is_in(Service::Azure)
    }

    /// `None` unless the store of `dest` shows that it spares an object which has been written again.
    pub async fn of(dest: &Destination) -> Result<Option<Self>> {
        let Some(bucket) = dest.conditional_deletes.clone() else { return Ok(None) };
        let (client, key) = (&dest.client, probe_key());
        let names = [dest.key_in_bucket(&key)?];
        // Not all credentials can sign a URL.
        let sign = || async { Ok(bucket.sign(&names).await.unwrap_or_default().pop()) };
        let Some(url) = client.retry("delete", &key, 0, sign).await? else { return Ok(None) };
        let sender = Self { dest: dest.clone(), bucket };
        client.write(&key, Bytes::new()).await?;
        let Some(first) = sender.e_tag(&key).await? else { return Ok(None) };
        client
            .write(&key, if Self::is_fence_in(dest) { Bytes::new() } else { "other".into() })
            .await?;
        let is_honoured = || async {
            match sender.bucket.delete(&url, &first).await {
                Err(StoreError::Precondition { .. }) => Ok(true),
                Err(error) if StoreErrorKind::of(&error) != StoreErrorKind::Transient => Ok(false),
                outcome => outcome.map(|()| false),
            }
        };
        let is_honoured = client.retry("delete", &key, 0, is_honoured).await;
        client.remove(&layout::bookkeeping(), vec![key]).await?;
        Ok(is_honoured?.then_some(sender))
    }

    /// Deletes `keys`, and of each only a version that was there before `check_claim` said true.
    pub async fn delete<F: Future<Output = Result<bool>>>(
        &self,
        mut keys: Vec<Path>,
        check_claim: impl Fn() -> F,
    ) -> Result<()> {
        let client = &self.dest.client;
        for _ in 0..MAX_ROUNDS {
            let names = keys.iter().map(|key| self.dest.key_in_bucket(key));
            let names = names.collect::<Result<Vec<_>>>()?;
            let urls = client.retry("delete", &keys[0], 0, || self.bucket.sign(&names)).await?;
            let e_tags = each(&keys, CONCURRENT_COMMIT_REQUESTS, |key| self.e_tag(key)).await?;
            if !check_claim().await? {
                return Ok(());
            }
            let seen = keys.into_iter().zip(urls).zip(e_tags);
            let (untagged, seen): (Vec<_>, Vec<_>) = seen
                .filter_map(|((key, url), tag)| Some((key, url, tag?)))
                .partition(|(_, _, e_tag)| e_tag.is_empty());
            client
                .remove(&Path::default(), untagged.into_iter().map(|(key, ..)| key).collect())
                .await?;
            let changed = each(&seen, CONCURRENT_COMMIT_REQUESTS, |(key, url, e_tag)| async move {
                Ok((!self.delete_version(key, url, e_tag).await?).then(|| key.clone()))
            });
            keys = changed.await?.into_iter().flatten().collect();
            if keys.is_empty() {
                return Ok(());
            }
        }
        Err(client.damaged(&keys[0], "it has a lease, or its ETag keeps changing"))
    }

    /// `None` if there is no object. Empty for a file that was put straight into a gateway's folder.
    async fn e_tag(&self, key: &Path) -> Result<Option<String>> {
        let client = &self.dest.client;
        let head = || async { found(client.store.head(key).await) };
        let object = client.retry("look for", key, 0, head).await?;
        let e_tag = object.map(|object| object.e_tag.unwrap_or_default());
        if e_tag.as_deref() == Some("") && Self::is_fence_in(&self.dest) {
            return Err(client.damaged(key, "it has no ETag"));
        }
        Ok(e_tag)
    }

    /// False if `key` holds another version.
    async fn delete_version(&self, key: &Path, url: &str, e_tag: &str) -> Result<bool> {
        let delete = || async {
            let is_deleted = self.bucket.delete(url, e_tag).map(|outcome| match outcome {
                Err(StoreError::Precondition { .. }) => Ok(false),
                outcome => outcome.map(|()| true),
            });
            match self.dest.client.unanswered.track(is_deleted).await {
                // A URL is not valid before the time of its signing, and this clock may be ahead.
                Err(StoreError::PermissionDenied { source, .. }) => {
                    Err(StoreError::Generic { store: "store", source })
                }
                outcome => outcome,
            }
        };
        self.dest.client.retry("delete", key, 0, delete).await
    }
}

impl Destination {
    fn key_in_bucket(&self, key: &Path) -> Result<Path> {
        let prefix = self.location().in_bucket().map_or("", |(_, prefix)| prefix);
        Ok(self.final_key(prefix)?.parts().chain(key.parts()).collect())
    }
}
