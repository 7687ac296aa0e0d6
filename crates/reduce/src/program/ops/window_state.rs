//! The state of a reduction over a sliding window.

/// What a reduction keeps of the valid values in a window. They leave in the order of their entry.
pub(super) trait WindowState {
    fn enter(&mut self, value: f64);

    fn leave(&mut self, value: f64);

    /// The reduction of the `valid` values that are in the window, of which there is at least one.
    fn result(&self, valid: u64) -> f64;
}
