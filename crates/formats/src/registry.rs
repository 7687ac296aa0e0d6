//! The list of formats. This is the only file that chooses between them.
//!
//! Descriptors and encoders travel between nodes, so each has an enum here with a variant for every
//! format. Add variants at the end: postcard numbers them by position.

use std::ops::Deref;

use gridshift_grid::Region;
use gridshift_plan::{PhysicalPlan, SubShuffle};
use gridshift_reduce::OutputArray;
use gridshift_storage::{Location, MetadataFormat, StoreProvider};
use serde::{Deserialize, Serialize};

use crate::{
    ArrayDescriptor, Catalog, CatalogQuery, Error, Result, ResultSink, SourceError, Synthetic,
    TileEncoder, ZarrSink,
    literal::{LiteralArray, LiteralCatalog},
    netcdf::{self, NetCdfArray, NetCdfCatalog},
    sink::cache_encoder::CacheEncoder,
    source::JoinedCatalog,
    synthetic::{SyntheticArray, SyntheticCatalog},
    zarr::{IntermediateArray, ZarrArray, ZarrCatalog, ZarrDocuments, ZarrEncoder},
};

/// The key with which a node tests whether it may read a source or a result. Most have an object
/// there, which matters: without the right to list, S3 answers "access denied" for a missing one.
pub const ACCESS_PROBE_KEY: &str = "zarr.json";

/// Reads the metadata of the source at `location`, and the labels that `query` asks for.
///
/// A source's metadata can ask for any amount of memory, so nodes call this in a subprocess. The
/// caller must have checked the access to the query's other sources too.
pub async fn open_catalog(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<Box<dyn Catalog>> {
    let own = Box::pin(open_one(stores, location, query)).await?;
    if query.other_sources.is_empty() && query.literals.is_empty() {
        return Ok(own);
    }
    let mut joined = JoinedCatalog::new(own);
    for (source, variables) in &query.other_sources {
        let other: Location = source.parse()?;
        let other = if location.is_confined() { other.confined() } else { other };
        let query = CatalogQuery { variables: Some(variables.clone()), ..query.clone() };
        joined.add(source, Box::pin(open_one(stores, &other, &query)).await?);
    }
    for literal in &query.literals {
        joined.add(&literal.source(), Box::new(LiteralCatalog::new(literal, location)?));
    }
    Ok(Box::new(joined))
}

async fn open_one(
    stores: &dyn StoreProvider,
    location: &Location,
    query: &CatalogQuery,
) -> Result<Box<dyn Catalog>> {
    if let Some(spec) = Synthetic::at(location)? {
        return Ok(Box::new(SyntheticCatalog::new(location, spec, query)?));
    }
    let files = match netcdf::named_files(stores, location).await? {
        Some(files) => files,
        None => match ZarrCatalog::open(stores, location, query).await {
            Err(unknown @ Error::Source(SourceError::UnknownFormat(_))) => {
                netcdf::files_in_folder(stores, location).await?.ok_or(unknown)?
            }
            catalog => return Ok(Box::new(catalog?)),
        },
    };
    Ok(Box::new(NetCdfCatalog::open(stores, files, query).await?))
}

/// The [`ArrayDescriptor`] of one variable in any format, as it is sent to nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceArray {
    /// An array in a Zarr store.
    Zarr(Box<ZarrArray>),
    /// The `t2m` of a `synth://` URL.
    Synthetic(SyntheticArray),
    /// An output of an earlier stage of the same job.
    Intermediate(Box<IntermediateArray>),
    /// A variable in one or more NetCDF files.
    NetCdf(Box<NetCdfArray>),
    /// An array that is written out in the plan.
    Literal(Box<LiteralArray>),
}

impl SourceArray {
    /// The same array, for a reader of only `region`. See [`ArrayDescriptor::restrict`].
    #[must_use]
    pub fn within(mut self, region: &Region) -> Self {
        match &mut self {
            Self::Zarr(array) => array.restrict(region),
            Self::Synthetic(array) => array.restrict(region),
            Self::Intermediate(array) => array.restrict(region),
            Self::NetCdf(array) => array.restrict(region),
            Self::Literal(_) => {}
        }
        self
    }

    /// Drops what a reader of only the versions of chunks does not need.
    pub fn drop_values(&mut self) {
        if let Self::Literal(array) = self {
            array.data.clear();
        }
    }

    /// The same array, for a reader that may follow symbolic links. See [`Location::confined`].
    #[must_use]
    pub fn unconfined(mut self) -> Self {
        let location = match &mut self {
            Self::Zarr(array) => &mut array.location,
            Self::Synthetic(array) => &mut array.0,
            Self::NetCdf(array) => &mut array.source.location,
            Self::Literal(array) => &mut array.location,
            Self::Intermediate(_) => return self,
        };
        *location = location.clone().unconfined();
        self
    }
}

impl Deref for SourceArray {
    type Target = dyn ArrayDescriptor;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Zarr(array) => &**array,
            Self::Synthetic(array) => array,
            Self::Intermediate(array) => &**array,
            Self::NetCdf(array) => &**array,
            Self::Literal(array) => &**array,
        }
    }
}

/// The sink that writes the result of a plan. Plans do not name a format yet, so it is always Zarr.
pub(crate) fn sink_for(_plan: &PhysicalPlan) -> &'static dyn ResultSink {
    &ZarrSink
}

/// What the commit protocol needs to claim and verify a result. DEST does not record its format, so
/// this must recognise the documents of every sink by their keys.
pub fn metadata_format() -> &'static dyn MetadataFormat {
    &ZarrDocuments
}

/// The [`TileEncoder`] of one sub-shuffle in any format, as it is sent to nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ResultEncoder {
    /// Chunks or shards of Zarr v3 arrays.
    Zarr(ZarrEncoder),
    /// Files that only the cache holds.
    Cache(CacheEncoder),
}

impl ResultEncoder {
    /// The encoder for one of the plan's sub-shuffles.
    pub fn new(plan: &PhysicalPlan, sub_shuffle: &SubShuffle) -> Self {
        sink_for(plan).encoder(plan, sub_shuffle)
    }

    /// An encoder of the `arrays` of `sub_shuffle`, for a result that only the cache will hold.
    pub fn for_cache(sub_shuffle: &SubShuffle, arrays: &[OutputArray]) -> Self {
        Self::Cache(CacheEncoder::new(sub_shuffle, arrays))
    }
}

impl Deref for ResultEncoder {
    type Target = dyn TileEncoder;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Zarr(encoder) => encoder,
            Self::Cache(encoder) => encoder,
        }
    }
}
