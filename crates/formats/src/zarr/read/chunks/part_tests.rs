//! Parts of chunks, beside what zarrs reads. Every buffer begins with poison.

use std::{fs, ops::Range, time::Duration};

use gridshift_plan::AbsentChunks;
use gridshift_storage::{FetchLimits, RecentSince};
use proptest::{collection::vec, prelude::*, sample::select};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;
use zarrs::array::ArraySubset;

use super::{
    tests::{StoredArray, ZarrSource, bytes, extension, regular, sharded},
    *,
};
use crate::{Error, ReadBuffers, Source};

const POISON: u8 = 0xa5;

fn blosc(compressor: &str, shuffle: &str, width: u64, block_bytes: u64) -> Value {
    let settings = json!({ "cname": compressor, "clevel": 5, "shuffle": shuffle,
        "typesize": width, "blocksize": block_bytes });
    extension("blosc", settings)
}

/// One chunk of this `shape`, in whose elements so many `bits` are noise.
fn one_chunk(shape: &[u64], codecs: &Value, bits: u32) -> (StoredArray, std::path::PathBuf) {
    let fixture = StoredArray::v3(shape, &regular(shape), codecs);
    fixture.write(|place| place ^ (xxh3_64(&place.to_le_bytes()) >> (64 - bits)) as i32);
    let file = fixture.file(&format!("v/c{}", "/0".repeat(shape.len())));
    (fixture, file)
}

/// Rewrites a Blosc chunk with its blocks in another order, as threads do.
fn reorder_blocks(chunk: &mut [u8], seed: u64) {
    let number = |at: usize| u32::from_le_bytes(*chunk[at..].first_chunk().unwrap()) as usize;
    if chunk[2] & 2 != 0 {
        return;
    }
    let count = number(4).div_ceil(number(8));
    let starts: Vec<_> = (0..count).map(|at| number(16 + 4 * at)).chain([chunk.len()]).collect();
    let (mut order, old, mut end) = ((0..count).collect::<Vec<_>>(), chunk.to_vec(), starts[0]);
    order.sort_by_key(|&block| xxh3_64(&(block as u64 ^ seed).to_le_bytes()));
    for block in order {
        let bytes = &old[starts[block]..starts[block + 1]];
        chunk[16 + 4 * block..][..4].copy_from_slice(&(end as u32).to_le_bytes());
        chunk[end..][..bytes.len()].copy_from_slice(bytes);
        end += bytes.len();
    }
}

/// Reads `wanted` in no more memory than is announced for `input`, and calls `between` after the fetch.
/// Returns the elements, their version, and how much of the buffer the fetch filled.
fn read(
    source: &ZarrSource,
    (input, wanted): (&Input, &Wanted),
    between: impl FnOnce(),
) -> Result<(Vec<u8>, Version, usize)> {
    let (stride, inputs) = (4 * input.region.elements() as usize, std::slice::from_ref(input));
    let memory = source.read_memory(1, stride as u64);
    let stored_stride =
        memory.fetch.and_then(|fetch| fetch.stored_stride_bytes).unwrap_or(0) as usize;
    let [mut elements, mut stored, mut scratch] =
        [stride, stored_stride, memory.scratch_bytes as usize].map(|len| vec![POISON; len]);
    let mut fetched = Vec::new();
    if memory.fetch.is_some() {
        let to = if stored.is_empty() { &mut elements } else { &mut stored };
        let (len, wanted) = (to.len(), std::slice::from_ref(wanted));
        let fetching = source.fetch(inputs, wanted, to, len, FetchLimits::default());
        fetched = source.runtime.as_ref().unwrap().block_on(fetching)?;
    }
    between();
    let buffers = ReadBuffers {
        into: &mut elements,
        stride,
        wanted: Some(wanted),
        fetched: &fetched,
        stored: &mut stored,
        stored_stride,
        scratch: &mut scratch,
    };
    let version = source.read(inputs, buffers)?[0];
    Ok((elements, version, fetched.first().and_then(|chunk| chunk.len).unwrap_or(0)))
}

