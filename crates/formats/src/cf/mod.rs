//! The CF conventions: <https://cfconventions.org/cf-conventions/cf-conventions.html>.

pub(crate) mod attributes;
pub(crate) mod coordinates;
pub(crate) mod decode;
pub(crate) mod derivation;
pub(crate) mod labels;
pub(crate) mod mask;
pub(crate) mod packing;
pub(crate) mod scalar;
pub(crate) mod time_axis;
pub(crate) mod units;
pub(crate) mod valid_range;
