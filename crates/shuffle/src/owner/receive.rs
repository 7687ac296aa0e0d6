//! A frame at its owner: each block goes to its tile, and the tiles' feedback goes back.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gridshift_runtime::{NodeId, Reservation};
use gridshift_timing::Activity;

use super::{
    OwnedShard, Owner, OwnerContext,
    tile::{InsertOutcome, OwnedTile},
};
use crate::{
    health::Work,
    wire::{
        frame::{BlockHeader, Frame, HEADER_LEN},
        link::{FeedbackMessage, IncomingFrame, decompress_feedback},
    },
};

/// The most that an acknowledgement spends on one tile's feedback besides the message itself.
const FEEDBACK_OVERHEAD_BYTES: u64 = 32;

/// How many of a frame's blocks are inserted, and the feedback for its acknowledgement.
#[derive(Default)]
struct FrameProgress {
    blocks_done: usize,
    acknowledgement: Acknowledgement,
}

/// The feedback that goes back to a reader.
#[derive(Default)]
pub(super) struct Acknowledgement {
    pub feedback: Vec<FeedbackMessage>,
    bytes: u64,
}

impl Acknowledgement {
    /// Adds the feedback of `owned`, if `reader` does not have it and it fits.
    pub fn add(
        &mut self,
        context: &OwnerContext,
        reader: NodeId,
        (tile, ownership): (u32, u64),
        owned: &mut OwnedTile,
    ) {
        let max_bytes = context.sizing().frames.max_bytes.saturating_sub(self.bytes);
        if let Some((step, bytes)) = owned.feedback_for(reader, max_bytes) {
            self.bytes += bytes.len() as u64 + FEEDBACK_OVERHEAD_BYTES;
            self.feedback.push(FeedbackMessage { tile, ownership, step, bytes });
        }
    }
}

impl Owner {
    /// Reads a frame from a link once there is memory for it, and accepts it. Until then the frame
    /// stays in its socket, which is backpressure on its reader.
    pub async fn receive(
        self: &Arc<Self>,
        incoming: IncomingFrame<'_>,
    ) -> io::Result<Vec<FeedbackMessage>> {
        let (context, len) = (&self.context, incoming.header.len);
        if !(HEADER_LEN as u64..=context.sizing().frames.max_bytes).contains(&len) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        if len == HEADER_LEN as u64 {
            // An empty frame asks for feedback. It may wait long, and so must hold no credit.
            let reader = NodeId(incoming.header.reader);
            incoming.discard().await?;
            let answer = self.first_feedback_for(reader);
            return Ok(context.scope.within(answer).await.unwrap_or_default());
        }
        let arrival = Work::Arrival { reader: incoming.header.reader };
        let arriving = context.report_state.begin_owning(arrival);
        let credit = async {
            self.wait_for_feedback().await;
            context.memory.inbound.reserve(context.sizing().frame_reservation_bytes()).await
        };
        let Some(reservation) = context.scope.within(credit).await else {
            return incoming.discard().await.map(|()| Vec::new());
        };
        let mut buffer = context.frame_buffer(reservation);
        context.timer.wait(Activity::Network, incoming.read(&mut buffer[..len as usize])).await?;
        drop(arriving);
        let frame = Frame::check(buffer, len as usize, context.exchange.codec())
            .map_err(io::Error::other)?;
        Ok(context.scope.within(self.accept(frame)).await.unwrap_or_default())
    }

    /// Inserts the blocks of `frame`, and returns the feedback that its reader does not have yet.
    pub async fn accept(self: &Arc<Self>, mut frame: Frame) -> Vec<FeedbackMessage> {
        if frame.block_bytes() == 0 {
            let reader = NodeId(frame.header().reader);
            drop(frame);
            return self.first_feedback_for(reader).await;
        }
        let context = &self.context;
        let _owning = context.report_state.begin_owning(Work::Task);
        let mut progress = FrameProgress::default();
        let mut reservation = None;
        loop {
            let owner = self.clone();
            let insert =
                move || (owner.insert_blocks(&frame, &mut progress, reservation), frame, progress);
            let is_done;
            (is_done, frame, progress) = context.compute_frame(Activity::Filtering, insert).await;
            if is_done {
                return progress.acknowledgement.feedback;
            }
            let bytes = context.sizing().owner.finishing_bytes;
            reservation = Some(context.memory.finishing.reserve(bytes).await);
        }
    }

