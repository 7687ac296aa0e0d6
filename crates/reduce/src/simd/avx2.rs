//! AVX2: 16 lanes are two vectors, and a compress is a permutation from a table.

#![allow(unsafe_code, clippy::wildcard_imports)]

use std::arch::x86_64::*;

use bytemuck::{Pod, cast_slice, pod_read_unaligned};

use super::{LANES, Lanes, Portable, Simd, recast, store};
use crate::values::key::SortKey;

/// For each mask of 8 lanes, where each compressed lane comes from.
static PERMUTATIONS: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut entry = 0usize;
    while entry < 256 * 8 {
        let (mask, lane) = (entry / 8, entry % 8);
        if mask >> lane & 1 == 1 {
            table[mask][(mask & ((1 << lane) - 1)).count_ones() as usize] = lane as u8;
        }
        entry += 1;
    }
    table
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        let has_all = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        has_all.then_some(Avx2(()))
    }

    /// Transposes the 8 x 8 square whose rows are the given half of `rows`.
    #[inline(always)]
    #[allow(clippy::unused_self, reason = "it is the proof")]
    fn transpose_square(self, rows: &[[__m256i; 2]], half: usize) -> [__m256i; 8] {
        let mut out = [rows[0][0]; 8];
        let (mut pairs, mut quads) = (out, out);
        // SAFETY: `self` proves the features, and the intrinsics touch no memory.
        unsafe {
            for i in [0, 2, 4, 6] {
                pairs[i] = _mm256_unpacklo_epi32(rows[i][half], rows[i + 1][half]);
                pairs[i + 1] = _mm256_unpackhi_epi32(rows[i][half], rows[i + 1][half]);
            }
            for (to, from) in [(0, 0), (2, 1), (4, 4), (6, 5)] {
                quads[to] = _mm256_unpacklo_epi64(pairs[from], pairs[from + 2]);
                quads[to + 1] = _mm256_unpackhi_epi64(pairs[from], pairs[from + 2]);
            }
            for i in 0..4 {
                out[i] = _mm256_permute2x128_si256::<0x20>(quads[i], quads[i + 4]);
                out[i + 4] = _mm256_permute2x128_si256::<0x31>(quads[i], quads[i + 4]);
            }
        }
        out
    }
}

impl Simd for Avx2 {
    #[inline]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
        fn enabled<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        // SAFETY: `self` is made only where `detect` found these features.
        unsafe { enabled(work) }
    }

    #[inline(always)]
    fn above<K: SortKey>(self, a: &Lanes<K>, b: &Lanes<K>) -> u16 {
        let lanes = 32 / size_of::<K>();
        let mut mask = 0;
        for vector in 0..LANES / lanes {
            let a = pod_read_unaligned(cast_slice(&a[vector * lanes..][..lanes]));
            let b = pod_read_unaligned(cast_slice(&b[vector * lanes..][..lanes]));
            // SAFETY: `self` proves the features, and the intrinsics touch no memory.
            let bits = unsafe {
                if lanes == 8 {
                    _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpgt_epi32(a, b)))
                } else {
                    _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpgt_epi64(a, b)))
                }
            };
            mask |= bits << (vector * lanes);
        }
        mask as u16
    }

    #[inline(always)]
    fn compress<T: Pod>(self, mask: u16, lanes: &Lanes<T>, out: &mut [u8]) {
        if !matches!(size_of::<T>(), 2 | 4) {
            return Portable.compress(mask, lanes, out);
        }
        let (out, mut len) = (&mut out[..size_of_val(lanes)], 0);
        for (half, mask) in lanes.as_chunks::<8>().0.iter().zip(mask.to_le_bytes()) {
            // SAFETY: `self` proves the features, and the intrinsics touch no memory.
            unsafe {
                let order = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(recast(
                    &PERMUTATIONS[usize::from(mask)],
                )));
                if size_of::<T>() == 4 {
                    store(_mm256_permutevar8x32_epi32(recast(half), order), &mut out[len..]);
                } else {
                    let wide =
                        _mm256_permutevar8x32_epi32(_mm256_cvtepu16_epi32(recast(half)), order);
                    let [low, high]: [__m128i; 2] = recast(&wide);
                    store(_mm_packus_epi32(low, high), &mut out[len..]);
                }
            }
            len += mask.count_ones() as usize * size_of::<T>();
        }
    }

    #[inline(always)]
    fn transpose<K: SortKey>(self, rows: &Lanes<Lanes<K>>) -> Lanes<Lanes<K>> {
        if size_of::<K>() != 4 {
            return Portable.transpose(rows);
        }
        let rows: Lanes<[__m256i; 2]> = recast(rows);
        let mut columns = rows;
        for (down, right) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let square = self.transpose_square(&rows[8 * down..][..8], right);
            for (column, half) in columns[8 * right..].iter_mut().zip(square) {
                column[down] = half;
            }
        }
        recast(&columns)
    }
}
