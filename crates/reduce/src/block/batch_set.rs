//! A sparse bitset of batch numbers.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};

use crate::Error;

/// A set of batch numbers, or of block numbers where a batch sends several blocks to a tile. It is
/// a sparse bitset: only the 64-bit words in use are kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u32, u64)>", into = "Vec<(u32, u64)>")]
pub struct BatchSet {
    words: BTreeMap<u32, u64>,
}

impl BatchSet {
    /// Adds a batch, and returns whether it is new.
    pub fn insert(&mut self, batch: u32) -> bool {
        let (index, bit) = word_of(batch);
        self.add_word(index, bit).is_ok()
    }

    /// Removes a batch, if it is in the set.
    pub fn remove(&mut self, batch: u32) {
        let (index, bit) = word_of(batch);
        if let Entry::Occupied(mut word) = self.words.entry(index) {
            *word.get_mut() &= !bit;
            if *word.get() == 0 {
                word.remove();
            }
        }
    }

    /// Whether the batch is in the set.
    pub fn contains(&self, batch: u32) -> bool {
        let (index, bit) = word_of(batch);
        self.words.get(&index).is_some_and(|word| word & bit != 0)
    }

    /// The number of batches.
    pub fn len(&self) -> usize {
        self.words.values().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether the set has no batch.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// The batches, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.words().flat_map(|(index, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| index * 64 + bit)
        })
    }

    /// Adds all of `other`. If the two sets overlap, it fails and adds nothing.
    pub fn merge(&mut self, other: &BatchSet) -> Result<(), Error> {
        if let Some(batch) = other.iter().find(|&batch| self.contains(batch)) {
            return Err(Error::Overlap { batch });
        }
        other.words().try_for_each(|(index, word)| self.add_word(index, word))
    }

    pub(crate) fn words(&self) -> impl Iterator<Item = (u32, u64)> + '_ {
        self.words.iter().map(|(&index, &word)| (index, word))
    }

    pub(crate) fn add_word(&mut self, index: u32, word: u64) -> Result<(), Error> {
        if word == 0 || index > u32::MAX / 64 {
            return Err(Error::Malformed("its batch set has an empty or impossible word"));
        }
        let held = self.words.entry(index).or_default();
        if *held & word != 0 {
            return Err(Error::Overlap { batch: index * 64 + (*held & word).trailing_zeros() });
        }
        *held |= word;
        Ok(())
    }
}

/// The index of the word that holds `batch`, and that word with only its bit set.
pub(crate) fn word_of(batch: u32) -> (u32, u64) {
    (batch / 64, 1 << (batch % 64))
}

impl FromIterator<u32> for BatchSet {
    fn from_iter<I: IntoIterator<Item = u32>>(batches: I) -> Self {
        let mut set = BatchSet::default();
        for batch in batches {
            set.insert(batch);
        }
        set
    }
}

impl TryFrom<Vec<(u32, u64)>> for BatchSet {
    type Error = Error;

    fn try_from(words: Vec<(u32, u64)>) -> Result<Self, Error> {
        let mut set = BatchSet::default();
        words.into_iter().try_for_each(|(index, word)| set.add_word(index, word))?;
        Ok(set)
    }
}

impl From<BatchSet> for Vec<(u32, u64)> {
    fn from(set: BatchSet) -> Self {
        set.words().collect()
    }
}
