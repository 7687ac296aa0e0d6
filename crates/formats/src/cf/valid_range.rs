//! `valid_range`, `valid_min` and `valid_max` of a data variable (journal 1120).
//!
//! By the [CF conventions](https://cfconventions.org/cf-conventions/cf-conventions.html#missing-data)
//! a value outside them is missing. But xarray ignores them, and keeps them on values that it has
//! converted or unpacked. So a catalog first [reads](add) the range, and then [resolves](resolve) it
//! as the request asks.

use gridshift_failure::{Flag, message};
use gridshift_grid::{Dtype, Encoding, InvalidRequest, RangeRule};
use gridshift_plan::ValidRange;

use super::scalar::{StoredNumber, numbers};
use crate::{Attributes, CatalogQuery};

/// The attributes that give a valid range.
pub(crate) const ATTRIBUTES: [&str; 3] = ["valid_range", "valid_min", "valid_max"];

/// The least and the greatest valid number. `None` is an open end.
pub(crate) type Bounds = [Option<f64>; 2];

/// Makes `encoding` mask by the valid range in `attributes`. An unclear range is left out, and
/// [`requested`] refuses it if it matters. A [second reading](stricter_reading) becomes a check.
pub(crate) fn add(encoding: &mut Encoding, attributes: &Attributes) {
    [encoding.valid_min, encoding.valid_max] =
        stored_bounds(encoding, attributes).unwrap_or_default();
    encoding.range_rule = stricter_reading(encoding, attributes).map(RangeRule::Checked);
}

/// The range in `attributes`, if it is given in floats for packed integers.
fn range_in_floats(encoding: &Encoding, attributes: &Attributes) -> Option<Bounds> {
    let given = given_bounds(attributes).ok()?;
    let is_float = |bound: &_| matches!(bound, StoredNumber::Float(bound) if bound.is_finite());
    let is_packed = !encoding.dtype.is_float() && encoding.scale.or(encoding.offset).is_some();
    (is_packed && given.iter().flatten().any(is_float))
        .then(|| given.map(|bound| bound.map(StoredNumber::float)))
}

/// Whether the valid range in `attributes` bounds unpacked values, against the CF conventions.
pub fn has_unpacked_range(encoding: &Encoding, attributes: &Attributes) -> bool {
    range_in_floats(encoding, attributes)
        .is_some_and(|given| !may_be_stored_numbers(encoding, given))
}

/// For a range that is read as stored numbers: those that it stands for if its writer meant unpacked
/// values, provided that this is plausible and excludes others (journal 2703).
fn stricter_reading(encoding: &Encoding, attributes: &Attributes) -> Option<Bounds> {
    let given = range_in_floats(encoding, attributes)?;
    let other = packed(encoding, given);
    let ends = |[least, greatest]: Bounds| {
        [least.unwrap_or(f64::NEG_INFINITY), greatest.unwrap_or(f64::INFINITY)]
    };
    let ([least, greatest], [low, high]) = (ends(given), ends(other));
    // A writer's range may reach somewhat beyond what the packing can hold.
    let is_plausible = are_storable(encoding, other.map(|end| end.map(|end| (end / 2.0).trunc())));
    let (overlaps, is_stricter) =
        (low <= greatest && least <= high, least < low || high < greatest);
    (may_be_stored_numbers(encoding, given) && is_plausible && overlaps && is_stricter)
        .then_some(other)
}

fn are_storable(encoding: &Encoding, bounds: Bounds) -> bool {
    let viewed = encoding.dtype.with_unsigned(encoding.unsigned);
    let mut ends = bounds.into_iter().flatten().filter(|end| end.is_finite());
    ends.all(|end| StoredNumber::Float(end).cast(viewed).equals(StoredNumber::Float(end)))
}

/// What `query` wants of the valid range of the variable `name`, or why that cannot be done.
pub(crate) fn requested(
    query: &CatalogQuery,
    name: &str,
    encoding: &Encoding,
    attributes: &Attributes,
) -> Result<ValidRange, InvalidRequest> {
    let [fails, applies, ignores] = [ValidRange::Error, ValidRange::Apply, ValidRange::Ignore]
        .map(|way| query.scans_to_compute(name).any(|scan| scan.valid_range == way));
    if !fails && !applies {
        return Ok(ValidRange::Ignore);
    }
    let bounds = stored_bounds(encoding, attributes).map_err(|problem| {
        let advice = message!["correct it, or open the source with ", Flag::ValidRangeIgnore];
        InvalidRequest::variable(name, format!("has an unclear valid range: {problem}"), advice)
    })?;
    if applies && ignores && bounds != [None; 2] {
        let problem = "is read both with its valid range applied and with it ignored";
        return Err(InvalidRequest::variable(name, problem, "compute each in a job of its own"));
    }
    // If the check passes, the range masks nothing, which suits every scan.
    Ok(if fails { ValidRange::Error } else { ValidRange::Apply })
}

