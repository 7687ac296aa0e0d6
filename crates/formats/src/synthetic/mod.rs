//! A synthetic hourly `t2m` of any size, made as it is read.
//!
//! It is also written as Zarr, with the same schema and values, by [`write_synthetic`].

mod catalog;
mod climate;
mod write;
mod zarr_metadata;

use std::ops::{Range, RangeInclusive};

use async_trait::async_trait;
use gridshift_grid::{Input, Region};
use gridshift_storage::{Location, Version};

pub use self::catalog::SyntheticArray;
pub(crate) use self::catalog::SyntheticCatalog;
use self::climate::HourlyField;
pub use self::write::{SynthOptions, write_synthetic};
use crate::{ReadBuffers, ReadMemory, Result, Source};

/// The name of the one data variable.
const VARIABLE: &str = "t2m";
/// The dimensions of [`VARIABLE`].
const DIMS: [&str; 3] = ["time", "lat", "lon"];

/// The years that xarray can hold as nanoseconds.
const YEARS: RangeInclusive<i32> = 1678..=2261;
/// The lengths that each side of the grid may have.
const GRID_LENGTHS: RangeInclusive<u64> = 1..=1 << 20;

/// The parameters of a synthetic source. A value depends only on the seed, the grid, its hour and
/// its cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Synthetic {
    /// The calendar years.
    pub years: RangeInclusive<i32>,
    /// The number of latitudes and of longitudes.
    pub grid: (u64, u64),
    /// The seed of the weather and the noise.
    pub seed: u64,
}

impl Synthetic {
    /// The data that `location` names, if it is a `synth://` URL.
    pub fn at(location: &Location) -> Result<Option<Self>> {
        location.as_synthetic().map(|_| Self::parse(location)).transpose()
    }

    fn parse(location: &Location) -> Result<Self> {
        let spec = Self::from_query(location.as_synthetic().unwrap_or_default());
        spec.map_err(|problem| {
            gridshift_storage::Error::BadLocation {
                location: location.to_string(),
                problem: format!("{problem}; write synth://?years=1980..2024&grid=300x600&seed=7"),
            }
            .into()
        })
    }

    fn from_query(query: &str) -> Result<Self, String> {
        fn pair<T: std::str::FromStr>(first: &str, second: &str) -> Option<(T, T)> {
            first.parse().ok().zip(second.parse().ok())
        }
        let (mut years, mut grid, mut seed) = (None, None, 0);
        for setting in query.trim_start_matches(['/', '?']).split_terminator('&') {
            let malformed = || format!("{setting:?} is not understood");
            match setting.split_once('=').ok_or_else(malformed)? {
                ("years", text) => {
                    let (first, last) = text.split_once("..").unwrap_or((text, text));
                    years = Some(pair(first, last).ok_or_else(malformed)?);
                }
                ("grid", text) => {
                    let (rows, columns) = text.split_once('x').ok_or_else(malformed)?;
                    grid = Some(pair(rows, columns).ok_or_else(malformed)?);
                }
                ("seed", text) => seed = text.parse().map_err(|_| malformed())?,
                _ => return Err(malformed()),
            }
        }
        let ((first, last), grid) = years.zip(grid).ok_or("both years and grid are needed")?;
        let spec = Self { years: first..=last, grid, seed };
        spec.check()?;
        Ok(spec)
    }

    fn check(&self) -> Result<(), String> {
        let (first, last) = (self.years.start(), self.years.end());
        if first > last || !YEARS.contains(first) || !YEARS.contains(last) {
            return Err(format!(
                "the years must ascend, within {}..{}",
                YEARS.start(),
                YEARS.end()
            ));
        }
        if !GRID_LENGTHS.contains(&self.grid.0) || !GRID_LENGTHS.contains(&self.grid.1) {
            return Err(format!("each side of the grid must be 1 to {}", GRID_LENGTHS.end()));
        }
        Ok(())
    }

    /// The source's hours, counted from the start of 1970.
    fn hours(&self) -> Range<i64> {
        let days_before = |year: i32| {
            let past = i64::from(year) - 1;
            365 * past + past / 4 - past / 100 + past / 400
        };
        let start_of = |year| 24 * (days_before(year) - days_before(1970));
        start_of(*self.years.start())..start_of(self.years.end() + 1)
    }

    /// Writes `region` in C order. The formula simply goes on past the array's edges.
    fn fill(&self, region: &Region, into: &mut [u8]) {
        let [times, rows, columns] = &region.0[..] else { panic!("t2m has three dimensions") };
        let cells = (rows.end - rows.start) * (columns.end - columns.start);
        let planes = into.as_chunks_mut().0.chunks_exact_mut(cells as usize);
        for (time, plane) in times.clone().zip(planes) {
            let hour = HourlyField::new(self.seed, self.grid, self.hours().start + time as i64);
            hour.fill(rows.clone(), columns.clone(), plane);
        }
    }

    fn version(&self, input: &Input) -> Version {
        let hour = self.hours().start as u64;
        let identity = [self.seed, self.grid.0, self.grid.1, hour.wrapping_add(input.index[0])];
        Version::of(identity.map(u64::to_le_bytes).as_flattened())
    }
}

#[async_trait]
impl Source for Synthetic {
    fn read(&self, inputs: &[Input], buffers: ReadBuffers) -> Result<Vec<Version>> {
        let ReadBuffers { into, stride, .. } = buffers;
        for (place, input) in inputs.iter().enumerate() {
            let len = input.region.elements() as usize * size_of::<f32>();
            self.fill(&input.region, &mut into[place * stride..][..len]);
        }
        Ok(inputs.iter().map(|input| self.version(input)).collect())
    }

    fn read_memory(&self, inputs: usize, _chunk_bytes: u64) -> ReadMemory {
        ReadMemory { heap_bytes: (inputs * size_of::<Version>()) as u64, ..ReadMemory::default() }
    }

    async fn versions(&self, inputs: &[Input]) -> Result<Vec<Version>> {
        Ok(inputs.iter().map(|input| self.version(input)).collect())
    }

    fn name(&self, input: &Input) -> String {
        zarr_metadata::chunk_key(&input.index)
    }
}
