//! The exact labels that were read along one axis, and where a source has them now.

use std::{
    cell::LazyCell,
    cmp::Ordering,
    io::{BufRead, BufReader, BufWriter, Cursor, Read, Write},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use gridshift_grid::Labels;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::runs::Runs;

/// Two numbers are never the same label if they are further apart. Dates are in seconds.
const MAX_TOLERANCE: f64 = 0.25;
/// Keeps the compressor within a few hundred kilobytes of a planner's memory.
const WINDOW_LOG: u32 = 16;

/// How labels are compared.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum LabelKind {
    Dates,
    Numbers,
    /// Strings, and integers that a double cannot hold.
    Text,
}

enum Label {
    Number(f64),
    Text(String),
}

/// Some labels of a coordinate, in the order of their source.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct LabelSet {
    pub coordinate: String,
    pub kind: LabelKind,
    pub count: u64,
    /// The first and the last label, for messages.
    pub ends: [String; 2],
    /// Allows for another width of floats, and is too small to take one label for its neighbour.
    tolerance: f64,
    /// The differences of the numbers' bits, or the strings, [compressed](compress).
    pub packed: String,
}

/// Compresses `parts` with zstd, as text.
pub(super) fn compress(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let write = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1)?;
        encoder.window_log(WINDOW_LOG)?;
        let mut buffered = BufWriter::new(encoder);
        parts.into_iter().try_for_each(|part| buffered.write_all(part.as_ref()))?;
        buffered.into_inner()?.finish()
    };
    BASE64_STANDARD.encode(write().expect("writing to memory cannot fail"))
}

/// The inverse of [`compress`]. Damaged text ends early.
pub(super) fn decompress(text: &str) -> impl BufRead + use<> {
    let compressed = Cursor::new(BASE64_STANDARD.decode(text).unwrap_or_default());
    BufReader::new(zstd::Decoder::with_buffer(compressed).expect("it has no dictionary"))
}

impl LabelKind {
    pub fn of(labels: &Labels) -> Self {
        match labels {
            Labels::Times(_) => Self::Dates,
            Labels::Integers(all) if (0..labels.count()).any(|at| all.get(at).abs() > 1 << 53) => {
                Self::Text
            }
            Labels::Integers(_) | Labels::Floats { .. } => Self::Numbers,
            Labels::Text(_) => Self::Text,
        }
    }

    fn label(self, labels: &Labels, index: u64) -> Label {
        Label::Number(match (self, labels) {
            (Self::Dates, Labels::Times(times)) => {
                let nanos = times.nanos_since_1970(index);
                (nanos / 1_000_000_000) as f64 + (nanos % 1_000_000_000) as f64 / 1e9
            }
            (Self::Numbers, Labels::Integers(all)) => all.get(index) as f64,
            (Self::Numbers, Labels::Floats { values, .. }) => match values[index as usize] {
                value if value.is_nan() => f64::NAN,
                value => value + 0.0,
            },
            _ => return Label::Text(labels.show(index)),
        })
    }
}

impl Label {
    fn compare(&self, other: &Self, tolerance: f64) -> Ordering {
        match (self, other) {
            (Self::Number(a), Self::Number(b)) if (a - b).abs() <= tolerance => Ordering::Equal,
            (Self::Number(a), Self::Number(b)) => a.total_cmp(b),
            (Self::Text(a), Self::Text(b)) => a.cmp(b),
            (Self::Number(_), Self::Text(_)) => Ordering::Less,
            (Self::Text(_), Self::Number(_)) => Ordering::Greater,
        }
    }
}

/// Whether no label comes twice.
pub(super) fn are_unique(labels: &Labels) -> bool {
    let mut hashes: Vec<_> = (0..labels.count()).map(|at| digest(labels, at..=at)).collect();
    hashes.sort_unstable();
    hashes.windows(2).all(|pair| pair[0] != pair[1])
}

