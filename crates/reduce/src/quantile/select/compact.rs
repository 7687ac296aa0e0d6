//! Compacting a tile's blocks into one, which holds the top k keys of each cell.

use bytemuck::{bytes_of, cast_slice};

use super::{Selection, columns};
use crate::{
    Error,
    block::check::CheckedBlocks,
    block::{BlockBuilder, append},
    quantile::top_k::TopKEntry,
    values::key::SortKey,
};

impl Selection<'_> {
    /// Writes two sections: an index, and the `k` greatest keys of each cell.
    pub(super) fn write_top_k<K: SortKey>(
        &self,
        k: usize,
        checked: &mut CheckedBlocks,
        builder: &mut BlockBuilder,
    ) -> Result<(), Error> {
        let index_bytes = self.cells.count * size_of::<TopKEntry>();
        let (mut index, mut out) =
            builder.rest().split_at_mut_checked(index_bytes).ok_or(Error::CannotCompact)?;
        let slab_cells =
            columns::slab_cells(self.cells.max_rows(), size_of::<K>(), false, self.work_bytes);
        let mut end = 0;
        self.for_each_column::<K>(checked, slab_cells, |_, mut column| {
            let above = column.above.min(k as u64) as usize;
            let len = (above + column.len).min(k);
            let top_keys = out.split_off_mut(..len * size_of::<K>()).ok_or(Error::CannotCompact)?;
            let (unsent, sent) = top_keys.split_at_mut(above * size_of::<K>());
            fill(unsent, K::MAX);
            match column.at_ranks_from_top([k as u64 - 1; 2]) {
                Some([least, _]) => {
                    // Fewer than k keys lie above the least of the top k. The rest equal it.
                    let above = cast_slice(column.keys_above(least));
                    let (top, ties) = sent.split_at_mut(above.len());
                    top.copy_from_slice(above);
                    fill(ties, least);
                }
                None => sent.copy_from_slice(cast_slice(&column.keys()[..len - above])),
            }
            let unseen = column.valid.checked_sub(len as u64);
            let unseen = unseen.ok_or(Error::Malformed("a cell has more values than it counts"))?;
            end += len;
            append(&mut index, bytes_of(&TopKEntry { unseen, end: end as u64 }));
            Ok(())
        })?;
        let closed =
            builder.close_section(index_bytes).and(builder.close_section(end * size_of::<K>()));
        closed.ok_or(Error::CannotCompact)
    }
}

fn fill<K: SortKey>(keys: &mut [u8], key: K) {
    keys.chunks_exact_mut(size_of::<K>()).for_each(|place| place.copy_from_slice(bytes_of(&key)));
}
