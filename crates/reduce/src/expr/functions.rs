//! The functions of an expression, by NumPy's names. To add one, add a line to [`FUNCTIONS`].
//!
//! A kernel may use only operations that IEEE 754 defines to the bit, and the `libm` crate. The
//! standard library's `exp` or `sin` would call the machine's own C library.

// Exact comparisons are what the functions mean, and `&` keeps their loops free of branches.
#![allow(clippy::float_cmp, clippy::needless_bitwise_bool)]

use std::f64::consts::PI;

use gridshift_grid::{Dtype, InvalidRequest};

use super::{Check, types::Type};
use crate::simd::{InstructionSet, vectorised};

/// Computes a strip of results from a strip of each argument. Unused arguments are ignored.
pub(super) type Kernel = fn(InstructionSet, [&[f64]; 3], &mut [f64]);

pub(super) struct Function {
    pub name: &'static str,
    pub arity: usize,
    pub rule: Rule,
    /// Whether the result is one of the arguments, but for its sign. It then keeps all of its bits.
    pub is_exact: bool,
    pub kernel: Kernel,
}

/// How the type of a function's result follows from those of its arguments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rule {
    /// The arguments' common type.
    Common,
    /// The arguments' common type, which must not be boolean.
    Numeric,
    /// The arguments' common type, or `int8` for booleans.
    Power,
    /// Like `Power`, and a division of integers by zero is an error.
    Quotient,
    /// The smallest float type that holds each argument.
    Float,
    /// The arguments' common type if that is a float, and otherwise `float64`.
    TrueDivision,
    /// A boolean, from operands that are converted to a common type.
    Predicate,
    /// The arguments' common type, which must not be a float.
    Bitwise,
    /// The common type of all but the first, which is a condition.
    Choice,
    /// The first argument's type, widened to hold NaN as xarray's `where` does.
    Mask,
    /// This type.
    Cast(Type),
    /// The first argument itself, once the arguments have passed this check.
    Checked(Check),
}

/// A [`Kernel`] from a function of single values, compiled for each instruction set.
macro_rules! kernel {
    (|$($argument:ident),+| $body:expr) => {
        |isa, strips, out| {
            let [$($argument,)+ ..] = strips.map(|strip| &strip[..out.len()]);
            vectorised!(isa, |_simd| {
                for (index, result) in out.iter_mut().enumerate() {
                    $(let $argument: f64 = $argument[index];)+
                    *result = f64::from($body);
                }
            })
        }
    };
}

macro_rules! functions {
    ($($is_exact:literal {
        $($name:literal: $rule:expr, |$($argument:ident),+| $body:expr;)+
    })+) => {
        &[$($(Function {
            name: $name,
            arity: [$(stringify!($argument)),+].len(),
            rule: { use Rule::*; $rule },
            is_exact: $is_exact,
            kernel: kernel!(|$($argument),+| $body),
        },)+)+]
    };
}

