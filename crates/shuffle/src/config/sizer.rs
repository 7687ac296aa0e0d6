//! Working out a [`Sizing`]: batches first, then frames, then what owners need.

use gridshift_formats::Source;
use gridshift_grid::Tile;
use gridshift_reduce::{Kernel, output_arrays};
use gridshift_runtime::size_class;
use gridshift_tuning::tuning;

use super::{BATCHES_IN_MEMORY, BATCHES_PER_TURN, Gang, KIB, LEAST_OWED_BYTES, MIB, Sizing};
use crate::{
    Task,
    config::Batching,
    owner::{ShardBuffers, StreamMemory, spill_range_bytes},
    wire::frame,
};

/// Cut-offs cost a reader as much as an input or two, so it must read this many for a tile.
const INPUTS_WORTH_SIEVING: u64 = 12;
/// In a gang wider than this, messages cost enough for batches to be enlarged on their account.
const FEW_OWNERS: u64 = 8;
const MOST_BATCH_INPUTS: u64 = 1024;

/// What a reader spends on a tile's cut-offs besides their values.
const SIEVE_ENTRY_BYTES: u64 = 160;

// An owner's ledger holds so much for each of these.
const TILE_ENTRY_BYTES: u64 = 512;
const RUN_ENTRY_BYTES: u64 = 48;
/// Most of this is for the member that comes to lead: the input's version, and its manifest's text.
const INPUT_ENTRY_BYTES: u64 = 96;

/// The facts that a [`Sizing`] is worked out from.
pub(super) struct Sizer<'a> {
    task: &'a Task,
    source: &'a dyn Source,
    gang: Gang,
    kernel: Kernel,
    largest: Tile,
    most_pieces: u64,
    inputs: u64,
    tiles: u64,
    chunk_bytes: u64,
}

impl<'a> Sizer<'a> {
    pub fn new(task: &'a Task, source: &'a dyn Source, gang: Gang) -> Self {
        let sub_shuffle = &task.sub_shuffle;
        let pieces = (0..sub_shuffle.tiles()).map(|tile| sub_shuffle.input_box(tile).elements());
        Self {
            task,
            source,
            gang,
            kernel: task.kernel(gang.is_on_one_machine),
            largest: sub_shuffle.largest_tile(),
            most_pieces: pieces.max().unwrap_or(0),
            inputs: sub_shuffle.inputs().into(),
            tiles: sub_shuffle.tiles().into(),
            chunk_bytes: sub_shuffle.largest_input_elements() * task.encoding.dtype.bytes() as u64,
        }
    }

    /// Each part takes a modest share of `memory_bytes`, or the least that it can work in.
    pub fn cut(&self, memory_bytes: u64, thrifty: bool) -> Sizing {
        let mut sizing = self.cut_readers(memory_bytes, thrifty, self.gang.cutoffs);
        // Batches and estimates depend on sieving, so they are cut again if it cannot be done.
        if sizing.cutoff_bytes > sizing.frame_bytes {
            sizing = self.cut_readers(memory_bytes, thrifty, false);
        }
        self.cut_owners(&mut sizing, memory_bytes);
        sizing
    }

    fn cut_readers(&self, memory_bytes: u64, thrifty: bool, may_sieve: bool) -> Sizing {
        let mut sizing = Sizing {
            thrifty,
            sieve: may_sieve,
            is_on_one_machine: self.gang.is_on_one_machine,
            stride_bytes: self.chunk_bytes.next_multiple_of(64),
            piece_elements: self.task.sub_shuffle.largest_piece_elements(),
            ..Sizing::default()
        };
        self.cut_batches(&mut sizing, memory_bytes);
        if let Some(folding) = self.folding(&sizing, memory_bytes) {
            sizing = folding;
        }
        sizing.batches = sizing.batching.batches(self.inputs as u32);
        self.cut_frames(&mut sizing, memory_bytes);
        sizing
    }

    /// The input that a batch should have for each owner, before it is sieved or squeezed.
    fn owed_bytes(&self) -> u64 {
        let sends_values = self.kernel.fold_bytes(&self.largest).is_none();
        if sends_values && u64::from(self.gang.width) > FEW_OWNERS { 3 * MIB } else { MIB }
    }

