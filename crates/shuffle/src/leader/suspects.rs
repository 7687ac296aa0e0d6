//! The batches that readers have vanished with.
//!
//! Most did nothing to deserve it. But they are read again before all others, so that one which
//! does kill shows it within seconds, however long it took to come to it.

use std::collections::{BTreeMap, BTreeSet};

/// A batch that was with this many readers when they vanished is taken to be what killed them.
const DEADLY_AFTER: u32 = 6;
/// Readers leave trails once a job has lost this many coordinators and leaders in a row, or one
/// batch this many readers.
const WARY_AFTER: u32 = 2;
const MOST_NAMED: usize = 10;

pub(super) struct Suspects {
    pub is_wary: bool,
    /// For each batch, how many readers vanished with it.
    victims: BTreeMap<u32, u32>,
}

impl Suspects {
    pub fn after(losses: u32) -> Self {
        Self { is_wary: losses >= WARY_AFTER, victims: BTreeMap::new() }
    }

    /// Notes that so many readers are known to have vanished with `batch` under earlier leaders.
    pub fn inherit(&mut self, batch: u32, readers: u32) {
        let victims = self.victims.entry(batch).or_default();
        *victims = readers.max(*victims);
    }

    /// Notes that one more has.
    pub fn charge(&mut self, batch: u32) {
        let victims = self.victims.entry(batch).or_default();
        *victims += 1;
        self.is_wary |= *victims >= WARY_AFTER;
    }

    /// The worst, once one of them must be deadly. Those that travel together cannot be told apart.
    pub fn deadly(&self) -> Option<Vec<u32>> {
        let most = self.victims.values().max().filter(|&&most| most >= DEADLY_AFTER)?;
        let worst = self.victims.iter().filter(|&(_, victims)| victims == most);
        Some(worst.map(|(&batch, _)| batch).collect())
    }

    /// Takes the next batch to read out of `queue`.
    pub fn pick(&self, queue: &mut BTreeSet<u32>) -> Option<u32> {
        let queued = self.victims.iter().filter(|(batch, _)| queue.contains(batch));
        match queued.max_by_key(|&(_, victims)| victims) {
            Some((worst, _)) => queue.take(worst),
            None => queue.pop_first(),
        }
    }
}

/// The error of a job that one of these input `chunks` has ended.
pub(super) fn accuse(chunks: &[String]) -> String {
    tracing::warn!(chunks = chunks.join(" "), "one of these kills its readers");
    let (named, others) = chunks.split_at(chunks.len().min(MOST_NAMED));
    let others = match others.len() {
        0 => String::new(),
        others => format!(" or one of {others} others, which the leader's log lists"),
    };
    format!(
        "node after node died while reading input chunk {}{others}\n  \
         Check those chunks, and the nodes' logs and memory limits.",
        named.join(" or ")
    )
}
