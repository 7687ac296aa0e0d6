//! Reading a batch, and sending each owner what it is owed.
//!
//! ```text
//!   turn ► room ► read ─┬─ values, sieved if the tile has cut-offs ─┬► frames ► owners
//!                  ▲    └─ fold ─┬─ accumulators ───────────────────┘
//!                  └─────────────┘
//! ```
//!
//! A reader makes no promise that its frames arrive. Owners know what they lack.

mod dock;
mod sieves;

use std::{collections::BTreeMap, sync::Arc};

use gridshift_grid::{Input, Region};
use gridshift_reduce::{Chunk, Fold, Packed};
use tokio::sync::watch;

use self::{
    dock::{Dock, Load, Ticket},
    sieves::{Sieves, Yield},
};
use crate::{
    Peer, Wait,
    budget::{Buffer, Room},
    desk::Desk,
    frame::{Frame, Header, Label},
    owner::Owner,
    protocol::{Read, Routes, Tenure},
    receipts::{Tally, stamp},
};

pub(crate) struct Reader {
    desk: Arc<Desk>,
    /// Frames for this node go to its owner without touching a socket.
    owner: Arc<Owner>,
    routes: watch::Sender<Arc<Routes>>,
    /// `None` if there was no room to keep cut-offs.
    sieves: Option<Sieves>,
    dock: Dock,
}

/// One batch in memory.
struct Batch {
    number: u32,
    /// The inputs now in `buffer`: all of the batch's, unless it is being folded.
    /// Each comes with its stamp.
    inputs: Vec<(Input, u64)>,
    buffer: Buffer,
    bench: Option<Bench>,
    /// In the order of sending, which keeps each owner's parcels together.
    debts: Vec<Debt>,
    sent: usize,
}

/// What is used again for each parcel, and so stays in the cache.
struct Bench {
    /// Where it is packed before it is squeezed. Empty if none is.
    parcel: Buffer,
    /// Where its tile's cut-offs are restored.
    cutoffs: Buffer,
}

/// What a batch owes one tile.
struct Debt {
    tile: u32,
    tenure: usize,
    /// Places among the inputs that are read, ascending.
    pieces: Vec<u32>,
    fold: Option<Fold>,
    stamps: u64,
}

impl Reader {
    pub fn new(desk: Arc<Desk>, owner: Arc<Owner>) -> Self {
        let (sizing, budgets) = (desk.sizing(), &desk.site.budgets);
        // Where memory must stand in for scratch, the shards need it more.
        let kept_bytes = if budgets.scratch.capacity() < sizing.shard_bytes {
            2 * sizing.shard_bytes
        } else {
            0
        };
        let room = budgets.memory.take(sizing.sieves_bytes, kept_bytes).filter(|_| sizing.sieve);
        let sieves = room.map(|room| Sieves::new(budgets.recycler.buffer(room, 0)));
        Self { desk, owner, routes: watch::Sender::default(), sieves, dock: Dock::default() }
    }

    pub fn follow(&self, routes: Arc<Routes>) {
        self.routes.send_replace(routes);
    }

    pub fn start(self: &Arc<Self>, read: Read) {
        if let Some(ticket) = Ticket::issue(&self.desk.outbox, read.batch) {
            self.desk.scope.spawn(self.clone().serve(read, ticket));
        }
    }

    async fn serve(self: Arc<Self>, read: Read, ticket: Arc<Ticket>) {
        let (desk, budgets) = (&self.desk, &self.desk.site.budgets);
        budgets.precedence.give_way(&desk.rank).await;
        self.dock.expect();
        if let Err(error) = self.read(read, &ticket).await {
            desk.outbox.give_up(error);
        }
        let enough_bytes =
            if budgets.memory.is_claimed() { 0 } else { desk.sizing().frame_target_bytes / 2 };
        let Some(mut loads) = self.dock.packed(enough_bytes) else {
            desk.outbox.tell(|notes| notes.held_back.insert(ticket.batch));
            return;
        };
        // Each reader begins with another owner.
        let first = (ticket.batch as usize).checked_rem(loads.len()).unwrap_or(0);
        loads.rotate_left(first);
        for mut load in loads {
            load.tickets.push(ticket.clone());
            self.dispatch(load).await;
        }
    }

