//! The promises, and the auditor, which checks some of them at each write to DEST and each delete.
//!
//! The auditor knows DEST's key layout and the format of a manifest. It shares no other code with
//! the commit protocol, so the two are unlikely to share a bug.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use bytes::Bytes;
use gridshift_storage::{BOOKKEEPING, Claim, Manifest, Staged};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Scenario, SimEvent,
    checks::history::LateWrite,
    world::{World, condition::Pid, log},
};

/// A property that every run is checked for. The first six are the engine's invariants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// No chunk is at a Zarr key before its manifest is there. A published chunk never changes.
    ManifestFirst,
    /// A manifest accounts for each input element exactly once, in the version that it names.
    ExactlyOnce,
    /// The result has the bytes of a fault-free run on one node, and the values of a naive oracle.
    SameBytes,
    /// No node uses more than its budgets.
    Budgets,
    /// Success is reported only when everything is published.
    HonestSuccess,
    /// Staged files are deleted only after their slot has a record, and once they are not needed.
    StagingKept,
    /// Nothing of a job commits after its user has been told that it ended.
    Fenced,
    /// Once faults stop every job ends, and it fails only if it could not finish.
    Liveness,
    /// No staged or intermediate file, spill or reservation is left after the jobs have ended.
    Cleanup,
    /// No node is treated as failed without a fault, and no owner ever finds invalid blocks.
    NoFalseAlarm,
    /// The engine does not panic.
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// What the checker saw.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

impl Promise {
    pub(crate) fn check(
        self,
        kept: bool,
        detail: impl FnOnce() -> String,
    ) -> Result<(), Violation> {
        if kept { Ok(()) } else { Err(Violation { promise: self, detail: detail() }) }
    }
}

/// The role of an object in DEST. A slot is identified by the key of its record.
pub(crate) enum DestKey {
    Claim,
    /// Metadata, coordinates, and bookkeeping that no promise is about.
    Metadata,
    Closed,
    Slot(String),
    Intent,
    Staged(String),
    Checkpoint,
    Chunk,
    /// A chunk that only later stages read.
    Intermediate,
}

impl DestKey {
    pub fn of(key: &str) -> Self {
        let record = |folder, slot| format!("{BOOKKEEPING}/{folder}/slots/{slot}");
        match key.split('/').collect::<Vec<_>>()[..] {
            [BOOKKEEPING, "claim.json"] => Self::Claim,
            [BOOKKEEPING, folder, "slots", slot] => Self::Slot(record(folder, slot)),
            [BOOKKEEPING, _, "staging", _, "intent"] => Self::Intent,
            [BOOKKEEPING, folder, "staging", slot, _] => Self::Staged(record(folder, slot)),
            [BOOKKEEPING, _, "generations", name] if name.contains("closed") => Self::Closed,
            [BOOKKEEPING, _, "checkpoints", ..] => Self::Checkpoint,
            [BOOKKEEPING, _, "intermediate", ..] => Self::Intermediate,
            [array, "c", ..] | [_, array, "c", ..] if array.starts_with("t2m") => Self::Chunk,
            _ => Self::Metadata,
        }
    }
}

/// Objects by key.
pub(crate) type DestObjects = BTreeMap<String, Bytes>;

#[derive(Default)]
struct AuditedDest {
    objects: DestObjects,
    /// The bookkeeping folder of the current claim, and the index of the workload that made it.
    claim: Option<(String, usize)>,
    /// The manifests of the current claim, by slot.
    manifests: BTreeMap<String, Manifest>,
    /// Staged files that arrived after a job began to close. Their writers must delete them.
    late: BTreeMap<String, LateWrite>,
    is_closed: bool,
}

pub(crate) struct Auditor {
    sources: Vec<String>,
    /// The index of the workload that was last submitted to each DEST.
    pub submitted: BTreeMap<String, usize>,
    dests: BTreeMap<String, AuditedDest>,
    /// Jobs whose users have been told that they ended.
    pub ended: BTreeSet<u64>,
    /// Every manifest of a current claim, with its workload's index, for the oracle to check later.
    pub manifests: Vec<(usize, Manifest)>,
    /// For each report of success: the workload's index, and the objects that a reader then saw.
    pub successes: Vec<(usize, DestObjects)>,
}

impl Auditor {
    pub fn new(scenario: &Scenario) -> Self {
        let sources = scenario.workloads.iter().enumerate().map(|(at, w)| w.source(at)).collect();
        let (submitted, dests, ended, manifests, successes) = Default::default();
        Self { sources, submitted, dests, ended, manifests, successes }
    }

