//! Checking the objects that references point to. Every target passes through [`Targets::pin`]
//! before a byte of it is read, by the planner or by a node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{
    ByteSpan, Location, ObjectReader, ReadAccess, StoreProvider, Version, with_retries,
};
use object_store::{ObjectStoreExt, path::Path as Key};

use super::{Checksum, Reference, Target, VirtualStore};
use crate::{Error, Result, SourceError, files::zip};

/// How many folders' versions, or checksums, are looked up at once.
const CONCURRENT_LOOKUPS: usize = 32;
/// The longest address of a target. It bounds the pages that nodes read.
const MAX_ADDRESS_BYTES: usize = 2048;

/// A source, and what its user may read.
pub(super) struct Targets {
    pub store: VirtualStore,
    pub access: ReadAccess,
}

/// A target that the user may read, and the version that the job must find.
#[derive(Clone)]
pub(super) struct Pinned {
    /// The folder that holds the target, unless that is the source's own.
    pub folder: Option<Location>,
    pub key: String,
    /// `None` for an object that is never rewritten.
    pub version: Option<Version>,
}

pub(super) type PinnedTargets = BTreeMap<Arc<Target>, Pinned>;

impl Targets {
    /// Checks the targets of `references` against the user's grants and their authors' checksums.
    pub async fn pin(
        &self,
        stores: &dyn StoreProvider,
        references: &[Option<Reference>],
    ) -> Result<PinnedTargets> {
        let targets = references.iter().filter_map(|reference| match reference {
            Some(Reference::Object(target, _) | Reference::Member(target, ..)) => Some(target),
            _ => None,
        });
        let (mut pinned, mut folders) = (PinnedTargets::new(), BTreeMap::<_, Vec<_>>::new());
        for target in targets.collect::<BTreeSet<_>>() {
            match &**target {
                &Target::Own { ref key, version } => {
                    pinned
                        .insert(target.clone(), Pinned { folder: None, key: key.clone(), version });
                }
                Target::Url { url, .. } => {
                    let (folder, name) = self.permit(stores, url).await?;
                    folders.entry(folder).or_default().push((target.clone(), name));
                }
            }
        }
        let each = stream::iter(folders).map(|(folder, files)| pin_folder(stores, folder, files));
        pinned.extend(each.buffered(CONCURRENT_LOOKUPS).try_concat().await?);
        Ok(pinned)
    }

    /// The folder and the name under which the job may read `url`.
    async fn permit(&self, stores: &dyn StoreProvider, url: &str) -> Result<(Location, String)> {
        let advice = "Write the references again, with each file's own absolute path or URL.";
        let unusable = |problem: &str| {
            let problem = format!("it refers to {url:.MAX_ADDRESS_BYTES$}, which {problem}");
            SourceError::unusable(self.store.address.clone(), problem, advice)
        };
        if !url.contains("://") && !url.starts_with('/') || url.starts_with("file://.") {
            return Err(unusable("is a relative path"));
        }
        // The parser's own message leaves out any secret in the URL.
        let malformed = |error| {
            let problem = format!("as to a target, {error}");
            SourceError::unusable(self.store.address.clone(), problem, advice)
        };
        let location = if self.store.folder.is_confined() {
            assert_ne!(self.access, ReadAccess::Anywhere, "a user's source has the user's access");
            // The job will follow no link. A path that leads outside the grants fails as it is
            // written, so that the error does not tell where it leads.
            let real =
                async { self.access.resolve_links(stores, &Location::from_typed(url)?).await };
            let real = real.await;
            match real.and_then(|real| self.access.permit(&real)) {
                Ok(permitted) => permitted,
                Err(_) if url.starts_with('/') && url.contains("/../") => {
                    let written = "/".parse::<Location>()?.join(url);
                    return Err(gridshift_storage::Error::NotAllowed(written).into());
                }
                Err(_) => self.access.permit(&url.parse().map_err(malformed)?)?,
            }
        } else {
            self.access.permit(&Location::from_typed(url).map_err(malformed)?)?
        };
        let split =
            location.split_name().filter(|_| location.to_string().len() <= MAX_ADDRESS_BYTES);
        let (folder, name) = split.ok_or_else(|| unusable("is not the address of a file"))?;
        Ok((folder, name.to_owned()))
    }

