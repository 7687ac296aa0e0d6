//! AVX-512: a mask and a compress are one instruction each.

#![allow(unsafe_code, clippy::wildcard_imports)]

use std::arch::x86_64::*;

use bytemuck::Pod;

use super::{LANES, Lanes, Portable, Simd, recast, store};
use crate::values::key::SortKey;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Self> {
        let has_all = super::avx2::Avx2::detect().is_some()
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl");
        has_all.then_some(Avx512(()))
    }
}

impl Simd for Avx512 {
    const HAS_32_REGISTERS: bool = true;

    #[inline]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,popcnt")]
        fn enabled<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        // SAFETY: `self` is made only where `detect` found these features.
        unsafe { enabled(work) }
    }

    #[inline(always)]
    fn above<K: SortKey>(self, a: &Lanes<K>, b: &Lanes<K>) -> u16 {
        // SAFETY: `self` proves the features, and the intrinsics touch no memory.
        unsafe {
            if size_of::<K>() == 4 {
                return _mm512_cmpgt_epi32_mask(recast(a), recast(b));
            }
            let (a, b): ([__m512i; 2], [__m512i; 2]) = (recast(a), recast(b));
            let low = _mm512_cmpgt_epi64_mask(a[0], b[0]);
            u16::from_le_bytes([low, _mm512_cmpgt_epi64_mask(a[1], b[1])])
        }
    }

    #[inline(always)]
    fn compress<T: Pod>(self, mask: u16, lanes: &Lanes<T>, out: &mut [u8]) {
        // SAFETY: `self` proves the features, and the intrinsics touch no memory.
        unsafe {
            match size_of::<T>() {
                1 => {
                    let wide = _mm512_cvtepu8_epi32(recast(lanes));
                    store(_mm512_cvtepi32_epi8(_mm512_maskz_compress_epi32(mask, wide)), out);
                }
                2 => {
                    let wide = _mm512_cvtepu16_epi32(recast(lanes));
                    store(_mm512_cvtepi32_epi16(_mm512_maskz_compress_epi32(mask, wide)), out);
                }
                4 => store(_mm512_maskz_compress_epi32(mask, recast(lanes)), out),
                _ => {
                    let (halves, [low, high]): ([__m512i; 2], _) =
                        (recast(lanes), mask.to_le_bytes());
                    store(_mm512_maskz_compress_epi64(low, halves[0]), out);
                    let out = &mut out[8 * low.count_ones() as usize..];
                    store(_mm512_maskz_compress_epi64(high, halves[1]), out);
                }
            }
        }
    }

    #[inline(always)]
    fn transpose<K: SortKey>(self, rows: &Lanes<Lanes<K>>) -> Lanes<Lanes<K>> {
        /// Interleaving row i with row i + 8, four times over, is a transposition.
        #[inline(always)]
        fn interleave(_: Avx512, rows: &Lanes<__m512i>) -> Lanes<__m512i> {
            const LOW: Lanes<i32> = [0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23];
            const HIGH: Lanes<i32> = [8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31];
            let mut out = *rows;
            for i in 0..LANES / 2 {
                // SAFETY: the argument proves the features, and the intrinsics touch no memory.
                unsafe {
                    out[2 * i] = _mm512_permutex2var_epi32(rows[i], recast(&LOW), rows[i + 8]);
                    out[2 * i + 1] = _mm512_permutex2var_epi32(rows[i], recast(&HIGH), rows[i + 8]);
                }
            }
            out
        }
        if size_of::<K>() != 4 {
            return Portable.transpose(rows);
        }
        let twice = interleave(self, &interleave(self, &recast(rows)));
        recast(&interleave(self, &interleave(self, &twice)))
    }
}
