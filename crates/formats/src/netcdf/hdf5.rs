//! What the NetCDF library reads in an HDF5 file, where the parser that we use reads otherwise.
//!
//! The structures are in the [HDF5 file format
//! specification](https://support.hdfgroup.org/documentation/hdf5/latest/_f_m_t3.html).

use std::{collections::BTreeSet, fmt::Display};

use hdf5_reader::{Attribute, Dataset, Datatype, Hdf5File, group::Group, storage::Storage};
use netcdf_reader::{
    NcAttrValue, NcAttribute, NcGroup, NcMetadataMode, NcVariable,
    nc4::{attributes::is_internal_attribute, groups::build_group_at_path},
};

/// How the `NAME` of a dimension without a coordinate starts.
const DIMENSION_ONLY: &str = "This is a netCDF dimension but not a netCDF variable";
/// What NetCDF puts before the name of a variable that is named like a dimension which it does not label.
const NOT_A_COORDINATE: &str = "_nc4_non_coord_";
const DATATYPE_MESSAGE: u64 = 0x03;
const CONTINUATION_MESSAGE: u64 = 0x10;
/// The flag of a message that only says where another object's message lies.
const SHARED_MESSAGE: u64 = 0x02;
/// The most blocks of one object's header that are searched. A damaged header may be a loop.
const MAX_HEADER_BLOCKS: usize = 4096;
/// The most groups of one file that are searched. Their links too may be a loop.
const MAX_GROUPS: usize = 64;

/// The group at `path` in `file`, the datasets of its variables, and the groups below it.
///
/// A dimension of a group further up brings its coordinate along, as the CF conventions say (section 2.7).
pub(super) fn group(
    file: &Hdf5File,
    path: &str,
) -> Result<(NcGroup, Vec<Dataset>, Vec<Group>), String> {
    let (mut below, mut datasets) =
        file.root_group().and_then(|root| root.members()).map_err(damaged)?;
    let (mut group, mut reached) = (metadata(file, "", &datasets, 0)?, String::new());
    let mut inherited = Vec::new();
    for name in path.split('/').filter(|name| !name.is_empty()) {
        let Some(inner) = below.iter().find(|inner| own_name(inner.name()) == name) else {
            let names: Vec<_> = below.iter().map(|inner| own_name(inner.name())).collect();
            return Err(format!(
                "it has no group {path}, and the groups in {reached}/ are {names:?}"
            ));
        };
        let (first_own, own);
        (first_own, (below, own)) = (datasets.len(), inner.members().map_err(damaged)?);
        inherited.extend(group.variables.into_iter().filter(NcVariable::is_coordinate_variable));
        inherited.retain(|outer| own.iter().all(|own| own_name(own.name()) != outer.name));
        datasets.extend(own);
        reached = format!("{reached}/{name}");
        group = metadata(file, &reached, &datasets, first_own)?;
    }
    let dims = || group.variables.iter().flat_map(|variable| &variable.dimensions);
    inherited.retain(|outer| dims().any(|dim| dim.name == outer.name));
    group.variables.extend(inherited);
    Ok((group, datasets, below))
}

/// The group at `path`. `datasets` has those of the groups above it, and from `first_own` on its own.
fn metadata(
    file: &Hdf5File,
    path: &str,
    datasets: &[Dataset],
    first_own: usize,
) -> Result<NcGroup, String> {
    let mut group = match build_group_at_path(file, path, NcMetadataMode::Strict, false) {
        Err(error) if error.to_string().to_lowercase().contains("utf-8") => {
            with_any_text(file, path, &datasets[first_own..]).ok_or_else(|| damaged(error))?
        }
        group => group.map_err(damaged)?,
    };
    // The parser names a dimension by its scale's label, and NetCDF by its dataset.
    let scales: BTreeSet<_> = (datasets.iter().filter(|dataset| is_scale(dataset)))
        .map(|scale| {
            let name = own_name(scale.name());
            let label = text(scale, "NAME").filter(|label| !label.starts_with(DIMENSION_ONLY));
            (label.unwrap_or_else(|| name.into()), name)
        })
        .collect();
    for dim in group.variables.iter_mut().flat_map(|variable| &mut variable.dimensions) {
        let mut named = scales.iter().filter(|(label, _)| *label == dim.name);
        match (named.next(), named.next()) {
            (Some((_, name)), None) => dim.name = (*name).into(),
            (Some((label, _)), _) => {
                return Err(format!("several of its dimension scales have the NAME {label:?}"));
            }
            _ => {}
        }
    }
    for variable in &mut group.variables {
        if let Some(name) = variable.name.strip_prefix(NOT_A_COORDINATE) {
            variable.name = name.into();
        }
    }
    Ok(group)
}

/// The name and the rank of each dataset in `groups` and below. A group that cannot be parsed is
/// passed over.
pub(super) fn names_in(mut groups: Vec<Group>) -> BTreeSet<(String, usize)> {
    let mut names = BTreeSet::new();
    for _ in 0..MAX_GROUPS {
        let Some(group) = groups.pop() else { break };
        let (inner, datasets) = group.members().unwrap_or_default();
        groups.extend(inner);
        names.extend(
            datasets.iter().map(|dataset| (own_name(dataset.name()).into(), dataset.shape().len())),
        );
    }
    names
}

