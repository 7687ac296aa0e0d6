//! The simulation's tests. They are one binary, so that the engine is linked once.

mod contained;
mod dest_reuse;
mod dest_sweep;
mod formulas;
mod local_cache;
mod precompute;
mod recovery;
mod seeds;
mod store_sharing;
mod stragglers;
mod stripes;
mod zarr_sources;
