//! What every response needs to know of the whole gang. It is kept between reports, so that a report
//! costs the same in a gang of any width.

use std::time::Duration;

use super::members::{MemberState, Members};

#[derive(Default)]
pub(super) struct GangSummary {
    /// How many members are active.
    pub active: usize,
    /// The cores of the active members.
    pub cores: u32,
    /// Whether some member may read, and neither is behind as an owner nor has a backlog. Without one,
    /// those that are behind must read, or nobody would (journal 3208).
    pub has_punctual_reader: bool,
    /// Whether some member has batches, and its reads have not stalled.
    pub is_fetching: bool,
    pub mostly_waits_for_store: Option<bool>,
    /// An owner has a backlog if its lag exceeds this: that of two thirds of the readers, and half
    /// a batch for each core of the gang.
    pub max_lag: Option<f64>,
    /// The batches a second that all readers get through together.
    pub read_rate: f64,
    /// The batches that are assigned and not yet read.
    pub batches_being_read: usize,
    /// How many reports have come since this summary was made.
    pub age_in_reports: usize,
}

impl GangSummary {
    pub fn of(members: &Members) -> Self {
        let readers = || members.all().iter().filter(|member| member.may_read());
        let cores: u32 =
            members.active().filter_map(|member| Some(member.report.as_ref()?.threads)).sum();
        let mut lags: Vec<f64> = readers().filter_map(|member| member.lag).collect();
        let max_lag = (2 * lags.len()).div_ceil(3).checked_sub(1).map(|rank| {
            *lags.select_nth_unstable_by(rank, f64::total_cmp).1 + f64::from(cores) / 2.0
        });
        // A reader whose rate is not known yet counts as average.
        let rates: Vec<f64> = readers().filter_map(MemberState::read_rate).collect();
        let mean_rate = rates.iter().sum::<f64>() / rates.len().max(1) as f64;
        Self {
            active: members.active().count(),
            cores,
            has_punctual_reader: readers()
                .any(|member| !member.pace.was_behind && !member.has_backlog),
            is_fetching: members.active().any(MemberState::is_fetching),
            mostly_waits_for_store: members.majority(|report| report.store_use.mostly_waits),
            max_lag,
            read_rate: mean_rate * readers().count() as f64,
            batches_being_read: readers().map(MemberState::batches_being_read).sum(),
            age_in_reports: 0,
        }
    }

    /// How long an idle core would take for one batch, if the cores are the limit and that is known.
    pub fn service_time(&self) -> Option<Duration> {
        (self.read_rate > 0.0 && self.mostly_waits_for_store != Some(true))
            .then(|| Duration::from_secs_f64(f64::from(self.cores) / self.read_rate))
    }
}
