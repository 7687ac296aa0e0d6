//! Adding the elements of input chunks to accumulators.

use smallvec::SmallVec;

use super::{
    Accumulators, Aggregates, Values,
    presum::{MAX_LAYERS, Presummer, Presums},
    state::{DecodeBuffer, RunStart},
};
use crate::{
    Chunk,
    block::RUN,
    layout::{
        cells::{Cells, Direction},
        inputs::{ElementRun, Stacked, TileInputs},
    },
    simd::{InstructionSet, vectorised},
    values::decode::ValueDecoder,
};

/// Shorter rows of one cell are joined into longer runs, and not summed first.
const MIN_PRESUMMED_ROW: usize = 32;

/// Adds the elements of `chunks` that lie in a tile, which are its `inputs`. The accumulators must
/// have all their cells. For reductions of several variables, the bytes of a chunk are those of each
/// variable, one after the other.
pub(super) fn add_chunks(
    aggregates: &Aggregates,
    decoder: &ValueDecoder,
    (cells, chunks, inputs): (&Cells, &[Chunk], &TileInputs),
    accumulators: &mut Accumulators,
) {
    if aggregates.use_positions() || accumulators.inputs > 1 {
        return add_run_by_run(decoder, cells, chunks, accumulators);
    }
    let is_additive = accumulators.each.iter().all(|each| each.is_additive());
    let mut runs = RunBuffer::new(decoder);
    match Presummer::new(decoder).filter(|_| is_additive) {
        Some(presummer) => add_presummed(inputs, &presummer, accumulators, &mut runs),
        None => inputs.for_each_run(decoder.element_bytes(), |run| runs.push(&run, accumulators)),
    }
    runs.flush(accumulators);
}

/// Adds runs with their positions, and with the same elements of every variable. The rows of one map
/// are joined into longer runs.
fn add_run_by_run(
    decoder: &ValueDecoder,
    cells: &Cells,
    chunks: &[Chunk],
    accumulators: &mut Accumulators,
) {
    let (width, inputs, first_cell) =
        (decoder.element_bytes(), accumulators.inputs, accumulators.first_cell());
    let mut buffers = SmallVec::<[_; 1]>::from_elem(DecodeBuffer::ZERO, inputs);
    let mut gathered = SmallVec::<[_; 2]>::from_elem([0; 8 * RUN], inputs);
    let mut add = |gathered: &[[u8; 8 * RUN]], start, len: usize| {
        let stored: SmallVec<[_; 2]> =
            gathered.iter().map(|buffer| &buffer[..len * width]).collect();
        accumulators.add_run(decoder, &stored, start, &mut buffers);
    };
    let mut joined: Option<(RunStart, usize)> = None;
    for chunk in chunks {
        let elements = chunk.region.elements() as usize;
        TileInputs::new(cells, std::slice::from_ref(chunk)).for_each_run(width, |run| {
            let position = cells.position_in_chunk(chunk.region, run.start_in(chunk) / width);
            let own = RunStart { cell: run.cell - first_cell, direction: run.direction, position };
            let is_continued = |start: RunStart, len: usize| {
                own.direction == Direction::Across
                    && own == RunStart { cell: start.cell + len, ..start }
                    && len + run.len <= RUN
            };
            if let Some((start, len)) = joined.take_if(|(start, len)| !is_continued(*start, *len)) {
                add(&gathered, start, len);
            }
            let (_, len) = joined.get_or_insert((own, 0));
            for (input, gathered) in gathered.iter_mut().enumerate() {
                run.moved_by(input * elements * width)
                    .copy(width, &mut gathered[*len * width..][..run.len * width]);
            }
            *len += run.len;
        });
    }
    if let Some((start, len)) = joined {
        add(&gathered, start, len);
    }
}

/// Joins runs that continue each other, so that they are added in longer vector loops.
struct RunBuffer<'a> {
    decoder: &'a ValueDecoder,
    stored: [u8; 8 * RUN],
    decoded: [DecodeBuffer; 1],
    cell: usize,
    direction: Direction,
    len: usize,
}

