//! Summing up to 16 time steps of a cell, or one row of a map, in registers, straight from the input chunks.
//!
//! So few values seldom need rounding in `f64`, and that is cheap to prove. The accumulators then
//! see one term in place of 16. If that check fails, the values are added one by
//! one, with the same result (journal 054).

use bytemuck::{Pod, pod_read_unaligned};
use gridshift_grid::Dtype;

use crate::{
    block::RUN,
    simd::{InstructionSet, LANES, Lanes, vectorised},
    values::decode::ValueDecoder,
};

/// The most values that are summed at once, one from each layer of a stack of planes.
/// Their sum is at most 4 bits longer than they are.
pub(super) const MAX_LAYERS: usize = 16;
const INFINITY: u32 = f32::INFINITY.to_bits();

/// The running sums of `f32` values in each lane, with the range of their magnitudes as bits.
struct FloatSums {
    sums: Lanes<f64>,
    counts: Lanes<u32>,
    greatest: Lanes<u32>,
    /// One less than the least magnitude. Subtracting 1 keeps zeros out of it.
    least: Lanes<u32>,
}

impl FloatSums {
    const ZERO: Self =
        Self { sums: [0.0; _], counts: [0; _], greatest: [0; _], least: [u32::MAX; _] };
}

/// Whether an `f64` holds every partial sum of so many `terms` of `f32`, with these magnitudes as bits.
#[inline(always)]
fn is_exact(terms: usize, greatest: u32, least: u32) -> bool {
    let carry_bits = terms.next_power_of_two().ilog2();
    let max_spread = (f64::MANTISSA_DIGITS - f32::MANTISSA_DIGITS - carry_bits) as i32;
    ((greatest >> 23) as i32 - (least >> 23) as i32 <= max_spread) & (greatest < INFINITY)
}

/// The sums and counts of one stack of planes for consecutive cells, with room for a last whole vector.
pub(super) struct Presums {
    pub rounded: [f64; RUN + LANES],
    /// What must be added to each sum to make it exact, if [`Presummer::has_residues`].
    pub residues: [f64; RUN + LANES],
    pub counts: [u32; RUN + LANES],
}

impl Presums {
    pub const ZERO: Self = Presums {
        rounded: [0.0; RUN + LANES],
        residues: [0.0; RUN + LANES],
        counts: [0; RUN + LANES],
    };
}

/// How the stored elements of a variable are summed before they reach the accumulators.
#[derive(Clone, Copy)]
pub(super) struct Presummer {
    isa: InstructionSet,
    /// The bits of the masked elements. Unused places hold bits that no valid element has.
    masked: [u32; 2],
    /// `None` for `f32`.
    packing: Option<Packing>,
}

/// 16-bit integers with a scale and an offset. The range of their values is known beforehand.
#[derive(Clone, Copy)]
struct Packing {
    /// Flipping this bit and subtracting it extends the sign. 0 for unsigned integers.
    sign_bit: u32,
    scale: f64,
    offset: f64,
    is_scaled_in_f32: bool,
    /// Adding and subtracting this rounds a value to its high bits. That splits it into two parts,
    /// each of which sums exactly.
    splitter: f64,
}

impl Packing {
    fn of(decoder: &ValueDecoder) -> Option<Self> {
        let (scale, offset) = (decoder.scale.unwrap_or(1.0), decoder.offset.unwrap_or(0.0));
        let power_below = |x: f64| f64::from_bits(x.to_bits() & f64::INFINITY.to_bits());
        // Every value is less than `bound`, and a multiple of `unit`.
        let bound = 4.0 * power_below(65536.0 * scale.abs() + offset.abs());
        let least = if offset == 0.0 { scale } else { scale.abs().min(offset.abs()) };
        let unit = power_below(least) * f64::EPSILON;
        // High parts are multiples of 2^-47 bounds, so 16 low parts are at most 2^-44 bounds.
        ((1e-30..1e30).contains(&bound) && bound <= unit * 2f64.powi(96)).then_some(Packing {
            sign_bit: if decoder.dtype == Dtype::I16 { 0x8000 } else { 0 },
            scale,
            offset,
            is_scaled_in_f32: decoder.decoded == Dtype::F32,
            splitter: 48.0 * bound,
        })
    }
}

impl Presummer {
    /// `None` for encodings other than unscaled `f32` and 16-bit integers, or with a valid range.
    pub fn new(decoder: &ValueDecoder) -> Option<Self> {
        let packing = match decoder.dtype {
            _ if decoder.exclusion.is_some() => return None,
            Dtype::F32 if !decoder.is_scaled() => None,
            Dtype::I16 | Dtype::U16 => Some(Packing::of(decoder)?),
            _ => return None,
        };
        let mut masked = [u32::MAX; 2];
        for (index, &missing) in decoder.missing.iter().enumerate() {
            *masked.get_mut(index)? = match packing {
                None => (missing as f32).to_bits(),
                Some(_) => missing as i32 as u32 & 0xffff,
            };
        }
        Some(Presummer { isa: decoder.isa, masked, packing })
    }

    pub fn has_residues(&self) -> bool {
        self.packing.is_some()
    }

