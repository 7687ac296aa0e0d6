//! What a field says that it holds: its parameter, level, ensemble member and time.

use chrono::{DateTime, NaiveDate};
use serde::{Deserialize, Serialize};

use super::keys::{ECMWF, Keys};
use crate::codec::Octets;

/// The numbers from this on are each centre's own.
const FIRST_LOCAL_NUMBER: u8 = 192;

/// ecCodes' name of each type of level, with its number in GRIB 1 and in GRIB 2.
const LEVEL_TYPES: [(&str, Option<u8>, Option<u8>); 59] = [
    ("surface", Some(1), Some(1)),
    ("cloudBase", Some(2), Some(2)),
    ("cloudTop", Some(3), Some(3)),
    ("isothermZero", Some(4), Some(4)),
    ("maxWind", Some(6), Some(6)),
    ("tropopause", Some(7), Some(7)),
    ("nominalTop", Some(8), Some(8)),
    ("atmosphere", None, Some(10)),
    ("isobaricInhPa", Some(100), Some(100)),
    ("isobaricLayer", Some(101), None),
    ("meanSea", Some(102), Some(101)),
    ("heightAboveSea", Some(103), Some(102)),
    ("heightAboveGround", Some(105), Some(103)),
    ("heightAboveGroundLayer", Some(106), None),
    ("sigma", Some(107), Some(104)),
    ("hybrid", Some(109), Some(105)),
    ("depthBelowLand", Some(111), Some(106)),
    ("depthBelowLandLayer", Some(112), None),
    ("theta", Some(113), Some(107)),
    ("pressureFromGround", Some(115), Some(108)),
    ("soil", None, Some(151)),
    ("depthBelowSea", Some(160), Some(160)),
    ("entireAtmosphere", Some(200), None),
    ("isobaricInPa", Some(210), None),
    ("adiabaticCondensation", Some(5), Some(5)),
    ("seaBottom", Some(9), Some(9)),
    ("heightAboveSeaLayer", Some(104), None),
    ("sigmaLayer", Some(108), None),
    ("hybridLayer", Some(110), None),
    ("thetaLayer", Some(114), None),
    ("pressureFromGroundLayer", Some(116), None),
    ("potentialVorticity", Some(117), Some(109)),
    ("entireOcean", Some(201), None),
    ("oceanWave", Some(211), None),
    ("cumulonimbusBase", None, Some(11)),
    ("cumulonimbusTop", None, Some(12)),
    ("freeConvection", None, Some(14)),
    ("convectiveCondensation", None, Some(15)),
    ("neutralBuoyancy", None, Some(16)),
    ("mostUnstableParcel", None, Some(17)),
    ("mixedLayerParcel", None, Some(18)),
    ("lowestLevelOfCloudCoverExceedance", None, Some(19)),
    ("isothermal", None, Some(20)),
    ("eta", None, Some(111)),
    ("snow", None, Some(114)),
    ("hybridHeight", None, Some(118)),
    ("hybridPressure", None, Some(119)),
    ("seaIce", None, Some(152)),
    ("lakeBottom", None, Some(162)),
    ("mixingLayer", None, Some(166)),
    ("oceanModel", None, Some(168)),
    ("mixedLayerDepthByDensity", None, Some(169)),
    ("mixedLayerDepthByTemperature", None, Some(170)),
    ("mixedLayerDepthByDiffusivity", None, Some(171)),
    ("snowTopOverIceOnWater", None, Some(173)),
    ("iceTopOnWater", None, Some(174)),
    ("iceTopUnderSnowOnWater", None, Some(175)),
    ("iceBottomOnWater", None, Some(176)),
    ("indefiniteSoilDepth", None, Some(177)),
];

/// What all messages of one variable at one level have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Product {
    /// The parameter's numbers, with its centre's if they are local.
    pub parameter: String,
    pub keys: Keys,
    pub level_type: String,
    pub level: f64,
    /// How values were processed over time, in ecCodes' words: `instant`, `accum` and so on.
    pub step_type: String,
    /// The ensemble member.
    pub number: Option<u16>,
}

/// The reference time in seconds since 1970, and the seconds from then to the end of the step.
pub(super) type Timing = (i64, i64);

impl Product {
    /// A product that stands for a field which is not supported, under its `parameter`'s name.
    pub fn unknown(parameter: String, keys: Keys) -> Self {
        let (level_type, step_type) = ("unknown".into(), "instant".into());
        Self { parameter, keys, level_type, level: 0.0, step_type, number: None }
    }

