//! Sorting the fields of a set of files into variables, each on the axes that cfgrib gives it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridshift_grid::index::{product, ravel, unravel};
use gridshift_storage::Location;

use super::{
    grid::Grid,
    parameters::{self, Parameter},
    product::{Outline, Product, date},
    scan::{Contents, Field, Kind},
};

/// A variable whose axes have more combinations is refused. Its fields cannot belong together.
const MAX_CELLS: u64 = 1 << 32;

/// One file's address and fields.
pub(super) type File = (Location, Contents);

/// What tells one variable from another.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Identity {
    pub parameter: Parameter,
    pub level_type: String,
    pub step_type: String,
}

/// The fields of one variable.
pub(super) struct Variable {
    pub grid: Grid,
    /// The labels of the members, times, steps and levels. There may be no members.
    pub axes: [Vec<f64>; 4],
    /// Whether the times are valid times, so that the steps mean nothing.
    pub is_by_valid_time: bool,
    /// The variable's fields, in the order of their cells.
    pub cells: Vec<Cell>,
    /// The repeated fields whose bytes must be those of the field that is kept, each after that.
    pub repeats: Vec<[Cell; 2]>,
}

/// Where the field with one combination of labels lies.
#[derive(Clone)]
pub(super) struct Cell {
    /// The number of the combination, in C order.
    pub number: u32,
    pub file: u32,
    pub bytes: Range<u64>,
}

/// The fields of a variable, each as the number of its file and its number there.
pub(super) type Members = Vec<(u32, u32)>;

/// The field that is one of some [`Members`], and its kind.
pub(super) fn field_of(files: &[File], (file, at): (u32, u32)) -> (&Kind, &Field) {
    let Contents { kinds, fields, .. } = &files[file as usize].1;
    (&kinds[fields[at as usize].kind as usize], &fields[at as usize])
}

/// The variables in `files`, by their names. Where cfgrib would need a filter to tell two apart,
/// their names end in their types of level, and if need be of step.
pub(super) fn group(files: &[File]) -> BTreeMap<String, (Identity, Members)> {
    let (mut numbers, mut members) = (BTreeMap::new(), Vec::<Members>::new());
    for (file, (_, Contents { kinds, fields, .. })) in (0..).zip(files) {
        let number = |Kind { product, .. }: &Kind| {
            let (level_type, step_type) = (product.level_type.clone(), product.step_type.clone());
            let identity = Identity { parameter: parameters::of(product), level_type, step_type };
            let next = numbers.len();
            *numbers.entry(identity).or_insert(next)
        };
        let variables: Vec<_> = kinds.iter().map(number).collect();
        members.resize(numbers.len(), Vec::new());
        for (at, field) in (0..).zip(fields) {
            members[variables[field.kind as usize]].push((file, at));
        }
    }
    let names =
        |(Identity { parameter: Parameter { name, .. }, level_type, step_type }, number)| {
            let level = format!("{name}_{level_type}");
            let step = format!("{level}_{step_type}");
            [name, level, step.clone(), format!("{step}_{number}")]
        };
    let mut uses = BTreeMap::<String, u32>::new();
    numbers
        .clone()
        .into_iter()
        .flat_map(names)
        .for_each(|name| *uses.entry(name).or_default() += 1);
    let variables = numbers.into_iter().filter_map(|(identity, number)| {
        let name = names((identity.clone(), number)).into_iter().find(|name| uses[name] == 1)?;
        Some((name, (identity, std::mem::take(&mut members[number]))))
    });
    variables.collect()
}

