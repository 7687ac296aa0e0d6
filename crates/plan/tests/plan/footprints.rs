//! Tiles whose footprints overlap, against answers that are found by brute force.

use std::collections::BTreeSet;

use gridshift_grid::{Dataset, Region};
use gridshift_plan::{LogicalPlan, PhysicalPlan, SubShuffle};
use proptest::{option, prelude::*, sample::select};
use serde_json::{Value, json};

use crate::sources::{archive, labelled, points, source, times};

/// The plan that scans `t2m`, applies each of `steps` to the result of the last, and writes that.
fn chain(dataset: &Dataset, steps: impl IntoIterator<Item = Value>) -> PhysicalPlan {
    let mut operators = vec![json!({"op": "scan", "variables": ["t2m"]})];
    for (input, mut step) in steps.into_iter().enumerate() {
        if step["op"] == "aggregate" {
            step["inputs"] = json!([input]);
        } else {
            step["input"] = json!(input);
        }
        operators.push(step);
    }
    operators.push(json!({"op": "write", "outputs": [{"input": operators.len() - 1}]}));
    let plan = json!({"version": LogicalPlan::VERSION, "operators": operators});
    PhysicalPlan::new(dataset, &serde_json::from_value(plan).unwrap()).unwrap()
}

fn rolling(dim: &str, window: u64, center: bool) -> Value {
    let rolling = json!({"reduction": "sum", "window": window, "center": center, "min_periods": 1});
    json!({"op": "series", "dim": dim, "function": {"rolling": rolling}})
}

fn maximum_by(period: &str) -> Value {
    json!({"op": "aggregate", "grouping": {"period": period}, "functions": [{"name": "max"}]})
}

fn sub_shuffles(plan: &PhysicalPlan) -> impl Iterator<Item = SubShuffle> {
    (0..plan.sub_shuffles()).map(|index| plan.sub_shuffle(index))
}

/// A rolling sum, its axis, and the neighbours before and after an element in its window.
fn rolled() -> impl Strategy<Value = (PhysicalPlan, usize, [u64; 2])> {
    let grid = (20..2500_u64, 1..9_u64, 0..6_u64, 2..9_u64, 1..5_u64);
    let window = (select(vec![0, 0, 0, 1]), 1..12_u64, any::<bool>(), option::of(1..30_u64));
    let period = option::of(select(vec!["day", "7D", "month"]));
    (grid, window, period, 0..4000_i64).prop_map(|(grid, window, period, gap)| {
        let ((steps, stored, skipped, cells, stored_cells), (axis, len, center, tile)) =
            (grid, window);
        let hours = (0..steps as i64).map(|step| 5 * step + if step > 10 { gap } else { 0 });
        let dataset = source(&[("time", steps, stored), ("x", cells, stored_cells)]);
        let dataset = labelled(dataset, "time", times(hours, "hours since 2000-01-01", "standard"));
        let dim = ["time", "x"][axis];
        let steps = [
            Some(json!({"op": "select", "dim": "time", "by": {"indices": [skipped, null]}})),
            tile.map(|tile| json!({"op": "rechunk", "chunks": {dim: tile}})),
            Some(rolling(dim, len, center)),
            period.map(maximum_by),
        ];
        let after = if center { (len - 1) / 2 } else { 0 };
        (chain(&dataset, steps.into_iter().flatten()), axis, [len - 1 - after, after])
    })
}

