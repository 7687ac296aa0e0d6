//! Reads DEST as an unmodified Zarr reader does. It knows nothing of the engine's records.

use std::{collections::BTreeMap, io::Read, sync::Arc};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::TryStreamExt;
use gridshift_formats::Repository;
use gridshift_storage::{BOOKKEEPING, Destination};
use object_store::{ObjectStore, prefix::PrefixStore};
use parking_lot::Mutex;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::{Layout, dataset::Dataset};
use crate::{dest_reuse::store::LateStore, host::bucket::resolve_now};

/// The files of a Zarr store, by key.
pub(super) type Files = BTreeMap<String, Bytes>;

/// The keys of all objects under `folder`, from the bucket's root.
pub(super) fn keys_in(bucket: &LateStore, folder: &str) -> Vec<String> {
    let keys = bucket.list(Some(&folder.into())).map_ok(|object| object.location.into());
    resolve_now(keys.try_collect()).expect("memory answers")
}

/// The files that a reader finds in DEST: for a repository, those of its main branch. `None` if a repository
/// cannot be opened.
pub(super) fn visible_files(bucket: &LateStore, layout: Layout) -> Option<Files> {
    let name = layout.dest_name();
    let read = |key: &str| Some(bucket.shared().read(&format!("{name}/{key}").into()).ok()?.0);
    let dest = Destination::new(Arc::new(PrefixStore::new(bucket.clone(), name)), layout.dest());
    let Some(repository) = Repository::of(&dest) else {
        let keys = keys_in(bucket, name);
        let keys = keys.iter().map(|key| &key[name.len() + 1..]);
        let keys = keys.filter(|key| !key.starts_with(BOOKKEEPING));
        return keys.map(|key| Some((key.to_owned(), read(key)?))).collect();
    };
    let listing = resolve_now(tokio::task::unconstrained(repository.list(None, None))).ok()?;
    let mut files = Files::new();
    for (node, document) in listing.documents {
        files.insert(format!("{node}/zarr.json").trim_start_matches('/').into(), document.into());
    }
    for manifest in listing.manifests {
        for (key, place) in manifest.chunks.into_iter().flatten() {
            // A chunk whose file is lost is an error for the reader, and is not taken for absent.
            let bytes = match json!(place) {
                Value::String(inline) => BASE64_STANDARD.decode(inline).ok()?.into(),
                file => read(file[0].as_str()?).unwrap_or_default(),
            };
            files.insert(format!("{}/{key}", manifest.array), bytes);
        }
    }
    Some(files)
}

/// What a reader gets for one element.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Element {
    Value(f64),
    /// Its chunk is absent, and the fill value cannot pass for data.
    Gap,
    /// Its chunk cannot be decoded.
    Error,
}

/// What a reader gets for each array of a store that it can open.
pub(super) type View = BTreeMap<String, Vec<Element>>;

/// What the sweep needs of an array's document, in either Zarr format. Every element has eight bytes, and only
/// the first axis is cut into chunks.
pub(super) struct Array {
    pub shape: Vec<usize>,
    /// The number of elements in one chunk.
    pub chunk_len: usize,
    is_float: bool,
    is_compressed: bool,
    /// What an absent chunk reads as.
    fill: Element,
    /// A chunk's key is its index between these two.
    key_affixes: (String, String),
}

impl Array {
    pub fn parse(document: &Value) -> Option<Self> {
        let lengths = |list: &Value| serde_json::from_value::<Vec<usize>>(list.clone()).ok();
        let (chunk, is_float, is_compressed, separator, prefix) = if document["zarr_format"] == 2 {
            let separator = document["dimension_separator"].as_str().unwrap_or(".");
            let is_compressed = !document["compressor"].is_null();
            (&document["chunks"], document["dtype"] == "<f8", is_compressed, separator, None)
        } else {
            let separator = document["chunk_key_encoding"]["configuration"]["separator"].as_str();
            let chunk = &document["chunk_grid"]["configuration"]["chunk_shape"];
            let is_compressed = !document["codecs"][1].is_null();
            let is_float = document["data_type"] == "float64";
            (chunk, is_float, is_compressed, separator.unwrap_or("/"), Some("c"))
        };
        let shape = lengths(&document["shape"])?;
        let fill = &document["fill_value"];
        let is_gap = fill == "NaN" || fill == -1 || fill == i64::MIN;
        Some(Self {
            chunk_len: lengths(chunk)?.iter().product(),
            is_float,
            is_compressed,
            fill: if is_gap { Element::Gap } else { Element::Value(fill.as_f64().unwrap_or(0.0)) },
            key_affixes: (
                prefix.map(|prefix| format!("{prefix}{separator}")).unwrap_or_default(),
                format!("{separator}0").repeat(shape.len() - 1),
            ),
            shape,
        })
    }

