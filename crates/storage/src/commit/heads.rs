//! The head of an Icechunk repository, and its compare-and-swap (journals 1580 and 3901).
//!
//! A bucket has a request for that. On a file system a writer stages its head, revokes those of all others,
//! compares, and moves its own into place. Of two that both saw one head, one has revoked the other's.
//!
//! Icechunk's own package takes no part in that, and may replace the head at any instant.
//!
//! **Invariant.** No head is removed unseen. A swap moves the head that it replaces to `staged/`, under a name
//! that holds the checksums of the two heads which the swap knows. A file there with any other contents is a
//! [`DisplacedHead`]. It stays until it has been put back, and no other swap succeeds meanwhile.

use std::io;

use bytes::Bytes;
use futures::future::ok;
use object_store::{PutMode, RenameOptions, RenameTargetMode, UpdateVersion, path::Path};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Claim,
    client::{
        DELETE_BATCH,
        place::{Move, version_of},
    },
    records::layout,
    repository::{HEAD, RepositoryFiles},
};
use crate::{
    Result,
    fs::{OpenRoot, if_found},
};

/// Ends the name of a staged file that no swap can move into place any more.
const REVOKED: &str = ".renamed";
/// Ends the name of a head that a swap has moved aside, on a file system that cannot exchange two files.
const ASIDE: &str = ".earlier";

/// One version of a repository's head. No two versions have the same bytes.
#[derive(Clone, Debug)]
pub struct Head {
    /// The contents of the file `repo`.
    pub bytes: Bytes,
    version: UpdateVersion,
    max_bytes: u64,
}

/// A head that another program has written between a swap's comparison and its move, or that a swap has left aside.
#[derive(Clone, Debug)]
pub struct DisplacedHead {
    /// The head's key in the bookkeeping.
    pub key: String,
    /// The head's contents.
    pub bytes: Bytes,
}

pub(super) fn staged_heads() -> Path {
    layout::bookkeeping().join("staged")
}

/// A new name for the head `new`, which is to replace `old`.
fn staged_name(old: &[u8], new: &[u8]) -> Path {
    let [old, new, random] = [xxh3_64(old), xxh3_64(new), rand::random()];
    staged_heads().join(format!("{old:016x}-{new:016x}-{random:016x}"))
}

/// Whether the file `key` was moved aside, or its swap did not know these `bytes`. The names of 0.8.0 tell nothing.
fn is_displaced(key: &Path, bytes: &[u8]) -> bool {
    let name = key.filename().unwrap_or_default();
    name.ends_with(ASIDE)
        || (name.contains('-') && !name.contains(&format!("{:016x}-", xxh3_64(bytes))))
}

