//! Grids whose points lie in rows along parallels: latitude-longitude or Gaussian, regular or reduced.

use serde::{Deserialize, Serialize};

use crate::codec::Octets;

/// A larger Gaussian grid is refused: its latitudes take a time that grows with the square of this.
const MAX_GAUSSIAN_PARALLELS: u64 = 4000;
/// A larger reduced grid is refused: the planner holds the coordinates of all its points.
const MAX_REDUCED_POINTS: u64 = 1 << 26;
const TURN: i64 = 360_000_000;

/// A grid of rows. Its angles are in millionths of a degree.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Rows {
    /// The numbers of latitudes and of longitudes.
    pub shape: [u64; 2],
    /// The first and the last latitude.
    latitudes: [i64; 2],
    /// The first and the last longitude, such that those between them do not jump.
    longitudes: [i64; 2],
    /// The distance between latitudes, if it is stated.
    latitude_step: Option<i64>,
    /// For a Gaussian grid, the number of parallels between a pole and the equator.
    gaussian: Option<u64>,
    /// For a reduced grid, the number of points in each row.
    pub lengths: Vec<u64>,
}

impl Rows {
    /// The grid of a GRIB 1 message, or why it is not supported.
    pub fn of_edition_1(section: Octets) -> Result<Self, String> {
        let is_gaussian = match section.byte(6)? {
            0 => false,
            4 => true,
            1 => return Err(unsupported("mercator")),
            3 => return Err(unsupported("lambert")),
            5 => return Err(unsupported("polar_stereographic")),
            10 => return Err(unsupported("rotated_ll")),
            50 => return Err(unsupported("sh (spherical harmonics)")),
            other => return Err(unsupported(&format!("of type {other}"))),
        };
        let angle = |first| section.signed(first, first + 2).map(|angle| angle * 1000);
        let last = section.unsigned(26, 27)?;
        let has_step = section.byte(17)? & 0x80 != 0 && last != 0xffff;
        let grid = Self {
            shape: [section.unsigned(9, 10)?, section.unsigned(7, 8)?],
            latitudes: [angle(11)?, angle(18)?],
            longitudes: [angle(14)?, angle(21)?],
            latitude_step: (has_step && !is_gaussian).then_some(last as i64 * 1000),
            gaussian: is_gaussian.then_some(last),
            lengths: Vec::new(),
        };
        // The rows' lengths follow the vertical coordinates.
        let lengths = usize::from(section.byte(5)?).max(1) + 4 * usize::from(section.byte(4)?);
        grid.with_lengths(0xffff, section.rest(lengths), 2)?
            .checked(0xffff, section.byte(28)? & 0xe0)
    }

    /// The grid of a GRIB 2 field, or why it is not supported.
    pub fn of_edition_2(section: Octets) -> Result<Self, String> {
        const MISSING: u64 = 0xffff_ffff;
        let is_gaussian = match section.unsigned(13, 14)? {
            0 => false,
            40 => true,
            1 => return Err(unsupported("rotated_ll")),
            10 => return Err(unsupported("mercator")),
            20 => return Err(unsupported("polar_stereographic")),
            30 => return Err(unsupported("lambert")),
            50 => return Err(unsupported("sh (spherical harmonics)")),
            101 => return Err(unsupported("unstructured_grid")),
            150 => return Err(unsupported("healpix")),
            other => return Err(unsupported(&format!("of template 3.{other}"))),
        };
        let parts = Some(section.unsigned(43, 46)?).filter(|parts| !matches!(*parts, 0 | MISSING));
        let parts = parts.unwrap_or(1_000_000) as i64;
        if !matches!(section.unsigned(39, 42)?, 0 | MISSING) || 1_000_000 % parts != 0 {
            return Err(unsupported("with a basic angle of its own"));
        }
        let millionths = 1_000_000 / parts;
        let angle = |first| section.signed(first, first + 3).map(|angle| angle * millionths);
        let last = section.unsigned(68, 71)?;
        let has_step = section.byte(55)? & 0x10 != 0 && last != MISSING;
        let grid = Self {
            shape: [section.unsigned(35, 38)?, section.unsigned(31, 34)?],
            latitudes: [angle(47)?, angle(56)?],
            longitudes: [angle(51)?, angle(60)?],
            latitude_step: (has_step && !is_gaussian).then_some(last as i64 * millionths),
            gaussian: is_gaussian.then_some(last),
            lengths: Vec::new(),
        };
        grid.with_lengths(MISSING, section.rest(73), section.byte(11)?.into())?
            .checked(MISSING, section.byte(72)?)
    }

    /// If the length of the rows is `missing`, takes each row's from a `list` of numbers of this `width`.
    fn with_lengths(
        mut self,
        missing: u64,
        list: Result<&[u8], &str>,
        width: usize,
    ) -> Result<Self, String> {
        if self.shape[1] != missing || self.shape[0] == missing || !(1..=4).contains(&width) {
            return Ok(self);
        }
        let list = Octets(list?);
        let lengths = (0..self.shape[0] as usize)
            .map(|row| list.unsigned(row * width + 1, (row + 1) * width));
        self.lengths = lengths.collect::<Result<_, _>>()?;
        self.shape[1] = self.lengths.iter().copied().max().unwrap_or(0);
        Ok(self)
    }

    /// Whether each row of a reduced grid goes east around the whole globe.
    fn has_whole_rows(&self) -> bool {
        let step = TURN / self.shape[1] as i64;
        (TURN - step - (self.longitudes[1] - self.longitudes[0])).abs() < step / 2
    }

