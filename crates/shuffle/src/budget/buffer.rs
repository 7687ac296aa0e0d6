//! Memory that is paid for, and used again.
//!
//! Touching a page for the first time costs more than sending it, so large buffers are mapped on
//! huge pages and kept when they are dropped. What is kept counts against the budget, and is
//! unmapped as soon as its room is wanted for something else.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use gridshift_tuning::tuning;
use memmap2::{MmapMut, UncheckedAdvice::DontNeed};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Room;

const HUGE_PAGE: usize = 2 << 20;
const SMALLEST_MAPPING: u64 = 64 << 10;

/// The room that a buffer of `len` bytes takes. Sizes are rounded so that they recur.
pub(crate) fn footprint(len: u64) -> u64 {
    let step = if len < SMALLEST_MAPPING { 8 } else { len.next_power_of_two() / 16 };
    len.next_multiple_of(step.min(HUGE_PAGE as u64))
}

/// Bytes aligned to 8, with whatever their last user left in them.
pub(crate) struct Buffer {
    pages: Pages,
    len: usize,
    room: Room,
    recycler: Arc<Recycler>,
}

enum Pages {
    Heap(Vec<u64>),
    Mapped(Mapping),
}

struct Mapping {
    map: MmapMut,
    start: usize,
    bytes: u64,
}

impl Mapping {
    /// Addresses cost nothing until they are touched, so there are some to grow into.
    fn new(bytes: u64) -> Self {
        let len = (bytes + bytes / tuning().memory.buffer_resize_divisor) as usize;
        // The surplus that aligns the mapping to a huge page is never touched, so never resident.
        let surplus = if bytes >= HUGE_PAGE as u64 { HUGE_PAGE } else { 0 };
        let map = MmapMut::map_anon(len + surplus).expect("reserved memory can be mapped");
        let start = map.as_ptr().align_offset(surplus.max(1));
        let mapping = Self { map, start, bytes };
        mapping.ask_for_huge_pages();
        mapping
    }

    fn ask_for_huge_pages(&self) {
        #[cfg(target_os = "linux")]
        if self.bytes >= HUGE_PAGE as u64 {
            self.map.advise_range(memmap2::Advice::HugePage, self.start, self.bytes as usize).ok();
        }
    }

    /// Whether it can be resized to `bytes`: the chunks of a leap year fit those of the year before.
    fn is_close_to(&self, bytes: u64) -> bool {
        let is_whole_pages = (self.bytes | bytes).is_multiple_of(HUGE_PAGE as u64);
        is_whole_pages
            && self.bytes.abs_diff(bytes) <= bytes / tuning().memory.buffer_resize_divisor
            && self.start + bytes as usize <= self.map.len()
    }

