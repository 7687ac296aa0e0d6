//! What a node itself reads of a source: an array's codecs, its chunks and its shard indexes.

use std::{ops::Range, panic::AssertUnwindSafe, sync::Arc};

use gridshift_fuzz::{for_each_mutation, within};
use gridshift_grid::{AxisChunks, Input, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::ObjectReader;
use object_store::{ObjectStoreExt, memory::InMemory};
use serde_json::{Value, json};
use tokio::runtime::Handle;
use zarrs::{
    array::Array,
    storage::{ReadableStorageTraits, StoreKey, store::MemoryStore},
};

use super::layout::ChunkLayout;
use crate::{
    Attributes, Error, Source,
    codec::{
        Decompressors, StoredChunk,
        blosc::{BloscChunk, decompress_with_c_library},
    },
    fuzz::{background_runtime, location, split_once},
    read_chunks,
    zarr::{ZarrArray, read::codecs},
};

/// Of `int32`. Long enough for several Blosc blocks, and no multiple of a vector's length.
const SHAPE: [u64; 3] = [2, 6, 53];
const CHUNK_BYTES: usize = 2 * 6 * 53 * 4;
/// A node refuses a job whose reads do not fit in its memory. This stands for that memory.
const MAX_READ_BYTES: u64 = 32 << 20;
/// The memory for the text of an error.
const ERROR_BYTES: u64 = 4 << 10;

fn codec(name: &str, configuration: Value) -> Value {
    Value::from_iter([("name", name.into()), ("configuration", configuration)])
}

fn bytes(endian: &str) -> Value {
    codec("bytes", json!({ "endian": endian }))
}

/// An array of one chunk, whose key is `c/0/0/0`.
fn array(codecs: &Value) -> Value {
    json!({
        "zarr_format": 3, "node_type": "array", "shape": SHAPE, "data_type": "int32",
        "chunk_grid": codec("regular", json!({ "chunk_shape": SHAPE })),
        "chunk_key_encoding": { "name": "default" }, "fill_value": 0, "codecs": codecs,
    })
}

/// The metadata as planning hands it to nodes.
fn normalized(metadata: &[u8]) -> Option<Value> {
    let mut metadata: Attributes = serde_json::from_slice(metadata).ok()?;
    codecs::normalize(&mut metadata);
    Some(metadata.into())
}

/// Runs and noise, so that compressors write both matches and literals.
fn values() -> Vec<i32> {
    (0..CHUNK_BYTES as i32 / 4).map(|at| if at % 90 < 60 { at / 7 } else { at * at * 31 }).collect()
}

/// `codecs`, and a valid chunk that zarrs has written with them.
fn written(codecs: Value) -> (Value, Vec<u8>) {
    let store = Arc::new(MemoryStore::new());
    let metadata = serde_json::from_value(array(&codecs)).unwrap();
    let array = Array::new_with_metadata(store.clone(), "/", metadata).unwrap();
    array.store_chunk(&[0, 0, 0], values()).unwrap();
    (codecs, store.get(&StoreKey::new("c/0/0/0").unwrap()).unwrap().unwrap().into())
}

fn blosc_codec(cname: &str, shuffle: &str, typesize: u8, blocksize: u64) -> Value {
    let settings = json!({ "cname": cname, "clevel": 5, "shuffle": shuffle,
        "typesize": typesize, "blocksize": blocksize });
    codec("blosc", settings)
}

/// Every codec, alone and in chains, each with a valid chunk.
fn chains() -> Vec<(Value, Vec<u8>)> {
    let level = json!({ "level": 1 });
    let shuffle = codec("numcodecs.shuffle", json!({ "elementsize": 4 }));
    let transpose = codec("transpose", json!({ "order": [2, 0, 1] }));
    let steps = [
        codec("zstd", json!({ "level": 3, "checksum": false })),
        blosc_codec("lz4", "shuffle", 4, 0),
        codec("gzip", level.clone()),
        codec("numcodecs.zlib", level.clone()),
        codec("numcodecs.bz2", level),
        codec("numcodecs.adler32", json!({})),
        codec("crc32c", json!({})),
    ];
    let mut chains = vec![written(json!([transpose, bytes("little")]))];
    for step in &steps {
        chains.push(written(json!([bytes("little"), step])));
        chains.push(written(json!([bytes("little"), shuffle, step])));
        chains.push(written(json!([transpose, bytes("big"), step, steps[0]])));
    }
    chains.extend(left_to_zarrs().map(written));
    // zarrs cannot write the rest.
    let pcodec = pco::standalone::simple_compress(&values(), &pco::ChunkConfig::default());
    chains.push((json!([codec("numcodecs.pcodec", json!({}))]), pcodec.unwrap()));
    let plain: Vec<u8> = bytemuck::cast_slice(&values()).into();
    let lz4 = json!([bytes("little"), codec("numcodecs.lz4", json!({}))]);
    chains.push((lz4, lz4::block::compress(&plain, None, true).unwrap()));
    let after_bytes = |name| json!([bytes("little"), codec(name, json!({}))]);
    chains.push((after_bytes("numcodecs.lzma"), liblzma::encode_all(&plain[..], 0).unwrap()));
    chains.push((after_bytes("numcodecs.base64"), vec![b'A'; CHUNK_BYTES / 3 * 4]));
    chains.push((after_bytes("numcodecs.packbits"), vec![0; CHUNK_BYTES / 8 + 1]));
    let sum = hdf5_reader::checksum::jenkins_lookup3(&plain).to_le_bytes();
    chains.push((after_bytes("numcodecs.jenkins_lookup3"), [&plain, &sum[..]].concat()));
    let fletcher32 = json!([bytes("little"), codec("numcodecs.fletcher32", json!({}))]);
    // The checksum of zeros is zero.
    chains.push((fletcher32, vec![0; CHUNK_BYTES + 4]));
    for (name, settings) in [
        ("delta", json!({ "dtype": "<i4", "astype": "<i2" })),
        ("astype", json!({ "decode_dtype": "<i4", "encode_dtype": ">f2" })),
        ("fixedscaleoffset", json!({ "dtype": "<i4", "astype": "<u2", "scale": 2, "offset": 1 })),
    ] {
        let codecs = json!([codec(&format!("numcodecs.{name}"), settings), bytes("little")]);
        chains.push((codecs, plain[..CHUNK_BYTES / 2].into()));
    }
    chains
}

/// Chains with array codecs that only zarrs undoes.
fn left_to_zarrs() -> [Value; 3] {
    let reshape = codec("reshape", json!({ "shape": [[0, 1], [2]] }));
    let transpose = codec("transpose", json!({ "order": [1, 0] }));
    let zstd = codec("zstd", json!({ "level": 1, "checksum": false }));
    [
        json!([reshape, transpose, bytes("big"), zstd]),
        json!([codec("zarrs.squeeze", json!({})), bytes("little")]),
        json!([codec("packbits", json!({})), "crc32c"]),
    ]
}

#[test]
fn array_codecs_that_we_lack_are_undone_by_zarrs() {
    for (codecs, stored) in left_to_zarrs().map(written) {
        let mut into = vec![0; CHUNK_BYTES];
        layout(&codecs).codecs.decode_all(stored, &SHAPE, &mut into).unwrap();
        assert_eq!(into, bytemuck::cast_slice::<_, u8>(&values()), "{codecs}");
    }
}

#[test]
fn array_codecs_that_zarrs_would_undo_wrongly_or_unsafely_are_refused() {
    let narrowed = json!([codec("packbits", json!({ "first_bit": 0, "last_bit": 11 }))]);
    let (inner, _) = sharded_chains().swap_remove(1);
    let nested =
        json!({ "chunk_shape": SHAPE, "codecs": inner, "index_codecs": [bytes("little")] });
    for codecs in [narrowed, json!([codec("sharding_indexed", nested)])] {
        let metadata = serde_json::from_value(array(&codecs)).unwrap();
        let layout =
            ChunkLayout::of(&Array::new_with_metadata(Arc::new(()), "/", metadata).unwrap());
        assert!(layout.is_err_and(|problem| problem.contains("not supported")), "{codecs}");
    }
}

fn sharded_chains() -> Vec<(Value, Vec<u8>)> {
    let transpose = codec("transpose", json!({ "order": [3, 0, 2, 1] }));
    let zstd = codec("zstd", json!({ "level": 1, "checksum": false }));
    let layouts = [
        (json!([bytes("little")]), json!([bytes("little")]), "end"),
        (json!([bytes("little"), zstd]), json!([bytes("big")]), "start"),
        (json!([bytes("big"), zstd]), json!([transpose, bytes("little")]), "end"),
        (json!([bytes("little"), zstd]), json!([bytes("little"), "crc32c"]), "end"),
    ];
    let shard = |(codecs, index, at)| {
        let settings = json!({ "chunk_shape": [1, 3, 53], "codecs": codecs,
            "index_codecs": index, "index_location": at });
        written(json!([codec("sharding_indexed", settings)]))
    };
    layouts.map(shard).into()
}

/// Each chunk after a byte that says which of `chains` it belongs to.
fn numbered(chains: &[(Value, Vec<u8>)]) -> Vec<Vec<u8>> {
    chains.iter().zip(0..).map(|((_, chunk), number)| [&[number], &chunk[..]].concat()).collect()
}

fn layout(codecs: &Value) -> ChunkLayout {
    let metadata = normalized(array(codecs).to_string().as_bytes()).unwrap();
    let metadata = serde_json::from_value(metadata).unwrap();
    ChunkLayout::of(&Array::new_with_metadata(Arc::new(()), "/", metadata).unwrap()).unwrap()
}

/// Calls the decoder as a read does, and holds it to the memory that it announces. Decoding only
/// a part of a valid chunk must give the same bytes there.
fn decode(ChunkLayout { codecs: decoder, .. }: &ChunkLayout, stored: &[u8]) -> bool {
    let chunk_bytes = CHUNK_BYTES as u64;
    if decoder.check_stored_len(stored.len() as u64, chunk_bytes).is_err() {
        return false;
    }
    let decode = |wanted: Range<usize>| {
        let (mut into, mut buffer) = (vec![0; CHUNK_BYTES], stored.to_vec());
        buffer.resize(stored.len().max(decoder.buffered_bytes(chunk_bytes) as usize), 0);
        let scratch = &mut vec![0; decoder.scratch_bytes(chunk_bytes) as usize];
        let chunk = StoredChunk { buffer: &mut buffer, len: stored.len(), shape: &SHAPE, wanted };
        let outcome = within(decoder.heap_bytes(chunk_bytes) + ERROR_BYTES, || {
            decoder.decode(chunk, &mut into, scratch, &mut Decompressors::default())
        });
        outcome.ok().map(|()| into)
    };
    let wanted = 600..1100;
    let part = decode(wanted.clone());
    let Some(whole) = decode(0..CHUNK_BYTES) else { return false };
    assert_eq!(part.expect("a part of a valid chunk is valid")[wanted.clone()], whole[wanted]);
    true
}

/// Reads the first few inputs of the array with `metadata`, whose every chunk or shard is `stored`.
fn read(runtime: &Handle, metadata: &Value, stored: &[u8]) -> Option<()> {
    let (store, _inside) = (Arc::new(InMemory::new()), runtime.enter());
    let array = ZarrArray::new(&location(), String::new(), metadata);
    let objects = ObjectReader::in_store(&location(), store.clone());
    let source = array.source(objects, AbsentChunks::Fill).ok()?;
    let (cuts, chunk_bytes) =
        (&source.resolver.layout.chunks, source.resolver.layout.max_chunk_bytes);
    let announced = source.read_memory(1, chunk_bytes).total_bytes(1);
    if chunk_bytes + announced > MAX_READ_BYTES || cuts.iter().any(|cuts| cuts.count() == 0) {
        return None;
    }
    for number in 0..4 {
        let at = |(axis, cuts): (usize, &AxisChunks)| (number >> axis.min(2) & 1) % cuts.count();
        let index: Vec<_> = cuts.iter().enumerate().map(at).collect();
        let region = Region(cuts.iter().zip(&index).map(|(cuts, &at)| cuts.range(at)).collect());
        let input = Input { index, region };
        let key = source.resolver.key(&input).into();
        futures::executor::block_on(store.put(&key, stored.to_vec().into())).unwrap();
        read_within_memory(&source, input, chunk_bytes)?;
    }
    Some(())
}

#[test]
fn a_codec_chain_whose_size_bound_would_overflow_is_refused() {
    let mut codecs = vec![codec("gzip", json!({ "level": 1 })); 400];
    codecs[0] = bytes("little");
    let metadata = serde_json::from_value(array(&codecs.into())).unwrap();
    assert!(
        ChunkLayout::of(&Array::new_with_metadata(Arc::new(()), "/", metadata).unwrap()).is_err()
    );
}

/// Where both accept a Blosc chunk, our block-by-block decoder and the C library agree on it.
fn assert_agrees_with_blosc(stored: &[u8]) {
    let Ok(chunk) = BloscChunk::parse(stored, CHUNK_BYTES) else { return };
    let [mut ours, mut theirs, mut block] = [(); 3].map(|()| vec![0; chunk.header.len]);
    let decompressors = &mut Decompressors::default();
    if chunk.decompress(0..chunk.header.len, &mut ours, &mut block, decompressors).is_ok()
        && decompress_with_c_library(stored, &mut theirs).is_ok()
    {
        assert_eq!(ours, theirs);
    }
}

/// A Blosc header names its own compressor, shuffle and block size, so one decoder meets them all.
#[test]
fn blosc() {
    let mut seeds = Vec::new();
    for cname in ["blosclz", "lz4", "lz4hc", "snappy", "zlib", "zstd"] {
        for shuffle in ["noshuffle", "shuffle", "bitshuffle"] {
            for (typesize, blocksize) in [(1, 0), (2, 256), (4, 1024), (8, 0), (16, 2048), (20, 0)]
            {
                let codec = blosc_codec(cname, shuffle, typesize, blocksize);
                seeds.push(written(json!([bytes("little"), codec])).1);
            }
        }
    }
    let codecs = json!([bytes("little"), blosc_codec("lz4", "shuffle", 4, 0)]);
    let layout = AssertUnwindSafe(layout(&codecs));
    for_each_mutation!(&seeds, |input: &[u8]| {
        assert_agrees_with_blosc(input);
        decode(&layout, input)
    });
}

/// Any bytes as the chunk of a fixed codec chain.
#[test]
fn chunks() {
    let chains = chains();
    let layouts = AssertUnwindSafe(chains.iter().map(|chain| layout(&chain.0)).collect::<Vec<_>>());
    for_each_mutation!(&numbered(&chains), |input: &[u8]| {
        let Some((&number, stored)) = input.split_first() else { return false };
        decode(&layouts[usize::from(number) % layouts.len()], stored)
    });
}

/// Any bytes as a Blosc chunk of which a few rows are fetched through its table of blocks.
#[test]
fn block_tables() {
    let runtime = AssertUnwindSafe(background_runtime());
    let chain = |(compressor, shuffle, block_bytes): (&str, &str, u32)| {
        let settings = json!({ "cname": compressor, "clevel": 5, "shuffle": shuffle, "typesize": 4,
            "blocksize": block_bytes });
        written(json!([bytes("little"), codec("blosc", settings)]))
    };
    let chains =
        [("zstd", "shuffle", 256), ("zstd", "bitshuffle", 600), ("lz4", "noshuffle", 0)].map(chain);
    for_each_mutation!(&numbered(&chains), |input: &[u8]| {
        let Some((&number, stored)) = input.split_first() else { return false };
        let metadata = array(&chains[usize::from(number) % chains.len()].0);
        let part = read_box(&runtime, &metadata, stored, [1..2, 1..4, 0..53]);
        let whole = read_box(&runtime, &metadata, stored, SHAPE.map(|len| 0..len));
        let rows = 4 * 7 * 53..4 * 10 * 53;
        part.zip(whole).inspect(|(part, whole)| assert_eq!(part, &whole[rows])).is_some()
    });
}

/// The elements in `region` of an array of one chunk, which is `stored`.
fn read_box(
    runtime: &Handle,
    metadata: &Value,
    stored: &[u8],
    region: [Range<u64>; 3],
) -> Option<Vec<u8>> {
    let (store, _inside) = (Arc::new(InMemory::new()), runtime.enter());
    futures::executor::block_on(store.put(&"c/0/0/0".into(), stored.to_vec().into())).unwrap();
    let array = ZarrArray::new(&location(), String::new(), metadata);
    let source =
        array.source(ObjectReader::in_store(&location(), store), AbsentChunks::Error).unwrap();
    let region = Region(region.into());
    let len = 4 * region.elements();
    read_within_memory(&source, Input { index: vec![0; 3], region }, len)
}

/// Reads `input` into a buffer of `len` bytes, and holds the source to the memory that it announces.
fn read_within_memory(source: &dyn Source, input: Input, len: u64) -> Option<Vec<u8>> {
    let (announced, mut into) = (source.read_memory(1, len).total_bytes(1), vec![0; len as usize]);
    let read = within(announced, || read_chunks(source, &[input], &mut into, len as usize));
    assert!(
        !matches!(read, Err(Error::Storage(gridshift_storage::Error::Panicked { .. }))),
        "{read:?}"
    );
    read.ok().map(|_| into)
}

/// Any bytes as a shard of a fixed layout.
#[test]
fn shard_indexes() {
    let (chains, runtime) = (sharded_chains(), AssertUnwindSafe(background_runtime()));
    let arrays: Vec<_> = chains.iter().map(|(codecs, _)| array(codecs)).collect();
    for_each_mutation!(&numbered(&chains), |input: &[u8]| {
        let Some((&number, shard)) = input.split_first() else { return false };
        read(&runtime, &arrays[usize::from(number) % arrays.len()], shard).is_some()
    });
}

/// Any metadata, then a line feed, and any bytes as its chunks.
#[test]
fn codec_chains() {
    let runtime = AssertUnwindSafe(background_runtime());
    let v3 = chains().into_iter().chain(sharded_chains()).map(|chain| (array(&chain.0), chain.1));
    let v2 = json!({ "zarr_format": 2, "shape": [3, 2], "chunks": [2, 2], "dtype": ">i2",
        "order": "F", "fill_value": 0, "compressor": { "id": "lz4" }, "filters": [
            { "id": "delta", "dtype": ">i2" }, { "id": "shuffle", "elementsize": 2 }] });
    let arrays = v3.chain([(v2, lz4::block::compress(&[1; 8], None, true).unwrap())]);
    let seeds: Vec<_> =
        arrays.map(|seed| [format!("{}\n", seed.0).into(), seed.1].concat()).collect();
    for_each_mutation!(&seeds, |input: &[u8]| {
        let (metadata, stored) = split_once(input, b"\n").unwrap_or((input, &[]));
        normalized(metadata).and_then(|metadata| read(&runtime, &metadata, stored)).is_some()
    });
}