/// Keeps the range that [`add`] gave `encoding` as a mask, makes it a check, or removes it.
pub(crate) fn resolve(encoding: &mut Encoding, way: ValidRange) {
    if !is_declared(encoding) {
        return;
    }
    let second_reading = encoding.range_rule.take();
    if way != ValidRange::Apply {
        let mut bounds = [encoding.valid_min.take(), encoding.valid_max.take()];
        if let Some(RangeRule::Checked([low, high])) = second_reading {
            bounds[0] = bounds[0].into_iter().chain(low).reduce(f64::max);
            bounds[1] = bounds[1].into_iter().chain(high).reduce(f64::min);
        }
        encoding.range_rule = (way == ValidRange::Error).then_some(RangeRule::Checked(bounds));
    } else if encoding.missing.is_empty() {
        // As with any other mask, a cell may now be empty, and plain integers have no value for that.
        encoding.extreme_type = Dtype::F64;
    }
}

/// Like [`resolve`], for a variable that readers unpack to `encoding` by the `packings` of its files.
/// Its `attributes` get the widest of their ranges, so that a later job on a rechunk of it still checks.
pub(crate) fn resolve_in_each_file(
    (encoding, attributes): (&mut Encoding, &mut Attributes),
    packings: Vec<&mut Encoding>,
    way: ValidRange,
) {
    if !packings.iter().any(|packing| is_declared(packing)) {
        return;
    }
    let of_file =
        |packing: &&mut Encoding| unpacked(packing, [packing.valid_min, packing.valid_max]);
    for (key, bound) in
        ["valid_min", "valid_max"].into_iter().zip(widest(packings.iter().map(of_file)))
    {
        attributes.extend(bound.map(|bound| (key.into(), bound.into())));
    }
    for packing in packings {
        resolve(packing, way);
    }
    encoding.range_rule = match way {
        ValidRange::Apply => Some(RangeRule::AppliedInEachFile),
        ValidRange::Error => Some(RangeRule::CheckedInEachFile),
        ValidRange::Ignore => None,
    };
}

/// The attributes of the narrowest range that holds those of all `parts`, unless all have the same. It is in
/// stored numbers, since only a concatenation that keeps the stored bits keeps a range.
pub(crate) fn of_concatenation(parts: &[(&Encoding, &Attributes)]) -> Option<Attributes> {
    let (first, spelled) = parts.first()?;
    let is_alike =
        |own: &Attributes| ATTRIBUTES.iter().all(|key| own.get(*key) == spelled.get(*key));
    if parts.iter().all(|(_, own)| is_alike(own)) {
        return None;
    }
    let bounds = widest(
        parts.iter().map(|(encoding, own)| stored_bounds(encoding, own).unwrap_or_default()),
    );
    let attribute = |(key, bound): (&str, Option<f64>)| {
        Some((
            key.into(),
            if first.dtype.is_float() { bound?.into() } else { (bound? as i64).into() },
        ))
    };
    Some(["valid_min", "valid_max"].into_iter().zip(bounds).filter_map(attribute).collect())
}

fn widest(all: impl Iterator<Item = Bounds>) -> Bounds {
    let widest = all.reduce(|[least, greatest], [low, high]| {
        [least.zip(low).map(|(a, b)| a.min(b)), greatest.zip(high).map(|(a, b)| a.max(b))]
    });
    widest.unwrap_or_default()
}

/// The values that the stored numbers `bounds` stand for.
pub(crate) fn unpacked(packing: &Encoding, bounds: Bounds) -> Bounds {
    let value = |bound| super::decode::scaled(packing, StoredNumber::Float(bound)).float();
    let [first, last] = bounds.map(|bound| bound.map(value).filter(|value| value.is_finite()));
    if packing.scale.is_some_and(|scale| scale < 0.0) { [last, first] } else { [first, last] }
}

fn is_declared(encoding: &Encoding) -> bool {
    encoding.valid_min.or(encoding.valid_max).is_some()
}

