//! Which input chunks a batch reads, and which tiles they go to.

use gridshift_formats::Wanted;
use gridshift_grid::{Input, Region};

use super::{
    context::ReaderContext,
    log::Keeps,
    routes::Routes,
    tile_runs::{Destination, TileRun, rotate_left, tile_runs},
};
use crate::{config::Round, wire::ReadRequest};

/// The inputs that are read for one batch, round by round.
pub(super) struct BatchInputs {
    /// The inputs' numbers in the sub-shuffle.
    numbers: Vec<u32>,
    /// No round is empty.
    pub rounds: Vec<Round>,
    /// No element outside this region is used.
    wanted: Region,
    /// Whether the batch is read again after a loss, for the lost tiles alone.
    is_repair: bool,
    /// The blocks that no owner lacks, and that are made for the log all the same.
    fills_log: Keeps,
    /// Whether the inputs are only decoded, and go to no tile.
    pub is_trial: bool,
    /// Whether the inputs are decoded in a child process.
    pub is_suspect: bool,
}

impl BatchInputs {
    /// The inputs that `read` needs. After a loss this goes through all their tiles, and so blocks.
    /// If the log `keeps` all, a batch is read whole again: the reader that kept it is lost.
    pub fn new(context: &ReaderContext, read: &ReadRequest, routes: &Routes, keeps: Keeps) -> Self {
        // Where feedback has failed, a repair reads what the logs have already.
        let has_failed = routes.table.ownerships.iter().any(|ownership| !ownership.uses_feedback);
        let fills_log = Keeps { all: keeps.all && !has_failed, ..keeps };
        let (sub_shuffle, all) = (context.sub_shuffle(), context.batches.inputs(read.batch));
        let destination_of = read.repair.then(|| destination_of_shards(read, routes, fills_log));
        let is_needed = |&input: &u32| match &destination_of {
            Some(of) => {
                sub_shuffle.tiles_of(input).any(|tile| of(sub_shuffle.shard_of(tile)).is_some())
            }
            None => true,
        };
        let (mut numbers, mut rounds) = (Vec::new(), Vec::new());
        let unread = context.batches.rounds(read.batch).skip(read.first_round as usize);
        for Round { number, positions } in unread {
            let start = numbers.len();
            numbers.extend(all[positions].iter().copied().filter(is_needed));
            if numbers.len() > start {
                rounds.push(Round { number, positions: start..numbers.len() });
            }
        }
        let mut inputs = Self {
            numbers,
            rounds,
            wanted: sub_shuffle.region(),
            is_repair: read.repair,
            fills_log,
            is_trial: false,
            is_suspect: read.is_suspect,
        };
        if read.repair {
            // An owner's tiles are neighbours, so what was lost with it is usually a band of rows.
            let tiles = inputs.routes(context, read, routes).into_iter().flat_map(|run| run.tiles);
            let regions = tiles.map(|tile| sub_shuffle.tile(tile).region);
            inputs.wanted =
                regions.reduce(|hull, region| hull.hull(&region)).unwrap_or(inputs.wanted);
        }
        inputs
    }

    /// All inputs of the batch of `read`, to find out whether its store answers again.
    pub fn for_trial(context: &ReaderContext, read: &ReadRequest) -> Self {
        let numbers = context.batches.inputs(read.batch);
        let len = context.sizing().batching.max_round_inputs() as usize;
        let round =
            |start: usize| Round { number: 0, positions: start..numbers.len().min(start + len) };
        Self {
            numbers: numbers.to_vec(),
            rounds: (0..numbers.len()).step_by(len).map(round).collect(),
            wanted: context.sub_shuffle().region(),
            is_repair: false,
            fills_log: Keeps::default(),
            is_trial: true,
            is_suspect: read.is_suspect,
        }
    }

    /// The numbers of the inputs of the round with this `index`.
    pub fn numbers_in(&self, index: usize) -> &[u32] {
        &self.numbers[self.rounds[index].positions.clone()]
    }

    /// The inputs of the round with this `index`.
    pub fn round(&self, context: &ReaderContext, index: usize) -> Vec<Input> {
        self.numbers_in(index).iter().map(|&number| context.sub_shuffle().input(number)).collect()
    }

    /// The elements that are fetched and decoded of a round's `inputs`.
    pub fn wanted(&self, context: &ReaderContext, inputs: &[Input]) -> Wanted {
        // All that is selected of an input is hashed or counted, though a repair sends less of it.
        let needs_selected = self.is_repair
            && (context.attempt.counts_missing_values()
                || inputs.iter().any(|input| context.source.is_partly_filled(input)));
        if needs_selected {
            (&context.sub_shuffle().region()).into()
        } else {
            (&self.wanted).into()
        }
    }

    /// How many elements of `input` count as read. Those are all, as in the plan, unless a repair has
    /// read only a part.
    pub fn elements_read(&self, context: &ReaderContext, input: &Input, wanted: &Wanted) -> u64 {
        let part =
            (self.is_repair && context.source.reads_parts()).then(|| wanted.hull(&input.region));
        part.flatten().as_ref().unwrap_or(&input.region).elements()
    }

    /// The tiles that get blocks, grouped by ownership. Each batch begins with another owner, so
    /// that readers do not all send to the same one at once.
    pub fn routes(
        &self,
        context: &ReaderContext,
        read: &ReadRequest,
        routes: &Routes,
    ) -> Vec<TileRun> {
        let destination_of = destination_of_shards(read, routes, self.fills_log);
        let mut runs = tile_runs(context.sub_shuffle(), &self.numbers, destination_of);
        let ownerships = &routes.table.ownerships;
        if ownerships.len() == 1 && !context.sizing().exchange.uses_feedback {
            // Likewise with another tile. All tiles need new pages at about the same time, and in one
            // order all threads would queue behind the one that faults those in (journal 2002).
            let tiles: usize = runs.iter().map(|run| run.tiles.len()).sum();
            let turn = u64::from(read.batch.reverse_bits()) * tiles as u64;
            rotate_left(&mut runs, (turn >> u32::BITS) as u32);
        }
        let first = (read.batch as usize).checked_rem(ownerships.len());
        let first = first.map_or(0, |first| ownerships[first].number);
        runs.sort_by_key(|run| (run.destination.ownership < first, run.destination));
        runs
    }
}

/// Maps a shard to whom its blocks of `read` are written for, if any are.
fn destination_of_shards(
    read: &ReadRequest,
    routes: &Routes,
    keeps: Keeps,
) -> impl Fn(u32) -> Option<Destination> {
    move |shard| {
        let ownership = routes.of_shard(shard)?;
        let has_owner = routes.ownership(ownership).is_some();
        let lacks = has_owner && !read.complete.contains(&ownership);
        let fills_log = if has_owner { keeps.all } else { keeps.waiting };
        Some(Destination { ownership, lacks }).filter(|_| lacks || fills_log)
    }
}