    fn cut_batches(&self, sizing: &mut Sizing, memory_bytes: u64) {
        let (width, turns) = (u64::from(self.gang.width), u64::from(self.gang.node.cpu_permits()));
        let first = self.task.sub_shuffle.tile(0);
        sizing.sieve &= self.most_pieces >= INPUTS_WORTH_SIEVING * width
            && !self.kernel.cutoff_stages(&first, self.task.draws(&first, 0)).is_empty();

        // A batch should fill a frame for every owner, yet leave enough batches for every reader.
        let full_frames = (width * self.owed_bytes()).clamp(8 * MIB, 512 * MIB);
        let balanced =
            (self.inputs * self.chunk_bytes / (width * turns * BATCHES_PER_TURN)).max(MIB);
        let mut affordable = (memory_bytes / (8 * turns.min(4))).max(256 * KIB);
        if width > FEW_OWNERS {
            // All turns may take the part together, or each alone if frames would be too small.
            let part = memory_bytes / BATCHES_IN_MEMORY;
            let needed = width * LEAST_OWED_BYTES + self.chunk_bytes / 2;
            affordable = affordable.max(part / turns).max(needed.min(part));
        }
        let batch_bytes = full_frames.min(balanced).min(affordable);
        let inputs = (batch_bytes / self.chunk_bytes).clamp(1, self.inputs.min(MOST_BATCH_INPUTS));

        sizing.batching = Batching {
            least: (MIB / self.chunk_bytes).clamp(1, inputs) as u32,
            most: inputs as u32,
            batches_in_flight: self.gang.width * self.gang.node.batches_in_flight(),
            ramps_up: sizing.sieve,
        };
        self.size_rounds(sizing, inputs);
        let selected = self.task.sub_shuffle.elements() * self.task.encoding.dtype.bytes() as u64;
        // A sieve lets about three tenths through.
        sizing.sent_bytes = if sizing.sieve { selected * 3 / 10 } else { selected };
    }

    /// Sets the memory for reading so many `inputs` at once.
    fn size_rounds(&self, sizing: &mut Sizing, inputs: u64) {
        sizing.read_inputs = inputs as u32;
        let memory = self.source.read_memory(inputs as usize, self.chunk_bytes);
        sizing.read_memory = memory;
        sizing.fetching_bytes = memory.fetch.map_or(0, |fetch| {
            let stride_bytes = fetch.stored_stride_bytes.unwrap_or(sizing.stride_bytes);
            size_class(inputs * stride_bytes) + fetch.heap_bytes
        });
        sizing.reading_bytes = size_class(sizing.decoded_bytes())
            + size_class(memory.scratch_bytes)
            + memory.heap_bytes;
    }

    /// The same with folding at the readers, if that fits and at least halves what is sent.
    fn folding(&self, plain: &Sizing, memory_bytes: u64) -> Option<Sizing> {
        let fold_bytes = self.kernel.fold_bytes(&self.largest)?.checked_mul(self.tiles)?;
        let folded_bytes = self.kernel.folded_bytes_guess(&self.largest) * self.tiles;
        let (width, turns) = (u64::from(self.gang.width), u64::from(self.gang.node.cpu_permits()));
        let tuning = &tuning().reduce;
        let (wanted, slots) = (plain.sent_bytes / tuning.gain / folded_bytes.max(1), width * turns);
        // A last wave of batches that filled only some of the turns would leave the others idle.
        let batches =
            if wanted > slots { (wanted / slots).min(4) * slots } else { wanted.max(width) };
        let inputs = self.inputs.div_ceil(batches).max(plain.read_inputs.into());
        let mut sizing = Sizing {
            batching: Batching { least: inputs as u32, most: inputs as u32, ..plain.batching },
            fold: true,
            sent_bytes: batches * folded_bytes,
            ..plain.clone()
        };
        // Each round is a pass over all accumulators, which are several times as large as an input.
        let affordable = memory_bytes / (8 * turns) / self.chunk_bytes;
        let round = tuning.round_inputs.min(affordable).min(inputs);
        self.size_rounds(&mut sizing, round.max(plain.read_inputs.into()));
        sizing.reading_bytes += fold_bytes;
        let merged_bytes = self.kernel.merged_bound(&self.largest)?;
        let fits = fold_bytes <= memory_bytes / 3 && merged_bytes <= memory_bytes / 24;
        (fits && sizing.sent_bytes <= plain.sent_bytes / 2).then_some(sizing)
    }

