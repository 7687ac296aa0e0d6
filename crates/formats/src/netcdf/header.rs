//! The variables of one file, and where their values lie. Only this module and `hdf5.rs` use the
//! NetCDF and HDF5 libraries' parsers, which are pure Rust.
//!
//! The formats are in the [NetCDF user's
//! guide](https://docs.unidata.ucar.edu/nug/current/file_format_specifications.html).

use std::{collections::BTreeSet, sync::Arc};

use gridshift_grid::Dtype;
use hdf5_reader::{
    ByteOrder, Dataset, Datatype, Hdf5File,
    messages::{HdfMessage, filter_pipeline::FilterDescription, layout::DataLayout},
    storage::{DynStorage, Storage, StorageBuffer},
};
use netcdf_reader::{
    NcAttribute, NcFormat, NcType, NcVariable,
    classic::{ClassicFile, data::compute_record_stride},
};
use serde::{Deserialize, Serialize};

use super::hdf5::{self, damaged};
use crate::{
    cf::{decode::bits_of, scalar::StoredNumber},
    references::{ChunkIndex, Filter, StoredArray},
};

const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";
/// HDF5's address of what has not been allocated.
const UNDEFINED_ADDRESS: u64 = u64::MAX;
/// The library writes a classic file through a buffer of at least this size.
const MIN_BUFFER_BYTES: u64 = 4096;
/// So many bytes that repeat a part of the header show that they were left by its buffer.
const COMPARED_REST_BYTES: usize = 32;
/// With fewer bytes that are not zero, a record could repeat a part of the header by chance.
const MIN_NONZERO_REST_BYTES: usize = 8;
/// A time that is at most so many steps after the last counted one shows a record that was not counted.
const MAX_STEPS_TO_NEXT_TIME: f64 = 1000.0;
/// What is taken for the step of a file that counts only one record: 116 days in seconds.
const MAX_FIRST_STEP: f64 = 1e7;
/// A classic header is not read further than this for the sake of one attribute.
const MAX_CLASSIC_HEADER_BYTES: u64 = 16 << 20;
/// A variable of strings with more elements is not read.
const MAX_STRINGS: u64 = 1 << 20;
/// The NetCDF library pads an HDF5 file that it makes in memory to a multiple of this length.
const IN_MEMORY_BLOCK_BYTES: u64 = 64 << 10;
/// What the last [`RESULT_TRAILER_BYTES`] of a result begin with (`python/gridshift/netcdf/trailer.py`).
const RESULT_MAGIC: &[u8] = b"gridshift result";
const RESULT_TRAILER_BYTES: u64 = 52;
/// What follows [`RESULT_MAGIC`] since Gridshift 0.7.0.
const RESULT_HAS_ORIGIN: &[u8] = b"gridshift origin as JSON";

/// One group of a file.
pub(super) struct Header {
    pub attributes: Vec<NcAttribute>,
    /// Each variable with its values, or with the reason why they cannot be read.
    pub variables: Vec<(NcVariable, Result<Contents, String>)>,
    /// The name and the number of dimensions of each variable in the groups below it.
    pub in_groups: BTreeSet<(String, usize)>,
    pub notes: Notes,
}

/// What is known of a file apart from its arrays.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Notes {
    /// The names of the groups directly below the one that is read.
    pub groups: Vec<String>,
    /// How many bytes follow all that the header describes, if they could hold a record or are a part of one.
    pub extra_bytes: Option<u64>,
    /// Whether a release of Gridshift with known wrong answers wrote the file.
    pub is_old_result: bool,
}

/// The values of a variable, or where they lie.
#[derive(Clone)]
pub(super) enum Contents {
    /// Numbers, or characters as `uint8`. A scalar has one axis of length 1.
    Stored(StoredArray),
    /// Numbers that lie in the header itself, in native byte order (HDF5's compact layout).
    Inline(Vec<u8>),
    Strings(Vec<String>),
}

