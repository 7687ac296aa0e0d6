//! The read-only bucket `archive`, in which many keys may share one file's bytes.
//!
//! All objects appear under `s3://archive/NAME` for every NAME, so a new name is a source that no
//! cache has seen. Every name and key has an entity tag of its own.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    ops::{Bound, Range},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};

use crate::http::{Reply, Request};

const BUCKET: &str = "archive";
const PAGE_OBJECTS: usize = 1000;

struct Object {
    bytes: Arc<Vec<u8>>,
    is_near: bool,
}

pub struct Archive {
    objects: BTreeMap<String, Object>,
}

impl Archive {
    pub fn load(list: &Path) -> Result<Self> {
        let (mut objects, mut files) = (BTreeMap::new(), HashMap::new());
        for line in fs::read_to_string(list)?.lines() {
            let mut fields = line.split('\t');
            let (key, file) = fields.next().zip(fields.next()).context("a key without a file")?;
            if !files.contains_key(file) {
                files.insert(file, Arc::new(fs::read(file).context(file.to_owned())?));
            }
            let is_near = fields.next() == Some("near");
            objects.insert(key.to_owned(), Object { bytes: files[file].clone(), is_near });
        }
        Ok(Self { objects })
    }

    /// `None` if the request is for another bucket.
    pub fn answer(&self, request: &Request) -> Option<Reply<'_>> {
        let (path, query) = request.target.split_once('?').unwrap_or((&request.target, ""));
        let mut parts = path.splitn(4, '/').skip(1);
        if parts.next() != Some(BUCKET) {
            return None;
        }
        let (name, key) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
        Some(match request.method.as_str() {
            "GET" if name.is_empty() => self.list(query),
            "GET" | "HEAD" => self.get(name, key, request),
            _ => Reply::error(403, "AccessDenied"),
        })
    }

    fn get(&self, name: &str, key: &str, request: &Request) -> Reply<'_> {
        let Some(object) = self.objects.get(key) else { return Reply::error(404, "NoSuchKey") };
        let (tag, size) = (entity_tag(name, key), object.bytes.len());
        if request.headers.get("if-match").is_some_and(|wanted| *wanted != tag) {
            return Reply::error(412, "PreconditionFailed");
        }
        let fields = format!("ETag: {tag}\r\nLast-Modified: Wed, 01 Jan 2025 00:00:00 GMT\r\n");
        let range = request.headers.get("range").and_then(|range| parse_range(range, size));
        let (status, fields, range) = match range {
            _ if request.headers.get("if-none-match") == Some(&tag) => (304, fields, 0..0),
            None => (200, fields, 0..size),
            Some(range) if range.is_empty() => return Reply::error(416, "InvalidRange"),
            Some(range) => {
                let (first, last) = (range.start, range.end - 1);
                (206, format!("{fields}Content-Range: bytes {first}-{last}/{size}\r\n"), range)
            }
        };
        Reply { status, fields, body: object.bytes[range].into(), is_near: object.is_near }
    }

    /// `ListObjectsV2`, for a prefix that begins with a NAME.
    fn list(&self, query: &str) -> Reply<'_> {
        let query: HashMap<_, _> = form_urlencoded::parse(query.as_bytes()).collect();
        let option = |name: &str| query.get(name).map(|value| &**value);
        let Some((name, prefix)) = option("prefix").and_then(|prefix| prefix.split_once('/'))
        else {
            return Reply::error(403, "AccessDenied");
        };
        let max_keys = option("max-keys").and_then(|count| count.parse().ok());
        let page_objects = max_keys.unwrap_or(PAGE_OBJECTS).min(PAGE_OBJECTS);
        let after = option("continuation-token").or(option("start-after")).unwrap_or_default();
        let mut after = after.strip_prefix(&format!("{name}/")).unwrap_or_default().to_owned();
        let mut entries = Vec::new();
        while let Some((key, object)) = self.next_object(prefix, &after) {
            if entries.len() == page_objects {
                entries.push(format!(
                    "<IsTruncated>true</IsTruncated>\
                     <NextContinuationToken>{name}/{after}</NextContinuationToken>"
                ));
                break;
            }
            if let Some(slash) = option("delimiter").and_then(|_| key[prefix.len()..].find('/')) {
                let folder = &key[..=prefix.len() + slash];
                entries.push(format!(
                    "<CommonPrefixes><Prefix>{name}/{folder}</Prefix></CommonPrefixes>"
                ));
                // This sorts after every key in the folder.
                after = format!("{folder}~");
            } else {
                let (tag, size) = (entity_tag(name, key), object.bytes.len());
                entries.push(format!(
                    "<Contents><Key>{name}/{key}</Key><ETag>{tag}</ETag><Size>{size}</Size>\
                     <LastModified>2025-01-01T00:00:00Z</LastModified></Contents>"
                ));
                after.clone_from(key);
            }
        }
        Reply::xml(200, format!("<ListBucketResult>{}</ListBucketResult>", entries.concat()))
    }

    fn next_object(&self, prefix: &str, after: &str) -> Option<(&String, &Object)> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let mut rest = self.objects.range::<str, _>((start, Bound::Unbounded));
        rest.next().filter(|(key, _)| key.starts_with(prefix))
    }
}

fn entity_tag(name: &str, key: &str) -> String {
    let mut hasher = DefaultHasher::new();
    (name, key).hash(&mut hasher);
    format!("\"{:032x}\"", hasher.finish())
}

/// `None` unless the header names one range. As S3 does, the store then sends the whole object.
fn parse_range(header: &str, size: usize) -> Option<Range<usize>> {
    Some(match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", count) => size.saturating_sub(count.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..size.min(last.parse::<usize>().ok()? + 1),
    })
}