/// Every function: first those that compute a new value, and then the exact ones.
#[allow(clippy::enum_glob_use)]
static FUNCTIONS: &[Function] = functions! {
    false {
        "add": Common, |a, b| a + b;
        "subtract": Numeric, |a, b| a - b;
        "multiply": Common, |a, b| a * b;
        "divide": TrueDivision, |a, b| a / b;
        "power": Power, |a, b| libm::pow(a, b);
        "square": Power, |a| a * a;
        "fabs": Float, |a| a.abs();
        "sqrt": Float, |a| a.sqrt();
        "cbrt": Float, |a| libm::cbrt(a);
        "exp": Float, |a| libm::exp(a);
        "exp2": Float, |a| libm::exp2(a);
        "expm1": Float, |a| libm::expm1(a);
        "log": Float, |a| libm::log(a);
        "log2": Float, |a| libm::log2(a);
        "log10": Float, |a| libm::log10(a);
        "log1p": Float, |a| libm::log1p(a);
        "sin": Float, |a| libm::sin(a);
        "cos": Float, |a| libm::cos(a);
        "tan": Float, |a| libm::tan(a);
        "arcsin": Float, |a| libm::asin(a);
        "arccos": Float, |a| libm::acos(a);
        "arctan": Float, |a| libm::atan(a);
        "arctan2": Float, |a, b| libm::atan2(a, b);
        "sinh": Float, |a| libm::sinh(a);
        "cosh": Float, |a| libm::cosh(a);
        "tanh": Float, |a| libm::tanh(a);
        "arcsinh": Float, |a| libm::asinh(a);
        "arccosh": Float, |a| if a < 1.0 { f64::NAN } else { libm::acosh(a) };
        "arctanh": Float, |a| libm::atanh(a);
        "deg2rad": Float, |a| a * (PI / 180.0);
        "rad2deg": Float, |a| a * (180.0 / PI);
        "isnan": Predicate, |a| a.is_nan();
        "float32": Cast(Type::Number(Dtype::F32)), |a| a as f32;
        "greater": Predicate, |a, b| a > b;
        "greater_equal": Predicate, |a, b| a >= b;
        "less": Predicate, |a, b| a < b;
        "less_equal": Predicate, |a, b| a <= b;
        "equal": Predicate, |a, b| a == b;
        "not_equal": Predicate, |a, b| a != b;
        "isinf": Predicate, |a| a.is_infinite();
        "isfinite": Predicate, |a| a.is_finite();
        "logical_and": Cast(Type::Bool), |a, b| (a != 0.0) & (b != 0.0);
        "logical_or": Cast(Type::Bool), |a, b| (a != 0.0) | (b != 0.0);
        "logical_xor": Cast(Type::Bool), |a, b| (a != 0.0) ^ (b != 0.0);
        "logical_not": Cast(Type::Bool), |a| a == 0.0;
        "bitwise_and": Bitwise, |a, b| (a as i64 & b as i64) as f64;
        "bitwise_or": Bitwise, |a, b| (a as i64 | b as i64) as f64;
        "bitwise_xor": Bitwise, |a, b| (a as i64 ^ b as i64) as f64;
        "invert": Bitwise, |a| -1.0 - a;
        "floor": Common, |a| a.floor();
        "ceil": Common, |a| a.ceil();
        "trunc": Common, |a| a.trunc();
        "rint": Float, |a| a.round_ties_even();
        "sign": Numeric, |a| if a == 0.0 { 0.0 } else { a.signum() };
        "floor_divide": Quotient, |a, b| floor_divide(a, b);
        "remainder": Quotient, |a, b| remainder(a, b);
        "fmod": Quotient, |a, b| libm::fmod(a, b);
        "bool": Cast(Type::Bool), |a| a != 0.0;
        "int8": Cast(Type::Number(Dtype::I8)), |a| a.trunc();
        "int16": Cast(Type::Number(Dtype::I16)), |a| a.trunc();
        "int32": Cast(Type::Number(Dtype::I32)), |a| a.trunc();
        "int64": Cast(Type::Number(Dtype::I64)), |a| a.trunc();
        "uint8": Cast(Type::Number(Dtype::U8)), |a| a.trunc();
        "uint16": Cast(Type::Number(Dtype::U16)), |a| a.trunc();
        "uint32": Cast(Type::Number(Dtype::U32)), |a| a.trunc();
    }
    true {
        "negative": Numeric, |a| -a;
        "positive": Common, |a| a;
        "absolute": Common, |a| a.abs();
        "maximum": Common, |a, b| if (a > b) | a.is_nan() { a } else { b };
        "minimum": Common, |a, b| if (a < b) | a.is_nan() { a } else { b };
        "fmax": Common, |a, b| if (a > b) | b.is_nan() { a } else { b };
        "fmin": Common, |a, b| if (a < b) | b.is_nan() { a } else { b };
        "where": Choice, |condition, a, b| if condition == 0.0 { b } else { a };
        "mask": Mask, |a, condition| if condition == 0.0 { f64::NAN } else { a };
        "float64": Cast(Type::Number(Dtype::F64)), |a| a;
        "checked_weight": Checked(Check::MissingWeight), |a| a;
        "checked_mask": Checked(Check::ValueUnderMask), |a, _masked| a;
        "checked_same": Checked(Check::StaleValue), |a, _before| a;
        "checked_tie": Checked(Check::UndecidedTie), |a, _other| a;
    }
};

static HYPOT: Function =
    Function { name: "hypot", arity: 2, rule: Rule::Float, is_exact: false, kernel: hypot };

pub(super) const ROUND_TO_F16: Kernel = kernel!(|a| half::f16::from_f64_const(a));
pub(super) const ROUND_TO_F32: Kernel = kernel!(|a| a as f32);
/// Rounds `a` to `float32` where `b` has no more bits than that.
pub(super) const ROUND_LIKE: Kernel =
    kernel!(|a, b| if f64::from(b as f32) == b { f64::from(a as f32) } else { a });

/// `hypot` in vector instructions, within one unit in the last place. Where a square could overflow
/// or underflow, each result is `libm`'s.
fn hypot(isa: InstructionSet, [a, b, _]: [&[f64]; 3], out: &mut [f64]) {
    let needs_scaling = |a: f64, b: f64| {
        let (a, b) = (a.abs(), b.abs());
        (a > 1e140) | (b > 1e140) | ((a + b < 1e-140) & (a + b > 0.0))
    };
    let any_needs_scaling = vectorised!(isa, |_simd| {
        let mut any = false;
        for ((length, &a), &b) in out.iter_mut().zip(a).zip(b) {
            *length = (a * a + b * b).sqrt();
            any |= needs_scaling(a, b);
        }
        any
    });
    if any_needs_scaling {
        let extreme = out.iter_mut().zip(a).zip(b).filter(|((_, a), b)| needs_scaling(**a, **b));
        extreme.for_each(|((length, &a), &b)| *length = libm::hypot(a, b));
    }
}

impl Function {
    pub fn all() -> impl Iterator<Item = &'static Self> {
        FUNCTIONS.iter().chain([&HYPOT])
    }

    pub fn find(name: &str) -> Result<&'static Self, InvalidRequest> {
        Self::all().find(|function| function.name == name).ok_or_else(|| {
            InvalidRequest::unknown("function", name, Self::all().map(|function| function.name))
        })
    }
}

/// Python's `%`: the result has the sign of the divisor.
fn remainder(a: f64, b: f64) -> f64 {
    match libm::fmod(a, b) {
        0.0 => 0.0_f64.copysign(b),
        rest if (rest < 0.0) == (b < 0.0) => rest,
        rest => rest + b,
    }
}

/// Python's `//`, which agrees with [`remainder`] where the rounded quotient would not.
fn floor_divide(a: f64, b: f64) -> f64 {
    if b == 0.0 {
        return a / b;
    }
    let rest = libm::fmod(a, b);
    let is_one_too_many = rest != 0.0 && (rest < 0.0) != (b < 0.0);
    match (a - rest) / b - f64::from(is_one_too_many) {
        0.0 => 0.0_f64.copysign(a / b),
        near => near.floor() + f64::from(near - near.floor() > 0.5),
    }
}