/// Parses a `group` of a file of any NetCDF format.
pub(super) fn parse(file: &DynStorage, group: &str) -> Result<Header, String> {
    let signature = file.read_range(0, file.len().min(8) as usize).map_err(damaged)?;
    match &*signature {
        HDF5_SIGNATURE => hdf5(file, group),
        [b'C', b'D', b'F', ..] if !group.is_empty() => Err(format!("it has no group {group}")),
        [b'C', b'D', b'F', 1, ..] => classic(file, NcFormat::Classic),
        [b'C', b'D', b'F', 2, ..] => classic(file, NcFormat::Offset64),
        [b'C', b'D', b'F', 5, ..] => classic(file, NcFormat::Cdf5),
        [b'G', b'R', b'I', b'B', ..] => {
            Err("it is a GRIB file, among NetCDF files or named like one".into())
        }
        _ => Err("it does not start as a NetCDF file does".into()),
    }
}

/// The type of a variable's elements, if they are numbers or characters.
pub(super) fn element_type(variable: &NcVariable) -> Option<Dtype> {
    Some(match variable.dtype {
        NcType::Byte => Dtype::I8,
        NcType::Short => Dtype::I16,
        NcType::Int => Dtype::I32,
        NcType::Int64 => Dtype::I64,
        NcType::UByte | NcType::Char => Dtype::U8,
        NcType::UShort => Dtype::U16,
        NcType::UInt => Dtype::U32,
        NcType::UInt64 => Dtype::U64,
        NcType::Float => Dtype::F32,
        NcType::Double => Dtype::F64,
        _ => return None,
    })
}

/// The bits that the NetCDF library stores for an unwritten element, unless told otherwise.
pub(super) fn default_fill(dtype: Dtype) -> u64 {
    match dtype {
        Dtype::F32 => 0x7cf0_0000,
        Dtype::F64 => 0x479e_0000_0000_0000,
        Dtype::I8 => 0x81,
        Dtype::I16 => 0x8001,
        Dtype::I32 => 0x8000_0001,
        Dtype::I64 => 0x8000_0000_0000_0002,
        Dtype::U64 => u64::MAX - 1,
        _ => u64::MAX >> (64 - 8 * dtype.bytes()),
    }
}

/// `variable` as an array whose bytes follow one another from `offset`, or from there in records.
fn contiguous(
    variable: &NcVariable,
    dtype: Dtype,
    offset: u64,
    record_bytes: Option<u64>,
    file_bytes: u64,
) -> StoredArray {
    let shape = if variable.ndim() == 0 { vec![1] } else { variable.shape() };
    let step_bytes =
        shape[1..].iter().fold(dtype.bytes() as u64, |bytes, &len| bytes.saturating_mul(len));
    let record_bytes = record_bytes.unwrap_or(step_bytes);
    StoredArray {
        dtype,
        is_big_endian: true,
        chunk_shape: StoredArray::contiguous_chunks(&shape, dtype, record_bytes != step_bytes),
        shape,
        filters: Vec::new(),
        index: ChunkIndex::Contiguous { offset, record_bytes },
        fill: default_fill(dtype),
        file_bytes,
        base: 0,
        added_axes: 0,
    }
}

/// A file that answers a read of its start with at least `min_bytes`.
struct LongerStart {
    file: DynStorage,
    min_bytes: u64,
}

impl Storage for LongerStart {
    fn len(&self) -> u64 {
        self.file.len()
    }

    fn read_range(&self, offset: u64, len: usize) -> hdf5_reader::error::Result<StorageBuffer> {
        let least = if offset == 0 { self.min_bytes.min(self.len()) } else { 0 };
        self.file.read_range(offset, len.max(least as usize))
    }
}

/// netcdf-reader 0.12 parses the start of a file, and calls an attribute invalid that goes on beyond it. So
/// it is given a longer start until that is enough (journal 2422).
fn open_classic(file: &DynStorage, format: NcFormat) -> Result<ClassicFile, String> {
    let mut min_bytes = 64 << 10;
    loop {
        match ClassicFile::from_storage(
            Arc::new(LongerStart { file: file.clone(), min_bytes }),
            format,
        ) {
            Err(netcdf_reader::Error::InvalidData(problem))
                if problem.contains("attribute claims")
                    && min_bytes < file.len().min(MAX_CLASSIC_HEADER_BYTES) =>
            {
                min_bytes *= 2;
            }
            parsed => return parsed.map_err(damaged),
        }
    }
}

