//! Anonymous memory mappings on transparent huge pages, for large buffers.

use memmap2::{MmapMut, UncheckedAdvice::DontNeed};

/// A large pooled buffer is reused for a size that differs by up to that size divided by this, so
/// that a leap year's chunks fit the buffers of the year before (journal 019).
const BUFFER_RESIZE_DIVISOR: u64 = 16;
/// The size of a transparent huge page on x86-64, and on ARM with 4 KiB pages.
pub(super) const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// Zeroed pages, of which at most [`Self::bytes`] are ever resident.
pub(super) struct Mapping {
    map: MmapMut,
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
        let mapping = Self { map, start, bytes };
        mapping.advise_huge_pages();
        mapping
    }

    /// The size of the usable part.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn prefix(&self, len: usize) -> &[u8] {
        &self.map[self.start..][..len]
    }

    pub fn prefix_mut(&mut self, len: usize) -> &mut [u8] {
        &mut self.map[self.start..][..len]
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
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes > before {
            self.advise_huge_pages();
        } else if bytes < before {
            let (end, len) = (self.start + bytes as usize, (before - bytes) as usize);
            // SAFETY: this zeroes the pages, to which there is no reference: `self` owns them.
            #[allow(unsafe_code)]
            let freed = unsafe { self.map.unchecked_advise_range(DontNeed, end, len) };
            if freed.is_err() {
                return Self::new(bytes);
            }
        }
        self
    }
}
