//! Telling whether DEST holds the result of a job's own request.

use super::{ANSWERS_VERSION, Destination, claim::ClaimRecord, records::layout::Revision};
use crate::Result;

/// The request that has made a revision.
pub(super) struct RecordedRequest {
    pub hash: u128,
    pub description: String,
    /// Whether an engine with an earlier [`ANSWERS_VERSION`] ran it. No job has its hash then.
    is_outdated: bool,
}

impl Destination {
    /// The current revision of the result with this `claim`, if it is the request's.
    pub(super) async fn revision_to_resume(
        &self,
        claim: &ClaimRecord,
        request_hash: u128,
    ) -> Result<Revision> {
        let history = self.history(claim.id).await?;
        if !history.unfinished().is_empty() {
            return Err(self.unfinished("it is still running, or was stopped"));
        }
        let RecordedRequest { hash, description, is_outdated } =
            self.request_of(claim, history.current).await?;
        if hash == request_hash {
            return Ok(history.current);
        }
        if is_outdated {
            return Err(self.occupied(format!(
                "holds what an earlier release computed, whose values are not reused ({description}), \
                 which --overwrite would replace, and --update would compute again and finish"
            )));
        }
        Err(self.occupied(format!(
            "holds the result of another request, or of a source that has changed since \
             ({description}), which --overwrite would replace, and --update would bring up to date"
        )))
    }

    /// The request that has made `revision` of the result with this `claim`.
    pub(super) async fn request_of(
        &self,
        claim: &ClaimRecord,
        revision: Revision,
    ) -> Result<RecordedRequest> {
        let (hash, description, version) = if revision.number == 0 {
            (claim.request_hash, claim.description.clone(), claim.answers_version)
        } else {
            let update = self.update_record(revision).await?;
            (update.request_hash, update.description, update.answers_version)
        };
        Ok(RecordedRequest { hash, description, is_outdated: version < ANSWERS_VERSION })
    }
}
