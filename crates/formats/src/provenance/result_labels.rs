//! Comparing the labels of a stored result with those of its update, where no exact coverage is recorded.

use std::collections::{BTreeMap, BTreeSet};

use gridshift_grid::Labels;
use gridshift_storage::{Location, ResultMetadata, StoreProvider};

use super::{
    PlannedResult,
    label_set::LabelSet,
    runs::Runs,
    sources::{MAX_AUXILIARY_LABELS, Sources, read_labels},
};
use crate::{
    Catalog, CatalogQuery, Coordinate, Result,
    cf::labels,
    open_catalog,
    zarr::write::{user_attributes::group_paths, views},
};

/// How many of an update's groups are looked for in the result.
const MAX_TRIED_GROUPS: usize = 8;

/// Describes a label that the result at `dest` would lose, unless every source with that coordinate has it.
pub(super) async fn first_loss(
    stores: &dyn StoreProvider,
    (dest, metadata): (&Location, &ResultMetadata),
    (planned, sources): (&PlannedResult<'_>, &Sources<'_>),
) -> Result<Option<String>> {
    let Some(result) = open_result(stores, (dest, metadata), planned).await? else {
        return Ok(None);
    };
    let all = identifying_labels(&*result, sources).await?;
    for (name, old) in all.iter().filter(|(name, old)| old.count() > 0 && *name != "quantile") {
        let set = LabelSet::new(name, old, &Runs::of(0..old.count()));
        let (mut stays, mut is_written) = (vec![false; old.count() as usize], false);
        for coordinate in planned
            .plan
            .groups()
            .values()
            .filter_map(|group| group.coordinate(name))
            .collect::<Vec<_>>()
        {
            let Some(new) = views::read(planned.catalog, name, &coordinate.view).await? else {
                continue;
            };
            if let Ok(Some(new)) =
                labels::of_values(new.values, new.encoding.as_ref(), &new.attributes)
            {
                set.locate(&new).pairs().for_each(|(position, _)| stays[position as usize] = true);
                is_written = true;
            }
        }
        let read = sources.variables.iter().filter(|variable| sources.is_data(variable));
        let holders: Vec<_> = read.filter_map(|variable| sources.labels(variable, name)).collect();
        let held: Vec<_> = holders.iter().map(|now| positions_within(old, &set, now)).collect();
        let is_lost = |&at: &u64| {
            !stays[at as usize]
                && (held.is_empty() || !held.iter().all(|own| own.contains(&(at..at + 1))))
        };
        if let Some(lost) = (0..old.count()).find(is_lost).filter(|_| is_written) {
            return Ok(Some(format!(
                "it has {name} = {}, which its sources do not",
                old.show(lost)
            )));
        }
    }
    Ok(None)
}

/// The result at `dest`, or one of its groups if it has one for each period. The steps of those are recorded,
/// and their other labels are alike. `None` if no reader can open it either.
async fn open_result(
    stores: &dyn StoreProvider,
    (dest, metadata): (&Location, &ResultMetadata),
    planned: &PlannedResult<'_>,
) -> Result<Option<Box<dyn Catalog>>> {
    let query = CatalogQuery { access: planned.access.clone(), ..CatalogQuery::default() };
    let groups = group_paths(&metadata.objects).filter(|path| !path.is_empty());
    let groups = groups.take(MAX_TRIED_GROUPS).map(|name| dest.join(name));
    for location in [dest.clone()].into_iter().chain(groups).collect::<Vec<_>>() {
        match open_catalog(stores, &location, &query).await {
            Ok(result) if !result.dataset().variables.is_empty() => return Ok(Some(result)),
            Err(error) if error.is_transient() => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

/// The indexes of `result`, and those of its other coordinates that identify elements of the `sources`.
async fn identifying_labels(
    result: &dyn Catalog,
    sources: &Sources<'_>,
) -> Result<BTreeMap<String, Labels>> {
    let mut names = BTreeSet::new();
    for variable in sources.variables.iter().filter(|variable| sources.is_data(variable)) {
        for dim in variable.variable.dims.iter().map(|dim| Some(dim.as_str())).chain([None]) {
            names.extend(sources.identifying(variable, dim).into_iter().map(|(name, _)| name));
        }
    }
    let mut all = result.dataset().labels.clone();
    for name in names {
        let is_a_list = |own: &Coordinate| {
            own.shape.len() <= 1 && own.shape.iter().all(|&len| len <= MAX_AUXILIARY_LABELS)
        };
        if !all.contains_key(name)
            && result.coordinates().get(name).is_some_and(is_a_list)
            && let Some(labels) = read_labels(result, name).await?
        {
            all.insert(name.into(), labels);
        }
    }
    Ok(all)
}

/// The positions of the `old` labels, which make up `set`, that a source with the labels `now` has. The label of
/// a period is seldom that of a step, so any date between the first and the last counts.
fn positions_within(old: &Labels, set: &LabelSet, now: &Labels) -> Runs {
    let (Labels::Times(old), Labels::Times(times)) = (old, now) else {
        return Runs::union(set.locate(now).pairs().map(|(position, _)| position..position + 1));
    };
    let nanos = (0..times.count()).map(|at| times.nanos_since_1970(at));
    let span = nanos.clone().min()..=nanos.max();
    let within = (0..old.count()).filter(|&at| span.contains(&Some(old.nanos_since_1970(at))));
    Runs::union(within.map(|at| at..at + 1))
}
