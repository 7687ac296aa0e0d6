//! From labels to indices, by the rules of xarray's `.sel` and `.isel`.

mod longitude;
mod selector;

use std::{cmp::Ordering, ops::Range};

use self::longitude::{ACROSS_THE_SEAM, other_convention};
pub use self::{
    longitude::{is_longitude, on_the_grid},
    selector::{Isel, LabelQuery, Sel},
};

use gridshift_failure::{Flag, Message, message};

use crate::{
    InvalidRequest, Labels, Times,
    index::{bisect, length},
    list,
    schema::FixedPointLabel,
    time::CalendarNanos,
};

/// Those of `indices` whose `labels` are selected by `sel`. An empty selection is refused, and so
/// is one that misses a part of the grid, if the labels `are_longitudes` of another convention.
pub fn by_label(
    sel: &Sel,
    labels: Option<&Labels>,
    indices: Range<u64>,
    are_longitudes: bool,
) -> Result<Range<u64>, InvalidRequest> {
    let labels = labels.ok_or_else(|| {
        let problem = format!("`{}` has no coordinate", sel.dim);
        InvalidRequest::option(
            Flag::Sel.with(sel),
            problem,
            message!["select by index with ", Flag::Isel],
        )
    })?;
    if are_longitudes && let Some((problem, advice)) = other_convention(sel, labels, &indices) {
        return Err(InvalidRequest::option(Flag::Sel.with(sel), problem, advice));
    }
    LabelSearch { sel, labels, indices }.run()
}

/// Those of `all` that `isel` selects, counting from the first. An empty selection is refused.
pub fn by_index(isel: &Isel, all: &Range<u64>) -> Result<Range<u64>, InvalidRequest> {
    let len = length(all);
    let resolve = |index: i64| match u64::try_from(index) {
        Ok(index) => all.start + index.min(len),
        Err(_) => all.start + len.saturating_sub(index.unsigned_abs()),
    };
    let indices = isel.start.map_or(all.start, resolve)..isel.stop.map_or(all.end, resolve);
    if indices.is_empty() {
        let advice = format!("choose START below STOP within 0:{len}");
        return Err(InvalidRequest::option(Flag::Isel.with(isel), "this selects nothing", advice));
    }
    Ok(indices)
}

/// Compares the label at an index with a wanted one. A time compares equal to a date that contains
/// it, such as its year.
type LabelComparison<'a> = Box<dyn Fn(u64) -> Option<Ordering> + 'a>;

/// The search for one selection by label, among some `indices` of a coordinate.
struct LabelSearch<'a> {
    sel: &'a Sel,
    labels: &'a Labels,
    indices: Range<u64>,
}

