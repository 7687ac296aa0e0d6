//! The answers the slow way: sorted lists, and integers as long as it takes.

use std::collections::BTreeMap;

use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::{QuantileMethod, Reduction, output_arrays};
use num_bigint::BigInt;
use num_traits::{Float, Signed};

use crate::support::{
    case::{Case, product},
    run::Finished,
};

/// A valid value, and if it is finite, exactly how many of the least subnormal it is.
type Value = (f64, Option<BigInt>);

fn exact(value: f64) -> Option<BigInt> {
    let (mantissa, exponent, sign) = value.integer_decode();
    value.is_finite().then(|| (BigInt::from(mantissa) * sign) << (exponent + 1075) >> 1u8)
}

fn stored(bits: u64, encoding: &Encoding) -> (f64, Option<i128>) {
    let unused = 64 - 8 * encoding.dtype.bytes();
    let integer = match encoding.dtype {
        Dtype::F16 => return (half::f16::from_bits(bits as u16).into(), None),
        Dtype::F32 => return (f32::from_bits(bits as u32).into(), None),
        Dtype::F64 => return (f64::from_bits(bits), None),
        Dtype::I8 | Dtype::I16 | Dtype::I32 | Dtype::I64 if encoding.unsigned.is_none() => {
            i128::from((bits << unused) as i64 >> unused)
        }
        _ => i128::from(bits),
    };
    (integer as f64, Some(integer))
}

fn decode(bits: u64, encoding: &Encoding) -> Option<Value> {
    let (mut value, integer) = stored(bits, encoding);
    if value.is_nan()
        || encoding.missing.iter().any(|&masked| stored(masked, encoding) == (value, integer))
        || encoding.valid_min.is_some_and(|least| value < least)
        || encoding.valid_max.is_some_and(|greatest| value > greatest)
    {
        return None;
    }
    if !encoding.decoded.is_float() {
        return Some((value, integer.map(|integer| BigInt::from(integer) << 1074)));
    }
    let round = |x: f64| if encoding.decoded == Dtype::F32 { f64::from(x as f32) } else { x };
    value = encoding.scale.map_or(value, |scale| round(value * round(scale)));
    value = encoding.offset.map_or(value, |offset| round(value + round(offset)));
    Some((value, exact(value)))
}

/// The stored elements of each place in the result chunk that is not padding.
fn cells(case: &Case) -> BTreeMap<Vec<u64>, Vec<u64>> {
    let axes = || case.tile.region.0.iter().zip(&case.tile.groups);
    let places = axes().map(|(range, groups)| {
        0..groups.as_ref().map_or(range.end - range.start, |all| all.len() as u64)
    });
    let mut cells: BTreeMap<_, _> =
        product(places).into_iter().map(|place| (place, vec![])).collect();
    for (region, bits) in &case.inputs {
        for (index, &bits) in product(region.0.clone()).into_iter().zip(bits) {
            let place = axes().zip(index).map(|((range, groups), index)| {
                let offset = range.contains(&index).then(|| index - range.start)?;
                let Some(groups) = groups else { return Some(offset) };
                (0..groups.len())
                    .find(|&group| offset < groups[..=group].iter().sum())
                    .map(|group| group as u64)
            });
            if let Some(place) = place.collect::<Option<Vec<_>>>() {
                cells.get_mut(&place).unwrap().push(bits);
            }
        }
    }
    cells
}

