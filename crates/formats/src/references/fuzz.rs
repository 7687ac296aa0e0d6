//! What a node itself reads of a NetCDF file: its chunk index and its chunks.

use std::{io::Write, panic::AssertUnwindSafe, sync::Arc};

use flate2::{Compression, write::ZlibEncoder};
use gridshift_fuzz::{for_each_mutation, within};
use gridshift_grid::{Dtype, Encoding, Input, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Error as StorageError, ObjectReader, Version};
use object_store::{ObjectStoreExt, memory::InMemory};
use tokio::runtime::Handle;

use super::{btree::SIGNATURE, *};
use crate::{
    Error, Result, Source,
    fuzz::{background_runtime, location},
    read_chunks,
    source::ChunkSource,
};

/// Of `int16`, in four chunks of 2 x 3.
const SHAPE: [u64; 2] = [3, 5];
/// Where the three nodes and the four chunks of [`file`] lie.
const SPACING: u64 = 128;

/// A B-tree node. Each entry has a size and a mask, a first element, and an address.
fn node(level: u8, entries: &[(u64, [u64; 2], u64)]) -> Vec<u8> {
    let words = entries.iter().flat_map(|&(size, [row, column], at)| [size, row, column, 0, at]);
    let header = [&SIGNATURE[..], &[level, entries.len() as u8, 0], &[0xff; 16]].concat();
    header.into_iter().chain(words.flat_map(u64::to_le_bytes)).collect()
}

/// A root, two leaves, and chunks whose elements are ten times their row plus their column. The
/// compressor was skipped for the last chunk.
fn file() -> Vec<u8> {
    let firsts = [[0, 0], [0, 3], [2, 0], [2, 3]];
    let chunks = firsts.map(|[row, column]| {
        let elements = (0..6).map(|at| (10 * (row + at / 3) + column + at % 3) as i16);
        let plain: Vec<u8> = elements.flat_map(i16::to_le_bytes).collect();
        let mut encoder = ZlibEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(&plain).unwrap();
        if [row, column] == [2, 3] { plain } else { encoder.finish().unwrap() }
    });
    let entry = |at: usize| {
        let size_and_mask = chunks[at].len() as u64 | u64::from(at == 3) << 32;
        (size_and_mask, firsts[at], (3 + at as u64) * SPACING)
    };
    let root = node(1, &[(0, firsts[0], SPACING), (0, firsts[2], 2 * SPACING)]);
    let nodes = [root, node(0, &[entry(0), entry(1)]), node(0, &[entry(2), entry(3)])];
    let pad = |mut part: Vec<u8>| {
        part.resize(SPACING as usize, 0);
        part
    };
    nodes.into_iter().chain(chunks).flat_map(pad).collect()
}

/// Reads all but the first row of `file`, unpacked, in inputs that are as wide as the array.
fn read(runtime: &Handle, file: &[u8]) -> Result<Vec<f64>> {
    let (store, _inside) = (Arc::new(InMemory::new()), runtime.enter());
    futures::executor::block_on(store.put(&"a.nc".into(), file.to_vec().into())).unwrap();
    let stored = StoredArray {
        dtype: Dtype::I16,
        is_big_endian: false,
        shape: SHAPE.into(),
        chunk_shape: vec![2, 3],
        filters: vec![Filter::Deflate, Filter::Shuffle { element_bytes: 1 }],
        index: ChunkIndex::BTree { offset: 0 },
        fill: 0,
        file_bytes: file.len() as u64,
        base: 0,
        added_axes: 0,
    };
    let packing = Encoding { scale: Some(0.5), decoded: Dtype::F64, ..Encoding::plain(Dtype::I16) };
    let (key, packing) = ("a.nc".into(), Some(packing.into()));
    let segment = Segment {
        key,
        version: Version(1),
        digest: 0,
        start: 0,
        skipped: 1,
        stored,
        packing,
        doubtful: None,
    };
    let array = ReferencedArray {
        dtype: Dtype::F64,
        axis: 0,
        steps: vec![1, 5],
        segments: vec![segment].into(),
    };
    let reader = ReferenceReader::new(array, "v", AbsentChunks::Fill).unwrap();
    let source = ChunkSource::new(ObjectReader::in_store(&location(), store), reader, None);
    let inputs =
        [0, 1].map(|row| Input { index: vec![row, 0], region: Region(vec![row..row + 1, 0..5]) });
    let (mut values, announced) = (vec![0.0; 10], source.read_memory(2, 40).total_bytes(2));
    within(announced, || read_chunks(&source, &inputs, bytemuck::cast_slice_mut(&mut values), 40))?;
    Ok(values)
}

#[test]
fn chunks_are_found_unpacked_and_clipped() {
    let values = read(&background_runtime(), &file()).unwrap();
    assert_eq!(values, [5.0, 5.5, 6.0, 6.5, 7.0, 10.0, 10.5, 11.0, 11.5, 12.0]);
}

#[test]
fn an_index_that_points_at_itself_is_refused() {
    let mut looped = file();
    let root = node(1, &[(0, [0, 0], 0)]);
    looped[..root.len()].copy_from_slice(&root);
    let error = read(&background_runtime(), &looped).unwrap_err().to_string();
    assert!(error.contains("a.nc: its chunk index has a node on the wrong level"), "{error}");
}

#[test]
fn a_mask_that_skips_the_shuffle_is_refused() {
    let mut flipped = file();
    flipped[SPACING as usize + 28] = 0b10;
    let error = read(&background_runtime(), &flipped).unwrap_err().to_string();
    assert!(error.contains("filters that it cannot have"), "{error}");
}

#[test]
fn chunk_indexes() {
    let runtime = AssertUnwindSafe(background_runtime());
    for_each_mutation!(&[file()], |input: &[u8]| {
        let outcome = read(&runtime, input);
        assert!(
            !matches!(outcome, Err(Error::Storage(StorageError::Panicked { .. }))),
            "{outcome:?}"
        );
        outcome.is_ok()
    });
}