    /// Reads a batch, and packs all that it owes.
    async fn read(
        self: &Arc<Self>,
        read: Read,
        ticket: &Arc<Ticket>,
    ) -> gridshift_store::Result<()> {
        let (desk, sizing) = (&self.desk, self.desk.sizing());
        let _turn = desk.site.budgets.turns.take(&desk.rank).await;
        // Not shown as a wait: an earlier batch has the room, and shows what it is held up by.
        let room = desk.reading.take(sizing.reading_bytes).await;

        let routes = self.routes.borrow().clone();
        let loading = self.load_warily(read, routes.clone(), room);
        let mut batch = desk.outbox.wait(Wait::Store, desk.site.drag.during(loading)).await?;

        while let Some(debt) = batch.debts.get(batch.sent) {
            let mut load = self.frame_for(&routes.tenures[debt.tenure]).await;
            load.tickets.push(ticket.clone());
            let (reader, routes) = (self.clone(), routes.clone());
            let packing = desk.scope.blocking(move || {
                reader.pack(&mut batch, &routes, &mut load.frame);
                (batch, load)
            });
            (batch, load) = desk.site.drag.during(packing).await;
            let is_full = load.frame.parcel_bytes() >= sizing.frame_target_bytes;
            if let Some(load) = self.dock.keep(load, is_full) {
                self.dispatch(load).await;
            }
        }
        Ok(())
    }

    /// Loads a batch, and leaves a trail meanwhile if the leader wants one.
    async fn load_warily(
        self: &Arc<Self>,
        read: Read,
        routes: Arc<Routes>,
        room: Room,
    ) -> gridshift_store::Result<Batch> {
        let (desk, reader, Read { batch, wary, .. }) = (&self.desk, self.clone(), &read);
        let (inputs, wary) = (desk.batches.inputs(*batch), *wary);
        let loading = desk.scope.blocking(move || reader.load(&read, &routes, room));
        if !wary {
            return loading.await;
        }
        let quarry = (desk.attempt.job, desk.sub_shuffle().index);
        desk.site.trails.during(quarry, desk.scope.host().random(), inputs, loading).await
    }

    /// Reads the inputs of a batch, and folds them if the attempt does.
    fn load(&self, read: &Read, routes: &Routes, mut room: Room) -> gridshift_store::Result<Batch> {
        let (desk, sizing) = (&self.desk, self.desk.sizing());
        let (numbers, debts) = self.debts(read, routes);
        let wanted = read.repair.then(|| self.hull(&debts)).flatten();
        let recycler = &desk.site.budgets.recycler;
        let bench = Some(Bench {
            parcel: recycler.carve(&mut room, if sizing.squeeze { sizing.frame_bytes } else { 0 }),
            cutoffs: recycler.carve(&mut room, sizing.cutoff_bytes),
        });
        let buffer =
            recycler.buffer(room, sizing.read_inputs as usize * sizing.stride_bytes as usize);
        let mut batch =
            Batch { number: read.batch, inputs: Vec::new(), buffer, bench, debts, sent: 0 };
        if batch.debts.is_empty() {
            return Ok(batch);
        }
        let step = sizing.read_inputs as usize;
        for (round, numbers) in numbers.chunks(step).enumerate() {
            let inputs: Vec<_> = numbers.iter().map(|&n| self.input(n, wanted.as_ref())).collect();
            let stride = sizing.stride_bytes as usize;
            let versions = desk.source.read(&inputs, &mut batch.buffer, stride)?;
            let elements: u64 = inputs.iter().map(|input| input.region.elements()).sum();
            let mut notes = desk.outbox.notes();
            notes.costs.input_chunks += inputs.len() as u64;
            notes.costs.bytes_read += elements * self.element_bytes() as u64;
            drop(notes);

            let stamps = numbers.iter().zip(versions).map(|(&n, version)| stamp(n, version));
            batch.inputs = inputs.into_iter().zip(stamps).collect();
            if sizing.fold {
                let mut debts = std::mem::take(&mut batch.debts);
                for debt in &mut debts {
                    let chunks = self.chunks(&batch, debt, round * step);
                    let tile = || desk.kernel.fold(&desk.sub_shuffle().tile(debt.tile));
                    debt.fold.get_or_insert_with(tile).add(&chunks);
                }
                batch.debts = debts;
            }
        }
        Ok(batch)
    }

    /// The smallest box around the tiles of `debts`. An owner's tiles are neighbours, so what is
    /// lost with it is a band of rows.
    fn hull(&self, debts: &[Debt]) -> Option<Region> {
        let regions = debts.iter().map(|debt| self.desk.sub_shuffle().tile(debt.tile).region);
        regions.reduce(|hull, region| hull.hull(&region))
    }

