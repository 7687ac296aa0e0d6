//! Run-length encoding for the shard numbers in messages. An owner's shards are mostly adjacent, so
//! a routing table grows with the number of owners, and not with the number of shards.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// Writes each run as its first shard and its length. A length has one byte, so that a short message
/// cannot decode into a huge one.
pub(super) fn serialize<'a, S: Serializer>(
    shards: impl IntoIterator<Item = &'a u32>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut runs: Vec<(u32, u8)> = Vec::new();
    for &shard in shards {
        match runs.last_mut() {
            Some((first, len)) if *len < u8::MAX && *first + u32::from(*len) == shard => *len += 1,
            _ => runs.push((shard, 1)),
        }
    }
    runs.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>, Shards: FromIterator<u32>>(
    deserializer: D,
) -> Result<Shards, D::Error> {
    let runs = Vec::<(u32, u8)>::deserialize(deserializer)?;
    if runs.iter().any(|&(first, len)| first.checked_add(len.into()).is_none()) {
        return Err(D::Error::custom("a run of shards has impossible numbers"));
    }
    Ok(runs.into_iter().flat_map(|(first, len)| first..first + u32::from(len)).collect())
}
