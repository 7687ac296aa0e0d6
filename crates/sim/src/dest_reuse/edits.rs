//! Appends to one plain Zarr store, several at once (journals 1582, 1583 and 1922).
//!
//! The store is a job's, another program's, or a job's to which another program has appended. Each append
//! adds a chunk, rewrites the first one, and changes all documents. Every object begins with the length
//! that its writer gave the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use gridshift_storage::{
    BOOKKEEPING, Destination, Manifest, MetadataFormat, Patch, Result, ResultFile, ResultMetadata,
    Sha256, Slot,
};
use object_store::{ObjectStoreExt, memory::InMemory};
use tokio::time::{sleep, timeout};

use super::{DEST, DestReuseReport, Folder, START_PERIOD_MS, StoreKind, updates::QUIET_TIME};
use crate::Promise;

const ACTORS: u64 = 10;
/// How often an actor makes its patch, if others come first.
const MAX_ATTEMPTS: usize = 4;
/// The documents of Zarr formats 3 and 2. The last holds the consolidated metadata.
const DOCUMENTS: [&[&str]; 2] =
    [&["x/zarr.json", "zarr.json"], &["x/.zarray", "x/.zattrs", ".zattrs", ".zmetadata"]];

/// Runs the actors of `seed`, which also decides the kind of store, its format, and who has written it.
pub fn edit_dest(seed: u64) -> DestReuseReport {
    let kind = [StoreKind::S3, StoreKind::Azure, StoreKind::Gcs][seed as usize % 3];
    Folder::simulate(kind, seed, async |folder: &Folder| {
        let documents = DOCUMENTS[seed as usize / 3 % 2];
        let (is_ours, is_theirs) =
            [(true, false), (false, true), (true, true)][seed as usize / 6 % 3];
        let store = Store { folder, documents };
        folder.store.checker().edits = Some(EditChecker { documents, visible: BTreeMap::new() });
        while is_ours && store.write_as_job().await.is_err() {}
        if is_theirs {
            sleep(QUIET_TIME).await;
            for (key, bytes) in store.objects(1 + u64::from(is_ours), 0) {
                folder.store.write_foreign(&key, Some(bytes));
            }
        }
        let appended = join_all((1..=ACTORS).map(|id| store.act(id))).await;
        folder.store.calm();
        sleep(QUIET_TIME).await;
        let last = Box::pin(store.append(ACTORS + 1)).await;
        let verified = folder.child(DEST).verify(true, &Appending).await;

        let mut checker = folder.store.checker();
        let is_sound = verified.is_ok_and(|report| report.complete) != is_theirs;
        let is_done = matches!(last, Ok(Some(_))) && is_sound;
        checker.check(Promise::Liveness, is_done, || format!("at the end: {last:?}, {is_sound}"));
        let visible = checker.edits.take().unwrap_or_default().visible;
        for (id, len) in (1..).zip(appended).filter_map(|(id, len)| Some((id, len?))) {
            let is_kept = visible.get(&chunk_key(len - 1)) == Some(&content(len, id));
            checker.check(Promise::HonestSuccess, is_kept, || format!("append {id} is lost"));
            checker.report.results += 1;
        }
    })
}

fn chunk_key(index: u64) -> String {
    format!("x/c/{index}")
}

/// What `writer` puts into each object as it gives the store the length `len`.
fn content(len: u64, writer: u64) -> Bytes {
    format!("{len:02} by {writer}").into()
}

fn len_in(bytes: &[u8]) -> u64 {
    String::from_utf8_lossy(&bytes[..2]).parse().unwrap_or(0)
}

struct Store<'a> {
    folder: &'a Folder,
    documents: &'static [&'static str],
}

