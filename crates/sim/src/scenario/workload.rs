//! A request and the data that it runs on: megabytes, cut so fine that they behave like terabytes.

use std::time::Duration;

use gridshift_cluster::Submission;
use gridshift_grid::{Isel, Op, Period};
use gridshift_plan::{ChunkRule, ChunkSize, Codec, Request};
use rand::{Rng, RngExt};

use crate::{host::locations, scenario::random::pick};

/// One request on one source.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    /// From the start of 2019.
    pub hours: u64,
    /// Rows and columns.
    pub grid: (u64, u64),
    /// Rows and columns of a tile.
    pub tile: (u64, u64),
    /// `None` for a rechunk.
    pub reduce: Option<Op>,
    /// The periods of a reduction. A rechunk's chunks are as long as the first of them.
    pub by: Option<Period>,
    /// Of the result.
    pub codec: Codec,
    /// Whether it may be copied from the cache.
    pub reuse: bool,
    /// Of the input.
    pub pattern: Pattern,
    /// Of the chunk in the middle.
    pub chunk_fault: Option<ChunkFault>,
}

/// How values are spread over time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// Evenly, with a few missing.
    Noise,
    /// Rising.
    Trend,
    /// Mostly zero, and otherwise one of a few values.
    Rain,
    /// Nearly all missing, and some cells altogether.
    Sparse,
    /// The later an hour is first read, the lower it turns out to be. No sample is fair to that,
    /// so cut-offs miss.
    Adversarial,
}

/// What is wrong with one input chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkFault {
    /// It is overwritten after so long.
    Rewritten(Duration),
    /// It is overwritten between the two times, and then restored with its old version.
    Restored(Duration, Duration),
    /// It kills whoever reads it, until its user has been told.
    Poison,
    /// Reading it panics, until its user has been told.
    Panics,
}

impl Workload {
    /// A plain one, with enough work for six nodes in one sub-shuffle.
    pub fn of(reduce: Option<Op>) -> Self {
        Self {
            hours: 2000,
            grid: (24, 36),
            tile: (6, 6),
            reduce,
            by: None,
            codec: Codec::None,
            reuse: false,
            pattern: Pattern::Noise,
            chunk_fault: None,
        }
    }

    pub(crate) fn draw(rng: &mut impl Rng) -> Self {
        use Pattern::{Adversarial, Noise, Rain, Sparse, Trend};
        let p90 = || Some(Op::Quantile(vec![0.9]));
        let p2 = Some(Op::Quantile(vec![0.02]));
        let by = pick(rng, [None, None, None, Some(Period::Month), Some(Period::Day)]);
        let mut soon = || Duration::from_millis(rng.random_range(0..2000));
        let quirks = [
            ChunkFault::Rewritten(soon()),
            ChunkFault::Restored(soon(), soon() / 2),
            ChunkFault::Poison,
        ];
        Self {
            hours: rng.random_range(if by == Some(Period::Day) { 20..200 } else { 600..2400 }),
            grid: (rng.random_range(12..=24), rng.random_range(24..=40)),
            tile: (rng.random_range(4..=12), rng.random_range(7..=16)),
            reduce: pick(rng, [p90(), p90(), p2, Some(Op::Median), Some(Op::Mean), None]),
            by,
            codec: pick(rng, [Codec::None, Codec::None, Codec::Zstd(1)]),
            reuse: rng.random(),
            pattern: pick(rng, [Noise, Trend, Rain, Sparse, Adversarial]),
            chunk_fault: rng.random_ratio(1, 6).then(|| pick(rng, quirks)),
        }
    }

    /// Its source, whose seed says which of a scenario's workloads it is.
    pub(crate) fn source(&self, index: usize) -> String {
        format!("synth://?seed={index}&grid={}x{}&years=2019", self.grid.0, self.grid.1)
    }

    pub(crate) fn submission(&self, index: usize, dest: &str) -> Submission {
        let rule =
            |dim: &str, length| ChunkRule { dim: dim.into(), size: ChunkSize::Length(length) };
        let mut chunks = vec![rule("lat", self.tile.0), rule("lon", self.tile.1)];
        if self.reduce.is_none() {
            chunks.push(rule("time", self.periods()[0]));
        }
        let request = Request {
            isel: vec![Isel { dim: "time".into(), start: None, stop: Some(self.hours as i64) }],
            chunks,
            reduce: self.reduce.iter().cloned().collect(),
            by: self.by.filter(|_| self.reduce.is_some()).map(Into::into),
            codec: self.codec,
            ..Request::default()
        };
        Submission {
            source: self.source(index).parse().expect("a synthetic source"),
            dest: locations::location(dest),
            request,
            user: Some(dest.to_owned()),
            sink: false,
            trace: false,
            cutoffs: true,
            reuse: self.reuse,
        }
    }

    /// The hours in each period.
    pub(crate) fn periods(&self) -> Vec<u64> {
        let days = match self.by {
            None | Some(Period::Year) => vec![365],
            Some(Period::Month) => vec![31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31],
            Some(Period::Day) => vec![1; 365],
        };
        let lengths = days.iter().scan(self.hours, |left, days| {
            let hours = (24 * days).min(*left);
            *left -= hours;
            (hours > 0).then_some(hours)
        });
        lengths.collect()
    }
}
