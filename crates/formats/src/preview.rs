//! What the Python package needs to show a result that is in no store.

use bytes::Bytes;
use gridshift_grid::Labels;
use gridshift_plan::PhysicalPlan;
use serde_json::json;

use crate::{Catalog, Result, ResultSink, ZarrSink};

/// Lists the sources' indexes that xarray decodes with cftime, since nanoseconds cannot hold all their
/// dates. The part of them that a result has does not show that (journal 2357).
const DISTANT_DATES: &str = "__gridshift/distant_dates.json";

/// The metadata and the coordinates that `plan` would write, by key, and any list of distant dates.
pub async fn preview(catalog: &dyn Catalog, plan: &PhysicalPlan) -> Result<Vec<(String, Bytes)>> {
    let is_distant = |labels: &Labels| {
        let (Labels::Times(times), count @ 1..) = (labels, labels.count()) else { return false };
        [0, count - 1].into_iter().any(|end| i64::try_from(times.nanos_since_1970(end)).is_err())
    };
    let distant = catalog.dataset().labels.iter().filter(|(_, labels)| is_distant(labels));
    let names: Vec<_> = distant.map(|(name, _)| name).collect();
    let mut objects = ZarrSink.metadata(catalog, plan).await?;
    if !names.is_empty() {
        objects.push((DISTANT_DATES.into(), json!(names).to_string().into()));
    }
    Ok(objects)
}
