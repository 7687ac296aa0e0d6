//! Sort keys: integers in the order of IEEE 754's `totalOrder`, so -0.0 is below 0.0.
//!
//! Types that `f32` holds exactly have 32-bit keys, and the others 64-bit keys. The two lowest
//! keys would be NaNs, so they are free to mark what is not a value. *Flipping* all bits of the
//! keys reverses their order, which turns a minimum or a low quantile into a high one.

use std::ops::{BitXor, Not};

use bytemuck::Pod;
use num_traits::AsPrimitive;

/// A type in which elements are stored.
pub(crate) trait Stored: Pod + AsPrimitive<f32> + AsPrimitive<f64> {
    type Key: SortKey;
}

macro_rules! stored {
    ($key:ty: $($type:ty),*) => {
        $(impl Stored for $type {
            type Key = $key;
        })*
    };
}

stored!(i32: i8, u8, i16, u16, half::f16, f32);
stored!(i64: i32, u32, i64, u64, f64);

/// An integer that sorts as an element does: `i32` or `i64`.
pub(crate) trait SortKey:
    Pod + Ord + BitXor<Output = Self> + Not<Output = Self> + AsPrimitive<u64>
{
    /// A NaN or a masked element.
    const MISSING: Self;
    /// Above `MISSING` and below every value: the lower bound of a cell that has none.
    const NO_LOWER_BOUND: Self;
    const MAX: Self;

    /// The key of a stored element, flipped by `flip` (all ones or none), or `MISSING` for a NaN.
    fn of<T: Stored>(element: T, flip: Self) -> Self;
    /// [`of`](Self::of) for a vector of elements.
    #[inline(always)]
    fn of_lanes<T: Stored, const N: usize>(elements: &[T; N], flip: Self) -> [Self; N] {
        let mut keys = [Self::MISSING; N];
        for (key, &element) in keys.iter_mut().zip(elements) {
            *key = Self::of(element, flip);
        }
        keys
    }
    /// The element of a key that is not flipped.
    fn element(self) -> f64;
    fn from_low_bits(bits: u64) -> Self;
    fn predecessor(self) -> Self;
    /// `self + (steps << shift)`, which wraps.
    fn raised(self, steps: u8, shift: u8) -> Self;
}

macro_rules! key {
    ($key:ty, $float:ty) => {
        impl SortKey for $key {
            const MISSING: Self = Self::MIN;
            const NO_LOWER_BOUND: Self = Self::MIN + 1;
            const MAX: Self = Self::MAX;

            #[inline(always)]
            fn of<T: Stored>(element: T, flip: Self) -> Self {
                let float: $float = element.as_();
                let bits = float.to_bits() as Self;
                let key = bits ^ (bits >> (Self::BITS - 1) & Self::MAX) ^ flip;
                if float.is_nan() { Self::MISSING } else { key }
            }

            fn element(self) -> f64 {
                <$float>::from_bits((self ^ (self >> (Self::BITS - 1) & Self::MAX)) as _).into()
            }

            fn from_low_bits(bits: u64) -> Self {
                bits as Self
            }

            fn predecessor(self) -> Self {
                self.saturating_sub(1)
            }

            #[inline(always)]
            fn raised(self, steps: u8, shift: u8) -> Self {
                self.wrapping_add(Self::from(steps).wrapping_shl(shift.into()))
            }
        }
    };
}

key!(i32, f32);
key!(i64, f64);

/// Turns the keys that equal `masked` into `MISSING`.
#[inline(always)]
pub(crate) fn mask<K: SortKey>(keys: &mut [K], masked: K) {
    for key in keys {
        *key = if *key == masked { K::MISSING } else { *key };
    }
}

/// An element at any address. Loops over slices of these are vectorised, where those over chunks of
/// bytes keep a bounds check for each element (journal 4461).
#[derive(Clone, Copy, Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
pub(crate) struct Unaligned<T>(pub T);

/// The elements in `bytes`, which need not be aligned.
#[inline(always)]
pub(crate) fn unaligned<T: Pod>(bytes: &[u8]) -> impl ExactSizeIterator<Item = T> {
    let whole = &bytes[..bytes.len() - bytes.len() % size_of::<T>()];
    bytemuck::cast_slice::<u8, Unaligned<T>>(whole).iter().map(|element| element.0)
}

/// The key at `index` in `bytes`, if there is one.
pub(crate) fn key_of<K: SortKey>(bytes: &[u8], index: usize) -> Option<K> {
    unaligned(bytes.get(index * size_of::<K>()..)?).next()
}
