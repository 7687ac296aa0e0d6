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
        let release = if is_outdated { ", of an earlier release" } else { "" };
        Err(self.occupied(format!(
            "holds the result of another request{release}, or of a source that has changed since \
             ({description}), which --overwrite would replace, and --update would bring up to date"
        )))
    }

    /// The [provenance](super::ResultMetadata::provenance) of what an earlier release has computed in DEST for the
    /// request with this `description`. `None` if DEST holds anything else, or an unfinished update of another request.
    pub async fn outdated_result_of(&self, description: &str) -> Result<Option<String>> {
        let claim = self.claim_record().await?.and_then(|claim| self.usable(claim).ok());
        let Some(claim) = claim else { return Ok(None) };
        let history = self.history(claim.id).await?;
        let current = self.request_of(&claim, history.current).await?;
        if !current.is_outdated || current.description != description {
            return Ok(None);
        }
        // An update that was stopped before it had its record has computed nothing.
        if let Some(&newest) = history.unfinished().last()
            && self.request_of(&claim, newest).await.is_ok_and(|own| own.description != description)
        {
            return Ok(None);
        }
        Ok(Some(self.contents_of_other(history.current).await?.provenance))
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
