//! Asking after many objects at once.
//!
//! A page of a listing tells what a thousand requests would, if the keys lie close together. Whether
//! they do shows only in the listing, so it goes on for as long as it pays. It proves no absence:
//! the caller asks for whatever was not sighted.

use std::{collections::VecDeque, future::ready, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use object_store::{ObjectMeta, ObjectStore, path::Path};
use tokio::time::sleep;

/// What S3 lists in one answer.
const PAGE_OBJECTS: usize = 1000;
/// So many keys are sought together. Among numbered chunks, a ninth more have shorter numbers.
const RUN_KEYS: usize = PAGE_OBJECTS / 8 * 7;
/// A page costs the store about as much as asking for this many objects.
const WORTH_A_PAGE: usize = 32;
/// A page takes about a megabyte, so those in flight grow with the keys, as the caller's memory does.
const KEYS_FOR_A_PAGE: usize = 512;
const MOST_PAGES_IN_FLIGHT: usize = 16;
/// A store that lists more slowly, or refuses to, is asked object by object.
const PAGE_PATIENCE: Duration = Duration::from_secs(3);

/// Sorted keys, each with its place among the caller's.
type Run<'a> = &'a [(&'a Path, usize)];

/// What one page showed of a run.
struct Page<'a, T> {
    sighted: Vec<(usize, Option<T>)>,
    /// The keys after the last that it showed.
    beyond: Run<'a>,
}

/// For each of `keys` that listings show, what `note` makes of it.
pub(crate) async fn bulk_stat<T: Clone>(
    store: &dyn ObjectStore,
    keys: &[Path],
    note: fn(&ObjectMeta) -> Option<T>,
) -> Vec<Option<T>> {
    let mut sorted: Vec<_> = keys.iter().zip(0..).collect();
    sorted.sort_unstable();
    let at_once = keys.len().div_ceil(KEYS_FOR_A_PAGE).min(MOST_PAGES_IN_FLIGHT);
    let mut runs: VecDeque<Run> = sorted.chunks(RUN_KEYS).collect();
    let (mut pages, mut notes) = (FuturesUnordered::new(), vec![None; keys.len()]);
    loop {
        runs.retain(|run| run.len() >= WORTH_A_PAGE);
        let more = runs.len().min(at_once - pages.len());
        pages.extend(runs.drain(..more).map(|run| list_page(store, run, note)));
        let Some(Page { sighted, beyond }) = pages.next().await else { return notes };
        // The rest is likely to lie as thinly, so its pages need not wait for each other.
        if sighted.len() >= WORTH_A_PAGE {
            runs.extend(beyond.chunks(sighted.len()));
        }
        for (place, noted) in sighted {
            notes[place] = noted;
        }
    }
}

async fn list_page<'a, T>(
    store: &dyn ObjectStore,
    run: Run<'a>,
    note: fn(&ObjectMeta) -> Option<T>,
) -> Page<'a, T> {
    let (first, last) = (run[0].0, run[run.len() - 1].0);
    let mut objects = store
        .list_with_offset(Some(&common_folder(first, last)), &just_before(first))
        .take(PAGE_OBJECTS)
        .take_while(|object| ready(object.as_ref().is_ok_and(|it| it.location <= *last)))
        .take_until(Box::pin(sleep(PAGE_PATIENCE)));
    let mut page = Page { sighted: Vec::new(), beyond: run };
    while let Some(Ok(object)) = objects.next().await {
        if let Ok(at) = page.beyond.binary_search_by_key(&&object.location, |&(key, _)| key) {
            page.sighted.push((page.beyond[at].1, note(&object)));
            page.beyond = &page.beyond[at + 1..];
        }
    }
    page
}

fn common_folder(first: &Path, last: &Path) -> Path {
    first.parts().zip(last.parts()).take_while(|(a, b)| a == b).map(|(part, _)| part).collect()
}

/// A listing begins after its offset.
fn just_before(key: &Path) -> Path {
    let mut text = key.to_string();
    text.pop();
    Path::parse(text.trim_end_matches('.')).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use object_store::{
        ObjectStoreExt,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use tokio::time::Instant;

    use super::*;

    /// The sizes that are sighted of these `hours`, in a store whose objects are as long as their
    /// hour's last digit, and which lacks hour 5,555.
    async fn sizes(hours: impl Iterator<Item = u64>) -> Vec<Option<u64>> {
        let (store, key) = (InMemory::new(), |hour| Path::from(format!("t2m/c/{hour}/0/0")));
        for hour in (0..10_000).filter(|&hour| hour != 5555) {
            store.put(&key(hour), vec![0; hour as usize % 10].into()).await.unwrap();
        }
        bulk_stat(&store, &hours.map(key).collect::<Vec<_>>(), |object| Some(object.size)).await
    }

    #[tokio::test(start_paused = true)]
    async fn neighbours_are_sighted_in_the_callers_order() {
        let hours = || (5000..5700).chain(9000..9100).rev();
        let expected: Vec<_> = hours().map(|hour| (hour != 5555).then_some(hour % 10)).collect();
        assert_eq!(sizes(hours()).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_year_that_lies_among_the_next_takes_three_rounds() {
        let (store, key) = (InMemory::new(), |hour| Path::from(format!("t2m/c/{hour}/0/0")));
        for hour in 0..17_544 {
            store.put(&key(hour), Vec::new().into()).await.unwrap();
        }
        let round = Duration::from_secs(1);
        let config = ThrottleConfig { wait_list_per_call: round, ..ThrottleConfig::default() };
        let (store, start) = (ThrottledStore::new(store, config), Instant::now());

        let sighted =
            bulk_stat(&store, &(0..8760).map(key).collect::<Vec<_>>(), |_| Some(())).await;

        assert!(sighted.iter().flatten().count() > 8600);
        assert!((round..=3 * round).contains(&start.elapsed()), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn scattered_keys_are_given_up_after_one_page() {
        let sighted = sizes((1000..10_000).step_by(100)).await.into_iter().flatten().count();
        assert_eq!(sighted, 10);
    }
}
