//! The seams of a concatenation whose parts come from several sources (journal 3840).
//!
//! The Python package knows which sources each part is made of. It asks here which steps are missing
//! between them, and writes the answer into the [`Concat`](super::operator::Concat).

use gridshift_grid::{FileGap, InvalidRequest, Labels, RawTimes, Times, select};
use serde::{Deserialize, Serialize};

use super::operator::{Select, Selection, Selector};

/// Steps that are missing between two parts of a concatenation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeamGap {
    /// The [`FileGap::dates`], in microseconds since 1970.
    pub microseconds: [i64; 4],
    /// The name of their calendar.
    pub calendar: String,
    /// Where the gap lies, in words.
    pub place: String,
}

impl SeamGap {
    /// The same gap, as the planner takes it.
    pub fn along(&self, dim: &str) -> Result<FileGap, InvalidRequest> {
        let raw = RawTimes::Ints(self.microseconds.into());
        let dates = Times::decode(raw, "microseconds since 1970-01-01", &self.calendar)?;
        Ok(FileGap { dates, place: self.place.clone(), dim: dim.into(), index: 0 })
    }
}

/// Sources that are meant to be one series.
#[derive(Deserialize)]
pub struct Seams {
    files: Vec<DatedFile>,
    calendar: String,
    /// The longest time that a step stands for, if the bounds of all are known.
    #[serde(default)]
    cell_microseconds: Option<i64>,
    may_recur: bool,
}

#[derive(Deserialize)]
struct DatedFile {
    name: String,
    /// The number of the concatenation's part that reads the file.
    part: usize,
    times: RawTimes,
    units: String,
    /// The selections by label that the part makes along time.
    selections: Vec<Selector>,
}

impl DatedFile {
    /// Whether the user has selected dates of this file, and none of those that `gap` lacks.
    fn leaves_out(&self, gap: &FileGap) -> bool {
        let labels = Labels::Times(gap.dates.clone());
        self.selections.iter().any(|by| match Select::new(0, &gap.dim, by.clone()).selection() {
            Selection::ByLabel(sel) => !select::by_label(&sel, Some(&labels), 0..4, false)
                .is_ok_and(|selected| selected.contains(&1) || selected.contains(&2)),
            Selection::ByIndex(_) => false,
        })
    }
}

impl Seams {
    /// The gaps between two parts, but for those that the selections on both sides leave out.
    pub fn gaps(&self) -> Result<Vec<SeamGap>, InvalidRequest> {
        let decode =
            |file: &DatedFile| Times::decode(file.times.clone(), &file.units, &self.calendar);
        let times: Vec<_> = self.files.iter().map(decode).collect::<Result<_, _>>()?;
        let cell = self.cell_microseconds.map(|length| i128::from(length) * 1000);
        let gaps = Times::gaps_between(&times, cell, self.may_recur).into_iter().filter_map(
            |(gap, beside)| {
                let [earlier, later] = beside.map(|number| &self.files[number]);
                let is_chosen = earlier.leaves_out(&gap) && later.leaves_out(&gap);
                (earlier.part != later.part && !is_chosen).then(|| SeamGap {
                    microseconds: [0, 1, 2, 3]
                        .map(|at| (gap.dates.nanos_since_1970(at) / 1000) as i64),
                    calendar: self.calendar.clone(),
                    place: format!("where {} ends and {} begins", earlier.name, later.name),
                })
            },
        );
        Ok(gaps.collect())
    }
}
