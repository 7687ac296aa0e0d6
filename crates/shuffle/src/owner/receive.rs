//! A frame at its owner: each block goes to its tile, and the tiles' cut-offs go back.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use gridshift_runtime::{NodeId, Reservation};
use gridshift_timing::Activity;

use super::{OwnedShard, Owner, tile::InsertOutcome};
use crate::wire::{
    frame::{BlockHeader, Frame, HEADER_LEN},
    link::{Body, Feedback},
};

/// What an acknowledgement spends on a tile's cut-offs besides their values, at most.
const CUTOFFS_OVERHEAD: u64 = 32;

/// How far a frame has been taken in.
struct Arrival {
    frame: Frame,
    taken: usize,
    cutoffs: Vec<Feedback>,
    cutoff_bytes: u64,
}

impl Owner {
    /// Takes a frame off a link, once there is credit for it.
    pub async fn receive(self: &Arc<Self>, body: Body<'_>) -> io::Result<Vec<Feedback>> {
        let (context, len) = (&self.context, body.header.len);
        if !(HEADER_LEN as u64..=context.sizing().frame_bytes).contains(&len) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let credit = async {
            self.give_way_to_samples().await;
            context.memory.inbound.reserve(context.sizing().frame_reservation_bytes()).await
        };
        let Some(reservation) = context.scope.within(credit).await else {
            return body.discard().await.map(|()| Vec::new());
        };
        let mut buffer = context.frame_buffer(reservation);
        context.timer.wait(Activity::Network, body.read(&mut buffer[..len as usize])).await?;
        let frame = Frame::check(buffer, len as usize).map_err(io::Error::other)?;
        Ok(context.scope.within(self.accept(frame)).await.unwrap_or_default())
    }

    /// Takes in the blocks of `frame`, and returns the cut-offs that its reader should have.
    pub async fn accept(self: &Arc<Self>, frame: Frame) -> Vec<Feedback> {
        let context = &self.context;
        let mut arrival = Arrival { frame, taken: 0, cutoffs: Vec::new(), cutoff_bytes: 0 };
        let mut merge_reservation = None;
        loop {
            let owner = self.clone();
            let done;
            (done, arrival) = context
                .compute(Activity::Filtering, move || {
                    (owner.take_in(&mut arrival, merge_reservation), arrival)
                })
                .await;
            if done {
                return arrival.cutoffs;
            }
            merge_reservation =
                Some(context.memory.finishing.reserve(context.sizing().finishing_bytes).await);
        }
    }

    /// Goes on with a frame. False if it stopped at a tile that must be merged, for want of room.
    fn take_in(
        self: &Arc<Self>,
        arrival: &mut Arrival,
        mut merge_reservation: Option<Reservation>,
    ) -> bool {
        let (context, header) = (&*self.context, *arrival.frame.header());
        for (label, block) in arrival.frame.blocks().skip(arrival.taken) {
            if let Some((held, place)) = self.addressee(&label) {
                let mut tile = held.lock_tile(place);
                match tile.take(context, label.batch, label.summary, block, &mut merge_reservation)
                {
                    Ok(InsertOutcome::NeedsCompaction) => return false,
                    Ok(intake) => self.note(&held, place, &intake, label.summary.elements),
                    Err(loss) => self.lose(&held, loss),
                }
                let room_bytes = context.sizing().frame_bytes.saturating_sub(arrival.cutoff_bytes);
                if header.sieves != 0
                    && let Some(values) = tile.cutoffs_for(NodeId(header.reader), room_bytes)
                {
                    arrival.cutoff_bytes += values.len() as u64 + CUTOFFS_OVERHEAD;
                    let (tile, ownership) = (label.tile, label.ownership);
                    arrival.cutoffs.push(Feedback { tile, ownership, values });
                }
            }
            arrival.taken += 1;
        }
        true
    }

    /// The shard that a block is for, and its tile's place in it.
    fn addressee(&self, label: &BlockHeader) -> Option<(Arc<OwnedShard>, usize)> {
        let sub_shuffle = self.context.sub_shuffle();
        let tile = Some(label.tile).filter(|&tile| tile < sub_shuffle.tiles())?;
        let held = self.holdings.lock().shards.get(&sub_shuffle.shard_of(tile))?.clone();
        let place = held.shard.tiles.iter().position(|&(index, _)| index == tile)?;
        (held.ownership == label.ownership).then_some((held, place))
    }

    /// Starts whatever a block has made due.
    fn note(
        self: &Arc<Self>,
        held: &Arc<OwnedShard>,
        place: usize,
        intake: &InsertOutcome,
        elements: u64,
    ) {
        if *intake != InsertOutcome::Dropped {
            held.elements.fetch_add(elements, Relaxed);
        }
        match intake {
            InsertOutcome::Sampled => {
                self.context.scope.spawn(self.clone().sample(held.clone(), place))
            }
            InsertOutcome::Complete if held.incomplete.fetch_sub(1, Relaxed) == 1 => {
                self.context.scope.spawn(self.clone().stage(held.clone()));
            }
            _ => {}
        }
    }

    /// Waits until all samples that are due have begun.
    ///
    /// A hundred links can keep a core too busy to make cut-offs, and without cut-offs they always
    /// will. So frames wait in their sockets, and then take the new cut-offs back with them.
    pub async fn give_way_to_samples(&self) {
        self.sampling.acquire().await.ok();
    }

    async fn sample(self: Arc<Self>, held: Arc<OwnedShard>, place: usize) {
        let _sampling = self.sampling.acquire().await;
        let (context, owner) = (&self.context, self.clone());
        let reservation = context.memory.finishing.reserve(context.sizing().finishing_bytes).await;
        let sampling = context.compute(Activity::Filtering, move || {
            let made = held.lock_tile(place).make_cutoffs(&owner.context, reservation);
            made.unwrap_or_else(|loss| owner.lose(&held, loss));
        });
        sampling.await;
    }
}
