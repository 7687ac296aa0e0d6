//! Judges DEST after every write, by what a Zarr reader gets there and by the files of another program.

use std::fmt::{Arguments, Write};

use bytes::Bytes;
use gridshift_storage::BOOKKEEPING;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;

use super::{
    Layout,
    commands::Command,
    dataset::Dataset,
    reader::{self, Element, Files, View},
};
use crate::{Promise, Violation, dest_reuse::store::LateStore, host::bucket::resolve_now};

/// What the other program writes. No reader can decode it.
const FOREIGN_BYTES: Bytes = Bytes::from_static(b"a file of another program");

/// A state that DEST may be in.
#[derive(Clone, Debug, PartialEq)]
enum Expected {
    Nothing,
    Whole(Dataset),
    /// A first result that is being written. Chunks and whole arrays may be absent.
    Growing(Dataset),
    /// The first years of an update's result. Plain Zarr gets its longer shapes after its new chunks.
    Shortened(Dataset),
}

impl Expected {
    /// Whether a reader may get `view` of this state. An error is a clear refusal, and passes for any value.
    fn allows(&self, view: &View, may_lack_arrays: bool) -> bool {
        let (dataset, may_lack) = match self {
            Self::Nothing => return false,
            Self::Whole(dataset) | Self::Shortened(dataset) => (dataset, false),
            Self::Growing(dataset) => (dataset, true),
        };
        let agrees = |(element, value): (&Element, &f64)| match element {
            Element::Value(found) => found.to_bits() == value.to_bits(),
            Element::Gap => may_lack,
            Element::Error => true,
        };
        (may_lack || may_lack_arrays || view.len() == dataset.len())
            && view.iter().all(|(name, elements)| {
                dataset.get(name).is_some_and(|values| {
                    values.len() == elements.len() && elements.iter().zip(values).all(agrees)
                })
            })
    }

    /// The states through which `command` takes this one. The last is the one in which it succeeds.
    fn after(&self, command: Command) -> Vec<Self> {
        match (command, self) {
            (Command::Delete, _) => vec![Self::Nothing],
            (Command::Edit(edit), Self::Whole(dataset)) => {
                vec![Self::Whole(edit.apply(dataset.clone()))]
            }
            (Command::Edit(_), _) => Vec::new(),
            (Command::Overwrite(archive), _) => vec![Self::Whole(archive.result())],
            (Command::Run(archive) | Command::Update(archive), Self::Nothing) => {
                vec![Self::Growing(archive.result()), Self::Whole(archive.result())]
            }
            (
                Command::Run(archive) | Command::Update(archive),
                Self::Whole(old) | Self::Growing(old) | Self::Shortened(old),
            ) => {
                let (new, mut shortened) = (archive.result(), archive.result());
                for (name, values) in &mut shortened {
                    values.truncate(old[name].len());
                }
                match self {
                    Self::Growing(_) => {
                        vec![Self::Growing(shortened), Self::Growing(new.clone()), Self::Whole(new)]
                    }
                    _ if shortened == new => vec![Self::Whole(new)],
                    _ => vec![Self::Shortened(shortened), Self::Whole(new)],
                }
            }
        }
    }
}

pub(super) struct Judge {
    bucket: LateStore,
    layout: Layout,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The states that a reader may find, oldest first.
    possible: Vec<Expected>,
    /// The states in which the present command may report success.
    goals: Vec<Expected>,
    /// Whether the last command has reported success, so that a reader may not be refused.
    is_settled: bool,
    /// Whether an update of Zarr 2 is unfinished. It may take away the documents of arrays while the group's stays.
    may_lack_arrays: bool,
    /// The keys of the other program's files, from the bucket's root.
    foreign: Vec<String>,
    /// The files that were judged last.
    judged: Option<Files>,
    violation: Option<Violation>,
    /// Every command and request, if the run is a replay.
    log: Option<String>,
}

impl Judge {
    /// A judge of a DEST that holds `dataset`, or nothing.
    pub fn new(bucket: LateStore, layout: Layout, dataset: Option<Dataset>, logs: bool) -> Self {
        let possible = vec![dataset.map_or(Expected::Nothing, Expected::Whole)];
        let log = logs.then(String::new);
        let state = State { possible, is_settled: true, log, ..State::default() };
        Self { bucket, layout, state: Mutex::new(state) }
    }

    pub fn note(&self, line: Arguments<'_>) {
        if let Some(log) = &mut self.state.lock().log {
            writeln!(log, "{line}").ok();
        }
    }

    pub fn check(&self, promise: Promise, is_kept: bool, detail: impl FnOnce() -> String) {
        if let Err(violation) = promise.check(is_kept, detail) {
            self.note(format_args!("BROKEN {violation}"));
            self.state.lock().violation.get_or_insert(violation);
        }
    }

