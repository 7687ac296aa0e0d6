//! A look at a bucket that one node takes for the leaders of all attempts with the same inputs. That
//! node lets simultaneous lookups share their requests (journal 4221).

use futures::future::try_join_all;
use gridshift_formats::Result;
use gridshift_runtime::{Priority, Rpc, Scope};
use gridshift_storage::{RecentSince, Version, panics};
use serde::{Deserialize, Serialize};

use super::{Inputs, Outcome};
use crate::{Task, WorkerContext};

/// What a [`SharedLook`] looks at.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Subject {
    /// The inputs, whose versions are the answer.
    Inputs,
    /// The source's metadata and labels. The answer is empty, and says that they are untouched.
    Metadata,
}

/// Asks an attempt's [lister](crate::Attempt::lister) to look at the source.
#[derive(Serialize, Deserialize)]
pub(crate) struct SharedLook {
    task: Task,
    recent_since: RecentSince,
    subject: Subject,
}

impl Rpc for SharedLook {
    const METHOD: u8 = 8;
    /// `None` if the leader must look by itself.
    type Response = Option<Vec<Version>>;
}

impl SharedLook {
    /// Takes the look on this node.
    pub async fn run(&self, worker: &WorkerContext, scope: &Scope) -> Option<Vec<Version>> {
        let priority = Priority::default();
        let look = Box::pin(async {
            let inputs = Inputs::open(worker, scope, &self.task, self.recent_since, &priority)?;
            Ok::<_, Outcome>(match self.subject {
                Subject::Inputs => Some(inputs.listed_here().await?),
                Subject::Metadata => inputs.is_metadata_untouched().await?.then(Vec::new),
            })
        });
        panics::as_error(look, || "looking at a source for a leader".into()).await.ok()?
    }
}

impl Inputs<'_> {
    /// What the lister finds of `subject`. `None` if there is no lister, or it cannot tell in time.
    pub(super) async fn ask_lister(&self, subject: Subject) -> Option<Vec<Version>> {
        let lister = self.lister.filter(|lister| lister.id != self.worker.me.id)?;
        let look = SharedLook { task: self.task.clone(), recent_since: self.recent_since, subject };
        look.call(self.scope.host(), &lister.address, self.worker.timeouts.peer()).await.ok()?
    }

    /// Whether nothing has been written to the metadata or the labels of any array since the plan was made.
    pub(super) async fn is_metadata_untouched(&self) -> Result<bool> {
        let stores = self.scope.host().stores();
        let each = self.task.arrays.iter().map(|array| array.is_untouched(stores));
        Ok(!try_join_all(each).await?.contains(&false))
    }
}
