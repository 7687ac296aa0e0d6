//! Restoring intermediate files that were committed by an earlier job, and have been lost since.
//!
//! The sub-shuffle is computed again, but gets no second manifest. Its new files take the place of the
//! lost ones only if they have the checksums of the first, so no stage can read two versions of them.

use super::{
    Committed, Destination, Manifest, ManifestLimits, ProblemKind, client::each,
    publish::Replacing, records::layout::SlotId,
};
use crate::{Result, commit::client::CONCURRENT_COMMIT_REQUESTS};

impl Destination {
    /// Whether `earlier` has lost an intermediate file that a later stage may still need.
    pub(super) async fn needs_repair(
        &self,
        earlier: &Committed,
        limits: &ManifestLimits,
    ) -> Result<bool> {
        let files: Vec<_> =
            earlier.manifest.files.iter().filter(|file| file.is_intermediate()).collect();

        let problems = each(&files, CONCURRENT_COMMIT_REQUESTS, |file| {
            self.verify_file(earlier.slot, file, false)
        })
        .await?;
        if problems.iter().flatten().all(|&problem| problem == ProblemKind::Unpublished) {
            return Ok(false);
        }
        // The intermediate files of a complete result are removed on purpose.
        let committed = self.filled_slots(earlier.slot.revision, limits).await?.slots.len();
        Ok((committed as u64) < limits.sub_shuffles)
    }

    /// Publishes the intermediate files of `again`, which are staged in `slot`, as those of `earlier`.
    pub(super) async fn repair(
        &self,
        slot: SlotId,
        again: &Manifest,
        earlier: &Committed,
    ) -> Result<()> {
        let contents = |manifest: &Manifest| {
            let files =
                manifest.files.iter().map(|file| (file.key.clone(), file.len, file.checksum));
            files.collect::<std::collections::BTreeSet<_>>()
        };
        if contents(again) != contents(&earlier.manifest) {
            let problem =
                "its intermediate files were lost, and computing them again gave other values";
            return Err(self.client.damaged(&earlier.slot.record(), problem));
        }
        let staging = slot.staging();
        let files: Vec<_> = again.files.iter().filter(|file| file.is_intermediate()).collect();
        self.move_into_place(
            slot.revision,
            &staging,
            &files,
            Replacing::Nothing,
            CONCURRENT_COMMIT_REQUESTS,
        )
        .await?;
        self.client.create_empty(&slot.record()).await?;
        self.client.remove_tree(&staging).await
    }
}
