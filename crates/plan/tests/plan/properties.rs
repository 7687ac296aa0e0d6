//! Random grids and requests, against answers that are found by brute force.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::{AxisChunks, ChunkParts, Dataset, Period, Region};
use gridshift_plan::{AxisRole, PhysicalPlan, SubShuffle};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::sources::{labelled, plan, points, source, times};

/// An axis: its length, its regular or rectilinear chunks, and the selection.
fn axis(longest: u64) -> impl Strategy<Value = (u64, AxisChunks, String)> {
    let regular = (1..=longest, 1..9_u64).prop_map(|(len, step)| AxisChunks::regular(len, step));
    let rectilinear = vec(1..6_u64, 1..=longest as usize / 4).prop_map(AxisChunks::from_lengths);
    (prop_oneof![regular, rectilinear], 0..6_u64, 0..6_u64).prop_map(|(cuts, head, tail)| {
        let len = cuts.extent();
        let start = head % len;
        (len, cuts, format!("{start}:{}", len - tail % (len - start)))
    })
}

/// Up to three axes with time on any, whose steps leave some days and months empty.
fn requests() -> impl Strategy<Value = (Dataset, String)> {
    let sizes = ["1", "2", "3", "7", "25", "all", "day", "month", "year"];
    let reductions = [
        "",
        "--layout rectilinear",
        "--reduce median",
        "--reduce sum --by day",
        "--reduce sum --by month",
        "--reduce sum --by month --over time,x",
        "--reduce sum --over x",
    ];
    // Enough for the longest rectilinear axis, of 22 chunks of 5.
    let steps = vec(prop_oneof![12 => Just(12), 3 => 0..60_i64, 1 => 0..1500_i64], 110);
    let rules = (select(sizes.to_vec()), vec(select(sizes[..6].to_vec()), 2), any::<[bool; 3]>());
    let axes = (axis(90), vec(axis(12), 1..=2), 0..3_usize);
    (axes, steps, rules, select(reductions.to_vec())).prop_map(|(axes, steps, rules, reduction)| {
        let ((time, others, place), (period, lengths, is_ruled)) = (axes, rules);
        let hours = steps[..time.0 as usize].iter().scan(0, |hour, step| {
            *hour += step;
            Some(*hour)
        });
        let labels = times(hours, "hours since 1999-12-01", "standard");
        let mut axes: Vec<_> = ["x", "y"].into_iter().zip(others).zip(lengths).collect();
        axes.insert(place.min(axes.len()), (("time", time), period));

        let shape: Vec<_> = axes.iter().map(|((dim, axis), _)| (*dim, axis.0, 1)).collect();
        let mut dataset = labelled(source(&shape), "time", labels);
        let (mut options, mut rules) = (vec![reduction.to_string()], Vec::new());
        for (at, ((dim, (_, cuts, selection)), size)) in axes.into_iter().enumerate() {
            dataset.variables.get_mut("t2m").unwrap().chunks[at] = cuts;
            options.push(format!("--isel {dim}={selection}"));
            rules.extend(is_ruled[at].then(|| format!("{dim}={size}")));
        }
        options.extend((!rules.is_empty()).then(|| format!("--chunks {}", rules.join(","))));
        (dataset, options.join(" "))
    })
}

fn planned() -> impl Strategy<Value = (Dataset, PhysicalPlan)> {
    requests().prop_map(|(dataset, options)| {
        let plan = plan(&dataset, &options).unwrap();
        (dataset, plan)
    })
}

/// Like [`planned`]. Half of the sources can be read in parts, and are worth stripes of a few elements.
fn maybe_striped() -> impl Strategy<Value = (Dataset, PhysicalPlan)> {
    let parts = proptest::option::of((Just(vec![0, 1, 2]).prop_shuffle(), 1..100_u64));
    (requests(), parts).prop_map(|((mut dataset, options), parts)| {
        let variable = dataset.variables.get_mut("t2m").unwrap();
        variable.parts = parts.map(|(mut axis_order, min_stripe_bytes)| {
            axis_order.retain(|&axis| axis < variable.dims.len());
            ChunkParts { axis_order, part_bytes: 0, min_stripe_bytes }
        });
        let plan = plan(&dataset, &options).unwrap();
        (dataset, plan)
    })
}

