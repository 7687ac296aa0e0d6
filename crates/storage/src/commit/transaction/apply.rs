//! The stages by which a committed revision takes the place of its base.
//!
//! ```text
//!   revoke the base's moves ► remove what is obsolete ► mask ► chunks and coordinates ► documents ► the root
//! ```

use futures::try_join;

use super::{
    CONCURRENT_SUB_SHUFFLES, Transaction,
    diff::{Waiting, removal_stage},
};
use crate::{
    Result, Staged,
    commit::{
        client::{CONCURRENT_COMMIT_REQUESTS, DELETE_BATCH, concurrency_share, each},
        ownership::{Expected, Found, Target, identity_of},
        publish::Replacing,
        records::{expected_object::ExpectedObject, layout},
        removal::Remover,
    },
};

impl Transaction<'_> {
    pub(super) async fn apply(&self) -> Result<()> {
        let (dest, metadata) = (self.dest, &self.difference.metadata);
        try_join!(dest.remove_staging(self.base), Box::pin(dest.revoke_uploads(self.base.claim)))?;
        let obsolete = Box::pin(self.obsolete()).await?;
        if !obsolete.is_empty() {
            Box::pin(self.remove(obsolete)).await?;
        }
        Box::pin(dest.exclude_earlier_removals()).await?;
        Box::pin(self.mask(self.difference.new_files().collect())).await?;

        let (root, rest) = metadata.files.split_last().unzip();
        let (early, mut documents): (Vec<_>, Vec<_>) =
            rest.into_iter().flatten().cloned().partition(|file| self.goes_with_chunks(file));
        documents.extend(root.cloned());
        let early = Waiting { folder: metadata.folder.clone(), files: early };
        let all: Vec<_> = [&early].into_iter().chain(&self.difference.chunks).collect();
        let concurrency =
            2 * concurrency_share(self.difference.chunks.len().min(CONCURRENT_SUB_SHUFFLES));
        each(&all, CONCURRENT_SUB_SHUFFLES, |Waiting { folder, files }| async move {
            let (old, files) = (self.replaced_by(files)?, Vec::from_iter(files));
            let moving = dest.move_into_place(
                self.revision,
                folder,
                &files,
                Replacing::Files(&old),
                concurrency,
            );
            Box::pin(moving).await.map(drop)
        })
        .await?;
        Box::pin(self.put_documents(&documents)).await
    }

    /// Whether the metadata `file` is a coordinate's chunk, or bookkeeping. Under a longer shape the old chunk
    /// of a coordinate would give its padding as labels, so it is replaced before any document.
    fn goes_with_chunks(&self, file: &Staged) -> bool {
        // The edit of another program's store records its documents by their bytes too.
        let is_document = |own: &ExpectedObject| matches!(own, ExpectedObject::Document { .. });
        let objects = &self.change.next.contents.objects;
        let is_coordinate = objects.get(&file.key).is_some_and(|own| !is_document(own))
            && objects.values().rev().any(is_document);
        is_coordinate || file.key.split('/').next() == Some(layout::BOOKKEEPING)
    }

    /// The files that the revision does not have. If their removal, or a new chunk, would make an old document
    /// lie, the documents that change go too. Readers then find no result for a while.
    pub(super) async fn obsolete(&self) -> Result<Vec<Target<'_>>> {
        let (dest, metadata) = (self.dest, &self.difference.metadata.files);
        let is_new = |key: &str| metadata.iter().any(|file| file.key == key);
        let copies = self.old_documents.optional().filter(|key| !is_new(key));
        let mut targets = Vec::new();
        for key in self.difference.obsolete.iter().map(String::as_str).chain(copies) {
            let path = dest.final_key(key)?;
            targets.extend(self.old(key).map(|old| (path, old)));
        }
        let outdated = each(metadata, CONCURRENT_COMMIT_REQUESTS, |file| self.outdated(file));
        let outdated: Vec<_> = outdated.await?.into_iter().flatten().collect();
        let intermediates = layout::intermediates(self.revision.claim);
        if targets.iter().any(|(key, _)| !key.prefix_matches(&intermediates))
            || outdated.iter().any(|(_, is_extended)| !is_extended)
        {
            targets.extend(outdated.into_iter().map(|(target, _)| target));
            if !is_new(layout::marker().as_ref()) {
                targets.push((layout::marker(), Expected::Anything));
            }
        }
        Ok(targets)
    }

    /// The version of the base's document that `file` replaces with other bytes, if that is still there, and
    /// whether the new one only [extends](crate::MetadataFormat::extends) it.
    async fn outdated(&self, file: &Staged) -> Result<Option<(Target<'static>, bool)>> {
        let (dest, key) = (self.dest, self.dest.final_key(&file.key)?);
        let Some(old @ Expected::Document { .. }) = self.old(&file.key) else { return Ok(None) };
        let Found::Own(seen) = dest.look(&key, old).await? else { return Ok(None) };
        let is_small = file.len <= dest.max_document_bytes(seen.size);
        let _room = dest.closing.reserve(seen.size + if is_small { file.len } else { 0 }).await;
        let staged = layout::staged(&self.difference.metadata.folder, file);
        let new =
            async { if is_small { dest.client.read(&staged, file.len).await } else { Ok(None) } };
        let is_extended = match try_join!(dest.client.read_version(&key, &seen, 0..seen.size), new)?
        {
            (Some(_), _) if !is_small => false,
            (Some(old), Some(new)) if old != new => self.format.extends(&file.key, &old, &new),
            // If the new document has left its staging, it is published.
            _ => return Ok(None),
        };
        Ok(Some(((key, Expected::Version { identity: identity_of(&seen) }), is_extended)))
    }

    /// Removes `targets`, stage by stage, while the revision has no successor.
    async fn remove(&self, mut targets: Vec<Target<'_>>) -> Result<()> {
        let (dest, claim) = (self.dest, self.revision.claim);
        targets.sort_by_key(removal_stage);
        let stages = targets.chunk_by(|one, other| removal_stage(one) == removal_stage(other));
        let batches: Vec<_> = stages.flat_map(|stage| stage.chunks(DELETE_BATCH)).collect();

        Box::pin(dest.settle_markers(claim, None)).await?;
        let guarded = &dest.guarded_keys().await?;
        let Some(remover) = Remover::begin(dest, None, false).await? else {
            dest.check_revision(self.revision).await?;
            return Err(dest.unfinished("another process is removing files there"));
        };
        let all_batches = async {
            let may_go_on = || async { dest.check_revision(self.revision).await.map(|()| true) };
            for batch in batches {
                Box::pin(remover.remove(batch, (Some(claim), guarded), may_go_on)).await?;
            }
            // A chunk may have to go where a folder was.
            remover.tidy_outside_bookkeeping().await
        };
        let outcome = all_batches.await;
        remover.end(outcome, false).await
    }
}
