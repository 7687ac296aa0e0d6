//! Telling a limit on the rate of requests from refusals that would come at any rate (journal 4201).
//!
//! A store that refuses a large share of the requests is overloaded, and the request window is cut at once.
//! A small share may have either cause, so a cut is then an experiment. It is undone if the refusals go on
//! at the smaller window, as TCP undoes a spurious cut (RFC 4015).

use tokio::time::Instant;

/// A store that refuses more than this share of the requests is overloaded.
const OVERLOADED_SHARE: f64 = 0.15;
/// About how many answers that share is measured over.
const SHARE_ANSWERS: f64 = 64.0;
/// The share of the request window that is left after a cut.
const CUT_FACTOR: f64 = 0.7;
/// So many refusals begin an experiment. Half as many at the smaller window undo its cut.
const EXPERIMENT_REFUSALS: u32 = 12;
/// The refusals that are ignored after a cut has been undone.
const IGNORED_REFUSALS: u32 = 100;

/// What the refusals of one bucket say about its request window.
#[derive(Debug, Default)]
pub(super) struct Overload {
    /// A moving average of the share of answers that were "slow down".
    refused_share: f64,
    last_cut: Option<Instant>,
    /// The refusals since the last cut, and those that are yet to be ignored.
    refusals: u32,
    to_ignore: u32,
    /// The window before the last cut, while that is an experiment.
    size_before: Option<f64>,
    /// The window before the last series of cuts that followed each other closely.
    size_before_series: f64,
    answers_since_cut: f64,
}

impl Overload {
    /// Whether a series of cuts has left a window of this `size` with under half of what it had. A burst, or
    /// another node, can drive it far below the store's limit (journal 4300).
    pub fn has_collapsed(&self, size: f64) -> bool {
        size < self.size_before_series / 2.0
    }

    /// When the window was last cut, unless that has been undone.
    pub fn last_cut(&self) -> Option<Instant> {
        self.last_cut
    }

    /// Records the answer to a request that was `sent` then. Returns the window's new `size`, if it changes.
    pub fn record_answer(&mut self, sent: Instant, is_refused: bool, size: f64) -> Option<f64> {
        self.refused_share += (f64::from(is_refused) - self.refused_share) / SHARE_ANSWERS;
        self.answers_since_cut += 1.0;
        // Requests that were already in flight at the last cut say nothing about the new window.
        if !is_refused || self.last_cut.is_some_and(|cut| sent < cut) {
            return None;
        }
        if self.refused_share > OVERLOADED_SHARE {
            return Some(self.cut(size, None));
        }
        if self.to_ignore > 0 {
            self.to_ignore -= 1;
            return None;
        }
        self.refusals += 1;
        // Once half of the cut has grown back, refusals may be those of a limit again.
        self.size_before.take_if(|before| size > before.midpoint(CUT_FACTOR * *before));
        if let Some(before) = self.size_before.filter(|_| 2 * self.refusals >= EXPERIMENT_REFUSALS)
        {
            let refused_share = self.refused_share;
            *self = Self { refused_share, to_ignore: IGNORED_REFUSALS, ..Self::default() };
            return Some(before);
        }
        (self.refusals >= EXPERIMENT_REFUSALS).then(|| self.cut(size, Some(size)))
    }

    fn cut(&mut self, size: f64, size_before: Option<f64>) -> f64 {
        let (refused_share, last_cut) = (self.refused_share, Some(Instant::now()));
        let is_in_series = self.last_cut.is_some() && self.answers_since_cut < SHARE_ANSWERS;
        let size_before_series = if is_in_series { self.size_before_series } else { size };
        *self =
            Self { refused_share, last_cut, size_before, size_before_series, ..Self::default() };
        CUT_FACTOR * size
    }
}
