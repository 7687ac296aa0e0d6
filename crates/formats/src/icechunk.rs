//! One snapshot of an [Icechunk repository](https://icechunk.io/en/stable/spec/), of format 1 or 2.
//!
//! Icechunk's own crate `icechunk-format` parses the files. They are fetched through our stores, so
//! that the access policy and the credentials are those of any other source (journal 121).

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use async_trait::async_trait;
use gridshift_storage::{ObjectReader, key_in, panics};
use icechunk_format::{
    ChunkIndices, IcechunkFormatErrorKind, NodeId, SnapshotId,
    format_constants::{
        CompressionAlgorithmBin, ICECHUNK_FILE_HEADER_LEN, SpecVersionBin, parse_file_header,
    },
    manifest::{self, ChunkPayload, Manifest, ManifestRef, VirtualChunkRef},
    repo_info::RepoInfo,
    serializers::{deserialize_manifest, deserialize_repo_info, deserialize_snapshot},
    snapshot::NodeData,
};
use parking_lot::Mutex;

use crate::{
    Result, SourceError,
    files::read_whole,
    lru::SingleFlightLru,
    virtual_zarr::{Checksum, ChunkName, Reference, References, Target, VirtualStore},
};

const MAIN_BRANCH: &str = "main";
const REPOSITORY_KEY: &str = "repo";
/// How many manifests are kept. C order alternates between those that are split along later axes.
const CACHED_MANIFESTS: usize = 16;

/// Says where `vcc://NAME/` leads.
struct Container {
    name: String,
    url_prefix: String,
}

struct Snapshot {
    objects: ObjectReader,
    group: String,
    /// The id and the manifests of each array, by its path.
    arrays: BTreeMap<String, (NodeId, Vec<ManifestRef>)>,
    containers: Vec<Container>,
    manifests: SingleFlightLru<String, Manifest>,
    /// The array, and the index on the first axis, of the chunk that was asked for last.
    last_row: Mutex<(String, Option<u32>)>,
}

/// The group at `path` in the repository that `objects` holds, if it holds one. The path may begin
/// with `@NAME`: a branch, a tag or the id of a snapshot. Otherwise the main branch is meant.
pub(crate) async fn open(objects: &ObjectReader, path: &str) -> Result<Option<VirtualStore>> {
    if objects.address(REPOSITORY_KEY).file_metadata().is_some_and(|found| found.is_dir()) {
        return Ok(None);
    }
    let (name, group) = match path.strip_prefix('@') {
        Some(path) => path.split_once('/').unwrap_or((path, "")),
        None => (MAIN_BRANCH, path),
    };
    let (named, containers) =
        match read_file(objects, REPOSITORY_KEY, deserialize_repo_info).await? {
            Some(repository) => in_repository(objects, &repository, name)?,
            None if read_ref(objects, "branch", MAIN_BRANCH).await?.is_none() => return Ok(None),
            None => match read_ref(objects, "branch", name).await? {
                None => (read_ref(objects, "tag", name).await?, Vec::new()),
                branch => (branch, Vec::new()),
            },
        };
    let unknown = || {
        let problem = format!("it has no branch, tag or snapshot {name}");
        let advice = "Check the name after the @. It cannot have a slash, so name such a branch by \
                      the id of its snapshot.";
        SourceError::unusable(objects.address(""), problem, advice)
    };
    let id = named.clone().or_else(|| SnapshotId::try_from(name).ok()).ok_or_else(unknown)?;
    let key = format!("snapshots/{id}");
    let parse = |version, bytes| deserialize_snapshot(version, bytes)?.iter().collect();
    let nodes: Option<Vec<_>> = read_file(objects, &key, parse).await?;
    let missing = || if named.is_some() { missing(objects, &key) } else { unknown() };
    let (mut documents, mut arrays) = (Vec::new(), BTreeMap::new());
    for node in nodes.ok_or_else(missing)? {
        let path = node.path.to_string().trim_matches('/').to_owned();
        documents.push((key_in(&path, "zarr.json"), node.user_data));
        if let NodeData::Array { manifests, .. } = node.node_data {
            arrays.insert(path, (node.id, manifests));
        }
    }
    let snapshot = Snapshot {
        objects: objects.clone(),
        group: group.into(),
        arrays,
        containers,
        manifests: SingleFlightLru::new(CACHED_MANIFESTS),
        last_row: Mutex::default(),
    };
    let folder = objects.address("");
    Ok(Some(VirtualStore::of_group((folder.clone(), &folder), group, documents, snapshot)))
}