    /// The first promise that was broken.
    pub fn violation(&self) -> Option<Violation> {
        self.state.lock().violation.clone()
    }

    pub fn take_log(&self) -> String {
        self.state.lock().log.take().unwrap_or_default()
    }

    /// From now on `command` may take effect.
    pub fn begin(&self, command: Command) {
        self.note(format_args!("=== {command:?}"));
        let state = &mut *self.state.lock();
        let ways: Vec<_> = state.possible.iter().map(|from| from.after(command)).collect();
        state.goals = ways.iter().filter_map(|way| way.last().cloned()).collect();
        state.possible.extend(ways.into_iter().flatten());
        state.possible.dedup();
        state.is_settled = false;
        state.may_lack_arrays |=
            self.layout == Layout::Zarr2 && matches!(command, Command::Update(_));
    }

    /// The present command has reported success.
    pub fn confirm(&self) {
        let (found, goals) = (self.whole_state(), self.state.lock().goals.clone());
        let reached = found.clone().filter(|found| goals.contains(found));
        let detail =
            || format!("after a success, a reader gets {found:?}, and not one of {goals:?}");
        self.check(Promise::HonestSuccess, reached.is_some(), detail);
        let mut state = self.state.lock();
        state.possible = reached.into_iter().collect();
        (state.is_settled, state.may_lack_arrays) = (true, false);
    }

    /// The state of DEST, unless the two ways of opening it differ, or a reader gets an error or a gap.
    fn whole_state(&self) -> Option<Expected> {
        let [first, second] = self.views(reader::visible_files(&self.bucket, self.layout).as_ref());
        match first {
            _ if first != second => None,
            None => Some(Expected::Nothing),
            Some(view) => reader::values_of(&view).map(Expected::Whole),
        }
    }

    /// Whether a reader gets all of one of the states that DEST may be in.
    pub fn is_whole(&self) -> bool {
        let found = self.whole_state().filter(|found| *found != Expected::Nothing);
        found.is_some_and(|found| self.state.lock().possible.contains(&found))
    }

    fn views(&self, files: Option<&Files>) -> [Option<View>; 2] {
        [true, false].map(|is_consolidated| reader::open(files?, self.layout, is_consolidated))
    }

    /// The bucket has carried out a request.
    pub fn observe(&self, request: &str, is_write: bool, is_ok: bool) {
        self.note(format_args!("  {request}{}", if is_ok { "" } else { ": refused" }));
        if !is_write || !is_ok {
            return;
        }
        let foreign = self.state.lock().foreign.clone();
        for key in foreign {
            let found = self.bucket.shared().read(&key.as_str().into());
            let is_kept = found.is_ok_and(|(bytes, _)| bytes == FOREIGN_BYTES);
            self.check(Promise::Fenced, is_kept, || format!("another program's {key} is lost"));
        }
        if !request.contains(BOOKKEEPING) || request.starts_with("DELETE-ALL") {
            self.look();
        }
    }

    fn look(&self) {
        let files = reader::visible_files(&self.bucket, self.layout);
        let judged = std::mem::replace(&mut self.state.lock().judged, files.clone());
        if files.is_some() && judged == files {
            return;
        }
        let (possible, is_settled, may_lack_arrays) = {
            let state = self.state.lock();
            (state.possible.clone(), state.is_settled, state.may_lack_arrays)
        };
        if is_settled {
            let found = self.whole_state();
            let is_kept = found.as_ref().is_some_and(|found| possible.contains(found));
            let detail = || format!("{possible:?} was confirmed, and has become {found:?}");
            return self.check(Promise::Fenced, is_kept, detail);
        }
        let mut oldest = None;
        for view in self.views(files.as_ref()).into_iter().flatten() {
            let found = possible.iter().position(|state| state.allows(&view, may_lack_arrays));
            let detail = || format!("a reader gets {view:?}, which is none of {possible:?}");
            self.check(Promise::SameBytes, found.is_some(), detail);
            oldest = oldest.into_iter().chain(found).min();
        }
        // Once no reader gets a state any more, it must not come back.
        self.state.lock().possible.drain(..oldest.unwrap_or(0));
    }

    /// The other program writes a file at `key`.
    pub fn add_foreign(&self, key: String) {
        self.note(format_args!("another program writes {key}"));
        resolve_now(self.bucket.put(&key.as_str().into(), FOREIGN_BYTES.into())).expect("memory");
        self.state.lock().foreign.push(key);
    }

    pub fn is_foreign(&self, key: &str) -> bool {
        self.state.lock().foreign.iter().any(|own| own == key)
    }

    /// The other program takes away its files whose keys begin with `prefix`.
    pub fn remove_foreign(&self, prefix: &str) {
        for key in self.state.lock().foreign.extract_if(.., |key| key.starts_with(prefix)) {
            self.bucket.shared().remove(&key.into());
        }
    }
}
