//! Putting the values of one coordinate together from those of its files.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_grid::{
    Dtype, Labels,
    index::{product, ravel},
};

use super::{
    axes::Joined,
    equality,
    file::{FileCoordinate, RANGE_ATTRIBUTES, Values, restate},
};
use crate::{Attributes, cf::decode::DECODING_ATTRIBUTES};

/// The units in which dates are restated if their files disagree, each with its nanoseconds.
const COMMON_UNITS: [(&str, i128); 3] =
    [("seconds", 1_000_000_000), ("microseconds", 1000), ("nanoseconds", 1)];

/// A coordinate is held whole, so a larger one is not made. WRF has its grid at each time step.
const MAX_ELEMENTS: u64 = 1 << 26;

/// Why a coordinate cannot be joined.
pub(super) enum Problem {
    /// The parts with these numbers differ in it.
    Differs([usize; 2]),
    Other(String),
}

impl From<&str> for Problem {
    fn from(problem: &str) -> Self {
        Self::Other(problem.into())
    }
}

/// The coordinate along `dims` that `pieces` make, each of which comes with its part's number. Where
/// two parts have one element, it must be equal unless they `may_differ`, and then the first counts.
pub(super) fn assembled(
    joined: &Joined,
    dims: &[String],
    pieces: &[(usize, Arc<FileCoordinate>)],
    may_differ: impl Fn([usize; 2]) -> bool,
) -> Result<FileCoordinate, Problem> {
    const MISFIT: &str = "its files have it in different shapes";
    let first = &pieces[0].1.coordinate;
    let own_len = |axis: usize| Some(*first.shape.iter().nth_back(dims.len() - 1 - axis)?);
    let axes: Vec<_> = dims.iter().map(|dim| joined.axis(dim)).collect();
    let lengths =
        axes.iter().enumerate().map(|(at, axis)| axis.map(|axis| axis.len).or(own_len(at)));
    let shape: Vec<u64> = lengths.collect::<Option<_>>().ok_or(MISFIT)?;
    if product(shape.iter().copied()) > MAX_ELEMENTS {
        return Err("it is too large for a coordinate".into());
    }
    // Whole rows are moved: all that lies along the axes after the last joined one.
    let outer = axes.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
    let mut rows = vec![None; product(shape[..outer].iter().copied()) as usize];
    let (mut first_row, mut index) = (0, vec![0; outer]);
    // For two parts, the rows of each that have the same places.
    let mut shared = BTreeMap::<[usize; 2], [Vec<usize>; 2]>::new();
    for (part, piece) in pieces {
        let places = |at: usize| axes[at].map(|axis| &axis.places[*part]);
        let len = |at: usize| places(at).map_or(shape[at], |places| places.len() as u64);
        // A piece is repeated along the first axes, if it lacks those.
        let own_shape = &piece.coordinate.shape;
        let lacking = dims.len().checked_sub(own_shape.len()).filter(|&lacking| {
            lacking <= outer && (lacking..dims.len()).map(len).eq(own_shape.iter().copied())
        });
        let own_axes = lacking.ok_or(MISFIT)?..outer;
        for mut row in 0..product((0..outer).map(len)) {
            for at in (0..outer).rev() {
                (row, index[at]) = (row / len(at), row % len(at));
            }
            let place =
                |at: usize| places(at).map_or(index[at], |places| places[index[at] as usize]);
            let source = first_row + ravel(own_axes.clone().map(|at| (index[at], len(at))));
            let (kept, holder) = *rows[ravel((0..outer).map(|at| (place(at), shape[at]))) as usize]
                .get_or_insert((source as usize, *part));
            if holder != *part && !may_differ([holder, *part]) {
                let [ours, theirs] = shared.entry([holder, *part]).or_default();
                ours.push(kept);
                theirs.push(source as usize);
            }
        }
        first_row += product(own_axes.map(len));
    }
    let rows: Vec<usize> =
        rows.into_iter().map(|row| Some(row?.0)).collect::<Option<_>>().ok_or(MISFIT)?;
    let pieces: Vec<_> = pieces.iter().map(|(_, piece)| &**piece).collect();
    let (all, attributes) = end_to_end(&pieces).ok_or("its files store it in different ways")?;
    let row_len = product(shape[outer..].iter().copied()) as usize;
    let of_rows = |rows: &[usize], dims: &[String], shape| {
        let values = match &all {
            Values::Numbers(dtype, all) => {
                Values::Numbers(*dtype, take(all, rows, row_len * dtype.bytes()))
            }
            Values::Strings(all) => Values::Strings(take(all, rows, row_len)),
        };
        FileCoordinate::new(dims.into(), shape, values, attributes.clone()).map_err(Problem::Other)
    };
    for (parts, rows) in shared {
        let [ours, theirs] = rows.map(|rows| {
            of_rows(&rows, &dims[..1], vec![(rows.len() * row_len) as u64]).map(Arc::new)
        });
        equality::common("", parts.into_iter().zip(&[ours?, theirs?])).map_err(Problem::Differs)?;
    }
    of_rows(&rows, dims, shape)
}

