//! Coordinates in the type, the packing and the units of time that a request asks for.

use std::collections::BTreeMap;

use gridshift_grid::{Dtype, Encoding, InvalidRequest, Labels, RawTimes};
use gridshift_plan::ArrayEncoding;
use serde_json::Value;

use super::{
    coordinates::CoordinateArray,
    group_coordinates::{BOUNDS_KEYS, StoredCoordinate},
};
use crate::{
    CoordinateValues,
    cf::{attributes, labels, packing::Packing},
};

/// The attributes that say what the numbers of dates mean.
const OF_DATES: [&str; 2] = ["units", "calendar"];

/// Applies `encodings` to the `coordinates` of `group`. Bounds follow the units of their dates.
pub(super) fn coordinates(
    coordinates: &mut [StoredCoordinate],
    group: &str,
    encodings: &BTreeMap<String, ArrayEncoding>,
) -> Result<(), InvalidRequest> {
    let find =
        |name: &str| ArrayEncoding::find(encodings, group, name).cloned().unwrap_or_default();
    let mut asked: Vec<_> = coordinates.iter().map(|coordinate| find(&coordinate.name)).collect();
    for at in 0..coordinates.len() {
        let (ArrayEncoding { units, calendar, .. }, of_dates) =
            (asked[at].clone(), coordinates[at].array.attributes.clone());
        let name = BOUNDS_KEYS.iter().find_map(|key| of_dates.get(*key)?.as_str());
        if (units.is_some() || calendar.is_some())
            && let Some(bounds) = coordinates.iter().position(|other| Some(&*other.name) == name)
        {
            for (key, value) in of_dates.iter().filter(|(key, _)| OF_DATES.contains(&key.as_str()))
            {
                coordinates[bounds].array.attributes.entry(key).or_insert(value.clone());
            }
            (asked[bounds].units, asked[bounds].calendar) = (units, calendar);
        }
    }
    for (StoredCoordinate { name, array, .. }, asked) in coordinates.iter_mut().zip(&asked) {
        let restates = asked.units.is_some() || asked.calendar.is_some();
        if restates || asked.dtype.is_some() && attributes::holds_dates(&array.attributes) {
            restate_dates(array, asked).map_err(|problem| refusal(name, &problem))?;
        }
        if asked.recodes() {
            repack(name, array, asked)?;
        }
    }
    Ok(())
}

fn refusal(name: &str, problem: &str) -> InvalidRequest {
    let problem = format!("cannot be stored as asked: {problem}");
    InvalidRequest::variable(name, problem, "change its encoding")
}

/// Counts the dates of `array` in the `asked` units. No date may move, beyond the rounding of `float64`.
#[expect(clippy::float_cmp, reason = "any difference moves a date")]
fn restate_dates(array: &mut CoordinateArray, asked: &ArrayEncoding) -> Result<(), String> {
    let decoded =
        labels::of_values(array.values.clone(), array.encoding.as_ref(), &array.attributes);
    let Ok(Some(Labels::Times(times))) = decoded else {
        return Err("not all of its values are dates".into());
    };
    array.attributes = attributes::derived(&array.attributes);
    for (key, text) in OF_DATES.into_iter().zip([&asked.units, &asked.calendar]) {
        array.attributes.extend(text.clone().map(|text| (key.into(), text.into())));
    }
    let [units, calendar] = OF_DATES.map(|key| array.attributes.get(key).and_then(Value::as_str));
    let counted = times.counted_in(units.unwrap_or_default(), calendar.unwrap_or("standard"));
    let counted = counted.map_err(|error| error.to_string())?;
    let is_in_nanoseconds = |units: &String| units.trim_start().to_lowercase().starts_with('n');
    if asked.units.as_ref().is_some_and(is_in_nanoseconds) {
        // cftime has no nanoseconds, so the dates and their epoch must fit NumPy's type.
        let since_1970 = times.counted_in("nanoseconds since 1970-01-01", "standard");
        let fits = matches!((&since_1970, &counted), (Ok(RawTimes::Ints(dates)), RawTimes::Ints(own))
            if dates.iter().zip(own).all(|(date, &offset)| date.checked_sub(offset).is_some()));
        if !fits {
            return Err("xarray reads nanoseconds only in the standard calendar, from 1678 to \
                        2262, and for 292 years from their epoch"
                .into());
        }
    }
    let (dtype, floats);
    (dtype, floats, array.values) = match counted {
        RawTimes::Ints(numbers) => {
            let floats = numbers.iter().map(|&number| number as f64).collect();
            (Dtype::I64, floats, CoordinateValues::integers(&numbers, i64::MIN))
        }
        RawTimes::Floats(numbers) => {
            (Dtype::F64, numbers.clone(), CoordinateValues::floats(&numbers))
        }
    };
    array.encoding = Some(Encoding::plain(dtype));
    let is_exact = match asked.dtype {
        _ if asked.scale_factor.or(asked.add_offset).is_some() => false,
        None | Some(Dtype::F64) => true,
        Some(Dtype::F32) => floats.iter().all(|&number| f64::from(number as f32) == number),
        Some(other) => !other.is_float() && !dtype.is_float(),
    };
    if is_exact { Ok(()) } else { Err("that type would round its dates in those units".into()) }
}

fn repack(
    name: &str,
    array: &mut CoordinateArray,
    asked: &ArrayEncoding,
) -> Result<(), InvalidRequest> {
    let (Some(from), Ok(bytes)) = (&array.encoding, array.values.bytes.clone().into_fixed()) else {
        let is_numeric = asked.dtype.is_some() || asked.scale_factor.or(asked.add_offset).is_some();
        return if is_numeric { Err(refusal(name, "it holds no numbers")) } else { Ok(()) };
    };
    let packing = Packing::new(from.clone(), asked, from.decoded);
    let mut packed = packing.attributes(name, asked, &array.attributes)?;
    packed.extend(array.attributes.remove_entry("dtype"));
    let numbers = packing.pack(&bytes, |_| false).map_err(|problem| refusal(name, &problem))?;
    array.values = CoordinateValues::numbers(packing.to.dtype, numbers);
    (array.attributes, array.encoding) = (packed, Some(packing.to));
    Ok(())
}
