//! Reading maps without getting in a job's way: only when somebody looks, one at a time, for at
//! most a fifth of one thread's time, and once.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use gridshift_storage::panics;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{JobId, coordinator::Map};

const CACHE_BYTES: usize = 4 << 20;
/// After reading a map, it rests this many times as long.
const REST: u32 = 4;

type Name = (JobId, usize);

#[derive(Default)]
pub(super) struct Maps {
    /// As JSON, newest first.
    cache: Mutex<VecDeque<(Name, Bytes)>>,
    /// Held while one is read, and says when the next may be.
    turn: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl Maps {
    /// The map's cells as JSON, unless they cannot be read.
    pub async fn cells(self: &Arc<Self>, job: JobId, map: Map) -> Option<Bytes> {
        let name = (job, map.number);
        if let Some(json) = self.cached(name) {
            return Some(json);
        }
        let mut turn = self.turn.clone().lock_owned().await;
        if let Some(json) = self.cached(name) {
            return Some(json);
        }
        sleep_until(turn.unwrap_or_else(Instant::now)).await;
        // The thread owns the turn, so a visitor who hangs up cannot start a second one.
        let maps = self.clone();
        let reading = tokio::task::spawn_blocking(move || {
            let started = Instant::now();
            let read = panics::catch(|| map.recipe.read());
            let read = read.unwrap_or_else(|panic| Err(panic.into_error("drawing a map").into()));
            *turn = Some(Instant::now() + REST * started.elapsed());
            let read = read.inspect_err(|error| tracing::debug!(%job, %error, "cannot read a map"));
            Some(maps.keep(name, serde_json::to_vec(&read.ok()?).ok()?))
        });
        reading.await.ok()?
    }

    fn cached(&self, name: Name) -> Option<Bytes> {
        self.cache.lock().iter().find(|(kept, _)| *kept == name).map(|(_, json)| json.clone())
    }

    fn keep(&self, name: Name, json: Vec<u8>) -> Bytes {
        let (json, mut cache) = (Bytes::from(json.into_boxed_slice()), self.cache.lock());
        cache.push_front((name, json.clone()));
        let mut bytes = 0;
        cache.retain(|(_, json)| {
            bytes += json.len();
            bytes <= CACHE_BYTES
        });
        json
    }
}
