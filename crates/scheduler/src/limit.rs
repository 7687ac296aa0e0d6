//! A job's bottleneck and what would help, in the words that users are shown (journal 051).

use gridshift_timing::{Activity, Breakdown};
use serde::{Deserialize, Serialize};

/// The activity that held a job back most.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    /// The activity that took the most time.
    pub activity: Activity,
    /// The share of the job's time that the limiting activity took, from 0 to 1.
    pub share: f64,
    /// The activity, in words that follow "limited by".
    pub description: String,
    /// What would make the job faster.
    pub advice: String,
}

/// Advice is given only for a limit that takes this much of the time.
const MIN_ADVISED_SHARE: f64 = 0.4;

impl Limit {
    /// The limit of a job whose time went like this. `None` until it has done more than plan.
    pub(crate) fn of(time_s: &Breakdown, is_synthetic: bool, has_ended: bool) -> Option<Self> {
        // All kinds of computing need the same cores, so they count as one against each kind of
        // wait.
        let computing_s: f64 = Activity::COMPUTING.iter().map(|&activity| time_s[activity]).sum();
        let weigh = |(activity, seconds)| {
            (activity, if Activity::COMPUTING.contains(&activity) { computing_s } else { seconds })
        };
        // Planning is over before anybody looks, so it does not hold a running job back.
        let ranked = time_s.ranked().into_iter();
        let candidates =
            ranked.filter(|&(activity, _)| has_ended || activity != Activity::Planning);
        let (activity, weight_s) =
            candidates.map(weigh).rev().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let (description, mut advice) = match activity {
            Activity::Decoding if is_synthetic => {
                ("generating synthetic input", "More cores would help.")
            }
            _ => explain_limit(activity),
        };
        if weight_s < MIN_ADVISED_SHARE * time_s.total() {
            advice =
                "But the time is spread over several things, so no one change would gain much.";
        }
        let share = time_s[activity] / time_s.total();
        Some(Self { activity, share, description: description.into(), advice: advice.into() })
    }
}

/// The description and the advice for a job that `activity` limits.
pub fn explain_limit(activity: Activity) -> (&'static str, &'static str) {
    match activity {
        Activity::Planning => (
            "planning and starting",
            "This does not grow with the data read. Ask for more in one job.",
        ),
        Activity::Queue => (
            "waiting behind other jobs",
            "More nodes would help, or a time when the cluster is less busy.",
        ),
        Activity::Memory => (
            "waiting for memory, with cores idle",
            "A larger --memory would help, or smaller chunks.",
        ),
        Activity::Store => (
            "waiting for the source's store",
            "A faster or nearer store would help, or more machines if their links to it are full.",
        ),
        Activity::Decoding => (
            "decoding the input",
            "More cores would help, or a source with a faster codec, such as zstd or lz4.",
        ),
        Activity::Filtering => ("filtering and packing values", "More cores would help."),
        Activity::Network => (
            "the network between nodes",
            "Faster links would help, or the same cores on fewer machines.",
        ),
        Activity::Spill => (
            "spilling to the scratch disk",
            "A larger --memory would help, or a faster disk for --scratch.",
        ),
        Activity::Finishing => (
            "computing and compressing the result",
            "More cores would help, or a faster --codec, or smaller --chunks if there are few.",
        ),
        Activity::Committing => (
            "writing and committing the result",
            "A faster or nearer DEST would help, or larger --chunks if there are many.",
        ),
    }
}

#[cfg(test)]
mod tests {
    use Activity::{Decoding, Filtering, Network, Planning, Spill, Store};

    use super::*;

    fn limit(seconds: &[(Activity, f64)], has_ended: bool) -> Limit {
        let mut time_s = Breakdown::default();
        for &(activity, seconds) in seconds {
            time_s[activity] = seconds;
        }
        Limit::of(&time_s, false, has_ended).unwrap()
    }

    #[test]
    fn kinds_of_computing_count_together_against_a_wait() {
        let limit = limit(&[(Network, 4.0), (Decoding, 3.5), (Filtering, 2.5)], true);
        assert_eq!((limit.activity, limit.share), (Decoding, 0.35));
        assert!(limit.advice.starts_with("More cores"));
    }

    #[test]
    fn no_remedy_is_promised_for_a_small_part_of_the_time() {
        let limit = limit(&[(Network, 3.0), (Spill, 2.5), (Store, 2.5), (Decoding, 2.0)], true);
        assert!(limit.activity == Network && limit.advice.contains("no one change"));
    }

    #[test]
    fn planning_limits_only_a_job_that_has_ended() {
        let seconds = [(Planning, 3.0), (Store, 1.0)];
        assert_eq!(
            [true, false].map(|has_ended| limit(&seconds, has_ended).activity),
            [Planning, Store]
        );
    }
}