/// The snapshot of the branch or the tag `name` in a repository of format 2, and its containers.
fn in_repository(
    objects: &ObjectReader,
    repository: &RepoInfo,
    name: &str,
) -> Result<(Option<SnapshotId>, Vec<Container>)> {
    let look_up = || {
        let id = repository.resolve_branch(name).or_else(|_| repository.resolve_tag(name)).ok();
        (id, containers(&repository.config_bytes_raw().ok().flatten().unwrap_or_default()))
    };
    panics::catch(look_up).map_err(|panic| damaged(objects, REPOSITORY_KEY, panic))
}

/// The named containers in a repository's `configuration`. Only those are visited: the lengths and
/// offsets in a damaged buffer can make a walk through all of it endless.
fn containers(configuration: &[u8]) -> Vec<Container> {
    let Ok(root) = flexbuffers::Reader::get_root(configuration) else { return Vec::new() };
    let container = |fields: flexbuffers::Reader<&[u8]>| {
        let text = |key| fields.as_map().idx(key).get_str().ok().map(String::from);
        Some(Container { name: text("name")?, url_prefix: text("url_prefix")? })
    };
    let all = root.as_map().idx("virtual_chunk_containers").as_map();
    all.iter_values().take(configuration.len()).filter_map(container).collect()
}

/// The snapshot of a branch or a tag in a repository of format 1.
async fn read_ref(objects: &ObjectReader, kind: &str, name: &str) -> Result<Option<SnapshotId>> {
    let key = format!("refs/{kind}.{name}/ref.json");
    let Some(text) = read_whole(objects, &key).await? else { return Ok(None) };
    let fields = serde_json::from_slice::<serde_json::Value>(&text).unwrap_or_default();
    let id = SnapshotId::try_from(fields["snapshot"].as_str().unwrap_or_default());
    let id = id.map_err(|error| damaged(objects, &key, error))?;
    let is_deleted =
        kind == "tag" && read_whole(objects, &format!("{key}.deleted")).await?.is_some();
    Ok((!is_deleted).then_some(id))
}

/// What `parse` makes of the metadata file `key`, if that exists.
async fn read_file<T>(
    objects: &ObjectReader,
    key: &str,
    parse: impl FnOnce(SpecVersionBin, Vec<u8>) -> icechunk_format::IcechunkResult<T>,
) -> Result<Option<T>> {
    let Some(bytes) = read_whole(objects, key).await? else { return Ok(None) };
    let parsed = panics::catch(|| {
        let header = parse_file_header(&bytes).map_err(|error| error.kind.to_string())?;
        let body = match (header.compression, &bytes[ICECHUNK_FILE_HEADER_LEN..]) {
            (CompressionAlgorithmBin::None, body) => body.to_vec(),
            (_, body) => zstd::decode_all(body).map_err(|error| error.to_string())?,
        };
        parse(header.spec_version, body).map_err(|error| error.kind.to_string())
    });
    let parsed = parsed.unwrap_or_else(|panic| Err(panic.to_string()));
    parsed.map(Some).map_err(|error| damaged(objects, key, error))
}

fn damaged(objects: &ObjectReader, key: &str, error: impl Display) -> crate::Error {
    let problem = format!("it is truncated, corrupt or not a file of Icechunk 1 or 2 ({error})");
    SourceError::file(objects.address(key), problem)
}

fn missing(objects: &ObjectReader, key: &str) -> crate::Error {
    SourceError::file(objects.address(key), "it is missing")
}

