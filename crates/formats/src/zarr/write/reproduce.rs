//! Encoding values again as a job would, to compare them with the checksum of a file that is gone.
//!
//! A job's files are a function of their values, so a file's checksum is also a digest of those, and no
//! owner has to compute another (journal 3900). A match is proof. A mismatch may also mean that a compressor
//! has changed its output since.

use std::{collections::BTreeMap, num::NonZeroU64};

use gridshift_grid::{Dtype, index::ravel};
use gridshift_plan::{Codec, PhysicalPlan};
use serde::Deserialize;
use serde_json::Value;
use xxhash_rust::xxh3::Xxh3Default;
use zarrs::{
    array::{ArraySubset, ArrayToBytesCodecTraits, CodecChain, CodecOptions, DataType, FillValue},
    metadata::v3::MetadataV3,
};

use super::{array::ZarrOutput, shard::ShardShape};
use crate::{ChunkCompressor, codec::compress, zarr::ChunkValues};

/// The bits that lie beyond the edge of each array that `plan` copies, by the array's name. A copy has its
/// source's fill value there, which its own document may not tell. Zeros are left out.
pub(crate) fn paddings(plan: &PhysicalPlan) -> BTreeMap<String, u64> {
    let arrays = (0..plan.stages().len()).flat_map(|stage| ZarrOutput::all(plan, stage, 0));
    let copies = arrays.filter(|array| array.is_rechunk && array.field.fill != 0);
    copies.map(|array| (array.name, array.field.fill)).collect()
}

/// Whether a job writes a file with this `checksum` for these `values`, in the array with this `document`.
/// Beyond the array's edge that file has the fill value, or else the bits of this `padding`.
pub(crate) fn reproduces(
    document: &Value,
    values: &ChunkValues,
    padding: u64,
    checksum: u64,
) -> bool {
    let paddings = [None, Some(padding)];
    let paddings = &paddings[..if values.used == values.shape { 1 } else { 2 }];
    // zstd's streaming interface gives other bytes than its bulk interface, and jobs use both.
    let mut ways = paddings.iter().flat_map(|&padding| [(padding, false), (padding, true)]);
    ways.any(|way| {
        EncodedFile::new(document, values, way).is_some_and(|file| file.has_checksum(checksum))
    })
}

/// The compressed chunks of one file.
struct EncodedFile {
    /// Each chunk, after its place in the shard.
    chunks: Vec<(Vec<u64>, Vec<u8>)>,
    /// `None` if the file is one plain chunk.
    shard: Option<ShardShape>,
}

impl EncodedFile {
    /// `None` if no job writes such an array.
    fn new(
        document: &Value,
        values: &ChunkValues,
        (padding, streams): (Option<u64>, bool),
    ) -> Option<Self> {
        let sharding = Some(&document["codecs"][0])
            .filter(|first| first["name"] == "sharding_indexed")
            .map(|first| &first["configuration"]);
        let edges: Vec<NonZeroU64> = match sharding {
            Some(sharding) => Vec::deserialize(&sharding["chunk_shape"]).ok()?,
            None => values.shape.iter().map(|&len| NonZeroU64::new(len)).collect::<Option<_>>()?,
        };
        let codecs = sharding.unwrap_or(document)["codecs"].as_array()?;
        let (layout, compressors) =
            codecs.split_at(codecs.iter().position(|codec| codec["name"] == "bytes")? + 1);
        let layout = Vec::<MetadataV3>::deserialize(Value::from(layout)).ok()?;
        let (layout, codec) = (CodecChain::from_metadata(&layout).ok()?, codec_of(compressors)?);
        let dtype: Dtype = document["data_type"].as_str()?.parse().ok()?;
        let data_type = DataType::from_metadata(&MetadataV3::new(dtype.to_string())).ok()?;
        let (zero, options) = (FillValue::new(vec![0; dtype.bytes()]), CodecOptions::default());
        let padded = padding.and_then(|bits| {
            values.padded_with(
                &data_type,
                &FillValue::new(bits.to_le_bytes()[..dtype.bytes()].into()),
            )
        });
        let elements = padded.as_ref().unwrap_or(&values.elements);

        let in_chunks = |lengths: &[u64]| -> Vec<u64> {
            lengths.iter().zip(&edges).map(|(len, edge)| len.div_ceil(edge.get())).collect()
        };
        let mut chunks = Vec::new();
        for place in ArraySubset::new_with_shape(in_chunks(&values.used)).indices() {
            let along = |(at, edge): (&u64, &NonZeroU64)| at * edge.get()..(at + 1) * edge.get();
            let ranges: Vec<_> = place.iter().zip(&edges).map(along).collect();
            let part = ArraySubset::new_with_ranges(&ranges);
            let part = elements.extract_array_subset(&part, &values.shape, &data_type);
            let bytes = layout.encode(part.ok()?, &edges, &data_type, &zero, &options).ok()?;
            chunks.push((place.to_vec(), compressed((codec, dtype), &bytes, streams)?));
        }
        Some(Self { chunks, shard: sharding.map(|_| ShardShape(in_chunks(&values.shape))) })
    }

