//! Small maps of a job's committed periods, read from its result (journal 015).
//!
//! They must not slow any job. So a thumbnail is read only when somebody looks at it, one at a
//! time, for a small share of one thread's time, and is then cached.

mod index;
pub(crate) mod layout;

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use gridshift_storage::{Claim, Location};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub(super) use self::index::{ThumbnailEntry, ThumbnailIndex};
use crate::Node;

/// The memory for thumbnails that have been read.
const THUMBNAIL_CACHE_BYTES: usize = 4 << 20;
/// After reading a thumbnail, the node pauses this many times as long (journal 015).
const THUMBNAIL_PAUSE_FACTOR: u32 = 4;

/// A result, and the [number](ThumbnailEntry::number) of one of its thumbnails. A job's id would not
/// do, since a client chooses it, and may take one that the cluster has forgotten.
type ThumbnailKey = (Arc<(String, Location, Claim)>, usize);

/// Reads thumbnails at a limited rate, and keeps the latest.
#[derive(Default)]
pub(super) struct ThumbnailCache {
    /// The thumbnails as JSON, newest first.
    cached: Mutex<VecDeque<(ThumbnailKey, Bytes)>>,
    /// Locked while a thumbnail is read. It holds the earliest time for the next read.
    next_read: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl ThumbnailCache {
    /// The thumbnail as JSON. `None` if it cannot be read.
    pub async fn get(self: &Arc<Self>, node: Arc<Node>, entry: ThumbnailEntry) -> Option<Bytes> {
        let key = (entry.origin.clone(), entry.number);
        if let Some(json) = self.lookup(&key) {
            return Some(json);
        }
        let mut next_read = self.next_read.clone().lock_owned().await;
        if let Some(json) = self.lookup(&key) {
            return Some(json);
        }
        sleep_until(next_read.unwrap_or_else(Instant::now)).await;
        // The task owns the lock, so a visitor who disconnects cannot start a second one.
        let this = self.clone();
        let reading = tokio::spawn(async move {
            let (start, (host, sandbox)) = (Instant::now(), node.host_and_sandbox());
            let read = entry.read(host, &sandbox).await;
            let pause = THUMBNAIL_PAUSE_FACTOR * start.elapsed();
            *next_read = Some(Instant::now() + pause);
            Some(this.insert(key, serde_json::to_vec(&read?).ok()?))
        });
        reading.await.ok()?
    }

    fn lookup(&self, key: &ThumbnailKey) -> Option<Bytes> {
        self.cached
            .lock()
            .iter()
            .find(|(cached_key, _)| cached_key == key)
            .map(|(_, json)| json.clone())
    }

    fn insert(&self, key: ThumbnailKey, json: Vec<u8>) -> Bytes {
        let (json, mut cached) = (Bytes::from(json.into_boxed_slice()), self.cached.lock());
        cached.push_front((key, json.clone()));
        let mut bytes = 0;
        cached.retain(|(_, json)| {
            bytes += json.len();
            bytes <= THUMBNAIL_CACHE_BYTES
        });
        json
    }
}
