//! Entropy coding of a filtered block's bitmaps, by zstd.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::simd::Simd;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("it is a level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(super) fn write(_: impl Simd, kept: &[u8], above: &[u8], out: &mut &mut [u8]) -> Option<()> {
    for bitmap in [kept, above] {
        let prefix = out.split_off_mut(..4)?;
        let len = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress_to_buffer(bitmap, *out)).ok()?;
        prefix.copy_from_slice(&(len as u32).to_ne_bytes());
        out.split_off_mut(..len)?;
    }
    Some(())
}

pub(super) fn read(
    _: impl Simd,
    bytes: &mut &[u8],
    kept: &mut [u8],
    above: &mut [u8],
) -> Option<()> {
    for bitmap in [kept, above] {
        let len = u32::from_ne_bytes(*bytes.split_off(..4)?.as_array()?);
        let frame = bytes.split_off(..len as usize)?;
        DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(frame, bitmap)).ok()?;
    }
    Some(())
}