impl<'a> RunBuffer<'a> {
    #[inline(always)]
    fn new(decoder: &'a ValueDecoder) -> Self {
        let direction = Direction::Across;
        RunBuffer {
            decoder,
            stored: [0; _],
            decoded: [DecodeBuffer::ZERO],
            cell: 0,
            direction,
            len: 0,
        }
    }

    #[inline]
    fn push(&mut self, run: &ElementRun, accumulators: &mut Accumulators) {
        let next = (self.direction.advance(self.cell, self.len), self.direction);
        if (run.cell, run.direction) != next || self.len + run.len > RUN {
            self.flush(accumulators);
            (self.cell, self.direction) = (run.cell, run.direction);
        }
        let width = self.decoder.element_bytes();
        run.copy(width, &mut self.stored[self.len * width..][..run.len * width]);
        self.len += run.len;
    }

    fn flush(&mut self, accumulators: &mut Accumulators) {
        let stored = &self.stored[..std::mem::take(&mut self.len) * self.decoder.element_bytes()];
        if !stored.is_empty() {
            let cell = self.cell - accumulators.first_cell();
            let start = RunStart { cell, direction: self.direction, position: 0 };
            accumulators.add_run(self.decoder, &[stored], start, &mut self.decoded);
        }
    }
}

/// Sums stacked planes and rows of `inputs` where that is exact, and gives all other runs to `rest`.
fn add_presummed(
    inputs: &TileInputs,
    presummer: &Presummer,
    accumulators: &mut Accumulators,
    rest: &mut RunBuffer,
) {
    let (isa, width) = (rest.decoder.isa, rest.decoder.element_bytes());
    // `sums` holds the sums of `len` cells from `first` on, which have not been added yet.
    let (mut sums, mut first, mut len) = (Presums::ZERO, 0, 0);
    inputs.for_each_stack(width, MAX_LAYERS, |stacked| match stacked {
        Stacked::Single(plane) => plane.for_each_run(|run| {
            let is_row = run.direction == Direction::Along && run.len >= MIN_PRESUMMED_ROW;
            let Some(row) = run.in_place().filter(|_| is_row) else {
                return rest.push(&run, accumulators);
            };
            if run.cell != first + len || len == RUN {
                add_presums(isa, presummer, &sums, (first, len), accumulators);
                (first, len) = (run.cell, 0);
            }
            if presummer.sum_row(row, run.len, &mut sums, len) {
                len += 1;
            } else {
                rest.push(&run, accumulators);
            }
        }),
        Stacked::Stack(stack) => stack.for_each_run(|start, run_len, cell| {
            if cell != first + len || len + run_len > RUN {
                add_presums(isa, presummer, &sums, (first, len), accumulators);
                (first, len) = (cell, 0);
            }
            if presummer.sum(stack.bytes, start, run_len, &mut sums, len) {
                len += run_len;
            } else {
                stack.runs(start, run_len, cell).for_each(|run| rest.push(&run, accumulators));
            }
        }),
    });
    add_presums(isa, presummer, &sums, (first, len), accumulators);
}

/// Adds the first `len` of `sums` to the cells from `cell` on.
fn add_presums(
    isa: InstructionSet,
    presummer: &Presummer,
    sums: &Presums,
    (cell, len): (usize, usize),
    accumulators: &mut Accumulators,
) {
    if len == 0 {
        return;
    }
    let cell = cell - accumulators.first_cell();
    vectorised!(isa, |_simd| {
        for (count, &more) in accumulators.counts[cell..].iter_mut().zip(&sums.counts[..len]) {
            *count += u64::from(more);
        }
    });
    let rounded = &sums.rounded[..len];
    let residues = if presummer.has_residues() { &sums.residues[..len] } else { &[] };
    let inputs = [Values {
        isa,
        cell,
        direction: Direction::Across,
        position: 0,
        rounded,
        residues,
        scattered: &[],
    }];
    accumulators.each.iter_mut().for_each(|accumulator| accumulator.update(&inputs));
}
