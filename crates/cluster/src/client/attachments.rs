//! Sends the large operands of a request ahead of it (journal 1621).

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_formats::attachments_of;
use gridshift_plan::LogicalPlan;

use super::Client;
use crate::{Error, JobId, protocol::ClientRequest};

/// How many attachments are sent at once.
const CONCURRENT_CALLS: usize = 4;

impl Client {
    /// Has the attachments of `plan` stored for `job`. Returns whether there are any.
    pub(super) async fn attach(&self, job: JobId, plan: &LogicalPlan) -> Result<bool, Error> {
        let attachments = attachments_of(plan)?;
        let has_any = !attachments.is_empty();
        let send =
            |bytes| async move { self.call(ClientRequest::Attach(job, bytes)).await.map(drop) };
        stream::iter(attachments).map(Ok).try_for_each_concurrent(CONCURRENT_CALLS, send).await?;
        Ok(has_any)
    }
}
