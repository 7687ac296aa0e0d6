//! How a record is stored in CLUSTER: as JSON, with its format's version and a checksum.
//!
//! ```text
//!   {"format":2,"release":"0.2.0","checksum":123,"record":{...}}
//! ```
//!
//! The envelope itself must never change, so that every release can tell a record in another
//! format from a damaged one. Gridshift 0.1.0 stored bare records, which count as format 1.

use std::borrow::Cow;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::versions::RELEASE;

/// The last release that stored records without an envelope.
pub(crate) const UNVERSIONED_RELEASE: &str = "0.1.0";

/// A kind of record in CLUSTER.
pub(crate) trait VersionedRecord: Serialize + DeserializeOwned + Sync {
    /// The format that is written.
    const FORMAT: u32;
    /// The oldest format that still parses as this type, with the same meaning.
    const MIN_FORMAT: u32 = 1;
    /// Stored where Gridshift 0.1.0 expects the number of a lease's term. That release checks no
    /// versions, but it cannot get past this, and quotes it in its error.
    const NOTICE_TO_UNVERSIONED: Option<&str> = None;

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
    #[serde(rename = "term", skip_deserializing, skip_serializing_if = "Option::is_none")]
    notice: Option<&'static str>,
    format: u32,
    release: Cow<'a, str>,
    checksum: u64,
    #[serde(borrow)]
    record: &'a RawValue,
}

pub(crate) fn encode<T: VersionedRecord>(record: &T) -> Vec<u8> {
    let record = serde_json::value::to_raw_value(record).expect("records are plain data");
    let envelope = VersionedEnvelope {
        notice: T::NOTICE_TO_UNVERSIONED,
        format: T::FORMAT,
        release: RELEASE.into(),
        checksum: xxh3_64(record.get().as_bytes()),
        record: &record,
    };
    serde_json::to_vec(&envelope).expect("records are plain data")
}

pub(crate) fn decode<T: VersionedRecord>(bytes: &[u8]) -> Result<T, UnreadableRecord> {
    let damaged = |error: serde_json::Error| UnreadableRecord::Damaged(error.to_string());
    let (format, release, record) = match serde_json::from_slice::<VersionedEnvelope>(bytes) {
        Ok(envelope) if envelope.checksum == xxh3_64(envelope.record.get().as_bytes()) => {
            (envelope.format, envelope.release, envelope.record)
        }
        Ok(_) => return Err(UnreadableRecord::Damaged("its checksum does not match".into())),
        Err(_) => (1, UNVERSIONED_RELEASE.into(), serde_json::from_slice(bytes).map_err(damaged)?),
    };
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
