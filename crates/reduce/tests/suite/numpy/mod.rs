//! Against answers recorded from NumPy and xarray by `expected.py`.

use gridshift_grid::{Dtype, Encoding};
use gridshift_reduce::Reduction;
use serde::Deserialize;

use crate::support::{case::Case, run::Run};

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Line {
    Sample { qs: Vec<f64>, values: String },
    Quantiles { method: String, expected: String },
    Decoded { encoding: Encoding, stored: Vec<u64>, expected: String },
}

fn floats(words: &str) -> Vec<u64> {
    words.split(' ').map(|word| word.parse::<f64>().unwrap().to_bits()).collect()
}

#[test]
fn quantiles_and_decoding_are_those_of_numpy_and_xarray_to_the_bit() {
    let mut sample = (vec![], vec![]);
    for line in include_str!("expected.jsonl").lines() {
        match serde_json::from_str(line).unwrap() {
            Line::Sample { qs, values } => sample = (qs, floats(&values)),
            Line::Quantiles { method, expected } => {
                let quantiles = sample.0.iter().map(|&q| quantile(&sample.1, q, &method));
                assert_eq!(quantiles.collect::<Vec<_>>(), floats(&expected), "{line}");
            }
            Line::Decoded { encoding, stored, expected } => {
                // A maximum is folded from values, but beside a high quantile it is selected from keys.
                for ops in [
                    vec![Reduction::of("max")],
                    vec![Reduction::of("max"), Reduction::quantile([0.9])],
                ] {
                    let shape = [1, stored.len() as u64, 1];
                    let case =
                        Case::table(encoding.clone(), &ops, shape, |_, cell| stored[cell as usize]);
                    assert_eq!(
                        Run::plain(&case).finish().unwrap().fields[0],
                        floats(&expected),
                        "{line}"
                    );
                }
            }
        }
    }
}

/// Through a merged tail where there is one, to show that it reaches deep enough for every method.
fn quantile(values: &[u64], q: f64, method: &str) -> u64 {
    let mut case = Case::cell(Encoding::plain(Dtype::F64), &[Reduction::quantile([q])], values);
    case.method = method.parse().unwrap();
    let mut run = Run::plain(&case);
    if run.can_compact() {
        run.compact(run.blocks.len()).unwrap();
    }
    run.finish().unwrap().fields[0][0]
}
