//! Telling a lost input chunk from an old gap by the counts of valid elements, where no record says which
//! chunks were absent (journal 2600).

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Committed, Counts, Destination, Manifest, records::layout::Revision};
use crate::Result;

/// By how much two equal shares may differ through rounding.
const ROUNDING: f64 = 1e-13;

/// Absent chunks in the sources of an update, of which nobody knows whether its base has read them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(clippy::struct_excessive_bools, reason = "they are independent findings")]
pub struct UnknownGaps {
    /// The share of the base's input elements whose chunks are there now.
    pub present_of_old: f64,
    /// The same share of the update's input elements.
    pub present_of_new: f64,
    /// Whether every step lacks as much, as over land, but for steps at the end that have no chunk yet.
    pub is_regular: bool,
    /// Whether the base's first step lacks chunks now.
    #[serde(default)]
    pub lacks_tiles: bool,
    /// Whether the base's last step has no chunk now.
    #[serde(default)]
    pub lacks_end: bool,
    /// Whether the base is a run that filled nothing and was not finished. Only what it has committed counts.
    #[serde(default)]
    pub is_base_unfinished: bool,
}

impl UnknownGaps {
    /// Whether a result with the `old` counts has read more valid elements than the present chunks can hold.
    pub fn exceed(&self, old: Counts) -> bool {
        old.planned == 0 || valid_share(old) > self.present_of_old + ROUNDING
    }

    /// Whether the `new` sub-shuffles have found all that the `old` ones had.
    fn are_old(&self, old: &[Reading], new: &[Reading]) -> bool {
        // Values that have come to an irregular gap could hide those that another has lost.
        let holds = |before: f64, now: f64| {
            now >= before - ROUNDING && (self.is_regular || now <= before + ROUNDING)
        };
        let sum = |all: &[Reading], label: &str| total(all.iter().filter(|own| own.label == label));
        let mut alike: Vec<_> =
            old.iter().map(|own| (sum(old, &own.label), sum(new, &own.label))).collect();
        alike.retain(|(before, now)| before.counts.planned == now.counts.planned);
        if self.is_base_unfinished {
            return alike.len() == old.len()
                && alike.iter().all(|(before, now)| now.counts.valid >= before.counts.valid);
        }
        let [before, now] = [old, new].map(|all| valid_share(total(all.iter()).counts));
        // Steps that have come change a baseline, and with it the files of every period.
        let has_gained = alike.iter().any(|(before, now)| now.counts.valid > before.counts.valid);
        // A gap that has moved leaves the counts as they were, but not the result (journals 3015, 3404).
        let is_kept = |(before, now): &(Reading, Reading)| {
            let may_differ = self.is_regular && (!self.lacks_end || has_gained);
            holds(valid_share(before.counts), valid_share(now.counts))
                && (may_differ || before.files == now.files)
        };
        // Tiles that lack at every step were lacking before if one sub-shuffle has values in the same cells.
        let has_same_cells = |(before, now): &(Reading, Reading)| {
            before.counts.valid > 0
                && (before.files == now.files
                    || before.count_files != 0 && before.count_files == now.count_files)
        };
        // What has grown can only be compared if a fixed share of the stored elements is valid.
        alike.iter().all(is_kept)
            && (!self.lacks_tiles || alike.is_empty() || alike.iter().any(has_same_cells))
            && (alike.len() == old.len()
                || holds(before / self.present_of_old, now / self.present_of_new)
                || self.is_regular && holds(before, now))
    }
}

/// What a sub-shuffle has read and written.
#[derive(Default)]
struct Reading {
    label: String,
    counts: Counts,
    /// The [`checksums`] of the files that it has written.
    files: u64,
    /// The same for the arrays that count each cell's valid values. A correction leaves those as they were.
    count_files: u64,
}

/// The sum of `readings`.
fn total<'a>(readings: impl Iterator<Item = &'a Reading>) -> Reading {
    let mut sum = Reading::default();
    for reading in readings {
        sum.counts += reading.counts;
        sum.files = sum.files.wrapping_add(reading.files);
        sum.count_files = sum.count_files.wrapping_add(reading.count_files);
    }
    sum
}

