//! A job's place among equal jobs outlives its coordinator.

use std::collections::BTreeMap;

use super::*;

/// A queue that starts nothing, and the records in CLUSTER.
struct RecordedQueue {
    scheduler: Scheduler,
    term: u64,
    records: BTreeMap<JobId, JobRecord>,
    /// The writes besides each job's first.
    saves: usize,
    plan: Arc<JobPlan>,
    template: JobRecord,
}

fn scheduler_in(term: u64) -> Scheduler {
    let timeouts = Timeouts::new(PEER_TIMEOUT);
    Scheduler::new(Instant::now(), NodeId(0), term, timeouts, Sharing::default(), 0)
}

impl RecordedQueue {
    async fn new() -> Self {
        let job = job(0, "", 1, "2019..2020").await;
        let (plan, template) = (job.plan().clone(), job.record().clone());
        Self { scheduler: scheduler_in(1), term: 1, records: [].into(), saves: 0, plan, template }
    }

    /// Makes the first records of these jobs side by side, and then adds them in the order given.
    fn submit(&mut self, user: &str, ids: impl IntoIterator<Item = u64>) {
        let place = self.scheduler.jobs().place_for(user);
        for id in ids {
            let (arrival, user) = ((self.term, id), user.to_owned());
            let record = JobRecord { id: JobId(id), user, arrival, place, ..self.template.clone() };
            self.records.insert(record.id, record.clone());
            self.add(vec![record]);
        }
    }

    fn add(&mut self, records: Vec<JobRecord>) {
        let job = |record| Job::new(Instant::now(), Duration::ZERO, record, self.plan.clone());
        self.scheduler.on_new_jobs(Instant::now(), records.into_iter().map(job));
        for action in self.scheduler.take_actions() {
            if let SchedulerAction::SaveRecord(id) = action {
                self.records.insert(id, self.scheduler.jobs().get(id).unwrap().record().clone());
                self.saves += 1;
            }
        }
    }

    fn end_first(&mut self) -> u64 {
        let id = self.scheduler.jobs().order()[0];
        self.scheduler.end_job(id, EndReason::COMMITTED);
        self.add(Vec::new());
        self.scheduler.on_finalized(id);
        self.records.remove(&id);
        id.0
    }

    /// The order in which all jobs end, if the coordinator is replaced after each.
    fn drain_with_failovers(&mut self) -> Vec<u64> {
        let jobs = 0..self.records.len();
        let end_one = |_| {
            let first = self.end_first();
            self.term += 1;
            self.scheduler = scheduler_in(self.term);
            self.add(self.records.values().cloned().collect());
            first
        };
        jobs.map(end_one).collect()
    }
}

#[tokio::test]
async fn a_job_keeps_its_place_in_a_flood_under_the_next_coordinator() {
    let mut queue = RecordedQueue::new().await;
    (0..7).for_each(|id| queue.submit("flood", [id]));
    queue.submit("other", [7]);
    assert_eq!(queue.saves, 0, "a first record has the right place");
    assert_eq!(queue.drain_with_failovers(), [0, 1, 2, 7, 3, 4, 5, 6]);
    assert_eq!(queue.saves, 4, "only a job that begins to age later is saved again");
}

#[tokio::test]
async fn two_floods_take_turns_under_any_number_of_coordinators() {
    let mut queue = RecordedQueue::new().await;
    (0..9).for_each(|id| queue.submit("ada", [id]));
    (10..16).for_each(|id| queue.submit("bo", [id]));
    assert_eq!(queue.drain_with_failovers(), [0, 1, 2, 10, 11, 12, 3, 4, 5, 13, 14, 15, 6, 7, 8]);
}

#[tokio::test]
async fn a_flood_whose_jobs_are_saved_side_by_side_gets_only_three_places() {
    let mut queue = RecordedQueue::new().await;
    queue.submit("flood", (0..7).rev());
    queue.submit("other", [7]);
    assert_eq!(queue.drain_with_failovers()[3], 7);
}
