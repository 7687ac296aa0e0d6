//! Comparing a committed sub-shuffle with its source once more, outside any attempt (journal 343).

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use gridshift_failure::{Failure, FailureKind};
use gridshift_grid::Region;
use gridshift_runtime::{Priority, Rpc, Scope};
use gridshift_storage::{ManifestSummary, RecentSince, StoreWatch, panics};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Inputs, Outcome, Recount};
use crate::{Task, WorkerContext};

/// A node gives a check up after this much silence: one timeout of a request, and its retry.
const MAX_SILENCE: Duration = Duration::from_secs(35);
const SILENCE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a node is to find out about the source of a committed sub-shuffle.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Whether the source is still as this manifest has recorded it.
    IsUnchanged(Box<ManifestSummary>),
    /// The [`Recount`] of these inputs, by their numbers, within this region of the stage, and this one of its map.
    Recount(Vec<u32>, Region, Region),
}

/// Asks a node to look at the source of some committed sub-shuffles. They share what requests they can.
#[derive(Serialize, Deserialize)]
#[expect(clippy::unsafe_derive_deserialize, reason = "that code is inside `select!`")]
pub struct Recheck {
    /// The id of the job that is about to end.
    pub job: u64,
    /// Each sub-shuffle's task, and what is to be found out.
    pub questions: Vec<(Task, Question)>,
    /// Files that have changed since then are not yet at rest.
    pub recent_since: RecentSince,
    /// Whether a user may have written the input, so that only a child process may decode it.
    pub has_untrusted_input: bool,
}

impl Rpc for Recheck {
    const METHOD: u8 = 25;
    /// The sum of their counts. With any outcome but `Failed`, another node may do better.
    type Response = Result<Recount, Outcome>;
}

impl Recheck {
    /// Makes the check on this node.
    pub async fn run(&self, worker: &WorkerContext, scope: &Scope) -> Result<Recount, Outcome> {
        // The job has no place in the queue any more, and the first one there may keep its cores for hours.
        let (watch, priority) = (StoreWatch::default(), Priority::default());
        let check = Box::pin(self.answer_all(worker, scope, &priority));
        let check = panics::as_error(check, || {
            format!("looking at the source of job {:016x} again", self.job)
        });
        let silence = async {
            while watch.silence().duration < MAX_SILENCE {
                sleep(SILENCE_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = StoreWatch::over(Some(watch.clone()), check) => outcome,
            () = silence => {
                let problem = "the source does not answer, so it may have changed since it was read";
                Err(Outcome::Resigned(Failure::new(FailureKind::StoreFailed, problem)))
            }
        }
    }

    async fn answer_all(
        &self,
        worker: &WorkerContext,
        scope: &Scope,
        priority: &Priority,
    ) -> Result<Recount, Outcome> {
        let (mut opened, mut compared) = (Vec::new(), Vec::new());
        for (task, question) in &self.questions {
            opened
                .push((Inputs::open(worker, scope, task, self.recent_since, priority)?, question));
        }
        let answers = opened.iter().map(|(inputs, question)| self.answer(inputs, question));
        let mut sum = Recount::default();
        for (counted, (inputs, question)) in join_all(answers).await.into_iter().zip(&opened) {
            sum = sum + counted?;
            compared.extend(matches!(question, Question::IsUnchanged(_)).then_some(inputs));
        }
        // Metadata that was written to is read in a subprocess, so that is done for one at a time.
        let looks = compared.iter().map(|inputs| inputs.is_metadata_untouched());
        for (is_untouched, inputs) in try_join_all(looks).await?.into_iter().zip(&compared) {
            if !is_untouched {
                inputs.check_metadata().await?;
            }
        }
        Ok(sum)
    }

    async fn answer(&self, inputs: &Inputs<'_>, question: &Question) -> Result<Recount, Outcome> {
        match question {
            Question::IsUnchanged(manifest) => {
                inputs.check_committed(manifest).await.map(|()| Recount::of(manifest))
            }
            Question::Recount(numbers, region, mapped) => {
                Box::pin(inputs.recount((region, mapped), numbers, !self.has_untrusted_input)).await
            }
        }
    }
}
