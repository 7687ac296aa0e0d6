//! Sizing a new attempt so that it can go on from the checkpoints of an earlier one.

use bytes::Bytes;
use gridshift_formats::Source;
use gridshift_storage::{Claim, Destination, Result};

use super::index::{Index, Layout, checkpoint_claim, cipher};
use crate::{Attempt, Gang, Sizing, Task};

/// How many checkpoints' indexes are read. More than one, in case some are damaged.
const SAMPLED_INDEXES: usize = 3;

/// Some indexes of the checkpoints that DEST has of a sub-shuffle.
#[derive(Clone)]
pub struct FoundCheckpoint {
    claim: Claim,
    indexes: Vec<(u64, Bytes)>,
}

impl FoundCheckpoint {
    /// `None` if `dest` has no file of a checkpoint of `sub_shuffle`.
    pub async fn look_up(
        dest: &Destination,
        claim: Claim,
        sub_shuffle: u64,
    ) -> Result<Option<Self>> {
        let folder = dest.checkpoints(claim, sub_shuffle);
        let listing = folder.list().await?;
        if listing.indexed.is_empty() && listing.with_data.is_empty() {
            return Ok(None);
        }
        // A folder that another account has made holds no checkpoint, and files of any size.
        if folder.make_private().await.is_err() {
            return Ok(None);
        }
        let mut indexes = Vec::new();
        for id in listing.indexed.into_iter().take(SAMPLED_INDEXES) {
            if let Ok(Some(bytes)) = folder.read_index(id).await {
                indexes.push((id, bytes));
            }
        }
        Ok(Some(Self { claim, indexes }))
    }

    fn layout(&self, task: &Task) -> Option<Layout> {
        let cipher = cipher(self.claim, task);
        let decode = |(id, bytes): &(u64, Bytes)| Index::decode(&cipher, *id, bytes.clone());
        self.indexes.iter().find_map(decode).map(|index| index.layout)
    }

    /// A sizing for `gang` with the checkpoint's batches. `None` if those do not fit its nodes, or
    /// if starting again with the `fresh` sizing is likely to be faster.
    pub fn sizing(
        &self,
        task: &Task,
        source: &dyn Source,
        gang: Gang,
        fresh: &Sizing,
    ) -> Option<Sizing> {
        let Layout { exchange, batching, compaction, is_store_bound, .. } = self.layout(task)?;
        let sizing = Sizing::with_batches(task, source, gang, (exchange, batching), compaction)?;
        let is_allowed = (gang.allows_long_batches || !batching.has_long_batches())
            && (gang.allows_feedback || !exchange.uses_feedback);
        // Where the store is the limit, one batch keeps a whole node as busy as it can be.
        let readers = gang.width * if is_store_bound { 1 } else { gang.node.threads };
        let busy_readers = |sizing: &Sizing| sizing.batches.min(readers);
        let pays = 2 * busy_readers(&sizing) >= busy_readers(fresh)
            && sizing.passes(gang)? <= fresh.passes(gang).unwrap_or(u64::MAX);
        (is_allowed && pays).then_some(sizing)
    }

    /// Makes `attempt` read its inputs as the checkpoint's attempt did. Its leader then looks at the
    /// checkpoints, and removes those that do not fit.
    pub fn resume_in(&self, attempt: &mut Attempt) {
        if checkpoint_claim(attempt).is_none() {
            return;
        }
        let layout = self.layout(&attempt.task).unwrap_or_else(|| Layout::of(attempt, false));
        attempt.recent_since = layout.recent_since.checked_in(attempt.recent_since);
        attempt.resumed_order = Some(layout.order);
    }
}