    fn input(&self, number: u32, wanted: Option<&Region>) -> Input {
        let input = self.desk.sub_shuffle().input(number);
        match wanted {
            Some(wanted) => self.desk.source.narrow(input, wanted),
            None => input,
        }
    }

    /// The inputs to read, and the tiles that they serve. Each reader begins with another owner.
    fn debts(&self, read: &Read, routes: &Routes) -> (Vec<u32>, Vec<Debt>) {
        let sub_shuffle = self.desk.sub_shuffle();
        let mut tenure_of = vec![None; sub_shuffle.shards() as usize];
        for (index, tenure) in routes.tenures.iter().enumerate() {
            let wanted = |shard| read.shards.as_ref().is_none_or(|s| s.contains(shard));
            for &shard in tenure.shards.iter().filter(|shard| wanted(shard)) {
                tenure_of[shard as usize] = Some(index);
            }
        }
        let tenure_of = |tile| tenure_of[sub_shuffle.shard_of(tile) as usize];
        let mut inputs = self.desk.batches.inputs(read.batch).to_vec();
        if read.repair {
            inputs.retain(|&input| sub_shuffle.tiles_of(input).any(|t| tenure_of(t).is_some()));
        }
        let mut pieces: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
        for (place, &input) in inputs.iter().enumerate() {
            for tile in sub_shuffle.tiles_of(input) {
                pieces.entry(tile).or_default().push(place as u32);
            }
        }
        let owed = pieces.into_iter().filter_map(|(tile, pieces)| {
            let tenure = tenure_of(tile)?;
            Some(Debt { tile, tenure, pieces, fold: None, stamps: 0 })
        });
        let mut debts: Vec<_> = owed.collect();
        debts.sort_by_key(|debt| (debt.tenure + read.batch as usize) % routes.tenures.len());
        (inputs, debts)
    }

