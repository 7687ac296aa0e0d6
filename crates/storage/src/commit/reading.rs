//! Reading a result for somebody who cannot look at DEST (journal 4520).
//!
//! **Invariant.** Bytes that were read before [`Destination::is_current`] has said yes belong to that
//! version. A deletion writes its tombstone, and an update its commit, before either touches a file, and
//! neither is ever taken back.

use std::{collections::BTreeMap, fmt, ops::Range, str::FromStr};

use bytes::Bytes;
use object_store::{ObjectMeta, path::Path};
use serde::{Deserialize, Serialize};

use super::{
    Destination, MetadataFormat,
    client::{CONCURRENT_COMMIT_REQUESTS, each},
    metadata::WithheldDocument,
    ownership::{Documents, Expected},
    records::layout::{self, Revision},
};
use crate::{Error, Result};

/// One revision of one result. No other values in its DEST ever have the same version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultVersion {
    /// The id of the result's claim.
    pub claim: u64,
    revision: u32,
}

/// What the records of one version say that it consists of.
pub struct Inventory {
    /// The keys of the metadata documents. Some may be absent.
    pub documents: Vec<String>,
    /// The key and the length of each chunk of the coordinates.
    pub coordinates: Vec<(String, u64)>,
    /// The documents that have had to wait for their arrays' chunks, by key.
    pub withheld: BTreeMap<String, String>,
    /// Whether every sub-shuffle has a manifest.
    pub is_committed: bool,
    /// An upper bound on the size of all manifests together.
    pub max_manifests_bytes: u64,
}

/// A file in DEST, as it was when it was [found](Destination::find_file).
pub struct FoundFile {
    key: Path,
    seen: ObjectMeta,
}

impl FoundFile {
    /// The file's length.
    pub fn len_bytes(&self) -> u64 {
        self.seen.size
    }
}

impl ResultVersion {
    /// Whether this is a later revision of the same result than `earlier`. An update keeps the claim, and
    /// so does an overwrite by the nodes.
    pub fn follows(self, earlier: Self) -> bool {
        self.claim == earlier.claim && self.revision > earlier.revision
    }

    fn of(revision: Revision) -> Self {
        Self { claim: revision.claim, revision: revision.number }
    }

    fn revision(self) -> Revision {
        Revision { claim: self.claim, number: self.revision }
    }
}

impl Destination {
    /// The version that readers see. Fails if there is no result, or its files are being replaced.
    pub async fn current_version(&self) -> Result<ResultVersion> {
        let dest = self.location().clone();
        let Some(claim) = self.claim_record().await?.filter(|claim| !claim.is_guest) else {
            return Err(Error::NoResult { dest });
        };
        if claim.is_deleted {
            return Err(Error::PartlyDeleted { dest });
        }
        let history = self.history(claim.id).await?;
        if history.incoming.is_some() && self.repository().is_none() {
            return Err(self.unfinished("some chunks are old, and some are new"));
        }
        Ok(ResultVersion::of(history.current))
    }

    /// Whether no file of `version` has been replaced or deleted yet. A repository replaces none.
    pub async fn is_current(&self, version: ResultVersion) -> Result<bool> {
        if self.repository().is_some() {
            return self.is_live(version.claim).await;
        }
        // A deletion removes the record of the successor too, so the claim is read last.
        let is_replaced = self.client.len(&layout::next(version.revision())).await?.is_some();
        Ok(!is_replaced && self.is_live(version.claim).await?)
    }

    /// Whether `job` has written or resumed `version`. Fails if it is an update that has not ended well.
    pub async fn is_written_by(&self, version: ResultVersion, job: u64) -> Result<bool> {
        // An update's revision has the number after its generation.
        let first = version.revision.saturating_sub(1);
        let Some(generation) = self.generation_of(version.claim, job, first).await? else {
            return Ok(false);
        };
        let history = self.history(version.claim).await?;
        if history.unfinished().iter().any(|revision| revision.number == generation + 1) {
            return Err(self.unfinished("the result is still the one from before it"));
        }
        Ok(true)
    }

    /// The version of the last job that has begun in DEST, also if its result is being deleted.
    pub async fn newest_version(&self) -> Result<Option<ResultVersion>> {
        let Some(id) = self.claim_id().await? else { return Ok(None) };
        let history = self.history(id).await?;
        Ok(Some(ResultVersion::of(*history.unfinished().last().unwrap_or(&history.current))))
    }

    /// Lists `version` from its records. Only clients and sandboxed subprocesses may call this.
    pub async fn inventory(
        &self,
        version: ResultVersion,
        format: &dyn MetadataFormat,
    ) -> Result<Inventory> {
        let (revision, key) = (version.revision(), layout::withheld(version.revision()));
        let (contents, withheld) =
            futures::try_join!(self.contents(revision), self.client.read(&key, u64::MAX))?;
        let withheld: Option<Vec<WithheldDocument>> =
            withheld.map(|record| self.client.decode(&key, &record)).transpose()?;
        let contents = contents.unwrap_or_default();
        let limits = contents.limits;
        let slots = self.filled_slots(revision, &limits).await?.slots;
        let mut inventory = Inventory {
            is_committed: !slots.is_empty() && slots.len() as u64 == limits.sub_shuffles,
            documents: Vec::new(),
            coordinates: Vec::new(),
            withheld: withheld.into_iter().flatten().map(|own| (own.key, own.text)).collect(),
            max_manifests_bytes: limits.max_manifest_bytes().saturating_mul(limits.sub_shuffles),
        };
        for (key, expected) in Documents::new(&contents.into_recorded(), format).all() {
            match expected {
                Expected::File { len, .. } => inventory.coordinates.push((key.to_owned(), len)),
                _ => inventory.documents.push(key.to_owned()),
            }
        }
        Ok(inventory)
    }

    /// Those of `keys` at which there is a file.
    pub async fn present(&self, keys: Vec<String>) -> Result<Vec<String>> {
        let paths: Vec<_> = keys.iter().map(|key| self.final_key(key)).collect::<Result<_>>()?;
        let lens = each(&paths, CONCURRENT_COMMIT_REQUESTS, |key| self.client.len(key)).await?;
        Ok(keys.into_iter().zip(lens).filter_map(|(key, len)| len.map(|_| key)).collect())
    }

    /// The file at `key`, if there is one.
    pub async fn find_file(&self, key: &str) -> Result<Option<FoundFile>> {
        let key = self.final_key(key)?;
        Ok(self.client.describe(&key).await?.map(|(seen, _)| FoundFile { key, seen }))
    }

    /// A `range` of `file`, unless that has been removed or replaced. The caller has reserved the memory.
    pub async fn read_part(&self, file: &FoundFile, range: Range<u64>) -> Result<Option<Bytes>> {
        self.client.read_version(&file.key, &file.seen, range).await
    }

    /// Removes all of the folder `name`, whose name no later result will have. Its claim goes first, so
    /// that a reader is told of the removal.
    pub async fn remove_for_good(&self, name: &str) -> Result<()> {
        let folder = self.final_key(name)?;
        let claim = self.final_key(&format!("{name}/{}", layout::claim()))?;
        self.client.remove(&folder, vec![claim]).await?;
        self.client.remove_tree(&folder).await
    }
}

impl fmt::Display for ResultVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.claim, self.revision)
    }
}

impl FromStr for ResultVersion {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (claim, revision) = text.split_once('-')?;
            let claim = u64::from_str_radix(claim, 16).ok()?;
            Some(Self { claim, revision: revision.parse().ok()? })
        };
        parse().ok_or("that is not the version of a result")
    }
}