fn sub_shuffles(plan: &PhysicalPlan) -> impl Iterator<Item = SubShuffle> {
    (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index))
}

/// Each tile that is not empty: its sub-shuffle, and the input chunks that its elements lie in.
fn overlaps(dataset: &Dataset, plan: &PhysicalPlan) -> Vec<(u64, BTreeSet<Vec<u64>>)> {
    let chunks = &dataset.variables["t2m"].chunks;
    let chunk_at = |(cuts, index): (&AxisChunks, u64)| {
        (0..cuts.count()).find(|chunk| cuts.range(*chunk).contains(&index)).unwrap()
    };
    let mut overlaps = Vec::new();
    for sub in sub_shuffles(plan) {
        for tile in 0..sub.tiles() {
            let elements = points(&sub.tile(tile).region.0).into_iter();
            let inputs = elements.map(|point| chunks.iter().zip(point).map(chunk_at).collect());
            overlaps.push((sub.index, inputs.collect::<BTreeSet<_>>()));
        }
    }
    overlaps.retain(|(_, inputs)| !inputs.is_empty());
    overlaps
}

/// The connected components of tiles that share an input, each as its tiles' sub-shuffles.
fn components(mut tiles: Vec<(u64, BTreeSet<Vec<u64>>)>) -> Vec<BTreeSet<u64>> {
    let mut components = Vec::new();
    while let Some((sub_shuffle, mut inputs)) = tiles.pop() {
        let mut members = BTreeSet::from([sub_shuffle]);
        while let Some(at) = tiles.iter().position(|(_, theirs)| !theirs.is_disjoint(&inputs)) {
            let (sub_shuffle, theirs) = tiles.swap_remove(at);
            members.insert(sub_shuffle);
            inputs.extend(theirs);
        }
        components.push(members);
    }
    components
}

/// Each result chunk is written once, at the place that its elements belong in.
fn check_result_grid(plan: &PhysicalPlan) {
    let variable = &plan.stages()[0];
    let (mut written, mut files) = (BTreeSet::new(), BTreeSet::new());
    for sub in sub_shuffles(plan) {
        let part = &variable.outputs[0].parts[sub.part];
        assert_eq!(part.region.intersect(&sub.region()), Some(sub.region()));
        for number in 0..sub.shards() {
            let shard = sub.shard(number);
            assert!(files.insert((sub.part, shard.index.clone())), "a shard has two writers");
            for (tile, place) in shard.tiles {
                assert_eq!(sub.shard_of(tile), number);
                let (tile, mut chunk) = (sub.tile(tile), Vec::new());
                for (axis, cuts) in part.chunks.iter().enumerate() {
                    chunk.push(shard.index[axis] * part.chunks_per_shard[axis] + place[axis]);
                    let stored = cuts.range(chunk[axis]);
                    let len = tile.region.shape()[axis];
                    let cells =
                        tile.groups[axis].as_ref().map_or(len, |groups| groups.len() as u64);
                    assert_eq!(tile.chunk_shape[axis], stored.end - stored.start);
                    assert_eq!(cells, stored.end.min(part.shape[axis]) - stored.start);
                    match &tile.groups[axis] {
                        Some(groups) => assert_eq!(groups.iter().sum::<u64>(), len),
                        None => assert_eq!(
                            tile.region.0[axis].start,
                            part.region.0[axis].start + stored.start
                        ),
                    }
                }
                assert!(written.insert((sub.part, chunk)));
            }
        }
    }
    let chunks = variable.outputs[0]
        .parts
        .iter()
        .map(|part| part.chunks.iter().map(AxisChunks::count).product::<u64>());
    assert_eq!(written.len() as u64, chunks.sum::<u64>());
    let fields = variable.pipeline.outputs();
    assert_eq!(plan.result_files(), (files.len() * fields.len()) as u64);
}

