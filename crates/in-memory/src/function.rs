//! Finishing a tile with a user's function, in the same kind of child as on a node (journal 2131).

use futures::executor::block_on;
use gridshift_grid::Tile;
use gridshift_reduce::{TileCounts, TileFunction};
use gridshift_runtime::PythonChild;
use gridshift_shuffle::{Task, TileCall, child_spec};

use crate::{Declined, context::Context};

/// Has `gather` write the arguments of `tile`, calls the function of `task`, and fills the `chunks`.
pub(crate) fn finish(
    context: &Context,
    (task, function): (&Task, &TileFunction),
    tile: Tile,
    gather: impl FnOnce(&mut [&mut [u8]]) -> Result<TileCounts, Declined>,
    chunks: &mut [&mut [u8]],
) -> Result<TileCounts, Declined> {
    let (spec, idle) = (child_spec(task, function, 0), context.idle_children.lock().pop());
    let idle = idle.filter(|child| child.spec().covers(&spec));
    let child = idle.map_or_else(|| PythonChild::new(spec), Ok);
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
