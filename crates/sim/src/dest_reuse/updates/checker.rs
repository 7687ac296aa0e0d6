//! Judges a DEST that is being updated after every change, by what a reader finds there.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridshift_storage::BOOKKEEPING;
use serde_json::Value;

use super::{super::ROOT, Archive};

#[derive(Default)]
pub(in crate::dest_reuse) struct RevisionChecker {
    /// What DEST holds, but for its bookkeeping.
    visible: BTreeMap<String, Bytes>,
    /// Whether DEST has a claim, or its tombstone.
    is_claimed: bool,
    live: Option<LiveResult>,
    /// Each archive whose whole result DEST has held, in order.
    whole: Vec<Archive>,
    /// The archive whose whole result DEST holds now.
    held: Option<Archive>,
}

/// A result that is not being deleted.
struct LiveResult {
    id: u64,
    /// The archive of each revision that has begun.
    archives: BTreeMap<u64, Archive>,
    current: u64,
    /// The revision that is committed, and not yet installed.
    incoming: Option<u64>,
    has_been_whole: bool,
}

fn record_of(bytes: &[u8]) -> Value {
    serde_json::from_slice::<Value>(bytes).unwrap_or_default()["record"].clone()
}

impl RevisionChecker {
    /// The place in the list of whole results of the one that DEST holds, or else of the next.
    pub(super) fn present(&self) -> usize {
        self.whole.len() - usize::from(self.held.is_some())
    }

    pub(super) fn was_whole(&self, archive: Archive, since: usize) -> bool {
        self.whole[since..].iter().any(|whole| whole.result() == archive.result())
    }

    /// Whether an update has committed, and the result is not being deleted.
    pub(super) fn is_updated(&self) -> bool {
        self.live.as_ref().is_some_and(|live| live.current > 0 || live.incoming.is_some())
    }

    /// The object at `key` in DEST now holds `bytes`, or has been deleted. Says what is wrong with that.
    /// No reader can decode the keys that hold `markers`.
    pub fn observe(
        &mut self,
        key: &str,
        bytes: Option<&Bytes>,
        markers: &BTreeSet<String>,
    ) -> Result<(), String> {
        match (key.strip_prefix(BOOKKEEPING), bytes) {
            // An empty object is the placeholder of a claim.
            (Some("/claim.json"), _) => self.observe_claim(bytes.filter(|bytes| !bytes.is_empty())),
            (Some(name), Some(bytes)) => self.observe_record(name, bytes)?,
            (Some(_), None) => {}
            (None, None) => drop(self.visible.remove(key)),
            (None, Some(bytes)) => {
                let replaced = self.visible.insert(key.to_owned(), bytes.clone());
                if let Some(live) = &self.live {
                    let is_of = |number| live.archives[&number].result().get(key) == Some(bytes);
                    let is_first = live.current == 0 && replaced.is_none() && is_of(0);
                    if !is_first && !is_of(live.incoming.unwrap_or(live.current)) {
                        return Err(format!("{key} is of another revision"));
                    }
                }
            }
        }
        self.check_reader(markers)
    }

    fn observe_claim(&mut self, bytes: Option<&Bytes>) {
        let record = bytes.map(|bytes| record_of(bytes)).unwrap_or_default();
        self.is_claimed = bytes.is_some();
        let claim = record["id"].as_u64().zip(record["request_hash"].as_u64());
        let earlier = self.live.take();
        self.live = claim.filter(|_| record["is_deleted"] != true).map(|(id, request)| {
            // A claim gets a new version after a killed deletion, and its result stays.
            earlier.filter(|earlier| earlier.id == id).unwrap_or(LiveResult {
                id,
                archives: [(0, Archive(request))].into(),
                current: 0,
                incoming: None,
                has_been_whole: false,
            })
        });
    }

    fn observe_record(&mut self, name: &str, bytes: &[u8]) -> Result<(), String> {
        let Some(live) = &mut self.live else { return Ok(()) };
        let name = name.strip_prefix(&format!("/{:016x}/revisions/", live.id));
        let Some((number, kind)) = name.and_then(|name| name.split_once(['.', '/'])) else {
            return Ok(());
        };
        let (number, record) = (number.parse().expect("a revision"), record_of(bytes));
        match kind {
            "update.json" => {
                live.archives
                    .extend(record["request_hash"].as_u64().map(|hash| (number, Archive(hash))));
            }
            "next" if number == live.current => live.incoming = record.as_u64(),
            "published" if live.incoming.take() == Some(number) => live.current = number,
            "next" | "published" => return Err(format!("{number}.{kind} is out of order")),
            _ => {}
        }
        Ok(())
    }

    fn check_reader(&mut self, markers: &BTreeSet<String>) -> Result<(), String> {
        let visible = &self.visible;
        let Some(live) = &mut self.live else {
            self.held = None;
            let left = visible.keys().next().filter(|_| !self.is_claimed);
            return left.map_or(Ok(()), |key| Err(format!("{key} outlasts its result")));
        };
        let revisions = [live.current].into_iter().chain(live.incoming);
        let whole =
            revisions.map(|number| live.archives[&number]).find(|own| own.result() == *visible);
        self.whole.extend(whole.filter(|whole| self.held != Some(*whole)));
        self.held = whole;
        live.has_been_whole |= whole.is_some();
        if whole.is_none() && live.incoming.is_none() && (live.has_been_whole || live.current > 0) {
            return Err(format!("revision {} is not whole: {visible:?}", live.current));
        }
        // A document is `LAYOUT:LENGTH`, and a chunk `LAYOUT:VALUE`.
        let Some(root) = visible.get(ROOT) else { return Ok(()) };
        let has_chunk = |index| {
            let key = format!("x/c/{index}");
            visible.contains_key(&key) || live.incoming.is_some() && markers.contains(&key)
        };
        if let Some(incoming) = live.incoming.filter(|_| live.has_been_whole) {
            let [old, new] = [live.current, incoming].map(|number| live.archives[&number]);
            let changed =
                (0..old.len().min(new.len())).filter(|&at| old.chunk(at) != new.chunk(at));
            let is_new = |(key, bytes)| visible.get(&key).map(|found| *found == bytes);
            if changed.filter_map(|at| is_new(new.chunk(at))).collect::<BTreeSet<_>>().len() > 1 {
                return Err(format!("a reader finds old and new values in {visible:?}"));
            }
        }
        if visible.values().any(|bytes| bytes[0] != root[0])
            || live.has_been_whole && !(0..root[2] - b'0').all(has_chunk)
        {
            return Err(format!("a reader is misled by {visible:?}"));
        }
        Ok(())
    }
}
