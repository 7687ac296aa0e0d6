//! The bytes of a reader's log, in segments.
//!
//! ```text
//!   borrowed memory ─┬─► scratch            when owners should have the memory
//!                    └─► cached buffer      if scratch has no room, once its blocks are delivered
//! ```
//!
//! A segment lives for as long as an [`Extent`] refers to it.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    time::Duration,
};

use gridshift_runtime::{Buffer, CacheFile, CacheTier, CachedBuffer, Reservation, size_class};
use gridshift_timing::{Activity, during};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use crate::{config::PAGE_BYTES, context::AttemptContext, wire::frame::checksum};

/// A segment holds one frame at least, and the node's memory divided by this up to `MAX_SEGMENT_BYTES`.
const SEGMENT_MEMORY_DIVISOR: u64 = 64;
const MAX_SEGMENT_BYTES: u64 = 4 << 20;
/// A log that can use scratch may hold the node's memory divided by this, and more only while half
/// of it is free. An owner's blocks need memory more, since they are read again and again.
const RESIDENT_MEMORY_DIVISOR: u64 = 16;
/// Writing to scratch may take this share of the node's time, however slow the disk is.
const MAX_WRITING_SHARE: f64 = 0.25;
/// A segment of feedback is that of blocks divided by this, unless an entry is longer.
const FEEDBACK_SEGMENT_DIVISOR: usize = 8;

/// What a segment holds. Cached segments are evicted in this order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tier {
    /// Blocks of shards that have an owner. Only a loss would need them again.
    Owned,
    /// Blocks of shards that wait for an owner, which is sure to need them.
    Waiting,
    /// Feedback, without which the blocks that it has filtered are of no use.
    Feedback,
}

/// Some bytes in the store.
pub(super) struct Extent {
    segment: Arc<Segment>,
    offset: usize,
    pub len: usize,
    checksum: u64,
}

struct Segment {
    tier: Tier,
    place: RwLock<Place>,
    /// While this is above 0, the segment does not become a cached buffer.
    pins: AtomicU32,
}

/// A segment's buffer, and its count in the node's `log_memory`.
type CountedBuffer = (Buffer, Reservation);

enum Place {
    /// A buffer, and how much of it is used.
    Memory(CountedBuffer, usize),
    /// A buffer that may be evicted, and how much of it is used.
    Cached(CachedBuffer, usize),
    /// A file, and the segment's offset in it.
    Scratch(Arc<CacheFile>, u64),
    /// The segment is on its way from one place to another, under its lock.
    Moving,
}

pub(super) struct Store {
    /// Created when it is first needed. `None` if that has failed.
    file: OnceLock<Option<Arc<CacheFile>>>,
    /// One for each [`Tier`].
    cache: [CacheTier; 3],
    segment_bytes: usize,
    began: Instant,
    segments: Mutex<Segments>,
}

#[derive(Default)]
struct Segments {
    /// For each [`Tier`], the segments that have room left. A thread takes one out while it writes to it.
    open: [Vec<Arc<Segment>>; 3],
    /// The other segments in borrowed memory, oldest first.
    full: VecDeque<Weak<Segment>>,
    writing: Duration,
    /// Whether bytes could not be read back from scratch, so that no more are written there.
    distrusts_scratch: bool,
}

impl Extent {
    /// Keeps the bytes out of cached buffers, unless they are in one already, until [`Self::unpin`].
    pub fn pin(&self) {
        self.segment.pins.fetch_add(1, SeqCst);
    }

    pub fn unpin(&self) {
        self.segment.pins.fetch_sub(1, SeqCst);
    }

    /// Whether the bytes may be evicted at any time.
    pub fn is_cached(&self) -> bool {
        matches!(*self.segment.place.read(), Place::Cached(..))
    }

    pub fn is_evicted(&self) -> bool {
        matches!(&*self.segment.place.read(), Place::Cached(buffer, _) if buffer.is_evicted())
    }
}

impl Segment {
    fn new(tier: Tier, place: Place) -> Arc<Self> {
        Arc::new(Self { tier, place: place.into(), pins: 0.into() })
    }
}

impl Segments {
    fn close(&mut self, segment: &Arc<Segment>) {
        self.full.push_back(Arc::downgrade(segment));
    }
}

impl Store {
    pub fn new(context: &AttemptContext) -> Self {
        let usual = (context.budgets.memory.capacity() / SEGMENT_MEMORY_DIVISOR)
            .min(MAX_SEGMENT_BYTES)
            .min(context.sizing().sent_bytes);
        let segment_bytes =
            usual.max(context.sizing().frames.max_bytes).next_multiple_of(PAGE_BYTES);
        let cache = |tier| CacheTier::new(context.budgets.buffer_pool.clone(), tier as u8);
        Self {
            file: OnceLock::new(),
            cache: [Tier::Owned, Tier::Waiting, Tier::Feedback].map(cache),
            segment_bytes: segment_bytes as usize,
            began: Instant::now(),
            segments: Mutex::default(),
        }
    }

