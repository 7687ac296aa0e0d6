//! The planner, against brute force, xarray, cftime and plans that were checked by hand.

#![cfg(test)]

mod calendars;
mod properties;
mod refusals;
mod snapshots;
mod sources;