/// Checks the wanted elements and their version. Returns how much of the buffer the fetch filled.
fn assert_reads(
    fixture: &StoredArray,
    source: &ZarrSource,
    input: &Input,
    wanted: &Wanted,
) -> usize {
    let (found, version, len) = read(source, (input, wanted), || {}).unwrap();
    let subset = ArraySubset::new_with_ranges(&input.region.0);
    let expected: Vec<i32> = fixture.array.retrieve_array_subset(&subset).unwrap();
    for ((index, expected), found) in subset.indices().iter().zip(expected).zip(found.chunks(4)) {
        assert!(!wanted.contains(&index) || found == expected.to_ne_bytes(), "at {index:?}");
    }
    assert_eq!(version, source.content_version(input).unwrap());
    len
}

fn clipped(region: impl Into<Vec<Range<u64>>>) -> Input {
    let region = Region(region.into());
    Input { index: vec![0; region.0.len()], region }
}

fn ranges_in(len: u64) -> impl Strategy<Value = Range<u64>> {
    let any = (0..len, 0..len).prop_map(|(a, b)| a.min(b)..a.max(b) + 1);
    prop_oneof![Just(0..len), (0..len).prop_map(|at| at..at + 1), any]
}

const SHAPE: [u64; 3] = [3, 151, 203];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_wanted_elements_of_any_box_are_those_of_the_whole_chunk(
        compressor in select(vec!["", "lz4", "zstd", "zlib", "blosclz"]),
        (shuffle, width) in (select(vec!["noshuffle", "shuffle", "bitshuffle"]), select(vec![4, 4, 3, 8])),
        block_bytes in select(vec![0, 1000, 4099, 16384]),
        order in Just(vec![0, 1, 2]).prop_shuffle(),
        (is_transposed, is_big, is_sharded, is_clipped, is_recent) in any::<(bool, bool, bool, bool, bool)>(),
        bits in select(vec![1, 12, 32]),
        held in SHAPE.map(ranges_in),
        wanted in SHAPE.map(|len| vec(ranges_in(len), 1..4)),
        seed: u64,
    ) {
        let transpose = is_transposed.then(|| extension("transpose", json!({ "order": order })));
        let container = (!compressor.is_empty()).then(|| blosc(compressor, shuffle, width, block_bytes));
        let endian = bytes(if is_big { "big" } else { "little" });
        let codecs: Value = transpose.into_iter().chain([endian]).chain(container).collect();
        let codecs = if is_sharded { sharded(&SHAPE, &codecs, "start") } else { codecs };
        let (fixture, file) = one_chunk(&SHAPE, &codecs, bits);
        if !compressor.is_empty() {
            let mut stored = fs::read(&file).unwrap();
            reorder_blocks(&mut stored[if is_sharded { 20 } else { 0 }..], seed);
            fs::write(&file, stored).unwrap();
        }
        let (sources, inputs) = fixture.open(AbsentChunks::Error);
        for mut source in sources {
            let may_clip = is_clipped && source.resolver.layout.parts().is_some();
            let input = if may_clip { clipped(held.clone()) } else { inputs[0].clone() };
            if is_recent {
                source.objects = source.objects.with_recent_files(RecentSince::ago(Duration::from_hours(1)));
            }
            // The second read goes by what the first has learnt.
            for _ in 0..2 {
                assert_reads(&fixture, &source, &input, &Wanted::new(wanted.clone().into()));
            }
        }
    }
}

