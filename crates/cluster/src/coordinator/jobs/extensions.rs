//! Asks a sandboxed subprocess which files of a result its complete update only extends (journal 2602).

use std::collections::BTreeSet;

use gridshift_formats::{Result, extended_files, metadata_format};
use gridshift_runtime::{Rpc, SandboxCall};
use gridshift_storage::{Claim, Location, StoreProvider};
use serde::{Deserialize, Serialize};

/// The call that finds the keys for [`gridshift_storage::Destination::extending`].
#[derive(Serialize, Deserialize)]
pub(crate) struct FindExtensions {
    pub dest: Location,
    pub claim: Claim,
}

impl Rpc for FindExtensions {
    const METHOD: u8 = 28;
    type Response = BTreeSet<String>;
}

impl SandboxCall for FindExtensions {
    fn is_confined(&self) -> bool {
        self.dest.is_confined()
    }

    /// A file that cannot be compared counts as changed, which is safe.
    async fn execute(&self, stores: &dyn StoreProvider) -> Self::Response {
        Box::pin(self.find(stores)).await.unwrap_or_default()
    }

    fn may_be_out_of_memory(_: &Self::Response) -> bool {
        false
    }
}

impl FindExtensions {
    async fn find(&self, stores: &dyn StoreProvider) -> Result<BTreeSet<String>> {
        let dest = stores.destination(&self.dest)?;
        let files = dest.replaced_files(self.claim, metadata_format()).await?;
        extended_files(&stores.reader(&self.dest)?, &files).await
    }
}
