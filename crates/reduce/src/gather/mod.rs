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

/// The rows of a tile, and the number of their valid elements.
type Rows<'a> = (Vec<&'a [u8]>, u64);

/// Where each row of `row_len` elements lies in the blocks.
/// `None` unless the blocks are in memory, and no row is spread over several pieces.
pub(crate) fn find_rows<'a>(
    decoder: &ValueDecoder,
    cells: &Cells,
    checked: &mut CheckedBlocks<'_, 'a>,
    row_len: usize,
) -> Result<Option<Rows<'a>>, Error> {
    let (Some(blocks), width) = (checked.resident()?, decoder.element_bytes()) else {
        return Ok(None);
    };
    let (mut rows, mut valid) = (vec![&[][..]; cells.count / row_len], 0);
    for block in blocks {
        let BlockBody::Plain { pieces, elements } = Block::parse(block, width)?.body else {
            return Ok(None);
        };
        let mut are_whole = true;
        pieces.for_each(cells, |piece, _, start| {
            let (corner, walk) = cells.walk_result(piece);
            are_whole &= corner % row_len == 0 && walk.run.len % row_len == 0;
            if are_whole {
                walk.for_each_run(start, corner, |from, to| {
                    let run =
                        elements[from * width..][..walk.run.len * width].chunks(row_len * width);
                    rows[to / row_len..].iter_mut().zip(run).for_each(|(row, own)| *row = own);
                });
            }
        })?;
        if !are_whole {
            return Ok(None);
        }
        valid += decoder.count_valid(elements);
    }
    Ok(rows.iter().all(|row| !row.is_empty()).then_some((rows, valid)))
}
