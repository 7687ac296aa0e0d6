//! Quantiles: exact selection among the keys of each cell.
//!
//! Everything here counts *depths* from the greatest key. A request for low quantiles flips the
//! keys, so that the tail that matters is always the top one.
//!
//! ```text
//!                       ┌─► columns ─► quickselect ─┐     ┌─► answers  (method)
//!   blocks ─► scan ─► keys                         ├─────┼─► new cut-offs
//!                       └─► radix ──────────────────┘     └─► a partial (merge; columns only)
//! ```

mod bits;
mod bounds;
mod columns;
pub(crate) mod filter;
mod merge;
mod method;
pub(crate) mod quantize;
mod quickselect;
mod radix;
mod rows;
mod scan;
mod top_k;

use std::ops::Range;

pub(crate) use self::bounds::Bounds;
use self::{bounds::Band, method::Position};
use crate::{
    Error, QuantileMethod,
    block::BlockBuilder,
    block::check::CheckedBlocks,
    layout::cells::Cells,
    output::ResultWriter,
    simd::LANES,
    values::decode::ValueDecoder,
    values::key::{SortKey, key_of},
};

/// A merge holds a cell's whole column, so longer ones than this are not merged.
const MERGED_COLUMN_BYTES: usize = 2 << 20;
/// A radix pass takes about as long as this many passes that fill columns from spill.
const RADIX_PASS_COST: usize = 3;

/// One number to select in each cell, and where it goes.
#[derive(Clone, Debug)]
struct Statistic {
    field: usize,
    layer: usize,
    q: f64,
    /// `None` for the median.
    method: Option<QuantileMethod>,
}

/// The order statistics of a request.
#[derive(Clone, Debug)]
pub(crate) struct Quantiles {
    statistics: Vec<Statistic>,
    /// Whether all lie below the median.
    pub are_low: bool,
    /// Whether all lie on one side of it.
    are_in_a_tail: bool,
    band: Band,
    /// Whether blocks cross a network.
    are_bytes_dear: bool,
}

impl Quantiles {
    /// From each field's quantiles and their method. `None` if there are none.
    pub fn new(selections: &[(usize, &[f64], Option<QuantileMethod>)]) -> Option<Self> {
        let mut statistics = Vec::new();
        for &(field, qs, method) in selections {
            statistics.extend(qs.iter().enumerate().map(|(layer, &q)| Statistic {
                field,
                layer,
                q,
                method,
            }));
        }
        let qs = statistics.iter().map(|statistic| statistic.q);
        let (least, greatest) = (qs.clone().reduce(f64::min)?, qs.reduce(f64::max)?);
        let are_low = greatest < 0.5;
        let band = if are_low {
            Band::new(least, greatest)
        } else {
            Band::new(1.0 - greatest, 1.0 - least)
        };
        let are_in_a_tail = are_low || least > 0.5;
        Some(Quantiles { statistics, are_low, are_in_a_tail, band, are_bytes_dear: true })
    }

    /// Takes over the quantile `q` if it is the maximum beside high quantiles, or the minimum beside low ones.
    /// No floor drops that value, so the request can still be sieved, if without ceilings.
    pub fn adopt(&mut self, field: usize, q: f64) -> bool {
        let is_adopted = self.are_in_a_tail && q == if self.are_low { 0.0 } else { 1.0 };
        if is_adopted {
            self.statistics.push(Statistic {
                field,
                layer: 0,
                q,
                method: Some(QuantileMethod::Lower),
            });
            self.band.top = None;
        }
        is_adopted
    }

    /// Where no network charges for bytes, a tail's ceilings and late stages cost more than they save.
    pub fn keep_to_one_machine(&mut self) {
        self.are_bytes_dear = false;
        self.band.top.take_if(|_| self.are_in_a_tail);
    }

    /// How many cut-offs a cell has: a floor, and perhaps a ceiling.
    pub fn sides(&self) -> usize {
        self.band.sides()
    }