/// A digest of those files of `manifest` whose keys contain `part`. It changes if two are exchanged.
fn checksums(manifest: &Manifest, part: &str) -> u64 {
    let files = manifest.files.iter().chain(&manifest.references);
    let files = files.filter(|file| file.key.contains(part));
    files
        .map(|file| xxh3_64_with_seed(file.key.as_bytes(), file.checksum))
        .fold(0, u64::wrapping_add)
}

fn valid_share(counts: Counts) -> f64 {
    counts.valid as f64 / counts.planned as f64
}

impl Destination {
    /// Whether DEST holds only a first run, of which some sub-shuffles have not committed.
    pub async fn is_first_run_unfinished(&self) -> Result<bool> {
        let Some(id) = self.claim_id().await? else { return Ok(false) };
        let first = Revision::first(id);
        if self.history(id).await?.visible() != [first] {
            return Ok(false);
        }
        let planned = self.contents_of_other(first).await?.limits.sub_shuffles;
        Ok((self.readings(first, true).await?.len() as u64) < planned)
    }

    /// The committed sub-shuffles of `revision`: `all`, or those that may have filled absent chunks.
    async fn readings(&self, revision: Revision, all: bool) -> Result<Vec<Reading>> {
        let limits = self.contents_of_other(revision).await?.limits;
        let counts = |_, read: Result<Committed>| {
            let manifest = read?.manifest;
            let (files, count_files) = (checksums(&manifest, ""), checksums(&manifest, "_count/"));
            let reading =
                Reading { label: manifest.label, counts: manifest.counts, files, count_files };
            Ok((all || manifest.may_have_filled).then_some(reading))
        };
        self.map_manifests(revision, &limits, counts).await
    }

    /// The input elements that the newest committed revision has read with absent chunks filled.
    pub async fn counts_with_filling(&self) -> Result<Counts> {
        let Some(id) = self.claim_id().await? else { return Ok(Counts::default()) };
        let history = self.history(id).await?;
        let all = self.readings(history.incoming.unwrap_or(history.current), false).await?;
        Ok(total(all.iter()).counts)
    }

    /// Refuses the complete `revision` unless its counts show that `base` had the `gaps` too.
    pub(super) async fn check_gaps_are_old(
        &self,
        revision: Revision,
        base: Revision,
        gaps: &UnknownGaps,
    ) -> Result<()> {
        let old = self.readings(base, gaps.is_base_unfinished).await?;
        if gaps.are_old(&old, &self.readings(revision, gaps.is_base_unfinished).await?) {
            return Ok(());
        }
        Err(self.occupied(
            "is not updated, because it may lose data: its source lacks chunks, and the counts of valid \
             values do not show that it always has\n  No value was changed. Restore any lost chunk. If none \
             is lost, update with the earlier selection first, or use --overwrite."
                .into(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an update goes on, if a year had and has so many valid values of so many, and other results.
    /// The same tiles lack at every step.
    fn goes_on(years: [(u64, u64); 2]) -> bool {
        let [old, new] = [0, 1].map(|at| {
            let counts = Counts { valid: years[at].0, planned: years[at].1, ..Counts::default() };
            [Reading { counts, files: at as u64, ..Reading::default() }]
        });
        let (present_of_old, present_of_new) = (0.75, 0.75);
        let gaps = UnknownGaps {
            present_of_old,
            present_of_new,
            is_regular: true,
            lacks_tiles: true,
            ..UnknownGaps::default()
        };
        gaps.are_old(&old, &new)
    }

    #[test]
    fn a_tile_that_is_lost_at_every_step_is_noticed_although_another_has_come() {
        assert!(!goes_on([(300, 400), (300, 400)]));
        assert!(!goes_on([(200, 400), (300, 400)]));
    }

    #[test]
    #[should_panic(expected = "the loss is missed")]
    fn so_it_is_if_the_only_period_has_grown() {
        assert!(!goes_on([(300, 400), (600, 800)]), "the loss is missed");
    }

    #[test]
    #[should_panic(expected = "it is refused")]
    fn a_year_may_grow_by_steps_with_fewer_valid_values() {
        assert!(goes_on([(300, 400), (550, 800)]), "it is refused");
    }
}