/// The last name in the `path` of a dataset or a group.
pub(super) fn own_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or_default()
}

fn text(dataset: &Dataset, attribute: &str) -> Option<String> {
    dataset.attribute(attribute).ok()?.read_string().ok()
}

fn is_scale(dataset: &Dataset) -> bool {
    text(dataset, "CLASS").is_some_and(|class| class == "DIMENSION_SCALE")
}

/// The group at `path`, with the attributes whose text is not UTF-8: NetCDF's characters have no encoding.
/// The parser's lenient mode passes over more than those, so this is `None` if anything else is amiss.
fn with_any_text(file: &Hdf5File, path: &str, datasets: &[Dataset]) -> Option<NcGroup> {
    let mut group = build_group_at_path(file, path, NcMetadataMode::Lossy, false).ok()?;
    add_other_text(&mut group.attributes, &file.group(path).ok()?.attributes().ok()?)?;
    for dataset in datasets {
        if text(dataset, "NAME").is_some_and(|label| label.starts_with(DIMENSION_ONLY)) {
            continue;
        }
        if dataset.ndim() > 0 && !is_scale(dataset) {
            dataset.attribute("DIMENSION_LIST").ok()?;
        }
        let variable = group
            .variables
            .iter_mut()
            .find(|variable| variable.data_offset == dataset.address())?;
        add_other_text(&mut variable.attributes, &dataset.attributes())?;
    }
    Some(group)
}

/// Adds those `stored` attributes that are not among the `parsed`. `None` if one is not text.
fn add_other_text(parsed: &mut Vec<NcAttribute>, stored: &[Attribute]) -> Option<()> {
    for Attribute { name, datatype, raw_data, .. } in stored {
        if !is_internal_attribute(name) && parsed.iter().all(|known| known.name != *name) {
            let text = matches!(datatype, Datatype::String { .. }).then_some(raw_data)?;
            let value = NcAttrValue::Chars(String::from_utf8_lossy(text).into());
            parsed.push(NcAttribute { name: name.clone(), value });
        }
    }
    Some(())
}

/// Whether the numbers of the dataset at `address` use all their bits. The parser does not say, so
/// this finds the datatype message in the dataset's header. `None` if there is none.
pub(super) fn uses_all_bits(file: &dyn Storage, address: u64) -> Option<bool> {
    let number = |at, len| number_at(file, at, len);
    let (mut data, is_shared) = datatype_message(file, address)?;
    if is_shared {
        // A named type is an object of its own.
        let reserved_bytes = if number(data, 1)? == 1 { 6 } else { 0 };
        let named = number(data + 2 + reserved_bytes, 8)?;
        (data, _) = datatype_message(file, named).filter(|(_, is_shared)| !is_shared)?;
    }
    let (offset, precision) = (number(data + 8, 2)?, number(data + 10, 2)?);
    Some(offset == 0 && precision == 8 * number(data + 4, 4)?)
}

fn number_at(file: &dyn Storage, at: u64, len: u64) -> Option<u64> {
    let bytes = file.read_range(at, len as usize).ok()?;
    Some(bytes.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

/// Where the datatype message of the object at `address` has its data, and whether it is shared.
fn datatype_message(file: &dyn Storage, address: u64) -> Option<(u64, bool)> {
    let number = |at, len| number_at(file, at, len);
    let is_version_1 = number(address, 1)? == 1;
    // The widths of a message's type and of all that stands before its data, and the first block.
    let (type_bytes, prefix_bytes, first) = if is_version_1 {
        (2, 8, (address + 16, number(address + 8, 4)?))
    } else {
        let flags = number(address + 5, 1)?;
        let has = |bit: u64| u64::from(flags & bit != 0);
        let (at, width) = (address + 6 + 16 * has(0x20) + 4 * has(0x10), 1 << (flags & 3));
        (1, 4 + 2 * has(0x04), (at + width, number(at, width)?))
    };
    let mut blocks = vec![first];
    for next in 0..MAX_HEADER_BLOCKS {
        let (mut at, len) = *blocks.get(next)?;
        let end = at.checked_add(len)?.min(file.len());
        while at.checked_add(prefix_bytes)? <= end {
            let data = at + prefix_bytes;
            match number(at, type_bytes)? {
                DATATYPE_MESSAGE => {
                    return Some((data, number(at + type_bytes + 2, 1)? & SHARED_MESSAGE != 0));
                }
                CONTINUATION_MESSAGE => {
                    // A block of version 2 lies between a signature and a checksum.
                    let margin = if is_version_1 { 0 } else { 4 };
                    let start = number(data, 8)?.checked_add(margin)?;
                    blocks.push((start, number(data + 8, 8)?.checked_sub(2 * margin)?));
                }
                _ => {}
            }
            at = data + number(at + type_bytes, 2)?;
        }
    }
    None
}

pub(super) fn damaged(error: impl Display) -> String {
    format!("it is truncated, corrupt or not NetCDF ({error})")
}
