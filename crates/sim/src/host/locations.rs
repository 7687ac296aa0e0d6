//! The locations of CLUSTER and of each DEST in the simulated bucket.

use gridshift_storage::Location;

pub(crate) const BUCKET: &str = "s3://sim/";
pub(crate) const CLUSTER: &str = "cluster";

pub(crate) fn location(folder: &str) -> Location {
    format!("{BUCKET}{folder}").parse().expect("a plain name")
}

pub(crate) fn cluster() -> Location {
    location(CLUSTER)
}
