//! Sorting the fields of a set of files into variables, each on the axes that cfgrib gives it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use gridshift_grid::index::{product, ravel};
use gridshift_storage::Location;

use super::{
    grid::Grid,
    parameters::{self, Parameter},
    product::{Outline, Product},
    scan::{Contents, Field, Kind},
    zeros::Neighbour,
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
    /// The variable's fields, in the order of their cells.
    pub cells: Vec<Cell>,
    /// The repeated fields whose bytes must be those of the field that is kept, each after that.
    pub repeats: Vec<[Cell; 2]>,
    pub warnings: Vec<String>,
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
type Members = Vec<(u32, u32)>;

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
    /// The variable `name`, whose `members` lie in `files`. The error says why it cannot be read.
    pub fn new(
        name: &str,
        identity: &Identity,
        files: &[File],
        members: &Members,
    ) -> Result<Self, String> {
        let parts = |&(file, at): &(u32, u32)| {
            let (address, Contents { kinds, fields, .. }) = &files[file as usize];
            let field = &fields[at as usize];
            (address, &kinds[field.kind as usize], field)
        };
        let (first_file, first, _) = parts(&members[0]);
        let mut sets = <[BTreeSet<Ordered>; 4]>::default();
        for (file, kind, field) in members.iter().map(parts) {
            kind.grid.as_ref().map_err(|problem| format!("in {file}, {problem}"))?;
            if kind.grid != first.grid
                || kind.product.number.is_some() != first.product.number.is_some()
            {
                let what = if kind.grid == first.grid { "ensembles" } else { "grids" };
                return Err(format!("its {what} differ in {first_file} and {file}"));
            }
            sets.iter_mut()
                .zip(labels(kind, field))
                .for_each(|(set, it)| set.extend(it.map(ordered)));
        }
        let mut axes = sets
            .map(|set| set.into_iter().map(|(_, bits)| f64::from_bits(bits)).collect::<Vec<_>>());
        if product(axes.iter().map(|axis| axis.len().max(1) as u64)) >= MAX_CELLS {
            return Err("its times, steps, levels and members have too many combinations".into());
        }
        check_none_is_zeroed(&axes, files, members)?;
        let descends = identity.level_type.starts_with("isobaricIn");
        let number = |member: &(u32, u32)| {
            let (_, kind, field) = parts(member);
            let places =
                (0..).zip(&axes).zip(labels(kind, field)).filter_map(|((nth, axis), label)| {
                    let (at, len) =
                        (axis.partition_point(|&it| Some(it) < label) as u64, axis.len() as u64);
                    label.map(|_| (if nth == 3 && descends { len - 1 - at } else { at }, len))
                });
            (ravel(places) as u32, *member)
        };
        let mut numbered: Vec<_> = members.iter().map(number).collect();
        numbered.sort_unstable();
        if descends {
            axes[3].reverse();
        }
        let (cells, repeats, warnings) = Default::default();
        let mut variable = Self { grid: first.grid.clone()?, axes, cells, repeats, warnings };
        variable.check_none_is_unreadable(identity, &first.product, files)?;
        variable.place(name, files, &numbered)?;
        Ok(variable)
    }

    /// Fails if a field whose product cannot be read may be one of this variable's, as `own` is.
    fn check_none_is_unreadable(
        &self,
        identity: &Identity,
        own: &Product,
        files: &[File],
    ) -> Result<(), String> {
        let may_be_own = |Outline { level, step_type, other_kind_at }: &Outline| {
            let is_own_level = |(level_type, level): &(String, f64)| {
                *level_type == own.level_type
                    && parameters::of(&Product { level: *level, ..own.clone() })
                        == identity.parameter
            };
            let is_own_time =
                |time| self.axes[1].binary_search_by(|own| own.total_cmp(&time)).is_ok();
            level.as_ref().is_none_or(is_own_level)
                && step_type.as_ref().is_none_or(|step_type| *step_type == own.step_type)
                && !other_kind_at.is_some_and(|time| is_own_time(time as f64))
        };
        for (file, Contents { kinds, .. }) in files {
            for Kind { product, grid, outline } in kinds {
                if product.parameter == own.parameter && outline.as_ref().is_some_and(may_be_own) {
                    grid.as_ref()
                        .map_err(|problem| format!("as to a field in {file}, {problem}"))?;
                }
            }
        }
        Ok(())
    }

    /// Fills each cell with the first of its fields. `numbered` has the cell of each field, in order.
    fn place(
        &mut self,
        name: &str,
        files: &[File],
        numbered: &[(u32, (u32, u32))],
    ) -> Result<(), String> {
        let field = |(file, at): (u32, u32)| &files[file as usize].1.fields[at as usize];
        let cell = |(number, member): (u32, (u32, u32))| Cell {
            number,
            file: member.0,
            bytes: field(member).bytes.clone(),
        };
        // The first and the last time of each file.
        let mut spans = BTreeMap::new();
        for &(_, member) in numbered {
            let time = field(member).timing.0;
            let span = spans.entry(member.0).or_insert((time, time));
            *span = (span.0.min(time), span.1.max(time));
        }
        let continues = |earlier: (i64, i64), later: (i64, i64)| {
            earlier.0 < earlier.1 && earlier.1 == later.0 && later.0 < later.1
        };
        let mut repeated = BTreeSet::new();
        for same in numbered.chunk_by(|a, b| a.0 == b.0) {
            let kept = same[0].1;
            for &(number, other) in &same[1..] {
                let [file, other_file] = [kept, other].map(|(file, _)| &files[file as usize].0);
                if field(other).header_hash != field(kept).header_hash {
                    return Err(format!(
                        "{file} and {other_file} have different products for one time, step and level"
                    ));
                }
                // A model that is restarted may write its last time again, with other values.
                let (ours, theirs) = (spans[&kept.0], spans[&other.0]);
                if !(continues(ours, theirs) || continues(theirs, ours)) {
                    self.repeats.push([cell(same[0]), cell((number, other))]);
                }
                repeated.insert((other_file, file));
            }
            self.cells.push(cell(same[0]));
        }
        let warning =
            |(later, kept)| format!("{later} repeats fields of {name}; those of {kept} are kept");
        self.warnings = repeated.into_iter().take(5).map(warning).collect();
        Ok(())
    }
}

