//! The JSON format of a logical plan, its identity, and plans that must be refused.

use gridshift_grid::InvalidRequest;
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};

use crate::sources::{archive, labelled, plan, request, source, times};

/// Users keep such files. If this has to change, raise `LogicalPlan::VERSION`.
const SAVED: &str = r#"{"version":3,"operators":[
  {"op":"scan","variables":["t2m"],"absent_chunks":"fill"},
  {"op":"select","input":0,"dim":"time","by":{"between":["2019",null]}},
  {"op":"select","input":1,"dim":"level","by":{"label":"850"}},
  {"op":"select","input":2,"dim":"lon","by":{"nearest":"18.07"}},
  {"op":"select","input":3,"dim":"lat","by":{"indices":[-5,null]}},
  {"op":"rechunk","input":4,"chunks":{"lat":75,"lon":"all","time":"year"}},
  {"op":"aggregate","inputs":[5],"grouping":{"dim":"time","period":"month"},"over":["time","lat"],"functions":[{"name":"quantile","parameters":{"method":"hazen","q":[0.1,0.9]}},{"name":"std","parameters":{"ddof":1}}],"min_count":"all"},
  {"op":"write","outputs":[{"input":6}],"layout":"rectilinear","codec":"gzip:3"}
]}
"#;

fn document(operators: impl serde::Serialize) -> String {
    json!({"version": 3, "operators": operators}).to_string()
}

fn physical(text: &str) -> Result<PhysicalPlan, InvalidRequest> {
    let days = times(0..720, "days since 2000-01-01", "360_day");
    let dataset = labelled(source(&[("time", 720, 30), ("x", 4, 4)]), "time", days);
    PhysicalPlan::new(&dataset, &LogicalPlan::from_json(text)?)
}

#[track_caller]
fn assert_refused(text: &str, expected: &str) {
    let message = physical(text).map(|_| ()).expect_err(expected).to_string();
    assert!(message.contains(expected), "{message}");
}

fn scan() -> Value {
    json!({"op": "scan"})
}

fn select(input: usize, by: Value) -> Value {
    let mut operator = json!({"op": "select", "input": input, "dim": "time"});
    operator["by"] = by;
    operator
}

fn aggregate(input: usize, name: &str, period: &str) -> Value {
    let functions = [json!({"name": name})];
    json!({"op": "aggregate", "inputs": [input], "grouping": {"period": period}, "functions": functions})
}

fn write(inputs: &[usize]) -> Value {
    let outputs: Vec<_> = inputs.iter().map(|input| json!({"input": input})).collect();
    json!({"op": "write", "outputs": outputs})
}

fn identity(plan: &PhysicalPlan) -> Vec<u8> {
    postcard::to_stdvec(&plan.identity()).unwrap()
}

#[test]
fn every_flag_has_its_place_in_the_saved_format() {
    let flags = "--var t2m --sel time=2019.. --sel level=850 --sel lon=nearest:18.07 \
        --isel lat=-5: --chunks time=year,lat=75,lon=all --by time=month --over time,lat \
        --reduce quantile:0.1,0.9 --reduce std --method hazen --ddof 1 --min-count all \
        --absent-chunks fill --layout rectilinear --codec gzip:3";
    let plan = request(flags).unwrap().to_plan().unwrap();
    assert_eq!(plan.to_json_lines(), SAVED);
    assert_eq!(LogicalPlan::from_json(SAVED).unwrap(), plan);
    assert_eq!(plan.labelled_dims(), Some(vec!["time", "level", "lon", "time", "time"]));
}

#[test]
fn a_graph_has_the_identity_and_the_history_of_the_chain_that_computes_the_same() {
    let rechunk = |input, x| json!({"op": "rechunk", "input": input, "chunks": {"x": x}});
    let graph = [
        scan(),
        rechunk(0, 3),
        select(1, json!({"label": "2001"})),
        rechunk(2, 2),
        aggregate(3, "mean", "month"),
        aggregate(3, "median", "month"),
        write(&[4, 5]),
    ];
    let flags = "--var t2m --sel time=2001 --chunks x=2 --by time=month --over time \
        --reduce mean --reduce median";
    let chain = physical(&request(flags).unwrap().to_plan().unwrap().to_string()).unwrap();
    let graph = physical(&document(graph)).unwrap();
    assert_eq!((identity(&graph), graph.history()), (identity(&chain), flags));
}

