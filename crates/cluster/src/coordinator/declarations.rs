//! The operator's declarations of precomputed statistics, as they are recorded in CLUSTER (journal 089).
//!
//! Each change creates the whole list anew under the next number, by put-if-absent, and the highest
//! number counts. So a coordinator that was replaced while it was paused cannot undo a later change.

use std::sync::Arc;

use gridshift_failure::FailureKind;
use gridshift_reuse::Declaration;
use gridshift_scheduler::Declarations;
use gridshift_storage::DeclarationId;
use serde::{Deserialize, Serialize};

use super::context::CoordinatorContext;
use crate::{
    Error,
    meta_store::{MetaStore, VersionedRecord},
    protocol::versions::DECLARATIONS_FORMAT,
};

const FOLDER: &str = "declarations";
/// The most declarations. Each is compared with every sub-shuffle, and has a space of its own.
const MAX_DECLARATIONS: usize = 256;

/// The contents of `declarations/NUMBER`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DeclarationList {
    declarations: Vec<Declaration>,
    /// The id that was given last. A new declaration gets the next, so that it inherits no statistics.
    last_id: u16,
}

impl VersionedRecord for DeclarationList {
    const FORMAT: u32 = DECLARATIONS_FORMAT;
    const MIN_FORMAT: u32 = 1;
}

impl DeclarationList {
    /// The newest readable list, and the numbers of all lists, ascending.
    async fn newest(store: &MetaStore) -> Result<(Self, Vec<u64>), Error> {
        let names = store.names(FOLDER).await?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
        numbers.sort_unstable();
        for number in numbers.iter().rev() {
            let key = format!("{FOLDER}/{number}");
            match store.read(&key).await? {
                Some(Ok(list)) => return Ok((list, numbers)),
                Some(Err(problem)) => store.report_fault(format!("{key} is ignored: {problem}")),
                None => {
                    return Err(Error::Unavailable("the declarations are being changed".into()));
                }
            }
        }
        Ok((Self::default(), numbers))
    }

    /// Adds `new`. It replaces a declaration of the same variable and periods, and keeps its statistics.
    pub fn declare(&mut self, new: &Declaration) -> Result<(), Error> {
        let is_same = |old: &&mut Declaration| {
            (&old.real_source, &old.variable, old.period)
                == (&new.real_source, &new.variable, new.period)
        };
        if let Some(old) = self.declarations.iter_mut().find(is_same) {
            *old = Declaration { id: old.id, ..new.clone() };
            return Ok(());
        }
        if self.declarations.len() >= MAX_DECLARATIONS {
            return Err(Error::refused(
                FailureKind::InvalidRequest,
                format!("at most {MAX_DECLARATIONS} variables can be declared"),
            ));
        }
        loop {
            self.last_id = self.last_id.wrapping_add(1);
            let id = DeclarationId(self.last_id);
            if self.declarations.iter().all(|old| old.id != id) {
                self.declarations.push(Declaration { id, ..new.clone() });
                return Ok(());
            }
        }
    }

    pub fn remove(&mut self, ids: &[DeclarationId]) {
        self.declarations.retain(|declaration| !ids.contains(&declaration.id));
    }

    fn shared(self) -> Declarations {
        self.declarations.into_iter().map(Arc::new).collect()
    }
}

/// Reads the declarations that are in force.
pub(super) async fn load(store: &MetaStore) -> Result<Declarations, Error> {
    Ok(DeclarationList::newest(store).await?.0.shared())
}

/// Records a `change` to the declarations, and then puts it in force.
pub(super) async fn update(
    context: &CoordinatorContext,
    change: impl Fn(&mut DeclarationList) -> Result<(), Error>,
) -> Result<(), Error> {
    let (store, _one_at_a_time) = (&context.store, context.declaring.lock().await);
    let (list, older) = loop {
        let (mut list, numbers) = DeclarationList::newest(store).await?;
        change(&mut list)?;
        let next = numbers.last().map_or(1, |last| last + 1);
        if store.try_create(&format!("{FOLDER}/{next}"), &list).await? {
            break (list, numbers);
        }
    };
    // If another coordinator has taken over, it may not have seen the list. The client then asks that one.
    context.lease.confirm().await?;
    context.scheduler.update(|scheduler, _| scheduler.on_declarations(list.shared()));
    // The list before this one stays, in case this one is damaged.
    for number in older.iter().rev().skip(1) {
        // Any other file there may be a user's own.
        let key = format!("{FOLDER}/{number}");
        if let Ok(Some(Ok(DeclarationList { .. }))) = store.read(&key).await {
            store.remove(&key).await;
        }
    }
    Ok(())
}