    /// Applies the `scanning` mode, and refuses what cannot be read. A length may be `missing`.
    fn checked(mut self, missing: u64, scanning: u8) -> Result<Self, String> {
        if self.shape[1] > 1 {
            self.longitudes = unwrapped(self.longitudes, scanning & 0x80 != 0);
        }
        let ([first, last], runs_north) = (self.latitudes, scanning & 0x40 != 0);
        if self.shape.contains(&missing) || scanning & 0x3f != 0 {
            Err(unsupported("stored by columns, in alternating rows or with offsets"))
        } else if self.shape.contains(&0)
            || self.shape.iter().any(|&len| len > 1 << 20)
            || self.shape[0] > 1 && (first == last || (first < last) != runs_north)
            || self.lengths.iter().sum::<u64>() > MAX_REDUCED_POINTS
            || self.gaussian.is_some_and(|half| !(1..=MAX_GAUSSIAN_PARALLELS).contains(&half))
        {
            Err("its GRIB grid contradicts itself, or is too large".into())
        } else if !self.lengths.is_empty() && !self.has_whole_rows() {
            Err(unsupported(&format!("{} with only some longitudes", self.name())))
        } else {
            Ok(self)
        }
    }

    /// What ecCodes calls the grid.
    pub fn name(&self) -> &'static str {
        match (self.lengths.is_empty(), self.gaussian) {
            (true, None) => "regular_ll",
            (true, Some(_)) => "regular_gg",
            (false, None) => "reduced_ll",
            (false, Some(_)) => "reduced_gg",
        }
    }

    /// The latitudes and the longitudes in degrees: of each point, if the grid is reduced.
    pub fn coordinates(&self) -> Result<(Vec<f64>, Vec<f64>), String> {
        if self.lengths.is_empty() {
            return Ok((self.latitudes()?, self.longitudes()));
        }
        // The points of a Gaussian grid lie at whole steps from the prime meridian.
        if self.gaussian.is_some() && self.longitudes[0] != 0 {
            return Err(unsupported("reduced_gg that starts off the prime meridian"));
        }
        let west = degrees(self.longitudes[0]);
        let rows = self.latitudes()?.into_iter().zip(&self.lengths).flat_map(|(latitude, &len)| {
            (0..len).map(move |at| (latitude, west + at as f64 * 360.0 / len as f64))
        });
        Ok(rows.unzip())
    }

    /// The latitudes in degrees, or why there are none.
    fn latitudes(&self) -> Result<Vec<f64>, String> {
        let ([first, last], count) = (self.latitudes.map(degrees), self.shape[0] as usize);
        let Some(half) = self.gaussian else {
            let even = (last - first) / (count - 1).max(1) as f64;
            let stated = self.latitude_step.map(|step| degrees(step).copysign(even));
            // A stated step is rounded, as 0.28125 is to 0.281, and the error would add up.
            let is_exact = |step: &f64| ((step - even) * count as f64).abs() < 1e-5;
            return Ok(steps(first, stated.filter(is_exact).unwrap_or(even), last, count));
        };
        let mut all = gaussian_latitudes(half);
        if first < last {
            all.reverse();
        }
        let is_near = |ours: f64, stated: f64| (ours - stated).abs() < 2e-3;
        let start = all.iter().position(|&latitude| is_near(latitude, first));
        let found = start.and_then(|start| all.get(start..start + count));
        let found = found.filter(|found| is_near(found[count - 1], last));
        Ok(found.ok_or("its latitudes are not those of a Gaussian grid")?.to_vec())
    }

    /// The longitudes in degrees.
    fn longitudes(&self) -> Vec<f64> {
        let ([first, last], count) = (self.longitudes.map(degrees), self.shape[1] as usize);
        if count == 1 {
            return vec![first];
        }
        steps(first, (last - first) / (count - 1) as f64, last, count)
    }
}

/// The `first` and the `last` longitude of a row, with the eastern one the greater (journal 1140).
///
/// As in ecCodes, the western end keeps its stated value unless the row would then pass 360. So 160
/// to -170 becomes 160 to 190, and 350 to 10 becomes -10 to 10.
fn unwrapped([first, last]: [i64; 2], runs_west: bool) -> [i64; 2] {
    let [mut west, mut east] = if runs_west { [last, first] } else { [first, last] };
    if east <= west {
        east = west + TURN - (west - east) % TURN;
        if west > 0 && east >= TURN {
            [west, east] = [west - TURN, east - TURN];
        }
    }
    if runs_west { [east, west] } else { [west, east] }
}

pub(super) fn unsupported(name: &str) -> String {
    format!("its GRIB grid, {name}, is not supported")
}

fn degrees(millionths: i64) -> f64 {
    millionths as f64 / 1e6
}

/// Adds up the steps one by one, as ecCodes does, so that labels are equal to cfgrib's.
fn steps(first: f64, step: f64, last: f64, count: usize) -> Vec<f64> {
    let all = std::iter::successors(Some(first), |before| Some(before + step));
    all.take(count - 1).chain([last]).collect()
}

/// The roots of the Legendre polynomial of degree `2 * half` by Newton's method, as latitudes from
/// north to south.
fn gaussian_latitudes(half: u64) -> Vec<f64> {
    let degree = 2.0 * half as f64;
    let latitude = |number: u64| {
        let mut root = libm::cos(std::f64::consts::PI * (number as f64 + 0.75) / (degree + 0.5));
        for _ in 0..6 {
            let (before, value) = (1..=2 * half).fold((0.0, 1.0), |(before, value), order| {
                let order = order as f64;
                (value, ((2.0 * order - 1.0) * root * value - (order - 1.0) * before) / order)
            });
            root -= value * (1.0 - root * root) / (degree * (before - root * value));
        }
        libm::asin(root).to_degrees()
    };
    let north: Vec<_> = (0..half).map(latitude).collect();
    north.iter().copied().chain(north.iter().rev().map(|latitude| -latitude)).collect()
}