    pub fn write(
        &mut self,
        dest: &str,
        key: &str,
        bytes: Bytes,
        (world, writer): (&World, Pid),
    ) -> Result<(), Violation> {
        let submitted = self.submitted.get(dest).copied();
        if let DestKey::Intent | DestKey::Staged(_) = DestKey::of(key) {
            world.progress.lock().add_staged(&format!("{dest}/{key}"));
        }
        let dest = self.dests.entry(dest.to_owned()).or_default();
        match DestKey::of(key) {
            DestKey::Claim => {
                let claim = record(&bytes);
                let (id, text) = (claim["id"].as_u64(), claim.to_string());
                // Several workloads may read one source, so the last that was submitted goes first.
                let mut workloads = submitted.into_iter().chain(0..self.sources.len());
                let workload = workloads.find(|&at| text.contains(&self.sources[at]));
                dest.claim = id.map(|id| format!("{BOOKKEEPING}/{id:016x}/")).zip(workload);
            }
            DestKey::Slot(slot) if !bytes.is_empty() && dest.is_claimed_for(&slot) => {
                let manifest = Manifest::decode(&bytes).expect("a manifest");
                log::record(SimEvent::ManifestWritten { key: key.to_owned() });
                Promise::Fenced.check(!self.ended.contains(&dest.job_of(&slot)), || {
                    format!("{key} was committed after the end of its job was reported")
                })?;
                dest.check_manifest(&slot, &manifest)?;
                self.manifests.extend(dest.claim.as_ref().map(|(_, at)| (*at, manifest.clone())));
                dest.manifests.insert(slot, manifest);
            }
            DestKey::Chunk | DestKey::Intermediate => dest.check_chunk(key, &bytes)?,
            // A former coordinator may write a fence again, even one that has been wiped since.
            // That write does not oblige it to delete staged files.
            DestKey::Closed
                if world.triggers.is_coordinator(writer)
                    || dest.is_claimed_for(key) && !dest.objects.contains_key(key) =>
            {
                (dest.is_closed, dest.late) = (true, BTreeMap::new());
            }
            DestKey::Intent | DestKey::Staged(_) | DestKey::Checkpoint if dest.is_closed => {
                dest.late.insert(key.into(), LateWrite { writer, time: world.now() });
            }
            _ => {}
        }
        dest.objects.insert(key.to_owned(), bytes);
        Ok(())
    }

    pub fn delete(&mut self, dest: &str, key: &str) -> Result<(), Violation> {
        let Some(dest) = self.dests.get_mut(dest) else { return Ok(()) };
        let Some(bytes) = dest.objects.remove(key) else { return Ok(()) };
        match DestKey::of(key) {
            DestKey::Staged(slot) if dest.is_claimed_for(&slot) => {
                dest.check_sweep(&slot, key, xxh3_64(&bytes))
            }
            DestKey::Slot(slot) if !dest.is_claimed_for(&slot) => Ok(()),
            DestKey::Intermediate => Promise::StagingKept.check(dest.is_complete(), || {
                format!("{key} was deleted before the result was complete")
            }),
            DestKey::Claim | DestKey::Slot(_) | DestKey::Chunk => {
                Promise::ManifestFirst.check(false, || format!("{key} was deleted"))
            }
            _ => Ok(()),
        }
    }

    /// Forgets everything in `dest`, and returns the keys that it had.
    pub fn wipe(&mut self, dest: &str) -> Vec<String> {
        self.dests.remove(dest).unwrap_or_default().objects.into_keys().collect()
    }

    /// Records that a user has been told that `workload` is committed to `dest`.
    pub fn succeed(&mut self, dest: &str, workload: usize) {
        let objects = self.dests.get(dest).map(|dest| dest.objects.clone()).unwrap_or_default();
        let visible = objects.into_iter().filter(|(key, _)| !key.starts_with(BOOKKEEPING));
        self.successes.push((workload, visible.collect()));
    }

    /// Checks that `job`, whose end its user has just been told, has left no staged file in `dest`,
    /// but for those that came after it began to close.
    pub fn check_swept(&self, dest: &str, job: u64) -> Result<(), Violation> {
        let Some(dest) = self.dests.get(dest) else { return Ok(()) };
        let kept = dest.objects.keys().find(|key| {
            matches!(DestKey::of(key), DestKey::Staged(slot)
                if dest.is_claimed_for(&slot) && dest.job_of(&slot) == job)
                && !dest.late.contains_key(*key)
        });
        Promise::Cleanup.check(kept.is_none(), || format!("{kept:?} outlasted its job"))
    }

    /// One of the intermediate files in `dest`, if it has any.
    pub fn intermediate(&self, dest: &str) -> Option<String> {
        let mut keys = self.dests[dest].objects.keys();
        keys.find(|key| matches!(DestKey::of(key), DestKey::Intermediate)).cloned()
    }