/// A run takes as long as a hundred elements, so none may be much shorter.
#[test]
fn short_axes_and_short_gaps_make_no_short_runs() {
    let shape = [4, 3, 300, 200];
    let every_other = |len| (0..len).step_by(2).map(|at| at..at + 1).collect();
    let all = |axis: usize| std::iter::once(0..shape[axis]).collect::<Vec<_>>();
    let selections = [
        vec![all(0), all(1), all(2), every_other(200)],
        vec![every_other(4), every_other(3), all(2), all(3)],
        vec![all(0), all(1), vec![10..90, 95..200], all(3)],
    ];
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 3, 0, 1], [0, 2, 3, 1]] {
        let transpose = extension("transpose", json!({ "order": order }));
        let codecs = json!([transpose, bytes("big"), blosc("lz4", "shuffle", 4, 0)]);
        let (fixture, _) = one_chunk(&shape, &codecs, 12);
        let ([in_files, _], _) = fixture.open(AbsentChunks::Error);
        let (layout, input) = (&in_files.resolver.layout, clipped([0..4, 0..3, 5..280, 0..200]));
        for wanted in selections.clone().map(Wanted::new) {
            let mut runs = layout.selection(&input, &wanted).runs(&layout.codecs);
            assert!(runs.all(|run| length(&run.from) >= 150), "{order:?} {wanted:?}");
            assert_reads(&fixture, &in_files, &input, &wanted);
        }
    }
}

#[test]
fn a_few_rows_take_a_block_and_a_checksum_takes_all() {
    let (little, blocks) = (bytes("little"), blosc("zstd", "shuffle", 4, 128 << 10));
    let rows = Wanted::from(&Region(vec![100..110, 7..90]));
    for (codecs, share) in
        [(json!([little, blocks]), 0.0..0.07), (json!([little, blocks, "crc32c"]), 1.0..1.01)]
    {
        let (fixture, file) = one_chunk(&[512, 1024], &codecs, 20);
        let ([_, in_store], inputs) = fixture.open(AbsentChunks::Error);
        let len = assert_reads(&fixture, &in_store, &inputs[0], &rows);
        assert!(share.contains(&(len as f64 / fs::metadata(file).unwrap().len() as f64)), "{len}");
    }
}

/// A chunk of 12 MiB, and a column of it, which lies in every block.
fn column_of_a_large_chunk(codecs: &Value) -> (StoredArray, std::path::PathBuf, Input) {
    let (fixture, file) = one_chunk(&[1536, 2048], codecs, 24);
    (fixture, file, clipped([0..1536, 5..7]))
}

#[test]
fn a_box_whose_parts_do_not_fit_is_read_in_steps() {
    for codecs in [json!([bytes("big"), blosc("lz4", "shuffle", 4, 0)]), json!([bytes("big")])] {
        let (fixture, _, input) = column_of_a_large_chunk(&codecs);
        for source in fixture.open(AbsentChunks::Error).0 {
            let memory = source.read_memory(1, 4 * input.region.elements());
            assert!(memory.total_bytes(1) - memory.heap_bytes < 9 << 20, "{memory:?}");
            assert_reads(&fixture, &source, &input, &Wanted::ALL);
        }
    }
}

#[test]
fn steps_of_two_versions_are_never_joined() {
    let codecs = json!([bytes("little"), blosc("lz4", "shuffle", 4, 0)]);
    let (fixture, _, input) = column_of_a_large_chunk(&codecs);
    let ([_, in_store], _) = fixture.open(AbsentChunks::Error);
    let outcome = read(&in_store, (&input, &Wanted::ALL), || fixture.write(|place| place));
    assert!(matches!(outcome, Err(Error::Storage(gridshift_storage::Error::Changing(_)))));
}

#[test]
fn a_table_that_points_outside_its_chunk_is_damage() {
    let codecs = json!([bytes("little"), blosc("zstd", "shuffle", 4, 4096)]);
    let (fixture, file) = one_chunk(&[100, 1024], &codecs, 12);
    let stored = fs::read(&file).unwrap();
    for start in [0, 20, stored.len() as u32, u32::MAX] {
        fs::write(&file, [&stored[..16], &start.to_le_bytes(), &stored[20..]].concat()).unwrap();
        for source in fixture.open(AbsentChunks::Error).0 {
            let outcome = read(&source, (&clipped([50..51, 0..9]), &Wanted::ALL), || {});
            let error = outcome.unwrap_err().to_string();
            assert!(error.contains("v/c/0/0") && error.contains("points outside"), "{error}");
        }
    }
}
