//! Finishing a tile with a user's function, in the same kind of child as on a node (journal 2131).

use std::sync::Arc;

use futures::executor::block_on;
use gridshift_grid::Tile;
use gridshift_reduce::{TileCounts, TileFunction};
use gridshift_runtime::{ChildSpec, ForkServer, PythonChild};
use gridshift_scheduler::JobPlan;
use gridshift_shuffle::{Task, TileCall, child_spec};
use parking_lot::Mutex;

use crate::{Declined, context::Context};

/// The fork servers of the last question that had any, or the one started for the next. Each ends by
/// itself when it has long been idle.
static SERVERS: Mutex<Vec<Arc<ForkServer>>> = Mutex::new(Vec::new());

/// A child of `plan` for each set of modules that its functions import.
fn importing(plan: &JobPlan) -> Vec<ChildSpec> {
    let mut specs = Vec::<ChildSpec>::new();
    for task in plan.largest() {
        let spec = task.pipeline.program.function.as_ref().map(|own| child_spec(&task, own, 0));
        let is_new = |spec: &ChildSpec| specs.iter().all(|known| known.imports != spec.imports);
        let spec = spec.filter(|spec| !spec.imports.is_empty() && is_new(spec));
        specs.extend(spec);
    }
    specs
}

/// The memory of the fork servers of `plan`.
pub(crate) fn server_bytes(plan: &JobPlan) -> u64 {
    gridshift_grid::index::total(importing(plan).iter().map(|spec| spec.import_bytes))
}

/// Has the modules of the functions of `plan` imported while its input is read.
pub(crate) fn start_servers(plan: &JobPlan) {
    let (specs, mut servers) = (importing(plan), SERVERS.lock());
    servers.retain(|own| specs.is_empty() || specs.iter().any(|spec| own.serves(spec)));
    for spec in specs {
        if !servers.iter().any(|own| own.serves(&spec)) {
            servers.extend(ForkServer::start(&spec, ()).ok());
        }
    }
}

/// Has the modules of `spec` imported for a question that may follow. That ends the other servers.
pub fn start_server_early(spec: &ChildSpec) {
    let mut servers = SERVERS.lock();
    if !servers.iter().any(|own| own.serves(spec)) {
        servers.clear();
        servers.extend(ForkServer::start(spec, ()).ok());
    }
}

/// An idle child that suits `spec`. Otherwise it ends the oldest, whose place a new child then takes.
fn take_idle(context: &Context, spec: &ChildSpec) -> Option<PythonChild> {
    let mut idle = context.idle_children.lock();
    let at = idle.iter().rposition(|child| child.spec().covers(spec)).unwrap_or(0);
    let child = (at < idle.len()).then(|| idle.remove(at));
    drop(idle);
    child.filter(|child| child.spec().covers(spec))
}

/// Has `gather` write the arguments of `tile`, calls the function of `task`, and fills the `chunks`.
pub(crate) fn finish(
    context: &Context,
    (task, function): (&Task, &TileFunction),
    tile: Tile,
    gather: impl FnOnce(&mut [&mut [u8]]) -> Result<TileCounts, Declined>,
    chunks: &mut [&mut [u8]],
) -> Result<TileCounts, Declined> {
    let spec = child_spec(task, function, 0);
    let idle = take_idle(context, &spec);
    let server = SERVERS.lock().iter().find(|own| own.serves(&spec)).cloned();
    let child = idle.map_or_else(|| PythonChild::new(spec, server), Ok);
    let mut child = child.map_err(|error| Declined::Internal(error.to_string()))?;
    let call = TileCall::new(task, function, tile);
    let counts = match call.arguments(&mut child) {
        Some(mut arguments) => gather(&mut arguments)?,
        None => TileCounts { elements: 0, valid: 0 },
    };
    // Dropping a call kills its child, so one tile's failure does not wait for the other tiles.
    let called = block_on(context.failed.run_until_cancelled(call.run(task, function, &mut child)));
    let called = called.ok_or_else(|| Declined::Internal("another task has failed".into()))?;
    called.map_err(|failure| Declined::FunctionFailed(failure.into()))?;
    call.copy_outputs(task, &mut child, chunks);
    context.idle_children.lock().push(child);
    Ok(counts)
}