#[test]
fn the_identity_ignores_spelling_and_nothing_that_changes_the_result() {
    let archive = archive(1);
    let identity_of = |flags: &str| identity(&plan(&archive, flags).unwrap());
    let base = "--isel lon=:9 --isel lat=:9 --by year --reduce std --reduce quantile:0.9";
    let respelled = "--var t2m --isel lat=:9 --isel lon=:9 --by time=year --over time \
        --reduce std --reduce quantile:0.90 --method linear --absent-chunks fill";
    assert_eq!(identity_of(base), identity_of(respelled));
    let for_one = base.replace("std", "std:ddof=1");
    assert_eq!(identity_of(&format!("{base} --ddof 1")), identity_of(&for_one));
    for change in [
        "--sel time=2019",
        "--isel lat=1:",
        "--chunks lat=3",
        "--by month",
        "--over time,lat",
        "--reduce max",
        "--method lower",
        "--ddof 1",
        "--min-count 2",
        "--codec none",
    ] {
        assert_ne!(identity_of(base), identity_of(&format!("{base} {change}")), "{change}");
    }
    let unequal_years = "--sel time=2019..2020 --chunks time=year";
    let rectilinear = format!("{unequal_years} --layout rectilinear");
    assert_ne!(identity_of(unequal_years), identity_of(&rectilinear));
}

#[test]
fn a_malformed_graph_is_refused() {
    let all = || json!({"indices": [null, null]});
    for (operators, expected) in [
        (vec![], "0 operators"),
        (vec![scan()], "must have one write"),
        (vec![write(&[])], "no input to write"),
        (vec![scan(), write(&[0]), write(&[1])], "operator 1: a plan must have one write"),
        (vec![select(0, all()), write(&[0])], "operator 0: its input 0 is not an earlier"),
        (vec![select(1, all()), select(0, all()), write(&[1])], "input 1 is not an earlier"),
        (vec![scan(), write(&[usize::MAX])], "is not an earlier"),
        (vec![scan(), write(&[0, 0])], "the name of two arrays"),
        (vec![scan(), scan(), write(&[1])], "operator 0: no other operator"),
    ] {
        assert_refused(&document(operators), expected);
    }
}