impl Variable {
    /// The variable whose `members` lie in `files`. The error says why it cannot be read.
    pub fn new(identity: &Identity, files: &[File], members: &Members) -> Result<Self, String> {
        let parts = |member: &(u32, u32)| {
            let (kind, field) = field_of(files, *member);
            (&files[member.0 as usize].0, kind, field)
        };
        let (first_file, first, _) = parts(&members[0]);
        // ECMWF calls a lone analysis or forecast member 0 in edition 1, and no member in edition 2.
        let kinds = || members.iter().map(|member| parts(member).1);
        let is_lone = kinds().any(|kind| kind.product.number.is_none())
            && kinds().all(|kind| kind.product.number.is_none_or(|n| (kind.edition, n) == (1, 0)));
        let labels = |kind: &Kind, &Field { timing: (time, step), .. }: &Field| {
            let number = kind.product.number.filter(|_| !is_lone).map(f64::from);
            [number, Some(time as f64), Some(step as f64 / 3600.0), Some(kind.product.level + 0.0)]
        };
        let mut sets = <[BTreeSet<Ordered>; 4]>::default();
        let grid_of = |member: &(u32, u32)| match parts(member) {
            (_, Kind { grid: Ok(grid), .. }, _) => Ok(&files[member.0 as usize].1.grids[*grid]),
            (file, Kind { grid: Err(problem), .. }, _) => Err(format!("in {file}, {problem}")),
        };
        let (grid, mut last) = (grid_of(&members[0])?, None);
        for member in members {
            let ((file, kind, field), own) = (parts(member), grid_of(member)?);
            // A reduced grid is long, so each file's is compared once.
            let has_same_grid =
                last.replace(own).is_some_and(|last| std::ptr::eq(last, own)) || own == grid;
            if !has_same_grid
                || !is_lone && kind.product.number.is_some() != first.product.number.is_some()
            {
                let what = if has_same_grid { "ensembles" } else { "grids" };
                return Err(format!("its {what} differ in {first_file} and {file}"));
            }
            sets.iter_mut()
                .zip(labels(kind, field))
                .for_each(|(set, label)| set.extend(label.map(ordered)));
        }
        let mut axes = sets
            .map(|set| set.into_iter().map(|(_, bits)| f64::from_bits(bits)).collect::<Vec<_>>());
        if product(axes.iter().map(|axis| axis.len().max(1) as u64)) >= MAX_CELLS {
            return Err("its times, steps, levels and members have too many combinations".into());
        }
        let descends = identity.level_type.starts_with("isobaricIn");
        let number = |member: &(u32, u32)| {
            let (_, kind, field) = parts(member);
            let places =
                (0..).zip(&axes).zip(labels(kind, field)).filter_map(|((nth, axis), label)| {
                    let (at, len) = (
                        axis.partition_point(|&listed| Some(listed) < label) as u64,
                        axis.len() as u64,
                    );
                    label.map(|_| (if nth == 3 && descends { len - 1 - at } else { at }, len))
                });
            (ravel(places) as u32, *member)
        };
        let mut numbered: Vec<_> = members.iter().map(number).collect();
        numbered.sort_unstable();
        if descends {
            axes[3].reverse();
        }
        let (cells, repeats) = Default::default();
        let mut variable =
            Self { grid: grid.clone(), axes, is_by_valid_time: false, cells, repeats };
        variable.check_none_is_unreadable(identity, &first.product, files)?;
        variable.place(files, &numbered)?;
        Ok(variable)
    }

    /// The time and the step of the field in `cell`, for a message.
    pub fn timing_of(&self, cell: &Cell) -> String {
        let index =
            unravel(cell.number.into(), self.axes.iter().map(|axis| axis.len().max(1) as u64));
        let [time, step] = [1, 2].map(|nth| self.axes[nth][index[nth] as usize]);
        format!("{}, step {step} h", date(time as i64))
    }

    /// The same variable along its valid times, as with cfgrib's `time_dims=["valid_time"]`. A field that
    /// is lost keeps its place, and so is still missed.
    pub fn by_valid_time(mut self) -> Result<Self, String> {
        let (is_outside, [_, times, steps, levels]) = (self.cells_outside_period(), &self.axes);
        let all: Vec<_> = times
            .iter()
            .flat_map(|time| steps.iter().map(move |step| time + step * 3600.0))
            .collect();
        let inside =
            (0..).zip(&all).filter(|(forecast, _)| !is_outside(forecast * levels.len() as u64));
        let mut valid: Vec<_> = inside.map(|(_, &time)| time).collect();
        valid.sort_by(f64::total_cmp);
        if let Some(pair) = valid.windows(2).find(|pair| pair[0] >= pair[1]) {
            let date = date(pair[0] as i64);
            return Err(format!(
                "two of its forecasts have one valid_time, {date}: use time and step"
            ));
        }
        for cell in self.cells.iter_mut().chain(self.repeats.as_flattened_mut()) {
            let (outer, level) =
                (cell.number as usize / levels.len(), cell.number as usize % levels.len());
            let at = valid.partition_point(|&time| time < all[outer % all.len()]);
            cell.number = ((outer / all.len() * valid.len() + at) * levels.len() + level) as u32;
        }
        self.cells.sort_by_key(|cell| cell.number);
        (self.axes[1], self.axes[2], self.is_by_valid_time) = (valid, vec![0.0], true);
        Ok(self)
    }

