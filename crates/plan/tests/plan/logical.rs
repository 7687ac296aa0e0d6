//! The JSON format of a logical plan, its canonical form, and plans that must be refused.

use gridshift_grid::InvalidRequest;
use gridshift_plan::{LogicalPlan, PhysicalPlan};
use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};

use crate::sources::{archive, labelled, plan, request, source, times};

/// Users keep such files. If this has to change, raise `LogicalPlan::VERSION`.
const SAVED: &str = r#"{"version":1,"operators":[
  {"op":"scan","variables":["t2m"],"absent_chunks":"fill"},
  {"op":"select","input":0,"dim":"time","by":{"between":["2019",null]}},
  {"op":"select","input":1,"dim":"level","by":{"label":"850"}},
  {"op":"select","input":2,"dim":"lon","by":{"nearest":"18.07"}},
  {"op":"select","input":3,"dim":"lat","by":{"indices":[-5,null]}},
  {"op":"rechunk","input":4,"chunks":{"lat":75,"lon":"all","time":"year"}},
  {"op":"aggregate","input":5,"grouping":{"dim":"time","period":"month"},"over":["time","lat"],"functions":[{"name":"quantile","parameters":{"q":[0.1,0.9]},"inputs":[]},{"name":"std","parameters":{},"inputs":[]}],"method":"hazen","ddof":1,"min_count":"all"},
  {"op":"write","inputs":[6],"layout":"rectilinear","codec":"gzip:3"}
]}
"#;

fn document(operators: impl serde::Serialize) -> String {
    json!({"version": 1, "operators": operators}).to_string()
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
    json!({"op": "aggregate", "input": input, "grouping": {"period": period}, "functions": functions})
}

fn write(inputs: &[usize]) -> Value {
    json!({"op": "write", "inputs": inputs})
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
fn a_graph_has_the_canonical_form_of_the_chain_that_computes_the_same() {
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
    let canonical = physical(&document(graph)).unwrap().canonical();
    assert_eq!(canonical, request(flags).unwrap().to_plan().unwrap());
}

#[test]
fn the_canonical_form_ignores_spelling_and_nothing_that_changes_the_result() {
    let archive = archive(1);
    let canonical = |flags: &str| plan(&archive, flags).unwrap().canonical().to_string();
    let base = "--isel lon=:9 --isel lat=:9 --by year --reduce std --reduce quantile:0.9";
    let respelled = "--var t2m --isel lat=:9 --isel lon=:9 --by time=year --over time \
        --reduce std --reduce quantile:0.90 --method linear --absent-chunks fill";
    assert_eq!(canonical(base), canonical(respelled));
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
        "--layout rectilinear",
        "--codec none",
    ] {
        assert_ne!(canonical(base), canonical(&format!("{base} {change}")), "{change}");
    }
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
        (vec![scan(), write(&[0, 0])], "given twice"),
        (vec![scan(), scan(), write(&[1])], "operator 0: no other operator"),
    ] {
        assert_refused(&document(operators), expected);
    }
}

