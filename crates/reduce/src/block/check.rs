//! The exactly-once check: a tile's blocks must cover each of its elements once.

use std::ops::Range;

use crate::{BlockSet, Error, block::Block, block::coverage::Coverage, layout::cells::Cells};

/// An upper bound on the memory that the check of one tile allocates.
pub(crate) const CHECK_BYTES: u64 = 256 << 10;

/// What is left of `work_bytes` once the exactly-once check has its [`CHECK_BYTES`].
pub(crate) fn beside_check(work_bytes: u64) -> usize {
    work_bytes.saturating_sub(CHECK_BYTES) as usize
}

/// `work_bytes` plus the [`CHECK_BYTES`] of the exactly-once check.
pub(crate) fn with_check(work_bytes: Range<usize>) -> Range<u64> {
    work_bytes.start as u64 + CHECK_BYTES..work_bytes.end as u64 + CHECK_BYTES
}

/// A callback that is given one block at a time.
pub type BlockVisitor<'a> = &'a mut dyn FnMut(&[u8]) -> Result<(), Error>;

/// The blocks of one tile, in any order.
pub enum Blocks<'a> {
    /// All blocks are in memory.
    Resident(&'a [&'a [u8]]),
    /// The blocks do not fit in memory. Each call replays all of them to the visitor, one at a
    /// time.
    Streamed(&'a mut dyn FnMut(BlockVisitor<'_>) -> Result<(), Error>),
}

impl Blocks<'_> {
    /// Passes every block to `visit` once.
    pub fn for_each(&mut self, visit: BlockVisitor) -> Result<(), Error> {
        match self {
            Self::Resident(blocks) => blocks.iter().try_for_each(|block| visit(block)),
            Self::Streamed(replay) => replay(visit),
        }
    }

    /// Calls `work` with the `part` of each block that has one.
    pub(crate) fn with_parts<T>(
        &mut self,
        part: impl Fn(&[u8]) -> Result<Option<&[u8]>, Error>,
        work: impl FnOnce(Blocks) -> Result<T, Error>,
    ) -> Result<T, Error> {
        match self {
            Self::Resident(blocks) => {
                let mut parts = Vec::with_capacity(blocks.len());
                for block in *blocks {
                    parts.extend(part(block)?);
                }
                work(Blocks::Resident(&parts))
            }
            Self::Streamed(replay) => work(Blocks::Streamed(&mut |visit: BlockVisitor| {
                replay(&mut |block| part(block)?.map_or(Ok(()), &mut *visit))
            })),
        }
    }
}

/// A tile's blocks, with the exactly-once check. It runs during the first pass over them, so that
/// it needs no read of the spill for itself.
pub(crate) struct CheckedBlocks<'a, 'p> {
    blocks: Blocks<'p>,
    check: CoverageCheck<'a>,
    is_checked: bool,
}

/// The sum of the block numbers and coverages of the blocks seen so far.
struct CoverageCheck<'a> {
    cells: &'a Cells,
    element_bytes: usize,
    /// If the tile should be complete: the numbers of all its blocks.
    expected: Option<&'a BlockSet>,
    /// The versions of the bounds that blocks may have been filtered by.
    versions: &'a [u64],
    numbers: BlockSet,
    total: Coverage,
}

impl<'a, 'p> CheckedBlocks<'a, 'p> {
    /// Without `expected`, the blocks may be any part of the tile, and are only checked for
    /// overlaps.
    pub fn new(
        blocks: Blocks<'p>,
        cells: &'a Cells,
        element_bytes: usize,
        expected: Option<&'a BlockSet>,
    ) -> Self {
        let check = CoverageCheck {
            cells,
            element_bytes,
            expected,
            versions: &[],
            numbers: BlockSet::default(),
            total: Coverage::default(),
        };
        CheckedBlocks { blocks, check, is_checked: false }
    }

    /// Also accepts blocks that were filtered by bounds with these `versions`.
    pub fn filtered_by(mut self, versions: &'a [u64]) -> Self {
        self.check.versions = versions;
        self
    }

    pub fn is_streamed(&self) -> bool {
        matches!(self.blocks, Blocks::Streamed(_))
    }

    /// Returns all blocks, checked, if they are in memory.
    pub fn resident(&mut self) -> Result<Option<&'p [&'p [u8]]>, Error> {
        let Blocks::Resident(blocks) = self.blocks else { return Ok(None) };
        self.totals()?;
        Ok(Some(blocks))
    }

    /// Passes every block to `visit` once, as many at a time as are in memory.
    pub fn pass(
        &mut self,
        mut visit: impl FnMut(&[&[u8]]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut check = (!self.is_checked).then_some(&mut self.check);
        self.is_checked = true;
        match &mut self.blocks {
            Blocks::Resident(blocks) => {
                if let Some(check) = check {
                    blocks.iter().try_for_each(|block| check.add(block))?;
                    check.verify()?;
                }
                visit(blocks)
            }
            Blocks::Streamed(replay) => {
                replay(&mut |block| {
                    check.as_mut().map_or(Ok(()), |check| check.add(block))?;
                    visit(&[block])
                })?;
                check.map_or(Ok(()), |check| check.verify())
            }
        }
    }

    /// The block numbers and the elements that all the blocks stand for together.
    pub fn totals(&mut self) -> Result<(&BlockSet, Coverage), Error> {
        if !self.is_checked {
            self.pass(|_| Ok(()))?;
        }
        Ok((&self.check.numbers, self.check.total))
    }
}

impl CoverageCheck<'_> {
    fn add(&mut self, block: &[u8]) -> Result<(), Error> {
        let block = Block::parse(block, self.element_bytes)?;
        block.add_numbers_to(&mut self.numbers)?;
        self.total.elements = self.total.elements.saturating_add(block.coverage.elements);
        self.total.region_hash = self.total.region_hash.wrapping_add(block.coverage.region_hash);
        // Nothing can be proved about values that were filtered by bounds that the owner does not
        // know.
        let version = block.coverage.bounds_version;
        if version == 0 || self.versions.contains(&version) {
            Ok(())
        } else {
            Err(Error::FeedbackFailed)
        }
    }

    fn verify(&self) -> Result<(), Error> {
        let (planned, received) = (self.cells.elements(), self.total.elements);
        let miscounted = Err(Error::Miscounted { planned, received });
        let Some(expected) = self.expected else {
            return if received > planned { miscounted } else { Ok(()) };
        };
        if self.numbers != *expected {
            let not_in =
                |a: &BlockSet, b: &BlockSet| a.iter().filter(|&number| !b.contains(number)).count();
            let (missing, unexpected) =
                (not_in(expected, &self.numbers), not_in(&self.numbers, expected));
            return Err(Error::Incomplete { missing, unexpected });
        }
        let mut whole = Coverage::default();
        whole.add_piece(self.cells.whole().into_iter());
        if (received, self.total.region_hash) != (planned, whole.region_hash) {
            return miscounted;
        }
        Ok(())
    }
}

/// Fails unless the blocks with the `received` numbers, which add up to `total`, are the whole
/// tile.
pub(crate) fn check_complete(
    cells: &Cells,
    expected: &BlockSet,
    received: BlockSet,
    total: Coverage,
) -> Result<(), Error> {
    let expected = Some(expected);
    CoverageCheck { cells, element_bytes: 0, expected, versions: &[], numbers: received, total }
        .verify()
}
