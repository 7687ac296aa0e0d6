//! The grids that can be read: rows of points along parallels, and HEALPix.

use gridshift_grid::index::product;
use serde::{Deserialize, Serialize};

use super::{
    healpix,
    rows::{Rows, unsupported},
};
use crate::codec::Octets;

/// A finer HEALPix grid is refused: the planner holds the coordinates of all its points.
const MAX_HEALPIX_SIDE: u64 = 2048;

/// Where the values of a field lie.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Grid {
    Rows(Rows),
    Healpix { side: u64, is_nested: bool },
}

impl Grid {
    /// The grid of a GRIB 1 message, or why it is not supported.
    pub fn of_edition_1(section: Octets) -> Result<Self, String> {
        Rows::of_edition_1(section).map(Self::Rows)
    }

    /// The grid of a GRIB 2 field, or why it is not supported.
    pub fn of_edition_2(section: Octets) -> Result<Self, String> {
        if section.unsigned(13, 14)? != 150 {
            return Rows::of_edition_2(section).map(Self::Rows);
        }
        let (side, order) = (section.unsigned(32, 35)?, section.byte(41)?);
        // Values lie at the pixels' centres, of which the first is at 45 degrees east.
        let is_usual =
            (section.unsigned(36, 39)?, section.byte(40)?, section.byte(42)?) == (45_000_000, 4, 0);
        if !is_usual || order > 1 {
            return Err(unsupported("healpix that is shifted, or in an order of its own"));
        }
        if !(1..=MAX_HEALPIX_SIDE).contains(&side) || order == 1 && !side.is_power_of_two() {
            return Err("its GRIB grid contradicts itself, or is too large".into());
        }
        Ok(Self::Healpix { side, is_nested: order == 1 })
    }

    /// What ecCodes calls the grid.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Rows(rows) => rows.name(),
            Self::Healpix { .. } => "healpix",
        }
    }

    /// The name and the length of each of the grid's axes, as in cfgrib.
    pub fn axes(&self) -> Vec<(String, u64)> {
        match self {
            Self::Rows(rows) if rows.lengths.is_empty() => {
                vec![("latitude".into(), rows.shape[0]), ("longitude".into(), rows.shape[1])]
            }
            Self::Rows(rows) => vec![("values".into(), rows.lengths.iter().sum())],
            Self::Healpix { side, .. } => vec![("values".into(), 12 * side * side)],
        }
    }

    /// The number of values in a field.
    pub fn points(&self) -> u64 {
        product(self.axes().into_iter().map(|(_, len)| len))
    }

    /// The latitudes along the first axis and the longitudes along the last, or why there are none.
    pub fn coordinates(&self) -> Result<(Vec<f64>, Vec<f64>), String> {
        match self {
            Self::Rows(rows) => rows.coordinates(),
            &Self::Healpix { side, is_nested } => Ok(healpix::centres(side, is_nested)),
        }
    }
}