    pub fn chunk_key(&self, name: &str, index: usize) -> String {
        format!("{name}/{}{index}{}", self.key_affixes.0, self.key_affixes.1)
    }

    /// A chunk that begins with `values`.
    pub fn encode(&self, values: &[f64]) -> Bytes {
        let element = |&value: &f64| {
            if self.is_float { value.to_le_bytes() } else { (value as i64).to_le_bytes() }
        };
        let mut bytes: Vec<u8> = values.iter().flat_map(element).collect();
        bytes.resize(8 * self.chunk_len, 0);
        if self.is_compressed {
            bytes = zstd::bulk::compress(&bytes, 1).expect("any bytes can be compressed");
        }
        bytes.into()
    }

    /// The first `count` elements of `chunk`.
    fn decode(&self, chunk: &[u8], count: usize) -> Option<Vec<Element>> {
        let mut bytes = vec![0; 8 * count];
        let stored_len = if self.is_compressed {
            decompress_start(chunk)?.as_slice().read_exact(&mut bytes).ok()?;
            zstd::zstd_safe::get_frame_content_size(chunk).ok()?? as usize
        } else {
            { chunk }.read_exact(&mut bytes).ok()?;
            chunk.len()
        };
        let element = |&bytes: &[u8; 8]| {
            Element::Value(if self.is_float {
                f64::from_le_bytes(bytes)
            } else {
                i64::from_le_bytes(bytes) as f64
            })
        };
        (stored_len == 8 * self.chunk_len)
            .then(|| bytes.as_chunks().0.iter().map(element).collect())
    }

    fn read(&self, name: &str, files: &Files) -> Vec<Element> {
        let len: usize = self.shape.iter().product();
        let chunks = (0..len.div_ceil(self.chunk_len)).flat_map(|index| {
            let count = self.chunk_len.min(len - index * self.chunk_len);
            let Some(chunk) = files.get(&self.chunk_key(name, index)) else {
                return vec![self.fill; count];
            };
            self.decode(chunk, count).unwrap_or_else(|| vec![Element::Error; count])
        });
        chunks.collect()
    }
}

/// The first bytes of a compressed `chunk`. Coordinates are padded to 32,768 steps, so the answers are cached.
fn decompress_start(chunk: &[u8]) -> Option<[u8; 64]> {
    static KNOWN: Mutex<BTreeMap<u64, Option<[u8; 64]>>> = Mutex::new(BTreeMap::new());
    *KNOWN.lock().entry(xxh3_64(chunk)).or_insert_with(|| {
        let mut start = [0; 64];
        zstd::Decoder::with_buffer(chunk).ok()?.read_exact(&mut start).ok().map(|()| start)
    })
}

pub(super) fn document(files: &Files, key: &str) -> Option<Value> {
    serde_json::from_slice(files.get(key)?).ok()
}

/// Opens the store by the document of each array, or by the root's copies of those if `is_consolidated` and it
/// has any. `None` if there is no group, a document cannot be decoded, or the arrays disagree about the length
/// of `time`: xarray refuses all three.
pub(super) fn open(files: &Files, layout: Layout, is_consolidated: bool) -> Option<View> {
    let suffix = format!("/{}", layout.array_document());
    let copies = match layout {
        Layout::Zarr2 if is_consolidated && files.contains_key(".zmetadata") => {
            document(files, ".zmetadata")?["metadata"].take()
        }
        Layout::Zarr2 => document(files, ".zgroup").map(|_| Value::Null)?,
        _ => document(files, "zarr.json")?["consolidated_metadata"]["metadata"].take(),
    };
    let copies = copies.as_object().filter(|_| is_consolidated);
    let documents: Vec<(&str, Value)> = if let Some(copies) = copies {
        let arrays = copies.iter().filter(|(_, copy)| copy["shape"].is_array());
        arrays.map(|(key, copy)| (key.trim_end_matches(&suffix), copy.clone())).collect()
    } else {
        let names = files.keys().filter_map(|key| Some((key.strip_suffix(&suffix)?, key)));
        names.map(|(name, key)| Some((name, document(files, key)?))).collect::<Option<_>>()?
    };
    let (mut view, mut years) = (View::new(), None);
    for (name, document) in documents {
        let array = Array::parse(&document)?;
        if *years.get_or_insert(array.shape[0]) != array.shape[0] {
            return None;
        }
        view.insert(name.to_owned(), array.read(name, files));
    }
    Some(view).filter(|view| !view.is_empty())
}

/// The values in `view`, if every element has one.
pub(super) fn values_of(view: &View) -> Option<Dataset> {
    let value = |element: &Element| match element {
        Element::Value(value) => Some(*value),
        Element::Gap | Element::Error => None,
    };
    let values = |elements: &[Element]| elements.iter().map(value).collect::<Option<_>>();
    view.iter().map(|(name, elements)| Some((name.clone(), values(elements)?))).collect()
}