pub fn check(case: &Case, finished: &Finished) {
    let (cells, fields) = (cells(case), output_arrays(&case.ops, &case.encoding));
    let places = product(case.tile.chunk_shape.iter().map(|&len| 0..len));
    let mut valid = 0;
    for (index, place) in places.iter().enumerate() {
        let bits =
            |field: usize, layer: usize| finished.fields[field][layer * places.len() + index];
        let Some(elements) = cells.get(place) else {
            for (number, field) in fields.iter().enumerate() {
                (0..field.layers as usize)
                    .for_each(|layer| assert_eq!(bits(number, layer), field.fill));
            }
            continue;
        };
        let mut values: Vec<Value> =
            elements.iter().filter_map(|&bits| decode(bits, &case.encoding)).collect();
        values.sort_by(|a, b| a.0.total_cmp(&b.0));
        valid += values.len() as u64;
        let last = if case.ops.is_empty() { elements[0] } else { values.len() as u64 };
        assert_eq!(bits(fields.len() - 1, 0), last, "at {place:?}");
        for (field, op) in case.ops.iter().filter(|&op| op.name() != "count").enumerate() {
            for layer in 0..fields[field].layers as usize {
                if fields[field].dtype.is_wide_integer() {
                    let integers = values.iter().filter_map(|value| Some(value.1.clone()? >> 1074));
                    let extreme = if op.name() == "min" { integers.min() } else { integers.max() };
                    let integer = |bits| stored(bits, &case.encoding).1.map(BigInt::from);
                    let expected = extreme.or(integer(fields[field].fill));
                    assert_eq!(integer(bits(field, layer)), expected, "{op:?} at {place:?}");
                    continue;
                }
                let result = f64::from_bits(bits(field, layer));
                let is_right = match op.name() {
                    "sum" if values.is_empty() && !elements.is_empty() => is(result, 0.0),
                    _ if values.is_empty() => is(result, f64::NAN),
                    _ => is_answer(result, op, layer, case.method, &values),
                };
                assert!(is_right, "{op:?} at {place:?} is not {result:e}");
            }
        }
    }
    assert_eq!(finished.valid, valid);
}

/// Bit for bit, and with one pattern for NaN.
fn is(result: f64, expected: f64) -> bool {
    result.to_bits() == if expected.is_nan() { f64::NAN } else { expected }.to_bits()
}

fn is_answer(
    result: f64,
    op: &Reduction,
    layer: usize,
    method: QuantileMethod,
    sorted: &[Value],
) -> bool {
    let n = BigInt::from(sorted.len());
    let finite: Option<Vec<&BigInt>> = sorted.iter().map(|value| value.1.as_ref()).collect();
    match (op.name(), finite) {
        ("min", _) => is(result, sorted[0].0),
        ("max", _) => is(result, sorted[sorted.len() - 1].0),
        ("median", _) => {
            let middle = &sorted[(sorted.len() - 1) / 2..=sorted.len() / 2];
            is(result, middle.iter().map(|value| value.0).sum::<f64>() / middle.len() as f64)
        }
        ("quantile", _) => {
            is(result, quantile(sorted, op.quantile_levels().unwrap()[layer], method))
        }
        ("sum" | "mean", None) => {
            is(result, sorted.iter().map(|value| value.0).filter(|x| x.is_infinite()).sum())
        }
        (_, None) => is(result, f64::NAN),
        ("sum", Some(values)) => is_near(result, &values.into_iter().sum(), &1.into(), 1),
        ("mean", Some(values)) => is_near(result, &values.into_iter().sum(), &n, 2),
        (_, Some(values)) => {
            let sum: BigInt = values.iter().copied().sum();
            let spread = values.iter().map(|&value| (value * &n - &sum).pow(2)).sum();
            let is_variance =
                |variance, half_ulps| is_near(variance, &spread, &(n.pow(3) << 1074), half_ulps);
            if op.name() == "var" {
                is_variance(result, 2)
            } else {
                is_variance(result * result, 8)
            }
        }
    }
}

/// Whether `result` is within so many half ulps of a fraction. A tie must have gone to even.
fn is_near(result: f64, numerator: &BigInt, denominator: &BigInt, half_ulps: u8) -> bool {
    let Some(got) = exact(result) else {
        let overflow = exact(f64::MAX).unwrap() + (BigInt::from(1) << (1074 + 970));
        return result.is_infinite() && numerator * result.signum() as i8 >= overflow * denominator;
    };
    let ulp = BigInt::from(1) << (result.integer_decode().1 + 1074).max(0);
    let (error, limit) = ((got * denominator - numerator).abs() * 2, ulp * denominator * half_ulps);
    error < limit || error == limit && result.to_bits() & 1 == 0
}

fn quantile(sorted: &[Value], q: f64, method: QuantileMethod) -> f64 {
    let index = (sorted.len() - 1) as f64 * q;
    let at = |index: f64| sorted[(index as usize).min(sorted.len() - 1)].0;
    let (a, b, t) = (at(index), at(index.floor() + 1.0), index.fract());
    match method {
        QuantileMethod::Lower => a,
        QuantileMethod::Higher => at(index.ceil()),
        _ if t < 0.5 => a + (b - a) * t,
        _ => b - (b - a) * (1.0 - t),
    }
}
