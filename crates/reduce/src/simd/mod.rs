//! SIMD with run-time dispatch: compare to a mask, compress and transpose, on 16 lanes. Compilers do
//! not find these three by themselves.
//!
//! All other vector code in this crate is plain loops inside [`vectorised!`].

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;

use std::sync::OnceLock;

use bytemuck::{Pod, bytes_of};

use crate::values::key::SortKey;

/// The elements in one vector, whatever the instruction set.
pub(crate) const LANES: usize = 16;

pub(crate) type Lanes<T> = [T; LANES];

/// How far ahead of a write its memory is prefetched. A store that misses the cache stalls all
/// later stores.
pub(crate) const WRITE_AHEAD_BYTES: usize = 2048;

/// A token that exists only if the processor has an instruction set. The provided methods are the
/// portable definitions of the operations.
pub(crate) trait Simd: Copy {
    /// Whether there are 32 registers of 8 `float64` each.
    const HAS_32_REGISTERS: bool = false;

    /// Runs `work`, compiled for this instruction set as far as it is inlined.
    #[inline]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        work()
    }

    /// A bit for each lane in which `a` is greater than `b`.
    #[inline(always)]
    fn above<K: SortKey>(self, a: &Lanes<K>, b: &Lanes<K>) -> u16 {
        (0..LANES).fold(0, |mask, lane| mask | u16::from(a[lane] > b[lane]) << lane)
    }

    /// Writes the lanes that `mask` selects next to each other. `out` must have room for all 16,
    /// and what follows the selected ones is overwritten.
    #[inline(always)]
    fn compress<T: Pod>(self, mask: u16, lanes: &Lanes<T>, out: &mut [u8]) {
        let (out, mut len) = (&mut out[..size_of_val(lanes)], 0);
        for (lane, element) in lanes.iter().enumerate() {
            out[len..len + size_of::<T>()].copy_from_slice(bytes_of(element));
            len += usize::from(mask >> lane & 1) * size_of::<T>();
        }
    }

    /// Transposes a square of 16 by 16 keys.
    #[inline(always)]
    fn transpose<K: SortKey>(self, rows: &Lanes<Lanes<K>>) -> Lanes<Lanes<K>> {
        std::array::from_fn(|column| std::array::from_fn(|row| rows[row][column]))
    }
}

/// No special instructions: it runs on every processor.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Portable;

impl Simd for Portable {}

/// The token of one instruction set.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Level {
    Portable(Portable),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
}

/// An instruction set that this processor has. All give the same results, and read each other's
/// blocks.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet(pub(crate) Level);

impl InstructionSet {
    /// The instruction sets of this processor, from the slowest to the fastest.
    pub fn available() -> impl Iterator<Item = Self> {
        let levels = [
            Some(Level::Portable(Portable)),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            avx512::Avx512::detect().map(Level::Avx512),
        ];
        levels.into_iter().flatten().map(InstructionSet)
    }

    #[inline]
    pub(crate) fn best() -> Self {
        static BEST: OnceLock<InstructionSet> = OnceLock::new();
        *BEST.get_or_init(|| Self::available().last().unwrap_or(Self(Level::Portable(Portable))))
    }
}

/// Compiles `$body` once for each instruction set, and runs it with `$simd` as the token of `$isa`.
macro_rules! vectorised {
    ($isa:expr, |$simd:ident| $body:expr) => {
        vectorised!($isa, $simd, $body, Portable all(), Avx2 target_arch = "x86_64", Avx512 target_arch = "x86_64")
    };
    ($isa:expr, $simd:ident, $body:expr, $($level:ident $built:meta),*) => {
        match $isa.0 {
            $(#[cfg($built)]
            $crate::simd::Level::$level(proof) => {
                let $simd = proof;
                $crate::simd::Simd::enable(proof, #[inline(always)] || $body)
            })*
        }
    };
}
pub(crate) use vectorised;

/// The vector of `elements` from `start` on.
#[inline(always)]
pub(crate) fn lanes_at<T: Pod>(elements: &[T], start: usize) -> Lanes<T> {
    bytemuck::pod_read_unaligned(bytemuck::cast_slice(&elements[start..start + LANES]))
}

/// Prefetches `len` elements from `start` on into the L2 cache, which allows more outstanding
/// misses than L1. They may lie beyond the end of `elements`.
#[inline(always)]
pub(crate) fn prefetch<T>(elements: &[T], start: usize, len: usize) {
    let mut line = elements.as_ptr().wrapping_add(start).cast::<i8>();
    let end = line.wrapping_add(len * size_of::<T>());
    loop {
        prefetch_line::<false>(line);
        line = line.map_addr(|address| (address | 63).wrapping_add(1));
        if len <= 1 || line >= end {
            break;
        }
    }
}

/// Prefetches one element that is about to be used into the L1 cache.
#[inline(always)]
pub(crate) fn prefetch_near<T>(elements: &[T], index: usize) {
    prefetch_line::<true>(elements.as_ptr().wrapping_add(index).cast());
}

#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
fn prefetch_line<const IS_NEAR: bool>(line: *const i8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 processor has the instructions, and no address makes them fault.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        if IS_NEAR { _mm_prefetch::<_MM_HINT_T0>(line) } else { _mm_prefetch::<_MM_HINT_T1>(line) }
    }
}

/// Reads the start of `lanes` as a vector, or a vector as lanes.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn recast<A: Pod, B: Pod>(lanes: &A) -> B {
    bytemuck::pod_read_unaligned(&bytes_of(lanes)[..size_of::<B>()])
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn store<V: Pod>(vector: V, out: &mut [u8]) {
    out[..size_of::<V>()].copy_from_slice(bytes_of(&vector));
}
