//! The tiles that a batch sends blocks to, run-length encoded.
//!
//! One input may overlap millions of tiles. Neighbouring tiles mostly have the same inputs and the
//! same owner, so a batch needs only a few runs for each owner (journal 2110).

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use gridshift_plan::SubShuffle;

/// Whom blocks are written for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Destination {
    pub ownership: u64,
    /// Whether the ownership lacks the blocks. If not, they only go into the log.
    pub lacks: bool,
}

/// Consecutive tiles that get blocks from the same inputs of a batch, for the same destination.
#[derive(Clone)]
pub(super) struct TileRun {
    /// Never empty.
    pub tiles: Range<u32>,
    pub destination: Destination,
    /// The positions of the batch's inputs that overlap each of the tiles, ascending.
    pub pieces: Arc<[u32]>,
}

/// The tiles that `inputs` overlap and whose shards have a destination, ascending.
pub(super) fn tile_runs(
    sub_shuffle: &SubShuffle,
    inputs: &[u32],
    destination_of_shard: impl Fn(u32) -> Option<Destination>,
) -> Vec<TileRun> {
    let mut runs: Vec<TileRun> = Vec::new();
    for (mut rest, pieces) in overlaps(sub_shuffle, inputs) {
        let mut previous = None;
        while !rest.is_empty() {
            let tiles = rest.start..rest.end.min(sub_shuffle.end_of_shard_row(rest.start));
            rest.start = tiles.end;
            let destination = destination_of_shard(sub_shuffle.shard_of(tiles.start));
            match (destination, runs.last_mut()) {
                (None, _) => {}
                (_, Some(last)) if destination == previous => last.tiles.end = tiles.end,
                (Some(destination), _) => {
                    runs.push(TileRun { tiles, destination, pieces: pieces.clone() });
                }
            }
            previous = destination;
        }
    }
    runs
}

/// Moves the first `count` tiles of `runs` to the end, like `slice::rotate_left`.
pub(super) fn rotate_left(runs: &mut Vec<TileRun>, mut count: u32) {
    let mut at = 0;
    while let Some(run) = runs.get(at).filter(|run| run.tiles.len() as u32 <= count) {
        count -= run.tiles.len() as u32;
        at += 1;
    }
    runs.rotate_left(at);
    if count > 0 {
        let start = runs[0].tiles.start;
        runs[0].tiles.start += count;
        runs.push(TileRun { tiles: start..start + count, ..runs[0].clone() });
    }
}

/// Each range of tiles that the same `inputs` overlap, with the positions of those inputs. It is a
/// sweep line over the tiles' numbers.
fn overlaps(sub_shuffle: &SubShuffle, inputs: &[u32]) -> Vec<(Range<u32>, Arc<[u32]>)> {
    let mut positions_by_box: BTreeMap<Vec<_>, Vec<u32>> = BTreeMap::new();
    for (position, &input) in (0..).zip(inputs) {
        let sides = sub_shuffle.tile_box(input).0.into_iter().map(|side| (side.start, side.end));
        positions_by_box.entry(sides.collect()).or_default().push(position);
    }
    let groups: Vec<_> = positions_by_box.into_values().collect();
    // The tiles at which a group of inputs begins or ceases to overlap, each with the group's index.
    let mut edges = Vec::new();
    for (group, positions) in groups.iter().enumerate() {
        for tile in sub_shuffle.tiles_of(inputs[positions[0] as usize]) {
            match edges.last_mut() {
                Some(end) if *end == (tile, group) => *end = (tile + 1, group),
                _ => edges.extend([(tile, group), (tile + 1, group)]),
            }
        }
    }
    edges.sort_unstable();
    let (mut overlapping, mut overlaps) = (BTreeSet::new(), Vec::new());
    for (&(start, group), &(end, _)) in edges.iter().zip(edges.iter().skip(1)) {
        if !overlapping.remove(&group) {
            overlapping.insert(group);
        }
        if start < end && !overlapping.is_empty() {
            let mut pieces: Vec<_> =
                overlapping.iter().flat_map(|&group| &groups[group]).copied().collect();
            pieces.sort_unstable();
            overlaps.push((start..end, pieces.into()));
        }
    }
    overlaps
}

