//! The client's side of precomputed statistics.

use gridshift_plan::{
    LogicalPlan, RequestFlags, ValidRange,
    operator::{OldResult, TimeGaps},
};
use gridshift_reduce::Reduction;
use gridshift_reuse::Declaration;
use gridshift_storage::{DeclarationId, Location};

use super::Client;
use crate::{
    Error, Precomputed, Submission,
    protocol::{ClientRequest, ClientResponse, PrecomputeRequest},
};

impl Client {
    /// Records the `declarations`, which are of one archive and one period. Returns all of that archive's,
    /// and a job that would precompute whatever the new ones lack, for requests with this `valid_range`.
    pub async fn declare(
        &self,
        declarations: Vec<Declaration>,
        valid_range: ValidRange,
    ) -> Result<(Vec<Precomputed>, Submission), Error> {
        let request = Self::fill_request(&declarations, valid_range)?;
        let (source, precomputed) =
            self.call_precompute(PrecomputeRequest::Declare(declarations)).await?;
        let fill = Submission {
            source: source.ok_or(Error::UnexpectedResponse)?,
            dest: "/dev/null".parse()?,
            request,
            user: None,
            sink: true,
            mode: gridshift_storage::WriteMode::Resume,
            allows_loss: false,
            allows_feedback: true,
            reuse: true,
            trace: false,
            fill: true,
        };
        Ok((precomputed, fill))
    }

    /// The cheapest request that reads every period of the `declarations`.
    pub fn fill_request(
        declarations: &[Declaration],
        valid_range: ValidRange,
    ) -> Result<LogicalPlan, Error> {
        let flags = RequestFlags {
            vars: declarations.iter().map(|declaration| declaration.variable.clone()).collect(),
            by: declarations.first().map(|declaration| declaration.period.into()),
            reduce: vec![Reduction::of("count")],
            valid_range,
            // The statistics are served only to requests that say so themselves.
            old_result: OldResult::Checked,
            time_gaps: TimeGaps::Allow,
            ..RequestFlags::default()
        };
        Ok(flags.to_plan().map_err(gridshift_formats::Error::from)?)
    }

    /// Drops declarations, and has their statistics deleted. Returns those that are left.
    pub async fn drop_declarations(
        &self,
        ids: Vec<DeclarationId>,
    ) -> Result<Vec<Precomputed>, Error> {
        Ok(self.call_precompute(PrecomputeRequest::Drop(ids)).await?.1)
    }

    /// All declarations, with the statistics that each has.
    pub async fn precomputed(&self) -> Result<Vec<Precomputed>, Error> {
        Ok(self.call_precompute(PrecomputeRequest::List).await?.1)
    }

    pub(super) async fn call_precompute(
        &self,
        request: PrecomputeRequest,
    ) -> Result<(Option<Location>, Vec<Precomputed>), Error> {
        match self.call(ClientRequest::Precompute(request)).await? {
            ClientResponse::Precomputed(source, precomputed) => Ok((source, precomputed)),
            _ => Err(Error::UnexpectedResponse),
        }
    }
}
