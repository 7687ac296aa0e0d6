//! The masks that comparing sort keys cannot apply: a valid range, and 64-bit integers that share
//! their `float64` with their neighbours. Both are rare, so they get a pass of their own, and the
//! kernels' inner loops know nothing of them (journal 071).

use gridshift_grid::Encoding;
use num_traits::AsPrimitive;

use super::{
    dtype::with_type,
    key::{Stored, unaligned},
};

/// Finds the stored elements that are not data.
#[derive(Clone, Debug)]
pub(crate) struct Exclusion {
    encoding: Encoding,
}

impl Exclusion {
    /// `None` if comparing sort keys masks all that `encoding` asks for.
    pub fn new(encoding: &Encoding) -> Option<Self> {
        let has_range = encoding.valid_min.or(encoding.valid_max).is_some();
        let has_wide_mask = encoding.dtype.is_wide_integer() && !encoding.missing.is_empty();
        (has_range || has_wide_mask).then(|| Self { encoding: encoding.clone() })
    }

    /// Overwrites the item of `out` that stands for each excluded element of `stored`.
    pub fn mark<V: Copy>(&self, stored: &[u8], out: &mut [V], marker: V) {
        let dtype = self.encoding.dtype.with_unsigned(self.encoding.unsigned);
        with_type!(dtype, T => self.mark_out_of_range::<T, V>(stored, out, marker));
        for &masked in self.encoding.missing.iter().filter(|_| dtype.is_wide_integer()) {
            for (item, bits) in out.iter_mut().zip(unaligned::<u64>(stored)) {
                *item = if bits == masked { marker } else { *item };
            }
        }
    }

    fn mark_out_of_range<T: Stored, V: Copy>(&self, stored: &[u8], out: &mut [V], marker: V) {
        let least = self.encoding.valid_min.unwrap_or(f64::NEG_INFINITY);
        let greatest = self.encoding.valid_max.unwrap_or(f64::INFINITY);
        for (item, element) in out.iter_mut().zip(unaligned::<T>(stored)) {
            let value = AsPrimitive::<f64>::as_(element);
            *item = if value < least || value > greatest { marker } else { *item };
        }
    }
}