    fn resized(mut self, bytes: u64) -> Self {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes > before {
            self.ask_for_huge_pages();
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

/// Hands out buffers, and keeps those that come back while the budget allows.
pub(crate) struct Recycler {
    budget_bytes: u64,
    stock: Mutex<Stock>,
}

#[derive(Default)]
struct Stock {
    /// In use or kept.
    resident_bytes: u64,
    /// The part of the budget that the process has spent elsewhere.
    withheld_bytes: u64,
    /// Small buffers that were freed, and whose pages the allocator may be keeping.
    litter_bytes: u64,
    /// Oldest first.
    kept: VecDeque<(Instant, Mapping)>,
}

impl Stock {
    /// Lets go of kept mappings until no more than `budget_bytes` are resident, if it can.
    fn shrink_to(&mut self, budget_bytes: u64) -> Vec<Mapping> {
        let mut evicted = Vec::new();
        while self.resident_bytes > budget_bytes
            && let Some(at) = self.victim(self.resident_bytes - budget_bytes)
        {
            evicted.push(self.remove(at));
        }
        evicted
    }

    /// The oldest, but one that is longer than `excess_bytes` counts as that many times younger.
    /// Otherwise a gigabyte would be touched anew whenever a megabyte was wanted between batches.
    fn victim(&self, excess_bytes: u64) -> Option<usize> {
        let (now, mut victim) = (Instant::now(), None);
        for (at, (since, mapping)) in self.kept.iter().enumerate() {
            let wanted_share = (excess_bytes as f64 / mapping.bytes as f64).min(1.0);
            let age = (now - *since).mul_f64(wanted_share);
            victim = victim.filter(|&(_, oldest)| oldest >= age).or(Some((at, age)));
            if mapping.bytes <= excess_bytes {
                break;
            }
        }
        victim.map(|(at, _)| at)
    }

    fn remove(&mut self, at: usize) -> Mapping {
        let (_, mapping) = self.kept.remove(at).expect("it was just found");
        self.resident_bytes -= mapping.bytes;
        mapping
    }
}

impl Recycler {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, stock: Mutex::default() }
    }

    /// Turns `room` into a buffer of `len` bytes. The rest of the room is for whatever the
    /// buffer's holder allocates by itself.
    pub fn buffer(self: &Arc<Self>, room: Room, len: usize) -> Buffer {
        let bytes = footprint(len as u64);
        assert!(bytes <= room.bytes(), "a buffer of {len} bytes does not fit its room");
        let mut stock = self.stock.lock();
        let exact = stock.kept.iter().rposition(|(_, mapping)| mapping.bytes == bytes);
        let close = || stock.kept.iter().rposition(|(_, mapping)| mapping.is_close_to(bytes));
        let kept = exact.or_else(close).map(|at| stock.remove(at));
        stock.resident_bytes += room.bytes();
        if bytes < SMALLEST_MAPPING {
            stock.litter_bytes = stock.litter_bytes.saturating_sub(bytes);
        }
        let budget_bytes = self.budget_bytes.saturating_sub(stock.withheld_bytes);
        let evicted = stock.shrink_to(budget_bytes);
        let spare_bytes = budget_bytes.saturating_sub(stock.resident_bytes);
        let is_littered =
            stock.litter_bytes > spare_bytes + tuning().memory.max_heap_fragmentation_bytes;
        if is_littered {
            stock.litter_bytes = 0;
        }
        drop(stock);
        drop(evicted);
        if is_littered {
            sweep_heap();
        }

        let pages = match kept {
            Some(mapping) => Pages::Mapped(mapping.resized(bytes)),
            None if bytes < SMALLEST_MAPPING => Pages::Heap(vec![0; bytes as usize / 8]),
            None => Pages::Mapped(Mapping::new(bytes)),
        };
        Buffer { pages, len, room, recycler: self.clone() }
    }

    /// Splits a buffer of `len` bytes off `room`.
    pub fn carve(self: &Arc<Self>, room: &mut Room, len: u64) -> Buffer {
        self.buffer(room.split(footprint(len)), len as usize)
    }

    /// The room of all buffers, in use or kept.
    pub fn resident_bytes(&self) -> u64 {
        self.stock.lock().resident_bytes
    }

    /// Makes do with `bytes` less than the budget, until told otherwise.
    pub fn withhold(&self, bytes: u64) {
        let mut stock = self.stock.lock();
        let has_grown = std::mem::replace(&mut stock.withheld_bytes, bytes) < bytes;
        let evicted = stock.shrink_to(self.budget_bytes.saturating_sub(bytes));
        drop(stock);
        drop(evicted);
        if has_grown {
            sweep_heap();
        }
    }

    /// Gives back to the system what has lain unused for a while.
    pub fn trim(&self) {
        let mut stock = self.stock.lock();
        let stale = stock
            .kept
            .partition_point(|(since, _)| since.elapsed() > tuning().memory.idle_buffer_lifetime);
        let evicted: Vec<_> = (0..stale).map(|_| stock.remove(0)).collect();
        drop(stock);
        drop(evicted);
    }
}

/// Has glibc give back the free pages in the middle of its heap, which it never does by itself.
fn sweep_heap() {
    #[cfg(target_env = "gnu")]
    #[allow(unsafe_code)]
    // SAFETY: `malloc_trim` takes a plain integer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

impl Buffer {
    /// The part of the room that the buffer itself does not take.
    pub fn leftover_bytes(&self) -> u64 {
        self.room.bytes() - footprint(self.len as u64)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let pages = std::mem::replace(&mut self.pages, Pages::Heap(Vec::new()));
        let mut stock = self.recycler.stock.lock();
        stock.resident_bytes -= self.room.bytes();
        if let Pages::Mapped(mapping) = pages {
            stock.resident_bytes += mapping.bytes;
            stock.kept.push_back((Instant::now(), mapping));
        } else {
            stock.litter_bytes += footprint(self.len as u64);
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.pages {
            Pages::Heap(words) => &bytemuck::cast_slice(words)[..self.len],
            Pages::Mapped(mapping) => &mapping.map[mapping.start..][..self.len],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.pages {
            Pages::Heap(words) => &mut bytemuck::cast_slice_mut(words)[..self.len],
            Pages::Mapped(mapping) => &mut mapping.map[mapping.start..][..self.len],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::{super::Pool, *};

    #[test]
    fn a_dropped_buffer_is_used_again_until_its_room_is_wanted() {
        let (pool, recycler) = (Pool::new(4 << 20), Arc::new(Recycler::new(4 << 20)));
        let buffer = |len: usize| recycler.buffer(pool.take(len as u64, 0).unwrap(), len);
        buffer(2 << 20)[0] = 7;
        assert_eq!(buffer(2 << 20)[0], 7);
        drop(buffer(3 << 20));
        assert_eq!(buffer(2 << 20)[0], 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_buffer_gives_way_to_short_ones_only_once_it_is_far_older() {
        for (idle_s, first_byte) in [(1, 7), (50, 0)] {
            let (pool, recycler) = (Pool::new(34 << 20), Arc::new(Recycler::new(34 << 20)));
            let buffer = |len: usize| recycler.buffer(pool.take(len as u64, 0).unwrap(), len);
            buffer(32 << 20)[0] = 7;
            tokio::time::advance(Duration::from_secs(idle_s)).await;
            drop(buffer(2 << 20));
            tokio::time::advance(Duration::from_secs(1)).await;
            drop(buffer(1 << 20));
            assert_eq!(buffer(32 << 20)[0], first_byte);
        }
    }

    #[test]
    fn a_buffer_of_nearly_the_same_size_is_used_again_without_its_surplus() {
        let (pool, recycler) = (Pool::new(1 << 30), Arc::new(Recycler::new(1 << 30)));
        let buffer = |len: usize| recycler.buffer(pool.take(len as u64, 0).unwrap(), len);
        let (short, long) = (64 << 20, 66 << 20);
        buffer(short)[0] = 7;
        buffer(long)[short] = 8;
        assert_eq!(buffer(short)[0], 7);
        assert_eq!(recycler.stock.lock().resident_bytes, short as u64);
        let again = buffer(long);
        assert_eq!((again[0], again[short]), (7, 0));
    }

    #[test]
    fn a_footprint_is_its_own_footprint_and_wastes_little() {
        for len in (0..34).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1]) {
            let bytes = footprint(len);
            assert!(len <= bytes && bytes <= len + len / 8 + 8);
            assert_eq!(footprint(bytes), bytes);
        }
    }
}
