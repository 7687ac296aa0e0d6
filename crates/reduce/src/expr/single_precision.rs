//! Quick `exp`, `log` and `power` for results that are rounded to `float32` (journal 2001).
//!
//! This is Ziv's strategy. A polynomial in vector instructions estimates each result. If the whole
//! margin around the estimate rounds to one `float32`, then so does `libm`'s result. Otherwise `libm`
//! is called. So no bit depends on the estimate.

// `&` keeps the loops free of branches.
#![allow(clippy::float_cmp, clippy::needless_bitwise_bool)]

use std::f64::consts::{FRAC_1_SQRT_2, LN_2, LOG2_E, LOG10_E};

use super::functions::Kernel;
use crate::simd::vectorised;

/// A hundred times the relative error of an estimate, which is that of an exponent of [`MAX_EXPONENT`].
const MARGIN: f64 = 1e-11;
/// Beyond this, `exp` is near or past the ends of `float32`.
const MAX_EXPONENT: f64 = 90.0;
/// Adding this rounds a small number to an integer, which is then in the lowest bits.
const ROUNDER: f64 = (3_u64 << 51) as f64;

/// A [`Kernel`] from an estimate, which is NaN where there is none, and the function itself.
macro_rules! estimated {
    (|$($argument:ident),+| $estimate:expr, $exact:expr) => {
        |isa, strips, out| {
            let [$($argument,)+ ..] = strips.map(|strip| &strip[..out.len()]);
            let has_open = vectorised!(isa, |_simd| {
                let mut has_open = false;
                for (index, result) in out.iter_mut().enumerate() {
                    $(let $argument: f64 = $argument[index];)+
                    *result = if_clear($estimate);
                    has_open |= result.is_nan();
                }
                has_open
            });
            if has_open {
                for (index, result) in out.iter_mut().enumerate().filter(|(_, own)| own.is_nan()) {
                    $(let $argument: f64 = $argument[index];)+
                    *result = $exact;
                }
            }
        }
    };
}

/// A quicker kernel for the function `name`, whose results are the same once they are rounded to `float32`.
pub(super) fn kernel(name: &str) -> Option<Kernel> {
    Some(match name {
        "exp" => estimated!(|a| exp(a), libm::exp(a)),
        "log" => estimated!(|a| log(a), libm::log(a)),
        "log10" => estimated!(|a| log(a) * LOG10_E, libm::log10(a)),
        "power" => estimated!(|a, b| power(a, b), libm::pow(a, b)),
        _ => return None,
    })
}

/// `estimate` if its error cannot change how it is rounded, and otherwise NaN.
#[inline(always)]
fn if_clear(estimate: f64) -> f64 {
    let (low, high) = (estimate * (1.0 - MARGIN), estimate * (1.0 + MARGIN));
    if low as f32 == high as f32 { estimate } else { f64::NAN }
}

/// The sum of the powers of `x`, each over its divisor. Even and odd ones are summed side by side.
#[inline(always)]
fn series<const N: usize>(x: f64, divisors: [f64; N]) -> f64 {
    let (mut even, mut odd) = (0.0, 0.0);
    for pair in 0..N / 2 {
        even = even * (x * x) + 1.0 / divisors[N - 2 - 2 * pair];
        odd = odd * (x * x) + 1.0 / divisors[N - 1 - 2 * pair];
    }
    even + x * odd
}

/// The Taylor series of the remainder after whole powers of two.
#[inline(always)]
fn exp(x: f64) -> f64 {
    let shifted = x * LOG2_E + ROUNDER;
    let rest = x - (shifted - ROUNDER) * LN_2;
    let factorials =
        [1., 1., 2., 6., 24., 120., 720., 5040., 40_320., 362_880., 3_628_800., 39_916_800.];
    let series = series(rest, factorials);
    let scale = f64::from_bits(shifted.to_bits().wrapping_add(1023) << 52);
    if x.abs() < MAX_EXPONENT { series * scale } else { f64::NAN }
}

/// The series of 2 artanh((m - 1) / (m + 1)), for a mantissa m between the roots of 1/2 and of 2.
#[inline(always)]
fn log(x: f64) -> f64 {
    let exponent = (x.to_bits().wrapping_sub(FRAC_1_SQRT_2.to_bits()) >> 32) as i32 >> 20;
    let mantissa = f64::from_bits(x.to_bits().wrapping_sub((exponent as u64) << 52));
    let ratio = (mantissa - 1.0) / (mantissa + 1.0);
    let series = 2.0 * series(ratio * ratio, [1., 3., 5., 7., 9., 11., 13., 15., 17., 19.]);
    let is_normal = (f64::MIN_POSITIVE..f64::INFINITY).contains(&x);
    if is_normal { f64::from(exponent) * LN_2 + ratio * series } else { f64::NAN }
}

#[inline(always)]
fn power(base: f64, exponent: f64) -> f64 {
    let sign_if_negative = if (exponent * 0.5).trunc() * 2.0 == exponent {
        1.0
    } else if exponent.trunc() == exponent {
        -1.0
    } else {
        f64::NAN
    };
    exp(exponent * log(base.abs())) * if base < 0.0 { sign_if_negative } else { 1.0 }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{InstructionSet, expr::functions::Function};

    fn arguments(seed: u64) -> Vec<f64> {
        let mut rng = StdRng::seed_from_u64(seed);
        let special =
            [0.0, 1.0, 0.5, 3.0, 10.0, 1e-310, 1e-45, 88.7, 1e17, f64::INFINITY, f64::NAN];
        let value = |_| match rng.random_range(0..7) {
            0 => special[rng.random_range(0..special.len())] * [1.0, -1.0][rng.random_range(0..2)],
            1 => f32::from_bits(rng.random()).into(),
            2 => f64::from_bits(rng.random()),
            3 => rng.random_range(-9..10).into(),
            4 => rng.random_range(0.999_f32..1.001).into(),
            5 => rng.random_range(-3.0_f32..3.0).into(),
            _ => rng.random_range(-110.0_f32..350.0).into(),
        };
        (0..300_000).map(value).collect()
    }

    #[test]
    fn quick_kernels_round_to_the_bits_of_the_plain_ones() {
        let (a, b) = (arguments(1), arguments(2));
        let rounded = |kernel: Kernel, isa| {
            let mut out = vec![0.0; a.len()];
            kernel(isa, [&a, &b, &a], &mut out);
            out.into_iter().map(|value| (!value.is_nan()).then(|| (value as f32).to_bits()))
        };
        for function in Function::all() {
            let Some(quick) = kernel(function.name) else { continue };
            for isa in InstructionSet::available() {
                let is_equal = rounded(quick, isa).eq(rounded(function.kernel, isa));
                assert!(is_equal, "{} on {isa:?}", function.name);
            }
        }
    }

    #[test]
    fn estimates_lie_far_inside_the_margin() {
        for (a, b) in arguments(3).into_iter().zip(arguments(4)) {
            let pairs =
                [(exp(a), libm::exp(a)), (log(a), libm::log(a)), (power(a, b), libm::pow(a, b))];
            for (estimate, exact) in pairs.into_iter().filter(|(estimate, _)| !estimate.is_nan()) {
                assert!((estimate - exact).abs() <= exact.abs() * MARGIN / 100.0, "{a} and {b}");
            }
        }
    }
}