fn classic(file: &DynStorage, format: NcFormat) -> Result<Header, String> {
    let file_bytes = file.len();
    let group = open_classic(file, format)?.root_group().clone();
    let record_bytes = compute_record_stride(&group.variables).map_err(damaged)?;
    let extra_bytes = uncounted_bytes(file, &group.variables, record_bytes);
    let describe = |variable: NcVariable| {
        let dtype = element_type(&variable).ok_or_else(|| damaged("an unknown type"))?;
        let record_bytes = variable.is_record_var.then_some(record_bytes);
        let stored = contiguous(&variable, dtype, variable.data_offset, record_bytes, file_bytes);
        Ok((variable, Ok(Contents::Stored(stored))))
    };
    let variables = group.variables.into_iter().map(describe).collect::<Result<_, String>>()?;
    checked(Header {
        attributes: group.attributes,
        variables,
        in_groups: BTreeSet::new(),
        notes: Notes { extra_bytes, ..Notes::default() },
    })
}

/// The bytes past the records that a classic file counts, if they are enough for another or hold a part of
/// one. The library counts records only when a file is synced or closed, so a killed writer leaves some
/// (journals 1141 and 1203).
fn uncounted_bytes(file: &DynStorage, variables: &[NcVariable], record_bytes: u64) -> Option<u64> {
    let records = variables.iter().filter(|variable| variable.is_record_var);
    let first = records.min_by_key(|variable| variable.data_offset)?;
    let counted_bytes = first.shape().first()?.saturating_mul(record_bytes);
    let extra_bytes = file.len().saturating_sub(first.data_offset).saturating_sub(counted_bytes);
    // The last record may be padded to four bytes with fill values.
    let holds_values = || {
        let len = extra_bytes.min(IN_MEMORY_BLOCK_BYTES) as usize;
        extra_bytes >= 4 && !are_zeros(file, file.len() - extra_bytes, len)
    };
    let has_room = extra_bytes >= record_bytes.max(1) || holds_values();
    (has_room && is_rest_of_a_header(file, variables, record_bytes) != Some(true))
        .then_some(extra_bytes)
}

/// Whether the bytes past the counted records are the rest of the buffer through which the library wrote
/// a long header. That buffer is shorter than the header, and holds no next time (journal 3105).
fn is_rest_of_a_header(
    file: &DynStorage,
    variables: &[NcVariable],
    record_bytes: u64,
) -> Option<bool> {
    let header_bytes = variables.iter().map(|variable| variable.data_offset).min()?;
    let is_time = |variable: &&NcVariable| {
        variable.is_record_var
            && matches!(&variable.dimensions[..], [dim] if dim.name == variable.name)
    };
    let time = variables.iter().find(is_time)?;
    let (dtype, count) = (element_type(time)?, *time.shape().first()?);
    if header_bytes <= MIN_BUFFER_BYTES || file.len() > header_bytes.saturating_mul(2) {
        return Some(false);
    }
    let bits_at = |record: u64| {
        let offset = time.data_offset.checked_add(record.checked_mul(record_bytes)?)?;
        let bytes = file.read_range(offset, dtype.bytes()).ok()?;
        Some(bytes.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)))
    };
    let time_at = |record| Some(StoredNumber::of(dtype, bits_at(record)?).float());
    let last = time_at(count.checked_sub(1)?)?;
    let Some(next) = time_at(count) else { return Some(true) };
    if repeats_the_header(file, time.data_offset + count * record_bytes, header_bytes) {
        return Some(true);
    }
    let step =
        count.checked_sub(2).and_then(time_at).map_or(MAX_FIRST_STEP, |before| last - before);
    let steps = (next - last) / step;
    Some(
        bits_at(count)? != default_fill(dtype) && !(steps > 0.0 && steps <= MAX_STEPS_TO_NEXT_TIME),
    )
}

/// Whether the bytes at `offset` are also in the header. They may be anywhere there: the library writes the
/// header again for each definition, and what it has written before then moves (journal 4621).
fn repeats_the_header(file: &DynStorage, offset: u64, header_bytes: u64) -> bool {
    let Ok(rest) = file.read_range(offset, COMPARED_REST_BYTES) else { return false };
    let header = || file.read_range(0, header_bytes.min(MAX_CLASSIC_HEADER_BYTES) as usize);
    rest.iter().filter(|byte| **byte != 0).count() >= MIN_NONZERO_REST_BYTES
        && header().is_ok_and(|header| header.windows(rest.len()).any(|part| *part == *rest))
}

