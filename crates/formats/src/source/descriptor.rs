//! The interface to one variable of a source, once its catalog is gone.

use std::sync::Arc;

use async_trait::async_trait;
use gridshift_grid::Region;
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, StoreProvider};

use crate::{Result, Source};

/// All that a node needs to read one variable, and to check that the plan still describes it.
///
/// A job may run days after it was planned. Chunk versions are compared only from the time that the
/// chunks are read, so they do not show that a source was repacked or relabelled in between. A leader
/// therefore also checks the metadata before it commits (optimistic concurrency control, journal 031).
///
/// # Notes for implementers
///
/// - A descriptor is saved with the job and sent with every task, as a variant of
///   [`SourceArray`](crate::SourceArray). Its size must not grow with the number of chunks. Refer to
///   a large index by its location and version.
/// - [`open`](Self::open) and [`is_untouched`](Self::is_untouched) run in the node, so their memory
///   must be small whatever the store holds. [`check_unchanged`](Self::check_unchanged) runs in a
///   subprocess.
/// - A format with immutable snapshots pins one, and is always untouched.
///
/// # Example
///
/// ```
/// use std::sync::Arc;
///
/// use gridshift_formats::{ArrayDescriptor, Result, Source, SourceError};
/// use gridshift_plan::AbsentChunks;
/// use gridshift_storage::{Location, StoreProvider, Version};
/// # fn read_records(_: gridshift_storage::ObjectReader) -> Arc<dyn Source> { unimplemented!() }
///
/// /// A folder of records, which one file `header` describes.
/// struct Records {
///     folder: Location,
///     header: Version,
/// }
///
/// #[async_trait::async_trait]
/// impl ArrayDescriptor for Records {
///     fn location(&self) -> &Location {
///         &self.folder
///     }
///     fn identity(&self) -> String {
///         serde_json::json!(["records", self.folder, self.header]).to_string()
///     }
///     fn open(&self, stores: &dyn StoreProvider, _: AbsentChunks) -> Result<Arc<dyn Source>> {
///         Ok(read_records(stores.reader(&self.folder)?))
///     }
///     async fn is_untouched(&self, stores: &dyn StoreProvider) -> Result<bool> {
///         Ok(stores.reader(&self.folder)?.versions(vec!["header".into()]).await? == [self.header])
///     }
///     async fn check_unchanged(&self, stores: &dyn StoreProvider) -> Result<()> {
///         if self.is_untouched(stores).await? {
///             return Ok(());
///         }
///         Err(SourceError::Redefined(self.folder.clone()).into())
///     }
/// }
/// ```
#[async_trait]
pub trait ArrayDescriptor: Send + Sync {
    /// The source that holds the variable.
    fn location(&self) -> &Location;

    /// Part of the result cache's key. It may be equal for two arrays only if a chunk with the same
    /// index and extent is read from both in the same way. An append should not change it.
    fn identity(&self) -> String;

    /// A reader of the variable. Does no I/O. Call it inside the tokio runtime that is to drive
    /// the timers of retried reads.
    fn open(&self, stores: &dyn StoreProvider, absent: AbsentChunks) -> Result<Arc<dyn Source>>;

    /// Drops whatever is known only about labels outside `region`. A sub-shuffle then does not fail
    /// because the labels of another year have changed.
    fn restrict(&mut self, _region: &Region) {}

    /// What the user should be told of how the variable is read, such as time steps that are skipped.
    fn warnings(&self) -> &[String] {
        &[]
    }

    /// Whether the metadata and the labels still have the versions that they were planned with.
    /// Reads none of them. If not, they may still mean the same: ask [`Self::check_unchanged`].
    async fn is_untouched(&self, stores: &dyn StoreProvider) -> Result<bool>;

    /// Fails with [`SourceError::Redefined`](crate::SourceError::Redefined) unless the planned chunks
    /// still have the same meaning and labels. It should accept an append.
    async fn check_unchanged(&self, stores: &dyn StoreProvider) -> Result<()>;
}
