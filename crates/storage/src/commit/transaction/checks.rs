//! What must hold before a revision commits, or is finished. Nothing here changes the result.

use std::collections::BTreeSet;

use futures::join;
use xxhash_rust::xxh3::xxh3_64;

use super::{CONCURRENT_SUB_SHUFFLES, Transaction, diff::Waiting};
use crate::{
    Error, Result,
    commit::{
        client::{CONCURRENT_COMMIT_REQUESTS, each},
        ownership::Expected,
        publish::Replacing,
        records::layout,
    },
};

impl Transaction<'_> {
    /// Refuses a revision that could not be applied, or would drop what has come to its base.
    pub(super) async fn check_may_commit(&self) -> Result<()> {
        let dest = self.dest;
        let files = self.difference.new_files().map(|file| (file.key.as_str(), file.checksum));
        let files = files.collect();
        let checks = join!(
            dest.check_revision(self.base),
            Box::pin(self.check_base_is_unchanged()),
            Box::pin(self.check_can_move()),
            Box::pin(dest.check_revives_no_write(&files, Some(self.base.claim))),
            Box::pin(self.check_can_remove()),
        );
        <[_; 5]>::from(checks).into_iter().collect()
    }

    /// Fails if a new file is lost or damaged, or another program's file is in its way.
    async fn check_can_move(&self) -> Result<()> {
        for committed in &self.change.computed {
            if let Some(folder) = committed.staging_after(self.base.number) {
                self.dest.check_staged(committed, &folder).await?;
            }
        }
        let all: Vec<_> = self.difference.waiting().collect();
        let checks = each(&all, CONCURRENT_SUB_SHUFFLES, |Waiting { folder, files }| async move {
            let old = self.replaced_by(files)?;
            self.dest.check_can_move(self.revision, folder, files, Replacing::Files(&old)).await
        });
        checks.await.map(drop)
    }

    async fn check_can_remove(&self) -> Result<()> {
        if !self.dest.may_repeat_deletes() {
            return Ok(());
        }
        let removed = self.obsolete().await?;
        if removed.iter().all(|(key, _)| key.prefix_matches(&layout::bookkeeping())) {
            return Ok(());
        }
        self.dest.check_keys_can_be_reused().await
    }

    /// Fails if an update would drop what has come to its base since that was checked: another update, an
    /// array or an attribute.
    async fn check_base_is_unchanged(&self) -> Result<()> {
        let (dest, written) = (self.dest, &self.old_documents);
        let Some(checked) = &self.update.checked_base else { return Ok(()) };
        let changed = || Error::BaseChanged { dest: dest.location().clone() };
        let (old, new) = (&self.change.base.provenance, &self.change.next.provenance);
        if xxh3_64(old.as_bytes()) != checked.provenance && old != new {
            return Err(changed());
        }
        // A repository merges what others have added as it commits.
        if dest.repository().is_some() {
            return Ok(());
        }
        let new: &BTreeSet<_> =
            &self.update.metadata.iter().map(|file| (&*file.key, file.checksum)).collect();
        let all: Vec<_> = written.all().collect();
        let documents = each(&all, CONCURRENT_COMMIT_REQUESTS, |&(key, expected)| async move {
            let Expected::Document { len, .. } = expected else { return Ok(()) };
            let now = dest.client.read(&dest.final_key(key)?, dest.max_document_bytes(len)).await?;
            let is_known =
                |now| checked.documents.get(key) == Some(&now) || new.contains(&(key, now));
            now.map(|bytes| xxh3_64(&bytes)).is_none_or(is_known).then_some(()).ok_or_else(changed)
        });
        let (nodes, documents) = join!(dest.check_has_no_other_nodes(written, &[]), documents);
        nodes.and(documents.map(drop))
    }

    /// Refuses to finish an interrupted update while the result has an array that another program has added
    /// since (journal 3400).
    pub(super) async fn check_may_be_finished(&self) -> Result<()> {
        // An edit checks no base, and nor did an update of 0.7.0.
        let is_update = self.update.checked_base.is_some()
            || self.update.answers_version == 0 && !self.is_edit().await?;
        if !is_update || self.dest.repository().is_some() {
            return Ok(());
        }
        self.dest.check_has_no_other_nodes(&self.old_documents, &self.update.metadata).await
    }
}
