//! Finding the arrays of a source, and parsing their metadata as Python writes it: [version
//! 3](https://zarr-specs.readthedocs.io/en/latest/v3/core/index.html#metadata) and [version
//! 2](https://zarr-specs.readthedocs.io/en/latest/v2/v2.0.html#metadata).
//!
//! Consolidated metadata is a copy that may be stale, so each array's own documents are read. The
//! copy tells whether an absent document was lost. On a web server, which cannot list, it also gives
//! the arrays' names.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, future::join, stream};
use gridshift_storage::{
    ByteSpan, EntryKind, Location, ObjectReader, Version, key_in, with_retries,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use zarrs::array::{ArrayMetadata, ArrayMetadataV2, ArrayMetadataV3};

use super::{chunk_grid, codecs, migrated};
use crate::{Attributes, Result, SourceError, cf::decode::coordinate_names, json, zarr::data_type};

/// How many arrays' metadata the planner reads at once.
const CONCURRENT_METADATA_READS: usize = 32;
/// A larger metadata document is reported as malformed without being read.
const MAX_DOCUMENT_BYTES: u64 = 256 << 20;

/// The attribute in which xarray names an array's dimensions in version 2.
pub(super) const DIMENSIONS: &str = "_ARRAY_DIMENSIONS";

/// The fields of a group's document in version 3. zarr-python may write `consolidated_metadata` as null.
const GROUP_FIELDS: [&str; 4] = ["zarr_format", "node_type", "attributes", "consolidated_metadata"];
/// The fields of an array's document in version 3.
const ARRAY_FIELDS: [&str; 11] = [
    "zarr_format",
    "node_type",
    "attributes",
    "shape",
    "data_type",
    "chunk_grid",
    "chunk_key_encoding",
    "fill_value",
    "codecs",
    "storage_transformers",
    "dimension_names",
];

/// A source's group attributes and arrays. A faulty array's error is kept, in case it is needed.
pub(crate) struct GroupListing {
    pub attributes: Attributes,
    pub arrays: BTreeMap<String, Result<ArrayDescription>>,
    /// The folders that are no arrays, and are not hidden by their names.
    pub groups: Vec<String>,
}

/// One array, in the same terms for both Zarr formats.
pub(crate) struct ArrayDescription {
    pub folder: String,
    /// Where the metadata was found.
    pub object: Location,
    /// The array's metadata, without its attributes.
    pub metadata: ArrayMetadata,
    pub dims: Vec<String>,
    pub attributes: Attributes,
    /// The keys of the documents that were read, and their versions at that time.
    pub documents: Vec<(String, Version)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ZarrFormat {
    V2,
    V3,
}

impl ArrayDescription {
    pub fn format(&self) -> ZarrFormat {
        if let ArrayMetadata::V2(_) = self.metadata { ZarrFormat::V2 } else { ZarrFormat::V3 }
    }

    pub fn shape(&self) -> &[u64] {
        match &self.metadata {
            ArrayMetadata::V2(v2) => &v2.shape,
            ArrayMetadata::V3(v3) => &v3.shape,
        }
    }
}

/// Reads the metadata of the array in `folder`.
pub(crate) async fn describe(
    objects: &ObjectReader,
    format: ZarrFormat,
    folder: &str,
) -> Result<Option<ArrayDescription>> {
    let location = &objects.address("");
    DocumentReader { location, objects, confirms_absence: false }.array(format, folder).await
}

/// Reads the metadata of the group or the lone array at the root of `objects`.
pub(crate) async fn list(objects: &ObjectReader) -> Result<GroupListing> {
    let location = &objects.address("");
    let documents = DocumentReader { location, objects, confirms_absence: false };
    let listing = match documents.listing(ZarrFormat::V3).await? {
        Some(new) if migrated::has_migrated(&new) => {
            let old = Box::pin(documents.listing(ZarrFormat::V2)).await?;
            Some(migrated::reconcile(location, new, old)?)
        }
        None => Box::pin(documents.listing(ZarrFormat::V2)).await?,
        listing => listing,
    };
    Ok(listing.ok_or_else(|| SourceError::UnknownFormat(location.clone()))?)
}

/// The variable name of a lone array, from its folder: `t2m` for both `era.zarr/t2m` and
/// `t2m.zarr`.
fn lone_name(location: &Location) -> String {
    let address = location.to_string();
    let folder = address.rsplit('/').next().unwrap_or_default();
    folder.strip_suffix(".zarr").unwrap_or(folder).to_owned()
}

fn array_key(format: ZarrFormat, folder: &str) -> String {
    key_in(folder, if let ZarrFormat::V3 = format { "zarr.json" } else { ".zarray" })
}

/// The documents of one folder, each with its version.
struct NodeDocuments {
    /// `zarr.json` or `.zarray`.
    document: (Option<Attributes>, Version),
    /// `.zattrs`, in version 2. An error matters only if the folder turns out to be an array or a group.
    attributes: Result<(Option<Attributes>, Version)>,
}

impl NodeDocuments {
    fn is_array(&self) -> bool {
        self.document.0.as_ref().is_some_and(|own| own.get("node_type") != Some(&json!("group")))
    }
}

struct DocumentReader<'a> {
    location: &'a Location,
    objects: &'a ObjectReader,
    /// Whether a document that is not found is looked for in the listing of its folder.
    confirms_absence: bool,
}

impl DocumentReader<'_> {
    /// The group or the lone array at the root, if that has metadata of this `format`.
    async fn listing(&self, format: ZarrFormat) -> Result<Option<GroupListing>> {
        let group = async {
            match format {
                ZarrFormat::V3 => Ok(None),
                ZarrFormat::V2 => self.json(".zgroup").await,
            }
        };
        let (node, group) = join(self.node(format, ""), group).await;
        let node = node?;
        if node.is_array() {
            let array = self.description(format, "", node)?;
            let arrays = BTreeMap::from([(lone_name(self.location), Ok(array))]);
            let (attributes, groups) = Default::default();
            return Ok(Some(GroupListing { attributes, arrays, groups }));
        }
        let (attributes, copies) = match (format, node.document.0) {
            (ZarrFormat::V3, Some(mut group)) => {
                self.check_fields("zarr.json", &group, &GROUP_FIELDS)?;
                let attributes = group.remove("attributes").filter(|value| !value.is_null());
                let attributes = attributes.map(|value| self.typed("zarr.json", value));
                (attributes.transpose()?, object_at(group, "/consolidated_metadata/metadata"))
            }
            (ZarrFormat::V2, _) if group?.is_some() => (node.attributes?.0, None),
            _ => return Ok(None),
        };
        Ok(Some(self.members(format, attributes.unwrap_or_default(), copies).await?))
    }

    /// Reads the documents of the array or group in `folder`, in one round trip.
    async fn node(&self, format: ZarrFormat, folder: &str) -> Result<NodeDocuments> {
        let attributes = async {
            match format {
                ZarrFormat::V3 => Ok((None, Version::ABSENT)),
                ZarrFormat::V2 => self.versioned(&key_in(folder, ".zattrs")).await,
            }
        };
        let (document, attributes) =
            join(self.versioned(&array_key(format, folder)), attributes).await;
        Ok(NodeDocuments { document: document?, attributes })
    }

    async fn members(
        &self,
        format: ZarrFormat,
        attributes: Attributes,
        mut copies: Option<Attributes>,
    ) -> Result<GroupListing> {
        let folders = if self.objects.can_list() {
            self.objects.list("", EntryKind::Folder).await?
        } else {
            self.read_copies(format, &mut copies).await?;
            self.consolidated_names(format, copies.as_ref())?
        };
        let described = stream::iter(folders).map(|folder| async move {
            match self.member(format, &folder).await {
                Err(error) if error.is_transient() => Err(error),
                array => Ok((folder, array.transpose())),
            }
        });
        let mut members: BTreeMap<_, _> =
            described.buffered(CONCURRENT_METADATA_READS).try_collect().await?;
        let arrays = || members.values().flatten().flatten();
        let dims: BTreeSet<_> = arrays().flat_map(|array| array.dims.clone()).collect();
        let named =
            arrays().flat_map(|array| coordinate_names(&array.attributes)).map(String::from);
        for name in named.chain(dims.clone()).collect::<BTreeSet<_>>() {
            if let Some(member @ None) = members.get_mut(&name)
                && self.has_chunks(&name).await?
            {
                let object = self.location.join(&array_key(format, &name));
                let problem = "it is missing, though its folder has chunks";
                *member = Some(Err(SourceError::malformed(&object, problem)));
            }
        }
        let others = members.iter().filter(|(_, array)| array.is_none());
        let groups =
            others.map(|(name, _)| name.clone()).filter(|name| !name.starts_with(['.', '_']));
        let groups = groups.collect();
        // A dimension's coordinate may have lost its whole folder. Only a variable is removed so on
        // purpose (journal 806).
        for dim in dims {
            members.entry(dim).or_insert(None);
        }
        let absent_document = |folder: &str, array: &Option<Result<ArrayDescription>>| match array {
            None => Some(array_key(format, folder)),
            Some(array) => {
                let mut documents = array.iter().flat_map(|array| &array.documents);
                documents
                    .find(|(_, version)| *version == Version::ABSENT)
                    .map(|document| document.0.clone())
            }
        };
        if members.iter().any(|(folder, member)| absent_document(folder, member).is_some()) {
            self.read_copies(format, &mut copies).await?;
        }
        let checked = members.into_iter().filter_map(|(folder, array)| {
            let lost = absent_document(&folder, &array).filter(|key| {
                let path = key.strip_suffix("/zarr.json").unwrap_or(key);
                let copy = copies.as_ref().and_then(|copies| copies.get(path)?.as_object());
                copy.is_some_and(|copy| {
                    !copy.is_empty() && copy.get("node_type") != Some(&json!("group"))
                })
            });
            let problem = "it is missing, though the consolidated metadata has a copy of it";
            let lost =
                lost.map(|key| Err(SourceError::malformed(&self.location.join(&key), problem)));
            Some((folder, lost.or(array)?))
        });
        Ok(GroupListing { attributes, arrays: checked.collect(), groups })
    }

    /// Like [`Self::array`], for a folder that a listing has shown. A gateway that restarts answers 404,
    /// so a document in a bucket is absent only if the folder's listing lacks it too (journal 2402).
    async fn member(&self, format: ZarrFormat, folder: &str) -> Result<Option<ArrayDescription>> {
        let confirms_absence = self.objects.are_remote() && self.objects.can_list();
        Self { confirms_absence, ..*self }.array(format, folder).await
    }

    /// Whether `folder` holds something that is named as a chunk is, and no document of a group.
    async fn has_chunks(&self, folder: &str) -> Result<bool> {
        if !self.objects.can_list() {
            return Ok(false);
        }
        let mut names = self.objects.list(folder, EntryKind::File).await?;
        names.extend(self.objects.list(folder, EntryKind::Folder).await?);
        let is_chunk =
            |name: &String| name.split('.').all(|part| part == "c" || part.parse::<u64>().is_ok());
        let is_group = names.iter().any(|name| name == "zarr.json" || name == ".zgroup");
        Ok(!is_group && names.iter().any(is_chunk))
    }

    async fn is_listed(&self, key: &str) -> Result<bool> {
        let (folder, name) = key.rsplit_once('/').unwrap_or(("", key));
        Ok(self.objects.list(folder, EntryKind::File).await?.iter().any(|listed| listed == name))
    }

    /// Reads the consolidated metadata of version 2, which is a document of its own, unless `copies`
    /// has it. It goes by keys, and that of version 3 by paths.
    async fn read_copies(&self, format: ZarrFormat, copies: &mut Option<Attributes>) -> Result<()> {
        if format == ZarrFormat::V2 && copies.is_none() {
            *copies = self.json(".zmetadata").await?.and_then(|all| object_at(all, "/metadata"));
        }
        Ok(())
    }

    /// The names of the group's members, from its consolidated metadata.
    fn consolidated_names(
        &self,
        format: ZarrFormat,
        copies: Option<&Attributes>,
    ) -> Result<Vec<String>> {
        let suffix = if format == ZarrFormat::V2 { "/.zarray" } else { "" };
        let members = copies.ok_or_else(|| {
            SourceError::unusable(
                self.location.clone(),
                "the group has no consolidated metadata, and a web server cannot list its arrays",
                "Use the bucket's own URL if it has one, or have zarr.consolidate_metadata run on the group.",
            )
        })?;
        let names = members.keys().filter_map(|path| path.strip_suffix(suffix));
        let is_child = |name: &&str| !name.contains('/') && !["", ".", ".."].contains(name);
        Ok(names.filter(is_child).map(String::from).collect())
    }

    /// The array in `folder`, unless that is a group or no Zarr node at all.
    async fn array(&self, format: ZarrFormat, folder: &str) -> Result<Option<ArrayDescription>> {
        let node = self.node(format, folder).await?;
        node.is_array().then(|| self.description(format, folder, node)).transpose()
    }

    /// The array in `folder`, given its documents.
    fn description(
        &self,
        format: ZarrFormat,
        folder: &str,
        node: NodeDocuments,
    ) -> Result<ArrayDescription> {
        let (mut document, version) = (node.document.0.unwrap_or_default(), node.document.1);
        let key = array_key(format, folder);
        let mut documents = vec![(key.clone(), version)];
        if format == ZarrFormat::V3 {
            self.check_fields(&key, &document, &ARRAY_FIELDS)?;
        }
        chunk_grid::check_rectilinear_size(&document)
            .map_err(|problem| SourceError::unsupported(self.location.join(folder), problem))?;
        codecs::normalize(&mut document);
        let implied = data_type::as_stored(&mut document);
        let (rank, names, mut attributes, metadata): (_, Option<Vec<_>>, _, _) = match format {
            ZarrFormat::V3 => {
                let mut v3: ArrayMetadataV3 = self.typed(&key, document.into())?;
                let attributes = std::mem::take(&mut v3.attributes);
                (v3.shape.len(), v3.dimension_names.clone(), attributes, v3.into())
            }
            ZarrFormat::V2 => {
                let mut v2: ArrayMetadataV2 = self.typed(&key, document.into())?;
                simplify(&mut v2);
                let key = key_in(folder, ".zattrs");
                let (attributes, version) = node.attributes?;
                documents.push((key.clone(), version));
                let mut attributes = attributes.unwrap_or_default();
                let names = attributes.remove(DIMENSIONS).unwrap_or_default();
                (v2.shape.len(), self.typed(&key, names)?, attributes, v2.into())
            }
        };
        attributes.extend(implied);
        let object = self.location.join(&key);
        let names = names.unwrap_or_else(|| vec![None; rank]);
        if names.len() != rank {
            let problem = format!("it names {} dimensions, but has {rank}", names.len());
            return Err(SourceError::malformed(&object, problem));
        }
        let name_axis = |(axis, name): (usize, Option<_>)| name.unwrap_or(format!("dim_{axis}"));
        let dims = names.into_iter().enumerate().map(name_axis).collect();
        let folder = folder.to_owned();
        Ok(ArrayDescription { folder, object, metadata, dims, attributes, documents })
    }

    /// Refuses a `document` with other fields than the `known` ones, unless they say that they can be
    /// ignored. As an [extension](https://zarr-specs.readthedocs.io/en/latest/v3/core/index.html#extension-definition-must-understand)
    /// they may change what the values mean.
    fn check_fields(&self, key: &str, document: &Attributes, known: &[&str]) -> Result<()> {
        let is_mandatory = |(name, field): &(&String, &Value)| {
            !known.contains(&name.as_str()) && field["must_understand"] != false
        };
        let Some((name, _)) = document.iter().find(is_mandatory) else { return Ok(()) };
        Err(SourceError::UnknownField { object: self.location.join(key), name: name.clone() }
            .into())
    }

    async fn json(&self, key: &str) -> Result<Option<Attributes>> {
        Ok(self.versioned(key).await?.0)
    }

    async fn versioned(&self, key: &str) -> Result<(Option<Attributes>, Version)> {
        let object = self.location.join(key);
        let text = with_retries(|| async {
            match self.objects.get(key, ByteSpan::Whole).await? {
                Some(body) if body.len > MAX_DOCUMENT_BYTES => {
                    Err(SourceError::malformed(&object, format!("it has {} bytes", body.len)))
                }
                Some(body) => {
                    let version = body.version;
                    Ok((Some(body.read().await?), version))
                }
                None if self.confirms_absence && self.is_listed(key).await? => {
                    Err(gridshift_storage::Error::Changing(object.clone()).into())
                }
                None => Ok((None, Version::ABSENT)),
            }
        });
        let (text, version) = text.await?;
        let document = text.map(|text| json::parse(&text));
        Ok((document.transpose().map_err(|error| SourceError::malformed(&object, error))?, version))
    }

    fn typed<T: DeserializeOwned>(&self, key: &str, value: Value) -> Result<T> {
        serde_json::from_value(value)
            .map_err(|error| SourceError::malformed(&self.location.join(key), error))
    }
}

fn object_at(document: Attributes, pointer: &str) -> Option<Attributes> {
    Value::from(document).pointer_mut(pointer)?.as_object_mut().map(std::mem::take)
}

/// The `document` of an array that this engine has written, in either format, as zarrs can decode its chunks.
pub(crate) fn parse_array(mut document: Attributes) -> Option<ArrayMetadata> {
    codecs::normalize(&mut document);
    data_type::as_stored(&mut document);
    let mut metadata = serde_json::from_value(document.into()).ok()?;
    if let ArrayMetadata::V2(v2) = &mut metadata {
        simplify(v2);
    }
    Some(metadata)
}

/// Rewrites what zarr-python writes and zarrs rejects, without changing what is read.
fn simplify(array: &mut ArrayMetadataV2) {
    if array.dtype.to_string().get(1..2) == Some("U") && array.fill_value.is_null() {
        array.fill_value = "".into();
    }
}
