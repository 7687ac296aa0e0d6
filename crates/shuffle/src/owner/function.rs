//! Finishing a shard with a user's function, which runs in a Python child (journal 141).
//!
//! ```text
//!   blocks ─► gather ─► shared memory: arguments │ results ─► the shard's files
//!                                          └► child ─┘
//! ```

use std::sync::{Arc, atomic::Ordering::Relaxed};

use gridshift_reduce::{TileCounts, TileFunction};
use gridshift_runtime::{MemoryPool, PooledChild};
use gridshift_storage::ResultFile;
use gridshift_timing::Activity;

use super::{
    OwnedShard,
    context::OwnerContext,
    error::ShardError,
    tile_call::{TileCall, child_spec, failure},
};
use crate::{Wait, receipts::Receipt, shard_buffers::ShardBuffers};

/// One shard on its way through a child. It moves to a compute thread and back for each step.
struct Finishing {
    context: Arc<OwnerContext>,
    shard: Arc<OwnedShard>,
    pooled: PooledChild,
    buffers: ShardBuffers,
    workspaces: MemoryPool,
    receipt: Receipt,
}

/// Calls `function` on every tile of a complete shard, and makes the shard's files.
pub(super) async fn finish(
    context: &Arc<OwnerContext>,
    function: &TileFunction,
    shard: Arc<OwnedShard>,
) -> Result<(Receipt, Vec<ResultFile>), ShardError> {
    let task = &context.attempt.task;
    let mut finishing = Finishing::begin(context, function, shard.clone()).await?;
    for (position, &(index, _)) in shard.shard.tiles.iter().enumerate() {
        let call = Arc::new(TileCall::new(task, function, task.sub_shuffle.tile(index)));
        let gathered = call.clone();
        finishing = finishing.compute(move |own| own.gather(position, &gathered)).await?;
        let calling = call.run(task, function, &mut finishing.pooled.child);
        let calling = context.report_state.wait(Wait::Function, calling);
        context.timer.wait(Activity::Finishing, calling).await.map_err(ShardError::Function)?;
        finishing = finishing.compute(move |own| own.encode(&call)).await?;
    }
    let Finishing { pooled, buffers, receipt, .. } = finishing;
    context.worker.python.give_back(context.scope.host(), pooled);
    let encoder = task.encoder.clone();
    let files = move || buffers.into_files(&encoder, &shard.shard);
    Ok((receipt, context.compute(Activity::Finishing, files).await))
}

impl Finishing {
    /// Waits for a child, and for the memory of the shard's files.
    async fn begin(
        context: &Arc<OwnerContext>,
        function: &TileFunction,
        shard: Arc<OwnedShard>,
    ) -> Result<Self, ShardError> {
        let (task, memory) = (&context.attempt.task, &context.memory);
        let spec = child_spec(task, function, context.attempt.job);
        let taking = context.worker.python.take(context.scope.host(), &spec, &memory.function);
        let pooled = context.timer.wait(Activity::Memory, taking).await.map_err(|error| {
            ShardError::Function(failure(function, &format!("has no shared memory: {error}"), ""))
        })?;
        shard.awaits_child.store(false, Relaxed);
        let (at, held) = (context.clone(), shard.clone());
        let wanted_bytes = context.scope.blocking(move || held.finishing_bytes(&at)).await;
        let reserving = memory.finishing.reserve_up_to(wanted_bytes);
        let mut reservation = context.timer.wait(Activity::Memory, reserving).await;
        let buffers = ShardBuffers::carve(
            &task.encoder,
            &context.fields,
            &context.budgets.buffer_pool,
            &mut reservation,
            &task.sub_shuffle.tile(shard.shard.tiles[0].0),
            shard.tiles.len(),
        );
        let receipt = Receipt { shard: shard.index, ..Receipt::default() };
        let (context, workspaces) = (context.clone(), reservation.into_pool());
        Ok(Self { context, shard, pooled, buffers, workspaces, receipt })
    }

    async fn compute(
        mut self,
        step: impl FnOnce(&mut Self) -> Result<(), ShardError> + Send + 'static,
    ) -> Result<Self, ShardError> {
        let context = self.context.clone();
        context.compute(Activity::Finishing, move || step(&mut self).map(|()| self)).await
    }

    /// Assembles the arguments of the tile at this `position` in shared memory.
    fn gather(&mut self, position: usize, call: &TileCall) -> Result<(), ShardError> {
        let mut tile = self.shard.tiles[position].lock();
        let mut counts = TileCounts { elements: 0, valid: 0 };
        if let Some(mut parts) = call.arguments(&mut self.pooled.child) {
            let reservation = self.workspaces.try_reserve(self.workspaces.capacity(), 0);
            let reservation = reservation.expect("the last tile gave it back");
            let mut workspace = tile.workspace(&self.context, reservation);
            counts = tile.finish(&self.context, &mut workspace, &mut parts)?;
        }
        self.receipt.add_tile(tile.summary, counts);
        Ok(())
    }

    /// Appends the outputs of a finished `call` to the shard's files.
    fn encode(&mut self, call: &TileCall) -> Result<(), ShardError> {
        let task = &self.context.attempt.task;
        call.copy_outputs(task, &mut self.pooled.child, &mut self.buffers.chunks());
        Ok(self.buffers.encode(&task.encoder, &call.tile)?)
    }
}
