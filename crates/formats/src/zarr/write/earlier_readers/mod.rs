//! Refuses an update of plain Zarr that would give a key another meaning (journal 3820).
//!
//! A program that has opened a result keeps its documents and labels, and reads chunks only later.
//!
//! ```text
//!   for each chunk that such a reader knows, the update leaves at its key
//!     nothing                       ► fine, if that reads as missing
//!     a chunk that fails to decode  ► fine
//!     a chunk that decodes          ► it must have the same place, labels and encoding
//! ```
//!
//! An update may retire an array, as by giving it other chunks, and a later one may use its keys again. So a
//! result also records what the readers of its retired arrays hold. An update is refused if that record gets too large.

mod chunk_layout;
mod earlier_lengths;
mod stored_array;

use std::collections::BTreeMap;

use bytes::Bytes;
use gridshift_storage::{Destination, Error, UpdateBase};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use self::{
    chunk_layout::{ChunkLayout, Overlap},
    earlier_lengths::EarlierLengths,
    stored_array::{LabelDigests, StoredArray, StoredArrays},
};

/// The most that a result records of retired arrays. A plain run tolerates 256 KiB more than its own provenance.
const MAX_RETIRED_BYTES: usize = 224 << 10;

/// What a reader of an earlier revision may hold, and the result's own documents do not tell.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum HeldArray {
    /// Any of the result's own arrays, with fewer elements and chunks of another length.
    Outgrown(EarlierLengths),
    Retired(Box<OpenedArray>),
}

/// What a reader that has opened a result holds of one variable.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct OpenedArray {
    path: String,
    layout: ChunkLayout,
    /// An axis, and the other lengths of chunks that readers may know along it.
    lengths: Option<(usize, EarlierLengths)>,
    /// See [`StoredArray::meaning`].
    meaning: BTreeMap<String, Value>,
    shows_absence: bool,
    labels: Vec<HeldLabels>,
}

/// The values of a coordinate that a reader holds.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct HeldLabels {
    path: String,
    shape: Vec<u64>,
    /// `None` if a chunk of the coordinate was lost.
    digest: Option<u64>,
}

/// Compares the `new` metadata and coordinates with those of `base`, the result in `dest`, and with what its
/// `earlier` readers hold. Returns what the updated result must record.
pub(crate) fn check(
    dest: &Destination,
    base: &UpdateBase,
    earlier: Vec<HeldArray>,
    new: &[(String, Bytes)],
) -> Result<Vec<HeldArray>, Error> {
    readers_after(base, earlier, new).map_err(|misreading| Error::Occupied {
        dest: dest.location().clone(),
        problem: format!(
            "is not updated, because a program that has opened it earlier {misreading:.800}\n  Nothing \
             was changed. Write to a new DEST, or to one that ends in .icechunk, whose readers keep \
             their snapshot. If no program has it open, replace it with --overwrite."
        ),
    })
}

/// Like [`check`]. The error says what a reader would misread.
fn readers_after(
    base: &UpdateBase,
    earlier: Vec<HeldArray>,
    new: &[(String, Bytes)],
) -> Result<Vec<HeldArray>, String> {
    let new_objects: BTreeMap<_, _> = new.iter().map(|(key, bytes)| (&**key, bytes)).collect();
    // A chunk of a coordinate that was lost is known all the same if the update writes it again.
    let coordinates = base.coordinates.iter().filter_map(|(key, checksum, bytes)| {
        let rewritten = || new_objects.get(&**key).copied().filter(|own| xxh3_64(own) == *checksum);
        Some((&**key, bytes.as_ref().or_else(rewritten)?))
    });
    let documents = base.documents.iter().map(|(key, bytes)| (&**key, bytes));
    let old = StoredArrays::new(&documents.chain(coordinates).collect())?;
    let (new, digests) = (StoredArrays::new(&new_objects)?, &mut LabelDigests::default());

    let lengths = earlier.iter().find_map(|held| match held {
        HeldArray::Outgrown(lengths) => Some(lengths),
        HeldArray::Retired(_) => None,
    });
    let (mut lengths_after, mut after) = (lengths.cloned(), Vec::new());
    for array in old.variables() {
        let in_common = OpenedArray::new((array, lengths), &old, Some(&new), digests);
        if in_common.compare([&old, &new], digests)? == Fate::Retired
            && !in_common.add_if_outgrown(&mut lengths_after, [&old, &new], digests)
        {
            let whole = OpenedArray::new((array, lengths), &old, None, digests);
            after.push(HeldArray::Retired(whole.into()));
        }
    }
    for held in earlier {
        if let HeldArray::Retired(array) = &held
            && !after.contains(&held)
            && array.compare([&old, &new], digests)? == Fate::Retired
        {
            after.push(held);
        }
    }
    let count = after.len();
    after.extend(lengths_after.map(HeldArray::Outgrown));
    if serde_json::to_vec(&after).expect("it is plain data").len() > MAX_RETIRED_BYTES {
        return Err(format!(
            "could be misled later: the result cannot record all {count} arrays that its updates remove or rechunk"
        ));
    }
    Ok(after)
}