impl LabelSearch<'_> {
    fn run(&self) -> Result<Range<u64>, InvalidRequest> {
        let (first, last) = match &self.sel.wanted {
            LabelQuery::Label(label) | LabelQuery::List(label) => return self.exactly(label),
            LabelQuery::Nearest(label) => return self.nearest(label).map(|at| at..at + 1),
            LabelQuery::Between(first, last) => (first.as_deref(), last.as_deref()),
        };
        let earlier = self.direction();
        let locate = |label| match earlier {
            Some(earlier) => self.in_order(label, earlier),
            // Unsorted labels have no range. As in pandas, both ends must then exist.
            None => self.exactly(label),
        };
        let start = first.map(locate).transpose()?.map_or(self.indices.start, |at| at.start);
        let end = last.map(locate).transpose()?.map_or(self.indices.end, |at| at.end);
        if start >= end {
            let mut advice = format!("{}: give FIRST..LAST in that order", self.describe_labels());
            if is_longitude(&self.sel.dim, None) {
                advice.extend([". ", ACROSS_THE_SEAM]);
            }
            return Err(self.refuse("this selects nothing", &advice));
        }
        Ok(start..end)
    }

    /// The indices of `label` among sorted labels, by binary search. If it is absent, the range is
    /// empty and lies where it would be. `earlier` is the labels' [`Self::direction`].
    fn in_order(&self, label: &str, earlier: Ordering) -> Result<Range<u64>, InvalidRequest> {
        let compare = self.comparison(label)?;
        let start = bisect(&self.indices, |index| compare(index) == Some(earlier));
        Ok(start..bisect(&self.indices, |index| compare(index) != Some(earlier.reverse())))
    }

    /// The indices of `label`, by linear search. They must exist and be consecutive.
    fn exactly(&self, label: &str) -> Result<Range<u64>, InvalidRequest> {
        let compare = self.comparison(label)?;
        let mut found =
            self.indices.clone().filter(|index| compare(*index) == Some(Ordering::Equal));
        let Some(start) = found.next() else {
            return Err(self.refuse(&format!("there is no label {label}"), self.describe_labels()));
        };
        let end = found.try_fold(start + 1, |end, index| (index == end).then_some(end + 1));
        end.map(|end| start..end).ok_or_else(|| {
            self.refuse(
                &format!("{label} is found in several places"),
                message!["select by index with ", Flag::Isel],
            )
        })
    }

    /// The index of the label that is closest to `label`. A tie goes to the greater, as in pandas.
    fn nearest(&self, label: &str) -> Result<u64, InvalidRequest> {
        let by_difference = |difference: &dyn Fn(u64) -> i128| {
            self.indices.clone().min_by_key(|&index| (difference(index).abs(), -difference(index)))
        };
        let closest =
            match self.labels {
                Labels::Integers(values) => {
                    let wanted = self.quarters(label)?;
                    by_difference(&|index| values.difference(index, wanted))
                }
                Labels::Floats { values, single_precision } => {
                    let number = self.number(label, *single_precision)?;
                    self.indices.clone().min_by(|a, b| {
                        let [a, b] = [a, b].map(|index| values[*index as usize] - number);
                        a.abs().total_cmp(&b.abs()).then(b.total_cmp(&a))
                    })
                }
                Labels::Times(times) => {
                    let instant = self.instants(label, times)?.start;
                    by_difference(&|index| times.instant(index) - instant)
                }
                Labels::Text(values) => {
                    let equal = self.indices.clone().find(|&index| values[index as usize] == label);
                    Some(equal.ok_or_else(|| {
                        self.refuse("text has no nearest", self.describe_labels())
                    })?)
                }
            };
        Ok(closest.unwrap_or(self.indices.start))
    }

    fn quarters(&self, label: &str) -> Result<FixedPointLabel, InvalidRequest> {
        FixedPointLabel::parse(label).ok_or_else(|| self.unreadable(label, "a number"))
    }

    fn number(&self, label: &str, single_precision: bool) -> Result<f64, InvalidRequest> {
        let number = label.parse().ok().filter(|number: &f64| !number.is_nan());
        let number = number.ok_or_else(|| self.unreadable(label, "a number"))?;
        // On a float32 coordinate, 0.1 means the float32 that prints as 0.1.
        Ok(if single_precision { f64::from(number as f32) } else { number })
    }

    fn instants(&self, label: &str, times: &Times) -> Result<Range<CalendarNanos>, InvalidRequest> {
        times.parse(label).ok_or_else(|| {
            self.unreadable(label, "a date of this calendar, written like 2019-01-31T06:00")
        })
    }

    fn unreadable(&self, label: &str, kind: &str) -> InvalidRequest {
        self.refuse(&format!("`{label}` is not {kind}"), self.describe_labels())
    }

    fn comparison<'a>(&'a self, label: &'a str) -> Result<LabelComparison<'a>, InvalidRequest> {
        Ok(match self.labels {
            Labels::Integers(values) => {
                let wanted = self.quarters(label)?;
                Box::new(move |index| Some(values.difference(index, wanted).cmp(&0)))
            }
            Labels::Floats { values, single_precision } => {
                let number = self.number(label, *single_precision)?;
                Box::new(move |index| values[index as usize].partial_cmp(&number))
            }
            Labels::Text(values) => {
                Box::new(|index| Some(values[index as usize].as_str().cmp(label)))
            }
            Labels::Times(times) => {
                let span = self.instants(label, times)?;
                Box::new(move |index| {
                    let instant = times.instant(index);
                    Some(instant.cmp(&instant.clamp(span.start, span.end - 1)))
                })
            }
        })
    }

    /// `Less` if the labels never descend, `Greater` if they never ascend, and `None` if they are
    /// unsorted.
    fn direction(&self) -> Option<Ordering> {
        let step = |index: u64| {
            let at = index as usize;
            match self.labels {
                Labels::Integers(values) => Some(values.get(index - 1).cmp(&values.get(index))),
                Labels::Floats { values, .. } => values[at - 1].partial_cmp(&values[at]),
                Labels::Text(values) => Some(values[at - 1].cmp(&values[at])),
                Labels::Times(times) => Some(times.instant(index - 1).cmp(&times.instant(index))),
            }
        };
        [Ordering::Less, Ordering::Greater].into_iter().find(|direction| {
            let mut steps = (self.indices.start + 1..self.indices.end).map(step);
            steps.all(|step| step.is_some_and(|step| step != direction.reverse()))
        })
    }

    fn describe_labels(&self) -> Message {
        let Range { start, end } = self.indices;
        let show = |index| self.labels.show(index);
        match (self.labels, self.direction()) {
            (Labels::Text(_), _) => {
                format!("its labels are {}", list((start..end).map(show))).into()
            }
            (_, Some(_)) => {
                format!("its labels run from {} to {}", show(start), show(end - 1)).into()
            }
            (_, None) => {
                message!["its labels are out of order, so name ones that exist or use ", Flag::Isel]
            }
        }
    }

    fn refuse(&self, problem: &str, advice: impl Into<Message>) -> InvalidRequest {
        InvalidRequest::option(Flag::Sel.with(self.sel), problem, advice)
    }
}