/// Fails if zeros have taken the place of some of a variable's `members`, whose labels are `axes`.
fn check_none_is_zeroed(
    axes: &[Vec<f64>; 4],
    files: &[File],
    members: &Members,
) -> Result<(), String> {
    let field = |&(file, at): &(u32, u32)| {
        let Contents { kinds, fields, .. } = &files[file as usize].1;
        (&kinds[fields[at as usize].kind as usize], &fields[at as usize])
    };
    for (file, (address, Contents { kinds, zero_runs, .. })) in (0..).zip(files) {
        // A file may have lost all its fields of the variable, which those like it then have.
        let is_in_a_like_file = |member: &&(u32, u32)| {
            let theirs = &files[member.0 as usize].1.kinds;
            theirs.iter().any(|kind| kind.product.parameter == kinds[0].product.parameter)
        };
        for run in zero_runs {
            let next = members.partition_point(|member| {
                (member.0, field(member).1.bytes.start) < (file, run.start)
            });
            let beside = &members[next.saturating_sub(1)..members.len().min(next + 1)];
            let neighbour = |member: &(u32, u32)| Neighbour {
                labels: labels(field(member).0, field(member).1),
                is_in_the_same_file: member.0 == file,
                runs: &files[member.0 as usize].1.zero_runs,
            };
            let neighbours: Vec<_> =
                beside.iter().filter(is_in_a_like_file).map(neighbour).collect();
            if run.hides_fields(axes, &neighbours) {
                return Err(format!(
                    "{address} has zeros in place of a message at byte {}: restore the file, or \
                     accept the gap by removing them with grib_copy",
                    run.start
                ));
            }
        }
    }
    Ok(())
}

/// A field's member, time in seconds, step in hours, and level.
fn labels(kind: &Kind, &Field { timing: (time, step), .. }: &Field) -> [Option<f64>; 4] {
    let number = kind.product.number.map(f64::from);
    [number, Some(time as f64), Some(step as f64 / 3600.0), Some(kind.product.level + 0.0)]
}

/// A key that sorts as a float does, and the float's bits.
type Ordered = (i64, u64);

fn ordered(label: f64) -> Ordered {
    let magnitude = label.abs().to_bits() as i64;
    (if label < 0.0 { -magnitude } else { magnitude }, label.to_bits())
}
