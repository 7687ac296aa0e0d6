//! numcodecs' `base64` and `packbits`, which only spell bytes and booleans differently.

use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};

use super::{BytesDecoder, DecodeContext, too_long};

/// Base64 with padding (RFC 4648).
#[derive(Debug)]
pub(super) struct Base64;

impl BytesDecoder for Base64 {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        decoded_bytes.div_ceil(3) * 4
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        0
    }

    fn decoded_bytes(&self, stored: &[u8]) -> Option<u64> {
        Some(base64::decoded_len_estimate(stored.len()) as u64)
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        BASE64_STANDARD.decode_slice(stored, into).map_err(io::Error::other)
    }
}

/// A byte with the number of unused bits at the end, and then eight booleans to a byte, the first in
/// the highest bit. Zarr v3 has another codec of this name, which zarrs undoes.
#[derive(Debug)]
pub(super) struct PackBits;

impl BytesDecoder for PackBits {
    fn max_stored_bytes(&self, decoded_bytes: u64) -> u64 {
        decoded_bytes.div_ceil(8) + 1
    }

    fn heap_bytes(&self, _: u64) -> u64 {
        0
    }

    fn decode(&self, stored: &[u8], into: &mut [u8], _: DecodeContext) -> io::Result<usize> {
        let (&unused, bits) = stored.split_first().ok_or(io::ErrorKind::UnexpectedEof)?;
        let len = (8 * bits.len()).saturating_sub(unused.into());
        for (at, boolean) in into.get_mut(..len).ok_or_else(too_long)?.iter_mut().enumerate() {
            *boolean = bits[at / 8] >> (7 - at % 8) & 1;
        }
        Ok(len)
    }
}
