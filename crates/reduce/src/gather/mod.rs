//! The finish of a plain rechunk: every piece is copied to its place, bit for bit.

mod bands;
mod exchange;

pub(crate) use self::exchange::Gather;
use crate::{
    Error,
    block::check::CheckedBlocks,
    block::writer::ValidCounter,
    block::{Block, BlockBody},
    layout::cells::Cells,
    values::decode::ValueDecoder,
};

/// Returns the number of valid elements.
pub(crate) fn assemble(
    decoder: &ValueDecoder,
    cells: &Cells,
    checked: &mut CheckedBlocks,
    chunk: &mut [u8],
) -> Result<u64, Error> {
    let width = decoder.element_bytes();
    let mut valid = 0;
    let mut place = |block: &[u8]| {
        let BlockBody::Plain { pieces, elements } = Block::parse(block, width)?.body else {
            return Err(Error::Malformed("a rechunk takes only plain blocks"));
        };
        let mut counter = ValidCounter::new(decoder);
        pieces.for_each(cells, |piece, _, start| {
            let (corner, walk) = cells.walk_result(piece);
            let len = walk.run.len * width;
            walk.for_each_run(start, corner, |from, to| {
                let (from, to) = (from * width, to * width);
                chunk[to..to + len].copy_from_slice(&elements[from..from + len]);
                counter.keep_up(&elements[..from + len]);
            });
        })?;
        valid += counter.finish(elements);
        Ok(())
    };
    checked.pass(|blocks| blocks.iter().try_for_each(|block| place(block)))?;
    Ok(valid)
}
