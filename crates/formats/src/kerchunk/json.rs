//! References in one JSON file, of version 0 or 1. The text is held whole, and a reference is parsed
//! only when it is asked for.

use std::{collections::BTreeMap, fmt, ops::Range, sync::Arc};

use async_trait::async_trait;
use gridshift_storage::{Location, ObjectReader, ReadAccess, StoreProvider, key_in};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::{Value, value::RawValue};

use crate::{
    Result, SourceError,
    files::{one_file, read_whole},
    virtual_zarr::{ChunkName, Reference, References, Target, VirtualStore},
};

const ZSTD_SIGNATURE: &[u8] = b"\x28\xb5\x2f\xfd";

/// Whether a file that begins with these bytes may hold references.
pub(crate) fn has_signature(start: &[u8]) -> bool {
    start.trim_ascii_start().starts_with(b"{") || start.starts_with(ZSTD_SIGNATURE)
}

struct JsonReferences {
    address: Location,
    group: String,
    text: String,
    /// The keys of all chunks, one after another.
    keys: String,
    /// For each chunk: where its key lies in `keys`, and its value in `text`. Sorted by key.
    entries: Vec<(Range<usize>, Range<usize>)>,
    templates: BTreeMap<String, String>,
}

/// The group that `location` names, if it has the form `REFERENCES.json/GROUP`.
pub(crate) async fn open_group(
    stores: &dyn StoreProvider,
    location: &Location,
    access: &ReadAccess,
) -> Result<Option<VirtualStore>> {
    let text = location.to_string();
    let Some((stem, group)) = text.split_once(".json/") else { return Ok(None) };
    let Ok(file) = access.permit(&format!("{stem}.json").parse()?) else { return Ok(None) };
    let Some(file) = one_file(stores, &file).await? else { return Ok(None) };
    open(&file.source.reader(stores)?, &file.keys[0], group).await.map(Some)
}

/// The `group` of the references in the file `key`.
pub(crate) async fn open(objects: &ObjectReader, key: &str, group: &str) -> Result<VirtualStore> {
    let address = objects.address(key);
    let fault = |problem: String| SourceError::file(address.clone(), problem);
    let mut bytes = read_whole(objects, key).await?.ok_or_else(|| fault("it is missing".into()))?;
    if bytes.starts_with(ZSTD_SIGNATURE) {
        bytes = zstd::decode_all(&bytes[..]).map_err(|error| fault(damaged(error)))?;
    }
    let text = String::from_utf8(bytes).map_err(|error| fault(damaged(error)))?;
    let mut fields = BTreeMap::new();
    let keep = |key: &str, value| {
        if matches!(key, "version" | "refs" | "templates" | "gen") {
            fields.insert(key.to_owned(), value);
        }
        Ok(())
    };
    for_each_member(&text, keep).map_err(fault)?;
    let field = |name| fields.get(name).map(|value: &&RawValue| value.get());
    let parsed = |name| field(name).and_then(|text| serde_json::from_str::<Value>(text).ok());
    let advice = "Write them again as plain references of version 1.";
    let unsupported = |problem| Err(SourceError::unusable(address.clone(), problem, advice));
    let references = match field("version") {
        None => &text,
        Some("1") => field("refs").unwrap_or("{}"),
        Some(_) => return unsupported("its references are of a version after 1"),
    };
    if parsed("gen").is_some_and(|generators| generators.get(0).is_some()) {
        return unsupported("it has generated references (`gen`)");
    }
    let templates = serde_json::from_str(field("templates").unwrap_or("{}"));
    let templates = templates.map_err(|error| fault(damaged(error)))?;
    let (mut documents, mut keys, mut entries) = (Vec::new(), String::new(), Vec::new());
    let add = |key: &str, value: &RawValue| {
        if super::is_document(key) {
            documents.push((key.to_owned(), super::document(value)?));
        } else {
            let start = value.get().as_ptr().addr() - text.as_ptr().addr();
            entries.push((keys.len()..keys.len() + key.len(), start..start + value.get().len()));
            keys.push_str(key);
        }
        Ok(())
    };
    for_each_member(references, add).map_err(fault)?;
    entries.sort_unstable_by_key(|(key, value)| (&keys[key.clone()], value.start));
    let references = JsonReferences {
        address: address.clone(),
        group: group.into(),
        text,
        keys,
        entries,
        templates,
    };
    let store =
        VirtualStore::of_group((objects.address(""), &address), group, documents, references);
    Ok(VirtualStore { is_kerchunk: true, ..store })
}

fn damaged(error: impl fmt::Display) -> String {
    format!("it is truncated, corrupt or not Kerchunk's JSON ({error})")
}

/// Calls `visit` with each member of the JSON object `text`, without collecting them.
fn for_each_member<'a>(
    text: &'a str,
    visit: impl FnMut(&str, &'a RawValue) -> Result<(), String>,
) -> Result<(), String> {
    struct Members<F>(F);

    impl<'a, F: FnMut(&str, &'a RawValue) -> Result<(), String>> Visitor<'a> for Members<F> {
        type Value = ();

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<M: MapAccess<'a>>(mut self, mut members: M) -> Result<(), M::Error> {
            while let Some((key, value)) = members.next_entry::<String, _>()? {
                self.0(&key, value).map_err(serde::de::Error::custom)?;
            }
            Ok(())
        }
    }
    let mut parser = serde_json::Deserializer::from_str(text);
    parser.deserialize_map(Members(visit)).and_then(|()| parser.end()).map_err(damaged)
}

impl JsonReferences {
    /// As in Python, the last of several equal keys counts.
    fn value_of(&self, wanted: &str) -> Option<&str> {
        let end = self.entries.partition_point(|(key, _)| self.keys[key.clone()] <= *wanted);
        let (key, value) = self.entries[..end].last()?;
        (self.keys[key.clone()] == *wanted).then(|| &self.text[value.clone()])
    }

    fn parse(&self, value: &str) -> Result<Reference, String> {
        if let Ok(text) = serde_json::from_str::<String>(value) {
            return super::inline(text.as_bytes()).map(Reference::Inline);
        }
        let ranged = serde_json::from_str(value).map(|(url, offset, len): (String, u64, u64)| {
            (url, Some(offset..offset.saturating_add(len)))
        });
        let whole = |_| serde_json::from_str(value).map(|[url]: [String; 1]| (url, None));
        let (mut url, range) = ranged.or_else(whole).map_err(|_| "it is not a reference")?;
        if let Some((before, rest)) = url.split_once("{{") {
            let (name, after) = rest.split_once("}}").unwrap_or_default();
            let value = self.templates.get(name.trim()).filter(|_| !after.contains("{{"));
            let value = value.filter(|value| !value.contains("{{"));
            url =
                [before, value.ok_or("its URL has more than one plain template")?, after].concat();
        }
        Ok(Reference::Object(Arc::new(Target::Url { url, checksum: None }), range))
    }
}

#[async_trait]
impl References for JsonReferences {
    async fn find(&self, chunk: ChunkName<'_>) -> Result<Option<Reference>> {
        let wanted = key_in(&self.group, chunk.key);
        // Kerchunk leaves out the 0 in the key of a scalar.
        let of_scalar = wanted.strip_suffix('0').filter(|_| chunk.index.is_empty());
        let found = self.value_of(&wanted).or_else(|| self.value_of(of_scalar?));
        found.map(|value| self.parse(value)).transpose().map_err(|problem| {
            SourceError::file(self.address.clone(), format!("as to {wanted}, {problem}"))
        })
    }
}
