//! The interface through which a node opens its sources.

use std::sync::Arc;

use gridshift_grid::{Input, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::RecentSince;

use crate::{InputRead, ReadBuffers, Result, Source, SourceArray};

/// Opens sources for a node. A real node calls [`open`](crate::ArrayDescriptor::open), and the simulation returns
/// sources that it can slow down, change or fail.
///
/// # Notes for implementers
///
/// It is called on async threads and on compute threads, so it must not wait for a store.
///
/// ```
/// # use std::sync::Arc;
/// # use gridshift_formats::{Result, Source, SourceArray, SourceOpener};
/// # use gridshift_plan::AbsentChunks;
/// # use gridshift_storage::{OsStores, RecentSince, WithRecentFiles};
/// struct Direct;
///
/// impl SourceOpener for Direct {
///     fn source(
///         &self,
///         array: &SourceArray,
///         absent: AbsentChunks,
///         since: RecentSince,
///     ) -> Result<Arc<dyn Source>> {
///         array.open(&WithRecentFiles(&OsStores, since), absent)
///     }
/// }
/// ```
pub trait SourceOpener: Send + Sync + 'static {
    /// Opens one variable for reading. `absent` says what a missing chunk means. Files that have
    /// changed `since` then are told apart by their contents.
    fn source(
        &self,
        array: &SourceArray,
        absent: AbsentChunks,
        since: RecentSince,
    ) -> Result<Arc<dyn Source>>;

    /// Does what [`Source::read_and_count`] does, in a child process. If an input crashes that, the error
    /// [names it](crate::ChildError::crashed). `encode_task` gives what the child opens `source` from.
    /// The default suits sources that cannot crash, and reads in this process.
    fn read_in_child(
        &self,
        source: &dyn Source,
        _encode_task: &dyn Fn() -> Vec<u8>,
        inputs: &[Input],
        buffers: ReadBuffers,
        counted: Option<&Region>,
    ) -> Result<Vec<InputRead>> {
        source.read_and_count(inputs, buffers, counted)
    }
}
