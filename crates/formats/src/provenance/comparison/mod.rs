//! Comparing a complete update with the result that it would replace, cell by cell (journal 3800).
//!
//! ```text
//!   the result's changed chunks ─► side.rs ─┐
//!                                           ├─► alignment.rs ─► cells.rs ─► the cells that would be lost
//!   the update's staged chunks ──► side.rs ─┘    by label        by block
//! ```
//!
//! A cell is *lost* if it holds a value and would become missing, or if it is a count that would fall.
//!
//! This decodes bytes that a user controls, so only a sandboxed subprocess may run it.

mod alignment;
mod cells;
mod side;

use std::{collections::BTreeMap, pin::pin, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_grid::Region;
use gridshift_storage::{Claim, InputCounts, Location, Replacement, StoreProvider};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::{
    alignment::{Member, align},
    cells::{ArrayPair, cut},
    side::Side,
};
use super::{Provenance, earlier_spans};
use crate::{Repository, Result};

/// How many elements are compared at once, unless one chunk has more.
const CONCURRENT_ELEMENTS: u64 = 1 << 18;
/// How many blocks are compared at once at most.
const MAX_CONCURRENT_BLOCKS: u64 = 16;
/// How many variables a refusal names.
const MAX_NAMED_VARIABLES: usize = 4;

/// The cells of one variable that an update would lose.
#[derive(Clone, Default, Serialize, Deserialize)]
struct LostCells {
    cells: u64,
    /// The labels of the first such cell.
    first: String,
    /// The old and the new value of that cell.
    values: [f64; 2],
}

/// A comparison, which may take several subprocesses in turn.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UpdateComparison {
    /// The path of the old array that was compared last, and how many of its blocks are done.
    done: (String, usize),
    /// See [`Provenance::has_unexplained_gap`].
    forbids_changes: bool,
    /// By the variables' names.
    lost: BTreeMap<String, LostCells>,
}

/// What the result has read, to be compared with what its update has.
#[derive(Serialize, Deserialize)]
pub struct EarlierInputs {
    /// The result's committed sub-shuffles, in order.
    pub sub_shuffles: Vec<InputCounts>,
    /// The first and the last date that the result has read on each axis, and the last that the update reads, in
    /// seconds since 1970. `None` if the
    /// update reads other variables or places, so that their counts cannot be compared.
    pub spans: Option<Vec<[f64; 3]>>,
    /// The names of the variables that the result has read.
    pub variables: Vec<String>,
}

fn name_in(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

impl UpdateComparison {
    /// Goes on comparing the update of `claim` in `dest` for about this `time`. Returns the result's
    /// inputs once all is compared.
    pub async fn advance(
        &mut self,
        stores: &dyn StoreProvider,
        (dest, claim): (&Location, Claim),
        time: Duration,
    ) -> Result<Option<EarlierInputs>> {
        let (destination, reader) = (stores.destination(dest)?, stores.reader(dest)?);
        let Replacement { mut old, mut new, old_inputs } = destination.replacement(claim).await?;
        if let Some(repository) = Repository::of(&destination) {
            Box::pin(repository.add_replaced_files(claim, &mut old, &mut new)).await?;
        }
        let [before, now] =
            [&old, &new].map(|own| serde_json::from_str::<Provenance>(&own.provenance).ok());
        self.forbids_changes = now.as_ref().is_some_and(|own| own.has_unexplained_gap);
        let covered = before.iter().flat_map(|own| &own.coverage).flat_map(|own| &own.variables);
        let variables = covered.filter_map(|variable| variable.name.clone()).collect();
        let spans = earlier_spans(before, now);
        let (old, new) =
            (Side::new(reader.clone(), old, true).await, Side::new(reader, new, false).await);
        let (deadline, changed) = (Instant::now() + time, new.changed_chunks());
        for (path, names) in old.changed_chunks().range(&*self.done.0.clone()..) {
            // An array that has moved into groups, or out of them, is found by its name.
            let mut successors = Vec::from_iter(changed.get_key_value(path).map(|(own, _)| *own));
            if !new.has_array(path) {
                successors.extend(changed.keys().filter(|own| name_in(own) == name_in(path)));
            }
            if !successors.is_empty()
                && !Box::pin(self.compare((&old, path, names), (&new, &successors), deadline))
                    .await?
            {
                return Ok(None);
            }
        }
        Ok(Some(EarlierInputs { sub_shuffles: old_inputs, spans, variables }))
    }

    /// Compares the files with these `names` of the old array at `path`. Returns false if the `deadline`
    /// passes first, but not before one more block is done.
    async fn compare(
        &mut self,
        (old, path, names): (&Side, &str, &[&str]),
        (new, successors): (&Side, &[&str]),
        deadline: Instant,
    ) -> Result<bool> {
        let Some(array) = old.array(path).await?.filter(|own| own.encoding.is_some()) else {
            return Ok(true);
        };
        let mut arrays = Vec::new();
        for &path in successors {
            arrays.extend(new.array(path).await?.map(|array| (path, array)));
        }
        let (old, mut pairs) = (Member { side: old, path, array: &array }, Vec::new());
        for (path, array) in &arrays {
            let new = Member { side: new, path, array };
            pairs.extend(align(old, new).await?.map(|axes| ArrayPair {
                old,
                new,
                axes,
                forbids_changes: self.forbids_changes,
            }));
        }
        let (chunks, mut blocks) = (array.chunks()?, Vec::new());
        for file in names.iter().filter_map(|name| array.region_of(name)) {
            cut(file, &chunks, &mut blocks);
        }
        if self.done.0 != path {
            self.done = (path.into(), 0);
        }

        let largest = blocks.iter().map(Region::elements).fold(1, u64::max);
        let at_once = (CONCURRENT_ELEMENTS / largest).clamp(1, MAX_CONCURRENT_BLOCKS) as usize;
        let (blocks, pairs) = (&blocks, &pairs);
        let compare = |number: usize| async move {
            let mut lost = Vec::new();
            for pair in pairs {
                lost.push(pair.lost_in(&blocks[number]).await?);
            }
            Result::<_>::Ok(lost)
        };
        let mut compared =
            pin!(stream::iter(self.done.1..blocks.len()).map(compare).buffered(at_once));
        while let Some(lost) = compared.try_next().await? {
            for more in lost.into_iter().filter(|own| own.cells > 0) {
                let known = self.lost.entry(name_in(path).into());
                known.and_modify(|known| known.cells += more.cells).or_insert(more);
            }
            self.done.1 += 1;
            if Instant::now() > deadline {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Describes what the update would lose, if anything.
    pub fn loss(&self) -> Option<String> {
        let describe = |(name, lost): (&String, &LostCells)| {
            let LostCells { cells, first, values: [before, now] } = lost;
            let plural = if *cells == 1 { "" } else { "s" };
            let place = if first.is_empty() { String::new() } else { format!(", such as {first}") };
            let cells = format!("in {cells} cell{plural}{place}");
            if now.is_nan() {
                format!("`{name:.100}` would become missing {cells}")
            } else {
                let verb = if now < before { "fall" } else { "rise" };
                format!("`{name:.100}` would {verb} {cells} (from {before} to {now})")
            }
        };
        let all: Vec<_> = self.lost.iter().take(MAX_NAMED_VARIABLES).map(describe).collect();
        let reason = if self.forbids_changes {
            "its source lacks chunks that it may have had, and "
        } else {
            ""
        };
        (!all.is_empty()).then(|| format!("{reason}{}", all.join("; ")))
    }
}
