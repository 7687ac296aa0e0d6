//! Judges DEST after every change, by what a reader finds there and by its claim alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
};

use bytes::Bytes;
use gridshift_storage::BOOKKEEPING;

use super::{
    DEST, DestReuseReport, ROOT, chunk_keys, content, edits::EditChecker, updates::RevisionChecker,
};
use crate::Promise;

/// How the object begins that takes a file's place while it is deleted. No reader can decode it.
const MARKER: &[u8] = b"Gridshift is deleting";

/// A claim that is not being deleted.
#[derive(Clone, Copy, Debug, PartialEq)]
struct LiveClaim {
    id: u64,
    request: u64,
}

#[derive(Default)]
pub(super) struct Checker {
    /// What results have in DEST, but for their bookkeeping.
    visible: BTreeMap<String, Bytes>,
    /// The files of other programs.
    pub foreign: BTreeMap<String, Bytes>,
    /// The keys at which another program has replaced a file of the present result.
    covered: BTreeSet<String>,
    /// The keys that hold a deletion's marker.
    pub markers: BTreeSet<String>,
    /// Whether DEST has a claim, or its tombstone.
    pub is_claimed: bool,
    claim: Option<LiveClaim>,
    /// The ids of all claims that have been live.
    ids: BTreeSet<u64>,
    /// Whether the result of `claim` has been whole.
    is_complete: bool,
    /// The request of each result that has been whole, in order.
    results: Vec<u64>,
    /// If this is set, it judges all changes to results.
    pub revisions: Option<RevisionChecker>,
    /// The same for a store that is only edited, and also for the changes of other programs.
    pub edits: Option<EditChecker>,
    pub report: DestReuseReport,
}

impl Checker {
    pub fn check(&mut self, promise: Promise, kept: bool, detail: impl FnOnce() -> String) {
        if self.report.violation.is_none() {
            self.report.violation = promise.check(kept, detail).err();
        }
    }

    /// The place in the list of results of the one that DEST holds, or else of the next.
    pub fn present(&self) -> usize {
        self.results.len() - usize::from(self.is_complete)
    }

    /// An actor that began at `since` has reported success.
    pub fn check_success(&mut self, request: u64, since: usize) {
        let was_whole = self.results[since..].contains(&request);
        self.check(Promise::HonestSuccess, was_whole, || format!("{request} was never whole"));
    }

    /// Another program has written `bytes` at `key` in DEST, or has deleted what was there.
    pub fn observe_foreign(&mut self, key: &str, bytes: Option<Bytes>) {
        writeln!(self.report.log, "{key}: {bytes:?}, by another program").ok();
        if let Some(edits) = &mut self.edits {
            return edits.observe(key, bytes.as_ref()).expect("the other program is careful");
        }
        self.markers.remove(key);
        self.covered.extend(self.visible.remove_entry(key).map(|(key, _)| key));
        self.foreign.remove(key);
        self.foreign.extend(bytes.map(|bytes| (key.to_owned(), bytes)));
    }

    /// The object at `key` in the bucket now holds `bytes`, or has been deleted.
    pub fn observe(&mut self, key: &str, bytes: Option<&Bytes>) {
        let Some(key) = key.strip_prefix(DEST).and_then(|key| key.strip_prefix('/')) else {
            return;
        };
        writeln!(self.report.log, "{key}: {bytes:.200?}").ok();
        let is_foreign = self.foreign.remove(key).is_some();
        self.check(Promise::Fenced, !is_foreign, || format!("another program's {key} is lost"));
        self.markers.remove(key);
        let is_marker = bytes.is_some_and(|bytes| bytes.starts_with(MARKER));
        self.markers.extend(is_marker.then(|| key.to_owned()));
        let bytes = bytes.filter(|_| !is_marker);
        let of_edits = self.edits.as_mut().map(|edits| edits.observe(key, bytes));
        let of_revisions =
            self.revisions.as_mut().map(|revisions| revisions.observe(key, bytes, &self.markers));
        if let Some(verdict) = of_edits.or(of_revisions) {
            let problem = verdict.err();
            return self.check(Promise::Fenced, problem.is_none(), || problem.unwrap_or_default());
        }
        let ended = |what| move || format!("{key} was {what} in a result that nobody was deleting");
        match (key.strip_prefix(BOOKKEEPING), bytes) {
            // An empty object is the placeholder of a claim.
            (Some("/claim.json"), _) => self.observe_claim(bytes.filter(|bytes| !bytes.is_empty())),
            (Some(record), None) => {
                let is_own =
                    |claim: LiveClaim| record.contains(&format!("/{:016x}/slots", claim.id));
                let is_needed = self.is_complete && self.claim.is_some_and(is_own);
                self.check(Promise::Fenced, !is_needed, ended("deleted"));
            }
            (Some(_), Some(_)) => {}
            (None, None) => {
                let is_lost = self.visible.remove(key).is_some() && self.is_complete;
                self.check(Promise::Fenced, !is_lost, ended("deleted"));
            }
            (None, Some(bytes)) => {
                let is_own = self.claim.is_none_or(|claim| *bytes == content(claim.request));
                self.check(Promise::Fenced, is_own, || format!("{key} is of another request"));
                self.visible.insert(key.to_owned(), bytes.clone());
            }
        }
        let left = self.visible.keys().next().filter(|_| !self.is_claimed).cloned();
        self.check(Promise::Fenced, left.is_none(), || format!("{left:?} outlasts its result"));
        self.check_reader();
    }

    fn observe_claim(&mut self, bytes: Option<&Bytes>) {
        let parse = |bytes: &Bytes| serde_json::from_slice(bytes).expect("a record");
        let record: serde_json::Value = bytes.map(parse).unwrap_or_default();
        let (record, was) = (&record["record"], self.claim);
        let is_kept = !self.is_complete || record["id"].as_u64() == was.map(|claim| claim.id);
        self.check(Promise::Fenced, is_kept, || format!("{was:?} was replaced by {record}"));
        let claim = record["id"].as_u64().zip(record["request_hash"].as_u64());
        let claim = claim.filter(|_| record["is_deleted"] != true);
        self.claim = claim.map(|(id, request)| LiveClaim { id, request });
        self.is_claimed = bytes.is_some();
        if self.claim != was {
            let is_new = self.claim.is_none_or(|claim| self.ids.insert(claim.id));
            self.check(Promise::Fenced, is_new, || format!("{record} has come back"));
            self.is_complete = false;
            self.covered.clear();
        }
    }

    /// A reader that can open a live result finds only that result's bytes.
    fn check_reader(&mut self) {
        let claim = self.claim.filter(|_| self.visible.contains_key(ROOT));
        let Some(LiveClaim { request, .. }) = claim else { return };
        let foreign = self.visible.iter().find(|(_, bytes)| **bytes != content(request));
        let foreign = foreign.map(|(key, _)| key.clone());
        self.check(Promise::Fenced, foreign.is_none(), || {
            format!("{foreign:?} is not of the request {request}")
        });
        let was_published = |key| self.visible.contains_key(&key) || self.covered.contains(&key);
        if !self.is_complete && chunk_keys(request).all(was_published) {
            self.is_complete = true;
            self.results.push(request);
            self.report.results += 1;
        }
    }
}
