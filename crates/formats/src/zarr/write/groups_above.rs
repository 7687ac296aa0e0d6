//! Keeping the consolidated metadata of the groups above a DEST true (journal 3401).
//!
//! `xarray.open_zarr("archive.zarr", group="monthly")` reads the root's copies of that group's documents.
//! Only those copies are replaced, and only in a root that has them already.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gridshift_storage::{BOOKKEEPING, Destination, Error, Location, Result, StoreProvider, key_in};
use serde_json::value::{RawValue, to_raw_value};

use super::{
    document::{DOCUMENT_NAME, JsonDigest},
    v2,
};

const CONCURRENT_READS: usize = 16;
const CONSOLIDATED_FIELD: &str = "consolidated_metadata";
const COPIES_FIELD: &str = "metadata";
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
enum Format {
    V2,
    V3,
}

impl Format {
    /// The format of the group at `dest`, if there is one.
    async fn of(dest: &Destination) -> Result<Option<Self>> {
        Ok(match dest.document(DOCUMENT_NAME).await? {
            Some(_) => Some(Self::V3),
            None => dest.document(v2::GROUP).await?.map(|_| Self::V2),
        })
    }

    /// The key of the document in which a group keeps its copies.
    fn key(self) -> &'static str {
        match self {
            Self::V2 => v2::CONSOLIDATED,
            Self::V3 => DOCUMENT_NAME,
        }
    }

    /// The copies in a `document`, if they include those of the group at `path`.
    fn copies_in(self, document: &[u8], path: &str) -> Option<Members> {
        let (root, path) = (parse(document)?, standard(path));
        let (holder, key) = match self {
            Self::V2 => (root, key_in(&path, v2::GROUP)),
            Self::V3 => (members(&root, CONSOLIDATED_FIELD)?, path),
        };
        members(&holder, COPIES_FIELD).filter(|copies| copies.contains_key(&key))
    }

    /// The `document` with the `new` copies for the group at `path`. `None` if it has those, or none at all.
    fn with_copies(self, document: &[u8], path: &str, new: Members) -> Option<Bytes> {
        let (copies, folder) = (self.copies_in(document, path)?, standard(path) + "/");
        let below = |key: &String| Some(format!("{key}/").strip_prefix(&folder)?.to_owned());
        let (mut old, mut copies): (Members, Members) =
            copies.into_iter().partition(|(key, _)| below(key).is_some());
        old.retain(|key, _| {
            !below(key).is_some_and(|key| key.split('/').any(|own| own == BOOKKEEPING))
        });
        if old.keys().eq(new.keys())
            && old.values().zip(new.values()).all(|(old, new)| mean_the_same(old, new))
        {
            return None;
        }
        // One rectilinear grid among the copies closes every group to readers that have not enabled those.
        let is_rectilinear = |copy: &RawValue| {
            let grid =
                serde_json::from_str(copy.get()).ok().and_then(|own| members(&own, "chunk_grid"));
            grid.is_some_and(|own| {
                own.get("name").is_some_and(|name| name.get() == r#""rectilinear""#)
            })
        };
        let has_one = |all: &Members| all.values().any(|copy| is_rectilinear(copy));
        if !has_one(&new) || has_one(&old) || has_one(&copies) {
            copies.extend(new);
        }
        let mut root = parse(document)?;
        match self {
            Self::V2 => root.insert(COPIES_FIELD.into(), raw(&copies)),
            Self::V3 => {
                let mut holder = members(&root, CONSOLIDATED_FIELD)?;
                holder.insert(COPIES_FIELD.into(), raw(&copies));
                root.insert(CONSOLIDATED_FIELD.into(), raw(&holder))
            }
        };
        let restore = |text: String, (word, number): &(&str, &str)| text.replace(number, word);
        Some(STAND_INS.iter().fold(raw(&root).get().to_owned(), restore).into())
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
    async fn copy_group(self, root: &Destination, path: &str) -> Result<Members> {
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

    /// Brings the copies up to date that the `document` of `root` has of `dest`, which lies at `path` in it.
    async fn refresh(
        self,
        (root, document): (&Destination, Bytes),
        (dest, path): (&Destination, &str),
    ) -> Result<()> {
        let change = |document: Bytes| async move {
            let new = self.copy_group(root, path).await?;
            // A group that is being replaced stays listed, so that its writer brings the copies up to date.
            let is_there = Self::of(dest).await?.is_some();
            Ok(self.with_copies(&document, path, new).filter(|_| is_there))
        };
        if change(document).await?.is_none() {
            return Ok(());
        }
        root.rewrite_document(self.key(), change).await
    }
}

/// Brings the copies of the metadata of `dest` up to date in each group above it. Returns a warning for each
/// group in which that has failed. A folder that this process cannot read is taken for no group.
pub async fn consolidate_above(stores: &dyn StoreProvider, dest: &Location) -> Vec<String> {
    let mut warnings = consolidate_along(stores, dest).await;
    // DEST may be a link to a group, or a link in one.
    if let Some(resolved) = stores.resolve_links(dest).await.ok().filter(|own| own != dest) {
        let more = consolidate_along(stores, &resolved).await;
        warnings = if more.is_empty() { warnings } else { more };
    }
    warnings
}

/// Like [`consolidate_above`], for the folders in the path of `dest` as it is spelled.
async fn consolidate_along(stores: &dyn StoreProvider, dest: &Location) -> Vec<String> {
    let (mut above, mut path, mut warnings) = (dest.clone(), String::new(), Vec::new());
    let Some(own) = stores.destination(dest).ok().filter(|_| !dest.is_repository()) else {
        return warnings;
    };
    while let Some((parent, name)) = above.split_name() {
        path = if path.is_empty() { name.into() } else { key_in(name, &path) };
        above = parent;
        let Ok(root) = stores.destination(&above) else { break };
        let Ok(Some(format)) = Format::of(&root).await else { break };
        let refresh = async {
            let document = root.document(format.key()).await?;
            match document.filter(|own| format.copies_in(own, &path).is_some()) {
                Some(document) => format.refresh((&root, document), (&own, &path)).await,
                None => Ok(()),
            }
        };
        if let Err(error) = Box::pin(refresh).await {
            warnings.push(format!(
                "{dest} has been written, but the consolidated metadata of {above}, which xarray \
                 reads, still describes it as it was. Consolidate that again. The cause: {error}"
            ));
        }
    }
    warnings
}
