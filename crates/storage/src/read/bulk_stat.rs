//! Looking up the metadata of many objects by listing them, instead of one HEAD request each.
//!
//! One page of a listing replaces up to a thousand requests, if the keys lie close together. Only
//! the listing shows whether they do, so it continues for as long as it finds enough keys. It does
//! not prove that a key is absent: the caller looks up the rest one by one (journal 013).

use std::{collections::VecDeque, future::ready, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use object_store::{ObjectMeta, ObjectStore, path::Path};
use tokio::time::sleep;

/// A page of a listing is requested only if it should show this many wanted keys. It costs the
/// store about as much as that many HEAD requests (journal 013).
const MIN_KEYS_PER_LISTING: usize = 32;
/// The most pages of listings that one lookup of versions has in flight (journal 013).
const MAX_CONCURRENT_LISTINGS: usize = 16;
/// If a page of a listing takes longer than this, its keys are looked up one by one.
const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
/// The most objects in one page of an S3 listing.
const PAGE_OBJECTS: usize = 1000;
/// How many keys one page is expected to cover. Among numbered chunks, a ninth more have shorter
/// numbers and sort in between.
const RUN_KEYS: usize = PAGE_OBJECTS / 8 * 7;
/// One page is in flight for every this many keys. A page takes about a megabyte, so memory stays in
/// proportion to the keys.
const KEYS_PER_PAGE_IN_FLIGHT: usize = 512;

/// Sorted keys, each with its index among the caller's.
type SortedKeys<'a> = &'a [(&'a Path, usize)];

/// The keys that one page of a listing showed.
struct ListingPage<'a, T> {
    found: Vec<(usize, Option<T>)>,
    /// The keys that sort after the last one on this page.
    beyond: SortedKeys<'a>,
}

/// For each of `keys` that listings show, what `extract` takes from its metadata.
pub(crate) async fn bulk_stat<T: Clone>(
    store: &dyn ObjectStore,
    keys: &[Path],
    extract: fn(&ObjectMeta) -> Option<T>,
) -> Vec<Option<T>> {
    let mut sorted: Vec<_> = keys.iter().zip(0..).collect();
    sorted.sort_unstable();
    let at_once = keys.len().div_ceil(KEYS_PER_PAGE_IN_FLIGHT).min(MAX_CONCURRENT_LISTINGS);
    let mut runs: VecDeque<SortedKeys> = sorted.chunks(RUN_KEYS).collect();
    let (mut pages, mut values) = (FuturesUnordered::new(), vec![None; keys.len()]);
    loop {
        runs.retain(|run| run.len() >= MIN_KEYS_PER_LISTING);
        let more = runs.len().min(at_once - pages.len());
        pages.extend(runs.drain(..more).map(|run| list_page(store, run, extract)));
        let Some(ListingPage { found, beyond }) = pages.next().await else { return values };
        // The remaining keys are probably as sparse, so their pages can be requested at once.
        if found.len() >= MIN_KEYS_PER_LISTING {
            runs.extend(beyond.chunks(found.len()));
        }
        for (place, value) in found {
            values[place] = value;
        }
    }
}

async fn list_page<'a, T>(
    store: &dyn ObjectStore,
    run: SortedKeys<'a>,
    extract: fn(&ObjectMeta) -> Option<T>,
) -> ListingPage<'a, T> {
    let (first, last) = (run[0].0, run[run.len() - 1].0);
    let mut objects = store
        .list_with_offset(Some(&common_folder(first, last)), &just_before(first))
        .take(PAGE_OBJECTS)
        .take_while(|object| ready(object.as_ref().is_ok_and(|object| object.location <= *last)))
        .take_until(Box::pin(sleep(LISTING_TIMEOUT)));
    let mut page = ListingPage { found: Vec::new(), beyond: run };
    while let Some(Ok(object)) = objects.next().await {
        if let Ok(at) = page.beyond.binary_search_by_key(&&object.location, |&(key, _)| key) {
            page.found.push((page.beyond[at].1, extract(&object)));
            page.beyond = &page.beyond[at + 1..];
        }
    }
    page
}

fn common_folder(first: &Path, last: &Path) -> Path {
    first.parts().zip(last.parts()).take_while(|(a, b)| a == b).map(|(part, _)| part).collect()
}

/// An offset that sorts just before `key`, because a listing begins after its offset.
fn just_before(key: &Path) -> Path {
    let mut text = key.to_string();
    text.pop();
    Path::parse(text.trim_end_matches('.')).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::{
        ObjectStoreExt,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use tokio::time::Instant;

    use super::*;

    /// The sizes that are found for these `hours`, in a store whose objects are as long as their
    /// hour's last digit, and which lacks hour 5,555.
    async fn sizes(hours: impl Iterator<Item = u64>) -> Vec<Option<u64>> {
        let (store, key) = (InMemory::new(), |hour| Path::from(format!("t2m/c/{hour}/0/0")));
        for hour in (0..10_000).filter(|&hour| hour != 5555) {
            store.put(&key(hour), vec![0; hour as usize % 10].into()).await.unwrap();
        }
        bulk_stat(&store, &hours.map(key).collect::<Vec<_>>(), |object| Some(object.size)).await
    }

    #[tokio::test(start_paused = true)]
    async fn neighbours_are_found_in_the_callers_order() {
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

        let found = bulk_stat(&store, &(0..8760).map(key).collect::<Vec<_>>(), |_| Some(())).await;

        assert!(found.iter().flatten().count() > 8600);
        assert!((round..=3 * round).contains(&start.elapsed()), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn scattered_keys_are_given_up_after_one_page() {
        let found = sizes((1000..10_000).step_by(100)).await.into_iter().flatten().count();
        assert_eq!(found, 10);
    }
}
