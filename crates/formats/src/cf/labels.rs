//! Decoding a dimension's coordinate into the labels that `--sel` and `--by` use.
//!
//! Dates follow <https://cfconventions.org/cf-conventions/cf-conventions.html#time-coordinate>.

use gridshift_grid::{Dtype, Encoding, Integers, InvalidRequest, Labels, RawTimes, Times};
use gridshift_storage::Location;
use serde_json::Value;
use zarrs::{
    array::{ArrayBytes, ElementError, ElementOwned},
    plugin::ExtensionName,
};

use super::{
    decode::{bits_of, decode_value},
    scalar::StoredNumber,
};
use crate::{
    Attributes, CatalogQuery, Coordinate, CoordinateValues, Result, SourceError,
    zarr::data_type::byte_string_len,
};

/// The labels that all the `values` of a dimension's `coordinate` stand for. There are none if its
/// type has none, or if they are dates that cannot be decoded and that `query` does not need.
pub(crate) fn decode(
    coordinate: &Coordinate,
    values: CoordinateValues,
    address: &Location,
    query: &CatalogQuery,
) -> Result<Option<Labels>> {
    match of_values(values, coordinate.encoding.as_ref(), &coordinate.attributes) {
        Ok(labels) => Ok(labels),
        Err(Undecodable::Text(error)) => Err(SourceError::corrupt(address, error)),
        Err(Undecodable::Dates(invalid)) if query.needs_dates(&coordinate.dims[0]) => {
            Err(invalid.into())
        }
        Err(Undecodable::Dates(_)) => Ok(None),
    }
}

/// Why the values of a coordinate stand for no labels.
pub(crate) enum Undecodable {
    Text(ElementError),
    Dates(InvalidRequest),
}

/// What the `values` of any coordinate stand for, in C order. `None` if their type has no labels.
pub(crate) fn of_values(
    values: CoordinateValues,
    encoding: Option<&Encoding>,
    attributes: &Attributes,
) -> Result<Option<Labels>, Undecodable> {
    let CoordinateValues { data_type, bytes, .. } = values;
    if data_type.name_v3().as_deref() == Some("string") {
        let texts = String::from_array_bytes(&data_type, bytes).map_err(Undecodable::Text)?;
        return Ok(Some(Labels::Text(texts)));
    }
    let ArrayBytes::Fixed(bytes) = bytes else { return Ok(None) };
    let Some(width) = data_type.fixed_size().filter(|&width| width > 0) else { return Ok(None) };
    let elements = bytes.chunks_exact(width);
    let Some(encoding) = encoding else {
        let text = match data_type.name_v3().unwrap_or_default().as_ref() {
            "fixed_length_utf32" => utf32,
            name if byte_string_len(name).is_some() => byte_string,
            _ => return Ok(None),
        };
        return Ok(Some(Labels::Text(elements.map(text).collect())));
    };
    // The cells of a mesh have tens of millions of such labels.
    if *encoding == (Encoding { fill: encoding.fill, ..Encoding::plain(Dtype::I64) }) {
        let plain = bytes.as_chunks().0.iter().map(|element| i64::from_ne_bytes(*element));
        let numbers = plain.map(|number| StoredNumber::Integer(number.into()));
        return numeric(attributes, encoding, &numbers).map(Some).map_err(Undecodable::Dates);
    }
    let numbers = elements.map(|element| decode_value(encoding, bits_of(element)));
    numeric(attributes, encoding, &numbers).map(Some).map_err(Undecodable::Dates)
}

fn numeric(
    attributes: &Attributes,
    encoding: &Encoding,
    numbers: &(impl ExactSizeIterator<Item = StoredNumber> + Clone),
) -> Result<Labels, InvalidRequest> {
    let text = |key| attributes.get(key).and_then(Value::as_str);
    let floats = || numbers.clone().map(StoredNumber::float).collect();
    let Some(units) = text("units").filter(|units| count_from_a_date(units)) else {
        let signed = integers(numbers).map(Integers::Signed);
        let exact = signed.or_else(|| integers(numbers).map(Integers::Unsigned));
        let single_precision = encoding.decoded == Dtype::F32;
        let floats = || Labels::Floats { values: floats(), single_precision };
        return Ok(exact.map_or_else(floats, Labels::Integers));
    };
    let raw = match integers(numbers) {
        Some(values) => RawTimes::Ints(values),
        None if integers::<u64>(numbers).is_none() => RawTimes::Floats(floats()),
        None => {
            let problem = "some are above 2^63, which xarray cannot decode".into();
            return Err(InvalidRequest::Times { units: units.into(), problem });
        }
    };
    if attributes.contains_key("month_lengths") {
        let problem = "`month_lengths` defines a calendar of their own".into();
        return Err(InvalidRequest::Times { units: units.into(), problem });
    }
    Times::decode(raw, units, text("calendar").unwrap_or("standard")).map(Labels::Times)
}

/// Whether `units` are meant as dates, in any of the spellings of UDUNITS. Only one can be decoded.
pub(crate) fn count_from_a_date(units: &str) -> bool {
    let units = units.to_ascii_lowercase();
    // A number alone is the zero of a scale, as in `K @ 273.15`.
    let is_date = |text: &str| {
        let after_year = text.trim_start().strip_prefix(|c: char| c.is_ascii_digit());
        after_year.is_some_and(|rest| rest.trim_start_matches(char::is_numeric).starts_with('-'))
    };
    let mut origins = [" after ", " from ", " ref ", "@"].into_iter();
    units.contains("since")
        || origins.any(|word| units.split_once(word).is_some_and(|(_, origin)| is_date(origin)))
}

/// The numbers as `T`, if all are integers that fit it.
fn integers<T: TryFrom<i128>>(
    numbers: &(impl ExactSizeIterator<Item = StoredNumber> + Clone),
) -> Option<Vec<T>> {
    // A list that grew as it was filled would take up to twice the memory.
    let mut list = Vec::with_capacity(numbers.len());
    list.extend(numbers.clone().map_while(|number| match number {
        StoredNumber::Integer(value) => T::try_from(value).ok(),
        StoredNumber::Float(_) => None,
    }));
    Some(list).filter(|list| list.len() == numbers.len())
}

/// Decodes NetCDF's characters, or one of NumPy's `|S` strings: bytes, padded with zeros. What is not
/// UTF-8 is read as Latin-1, so that different bytes stay different labels.
pub(crate) fn byte_string(element: &[u8]) -> String {
    let latin_1 = |_| element.iter().copied().map(char::from).collect();
    str::from_utf8(element).map_or_else(latin_1, String::from).trim_end_matches('\0').into()
}

/// Decodes one of NumPy's `<U` strings: code points, padded with zeros.
fn utf32(element: &[u8]) -> String {
    let points = element.as_chunks().0.iter().map(|bytes| u32::from_ne_bytes(*bytes));
    points.take_while(|&point| point != 0).filter_map(char::from_u32).collect()
}
