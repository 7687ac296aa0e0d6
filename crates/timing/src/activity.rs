//! The activities that a job spends time on, and the seconds spent on each.

use std::ops::{AddAssign, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// Something that a job spends time on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Activity {
    /// Reading the source's metadata, planning, and claiming DEST.
    Planning,
    /// Waiting behind other jobs.
    Queue,
    /// Waiting for the memory in which to start, or to read one more batch.
    Memory,
    /// A reader has nothing to decode, because the source has not delivered it yet.
    Store,
    /// Decompressing input chunks, or generating synthetic ones.
    Decoding,
    /// Packing values, filtering them by bounds, partial aggregation, and merging on arrival.
    Filtering,
    /// Waiting for frames that are in flight between nodes.
    Network,
    /// Writing to the scratch disk, and reading back.
    Spill,
    /// Computing and compressing the result's chunks.
    Finishing,
    /// Writing the result to DEST, checking it, and publishing it.
    Committing,
}

impl Activity {
    /// All activities, in the order in which a job reaches them.
    pub const ALL: [Self; 10] = [
        Self::Planning,
        Self::Queue,
        Self::Memory,
        Self::Store,
        Self::Decoding,
        Self::Filtering,
        Self::Network,
        Self::Spill,
        Self::Finishing,
        Self::Committing,
    ];

    /// The activities that keep a core busy. The others leave it idle.
    pub const COMPUTING: [Self; 3] = [Self::Decoding, Self::Filtering, Self::Finishing];

    /// The activity's name in JSON, in metrics and in traces.
    pub fn name(self) -> &'static str {
        match self {
            Self::Planning => "planning",
            Self::Queue => "queue",
            Self::Memory => "memory",
            Self::Store => "store",
            Self::Decoding => "decoding",
            Self::Filtering => "filtering",
            Self::Network => "network",
            Self::Spill => "spill",
            Self::Finishing => "finishing",
            Self::Committing => "committing",
        }
    }
}

/// Seconds for each [`Activity`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Breakdown {
    planning: f64,
    queue: f64,
    memory: f64,
    store: f64,
    decoding: f64,
    filtering: f64,
    network: f64,
    spill: f64,
    finishing: f64,
    committing: f64,
}

impl Breakdown {
    /// The sum over all activities.
    pub fn total(&self) -> f64 {
        Activity::ALL.iter().map(|&activity| self[activity]).sum()
    }

    /// The same proportions, with this `total`. An empty breakdown stays empty.
    #[must_use]
    pub fn scaled_to(mut self, total: f64) -> Self {
        let before = self.total();
        if before > 0.0 {
            for activity in Activity::ALL {
                self[activity] *= total / before;
            }
        }
        self
    }

    /// The activities that took any time, with their seconds, longest first.
    pub fn ranked(&self) -> Vec<(Activity, f64)> {
        let mut ranked: Vec<_> = Activity::ALL.map(|activity| (activity, self[activity])).into();
        ranked.retain(|&(_, seconds)| seconds > 0.0);
        ranked.sort_by(|a, b| b.1.total_cmp(&a.1));
        ranked
    }
}

impl Index<Activity> for Breakdown {
    type Output = f64;

    fn index(&self, activity: Activity) -> &f64 {
        match activity {
            Activity::Planning => &self.planning,
            Activity::Queue => &self.queue,
            Activity::Memory => &self.memory,
            Activity::Store => &self.store,
            Activity::Decoding => &self.decoding,
            Activity::Filtering => &self.filtering,
            Activity::Network => &self.network,
            Activity::Spill => &self.spill,
            Activity::Finishing => &self.finishing,
            Activity::Committing => &self.committing,
        }
    }
}

impl IndexMut<Activity> for Breakdown {
    fn index_mut(&mut self, activity: Activity) -> &mut f64 {
        match activity {
            Activity::Planning => &mut self.planning,
            Activity::Queue => &mut self.queue,
            Activity::Memory => &mut self.memory,
            Activity::Store => &mut self.store,
            Activity::Decoding => &mut self.decoding,
            Activity::Filtering => &mut self.filtering,
            Activity::Network => &mut self.network,
            Activity::Spill => &mut self.spill,
            Activity::Finishing => &mut self.finishing,
            Activity::Committing => &mut self.committing,
        }
    }
}

impl AddAssign for Breakdown {
    fn add_assign(&mut self, other: Self) {
        for activity in Activity::ALL {
            self[activity] += other[activity];
        }
    }
}