    /// The staged objects and checkpoints in `dest`, each with its write if that came after the last job began to
    /// close.
    pub fn staging(&self, dest: &str) -> Vec<(String, Option<LateWrite>)> {
        let dest = &self.dests[dest];
        let is_staging = |key: &&String| {
            matches!(DestKey::of(key), DestKey::Intent | DestKey::Staged(_) | DestKey::Checkpoint)
        };
        let keys = dest.objects.keys().filter(is_staging);
        keys.map(|key| (key.clone(), dest.late.get(key).copied())).collect()
    }
}

fn record(bytes: &[u8]) -> serde_json::Value {
    serde_json::from_slice::<serde_json::Value>(bytes).expect("a record")["record"].take()
}

impl AuditedDest {
    /// Whether `slot` belongs to the current claim, and not to one that has been wiped.
    fn is_claimed_for(&self, slot: &str) -> bool {
        self.claim.as_ref().is_some_and(|(folder, _)| slot.starts_with(folder))
    }

    /// The id of the job that owns the generation of `slot`.
    fn job_of(&self, slot: &str) -> u64 {
        let (folder, name) = slot.split_once("/slots/").unwrap_or_default();
        let (_, generation) = name.split_once('.').unwrap_or_default();
        let taken = record(&self.objects[&format!("{folder}/generations/{generation}")]);
        taken.as_u64().expect("a job's id")
    }

    /// Whether every sub-shuffle of the current claim has a manifest.
    fn is_complete(&self) -> bool {
        let contents = self
            .claim
            .as_ref()
            .and_then(|(folder, _)| self.objects.get(&format!("{folder}contents.json")));
        contents.is_some_and(|contents| {
            record(contents)["limits"]["sub_shuffles"] == self.manifests.len()
        })
    }

    /// Where `file` is published. An intermediate file lies in its claim's folder.
    fn key_of(&self, file: &Staged) -> String {
        let home = self.claim.as_ref().and_then(|(folder, _)| folder.split('/').nth(1));
        let id = home.and_then(|hex| u64::from_str_radix(hex, 16).ok()).unwrap_or_default();
        Claim { id, ..Claim::default() }.key_of(&file.key)
    }

    fn holds(&self, key: &str, checksum: u64) -> bool {
        self.objects.get(key).is_some_and(|bytes| xxh3_64(bytes) == checksum)
    }

    fn check_manifest(&self, slot: &str, manifest: &Manifest) -> Result<(), Violation> {
        let is_first = self.manifests.values().all(|m| m.sub_shuffle != manifest.sub_shuffle);
        Promise::ExactlyOnce.check(is_first, || format!("{slot} is a second manifest"))?;
        let in_slot = |key: &str| matches!(DestKey::of(key), DestKey::Staged(of) if of == slot);
        let staged = self.objects.iter().filter(|(key, _)| in_slot(key));
        let staged: BTreeSet<_> = staged.map(|(_, bytes)| xxh3_64(bytes)).collect();
        let is_staged = manifest.files.iter().all(|file| staged.contains(&file.checksum));
        Promise::StagingKept.check(is_staged, || format!("{slot} names files that are not staged"))
    }

    fn check_chunk(&self, key: &str, bytes: &Bytes) -> Result<(), Violation> {
        let mut files = self.manifests.values().flat_map(|manifest| &manifest.files);
        let is_named =
            files.any(|file| self.key_of(file) == key && file.checksum == xxh3_64(bytes));
        Promise::ManifestFirst.check(is_named, || format!("no manifest names this {key}"))?;
        let is_same = self.objects.get(key).is_none_or(|before| before == bytes);
        Promise::ManifestFirst.check(is_same, || format!("{key} changed"))
    }

    fn check_sweep(&self, slot: &str, key: &str, checksum: u64) -> Result<(), Violation> {
        let is_filled = self.objects.contains_key(slot);
        Promise::StagingKept.check(is_filled, || format!("{key} was swept from an open slot"))?;
        let mut files = self.manifests.get(slot).into_iter().flat_map(|manifest| &manifest.files);
        let is_needed = files.any(|file| {
            let name = format!("/{:016x}.{:016x}.", file.writer, xxh3_64(file.key.as_bytes()));
            key.contains(&name)
                && file.checksum == checksum
                && !self.holds(&self.key_of(file), checksum)
                && !(matches!(DestKey::of(&self.key_of(file)), DestKey::Intermediate)
                    && self.is_complete())
        });
        Promise::StagingKept.check(!is_needed, || format!("{key} was swept before its publish"))
    }
}