impl Store<'_> {
    /// The objects by which `writer` gives the store the length `len`, in the order of a careful writer.
    fn objects(&self, len: u64, writer: u64) -> Vec<(String, Bytes)> {
        let chunks = BTreeSet::from([0, len - 1]).into_iter().map(chunk_key);
        let keys = chunks.chain(self.documents.iter().map(|&key| key.to_owned()));
        keys.map(|key| (key, content(len, writer))).collect()
    }

    /// Writes the first chunk and the documents as a job's result, or finishes that.
    async fn write_as_job(&self) -> Result<()> {
        let (dest, mut objects) = (self.folder.child(DEST), self.objects(1, 0));
        let (key, bytes) = objects.remove(0);
        let metadata = ResultMetadata { objects, ..super::metadata(1) };
        let job = self.folder.store.draw(u64::MAX);
        let claim = dest.claim(1, &metadata, job, &Appending).await?;
        if let Slot::Open = dest.open(claim, 0).await? {
            let files = vec![dest.stage(claim, 0, job, ResultFile::new(key, bytes)).await?];
            dest.commit(claim, Manifest { job, files, ..Manifest::default() }).await?;
        }
        dest.close(claim, &Appending).await.map(drop)
    }

    /// Waits for its turn, and then appends until it ends or is killed. Returns the length that it has made.
    async fn act(&self, id: u64) -> Option<u64> {
        let draw = |end| self.folder.store.draw(end);
        sleep(Duration::from_millis(draw(5 * START_PERIOD_MS))).await;
        let life = if draw(4) == 0 { Duration::from_millis(draw(2000)) } else { Duration::MAX };
        timeout(life, Box::pin(self.append(id))).await.ok()?.ok()?
    }

    /// The steps of `append_dim`.
    async fn append(&self, id: u64) -> Result<Option<u64>> {
        let (dest, root) = (self.folder.child(DEST), self.documents[self.documents.len() - 1]);
        for _ in 0..MAX_ATTEMPTS {
            let base = dest.edit_base(&Appending).await?;
            let Ok(found) = self.folder.store.get(&format!("{DEST}/{root}").into()).await else {
                continue;
            };
            let seen = found.bytes().await.expect("memory answers");
            let (len, folder) = (len_in(&seen) + 1, InMemory::new());
            let objects = self.objects(len, id);
            for (key, bytes) in &objects {
                folder.put(&key.as_str().into(), bytes.clone().into()).await.expect("it is memory");
            }
            let mut patch = Patch::new(base.version, id.into(), String::new());
            patch.documents.extend(self.documents.iter().map(|&key| key.to_owned()));
            patch.seen.insert(root.to_owned(), Some(Sha256::of(&seen)));
            let folder = Destination::new(Arc::new(folder), self.folder.location.join("patch"));
            patch.add(folder, objects.into_iter().map(|(key, _)| (key.clone(), key)));
            if dest.apply(&patch, &Appending).await? {
                return Ok(Some(len));
            }
        }
        Ok(None)
    }
}

/// Every document only grows.
struct Appending;

impl MetadataFormat for Appending {
    fn digest(&self, key: &str, bytes: &[u8]) -> Option<u64> {
        DOCUMENTS.concat().contains(&key).then(|| xxhash_rust::xxh3::xxh3_64(bytes))
    }

    fn extends(&self, _: &str, _: &[u8], _: &[u8]) -> bool {
        true
    }
}

/// Judges a store that is being appended to after every change.
#[derive(Default)]
pub(super) struct EditChecker {
    documents: &'static [&'static str],
    visible: BTreeMap<String, Bytes>,
}

impl EditChecker {
    /// The object at `key` in DEST now holds `bytes`, or has been deleted. Says what is wrong with that.
    pub fn observe(&mut self, key: &str, bytes: Option<&Bytes>) -> Result<(), String> {
        if key.starts_with(BOOKKEEPING) {
            return Ok(());
        }
        let bytes = bytes.ok_or_else(|| format!("{key} was removed"))?;
        let old = self.visible.insert(key.to_owned(), bytes.clone());
        let is_rewritten = key == chunk_key(0) || self.documents.contains(&key);
        if let Some(old) = old.filter(|old| old != bytes)
            && !(is_rewritten && len_in(bytes) == len_in(&old) + 1)
        {
            return Err(format!("{key} went from {old:?} to {bytes:?}"));
        }
        // A document comes after the chunks that it shows, and the consolidated one after all others.
        let len = len_in(bytes);
        let mut earlier = BTreeSet::from([0, len - 1].map(chunk_key));
        if self.documents.last() == Some(&key) {
            earlier.extend(self.documents.iter().map(|&key| key.to_owned()));
        }
        let is_whole = earlier.iter().all(|key| self.visible.get(key) == Some(bytes));
        if len > 1 && self.documents.contains(&key) && !is_whole {
            return Err(format!("a reader of {key} is misled by {:?}", self.visible));
        }
        Ok(())
    }
}
