//! The records of changed files that a deletion has kept, by which a forced one still finds them
//! (journal 1461).

use object_store::{ObjectMeta, path::Path};
use serde::{Deserialize, Serialize};

use super::{
    Destination,
    client::{CONCURRENT_COMMIT_REQUESTS, each, listing::ListedChild},
    ownership::{Expected, Target, identity_of},
    records::{envelope, layout},
};
use crate::Result;

/// A file at one of a result's keys that is damaged, or another program's.
#[derive(Serialize, Deserialize)]
pub(super) struct KeptFile {
    key: String,
    identity: u64,
}

impl Destination {
    /// Describes the files that lie at `keys`.
    pub(super) async fn describe_kept(&self, keys: &[Path]) -> Result<Vec<KeptFile>> {
        let files = each(keys, CONCURRENT_COMMIT_REQUESTS, |key| async move {
            let kept =
                |seen: ObjectMeta| KeptFile { key: key.to_string(), identity: identity_of(&seen) };
            Ok(self.client.describe(key).await?.map(|(seen, _)| kept(seen)))
        });
        Ok(files.await?.into_iter().flatten().collect())
    }

    /// Records `files` that the deletion of the claim `id` keeps.
    pub(super) async fn record_kept(&self, id: u64, files: Vec<KeptFile>) -> Result<()> {
        let key = layout::kept(id).join(format!("{:016x}", rand::random::<u64>()));
        self.client.write(&key, envelope::encode(&files)).await
    }

    /// The files that earlier deletions have kept. It reads records of any size, so only clients may
    /// call this.
    pub(super) async fn kept_files(&self) -> Result<Vec<Target<'static>>> {
        let folder_of = |child| match child {
            ListedChild::Folder(home) => layout::id_of_home(&home).map(layout::kept),
            ListedChild::Object { .. } => None,
        };
        let mut targets = Vec::new();
        for folder in self.client.list(&layout::bookkeeping(), u64::MAX, folder_of).await? {
            for record in self.client.first_keys(&folder, usize::MAX, |_| true).await? {
                let bytes = self.client.read(&record, u64::MAX).await?.unwrap_or_default();
                let files: Vec<KeptFile> = envelope::decode(&bytes).unwrap_or_default();
                for KeptFile { key, identity } in files {
                    targets.push((self.final_key(&key)?, Expected::Version { identity }));
                }
            }
        }
        Ok(targets)
    }
}
