//! The promises, and the checkers of those that can be seen in DEST as it changes.
//!
//! It knows the names in DEST and the form of a manifest, and shares no other code with the commit
//! protocol.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use bytes::Bytes;
use gridshift_storage::{BOOKKEEPING, Manifest};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Scenario, SimEvent, world::log};

/// What a run is checked for. The first six are the engine's invariants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// No chunk is at a Zarr key before its manifest is there. A published chunk never changes.
    ManifestFirst,
    /// A manifest stands for each input element exactly once, in the version that it names.
    ExactlyOnce,
    /// The bytes are those of one node without faults, and the values those of a naive oracle.
    SameBytes,
    /// No node uses more than its budgets.
    Budgets,
    /// Success is reported only when everything is published.
    HonestSuccess,
    /// Staging is deleted only once its slot holds a record that no longer needs it.
    StagingKept,
    /// Nothing of a job commits after its user has been told that it ended.
    Fenced,
    /// Once faults stop every job ends, and it fails only if it could not finish.
    Liveness,
    /// Staging, spill and reservations are gone afterwards.
    Cleanup,
    /// No node is given up without a fault, and no second line of defence is ever needed.
    NoFalseAlarm,
    /// The engine does not panic.
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How it showed.
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}

impl Promise {
    pub(crate) fn demand(self, kept: bool, what: impl FnOnce() -> String) -> Result<(), Violation> {
        if kept { Ok(()) } else { Err(Violation { promise: self, what: what() }) }
    }
}

/// What an object in DEST is. A slot is named by the key of its record.
pub(crate) enum Key {
    Claim,
    /// Metadata, coordinates, and bookkeeping that no promise is about.
    Outline,
    Closed,
    Slot(String),
    Intent,
    Staged(String),
    Chunk,
}

impl Key {
    pub fn of(key: &str) -> Self {
        let record = |home, slot| format!("{BOOKKEEPING}/{home}/slots/{slot}");
        match key.split('/').collect::<Vec<_>>()[..] {
            [BOOKKEEPING, "claim.json"] => Self::Claim,
            [BOOKKEEPING, home, "slots", slot] => Self::Slot(record(home, slot)),
            [BOOKKEEPING, _, "staging", _, "intent"] => Self::Intent,
            [BOOKKEEPING, home, "staging", slot, _] => Self::Staged(record(home, slot)),
            [BOOKKEEPING, _, "generations", name] if name.contains("closed") => Self::Closed,
            [array, "c", ..] if array.starts_with("t2m") => Self::Chunk,
            _ => Self::Outline,
        }
    }
}

/// Objects by key.
pub(crate) type Objects = BTreeMap<String, Bytes>;

#[derive(Default)]
struct Dest {
    objects: Objects,
    /// The folder of its claim's bookkeeping, and the workload that claimed it.
    claim: Option<(String, usize)>,
    /// Those of its claim, by slot.
    manifests: BTreeMap<String, Manifest>,
    /// Staging that arrived after a job had begun to close, which only the next job can sweep.
    late: BTreeSet<String>,
    is_closed: bool,
}

pub(crate) struct Auditor {
    sources: Vec<String>,
    dests: BTreeMap<String, Dest>,
    /// Jobs whose users have been told that they ended.
    pub ended: BTreeSet<u64>,
    /// Every manifest that counted, and its workload. The oracle looks at them afterwards.
    pub manifests: Vec<(usize, Manifest)>,
    /// What a reader saw whenever a workload was reported committed.
    pub successes: Vec<(usize, Objects)>,
}

impl Auditor {
    pub fn new(scenario: &Scenario) -> Self {
        let sources = scenario.workloads.iter().enumerate().map(|(at, w)| w.source(at)).collect();
        let (dests, ended, manifests, successes) = Default::default();
        Self { sources, dests, ended, manifests, successes }
    }

    pub fn write(
        &mut self,
        dest: &str,
        key: &str,
        bytes: Bytes,
        by_coordinator: bool,
    ) -> Result<(), Violation> {
        let dest = self.dests.entry(dest.to_owned()).or_default();
        match Key::of(key) {
            Key::Claim => {
                let claim = record(&bytes);
                let (id, text) = (claim["id"].as_u64(), claim.to_string());
                let workload = self.sources.iter().position(|source| text.contains(source));
                dest.claim = id.map(|id| format!("{BOOKKEEPING}/{id:016x}/")).zip(workload);
            }
            Key::Slot(slot) if !bytes.is_empty() && dest.is_claimed_for(&slot) => {
                let manifest = Manifest::decode(&bytes).expect("a manifest");
                log::record(SimEvent::ManifestWritten { key: key.to_owned() });
                Promise::Fenced.demand(!self.ended.contains(&dest.job_of(&slot)), || {
                    format!("{key} was committed after the end of its job was reported")
                })?;
                dest.check_manifest(&slot, &manifest)?;
                self.manifests.extend(dest.claim.as_ref().map(|(_, at)| (*at, manifest.clone())));
                dest.manifests.insert(slot, manifest);
            }
            Key::Chunk => dest.check_chunk(key, &bytes)?,
            // A deposed coordinator may repeat a fence, also one that has been wiped since, and
            // owes no sweep for it.
            Key::Closed
                if by_coordinator
                    || dest.is_claimed_for(key) && !dest.objects.contains_key(key) =>
            {
                (dest.is_closed, dest.late) = (true, BTreeSet::new());
            }
            Key::Intent | Key::Staged(_) if dest.is_closed => _ = dest.late.insert(key.into()),
            _ => {}
        }
        dest.objects.insert(key.to_owned(), bytes);
        Ok(())
    }

