//! Testing that a store has the put-if-absent on which commits and leases rest.

use bytes::Bytes;
use object_store::path::Path;

use super::{BOOKKEEPING, Destination};
use crate::{Error, Result, error::StoreErrorKind, location::bad};

impl Destination {
    /// Creates one object twice, and refuses the store unless the second attempt fails. The object
    /// is deleted again.
    pub async fn probe_put_if_absent(&self) -> Result<()> {
        let refusal = || {
            let problem = "its store has no put-if-absent (conditional writes), so two writers \
                           could overwrite each other\n  \
                           For DEST and CLUSTER use a file system, S3, GCS or Azure.";
            bad(&self.location().to_string(), problem)
        };
        let key = Path::from(format!("{BOOKKEEPING}/probe-{:016x}", rand::random::<u64>()));
        let create = async || self.client.put_if_absent(&key, &Bytes::from_static(b"probe")).await;
        match create().await {
            Err(Error::Store { cause, .. })
                if StoreErrorKind::of(&cause) == StoreErrorKind::Unsupported =>
            {
                return Err(refusal());
            }
            first => first?,
        };
        let was_overwritten = create().await;
        let removed = self.client.remove(&BOOKKEEPING.into(), vec![key.clone()]).await;
        if was_overwritten? { Err(refusal()) } else { removed }
    }
}
