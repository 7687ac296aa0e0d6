//! An array that is written out in a plan, such as the weights of a mean (journal 136).

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// An array with its values and its labels. The catalog offers it as a source of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Literal {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The elements, in C order. They are numbers.
    pub values: LiteralValues,
    /// The values of each coordinate, in C order.
    #[serde(default)]
    pub coordinates: BTreeMap<String, LiteralValues>,
    /// The dimensions of each coordinate that does not label the dimension of its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub coordinate_dims: BTreeMap<String, Vec<String>>,
    /// Where a literal of one axis cuts the request short: the first and last of each run of positions before
    /// which other labels were dropped, or would be kept. Only an update's guard against loss reads this.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cuts: Vec<[u64; 2]>,
}

/// The elements of a [`Literal`], or of one of its coordinates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum LiteralValues {
    /// Numbers of any type.
    Numbers {
        /// The type, as NumPy names it.
        dtype: String,
        /// The little-endian numbers: byte-shuffled, compressed with zlib, and then in base64.
        data: String,
        /// CF attributes, such as the `units` and the `calendar` of dates.
        #[serde(default)]
        attributes: serde_json::Map<String, serde_json::Value>,
    },
    /// Strings.
    Text(Vec<String>),
    /// Numbers that are too many for a request. A coordinate cannot have these.
    Attached(Attached),
}

/// Numbers in chunks, which are stored with the job and named in its request (journal 1621).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attached {
    /// The type, as NumPy names it.
    pub dtype: String,
    /// The shape of a chunk. Those at the array's edges are cut short.
    pub chunks: Vec<u64>,
    /// For each chunk in C order, the first 32 hexadecimal digits of the SHA-256 of its compressed bytes.
    pub hashes: Vec<String>,
    /// CF attributes.
    #[serde(default)]
    pub attributes: serde_json::Map<String, serde_json::Value>,
    /// Each chunk, written as the `data` of [`LiteralValues::Numbers`] is. Only a file holds these.
    #[serde(default, skip_serializing)]
    pub data: Arc<[String]>,
}

impl Attached {
    /// The most decoded bytes in a chunk.
    pub const MAX_CHUNK_BYTES: u64 = 512 << 10;
    /// The most compressed bytes in a chunk. It fits a message of a token's holder.
    pub const MAX_STORED_BYTES: u64 = Self::MAX_CHUNK_BYTES / 8 * 9;
}

impl Literal {
    /// The name of the one variable of a literal's source.
    pub const VARIABLE: &str = "values";

    /// The name of the literal's source. It is a hash of the literal, so it stands for the values
    /// wherever a plan is hashed.
    pub fn source(&self) -> String {
        let json = serde_json::to_vec(self).expect("a literal is plain data");
        format!("literal-{:032x}", xxh3_128(&json))
    }

    /// The literal's values, if they are attached.
    pub fn attached(&self) -> Option<&Attached> {
        if let LiteralValues::Attached(attached) = &self.values { Some(attached) } else { None }
    }

    /// Whether `name` is that of a literal's [source](Self::source).
    pub(crate) fn is_source(name: &str) -> bool {
        name.strip_prefix("literal-").is_some_and(|hash| u128::from_str_radix(hash, 16).is_ok())
    }
}

/// What a plan's catalog calls the variable, dimension or coordinate `name` of another `source` than
/// the job's own. No name in the job's own source has a slash.
pub fn qualified_name(source: Option<&str>, name: &str) -> String {
    source.map_or_else(|| name.into(), |source| format!("{source}/{name}"))
}

/// The source and the name that a [`qualified_name`] is made of.
pub fn split_qualified_name(qualified: &str) -> (Option<&str>, &str) {
    qualified.rsplit_once('/').map_or((None, qualified), |(source, name)| (Some(source), name))
}