    pub fn cutoff_stages(&self, decoder: &ValueDecoder, cells: &Cells, draws: u64) -> Vec<f64> {
        let rows = cells.all_rows() as f64;
        let draws = rows.min(draws as f64) * cells.max_rows() as f64 / rows;
        bounds::stages(self.band, draws, decoder.element_bytes(), self.are_bytes_dear)
    }

    /// The most bytes of a cell in a partial, if there are tails.
    pub fn tail_bytes(&self, decoder: &ValueDecoder, cells: &Cells) -> Option<usize> {
        let (rows, key_bytes) = (cells.max_rows(), decoder.key_bytes());
        let has_tail = self.are_in_a_tail && rows * key_bytes <= MERGED_COLUMN_BYTES;
        has_tail
            .then(|| size_of::<top_k::Entry>() + top_k::depth(self.band.bottom, rows) * key_bytes)
    }

    /// The least and the most memory that selection can use.
    pub fn work_bytes(
        &self,
        decoder: &ValueDecoder,
        cells: &Cells,
        is_streamed: bool,
    ) -> Range<usize> {
        let (rows, key_bytes) = (cells.max_rows(), decoder.key_bytes());
        let in_columns = |count: usize| columns::memory_bytes(count, rows, key_bytes);
        let by_radix =
            |count: usize| radix::memory_bytes(count, self.statistics.len().max(self.sides()));
        // Less would work, but would take a pass over the blocks for every few cells.
        let modest = MERGED_COLUMN_BYTES.min(in_columns(cells.count));
        let least =
            if rows * key_bytes <= MERGED_COLUMN_BYTES { in_columns(1) } else { by_radix(1) };
        let widest = columns::slab_cells(rows, key_bytes, is_streamed, usize::MAX).min(cells.count);
        let table =
            if is_streamed || widest == cells.count { 0 } else { rows::memory_bytes(cells) };
        let most = in_columns(widest.next_multiple_of(LANES).min(cells.count)) + table;
        least.max(modest)..most.max(least).max(modest)
    }
}

/// What is asked of every cell: a few pairs of equal or adjacent depths, which depend on its count.
trait RankQueries<K> {
    /// The number of questions.
    fn count(&self) -> usize;
    /// The depths that a question asks for, in a cell of `valid` values.
    fn depths(&mut self, question: usize, valid: u64) -> [u64; 2];
    /// Called for each cell in order. `keys_at` answers a question and its depths, or gives `None`
    /// if they lie beyond the cell's cut-offs.
    fn answer(
        &mut self,
        cell: usize,
        valid: u64,
        keys_at: impl FnMut(usize, [u64; 2]) -> Option<[K; 2]>,
    ) -> Result<(), Error>;
}

/// Selection in one tile.
pub(crate) struct Selection<'a> {
    pub quantiles: &'a Quantiles,
    pub decoder: &'a ValueDecoder,
    pub cells: &'a Cells,
    pub cutoffs: Option<Bounds<'a>>,
    pub room_bytes: usize,
}

