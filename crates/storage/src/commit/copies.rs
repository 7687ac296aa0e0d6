//! Reading and replacing the documents of a group that no job has written, and that holds a DEST.

use bytes::Bytes;
use object_store::path::Path;

use super::{
    BOOKKEEPING, Destination,
    client::{listing::ListedChild, place::replacing},
};
use crate::{Result, fs::OpenRoot};

/// The largest such document. Only clients and sandboxed subprocesses read them.
const MAX_DOCUMENT_BYTES: u64 = 1 << 30;
/// How often a document is made anew, if other programs keep replacing it.
const MAX_REWRITES: usize = 8;

/// Whether `name` is that of the bookkeeping, or of a hidden result of an edit or an overwrite.
fn is_working_folder(name: &str) -> bool {
    name == BOOKKEEPING || name.starts_with('.') && name.contains(".gridshift-")
}

impl Destination {
    /// The document at `key`, if there is one.
    pub async fn document(&self, key: &str) -> Result<Option<Bytes>> {
        self.client.read(&self.final_key(key)?, MAX_DOCUMENT_BYTES).await
    }

    /// Whether there is a document at `key`.
    pub async fn has_document(&self, key: &str) -> Result<bool> {
        Ok(self.client.len(&self.final_key(key)?).await?.is_some())
    }

    /// Whether a deletion, an update or an edit has committed and is unfinished, so that anybody may finish it.
    pub async fn is_being_replaced(&self) -> Result<bool> {
        let Some(record) = self.claim_record().await? else { return Ok(false) };
        if record.is_deleted {
            return Ok(!record.is_guest);
        }
        let history = self.history(record.id).await?;
        Ok(history.incoming.is_some_and(|incoming| incoming != history.current))
    }

    /// The keys of the folders directly in `folder`, without those in which Gridshift works.
    pub async fn folders_in(&self, folder: &str) -> Result<Vec<String>> {
        let folder = if folder.is_empty() { Path::default() } else { self.final_key(folder)? };
        let key = |child| match child {
            ListedChild::Folder(key) if !key.filename().is_some_and(is_working_folder) => {
                Some(key.into())
            }
            _ => None,
        };
        self.client.list(&folder, u64::MAX, key).await
    }

    /// Replaces the document at `key` by what `change` makes of it, if anything. Callers take turns, with each
    /// other and with edits.
    pub async fn rewrite_document<F: Future<Output = Result<Option<Bytes>>>>(
        &self,
        key: &str,
        change: impl Fn(Bytes) -> F,
    ) -> Result<()> {
        let path = &self.final_key(key)?;
        let rewrite = async {
            for _ in 0..MAX_REWRITES {
                let Some((seen, _)) = self.client.describe(path).await? else { return Ok(()) };
                let Some(old) = self.document(key).await? else { return Ok(()) };
                let Some(new) = change(old).await? else { return Ok(()) };
                let (name, bytes) = (key.to_owned(), new.clone());
                let e_tag = seen.e_tag.clone().unwrap_or_default();
                let replace = move |root: std::io::Result<OpenRoot>| {
                    root?.replace_keeping_access(&name, &e_tag, bytes.into())
                };
                let is_replaced = match self.client.in_folder("write", replace).await? {
                    Some(is_replaced) => is_replaced,
                    None => self.client.put_if(path, &new, &replacing(&seen)).await?,
                };
                if is_replaced {
                    return Ok(());
                }
            }
            Err(self.occupied("keeps being changed by others".into()))
        };
        Box::pin(self.with_edit_lock(rewrite)).await
    }
}
