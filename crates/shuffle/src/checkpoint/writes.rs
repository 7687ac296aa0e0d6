//! Writing one checkpoint without leaving anything behind a job that has ended.
//!
//! A member writes and *then* looks whether checkpoints are still wanted. Whoever commits, or ends
//! the job, does so and *then* removes them. So at least one of the two removes a late file.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use gridshift_runtime::Scope;
use gridshift_storage::Result;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::index::{Checkpoints, Index};

/// The writes of one checkpoint. They outlive their scope, so that their files can be removed.
pub(crate) struct CheckpointWrites {
    pub id: u64,
    pub checkpoints: Arc<Checkpoints>,
    scope: Scope,
    given_up: DropGuard,
    has_index: Arc<AtomicBool>,
    under_way: mpsc::Sender<Infallible>,
    /// Closed once late or unfinished files have been removed.
    swept: mpsc::Receiver<Infallible>,
}

impl CheckpointWrites {
    pub async fn begin(scope: &Scope, checkpoints: &Arc<Checkpoints>) -> Result<Self> {
        let (id, has_index) = (scope.host().random(), Arc::<AtomicBool>::default());
        let (under_way, mut all_ended) = mpsc::channel(1);
        let (folder, is_complete) = (checkpoints.folder.clone(), has_index.clone());
        let (sweeping, swept) = mpsc::channel(1);
        scope.spawn_detached(async move {
            let _sweeping = sweeping;
            all_ended.recv().await;
            if matches!(folder.is_wanted().await, Ok(false)) {
                folder.remove_all().await.ok();
            } else if !is_complete.load(Relaxed) {
                folder.remove_data(id).await.ok();
            }
        });
        checkpoints.folder.make_private().await?;
        Ok(Self {
            id,
            checkpoints: checkpoints.clone(),
            scope: scope.clone(),
            given_up: CancellationToken::new().drop_guard(),
            has_index,
            under_way,
            swept,
        })
    }

    /// Starts to write a data `file` at once. It is given up if the checkpoint is.
    pub fn write_data(&self, file: u32, bytes: Bytes) -> impl Future<Output = Result<()>> {
        let (id, folder) = (self.id, self.checkpoints.folder.clone());
        let given_up = self.given_up.token().clone();
        let write = async move {
            given_up.run_until_cancelled(folder.write_data(id, file, bytes)).await.unwrap_or(Ok(()))
        };
        self.scope.run_detached(write, self.under_way.clone())
    }

    /// Gives the checkpoint up, and waits until its files have been removed.
    pub async fn give_up(self) {
        let Self { under_way, given_up, mut swept, .. } = self;
        drop((under_way, given_up));
        swept.recv().await;
    }

    /// Completes the checkpoint. All its data files must have been written.
    pub async fn write_index(self, index: &Index) -> Result<()> {
        let Self { id, checkpoints, scope, has_index, under_way, mut swept, .. } = self;
        let bytes = index.encode(&checkpoints.cipher, id);
        has_index.store(true, Relaxed);
        let write = async move { checkpoints.folder.write_index(id, bytes).await };
        let written = scope.run_detached(write, under_way).await;
        // The node may be about to exit.
        swept.recv().await;
        written
    }
}