impl Selection<'_> {
    /// Writes the quantiles and the counts.
    pub fn finish(
        &self,
        checked: &mut CheckedBlocks,
        output: &mut ResultWriter,
    ) -> Result<(), Error> {
        let mut finish = Finish { selection: self, output };
        if self.decoder.has_wide_keys() {
            self.answer::<i64>(checked, &mut finish)
        } else {
            self.answer::<i32>(checked, &mut finish)
        }
    }

    /// Writes the two sections of a partial's tails.
    pub fn merge(
        &self,
        checked: &mut CheckedBlocks,
        builder: &mut BlockBuilder,
    ) -> Result<(), Error> {
        self.quantiles.tail_bytes(self.decoder, self.cells).ok_or(Error::Unmergeable)?;
        let depth = top_k::depth(self.quantiles.band.bottom, self.cells.max_rows()).max(1);
        let write = if self.decoder.has_wide_keys() {
            Self::write_tails::<i64>
        } else {
            Self::write_tails::<i32>
        };
        write(self, depth, checked, builder)
    }

    /// The next cut-offs.
    pub fn next_cutoffs(&self, draws: u64, checked: &mut CheckedBlocks) -> Result<Vec<u8>, Error> {
        let tighten =
            if self.decoder.has_wide_keys() { Self::tighten::<i64> } else { Self::tighten::<i32> };
        tighten(self, draws, checked)
    }

    /// Keys up to this one are counted and not kept.
    fn floor<K: SortKey>(&self, cell: usize) -> K {
        let floor = self.cutoffs.and_then(|cutoffs| key_of(cutoffs.floors, cell));
        floor.unwrap_or(K::NO_FLOOR).max(K::NO_FLOOR)
    }

    /// Keys above this one may have been counted and not sent.
    fn ceiling<K: SortKey>(&self, cell: usize) -> K {
        self.cutoffs.and_then(|cutoffs| key_of(cutoffs.ceilings, cell)).unwrap_or(K::MAX)
    }

    /// Answers in columns or by radix, whichever fits and takes less time.
    fn answer<K: SortKey>(
        &self,
        checked: &mut CheckedBlocks,
        questions: &mut impl RankQueries<K>,
    ) -> Result<(), Error> {
        let (rows, count) = (self.cells.max_rows(), self.cells.count);
        let in_columns =
            columns::slab_cells(rows, size_of::<K>(), checked.is_streamed(), self.room_bytes);
        let by_radix = radix::slab_cells(questions.count(), self.room_bytes);
        let radix_cost = count.div_ceil(by_radix) * size_of::<K>() * RADIX_PASS_COST;
        if in_columns == 0 || checked.is_streamed() && radix_cost < count.div_ceil(in_columns) {
            return self.answer_by_radix(checked, by_radix, questions);
        }
        self.for_each_column(checked, in_columns, |cell, mut column| {
            questions.answer(cell, column.valid, |_, depths| column.at_depths(depths))
        })
    }
}

/// Adds a count that a block claims, and stays far from overflow whatever it is.
fn add_untrusted(count: u64, claimed: u64) -> u64 {
    count.saturating_add(claimed).min(u64::MAX / 2)
}

/// Asks each cell for its statistics.
struct Finish<'a, 'o, 'f> {
    selection: &'a Selection<'a>,
    output: &'a mut ResultWriter<'o, 'f>,
}

impl Finish<'_, '_, '_> {
    /// Where a statistic lies among `valid` values, and its two ranks as depths.
    fn position(&self, statistic: &Statistic, valid: u64) -> (Position, [u64; 2]) {
        let position = match statistic.method {
            Some(method) => Position::of(method, statistic.q, valid),
            None => Position::of_median(valid),
        };
        let [low, high] = position.ranks;
        let are_low = self.selection.quantiles.are_low;
        (position, if are_low { [low, high] } else { [valid - 1 - high, valid - 1 - low] })
    }
}

impl<K: SortKey> RankQueries<K> for Finish<'_, '_, '_> {
    fn count(&self) -> usize {
        self.selection.quantiles.statistics.len()
    }

    fn depths(&mut self, question: usize, valid: u64) -> [u64; 2] {
        self.position(&self.selection.quantiles.statistics[question], valid).1
    }

    fn answer(
        &mut self,
        cell: usize,
        valid: u64,
        mut keys_at: impl FnMut(usize, [u64; 2]) -> Option<[K; 2]>,
    ) -> Result<(), Error> {
        let Selection { quantiles, decoder, .. } = self.selection;
        for (question, statistic) in quantiles.statistics.iter().enumerate() {
            let mut value = f64::NAN;
            if valid > 0 {
                let (position, depths) = self.position(statistic, valid);
                let [a, b] = keys_at(question, depths)
                    .ok_or(Error::FeedbackFailed)?
                    .map(|key| decoder.value_of(key));
                value = position.value(if quantiles.are_low { [a, b] } else { [b, a] });
            }
            self.output.set(statistic.field, statistic.layer, cell, value);
        }
        self.output.set_count(cell, valid);
        Ok(())
    }
}
