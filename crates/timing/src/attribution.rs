//! Which activity a core's time is charged to, when many spans overlap (journal 051).

use crate::{
    Activity::{self, Committing, Memory, Network, Queue, Spill, Store},
    Breakdown,
};

/// Each open span of these activities keeps one core busy.
const COMPUTING: [Activity; 3] = Activity::COMPUTING;
/// Each open span of these activities blocks one core.
const BLOCKING: [Activity; 2] = [Spill, Store];
/// Idle cores are charged to the first of these activities that has an open span. Backpressure
/// spreads in this order: a slow disk delays frames, and frames hold the memory that the next batch
/// needs.
const IDLE_CAUSES: [Activity; 5] = [Spill, Network, Store, Committing, Memory];

/// How many spans of each activity one job has open on one node.
#[derive(Clone, Copy, Default)]
pub(crate) struct OpenSpans(pub [u32; Activity::ALL.len()]);

impl OpenSpans {
    fn count(&self, activities: &[Activity]) -> u32 {
        activities.iter().map(|&activity| self.0[activity as usize]).sum()
    }

    /// The cores that these spans compute on or block.
    pub fn cores_held(&self) -> u32 {
        self.count(&COMPUTING) + self.count(&BLOCKING)
    }

    /// Whether the job does anything but wait behind other jobs.
    pub fn is_active(&self) -> bool {
        self.count(&Activity::ALL) > self.count(&[Queue])
    }

    /// Adds `seconds` of a node's `cores` to `spent`. If other jobs are active there, `others` is
    /// the number of cores that they hold. A job with no open span is charged nothing.
    pub fn charge(&self, spent: &mut Breakdown, seconds: f64, cores: u32, others: Option<u32>) {
        let mut share_out = |activities: &[Activity], cores: u32| {
            let spans = self.count(activities);
            if spans > 0 && cores > 0 {
                let each_s = seconds * f64::from(cores) / f64::from(spans);
                for &activity in activities {
                    spent[activity] += each_s * f64::from(self.count(&[activity]));
                }
            }
        };
        // A job's batches also queue behind each other, which is no wait for another job.
        let queued_behind = others.filter(|_| self.count(&[Queue]) > 0);
        let mut idle = cores;
        for (activities, wanted) in [
            (&COMPUTING[..], self.count(&COMPUTING)),
            (&BLOCKING, self.count(&BLOCKING)),
            (&[Queue], queued_behind.unwrap_or(0)),
        ] {
            share_out(activities, wanted.min(idle));
            idle -= wanted.min(idle);
        }
        let cause = IDLE_CAUSES.into_iter().find(|&cause| self.count(&[cause]) > 0);
        match cause.or(queued_behind.map(|_| Queue)) {
            Some(cause) => share_out(&[cause], idle),
            // Nothing is being waited for: the remaining work cannot use more cores.
            None => share_out(&COMPUTING, idle),
        }
    }
}

impl Breakdown {
    /// The sum for a gang, from each node's cores and core seconds.
    ///
    /// A sender cannot tell a slow link from a slow receiver. But if the busiest node waits less
    /// for the network than another does, the difference was spent waiting for that node, and is
    /// charged to what it was doing.
    pub fn of_gang(nodes: impl Iterator<Item = (u32, Self)> + Clone) -> Self {
        let split = |(cores, mut work): (u32, Self)| {
            let network_s = std::mem::take(&mut work[Network]);
            (f64::from(cores.max(1)), work, network_s)
        };
        let nodes = nodes.map(split);
        let busiest =
            nodes.clone().max_by(|a, b| (a.1.total() / a.0).total_cmp(&(b.1.total() / b.0)));
        let Some((its_cores, its_work, its_network_s)) = busiest else { return Self::default() };
        let mut sum = Self::default();
        for (cores, work, network_s) in nodes {
            // The busiest node can have delayed this one by at most its extra work.
            let lead_s = (its_work.total() / its_cores * cores - work.total()).max(0.0);
            let delayed_s = (network_s - its_network_s / its_cores * cores).max(0.0).min(lead_s);
            sum += work;
            sum += its_work.scaled_to(delayed_s);
            sum[Network] += network_s - delayed_s;
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use Activity::{Decoding, Finishing};

    use super::*;

    /// The activities that one second of eight cores is charged to.
    fn charged(spans: &[(Activity, u32)], others: Option<u32>) -> Vec<(Activity, f64)> {
        let (mut open, mut spent) = (OpenSpans::default(), Breakdown::default());
        for &(activity, count) in spans {
            open.0[activity as usize] = count;
        }
        open.charge(&mut spent, 1.0, 8, others);
        spent.ranked()
    }

    fn breakdown(seconds: &[(Activity, f64)]) -> Breakdown {
        let mut breakdown = Breakdown::default();
        for &(activity, seconds) in seconds {
            breakdown[activity] = seconds;
        }
        breakdown
    }

    #[test]
    fn waits_cost_nothing_while_every_core_computes() {
        assert_eq!(charged(&[(Decoding, 9), (Store, 100), (Network, 40)], None), [(Decoding, 8.0)]);
    }

    #[test]
    fn idle_cores_are_charged_to_the_source_of_the_backpressure() {
        let spans = [(Decoding, 1), (Spill, 1), (Network, 40), (Memory, 7)];
        assert_eq!(charged(&spans, None), [(Spill, 7.0), (Decoding, 1.0)]);
        assert_eq!(charged(&[(Store, 1), (Network, 1)], None), [(Network, 7.0), (Store, 1.0)]);
        assert_eq!(charged(&[(Store, 9), (Network, 1)], None), [(Store, 8.0)]);
        assert_eq!(charged(&[(Finishing, 1)], None), [(Finishing, 8.0)]);
    }

    #[test]
    fn a_job_queues_only_behind_other_jobs() {
        assert_eq!(charged(&[(Queue, 3)], None), []);
        assert_eq!(charged(&[(Queue, 3)], Some(0)), [(Queue, 8.0)]);
        assert_eq!(charged(&[(Queue, 3), (Network, 1)], Some(6)), [(Queue, 6.0), (Network, 2.0)]);
    }

    #[test]
    fn waiting_for_one_slow_disk_is_not_blamed_on_the_network() {
        let sender = (2, breakdown(&[(Decoding, 1.0), (Network, 9.0)]));
        let slow = (2, breakdown(&[(Spill, 10.0)]));
        let gang = Breakdown::of_gang([sender, sender, slow].into_iter());
        assert_eq!(gang.ranked(), [(Spill, 28.0), (Decoding, 2.0)]);
    }

    #[test]
    fn a_wait_that_all_nodes_share_is_blamed_on_the_network() {
        let node = (2, breakdown(&[(Decoding, 1.0), (Network, 9.0)]));
        let gang = Breakdown::of_gang([node, node].into_iter());
        assert_eq!(gang.ranked(), [(Network, 18.0), (Decoding, 2.0)]);
    }
}
