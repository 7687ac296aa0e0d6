//! The stored form of every record: JSON with a format version and a checksum.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::first_format;

/// The parser's error is cut to this length, because it may quote the record.
const MAX_PROBLEM_CHARS: usize = 200;

/// The version of every record in DEST and in the cache. Raise it with any change to their fields,
/// except a new count of costs, which has a default and decides nothing.
const FORMAT: u32 = 3;

/// The one field that a record of any version has.
#[derive(Deserialize)]
struct RecordHeader {
    format: u32,
}

#[derive(Serialize, Deserialize)]
struct StoredRecord<'a> {
    format: u32,
    checksum: u64,
    #[serde(borrow)]
    record: &'a RawValue,
}

pub(crate) fn encode(record: &impl Serialize) -> Bytes {
    let record = serde_json::value::to_raw_value(record).expect("records are plain data");
    let checksum = xxh3_64(record.get().as_bytes());
    let envelope = StoredRecord { format: FORMAT, checksum, record: &record };
    serde_json::to_vec(&envelope).expect("records are plain data").into()
}

/// Whether `bytes` begin with a record of any version.
pub(crate) fn is_record(bytes: &[u8]) -> bool {
    StoredRecord::deserialize(&mut serde_json::Deserializer::from_slice(bytes)).is_ok()
}

/// Says how `bytes` differ in version, if they are a record in a format that is not read.
pub(crate) fn other_format(bytes: &[u8]) -> Option<String> {
    let RecordHeader { format } = serde_json::from_slice(bytes).ok()?;
    (format != FORMAT && format != first_format::FORMAT)
        .then(|| format!("it has record format {format}, and this one reads {FORMAT}"))
}

/// Verifies and parses a record. JSON declares no lengths, so this allocates only in proportion to
/// `bytes`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    if let Some(difference) = other_format(bytes) {
        return Err(format!("another version of Gridshift wrote it: {difference}"));
    }
    let problem = |error| format!("{:.MAX_PROBLEM_CHARS$}", serde_json::Error::to_string(&error));
    let StoredRecord { format, checksum, record } =
        serde_json::from_slice(bytes).map_err(problem)?;
    if checksum != xxh3_64(record.get().as_bytes()) {
        return Err("its checksum does not match".to_owned());
    }
    if format == first_format::FORMAT {
        let converted = first_format::converted(record.get()).ok_or("its version is damaged")?;
        return serde_json::from_str(&converted).map_err(problem);
    }
    serde_json::from_str(record.get()).map_err(problem)
}
