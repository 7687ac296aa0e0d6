//! Integer labels, which are compared exactly: a float cannot tell neighbours above 2^53 apart.

/// The values of an integer coordinate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Integers {
    /// Values of any integer type except `uint64`.
    Signed(Vec<i64>),
    /// Values of type `uint64`.
    Unsigned(Vec<u64>),
}

impl Integers {
    pub(crate) fn count(&self) -> u64 {
        match self {
            Self::Signed(values) => values.len() as u64,
            Self::Unsigned(values) => values.len() as u64,
        }
    }

    /// The integer at `index`.
    pub fn get(&self, index: u64) -> i128 {
        match self {
            Self::Signed(values) => values[index as usize].into(),
            Self::Unsigned(values) => values[index as usize].into(),
        }
    }

    /// The label at `index` minus `wanted`, in units of a quarter.
    pub(crate) fn difference(&self, index: u64, wanted: FixedPointLabel) -> i128 {
        4 * self.get(index) - wanted.0
    }
}

/// A number that is to be compared with integers, in fixed point with two binary places.
///
/// Whatever lies between a whole and a half is rounded to the quarter between them ("round to
/// odd"). That keeps its order with every integer, and with every midpoint of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FixedPointLabel(i128);

impl FixedPointLabel {
    /// Where parsed numbers are clamped: beyond every 64-bit label, and far from overflow.
    const MAX_WHOLE: i128 = 1 << 80;

    /// Parses a decimal number, whose integer part is read exactly. A number with an exponent is
    /// read as a float.
    pub fn parse(text: &str) -> Option<Self> {
        let float: f64 = text.parse().ok().filter(|float: &f64| !float.is_nan())?;
        let (whole, decimals) = text.split_once('.').unwrap_or((text, ""));
        let is_plain = decimals.bytes().all(|byte| byte.is_ascii_digit());
        let (whole, fraction) = match whole.parse::<i128>() {
            Ok(whole) if is_plain => (whole, format!("0.{decimals}").parse().ok()?),
            _ if float.is_infinite() => (float as i128, 0.0),
            _ => (float as i128, float.fract().abs()),
        };
        let quarters = ((2.0 * fraction).floor() + (2.0 * fraction).ceil()).copysign(float);
        Some(Self(4 * whole.clamp(-Self::MAX_WHOLE, Self::MAX_WHOLE) + quarters as i128))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_their_order_with_integers_and_halves() {
        for (text, quarters) in [
            ("2", 8),
            ("2.", 8),
            ("2.01", 9),
            ("2.5", 10),
            ("2.99", 11),
            ("-0.1", -1),
            ("-.5", -2),
            ("-2.6", -11),
            ("1.5e1", 60),
            ("9007199254740993.0", 4 * 9_007_199_254_740_993),
            ("-inf", -4 * FixedPointLabel::MAX_WHOLE),
        ] {
            assert_eq!(FixedPointLabel::parse(text), Some(FixedPointLabel(quarters)), "{text}");
        }
        assert_eq!(FixedPointLabel::parse("nan"), None);
    }
}
