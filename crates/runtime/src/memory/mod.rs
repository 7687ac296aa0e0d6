//! Memory accounting and allocation.
//!
//! ```text
//!   MemoryQueue ► MemoryPool ─► Reservation ─► BufferPool ─► Buffer
//!   (by priority)   ▲   └► SubPool ─┘ (a guaranteed minimum, and borrowing beyond it)
//!                   └── monitor_rss: untracked memory shrinks what may be borrowed
//! ```
//!
//! A [`MemoryPool`] only counts bytes. The [`BufferPool`] allocates them, and lends those that are not
//! allocated to [`CachedBuffer`]s.

mod buffer_pool;
mod cached_buffer;
mod mapping;
mod pool;
mod queue;
pub(crate) mod rss;

pub use buffer_pool::{Buffer, BufferPool, allow_heap_trimming, size_class};
pub use cached_buffer::{CacheTier, CachedBuffer};
pub use pool::{MemoryPool, Reservation, ScratchPool, SubPool};
pub use queue::MemoryQueue;
pub use rss::monitor_rss;