    /// The parameter in the product definition `section` of a GRIB 1 message.
    pub fn parameter_of_edition_1(section: Octets) -> Result<String, &'static str> {
        let (table, centre, number) = (section.byte(4)?, section.byte(5)?, section.byte(9)?);
        Ok(if table < 128 && number < 128 {
            format!("wmo.{number}")
        } else {
            format!("centre{centre}.{table}.{number}")
        })
    }

    pub fn of_edition_1(section: Octets) -> Result<(Self, Timing), String> {
        let (step_type, step) = step_of_edition_1(section)?;
        let unit = match section.byte(18)? {
            13 => 900,
            14 => 1800,
            254 => 1,
            code => unit_seconds(code)?,
        };
        let (time, (level_type, level)) =
            (time_of_edition_1(section)?, level_of_edition_1(section)?);
        // ECMWF's local definitions have the member, also in a reanalysis.
        let is_local = [5, 26].map(|at| section.unsigned(at, at)).contains(&Ok(ECMWF));
        let number = match section.byte(41).ok().filter(|_| is_local) {
            Some(
                1
                | 2
                | 5
                | 7
                | 10
                | 13
                | 14
                | 17..=19
                | 25..=32
                | 36
                | 37
                | 39
                | 40
                | 49
                | 50
                | 218
                | 244
                | 245,
            ) => Some(section.unsigned(50, 50)?),
            Some(12 | 15 | 16 | 23) => Some(section.unsigned(50, 51)?),
            _ => None,
        };
        let product = Self {
            parameter: Self::parameter_of_edition_1(section)?,
            keys: Keys::of_edition_1(section),
            level_type,
            level,
            step_type: step_type.into(),
            number: number.map(|number| number as u16),
        };
        Ok((product, (time, step * unit)))
    }

    /// The parameter of a GRIB 2 field, from its identification and product definition sections.
    pub fn parameter_of_edition_2(
        discipline: u8,
        identification: Octets,
        section: Octets,
    ) -> Result<String, &'static str> {
        let numbers @ [_, category, number] = [discipline, section.byte(10)?, section.byte(11)?];
        let wmo = format!("{discipline}.{category}.{number}");
        Ok(if numbers.iter().all(|&number| number < FIRST_LOCAL_NUMBER) {
            wmo
        } else {
            format!("centre{}.{wmo}", identification.unsigned(6, 7)?)
        })
    }

    pub fn of_edition_2(
        (parameter, keys): (String, Keys),
        identification: Octets,
        section: Octets,
    ) -> Result<(Self, Timing), String> {
        // Where the template's member and its time interval begin.
        let (member, interval) = match section.unsigned(8, 9)? {
            0 => (None, None),
            1 => (Some(36), None),
            8 => (None, Some(35)),
            11 => (Some(36), Some(38)),
            other => return Err(format!("its GRIB 2 product template 4.{other} is not supported")),
        };
        let time = time_of_edition_2(identification)?;
        let mut step = section.signed(19, 22)? * unit_seconds(section.byte(18)?)?;
        let mut step_type = "instant";
        if let Some(at) = interval {
            if section.byte(at + 7)? != 1 {
                return Err(
                    "it was processed over several time ranges, which is not supported".into()
                );
            }
            step_type = process(section.byte(at + 12)?)?;
            // Over successive analyses the start moves, and not the forecast time (code table 4.11).
            if section.byte(at + 13)? != 1 {
                let unit = unit_seconds(section.byte(at + 14)?)?;
                step += section.unsigned(at + 15, at + 18)? as i64 * unit;
            }
        }
        let (level_type, level) = level_of_edition_2(section)?;
        let number = member.map(|at| section.byte(at).map(u16::from)).transpose()?;
        Ok((
            Self { parameter, keys, level_type, level, step_type: step_type.into(), number },
            (time, step),
        ))
    }
}

/// What can still be told of a field whose product cannot be read. It shows which variables would
/// have a gap without the field. What is `None` could be anything.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Outline {
    /// The type and the value of the level.
    pub level: Option<(String, f64)>,
    pub step_type: Option<String>,
    /// The reference time, if the field is sound but of a kind that is not supported, such as a
    /// probability. It leaves no gap in a variable that has this time.
    pub other_kind_at: Option<i64>,
}

impl Outline {
    pub fn of_edition_1(section: Octets) -> Self {
        let step_type = step_of_edition_1(section).ok().map(|(name, _)| name.into());
        let other_kind_at = time_of_edition_1(section).ok().filter(|_| step_type.is_none());
        Self { level: level_of_edition_1(section).ok(), step_type, other_kind_at }
    }

    pub fn of_edition_2(identification: Octets, section: Octets) -> Self {
        let template = section.unsigned(8, 9).unwrap_or(u64::MAX);
        let process_at = |at| process(section.byte(at).ok()?).ok();
        let step_type = match template {
            0..=7 | 15 => Some("instant"),
            8 => process_at(47),
            11 => process_at(50),
            _ => None,
        };
        let is_other_kind = !matches!(template, 0 | 1 | 8 | 11) || step_type.is_none();
        Self {
            // Later templates have their level elsewhere.
            level: level_of_edition_2(section).ok().filter(|_| template <= 15),
            step_type: step_type.map(String::from),
            other_kind_at: time_of_edition_2(identification).ok().filter(|_| is_other_kind),
        }
    }
}

