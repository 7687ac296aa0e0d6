//! A fault at each request in turn, until the work ends before the fault's turn has come.

use gridshift_storage::{Destination, Error, Fence, Result};
use tokio::task::JoinHandle;

use crate::{
    faulty::{Fault, Faulty},
    job::{self, Documents, OTHER_REQUEST, REQUEST, WITHHOLDING_REQUEST},
    place::{Ground, Place, View},
};

/// A process that has stopped in the middle of its work.
struct Sleeper<T> {
    store: Faulty,
    task: JoinHandle<Result<T>>,
}

impl<T: Send + 'static> Sleeper<T> {
    /// None if `work` has no such step.
    async fn at<F>(place: &Place, step: usize, work: impl FnOnce(Destination) -> F) -> Option<Self>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        println!("step {step}");
        let (dest, store) = place.with(Fault::Pause(step));
        let mut task = tokio::spawn(work(dest));
        tokio::select! {
            () = store.paused() => {}
            outcome = &mut task => {
                outcome.unwrap().unwrap();
                assert!(step > 5, "the fault never struck");
                return None;
            }
        }
        Some(Self { store, task })
    }

    fn kill(self) {
        self.task.abort();
    }

    async fn wake(self) -> Result<T> {
        self.store.wake();
        self.task.await.unwrap()
    }
}

fn assert_kept(before: &View, after: &View) {
    assert!(before.objects.iter().all(|(key, bytes)| after.objects.get(key) == Some(bytes)));
    assert!(before.manifests.iter().all(|manifest| after.manifests.contains(manifest)));
}

pub async fn reply_lost_at_every_step(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let (dest, store) = place.with(Fault::LoseReply(step));
        assert_eq!(job::run(dest.clone(), REQUEST, 1, 10).await.unwrap(), [10, 10]);
        assert_eq!(job::run(dest, REQUEST, 2, 20).await.unwrap(), [10, 10]);
        place.assert_complete().await;
        assert_eq!(job::claim(&place.dest, 3).await.generation, 2, "step {step}");
        if !store.tally().struck {
            break;
        }
    }
}

async fn job_killed_at_every_step(ground: &Ground, next_job: u64) {
    for step in 0.. {
        let place = ground.place();
        let work = |dest| job::run(dest, REQUEST, 1, 10);
        let Some(victim) = Sleeper::at(&place, step, work).await else { break };
        victim.kill();
        let before = place.view().await;
        if place.dest.verify(true, &Documents).await.is_ok_and(|report| report.is_complete()) {
            assert_eq!(before.objects.len(), 6);
        }
        job::run(place.dest.clone(), REQUEST, next_job, 20).await.unwrap();
        assert_kept(&before, &place.assert_complete().await);
    }
}

pub async fn job_killed_at_every_step_and_resumed(ground: &Ground) {
    job_killed_at_every_step(ground, 2).await;
}

pub async fn job_killed_at_every_step_and_taken_over(ground: &Ground) {
    job_killed_at_every_step(ground, 1).await;
}

pub async fn leader_killed_at_every_step_and_cancelled(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let claim = job::claim(&place.dest, 1).await;
        let work = |dest| job::lead(dest, claim, 0, 10);
        let Some(victim) = Sleeper::at(&place, step, work).await else { break };
        victim.kill();
        let before = place.view().await;
        assert_eq!(
            place.dest.close(claim, &Documents).await.unwrap().len(),
            before.manifests.len()
        );
        assert_eq!(place.dest.verify(true, &Documents).await.unwrap().problems, []);
        place.assert_swept().await;
    }
}

pub async fn leader_paused_at_every_step_and_cancelled(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let claim = job::claim(&place.dest, 1).await;
        let work = |dest| job::lead(dest, claim, 0, 10);
        let Some(zombie) = Sleeper::at(&place, step, work).await else { break };
        let committed = place.dest.close(claim, &Documents).await.unwrap();
        let before = place.view().await;
        match zombie.wake().await {
            Ok(_) => assert_eq!(committed.len(), 1),
            Err(Error::Fenced { fence: Fence::Closed, .. }) => assert_eq!(committed, []),
            Err(error) => panic!("{error}"),
        }
        assert_eq!(place.view().await, before);
        place.assert_swept().await;
    }
}

pub async fn leader_paused_at_every_step_and_replaced(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let claim = job::claim(&place.dest, 1).await;
        let work = |dest| job::lead(dest, claim, 0, 10);
        let Some(zombie) = Sleeper::at(&place, step, work).await else { break };
        let winners = job::run(place.dest.clone(), REQUEST, 1, 20).await.unwrap();
        let before = place.assert_complete().await;
        assert_eq!(zombie.wake().await.unwrap(), winners[0]);
        assert_eq!(place.assert_complete().await, before);
    }
}

