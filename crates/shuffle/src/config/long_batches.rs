//! Sizing the batches of readers that keep partial results: their length, and their memory.
//!
//! Every batch sends a partial result for each cell that it touches, so long batches send least.
//! Short ones end together, and little is read again when one is lost (journal 1380).

use gridshift_grid::Tile;
use gridshift_reduce::{ExchangeOptions, MAX_BLOCKS_PER_BATCH, PartialCosts, TileCosts};
use gridshift_runtime::Capacity;

use super::{
    Batching, Rounds, Sizing,
    sizer::{BATCH_MEMORY_DIVISOR, BATCHES_PER_PERMIT, Candidate, Sizer},
};

/// Batches are long enough to send this many times less than they read, as long as every reader
/// still gets one (journal 054).
const USUAL_GAIN: u64 = 48;
/// The last batches are shorter, so that slow readers delay the end less. They gain this much.
const LAST_BATCHES_GAIN: u64 = 24;
/// Each CPU permit gets this many batches if they keep their gain and [`MIN_BATCH_BYTES`]. A restart
/// loses the batches in progress. A lone node does without: it would be a fifth slower.
const WAVES: u64 = 16;
/// Batches are not made shorter than this for the sake of [`WAVES`].
const MIN_BATCH_BYTES: u64 = 8 << 20;
/// A long batch of this size takes far longer to read than to ask for.
const UNQUEUED_BATCH_BYTES: u64 = 256 << 20;
/// A round has at least this many input chunks if memory is ample, so that one pass over the
/// accumulators serves them all (journal 054).
const MIN_ROUND_INPUTS: u64 = 4;
/// Packed accumulators are unpacked for each round, which costs as much as adding three chunks. So
/// their rounds have this many, as far as those of all threads fit in [`PACKED_ROUND_MEMORY_SHARE`].
const PACKED_ROUND_INPUTS: u64 = 12;
/// The share of a node's memory that such longer rounds may take.
const PACKED_ROUND_MEMORY_SHARE: f64 = 0.375;
/// Memory for partial results is ample if one batch's take a node's memory divided by this, and
/// those of a batch for each thread no more than [`MAX_MEMORY_SHARE`] (journal 049).
const AMPLE_MEMORY_DIVISOR: u64 = 3;
/// The greatest share of a node's memory that the partial results of one batch take.
const MAX_MEMORY_SHARE: f64 = 0.5;
/// The greatest share of a node's memory that they take together with the batch's input chunks.
const MAX_READING_SHARE: f64 = 0.875;
/// Packed partial results get this many times their expected size if memory is ample. Sums of rain
/// take twice as much as those of temperatures.
const PACKED_HEADROOM: f64 = 4.0;
/// Readers keep partial results only if one tile's block takes at most a node's memory divided by
/// this.
const BLOCK_MEMORY_DIVISOR: u64 = 24;
/// Readers keep partial results only if sending them takes at most this share of the input's bytes.
const MAX_SHARE_SENT: f64 = 0.5;
/// About the length of a block in which nothing is flushed, with its header in a frame.
const EMPTY_BLOCK_BYTES: f64 = 200.0;

/// How a tile's time steps pass through its groups. A monthly climatology of 30 years has 12 groups,
/// and 360 *spans* of consecutive time steps that belong to one group.
#[derive(Clone, Copy)]
pub(super) struct GroupOrder {
    groups: u64,
    spans: u64,
}

impl GroupOrder {
    /// The order along the first reduced axis, in the finest of the groupings of `tile`.
    pub fn of(tile: &Tile) -> Self {
        let groups = tile.groups.iter().flatten().next().map_or(1, Vec::len).max(1) as u64;
        let runs = tile.keys.iter().flat_map(|(_, keys)| keys.groups.runs_in(0..keys.groups.len()));
        let spans: u64 = runs.map(|run| if run.step == 0 { 1 } else { run.len }).sum();
        let finer = |a: Self, b: Self| if b.groups > a.groups { b } else { a };
        tile.further.iter().map(Self::of).fold(Self { groups, spans: spans.max(groups) }, finer)
    }