    /// The cells without a field that lie before the first valid time or after the last, if forecasts
    /// follow each other without overlapping. ERA5's first and last forecasts are cut like that, and
    /// nothing is lost there (journal 1644).
    pub fn cells_outside_period(&self) -> impl Fn(u64) -> bool + Send + Sync + use<> {
        let [_, times, steps, levels] = self.axes.clone();
        let span_s = (steps[steps.len() - 1] - steps[0]) * 3600.0;
        let are_consecutive = times.windows(2).all(|pair| pair[0] + span_s < pair[1]);
        let valid_time = move |cell: u64| {
            let forecast = cell as usize / levels.len();
            times[forecast / steps.len() % times.len()] + steps[forecast % steps.len()] * 3600.0
        };
        let all = || self.cells.iter().map(|cell| valid_time(cell.number.into()));
        let period = all().fold(f64::INFINITY, f64::min)..=all().fold(f64::NEG_INFINITY, f64::max);
        move |cell| are_consecutive && !period.contains(&valid_time(cell))
    }

    /// Fails if a field whose product cannot be read may be one of this variable's, as `own` is.
    fn check_none_is_unreadable(
        &self,
        identity: &Identity,
        own: &Product,
        files: &[File],
    ) -> Result<(), String> {
        let may_be_own = |Outline { level, step_type, other_kind_at }: &Outline, keys| {
            let is_own_level = |(level_type, _): &(String, f64)| {
                *level_type == own.level_type
                    && parameters::of(&Product { keys: own.keys.at_level_of(keys), ..own.clone() })
                        == identity.parameter
            };
            let is_own_time =
                |time| self.axes[1].binary_search_by(|own| own.total_cmp(&time)).is_ok();
            level.as_ref().is_none_or(is_own_level)
                && step_type.as_ref().is_none_or(|step_type| *step_type == own.step_type)
                && !other_kind_at.is_some_and(|time| is_own_time(time as f64))
        };
        for (file, Contents { kinds, .. }) in files {
            for Kind { product, grid, outline, .. } in kinds {
                if product.parameter == own.parameter
                    && outline.as_ref().is_some_and(|outline| may_be_own(outline, &product.keys))
                {
                    grid.as_ref()
                        .map_err(|problem| format!("as to a field in {file}, {problem}"))?;
                }
            }
        }
        Ok(())
    }

    /// Fills each cell with the first of its fields. `numbered` has the cell of each field, in order.
    fn place(&mut self, files: &[File], numbered: &[(u32, (u32, u32))]) -> Result<(), String> {
        let field = |member| field_of(files, member).1;
        let cell = |(number, member): (u32, (u32, u32))| Cell {
            number,
            file: member.0,
            bytes: field(member).bytes.clone(),
        };
        for same in numbered.chunk_by(|a, b| a.0 == b.0) {
            let kept = same[0].1;
            for &(number, other) in &same[1..] {
                let [file, other_file] = [kept, other].map(|(file, _)| &files[file as usize].0);
                if field(other).header_hash != field(kept).header_hash {
                    return Err(format!(
                        "{file} and {other_file} have different products for one time, step and level"
                    ));
                }
                self.repeats.push([cell(same[0]), cell((number, other))]);
            }
            self.cells.push(cell(same[0]));
        }
        Ok(())
    }
}

/// A key that sorts as a float does, and the float's bits.
type Ordered = (i64, u64);

fn ordered(label: f64) -> Ordered {
    let magnitude = label.abs().to_bits() as i64;
    (if label < 0.0 { -magnitude } else { magnitude }, label.to_bits())
}
