//! Sends the large operands of a request ahead of it (journal 1621).

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_formats::attachments_of;
use gridshift_plan::{LogicalPlan, operator::Operator};

use super::Client;
use crate::{Error, JobId, protocol::ClientRequest};

/// How many attachments are sent at once.
const CONCURRENT_CALLS: usize = 4;

impl Client {
    /// Has the attachments of `plan` stored for `job`. Returns whether there are any.
    pub(super) async fn attach(&self, job: JobId, plan: &LogicalPlan) -> Result<bool, Error> {
        let attached = || {
            plan.operators().iter().filter_map(|operator| match operator {
                Operator::Literal(literal) => literal.attached(),
                _ => None,
            })
        };
        // A remote client may have sent the chunks itself.
        if self.relayed_token.is_none() || attached().any(|attached| !attached.data.is_empty()) {
            let chunks = stream::iter(attachments_of(plan)?).map(Ok);
            let send = |bytes| self.attach_chunk(job, bytes);
            chunks.try_for_each_concurrent(CONCURRENT_CALLS, send).await?;
        }
        Ok(attached().next().is_some())
    }

    /// Has one chunk of an attachment stored for `job`.
    pub(crate) async fn attach_chunk(&self, job: JobId, bytes: Bytes) -> Result<(), Error> {
        self.call(ClientRequest::Attach(job, bytes)).await.map(drop)
    }
}
