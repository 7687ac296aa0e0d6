//! From a complete shard to staged files and a receipt.

use std::sync::Arc;

use futures::future::{join, join_all};
use gridshift_reduce::Cancellation;
use gridshift_runtime::Reservation;
use gridshift_storage::{Claim, Destination, ResultFile, Staged, WatchedRequest};
use gridshift_timing::Activity;

use super::{
    OwnedShard,
    context::OwnerContext,
    error::ShardError,
    function,
    staging::{StagingWrites, outlasting_outage},
    stream,
};
use crate::{Reuse, Wait, receipts::Receipt, shard_buffers::ShardBuffers};

/// Finishes every tile of a complete shard, and stages its files.
pub(super) async fn stage(
    context: &Arc<OwnerContext>,
    shard: Arc<OwnedShard>,
) -> Result<Receipt, ShardError> {
    let (permit, ownership) = (context.cpu_permit().await, shard.ownership);
    if let Some(function) = &context.attempt.task.pipeline.program.function {
        let finished = function::finish(context, function, shard).await?;
        drop(permit);
        return store(context, ownership, finished).await;
    }
    let (at, held) = (context.clone(), shard.clone());
    let wanted_bytes = context.scope.blocking(move || held.finishing_bytes(&at)).await;
    let finishing = &context.memory.finishing;
    let reservation = if context.streams_tiles {
        // On an object store a streamed file costs one more copy, and with Blosc a second compression. So it
        // is then made in memory if there is room now.
        // Waiting here could deadlock: a stream holds memory while it waits for a permit.
        let is_remote = context.attempt.claim.is_some() && context.attempt.dest.as_path().is_none();
        let costs_more = is_remote || context.attempt.task.encoder.streams_slowly();
        let Some(reservation) = costs_more.then(|| finishing.try_reserve(wanted_bytes)).flatten()
        else {
            drop(permit);
            return stream::stage(context, &shard).await;
        };
        reservation
    } else {
        context.timer.wait(Activity::Memory, finishing.reserve_up_to(wanted_bytes)).await
    };
    let at = context.clone();
    let finished =
        context.compute(Activity::Finishing, move || finish(&at, &shard, reservation)).await?;
    drop(permit);
    store(context, ownership, finished).await
}

/// Stages the files of a finished shard, or gives them to the cache, and lists them in its receipt.
async fn store(
    context: &OwnerContext,
    ownership: u64,
    (mut receipt, files): (Receipt, Vec<ResultFile>),
) -> Result<Receipt, ShardError> {
    let written_bytes: u64 = files.iter().map(|file| file.bytes.len() as u64).sum();
    let is_precomputing = matches!(context.attempt.reuse, Reuse::Precompute(_));
    if let Some(claim) = context.attempt.claim.filter(|_| !is_precomputing) {
        let _waiting = context.timer.waiting(Activity::Committing);
        let storing = join(
            put(context, claim, ownership, files.clone()),
            keep(context, receipt.shard, &files),
        );
        receipt.files = context.report_state.wait(Wait::Store, storing).await.0?;
    } else if is_precomputing {
        // These files go only to the cache. The receipts list the files for the cache's entry.
        let _waiting = context.timer.waiting(Activity::Committing);
        context.report_state.wait(Wait::Store, keep(context, receipt.shard, &files)).await;
        let listed = files.into_iter().map(|ResultFile { key, bytes, checksum }| Staged {
            key,
            writer: ownership,
            len: bytes.len() as u64,
            checksum,
        });
        receipt.files = listed.collect();
    }
    context.report_state.pending().costs.bytes_written += written_bytes;
    Ok(receipt)
}

/// Stages `files`. An ownership finishes each shard once, so its number makes their names unique.
async fn put(
    context: &OwnerContext,
    claim: Claim,
    ownership: u64,
    files: Vec<ResultFile>,
) -> Result<Vec<Staged>, ShardError> {
    let index = context.sub_shuffle().index;
    let writes =
        StagingWrites::join(&context.latest_writes, &context.scope, &context.dest, claim, index);
    // A store that refuses at once is silent only between the tries, which no request would count.
    let _watched = WatchedRequest::begin(&context.attempt.dest);
    let write = async |file: ResultFile| {
        let stage =
            move |dest: Destination| async move { dest.stage(claim, index, ownership, file).await };
        Ok(writes.add(stage).await?)
    };
    let stage = |file: ResultFile| outlasting_outage(context, move || write(file.clone()));
    join_all(files.into_iter().map(stage)).await.into_iter().collect()
}

/// Gives the cache the files of a shard, straight from the memory that they were made in.
async fn keep(context: &OwnerContext, shard: u32, files: &[ResultFile]) {
    if let Some(key) = context.attempt.reuse.kept_under() {
        let numbered = files.iter().zip(shard as usize * files.len()..);
        join_all(
            numbered.map(|(file, n)| context.worker.cache.keep_file(key, n, file.bytes.clone())),
        )
        .await;
    }
}

fn finish(
    context: &OwnerContext,
    shard: &OwnedShard,
    mut reservation: Reservation,
) -> Result<(Receipt, Vec<ResultFile>), ShardError> {
    let encoder = &context.attempt.task.encoder;
    let first = context.sub_shuffle().tile(shard.shard.tiles[0].0);
    let mut buffers = ShardBuffers::carve(
        encoder,
        &context.fields,
        &context.budgets.buffer_pool,
        &mut reservation,
        &first,
        shard.tiles.len(),
    );
    let workspaces = reservation.into_pool();
    let mut receipt = Receipt { shard: shard.index, ..Receipt::default() };
    for tile in &shard.tiles {
        Cancellation::check()?;
        let mut tile = tile.lock();
        let reservation =
            workspaces.try_reserve(workspaces.capacity(), 0).expect("the last tile gave it back");
        let mut workspace = tile.workspace(context, reservation);
        let finished = tile.finish(context, &mut workspace, &mut buffers.chunks())?;
        receipt.add_tile(tile.summary, finished);
        buffers.encode(encoder, tile.tile())?;
    }
    Ok((receipt, buffers.into_files(encoder, &shard.shard)))
}
