//! How a record is stored in CLUSTER: as JSON, with its format's version and a checksum.
//!
//! ```text
//!   {"format":2,"release":"0.7.0","checksum":123,"record":{...}}
//! ```
//!
//! The envelope itself must never change, so that every release can tell a record in another
//! format from a damaged one.

use std::borrow::Cow;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::versions::RELEASE;

/// A kind of record in CLUSTER.
pub(crate) trait VersionedRecord: Serialize + DeserializeOwned + Sync {
    /// The format that is written.
    const FORMAT: u32;
    /// The oldest format that still parses as this type, with the same meaning.
    const MIN_FORMAT: u32 = Self::FORMAT;

    /// Why a record that has parsed is invalid all the same, if it is.
    fn problem(&self) -> Option<&'static str> {
        None
    }
}

/// Why bytes that the store has returned are not a usable record. Reading again will not help.
#[derive(Debug, thiserror::Error)]
pub(crate) enum UnreadableRecord {
    #[error("it is damaged ({0})")]
    Damaged(String),
    #[error(
        "gridshift {release} wrote it in format {format}, which gridshift {RELEASE} cannot read"
    )]
    OtherFormat { release: String, format: u32, record: Box<RawValue> },
}

#[derive(Serialize, Deserialize)]
struct VersionedEnvelope<'a> {
    format: u32,
    release: Cow<'a, str>,
    checksum: u64,
    #[serde(borrow)]
    record: &'a RawValue,
}

pub(crate) fn encode<T: VersionedRecord>(record: &T) -> Vec<u8> {
    let record = serde_json::value::to_raw_value(record).expect("records are plain data");
    let envelope = VersionedEnvelope {
        format: T::FORMAT,
        release: RELEASE.into(),
        checksum: xxh3_64(record.get().as_bytes()),
        record: &record,
    };
    serde_json::to_vec(&envelope).expect("records are plain data")
}

pub(crate) fn decode<T: VersionedRecord>(bytes: &[u8]) -> Result<T, UnreadableRecord> {
    let damaged = |error: serde_json::Error| UnreadableRecord::Damaged(error.to_string());
    let VersionedEnvelope { format, release, checksum, record } =
        serde_json::from_slice(bytes).map_err(damaged)?;
    if checksum != xxh3_64(record.get().as_bytes()) {
        return Err(UnreadableRecord::Damaged("its checksum does not match".into()));
    }
    if !(T::MIN_FORMAT..=T::FORMAT).contains(&format) {
        let (release, record) = (release.into(), record.to_owned());
        return Err(UnreadableRecord::OtherFormat { release, format, record });
    }
    let record: T = serde_json::from_str(record.get()).map_err(damaged)?;
    record.problem().map_or(Ok(record), |problem| Err(UnreadableRecord::Damaged(problem.into())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{JobState, JobStatus};

    #[test]
    fn no_flipped_bit_turns_a_record_into_another() {
        let ending = JobStatus { state: JobState::Failed, bytes_read: 7, ..JobStatus::default() };
        let stored = encode(&ending);
        assert_eq!(decode::<JobStatus>(&stored).unwrap(), ending);
        for bit in 0..8 * stored.len() {
            let mut flipped = stored.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(
                decode::<JobStatus>(&flipped).ok().is_none_or(|decoded| decoded == ending),
                "{bit}"
            );
        }
    }
}
