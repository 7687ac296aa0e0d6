//! The audit of a tile's blocks: every element exactly once.

use crate::{
    BatchSet, Error,
    block::Block,
    block::coverage::{BoundsHistory, Coverage},
    layout::cells::Cells,
};

/// Takes one block.
pub type BlockVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), Error>;

/// The blocks of one tile, in any order.
pub enum Blocks<'a> {
    /// All in memory.
    Resident(&'a [&'a [u8]]),
    /// Shows every block to the visitor, each time that it is called.
    Streamed(&'a mut dyn FnMut(BlockVisitor<'_>) -> Result<(), Error>),
}

/// A tile's blocks. They are audited during the first pass over them, so that the audit needs no
/// read of the spill for itself.
pub(crate) struct CheckedBlocks<'a, 'p> {
    blocks: Blocks<'p>,
    check: CoverageCheck<'a>,
    is_audited: bool,
}

/// The sum of the blocks that have been entered.
struct CoverageCheck<'a> {
    cells: &'a Cells,
    element_bytes: usize,
    /// For a finish: all batches, and the cut-offs that it can prove its answers against.
    expected: Option<(&'a BatchSet, BoundsHistory)>,
    cover: BatchSet,
    total: Coverage,
}

impl<'a, 'p> CheckedBlocks<'a, 'p> {
    /// With nothing `expected`, the blocks may be any part of the tile.
    pub fn new(
        blocks: Blocks<'p>,
        cells: &'a Cells,
        element_bytes: usize,
        expected: Option<(&'a BatchSet, BoundsHistory)>,
    ) -> Self {
        let check = CoverageCheck {
            cells,
            element_bytes,
            expected,
            cover: BatchSet::default(),
            total: Coverage::default(),
        };
        CheckedBlocks { blocks, check, is_audited: false }
    }

    pub fn is_streamed(&self) -> bool {
        matches!(self.blocks, Blocks::Streamed(_))
    }

    /// All blocks, audited, if they are in memory.
    pub fn resident(&mut self) -> Result<Option<&'p [&'p [u8]]>, Error> {
        let Blocks::Resident(blocks) = self.blocks else { return Ok(None) };
        self.totals()?;
        Ok(Some(blocks))
    }

    /// Shows every block to `visit` once, as many at a time as are in memory.
    pub fn pass(
        &mut self,
        mut visit: impl FnMut(&[&[u8]]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut check = (!self.is_audited).then_some(&mut self.check);
        self.is_audited = true;
        match &mut self.blocks {
            Blocks::Resident(blocks) => {
                if let Some(check) = check {
                    blocks.iter().try_for_each(|block| check.enter(block))?;
                    check.close()?;
                }
                visit(blocks)
            }
            Blocks::Streamed(replay) => {
                replay(&mut |block| {
                    check.as_mut().map_or(Ok(()), |check| check.enter(block))?;
                    visit(&[block])
                })?;
                check.map_or(Ok(()), |check| check.close())
            }
        }
    }

    /// What all the blocks stand for together.
    pub fn totals(&mut self) -> Result<(&BatchSet, Coverage), Error> {
        if !self.is_audited {
            self.pass(|_| Ok(()))?;
        }
        Ok((&self.check.cover, self.check.total))
    }
}

impl CoverageCheck<'_> {
    fn enter(&mut self, block: &[u8]) -> Result<(), Error> {
        let block = Block::parse(block, self.element_bytes)?;
        block.add_cover_to(&mut self.cover)?;
        self.total.elements = self.total.elements.saturating_add(block.coverage.elements);
        self.total.region_hash = self.total.region_hash.wrapping_add(block.coverage.region_hash);
        self.total.sieves =
            self.total.sieves.union(block.coverage.sieves).ok_or(Error::FeedbackFailed)?;
        Ok(())
    }

    fn close(&self) -> Result<(), Error> {
        let (planned, received) = (self.cells.elements(), self.total.elements);
        let miscounted = Err(Error::Miscounted { planned, received });
        let Some((expected, history)) = self.expected else {
            return if received > planned { miscounted } else { Ok(()) };
        };
        if self.cover != *expected {
            let not_in =
                |a: &BatchSet, b: &BatchSet| a.iter().filter(|&batch| !b.contains(batch)).count();
            let (missing, unexpected) =
                (not_in(expected, &self.cover), not_in(&self.cover, expected));
            return Err(Error::Incomplete { missing, unexpected });
        }
        let mut whole = Coverage::default();
        whole.add_piece(self.cells.whole().into_iter());
        if (received, self.total.region_hash) != (planned, whole.region_hash) {
            return miscounted;
        }
        // Nothing can be proved about values that fell below cut-offs which the owner does not know.
        if history.union(self.total.sieves) == Some(history) {
            Ok(())
        } else {
            Err(Error::FeedbackFailed)
        }
    }
}

/// Fails unless blocks of the `received` batches, which add up to `total`, are the whole tile.
pub(crate) fn check_complete(
    cells: &Cells,
    expected: &BatchSet,
    received: BatchSet,
    total: Coverage,
) -> Result<(), Error> {
    let expected = Some((expected, BoundsHistory::default()));
    CoverageCheck { cells, element_bytes: 0, expected, cover: received, total }.close()
}
