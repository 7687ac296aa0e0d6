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
//! result also records what the readers of its last retired arrays hold.

mod chunk_layout;
mod stored_array;

use std::collections::BTreeMap;

use bytes::Bytes;
use gridshift_storage::{Destination, Error, UpdateBase};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use self::{
    chunk_layout::{ChunkLayout, Overlap},
    stored_array::{LabelDigests, StoredArray, StoredArrays},
};

/// The most that a result records of retired arrays. A plain run tolerates 32 KiB more than its own provenance.
const MAX_RETIRED_BYTES: usize = 24 << 10;

/// What a reader that has opened a result holds of one variable.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct HeldArray {
    path: String,
    layout: ChunkLayout,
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

/// Compares the `new` metadata and coordinates with those of `base`, the result in `dest`, and with the arrays
/// that earlier updates have `retired`. Returns those that are retired afterwards, newest first.
pub(crate) fn check(
    dest: &Destination,
    base: &UpdateBase,
    retired: Vec<HeldArray>,
    new: &[(String, Bytes)],
) -> Result<Vec<HeldArray>, Error> {
    retired_after(base, retired, new).map_err(|misreading| Error::Occupied {
        dest: dest.location().clone(),
        problem: format!(
            "is not updated, because a program that has opened it earlier {misreading:.800}\n  Nothing \
             was changed. Write to a new DEST, or to one that ends in .icechunk, whose readers keep \
             their snapshot. If no program has it open, replace it with --overwrite."
        ),
    })
}

/// Like [`check`]. The error says what a reader would misread.
fn retired_after(
    base: &UpdateBase,
    retired: Vec<HeldArray>,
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

    let mut still_held = Vec::new();
    for array in old.variables() {
        let in_common = HeldArray::new(array, &old, Some(&new), digests);
        if in_common.compare(&new, digests)? == Fate::Retired {
            still_held.push(HeldArray::new(array, &old, None, digests));
        }
    }
    for held in retired {
        if !still_held.contains(&held) && held.compare(&new, digests)? == Fate::Retired {
            still_held.push(held);
        }
    }
    let mut bytes = 0;
    still_held.retain(|held| {
        bytes += serde_json::to_vec(held).map_or(0, |text| text.len());
        bytes <= MAX_RETIRED_BYTES
    });
    Ok(still_held)
}

/// What becomes of an array that no reader would misread.
#[derive(PartialEq)]
enum Fate {
    /// Each of its chunks keeps its meaning.
    Continued,
    /// Some of its chunks are gone, or cannot be decoded.
    Retired,
}

impl HeldArray {
    /// The variable `array` of `result`. Labels that a shorter coordinate in `successor` lacks are left out.
    fn new(
        array: &StoredArray,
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
                for (len, next_len) in shape.iter_mut().zip(&next.layout.shape) {
                    *len = (*len).min(*next_len);
                }
            }
            let digest = digests.of(coordinate, &shape);
            HeldLabels { path: coordinate.path.clone(), shape, digest }
        };
        Self {
            path: array.path.clone(),
            layout: array.layout.clone(),
            meaning: array.meaning(),
            shows_absence: array.shows_absence(),
            labels: labels.chain(descriptions).map(held_labels).collect(),
        }
    }

    /// What becomes of the array in the `new` result. The error says what its reader would misread.
    fn compare(&self, new: &StoredArrays, digests: &mut LabelDigests) -> Result<Fate, String> {
        let (path, successor) = (&self.path, new.get(&self.path));
        let overlap = successor.map_or(Overlap::NONE, |own| self.layout.overlap(&own.layout));
        if overlap.loses_elements && !self.shows_absence {
            return Err(format!("would read the chunks that `{path}` loses as its fill value"));
        }
        if overlap.has_moved_chunk {
            return Err(format!("would read chunks of `{path}` that hold other elements"));
        }
        let Some(successor) = successor.filter(|_| overlap.has_same_chunk) else {
            return Ok(Fate::Retired);
        };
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
            let now = new.get(coordinate).and_then(|own| digests.of(own, shape));
            if digest.is_none() {
                return Err(format!(
                    "may hold other labels, since a chunk of `{coordinate}` is lost"
                ));
            }
            if now != *digest {
                return Err(format!("would read `{path}` under the earlier `{coordinate}`"));
            }
        }
        let is_retired = overlap.loses_elements || overlap.has_undecodable_chunk;
        Ok(if is_retired { Fate::Retired } else { Fate::Continued })
    }
}
