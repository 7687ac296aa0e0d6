//! Opening a source: this is the only file that finds out which format it has.

use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{
    Destination, Error as StorageError, Location, ObjectReader, StoreProvider,
};

use crate::{
    Catalog, CatalogQuery, Error, Result, SourceError, Synthetic,
    files::{self, FileFormat, Named},
    grib, icechunk,
    join::Stores,
    kerchunk,
    literal::{self, LiteralCatalog},
    netcdf, pins,
    source::JoinedCatalog,
    synthetic::SyntheticCatalog,
    virtual_zarr::{VirtualCatalog, VirtualStore},
    zarr::ZarrCatalog,
    zipped_zarr,
};

/// How many stores of a list are opened at once.
const CONCURRENT_STORES: usize = 8;
/// How many running edits of a source are waited for, one after another.
const MAX_AWAITED_EDITS: usize = 8;
/// How many folders above a source a repository is looked for in.
const MAX_GROUP_DEPTH: usize = 4;

/// Reads the metadata of the source at `location`, and the labels that `query` asks for.
///
/// A source's metadata can ask for any amount of memory, so nodes call this in a subprocess. The
/// caller must have checked the access to the query's other sources too.
pub async fn open_catalog(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<Box<dyn Catalog>> {
    let mut joined = JoinedCatalog::new(location);
    joined.add(None, Box::pin(open_one(stores, location, query)).await?);
    for (source, variables) in &query.other_sources {
        let other: Location = source.parse()?;
        let other = if location.is_confined() { other.confined() } else { other };
        let query = CatalogQuery {
            variables: Some(variables.clone()),
            source: Some(source.clone()),
            ..query.clone()
        };
        joined.add(Some(source), Box::pin(open_one(stores, &other, &query)).await?);
    }
    for literal in &query.literals {
        joined.add(Some(&literal.source()), Box::new(LiteralCatalog::new(literal, location)?));
    }
    for labels in &query.label_operands {
        let literal = literal::of_labels(&labels.dim, &joined.schema().dataset)?;
        joined.add(Some(&labels.source()), Box::new(LiteralCatalog::new(&literal, location)?));
    }
    joined.note_gaps_at_seams(query)?;
    joined.label_times(query).await?;
    joined.read_new_indexes(query).await?;
    joined.schema().check_none_is_left_out(query)?;
    joined.schema().check_units(query)?;
    if let Some(plan) = &query.pinning_plan {
        Box::pin(pins::check(&joined, plan)).await?;
    }
    Ok(Box::new(joined))
}

/// The one source at `location`, which may be a set of files or of stores.
async fn open_one(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<Box<dyn Catalog>> {
    let addresses = match Box::pin(open_unless_set(stores, location, query)).await? {
        Opened::File(catalog) | Opened::Catalog(catalog) => return Ok(catalog),
        Opened::Store(catalog) if !Stores::restates_dates(&*catalog) => return Ok(catalog),
        Opened::Store(_) => vec![location.clone()],
        Opened::Set(addresses) => addresses,
    };
    let open = |address: Location| async move {
        let variables = CatalogQuery::schema_only().variables;
        let outline =
            open_store(stores, &address, &CatalogQuery { variables, ..query.clone() }).await?;
        let catalog = open_store(stores, &address, &Stores::query(&*outline, query)).await?;
        Result::<_>::Ok((address, catalog))
    };
    let catalogs =
        stream::iter(addresses).map(open).buffered(CONCURRENT_STORES).try_collect().await?;
    Ok(Box::new(Stores { provider: stores, catalogs }.join(query).await?))
}

/// One store of a set, or one file among stores.
async fn open_store(
    stores: &dyn StoreProvider,
    address: &Location,
    query: &CatalogQuery,
) -> Result<Box<dyn Catalog>> {
    match Box::pin(open_unless_set(stores, address, query)).await? {
        Opened::Store(catalog) => Ok(catalog),
        Opened::File(catalog) if catalog.dataset().concatenations.is_empty() => Ok(catalog),
        _ => {
            let problem =
                format!("{address} is named among others, and is neither one store nor one file");
            Err(SourceError::file_set(address, problem))
        }
    }
}

/// What a location holds.
enum Opened {
    /// One group of Zarr, be it plain, zipped, in a repository or made of references.
    Store(Box<dyn Catalog>),
    /// Several of those, which have not been opened yet.
    Set(Vec<Location>),
    /// One NetCDF or GRIB file.
    File(Box<dyn Catalog>),
    /// Any other source.
    Catalog(Box<dyn Catalog>),
}

async fn open_unless_set(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<Opened> {
    if let Some(spec) = Synthetic::at(location)? {
        return Ok(Opened::Catalog(Box::new(SyntheticCatalog::new(location, spec, query)?)));
    }
    let catalog_of = |store| Box::pin(VirtualCatalog::open(stores, location, store, query));
    if let Some(store) = kerchunk::json::open_group(stores, location, &query.access).await? {
        return Ok(Opened::Store(Box::new(catalog_of(store).await?)));
    }
    let found = match Box::pin(files::named(stores, location, &query.access)).await? {
        Some(named) => Found::Named(named),
        None => match Box::pin(open_zarr(stores, location, query)).await {
            Err(unknown @ Error::Source(SourceError::UnknownFormat(_))) => {
                Box::pin(find_other(stores, location, query)).await?.ok_or(unknown)?
            }
            catalog => return Ok(Opened::Store(Box::new(catalog?))),
        },
    };
    let store = match found {
        Found::Store(store) => store,
        Found::Named(Named::Stores(addresses)) => return Ok(Opened::Set(addresses)),
        Found::Named(Named::Files(files)) => {
            let (objects, group) = (files.source.reader(stores)?, &files.source.group);
            let opened = if files.source.is_one_file() { Opened::File } else { Opened::Catalog };
            match (files.format(&objects).await?, &files.keys[..]) {
                (FileFormat::NetCdf, _) => {
                    return Ok(opened(Box::new(netcdf::open(stores, files, query).await?)));
                }
                (FileFormat::Grib, _) => {
                    let may_lack_files = files.keys.len() > 1 && !query.allows_time_gaps();
                    let mut catalog = catalog_of(grib::open(stores, files, query).await?).await?;
                    if may_lack_files {
                        catalog.note_file_gaps(query.allows_recurring_gaps());
                    }
                    return Ok(opened(Box::new(catalog)));
                }
                (FileFormat::Json, keys) => kerchunk::json::open(&objects, &keys[0], "").await?,
                (FileFormat::ZippedZarr, [key]) => {
                    zipped_zarr::open(&objects, key, group, query).await?
                }
                (FileFormat::ZippedZarr, keys) => {
                    return Ok(Opened::Set(
                        keys.iter().map(|key| objects.address(key).join(group)).collect(),
                    ));
                }
            }
        }
    };
    Ok(Opened::Store(Box::new(catalog_of(store).await?)))
}

/// A source that is not a Zarr store.
enum Found {
    Named(Named),
    Store(VirtualStore),
}

/// The source at `location`, where there is no Zarr store. It may be a group of a repository or of
/// references, whose own address is then the start of `location`.
async fn find_other(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<Option<Found>> {
    if let Some(store) = virtual_store(&stores.reader(location)?, "").await? {
        return Ok(Some(Found::Store(store)));
    }
    if let Some(file) = files::one_file(stores, location).await? {
        return Ok(Some(Found::Named(Named::Files(file))));
    }
    if let Some(named) = files::in_folder(stores, location).await? {
        return Ok(Some(Found::Named(named)));
    }
    let (parent, whole) = (|it: &Location| Some(it.split_name()?.0), location.to_string());
    for folder in std::iter::successors(parent(location), parent).take(MAX_GROUP_DEPTH) {
        let Ok(folder) = query.access.permit(&folder) else { break };
        let group = whole.strip_prefix(&folder.to_string()).unwrap_or_default().trim_matches('/');
        match virtual_store(&stores.reader(&folder)?, group).await {
            Ok(Some(store)) => return Ok(Some(Found::Store(store))),
            // A folder further up need not be readable.
            Ok(None) | Err(Error::Storage(_)) => {}
            Err(error) => return Err(error),
        }
    }
    match files::files_with_group(stores, (location, &query.access), true).await {
        Err(Error::Storage(_)) => Ok(None),
        files => Ok(files?.map(Named::Files).map(Found::Named)),
    }
}

/// The `group` of the Icechunk repository or of the Parquet references that `objects` holds, if any.
async fn virtual_store(objects: &ObjectReader, group: &str) -> Result<Option<VirtualStore>> {
    match icechunk::open(objects, group).await? {
        None => kerchunk::parquet::open(objects, group).await,
        store => Ok(store),
    }
}

/// Opens a Zarr store, and does so again if an edit was in its last step meanwhile.
async fn open_zarr(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<ZarrCatalog> {
    for _ in 0..MAX_AWAITED_EDITS {
        let opened = ZarrCatalog::open(stores, location, query).await;
        let Err(Error::Storage(StorageError::UnfinishedUpdate { dest, .. })) = &opened else {
            return opened;
        };
        if !Destination::new(stores.store(dest)?, dest.clone()).await_edit().await? {
            return opened;
        }
    }
    ZarrCatalog::open(stores, location, query).await
}