    pub fn delete(&mut self, dest: &str, key: &str) -> Result<(), Violation> {
        let Some(dest) = self.dests.get_mut(dest) else { return Ok(()) };
        let Some(bytes) = dest.objects.remove(key) else { return Ok(()) };
        match Key::of(key) {
            Key::Staged(slot) if dest.is_claimed_for(&slot) => {
                dest.check_sweep(&slot, key, xxh3_64(&bytes))
            }
            Key::Slot(slot) if !dest.is_claimed_for(&slot) => Ok(()),
            Key::Claim | Key::Slot(_) | Key::Chunk => {
                Promise::ManifestFirst.demand(false, || format!("{key} was deleted"))
            }
            _ => Ok(()),
        }
    }

    /// Forgets `dest`, and returns its keys.
    pub fn wipe(&mut self, dest: &str) -> Vec<String> {
        self.dests.remove(dest).unwrap_or_default().objects.into_keys().collect()
    }

    /// A user has been told that `workload` is committed to `dest`.
    pub fn succeed(&mut self, dest: &str, workload: usize) {
        let objects = self.dests.get(dest).map(|dest| dest.objects.clone()).unwrap_or_default();
        let visible = objects.into_iter().filter(|(key, _)| !key.starts_with(BOOKKEEPING));
        self.successes.push((workload, visible.collect()));
    }

    /// The staging in `dest`, and whether each object of it came too late for the last sweep.
    pub fn staging(&self, dest: &str) -> Vec<(String, bool)> {
        let dest = &self.dests[dest];
        let is_staging = |key: &&String| matches!(Key::of(key), Key::Intent | Key::Staged(_));
        let keys = dest.objects.keys().filter(is_staging);
        keys.map(|key| (key.clone(), dest.late.contains(key))).collect()
    }
}

fn record(bytes: &[u8]) -> serde_json::Value {
    serde_json::from_slice::<serde_json::Value>(bytes).expect("a record")["record"].take()
}

impl Dest {
    /// False for what late writers leave under a claim that has been wiped.
    fn is_claimed_for(&self, slot: &str) -> bool {
        self.claim.as_ref().is_some_and(|(home, _)| slot.starts_with(home))
    }

    /// The job that took the generation which `slot` belongs to.
    fn job_of(&self, slot: &str) -> u64 {
        let (home, name) = slot.split_once("/slots/").unwrap_or_default();
        let (_, generation) = name.split_once('.').unwrap_or_default();
        let taken = record(&self.objects[&format!("{home}/generations/{generation}")]);
        taken.as_u64().expect("a job's id")
    }

    fn holds(&self, key: &str, checksum: u64) -> bool {
        self.objects.get(key).is_some_and(|bytes| xxh3_64(bytes) == checksum)
    }

    fn check_manifest(&self, slot: &str, manifest: &Manifest) -> Result<(), Violation> {
        let is_first = self.manifests.values().all(|m| m.sub_shuffle != manifest.sub_shuffle);
        Promise::ExactlyOnce.demand(is_first, || format!("{slot} is a second manifest"))?;
        let in_slot = |key: &str| matches!(Key::of(key), Key::Staged(of) if of == slot);
        let staged = self.objects.iter().filter(|(key, _)| in_slot(key));
        let staged: BTreeSet<_> = staged.map(|(_, bytes)| xxh3_64(bytes)).collect();
        let is_staged = manifest.files.iter().all(|file| staged.contains(&file.checksum));
        Promise::StagingKept.demand(is_staged, || format!("{slot} names files that are not staged"))
    }

    fn check_chunk(&self, key: &str, bytes: &Bytes) -> Result<(), Violation> {
        let mut files = self.manifests.values().flat_map(|manifest| &manifest.files);
        let is_named = files.any(|file| file.key == key && file.checksum == xxh3_64(bytes));
        Promise::ManifestFirst.demand(is_named, || format!("no manifest names this {key}"))?;
        let is_same = self.objects.get(key).is_none_or(|before| before == bytes);
        Promise::ManifestFirst.demand(is_same, || format!("{key} changed"))
    }

    fn check_sweep(&self, slot: &str, key: &str, checksum: u64) -> Result<(), Violation> {
        let is_filled = self.objects.contains_key(slot);
        Promise::StagingKept.demand(is_filled, || format!("{key} was swept from an open slot"))?;
        let mut files = self.manifests.get(slot).into_iter().flat_map(|manifest| &manifest.files);
        let is_needed = files.any(|file| {
            let name = format!("/{:016x}.{:016x}.", file.writer, xxh3_64(file.key.as_bytes()));
            key.contains(&name) && file.checksum == checksum && !self.holds(&file.key, checksum)
        });
        Promise::StagingKept.demand(!is_needed, || format!("{key} was swept before its publish"))
    }
}