#[async_trait]
impl References for Snapshot {
    async fn find(&self, chunk: ChunkName<'_>) -> Result<Option<Reference>> {
        let array = self.arrays.get(&key_in(&self.group, chunk.array));
        let index: Option<Vec<_>> = chunk.index.iter().map(|&at| at.try_into().ok()).collect();
        let Some(((node, manifests), index)) = array.zip(index.map(ChunkIndices)) else {
            return Ok(None);
        };
        self.drop_passed_manifests(chunk.array, manifests, index.0.first().copied());
        for ManifestRef { object_id, .. } in
            manifests.iter().filter(|manifest| manifest.extents.contains(&index.0))
        {
            let (key, objects) = (format!("manifests/{object_id}"), &self.objects);
            let read = || async {
                let manifest = read_file(objects, &key, deserialize_manifest).await?;
                manifest.ok_or_else(|| missing(objects, &key))
            };
            let cell = self.manifests.cell(key.clone());
            let manifest = cell.get_or_try_init(read).await?;
            let found = panics::catch(|| manifest.get_chunk_payload(node, &index));
            match found.map_err(|panic| damaged(objects, &key, panic))?.map_err(|error| error.kind)
            {
                Ok(payload) => {
                    return self
                        .reference(payload)
                        .map(Some)
                        .map_err(|problem| damaged(objects, &key, problem));
                }
                Err(IcechunkFormatErrorKind::ChunkCoordinatesNotFound { .. }) => {}
                Err(error) => return Err(damaged(objects, &key, error)),
            }
        }
        Ok(None)
    }
}

impl Snapshot {
    /// Frees the manifests that C order has left behind, now that `row` of `array` is asked for.
    fn drop_passed_manifests(&self, array: &str, manifests: &[ManifestRef], row: Option<u32>) {
        let mut last_row = self.last_row.lock();
        if (last_row.0.as_str(), last_row.1) != (array, row) {
            *last_row = (array.to_owned(), row);
            let current =
                manifests.iter().filter(|manifest| manifest.extents.contains(row.as_slice()));
            let keys: Vec<_> =
                current.map(|manifest| format!("manifests/{}", manifest.object_id)).collect();
            self.manifests.forget(|key| !keys.contains(key));
        }
    }

    fn reference(&self, payload: ChunkPayload) -> Result<Reference, String> {
        let (target, offset, length) = match payload {
            ChunkPayload::Inline(bytes) => return Ok(Reference::Inline(bytes)),
            ChunkPayload::Ref(manifest::ChunkRef { id, offset, length }) => {
                (Target::Own { key: format!("chunks/{id}"), version: None }, offset, length)
            }
            ChunkPayload::Virtual(VirtualChunkRef { location, offset, length, checksum }) => {
                let checksum = checksum.map(|checksum| match checksum {
                    manifest::Checksum::ETag(tag) => Checksum::ETag(tag.0),
                    manifest::Checksum::LastModified(time) => Checksum::ModifiedBy(time.0.into()),
                });
                (Target::Url { url: self.address_of(&location)?, checksum }, offset, length)
            }
            _ => return Err("it has a kind of chunk that is not supported".into()),
        };
        Ok(Reference::Object(Arc::new(target), Some(offset..offset.saturating_add(length))))
    }

    /// The address of a virtual chunk's object, as a user would type it.
    fn address_of(&self, location: &manifest::VirtualChunkLocation) -> Result<String, String> {
        let url = match location.parse_vcc() {
            Some((name, path)) => {
                let container = self.containers.iter().find(|container| container.name == name);
                let container = container.ok_or(format!("no container is named {name}"))?;
                format!("{}/{path}", container.url_prefix.trim_end_matches('/'))
            }
            None => location.url().to_owned(),
        };
        // The address of a web server is decoded when it is parsed.
        if url.starts_with("http://") || url.starts_with("https://") {
            return Ok(url);
        }
        let decoded = percent_encoding::percent_decode_str(&url).decode_utf8();
        decoded.map(String::from).map_err(|error| error.to_string())
    }
}
