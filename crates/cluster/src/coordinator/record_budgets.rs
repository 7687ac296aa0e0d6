//! Memory for the manifests that the coordinator reads from users' folders when jobs end.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use gridshift_storage::RecordBudget;
use parking_lot::Mutex;

/// One budget for each user, so that ending many jobs at once takes no more memory than ending one,
/// and no user waits for another's slow store.
#[derive(Default)]
pub(super) struct RecordBudgets(Mutex<BTreeMap<String, Weak<RecordBudget>>>);

impl RecordBudgets {
    pub fn of(&self, user: &str) -> Arc<RecordBudget> {
        let mut budgets = self.0.lock();
        budgets.retain(|_, budget| budget.strong_count() > 0);
        let budget =
            budgets.get(user).and_then(Weak::upgrade).unwrap_or_else(RecordBudget::of_user);
        budgets.insert(user.to_owned(), Arc::downgrade(&budget));
        budget
    }
}
