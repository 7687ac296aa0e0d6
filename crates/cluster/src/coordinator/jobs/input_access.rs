//! Whether a user may read all that a planned job reads.

use std::collections::BTreeSet;

use gridshift_formats::InputSearch;
use gridshift_scheduler::JobPlan;
use gridshift_storage::{Error as StoreError, Location, Requester};

use crate::{Error, Policy, coordinator::context::CoordinatorContext};

/// An input of `plan` that `policy` does not grant the `requester`, or that is another's private result.
pub(crate) async fn forbidden_input(
    context: &CoordinatorContext,
    policy: &Policy,
    requester: Requester,
    plan: &JobPlan,
) -> Result<Option<Location>, Error> {
    // The folders of the inputs that only a grant to write covers, and so may be others' results.
    let mut folders = BTreeSet::new();
    let is_allowed = |input: &Location| {
        if input.as_path().is_some() && !policy.readable().iter().any(|it| input.is_within(it)) {
            folders.extend(input.split_name().map(|(folder, _)| folder));
        }
        policy.readable_by(&requester.user).any(|folder| input.is_within(folder))
    };
    let stores = context.scope.host().stores();
    let outside = InputSearch::find_outside(stores, &plan.arrays_read(), is_allowed).await?;
    if outside.is_some() || folders.is_empty() {
        return Ok(outside);
    }
    let check = move || folders.iter().try_for_each(|folder| requester.check(folder));
    match context.scope.blocking(check).await {
        Err(StoreError::PrivateResult { result, .. }) => Ok(Some(result)),
        checked => Ok(checked.map(|()| None)?),
    }
}
