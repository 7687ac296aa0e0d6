//! The planner, against brute force, xarray, cftime and plans that were checked by hand.

#![cfg(test)]

mod calendars;
mod explain;
mod footprints;
mod logical;
mod properties;
mod refusals;
mod sizes;
mod snapshots;
mod sources;
mod stages;
mod stripes;
