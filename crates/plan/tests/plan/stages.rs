//! How graphs are cut into stages, what those wait for, and which graphs are refused.

use gridshift_grid::{AxisChunks, Dataset, InvalidRequest};
use gridshift_plan::{LogicalPlan, PhysicalPlan, Reader};
use serde_json::{Value, json};

use crate::sources::{labelled, source, times};

/// Three years of hourly `u` and `v` on 40 x 60 cells, in chunks of 24 hours of all cells.
fn winds() -> Dataset {
    let hours = 3 * 8760;
    let mut dataset = source(&[("time", hours, 24), ("lat", 40, 40), ("lon", 60, 60)]);
    let variable = dataset.variables.remove("t2m").unwrap();
    dataset.variables = [("u".into(), variable.clone()), ("v".into(), variable)].into();
    labelled(dataset, "time", times(0..hours as i64, "hours since 2021-01-01", "standard"))
}

fn scan(variable: &str) -> Value {
    json!({"op": "scan", "variables": [variable]})
}

fn select(input: usize, label: &str) -> Value {
    json!({"op": "select", "input": input, "dim": "time", "by": {"label": label}})
}

fn map(name: &str, inputs: [usize; 2]) -> Value {
    json!({"op": "map", "inputs": inputs, "expr": [{"input": 0}, {"input": 1}, {"call": [name, [0, 1]]}]})
}

/// An aggregate over time, by `period` unless that is empty.
fn by(input: usize, function: &str, period: &str) -> Value {
    let grouping = (!period.is_empty()).then(|| json!({"period": period}));
    json!({"op": "aggregate", "inputs": [input], "grouping": grouping, "functions": [{"name": function}]})
}

fn planned(
    dataset: &Dataset,
    operators: &[Value],
    outputs: &[usize],
) -> Result<PhysicalPlan, InvalidRequest> {
    let outputs: Vec<_> = outputs.iter().map(|input| json!({"input": input})).collect();
    let operators = [operators, &[json!({"op": "write", "outputs": outputs})]].concat();
    let text = json!({"version": 3, "operators": operators}).to_string();
    PhysicalPlan::new(dataset, &LogicalPlan::from_json(&text)?)
}

/// A line for each stage: what it reads, its branches and tile operations, and what it writes.
fn outline(operators: &[Value], outputs: &[usize]) -> Vec<String> {
    let words = |list: &Value, word: &dyn Fn(&Value) -> String| {
        list.as_array().unwrap().iter().map(word).collect::<Vec<_>>().join(" ")
    };
    let step = |step: &Value| match &step["aggregate"] {
        Value::Null => "map".to_owned(),
        aggregate => {
            format!("{}/{}", words(&aggregate["functions"], &Value::to_string), aggregate["by"])
        }
    };
    let line = |stage: &Value| {
        let parts = [
            words(&stage["scans"], &|scan| scan["array"].to_string()),
            words(&stage["branches"], &step),
            words(&stage["tile_ops"], &step),
            words(&stage["writes"], &|write| write["name"].to_string()),
        ];
        parts.join(" | ").replace('"', "")
    };
    let explain = json!(planned(&winds(), operators, outputs).unwrap().explain());
    explain.as_array().unwrap().iter().map(line).collect()
}

#[test]
fn a_map_and_a_chain_along_time_are_one_stage_that_reads_each_input_once() {
    let operators =
        [scan("u"), scan("v"), map("hypot", [0, 1]), by(2, "mean", "day"), by(3, "median", "year")];
    assert_eq!(outline(&operators, &[4]), ["u v | mean/day | median/year | u u_count"]);

    let mut dataset = winds();
    let chunks = [
        AxisChunks::regular(3 * 8760, 60),
        AxisChunks::regular(40, 15),
        AxisChunks::regular(60, 30),
    ];
    dataset.variables.get_mut("v").unwrap().chunks = chunks.into();
    let plan = planned(&dataset, &operators, &[4]).unwrap();
    assert_eq!((plan.sub_shuffles(), plan.input_chunks()), (3, 3 * 365 + 3 * 146 * 3 * 2));
    let first = plan.sub_shuffle(0);
    assert_eq!(first.input(1).region.0, [120..240, 0..40, 0..60]);
    let tile = first.tile(0);
    assert_eq!((tile.chunk_shape[0], &tile.grouping(1).groups[0]), (365, &Some(vec![365])));
}

#[test]
fn different_groupings_share_a_read_and_get_a_group_each() {
    let operators = [scan("u"), by(0, "mean", "year"), by(0, "max", "month")];
    let expected =
        "u | mean/year max/month |  | u_mean/u_mean u_mean/u_count u_max/u_max u_max/u_count";
    assert_eq!(outline(&operators, &[1, 2]), [expected]);
}

#[test]
fn a_result_that_fits_no_regular_grid_is_copied_into_one() {
    let operators = [scan("u"), by(0, "mean", "month"), by(0, "max", "day")];
    let expected = [
        "u | mean/month max/day |  | u_mean/u_mean u_mean/u_count 0.2 0.3",
        "0.2 |  |  | u_max/u_max",
        "0.3 |  |  | u_max/u_count",
    ];
    assert_eq!(outline(&operators, &[1, 2]), expected);
}

