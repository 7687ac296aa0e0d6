//! A request and its input: a few megabytes, in chunks so small that they behave like terabytes.

use std::{ops::Range, time::Duration};

use gridshift_cluster::Submission;
use gridshift_grid::{Isel, Period};
use gridshift_plan::{ChunkRule, ChunkSize, Codec, RequestFlags};
use gridshift_reduce::Reduction;
use rand::{Rng, RngExt};

use crate::{
    host::{locations, zarr},
    scenario::{formula::Formula, random::pick},
};

/// One request on one source.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    /// The number of hours of input, from the start of 2019. Months and days must lie in that year.
    pub hours: u64,
    /// The rows and columns of the input.
    pub grid: (u64, u64),
    /// The index of another workload, whose source this one reads in place of its own. The two must
    /// have the same grid, pattern, chunk fault and format.
    pub input_of: Option<usize>,
    /// The rows that are selected, if not all.
    pub rows: Option<Range<u64>>,
    /// Rows and columns of a tile.
    pub tile: (u64, u64),
    /// The reduction, or `None` for a rechunk.
    pub reduce: Option<Reduction>,
    /// Further reductions of the same request, which share its one read.
    pub more_reductions: Vec<Reduction>,
    /// The outputs of the request, in place of the reductions or the rechunk, unless there are none.
    pub formulas: Vec<Formula>,
    /// The periods of a reduction. A rechunk's chunks are as long as the first of them.
    pub by: Option<Period>,
    /// The result's codec.
    pub codec: Codec,
    /// Whether the result may be copied from the cache.
    pub reuse: bool,
    /// How the input's values are distributed.
    pub pattern: ValuePattern,
    /// What is wrong with the input chunk of the middle hour.
    pub chunk_fault: Option<ChunkFault>,
    /// How the input is stored.
    pub format: SourceFormat,
    /// Whether the input is uncompressed Zarr whose requests are so cheap that it is read in stripes.
    /// In [`SourceFormat::Synthetic`], only its metadata is stored.
    pub is_striped: bool,
    /// The store that holds a synthetic input, if its bandwidth is limited. The scenario's
    /// [`InputStore`](crate::InputStore) must then be one of objects.
    pub store: Option<SharedStore>,
}

/// An object store whose bandwidth all nodes and jobs share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SharedStore {
    /// Workloads whose stores have one id share a link.
    pub id: u64,
    /// What each request takes before it queues for the link.
    pub latency: Duration,
    /// How long the link takes to carry one chunk.
    pub chunk_time: Duration,
}

/// How a workload's input is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceFormat {
    /// A `synth://` URL gives the metadata, and the simulation makes the chunks as they are read.
    Synthetic,
    /// A Zarr store in the bucket, with no [`ChunkFault`]. Its metadata may change, at the moment
    /// when the first leader opens its slot.
    Zarr(Option<MetadataChange>),
}

/// What happens to a Zarr source after a job has been planned from it. No data chunk is touched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetadataChange {
    /// Later hours are added, which must not disturb the job.
    Appended,
    /// The variable gets a `scale_factor`, until its user has been told.
    Rescaled,
    /// Every time label moves by an hour, until its user has been told.
    Relabelled,
}

/// How an input's values are distributed over time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValuePattern {
    /// Uniform noise, with a few values missing.
    Noise,
    /// Noise on a rising trend.
    Trend,
    /// Mostly zero, and otherwise one of a few values.
    Rain,
    /// Nearly all values are missing, and some cells have none.
    Sparse,
    /// The later an hour is first read, the lower its values are. Every sample is then biased, so
    /// the quantile bounds that come from it fail.
    Adversarial,
    /// Noise, which falls far once 55% of the hours have been read. So the bounds fail, and nothing
    /// shows that before the last of them are made.
    LateFall,
}

/// What is wrong with one input chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkFault {
    /// The chunk is overwritten at this time.
    Rewritten(Duration),
    /// The chunk is overwritten at the first time. After the second it is restored, with its
    /// version.
    Restored(Duration, Duration),
    /// The chunk kills every node that reads it, until the job has failed.
    Poison,
    /// Reading the chunk panics, until the job has failed.
    Panics,
}

impl Workload {
    /// A workload without faults, with enough work for six nodes in one sub-shuffle.
    pub fn of(reduce: Option<Reduction>) -> Self {
        Self {
            hours: 2000,
            grid: (24, 36),
            input_of: None,
            rows: None,
            tile: (6, 6),
            reduce,
            more_reductions: Vec::new(),
            formulas: Vec::new(),
            by: None,
            codec: Codec::None,
            reuse: false,
            pattern: ValuePattern::Noise,
            chunk_fault: None,
            format: SourceFormat::Synthetic,
            is_striped: false,
            store: None,
        }
    }