#[test]
fn what_this_version_does_not_know_is_refused_and_never_ignored() {
    assert_refused(r#"{"version": 2, "nodes": {}}"#, "version 2, and this release reads version 1");
    assert_refused(r#"{"vars": ["t2m"]}"#, "no version number");
    assert_refused(r#"{"version": 1, "operators": [], "hint": 1}"#, "unknown field `hint`");
    let with_function = |call| json!({"op": "aggregate", "input": 0, "functions": [call]});
    for (operator, expected) in [
        (json!({"op": "map", "input": 0}), "operator 1: unknown variant `map`"),
        (json!({"op": "rechunk", "input": 0, "chunks": {}, "halo": 2}), "unknown field `halo`"),
        (json!({"op": "rechunk", "input": 0, "chunks": {"x": 0}}), "at least 1"),
        (aggregate(0, "mean", "season"), "unknown variant `season`"),
        (aggregate(0, "mode", "year"), "no reduction `mode`"),
        (aggregate(0, "quantile:0.5", "year"), "`quantile:0.5`"),
        (aggregate(0, "quantile", "year"), "between 0 and 1"),
        (json!({"op": "aggregate", "input": 0, "functions": []}), "no function"),
        (with_function(json!({"name": "mean", "parameters": {"q": 1}})), "mean"),
        (with_function(json!({"name": "quantile", "parameters": {"q": [1.5]}})), "between 0 and 1"),
        (with_function(json!({"name": "mean", "inputs": ["u", "v"]})), "cannot be given inputs"),
    ] {
        assert_refused(&document([scan(), operator, write(&[1])]), expected);
    }
}

#[test]
fn a_parameter_that_is_given_twice_is_refused() {
    let functions = [json!({"name": "std", "parameters": {"ddof": 0}})];
    let both = json!({"op": "aggregate", "input": 0, "functions": functions, "ddof": 1});
    assert_refused(&document([scan(), both, write(&[1])]), "`ddof` is given both");
}

#[test]
fn a_plan_that_the_executor_cannot_run_is_refused() {
    let (year, first) = (json!({"label": "2000"}), json!({"indices": [0, 9]}));
    let daily_max = || aggregate(0, "max", "day");
    for (operators, expected) in [
        ([daily_max(), aggregate(1, "mean", "year"), write(&[2])], "the output of a reduction"),
        ([daily_max(), select(1, year.clone()), write(&[2])], "the output of a reduction"),
        ([daily_max(), aggregate(0, "mean", "year"), write(&[1, 2])], "differ in more than"),
        ([daily_max(), daily_max(), write(&[1, 2])], "given twice"),
        (
            [daily_max(), select(0, year.clone()), write(&[1, 2])],
            "different variables or selections",
        ),
        ([select(0, first), select(1, year), write(&[2])], "select by label first"),
    ] {
        assert_refused(&document([&[scan()], &operators[..]].concat()), expected);
    }
}

#[test]
fn a_huge_plan_is_refused_at_its_limits() {
    assert_refused(&" ".repeat(LogicalPlan::MAX_JSON_BYTES + 1), "longer than");
    let nested = "[".repeat(100_000) + &"]".repeat(100_000);
    let deep =
        format!(r#"{{"version": 1, "operators": [{{"op": "scan", "variables": {nested}}}]}}"#);
    assert_refused(&deep, "recursion limit");

    let chain = |len: usize| {
        let selects = (0..len - 2).map(|input| select(input, json!({"indices": [0, null]})));
        document([scan()].into_iter().chain(selects).chain([write(&[len - 2])]).collect::<Vec<_>>())
    };
    physical(&chain(LogicalPlan::MAX_OPERATORS)).unwrap().canonical();
    assert_refused(&chain(LogicalPlan::MAX_OPERATORS + 1), "257 operators");

    let ranges = (1..=100).map(|stop| select(0, json!({"indices": [0, stop]})));
    let all = write(&(1..=100).collect::<Vec<_>>());
    let wide: Vec<_> = [scan()].into_iter().chain(ranges).chain([all]).collect();
    assert_refused(&document(wide), "more than 32 branches");

    let chunks: serde_json::Map<_, _> = (0..65).map(|dim| (dim.to_string(), json!(1))).collect();
    let rechunk = json!({"op": "rechunk", "input": 0, "chunks": chunks});
    assert_refused(&document([scan(), rechunk, write(&[1])]), "more than 64 dimensions");
}

proptest! {
    #[test]
    fn any_graph_is_planned_or_refused(steps in vec((0..6_u8, 0..3_usize), 0..7)) {
        let mut operators = vec![scan()];
        for (kind, distance) in steps {
            let input = (operators.len() - 1).saturating_sub(distance);
            operators.push(match kind {
                0 => scan(),
                1 => select(input, json!({"label": "2001"})),
                2 => json!({"op": "rechunk", "input": input, "chunks": {"x": distance + 1}}),
                3 => aggregate(input, "sum", "month"),
                _ => aggregate(input, ["min", "max", "median"][distance], "year"),
            });
        }
        let is_unread = |id: &usize| operators.iter().all(|it| it["input"] != *id);
        let outputs: Vec<_> = (0..operators.len()).filter(is_unread).collect();
        operators.push(write(&outputs));
        let text = document(operators);
        LogicalPlan::from_json(&text).unwrap();
        if let Ok(plan) = physical(&text) {
            let again = physical(&plan.canonical().to_string()).unwrap();
            prop_assert_eq!(again.canonical(), plan.canonical());
            prop_assert_eq!(again.explain(), plan.explain());
        }
    }
}