/// The part of `shape` that `coordinate` has.
fn common_shape(mut shape: Vec<u64>, coordinate: &StoredArray) -> Vec<u64> {
    for (len, other_len) in shape.iter_mut().zip(&coordinate.layout.shape) {
        *len = (*len).min(*other_len);
    }
    shape
}

/// What becomes of an array that no reader would misread.
#[derive(PartialEq)]
enum Fate {
    /// Each of its chunks keeps its meaning.
    Continued,
    /// Some of its chunks are gone, or cannot be decoded.
    Retired,
}

impl OpenedArray {
    /// The variable `array` of `result`. Labels that a shorter coordinate in `successor` lacks are left out.
    fn new(
        (array, lengths): (&StoredArray, Option<&EarlierLengths>),
        result: &StoredArrays,
        successor: Option<&StoredArrays>,
        digests: &mut LabelDigests,
    ) -> Self {
        let next_of = |coordinate: &StoredArray| successor?.get(&coordinate.path);
        let [labels, descriptions] = result.labels_of(array);
        let labels = labels.into_iter().map(|own| (own, own.layout.shape.clone()));
        // A description may get other values, but they must be decoded alike.
        let descriptions = descriptions.into_iter().filter(|own| next_of(own).is_some());
        let descriptions = descriptions.map(|own| (own, vec![0; own.layout.shape.len()]));
        let held_labels = |(coordinate, mut shape): (&StoredArray, Vec<u64>)| {
            if let Some(next) = next_of(coordinate) {
                shape = common_shape(shape, next);
            }
            let digest = digests.of(coordinate, &shape);
            HeldLabels { path: coordinate.path.clone(), shape, digest }
        };
        let lengths = lengths.filter(|_| array.layout.compressor.is_some());
        Self {
            path: array.path.clone(),
            layout: array.layout.clone(),
            lengths: lengths.and_then(|own| Some((array.axis_of(&own.dim)?, own.clone()))),
            meaning: array.meaning(),
            shows_absence: array.shows_absence(),
            labels: labels.chain(descriptions).map(held_labels).collect(),
        }
    }

    /// Whether a reader of another length may decode a chunk of `successor`.
    fn may_decode_at_other_length(&self, successor: &StoredArray) -> bool {
        let decodes = |(axis, lengths): &(usize, EarlierLengths)| {
            lengths.may_decode(&self.layout, &successor.layout, *axis)
        };
        self.lengths.as_ref().is_some_and(decodes)
    }

    /// Whether `successor` must have the encoding and the labels of this array.
    fn shares_chunks_with(&self, successor: &StoredArray) -> bool {
        self.layout.overlap(&successor.layout).has_same_chunk
            || self.may_decode_at_other_length(successor)
    }

