//! Longitudes, which name the same meridian again after 360 degrees.

use std::ops::Range;

use super::{LabelQuery, LabelSearch, Sel};
use crate::{Labels, index::length};

const TURN: f64 = 360.0;

pub(super) const ACROSS_THE_SEAM: &str = "For a box across the grid's edge, give two ranges, as in \
                                          lon=350..,..10, or in Python a list or a mask";

/// Whether a dimension is a longitude: by its name, or by the `units` that CF gives one, which are
/// `degrees_east`, `degree_E`, `degreesE` and the like.
pub fn is_longitude(dim: &str, units: Option<&str>) -> bool {
    let is_eastward = |units: &str| {
        let direction =
            units.strip_prefix("degree").map(|rest| rest.trim_start_matches(['s', '_']));
        matches!(direction, Some("east" | "E"))
    };
    ["lon", "longitude"].contains(&dim.to_lowercase().as_str()) || units.is_some_and(is_eastward)
}

/// The longitudes at some indices of a coordinate.
struct Longitudes(Vec<f64>);

impl Longitudes {
    /// `None` unless the labels are numbers, and go round at most twice.
    fn of(labels: &Labels, indices: Range<u64>) -> Option<Self> {
        let shown = indices.map(|index| degrees(&labels.show(index)));
        Some(Self(shown.collect::<Option<_>>()?)).filter(|all| all.east() - all.west() < 2.0 * TURN)
    }

    fn west(&self) -> f64 {
        self.0.iter().copied().fold(f64::INFINITY, f64::min)
    }

    fn east(&self) -> f64 {
        self.0.iter().copied().fold(f64::NEG_INFINITY, f64::max)
    }

    fn spans(&self, degrees: f64) -> bool {
        (self.west()..=self.east()).contains(&degrees)
    }

    /// The labels in the box from `west` to `east` as a list of ranges, if some of them lie in it only
    /// after a turn.
    fn ranges_of_box(&self, west: f64, east: f64) -> Option<String> {
        let (wanted, grid) = (west..=east, self.west()..=self.east());
        // An end such as the 360 of 180..360 means the grid's edge, and not the meridian at its other.
        let is_edge = |alias: f64| [west, east].contains(&alias) && alias % (TURN / 2.0) == 0.0;
        let is_lost =
            |alias: f64| wanted.contains(&alias) && !grid.contains(&alias) && !is_edge(alias);
        let turns_into_box = |label: f64| {
            let is_inside = wanted.contains(&label).then_some(0);
            is_inside.or_else(|| TURNS.into_iter().find(|&turns| is_lost(turned(label, turns))))
        };
        let placed: Vec<_> = self.0.iter().map(|&label| (turns_into_box(label), label)).collect();
        let runs = placed.chunk_by(|one, next| one.0 == next.0);
        let mut runs: Vec<_> =
            runs.filter_map(|run| Some((run[0].0?, run[0].1, run[run.len() - 1].1))).collect();
        runs.iter().find(|(turns, ..)| *turns != 0)?;
        let descends = self.0.first() > self.0.last();
        runs.sort_by_key(|&(turns, ..)| if descends { -turns } else { turns });
        let ranges: Vec<_> =
            runs.iter().map(|(_, first, last)| format!("{first}..{last}")).collect();
        Some(ranges.join(","))
    }
}

/// A number that may be a longitude in some convention.
fn degrees(text: &str) -> Option<f64> {
    text.parse().ok().filter(|degrees: &f64| degrees.abs() <= 3.0 * TURN)
}

/// `degrees` after whole `turns`, without the error of binary addition: -30.1 becomes 329.9.
fn turned(degrees: f64, turns: i32) -> f64 {
    const SCALE: f64 = 1e12;
    if turns == 0 { degrees } else { ((degrees + f64::from(turns) * TURN) * SCALE).round() / SCALE }
}

/// All the turns that can bring one of [`degrees`] to another.
const TURNS: Range<i32> = -6..7;