    /// The chunks in memory that `debt` needs, of which the first has place `first` in the batch.
    /// They are added to the debt's stamps.
    fn chunks<'a>(&self, batch: &'a Batch, debt: &mut Debt, first: usize) -> Vec<Chunk<'a>> {
        let loaded = debt.pieces.iter().filter_map(|&place| {
            let at = (place as usize).checked_sub(first)?;
            let (input, stamp) = batch.inputs.get(at)?;
            debt.stamps = debt.stamps.wrapping_add(*stamp);
            let len = input.region.elements() as usize * self.element_bytes();
            let bytes = &batch.buffer[at * self.desk.sizing().stride_bytes as usize..][..len];
            Some(Chunk { region: &input.region, bytes })
        });
        loaded.collect()
    }

    fn element_bytes(&self) -> usize {
        self.desk.attempt.task.encoding.dtype.bytes()
    }

    /// A frame that is waiting for `tenure`, or a new one once there is room.
    async fn frame_for(&self, tenure: &Tenure) -> Load {
        if let Some(load) = self.dock.take(tenure.number) {
            return load;
        }
        let (desk, bytes) = (&self.desk, self.desk.sizing().frame_room_bytes());
        let (room, may_wait) = match desk.site.budgets.spare_room(bytes) {
            Some(room) => (room, true),
            None => (desk.outbox.wait(Wait::Network, desk.outbound.take(bytes)).await, false),
        };
        let (attempt, reader) = (desk.attempt.id.0, desk.site.me.id.0);
        let header =
            Header { attempt, reader, sieves: self.sieves.is_some().into(), ..Header::default() };
        let frame = Frame::new(desk.frame_buffer(room), header);
        Load {
            frame,
            owner: tenure.owner.clone(),
            tenure: tenure.number,
            tickets: Vec::new(),
            may_wait,
        }
    }

    /// Waits for a place in the window, and lets `load` go its way.
    async fn dispatch(self: &Arc<Self>, load: Load) {
        let (reader, window) = (self.clone(), self.desk.site.budgets.window.clone());
        let permit = self.desk.outbox.wait(Wait::Network, window.acquire_owned()).await;
        self.desk.scope.spawn(async move {
            let Load { frame, owner, tenure, tickets, .. } = load;
            reader.desk.outbox.wait(Wait::Network, reader.send(&owner, tenure, frame)).await;
            drop((permit, tickets));
        });
    }

    /// Fills `frame` with the next debts, as long as they belong to one tenure.
    fn pack(&self, batch: &mut Batch, routes: &Routes, frame: &mut Frame) {
        let desk = &self.desk;
        let mut debts = std::mem::take(&mut batch.debts);
        let mut bench = batch.bench.take().expect("it is put back after each frame");
        let owed_to = debts[batch.sent].tenure;
        let tenure = &routes.tenures[owed_to];
        // On one machine a reduction gains no time by it, and expands whole tiles into more memory.
        let squeezes = desk.sizing().squeeze
            && (desk.attempt.task.reduce.is_empty()
                || !tenure.owner.shares_host_with(&desk.site.me));
        while frame.parcel_bytes() < desk.sizing().frame_target_bytes
            && let Some(debt) = debts.get_mut(batch.sent).filter(|debt| debt.tenure == owed_to)
        {
            frame.push(|out| {
                let Bench { parcel, cutoffs } = &mut bench;
                let packed = if let Some(fold) = debt.fold.take() {
                    fold.pack(batch.number, out)
                } else if squeezes {
                    let packed = self.pack_values(batch, debt, tenure.number, cutoffs, parcel);
                    Packed { len: self.squeeze(&parcel[..packed.len], out), ..packed }
                } else {
                    self.pack_values(batch, debt, tenure.number, cutoffs, out)
                };
                let (elements, valid) = (packed.elements, packed.valid);
                let (tile, len) = (debt.tile, packed.len as u64);
                let tally = Tally { elements, valid, stamps: debt.stamps };
                Label { tenure: tenure.number, tile, batch: batch.number, len, tally }
            });
            batch.sent += 1;
        }
        (batch.debts, batch.bench) = (debts, Some(bench));
    }

    /// Writes `parcel`, squeezed if that is worth it, and returns the length.
    fn squeeze(&self, parcel: &[u8], out: &mut [u8]) -> usize {
        self.desk.kernel.squeeze(parcel, out).unwrap_or_else(|| {
            out[..parcel.len()].copy_from_slice(parcel);
            parcel.len()
        })
    }

    fn pack_values(
        &self,
        batch: &Batch,
        debt: &mut Debt,
        tenure: u64,
        cutoffs: &mut [u8],
        out: &mut [u8],
    ) -> Packed {
        let tile = self.desk.sub_shuffle().tile(debt.tile);
        let abridged = self.sieves.as_ref().and_then(|sieves| sieves.of(debt.tile, tenure));
        let cutoffs = abridged.and_then(|it| self.desk.kernel.restore(&tile, &it, cutoffs));
        let chunks = self.chunks(batch, debt, 0);
        let packed = self.desk.kernel.pack(&tile, batch.number, &chunks, cutoffs, out);
        if let Some(sieves) = self.sieves.as_ref().filter(|_| cutoffs.is_some()) {
            let (pieces, sent_bytes) = (chunks.len() as u64, packed.len as u64);
            let whole_bytes = packed.elements * self.element_bytes() as u64;
            sieves.note(debt.tile, Yield { pieces, whole_bytes, sent_bytes });
        }
        packed
    }

    /// Sends `frame`, unless its tenure ends first.
    async fn send(&self, owner: &Peer, tenure: u64, mut frame: Frame) {
        let (desk, site) = (&self.desk, &self.desk.site);
        let mut routes = self.routes.subscribe();
        // Few peers with many cores need several links each to keep the cores busy.
        let lanes =
            (site.budgets.capacity.threads as usize).div_ceil(routes.borrow().tenures.len().max(1));
        let len = frame.bytes().len() as u64;
        let _awaiting = site.drag.awaiting(owner.id, len);
        let delivery = async {
            if owner.id == site.me.id {
                return Ok(self.owner.accept(frame).await);
            }
            frame.close();
            let longest_answer = 2 * desk.sizing().frame_bytes;
            site.links.deliver(desk.scope.host(), owner, lanes, &frame, longest_answer).await
        };
        let ended = routes.wait_for(|routes| routes.tenures.iter().all(|t| t.number != tenure));
        let delivered = tokio::select! {
            biased;
            _ = ended => return,
            delivered = delivery => delivered,
        };
        match delivered {
            Ok(cutoffs) => {
                desk.outbox.notes().costs.bytes_sent += len;
                if let Some(sieves) = &self.sieves {
                    sieves.learn(cutoffs);
                }
            }
            Err(error) => {
                tracing::debug!(owner = %owner.id, %error, "a frame was not delivered");
                site.note_failure(owner.id, &error);
                desk.outbox.tell(|notes| notes.cannot_reach.insert(owner.id));
            }
        }
    }
}
