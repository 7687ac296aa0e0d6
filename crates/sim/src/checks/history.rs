//! Which conditions held when. A fault excuses only what happened while it lasted.

use std::{ops::Range, time::Duration};

use crate::world::condition::{Condition, Pid};

/// A node does without a failed disk for a minute after the last error, and reports that it has it
/// back a few seconds later.
const SCRATCH_QUARANTINE: Duration = Duration::from_secs(65);
/// The resolution of [`History::time_stranded`].
const STEP: Duration = Duration::from_millis(100);

/// The write of a staged file that arrived after a job began to close.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LateWrite {
    pub writer: Pid,
    pub time: Duration,
}

/// What a node needs for a job, and a fault can take away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    Store,
    Network,
    Scratch,
}

impl Need {
    /// What `condition` takes from `node`, if anything.
    fn taken_by(condition: Condition, node: Pid) -> Option<Self> {
        use Condition as C;
        let (pid, need) = match condition {
            C::StoreGone | C::DestGone => (node, Self::Store),
            C::NoStore(pid) | C::SilentSource(pid) => (pid, Self::Store),
            C::DropOutgoing(pid) | C::DropIncoming(pid) | C::InboundBlocked(pid) => {
                (pid, Self::Network)
            }
            C::CorruptDisk(pid) | C::FullDisk(pid) | C::FailedDisk(pid) | C::HungDisk(pid) => {
                (pid, Self::Scratch)
            }
            _ => return None,
        };
        (pid == node).then_some(need)
    }
}

/// Every condition of a run so far, with the time for which it held.
#[derive(Default)]
pub(crate) struct History {
    /// A condition that still holds ends at [`Duration::MAX`].
    conditions: Vec<(Condition, Range<Duration>)>,
    /// Each node, with the time of its start.
    nodes: Vec<(Pid, Duration)>,
}

impl History {
    pub fn add_node(&mut self, node: Pid, now: Duration) {
        self.nodes.push((node, now));
    }

    pub fn begin(&mut self, condition: Condition, now: Duration) {
        self.conditions.push((condition, now..Duration::MAX));
    }

    pub fn end(&mut self, condition: Condition, now: Duration) {
        let mut held = self.conditions.iter_mut();
        if let Some((_, time)) =
            held.find(|entry| entry.0 == condition && entry.1.end == Duration::MAX)
        {
            time.end = now;
        }
    }

    /// Whether a fault may have kept the writer from removing its `late` file, as it must otherwise.
    pub fn may_not_sweep(&self, late: LateWrite) -> bool {
        use Condition::{Dead, DestGone, FlakyStore, NoStore, StoreGone};
        let LateWrite { writer, time } = late;
        let faults = [Dead(writer), NoStore(writer), FlakyStore(writer), StoreGone, DestGone];
        self.conditions.iter().any(|(other, held)| faults.contains(other) && held.end >= time)
    }

    /// Whether any node has had to do without its scratch disk from `time` on.
    pub fn had_a_bad_disk_since(&self, time: Duration) -> bool {
        self.conditions.iter().any(|(condition, held)| {
            self.nodes.iter().any(|node| Need::taken_by(*condition, node.0) == Some(Need::Scratch))
                && held.end.saturating_add(SCRATCH_QUARANTINE) >= time
        })
    }

    /// How much of `period` a job was *stranded*: no running node could finish it, and one of them
    /// lacked `need`. The nodes that are too `small` for the job do not count.
    pub fn time_stranded(&self, need: Need, small: &[Pid], period: Range<Duration>) -> Duration {
        let times = std::iter::successors(Some(period.start), |time| Some(*time + STEP));
        let times = times.take_while(|time| *time <= period.end);
        STEP * times.filter(|&time| self.is_stranded(need, small, time)).count() as u32
    }

    fn is_stranded(&self, need: Need, small: &[Pid], time: Duration) -> bool {
        use Condition::{Dead, DestGone, Paused, StoreGone};
        let holds = |condition| {
            self.conditions.iter().any(|(other, held)| *other == condition && held.contains(&time))
        };
        let running = self.nodes.iter().filter(|&&(node, start)| {
            start <= time && !small.contains(&node) && !holds(Dead(node)) && !holds(Paused(node))
        });
        let lacks: Vec<_> = running.map(|&(node, _)| self.lacks(node, time)).collect();
        need == Need::Store && (holds(StoreGone) || holds(DestGone))
            || !lacks.iter().any(Vec::is_empty) && lacks.concat().contains(&need)
    }

    /// What `node` had to do without at `time`.
    fn lacks(&self, node: Pid, time: Duration) -> Vec<Need> {
        let lacks = self.conditions.iter().filter_map(|(condition, held)| {
            let need = Need::taken_by(*condition, node)?;
            let after = if need == Need::Scratch { SCRATCH_QUARANTINE } else { Duration::ZERO };
            (held.start..held.end.saturating_add(after)).contains(&time).then_some(need)
        });
        lacks.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// Two nodes, and `conditions` that hold from the 10th second to the 40th.
    fn two_nodes_with(conditions: &[Condition]) -> History {
        let mut history = History::default();
        (1..=2).for_each(|node| history.add_node(node, at(0)));
        for &condition in conditions {
            history.begin(condition, at(10));
            history.end(condition, at(40));
        }
        history
    }

    #[test]
    fn an_outage_strands_no_later_job_and_excuses_no_other_cause() {
        let history = two_nodes_with(&[Condition::StoreGone]);
        assert_eq!(history.time_stranded(Need::Store, &[], at(0)..at(99)), at(30));
        assert_eq!(history.time_stranded(Need::Store, &[], at(40)..at(99)), at(0));
        assert_eq!(history.time_stranded(Need::Network, &[], at(0)..at(99)), at(0));
    }

    #[test]
    fn a_failed_disk_strands_a_job_that_no_other_node_fits_until_its_quarantine_ends() {
        let history = two_nodes_with(&[Condition::FailedDisk(1)]);
        assert_eq!(history.time_stranded(Need::Scratch, &[], at(0)..at(999)), at(0));
        assert_eq!(history.time_stranded(Need::Scratch, &[2], at(0)..at(999)), at(95));
    }
}
