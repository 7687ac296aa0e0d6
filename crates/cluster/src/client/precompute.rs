//! The client's side of precomputed statistics.

use gridshift_formats::{CatalogQuery, open_catalog};
use gridshift_plan::{LogicalPlan, RequestFlags, ValidRange, operator::OldResult};
use gridshift_reduce::Reduction;
use gridshift_reuse::{Declaration, ResultDescription};
use gridshift_scheduler::JobPlan;
use gridshift_storage::{DeclarationId, Location, ReadAccess};
use serde::Serialize;

use super::Client;
use crate::{
    Error, Precomputed, Submission,
    protocol::{ClientRequest, ClientResponse, PrecomputeRequest},
};

/// What a request would do with precomputed statistics, if the source has not changed since they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StatisticsUse {
    /// How many sub-shuffles would be derived from statistics that exist, and read no input.
    pub sub_shuffles_from_statistics: u64,
    /// How many sub-shuffles would precompute statistics as they read, if the nodes have room for that.
    pub sub_shuffles_to_precompute: u64,
}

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

    /// What `request` would do with the statistics of `source`. It is planned here, and reads no data chunk.
    pub async fn statistics_use(
        &self,
        source: &Location,
        request: &LogicalPlan,
    ) -> Result<StatisticsUse, Error> {
        let (source, precomputed) =
            self.call_precompute(PrecomputeRequest::Find(source.clone())).await?;
        let mut usage = StatisticsUse::default();
        let Some(source) = source.filter(|_| !precomputed.is_empty()) else { return Ok(usage) };
        let stores = self.host.stores();
        // This process reads with its own account's rights, so it needs no grants.
        let access =
            if source.is_confined() { ReadAccess::AnywhereConfined } else { ReadAccess::Anywhere };
        let query = CatalogQuery { access, ..request.into() };
        let plan = JobPlan::new(&*open_catalog(stores, &source, &query).await?, request, stores)?;
        let statistics: Vec<_> =
            precomputed.iter().flat_map(|declared| &declared.statistics).collect();
        let exists = |task: &_| {
            ResultDescription::of(task).is_some_and(|wanted| wanted.cover(&statistics).is_some())
        };
        for task in (0..plan.physical.sub_shuffles()).map(|index| plan.task_at(index)) {
            let mut declared = precomputed
                .iter()
                .filter_map(|declared| declared.declaration.task(&plan.physical, &task, false));
            if exists(&task) {
                usage.sub_shuffles_from_statistics += 1;
            } else if declared.next().is_some_and(|declared| !exists(&declared)) {
                usage.sub_shuffles_to_precompute += 1;
            }
        }
        Ok(usage)
    }

    async fn call_precompute(
        &self,
        request: PrecomputeRequest,
    ) -> Result<(Option<Location>, Vec<Precomputed>), Error> {
        match self.call(ClientRequest::Precompute(request)).await? {
            ClientResponse::Precomputed(source, precomputed) => Ok((source, precomputed)),
            _ => Err(Error::UnexpectedResponse),
        }
    }
}
