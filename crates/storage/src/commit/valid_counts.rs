//! Telling a lost input chunk from an old gap by the counts of valid elements, where no record says which
//! chunks were absent (journal 2600).

use serde::{Deserialize, Serialize};

use super::{Committed, Counts, Destination, records::layout::Revision};
use crate::Result;

/// By how much two equal shares may differ through rounding.
const ROUNDING: f64 = 1e-13;

/// Absent chunks in the sources of an update, of which nobody knows whether its base has read them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnknownGaps {
    /// The share of the base's input elements whose chunks are there now.
    pub present_of_old: f64,
    /// The same share of the update's input elements.
    pub present_of_new: f64,
    /// Whether every step lacks as much, as over land, but for steps at the end that have no chunk yet.
    pub is_regular: bool,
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
        alike.retain(|((before, _), (now, _))| before.planned == now.planned);
        let [before, now] = [old, new].map(|all| valid_share(total(all.iter()).0));
        // A gap that has moved leaves the counts as they were, but not the result (journal 3015).
        let is_kept = |&((before, old_files), (now, new_files)): &(_, _)| {
            holds(valid_share(before), valid_share(now))
                && (self.is_regular || u64::eq(&old_files, &new_files))
        };
        // What has grown can only be compared if a fixed share of the stored elements is valid.
        alike.iter().all(is_kept)
            && (alike.len() == old.len()
                || holds(before / self.present_of_old, now / self.present_of_new)
                || self.is_regular && holds(before, now))
    }
}

/// A sub-shuffle that may have filled absent chunks.
struct Reading {
    label: String,
    counts: Counts,
    /// The sum of the checksums of the files that it has written.
    files: u64,
}

/// The sums of the counts and of the [checksums](Reading::files) of `readings`.
fn total<'a>(readings: impl Iterator<Item = &'a Reading>) -> (Counts, u64) {
    let (mut counts, mut files) = (Counts::default(), 0_u64);
    for reading in readings {
        counts += reading.counts;
        files = files.wrapping_add(reading.files);
    }
    (counts, files)
}

fn valid_share(counts: Counts) -> f64 {
    counts.valid as f64 / counts.planned as f64
}

impl Destination {
    /// The sub-shuffles of `revision` that may have filled absent chunks.
    async fn filling_sub_shuffles(&self, revision: Revision) -> Result<Vec<Reading>> {
        let limits = self.contents_of_other(revision).await?.limits;
        let counts = |_, read: Result<Committed>| {
            let manifest = read?.manifest;
            let checksums =
                manifest.files.iter().chain(&manifest.references).map(|file| file.checksum);
            let files = checksums.fold(0, u64::wrapping_add);
            let reading = Reading { label: manifest.label, counts: manifest.counts, files };
            Ok(manifest.may_have_filled.then_some(reading))
        };
        self.map_manifests(revision, &limits, counts).await
    }

    /// The input elements that the newest committed revision has read with absent chunks filled.
    pub async fn counts_with_filling(&self) -> Result<Counts> {
        let Some(id) = self.claim_id().await? else { return Ok(Counts::default()) };
        let history = self.history(id).await?;
        let all = self.filling_sub_shuffles(history.incoming.unwrap_or(history.current)).await?;
        Ok(total(all.iter()).0)
    }

    /// Refuses the complete `revision` unless its counts show that `base` had the `gaps` too.
    pub(super) async fn check_gaps_are_old(
        &self,
        revision: Revision,
        base: Revision,
        gaps: &UnknownGaps,
    ) -> Result<()> {
        let old = self.filling_sub_shuffles(base).await?;
        if gaps.are_old(&old, &self.filling_sub_shuffles(revision).await?) {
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
    fn goes_on(is_regular: bool, years: [(u64, u64); 2]) -> bool {
        let [old, new] = [0, 1].map(|at| {
            let counts = Counts { valid: years[at].0, planned: years[at].1, ..Counts::default() };
            [Reading { label: "2020".into(), counts, files: at as u64 }]
        });
        UnknownGaps { present_of_old: 0.75, present_of_new: 0.75, is_regular }.are_old(&old, &new)
    }

    #[test]
    #[should_panic(expected = "the loss is missed")]
    fn a_tile_that_is_lost_at_every_step_is_noticed_although_another_has_come() {
        assert!(!goes_on(true, [(300, 400), (300, 400)]), "the loss is missed");
    }

    #[test]
    #[should_panic(expected = "it is refused")]
    fn a_year_may_grow_by_steps_with_fewer_valid_values() {
        assert!(goes_on(true, [(300, 400), (550, 800)]), "it is refused");
    }
}