    /// Inserts the blocks of this node's own reader on its thread, while they are in the cache. Returns false
    /// if the frame must be [accepted](Self::accept) after all: for feedback, to compact, or because it may
    /// spill, for which a reader should not hold its core. This blocks.
    pub fn try_insert(self: &Arc<Self>, frame: &Frame) -> bool {
        let (context, sizing) = (&self.context, self.context.sizing());
        let bytes = sizing.frames.max_bytes + sizing.owner.run_bytes;
        if sizing.exchange.uses_feedback || context.budgets.optional_reservation(bytes).is_none() {
            return false;
        }
        let _owning = context.report_state.begin_owning(Work::Task);
        let is_done = self.insert_blocks(frame, &mut FrameProgress::default(), None);
        if is_done {
            context.report_state.pending().costs.bytes_sent += frame.bytes().len() as u64;
        }
        is_done
    }

    /// Inserts the rest of a frame's blocks. Returns false if it stopped at a tile that must be
    /// compacted, and has no `reservation` left for that.
    fn insert_blocks(
        self: &Arc<Self>,
        frame: &Frame,
        progress: &mut FrameProgress,
        mut reservation: Option<Reservation>,
    ) -> bool {
        let (context, frame_header) = (&*self.context, *frame.header());
        for (header, block) in frame.blocks().skip(progress.blocks_done) {
            if let Some((shard, position)) = self.destination_of(&header) {
                // The exchange refuses the empty message that a malformed one turns into.
                let message = header.is_feedback().then(|| {
                    let max_bytes = context.sizing().frames.max_bytes;
                    decompress_feedback(block, max_bytes).unwrap_or_default()
                });
                let block = message.as_deref().unwrap_or(block);
                let mut tile = shard.lock_tile(position);
                match tile.insert(context, &header, block, &mut reservation) {
                    Ok(InsertOutcome::NeedsCompaction) => return false,
                    Ok(outcome) => self.after_insert(&shard, position, &outcome, &header),
                    Err(error) => self.drop_shard(&shard, error),
                }
                if frame_header.wants_feedback != 0 {
                    let (reader, place) =
                        (NodeId(frame_header.reader), (header.tile, header.ownership));
                    progress.acknowledgement.add(context, reader, place, &mut tile);
                }
            }
            progress.blocks_done += 1;
        }
        true
    }

    /// The shard that a block is for, and its tile's position in that shard. `None` if this node
    /// does not hold the shard under the ownership that the block names.
    fn destination_of(&self, header: &BlockHeader) -> Option<(Arc<OwnedShard>, usize)> {
        let sub_shuffle = self.context.sub_shuffle();
        let tile = Some(header.tile).filter(|&tile| tile < sub_shuffle.tiles())?;
        let held = self.state.lock().shards.get(&sub_shuffle.shard_of(tile))?.clone();
        let position = held.shard.tiles.iter().position(|&(index, _)| index == tile)?;
        (held.ownership == header.ownership).then_some((held, position))
    }

    /// Counts a block's elements, and starts the feedback or the staging that it has made due.
    fn after_insert(
        self: &Arc<Self>,
        shard: &Arc<OwnedShard>,
        position: usize,
        outcome: &InsertOutcome,
        header: &BlockHeader,
    ) {
        if *outcome != InsertOutcome::Dropped {
            shard.elements.fetch_add(header.summary.elements, Relaxed);
        }
        match outcome {
            InsertOutcome::FeedbackDue => {
                self.context.scope.spawn(self.clone().update_feedback(shard.clone(), position));
            }
            InsertOutcome::Complete if shard.incomplete.fetch_sub(1, Relaxed) == 1 => {
                self.context.scope.spawn(self.clone().stage(shard.clone()));
            }
            _ => {}
        }
    }

    /// Waits until work has begun on all the feedback that is due.
    ///
    /// Frames from a hundred links can keep a core too busy to make feedback, and without feedback
    /// readers keep sending that much. So frames wait in their sockets, and their acknowledgements
    /// then carry the new feedback (journal 039).
    pub async fn wait_for_feedback(&self) {
        self.feedback_permits.acquire().await.ok();
    }

    async fn update_feedback(self: Arc<Self>, shard: Arc<OwnedShard>, position: usize) {
        let _permit = self.feedback_permits.acquire().await;
        let (context, owner) = (&self.context, self.clone());
        let _owning = context.report_state.begin_owning(Work::Task);
        let reservation =
            context.memory.finishing.reserve(context.sizing().owner.finishing_bytes).await;
        let update = move || {
            let updated = shard.lock_tile(position).update_feedback(&owner.context, reservation);
            updated.unwrap_or_else(|error| owner.drop_shard(&shard, error));
        };
        context.compute(Activity::Filtering, update).await;
        self.feedback_made.send_modify(|made| *made += 1);
    }
}