pub async fn close_paused_at_every_step_while_a_leader_runs(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let claim = job::claim(&place.dest, 1).await;
        let manifest = job::prepare(&place.dest, claim, 0, 10).await;
        let work = |dest: Destination| async move { dest.close(claim, &Documents).await };
        let Some(closer) = Sleeper::at(&place, step, work).await else { break };
        let early = place.dest.commit(claim, manifest).await.is_ok();
        let late = job::lead(place.dest.clone(), claim, 1, 10).await.is_ok();
        assert_eq!(closer.wake().await.unwrap().len(), usize::from(early) + usize::from(late));
        assert_eq!(place.dest.verify(true, &Documents).await.unwrap().problems, []);
        place.assert_swept().await;
    }
}

pub async fn job_paused_at_every_step_and_superseded(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let work = |dest| job::run(dest, REQUEST, 1, 10);
        let Some(zombie) = Sleeper::at(&place, step, work).await else { break };
        let winners = job::run(place.dest.clone(), REQUEST, 2, 20).await.unwrap();
        let before = place.assert_complete().await;
        match zombie.wake().await {
            Ok(seen) => assert_eq!(seen, winners),
            Err(error) => assert!(matches!(error, Error::Fenced { fence: Fence::Superseded, .. })),
        }
        assert_eq!(place.view().await, before);
    }
}

pub async fn job_paused_at_every_step_and_dest_wiped(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let work = |dest: Destination| job::run(dest.with_new_claim_id(1), REQUEST, 1, 10);
        let Some(zombie) = Sleeper::at(&place, step, work).await else { break };
        place.wipe().await;
        // The newcomer is left half done, so that the zombie has both chunks and gaps to write to.
        let claim = place
            .dest
            .claim(OTHER_REQUEST, &job::metadata(OTHER_REQUEST), 2, &Documents)
            .await
            .unwrap();
        job::lead(place.dest.clone(), claim, 0, 20).await.unwrap();
        let staged = job::prepare(&place.dest, claim, 1, 20).await;
        let before = place.view().await;
        let outcome = zombie.wake().await;
        assert_eq!(place.view().await, before, "{outcome:?}");

        place.dest.commit(claim, staged).await.unwrap();
        assert_eq!(place.dest.close(claim, &Documents).await.unwrap().len(), 2);
        place.assert_complete().await;
        assert!(!place.keys().await.iter().any(|key| key.contains("/0000000000000001/")));
    }
}

pub async fn withholding_job_paused_at_every_step_and_taken_over(ground: &Ground) {
    for step in 0.. {
        let place = ground.place();
        let work = |dest| job::run(dest, WITHHOLDING_REQUEST, 1, 10);
        let Some(zombie) = Sleeper::at(&place, step, work).await else { break };
        let objects = place.view().await.objects;
        let chunks = objects.keys().filter(|key| key.contains("/c/")).count();
        assert!(chunks == 4 || chunks == objects.len(), "{:?}", objects.keys());
        let winners = job::run(place.dest.clone(), WITHHOLDING_REQUEST, 1, 20).await.unwrap();
        let before = place.view().await;
        assert_eq!(before.objects.len(), 6);
        assert_eq!(zombie.wake().await.unwrap(), winners);
        assert_eq!(place.assert_complete().await, before);
    }
}

pub async fn late_blank_never_outlasts_the_release_of_its_document(ground: &Ground) {
    let claim = |dest: Destination| async move {
        dest.claim(job::READABLE_REQUEST, &job::metadata(job::READABLE_REQUEST), 1, &Documents)
            .await
    };
    for claiming in 0.. {
        for closing in 0.. {
            let place = ground.place();
            let Some(zombie) = Sleeper::at(&place, claiming, claim).await else { return };
            let claim = claim(place.dest.clone()).await.unwrap();
            assert!(place.get("zarr.json").await.is_some());
            for sub_shuffle in 0..job::SUB_SHUFFLES {
                job::lead(place.dest.clone(), claim, sub_shuffle, 10).await.unwrap();
            }
            let close = |dest: Destination| async move { dest.close(claim, &Documents).await };
            let closer = Sleeper::at(&place, closing, close).await;
            zombie.wake().await.unwrap();
            let is_last = closer.is_none();
            if let Some(closer) = closer {
                closer.wake().await.unwrap();
            }
            place.assert_complete().await;
            if is_last {
                break;
            }
        }
    }
}

pub async fn withholding_close_paused_at_every_step_and_dest_wiped(ground: &Ground) {
    let metadata = job::metadata(WITHHOLDING_REQUEST);
    for step in 0.. {
        let place = ground.place();
        let claim = place.dest.claim(WITHHOLDING_REQUEST, &metadata, 1, &Documents).await.unwrap();
        for sub_shuffle in 0..job::SUB_SHUFFLES {
            job::lead(place.dest.clone(), claim, sub_shuffle, 10).await.unwrap();
        }
        let work = |dest: Destination| async move { dest.close(claim, &Documents).await };
        let Some(zombie) = Sleeper::at(&place, step, work).await else { break };
        place.wipe().await;
        place.dest.claim(WITHHOLDING_REQUEST, &metadata, 2, &Documents).await.unwrap();
        zombie.wake().await.ok();
        assert_eq!(place.view().await, View::default());
    }
}