    /// Sums `len` elements from byte `start` on across `layers`, into `out` from place `at` on.
    /// Returns false if a sum may be inexact, or a layer ends before the last whole vector does.
    pub fn sum(
        &self,
        layers: &[&[u8]],
        start: usize,
        len: usize,
        out: &mut Presums,
        at: usize,
    ) -> bool {
        let width = if self.packing.is_some() { 2 } else { 4 };
        let end = start + len.next_multiple_of(LANES) * width;
        if layers.len() > MAX_LAYERS || layers.iter().any(|layer| layer.len() < end) {
            return false;
        }
        vectorised!(self.isa, |_simd| {
            let mut is_exact = true;
            for done in (0..len).step_by(LANES) {
                let (start, at) = (start + done * width, at + done);
                match self.packing {
                    None => is_exact &= self.sum_floats(layers, start, out, at),
                    Some(packing) if packing.is_scaled_in_f32 => {
                        self.sum_packed::<true>(packing, layers, start, out, at);
                    }
                    Some(packing) => self.sum_packed::<false>(packing, layers, start, out, at),
                }
            }
            is_exact
        })
    }

    /// Sums the `len` elements at the start of `row` into place `at` of `out`, as a zonal mean needs.
    /// Returns false if the sum may be inexact, and for packed values.
    pub fn sum_row(&self, row: &[u8], len: usize, out: &mut Presums, at: usize) -> bool {
        if self.packing.is_some() {
            return false;
        }
        let (vectors, rest) = row[..len * 4].as_chunks::<{ size_of::<Lanes<u32>>() }>();
        vectorised!(self.isa, |_simd| {
            let mut lanes = FloatSums::ZERO;
            for vector in vectors {
                self.add_floats(&mut lanes, pod_read_unaligned(vector));
            }
            if !rest.is_empty() {
                let mut last = [f32::NAN.to_bits(); LANES];
                bytemuck::bytes_of_mut(&mut last)[..rest.len()].copy_from_slice(rest);
                self.add_floats(&mut lanes, last);
            }
            (out.rounded[at], out.counts[at]) =
                (lanes.sums.iter().sum(), lanes.counts.iter().sum());
            let greatest = lanes.greatest.into_iter().fold(0, u32::max);
            is_exact(len, greatest, lanes.least.into_iter().fold(u32::MAX, u32::min))
        })
    }

    /// Sums one vector of cells, and says whether that was exact.
    #[inline(always)]
    fn sum_floats(&self, layers: &[&[u8]], start: usize, out: &mut Presums, at: usize) -> bool {
        let mut lanes = FloatSums::ZERO;
        for layer in layers {
            self.add_floats(&mut lanes, load(layer, start));
        }
        out.rounded[at..at + LANES].copy_from_slice(&lanes.sums);
        out.counts[at..at + LANES].copy_from_slice(&lanes.counts);
        let mut are_exact = true;
        for lane in 0..LANES {
            are_exact &= is_exact(MAX_LAYERS, lanes.greatest[lane], lanes.least[lane]);
        }
        are_exact
    }

    /// Adds each valid one of `elements`, which are the bits of `f32`, to its lane.
    #[inline(always)]
    fn add_floats(&self, to: &mut FloatSums, elements: Lanes<u32>) {
        const MAGNITUDE: u32 = u32::MAX >> 1;
        for (lane, &bits) in elements.iter().enumerate() {
            let is_valid = (bits & MAGNITUDE <= INFINITY) & self.is_unmasked(bits);
            let bits = if is_valid { bits } else { 0 };
            to.counts[lane] += u32::from(is_valid);
            to.greatest[lane] = to.greatest[lane].max(bits & MAGNITUDE);
            to.least[lane] = to.least[lane].min((bits & MAGNITUDE).wrapping_sub(1));
            to.sums[lane] += f64::from(f32::from_bits(bits));
        }
    }

    /// Sums one vector of cells, each value scaled and rounded as [`ValueDecoder::values`] does it.
    #[inline(always)]
    fn sum_packed<const IS_SCALED_IN_F32: bool>(
        &self,
        Packing { sign_bit, scale, offset, splitter, .. }: Packing,
        layers: &[&[u8]],
        start: usize,
        out: &mut Presums,
        at: usize,
    ) {
        let (mut highs, mut lows, mut counts) = ([0.0; LANES], [0.0; LANES], [0; LANES]);
        for layer in layers {
            let elements: Lanes<u16> = load(layer, start);
            for lane in 0..LANES {
                let bits = u32::from(elements[lane]);
                let integer = (bits ^ sign_bit).wrapping_sub(sign_bit) as i32;
                let value = if IS_SCALED_IN_F32 {
                    f64::from(integer as f32 * scale as f32 + offset as f32)
                } else {
                    f64::from(integer) * scale + offset
                };
                let value = if self.is_unmasked(bits) { value } else { 0.0 };
                let high = (value + splitter) - splitter;
                counts[lane] += u32::from(self.is_unmasked(bits));
                highs[lane] += high;
                lows[lane] += value - high;
            }
        }
        out.rounded[at..at + LANES].copy_from_slice(&highs);
        out.residues[at..at + LANES].copy_from_slice(&lows);
        out.counts[at..at + LANES].copy_from_slice(&counts);
    }

    #[inline(always)]
    fn is_unmasked(&self, bits: u32) -> bool {
        (bits != self.masked[0]) & (bits != self.masked[1])
    }
}

#[inline(always)]
fn load<T: Pod>(layer: &[u8], start: usize) -> Lanes<T> {
    pod_read_unaligned(&layer[start..start + size_of::<Lanes<T>>()])
}
