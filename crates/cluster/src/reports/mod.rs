//! What the commands that only read print with `--json`, and what the HTTPS API's queries answer.
//!
//! ```text
//!   gridshift describe, schema, ... ─► Reporter::unrestricted ─┐
//!   POST /v1/queries/NAME ─► a sandboxed subprocess ─► Reporter ┴─► the same report
//! ```
//!
//! **Invariant.** Every source is opened by [`Reporter::open`], and so under the reporter's access.

mod describe;
mod job;
mod plan;
mod schema;

use std::time::Duration;

use gridshift_failure::FailureKind;
use gridshift_formats::{
    Catalog, CatalogQuery, Repository, metadata_format, open_catalog, spelled_alike,
};
use gridshift_plan::Seams;
use gridshift_storage::{Destination, Location, OsStores, ReadAccess, StoreProvider, VerifyReport};
use serde::Serialize;
use serde_json::{Value, json};

pub(crate) use self::plan::PlannedRequest;
pub use self::{
    describe::{DateRange, DescribeOptions, DescribedVariable, Description},
    job::JobReport,
    plan::{ClusterEstimate, PlanReport, StatisticsUse},
    schema::in_base64,
};
use crate::Error;

/// Opens sources with somebody's rights, and reports on them.
pub struct Reporter<'a> {
    pub(crate) stores: &'a dyn StoreProvider,
    /// What a source may refer to.
    pub(crate) access: ReadAccess,
    /// See [`CatalogQuery::indexes_in_rounds`].
    pub(crate) indexes_in_rounds: Option<u64>,
    /// See [`CatalogQuery::settle_time`].
    pub(crate) settle_time: Duration,
}

impl Reporter<'_> {
    /// A reporter with all the rights of this process's account.
    pub fn unrestricted() -> Self {
        let CatalogQuery { access, indexes_in_rounds, settle_time, .. } = CatalogQuery::default();
        Self { stores: &OsStores, access, indexes_in_rounds, settle_time }
    }

    async fn open(
        &self,
        source: &Location,
        query: CatalogQuery,
    ) -> gridshift_formats::Result<Box<dyn Catalog>> {
        let (access, Self { indexes_in_rounds, settle_time, .. }) = (self.access.clone(), self);
        let (indexes_in_rounds, settle_time) = (*indexes_in_rounds, *settle_time);
        let query = CatalogQuery { access, indexes_in_rounds, settle_time, ..query };
        Box::pin(open_catalog(self.stores, source, &query)).await
    }
}

/// Checks the result in `dest`. Unless the check is `quick`, that reads every chunk.
pub async fn verify(dest: &Destination, quick: bool) -> Result<VerifyReport, Error> {
    let mut report = dest.verify(!quick, metadata_format()).await?;
    if let Some(repository) = Repository::of(dest) {
        repository.verify(&mut report, !quick).await?;
    }
    Ok(report)
}

/// The documents of a snapshot in the repository `dest`, and the places of its chunks. See
/// [`Repository::list`].
pub async fn snapshot(
    dest: &Destination,
    at: Option<&str>,
    manifest: Option<&str>,
) -> Result<impl Serialize + use<>, Error> {
    let refusal = || Error::refused(FailureKind::InvalidRequest, "DEST does not end in .icechunk");
    Ok(Repository::of(dest).ok_or_else(refusal)?.list(at, manifest).await?)
}

/// The steps that are missing between some sources, whose dates are in `seams_json`.
pub fn gaps(seams_json: &str) -> Result<Value, Error> {
    let seams: Seams = serde_json::from_str(seams_json)
        .map_err(|error| Error::refused(FailureKind::InvalidRequest, error.to_string()))?;
    Ok(json!({ "gaps": seams.gaps()? }))
}

/// Each of `units` in the spelling by which the engine compares them.
pub fn spelled_units(units: &[String]) -> Value {
    let spell = |units| spelled_alike(&[("units".into(), json!(units))].into_iter().collect());
    json!({ "units": units.iter().map(spell).collect::<Vec<_>>() })
}