/// Why `sel` is refused, and what to write, if it names longitudes in another convention than the
/// `labels` at `indices`, and so would select others (journal 1144).
pub(super) fn other_convention(
    sel: &Sel,
    labels: &Labels,
    indices: &Range<u64>,
) -> Option<(String, String)> {
    let grid = Longitudes::of(labels, indices.clone())?;
    let (lost, in_python, spelling) = match &sel.wanted {
        LabelQuery::Between(Some(first), Some(last)) => {
            let (first, last) = (degrees(first)?, degrees(last)?);
            let ranges = grid.ranges_of_box(first.min(last), first.max(last))?;
            ("a part of this box would be left out", "a list or a mask", ranges)
        }
        LabelQuery::Between(Some(end), None) | LabelQuery::Between(None, Some(end)) => {
            let end = degrees(end).filter(|end| !grid.spans(*end))?;
            // An end below 0 means -180 to 180, and one above 180 means 0 to 360.
            let turns = i32::from(end > TURN / 2.0) - i32::from(end < 0.0);
            let is_kept = |label: f64| match sel.wanted {
                LabelQuery::Between(None, _) => label <= end,
                _ => label >= end,
            };
            let is_foreign = |label: f64| if turns < 0 { label > TURN / 2.0 } else { label < 0.0 };
            let mut foreign = grid.0.iter().copied().filter(|&label| is_foreign(label));
            foreign.find(|&label| is_kept(label) != is_kept(turned(label, turns)))?;
            let alias = turned(end, -turns);
            let spelling = match sel.wanted {
                LabelQuery::Between(None, _) if end > alias => format!("0..,..{alias}"),
                LabelQuery::Between(None, _) => format!("180..{alias}"),
                _ if end < alias => format!("{alias}..,..180"),
                _ => format!("{alias}..0"),
            };
            ("this range would not end at that meridian", "a list or a mask", spelling)
        }
        LabelQuery::Nearest(label) => {
            let wanted = degrees(label).filter(|wanted| !grid.spans(*wanted))?;
            let mut aliases = TURNS.map(|turns| turned(wanted, turns));
            let alias = aliases.find(|alias| grid.spans(*alias))?;
            // On a grid that has both 0 and 360, the label at the edge may be the nearest place.
            let edge = wanted.clamp(grid.west(), grid.east());
            let distance = |label: &f64| (label - alias).abs();
            grid.0.iter().find(|label| distance(label) < (edge - wanted).abs())?;
            ("the nearest label is not the nearest place", "that label", format!("nearest:{alias}"))
        }
        _ => return None,
    };
    let (west, east, dim) = (grid.west(), grid.east(), &sel.dim);
    Some((
        format!("the grid's longitudes run from {west} to {east}, so {lost}"),
        format!("write {dim}={spelling}, or in Python give {in_python}"),
    ))
}

/// The `pieces` of a list, with each box of longitudes in the convention of the `labels`.
///
/// A box is `WEST..EAST`, or the two pieces `WEST..,..EAST`. It becomes a range for each side of the
/// grid's edge, from west to east. Other pieces stay as they are. So
/// does a box that is written in the grid's own labels, which may go round more than once.
pub fn on_the_grid(pieces: Vec<Sel>, labels: &Labels, indices: &Range<u64>) -> Vec<Sel> {
    let grid = Longitudes::of(labels, indices.clone());
    let Some(grid) = grid.filter(|grid| grid.0.is_sorted()) else { return pieces };
    let (least, greatest) = (grid.west(), grid.east());
    // A grid that has both 0 and 360 must not give a box that meridian twice.
    let first_turn = grid.0.iter().copied().filter(|label| *label < turned(least, 1));
    let last_new = first_turn.fold(least, f64::max);
    let selected = |sel: &Sel| LabelSearch { sel, labels, indices: indices.clone() }.run().ok();
    let as_typed: Vec<_> = pieces.iter().filter_map(selected).collect();
    // In `330..360,0..30`, the first piece leaves the meridian on the seam to the second.
    let is_typed_too = |side: &Range<u64>| {
        length(side) == 1 && as_typed.iter().any(|other| other.contains(&side.start))
    };
    let (mut result, mut rest) = (Vec::new(), &pieces[..]);
    while let Some(piece) = rest.first() {
        let (ends, count) =
            leading_box(rest).map_or((None, 1), |(ends, count)| (Some(ends), count));
        let is_in_own_labels = |[(west, _), (east, _)]: &[(f64, i32); 2]| {
            (count == 1 || west > east) && least <= west.min(*east) && west.max(*east) <= greatest
        };
        let side = |turns: i32| {
            let ends = ends.filter(|ends| !is_in_own_labels(ends))?;
            let [west, east] = ends.map(|(end, own)| turned(end, own + turns));
            let [west, east] = [west.max(least), east.min(last_new)].map(|end| end.to_string());
            let wanted = LabelQuery::Between(Some(west), Some(east));
            let side = Sel { dim: piece.dim.clone(), wanted };
            let is_typed_too = is_typed_too(&selected(&side)?);
            (count > 1 || turns == 0 || !is_typed_too).then_some(side)
        };
        let sides: Vec<_> = TURNS.rev().filter_map(side).collect();
        result.extend(if sides.is_empty() { rest[..count].to_vec() } else { sides });
        rest = &rest[count..];
    }
    result
}

/// The box that `pieces` begin with, and how many of them write it. Each of its ends has the turns
/// that put it in order with the other.
fn leading_box(pieces: &[Sel]) -> Option<([(f64, i32); 2], usize)> {
    use LabelQuery::Between;
    match (&pieces.first()?.wanted, pieces.get(1).map(|next| &next.wanted)) {
        (Between(Some(west), Some(east)), _) => {
            Some(([(degrees(west)?, 0), (degrees(east)?, 0)], 1))
        }
        (Between(Some(west), None), Some(Between(None, Some(east)))) => {
            let (west, east) = (degrees(west)?, degrees(east)?);
            let turns = TURNS.into_iter().find(|turns| turned(east, *turns) > west)?;
            Some(([(west, 0), (east, turns)], 2))
        }
        _ => None,
    }
}
