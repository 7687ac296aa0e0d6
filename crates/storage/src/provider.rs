//! The interface through which a node reaches every store, so that a simulation can replace them.

use std::{path::Path, sync::Arc};

use async_trait::async_trait;
use object_store::ObjectStore;

use crate::{
    Destination, Location, ObjectReader, RecentSince, Result, StoreId,
    commit::probe::{PassedProbes, check_outside_results},
    fs::{is_read_only, links},
    location::bad,
    panics,
    retry::look_at,
};

/// Opens stores by location. A real node uses [`OsStores`], and the simulation has a bucket in
/// memory that injects faults.
///
/// # Notes for implementers
///
/// - Opening is called on async threads, so it must not wait for the store.
/// - A store must support put-if-absent, and make a write durable before it answers.
/// - If a location [is confined](Location::is_confined), nothing reached through it may lie outside it.
///
/// # Example
///
/// ```
/// use std::sync::Arc;
///
/// use gridshift_storage::{Location, Result, StoreProvider};
/// use object_store::{ObjectStore, memory::InMemory, prefix::PrefixStore};
///
/// /// Keeps every bucket in memory.
/// struct Memory(Arc<InMemory>);
///
/// #[async_trait::async_trait]
/// impl StoreProvider for Memory {
///     fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>> {
///         Ok(Arc::new(PrefixStore::new(self.0.clone(), location.to_string())))
///     }
///
///     async fn resolve_links(&self, location: &Location) -> Result<Location> {
///         Ok(location.clone())
///     }
/// }
/// ```
#[async_trait]
pub trait StoreProvider: Send + Sync {
    /// The store that is rooted at `location`.
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>>;

    /// A reader that gives the objects under `location` together with their versions.
    fn reader(&self, location: &Location) -> Result<ObjectReader> {
        Ok(ObjectReader::in_store(location, self.store(location)?))
    }

    /// The DEST at `location`.
    fn destination(&self, location: &Location) -> Result<Destination> {
        Ok(Destination::new(self.store(location)?, location.clone()))
    }

    /// Refuses a `folder` that a [reader](Self::reader) of one above it must not look into.
    fn check_may_enter(&self, _folder: &Location) -> Result<()> {
        Ok(())
    }

    /// Which store serves `location`, so that the jobs which share its bandwidth can take turns.
    fn store_id(&self, location: &Location) -> Option<StoreId> {
        StoreId::of(location)
    }

    /// The least that a stripe should read of each chunk at `location`, if requests there do not cost
    /// what they usually do. It decides a result's files, so it must be the same in every process.
    fn min_stripe_bytes(&self, _location: &Location) -> Option<u64> {
        None
    }

    /// Refuses a `location` that cannot be DEST or CLUSTER, because it has no put-if-absent, or
    /// lies inside a result. If it is confined, its links must be resolved.
    async fn check_writable(&self, _location: &Location) -> Result<()> {
        Ok(())
    }

    /// Whether [`Self::check_writable`] would pass, if that can be told without a write.
    async fn is_known_writable(&self, _location: &Location) -> bool {
        false
    }

    /// Whether `location` lies on a file system that does not let this node write there.
    async fn is_read_only(&self, _location: &Location) -> bool {
        false
    }

    /// `location` with its symbolic links resolved, as far as it exists. Access checks compare the
    /// results, so two names for one place must give the same result.
    async fn resolve_links(&self, location: &Location) -> Result<Location>;
}

/// Other stores, whose readers count files as recent since a given time.
pub struct WithRecentFiles<'a>(pub &'a dyn StoreProvider, pub RecentSince);

#[async_trait]
impl StoreProvider for WithRecentFiles<'_> {
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>> {
        self.0.store(location)
    }

    fn reader(&self, location: &Location) -> Result<ObjectReader> {
        Ok(self.0.reader(location)?.with_recent_files(self.1))
    }

    fn check_may_enter(&self, folder: &Location) -> Result<()> {
        self.0.check_may_enter(folder)
    }

    fn min_stripe_bytes(&self, location: &Location) -> Option<u64> {
        self.0.min_stripe_bytes(location)
    }

    async fn resolve_links(&self, location: &Location) -> Result<Location> {
        self.0.resolve_links(location).await
    }
}

/// This machine's file systems, and the object stores that its environment variables configure.
#[derive(Clone, Copy, Debug)]
pub struct OsStores;

#[async_trait]
impl StoreProvider for OsStores {
    fn store(&self, location: &Location) -> Result<Arc<dyn ObjectStore>> {
        location.open()
    }

    fn reader(&self, location: &Location) -> Result<ObjectReader> {
        ObjectReader::at(location)
    }

    fn destination(&self, location: &Location) -> Result<Destination> {
        let dest = Destination::new(location.open()?, location.clone());
        let Some((bucket, _)) = location.in_bucket() else { return Ok(dest) };
        let client = bucket.client(location.is_confined());
        let client = client.map_err(|error| bad(&location.to_string(), error))?;
        Ok(match client.writes {
            Some(writes) => dest.writing_with(writes).remembering(PassedProbes::of(&client.store)),
            None => dest,
        })
    }

    /// Some servers ignore the condition of a put without a word, so each bucket is tried once. A
    /// file system that lacks hard links says so at the first write.
    async fn check_writable(&self, location: &Location) -> Result<()> {
        look_at(location, check_outside_results(location)).await??;
        if location.in_bucket().is_none() {
            return Ok(());
        }
        self.destination(location)?.check_has_put_if_absent().await
    }

    async fn is_known_writable(&self, location: &Location) -> bool {
        self.destination(location).is_ok_and(|dest| dest.is_known_to_have_put_if_absent())
            && check_outside_results(location).await.is_ok()
    }

    async fn is_read_only(&self, location: &Location) -> bool {
        let Some(path) = location.as_path().map(ToOwned::to_owned) else { return false };
        panics::spawn_blocking(move || is_read_only(&path)).await.unwrap_or(true)
    }

    async fn resolve_links(&self, location: &Location) -> Result<Location> {
        resolve_links_in(location, |_| true).await
    }
}

/// `location` without those of its links that lie in a folder which `is_visible`.
pub(crate) async fn resolve_links_in(
    location: &Location,
    is_visible: impl Fn(&Path) -> bool + Send + 'static,
) -> Result<Location> {
    // Parsing refuses any `..` that was joined on.
    let location: Location = location.to_string().parse()?;
    let Some(path) = location.as_path().map(ToOwned::to_owned) else { return Ok(location) };
    let real =
        look_at(&location, panics::spawn_blocking(move || links::resolve(&path, is_visible)))
            .await?;
    // A link that is left fails when a user's job meets it.
    match real.map_err(|error| bad(&location.to_string(), error))? {
        Some(real) => real.to_string_lossy().parse(),
        None => Ok(location),
    }
}
