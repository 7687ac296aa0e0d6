//! NetCDF's default fill value in chunks that references point to (journal 3103).
//!
//! Kerchunk and VirtualiZarr keep only a `_FillValue` that a file states. So the elements that its writer
//! left out would read as numbers, where the file itself gives NaN or fails the job.

use gridshift_grid::{Dtype, Region, Variable};
use serde::{Deserialize, Serialize};

use super::{attributes::doubtful_element, header::default_fill};
use crate::{Attributes, Wanted, cf::scalar::StoredNumber, chunk_parts::ChunkSelection};

/// What to do with the elements of one array that have the default fill value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DefaultFill {
    dtype: Dtype,
    shape: Vec<u64>,
}

impl DefaultFill {
    /// `None` if that value is masked anyway, or is an ordinary number of its type.
    pub fn of(variable: &Variable, attributes: &Attributes) -> Option<Self> {
        let (encoding, dtype) = (&variable.encoding, variable.encoding.dtype);
        let is_unmasked_float = matches!(dtype, Dtype::F32 | Dtype::F64)
            && !encoding.missing.contains(&default_fill(dtype));
        (is_unmasked_float || doubtful_element(encoding, attributes).is_some())
            .then(|| Self { dtype, shape: variable.shape.clone() })
    }

    /// Whether the value is an integer, which some writers use as data.
    pub fn is_doubtful(&self) -> bool {
        !self.dtype.is_float()
    }

    /// Makes NaN of the value among floats. Fails with the value if it is among the `wanted` integers.
    /// `elements` are those of `chunk`.
    pub fn apply(&self, chunk: &Region, wanted: &Wanted, elements: &mut [u8]) -> Result<(), f64> {
        let bits = default_fill(self.dtype);
        let span = ChunkSelection::of_all(chunk, wanted).span();
        let floats = &mut elements[span.start * self.dtype.bytes()..span.end * self.dtype.bytes()];
        match self.dtype {
            Dtype::F32 => replace(floats, (bits as u32).to_ne_bytes(), f32::NAN.to_ne_bytes()),
            Dtype::F64 => replace(floats, bits.to_ne_bytes(), f64::NAN.to_ne_bytes()),
            dtype => {
                if holds_within(elements, &native_bytes(bits, dtype), (chunk, wanted), &self.shape)
                {
                    return Err(StoredNumber::of(dtype, bits).float());
                }
            }
        }
        Ok(())
    }
}

fn replace<const N: usize>(elements: &mut [u8], old: [u8; N], new: [u8; N]) {
    for element in elements.as_chunks_mut().0 {
        *element = if *element == old { new } else { *element };
    }
}

/// Whether `element` is among the `wanted` ones of the `elements` of `chunk`, in an array of this `shape`.
pub(crate) fn holds_within(
    elements: &[u8],
    element: &[u8],
    (chunk, wanted): (&Region, &Wanted),
    shape: &[u64],
) -> bool {
    let inside = wanted.within(&Region(shape.iter().map(|&len| 0..len).collect()));
    ChunkSelection::of_all(chunk, &inside).exact_runs().any(|run| {
        let bytes = run.bytes(element.len());
        let elements = &elements[bytes.start as usize..bytes.end as usize];
        match element.len() {
            2 => holds::<2>(elements, element),
            4 => holds::<4>(elements, element),
            _ => holds::<8>(elements, element),
        }
    })
}

/// Whether one of `elements`, which have `N` bytes each, is `element`.
fn holds<const N: usize>(elements: &[u8], element: &[u8]) -> bool {
    element.first_chunk::<N>().is_some_and(|element| elements.as_chunks().0.contains(element))
}

/// The element with these `bits`, in native byte order.
pub(crate) fn native_bytes(bits: u64, dtype: Dtype) -> Vec<u8> {
    let mut bytes = bits.to_le_bytes()[..dtype.bytes()].to_vec();
    if cfg!(target_endian = "big") {
        bytes.reverse();
    }
    bytes
}