proptest! {
    #[test]
    fn each_tile_receives_each_element_of_its_footprint_once((plan, axis, [before, after]) in rolled()) {
        let selection = &plan.stages()[0].selection;
        let (mut cores, mut received) = (Vec::new(), 0);
        for sub in sub_shuffles(&plan).filter(|sub| sub.stage == 0) {
            let (mut pieces, mut by_input) = (vec![Vec::new(); sub.tiles() as usize], BTreeSet::new());
            for input in 0..sub.inputs() {
                prop_assert!(sub.tiles_of(input).count() > 0, "an input is read for nothing");
                for tile in sub.tiles_of(input) {
                    let piece = sub.tile(tile).region.intersect(&sub.input(input).region).unwrap();
                    prop_assert!(piece.elements() <= sub.largest_piece_elements());
                    pieces[tile as usize].extend(points(&piece.0));
                    by_input.insert((tile, input));
                }
            }
            let by_tile = (0..sub.tiles()).flat_map(|tile| sub.inputs_of(tile).map(move |input| (tile, input)));
            prop_assert!(by_tile.eq(by_input));
            prop_assert_eq!(sub.elements(), pieces.iter().map(|all| all.len() as u64).sum::<u64>());
            prop_assert_eq!(sub.elements(), plan.periods(&sub).iter().map(|period| period.1).sum::<u64>());
            received += sub.elements();

            let bound = sub.largest_tile().region.shape();
            for (number, mut elements) in (0..).zip(pieces) {
                let tile = sub.tile(number);
                let Region(mut windows) = tile.grouping(0).region.clone();
                cores.extend(points(&windows));
                windows[axis] = windows[axis].start.saturating_sub(before)..windows[axis].end + after;
                elements.sort();
                prop_assert_eq!(elements, points(&Region(windows).intersect(selection).unwrap().0));
                prop_assert_eq!(sub.region().intersect(&tile.region), Some(tile.region.clone()));
                prop_assert!(tile.region.shape().iter().zip(&bound).all(|(len, most)| len <= most));
            }
        }
        cores.sort();
        prop_assert_eq!(cores, points(&selection.0));
        let later: u64 = plan.stages()[1..].iter().map(|stage| stage.selection.elements()).sum();
        prop_assert_eq!(plan.elements(), received + later);
    }

    #[test]
    fn the_largest_sub_shuffles_have_the_largest_footprint((plan, ..) in rolled()) {
        let largest = plan.largest();
        let bound = largest.iter().map(|sub| sub.largest_tile().region.elements()).max().unwrap();
        for sub in sub_shuffles(&plan) {
            prop_assert!((0..sub.tiles()).all(|tile| sub.tile(tile).region.elements() <= bound));
            prop_assert!(largest.iter().any(|large| large.elements() >= sub.elements()));
        }
    }
}

#[test]
fn a_rolling_window_of_45_years_holds_no_whole_series() {
    for (period, longest) in [(None, 1024 + 23), (Some("year"), 8784 + 23)] {
        let steps = [Some(rolling("time", 24, true)), period.map(maximum_by)];
        let plan = chain(&archive(1), steps.into_iter().flatten());
        assert_eq!(plan.stages().len(), 1);
        assert!(plan.sub_shuffles() >= 45 && plan.input_chunks() * 100 <= 394_488 * 105);
        let lengths = plan.largest().into_iter().map(|sub| sub.largest_tile().region.shape()[0]);
        assert_eq!(lengths.max(), Some(longest));
    }
}

#[test]
fn a_running_sum_has_whole_series() {
    let steps = [json!({"op": "series", "dim": "time", "function": "cumsum"}), maximum_by("year")];
    let tile = chain(&archive(1), steps).sub_shuffle(0).tile(0);
    assert_eq!((tile.region.0[0].clone(), tile.core), (0..394_488, None));
}

/// Both sub-shuffles have the same cores, but only one has neighbours after them.
#[test]
fn a_sub_shuffle_at_the_end_of_a_selection_has_another_hash() {
    let first_hash = |end: u64| {
        let select = json!({"op": "select", "dim": "time", "by": {"indices": [0, end]}});
        let sub = chain(&archive(1), [select, rolling("time", 3, true)]).sub_shuffle(0);
        assert_eq!(sub.tile(0).grouping(0).region.0[0], 0..1024);
        sub.geometry_hash()
    };
    assert_ne!(first_hash(1024), first_hash(2000));
    assert_eq!(first_hash(2000), first_hash(3000));
}
