//! Looking up the versions of a sub-shuffle's input chunks, and checking that they have not changed.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_plan::SubShuffle;
use gridshift_runtime::{Budgets, Buffer};
use gridshift_storage::{Version, VersionDigest};

use super::Outcome;

/// How many inputs' versions a leader looks up at once without a reservation. Each takes about 250
/// bytes.
const UNRESERVED_VERSION_LOOKUPS: u32 = 1024;
/// How many it looks up at once if the store lists them in bulk and memory is free.
const MAX_VERSION_LOOKUPS: u32 = 16_384;
/// Such a listing takes at most the memory pool's size divided by this.
const LISTING_MEMORY_DIVISOR: u64 = 4;
/// The memory that a bulk listing takes for each input, with its share of the listing's pages.
const LISTED_INPUT_BYTES: u64 = 2 << 10;

/// The input chunks of one sub-shuffle.
pub(super) struct Inputs<'a> {
    pub source: Arc<dyn Source>,
    pub sub_shuffle: &'a SubShuffle,
    pub budgets: &'a Budgets,
}

impl Inputs<'_> {
    /// The key of an input chunk, for messages.
    pub fn name(&self, input: u32) -> String {
        self.source.name(&self.sub_shuffle.input(input))
    }

    /// The current version of each input.
    pub async fn versions(&self) -> gridshift_formats::Result<Vec<Version>> {
        let (count, mut versions) = (self.sub_shuffle.inputs(), Vec::new());
        let reservation = self.reserve_for_listing();
        let reserved = reservation.as_ref().map_or(0, Buffer::leftover_bytes) / LISTED_INPUT_BYTES;
        let at_once = reserved as usize + UNRESERVED_VERSION_LOOKUPS as usize;
        for first in (0..count).step_by(at_once) {
            let some = (first..count).take(at_once);
            let some: Vec<_> = some.map(|input| self.sub_shuffle.input(input)).collect();
            versions.extend(self.source.versions(&some).await?);
        }
        Ok(versions)
    }

    /// Borrows memory for a bulk listing of the inputs' versions. `None` if the store cannot list
    /// them, they are few enough to need no reservation, or no memory is free.
    fn reserve_for_listing(&self) -> Option<Buffer> {
        let listed = self.sub_shuffle.inputs().min(MAX_VERSION_LOOKUPS);
        let more = listed
            .checked_sub(UNRESERVED_VERSION_LOOKUPS)
            .filter(|_| self.source.lists_versions())?;
        let Budgets { memory, buffer_pool, .. } = self.budgets;
        let max_bytes = memory.capacity() / LISTING_MEMORY_DIVISOR;
        let reservation =
            memory.try_borrow(max_bytes.min(u64::from(more) * LISTED_INPUT_BYTES), 0)?;
        // The store allocates the memory. An empty buffer holds the reservation, so that the buffer
        // pool counts it and evicts as much free memory.
        Some(buffer_pool.buffer(reservation, 0))
    }

    /// Fails unless all inputs still have the `versions` that a manifest recorded. If only one has
    /// changed, the error names it.
    pub async fn check_digest(
        &self,
        versions: VersionDigest,
        since: &str,
        advice: &str,
    ) -> Result<(), Outcome> {
        let now = self.versions().await?;
        if VersionDigest::of(&now) == versions {
            return Ok(());
        }
        let what = match versions.only_change(&now) {
            Some(input) => format!("input chunk {} has", self.name(input as u32)),
            None => "several input chunks have".to_owned(),
        };
        Err(Outcome::Failed(format!("{what} changed since {since}\n  {advice}")))
    }

    /// Fails, naming a chunk, unless all inputs still have these `versions`.
    pub async fn check(
        &self,
        versions: &[Version],
        since: &str,
        advice: &str,
    ) -> Result<(), Outcome> {
        let now = self.versions().await?;
        match (0..now.len()).find(|&input| versions.get(input) != Some(&now[input])) {
            None => Ok(()),
            Some(input) => {
                let name = self.name(input as u32);
                Err(Outcome::Failed(format!(
                    "input chunk {name} has changed since {since}\n  {advice}"
                )))
            }
        }
    }
}
