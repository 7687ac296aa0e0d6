//! The arithmetic of the steps of a [`Formula`](super::Formula), and its precision.

/// NumPy's type of a value. Two values meet in the greater of their types.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum NumpyType {
    Bool,
    Float32,
    /// `float64` or `int64`. Both are exact here.
    Wide,
}

impl NumpyType {
    /// The type of the reduction or the series function `name` of such values.
    pub fn reduced(self, name: &str) -> Self {
        match (name, self) {
            ("min" | "max", _) => self,
            ("quantile", _) | (_, Self::Bool) => Self::Wide,
            _ => self,
        }
    }
}

/// The function `name` of two values of these `types`.
pub(super) fn apply(name: &str, [a, b]: [f64; 2], types: [NumpyType; 2]) -> f64 {
    let single = |value: f64| f64::from(value as f32);
    let is_single = types[0].max(types[1]) == NumpyType::Float32;
    // A comparison also rounds a sum of `float32` where the other value is no more precise.
    let convert = |own: f64, own_type, other: f64| {
        let is_like =
            name == "greater" && own_type == NumpyType::Float32 && single(other).eq(&other);
        if is_single || is_like { single(own) } else { own }
    };
    let (a, b) = (convert(a, types[0], b), convert(b, types[1], a));
    let result = match name {
        "subtract" => a - b,
        "add" => a + b,
        _ => f64::from(a > b),
    };
    if is_single { single(result) } else { result }
}

/// The reduction `name` of the `values` that are not NaN. A quantile is the upper quartile.
pub(super) fn reduce(name: &str, values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.filter(|value| !value.is_nan()).collect();
    let level = match name {
        "sum" => return values.iter().sum(),
        _ if values.is_empty() => return f64::NAN,
        "min" => 0.0,
        "median" => 0.5,
        "quantile" => 0.75,
        _ => 1.0,
    };
    let place = (values.len() - 1) as f64 * level;
    let [low, high] = [place.floor(), place.ceil()]
        .map(|rank| *values.select_nth_unstable_by(rank as usize, f64::total_cmp).1);
    low + (high - low) * place.fract()
}
