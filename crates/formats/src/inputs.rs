//! The real places that a job reads. Whatever removes or replaces a result asks here first
//! (journal 230).
//!
//! A source's name does not say where its data lies: any folder or file in it may be a link, and
//! references point anywhere. So each array names every object that it will open, and those names
//! are resolved.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use gridshift_grid::Region;
use gridshift_storage::{
    Location, Places, StoreProvider, WebInputs, has_any_file, is_named_like_a_chunk,
    is_same_result, panics,
};

use crate::{Catalog, Result, SourceArray, virtual_zarr::cover};

/// How many names one blocking task resolves.
const NAMES_PER_TASK: usize = 256;
/// How many such tasks run at once. On a network file system each name costs a round trip.
const CONCURRENT_TASKS: usize = 16;

/// Objects that an array reads, or folders that hold them, as the array names them.
pub(crate) type InputNames<'a> = BoxStream<'a, Result<Location>>;

/// The answer of [`InputSearch::find_while_planning`].
pub enum AlsoRead {
    /// One of the places that the job reads, if there is any.
    Known(Option<Location>),
    /// The number of names compared so far. Another call must go on from there.
    NotAmong(usize),
}

/// Searches the inputs of one job.
#[derive(Default)]
pub struct InputSearch {
    /// Folders that hold all inputs, once a search has seen them all. So a job of a million chunks
    /// is searched again only for places near them, unless it follows links, which may move.
    roots: OnceLock<Arc<[Location]>>,
}

impl InputSearch {
    /// One of `places`, whose links are resolved, that holds something of these regions of `arrays`.
    pub async fn find_in(
        &self,
        stores: &dyn StoreProvider,
        arrays: &[(&SourceArray, Region)],
        places: &[Location],
    ) -> Result<Option<Location>> {
        let follows_links = |root: &Location| root.as_path().is_some() && !root.is_confined();
        let known = self.roots.get().filter(|roots| !roots.iter().any(follows_links));
        let (places, known) = (places.to_vec(), known.cloned());
        let may_wait = has_paths(&places) || known.as_deref().is_some_and(has_paths);
        let (places, is_far) = blocking(may_wait, move || {
            let set = Places::new(&places);
            let is_far = known.is_some_and(|roots| {
                let root_set = Places::new(&roots);
                roots.iter().all(|root| set.holding(root).is_none())
                    && places.iter().all(|place| root_set.holding(place).is_none())
            });
            (Arc::new(set), is_far)
        })
        .await;
        // A place may have another name. An array names its folder and its metadata first.
        let max_names = if is_far { NAMES_PER_TASK } else { usize::MAX };
        let mut all_roots = Vec::new();
        for (array, region) in arrays {
            let source = stream::iter([Ok(array.location().clone())]).boxed();
            for names in [source, array.input_names(stores, region)?] {
                match search(stores, names.take(max_names).boxed(), &places).await? {
                    Searched::Found(place) => return Ok(Some(place)),
                    Searched::Roots(roots) => all_roots.extend(roots),
                }
            }
        }
        self.roots.get_or_init(|| all_roots.into());
        Ok(None)
    }

    /// Something of these regions of `arrays` that `is_allowed` refuses, with the links resolved that
    /// the job would follow.
    pub async fn find_outside(
        stores: &dyn StoreProvider,
        arrays: &[(&SourceArray, Region)],
        mut is_allowed: impl FnMut(&Location) -> bool,
    ) -> Result<Option<Location>> {
        for (array, region) in arrays {
            let resolve = |names: Vec<Result<Location>>| async {
                let names = names.into_iter().collect::<Result<Vec<_>>>()?;
                let may_wait = has_paths(&names) && !names.iter().all(Location::is_confined);
                let resolving =
                    move || names.into_iter().map(Location::real_even_if_absent).collect();
                Result::<Vec<_>>::Ok(blocking(may_wait, resolving).await)
            };
            let names = array.input_names(stores, region)?.chunks(NAMES_PER_TASK);
            let mut batches = names.map(resolve).buffered(CONCURRENT_TASKS);
            while let Some(names) = batches.try_next().await? {
                if let Some(name) = names.into_iter().find(|name| !is_allowed(name)) {
                    return Ok(Some(name));
                }
                tokio::task::consume_budget().await;
            }
        }
        Ok(None)
    }