    /// The bytes that `reference` stands for. This allocates by what the index claims.
    pub async fn read(
        &self,
        stores: &dyn StoreProvider,
        pinned: &PinnedTargets,
        reference: Reference,
    ) -> Result<bytes::Bytes> {
        let (Pinned { folder, key, version }, range, checksum) = match reference {
            Reference::Inline(bytes) => return Ok(bytes),
            Reference::Object(target, range) => (&pinned[&target], range, None),
            Reference::Member(target, range, checksum) => {
                (&pinned[&target], Some(range), Some(checksum))
            }
        };
        let objects = stores.reader(folder.as_ref().unwrap_or(&self.store.folder))?;
        let read = || async {
            let span = range.clone().map_or(ByteSpan::Whole, ByteSpan::Range);
            let body = objects.get(key, span).await?;
            check_version(&objects, key, body.as_ref().map(|body| body.version), *version)?;
            let is_whole = |body: &gridshift_storage::ObjectBody| {
                range.as_ref().is_none_or(|range| body.len == range.end - range.start)
            };
            let truncated = || SourceError::file(objects.address(key), "it is truncated");
            Ok::<_, Error>(body.filter(is_whole).ok_or_else(truncated)?.read().await?)
        };
        let bytes = with_retries(read).await?;
        if checksum.is_some_and(|checksum| !zip::has_checksum(&bytes, checksum)) {
            return Err(SourceError::file(
                objects.address(key),
                "the checksum of a member does not match",
            ));
        }
        Ok(bytes.into())
    }
}

/// Fails unless the object `key` was `found`, and in the `pinned` version if it has one.
pub(super) fn check_version(
    objects: &ObjectReader,
    key: &str,
    found: Option<Version>,
    pinned: Option<Version>,
) -> Result<()> {
    match (found.unwrap_or(Version::ABSENT), pinned) {
        (Version::ABSENT, _) => Err(SourceError::file(objects.address(key), "it is missing")),
        // Whether a file is recent depends on when it is looked at.
        (found, Some(pinned)) if found.recent() != pinned.recent() => {
            Err(SourceError::Rewritten(objects.address(key)).into())
        }
        _ => Ok(()),
    }
}

/// Looks up the versions of `files`, which lie in `folder`.
async fn pin_folder(
    stores: &dyn StoreProvider,
    folder: Location,
    files: Vec<(Arc<Target>, String)>,
) -> Result<Vec<(Arc<Target>, Pinned)>> {
    let (folder, objects) = (&folder, &stores.reader(&folder)?);
    let versions = objects.versions(files.iter().map(|(_, name)| name.clone()).collect()).await?;
    let pin = |((target, key), version): ((Arc<Target>, String), Version)| async move {
        check_version(objects, &key, Some(version), None)?;
        // The version came first, so a checksum that still holds is true of that version too.
        if let Target::Url { checksum: Some(checksum), .. } = &*target {
            verify(stores, folder, &key, checksum).await?;
        }
        Ok((target, Pinned { folder: Some(folder.clone()), key, version: Some(version) }))
    };
    let each = stream::iter(files.into_iter().zip(versions)).map(pin);
    each.buffered(CONCURRENT_LOOKUPS).try_collect().await
}

async fn verify(
    stores: &dyn StoreProvider,
    folder: &Location,
    name: &str,
    checksum: &Checksum,
) -> Result<()> {
    let store = stores.store(folder)?;
    let head = || async {
        let found = async { store.head(&Key::parse(name)?).await }.await;
        found.map_err(|error| Error::store("read", folder.join(name), error))
    };
    let object = with_retries(head).await?;
    let holds = match checksum {
        Checksum::ETag(tag) => {
            object.e_tag.is_some_and(|found| found.trim_matches('"') == tag.trim_matches('"'))
        }
        Checksum::ModifiedBy(seconds) => object.last_modified.timestamp() <= *seconds,
    };
    let problem = "it has been modified since the references to it were made";
    if holds { Ok(()) } else { Err(SourceError::file(folder.join(name), problem)) }
}
