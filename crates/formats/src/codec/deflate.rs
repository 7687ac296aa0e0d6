//! zlib and gzip streams, by libdeflate, which is 2.5 times as fast as zlib.
//!
//! The `libdeflater` crate does not say how much input a call has used. Without that, the second
//! member of a gzip file would be ignored, so this calls the C library itself.

#![allow(unsafe_code)]

use std::{ffi::c_void, io, ptr::NonNull};

use libdeflate_sys::{
    libdeflate_alloc_compressor, libdeflate_alloc_decompressor, libdeflate_compressor,
    libdeflate_decompressor, libdeflate_free_compressor, libdeflate_free_decompressor,
    libdeflate_gzip_decompress_ex, libdeflate_result,
    libdeflate_result_LIBDEFLATE_INSUFFICIENT_SPACE as INSUFFICIENT_SPACE,
    libdeflate_result_LIBDEFLATE_SUCCESS as SUCCESS, libdeflate_zlib_compress,
    libdeflate_zlib_decompress_ex,
};

/// The signature that libdeflate's `_decompress_ex` functions share.
type Decompress = unsafe extern "C" fn(
    *mut libdeflate_decompressor,
    *const c_void,
    usize,
    *mut c_void,
    usize,
    *mut usize,
    *mut usize,
) -> libdeflate_result;

/// The state of libdeflate's decompressor.
pub(crate) struct Inflater(NonNull<libdeflate_decompressor>);

// SAFETY: the state is plain memory that belongs to no thread, and every use takes `&mut self`.
unsafe impl Send for Inflater {}

impl Inflater {
    pub fn new() -> Self {
        // SAFETY: it takes no arguments, and a null result is checked.
        let state = unsafe { libdeflate_alloc_decompressor() };
        Self(NonNull::new(state).expect("there is memory for a decompressor"))
    }

    /// Bytes after the end of the stream are ignored, as Python's `zlib.decompress` does.
    pub fn zlib(&mut self, bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        Ok(self.stream(libdeflate_zlib_decompress_ex, bytes, into)?.1)
    }

    /// Joins all members of the file (RFC 1952, section 2.2).
    pub fn gzip(&mut self, mut bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        loop {
            let (used, len) =
                self.stream(libdeflate_gzip_decompress_ex, bytes, &mut into[filled..])?;
            (bytes, filled) = (&bytes[used..], filled + len);
            if bytes.is_empty() {
                return Ok(filled);
            }
        }
    }

    /// Decompresses one stream and verifies its checksum. Returns the bytes used and written.
    fn stream(
        &mut self,
        decompress: Decompress,
        bytes: &[u8],
        into: &mut [u8],
    ) -> io::Result<(usize, usize)> {
        let (mut used, mut written) = (0, 0);
        let (from, to) = (bytes.as_ptr().cast(), into.as_mut_ptr().cast());
        // SAFETY: the state is live, and each pointer comes with the length of its own slice.
        let result = unsafe {
            let state = self.0.as_ptr();
            decompress(state, from, bytes.len(), to, into.len(), &raw mut used, &raw mut written)
        };
        match result {
            SUCCESS => Ok((used, written)),
            INSUFFICIENT_SPACE => Err(super::too_long()),
            _ => Err(io::Error::other("it is cut short, or its data or checksum is wrong")),
        }
    }
}

impl Drop for Inflater {
    fn drop(&mut self) {
        // SAFETY: the state came from `libdeflate_alloc_decompressor`, and is not used again.
        unsafe { libdeflate_free_decompressor(self.0.as_ptr()) }
    }
}

/// The state of libdeflate's compressor.
pub(super) struct Deflater(NonNull<libdeflate_compressor>);

impl Deflater {
    pub fn new(level: u8) -> io::Result<Self> {
        // SAFETY: it takes any level, and a null result is checked.
        let state = unsafe { libdeflate_alloc_compressor(level.into()) };
        NonNull::new(state).map(Self).ok_or_else(|| io::Error::other("zlib has no such level"))
    }

    /// Writes `bytes` as a zlib stream, and returns its length.
    pub fn zlib(&mut self, bytes: &[u8], into: &mut [u8]) -> io::Result<usize> {
        let (from, to) = (bytes.as_ptr().cast(), into.as_mut_ptr().cast());
        // SAFETY: the state is live, and each pointer comes with the length of its own slice.
        let len =
            unsafe { libdeflate_zlib_compress(self.0.as_ptr(), from, bytes.len(), to, into.len()) };
        if len == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(len) }
    }
}

impl Drop for Deflater {
    fn drop(&mut self) {
        // SAFETY: the state came from `libdeflate_alloc_compressor`, and is not used again.
        unsafe { libdeflate_free_compressor(self.0.as_ptr()) }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::{Compression, write::GzEncoder};

    use super::*;

    #[test]
    fn every_member_of_a_gzip_file_counts() {
        let member = |text: &str| {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
            encoder.write_all(text.as_bytes()).unwrap();
            encoder.finish().unwrap()
        };
        let (file, mut into) = ([member("first"), member("second")].concat(), [0; 11]);
        assert_eq!(Inflater::new().gzip(&file, &mut into).unwrap(), 11);
        assert_eq!(&into, b"firstsecond");
        assert!(Inflater::new().gzip(&file, &mut into[..5]).is_err());
    }
}