fn check_shard_shapes(sub: &SubShuffle) {
    let measure = |shard| {
        let tiles = sub.shard(shard).tiles.into_iter().map(|(index, _)| {
            let tile = sub.tile(index);
            (tile.region.shape(), tile.groups, tile.chunk_shape, sub.pieces_of(index))
        });
        let mut tiles: Vec<_> = tiles.collect();
        tiles.sort();
        tiles
    };
    assert_eq!(sub.measure_shards(measure), (0..sub.shards()).map(measure).collect::<Vec<_>>());
    let examples = sub.measure_shards(|example| example);
    for shape in sub.shard_shapes() {
        let alike = examples.iter().filter(|example| **example == shape.example);
        assert_eq!(alike.count() as u64, shape.count);
    }
    let pieces = (0..sub.tiles()).map(|tile| sub.pieces_of(tile));
    assert_eq!(Some(sub.max_pieces_per_tile()), pieces.max());
}

proptest! {
    #[test]
    fn every_selected_element_is_in_exactly_one_piece((_, plan) in maybe_striped()) {
        let (mut elements, mut inputs, mut bytes) = (Vec::new(), 0, 0);
        for sub in sub_shuffles(&plan) {
            let (mut by_input, mut largest) = (BTreeSet::new(), 0);
            for input in 0..sub.inputs() {
                let stored = sub.input(input).region;
                (inputs, bytes) = (inputs + 1, bytes + 4 * stored.elements());
                prop_assert!(sub.tiles_of(input).count() > 0, "an input is read for nothing");
                for tile in sub.tiles_of(input) {
                    let piece = sub.tile(tile).region.intersect(&stored).unwrap();
                    elements.extend(points(&piece.0));
                    largest = piece.elements().max(largest);
                    by_input.insert((tile, input));
                }
            }
            let by_tile = (0..sub.tiles()).flat_map(|tile| sub.inputs_of(tile).map(move |input| (tile, input)));
            prop_assert!(by_tile.eq(by_input));
            prop_assert_eq!(sub.largest_piece_elements(), largest);
        }
        elements.sort();
        prop_assert_eq!(plan.elements(), elements.len() as u64);
        prop_assert_eq!(elements, points(&plan.stages()[0].selection.0));
        prop_assert_eq!((plan.input_chunks(), plan.bytes_read()), (inputs, bytes));
    }

    #[test]
    fn sub_shuffles_are_components_but_for_cheap_cuts((dataset, plan) in planned()) {
        let tiles = overlaps(&dataset, &plan);
        let mut stored = BTreeMap::new();
        for sub in sub_shuffles(&plan) {
            let own: Vec<_> = tiles.iter().filter(|(index, _)| *index == sub.index).cloned().collect();
            let needed: BTreeSet<_> = own.iter().flat_map(|(_, inputs)| inputs.clone()).collect();
            let inputs: Vec<_> = (0..sub.inputs()).map(|input| sub.input(input)).collect();
            prop_assert!(inputs.iter().map(|input| &input.index).eq(&needed));
            prop_assert_eq!(components(own).len(), 1, "{} could be cut for free", sub.label);
            stored.extend(inputs.into_iter().map(|input| (input.index, 4 * input.region.elements())));
        }
        let once: u64 = stored.values().sum();
        let is_uncut = components(tiles).iter().all(|members| members.len() == 1);
        prop_assert_eq!(is_uncut, plan.bytes_read() == once);
        if plan.stages()[0].outputs[0].parts.len() == 1 {
            prop_assert!(plan.bytes_read() * 100 <= once * 105);
        }
    }

    #[test]
    fn a_shard_measures_the_same_as_the_example_of_its_shape((_, plan) in maybe_striped()) {
        sub_shuffles(&plan).for_each(|sub| check_shard_shapes(&sub));
    }

    #[test]
    fn tiles_fill_the_result_grid((_, plan) in maybe_striped()) {
        check_result_grid(&plan);
    }

    #[test]
    fn shards_stay_within_a_sub_shuffle(rows in 40..130_u64, stored in 40..130_u64, skip in 0..30_u64) {
        let dataset = source(&[("time", 2, 1), ("y", rows + skip, stored), ("x", 55, 55)]);
        let plan = plan(&dataset, &format!("--isel y={skip}: --chunks y=1,x=1 --reduce max")).unwrap();
        check_result_grid(&plan);
        sub_shuffles(&plan).for_each(|sub| check_shard_shapes(&sub));
        prop_assert!(sub_shuffles(&plan).all(|sub| sub.shards() * 2 <= 2000));
    }

    #[test]
    fn coalesced_tiles_are_whole_shards_that_cover_the_selection(
        rows in 60..130_u64, stored in 60..130_u64, skip in 0..30_u64, reduce in select(vec!["", "--reduce max"]),
    ) {
        let dataset = source(&[("time", 900, 1), ("y", rows + skip, stored), ("x", 55, 55)]);
        let plan = plan(&dataset, &format!("--isel y={skip}: --chunks time=all,y=1,x=1 {reduce}")).unwrap();
        let part = &plan.stages()[0].outputs[0].parts[0];
        prop_assert!(part.is_coalesced && part.chunks[1..].iter().all(|cuts| cuts.step() == Some(1)));
        let (mut files, mut elements) = (BTreeSet::new(), 0);
        for sub in sub_shuffles(&plan) {
            for shard in (0..sub.shards()).map(|shard| sub.shard(shard)) {
                let tile = sub.tile(shard.tiles[0].0);
                prop_assert_eq!(&tile.chunk_shape[1..], &part.chunks_per_shard[1..]);
                for axis in 1..3 {
                    let start = part.region.0[axis].start + shard.index[axis] * tile.chunk_shape[axis];
                    let end = part.region.0[axis].end.min(start + tile.chunk_shape[axis]);
                    prop_assert_eq!(&tile.region.0[axis], &(start..end));
                }
                prop_assert!(shard.tiles.len() == 1 && files.insert(shard.index));
                elements += tile.region.elements();
            }
        }
        prop_assert_eq!(elements, plan.elements());
    }

    #[test]
    fn groups_are_the_periods_of_their_times((dataset, plan) in planned()) {
        let variable = &plan.stages()[0];
        let Some(axis) = variable.roles.iter().position(|role| *role == AxisRole::Grouped) else {
            return Ok(());
        };
        let period = *Period::ALL.iter().find(|period| plan.history().contains(&format!("--by time={period}"))).unwrap();
        let name = |index| dataset.times("time").unwrap().period_label(period, index);
        for sub in sub_shuffles(&plan) {
            for tile in (0..sub.tiles()).map(|tile| sub.tile(tile)) {
                let (mut start, all) = (tile.region.0[axis].start, &variable.selection.0[axis]);
                for len in tile.groups[axis].iter().flatten().filter(|len| **len > 0) {
                    let members = all.clone().filter(|index| name(*index) == name(start));
                    prop_assert!(members.eq(start..start + len));
                    start += len;
                }
            }
        }
    }

    #[test]
    fn the_largest_bound_all_others((_, plan) in maybe_striped()) {
        let largest = plan.largest();
        let biggest_tile = |sub: &SubShuffle| (0..sub.tiles()).map(|tile| sub.tile(tile).region.elements()).max().unwrap();
        let within = |small: &Region, big: &Region| small.shape().iter().zip(big.shape()).all(|(a, b)| *a <= b);
        for sub in sub_shuffles(&plan) {
            for measure in [SubShuffle::elements, SubShuffle::largest_input_elements, biggest_tile] {
                prop_assert!(largest.iter().any(|large| measure(large) >= measure(&sub)));
            }
            let bound = sub.largest_tile().region;
            prop_assert!((0..sub.tiles()).all(|tile| within(&sub.tile(tile).region, &bound)));
        }
    }

    #[test]
    fn sub_shuffles_are_distinct_and_survive_the_wire((_, plan) in maybe_striped()) {
        let (mut labels, mut hashes) = (BTreeSet::new(), BTreeSet::new());
        for sub in sub_shuffles(&plan) {
            prop_assert!(labels.insert(sub.label.clone()), "{} twice", sub.label);
            prop_assert!(hashes.insert(sub.geometry_hash()));
            prop_assert_eq!(&sub, &postcard::from_bytes(&postcard::to_stdvec(&sub).unwrap()).unwrap());
            prop_assert_eq!(&sub, &serde_json::from_str(&serde_json::to_string(&sub).unwrap()).unwrap());
        }
    }
}