    /// The spans that remain if the time steps are cut into so many `parts`, for each group.
    fn spans_per_group(self, parts: u64) -> f64 {
        (self.spans + parts - 1) as f64 / self.groups as f64
    }

    /// The share of a tile's cells that one of so many `parts` of its time steps touches.
    fn share_touched(self, parts: u64) -> f64 {
        (self.spans_per_group(parts) / parts as f64).min(1.0)
    }
}

impl Sizing {
    /// How many batches a reader on `node` asks for. It queues no large long ones: a slow reader would
    /// still have them when the others have nothing left.
    pub(crate) fn batches_in_hand(&self, node: Capacity) -> u32 {
        let batch_bytes = u64::from(self.batching.min_inputs) * self.reader.stride_bytes;
        if self.batching.has_long_batches() && batch_bytes >= UNQUEUED_BATCH_BYTES {
            node.cpu_permits()
        } else {
            (node.batches_in_flight() + node.queued_batches()).min(gridshift_runtime::knob("HAND", 1e4) as u32)
        }
    }
}

impl Sizer<'_> {
    /// `candidate` with packed partial results, if it has any. They get memory for the worst case if
    /// that is ample, and otherwise as much as they are expected to use.
    pub(super) fn packed(&self, candidate: &Candidate, memory_bytes: u64) -> Option<Candidate> {
        let with_memory = |ppm| {
            let options = ExchangeOptions { partial_memory_ppm: Some(ppm), ..candidate.options };
            Candidate::new(self.task, options, &self.largest_tile)
        };
        candidate.costs.partial?;
        let (least, most) = (with_memory(0), with_memory(u32::MAX));
        let partial = least.costs.partial?;
        let ample_bytes = self.ample_bytes(memory_bytes);
        let batching = self.long_batching(&least, partial, memory_bytes);
        let tiles = self.tiles_per_batch(&least.costs, batching);
        if most.costs.partial?.reader_bytes(tiles) <= ample_bytes {
            return Some(most);
        }
        let (order, [batches, rounds]) = (self.group_order, self.parts_of_tile(batching));
        // A group that does not come back is needed only until the round after its last.
        let share_needed = if order.spans == order.groups {
            (2.0 * order.share_touched(rounds)).min(1.0)
        } else {
            order.share_touched(batches)
        };
        let expected_bytes = (partial.expected_block_bytes * tiles) as f64;
        let needed_bytes = share_needed * expected_bytes;
        let round_bytes = self.round_bytes(batching.max_round_inputs().into());
        let free_bytes = (MAX_READING_SHARE * memory_bytes as f64 - round_bytes as f64)
            .min(MAX_MEMORY_SHARE * memory_bytes as f64)
            - partial.reader_bytes(tiles) as f64;
        let bytes = (ample_bytes as f64).clamp(needed_bytes, PACKED_HEADROOM * needed_bytes);
        Some(with_memory((bytes.min(free_bytes) / expected_bytes * 1e6) as u32))
    }

    /// Batches so long that their partial results are worth sending, and the expected bytes of all
    /// those results. `None` if they do not fit in memory or save too little.
    pub(super) fn long_batches(
        &self,
        candidate: &Candidate,
        partial: PartialCosts,
        memory_bytes: u64,
    ) -> Option<(Batching, u64)> {
        let batching = self.long_batching(candidate, partial, memory_bytes);
        let allowed_bytes = match candidate.options.partial_memory_ppm {
            Some(_) => (MAX_MEMORY_SHARE * memory_bytes as f64) as u64,
            // Unpacked accumulators are made for all groups, though a batch may touch few.
            None if self.group_order.groups > 1 => 0,
            None => self.ample_bytes(memory_bytes),
        };
        let tiles = self.tiles_per_batch(&candidate.costs, batching);
        let fits = partial.reader_bytes(tiles) <= allowed_bytes
            && partial.block_bytes <= memory_bytes / BLOCK_MEMORY_DIVISOR;
        let sent_bytes =
            self.sent_bytes_per_tile(candidate.options, batching, partial) * self.tiles as f64;
        let pays = sent_bytes <= self.selected_bytes as f64 * MAX_SHARE_SENT;
        (fits && pays).then_some((batching, sent_bytes as u64))
    }

    /// The most tiles that one batch has a partial result for.
    pub(super) fn tiles_per_batch(&self, costs: &TileCosts, batching: Batching) -> u64 {
        // With feedback, inputs are read in a random order.
        let span = if costs.feedback.is_some() { self.inputs } else { batching.max_inputs.into() };
        self.task.sub_shuffle.max_tiles_of_consecutive(span)
    }

    /// The memory that the partial results of each batch may take without leaving a thread idle.
    fn ample_bytes(&self, memory_bytes: u64) -> u64 {
        let share = MAX_MEMORY_SHARE / f64::from(self.gang.node.threads);
        (memory_bytes / AMPLE_MEMORY_DIVISOR).min((share * memory_bytes as f64) as u64)
    }

    /// Long batches, which are read in rounds like the short ones.
    fn long_batching(
        &self,
        Candidate { costs, options, .. }: &Candidate,
        partial: PartialCosts,
        memory_bytes: u64,
    ) -> Batching {
        let short = self.short_batches(costs, memory_bytes);
        let (permits, short_inputs) = (self.gang.node.cpu_permits(), u64::from(short.max_inputs));
        let mut inputs = self.inputs.div_ceil(self.batch_count(partial)).max(short_inputs);
        // Each round is a pass over the partial results, which may be larger than an input.
        let affordable =
            memory_bytes / (BATCH_MEMORY_DIVISOR * u64::from(permits)) / self.input_bytes();
        let packed_round =
            options.partial_memory_ppm.filter(|_| costs.values.is_none()).map_or(0, |_| {
                let share = PACKED_ROUND_MEMORY_SHARE / f64::from(self.gang.node.threads);
                let fits =
                    |&round: &u64| self.round_bytes(round) as f64 <= share * memory_bytes as f64;
                (1..=PACKED_ROUND_INPUTS).rfind(fits).unwrap_or(0)
            });
        let round = MIN_ROUND_INPUTS.min(affordable).max(packed_round);
        let round = round.min(inputs).max(short_inputs) as u32;
        let rounds = if costs.values.is_some() || partial.may_flush {
            // Half of the blocks are left for the first rounds, which are shorter with feedback.
            inputs = inputs.min(u64::from(round) * u64::from(MAX_BLOCKS_PER_BATCH / 2));
            // A batch has two rounds in flight before feedback comes, so each is half a short batch.
            let min_inputs =
                if costs.feedback.is_some() { short.min_inputs.div_ceil(2) } else { round };
            Rounds::SendEach { min_inputs, max_inputs: round }
        } else {
            Rounds::SendLast { inputs: round }
        };
        let wave = self.gang.width * permits;
        // With one wave, shorter batches at the end would only make a second, of few readers.
        // The threads of a lone node are equally fast. With feedback, each batch begins with short rounds.
        let last_inputs = if self.gang.width > 1
            && costs.feedback.is_none()
            && self.inputs > inputs * u64::from(wave)
        {
            self.inputs / self.batches_with_gain(LAST_BATCHES_GAIN, partial).max(1)
        } else {
            inputs
        };
        Batching {
            min_inputs: last_inputs.clamp(round.into(), inputs) as u32,
            max_inputs: inputs as u32,
            batches_in_flight: wave,
            ramps_up: false,
            rounds,
        }
    }

    /// The number of batches, before the last ones are shortened.
    fn batch_count(&self, partial: PartialCosts) -> u64 {
        let (width, permits) =
            (u64::from(self.gang.width), u64::from(self.gang.node.cpu_permits()));
        let wanted = self.batches_with_gain(USUAL_GAIN, partial);
        // A last wave of batches that used only some of the CPU permits would leave the others idle.
        let wave = width * permits;
        let permit_bytes = self.inputs * self.chunk_bytes / wave;
        let max_waves = (permit_bytes / MIN_BATCH_BYTES)
            .clamp(BATCHES_PER_PERMIT, if width > 1 { WAVES } else { BATCHES_PER_PERMIT })
            .max(permit_bytes / self.gang.tuning.long_batch_bytes);
        if self.max_tile_inputs <= wanted.max(2) {
            // A tile gets no more partial results than it has inputs, however many batches there are.
            max_waves * wave
        } else if wanted > wave {
            (wanted / wave).min(max_waves) * wave
        } else if width == 1 && 4 * wanted.max(1) < permits {
            // A lone node sends nothing over the network, and daily sums would use one core (journal 166).
            wave
        } else {
            wanted.max(width)
        }
    }

    /// The most batches that add at most the input divided by `gain` to what must be sent anyway.
    fn batches_with_gain(&self, gain: u64, partial: PartialCosts) -> u64 {
        let GroupOrder { groups, spans } = self.group_order;
        let layers = self.tile_layers();
        let group_bytes = (partial.expected_block_bytes * self.tiles / layers / groups).max(1);
        let sent_groups = self.selected_bytes / gain / group_bytes;
        // A batch sends each group at most once. It also cuts at most one span in two.
        (sent_groups / groups).max(sent_groups.saturating_sub(layers * (spans - groups)))
    }

    /// How many tiles the inputs pass through one after another, as along time for daily means.
    fn tile_layers(&self) -> u64 {
        self.tiles / self.task.sub_shuffle.max_tiles_of_consecutive(1).max(1)
    }

    /// How many batches, and how many rounds, have inputs of one tile.
    fn parts_of_tile(&self, batching: Batching) -> [u64; 2] {
        let batches = u64::from(batching.batches(self.inputs as u32));
        let rounds = self.inputs.div_ceil(batching.max_round_inputs().into()).max(batches);
        let layers = self.tile_layers();
        [batches, rounds].map(|parts| (1 + (parts - 1) / layers).min(self.max_tile_inputs.max(1)))
    }

    /// A guess at what all batches send of their partial results for one tile.
    fn sent_bytes_per_tile(
        &self,
        options: ExchangeOptions,
        batching: Batching,
        partial: PartialCosts,
    ) -> f64 {
        let (order, [batches, rounds]) = (self.group_order, self.parts_of_tile(batching));
        let tile_bytes = partial.expected_block_bytes as f64;
        let kept_bytes =
            tile_bytes * options.partial_memory_ppm.map_or(1.0, |ppm| f64::from(ppm) / 1e6);
        let batch_bytes = tile_bytes * order.share_touched(batches);
        let empty_bytes = if partial.may_flush { rounds as f64 * EMPTY_BLOCK_BYTES } else { 0.0 };
        if batch_bytes <= kept_bytes {
            return empty_bytes + batches as f64 * batch_bytes;
        }
        // A group is flushed after each of its spans, and what does not fit of it after each round.
        let excess_bytes = (tile_bytes / order.groups as f64 - kept_bytes).max(0.0);
        let flushed = tile_bytes * order.spans_per_group(batches) + rounds as f64 * excess_bytes;
        empty_bytes + flushed.min(rounds as f64 * tile_bytes * order.share_touched(rounds))
    }

    /// About the memory for a round of so many `inputs`, stored and decoded.
    fn round_bytes(&self, inputs: u64) -> u64 {
        let memory = self.source.read_memory(inputs as usize, self.chunk_bytes);
        let stored_bytes = memory.fetch.and_then(|fetch| fetch.stored_stride_bytes).unwrap_or(0);
        inputs * (self.chunk_bytes + stored_bytes) + memory.scratch_bytes + memory.heap_bytes
    }
}
