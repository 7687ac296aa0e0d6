//! Bounds the memory for parsing a user's request, before it is parsed (journal 2767).

use bytes::Bytes;
use gridshift_runtime::{Capacity, Rpc};

use super::ClientRequest;
use crate::{Error, JobId};

/// Parsing one request may take the node's memory budget divided by this.
const MEMORY_DIVISOR: u64 = 2;
const JSON_VALUE_BYTES: u64 = size_of::<serde_json::Value>() as u64;
/// A list that has any value has room for four.
const JSON_LIST_BYTES: u64 = 4 * JSON_VALUE_BYTES;
/// An object that has any key has room for eleven.
const JSON_OBJECT_BYTES: u64 = 11 * (size_of::<String>() as u64 + JSON_VALUE_BYTES);

impl ClientRequest {
    /// Refuses the encoded `request`, relayed or not, if the JSON in it may be too large for `node`.
    pub(crate) fn check_parsed_size(request: &[u8], node: Capacity) -> Result<(), Error> {
        // The byte after the method's names the variant. An attachment has any bytes, and is not parsed.
        let attachment = Self::Attach(JobId(0), Bytes::new()).encode().unwrap_or_default();
        if request.get(1) == attachment.get(1) {
            return Ok(());
        }
        let bytes = parsed_json_bytes(request);
        let min_memory_bytes = bytes * MEMORY_DIVISOR;
        if min_memory_bytes <= node.memory_bytes {
            return Ok(());
        }
        Err(Error::PlanTooLarge { bytes, min_memory_bytes })
    }
}

/// The most that the values, lists and objects of the JSON in `text` take once they are parsed.
pub(crate) fn parsed_json_bytes(text: &[u8]) -> u64 {
    let cost = |byte: &u8| match byte {
        b',' => JSON_VALUE_BYTES,
        b'[' => JSON_LIST_BYTES,
        b'{' => JSON_OBJECT_BYTES,
        _ => 0,
    };
    text.iter().map(cost).sum()
}
