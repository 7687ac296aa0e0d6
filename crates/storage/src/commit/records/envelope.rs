//! Records as they are stored: JSON that people can read, under a checksum.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

/// The most that is said of a record that cannot be parsed. The parser's errors may quote it.
const MAX_PROBLEM_CHARS: usize = 200;

/// The version of every record in DEST and in the cache. Raise it with any change to their fields.
const FORMAT: u32 = 3;

/// The one field that a record of any version has.
#[derive(Deserialize)]
struct Header {
    format: u32,
}

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format: u32,
    checksum: u64,
    #[serde(borrow)]
    record: &'a RawValue,
}

pub(crate) fn encode(record: &impl Serialize) -> Bytes {
    let record = serde_json::value::to_raw_value(record).expect("records are plain data");
    let checksum = xxh3_64(record.get().as_bytes());
    let envelope = Envelope { format: FORMAT, checksum, record: &record };
    serde_json::to_vec(&envelope).expect("records are plain data").into()
}

/// Says how `bytes` differ in version, if they are a record that another version of Gridshift wrote.
pub(crate) fn other_format(bytes: &[u8]) -> Option<String> {
    let Header { format } = serde_json::from_slice(bytes).ok()?;
    (format != FORMAT)
        .then(|| format!("it has record format {format}, and this one reads {FORMAT}"))
}

/// JSON declares no lengths, so what this allocates is in proportion to `bytes`.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    if let Some(difference) = other_format(bytes) {
        return Err(format!("another version of Gridshift wrote it: {difference}"));
    }
    let problem = |error| format!("{:.MAX_PROBLEM_CHARS$}", serde_json::Error::to_string(&error));
    let Envelope { checksum, record, .. } = serde_json::from_slice(bytes).map_err(problem)?;
    if checksum != xxh3_64(record.get().as_bytes()) {
        return Err("its checksum does not match".to_owned());
    }
    serde_json::from_str(record.get()).map_err(problem)
}
