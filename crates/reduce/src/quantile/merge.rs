//! Merging a tile's blocks into one partial: the tail of each cell.

use bytemuck::{bytes_of, cast_slice};

use super::{Selection, columns, top_k::Entry};
use crate::{
    Error,
    block::check::CheckedBlocks,
    block::{BlockBuilder, append},
    values::key::SortKey,
};

impl Selection<'_> {
    /// Writes the index and the keys of the blocks' merged tails.
    pub(super) fn write_tails<K: SortKey>(
        &self,
        depth: usize,
        checked: &mut CheckedBlocks,
        builder: &mut BlockBuilder,
    ) -> Result<(), Error> {
        let index_bytes = self.cells.count * size_of::<Entry>();
        let (mut index, mut out) =
            builder.rest().split_at_mut_checked(index_bytes).ok_or(Error::Unmergeable)?;
        let slab_cells =
            columns::slab_cells(self.cells.max_rows(), size_of::<K>(), false, self.room_bytes);
        let mut end = 0;
        self.for_each_column::<K>(checked, slab_cells, |_, mut column| {
            let over = column.over.min(depth as u64) as usize;
            let len = (over + column.len).min(depth);
            let tail = out.split_off_mut(..len * size_of::<K>()).ok_or(Error::Unmergeable)?;
            let (unsent, sent) = tail.split_at_mut(over * size_of::<K>());
            fill(unsent, K::MAX);
            match column.at_depths([depth as u64 - 1; 2]) {
                Some([least, _]) => {
                    // Fewer keys than the tail holds lie above its least. The rest are ties.
                    let above = cast_slice(column.keys_above(least));
                    let (top, ties) = sent.split_at_mut(above.len());
                    top.copy_from_slice(above);
                    fill(ties, least);
                }
                None => sent.copy_from_slice(cast_slice(&column.keys()[..len - over])),
            }
            let unseen = column.valid.checked_sub(len as u64);
            let unseen = unseen.ok_or(Error::Malformed("a cell has more values than it counts"))?;
            end += len;
            append(&mut index, bytes_of(&Entry { unseen, end: end as u64 }));
            Ok(())
        })?;
        let closed =
            builder.close_section(index_bytes).and(builder.close_section(end * size_of::<K>()));
        closed.ok_or(Error::Unmergeable)
    }
}

fn fill<K: SortKey>(keys: &mut [u8], key: K) {
    keys.chunks_exact_mut(size_of::<K>()).for_each(|place| place.copy_from_slice(bytes_of(&key)));
}
