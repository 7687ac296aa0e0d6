//! The bytes of a reader's log: in segments of borrowed memory, the oldest of which move to scratch.
//!
//! A segment lives for as long as an [`Extent`] refers to it.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use gridshift_runtime::{Buffer, CacheFile, Reservation, size_class};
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

/// Some bytes in the store.
pub(super) struct Extent {
    segment: Arc<Segment>,
    offset: usize,
    pub len: usize,
    checksum: u64,
}

type Segment = RwLock<Place>;

/// A segment's buffer, and its count in the node's `log_memory`.
type CountedBuffer = (Buffer, Reservation);

enum Place {
    /// A buffer, and how much of it is used.
    Memory(CountedBuffer, usize),
    /// A file, and the segment's offset in it.
    Scratch(Arc<CacheFile>, u64),
}

pub(super) struct Store {
    /// Created when it is first needed. `None` if that has failed.
    file: OnceLock<Option<Arc<CacheFile>>>,
    segment_bytes: usize,
    began: Instant,
    segments: Mutex<Segments>,
}

#[derive(Default)]
struct Segments {
    /// The segments that have room left. A thread takes one out while it writes to it.
    open: Vec<Arc<Segment>>,
    /// The other segments in memory, oldest first.
    full: VecDeque<Weak<Segment>>,
    writing: Duration,
    /// Whether bytes could not be read back from scratch, so that no more are written there.
    distrusts_scratch: bool,
}

impl Extent {
    pub fn is_resident(&self) -> bool {
        matches!(*self.segment.read(), Place::Memory(..))
    }

    /// Fills `into`, and returns whether the bytes are intact. `None` if they are on scratch, unless
    /// the caller `may_block`.
    pub fn read(&self, context: &AttemptContext, into: &mut [u8], may_block: bool) -> Option<bool> {
        let (file, offset) = match &*self.segment.read() {
            Place::Memory((buffer, _), _) => {
                into.copy_from_slice(&buffer[self.offset..][..self.len]);
                return Some(true);
            }
            Place::Scratch(file, start) => (file.clone(), start + self.offset as u64),
        };
        may_block.then(|| {
            context.budgets.on_scratch(|| file.read_at(offset, into)).is_ok()
                && checksum(into) == self.checksum
        })
    }
}

impl Store {
    pub fn new(context: &AttemptContext) -> Self {
        let usual = (context.budgets.memory.capacity() / SEGMENT_MEMORY_DIVISOR)
            .min(MAX_SEGMENT_BYTES)
            .min(context.sizing().sent_bytes);
        let segment_bytes =
            usual.max(context.sizing().frames.max_bytes).next_multiple_of(PAGE_BYTES);
        Self {
            file: OnceLock::new(),
            segment_bytes: segment_bytes as usize,
            began: Instant::now(),
            segments: Mutex::default(),
        }
    }

    /// Copies `bytes` into the store, if it has room. They are no longer than a frame. This blocks.
    pub fn append(&self, context: &AttemptContext, bytes: &[u8]) -> Option<Extent> {
        let (len, checksum) = (bytes.len(), checksum(bytes));
        loop {
            let open = self.segments.lock().open.pop();
            let Some(segment) = open.or_else(|| self.new_segment(context)) else {
                let segment = Arc::new(RwLock::new(self.write(context, bytes)?));
                return Some(Extent { segment, offset: 0, len, checksum });
            };
            let offset = segment.write().append(bytes);
            if let Some(offset) = offset {
                self.segments.lock().open.push(segment.clone());
                return Some(Extent { segment, offset, len, checksum });
            }
            self.segments.lock().full.push_back(Arc::downgrade(&segment));
        }
    }

    fn new_segment(&self, context: &AttemptContext) -> Option<Arc<Segment>> {
        let (budgets, log_memory) = (&context.budgets, &context.worker.log_memory);
        let bytes = size_class(self.segment_bytes as u64);
        let borrow = || {
            // Owners borrow all that is optional. The logs' share comes on top of that, or each
            // block would be written to scratch by itself, or travel in a frame of its own (journal 2060).
            let share_bytes = budgets.memory.capacity() / RESIDENT_MEMORY_DIVISOR;
            let reservation = if log_memory.used() + bytes <= share_bytes {
                budgets.memory.try_borrow(bytes, 0)?
            } else {
                budgets.optional_reservation(bytes)?
            };
            let buffer = budgets.buffer_pool.buffer(reservation, self.segment_bytes);
            Some((buffer, log_memory.try_reserve(bytes, 0)?))
        };
        let emptied = if self.holds_too_much(context) { self.spill_oldest(context) } else { None };
        let buffer = emptied.or_else(borrow).or_else(|| self.spill_oldest(context))?;
        Some(Arc::new(RwLock::new(Place::Memory(buffer, 0))))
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

    pub fn distrust_scratch(&self) {
        self.segments.lock().distrusts_scratch = true;
    }

    /// Moves segments to scratch while their memory is wanted. This blocks.
    pub fn shrink(&self, context: &AttemptContext) {
        let memory = &context.budgets.memory;
        if memory.is_under_pressure() {
            let Segments { open, full, .. } = &mut *self.segments.lock();
            full.extend(open.drain(..).map(|segment| Arc::downgrade(&segment)));
        }
        while (memory.is_under_pressure() || self.holds_too_much(context))
            && self.spill_oldest(context).is_some()
        {}
    }

    /// Moves the oldest full segment to scratch, and returns its buffer.
    fn spill_oldest(&self, context: &AttemptContext) -> Option<CountedBuffer> {
        let mut oldest = std::iter::from_fn(|| self.segments.lock().full.pop_front());
        let segment = oldest.find_map(|segment| segment.upgrade())?;
        // Whole pages bypass the page cache. The buffer's old contents may be another user's data.
        if let Place::Memory((buffer, _), used) = &mut *segment.write() {
            let padded = used.next_multiple_of(PAGE_BYTES as usize);
            buffer[std::mem::replace(used, padded)..padded].fill(0);
        }
        let written = match &*segment.read() {
            Place::Memory((buffer, _), used) => self.write(context, &buffer[..*used]),
            Place::Scratch(..) => None,
        };
        let Some(place) = written else {
            self.segments.lock().full.push_front(Arc::downgrade(&segment));
            return None;
        };
        match std::mem::replace(&mut *segment.write(), place) {
            Place::Memory(buffer, _) => Some(buffer),
            Place::Scratch(..) => None,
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
        let Self::Memory((buffer, _), used) = self else { return None };
        buffer.get_mut(*used..*used + bytes.len())?.copy_from_slice(bytes);
        Some(std::mem::replace(used, *used + bytes.len()))
    }
}
