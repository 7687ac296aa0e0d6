//! What a join needs of the format of its files.

use std::collections::BTreeMap;

use async_trait::async_trait;
use gridshift_grid::{Region, Variable};

use super::file::{DataFile, Part};
use crate::{Attributes, CatalogQuery, Result, SourceArray};

/// Values are read in slabs of about this size.
pub(crate) const SLAB_BYTES: u64 = 4 << 20;
/// How a NetCDF result spells the units of a model's dates if one is missing (journal 669).
pub(crate) const SINCE_WITH_GAPS: &str = " SINCE ";

/// Hashes of one variable's stored values and encoding, by the file's number and the time step.
/// A variable without dates has one hash of all its values, as step 0.
pub(crate) type Digests = BTreeMap<(usize, u64), u128>;

/// Files of one variable that follow each other in time, and are read as one array.
pub(crate) struct Sequence<'a> {
    /// The files, each with the number of its first steps that are left out. There is at least one.
    pub parts: Vec<(Part<'a>, u64)>,
    /// The array's dimensions. A file with a scalar time lacks the first.
    pub dims: Vec<String>,
    /// The axis of time, or 0 if there is none.
    pub axis: usize,
}

/// Reads the files of a set.
#[async_trait]
pub(crate) trait FileFormat: Sync {
    /// Whether a [`Sequence`] may be more than all of one file.
    fn has_sequences(&self) -> bool;

    /// The array of `sequence`, which has this `number` among those of the variable `name`.
    fn array(
        &self,
        name_and_number: (&str, usize),
        sequence: &Sequence,
        warnings: &[String],
        query: &CatalogQuery,
    ) -> Result<(Variable, Attributes, SourceArray, u128)>;

    /// The stored elements in a `region` of the variable `name`, in native byte order.
    async fn read(&self, part: Part<'_>, name: &str, region: &Region) -> Result<Vec<u8>>;

    /// Cached hashes of the variable `name` in `files`: of its first and last step, if it has a
    /// `time_axis`. Without them, all repeated values are read for each plan.
    async fn digests(
        &self,
        _files: &[&DataFile],
        _name_and_time_axis: (&str, Option<usize>),
        _query: &CatalogQuery,
    ) -> Result<Digests> {
        Ok(Digests::new())
    }
}
