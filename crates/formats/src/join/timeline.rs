//! Ordering files that differ only in time (journals 105 and 1642).

use super::{
    axes::{Joined, JoinedAxis},
    file::{DataFile, Part},
};
use crate::Result;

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
        overlaps: &mut Vec<Overlap<'a>>,
    ) -> Result<Timeline> {
        let mut steps: Vec<_> =
            parts.iter().flat_map(|&part| &*time.places[part]).copied().collect();
        steps.sort_unstable();
        steps.dedup();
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
                } else {
                    self.check_may_alternate(time, [last, part], first as u64)?;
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
        self.check_periods_differ(time, kept.iter().flatten().map(|[(part, _), _]| *part))?;
        let mut end = 0;
        let starts: Vec<_> = lengths.iter().map(|len| (end, end += len).0).collect();
        let order = kept.into_iter().flatten().map(|[_, (chain, at)]| starts[chain] + at).collect();
        Ok(Timeline { chains, steps, order })
    }

    /// Fails if two files of one step follow each other among `parts`, and their bounds give them one period.
    fn check_periods_differ(
        &self,
        time: &JoinedAxis,
        parts: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let mut last = None;
        for part in parts.filter(|&part| time.places[part].len() == 1) {
            let file = self.parts[part].file;
            // Some programs copy one pair of bounds into every file.
            let period = first_period(file, time).filter(|[start, end]| {
                let stamps = file.coordinate(time.coordinate).map(|dates| dates.instants());
                stamps
                    .is_some_and(|stamps| stamps.iter().all(|stamp| (start..=end).contains(&stamp)))
            });
            if let Some((earlier, _)) = last.filter(|&(_, known)| Some(known) == period) {
                let difference =
                    "by their bounds they cover the same period, with other time stamps";
                return Err(self.conflict([earlier, part], difference));
            }
            last = period.map(|period| (part, period));
        }
        Ok(())
    }

    /// Fails unless two parts whose times alternate are of one series: they are as frequent, as the
    /// files of two hours of the day are, or one fills gaps of the other. Daily and monthly means are
    /// neither. Two that are as frequent must also say that they are no means of the same periods (journal 1741).
    /// Only the second part has its step `first`.
    fn check_may_alternate(&self, time: &JoinedAxis, pair: [usize; 2], first: u64) -> Result<()> {
        let files = pair.map(|part| self.parts[part].file);
        let dates =
            files.map(|file| file.coordinate(time.coordinate).expect("its dates were read"));
        let shortest = |all: &[i128]| all.windows(2).map(|pair| pair[1] - pair[0]).min();
        let [ours, theirs] = dates.map(|dates| dates.instants());
        let mut both = [&ours[..], &theirs].concat();
        both.sort_unstable();
        both.dedup();
        let [ours, theirs, both] = [ours, theirs, both].map(|all| shortest(&all));
        let stated_period =
            |side: usize| first_period(files[side], time).map(|[start, end]| end - start);
        // Two means of a day are not 12 hours apart.
        let is_too_long = |side: usize| {
            let is_period = is_over_periods(self.parts[pair[side]], time);
            stated_period(side).or(ours.into_iter().chain(theirs).min().filter(|_| is_period))
                > both
        };
        let is_told_apart = |side: usize| {
            stated_period(side).is_some() || is_at_instants(self.parts[pair[side]], time, ours)
        };
        let fills_gaps = both == ours || both == theirs;
        let reason = if ours != theirs && !fills_gaps {
            "they are not of one frequency"
        } else if is_too_long(0) || is_too_long(1) {
            "by their bounds or cell_methods they cover the same periods"
        } else if fills_gaps || is_told_apart(0) && is_told_apart(1) {
            return Ok(());
        } else {
            "no bounds or cell_methods tell whether they are one series, or means of the same periods \
             with other time stamps. If they are one series, give a source of each to gridshift.concat, \
             and sortby time"
        };
        let date = dates[1].times().expect("its dates were read").label(first);
        let difference =
            format!("their times overlap, but only the second has {date}, and {reason}");
        Err(self.conflict(pair, &difference))
    }
}

/// The bounds of the first time step of `file`, if it has any.
fn first_period(file: &DataFile, time: &JoinedAxis) -> Option<[i128; 2]> {
    let name = file.coordinate(time.coordinate)?.coordinate.attributes.get("bounds")?;
    file.coordinate(name.as_str()?)?.instants().first_chunk().copied()
}

/// Whether `cell_methods` says that each value of `part` stands for a period, as a mean or a sum does.
fn is_over_periods(part: Part, time: &JoinedAxis) -> bool {
    method_along(part, time).is_some_and(|method| method != "point")
}

/// Whether the file says that the times of `part`, which lie `step_nanos` apart, are instants. The valid time
/// of an analysis or a forecast is one. Monthly means keep that name, so it counts only for steps up to a day.
fn is_at_instants(part: Part, time: &JoinedAxis, step_nanos: Option<i128>) -> bool {
    const DAY_NANOS: i128 = 86_400_000_000_000;
    let is_grib_instant =
        part.variable.attributes.get("GRIB_stepType").is_some_and(|kind| kind == "instant");
    method_along(part, time) == Some("point")
        || (time.coordinate == "valid_time" || is_grib_instant) && step_nanos <= Some(DAY_NANOS)
}

/// The first method that the `cell_methods` of `part` name for its time.
fn method_along<'a>(part: Part<'a>, time: &JoinedAxis) -> Option<&'a str> {
    let methods = part.variable.attributes.get("cell_methods").and_then(serde_json::Value::as_str);
    let is_time = |name: &str| ["time", time.dim, time.coordinate].contains(&name);
    (methods.unwrap_or_default().split_whitespace())
        .skip_while(|word| !word.strip_suffix(':').is_some_and(is_time))
        .find(|word| !word.ends_with(':'))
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
