//! The look at the source after the last read.

use std::sync::Arc;

use futures::executor::block_on;
use gridshift_storage::Version;
use rayon::{ThreadPool, prelude::*};

use crate::{Declined, context::Context, sizing::MAX_ROUND_INPUTS, sub_shuffle::Record};

/// Fails unless the metadata means what it did, and then all inputs still have the versions that were
/// read. So there was a moment at which the source held exactly what the answer is made of.
pub(crate) fn check_unchanged(
    context: &Context,
    pool: &ThreadPool,
    records: &[Arc<Record>],
) -> Result<(), Declined> {
    context.run(|| {
        for (array, _) in context.plan.arrays_read() {
            if !block_on(array.is_untouched(&context.stores))? {
                block_on(array.check_unchanged(&context.stores))?;
            }
        }
        Ok(())
    });
    pool.install(|| records.par_iter().for_each(|record| check_inputs(context, record)));
    context.check()
}

fn check_inputs(context: &Context, record: &Record) {
    let opened = context.run(|| context.open(context.plan.physical.sub_shuffle(record.index)));
    let Some((task, source)) = opened else { return };
    let mut read = std::mem::take(&mut *record.versions.lock());
    read.sort_unstable();
    read.par_chunks(MAX_ROUND_INPUTS as usize).for_each(|read| {
        let inputs: Vec<_> = read.iter().map(|&(input, _)| task.sub_shuffle.input(input)).collect();
        let Some(listed) = context.run(|| Ok(block_on(source.versions(&inputs))?)) else { return };
        let check = |at: usize, listed: Version| {
            let is_recent = listed.is_recent();
            let now = if is_recent { source.content_version(&inputs[at])? } else { listed };
            if now == read[at].1 { Ok(()) } else { Err(Declined::SourceChanged) }
        };
        let doubtful = |&at: &usize| listed[at].is_recent() || listed[at] != read[at].1;
        let doubtful: Vec<_> = (0..read.len()).filter(doubtful).collect();
        doubtful.into_par_iter().for_each(|at| _ = context.run(|| check(at, listed[at])));
    });
}
