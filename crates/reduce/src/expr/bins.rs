//! Finds the bin that each value lies in, as `pandas.cut` does (journal 4480).

use std::sync::Arc;

use gridshift_grid::InvalidRequest;
use serde::{Deserialize, Serialize};

/// The most bins in one list. Every task holds them.
const MAX_BINS: usize = 1 << 14;

/// A bin's least value, its greatest value and its number. The ends are text, since JSON has no infinity.
type BinText = (String, String, u16);

/// Ascending intervals that do not overlap. One that stands for a label holds only that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<BinText>", into = "Vec<BinText>")]
pub(super) struct Bins(Arc<[Bin]>);

#[derive(Debug, PartialEq)]
struct Bin {
    least: f64,
    greatest: f64,
    number: u16,
}

/// No end of a bin is NaN.
impl Eq for Bins {}

impl Bins {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Writes the number of the bin of each of `values`, or NaN if it lies in none.
    ///
    /// It first tries the bin that the value would have if all were equally wide. So even bins and
    /// consecutive labels take the same time however many they are, and others a binary search.
    pub fn find(&self, values: &[f64], numbers: &mut [f64]) {
        let (bins, last) = (&self.0[..], self.0.len() - 1);
        // The outer bins may be endless, so the width is measured between the inner ones.
        let (origin, end) = (bins[last.min(1)].least, bins[last].least);
        let per_unit = last.saturating_sub(1) as f64 / (end - origin);
        #[allow(clippy::float_cmp, reason = "the ends of a label's bin are the same number")]
        let offset = if end == bins[last].greatest { 1.5 } else { 1.0 };
        for (number, &value) in numbers.iter_mut().zip(values) {
            let holds = |bin: usize| (bins[bin].least..=bins[bin].greatest).contains(&value);
            let mut bin = (((value - origin) * per_unit + offset) as u32 as usize).min(last);
            if !holds(bin) {
                bin = bins[..last].partition_point(|bin| bin.greatest < value);
            }
            *number = if holds(bin) { bins[bin].number.into() } else { f64::NAN };
        }
    }
}

impl TryFrom<Vec<BinText>> for Bins {
    type Error = InvalidRequest;

    fn try_from(texts: Vec<BinText>) -> Result<Self, InvalidRequest> {
        let parse = |(least, greatest, number): BinText| {
            let [least, greatest] = [least, greatest].map(|end| end.parse().unwrap_or(f64::NAN));
            Bin { least, greatest, number }
        };
        let bins: Arc<[_]> = texts.into_iter().map(parse).collect();
        if (1..=MAX_BINS).contains(&bins.len())
            && bins.iter().all(|bin| bin.least <= bin.greatest)
            && bins.windows(2).all(|pair| pair[0].greatest < pair[1].least)
        {
            return Ok(Self(bins));
        }
        Err(InvalidRequest::Plan(format!(
            "a key takes 1 to {MAX_BINS} bins or labels, which ascend and do not overlap"
        )))
    }
}

impl From<Bins> for Vec<BinText> {
    fn from(bins: Bins) -> Self {
        bins.0
            .iter()
            .map(|bin| (format!("{:?}", bin.least), format!("{:?}", bin.greatest), bin.number))
            .collect()
    }
}
