//! Answers `gridshift precompute`, and tells `gridshift plan` which statistics there are.

use std::sync::Arc;

use gridshift_failure::FailureKind;
use gridshift_reuse::Declaration;
use gridshift_storage::{Location, panics};
use tokio::sync::oneshot;

use crate::{
    Caller, Error, Policy,
    coordinator::{
        context::CoordinatorContext,
        declarations::{self, DeclarationList},
    },
    protocol::{ClientResponse, PrecomputeRequest},
};

pub(super) async fn handle(
    context: &Arc<CoordinatorContext>,
    caller: &Caller,
    request: PrecomputeRequest,
) -> Result<ClientResponse, Error> {
    let (stores, store) = (context.scope.host().stores(), &context.store);
    let policy = Policy::load(&*store.objects, &store.location);
    let source = match request {
        PrecomputeRequest::Find(source) => Some(permit_source(context, caller, &source).await?),
        _ if *caller != Caller::Operator => {
            return Err(Error::refused(
                FailureKind::AccessDenied,
                "only the operator may manage precomputed statistics",
            ));
        }
        PrecomputeRequest::List => None,
        PrecomputeRequest::Drop(ids) => {
            update(context, move |list| {
                list.remove(&ids);
                Ok(())
            })
            .await?;
            None
        }
        PrecomputeRequest::Declare(mut declarations) => {
            for declaration in &mut declarations {
                declaration.check().map_err(|invalid| Error::Refused((&invalid).into()))?;
                declaration.real_source = stores.resolve_links(&declaration.source).await?;
            }
            let (first, policy) = (declarations.first().cloned(), policy.await.ok());
            update(context, move |list| declarations.iter().try_for_each(|new| list.declare(new)))
                .await?;
            first.map(|first| source_to_fill(first, policy))
        }
    };
    let is_wanted =
        |declaration: &Declaration| source.as_ref().is_none_or(|source| declaration.is_of(source));
    let precomputed = context.scheduler.read(|scheduler| scheduler.precomputed(is_wanted));
    Ok(ClientResponse::Precomputed(source, precomputed.unwrap_or_default()))
}

/// The location by which a job of `caller` would read `source`, or else the refusal.
pub(super) async fn permit_source(
    context: &CoordinatorContext,
    caller: &Caller,
    source: &Location,
) -> Result<Location, Error> {
    let (stores, store) = (context.scope.host().stores(), &context.store);
    let policy = Policy::load(&*store.objects, &store.location);
    let permit = async { policy.await?.permit_read(caller, source, stores).await };
    panics::as_error(permit, || "looking up the source".into()).await
}

/// How a fill must name the archive. Statistics serve the holders of tokens only if no link was followed
/// to compute them, so an archive that they may read is read as they would read it.
fn source_to_fill(declaration: Declaration, policy: Option<Policy>) -> Location {
    let is_shared = policy.is_some_and(|policy| policy.lets_anybody_read(&declaration.real_source));
    if is_shared { declaration.real_source.confined() } else { declaration.source }
}

/// Records a `change` in a task of its own, so that a client that asks again cannot stop it halfway.
async fn update(
    context: &Arc<CoordinatorContext>,
    change: impl Fn(&mut DeclarationList) -> Result<(), Error> + Send + Sync + 'static,
) -> Result<(), Error> {
    let ((done, outcome), shared) = (oneshot::channel(), context.clone());
    context.scope.spawn(async move {
        done.send(declarations::update(&shared, change).await).ok();
    });
    outcome.await.unwrap_or_else(|_| Err(Error::Unavailable("its coordinator has changed".into())))
}
