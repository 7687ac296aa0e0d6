//! Creating a claim so that no late or repeated request brings it back after its deletion (journal 1003).
//!
//! A put-if-absent would succeed again once the key is free. So in a bucket the request that writes the
//! claim needs something that its own success uses up:
//!
//! - On S3 it completes a multipart upload.
//! - On Azure and GCS it replaces one version of an empty object, the *placeholder*. A repeated request can
//!   bring a placeholder back, but with another version. A placeholder is no claim.

use bytes::Bytes;
use futures::{join, try_join};
use object_store::{ObjectMeta, PutMode};

use super::{
    Destination,
    claim::{ClaimRecord, MAX_CLAIM_BYTES},
    client::place::replacing,
    records::{envelope, layout},
};
use crate::{Fence, Result, Upload, UploadKind, retry::with_new_uploads};

impl Destination {
    /// Makes `ours` the claim unless DEST has one, and returns the claim that stands.
    ///
    /// If there is none afterwards, it fails and does not try again: `ours` may have been deleted already.
    pub(super) async fn create_claim_once(&self, ours: &ClaimRecord) -> Result<ClaimRecord> {
        let bytes = envelope::encode(ours);
        if !self.has_versions() {
            let held = self.client.create(&layout::claim(), bytes, MAX_CLAIM_BYTES).await?;
            return self.decode_claim_record(&held);
        }
        let standing = if self.has_placeholders() {
            Box::pin(self.replace_placeholder(&bytes)).await?;
            self.claim_record().await?
        } else {
            let has_rivals_to_revoke =
                Box::pin(with_new_uploads(|| self.upload_claim(bytes.clone()))).await?;
            Box::pin(self.claim_after_upload(has_rivals_to_revoke)).await?
        };
        standing.ok_or_else(|| self.fenced(Fence::Wiped))
    }

    /// Whether an empty object at the claim's key is a placeholder.
    pub(super) fn has_placeholders(&self) -> bool {
        self.has_versions() && self.client.upload_kind() != UploadKind::Multipart
    }

    fn has_versions(&self) -> bool {
        !self.client.is_file_system() && self.client.bucket.writes.has_versions()
    }

    /// Removes a placeholder that a killed job or a repeated request has left.
    pub(super) async fn remove_placeholder(&self) -> Result<()> {
        let Some(seen) = self.placeholder().await? else { return Ok(()) };
        self.remove_markers(&[(layout::claim(), seen)]).await
    }

    async fn placeholder(&self) -> Result<Option<ObjectMeta>> {
        if !self.has_placeholders() {
            return Ok(None);
        }
        let seen = self.client.describe(&layout::claim()).await?;
        Ok(seen.map(|(seen, _)| seen).filter(|seen| seen.size == 0))
    }

    async fn replace_placeholder(&self, claim: &Bytes) -> Result<()> {
        let key = layout::claim();
        self.client.put_if_absent(&key, &Bytes::new()).await?;
        let Some(seen) = self.placeholder().await? else { return Ok(()) };
        self.client.put_if(&key, claim, &replacing(&seen)).await.map(drop)
    }

    /// Returns whether the server has taken `claim`, and lets this job list the uploads of its rivals.
    async fn upload_claim(&self, claim: Bytes) -> Result<bool> {
        let (client, key) = (&self.client, layout::claim());
        let (upload, listed, is_fit) = join!(
            client.open_upload(&key, claim),
            client.open_uploads(&key),
            self.check_publishing_is_conditional(),
        );
        let Some(upload) = upload? else { return is_fit.map(|()| false) };
        let can_list = listed.is_ok();
        let check = async {
            is_fit?;
            self.unless_revoking_is_needless(listed.map(drop)).await
        };
        if let Err(error) = check.await {
            client.give_up([&upload]).await;
            return Err(error);
        }
        let upload = Upload { trusts_condition: client.probes.trusts_completions(), ..upload };
        Ok(client.complete(&key, &upload, &PutMode::Create, 0).await?.is_some() && can_list)
    }

    /// Reads the claim that stands. If this job `revokes` the other uploads to its key, it does so too.
    ///
    /// Some servers ignore the condition of a completion, so a racing job that has seen the key free could still
    /// replace the claim. Its upload is open by now, and on such a server it is aborted before the claim is read.
    async fn claim_after_upload(&self, revokes: bool) -> Result<Option<ClaimRecord>> {
        let (client, key) = (&self.client, layout::claim());
        let revoke = async {
            if !revokes {
                return Ok(());
            }
            let abort = async { client.abort(&key, &client.open_uploads(&key).await?).await };
            self.unless_revoking_is_needless(abort.await).await
        };
        if client.probes.trusts_completions() {
            return try_join!(revoke, self.claim_record()).map(|((), standing)| standing);
        }
        revoke.await?;
        self.claim_record().await
    }

    /// Passes on the `outcome` of listing or aborting uploads. A job needs no permission for those
    /// where the server honours the condition of a completion.
    pub(super) async fn unless_revoking_is_needless(&self, outcome: Result<()>) -> Result<()> {
        let consequence = "two jobs could overwrite each other there\n  Allow \
                           s3:ListBucketMultipartUploads and s3:AbortMultipartUpload, with which a job \
                           can prevent that.";
        match outcome {
            Err(error) if !error.is_transient() => {
                Box::pin(self.probe_completion(consequence)).await
            }
            outcome => outcome,
        }
    }
}
