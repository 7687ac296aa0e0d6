//! The variables of a source, and its dates.

use std::{collections::BTreeMap, fmt::Display, str::FromStr};

use gridshift_formats::{Attributes, Catalog, CatalogQuery, OWN_LABEL, has_unpacked_range};
use gridshift_grid::{AxisChunks, Labels, Variable, index::product};
use gridshift_plan::{
    is_scalar,
    operator::{ExtraBytes, Irregularity},
};
use gridshift_storage::Location;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value, json};

use super::Reporter;
use crate::Error;

/// How a source is opened for its description.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DescribeOptions {
    /// Whether to read no coordinates, and so give no dates.
    pub no_dates: bool,
    /// As for a scan.
    #[serde(deserialize_with = "as_flag")]
    pub extra_bytes: ExtraBytes,
    /// As for a scan.
    #[serde(deserialize_with = "as_flag")]
    pub time_overlaps: Irregularity,
}

/// Reads a keyword as the command line spells it.
fn as_flag<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(from: D) -> Result<T, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

/// What a source holds.
#[derive(Serialize)]
pub struct Description {
    /// The variables by their names, in the source's order.
    #[serde(serialize_with = "as_map")]
    pub variables: Vec<(String, DescribedVariable)>,
    /// The range of each dimension of dates.
    pub dates: BTreeMap<String, DateRange>,
    /// The variables that cannot be used, each with the reason.
    pub left_out: BTreeMap<String, String>,
    faulty: Vec<String>,
    text_dims: Value,
    /// What may be wrong with the variables that can be used.
    pub warnings: Vec<String>,
    omitted: Value,
}

/// One variable of a [`Description`].
#[derive(Serialize)]
pub struct DescribedVariable {
    /// The names of its dimensions.
    pub dims: Vec<String>,
    /// The lengths of its dimensions.
    pub shape: Vec<u64>,
    /// Its stored type.
    pub dtype: String,
    /// Its `units` attribute.
    pub units: Option<String>,
    /// The longest chunk along each dimension.
    pub chunks: Vec<u64>,
    /// The size of its decoded values.
    pub bytes: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    has_unpacked_range: bool,
    #[serde(skip_serializing_if = "Map::is_empty")]
    own_labels: Map<String, Value>,
}

/// The dates of one dimension.
#[derive(Serialize)]
pub struct DateRange {
    /// The first label.
    pub first: String,
    /// The last label.
    pub last: String,
    resolution_ns: Value,
}

impl Reporter<'_> {
    /// Describes `source`.
    pub async fn describe(
        &self,
        source: &Location,
        options: DescribeOptions,
    ) -> Result<Description, Error> {
        let catalog = self.open(source, options.query(&[])).await?;
        let (schema, dataset) = (catalog.schema(), catalog.dataset());
        let described = |name: &String| {
            let attributes = catalog.variable_attributes(name);
            (name.clone(), DescribedVariable::of(&dataset.variables[name], attributes))
        };
        let variables = schema.variables_in_order().into_iter().map(described).collect();
        let dates = if options.no_dates {
            BTreeMap::new()
        } else {
            self.dates(source, options, &*catalog).await?
        };
        let of_variable = |(name, _): (&String, _)| catalog.array(name).warnings().to_vec();
        Ok(Description {
            variables,
            dates,
            left_out: schema.left_out.clone(),
            faulty: schema.left_out.keys().cloned().collect(),
            text_dims: json!(schema.text_dims),
            warnings: schema.stored_variables().flat_map(of_variable).collect(),
            omitted: json!(dataset.omitted),
        })
    }

    /// The dates of the variables in `outline`. If those disagree, only the first one's are read.
    async fn dates(
        &self,
        source: &Location,
        options: DescribeOptions,
        outline: &dyn Catalog,
    ) -> Result<BTreeMap<String, DateRange>, Error> {
        let names = outline.dataset().variables.keys().map(String::as_str);
        let names: Vec<_> = names.filter(|name| !name.contains('/')).collect();
        let catalog = match self.open(source, options.query(&names)).await {
            Err(error) if error.is_refusal() && names.len() > 1 => {
                self.open(source, options.query(&names[..1])).await
            }
            catalog => catalog,
        }?;
        let range_of = |(dim, labels): (&String, &Labels)| {
            let (Labels::Times(times), count @ 1..) = (labels, labels.count()) else { return None };
            let (first, last) = (times.label(0), times.label(count - 1));
            let resolution_ns = json!(times.resolution_nanos());
            Some((dim.clone(), DateRange { first, last, resolution_ns }))
        };
        Ok(catalog.dataset().labels.iter().filter_map(range_of).collect())
    }
}

impl DescribeOptions {
    /// Asks for the labels of the variables that have these `names`.
    fn query(self, names: &[&str]) -> CatalogQuery {
        let mut query = CatalogQuery::of_variables(names);
        query.padded_sources.extend((self.extra_bytes == ExtraBytes::Padding).then_some(None));
        query
            .overlapping_sources
            .extend((self.time_overlaps == Irregularity::Allow).then_some(None));
        query
    }
}

impl DescribedVariable {
    fn of(variable: &Variable, attributes: &Attributes) -> Self {
        let Variable { dims, shape, chunks, encoding, .. } = variable;
        let rank = if is_scalar(variable) { 0 } else { dims.len() };
        let shape = shape[..rank].to_vec();
        let own_label = |(key, label): (&String, &Value)| {
            Some((key.strip_prefix(OWN_LABEL)?.to_owned(), label.clone()))
        };
        Self {
            dims: dims[..rank].to_vec(),
            bytes: product(shape.iter().copied()).saturating_mul(encoding.decoded.bytes() as u64),
            shape,
            dtype: encoding.dtype.to_string(),
            units: attributes.get("units").and_then(Value::as_str).map(Into::into),
            chunks: chunks.iter().take(rank).map(AxisChunks::longest).collect(),
            has_unpacked_range: has_unpacked_range(encoding, attributes),
            own_labels: attributes.iter().filter_map(own_label).collect(),
        }
    }
}

fn as_map<S: Serializer>(
    variables: &[(String, DescribedVariable)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(variables.iter().map(|(name, variable)| (name, variable)))
}