impl RepositoryFiles<'_> {
    /// The head, unless the repository has yet to be created. It may have up to `max_bytes`.
    pub async fn head(self, max_bytes: u64) -> Result<Option<Head>> {
        self.revalidate_names().await?;
        let mut standing = self.head_at(&HEAD.into(), max_bytes).await?;
        if standing.is_none() && self.0.client.is_file_system() {
            // A swap may have moved the head aside, and may finish at any time.
            for key in self.heads_aside().await?.iter().chain([&HEAD.into()]) {
                standing = self.head_at(key, max_bytes).await?.or(standing);
            }
        }
        Ok(standing)
    }

    async fn head_at(self, key: &Path, max_bytes: u64) -> Result<Option<Head>> {
        // If the bytes are newer than the version, the swap fails.
        let Some((seen, _)) = self.0.client.describe(key).await? else { return Ok(None) };
        let bytes = self.0.client.read(key, max_bytes).await?;
        Ok(bytes.map(|bytes| Head { bytes, version: version_of(&seen), max_bytes }))
    }

    async fn heads_aside(self) -> Result<Vec<Path>> {
        let is_aside = |key: &Path| key.as_ref().ends_with(ASIDE);
        self.0.client.first_keys(&staged_heads(), DELETE_BATCH, is_aside).await
    }

    /// Opens DEST's folder, which makes an NFS client ask the server whether its names have changed
    /// (close-to-open consistency, see nfs(5)). Otherwise `repo` can name a replaced head for a minute.
    async fn revalidate_names(self) -> Result<()> {
        let open = |root: io::Result<OpenRoot>| if_found(root.and_then(|root| root.open_folder()));
        self.0.client.in_folder("open", open).await.map(drop)
    }

    /// Writes the head of an empty repository, unless there is a head.
    ///
    /// In a bucket no repeated request brings it back after a deletion.
    pub async fn create_head(self, bytes: &Bytes, claim: Option<Claim>) -> Result<()> {
        let client = &self.0.client;
        if client.is_file_system() {
            return client.put_if_absent(&HEAD.into(), bytes).await.map(drop);
        }
        let (from, len, checksum) = (staged_name(&[], bytes), bytes.len() as u64, xxh3_64(bytes));
        client.write(&from, bytes.clone()).await?;
        let head = [Move {
            from: from.clone(),
            to: HEAD.into(),
            len,
            checksum,
            mode: PutMode::Create,
            replaced: None,
        }];
        let placed = Box::pin(client.place(&head, 1, || self.check_is_latest(claim))).await;
        placed.and(client.remove(&staged_heads(), vec![from]).await)
    }

    /// Makes sure that a head which another process has written survives a power loss.
    pub async fn sync_head(self) -> Result<()> {
        self.0.client.make_durable(&[HEAD.into()], 1).await
    }

    /// Replaces the head by `new` if it still is `old`, and no head is displaced but those that the caller
    /// has `seen`. False unless this call is known to have. With a `claim`, it fails if another job has begun
    /// in DEST since, or a deletion.
    ///
    /// On a file system it asks last whether the head `is_contested` by another program, and then moves it aside
    /// first. If it is killed there, no head stands by which a garbage collection could remove that program's files.
    pub async fn swap_head(
        self,
        (old, new): (&Head, Bytes),
        claim: Option<Claim>,
        seen: &[DisplacedHead],
        is_contested: impl Future<Output = Result<bool>>,
    ) -> Result<bool> {
        let (client, head) = (&self.0.client, Path::from(HEAD));
        if !client.is_file_system() {
            self.check_is_latest(claim).await?;
            return client.put_if(&head, &new, &PutMode::Update(old.version.clone())).await;
        }
        let staged = staged_name(&old.bytes, &new);
        client.write(&staged, new).await?;
        let swap = async {
            let displaced = self.revoke(|key| *key != staged, old.max_bytes).await?;
            self.check_is_latest(claim).await?;
            let is_seen = |head: &DisplacedHead| seen.iter().any(|own| own.key == head.key);
            if !displaced.iter().all(is_seen) || !self.stands(old).await? {
                return Ok(false);
            }
            let (from, expected, may_exchange) =
                (staged.to_string(), old.bytes.clone(), !is_contested.await?);
            let replace = move |root: io::Result<OpenRoot>| {
                root?.replace_if_holding(
                    (&from, &format!("{from}{ASIDE}")),
                    HEAD,
                    &expected,
                    may_exchange,
                )
            };
            Ok(client.in_folder("publish", replace).await? == Some(true))
        };
        let swapped = Box::pin(swap).await;
        if matches!(swapped, Ok(true)) {
            return client.remove(&staged, Vec::new()).await.and(swapped);
        }
        let is_own = |key: &Path| key.as_ref().starts_with(staged.as_ref());
        Box::pin(self.revoke(is_own, old.max_bytes)).await.and(swapped)
    }

    async fn stands(self, head: &Head) -> Result<bool> {
        self.revalidate_names().await?;
        let standing = self.0.client.checksum(&HEAD.into(), head.bytes.len() as u64).await?;
        Ok(standing == Some(xxh3_64(&head.bytes)))
    }

    /// Makes every swap of the head `old` fail that has begun. False if the head has changed. A bucket needs
    /// the `same` head in other bytes for that.
    pub async fn revoke_swaps(self, old: &Head, same: Bytes, claim: Claim) -> Result<bool> {
        if !self.0.client.is_file_system() {
            return self.swap_head((old, same), Some(claim), &[], ok(false)).await;
        }
        let displaced = self.revoke(|_| true, old.max_bytes).await?;
        self.sync_head().await?;
        Ok(displaced.is_empty() && self.stands(old).await?)
    }

    /// The heads that are displaced, each of up to `max_bytes`. A swap that is under way may yet put one back.
    pub async fn displaced_heads(self, max_bytes: u64) -> Result<Vec<DisplacedHead>> {
        let (client, mut displaced) = (&self.0.client, Vec::new());
        if !client.is_file_system() {
            return Ok(displaced);
        }
        for key in client.first_keys(&staged_heads(), DELETE_BATCH, |_| true).await? {
            let bytes = client.read(&key, max_bytes).await?;
            let bytes = bytes.filter(|bytes| is_displaced(&key, bytes));
            displaced.extend(bytes.map(|bytes| DisplacedHead { key: key.into(), bytes }));
        }
        Ok(displaced)
    }

    /// Like [`Self::displaced_heads`], but takes them from their swaps, so that the caller may put them back.
    pub async fn take_displaced_heads(self, max_bytes: u64) -> Result<Vec<DisplacedHead>> {
        if self.displaced_heads(max_bytes).await?.is_empty() {
            return Ok(Vec::new());
        }
        self.revoke(|_| true, max_bytes).await
    }

    /// Removes a displaced `head`, of which the head that stands lacks nothing.
    pub async fn discard(self, head: &DisplacedHead) -> Result<()> {
        self.sync_head().await?;
        self.0.client.remove(&head.key.as_str().into(), Vec::new()).await
    }

    /// Ends the swaps whose files are `chosen`, and removes those files, but for the displaced heads.
    async fn revoke(
        self,
        chosen: impl Fn(&Path) -> bool,
        max_bytes: u64,
    ) -> Result<Vec<DisplacedHead>> {
        let (client, mut displaced) = (&self.0.client, Vec::<DisplacedHead>::new());
        loop {
            let is_new =
                |key: &Path| chosen(key) && displaced.iter().all(|own| own.key != key.as_ref());
            let keys = client.first_keys(&staged_heads(), DELETE_BATCH, is_new).await?;
            if keys.is_empty() {
                return Ok(displaced);
            }
            for key in keys {
                // Until a file has been renamed, its swap can exchange it for another.
                if key.as_ref().ends_with(ASIDE) {
                    self.move_unless_taken(key.to_string(), HEAD.into()).await?;
                } else if !key.as_ref().ends_with(REVOKED) {
                    let revoked = format!("{key}-{:016x}{REVOKED}", rand::random::<u64>());
                    self.move_unless_taken(key.to_string(), revoked).await?;
                    continue;
                }
                match client.read(&key, max_bytes).await? {
                    Some(bytes) if is_displaced(&key, &bytes) => {
                        displaced.push(DisplacedHead { key: key.into(), bytes });
                    }
                    _ => client.remove(&key, Vec::new()).await?,
                }
            }
        }
    }

    /// Does nothing if `from` is gone, or `to` exists.
    async fn move_unless_taken(self, from: String, to: String) -> Result<()> {
        let rename = move |root: io::Result<OpenRoot>| {
            let options = RenameOptions::new().with_target_mode(RenameTargetMode::Create);
            match if_found(root?.rename(&from, &to, &options)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
                moved => moved.map(drop),
            }
        };
        self.0.client.in_folder("publish", rename).await.map(drop)
    }
}
