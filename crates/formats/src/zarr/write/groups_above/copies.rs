//! The copies that a group's consolidated metadata has of one group below it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use gridshift_storage::{BOOKKEEPING, Destination, Error, Result, key_in};
use serde_json::value::{RawValue, to_raw_value};

use crate::zarr::write::{
    document::{DOCUMENT_NAME, JsonDigest},
    v2,
};

const CONCURRENT_READS: usize = 16;
const CONSOLIDATED_FIELD: &str = "consolidated_metadata";
const COPIES_FIELD: &str = "metadata";
/// Lies beside the copies, where readers ignore it, and where a program that consolidates anew drops it.
const UNLISTED_FIELD: &str = "unlisted_by_gridshift";
/// What the copy of a group has in the place of its own copies, which lie beside it.
const NO_COPIES: &str = r#"{"kind":"inline","must_understand":false,"metadata":{}}"#;
/// Python's bare words, each with a number that stands in for it while a document is parsed.
const STAND_INS: [(&str, &str); 2] = [("NaN", "0e-7391046285"), ("Infinity", "0e-7391046286")];

/// The members of a JSON object, each as its text. So no value of another program's is respelled.
type Members = BTreeMap<String, Box<RawValue>>;

fn standard(text: &str) -> String {
    STAND_INS.iter().fold(text.into(), |text, (word, number)| text.replace(word, number))
}

fn parse(document: &[u8]) -> Option<Members> {
    serde_json::from_str(&standard(str::from_utf8(document).ok()?)).ok()
}

fn members(object: &Members, name: &str) -> Option<Members> {
    serde_json::from_str(object.get(name)?.get()).ok()
}

fn raw(object: &Members) -> Box<RawValue> {
    to_raw_value(object).expect("its members are JSON")
}

fn mean_the_same(one: &RawValue, other: &RawValue) -> bool {
    let digest = |text: &RawValue| serde_json::from_str::<JsonDigest>(text.get()).ok();
    one.get() == other.get() || digest(one).is_some_and(|own| Some(own) == digest(other))
}

#[derive(Clone, Copy)]
pub(super) enum Format {
    V2,
    V3,
}

impl Format {
    /// The format of the group at `dest`, if there is one.
    pub async fn of(dest: &Destination) -> Result<Option<Self>> {
        let (is_v3, is_v2) =
            try_join!(dest.has_document(DOCUMENT_NAME), dest.has_document(v2::GROUP))?;
        Ok(is_v3.then_some(Self::V3).or(is_v2.then_some(Self::V2)))
    }

    /// The key of the document in which a group keeps its copies.
    pub fn key(self) -> &'static str {
        match self {
            Self::V2 => v2::CONSOLIDATED,
            Self::V3 => DOCUMENT_NAME,
        }
    }

    /// The copies of the documents of the node at `path` in `root`, and whether that is a group.
    async fn copy_node(self, root: &Destination, path: &str) -> Result<(Members, bool)> {
        let read = async |name| {
            let key = key_in(path, name);
            let document = root.document(&key).await?;
            let unreadable = || Error::DamagedResult {
                object: root.location().join(&key),
                problem: "it is no JSON object".into(),
            };
            document.map(|bytes| parse(&bytes).ok_or_else(unreadable)).transpose()
        };
        let mut copies = Members::new();
        if let Self::V2 = self {
            for name in [v2::ARRAY, v2::ATTRIBUTES, v2::GROUP] {
                copies.extend(
                    read(name).await?.map(|own| (standard(&key_in(path, name)), raw(&own))),
                );
            }
            let is_group = copies.contains_key(&standard(&key_in(path, v2::GROUP)));
            return Ok((copies, is_group));
        }
        let Some(mut node) = read(DOCUMENT_NAME).await? else { return Ok((copies, false)) };
        let is_group = node.get("node_type").is_some_and(|kind| kind.get() == r#""group""#);
        if is_group {
            let empty = RawValue::from_string(NO_COPIES.into()).expect("it is JSON");
            node.insert(CONSOLIDATED_FIELD.into(), empty);
        }
        Ok(([(standard(path), raw(&node))].into(), is_group))
    }

    /// The copies of all documents at and below `path` in `root`.
    pub async fn copy_group(self, root: &Destination, path: &str) -> Result<Members> {
        let (mut copies, mut level) = (Members::new(), vec![path.to_owned()]);
        while !level.is_empty() {
            let nodes = stream::iter(std::mem::take(&mut level)).map(|path| async move {
                let (own, is_group) = self.copy_node(root, &path).await?;
                let below = if is_group { root.folders_in(&path).await? } else { Vec::new() };
                Result::<_>::Ok((own, below))
            });
            for (own, below) in nodes.buffered(CONCURRENT_READS).try_collect::<Vec<_>>().await? {
                copies.extend(own);
                level.extend(below);
            }
        }
        Ok(copies)
    }
}

/// The part of `key` below the node at `path`, if it is at or below that node.
fn below(path: &str, key: &str) -> Option<String> {
    Some(format!("{key}/").strip_prefix(path)?.strip_prefix('/')?.to_owned())
}