#[test]
fn what_this_version_does_not_know_is_refused_and_never_ignored() {
    assert_refused(r#"{"version": 1, "nodes": {}}"#, "version 1, and this release reads version 3");
    assert_refused(r#"{"vars": ["t2m"]}"#, "no version number");
    assert_refused(r#"{"version": 3, "operators": [], "hint": 1}"#, "unknown field `hint`");
    let with_function = |call| json!({"op": "aggregate", "inputs": [0], "functions": [call]});
    for (operator, expected) in [
        (json!({"op": "join", "input": 0}), "operator 1: unknown variant `join`"),
        (json!({"op": "rechunk", "input": 0, "chunks": {}, "halo": 2}), "unknown field `halo`"),
        (json!({"op": "rechunk", "input": 0, "chunks": {"x": 0}}), "at least 1"),
        (aggregate(0, "mean", "decade"), "there is no period `decade`"),
        (aggregate(0, "mode", "year"), "no reduction `mode`"),
        (aggregate(0, "quantile:0.5", "year"), "`quantile:0.5`"),
        (aggregate(0, "quantile", "year"), "between 0 and 1"),
        (json!({"op": "aggregate", "inputs": [0], "functions": []}), "no function"),
        (with_function(json!({"name": "mean", "parameters": {"q": 1}})), "mean"),
        (with_function(json!({"name": "quantile", "parameters": {"q": [1.5]}})), "between 0 and 1"),
        (with_function(json!({"name": "mean", "inputs": ["u", "v"]})), "unknown field `inputs`"),
        (
            json!({"op": "aggregate", "inputs": [0], "over": [], "functions": [{"name": "max"}]}),
            "`over` names no",
        ),
    ] {
        assert_refused(&document([scan(), operator, write(&[1])]), expected);
    }
}

#[test]
fn a_parameter_that_is_given_twice_is_refused() {
    let refusal = request("--reduce std:ddof=2 --ddof 1").unwrap().to_plan().unwrap_err();
    assert!(refusal.to_string().contains("`ddof` is given both"), "{refusal}");
}

#[test]
fn a_huge_plan_is_refused_at_its_limits() {
    assert_refused(&" ".repeat(LogicalPlan::MAX_JSON_BYTES + 1), "longer than");
    let nested = "[".repeat(100_000) + &"]".repeat(100_000);
    let deep =
        format!(r#"{{"version": 3, "operators": [{{"op": "scan", "variables": {nested}}}]}}"#);
    assert_refused(&deep, "recursion limit");

    let chain = |len: usize| {
        let selects = (0..len - 2).map(|input| select(input, json!({"indices": [0, null]})));
        document([scan()].into_iter().chain(selects).chain([write(&[len - 2])]).collect::<Vec<_>>())
    };
    physical(&chain(LogicalPlan::MAX_DEPTH)).unwrap();
    assert_refused(&chain(LogicalPlan::MAX_DEPTH + 1), "257 operators in a row");
    assert_refused(&chain(LogicalPlan::MAX_OPERATORS + 1), "16385 operators");

    let sums = (1..=40).map(|min_count| {
        json!({"op": "aggregate", "inputs": [0], "functions": [{"name": "sum"}], "min_count": min_count})
    });
    let outputs: Vec<_> =
        (1..=40).map(|input| json!({"input": input, "name": input.to_string()})).collect();
    let all = json!({"op": "write", "outputs": outputs});
    let wide: Vec<_> = [scan()].into_iter().chain(sums).chain([all]).collect();
    assert_refused(&document(wide), "more than 32 branches");
}

/// So a plan needs no limit of its own on how many it names (journal 057).
#[test]
fn a_plan_can_name_only_the_dimensions_of_its_source() {
    let dims = || (0..65).map(|dim| format!("d{dim}"));
    let chunks: serde_json::Map<_, _> = dims().map(|dim| (dim, json!(1))).collect();
    let over: Vec<_> = dims().collect();
    for operator in [
        json!({"op": "rechunk", "input": 0, "chunks": chunks}),
        json!({"op": "aggregate", "inputs": [0], "over": over, "functions": [{"name": "max"}]}),
    ] {
        assert_refused(&document([scan(), operator, write(&[1])]), "`d0`");
    }
}

/// An operator of this `kind` that reads `inputs`, or the first of them.
fn any_operator(kind: u8, variant: usize, inputs: [usize; 2]) -> Value {
    let (input, dim) = (inputs[0], ["time", "x", "absent"][variant]);
    match kind {
        0 => scan(),
        1 => select(input, json!({"label": (["2001", "2000-03", "1999"][variant])})),
        2 => json!({"op": "select", "input": input, "dim": dim, "by": {"indices": [1, 2]}}),
        3 => json!({"op": "rechunk", "input": input, "chunks": {"x": variant + 1}}),
        4 => aggregate(input, "sum", "month"),
        5 => {
            json!({"op": "aggregate", "inputs": [input], "over": [dim], "functions": [{"name": "mean"}]})
        }
        6 => {
            let sum = json!([{"input": 0}, {"input": 1}, {"call": ["add", [0, 1]]}]);
            json!({"op": "map", "inputs": inputs, "expr": sum})
        }
        7 => json!({"op": "series", "input": input, "dim": dim, "function": "ffill"}),
        _ => aggregate(input, ["min", "max", "median"][variant], "year"),
    }
}

proptest! {
    #[test]
    fn any_graph_is_planned_or_refused(
        steps in vec((0..9_u8, 0..3_usize, [0..3_usize, 0..3_usize]), 0..7),
        stray_input in prop::option::weighted(0.2, 0..9_usize),
    ) {
        let mut operators = vec![scan()];
        for (kind, variant, distances) in steps {
            let inputs = distances.map(|distance| (operators.len() - 1).saturating_sub(distance));
            operators.push(any_operator(kind, variant, inputs));
        }
        let reads = |operator: &Value, id: usize| {
            operator["input"] == id || operator["inputs"].as_array().is_some_and(|ids| ids.contains(&json!(id)))
        };
        let is_unread = |&id: &usize| !operators.iter().any(|operator| reads(operator, id));
        let unread = (0..operators.len()).filter(is_unread);
        let outputs: Vec<_> = unread.map(|id| json!({"input": id, "name": format!("v{id}")})).collect();
        // The last operator may then read itself or a later operator, or leave an earlier one unread.
        if let Some(input) = stray_input {
            *operators.last_mut().unwrap() = aggregate(input, "max", "year");
        }
        operators.push(json!({"op": "write", "outputs": outputs}));
        let text = document(operators);
        let logical = LogicalPlan::from_json(&text);
        prop_assert!(logical.is_ok() || stray_input.is_some(), "{logical:?}");
        if let Ok(plan) = physical(&text) {
            let again = physical(&logical.unwrap().to_string()).unwrap();
            prop_assert_eq!(identity(&again), identity(&plan));
            prop_assert_eq!(again.explain(), plan.explain());
        }
    }
}