    pub(crate) fn draw(rng: &mut impl Rng) -> Self {
        use ValuePattern::{Adversarial, Noise, Rain, Sparse, Trend};
        let p90 = || Some(Reduction::quantile([0.9]));
        let p2 = Some(Reduction::quantile([0.02]));
        let by = pick(rng, [None, None, None, Some(Period::Month), Some(Period::Day)]);
        let mut soon = || Duration::from_millis(rng.random_range(0..2000));
        let chunk_faults = [
            ChunkFault::Rewritten(soon()),
            ChunkFault::Restored(soon(), soon() / 2),
            ChunkFault::Poison,
        ];
        Self {
            hours: rng.random_range(if by == Some(Period::Day) { 20..200 } else { 600..2400 }),
            grid: (rng.random_range(12..=24), rng.random_range(24..=40)),
            input_of: None,
            rows: None,
            tile: (rng.random_range(4..=12), rng.random_range(7..=16)),
            reduce: pick(
                rng,
                [
                    p90(),
                    p90(),
                    p2,
                    Some(Reduction::of("median")),
                    Some(Reduction::of("mean")),
                    None,
                ],
            ),
            more_reductions: Vec::new(),
            formulas: Vec::new(),
            by,
            codec: pick(rng, [Codec::None, Codec::None, Codec::Zstd(1)]),
            reuse: rng.random(),
            pattern: pick(rng, [Noise, Trend, Rain, Sparse, Adversarial]),
            chunk_fault: rng.random_ratio(1, 6).then(|| pick(rng, chunk_faults)),
            format: SourceFormat::Synthetic,
            is_striped: false,
            store: None,
        }
    }

    /// Draws another request for the same hours and periods of the first workload's source.
    pub(crate) fn draw_on_same_source(&self, rng: &mut impl Rng) -> Self {
        let Self { tile, reduce, more_reductions, codec, .. } = Self::draw(rng);
        let rows = rng.random_range(0..5)..rng.random_range(8..=self.grid.0);
        let rows = rng.random::<bool>().then_some(rows);
        Self {
            input_of: Some(0),
            rows,
            tile,
            reduce,
            more_reductions,
            codec,
            reuse: true,
            ..self.clone()
        }
    }

    /// Turns a reduction into a request with two or three branches, on enough hours that a
    /// batch has several rounds.
    pub(crate) fn add_branches(&mut self, rng: &mut impl Rng) {
        let Some(first) = &self.reduce else { return };
        let choices: [&[&str]; 3] = match first.name() {
            "quantile" => [&["mean"], &["median"], &["median", "mean"]],
            "median" => [&["mean"], &["quantile:0.98"], &["quantile:0.02", "mean"]],
            _ => [&["quantile:0.9"], &["quantile:0.02"], &["median", "quantile:0.9"]],
        };
        let parse = |text: &&str| text.parse().expect("a reduction");
        self.more_reductions = pick(rng, choices).iter().map(parse).collect();
        if self.by == Some(Period::Day) {
            (self.by, self.hours) = (None, 10 * self.hours);
        }
        self.hours *= 3;
    }

    /// Replaces the request by one or two formulas.
    pub(crate) fn draw_formulas(&mut self, rng: &mut impl Rng) {
        (self.hours, self.more_reductions) = (rng.random_range(800..1800), Vec::new());
        self.formulas = vec![Formula::draw(rng, self.hours, 4)];
        // Two outputs may be independent stages, which may rightly see a chunk in two versions.
        if self.chunk_fault.is_none() && rng.random_ratio(1, 2) {
            self.formulas.push(Formula::draw(rng, self.hours, 2));
        }
    }

    /// What its store says that a stripe should read of each chunk: two or three rows.
    pub(crate) fn min_stripe_bytes(&self) -> Option<u64> {
        self.is_striped.then_some(256)
    }

    /// All reductions of the request.
    pub(crate) fn reductions(&self) -> impl Iterator<Item = &Reduction> {
        self.reduce.iter().chain(&self.more_reductions)
    }

    /// The URL of the workload's source. Its seed or its name has the workload's `index` in the
    /// scenario.
    pub(crate) fn source(&self, index: usize) -> String {
        let index = self.input_of.unwrap_or(index);
        if self.format != SourceFormat::Synthetic || self.is_striped {
            return locations::location(&zarr::folder(index)).to_string();
        }
        let years = if self.hours > 8760 { "2019..2063" } else { "2019" };
        format!("synth://?seed={index}&grid={}x{}&years={years}", self.grid.0, self.grid.1)
    }

    pub(crate) fn submission(&self, index: usize, dest: &str) -> Submission {
        let rule =
            |dim: &str, length| ChunkRule { dim: dim.into(), size: ChunkSize::Length(length) };
        let mut chunks = vec![rule("lat", self.tile.0), rule("lon", self.tile.1)];
        if self.reduce.is_none() && self.formulas.is_empty() {
            chunks.push(rule("time", self.periods()[0]));
        }
        let mut isel =
            vec![Isel { dim: "time".into(), start: None, stop: Some(self.hours as i64) }];
        isel.extend(self.rows.as_ref().map(|rows| Isel {
            dim: "lat".into(),
            start: Some(rows.start as i64),
            stop: Some(rows.end as i64),
        }));
        let flags = RequestFlags {
            isel,
            chunks,
            reduce: self.reductions().cloned().collect(),
            by: self.by.filter(|_| self.reduce.is_some()).map(Into::into),
            codec: Some(self.codec),
            ..RequestFlags::default()
        };
        let request = match &self.formulas[..] {
            [] => flags.to_plan().expect("the flags are consistent"),
            formulas => {
                Formula::plan(formulas, &RequestFlags { reduce: Vec::new(), by: None, ..flags })
            }
        };
        Submission {
            source: self.source(index).parse().expect("a plain URL"),
            dest: locations::location(dest),
            request,
            user: Some(dest.to_owned()),
            sink: false,
            trace: false,
            fill: false,
            mode: gridshift_storage::WriteMode::Resume,
            allows_loss: false,
            allows_feedback: true,
            reuse: self.reuse,
        }
    }

    /// The hours in each period.
    pub(crate) fn periods(&self) -> Vec<u64> {
        let days = match self.by {
            None => vec![self.hours],
            Some(Period::Year) => [365, 366, 365, 365].repeat(11),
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