    /// The chunks of a shard follow each other in the order of the source's axes, which the array's
    /// document does not tell. So every order is tried.
    fn has_checksum(mut self, checksum: u64) -> bool {
        let shape = self.shard.as_ref().map(|shard| shard.0.clone()).unwrap_or_default();
        let split_axes: Vec<_> = (0..shape.len()).filter(|&axis| shape[axis] > 1).collect();
        permutations(&split_axes).iter().any(|order| {
            self.chunks
                .sort_by_key(|(place, _)| ravel(order.iter().map(|&at| (place[at], shape[at]))));
            let mut hash = Xxh3Default::new();
            self.chunks.iter().for_each(|(_, bytes)| hash.update(bytes));
            if let Some(shard) = &self.shard {
                let lengths = self.chunks.iter().map(|(place, bytes)| (place, bytes.len() as u64));
                hash.update(&shard.index_of(&(0..shape.len()).collect::<Vec<_>>(), lengths));
            }
            hash.digest() == checksum
        })
    }
}

/// The inverse of [`compress::metadata`].
fn codec_of(compressors: &[Value]) -> Option<Codec> {
    let Some(last) = compressors.last() else { return Some(Codec::None) };
    let settings = &last["configuration"];
    let text = match last["name"].as_str()? {
        "blosc" => {
            let (name, shuffling) = (settings["cname"].as_str()?, settings["shuffle"].as_str()?);
            format!("blosc:{name}:{}:{shuffling}", settings["clevel"])
        }
        "numcodecs.zlib" if compressors.len() == 1 => {
            format!("zlib:{}:noshuffle", settings["level"])
        }
        name => format!("{}:{}", name.trim_start_matches("numcodecs."), settings["level"]),
    };
    text.parse().ok()
}

fn compressed((codec, dtype): (Codec, Dtype), chunk: &[u8], streams: bool) -> Option<Vec<u8>> {
    let mut out = vec![0; compress::bound(codec, chunk.len() as u64) as usize];
    let len = if streams {
        let compressor = ChunkCompressor::new(codec, dtype, chunk.len() as u64, String::new());
        compressor.ok()?.compress_all(chunk, &mut out).ok()?
    } else {
        compress::compress(codec, dtype, chunk, &mut out).ok()?
    };
    out.truncate(len);
    Some(out)
}

fn permutations(items: &[usize]) -> Vec<Vec<usize>> {
    let Some((&last, rest)) = items.split_last() else { return vec![Vec::new()] };
    let with_last = |shorter: Vec<usize>| {
        (0..items.len()).rev().map(move |at| [&shorter[..at], &[last], &shorter[at..]].concat())
    };
    permutations(rest).into_iter().flat_map(with_last).collect()
}
