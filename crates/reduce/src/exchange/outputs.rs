//! The output arrays of a computation, and what every exchange does before and after it writes them.

use crate::{
    Error, MinCount, OutputArray, TileCounts,
    layout::cells::Cells,
    output::{ResultWriter, fill},
};

#[derive(Clone, Debug)]
pub(crate) struct Outputs {
    pub arrays: Vec<OutputArray>,
    pub min_count: MinCount,
    /// The suffixes of the arrays that hold dates, each with the least and the greatest allowed.
    pub date_ranges: Vec<(&'static str, [f64; 2])>,
}

impl Outputs {
    /// Writes the fill values, if the result chunks reach beyond the tile's cells.
    pub fn fill_padding(&self, cells: &Cells, out: &mut [&mut [u8]]) {
        assert_eq!(out.len(), self.arrays.len(), "there is one chunk for each output array");
        if cells.per_layer < cells.chunk_len {
            for (chunk, array) in out.iter_mut().zip(&self.arrays) {
                fill(chunk, array.dtype.bytes(), array.fill);
            }
        }
    }

    /// Has `reduce` write the results and the counts, and then applies the minimum count. `reduce`
    /// returns the number of elements that the tile's blocks stand for.
    pub fn write(
        &self,
        cells: &Cells,
        out: &mut [&mut [u8]],
        reduce: impl FnOnce(&mut ResultWriter) -> Result<u64, Error>,
    ) -> Result<TileCounts, Error> {
        self.fill_padding(cells, out);
        let mut writer = ResultWriter::new(cells, &self.arrays, out);
        let elements = reduce(&mut writer)?;
        writer.apply_min_count(self.min_count);
        for &(suffix, range) in &self.date_ranges {
            writer.check_dates(suffix, range)?;
        }
        Ok(TileCounts { elements, valid: writer.valid })
    }
}