    fn cut_frames(&self, sizing: &mut Sizing, memory_bytes: u64) {
        let batch_bytes = u64::from(sizing.batching.most) * self.chunk_bytes;
        let full_bytes = if sizing.sieve { MIB } else { self.owed_bytes() };
        sizing.frame_target_bytes =
            (memory_bytes / 128).clamp(64 * KIB, full_bytes).min(batch_bytes);
        let block_bytes = sizing.block_bytes(&self.kernel, &self.largest);
        sizing.frame_bytes = frame::longest(sizing.frame_target_bytes, block_bytes);
        sizing.squeeze = !sizing.fold && sizing.frame_bytes <= memory_bytes / 32;
        sizing.reading_bytes += if sizing.squeeze { size_class(sizing.frame_bytes) } else { 0 };
        if sizing.sieve {
            let cutoff_bytes = self.kernel.cutoff_bytes(&self.largest);
            sizing.cutoff_bytes = cutoff_bytes;
            sizing.reading_bytes += size_class(cutoff_bytes);
            let abridged_bytes = self.kernel.abridged_bytes(&self.largest);
            sizing.sieves_bytes = (abridged_bytes + SIEVE_ENTRY_BYTES) * self.tiles;
        }
    }

    fn cut_owners(&self, sizing: &mut Sizing, memory_bytes: u64) {
        let (task, kernel, tile) = (self.task, &self.kernel, &self.largest);
        let tile_bytes = |sizing: &Sizing| sizing.tile_bytes(kernel, tile, self.most_pieces);
        let work = kernel.work_bytes(tile, false);

        // Twice an even share of the tiles, since an owner may inherit others'.
        let owned = (2 * self.tiles.div_ceil(self.gang.width.into())).min(self.tiles);
        let choose = |sizing: &mut Sizing, merge: bool| {
            sizing.merge = merge;
            let run_bytes = (tile_bytes(sizing) / 8).min(memory_bytes / (2 * owned));
            sizing.run_bytes = 1 << run_bytes.clamp(4 * KIB, 2 * MIB).ilog2();
        };
        // Squeezed blocks are read run by run, and expanded next to that.
        let staging_bytes =
            |sizing: &Sizing| u64::from(sizing.squeeze) * sizing.longest_run_bytes(kernel, tile);
        let loading_bytes = |sizing: &Sizing| {
            size_class(spill_range_bytes(tile_bytes(sizing)) + staging_bytes(sizing))
        };

        // Most gets through a sieve to the slowest owners, who can least afford a merge.
        sizing.roomy = sizing.sieve
            && !sizing.is_on_one_machine
            && kernel.merged_bound(tile).is_some_and(|bytes| bytes <= memory_bytes / 64);
        let unmerged_bytes = tile_bytes(sizing);
        choose(sizing, true);
        let merging_bytes =
            loading_bytes(sizing) + size_class(kernel.merged_bound(tile).unwrap_or(0)) + work.start;
        let merge = tile_bytes(sizing) < unmerged_bytes / 4 * 3
            && (sizing.thrifty || merging_bytes <= memory_bytes / 2);
        choose(sizing, merge);

        let places = task.sub_shuffle.shard(0).tiles.len();
        let fields = output_arrays(&task.reduce, &task.encoding);
        let results = ShardBuffers::bytes(&task.encoder, &fields, tile, places);
        let in_slabs = size_class(sizing.longest_run_bytes(kernel, tile) + staging_bytes(sizing))
            + kernel.work_bytes(tile, true).start.max(work.start);
        let at_once = loading_bytes(sizing) + work.end;
        sizing.finishing_bytes = (results + at_once.min(memory_bytes / 4).max(in_slabs))
            .max(if sizing.merge { merging_bytes } else { 0 });
        if StreamMemory::suits(task) {
            let workspace_bytes = sizing.longest_run_bytes(kernel, tile) + staging_bytes(sizing);
            sizing.finishing_bytes =
                StreamMemory::min(task, tile, workspace_bytes).reservation_bytes(memory_bytes / 4);
        }

        let runs = (tile_bytes(sizing) / sizing.run_bytes).min(sizing.batches.into());
        let cutoffs =
            if sizing.sieve { sizing.cutoff_bytes + kernel.abridged_bytes(tile) } else { 0 };
        let cover = (2 * u64::from(sizing.batches)).min(8 * KIB);
        let entry_bytes = TILE_ENTRY_BYTES + cover + RUN_ENTRY_BYTES * runs + cutoffs;
        sizing.ledger_bytes = owned * entry_bytes + INPUT_ENTRY_BYTES * self.inputs;

        let shards = 0..task.sub_shuffle.shards();
        let needs = shards.map(|shard| sizing.shard_need_bytes(task, kernel, shard));
        (sizing.shard_bytes, sizing.total_bytes) =
            needs.fold((0, 0), |(most, all), need| (need.max(most), all + need));
    }
}
