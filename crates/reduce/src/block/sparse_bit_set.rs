//! A sparse bitset, for the numbers of blocks and of batches.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::Error;

/// A set of the numbers of one tile's blocks. See [`BlockInputs::number`](crate::BlockInputs::number).
pub type BlockSet = SparseBitSet;

/// The words in a page, the part of a set that is copied when it is changed.
const PAGE_WORDS: u32 = 128;

/// A set of small numbers, as a bitset of which only the 64-bit words in use are kept.
///
/// Clones share their pages (copy-on-write). Each tile of a job over decades starts with a clone of a
/// set of 400,000 blocks, and changes only the pages of the batches that are being read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u32, u64)>", into = "Vec<(u32, u64)>")]
pub struct SparseBitSet {
    /// No page is empty.
    pages: BTreeMap<u32, Arc<BTreeMap<u32, u64>>>,
}

impl SparseBitSet {
    /// Adds a number, and returns whether it is new.
    pub fn insert(&mut self, number: u32) -> bool {
        let (index, bit) = word_of(number);
        self.add_word(index, bit).is_ok()
    }

    /// Removes a number, if it is in the set.
    pub fn remove(&mut self, number: u32) {
        let (index, bit) = word_of(number);
        let Entry::Occupied(mut page) = self.pages.entry(index / PAGE_WORDS) else { return };
        if let Entry::Occupied(mut word) = Arc::make_mut(page.get_mut()).entry(index) {
            *word.get_mut() &= !bit;
            if *word.get() == 0 {
                word.remove();
            }
        }
        if page.get().is_empty() {
            page.remove();
        }
    }

    /// Whether the number is in the set.
    pub fn contains(&self, number: u32) -> bool {
        let (index, bit) = word_of(number);
        self.word(index) & bit != 0
    }

    /// How many numbers it has.
    pub fn len(&self) -> usize {
        self.words().map(|(_, word)| word.count_ones() as usize).sum()
    }

    /// Whether the set has no number.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The numbers, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.words().flat_map(|(index, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| index * 64 + bit)
        })
    }

    /// Adds all of `other`. If the two sets overlap, it fails and adds nothing.
    pub fn merge(&mut self, other: &SparseBitSet) -> Result<(), Error> {
        if let Some(number) = other.iter().find(|&number| self.contains(number)) {
            return Err(Error::Overlap { number });
        }
        other.words().try_for_each(|(index, word)| self.add_word(index, word))
    }

    /// Adds the numbers of `other` that the set does not have.
    pub fn union_with(&mut self, other: &SparseBitSet) {
        other.words().for_each(|(index, word)| *self.word_mut(index) |= word);
    }

    /// Removes the numbers that `other` does not have.
    pub fn intersect_with(&mut self, other: &SparseBitSet) {
        self.pages.retain(|_, page| {
            Arc::make_mut(page).retain(|&index, word| {
                *word &= other.word(index);
                *word != 0
            });
            !page.is_empty()
        });
    }

    pub(crate) fn words(&self) -> impl Iterator<Item = (u32, u64)> + '_ {
        self.pages.values().flat_map(|page| page.iter().map(|(&index, &word)| (index, word)))
    }

    fn word(&self, index: u32) -> u64 {
        let page = self.pages.get(&(index / PAGE_WORDS));
        page.and_then(|page| page.get(&index)).copied().unwrap_or(0)
    }

    /// The word with this `index`, which is added if it is absent. The caller must leave a bit set in it.
    fn word_mut(&mut self, index: u32) -> &mut u64 {
        Arc::make_mut(self.pages.entry(index / PAGE_WORDS).or_default()).entry(index).or_default()
    }

    pub(crate) fn add_word(&mut self, index: u32, word: u64) -> Result<(), Error> {
        if word == 0 || index > u32::MAX / 64 {
            return Err(Error::Malformed(
                "its set of block numbers has an empty or impossible word",
            ));
        }
        let held = self.word_mut(index);
        if *held & word != 0 {
            return Err(Error::Overlap { number: index * 64 + (*held & word).trailing_zeros() });
        }
        *held |= word;
        Ok(())
    }
}

/// The index of the word that holds `number`, and that word with only its bit set.
pub(crate) fn word_of(number: u32) -> (u32, u64) {
    (number / 64, 1 << (number % 64))
}

impl FromIterator<u32> for SparseBitSet {
    fn from_iter<I: IntoIterator<Item = u32>>(numbers: I) -> Self {
        let mut set = SparseBitSet::default();
        for number in numbers {
            set.insert(number);
        }
        set
    }
}

impl TryFrom<Vec<(u32, u64)>> for SparseBitSet {
    type Error = Error;

    fn try_from(words: Vec<(u32, u64)>) -> Result<Self, Error> {
        let mut set = SparseBitSet::default();
        words.into_iter().try_for_each(|(index, word)| set.add_word(index, word))?;
        Ok(set)
    }
}

impl From<SparseBitSet> for Vec<(u32, u64)> {
    fn from(set: SparseBitSet) -> Self {
        set.words().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clone_copies_only_the_pages_that_it_changes() {
        let all: SparseBitSet = (0..100_000).collect();
        let mut rest = all.clone();
        (0..20_000).for_each(|number| rest.remove(number));
        assert_eq!(rest.pages.values().filter(|page| Arc::strong_count(page) == 1).count(), 1);
        assert_eq!((all.len(), rest), (100_000, (20_000..100_000).collect()));
    }
}