#[test]
fn a_step_that_is_spelled_twice_or_selected_from_is_computed_once() {
    let operators = [
        scan("u"),
        scan("u"),
        by(0, "max", "day"),
        by(1, "max", "day"),
        select(3, "2021"),
        by(4, "median", ""),
        map("greater", [2, 5]),
        by(6, "sum", "year"),
    ];
    let expected =
        ["u |  |  | 0.0", "0.0 | median/null |  | 1.0", "0.0 1.0 | sum/year |  | u u_count"];
    assert_eq!(outline(&operators, &[7]), expected);
    let explain = json!(planned(&winds(), &operators, &[7]).unwrap().explain());
    assert_eq!(explain.to_string().matches("each period's max").count(), 1, "{explain}");
}

#[test]
fn a_selection_of_a_result_reads_only_the_input_of_its_periods() {
    let month = |label| {
        let mut one = select(1, label);
        one["squeeze"] = json!(true);
        one
    };
    let operators = [
        scan("u"),
        by(0, "mean", "month"),
        month("2023-02"),
        month("2021-01"),
        map("subtract", [2, 3]),
    ];
    let plan = planned(&winds(), &operators, &[4]).unwrap();
    assert_eq!((plan.stages().len(), plan.input_chunks()), (3, 28 + 31 + 2));
}

#[test]
fn a_map_of_one_stages_results_needs_no_other_stage() {
    let operators =
        [scan("u"), by(0, "max", "year"), by(0, "min", "year"), map("subtract", [1, 2])];
    assert_eq!(outline(&operators, &[3]), ["u | max min/year | map | u"]);
}

#[test]
fn a_sub_shuffle_needs_only_those_that_write_its_inputs() {
    let yearly_chunks = json!({"op": "rechunk", "input": 4, "chunks": {"time": 1}});
    let operators = [
        scan("u"),
        scan("v"),
        by(0, "max", "year"),
        by(1, "max", "year"),
        map("add", [2, 3]),
        yearly_chunks,
    ];
    let plan = planned(&winds(), &operators, &[5]).unwrap();
    let needs = |index| plan.needs(index).into_iter().flatten().collect::<Vec<_>>();
    assert_eq!(
        (0..9).map(needs).collect::<Vec<_>>()[5..],
        [vec![], vec![0, 3], vec![1, 4], vec![2, 5]]
    );
    assert!(plan.rechecked_by(&plan.sub_shuffle(7)).is_empty(), "no variable is read twice");

    let operators = [scan("u"), by(0, "median", ""), map("greater", [0, 1]), by(2, "sum", "year")];
    let plan = planned(&winds(), &operators, &[3]).unwrap();
    assert_eq!(plan.rechecked_by(&plan.sub_shuffle(3)), [0].into());
}

#[test]
fn inputs_that_are_packed_differently_are_decoded_before_any_quantile() {
    let mut dataset = winds();
    for (variable, scale) in dataset.variables.values_mut().zip([0.01, 0.5]) {
        (variable.encoding.dtype, variable.encoding.scale) =
            (gridshift_grid::Dtype::I16, Some(scale));
    }
    let operators = [scan("u"), scan("v"), map("maximum", [0, 1]), by(2, "median", "year")];
    let plan = planned(&dataset, &operators, &[3]).unwrap();
    let pipeline = &plan.stages()[0].pipeline;
    assert!(matches!(pipeline.reader, Reader::Mapped { .. }));
    assert!(pipeline.encoding().dtype.is_float() && pipeline.encoding().scale.is_none());
}

#[track_caller]
fn assert_refused(dataset: &Dataset, operators: &[Value], expected: &str) {
    let refusal =
        planned(dataset, operators, &[operators.len() - 1]).map(drop).expect_err(expected);
    assert!(refusal.to_string().contains(expected), "{refusal}");
}

#[test]
fn operands_with_other_labels_are_refused_even_if_they_are_as_long() {
    let rows = |start: u64| json!({"op": "select", "input": 0, "dim": "lat", "by": {"indices": [start, start + 5]}});
    for (first, second, expected) in [
        (select(0, "2021"), select(0, "2022"), "8760 from 2022-01-01 00:00 to 2022-12-31 23:00"),
        (by(0, "max", "month"), by(0, "max", "year"), "along `time`"),
        (rows(0), rows(1), "the indices 1 to 5"),
    ] {
        assert_refused(&winds(), &[scan("u"), first, second, map("add", [1, 2])], expected);
    }
    assert_refused(&winds(), &[json!({"op": "scan"}), map("add", [0, 0])], "one array each");
    let squeeze = json!({"op": "relabel", "inputs": [0], "change": {"squeeze": ["lat"]}});
    assert_refused(&winds(), &[scan("u"), squeeze], "40 elements along `lat`");
}

#[test]
fn a_name_cannot_lead_out_of_its_group() {
    for name in ["", "..", "a/b", "__gridshift", "zarr.json", "a\nb"] {
        let mut named = map("add", [0, 0]);
        named["name"] = json!(name);
        assert_refused(&winds(), &[scan("u"), named], "cannot name an array");
    }
}

#[test]
fn a_graph_that_doubles_its_nodes_at_each_step_is_refused_soon() {
    let mut operators = vec![scan("u")];
    for _ in 0..60 {
        let last = operators.len() - 1;
        let shift = |start: i64, stop: Option<i64>| json!({"op": "select", "input": last, "dim": "time", "by": {"indices": [start, stop]}});
        operators.extend([shift(1, None), by(last + 1, "max", ""), map("add", [last, last + 2])]);
    }
    assert_refused(&winds(), &operators, "more than 32 arrays");
}
