//! Arrays are written by zarrs, and read back both as files and through an object store.

use std::{cell::Cell, fs, path::PathBuf, sync::Arc};

use gridshift_grid::{AxisChunks, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{ByteSpan, FetchLimits, Location, OsStores, with_retries};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::{Handle, Runtime};
use zarrs::{
    array::{Array, ArraySubset},
    filesystem::FilesystemStore,
};

use super::*;
use crate::{
    CatalogQuery, Error, ReadBuffers, Source, SourceArray, open_catalog, source::ChunkSource,
};

const FILL: i32 = -7;

pub(super) type ZarrSource = ChunkSource<ZarrChunks>;

impl ZarrSource {
    /// Fetches and decodes, on a thread that need not be inside the runtime.
    pub(crate) fn read_whole(
        &self,
        inputs: &[Input],
        into: &mut [u8],
        stride: usize,
    ) -> Result<Vec<Version>> {
        let _inside = self.runtime.as_ref().map(Handle::enter);
        crate::read_chunks(self, inputs, into, stride)
    }
}

/// An `int32` array `v`, each element of which holds a number made from its place.
pub(super) struct StoredArray {
    dir: TempDir,
    runtime: Runtime,
    pub(super) array: Array<FilesystemStore>,
}

impl StoredArray {
    pub(super) fn v3(shape: &[u64], grid: &Value, codecs: &Value) -> Self {
        let metadata = json!({
            "zarr_format": 3, "node_type": "array", "shape": shape, "data_type": "int32",
            "chunk_grid": grid, "chunk_key_encoding": { "name": "default" },
            "fill_value": FILL, "codecs": codecs,
        });
        Self::new(metadata, "zarr.json", r#"{"zarr_format": 3, "node_type": "group"}"#)
    }

    fn small(codecs: &Value) -> Self {
        Self::v3(&[5, 7, 9], &regular(&[4, 4, 6]), codecs)
    }

    fn new(metadata: Value, group_key: &str, group: &str) -> Self {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join(group_key), group).unwrap();
        let store = Arc::new(FilesystemStore::new(dir.path()).unwrap());
        let metadata = serde_json::from_value(metadata).unwrap();
        let array = Array::new_with_metadata(store, "/v", metadata).unwrap();
        array.store_metadata().unwrap();
        let fixture = Self { dir, runtime: Runtime::new().unwrap(), array };
        fixture.write(|place| place.wrapping_mul(0x0100_0193).rotate_left(13).wrapping_mul(place));
        fixture
    }

    pub(super) fn write(&self, value: impl Fn(i32) -> i32) {
        let all = self.array.subset_all();
        let values: Vec<i32> = (0..all.num_elements() as i32).map(value).collect();
        self.array.store_array_subset(&all, values).unwrap();
    }

    pub(super) fn file(&self, key: &str) -> PathBuf {
        self.dir.path().join(key)
    }

    /// A source on each backend, and all the inputs.
    pub(super) fn open(&self, absent: AbsentChunks) -> ([ZarrSource; 2], Vec<Input>) {
        let location: Location = self.dir.path().to_str().unwrap().parse().unwrap();
        let catalog = self
            .runtime
            .block_on(open_catalog(&OsStores, &location, &CatalogQuery::default()))
            .unwrap();
        let array = postcard::from_bytes(&postcard::to_allocvec(&catalog.array("v")).unwrap());
        let Ok(SourceArray::Zarr(array)) = array else { panic!("it is a Zarr array") };
        let _inside = self.runtime.enter();
        let in_store = ObjectReader::in_store(&location, location.open().unwrap());
        let backends = [ObjectReader::at(&location).unwrap(), in_store];

        let cuts = &catalog.dataset().variables["v"].chunks;
        let grid = ArraySubset::new_with_shape(cuts.iter().map(AxisChunks::count).collect());
        let input = |index: &[u64]| Input {
            index: index.to_vec(),
            region: Region(cuts.iter().zip(index).map(|(cuts, &at)| cuts.range(at)).collect()),
        };
        let inputs = grid.indices().iter().map(|index| input(&index)).collect();
        (backends.map(|objects| array.source(objects, absent).unwrap()), inputs)
    }

    /// Reads `inputs` in one call, and compares the values with zarrs's and the versions with a stat.
    fn assert_reads(&self, source: &ZarrSource, inputs: &[Input]) -> Vec<Version> {
        let stride = source.resolver.layout.max_chunk_bytes as usize + 8;
        let mut bytes = vec![0xaa; stride * inputs.len()];
        let versions = source.read_whole(inputs, &mut bytes, stride).unwrap();
        for (input, slot) in inputs.iter().zip(bytes.chunks(stride)) {
            let subset = ArraySubset::new_with_ranges(&input.region.0);
            let expected: Vec<i32> = self.array.retrieve_array_subset(&subset).unwrap();
            let (chunk, rest) = slot.split_at(4 * expected.len());
            assert!(
                chunk == bytemuck::cast_slice::<_, u8>(&expected),
                "{input:?}: {}",
                self.array.metadata()
            );
            assert!(rest.iter().all(|&byte| byte == 0xaa));
        }
        assert_eq!(versions, self.runtime.block_on(source.versions(inputs)).unwrap());
        versions
    }

    fn assert_reads_all(&self) {
        let (sources, inputs) = self.open(AbsentChunks::Error);
        for source in &sources {
            self.assert_reads(source, &inputs);
        }
    }

    fn assert_fails(&self, words: &[&str]) {
        let (sources, inputs) = self.open(AbsentChunks::Error);
        for source in sources {
            let stride = source.resolver.layout.max_chunk_bytes as usize;
            let error = source.read_whole(&inputs, &mut vec![0; stride * inputs.len()], stride);
            let error = error.unwrap_err().to_string();
            assert!(words.iter().all(|word| error.contains(word)), "{error}");
        }
    }
}

pub(super) fn extension(name: &str, configuration: Value) -> Value {
    Value::from_iter([("name", name.into()), ("configuration", configuration)])
}

pub(super) fn regular(chunk: &[u64]) -> Value {
    extension("regular", json!({ "chunk_shape": chunk }))
}

pub(super) fn bytes(endian: &str) -> Value {
    extension("bytes", json!({ "endian": endian }))
}

pub(super) fn sharded(inner: &[u64], codecs: &Value, index_location: &str) -> Value {
    let configuration = json!({
        "chunk_shape": inner, "codecs": codecs, "index_location": index_location,
        "index_codecs": [bytes("little"), "crc32c"],
    });
    json!([extension("sharding_indexed", configuration)])
}

fn compressors() -> [Value; 4] {
    let blosc =
        json!({ "cname": "lz4", "clevel": 5, "shuffle": "shuffle", "typesize": 4, "blocksize": 0 });
    [
        extension("zstd", json!({ "level": 1, "checksum": false })),
        extension("blosc", blosc),
        extension("gzip", json!({ "level": 1 })),
        extension("numcodecs.zlib", json!({ "level": 1 })),
    ]
}

fn codec_chains() -> Vec<Value> {
    let transpose = |order| extension("transpose", json!({ "order": order }));
    let shuffle = extension("numcodecs.shuffle", json!({ "elementsize": 4 }));
    let mut chains = vec![
        json!([bytes("little")]),
        json!([bytes("big")]),
        json!([bytes("little"), "crc32c"]),
        json!([transpose([1, 2, 0]), transpose([0, 2, 1]), bytes("little")]),
    ];
    for compressor in compressors() {
        chains.push(json!([bytes("little"), compressor]));
        chains.push(json!([bytes("big"), compressor, "crc32c"]));
        chains.push(json!([bytes("little"), shuffle, "crc32c", compressor]));
        chains.push(json!([transpose([2, 0, 1]), bytes("big"), compressor]));
    }
    chains
}

#[test]
fn every_codec_chain_reads_back_sharded_or_not() {
    for codecs in codec_chains() {
        StoredArray::small(&codecs).assert_reads_all();
        StoredArray::small(&sharded(&[1, 2, 3], &codecs, "end")).assert_reads_all();
    }
    StoredArray::small(&sharded(&[2, 2, 2], &json!([bytes("big")]), "start")).assert_reads_all();
}

#[test]
fn only_the_blosc_blocks_that_hold_what_is_wanted_are_decoded() {
    let blosc = json!({ "cname": "zstd", "clevel": 5, "shuffle": "shuffle", "typesize": 4,
        "blocksize": 4096 });
    let codecs = json!([bytes("little"), extension("blosc", blosc), "crc32c"]);
    let fixture = StoredArray::v3(&[100, 256], &regular(&[100, 256]), &codecs);
    fixture.write(|place| place);
    let ([source, _], inputs) = fixture.open(AbsentChunks::Error);
    let mut values = vec![-1; 100 * 256];
    let buffers = ReadBuffers {
        into: bytemuck::cast_slice_mut(&mut values),
        stride: 100 * 1024,
        wanted: Some(&Wanted::from(&Region(vec![11..21, 255..256]))),
        fetched: &[],
        stored: &mut [],
        stored_stride: 0,
        scratch: &mut vec![0; source.read_memory(1, 100 * 1024).scratch_bytes as usize],
    };
    source.read(&inputs, buffers).unwrap();
    // A block has four rows.
    let decoded = 8 * 256..24 * 256;
    let expected = (0..100 * 256).map(|place| if decoded.contains(&place) { place } else { -1 });
    assert!(expected.eq(values));
}

/// This is what a cache of stored bytes relies on.
#[test]
fn fetched_bytes_are_decoded_without_going_back_to_the_file() {
    let fixture = StoredArray::small(&json!([bytes("little"), compressors()[0]]));
    let ([source, _], inputs) = fixture.open(AbsentChunks::Error);
    let (inputs, [mut expected, mut found]) = (&inputs[..1], [[0; 384]; 2]);
    let versions = source.read_whole(inputs, &mut expected, 384).unwrap();

    let stored_stride = source.fetch_memory(1, 384).unwrap().stored_stride_bytes.unwrap() as usize;
    let stored = &mut vec![0; stored_stride];
    let all = [Wanted::ALL];
    let fetching = source.fetch(inputs, &all, stored, stored_stride, FetchLimits::default());
    let fetched = &fixture.runtime.block_on(fetching).unwrap();
    fs::remove_file(fixture.file("v/c/0/0/0")).unwrap();
    let scratch = &mut vec![0; source.read_memory(1, 384).scratch_bytes as usize];
    let (into, stride, wanted) = (&mut found[..], 384, None);
    let buffers = ReadBuffers { into, stride, wanted, fetched, stored, stored_stride, scratch };
    assert_eq!(source.read(inputs, buffers).unwrap(), versions);
    assert_eq!(found, expected);
}

#[test]
fn a_clipped_plain_chunk_is_still_checked_for_its_size() {
    let fixture = StoredArray::small(&json!([bytes("little")]));
    let (sources, inputs) = fixture.open(AbsentChunks::Error);
    fs::write(fixture.file("v/c/0/0/0"), [0; 380]).unwrap();
    for source in sources {
        let rows = Input { region: Region(vec![1..2, 1..3, 0..6]), ..inputs[0].clone() };
        let error = source.read_whole(&[rows], &mut [0; 48], 48).unwrap_err().to_string();
        assert!(error.contains("380 bytes instead of 384"), "{error}");
    }
}

#[test]
fn rectilinear_grids_read_back_sharded_or_not() {
    let edges = json!({ "kind": "inline", "chunk_shapes": [[2, [4, 2], 6], 4] });
    let (grid, codecs) = (extension("rectilinear", edges), json!([bytes("little")]));
    StoredArray::v3(&[16, 7], &grid, &codecs).assert_reads_all();
    StoredArray::v3(&[16, 7], &grid, &sharded(&[2, 2], &codecs, "end")).assert_reads_all();
}

#[test]
fn version_2_reads_back_in_either_order() {
    for (dtype, order, separator) in [("<i4", "C", "."), (">i4", "F", "/")] {
        let metadata = json!({
            "zarr_format": 2, "shape": [5, 7], "chunks": [2, 3], "dtype": dtype, "order": order,
            "compressor": { "id": "zlib", "level": 1 }, "fill_value": FILL,
            "filters": [{ "id": "shuffle", "elementsize": 4 }], "dimension_separator": separator,
        });
        StoredArray::new(metadata, ".zgroup", r#"{"zarr_format": 2}"#).assert_reads_all();
    }
}

#[test]
fn absent_chunks_fail_or_are_filled() {
    let codecs = json!([bytes("big")]);
    for codecs in [sharded(&[1, 2, 3], &codecs, "end"), codecs] {
        let fixture = StoredArray::small(&codecs);
        fs::remove_file(fixture.file("v/c/1/0/1")).unwrap();
        fixture.assert_fails(&["v/c/1/0/1", "--absent-chunks fill"]);
        for (absent, is_found) in [(AbsentChunks::Error, true), (AbsentChunks::Fill, false)] {
            let (sources, inputs) = fixture.open(absent);
            for source in &sources {
                let checked = fixture.runtime.block_on(source.check_listed(&inputs));
                assert_eq!(
                    checked.is_err_and(|error| error.to_string().contains("v/c/1/0/1")),
                    is_found
                );
            }
        }
        let (sources, inputs) = fixture.open(AbsentChunks::Fill);
        for source in &sources {
            assert!(fixture.assert_reads(source, &inputs).contains(&Version::ABSENT));
        }
    }
}

#[test]
fn truncated_chunks_are_named() {
    for codecs in
        codec_chains().into_iter().chain([sharded(&[1, 2, 3], &json!([bytes("big")]), "end")])
    {
        let fixture = StoredArray::small(&codecs);
        let stored = fs::read(fixture.file("v/c/0/1/0")).unwrap();
        for len in [stored.len() - 1, stored.len() / 2, 1] {
            fs::write(fixture.file("v/c/0/1/0"), &stored[..len]).unwrap();
            fixture.assert_fails(&["v/c/0/1/0", "corrupt", "Restore"]);
        }
    }
}

#[test]
fn a_panic_in_a_read_is_an_error_that_names_the_chunk() {
    let fixture = StoredArray::small(&json!([bytes("little")]));
    fs::remove_file(fixture.file("v/c/1/0/1")).unwrap();
    let ([mut source, _], inputs) = fixture.open(AbsentChunks::Fill);
    // No metadata gives a fill value of no bytes, and filling with one panics.
    source.fill = Some(Vec::new());
    let error = source.read_whole(&inputs, &mut vec![0; 384 * inputs.len()], 384).unwrap_err();
    assert!(
        matches!(error, Error::Storage(gridshift_storage::Error::Panicked { .. }))
            && !error.is_transient(),
        "{error}"
    );
    assert!(error.to_string().contains("v/c/1/0/1"), "{error}");
}

#[test]
fn a_flipped_bit_fails_the_checksum() {
    let fixture = StoredArray::small(&json!([bytes("little"), "crc32c"]));
    let mut stored = fs::read(fixture.file("v/c/0/0/0")).unwrap();
    stored[9] ^= 1;
    fs::write(fixture.file("v/c/0/0/0"), stored).unwrap();
    fixture.assert_fails(&["v/c/0/0/0", "checksum"]);
}

#[test]
fn a_rewritten_shard_is_never_read_through_its_old_index() {
    let codecs = sharded(&[1, 2, 3], &json!([bytes("little"), compressors()[0]]), "end");
    let fixture = StoredArray::small(&codecs);
    let (sources, inputs) = fixture.open(AbsentChunks::Fill);
    let mut before = sources.each_ref().map(|source| fixture.assert_reads(source, &inputs));
    // The first rewrite leaves inner chunks out, and the second brings them back.
    for value in [|place| if place % 63 < 18 { FILL } else { 1 }, |place| place] {
        fixture.write(value);
        let after = sources.each_ref().map(|source| fixture.assert_reads(source, &inputs));
        assert!(before.concat().iter().zip(after.concat()).all(|(old, new)| *old != new));
        before = after;
    }
}

#[test]
fn a_file_that_changes_under_a_read_is_noticed() {
    let fixture = StoredArray::small(&json!([bytes("little")]));
    let ([source, _], _) = fixture.open(AbsentChunks::Error);
    let outcome = fixture.runtime.block_on(async {
        let body = source.objects.get("v/c/0/0/0", ByteSpan::Whole).await.unwrap().unwrap();
        fs::write(fixture.file("v/c/0/0/0"), [0; 1000]).unwrap();
        body.read().await
    });
    assert!(matches!(outcome, Err(gridshift_storage::Error::Changing(_))));
}

/// Reads the first chunk from files, and checks what that took of Rust's heap.
fn read_within_overhead(fixture: &StoredArray) -> Result<Vec<Version>> {
    let ([source, _], inputs) = fixture.open(AbsentChunks::Error);
    let chunk_bytes = source.resolver.layout.max_chunk_bytes;
    let (mut into, mut outcome) = (vec![0; chunk_bytes as usize], Ok(Vec::new()));
    let used = allocation_counter::measure(|| {
        outcome = source.read_whole(&inputs[..1], &mut into, chunk_bytes as usize);
    });
    let announced = source.read_memory(1, chunk_bytes).total_bytes(1);
    assert!(used.bytes_max <= announced, "{used:?} > {announced}: {}", fixture.array.metadata());
    outcome
}

#[test]
fn reads_stay_within_their_overhead() {
    for codecs in codec_chains() {
        let fixture = StoredArray::v3(&[4, 512, 512], &regular(&[4, 512, 512]), &codecs);
        read_within_overhead(&fixture).unwrap();
    }
}

#[test]
fn a_plain_chunk_needs_no_buffer() {
    let ([source, _], _) = StoredArray::small(&json!([bytes("big")])).open(AbsentChunks::Error);
    assert!(source.read_memory(1, 1 << 30).total_bytes(1) < 1 << 20);
}

#[test]
fn decompression_bombs_are_defused() {
    for compressor in compressors() {
        let codecs = json!([bytes("little"), compressor]);
        let bomb = StoredArray::v3(&[1 << 22], &regular(&[1 << 22]), &codecs);
        bomb.write(|_| 0);
        let victim = StoredArray::v3(&[1 << 16], &regular(&[1 << 16]), &codecs);
        assert!(fs::copy(bomb.file("v/c/0"), victim.file("v/c/0")).unwrap() < 1 << 18);
        let outcome = read_within_overhead(&victim);
        assert!(matches!(outcome, Err(Error::Source(SourceError::Corrupt { .. }))), "{outcome:?}");
    }
}

#[test]
fn filters_that_widen_one_after_another_are_no_bomb() {
    let fixture = StoredArray::v3(&[4], &regular(&[4]), &json!([bytes("little")]));
    let widen = json!({ "encode_dtype": "u1", "decode_dtype": "u8" });
    let mut metadata = json!(fixture.array.metadata());
    metadata["codecs"] = vec![extension("numcodecs.astype", widen); 8].into();
    metadata["codecs"].as_array_mut().unwrap().push(bytes("little"));
    fs::write(fixture.file("v/zarr.json"), metadata.to_string()).unwrap();
    fs::write(fixture.file("v/c/0"), [1]).unwrap();
    let outcome = read_within_overhead(&fixture);
    assert!(matches!(outcome, Err(Error::Source(SourceError::Corrupt { .. }))), "{outcome:?}");
}

#[tokio::test]
async fn only_passing_errors_are_retried_and_not_for_ever() {
    let tries = Cell::new(0);
    let fail = async |times, kind: std::io::ErrorKind| {
        tries.set(0);
        let attempt = || async {
            tries.set(tries.get() + 1);
            let source = Box::new(std::io::Error::from(kind));
            let cause = object_store::Error::Generic { store: "test", source };
            if tries.get() > times { Ok(()) } else { Err(Error::store("read", "v/c/0", cause)) }
        };
        (with_retries(attempt).await.is_ok(), tries.get())
    };
    assert_eq!(fail(2, std::io::ErrorKind::TimedOut).await, (true, 3));
    assert_eq!(fail(99, std::io::ErrorKind::TimedOut).await, (false, 5));
    assert_eq!(fail(2, std::io::ErrorKind::PermissionDenied).await, (false, 1));
}
