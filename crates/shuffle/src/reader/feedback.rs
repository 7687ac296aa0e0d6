//! The feedback that a reader has received. A block that is written without any is always right.

use std::collections::BTreeMap;

use gridshift_runtime::Buffer;
use parking_lot::Mutex;

use crate::wire::link::FeedbackMessage;

/// The newest feedback for each tile.
pub(super) struct FeedbackCache {
    tiles: Mutex<BTreeMap<u32, FeedbackMessage>>,
    _reservation: Buffer,
}

impl FeedbackCache {
    /// `reservation` pays for the feedback of all tiles.
    pub fn new(reservation: Buffer) -> Self {
        Self { tiles: Mutex::default(), _reservation: reservation }
    }

    /// Replaces the tiles' feedback.
    pub fn insert(&self, messages: Vec<FeedbackMessage>) {
        self.tiles.lock().extend(messages.into_iter().map(|message| (message.tile, message)));
    }

    /// The feedback to use for `tile`, if `ownership` has sent some.
    pub fn get(&self, tile: u32, ownership: u64) -> Option<FeedbackMessage> {
        self.tiles.lock().get(&tile).filter(|message| message.ownership == ownership).cloned()
    }
}
