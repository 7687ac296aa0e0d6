//! An advisory lock with a heartbeat, by which the edits of one store take turns (journal 2301).
//!
//! An edit cannot tell another that is running from one that was killed, and would fence off either. The lock
//! tells them apart: its holder keeps rewriting it. No data depends on the lock. If two edits hold it at once,
//! the put-if-absent of their commits still chooses one.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use object_store::path::Path;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    BOOKKEEPING, Destination, Error, Result, StoreWatch, commit::records::layout, fs::OpenRoot,
    retry::NoAnswer,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A lock that stays unchanged for this long is taken over.
const ABANDONED_AFTER: Duration = Duration::from_secs(6);
/// A holder whose own requests have had no answer for this long sends no heartbeat.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// How long the store may fail or be silent, over all requests and their retries. That is more than one request is given.
const MAX_SILENCE: Duration = Duration::from_secs(40);
/// How long a reader waits for one edit. A planner has a minute in all.
const MAX_READERS_WAIT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How many polls in a row may fail. A long wait makes many requests, and an edit that ends removes the lock's folder.
const MAX_FAILED_POLLS: u32 = 3;
/// A lock holds its holder's id and a count of heartbeats.
const MAX_LOCK_BYTES: u64 = 64;

pub(super) fn lock_key() -> Path {
    layout::bookkeeping().join("edit")
}

impl Destination {
    /// The words by which a client knows the refusal of [`Self::await_edit`], which a cluster passes on as text.
    pub const UNFINISHED_EDIT: &str = "has an append or a region write that is unfinished";

    /// Awaits `work` once no other process is editing DEST.
    pub async fn with_edit_lock<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let holder = &format!("{:016x}", rand::random::<u64>());
        self.acquire_lock(holder).await?;
        let watch = StoreWatch::default();
        let mut work = Box::pin(StoreWatch::over(Some(watch.clone()), work));
        // A heartbeat does not wait for the last one, which may have stalled.
        let (key, mut heartbeats) = (&lock_key(), FuturesUnordered::new());
        let (mut due, mut count) = (Instant::now() + HEARTBEAT_INTERVAL, 0_u64);
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut work => break outcome,
                Some(_) = heartbeats.next() => {}
                () = sleep_until(due) => {
                    (due, count) = (Instant::now() + HEARTBEAT_INTERVAL, count + 1);
                    let silence = watch.silence().duration;
                    if silence > MAX_SILENCE {
                        return Err(Error::store("change", self.location(), NoAnswer(silence).into()));
                    }
                    if silence < STALLED_AFTER {
                        heartbeats.push(self.client.write(key, format!("{holder} {count}").into()));
                    }
                }
            }
        };
        // A lock that stays, or that a late heartbeat brings back, only delays the next edit.
        timeout(ABANDONED_AFTER, heartbeats.count()).await.ok();
        timeout(ABANDONED_AFTER, Box::pin(self.release_lock())).await.ok();
        outcome
    }

    /// For a reader whom [`Self::is_old`] has refused: waits for an edit that is running, and returns whether DEST
    /// is whole by now. Fails if the edit stays unfinished (journal 3013).
    pub async fn await_edit(&self) -> Result<bool> {
        let (start, mut last_heartbeat, mut changed_at) = (Instant::now(), None, Instant::now());
        loop {
            let heartbeat = self.client.read(&lock_key(), MAX_LOCK_BYTES).await?;
            let Some(id) = self.claim_id().await? else { return Ok(true) };
            let history = self.history(id).await?;
            let incoming = history.incoming.filter(|incoming| *incoming != history.current);
            let Some(incoming) = incoming else { return Ok(true) };
            let is_edit = self.is_edit(incoming).await?;
            if !is_edit && heartbeat.is_none() {
                return Ok(false);
            }
            if heartbeat != last_heartbeat {
                (last_heartbeat, changed_at) = (heartbeat, Instant::now());
            }
            if changed_at.elapsed() > ABANDONED_AFTER || start.elapsed() > MAX_READERS_WAIT {
                let problem = format!(
                    "{}: some chunks are old, and some are new\n  If it was interrupted, make that call again. \
                     Or have somebody who may write there run a job on the store, or open it with \
                     `gridshift.source`. Each finishes it.",
                    Self::UNFINISHED_EDIT
                );
                return if is_edit { Err(self.occupied(problem)) } else { Ok(false) };
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn acquire_lock(&self, holder: &str) -> Result<()> {
        let (key, ours) = (lock_key(), Bytes::from(holder.to_owned()));
        let (mut last_heartbeat, mut changed_at, mut failures) = (None, Instant::now(), 0);
        let mut answered_at = Instant::now();
        loop {
            let poll = async {
                let asked_at = Instant::now();
                let Some(heartbeat) = self.client.read(&key, MAX_LOCK_BYTES).await? else {
                    return self.client.put_if_absent(&key, &ours).await;
                };
                let is_ours = heartbeat == ours;
                if last_heartbeat.as_ref() != Some(&heartbeat) {
                    (last_heartbeat, changed_at) = (Some(heartbeat), Instant::now());
                } else if asked_at > changed_at + ABANDONED_AFTER {
                    self.client.remove(&layout::bookkeeping(), vec![key.clone()]).await?;
                }
                Ok(is_ours)
            };
            match poll.await {
                Ok(true) => return Ok(()),
                Ok(false) => (failures, answered_at) = (0, Instant::now()),
                Err(error) if failures == MAX_FAILED_POLLS => return Err(error),
                Err(error) if failures > 0 && answered_at.elapsed() > MAX_SILENCE => {
                    return Err(error);
                }
                Err(_) => failures += 1,
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Removes the lock, and the bookkeeping's folder if that is empty then.
    async fn release_lock(&self) -> Result<()> {
        self.client.remove(&layout::bookkeeping(), vec![lock_key()]).await?;
        let remove =
            |root: std::io::Result<OpenRoot>| Ok(root?.find(BOOKKEEPING)?.remove_if_empty().ok());
        self.client.in_folder("clean up", remove).await.map(drop)
    }
}
