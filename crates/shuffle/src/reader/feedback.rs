//! The feedback that a reader has received, and whether it pays.
//!
//! Using feedback costs CPU time, and on some data, such as rain or fields under a land mask, it
//! saves almost nothing. So a reader measures what each tile's feedback saves, and stops using any
//! that saves little (journal 019). A block that is written without feedback is always right.

use std::collections::BTreeMap;

use gridshift_runtime::Buffer;
use parking_lot::Mutex;

use crate::wire::link::FeedbackMessage;

/// A reader tries a tile's feedback on this many pieces before it judges the saving. One hot hour
/// may pass whole, but so many in a row do not by chance (journal 019).
const FEEDBACK_TRIAL_PIECES: u64 = 24;
/// A reader stops using feedback that saves less than the input's bytes divided by this (journal
/// 019).
const FEEDBACK_SAVING_DIVISOR: u64 = 6;

/// The newest feedback for each tile.
pub(super) struct FeedbackCache {
    tiles: Mutex<BTreeMap<u32, TileFeedback>>,
    _reservation: Buffer,
}

struct TileFeedback {
    message: FeedbackMessage,
    stats: FeedbackStats,
}

/// What went into the blocks that were written with one feedback message, and what came out.
#[derive(Clone, Copy, Default)]
pub(super) struct FeedbackStats {
    pub pieces: u64,
    pub input_bytes: u64,
    pub sent_bytes: u64,
}

impl FeedbackStats {
    fn may_pay(self) -> bool {
        self.pieces < FEEDBACK_TRIAL_PIECES
            || self.sent_bytes < self.input_bytes - self.input_bytes / FEEDBACK_SAVING_DIVISOR
    }
}

impl FeedbackCache {
    /// `reservation` pays for the feedback of all tiles.
    pub fn new(reservation: Buffer) -> Self {
        Self { tiles: Mutex::default(), _reservation: reservation }
    }

    /// Replaces the tiles' feedback. Newer feedback may save more, so it gets a new trial.
    pub fn insert(&self, messages: Vec<FeedbackMessage>) {
        let entry = |message: FeedbackMessage| {
            (message.tile, TileFeedback { message, stats: FeedbackStats::default() })
        };
        self.tiles.lock().extend(messages.into_iter().map(entry));
    }

    /// The feedback to use for `tile`, if `ownership` has sent some that may pay.
    pub fn get(&self, tile: u32, ownership: u64) -> Option<FeedbackMessage> {
        let tiles = self.tiles.lock();
        let TileFeedback { message, stats, .. } = tiles.get(&tile)?;
        (message.ownership == ownership && stats.may_pay()).then(|| message.clone())
    }

    /// Records a `block` that was written with the feedback of `tile`.
    pub fn record(&self, tile: u32, block: FeedbackStats) {
        if let Some(TileFeedback { stats, .. }) = self.tiles.lock().get_mut(&tile) {
            stats.pieces += block.pieces;
            stats.input_bytes += block.input_bytes;
            stats.sent_bytes += block.sent_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use gridshift_runtime::{BufferPool, MemoryPool};

    use super::*;

    #[test]
    fn feedback_that_saves_little_is_set_aside_until_newer_feedback_comes() {
        let reservation = MemoryPool::new(0).try_reserve(0, 0).unwrap();
        let cache = FeedbackCache::new(Arc::new(BufferPool::new(0)).buffer(reservation, 0));
        let message = |tile| FeedbackMessage { tile, ownership: 1, step: 1, bytes: Bytes::new() };
        let (rain, heat) = (0, 1);
        cache.insert(vec![message(rain), message(heat)]);
        for hour in 0..FEEDBACK_TRIAL_PIECES {
            assert!(cache.get(rain, 1).is_some() && cache.get(heat, 1).is_some());
            let block = |sent_bytes| FeedbackStats { pieces: 1, input_bytes: 100, sent_bytes };
            cache.record(rain, block(103));
            cache.record(heat, block(if hour < 6 { 103 } else { 3 }));
        }
        assert!(cache.get(rain, 1).is_none() && cache.get(heat, 1).is_some());
        assert!(cache.get(heat, 2).is_none());
        cache.insert(vec![message(rain)]);
        assert!(cache.get(rain, 1).is_some());
    }
}
