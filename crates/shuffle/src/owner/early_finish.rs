//! Finishing a tile as soon as it is complete, without waiting for the rest of its shard (journal 1505).
//!
//! ```text
//!   blocks ► finish ► compress ► one record in their place ┄┄► the shard's file
//! ```
//!
//! The tiles of one file then use all cores, and their blocks are freed while they are still in the cache.
//! The record is spilled and saved like a block. A tile for which there is no memory now is finished with
//! its shard, and gives the same bytes.

use std::{borrow::Cow, sync::Arc};

use gridshift_reduce::TileCounts;
use gridshift_timing::Activity;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedRwLockReadGuard;

use super::{OwnedShard, Owner, context::OwnerContext, error::ShardError, tile::OwnedTile};
use crate::{health::Work, shard_buffers::ShardBuffers};

/// What is known of a tile that was finished before its shard.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct EncodedTile {
    /// The length of each array's chunk.
    pub lengths: Vec<usize>,
    elements: u64,
    valid: u64,
}

impl EncodedTile {
    pub fn counts(&self) -> TileCounts {
        TileCounts { elements: self.elements, valid: self.valid }
    }
}

impl Owner {
    /// Starts to finish the complete tile at this `position` of `shard`, if that can pay.
    pub(super) fn finish_early(self: &Arc<Self>, shard: &Arc<OwnedShard>, position: usize) {
        let context = &self.context;
        // With feedback, inputs come in a random order, so all tiles are complete at about the same time.
        if shard.tiles.len() > 1
            && !context.sizing().exchange.uses_feedback
            && context.attempt.task.pipeline.program.function.is_none()
            && let Ok(under_way) = shard.early_finishes.clone().try_read_owned()
        {
            context.scope.spawn(self.clone().run_early_finish(shard.clone(), position, under_way));
        }
    }

    async fn run_early_finish(
        self: Arc<Self>,
        shard: Arc<OwnedShard>,
        position: usize,
        _under_way: OwnedRwLockReadGuard<()>,
    ) {
        let (context, owner) = (&self.context, self.clone());
        let _owning = context.report_state.begin_owning(Work::Task);
        let _permit = context.cpu_permit().await;
        let work = move || {
            let outcome = finish(&owner.context, &mut shard.lock_tile(position));
            outcome.unwrap_or_else(|error| owner.drop_shard(&shard, error));
        };
        context.compute(Activity::Finishing, work).await;
    }
}

fn finish(context: &OwnerContext, tile: &mut OwnedTile) -> Result<(), ShardError> {
    let (encoder, fields, budgets) =
        (&context.attempt.task.encoder, &context.fields, &context.budgets);
    let chunks =
        fields.iter().map(|(array, grouping)| array.chunk_bytes(tile.tile().grouping(*grouping)));
    let max_bytes: u64 = chunks.clone().map(|bytes| encoder.encoded_bound(bytes)).sum();
    let is_uncompressed = max_bytes == chunks.sum::<u64>();
    if is_uncompressed || max_bytes > context.max_record_bytes() {
        return Ok(());
    }
    let bytes = ShardBuffers::bytes(encoder, fields, tile.tile(), 1)
        + max_bytes
        + tile.workspace_bytes(context);
    let Some(mut reservation) = budgets.optional_reservation(bytes) else { return Ok(()) };
    let _for_joining = budgets.buffer_pool.buffer(reservation.split(max_bytes), 0);
    let mut buffers = ShardBuffers::carve(
        encoder,
        fields,
        &budgets.buffer_pool,
        &mut reservation,
        tile.tile(),
        1,
    );
    let mut workspace = tile.workspace(context, reservation);
    let TileCounts { elements, valid } =
        tile.write_chunks(context, &mut workspace, &mut buffers.chunks())?;
    buffers.encode(encoder, tile.tile())?;
    let chunks = buffers.encoded();
    let record = if let [only] = chunks[..] { Cow::Borrowed(only) } else { chunks.concat().into() };
    if tile.buffer.replace_by_record(context, &record)? {
        let lengths = chunks.iter().map(|chunk| chunk.len()).collect();
        tile.encoded = Some(EncodedTile { lengths, elements, valid });
    }
    Ok(())
}
