//! The synthetic temperature: a formula of seed, grid, hour and cell.
//!
//! ```text
//!   t2m = level(hour, row)                              latitude, season, trend
//!       + Σ weight(hour, row) · wave(hour, column)      the day, and two travelling weather systems
//!       + noise(hour, row, column)                      or NaN, in 1% of cells
//! ```
//!
//! It is built from wrapping integers and single `f32` additions and multiplications, which every
//! processor rounds alike, so there is no `sin`. `tests/support/data/synthetic_reference.py` states it again in
//! NumPy; the two must change together.

use std::ops::Range;

/// Angles are fractions of a turn, in 2^-32, so that they wrap by themselves.
const QUARTER_TURN: u32 = 1 << 30;
/// How far the seasons and the sun turn in an hour.
const YEAR_STEP: u32 = 489_967;
const DAY_STEP: u32 = 178_956_971;
/// Scales the whole range of `i32` to -1..1.
const UNIT: f32 = 1.0 / 2_147_483_648.0;
/// Weather systems gain and lose strength over this many hours.
const SPELL_HOURS: i64 = 64;
/// For each weather system: its waves around the globe, its waves from pole to pole, and its drift
/// in an hour.
const SYSTEMS: [(u32, u32, u32); 2] = [(5, 3, 27_000_001), (8, 4, 41_000_003)];
/// How many cells in 65,536 are NaN.
const MISSING: u32 = 655;

/// Columns done at a time, so that their three waves stay in the first-level cache.
const BLOCK_COLUMNS: usize = 1280;

/// Each wave's values for one block of columns. It is aligned, because a vector that straddles two
/// cache lines is loaded twice.
#[repr(align(64))]
struct WaveTables([[f32; BLOCK_COLUMNS]; 3]);

/// The globe at one hour.
pub(crate) struct HourlyField {
    key: u64,
    /// The step from one row or column to the next, as an angle.
    row_step: u32,
    column_step: u32,
    warming: f32,
    season: f32,
    sun: u32,
    systems: [WeatherSystem; 2],
}

struct WeatherSystem {
    strength: f32,
    phase: u32,
    zonal_waves: u32,
    meridional_waves: u32,
}

/// What the cells of one row share.
struct RowTerms {
    key: u64,
    level: f32,
    weights: [f32; 3],
}

impl HourlyField {
    /// `hour` counts from the start of 1970.
    pub(crate) fn new(seed: u64, (rows, columns): (u64, u64), hour: i64) -> Self {
        let stream = |number: u64| mix(mix(seed).wrapping_add(number));
        let system = |number: usize| {
            let (zonal_waves, meridional_waves, drift) = SYSTEMS[number];
            let key = stream(number as u64 + 1);
            let spell = hour.div_euclid(SPELL_HOURS);
            let knot = |spell: i64| signed(mix(key.wrapping_add(spell as u64)) as u32);
            let along = hour.rem_euclid(SPELL_HOURS) as f32 / SPELL_HOURS as f32;
            let strength = 7.0 * (knot(spell) + along * (knot(spell + 1) - knot(spell)));
            let phase = (key as u32).wrapping_sub(drift.wrapping_mul(hour as u32));
            WeatherSystem { strength, phase, zonal_waves, meridional_waves }
        };
        Self {
            key: mix(stream(0).wrapping_add(hour as u64)),
            row_step: (u64::from(u32::MAX) / (rows - 1).max(1)) as u32,
            column_step: (u64::from(u32::MAX) / columns) as u32,
            warming: hour as f32 * 2.5e-6,
            season: wave(YEAR_STEP.wrapping_mul(hour as u32).wrapping_sub(QUARTER_TURN / 4 * 5)),
            sun: DAY_STEP
                .wrapping_mul(hour.rem_euclid(24) as u32)
                .wrapping_sub(QUARTER_TURN / 2 * 3),
            systems: [system(0), system(1)],
        }
    }