fn are_zeros(file: &DynStorage, start: u64, len: usize) -> bool {
    file.read_range(start, len).is_ok_and(|bytes| bytes.iter().all(|byte| *byte == 0))
}

/// The bytes past the `end` that an HDF5 file states, unless they are the library's padding. A killed
/// writer leaves there what it has appended, and a compressed record can have any length.
fn bytes_past_the_end(file: &DynStorage, end: u64) -> Option<u64> {
    let extra_bytes = file.len().checked_sub(end).filter(|bytes| *bytes > 0)?;
    let is_padding = extra_bytes <= IN_MEMORY_BLOCK_BYTES
        && file.len().is_multiple_of(IN_MEMORY_BLOCK_BYTES)
        && are_zeros(file, end, extra_bytes as usize);
    (!is_padding).then_some(extra_bytes)
}

/// What follows the magic in the trailer of a result, if one lies past the `end` of an HDF5 file.
fn result_trailer(file: &DynStorage, end: u64) -> Option<Vec<u8>> {
    let start = file.len().checked_sub(RESULT_TRAILER_BYTES).filter(|start| *start >= end)?;
    let trailer = file.read_range(start, RESULT_TRAILER_BYTES as usize).ok()?;
    trailer.strip_prefix(RESULT_MAGIC).map(Vec::from)
}

fn hdf5(storage: &DynStorage, path: &str) -> Result<Header, String> {
    let file_bytes = storage.len();
    let file = Hdf5File::from_storage(storage.clone()).map_err(damaged)?;
    let superblock = file.superblock();
    if superblock.eof_address > file_bytes {
        return Err(format!("it is truncated to {file_bytes} of {} bytes", superblock.eof_address));
    }
    if superblock.offset_size != 8 || superblock.base_address != 0 {
        return Err("its HDF5 addresses are not those that the NetCDF library writes".into());
    }
    let (group, datasets, groups) = hdf5::group(&file, path)?;
    let mut dims = group.variables.iter().flat_map(|variable| &variable.dimensions);
    let has_records = dims.any(|dim| dim.is_unlimited);
    let trailer = result_trailer(storage, superblock.eof_address);
    let extra_bytes = (has_records && trailer.is_none())
        .then(|| bytes_past_the_end(storage, superblock.eof_address))
        .flatten();
    let describe = |mut variable: NcVariable| {
        let dataset = datasets.iter().find(|dataset| dataset.address() == variable.data_offset);
        let dataset = dataset.ok_or_else(|| damaged("a variable has no dataset"))?;
        let header = file.get_or_parse_header(dataset.address()).map_err(damaged)?;
        // The library reports HDF5's strings of one byte, which are NetCDF's characters, as strings.
        if variable.dtype == NcType::String
            && dataset.raw_element_size().is_ok_and(|bytes| bytes == 1)
        {
            variable.dtype = NcType::Char;
        }
        let contents = contents_of(&variable, dataset, &header.messages, file_bytes);
        let is_number = variable.dtype != NcType::Char && element_type(&variable).is_some();
        let uses_all_bits = || hdf5::uses_all_bits(file.storage(), dataset.address());
        if contents.is_ok() && is_number && uses_all_bits() != Some(true) {
            return Ok((variable, Err("its HDF5 type uses only some of its bits".into())));
        }
        Ok((variable, contents))
    };
    let variables = group.variables.into_iter().map(describe).collect::<Result<_, String>>()?;
    let notes = Notes {
        groups: groups.iter().map(|group| hdf5::own_name(group.name()).into()).collect(),
        extra_bytes,
        is_old_result: trailer.is_some_and(|rest| !rest.starts_with(RESULT_HAS_ORIGIN)),
    };
    let in_groups = hdf5::names_in(groups);
    checked(Header { attributes: group.attributes, variables, in_groups, notes })
}

/// Fails if the file is truncated, and marks the variables whose layout makes no sense.
fn checked(mut header: Header) -> Result<Header, String> {
    for (variable, contents) in &mut header.variables {
        let Ok(Contents::Stored(stored)) = contents else { continue };
        if stored.is_truncated() {
            return Err(format!("it is truncated before the end of {}", variable.name));
        }
        if let Err(problem) = stored.check() {
            *contents = Err(problem);
        }
    }
    Ok(header)
}

