//! Anonymous memory mappings on transparent huge pages, for large buffers and for slabs of smaller ones.

use std::{slice, sync::Arc};

use memmap2::{MmapMut, MmapRaw, UncheckedAdvice::DontNeed};

/// A large pooled buffer is reused for a size that differs by up to that size divided by this, so
/// that a leap year's chunks fit the buffers of the year before (journal 019).
const BUFFER_RESIZE_DIVISOR: u64 = 16;
/// The size of a transparent huge page on x86-64, and on ARM with 4 KiB pages.
pub(super) const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// A slab is cut into as many equal mappings as it takes to fill this.
const SLAB_BYTES: u64 = 2 * HUGE_PAGE_BYTES;

/// Zeroed pages, of which at most [`Self::bytes`] are ever resident.
pub(super) struct Mapping {
    /// The parts of a slab share this. No two of them share a page.
    map: Arc<MmapRaw>,
    /// Where the usable part begins in `map`.
    start: usize,
    bytes: u64,
}

impl Mapping {
    /// Maps a little more than `bytes`, to grow into. Pages cost nothing until they are touched.
    pub fn new(bytes: u64) -> Self {
        let len = (bytes + bytes / BUFFER_RESIZE_DIVISOR) as usize;
        // The padding that aligns the mapping to a huge page is never touched, so never resident.
        let padding = if bytes >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES as usize } else { 0 };
        let map = MmapMut::map_anon(len + padding).expect("reserved memory can be mapped");
        let start = map.as_ptr().align_offset(padding.max(1));
        let mapping = Self { map: Arc::new(map.into()), start, bytes };
        mapping.advise_huge_pages();
        mapping
    }

    /// How many mappings of `bytes` make a slab. It is 1 if each has huge pages by itself, or ends inside a page.
    pub fn slab_parts(bytes: u64) -> u64 {
        #[allow(unsafe_code)]
        // SAFETY: `sysconf` takes a plain integer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
        let is_whole_pages = bytes.is_multiple_of(page_bytes as u64);
        if is_whole_pages && bytes < HUGE_PAGE_BYTES { SLAB_BYTES.div_ceil(bytes) } else { 1 }
    }

    /// The [`slab_parts`](Self::slab_parts) mappings of `bytes` that share one slab of huge pages.
    pub fn slab(bytes: u64) -> Vec<Self> {
        let parts = Self::slab_parts(bytes);
        let mut first = Self::new(parts * bytes);
        first.bytes = bytes;
        let part = |index| Self {
            map: first.map.clone(),
            start: first.start + (index * bytes) as usize,
            bytes,
        };
        let others: Vec<_> = (1..parts).rev().map(part).collect();
        others.into_iter().chain([first]).collect()
    }

    /// The size of the usable part.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    #[allow(unsafe_code)]
    pub fn prefix(&self, len: usize) -> &[u8] {
        assert!(len as u64 <= self.bytes);
        // SAFETY: the usable part is mapped and initialised, and no other `Mapping` overlaps it.
        unsafe { slice::from_raw_parts(self.map.as_ptr().add(self.start), len) }
    }

    #[allow(unsafe_code)]
    pub fn prefix_mut(&mut self, len: usize) -> &mut [u8] {
        assert!(len as u64 <= self.bytes);
        // SAFETY: as in `prefix`, and `self` is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.map.as_mut_ptr().add(self.start), len) }
    }

    /// Gives the usable pages from `offset` on back to the system.
    #[allow(unsafe_code)]
    fn free_from(&mut self, offset: u64) -> std::io::Result<()> {
        let (start, len) = (self.start + offset as usize, (self.bytes - offset) as usize);
        // SAFETY: this zeroes the pages, to which there is no reference: `self` owns them.
        unsafe { self.map.unchecked_advise_range(DontNeed, start, len) }
    }

    fn advise_huge_pages(&self) {
        #[cfg(target_os = "linux")]
        if self.bytes >= HUGE_PAGE_BYTES {
            self.map.advise_range(memmap2::Advice::HugePage, self.start, self.bytes as usize).ok();
        }
    }

    /// Whether `bytes` is near enough to its size for [`Self::resized`].
    pub fn can_resize_to(&self, bytes: u64) -> bool {
        let is_whole_pages = (self.bytes | bytes).is_multiple_of(HUGE_PAGE_BYTES);
        is_whole_pages
            && self.bytes.abs_diff(bytes) <= bytes / BUFFER_RESIZE_DIVISOR
            && self.start + bytes as usize <= self.map.len()
    }

    /// Changes the usable size. Pages beyond the new size go back to the system.
    pub fn resized(mut self, bytes: u64) -> Self {
        if bytes < self.bytes && self.free_from(bytes).is_err() {
            return Self::new(bytes);
        }
        if std::mem::replace(&mut self.bytes, bytes) < bytes {
            self.advise_huge_pages();
        }
        self
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        if Arc::strong_count(&self.map) > 1 {
            // Otherwise the kernel would fill the hole again, to make a huge page.
            #[cfg(target_os = "linux")]
            self.map.advise(memmap2::Advice::NoHugePage).ok();
            self.free_from(0).ok();
        }
    }
}

#[test]
fn the_parts_of_a_slab_outlive_each_other() {
    let len = 192 << 10;
    let mut parts: Vec<_> = Mapping::slab(len as u64).into_iter().zip(1_u8..).collect();
    assert!(parts.len() > 2);
    for (part, number) in &mut parts {
        part.prefix_mut(len).fill(*number);
    }
    parts.retain(|(_, number)| number % 2 == 1);
    for (part, number) in &parts {
        assert!(part.prefix(len).iter().all(|byte| byte == number));
    }
}
