//! Writing the synthetic data to a store.

use std::num::NonZero;

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_failure::Flag;
use gridshift_grid::{Dtype, InvalidRequest, Region};
use gridshift_plan::{ChunkRule, ChunkSize, Codec};
use gridshift_storage::Location;
use object_store::ObjectStoreExt;
use zarrs::array::ArraySubset;

use super::{DIMS, zarr_metadata::chunk_key};
use crate::{Error, Result, Synthetic, codec::compress};

/// How much the chunks that are being written may hold, unless one alone is larger.
const IN_FLIGHT_BYTES: u64 = 2 << 30;
/// A chunk is held in memory whole, so a larger one is refused.
const MAX_CHUNK_BYTES: u64 = 16 << 30;

/// How synthetic data is stored. By default: one hour of the globe to a chunk, uncompressed.
#[derive(Clone, Debug, PartialEq)]
pub struct SynthOptions {
    /// Other lengths of a chunk along `time`, `lat` or `lon`.
    pub chunks: Vec<ChunkRule>,
    /// How chunks are compressed.
    pub codec: Codec,
}

impl Default for SynthOptions {
    fn default() -> Self {
        Self { chunks: Vec::new(), codec: Codec::None }
    }
}

impl SynthOptions {
    fn chunk_shape(&self, shape: [u64; 3]) -> Result<[u64; 3], InvalidRequest> {
        let mut chunk = [1, shape[1], shape[2]];
        for rule in &self.chunks {
            let axis = DIMS.iter().position(|dim| *dim == rule.dim);
            let axis = axis.ok_or_else(|| InvalidRequest::unknown("dimension", &rule.dim, DIMS))?;
            chunk[axis] = match rule.size {
                ChunkSize::Length(len) => len.clamp(1, shape[axis]),
                ChunkSize::All => shape[axis],
                ChunkSize::Period(_) | ChunkSize::Auto => {
                    let (problem, advice) = ("these chunks are regular", "give a length, or all");
                    return Err(InvalidRequest::option(Flag::Chunks.with(rule), problem, advice));
                }
            };
        }
        if chunk.iter().product::<u64>() > MAX_CHUNK_BYTES / 4 {
            let problem = format!("a chunk of {chunk:?} is too large to hold in memory");
            return Err(InvalidRequest::option(Flag::Chunks, problem, "give shorter lengths"));
        }
        Ok(chunk)
    }
}

/// Writes `spec` to the empty `dest` as Zarr v3, on all cores. The group's metadata comes last, so
/// an interrupted run leaves nothing that opens. `progress` is told the decoded bytes done and due.
pub async fn write_synthetic(
    dest: &Location,
    spec: &Synthetic,
    options: &SynthOptions,
    progress: impl Fn(u64, u64) + Send + Sync,
) -> Result<()> {
    spec.check()
        .map_err(|advice| InvalidRequest::option("--years or --grid", "out of range", advice))?;
    let chunk = options.chunk_shape(spec.shape())?;
    let store = &dest.open()?;
    if store
        .list(None)
        .try_next()
        .await
        .map_err(|error| Error::store("list", dest, error))?
        .is_some()
    {
        let problem = format!("{dest} is not empty");
        return Err(InvalidRequest::option("DEST", problem, "name a new or empty folder").into());
    }
    let put = |key: String, bytes: bytes::Bytes| async move {
        let put = store.put(&key.as_str().into(), bytes.into()).await;
        put.map_err(|error| Error::store("write", dest.join(&key), error))
    };

    let grid = spec.shape().into_iter().zip(chunk).map(|(len, step)| len.div_ceil(step));
    let grid = ArraySubset::new_with_shape(grid.collect());
    let chunk_bytes = 4 * chunk.iter().product::<u64>();
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let writes = stream::iter(grid.indices()).map(|index| async move {
        let (key, spec, codec) = (chunk_key(&index), spec.clone(), options.codec);
        let stored = tokio::task::spawn_blocking(move || spec.stored(&index, chunk, codec)).await;
        let stored = stored.unwrap_or_else(|panicked| Err(panicked.into()));
        let stored = stored.map_err(|cause| Error::Unencodable { array: "t2m".into(), cause })?;
        put(key, stored.into()).await
    });
    let width = ((IN_FLIGHT_BYTES / chunk_bytes) as usize).clamp(1, cores);
    let mut writes = std::pin::pin!(writes.buffer_unordered(width));
    let mut done_bytes = 0;
    while writes.try_next().await?.is_some() {
        done_bytes += chunk_bytes;
        progress(done_bytes, grid.num_elements() * chunk_bytes);
    }

    for (key, bytes) in spec.objects(&chunk, compress::metadata(options.codec, Dtype::F32))? {
        put(key, bytes).await?;
    }
    Ok(())
}

impl Synthetic {
    /// The stored bytes of the chunk at `index`.
    fn stored(&self, index: &[u64], chunk: [u64; 3], codec: Codec) -> std::io::Result<Vec<u8>> {
        let ranges = index.iter().zip(chunk).map(|(at, len)| at * len..(at + 1) * len);
        let region = Region(ranges.collect());
        let mut values = vec![0; 4 * region.elements() as usize];
        self.fill(&region, &mut values);
        if codec == Codec::None {
            return Ok(values);
        }
        let mut stored = vec![0; compress::bound(codec, values.len() as u64) as usize];
        let len = compress::compress(codec, Dtype::F32, &values, &mut stored)?;
        stored.truncate(len);
        Ok(stored)
    }
}