/// These `rows` of `all`, whose rows have this `len`.
fn take<T: Clone>(all: &[T], rows: &[usize], len: usize) -> Vec<T> {
    let runs = rows.chunk_by(|row, next| row + 1 == *next);
    runs.map(|run| &all[run[0] * len..][..run.len() * len]).collect::<Vec<_>>().concat()
}

/// The values of all `pieces` one after another, and the attributes that suit them.
fn end_to_end(pieces: &[&FileCoordinate]) -> Option<(Values, Attributes)> {
    let mut attributes = pieces[0].coordinate.attributes.clone();
    attributes.retain(|key, value| {
        let is_shared =
            |piece: &&FileCoordinate| piece.coordinate.attributes.get(key) == Some(value);
        !RANGE_ATTRIBUTES.contains(&key.as_str()) || pieces.iter().all(is_shared)
    });
    if let Some(values) = as_stored(pieces) {
        return Some((values, attributes));
    }
    let dates =
        as_dates(pieces).map(|(unit, values)| (Some(format!("{unit} since 1970-01-01")), values));
    let (units, values) = dates.or_else(|| Some((None, as_floats(pieces)?)))?;
    restate(&mut attributes, units.as_deref());
    Some((values, attributes))
}

/// The stored values of all `pieces`, if they all have the same type and meaning.
fn as_stored(pieces: &[&FileCoordinate]) -> Option<Values> {
    let (mut joined, first) = (pieces[0].values.clone(), &pieces[0].coordinate.attributes);
    for piece in &pieces[1..] {
        let differs = |key: &&str| piece.coordinate.attributes.get(*key) != first.get(*key);
        match (&mut joined, &piece.values) {
            _ if DECODING_ATTRIBUTES.iter().any(differs) => return None,
            (Values::Numbers(dtype, all), Values::Numbers(other, more)) if dtype == other => {
                all.extend(more);
            }
            (Values::Strings(all), Values::Strings(more)) => all.extend_from_slice(more),
            _ => return None,
        }
    }
    Some(joined)
}

/// The dates of all `pieces`, exactly, as integers in the largest common unit that holds them.
fn as_dates(pieces: &[&FileCoordinate]) -> Option<(&'static str, Values)> {
    let (first, mut instants) = (pieces[0].times()?, Vec::new());
    for piece in pieces {
        piece.times().filter(|times| times.has_calendar_of(first))?;
        instants.extend(piece.instants());
    }
    let (name, unit) = COMMON_UNITS
        .into_iter()
        .find(|(_, unit)| instants.iter().all(|instant| instant % unit == 0))?;
    let numbers: Option<Vec<_>> =
        instants.iter().map(|instant| i64::try_from(instant / unit).ok()).collect();
    Some((name, Values::of_integers(&numbers?)))
}

/// The numbers of all `pieces`, if they have the same units and double precision holds them.
fn as_floats(pieces: &[&FileCoordinate]) -> Option<Values> {
    equality::check_units(pieces.iter().copied().enumerate()).ok()?;
    let mut all = Vec::new();
    for piece in pieces {
        let labels = piece.labels()?;
        let indices = 0..labels.count();
        match labels {
            Labels::Floats { values, .. } => all.extend(values),
            Labels::Integers(values) => {
                for number in indices.map(|at| values.get(at)) {
                    all.push((number.abs() <= 1 << 53).then_some(number as f64)?);
                }
            }
            Labels::Text(_) | Labels::Times(_) => return None,
        }
    }
    Some(Values::of_floats(Dtype::F64, &all))
}
