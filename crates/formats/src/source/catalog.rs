//! The interface through which the planner learns what a source holds.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use gridshift_grid::{Dataset, Region, Variable};
use gridshift_storage::StoreProvider;
use serde_json::json;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Attributes, Coordinate, CoordinateValues, Result, SourceArray, SourceSchema,
    cf::{attributes::named_by, decode::DECODING_ATTRIBUTES},
};

/// An opened source: its schema, its coordinates, and how to read each variable.
/// [`open_catalog`](crate::open_catalog) chooses the implementation.
///
/// # Notes for implementers
///
/// - A catalog lives only while one job is planned, in a subprocess with a memory limit. So it may
///   hold large indexes, and use any library. What it returns from [`array`](Self::array) is saved
///   with the job and sent with every task, so that must stay small.
/// - Reach stores only through the [`StoreProvider`] that the
///   catalog was opened with, and only under its location. Any other must pass the query's
///   [`access`](crate::CatalogQuery::access) first.
/// - Report a faulty array only if the [`CatalogQuery`](crate::CatalogQuery) needs it. Otherwise put
///   it in [`SourceSchema::left_out`].
///
/// # Example
///
/// ```
/// use gridshift_formats::{
///     Catalog, CatalogQuery, CoordinateValues, Result, SourceArray, SourceSchema, open_catalog,
/// };
/// use gridshift_grid::Region;
/// use gridshift_storage::OsStores;
///
/// /// Another catalog, with a corrected schema.
/// struct Corrected(Box<dyn Catalog>, SourceSchema);
///
/// #[async_trait::async_trait]
/// impl Catalog for Corrected {
///     fn schema(&self) -> &SourceSchema {
///         &self.1
///     }
///     async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues> {
///         self.0.read_coordinate(name, region).await
///     }
///     fn array(&self, name: &str) -> SourceArray {
///         self.0.array(name)
///     }
///     fn storage_hash(&self, name: &str) -> u128 {
///         self.0.storage_hash(name)
///     }
/// }
///
/// # futures::executor::block_on(async {
/// let location = "synth://?years=2019&grid=2x3".parse()?;
/// let inner = open_catalog(&OsStores, &location, &CatalogQuery::default()).await?;
/// let mut schema = inner.schema().clone();
/// schema.attributes.insert("institution".into(), "Norrvik".into());
/// let catalog: &dyn Catalog = &Corrected(inner, schema);
/// assert_eq!(catalog.dataset().variables["t2m"].shape, [8760, 2, 3]);
/// # Result::<()>::Ok(()) }).unwrap();
/// ```
#[async_trait]
pub trait Catalog: Send + Sync {
    /// What the source holds.
    fn schema(&self) -> &SourceSchema;

    /// Reads `region` of one of the schema's coordinates, to be copied into a result.
    async fn read_coordinate(&self, name: &str, region: &Region) -> Result<CoordinateValues>;

    /// Reads the stored elements in `region` of a variable, in native byte order, to compare them with
    /// another store's. `None` if the format cannot do that.
    async fn read_variable(
        &self,
        _stores: &dyn StoreProvider,
        _name: &str,
        _region: &Region,
    ) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// How to read one of the schema's variables. The descriptor's check for changes must cover the
    /// variable's metadata, the labels of its dimensions, and every coordinate that
    /// [`read_coordinate`](Self::read_coordinate) has returned so far.
    fn array(&self, name: &str) -> SourceArray;

    /// A hash of how the chunks of a variable are stored: their type, grid and codecs. An append
    /// must not change it, or an interrupted job could not be resumed afterwards.
    fn storage_hash(&self, name: &str) -> u128;

    /// What a result's `history` calls the source. [`open_catalog`](crate::open_catalog) knows that for every format.
    fn name(&self) -> Option<&str> {
        None
    }

    /// The objects that hold coordinates, if links or references may lead elsewhere than to those
    /// of the variables. Labels are copied when a job is planned, so its plan does not name them.
    fn coordinate_objects(&self) -> Vec<gridshift_storage::Location> {
        Vec::new()
    }
}

impl dyn Catalog + '_ {
    /// The data variables that can be processed, and the labels of the queried ones' dimensions.
    pub fn dataset(&self) -> &Dataset {
        &self.schema().dataset
    }

    /// The dataset's own attributes.
    pub fn attributes(&self) -> &Attributes {
        &self.schema().attributes
    }

    /// The attributes of one of the dataset's variables.
    pub fn variable_attributes(&self, name: &str) -> &Attributes {
        &self.schema().variable_attributes[name]
    }

    /// The coordinates of all variables.
    pub fn coordinates(&self) -> &BTreeMap<String, Coordinate> {
        &self.schema().coordinates
    }

    /// A hash of how `variables` are stored and decoded, of their grid mappings, and of how their
    /// coordinates are decoded. An append does not change it, and nor does an attribute such as `history`.
    pub fn fingerprint<'a>(&self, variables: impl IntoIterator<Item = &'a str>) -> u128 {
        let decoding =
            |attributes: &Attributes| json!(DECODING_ATTRIBUTES.map(|name| attributes.get(name)));
        let (mut hash, mut all_dims) = (Xxh3::new(), BTreeSet::new());
        for name in BTreeSet::from_iter(variables) {
            let Variable { dims, encoding, .. } = &self.dataset().variables[name];
            let storage = self.storage_hash(name).to_string();
            let decoding = decoding(self.variable_attributes(name));
            hash.update(json!([name, dims, storage, encoding, decoding]).to_string().as_bytes());
            all_dims.extend(dims);
            for mapping in named_by(self.variable_attributes(name), "grid_mapping") {
                let all =
                    self.coordinates().get(mapping).into_iter().flat_map(|found| &found.attributes);
                let parameters: BTreeMap<_, _> = all
                    .filter(|(key, _)| !["long_name", "comment", "history"].contains(&key.as_str()))
                    .collect();
                hash.update(json!(parameters).to_string().as_bytes());
            }
        }
        // A resumed job compares coordinates as they are stored, which says nothing of their units.
        for (name, Coordinate { dims, attributes, .. }) in self.coordinates() {
            if dims.is_empty() || dims.iter().any(|dim| all_dims.contains(dim)) {
                hash.update(json!([name, decoding(attributes)]).to_string().as_bytes());
            }
        }
        hash.digest128()
    }
}
