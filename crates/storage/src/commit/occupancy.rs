//! Finding out whether DEST holds any data.
//!
//! Bookkeeping without a claim is not data: a late writer leaves it after DEST was deleted. Nor is a
//! [delete marker](super::removal), which on Azure can arrive after the deletion has ended (journal 1002),
//! and which stays at a [guarded](super::guard) key.

use futures::try_join;
use object_store::{ObjectMeta, path::Path};

use super::{
    BOOKKEEPING, Destination,
    client::{DELETE_BATCH, listing::ListedChild},
    ownership::{Expected, Found},
    records::layout,
};
use crate::Result;

/// What a search of DEST has found.
#[derive(Default)]
struct Occupancy {
    /// The first object that is data.
    data: Option<Path>,
    /// The delete markers that were passed over, but for the guarded ones.
    markers: Vec<(Path, ObjectMeta)>,
}

impl Destination {
    /// Whether one look at a bucket shows no claim, no data and no pending request in DEST. Writes nothing.
    pub async fn is_free(&self) -> Result<bool> {
        let root = Path::default();
        let (claim, data, is_pending) =
            try_join!(self.claim_record(), self.list_data(&root), self.is_any_pending())?;
        Ok(!self.client.is_file_system() && claim.is_none() && data.is_empty() && !is_pending)
    }

    /// Lists the children of `folder` that may be data. In a user's DEST it stops at the first.
    pub(super) async fn list_data(&self, folder: &Path) -> Result<Vec<ListedChild>> {
        let is_data = |child: &ListedChild| match child {
            _ if self.is_part_of_repository(child) => false,
            // S3 consoles create a folder as an empty object with the folder's own key.
            ListedChild::Object { key, .. } => !key.is_root(),
            ListedChild::Folder(folder) => folder.as_ref() != BOOKKEEPING,
        };
        self.client.list(folder, 1, |child| Some(child).filter(is_data)).await
    }

    /// Any object in DEST that is data. The delete markers that it meets are removed, unless they are guarded.
    pub(super) async fn first_data(&self) -> Result<Option<Path>> {
        let Occupancy { data, markers } =
            self.search(self.list_data(&Path::default()).await?).await?;
        Box::pin(self.remove_markers(&markers)).await.map(|()| data)
    }

    /// Any data among the `children` of DEST or below them, or else any link: a store under git-annex or
    /// DVC holds nothing but links. Writes nothing.
    pub(super) async fn any_data_or_link(
        &self,
        children: Vec<ListedChild>,
    ) -> Result<Option<String>> {
        match self.search(children).await?.data {
            Some(key) => Ok(Some(key.into())),
            None => self.client.first_link().await,
        }
    }

    /// Searches the `children` of DEST and all below them. Empty folders are not data.
    async fn search(&self, mut children: Vec<ListedChild>) -> Result<Occupancy> {
        while let Some(child) = children.pop() {
            match child {
                ListedChild::Object { len, .. } if self.may_be_marker(len) => {
                    return Box::pin(self.search_among_markers()).await;
                }
                ListedChild::Object { key, .. } => {
                    return Ok(Occupancy { data: Some(key), markers: Vec::new() });
                }
                ListedChild::Folder(folder) => children.extend(self.list_data(&folder).await?),
            }
        }
        Ok(Occupancy::default())
    }

    /// Like [`Self::search`], but it looks at each object.
    async fn search_among_markers(&self) -> Result<Occupancy> {
        let may_be_data =
            |key: &Path| !key.is_root() && !key.prefix_matches(&layout::bookkeeping());
        let max_keys = DELETE_BATCH + self.guarded_keys().await?.len();
        let keys = self.client.first_keys(&Path::default(), max_keys, may_be_data).await?;
        // A listing that is cut short may hide data.
        let mut data = keys.get(max_keys - 1).cloned();
        let mut markers = Vec::new();
        for key in keys {
            match self.look(&key, Expected::Anything).await? {
                Found::Nothing => {}
                Found::Marker(seen) => markers.push((key, seen)),
                _ => {
                    data = Some(key);
                    break;
                }
            }
        }
        // A guard is written before its markers, so it is read after them.
        let guarded = self.guarded_keys().await?;
        markers.retain(|(key, _)| !guarded.contains(key));
        Ok(Occupancy { data, markers })
    }
}
