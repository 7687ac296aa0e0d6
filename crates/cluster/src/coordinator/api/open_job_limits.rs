//! How many jobs a caller may have open, and how much memory their plans may take.
//!
//! Half of each limit is reserved, in equal parts, for the operator and for each user who may write
//! somewhere. The other half goes to whoever comes first. So however many users flood the cluster,
//! each of the others can still submit some jobs (journal 050).

use std::collections::{BTreeMap, BTreeSet};

use crate::{Caller, coordinator::jobs::Quota};

const MAX_JOBS: u64 = 4000;
const MAX_JOBS_PER_USER: u64 = 200;

/// The limits on open jobs, as they apply to one submission.
pub(super) struct OpenJobLimits<'a> {
    pub quota: Quota,
    pub caller: &'a Caller,
    /// The users who have a reserved part. Jobs under any other name count as the operator's.
    pub users: &'a BTreeSet<String>,
}

impl OpenJobLimits<'_> {
    /// Whether a job of `bytes` may be added to the `open` ones, each given by its user and bytes.
    pub fn admit<'j>(
        &self,
        open: impl Iterator<Item = (&'j str, u64)> + Clone,
        bytes: u64,
    ) -> bool {
        let own_bytes = self.quota.share_of(self.caller).bytes;
        self.fits(open.clone().map(|(user, _)| (user, 1)), 1, MAX_JOBS_PER_USER, MAX_JOBS)
            && self.fits(open, bytes, own_bytes, self.quota.bytes)
    }

    fn fits<'j>(
        &self,
        open: impl Iterator<Item = (&'j str, u64)>,
        wanted: u64,
        max_per_user: u64,
        max: u64,
    ) -> bool {
        let mut used: BTreeMap<Option<&str>, u64> = BTreeMap::new();
        for (user, amount) in open {
            *used.entry(self.users.contains(user).then_some(user)).or_default() += amount;
        }
        let Some(free) = max.checked_sub(used.values().sum::<u64>() + wanted) else { return false };
        let Caller::User(caller) = self.caller else { return true };

        let used_by = |holder| used.get(&holder).copied().unwrap_or(0);
        let part = max / 2 / (self.users.len() as u64 + 1);
        let others =
            self.users.iter().filter(|user| *user != caller).map(|user| Some(user.as_str()));
        let reserved: u64 =
            others.chain([None]).map(|user| part.saturating_sub(used_by(user))).sum();
        let own = used_by(Some(caller)) + wanted;
        own <= max_per_user && (own <= part || free >= reserved)
    }
}

#[cfg(test)]
mod tests {
    use gridshift_runtime::Capacity;

    use super::*;

    #[test]
    fn however_many_users_flood_each_of_the_others_can_submit() {
        let quota = Quota::of(Capacity { memory_bytes: 8 << 30, scratch_bytes: 0, threads: 1 });
        let users: BTreeSet<_> = (0..31).map(|number| format!("user{number:02}")).collect();
        // First the number of jobs is the limit, and then their memory.
        for (bytes, expected) in [(1, 62), (1 << 19, 8)] {
            let (mut open, mut counts) = (Vec::new(), Vec::new());
            let callers = users.iter().map(|user| (Caller::User(user.clone()), user.as_str()));
            for (caller, name) in callers.chain([(Caller::Operator, "operator")]) {
                let (limits, before) =
                    (OpenJobLimits { quota, caller: &caller, users: &users }, open.len());
                while limits.admit(open.iter().copied(), bytes) {
                    open.push((name, bytes));
                }
                counts.push(open.len() - before);
            }
            assert!(counts.iter().all(|&count| count >= expected), "{counts:?}");
            assert!(counts[0] > 3 * expected, "one user may take what others leave: {counts:?}");
            assert!(open.len() as u64 <= MAX_JOBS.min(quota.bytes / bytes));
        }
    }
}
