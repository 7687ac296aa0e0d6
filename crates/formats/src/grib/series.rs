//! Refusing a variable whose series is shorter than its files suggest (journal 1142).

use std::collections::{BTreeMap, BTreeSet};

use super::{
    parameters::is_aloft,
    product::date,
    variable::{File, Identity, Members, field_of},
};
use crate::{
    Result, SourceError,
    files::{Step, Steps},
};

/// The labels at which one variable has fields, whether or not those can be read.
struct Series<'a> {
    identity: &'a Identity,
    members: Steps,
    times: Steps,
    valid_times: Steps,
    forecast_steps: Steps,
    /// The reference times, each with a file that has it.
    dates: BTreeMap<i64, usize>,
    editions: BTreeSet<u8>,
}

/// Fails if one of the variables that `is_needed` lacks fields that the others show it should have.
pub(super) fn check_are_whole(
    files: &[File],
    variables: &BTreeMap<String, (Identity, Members)>,
    is_needed: impl Fn(&str) -> bool,
) -> Result<()> {
    if variables.len() < 2 || !variables.keys().any(|name| is_needed(name)) {
        return Ok(());
    }
    let all: Vec<_> = (variables.iter())
        .map(|(name, (identity, members))| (name, Series::new(identity, files, members)))
        .collect();
    for (name, own) in all.iter().filter(|(name, _)| is_needed(name)) {
        for (other_name, other) in all.iter().filter(|(other_name, _)| other_name != name) {
            if let Some((time, file)) = own.continued_in_another_edition(other) {
                let address = &files[file].0;
                let problem = format!(
                    "{name} may go on as {other_name} in {address}, which has {} in the other \
                     edition of GRIB, and the two cannot be joined. Convert the files to one \
                     edition with grib_set, or read each edition by itself",
                    date(time)
                );
                return Err(SourceError::file_set(address, problem));
            }
            if let Some((label, file)) = own.missing(other) {
                let address = &files[file].0;
                let problem =
                    format!("{name} is missing at {label}, where {address} has {other_name}");
                return Err(SourceError::file_set(address, problem));
            }
        }
    }
    Ok(())
}

impl<'a> Series<'a> {
    fn new(identity: &'a Identity, files: &[File], members: &Members) -> Self {
        let fields = members.iter().map(|member| (member.0 as usize, field_of(files, *member)));
        // A field whose product cannot be read has no labels.
        let fields = fields.filter(|(_, (kind, _))| kind.outline.is_none());
        let step = |label: i64, file| Step { label: label.into(), file };
        Self {
            identity,
            members: (fields.clone())
                .filter_map(|(file, (kind, _))| Some(step(kind.product.number?.into(), file)))
                .collect(),
            times: fields.clone().map(|(file, (_, field))| step(field.timing.0, file)).collect(),
            valid_times: fields
                .clone()
                .map(|(file, (_, field))| step(field.timing.0.saturating_add(field.timing.1), file))
                .collect(),
            forecast_steps: (fields.clone())
                .map(|(file, (_, field))| step(field.timing.1, file))
                .collect(),
            dates: fields.clone().map(|(file, (_, field))| (field.timing.0, file)).collect(),
            editions: fields.map(|(_, (kind, _))| kind.edition).collect(),
        }
    }

    /// A label at which `other` has a field and this variable should too, and the field's file.
    fn missing(&self, other: &Self) -> Option<(String, usize)> {
        // With one label, a time or a member is no dimension: a land mask is stored like that.
        let time = self.times.missing(&other.times).filter(|_| self.dates.len() > 1);
        // The first hours of a day's accumulations belong to a forecast of the day before.
        let is_analysis =
            self.forecast_steps.len() == 1 && self.identity.step_type != other.identity.step_type;
        let time =
            time.filter(|_| !is_analysis || self.valid_times.missing(&other.valid_times).is_some());
        let member = self.members.missing(&other.members).filter(|_| self.members.len() > 1);
        // A forecast's first file has no accumulations, so only a gap counts among the steps.
        let step = self.forecast_steps.missing_in_a_gap(&other.forecast_steps);
        (time.map(|at| (date(at.label as i64), at.file)))
            .or_else(|| member.map(|at| (format!("member {}", at.label), at.file)))
            .or_else(|| step.map(|at| (format!("step {} h", at.label as f64 / 3600.0), at.file)))
    }

    /// A time that only `other` has, and its file, if `other` may be this variable in the other
    /// edition. The editions number parameters and describe levels differently.
    fn continued_in_another_edition(&self, other: &Self) -> Option<(i64, usize)> {
        let (ours, theirs) = (self.identity, other.identity);
        let overlaps = || other.dates.keys().any(|time| self.dates.contains_key(time));
        // ecCodes has two names for some parameters, such as `mx2t` and `mx2t3`.
        let may_be_one_parameter = ours.parameter.name == theirs.parameter.name
            || !overlaps()
            || !ours.parameter.is_named()
            || !theirs.parameter.is_named();
        let may_be_one_level = ours.level_type == theirs.level_type
            || !is_aloft(&ours.level_type) && !is_aloft(&theirs.level_type);
        if !(self.editions.is_disjoint(&other.editions) && may_be_one_parameter && may_be_one_level)
        {
            return None;
        }
        // Analyses and accumulations of one period have different reference times.
        if ours.step_type != theirs.step_type && overlaps() {
            return None;
        }
        let mut dates = other.dates.iter().map(|(&time, &file)| (time, file));
        dates.find(|(time, _)| !self.dates.contains_key(time))
    }
}