    /// Writes a box of cells in C order, with the widest vectors that this processor has.
    #[allow(unsafe_code)]
    pub(crate) fn fill(&self, rows: Range<u64>, columns: Range<u64>, into: &mut [[u8; 4]]) {
        #[cfg(target_arch = "x86_64")]
        {
            #[target_feature(enable = "avx512f,avx512vl")]
            fn avx512(
                hour: &HourlyField,
                rows: Range<u64>,
                columns: Range<u64>,
                into: &mut [[u8; 4]],
            ) {
                hour.fill_portably(rows, columns, into);
            }
            #[target_feature(enable = "avx2")]
            fn avx2(
                hour: &HourlyField,
                rows: Range<u64>,
                columns: Range<u64>,
                into: &mut [[u8; 4]],
            ) {
                hour.fill_portably(rows, columns, into);
            }
            if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vl") {
                // SAFETY: the features were just detected.
                return unsafe { avx512(self, rows, columns, into) };
            }
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the feature was just detected.
                return unsafe { avx2(self, rows, columns, into) };
            }
        }
        self.fill_portably(rows, columns, into);
    }

    #[allow(clippy::inline_always, reason = "to be compiled again with each caller's features")]
    #[inline(always)]
    fn fill_portably(&self, rows: Range<u64>, columns: Range<u64>, into: &mut [[u8; 4]]) {
        let width = (columns.end - columns.start) as usize;
        let waves = &mut WaveTables([[0.0; BLOCK_COLUMNS]; 3]).0;
        for start in (0..width).step_by(BLOCK_COLUMNS) {
            let len = BLOCK_COLUMNS.min(width - start);
            let first = columns.start as u32 + start as u32;
            for (table, (count, phase)) in waves.iter_mut().zip(self.zonal_waves()) {
                let step = self.column_step.wrapping_mul(count);
                for (offset, value) in table[..len].iter_mut().enumerate() {
                    *value = wave(step.wrapping_mul(first + offset as u32).wrapping_add(phase));
                }
            }
            for (row, cells) in rows.clone().zip(into.chunks_exact_mut(width)) {
                let row = self.row(row);
                for (offset, cell) in cells[start..start + len].iter_mut().enumerate() {
                    let waves = [waves[0][offset], waves[1][offset], waves[2][offset]];
                    *cell = row.cell(first + offset as u32, waves).to_ne_bytes();
                }
            }
        }
    }

    /// For the sun and each weather system: its waves around the globe, and where they stand.
    fn zonal_waves(&self) -> [(u32, u32); 3] {
        let [first, second] =
            self.systems.each_ref().map(|system| (system.zonal_waves, system.phase));
        [(1, self.sun), first, second]
    }

    #[inline]
    fn row(&self, row: u64) -> RowTerms {
        let angle = self.row_step.wrapping_mul(row as u32);
        let north = -signed(angle ^ (1 << 31));
        let polar = north * north;
        let [first, second] = self.systems.each_ref().map(|system| {
            let across = angle.wrapping_mul(system.meridional_waves).wrapping_add(QUARTER_TURN);
            system.strength * wave(across)
        });
        RowTerms {
            key: mix(self.key.wrapping_add(row)),
            level: 299.0 - 48.0 * polar + 18.0 * north * self.season + self.warming,
            weights: [5.0 - 4.0 * polar, first, second],
        }
    }
}

impl RowTerms {
    #[inline]
    fn cell(&self, column: u32, waves: [f32; 3]) -> f32 {
        let mut hash = column.wrapping_mul(0x9e37_79b9).wrapping_add(self.key as u32);
        hash = (hash ^ hash >> 16 ^ (self.key >> 32) as u32).wrapping_mul(0x7feb_352d);
        hash = (hash ^ hash >> 15).wrapping_mul(0x846c_a68b);
        let [day, first, second] = self.weights;
        let weather = day * waves[0] + first * waves[1] + second * waves[2];
        let value = self.level + (weather + signed(hash));
        if hash & 0xffff < MISSING { f32::NAN } else { value }
    }
}

/// An approximate sine, made of two parabolas.
#[inline]
fn wave(angle: u32) -> f32 {
    let x = signed(angle);
    4.0 * x * (1.0 - x.abs())
}

#[inline]
fn signed(bits: u32) -> f32 {
    bits as i32 as f32 * UNIT
}

/// One step of SplitMix.
#[inline]
fn mix(state: u64) -> u64 {
    let mut z = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    z ^ z >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vectors_give_the_bits_of_single_cells() {
        let hour = HourlyField::new(7, (40, 5000), 429_531);
        let mut cells = vec![[0; 4]; 3 * 4990];
        hour.fill(11..14, 10..5000, &mut cells);
        for (place, cell) in (0..).zip(cells) {
            let (row, column) = (11 + place / 4990, 10 + place % 4990);
            let mut alone = [[0; 4]];
            hour.fill_portably(row..row + 1, column..column + 1, &mut alone);
            assert_eq!([cell], alone, "row {row}, column {column}");
        }
    }
}