/// One rectilinear grid among the copies closes every group to readers that have not enabled those.
fn has_rectilinear_grid(copies: &Members) -> bool {
    copies.values().any(|copy| {
        let grid =
            serde_json::from_str(copy.get()).ok().and_then(|own| members(&own, "chunk_grid"));
        grid.is_some_and(|own| own.get("name").is_some_and(|name| name.get() == r#""rectilinear""#))
    })
}

/// A root's consolidated metadata, in which the copies of one group are set apart.
pub(super) struct Listing {
    format: Format,
    root: Members,
    /// The object that has the copies. In format 2 that is the root.
    holder: Members,
    path: String,
    /// The copies at and below `path`.
    own: Members,
    others: Members,
    /// The groups that are to be listed again, each with whether its copies had a rectilinear grid.
    unlisted: BTreeMap<String, bool>,
}

impl Listing {
    /// `None` if `document` has no consolidated metadata.
    pub fn parse(format: Format, document: &[u8], path: &str) -> Option<Self> {
        let (mut root, path) = (parse(document)?, standard(path));
        let mut holder = match format {
            Format::V2 => std::mem::take(&mut root),
            Format::V3 => members(&root, CONSOLIDATED_FIELD)?,
        };
        let copies = members(&holder, COPIES_FIELD)?.into_iter();
        let (own, others) = copies.partition(|(key, _)| below(&path, key).is_some());
        let unlisted = holder.remove(UNLISTED_FIELD);
        let unlisted = unlisted.and_then(|own| serde_json::from_str(own.get()).ok());
        Some(Self {
            format,
            root,
            holder,
            path,
            own,
            others,
            unlisted: unlisted.unwrap_or_default(),
        })
    }

    fn group_key(&self, path: &str) -> String {
        match self.format {
            Format::V2 => key_in(path, v2::GROUP),
            Format::V3 => path.into(),
        }
    }

    pub fn has_group(&self) -> bool {
        self.own.contains_key(&self.group_key(&self.path))
    }

    /// Whether the group is listed, or is to be listed again, perhaps as a part of another.
    pub fn concerns_group(&self) -> bool {
        self.has_group() || self.unlisted.keys().any(|path| below(path, &self.path).is_some())
    }

    /// Whether the copy at `key` is left out: it is of the bookkeeping, or of an inner group that is unlisted.
    fn leaves_out(&self, key: &str) -> bool {
        let is_inner = |path: &&String| below(&self.path, path).is_some_and(|own| !own.is_empty());
        below(&self.path, key).is_some_and(|key| key.split('/').any(|own| own == BOOKKEEPING))
            || self.unlisted.keys().filter(is_inner).any(|path| below(path, key).is_some())
    }

    /// Whether the group is listed with copies that mean the same as the `current` ones.
    pub fn has_copies(&self, current: &Members) -> bool {
        let [old, new] = [&self.own, current].map(|copies| {
            copies.iter().filter(|(key, _)| !self.leaves_out(key)).collect::<Vec<_>>()
        });
        // A `.zgroup` says nothing but the format, and zarr-python adds a field to its copy.
        let is_group_marker = |key: &str| key.rsplit('/').next() == Some(v2::GROUP);
        self.has_group()
            && old.len() == new.len()
            && old.iter().zip(new).all(|(old, new)| {
                old.0 == new.0 && (is_group_marker(old.0) || mean_the_same(old.1, new.1))
            })
    }

    /// Removes the group's copies, and notes that. Returns false if that was done before.
    pub fn unlist(&mut self) -> bool {
        let is_needed = self.has_group() || !self.unlisted.contains_key(&self.path);
        let was_rectilinear = has_rectilinear_grid(&std::mem::take(&mut self.own));
        self.unlisted.insert(self.path.clone(), was_rectilinear);
        is_needed
    }

    /// Lists the group with the `current` copies. Returns false if that changes nothing.
    pub fn list(&mut self, mut current: Members) -> bool {
        current.retain(|key, _| !self.leaves_out(key));
        let (was_listed, note) = (self.has_group(), self.unlisted.remove(&self.path));
        let has_had_rectilinear_grid = note == Some(true)
            || has_rectilinear_grid(&std::mem::take(&mut self.own))
            || has_rectilinear_grid(&self.others);
        // zarr-python opens no root that lists a group without its parent. Whoever lists that adds this one.
        let parent = self.path.rsplit_once('/').map(|(parent, _)| self.group_key(parent));
        if parent.is_none_or(|key| self.others.contains_key(&key))
            && (has_had_rectilinear_grid || !has_rectilinear_grid(&current))
        {
            self.own = current;
        }
        was_listed || note.is_some() || self.has_group()
    }

    pub fn into_document(self) -> Bytes {
        let Self { format, mut root, mut holder, own, mut others, unlisted, .. } = self;
        others.extend(own);
        holder.insert(COPIES_FIELD.into(), raw(&others));
        if !unlisted.is_empty() {
            holder
                .insert(UNLISTED_FIELD.into(), to_raw_value(&unlisted).expect("it is plain data"));
        }
        match format {
            Format::V2 => root = holder,
            Format::V3 => drop(root.insert(CONSOLIDATED_FIELD.into(), raw(&holder))),
        }
        let restore = |text: String, (word, number): &(&str, &str)| text.replace(number, word);
        STAND_INS.iter().fold(raw(&root).get().to_owned(), restore).into()
    }
}
