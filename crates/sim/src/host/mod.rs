//! The simulated `Host`: a process, and the network, disk, object store and source that it uses.

pub(crate) mod bucket;
pub(crate) mod cache_disk;
pub(crate) mod disk;
pub(crate) mod locations;
pub(crate) mod network;
mod object_store;
pub(crate) mod process;
pub(crate) mod shared_store;
pub(crate) mod source;
mod throttle;
mod upload;
pub(crate) mod zarr;
