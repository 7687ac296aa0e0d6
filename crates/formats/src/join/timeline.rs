//! Ordering files that differ only in time (journals 105 and 1642).

use std::{collections::BTreeMap, sync::Arc};

use gridshift_grid::{FileGap, Labels, RawTimes, Times};

use super::{
    axes::{Joined, JoinedAxis},
    file::{FileCoordinate, Part},
    periods::Periods,
};
use crate::{CatalogQuery, Result, cf::decode::has_duration_units};

/// Consecutive time steps that two files have. Without dates, all of a variable's first axis.
pub(super) struct Overlap<'a> {
    /// The file whose steps are kept and the other, each with the index of the first such step.
    pub sides: [(Part<'a>, u64); 2],
    pub steps: u64,
}

/// Parts that follow each other, each as its number and the number of its first steps that are left out.
pub(super) type Chain = Vec<(usize, u64)>;

/// Files that differ only in time, in as few chains as they allow.
pub(super) struct Timeline {
    /// There are several if the files' times alternate, or if each file is an array of its own.
    pub chains: Vec<Chain>,
    /// The steps that the files have, as ascending indices on the axis of time.
    pub steps: Vec<u64>,
    /// Where each of those steps lies once the chains are put end to end.
    pub order: Vec<u64>,
}

impl<'a> Joined<'a> {
    /// Takes each step from the first of `parts` that has it, and adds the others' to `overlaps`.
    /// Unless files `may_be_chained`, each is a chain by itself, and whole.
    pub(super) fn timeline(
        &self,
        time: &JoinedAxis,
        parts: &[usize],
        may_be_chained: bool,
        query: &CatalogQuery,
        overlaps: &mut Vec<Overlap<'a>>,
    ) -> Result<Timeline> {
        let mut steps: Vec<_> =
            parts.iter().flat_map(|&part| &*time.places[part]).copied().collect();
        steps.sort_unstable();
        steps.dedup();
        let periods = (!query.allows_time_overlaps()).then_some(Periods { joined: self, time });
        let has_all_steps = steps.len() as u64 == time.len;
        let index_of = |&own: &u64| {
            if has_all_steps { own as usize } else { steps.partition_point(|&step| step < own) }
        };
        // For each step: its part and its index there, and its chain and its index there.
        let mut kept = vec![None::<[(usize, u64); 2]>; steps.len()];
        let (mut chains, mut lengths) = (Vec::<Chain>::new(), Vec::new());
        for &part in parts {
            let own: Vec<_> = time.places[part].iter().map(index_of).collect();
            for (index, &step) in (0..).zip(&own) {
                if let Some([(earlier, at), _]) = kept[step] {
                    add_overlap(overlaps, [(self.parts[earlier], at), (self.parts[part], index)]);
                }
            }
            let Some(first) = own.iter().position(|&step| kept[step].is_none()) else { continue };
            let mut free = None;
            for (number, chain) in chains.iter().enumerate() {
                let last = chain[chain.len() - 1].0;
                if time.places[last].last() < time.places[part].get(first) {
                    free = free.or(may_be_chained.then_some(number));
                } else if let Some(periods) = &periods {
                    periods.check_may_alternate([last, part], first as u64)?;
                }
            }
            let chain = free.unwrap_or_else(|| {
                chains.push(Chain::new());
                lengths.push(0);
                chains.len() - 1
            });
            let skipped = if may_be_chained { first } else { 0 };
            chains[chain].push((part, skipped as u64));
            for (index, &step) in (0..).zip(&own).skip(skipped) {
                kept[step].get_or_insert([(part, index), (chain, lengths[chain])]);
                lengths[chain] += 1;
            }
        }
        if let Some(periods) = periods {
            periods.check_are_apart(
                &kept.iter().flatten().map(|[step, _]| *step).collect::<Vec<_>>(),
            )?;
        }
        let mut end = 0;
        let starts: Vec<_> = lengths.iter().map(|len| (end, end += len).0).collect();
        let order = kept.into_iter().flatten().map(|[_, (chain, at)]| starts[chain] + at).collect();
        Ok(Timeline { chains, steps, order })
    }

    /// The steps that are missing between two files, given the joined variable's `coordinates`. Beside
    /// dates, a forecast's lead times and numbers that are called time or year have steps.
    pub(super) fn file_gaps(
        &self,
        coordinates: &BTreeMap<&str, Arc<FileCoordinate>>,
        may_recur: bool,
    ) -> Vec<FileGap> {
        let of_axis = |axis: &JoinedAxis| {
            let labels = coordinates.get(axis.coordinate)?;
            Some(if axis.is_time {
                self.gaps_along(axis, labels.times()?, may_recur)
            } else {
                self.gaps_along(axis, &undated_times(axis.dim, labels)?, may_recur)
            })
        };
        self.axes.iter().filter_map(of_axis).flatten().collect()
    }

    fn gaps_along(&self, time: &JoinedAxis, times: &Times, may_recur: bool) -> Vec<FileGap> {
        let mut in_order: Vec<_> = time.places.iter().enumerate().collect();
        in_order.sort_by_key(|(_, places)| places.first());
        let (mut files, mut latest) = (BTreeMap::new(), in_order[0].0);
        for (part, places) in in_order {
            if time.places[latest].last() < places.first() {
                files.insert(places[0], [latest, part]);
            }
            latest = std::cmp::max_by_key(latest, part, |&part| time.places[part].last());
        }
        let dates = self.parts.iter().filter_map(|part| part.file.coordinate(time.coordinate));
        let rounding = dates.map(|dates| dates.most_rounding_nanos()).max().unwrap_or(0);
        let starts: Vec<_> = files.keys().copied().collect();
        let cell = time.is_time.then(|| Periods { joined: self, time }.longest_cell()).flatten();
        times.file_gaps(time.dim, &starts, (rounding, cell, may_recur), |index| {
            let [earlier, later] = files[&index].map(|part| &self.parts[part].file.address);
            format!("where {earlier} ends and {later} begins")
        })
    }
}

/// The `labels` of `dim` as times since the year 1, if they ascend, and are durations or are called time or year.
fn undated_times(dim: &str, labels: &FileCoordinate) -> Option<Times> {
    let attributes = &labels.coordinate.attributes;
    let units = if has_duration_units(attributes) {
        attributes["units"].as_str()?
    } else {
        ["time", "year"].iter().any(|name| dim.eq_ignore_ascii_case(name)).then_some("seconds")?
    };
    let numbers = match &labels.labels()? {
        Labels::Floats { values, .. } => values.clone(),
        found @ Labels::Integers(all) => (0..found.count()).map(|at| all.get(at) as f64).collect(),
        Labels::Text(_) | Labels::Times(_) => return None,
    };
    let units = format!("{units} since 0001-01-01");
    let times = Times::decode(RawTimes::Floats(numbers), &units, "noleap").ok()?;
    let instants = (0..times.count()).map(|at| times.nanos_since_1970(at));
    instants.is_sorted_by(|earlier, later| earlier < later).then_some(times)
}

/// Notes a time step that two files have, each at its own index.
fn add_overlap<'a>(overlaps: &mut Vec<Overlap<'a>>, sides: [(Part<'a>, u64); 2]) {
    let is_continued = |last: &&mut Overlap| {
        last.sides.iter().zip(&sides).all(|((known, first), (part, index))| {
            known.file.number == part.file.number && first + last.steps == *index
        })
    };
    match overlaps.last_mut().filter(is_continued) {
        Some(last) => last.steps += 1,
        None => overlaps.push(Overlap { sides, steps: 1 }),
    }
}