    /// Like [`Self::find_in`], for what only a new job is asked: where the coordinates of `catalog` lie,
    /// and what web servers show as its `sources` and `arrays`, whatever their names. Earlier calls
    /// have compared the first `compared` names of those.
    pub async fn find_while_planning(
        stores: &dyn StoreProvider,
        (sources, catalog): (&[Location], &dyn Catalog),
        arrays: &[(&SourceArray, Region)],
        places: &[Location],
        compared: usize,
    ) -> Result<AlsoRead> {
        if places.is_empty() {
            return Ok(AlsoRead::Known(None));
        }
        let objects = catalog.coordinate_objects();
        let on_web = find_on_web(stores, (sources, &objects), arrays, places, compared);
        match Box::pin(on_web).await? {
            AlsoRead::Known(None) => {}
            answer => return Ok(answer),
        }
        let own = places.to_vec();
        let places = blocking(has_paths(places), move || Arc::new(Places::new(&own))).await;
        Ok(match search(stores, stream::iter(objects).map(Ok).boxed(), &places).await? {
            Searched::Found(place) => AlsoRead::Known(Some(place)),
            Searched::Roots(_) => AlsoRead::Known(None),
        })
    }
}

/// One of `places` that a web server shows as any input. A link may take the place of any chunk.
async fn find_on_web(
    stores: &dyn StoreProvider,
    (sources, coordinates): (&[Location], &[Location]),
    arrays: &[(&SourceArray, Region)],
    places: &[Location],
    compared: usize,
) -> Result<AlsoRead> {
    let (mut inputs, mut seen) = (WebInputs::default(), 0);
    for source in sources {
        inputs.add_folders_of(&source.join("zarr.json"));
    }
    for object in coordinates {
        if is_named_like_a_chunk(object) {
            inputs.add_folders_of(object);
        } else {
            inputs.add(object);
        }
    }
    for (array, region) in arrays {
        let mut names = match array {
            SourceArray::Zarr(_) if array.location().can_list() => continue,
            SourceArray::Zarr(zarr) => zarr.chunk_names(region)?,
            _ => array.input_names(stores, region)?,
        };
        while let Some(name) = names.try_next().await? {
            seen += 1;
            if seen > compared {
                inputs.add(&name);
            }
            if inputs.is_full() {
                return Ok(match inputs.find_in(stores, places).await? {
                    None if has_any_file(stores, places).await? => AlsoRead::NotAmong(seen),
                    found => AlsoRead::Known(found),
                });
            }
        }
    }
    Ok(AlsoRead::Known(inputs.find_in(stores, places).await?))
}

enum Searched {
    /// This place holds an input.
    Found(Location),
    /// No place does. These folders, one for each store, hold them all.
    Roots(Vec<Location>),
}

async fn search(
    stores: &dyn StoreProvider,
    names: InputNames<'_>,
    places: &Arc<Places>,
) -> Result<Searched> {
    let resolve = |names: Vec<Result<Location>>| async {
        let (names, places) = (names.into_iter().collect::<Result<Vec<_>>>()?, places.clone());
        Result::<_>::Ok(
            blocking(has_paths(&names), move || {
                let real: Vec<_> = names.into_iter().map(Location::real).collect();
                (real.iter().find_map(|input| places.holding(input).cloned()), real)
            })
            .await,
        )
    };
    let mut batches = names.chunks(NAMES_PER_TASK).map(resolve).buffered(CONCURRENT_TASKS);
    let (mut roots, mut compared) = (Vec::new(), BTreeSet::new());
    while let Some((found, inputs)) = batches.try_next().await? {
        if let Some(place) = found {
            return Ok(Searched::Found(place));
        }
        for input in &inputs {
            cover(&mut roots, input);
            for (alias, place) in places.possible_aliases(input) {
                if compared.insert((alias.clone(), place.clone()))
                    && Box::pin(is_same_result(stores, &alias, &place)).await
                {
                    return Ok(Searched::Found(place));
                }
            }
        }
    }
    Ok(Searched::Roots(roots))
}

fn has_paths(locations: &[Location]) -> bool {
    locations.iter().any(|location| location.as_path().is_some())
}

/// Runs `work`, off the async threads if it `may_wait` for a file system.
async fn blocking<T: Send + 'static>(
    may_wait: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if !may_wait {
        return work();
    }
    match panics::spawn_blocking(work).await {
        Ok(done) => done,
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}
