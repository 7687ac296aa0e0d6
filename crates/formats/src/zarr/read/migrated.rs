//! Stores of Zarr format 2 that [`zarr migrate v3`](https://zarr.readthedocs.io/en/stable/user-guide/cli/)
//! has given metadata of format 3 (journal 3861).
//!
//! That tool leaves an array's dimensions in the attribute `_ARRAY_DIMENSIONS`, and its mask in
//! `fill_value`, which masks only in format 2. It also turns a fill value of null into 0. So such an
//! array is read by its `.zarray`, provided that both sets of metadata still agree.

use gridshift_storage::Location;
use serde_json::Value;
use zarrs::array::{ArrayMetadata, ArrayMetadataV3};

use super::metadata::{ArrayDescription, DIMENSIONS, GroupListing};
use crate::{Result, SourceError};

/// Whether an array in this listing of format 3 may have been written in format 2.
pub(super) fn has_migrated(listing: &GroupListing) -> bool {
    listing.arrays.values().flatten().any(|array| migrated_metadata(array).is_some())
}

/// The `new` listing of format 3, with its migrated arrays as the `old` one of format 2 has them.
pub(super) fn reconcile(
    location: &Location,
    new: GroupListing,
    old: Option<GroupListing>,
) -> Result<GroupListing> {
    if old.as_ref().is_some_and(|old| old.attributes != new.attributes) {
        return Err(diverged(location.clone(), "attributes"));
    }
    // An array that was added in format 2 after the migration has no other metadata.
    let mut arrays = old.map(|old| old.arrays).unwrap_or_default();
    for (name, array) in new.arrays {
        let original = arrays.remove(&name);
        arrays.insert(name, array.and_then(|array| choose(location, array, original)));
    }
    let groups = new.groups.into_iter().filter(|name| !arrays.contains_key(name)).collect();
    Ok(GroupListing { attributes: new.attributes, arrays, groups })
}

/// The description by which the array that has these two is read.
fn choose(
    location: &Location,
    new: ArrayDescription,
    old: Option<Result<ArrayDescription>>,
) -> Result<ArrayDescription> {
    let Some(metadata) = migrated_metadata(&new) else { return Ok(new) };
    let address = location.join(&new.folder);
    let mut attributes = new.attributes.clone();
    let listed_dims = attributes.remove(DIMENSIONS);
    let Some(old) = old.transpose()? else {
        if listed_dims.is_none() || !(lacks_names(metadata) || may_have_masked(metadata)) {
            return Ok(new);
        }
        return Err(SourceError::unusable(
            address,
            "it has the attributes of Zarr format 2 in metadata of format 3, as `zarr migrate v3` \
             leaves it, and no .zarray says whether its fill value marks missing values",
            "Restore its .zarray and .zattrs. Or in its zarr.json, move _ARRAY_DIMENSIONS to \
             dimension_names, and give any number that means missing as the attribute missing_value.",
        ));
    };
    let has_same_dims = match (&metadata.dimension_names, listed_dims) {
        (None, Some(listed)) => listed == Value::from(old.dims.clone()),
        _ => new.dims == old.dims,
    };
    if new.shape() != old.shape() {
        Err(diverged(address, "shapes"))
    } else if attributes != old.attributes || !has_same_dims {
        Err(diverged(address, "attributes"))
    } else {
        Ok(old)
    }
}

/// The metadata of `array`, if it may come from format 2 and does not state all that xarray needs.
fn migrated_metadata(array: &ArrayDescription) -> Option<&ArrayMetadataV3> {
    let ArrayMetadata::V3(metadata) = &array.metadata else { return None };
    let has_old_keys = metadata.chunk_key_encoding.name() == "v2";
    let is_migrated = if lacks_names(metadata) {
        has_old_keys || array.attributes.contains_key(DIMENSIONS)
    } else {
        has_old_keys && !array.attributes.contains_key("_FillValue")
    };
    is_migrated.then_some(metadata)
}

fn lacks_names(metadata: &ArrayMetadataV3) -> bool {
    metadata.dimension_names.is_none() && !metadata.shape.is_empty()
}

/// Whether the fill value is a number other than the default, and so was chosen.
fn may_have_masked(metadata: &ArrayMetadataV3) -> bool {
    let fill = serde_json::to_value(&metadata.fill_value).unwrap_or_default();
    fill.as_f64().is_some_and(|fill| fill != 0.0)
}

fn diverged(address: Location, what: &str) -> crate::Error {
    SourceError::unusable(
        address,
        format!(
            "it has metadata of Zarr formats 2 and 3 with different {what}, so one was changed \
             after `zarr migrate v3`"
        ),
        "Bring the outdated one up to date. If that is zarr.json, migrate the store again.",
    )
}
