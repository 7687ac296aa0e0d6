//! Writes that a store refuses with 409, because another request to the same key is under way (journal 3921).
//! <https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-writes.html>
//!
//! That answer says nothing about what the key holds, but `object_store` would report a lost race.

use async_trait::async_trait;
use http::StatusCode;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use super::{error_page::error_code, guard::completes_multipart_upload};
use crate::{Backoff, Retryable};

/// Parts of the codes with which a 409 describes what lies at the key, as Azure's `BlobAlreadyExists` does.
const LASTING_CODE_PARTS: [&str; 9] =
    ["Exist", "Directory", "Parent", "Path", "Type", "Lease", "Snapshot", "Immutable", "Archived"];

/// The store has refused a step of an upload because of a concurrent request. S3 says to write the
/// object again by a new upload.
#[derive(Debug, thiserror::Error)]
#[error("the store answers 409 Conflict to a step of an upload")]
pub struct UploadConflict;

#[derive(Debug, thiserror::Error)]
#[error("the store keeps answering 409 Conflict <Code>{0}</Code>")]
struct WriteConflict(String);

impl Retryable for WriteConflict {
    fn is_transient(&self) -> bool {
        true
    }
}

/// Sends a write again after a conflict. The refused one has had no effect.
#[derive(Debug)]
pub(super) struct ConflictRetries(pub HttpClient);

#[async_trait]
impl HttpService for ConflictRetries {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method().is_safe() {
            return self.0.execute(request).await;
        }
        let mut backoff = Backoff::for_commits();
        loop {
            let response = self.0.execute(request.clone()).await?;
            let code = error_code(&response).to_owned();
            if response.status() != StatusCode::CONFLICT
                || LASTING_CODE_PARTS.iter().any(|part| code.contains(part))
            {
                return Ok(response);
            }
            // On Azure a directory may be in the way of a block, which only its writer can remove.
            let is_of_blocks =
                request.uri().query().is_some_and(|query| query.contains("comp=block"));
            if is_of_blocks || completes_multipart_upload(&request) {
                return Err(HttpError::new(HttpErrorKind::Unknown, UploadConflict));
            }
            let waited = backoff.wait_after(WriteConflict(code)).await;
            waited.map_err(|conflict| HttpError::new(HttpErrorKind::Unknown, conflict))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;
    use crate::remote::error_page::ErrorCode;

    /// Answers 409 with a code so many times, and then 200.
    #[derive(Debug)]
    struct Conflicting(&'static str, AtomicU32);

    #[async_trait]
    impl HttpService for Conflicting {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let status = if self.1.fetch_sub(1, Relaxed) > 0 { 409 } else { 200 };
            let response = http::Response::builder().status(status);
            Ok(response.extension(ErrorCode(self.0.into())).body(Vec::new().into()).unwrap())
        }
    }

    async fn put(code: &'static str, conflicts: u32) -> Option<u16> {
        let client = ConflictRetries(HttpClient::new(Conflicting(code, conflicts.into())));
        let request = http::Request::put("/key").body(Vec::new().into()).unwrap();
        Some(client.call(request).await.ok()?.status().as_u16())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_conflict_that_names_what_is_there_passes_for_a_lost_race() {
        for code in ["ConditionalRequestConflict", "OperationAborted", "PendingCopyOperation", ""] {
            assert_eq!(put(code, 12).await, Some(200));
            assert_eq!(put(code, u32::MAX).await, None);
        }
        assert_eq!(put("BlobAlreadyExists", 1).await, Some(409));
    }
}
