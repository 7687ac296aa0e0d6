//! Keeps the consolidated metadata above a DEST true, in a sandboxed subprocess (journal 3821).

use gridshift_failure::{Failure, FailureKind};
use gridshift_formats::{GroupsAbove, ListingStep};
use gridshift_runtime::{Host, Rpc, Sandbox, SandboxCall, SandboxError};
use gridshift_storage::{Location, StoreProvider};
use serde::{Deserialize, Serialize};

/// The call that takes one step in the groups above `dest`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeListing {
    dest: Location,
    step: ListingStep,
    /// See [`GroupsAbove::writing_within`].
    granted: Option<Location>,
}

impl Rpc for ChangeListing {
    const METHOD: u8 = 33;
    type Response = Result<(), Failure>;
}

impl SandboxCall for ChangeListing {
    fn is_confined(&self) -> bool {
        self.dest.is_confined()
    }

    async fn execute(&self, stores: &dyn StoreProvider) -> Self::Response {
        let take = async {
            let groups = GroupsAbove::find(stores, &self.dest).await?;
            groups.writing_within(self.granted.clone()).take(self.step).await
        };
        Box::pin(take).await.map(drop).map_err(|error| Failure::from(&error))
    }

    fn may_be_out_of_memory(_: &Self::Response) -> bool {
        false
    }
}

/// Takes `step` in the groups above `dest`. Most results lie in no group, and need no subprocess.
/// For a remote client, which cannot do that itself, the nodes write in the folder that it is `granted`.
///
/// The outer error is that of a store which cannot be reached, and may pass.
pub(crate) async fn change_listing(
    (host, sandbox): (&dyn Host, &Sandbox),
    (dest, granted): (&Location, Option<&Location>),
    step: ListingStep,
) -> gridshift_storage::Result<Result<(), Failure>> {
    if Box::pin(GroupsAbove::find(host.stores(), dest)).await?.is_empty() {
        return Ok(Ok(()));
    }
    let failed = |error: SandboxError| {
        let problem = format!(
            "{} the groups above {dest} could not be read: {error}\n  Run the same command again.",
            GroupsAbove::STEP_FAILED
        );
        Err(Failure::new(FailureKind::InsufficientResources, problem).about(dest))
    };
    let call = ChangeListing { dest: dest.clone(), step, granted: granted.cloned() };
    Ok(Box::pin(sandbox.run(host, &call)).await.unwrap_or_else(failed))
}
