//! Some indices of an axis, each with its position in a list.

use std::ops::Range;

use gridshift_grid::index::length;

/// A run-length encoded map from positions to indices. Some positions may have no index.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Runs(Vec<(u64, Range<u64>)>);

impl Runs {
    /// The indices in any of `ranges`, in order, at the positions from 0 on.
    pub fn union(ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable_by_key(|range| range.start);
        let (mut runs, mut len, mut end) = (Self::default(), 0, 0);
        for range in ranges {
            let new = range.start.max(end)..range.end.max(end);
            runs.push(len, new.clone());
            (len, end) = (len + length(&new), new.end);
        }
        runs
    }

    /// The `indices`, at the positions from 0 on.
    pub fn of(indices: Range<u64>) -> Self {
        Self::union([indices])
    }

    /// Adds `indices`, the first of which is at `position`.
    pub fn push(&mut self, position: u64, indices: Range<u64>) {
        match self.0.last_mut() {
            _ if indices.is_empty() => {}
            Some((first, last))
                if (*first + length(last), last.end) == (position, indices.start) =>
            {
                last.end = indices.end;
            }
            _ => self.0.push((position, indices)),
        }
    }

    /// The first position and the indices of each run.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Range<u64>)> {
        self.0.iter().cloned()
    }

    /// Each position, with its index.
    pub fn pairs(&self) -> impl Iterator<Item = (u64, u64)> {
        self.iter().flat_map(|(first, indices)| (first..).zip(indices))
    }

    /// Like [`Self::pairs`], for these `positions` alone.
    pub fn pairs_in(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let Range { start, end } = positions;
        let skipped = self.0.partition_point(|(first, indices)| first + length(indices) <= start);
        let runs = self.0[skipped..].iter().take_while(move |(first, _)| *first < end);
        runs.flat_map(move |(first, indices)| {
            let own = start.max(*first)..end.min(first + length(indices));
            own.map(move |position| (position, indices.start + position - first))
        })
    }

    pub fn indices(&self) -> impl Iterator<Item = u64> {
        self.iter().flat_map(|(_, indices)| indices)
    }

    pub fn len(&self) -> u64 {
        self.iter().map(|(_, indices)| length(&indices)).sum()
    }

    /// From the least index to the greatest.
    pub fn hull(&self) -> Range<u64> {
        let all = self.iter().map(|(_, indices)| indices);
        all.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
    }

    /// Whether a [union](Self::union) has all of `indices`.
    pub fn contains(&self, indices: &Range<u64>) -> bool {
        let run = self.0.get(self.0.partition_point(|(_, own)| own.end < indices.end));
        run.is_some_and(|(_, own)| own.start <= indices.start)
    }
}
