//! The cut-offs that a reader knows, and whether they pay.
//!
//! Ties with a cut-off and missing values are all sent. Where they are most of a tile, as with rain
//! or under a land mask, sieving only makes work. So a reader watches what each tile's cut-offs
//! save, and does without those that save little. A plain block is always right.

use std::collections::BTreeMap;

use bytes::Bytes;
use gridshift_runtime::Buffer;
use parking_lot::Mutex;

use crate::wire::link::Feedback;

/// Single inputs may pass whole, in a hot hour. So many in a row do not by chance.
const TRIAL_PIECES: u64 = 24;
/// Cut-offs must keep more than one byte in this many off the wire.
const LEAST_SAVING: u64 = 6;

pub(super) struct FeedbackCache {
    tiles: Mutex<BTreeMap<u32, (Feedback, Yield)>>,
    _reservation: Buffer,
}

/// What has been put through one tile's cut-offs, and what came out.
#[derive(Clone, Copy, Default)]
pub(super) struct Yield {
    pub pieces: u64,
    pub whole_bytes: u64,
    pub sent_bytes: u64,
}

impl Yield {
    fn may_pay(self) -> bool {
        self.pieces < TRIAL_PIECES
            || self.sent_bytes < self.whole_bytes - self.whole_bytes / LEAST_SAVING
    }
}

impl FeedbackCache {
    /// `reservation` pays for the cut-offs of all tiles.
    pub fn new(reservation: Buffer) -> Self {
        Self { tiles: Mutex::default(), _reservation: reservation }
    }

    /// Newer cut-offs are tighter, so they get a trial of their own.
    pub fn learn(&self, cutoffs: Vec<Feedback>) {
        self.tiles.lock().extend(cutoffs.into_iter().map(|c| (c.tile, (c, Yield::default()))));
    }

    /// The cut-offs to sieve `tile` by, if any.
    pub fn of(&self, tile: u32, ownership: u64) -> Option<Bytes> {
        let tiles = self.tiles.lock();
        let (cutoffs, so_far) = tiles.get(&tile)?;
        (cutoffs.ownership == ownership && so_far.may_pay()).then(|| cutoffs.values.clone())
    }

    pub fn note(&self, tile: u32, block: Yield) {
        if let Some((_, so_far)) = self.tiles.lock().get_mut(&tile) {
            so_far.pieces += block.pieces;
            so_far.whole_bytes += block.whole_bytes;
            so_far.sent_bytes += block.sent_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use gridshift_runtime::{BufferPool, MemoryPool};

    #[test]
    fn cutoffs_that_save_little_are_set_aside_until_newer_ones_come() {
        let reservation = MemoryPool::new(0).try_reserve(0, 0).unwrap();
        let sieves = FeedbackCache::new(Arc::new(BufferPool::new(0)).buffer(reservation, 0));
        let cutoffs = |tile| Feedback { tile, ownership: 1, values: Bytes::new() };
        let (rain, heat) = (0, 1);
        sieves.learn(vec![cutoffs(rain), cutoffs(heat)]);
        for hour in 0..TRIAL_PIECES {
            assert!(sieves.of(rain, 1).is_some() && sieves.of(heat, 1).is_some());
            let block = |sent_bytes| Yield { pieces: 1, whole_bytes: 100, sent_bytes };
            sieves.note(rain, block(103));
            sieves.note(heat, block(if hour < 6 { 103 } else { 3 }));
        }
        assert!(sieves.of(rain, 1).is_none() && sieves.of(heat, 1).is_some());
        assert!(sieves.of(heat, 2).is_none());
        sieves.learn(vec![cutoffs(rain)]);
        assert!(sieves.of(rain, 1).is_some());
    }
}