/// The valid range in `attributes`, as stored numbers.
fn stored_bounds(encoding: &Encoding, attributes: &Attributes) -> Result<Bounds, String> {
    let given = given_bounds(attributes)?;
    let [least, greatest] = if has_unpacked_range(encoding, attributes) {
        packed(encoding, given.map(|bound| bound.map(StoredNumber::float)))
    } else {
        let [least, greatest] =
            given.map(|bound| bound.map_or(Ok(None), |bound| stored_bound(encoding, bound)));
        [least?, greatest?]
    };
    if least.zip(greatest).is_some_and(|(least, greatest)| least > greatest) {
        return Err("it is empty".into());
    }
    Ok([least, greatest])
}

/// The ends of the valid range, as `attributes` spell them.
fn given_bounds(attributes: &Attributes) -> Result<[Option<StoredNumber>; 2], String> {
    let one = |key| match numbers(attributes, key)?[..] {
        [] => Ok(None),
        [bound] => Ok(Some(bound)),
        _ => Err(format!("its {key} is not one number")),
    };
    let (least, greatest) = (one("valid_min")?, one("valid_max")?);
    match numbers(attributes, "valid_range")?[..] {
        [] => Ok([least, greatest]),
        [low, high]
            if least.is_none_or(|min| min.equals(low))
                && greatest.is_none_or(|max| max.equals(high)) =>
        {
            Ok([Some(low), Some(high)])
        }
        [_, _] => Err("its valid_range contradicts its valid_min or valid_max".into()),
        _ => Err("its valid_range is not two numbers".into()),
    }
}

/// Whether a range in floats on packed integers is read as CF and netCDF4 read it (journal 1202).
///
/// NCEP and ROMS mean unpacked values by it. That reading is taken only where a mistake would not pass
/// in silence: netCDF4 ignores the range, or no stored number is valid in both readings. Or the
/// packing [was made for the range](fills_the_type).
fn may_be_stored_numbers(encoding: &Encoding, bounds: Bounds) -> bool {
    let other = packed(encoding, bounds);
    let is_below =
        |[_, end]: Bounds, [start, _]: Bounds| end.zip(start).is_some_and(|(a, b)| a < b);
    let are_disjoint = is_below(bounds, other) || is_below(other, bounds);
    are_storable(encoding, bounds)
        && !(are_disjoint && are_storable(encoding, other))
        && !fills_the_type(encoding, bounds)
}

/// Whether the values `bounds` take up most of a type of 16 bits or more, of which they would leave a
/// byte's worth as stored numbers. MODIS has such stored ranges, but from zero up and with no offset.
fn fills_the_type(encoding: &Encoding, bounds: Bounds) -> bool {
    let ([Some(least), Some(greatest)], [Some(low), Some(high)]) =
        (bounds, packed(encoding, bounds))
    else {
        return false;
    };
    let viewed = encoding.dtype.with_unsigned(encoding.unsigned);
    let count = 256_f64.powi(viewed.bytes() as i32);
    let minus_one = StoredNumber::Float(-1.0);
    let start = if minus_one.cast(viewed).equals(minus_one) { -count / 2.0 } else { 0.0 };
    count > 256.0
        && greatest - least < 256.0
        && high.min(start + count) - low.max(start) >= count / 2.0
        && (least < 0.0 || encoding.offset.is_some_and(|offset| offset != 0.0))
}

/// The integers to which a writer would pack the values `bounds`.
fn packed(encoding: &Encoding, bounds: Bounds) -> Bounds {
    let (scale, offset) = (encoding.scale.unwrap_or(1.0), encoding.offset.unwrap_or(0.0));
    let pack = |value: f64| ((value - offset) / scale).round();
    let [first, last] = bounds.map(|bound| bound.map(pack).filter(|bound| bound.is_finite()));
    if scale < 0.0 { [last, first] } else { [first, last] }
}

/// One end of a valid range, as a stored number. `None` if it is infinite, NaN or the type's own end.
fn stored_bound(encoding: &Encoding, bound: StoredNumber) -> Result<Option<f64>, String> {
    let viewed = encoding.dtype.with_unsigned(encoding.unsigned);
    if viewed.is_float() || !bound.float().is_finite() {
        let rounded = if viewed.is_float() { bound.cast(viewed) } else { bound };
        return Ok(Some(rounded.float()).filter(|bound| bound.is_finite()));
    }
    let element = bound.equals_in(encoding.dtype).first().copied();
    let bound = element.map_or(bound, |bits| StoredNumber::of(viewed, bits)).float();
    let end = if viewed == Dtype::U64 { 2_f64.powi(64) } else { 2_f64.powi(63) };
    match bound.abs() {
        size if size < 2_f64.powi(53) || !viewed.is_wide_integer() => Ok(Some(bound)),
        size if size >= end => Ok(None),
        _ => Err("it ends above 2^53".into()),
    }
}