/// The type of the step in a GRIB 1 product definition `section`, and its end in the section's unit.
fn step_of_edition_1(section: Octets) -> Result<(&'static str, i64), String> {
    let (first, second) = (i64::from(section.byte(19)?), i64::from(section.byte(20)?));
    Ok(match section.byte(21)? {
        0 | 1 => ("instant", first),
        10 => ("instant", first * 256 + second),
        2 => ("max", second),
        3 => ("avg", second),
        4 => ("accum", second),
        5 => ("diff", second),
        113 => ("avgfc", first),
        123 => ("avgua", first),
        130 => ("avgad", second),
        other => return Err(format!("its GRIB 1 time range {other} is not supported")),
    })
}

/// The type of step that has this `code` in GRIB 2.
fn process(code: u8) -> Result<&'static str, String> {
    let name = ["avg", "accum", "max", "min", "diff"].get(usize::from(code)).copied();
    name.ok_or_else(|| format!("its statistical process {code} is not supported"))
}

fn time_of_edition_1(section: Octets) -> Result<i64, &'static str> {
    let year = 100 * (i64::from(section.byte(25)?) - 1) + i64::from(section.byte(13)?);
    seconds_since_1970(year, section.0.get(13..17).ok_or("it has no date")?)
}

fn time_of_edition_2(identification: Octets) -> Result<i64, &'static str> {
    let year = identification.unsigned(13, 14)? as i64;
    seconds_since_1970(year, identification.0.get(14..18).ok_or("it has no date")?)
}

/// The type and the value of the level in a GRIB 1 product definition `section`.
fn level_of_edition_1(section: Octets) -> Result<(String, f64), &'static str> {
    let code = section.byte(10)?;
    let known = LEVEL_TYPES.iter().find(|row| row.1 == Some(code));
    let level_type = known.map_or(format!("level{code}"), |row| row.0.into());
    let last = if level_type.ends_with("Layer") { 11 } else { 12 };
    Ok((level_type, section.unsigned(11, last)? as f64))
}

/// The type and the value of the level in a GRIB 2 product definition `section`.
fn level_of_edition_2(section: Octets) -> Result<(String, f64), &'static str> {
    let surface = |at: usize| {
        let (scale, value) = (section.signed(at + 1, at + 1)?, section.signed(at + 2, at + 5)?);
        let is_missing = section.unsigned(at + 2, at + 5)? == 0xffff_ffff;
        let scale = if section.byte(at + 1)? == 0xff { 0 } else { scale };
        let step = |value: f64, _| if scale < 0 { value * 10.0 } else { value / 10.0 };
        let value = if is_missing { 0.0 } else { (0..scale.abs()).fold(value as f64, step) };
        Ok::<_, &str>((section.byte(at)?, value))
    };
    let ((code, top), (second, bottom)) = (surface(23)?, surface(29)?);
    let known = LEVEL_TYPES.iter().find(|row| row.2 == Some(code)).map(|row| row.0);
    Ok(match (known, code, second) {
        (_, 100, 255) if top > 0.0 && top < 100.0 => ("isobaricInPa".into(), top),
        (_, 100, 100) => ("isobaricLayer".into(), top / 100.0),
        (Some(name), 114 | 151 | 152 | 168, _) if second == code => {
            (format!("{name}Layer"), bottom)
        }
        // ecCodes counts it in the unit of GRIB 1.
        (Some(name), 109, 255) => (name.into(), (top * 1e9).round()),
        (_, 1, 8) => ("entireAtmosphere".into(), top),
        (Some(name), 100, 255) => (name.into(), top / 100.0),
        (Some(name), _, 255) => (name.into(), top),
        (Some(name), 102.., _) if second == code => (format!("{name}Layer"), top),
        (_, _, 255) => (format!("level{code}"), top),
        _ => (format!("level{code}to{second}"), top),
    })
}

/// The length of a unit of time, by its code in GRIB 2. Months and years have none.
fn unit_seconds(code: u8) -> Result<i64, String> {
    Ok(match code {
        0 => 60,
        1 => 3600,
        2 => 86_400,
        10 => 3 * 3600,
        11 => 6 * 3600,
        12 => 12 * 3600,
        13 => 1,
        _ => return Err(format!("its unit of time {code} is not supported")),
    })
}

/// The time in this `year` that has these `fields`: month, day, hour and minute.
fn seconds_since_1970(year: i64, fields: &[u8]) -> Result<i64, &'static str> {
    let instant = || {
        let [month, day, hour, minute] = <[u8; 4]>::try_from(fields).ok()?.map(u32::from);
        NaiveDate::from_ymd_opt(year.try_into().ok()?, month, day)?.and_hms_opt(hour, minute, 0)
    };
    Ok(instant().ok_or("its date is not valid")?.and_utc().timestamp())
}

/// The time so many `seconds` after 1970, for a message.
pub(super) fn date(seconds: i64) -> String {
    DateTime::from_timestamp(seconds, 0).unwrap_or_default().naive_utc().to_string()
}
