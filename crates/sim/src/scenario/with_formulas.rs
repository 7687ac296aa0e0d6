//! Random scenarios whose requests are [`Formula`]s.

use gridshift_runtime::Capacity;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{
    InputStore, MAX_FETCH_BYTES, Scenario, draw_spare_bytes, formula::Formula, random::pick,
    workload::Workload,
};

impl Scenario {
    /// Generates the random scenario of `seed`, but its requests are [`Formula`]s: maps, chains of
    /// aggregates, and stages that depend on others.
    pub fn draw_with_formulas(seed: u64) -> Self {
        Self::draw_with_requests(seed, Workload::draw_formulas)
    }

    /// Like [`Self::draw_with_formulas`], but each request is a climatology, or its anomalies.
    pub fn draw_with_climatologies(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![Formula::draw_grouped(rng, workload.hours)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request applies sparse weights.
    pub fn draw_with_weights(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            let (hours, grid) = (workload.hours, workload.grid);
            workload.formulas = vec![Formula::draw_with_weights(rng, hours, grid)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request has a contraction.
    pub fn draw_with_pairs(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            let columns = workload.grid.1 as usize;
            workload.formulas = vec![Formula::draw_with_pairs(rng, workload.hours, columns)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request selects with gaps.
    pub fn draw_with_gaps(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![Formula::draw_with_gaps(rng, workload.hours)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but in each request a cell is made of its neighbours.
    pub fn draw_with_windows(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![Formula::draw_with_windows(rng, workload.hours)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request reduces blocks along several axes.
    pub fn draw_with_blocks(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            let (hours, columns) = (workload.hours, workload.grid.1);
            workload.formulas = vec![Formula::draw_with_blocks(rng, hours, columns)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request relabels and concatenates.
    pub fn draw_with_concatenations(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![Formula::draw_with_concatenations(rng, workload.hours)];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request has a window along several axes, or fills gaps.
    pub fn draw_with_neighbourhoods(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            workload.formulas = vec![Formula::draw_with_neighbourhoods(
                rng,
                workload.hours,
                workload.grid.1 as usize,
            )];
        })
    }

    /// Like [`Self::draw_with_formulas`], but each request splits an axis.
    pub fn draw_with_splits(seed: u64) -> Self {
        Self::draw_with_requests(seed, |workload, rng| {
            workload.draw_formulas(rng);
            let (rows, columns) = workload.grid;
            let rows =
                workload.rows.as_ref().map_or(rows, |selected| selected.end - selected.start);
            workload.formulas =
                vec![Formula::draw_with_splits(rng, workload.hours, (rows, columns))];
        })
    }

    /// The random scenario of `seed`, with requests from `draw`, and nodes that fit those.
    fn draw_with_requests(seed: u64, draw: fn(&mut Workload, &mut Xoshiro256PlusPlus)) -> Self {
        let (mut scenario, rng) = (Self::draw(seed), &mut Xoshiro256PlusPlus::seed_from_u64(!seed));
        for workload in &mut scenario.workloads {
            draw(workload, rng);
        }
        scenario.input_store = pick(rng, [InputStore::Files, InputStore::CompressedObjects]);
        scenario = scenario.with_spare_memory(draw_spare_bytes(rng));
        let memory_bytes = scenario.capacity.memory_bytes - MAX_FETCH_BYTES;
        let left = Capacity { memory_bytes, ..scenario.capacity };
        let mut estimates =
            (0..scenario.workloads.len()).flat_map(|at| scenario.estimates(at, left));
        if scenario.input_store != InputStore::Files && estimates.any(|estimate| estimate.is_err())
        {
            scenario.capacity.memory_bytes += MAX_FETCH_BYTES;
        }
        let others = 0..scenario.other_sizes.len();
        scenario.other_sizes = others.map(|_| scenario.draw_other_size(rng)).collect();
        scenario
    }
}
