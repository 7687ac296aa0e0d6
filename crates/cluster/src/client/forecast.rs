//! The client's side of `gridshift plan --cluster`.

use gridshift_plan::LogicalPlan;
use gridshift_scheduler::{Forecast, ForecastRequest};
use gridshift_storage::{Location, ReadAccess};

use super::Client;
use crate::{
    Error, NodeOptions, Precomputed,
    protocol::{ClientRequest, ClientResponse, PrecomputeRequest},
    reports::{PlanReport, PlannedRequest, Reporter},
};

impl Client {
    /// What `request` would cost on this cluster's nodes, or on those with these `budgets`, and how long
    /// it would take here. It is planned in this process, and reads no data chunk.
    pub async fn estimate(
        &self,
        source: &Location,
        request: &LogicalPlan,
        budgets: Option<(usize, &NodeOptions)>,
    ) -> Result<PlanReport, Error> {
        let (source, precomputed) = self.find_precomputed(source.clone()).await?;
        // This process reads with its own account's rights, so it needs no grants.
        let access =
            if source.is_confined() { ReadAccess::AnywhereConfined } else { ReadAccess::Anywhere };
        let reporter = Reporter { stores: self.host.stores(), access, ..Reporter::unrestricted() };
        let planned = PlannedRequest::new(&reporter, &source, request, &precomputed).await?;
        planned.report(&self.forecast(planned.question.clone()).await?, budgets)
    }

    /// The location by which the caller's job would read `source`, and the statistics that it has.
    pub(crate) async fn find_precomputed(
        &self,
        source: Location,
    ) -> Result<(Location, Vec<Precomputed>), Error> {
        let (source, precomputed) = self.call_precompute(PrecomputeRequest::Find(source)).await?;
        Ok((source.ok_or(Error::UnexpectedResponse)?, precomputed))
    }

    /// How long a request would take, and on which nodes.
    pub(crate) async fn forecast(&self, question: ForecastRequest) -> Result<Forecast, Error> {
        match self.call(ClientRequest::Forecast(question)).await? {
            ClientResponse::Forecast(forecast) => Ok(*forecast),
            _ => Err(Error::UnexpectedResponse),
        }
    }
}