/// A hash of the `labels` at `indices`.
pub(super) fn digest(labels: &Labels, indices: impl Iterator<Item = u64>) -> u64 {
    let mut hasher = Xxh3::new();
    for index in indices {
        hasher.update(labels.show(index).as_bytes());
        hasher.update(&[0]);
    }
    hasher.digest()
}

impl LabelSet {
    /// The `labels` at the indices of `read`, which has at least one.
    pub fn new(coordinate: &str, labels: &Labels, read: &Runs) -> Self {
        let (kind, hull) = (LabelKind::of(labels), read.hull());
        let (mut previous, mut largest, mut least_gap) = (None, 0.0_f64, f64::INFINITY);
        let packed = compress(read.indices().map(|index| match kind.label(labels, index) {
            Label::Text(text) => [text.as_bytes(), &[u8::MAX]].concat(),
            Label::Number(number) => {
                let before: Option<f64> = previous.replace(number);
                let gap = before.map(|before| (number - before).abs()).filter(|gap| *gap > 0.0);
                largest = largest.max(number.abs());
                least_gap = gap.map_or(least_gap, |gap| gap.min(least_gap));
                number.to_bits().wrapping_sub(before.map_or(0, f64::to_bits)).to_le_bytes().into()
            }
        }));
        Self {
            coordinate: coordinate.into(),
            kind,
            count: read.len(),
            ends: [hull.start, hull.end - 1].map(|index| labels.show(index)),
            tolerance: (largest * f64::from(f32::EPSILON)).min(least_gap / 4.0).min(MAX_TOLERANCE),
            packed,
        }
    }

    fn labels(&self) -> impl Iterator<Item = Label> {
        let (mut reader, mut bits) = (decompress(&self.packed), 0_u64);
        (0..self.count).map_while(move |_| {
            if self.kind == LabelKind::Text {
                let mut bytes = Vec::new();
                reader.read_until(u8::MAX, &mut bytes).ok()?;
                bytes.pop()?;
                return String::from_utf8(bytes).ok().map(Label::Text);
            }
            let mut difference = [0; 8];
            reader.read_exact(&mut difference).ok()?;
            bits = bits.wrapping_add(u64::from_le_bytes(difference));
            Some(Label::Number(f64::from_bits(bits)))
        })
    }

    /// The first and the last label in seconds since 1970, if they are dates.
    pub fn span(&self) -> Option<[f64; 2]> {
        let ends = [self.labels().next()?, self.labels().last()?];
        match (self.kind, ends) {
            (LabelKind::Dates, [Label::Number(first), Label::Number(last)]) => Some([first, last]),
            _ => None,
        }
    }

    /// The label at `position`, for a message. A date shows as a number.
    pub fn show(&self, position: u64) -> String {
        match self.labels().nth(position as usize) {
            Some(Label::Number(number)) => number.to_string(),
            Some(Label::Text(text)) => text,
            None => String::new(),
        }
    }

    /// The index in `now` of each of these labels that is there.
    pub fn locate(&self, now: &Labels) -> Runs {
        let label_at = |index: u64| self.kind.label(now, index);
        let sorted = LazyCell::new(|| {
            let mut indices: Vec<_> = (0..now.count()).collect();
            indices.sort_unstable_by(|&one, &other| label_at(one).compare(&label_at(other), 0.0));
            indices
        });
        let (mut found, mut next) = (Runs::default(), 0);
        for (position, label) in (0..).zip(self.labels()) {
            let order = |index: &u64| label_at(*index).compare(&label, self.tolerance);
            let is_it = |index: &u64| *index < now.count() && order(index).is_eq();
            let search = || sorted.get(sorted.partition_point(|at| order(at).is_lt())).copied();
            if let Some(index) = Some(next).filter(is_it).or_else(|| search().filter(is_it)) {
                found.push(position, index..index + 1);
                next = index + 1;
            }
        }
        found
    }
}
