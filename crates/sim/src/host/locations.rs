//! The locations of CLUSTER, the sources and each DEST in the simulated bucket.

use gridshift_storage::Location;

pub(crate) const BUCKET: &str = "s3://sim/";
pub(crate) const CLUSTER: &str = "cluster";

/// The start of the name of every source's folder in the bucket.
pub(crate) const SOURCE_PREFIX: &str = "source";

/// What errors call the simulated source. It is an object in the bucket, so that nodes can ask for it.
pub(super) const SOURCE: &str = "s3://sim/source/t2m/c/the source";

pub(crate) fn location(folder: &str) -> Location {
    format!("{BUCKET}{folder}").parse().expect("a plain name")
}

pub(crate) fn cluster() -> Location {
    location(CLUSTER)
}