    /// Adds this array's chunks to `lengths`, if its successor differs from it only by those and by more elements.
    fn add_if_outgrown(
        &self,
        lengths: &mut Option<EarlierLengths>,
        [old, new]: [&StoredArrays; 2],
        digests: &mut LabelDigests,
    ) -> bool {
        let Some(successor) = new.get(&self.path) else { return false };
        let (ours, theirs) = (&self.layout, &successor.layout);
        let sizes = || ours.shape.iter().zip(&theirs.shape);
        let grown = sizes().zip(&successor.dims).find(|((len, new_len), _)| len < new_len);
        let Some(mut wider) = lengths.clone().or(grown.map(|(_, dim)| EarlierLengths::along(dim)))
        else {
            return false;
        };
        let Some(axis) = successor.axis_of(&wider.dim) else { return false };
        let is_outgrown = ours.compressor.is_some()
            && sizes().all(|(len, new_len)| len <= new_len)
            && wider.are_alike(ours, theirs, axis)
            && self.check_meaning(successor, [old, new], digests).is_ok();
        if is_outgrown {
            wider.add(ours, theirs, axis);
            *lengths = Some(wider);
        }
        is_outgrown
    }

    /// What becomes of the array as the `old` result becomes the `new` one. The error says what its reader would
    /// misread.
    fn compare(
        &self,
        [old, new]: [&StoredArrays; 2],
        digests: &mut LabelDigests,
    ) -> Result<Fate, String> {
        let (path, successor) = (&self.path, new.get(&self.path));
        let overlap = successor.map_or(Overlap::NONE, |own| self.layout.overlap(&own.layout));
        if overlap.loses_elements && !self.shows_absence {
            return Err(format!("would read the chunks that `{path}` loses as its fill value"));
        }
        let Some(successor) = successor else { return Ok(Fate::Retired) };
        let is_alike = self.lengths.as_ref().is_none_or(|(axis, lengths)| {
            lengths.are_alike(&self.layout, &successor.layout, *axis)
        });
        if overlap.has_moved_chunk || !is_alike && self.may_decode_at_other_length(successor) {
            return Err(format!("would read chunks of `{path}` that hold other elements or bytes"));
        }
        if !self.shares_chunks_with(successor) {
            return Ok(Fate::Retired);
        }
        self.check_meaning(successor, [old, new], digests)?;
        let is_continued = is_alike && !overlap.loses_elements && !overlap.has_undecodable_chunk;
        Ok(if is_continued { Fate::Continued } else { Fate::Retired })
    }

    /// Fails unless `successor`, in the `new` result, has the encoding and the labels of this array.
    fn check_meaning(
        &self,
        successor: &StoredArray,
        [old, new]: [&StoredArrays; 2],
        digests: &mut LabelDigests,
    ) -> Result<(), String> {
        let path = &self.path;
        let mut meaning = successor.meaning();
        // A reader that knows no units is not misled by them, unless they turn numbers into times.
        if !self.meaning.contains_key("units") && !successor.holds_times() {
            meaning.remove("units");
        }
        for name in self.meaning.keys().chain(meaning.keys()) {
            let [before, after] = [&self.meaning, &meaning].map(|own| own.get(name));
            if !stored_array::mean_the_same(before, after) {
                let [before, after] =
                    [before, after].map(|own| own.map_or("none".into(), Value::to_string));
                return Err(format!(
                    "would decode `{path}` with the {name} {before:.200}, and not {after:.200}"
                ));
            }
        }
        for HeldLabels { path: coordinate, shape, digest } in &self.labels {
            if digest.is_none() {
                return Err(format!(
                    "may hold other labels, since a chunk of `{coordinate}` is lost"
                ));
            }
            let common = new.get(coordinate).map(|own| common_shape(shape.clone(), own));
            let [before, now] =
                [old, new].map(|result| digests.of(result.get(coordinate)?, common.as_ref()?));
            // A digest says nothing of fewer labels. But the last update has compared those of the old result.
            let was_compared = || old.get(path).is_some_and(|own| self.shares_chunks_with(own));
            let is_shorter = common.as_ref().is_some_and(|own| own != shape);
            if now != *digest && !(is_shorter && now.is_some() && now == before && was_compared()) {
                return Err(format!("would read `{path}` under the earlier `{coordinate}`"));
            }
        }
        Ok(())
    }
}
