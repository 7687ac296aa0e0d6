//! A sparse bitset, for the numbers of blocks and of batches.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Serialize};

use crate::Error;

/// A set of the numbers of one tile's blocks. See [`BlockInputs::number`](crate::BlockInputs::number).
pub type BlockSet = SparseBitSet;

/// The words in a page, the part of a set that is copied when it is changed.
const PAGE_WORDS: u32 = 128;

/// The words in use, by their positions in the page.
type Page = Arc<BTreeMap<u32, u64>>;

/// The page with every number, which all sets share. A leader has a set of up to 400,000 batches from
/// each owner, and nearly all their pages are full (journal 2110).
static FULL_PAGE: LazyLock<Page> =
    LazyLock::new(|| Arc::new((0..PAGE_WORDS).map(|at| (at, u64::MAX)).collect()));

/// A set of small numbers, as a bitset of which only the 64-bit words in use are kept.
///
/// Clones share their pages (copy-on-write). Each tile of a job over decades starts with a clone of a
/// set of 400,000 blocks, and changes only the pages of the batches that are being read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u32, u64)>", into = "Vec<(u32, u64)>")]
pub struct SparseBitSet {
    /// No page is empty.
    pages: BTreeMap<u32, Page>,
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
        if let Entry::Occupied(mut word) = Arc::make_mut(page.get_mut()).entry(index % PAGE_WORDS) {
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
        for (&number, added) in &other.pages {
            let page = self.pages.entry(number).or_insert_with(|| added.clone());
            if page != added {
                let page = Arc::make_mut(page);
                for (&at, word) in added.iter() {
                    *page.entry(at).or_default() |= word;
                }
            }
        }
    }

    /// Removes the numbers that `other` does not have.
    pub fn intersect_with(&mut self, other: &SparseBitSet) {
        self.pages.retain(|number, page| {
            let Some(kept) = other.pages.get(number) else { return false };
            if page != kept {
                Arc::make_mut(page).retain(|at, word| {
                    *word &= kept.get(at).unwrap_or(&0);
                    *word != 0
                });
            }
            !page.is_empty()
        });
    }

    pub(crate) fn words(&self) -> impl Iterator<Item = (u32, u64)> + '_ {
        self.pages.iter().flat_map(|(number, page)| {
            page.iter().map(move |(at, &word)| (number * PAGE_WORDS + at, word))
        })
    }

    fn word(&self, index: u32) -> u64 {
        let page = self.pages.get(&(index / PAGE_WORDS));
        page.and_then(|page| page.get(&(index % PAGE_WORDS))).copied().unwrap_or(0)
    }

    pub(crate) fn add_word(&mut self, index: u32, word: u64) -> Result<(), Error> {
        if word == 0 || index > u32::MAX / 64 {
            return Err(Error::Malformed(
                "its set of block numbers has an empty or impossible word",
            ));
        }
        let page = self.pages.entry(index / PAGE_WORDS).or_default();
        let held = Arc::make_mut(page).entry(index % PAGE_WORDS).or_default();
        if *held & word != 0 {
            return Err(Error::Overlap { number: index * 64 + (*held & word).trailing_zeros() });
        }
        *held |= word;
        if *held == u64::MAX && *page == *FULL_PAGE {
            page.clone_from(&FULL_PAGE);
        }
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
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_clone_copies_only_the_pages_that_it_changes() {
        let all: SparseBitSet = (0..100_000).collect();
        let mut rest = all.clone();
        (0..20_000).for_each(|number| rest.remove(number));
        assert_eq!(rest.pages.values().filter(|page| Arc::strong_count(page) == 1).count(), 1);
        assert_eq!((all.len(), rest), (100_000, (20_000..100_000).collect()));
    }

    #[test]
    fn a_decoded_set_has_pages_of_its_own_only_where_it_has_gaps() {
        let words = Vec::from((10_000..400_000).collect::<SparseBitSet>());
        let decoded = SparseBitSet::try_from(words).unwrap();
        assert_eq!(decoded.pages.values().filter(|page| Arc::strong_count(page) == 1).count(), 2);
        assert!(decoded.iter().eq(10_000..400_000));
    }

    #[test]
    fn unions_and_intersections_are_right_for_full_equal_different_and_absent_pages() {
        let sets = [(0..0, 1), (0..30_000, 1), (9_000..20_000, 1), (0..30_000, 2), (1..40_000, 2)]
            .map(|(range, step)| range.step_by(step).collect::<BTreeSet<u32>>());
        let sparse = |set: &BTreeSet<u32>| set.iter().copied().collect::<SparseBitSet>();
        for (a, b) in sets.iter().flat_map(|a| sets.iter().map(move |b| (a, b))) {
            let (mut union, mut intersection) = (sparse(a), sparse(a));
            union.union_with(&sparse(b));
            intersection.intersect_with(&sparse(b));
            assert!(union.iter().eq(a | b) && intersection.iter().eq(a & b));
            assert_eq!((union, intersection), (sparse(&(a | b)), sparse(&(a & b))));
        }
    }
}
