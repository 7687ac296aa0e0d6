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

    /// Whether the `new` sub-shuffles, by their labels and counts, have found all that the `old` ones had.
    fn are_old(&self, old: &[(String, Counts)], new: &[(String, Counts)]) -> bool {
        // Values that have come to an irregular gap could hide those that another has lost.
        let holds = |before: f64, now: f64| {
            now >= before - ROUNDING && (self.is_regular || now <= before + ROUNDING)
        };
        let sum = |all: &[(String, Counts)], wanted: Option<&String>| -> Counts {
            let own = all.iter().filter(|(label, _)| wanted.is_none_or(|wanted| label == wanted));
            total(own)
        };
        let mut alike: Vec<_> =
            old.iter().map(|(label, _)| (sum(old, Some(label)), sum(new, Some(label)))).collect();
        alike.retain(|(before, now)| before.planned == now.planned);
        let [before, now] = [old, new].map(|all| valid_share(sum(all, None)));
        // What has grown can only be compared if a fixed share of the stored elements is valid.
        alike.iter().all(|&(before, now)| holds(valid_share(before), valid_share(now)))
            && (alike.len() == old.len()
                || holds(before / self.present_of_old, now / self.present_of_new)
                || self.is_regular && holds(before, now))
    }
}

fn total<'a>(sub_shuffles: impl Iterator<Item = &'a (String, Counts)>) -> Counts {
    let mut total = Counts::default();
    sub_shuffles.for_each(|(_, counts)| total += *counts);
    total
}

fn valid_share(counts: Counts) -> f64 {
    counts.valid as f64 / counts.planned as f64
}

impl Destination {
    /// The label and the counts of each sub-shuffle of `revision` that may have filled absent chunks.
    async fn filling_sub_shuffles(&self, revision: Revision) -> Result<Vec<(String, Counts)>> {
        let limits = self.contents_of_other(revision).await?.limits;
        let counts = |_, read: Result<Committed>| {
            let manifest = read?.manifest;
            Ok(manifest.may_have_filled.then_some((manifest.label, manifest.counts)))
        };
        self.map_manifests(revision, &limits, counts).await
    }

    /// The input elements that the newest committed revision has read with absent chunks filled.
    pub async fn counts_with_filling(&self) -> Result<Counts> {
        let Some(id) = self.claim_id().await? else { return Ok(Counts::default()) };
        let history = self.history(id).await?;
        let all = self.filling_sub_shuffles(history.incoming.unwrap_or(history.current)).await?;
        Ok(total(all.iter()))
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