#[cfg(test)]
mod tests {
    use gridshift_formats::open_catalog;
    use gridshift_grid::AxisChunks;
    use gridshift_plan::{PhysicalPlan, RequestFlags};
    use gridshift_storage::OsStores;

    use super::*;

    /// A rechunk of a year of `grid` from `input_chunks` into series of `side` by `side` cells.
    async fn rechunk(grid: &str, input_chunks: [u64; 3], side: u32) -> SubShuffle {
        let chunks = ["time=all".into(), format!("lat={side}"), format!("lon={side}")];
        let chunks = chunks.iter().map(|rule| rule.parse().unwrap()).collect();
        let request = RequestFlags { chunks, ..RequestFlags::default() }.to_plan().unwrap();
        let source = format!("synth://?years=2019&grid={grid}").parse().unwrap();
        let catalog = open_catalog(&OsStores, &source, &(&request).into()).await.unwrap();
        let mut dataset = catalog.dataset().clone();
        for variable in dataset.variables.values_mut() {
            let axes = variable.shape.iter().zip(input_chunks);
            variable.chunks = axes.map(|(&len, step)| AxisChunks::regular(len, step)).collect();
        }
        PhysicalPlan::new(&dataset, &request).unwrap().sub_shuffle(0)
    }

    fn each_tile(runs: &[TileRun]) -> Vec<(u32, Destination, Vec<u32>)> {
        assert!(runs.iter().all(|run| !run.tiles.is_empty()));
        let tiles = runs.iter().flat_map(|run| run.tiles.clone().map(move |tile| (tile, run)));
        tiles.map(|(tile, run)| (tile, run.destination, run.pieces.to_vec())).collect()
    }

    #[tokio::test]
    async fn runs_have_each_routed_tile_once_with_the_inputs_that_overlap_it() {
        let destination = |shard: u32| {
            (shard % 7 != 3).then_some(Destination { ownership: (shard / 5).into(), lacks: true })
        };
        for input_chunks in [[4380, 301, 503], [4380, 101, 503], [2920, 67, 89], [8760, 301, 1]] {
            let sub_shuffle = rechunk("301x503", input_chunks, 5).await;
            for step in [1, 2, 11] {
                let inputs: Vec<_> = (0..sub_shuffle.inputs()).rev().step_by(step).collect();
                let routed = |tile| {
                    let own: Vec<_> = sub_shuffle.inputs_of(tile).collect();
                    let overlaps = |&position: &u32| own.contains(&inputs[position as usize]);
                    let pieces: Vec<_> = (0..inputs.len() as u32).filter(overlaps).collect();
                    let destination = destination(sub_shuffle.shard_of(tile))?;
                    (!pieces.is_empty()).then_some((tile, destination, pieces))
                };
                let mut expected: Vec<_> = (0..sub_shuffle.tiles()).filter_map(routed).collect();
                let mut runs = tile_runs(&sub_shuffle, &inputs, destination);
                for count in [0, runs[0].tiles.len(), 1, expected.len() / 2, expected.len() - 1] {
                    rotate_left(&mut runs, count as u32);
                    expected.rotate_left(count);
                    assert!(each_tile(&runs) == expected, "{input_chunks:?}, {step}, {count}");
                }
            }
        }
    }

    #[tokio::test]
    async fn runs_grow_with_the_owners_and_not_with_the_tiles() {
        let sub_shuffle = rechunk("11250x22500", [24, 11250, 22500], 10).await;
        let destination = |shard: u32| {
            Some(Destination { ownership: (shard * 60 / sub_shuffle.shards()).into(), lacks: true })
        };
        let runs = tile_runs(&sub_shuffle, &[9, 200, 3], destination);
        assert_eq!(runs.iter().map(|run| run.tiles.len()).sum::<usize>(), 2_531_250);
        assert!(runs.len() < 60 * 20, "{} runs", runs.len());
    }
}
