//! Answering a reader that has sent its share of the sample, and waits for the first feedback.

use std::sync::Arc;

use gridshift_runtime::NodeId;
use gridshift_timing::Activity;
use tokio::time::timeout;

use super::{Owner, receive::Acknowledgement};
use crate::wire::link::FeedbackMessage;

impl Owner {
    /// The feedback that `reader` does not have, once every tile has some. Other readers may be slow or
    /// gone, so it also answers when the sample has stopped growing.
    pub(super) async fn first_feedback_for(
        self: &Arc<Self>,
        reader: NodeId,
    ) -> Vec<FeedbackMessage> {
        let (context, shards) = (&self.context, self.shards());
        let tiles: usize = shards.iter().map(|shard| shard.tiles.len()).sum();
        let (mut made, mut seen) = (self.feedback_made.subscribe(), None);
        drop(shards);
        loop {
            let now = (self.held_elements(), *made.borrow());
            let all_made = made.wait_for(|&made| made >= tiles);
            if seen.replace(now) == Some(now)
                || timeout(context.worker.timeouts.link_keepalive_interval(), all_made)
                    .await
                    .is_ok()
            {
                break;
            }
        }
        let owner = self.clone();
        let collect = move || {
            let mut acknowledgement = Acknowledgement::default();
            for shard in owner.shards() {
                for (position, &(index, _)) in shard.shard.tiles.iter().enumerate() {
                    let tile = &mut shard.lock_tile(position);
                    acknowledgement.add(&owner.context, reader, (index, shard.ownership), tile);
                }
            }
            acknowledgement.feedback
        };
        context.compute_frame(Activity::Filtering, collect).await
    }
}