fn contents_of(
    variable: &NcVariable,
    dataset: &Dataset,
    messages: &[HdfMessage],
    file_bytes: u64,
) -> Result<Contents, String> {
    let (mut layout, mut filters) = (None, &[][..]);
    for message in messages {
        match message {
            HdfMessage::DataLayout(message) => layout = Some(&message.layout),
            HdfMessage::FilterPipeline(message) => filters = &message.filters[..],
            HdfMessage::ExternalFiles(_) => return Err("its values lie in other files".into()),
            HdfMessage::Shared(_) => return Err("it has a shared HDF5 message".into()),
            _ => {}
        }
    }
    if dataset.shape() != variable.shape() {
        return Err(format!(
            "only {:?} of its {:?} elements were written",
            dataset.shape(),
            variable.shape()
        ));
    }
    if variable.dtype == NcType::String
        && variable.num_elements().is_ok_and(|count| count <= MAX_STRINGS)
    {
        return dataset.read_strings().map(Contents::Strings).map_err(damaged);
    }
    let dtype = element_type(variable)
        .filter(|dtype| dataset.raw_element_size().is_ok_and(|bytes| bytes == dtype.bytes()));
    let dtype = dtype.ok_or("its type is not a plain number")?;
    let mut stored = contiguous(variable, dtype, 0, None, file_bytes);
    stored.is_big_endian = matches!(
        dataset.dtype(),
        Datatype::FixedPoint { byte_order: ByteOrder::BigEndian, .. }
            | Datatype::FloatingPoint { byte_order: ByteOrder::BigEndian, .. }
    );
    let fill = dataset.fill_value().and_then(|fill| fill.value.clone());
    if let Some(mut fill) = fill.filter(|fill| fill.len() == dtype.bytes()) {
        if stored.is_big_endian != cfg!(target_endian = "big") {
            fill.reverse();
        }
        stored.fill = bits_of(&fill);
    } else if !dtype.is_float() {
        // This is what HDF5 gives. Floats keep NetCDF's default, which is missing.
        stored.fill = 0;
    }
    match (layout.ok_or("it has no HDF5 layout")?, &mut stored.index) {
        (DataLayout::Compact { .. }, _) => {
            return dataset.read_native_bytes().map(Contents::Inline).map_err(damaged);
        }
        (DataLayout::Contiguous { address: UNDEFINED_ADDRESS, .. }, index) => {
            *index = ChunkIndex::Empty;
        }
        (DataLayout::Contiguous { address, .. }, ChunkIndex::Contiguous { offset, .. }) => {
            *offset = *address;
        }
        (DataLayout::Chunked { address, dims, chunk_indexing: None, .. }, index) => {
            *index = if *address == UNDEFINED_ADDRESS {
                ChunkIndex::Empty
            } else {
                ChunkIndex::BTree { offset: *address }
            };
            stored.chunk_shape = dims.iter().map(|&len| len.into()).collect();
            stored.filters = filters.iter().map(filter).collect::<Result<_, _>>()?;
        }
        _ => {
            return Err(
                "its chunk index is one of HDF5 1.10, which the NetCDF library does not write"
                    .into(),
            );
        }
    }
    Ok(Contents::Stored(stored))
}

fn filter(filter: &FilterDescription) -> Result<Filter, String> {
    let unsupported =
        |name: &str| Err(format!("its HDF5 filter {name} (number {}) is not supported", filter.id));
    match (filter.id, &filter.client_data[..]) {
        (1, _) => Ok(Filter::Deflate),
        (2, &[element_bytes]) => Ok(Filter::Shuffle { element_bytes }),
        (3, _) => Ok(Filter::Fletcher32),
        (307, _) => Ok(Filter::Bzip2),
        (32001, _) => Ok(Filter::Blosc),
        (32015, _) => Ok(Filter::Zstd),
        (4, _) => unsupported("szip"),
        (5, _) => unsupported("nbit"),
        (6, _) => unsupported("scaleoffset"),
        _ => unsupported(filter.name.as_deref().unwrap_or("of a plugin")),
    }
}
