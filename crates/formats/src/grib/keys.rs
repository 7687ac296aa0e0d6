//! The numbers in a field's headers by which ecCodes names its parameter, under ecCodes' names for them.

use serde::{Deserialize, Serialize};

use crate::codec::Octets;

/// The WMO's number for the European Centre for Medium-Range Weather Forecasts.
pub(super) const ECMWF: u64 = 98;

/// A key's name, its section, and its first and last octet. The first keys are the parameter's numbers.
type Place = (&'static str, usize, usize, usize);

const EDITION_1: [Place; 9] = [
    ("table2Version", 0, 4, 4),
    ("indicatorOfParameter", 0, 9, 9),
    ("centre", 0, 5, 5),
    ("subCentre", 0, 26, 26),
    ("timeRangeIndicator", 0, 21, 21),
    ("indicatorOfTypeOfLevel", 0, 10, 10),
    ("level", 0, 11, 12),
    ("topLevel", 0, 11, 11),
    ("bottomLevel", 0, 12, 12),
];

/// The sections are those of [`Keys::of_edition_2`].
const EDITION_2: [Place; 21] = [
    ("discipline", 0, 1, 1),
    ("parameterCategory", 3, 10, 10),
    ("parameterNumber", 3, 11, 11),
    ("centre", 1, 6, 7),
    ("subCentre", 1, 8, 9),
    ("tablesVersion", 1, 10, 10),
    ("localTablesVersion", 1, 11, 11),
    ("productionStatusOfProcessedData", 1, 20, 20),
    ("marsClass", 2, 8, 9),
    ("typeOfGeneratingProcess", 3, 12, 12),
    ("backgroundProcess", 3, 13, 13),
    ("generatingProcessIdentifier", 3, 14, 14),
    ("typeOfFirstFixedSurface", 3, 23, 23),
    ("scaleFactorOfFirstFixedSurface", 3, 24, 24),
    ("scaledValueOfFirstFixedSurface", 3, 25, 28),
    ("typeOfSecondFixedSurface", 3, 29, 29),
    ("scaleFactorOfSecondFixedSurface", 3, 30, 30),
    ("scaledValueOfSecondFixedSurface", 3, 31, 34),
    ("typeOfStatisticalProcessing", 4, 13, 13),
    ("indicatorOfUnitForTimeRange", 4, 15, 15),
    ("lengthOfTimeRange", 4, 16, 19),
];

/// The octets of each key that a field has, as an unsigned number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Keys {
    is_edition_1: bool,
    octets: [Option<u32>; EDITION_2.len()],
}

impl Keys {
    /// The keys in the product definition `section` of a GRIB 1 message.
    pub fn of_edition_1(section: Octets) -> Self {
        Self { is_edition_1: true, ..Self::default() }.read(&[section])
    }

    /// The keys of a GRIB 2 field with this `discipline` and these sections.
    pub fn of_edition_2(discipline: u8, [identification, local, product]: [Octets; 3]) -> Self {
        let is_of_ecmwf = [6, 8].iter().any(|&at| identification.unsigned(at, at + 1) == Ok(ECMWF));
        let interval = match product.unsigned(8, 9) {
            Ok(8) => product.rest(35).ok(),
            Ok(11) => product.rest(38).ok(),
            _ => None,
        };
        let [local, interval] = [is_of_ecmwf.then_some(local.0), interval]
            .map(|bytes| Octets(bytes.unwrap_or_default()));
        Self::default().read(&[Octets(&[discipline]), identification, local, product, interval])
    }

    fn places(&self) -> &'static [Place] {
        if self.is_edition_1 { &EDITION_1 } else { &EDITION_2 }
    }

    fn read(mut self, sections: &[Octets]) -> Self {
        for (&(_, section, first, last), octets) in self.places().iter().zip(&mut self.octets) {
            *octets = sections[section].unsigned(first, last).ok().map(|number| number as u32);
        }
        self
    }

    /// The same keys at the level of `other`, if that is of the same edition.
    pub fn at_level_of(mut self, other: &Self) -> Self {
        for (at, (name, ..)) in self.places().iter().enumerate() {
            let is_of_level = name.ends_with("Surface") || name.ends_with("evel");
            if is_of_level && self.is_edition_1 == other.is_edition_1 {
                self.octets[at] = other.octets[at];
            }
        }
        self
    }

    /// The parameter's numbers, with dots between them.
    pub fn numbers(&self) -> String {
        let own = self.octets[..if self.is_edition_1 { 2 } else { 3 }].iter().flatten();
        own.map(u32::to_string).collect::<Vec<_>>().join(".")
    }

    /// The key `name`, if the field has it.
    pub fn get(&self, name: &str) -> Option<i64> {
        let number = i64::from(self.octets[self.places().iter().position(|own| own.0 == name)?]?);
        // The first bit of a scale factor is its sign.
        Some(if name.starts_with("scaleFactor") && number > 127 { 128 - number } else { number })
    }

    /// Whether a `condition` holds, such as `level=2` or `scaleFactorOfFirstFixedSurface=missing()`.
    pub fn meet(&self, condition: &str) -> bool {
        let Some((name, wanted)) = condition.split_once('=') else { return false };
        let own = if name == "true" { Some(1) } else { self.get(name) };
        own.is_some_and(|own| match wanted {
            // All bits are set.
            "missing()" => own == -127 || own == i64::from(u32::MAX),
            _ => wanted.parse() == Ok(own),
        })
    }
}
