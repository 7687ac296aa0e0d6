//! Whether a coordinate that another program has written again still reads as it did (journal 3402). A
//! coordinator asks that before an update, so no C code decodes here.

use gridshift_grid::Dtype;
use gridshift_storage::Result;
use icechunk_format::snapshot::NodeSnapshot;
use serde_json::Value;

use super::{Repository, node::manifests_of, references::Chunks};
use crate::json;

/// Whether the decompressed `chunk` of the array with this `document` holds only the fill value.
fn is_empty(document: &Value, chunk: &[u8]) -> bool {
    let fill = &document["fill_value"];
    let dtype = document["data_type"].as_str().and_then(|name| name.parse::<Dtype>().ok());
    let float = fill.as_f64().or_else(|| fill.as_str()?.parse().ok());
    let integer = fill.as_i64().map(i128::from).or(fill.as_u64().map(i128::from));
    let element = match (dtype, float, integer) {
        (Some(Dtype::F32), Some(fill), _) => (fill as f32).to_le_bytes().into(),
        (Some(Dtype::F64), Some(fill), _) => fill.to_le_bytes().into(),
        (Some(dtype), _, Some(fill)) => fill.to_le_bytes()[..dtype.bytes()].into(),
        _ if fill == "" || fill == false => vec![0],
        _ => return false,
    };
    // The codec `vlen-utf8` begins with the number of strings.
    let start = if document["data_type"] == "string" { size_of::<u32>() } else { 0 };
    chunk.get(start..).is_some_and(|all| all.chunks(element.len()).all(|own| own == element))
}

impl Repository<'_> {
    /// All chunks of `node`.
    pub(super) async fn chunks_of(self, node: &NodeSnapshot) -> Result<Chunks> {
        let mut chunks = Chunks::new();
        for manifest in manifests_of(node) {
            chunks.extend(self.read_manifest(&node.id, manifest).await?);
        }
        Ok(chunks)
    }

    /// Whether the `new` chunks of `node` have the values of the `old`, however they are compressed. Zarr
    /// stores no chunk that holds only the fill value.
    pub(super) async fn have_same_chunks(
        self,
        node: &NodeSnapshot,
        old: &Chunks,
        new: &Chunks,
    ) -> Result<bool> {
        if !new.keys().all(|index| old.contains_key(index)) {
            return Ok(false);
        }
        let document = json::parse(&node.user_data).unwrap_or_default();
        for (index, chunk) in old {
            let (before, now) = (&chunk.payload, new.get(index).map(|chunk| &chunk.payload));
            let is_same = match now {
                Some(now) if now == before => true,
                Some(now) => self.payload_digest(before).await? == self.payload_digest(now).await?,
                None => self.values_in(before).await?.is_some_and(|own| is_empty(&document, &own)),
            };
            if !is_same {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
