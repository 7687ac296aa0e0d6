//! The finish of a plain rechunk: every piece is copied to its place, bit for bit.

use crate::{
    Error,
    cells::Cells,
    decode::ValueDecoder,
    ledger::Ledger,
    pack::Tally,
    parcel::{Body, Parcel},
};

/// Returns the number of valid elements.
pub(crate) fn assemble(
    decoder: &ValueDecoder,
    cells: &Cells,
    ledger: &mut Ledger,
    chunk: &mut [u8],
) -> Result<u64, Error> {
    let width = decoder.element_bytes();
    let mut valid = 0;
    let mut place = |parcel: &[u8]| {
        let Body::Plain { pieces, elements } = Parcel::parse(parcel, width)?.body else {
            return Err(Error::Malformed("a rechunk takes only plain parcels"));
        };
        let mut tally = Tally::new(decoder);
        pieces.for_each(cells, |piece, _, start| {
            let (corner, walk) = cells.walk_result(piece);
            let len = walk.run.len * width;
            walk.for_each_run(start, corner, |from, to| {
                let (from, to) = (from * width, to * width);
                chunk[to..to + len].copy_from_slice(&elements[from..from + len]);
                tally.keep_up(&elements[..from + len]);
            });
        })?;
        valid += tally.finish(elements);
        Ok(())
    };
    ledger.pass(|parcels| parcels.iter().try_for_each(|parcel| place(parcel)))?;
    Ok(valid)
}