    /// How many segments of `tier` have been evicted.
    pub fn evictions(&self, tier: Tier) -> u64 {
        self.cache[tier as usize].evictions()
    }

    /// Copies `bytes` into the store, if it has room, and returns them [pinned](Extent::pin). They are
    /// no longer than a frame. Only bytes that `are_kept` may take a new cached buffer. This blocks.
    pub fn append(
        &self,
        context: &AttemptContext,
        tier: Tier,
        bytes: &[u8],
        are_kept: bool,
    ) -> Option<Extent> {
        let (len, checksum) = (bytes.len(), checksum(bytes));
        let pinned = |segment, offset| {
            let extent = Extent { segment, offset, len, checksum };
            extent.pin();
            extent
        };
        let divisor = if tier == Tier::Feedback { FEEDBACK_SEGMENT_DIVISOR } else { 1 };
        let segment_len =
            (self.segment_bytes / divisor).max(len).next_multiple_of(PAGE_BYTES as usize);
        loop {
            let open = self.segments.lock().open[tier as usize].pop();
            let segment = if let Some(segment) = open {
                segment
            } else if let Some(buffer) = self.borrow(context, segment_len) {
                Segment::new(tier, Place::Memory(buffer, 0))
            } else if let Some(place) = self.write(context, bytes) {
                return Some(pinned(Segment::new(tier, place), 0));
            } else {
                let buffer = are_kept.then(|| self.cache[tier as usize].buffer(segment_len))??;
                Segment::new(tier, Place::Cached(buffer, 0))
            };
            let offset = segment.place.write().append(bytes);
            if let Some(offset) = offset {
                let extent = pinned(segment.clone(), offset);
                self.segments.lock().open[tier as usize].push(segment);
                return Some(extent);
            }
            self.segments.lock().close(&segment);
        }
    }

    /// Fills `into` from `extent`, and returns whether its bytes are intact. `None` if they are on
    /// scratch, unless the caller `may_block`.
    pub fn read(
        &self,
        context: &AttemptContext,
        extent: &Extent,
        into: &mut [u8],
        may_block: bool,
    ) -> Option<bool> {
        let mut copy = |from: &[u8]| into.copy_from_slice(&from[extent.offset..][..extent.len]);
        let (file, offset) = match &*extent.segment.place.read() {
            Place::Memory((buffer, _), _) => {
                copy(buffer);
                return Some(true);
            }
            Place::Cached(buffer, _) => return Some(buffer.read(copy).is_some()),
            Place::Scratch(file, start) => (file.clone(), start + extent.offset as u64),
            Place::Moving => return Some(false),
        };
        may_block.then(|| {
            let is_intact = context.budgets.on_scratch(|| file.read_at(offset, into)).is_ok()
                && checksum(into) == extent.checksum;
            self.segments.lock().distrusts_scratch |= !is_intact;
            is_intact
        })
    }

    /// A buffer of `len` bytes in borrowed memory, for which older segments may have to move.
    fn borrow(&self, context: &AttemptContext, len: usize) -> Option<CountedBuffer> {
        let (budgets, log_memory) = (&context.budgets, &context.worker.log_memory);
        let bytes = size_class(len as u64);
        let borrow = || {
            // Owners borrow all that is optional. The logs' share comes on top of that, or each
            // block would be written to scratch by itself, or travel in a frame of its own (journal 2060).
            let share_bytes = budgets.memory.capacity() / RESIDENT_MEMORY_DIVISOR;
            let reservation = if log_memory.used() + bytes <= share_bytes {
                budgets.memory.try_borrow(bytes, 0)?
            } else {
                budgets.optional_reservation(bytes)?
            };
            let buffer = budgets.buffer_pool.buffer(reservation, len);
            Some((buffer, log_memory.try_reserve(bytes, 0)?))
        };
        let displace = || {
            let emptied = self.move_oldest(context).filter(|(buffer, _)| buffer.len() == len);
            emptied.or_else(borrow)
        };
        if self.holds_too_much(context) { displace() } else { borrow().or_else(displace) }
    }

    /// Whether owners should have some of the memory that the store holds.
    pub fn holds_too_much(&self, context: &AttemptContext) -> bool {
        let (memory, full) = (&context.budgets.memory, &mut self.segments.lock().full);
        if 2 * memory.free() >= memory.capacity() && full.len() < full.capacity() {
            return false;
        }
        full.retain(|segment| segment.strong_count() > 0);
        2 * memory.free() < memory.capacity()
            && (full.len() * self.segment_bytes) as u64
                > memory.capacity() / RESIDENT_MEMORY_DIVISOR
    }

