//! Keeping an earlier manifest in an update, in place of computing its sub-shuffle again.

use gridshift_failure::FailureKind;
use gridshift_storage::{Claim, Destination, Slot, VersionDigest};

use super::{Inputs, Outcome};
use crate::Attempt;

impl Inputs<'_> {
    /// Commits the earlier manifest with the attempt's recipe in its open slot, if its files are there and
    /// its inputs are unchanged. Otherwise the slot stays open.
    pub(super) async fn keep_earlier(
        &self,
        attempt: &Attempt,
        dest: &Destination,
        claim: Claim,
    ) -> Result<Slot, Outcome> {
        let sub_shuffle = &self.task.sub_shuffle;
        let Some(recipe) = self.task.manifest_recipe() else { return Ok(Slot::Open) };
        let slots = dest.earlier_slots(claim).await?;
        let earlier = dest.earlier(&slots, sub_shuffle.index, recipe).await?;
        let Some(mut earlier) = earlier.filter(|earlier| earlier.is_intact) else {
            return Ok(Slot::Open);
        };
        let manifest = &mut earlier.manifest;
        // Files that were recent then are read to be compared. The next update need not do that again.
        let settled = match manifest.versions.recent {
            Some(_) => {
                let versions = self.versions().await?;
                let elements = manifest.versions.partly_filled.map_or(0, |own| own.elements);
                let partly_filled = self.record_partly_filled(&versions, elements).await;
                Some(
                    VersionDigest::of(&versions, attempt.recent_since)
                        .with_partly_filled(partly_filled),
                )
            }
            None => None,
        };
        match self.check_committed(&manifest.summary()).await {
            Err(Outcome::Failed(why)) if why.kind == FailureKind::SourceChanged => {
                return Ok(Slot::Open);
            }
            checked => checked?,
        }
        self.check_metadata().await?;
        manifest.versions = settled.unwrap_or(manifest.versions);
        manifest.label.clone_from(&sub_shuffle.label);
        Ok(Slot::Committed(dest.commit_earlier(claim, earlier).await?))
    }
}
