//! Looking at a DEST in a bucket while its job is planned, so that the claim need not wait for that (journal 4170).

use std::time::Duration;

use futures::join;
use gridshift_formats::GroupsAbove;
use gridshift_storage::Location;
use tokio::time::{Instant, timeout};

use crate::coordinator::context::CoordinatorContext;

/// An older look is made again. DEST can change after any look, and this keeps that about as unlikely as one slow
/// request does.
const MAX_AGE: Duration = Duration::from_secs(2);

/// Which of the steps before a claim would find nothing to refuse or to change. The others are taken as usual,
/// and give the errors.
#[derive(Clone, Copy, Default)]
pub(super) struct Findings {
    /// The bucket has passed its probe, and DEST lies in no other result.
    pub is_writable: bool,
    pub is_in_no_group: bool,
    /// DEST holds no claim and no data.
    pub is_free: bool,
}

/// A look at DEST that has written nothing.
pub(super) struct FirstLook {
    began: Instant,
    findings: Findings,
}

impl FirstLook {
    /// Looks at `dest`, if there is one and it lies in a bucket.
    pub async fn at(context: &CoordinatorContext, dest: Option<&Location>) -> Self {
        let (began, stores) = (Instant::now(), context.scope.host().stores());
        let Some(dest) = dest.filter(|dest| dest.as_path().is_none()) else {
            return Self { began, findings: Findings::default() };
        };
        let is_free = async { context.destination(dest)?.is_free().await };
        let look = Box::pin(async {
            let (is_writable, groups, is_free) =
                join!(stores.is_known_writable(dest), GroupsAbove::find(stores, dest), is_free);
            let is_in_no_group = groups.is_ok_and(|groups| groups.is_empty());
            Findings { is_writable, is_in_no_group, is_free: is_free.unwrap_or(false) }
        });
        Self { began, findings: timeout(MAX_AGE, look).await.unwrap_or_default() }
    }

    /// What the look has shown, unless it is too old.
    pub fn findings(&self) -> Findings {
        if self.began.elapsed() < MAX_AGE { self.findings } else { Findings::default() }
    }
}