    pub fn has_full_segments(&self) -> bool {
        self.segments.lock().full.iter().any(|segment| segment.strong_count() > 0)
    }

    /// Moves segments out of borrowed memory while that is wanted. This blocks.
    pub fn shrink(&self, context: &AttemptContext) {
        let memory = &context.budgets.memory;
        if memory.is_under_pressure() {
            let mut segments = self.segments.lock();
            let open = std::mem::take(&mut segments.open);
            open.iter().flatten().for_each(|segment| segments.close(segment));
        }
        while (memory.is_under_pressure() || self.holds_too_much(context))
            && self.move_oldest(context).is_some()
        {}
    }

    /// Moves the oldest full segment to scratch, and returns its buffer. If scratch has no room, all
    /// that are not pinned become cached buffers.
    fn move_oldest(&self, context: &AttemptContext) -> Option<CountedBuffer> {
        let is_borrowed =
            |segment: &Arc<Segment>| matches!(*segment.place.read(), Place::Memory(..));
        let mut oldest = std::iter::from_fn(|| self.segments.lock().full.pop_front());
        let segment = oldest.find_map(|segment| segment.upgrade().filter(is_borrowed))?;
        // Whole pages bypass the page cache. The buffer's old contents may be another user's data.
        if let Place::Memory((buffer, _), used) = &mut *segment.place.write() {
            let padded = used.next_multiple_of(PAGE_BYTES as usize);
            buffer[std::mem::replace(used, padded)..padded].fill(0);
        }
        let written = match &*segment.place.read() {
            Place::Memory((buffer, _), used) => self.write(context, &buffer[..*used]),
            _ => None,
        };
        let Some(place) = written else {
            self.segments.lock().full.push_front(Arc::downgrade(&segment));
            self.cache_unpinned();
            return None;
        };
        match std::mem::replace(&mut *segment.place.write(), place) {
            Place::Memory(buffer, _) => Some(buffer),
            _ => None,
        }
    }

    /// Turns the full segments that are not pinned into cached buffers.
    fn cache_unpinned(&self) {
        let mut unpinned = Vec::new();
        self.segments.lock().full.retain(|segment| {
            let Some(segment) = segment.upgrade() else { return false };
            let is_pinned = segment.pins.load(SeqCst) > 0;
            unpinned.extend((!is_pinned).then_some(segment));
            is_pinned
        });
        for segment in unpinned {
            let mut place = segment.place.write();
            *place = match std::mem::replace(&mut *place, Place::Moving) {
                Place::Memory((buffer, _), used) => {
                    Place::Cached(self.cache[segment.tier as usize].adopt(buffer), used)
                }
                other => other,
            };
        }
    }

    fn write(&self, context: &AttemptContext, bytes: &[u8]) -> Option<Place> {
        const ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
        let (budgets, began) = (&context.budgets, Instant::now());
        let time = (began - self.began + context.worker.timeouts.peer()) * budgets.capacity.threads;
        if budgets.scratch.capacity() < bytes.len() as u64
            || budgets.scratch_fault().is_some()
            || self.segments.lock().distrusts_scratch
            || self.segments.lock().writing > time.mul_f64(MAX_WRITING_SHARE)
        {
            return None;
        }
        let padding = &ZEROS[..bytes.len().next_multiple_of(ZEROS.len()) - bytes.len()];
        let create = || Some(budgets.scratch_cache.add(context.scope.host().cache_file().ok()?));
        let append = || {
            let file = self.file.get_or_init(create).clone()?;
            let offset = file.append(&[bytes, padding]).ok()?;
            Some(Place::Scratch(file, offset))
        };
        let place = during(Activity::Spill, || budgets.on_scratch(append));
        self.segments.lock().writing += began.elapsed();
        place
    }
}

impl Place {
    /// Copies `bytes` to the end of a segment in memory if they fit, and returns their offset.
    fn append(&mut self, bytes: &[u8]) -> Option<usize> {
        let copy = |buffer: &mut [u8], used: &mut usize| {
            buffer.get_mut(*used..*used + bytes.len())?.copy_from_slice(bytes);
            Some(std::mem::replace(used, *used + bytes.len()))
        };
        match self {
            Self::Memory((buffer, _), used) => copy(buffer, used),
            Self::Cached(buffer, used) => buffer.write(|buffer| copy(buffer, used))?,
            Self::Scratch(..) | Self::Moving => None,
        }
    }
}
