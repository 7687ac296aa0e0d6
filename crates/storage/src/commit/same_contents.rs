//! Checks that the metadata and coordinates in DEST are those that a job would write.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{
    Claim, Destination, MetadataFormat, ProblemKind, ResultMetadata,
    ownership::{Documents, Found},
    records::{
        contents::{RecordedContents, ResultContents},
        envelope,
        layout::{self, Revision},
        limits::MAX_KEY_BYTES,
    },
};
use crate::{Error, Result};

/// How much longer another job's record of the same contents may be, for each object that it lists.
/// The record holds the objects' lengths, which change with the source's attributes.
const CONTENTS_TOLERANCE_BYTES: u64 = 64;
/// How much longer another job's provenance may be, which also depends on the source's attributes, and on
/// what earlier updates have replaced.
const PROVENANCE_TOLERANCE_BYTES: u64 = 256 << 10;

impl Destination {
    /// Fails unless the result that has this `claim` has the labels in `metadata`.
    pub async fn check_labels(
        &self,
        claim: Claim,
        metadata: &ResultMetadata,
        format: &dyn MetadataFormat,
    ) -> Result<()> {
        self.check_contents(Revision::of(claim), &ResultContents::of(metadata, format))
            .await
            .map(drop)
    }

    /// Records the result's contents unless an earlier job has. Returns the record that stands, and
    /// [`Claim::max_contents_bytes`].
    pub(super) async fn record_contents(
        &self,
        revision: Revision,
        ours: &ResultContents,
    ) -> Result<(Bytes, u64)> {
        let record = envelope::encode(ours);
        let max_bytes = record.len() as u64
            + PROVENANCE_TOLERANCE_BYTES
            + CONTENTS_TOLERANCE_BYTES * (ours.objects.len() as u64 + 1);
        Ok((self.client.create(&layout::contents(revision), record, max_bytes).await?, max_bytes))
    }

    /// Fails if DEST has damaged metadata, under which new chunks would be a wrong answer. Absent
    /// objects are no obstacle, because they are written again. Returns their keys.
    pub(super) async fn check_metadata(
        &self,
        documents: &Documents<'_>,
        metadata: &ResultMetadata,
    ) -> Result<BTreeSet<String>> {
        let problems = self.verify_metadata(documents, true).await?;
        let (damaged, absent): (Vec<_>, _) =
            problems.into_iter().partition(|problem| problem.kind == ProblemKind::Damaged);
        let mut absent: BTreeSet<_> = absent.into_iter().map(|problem| problem.key).collect();
        for damaged in &damaged {
            let key = &damaged.key;
            let found = match documents.expected(key) {
                Some(expected) => self.look(&self.final_key(key)?, expected).await?,
                None => Found::Foreign,
            };
            match found {
                Found::Marker(_) => drop(absent.insert(key.clone())),
                Found::Nothing | Found::Own(_) | Found::Blank(_)
                    if metadata.withheld.contains_key(key) => {}
                _ => return Err(Error::DamagedMetadata { object: self.location().join(key) }),
            }
        }
        Ok(absent)
    }

    /// Fails unless `revision` was made for the same contents as `ours`. The request's hash does not
    /// cover the values of coordinates, and chunks under old labels would be a wrong answer. Returns
    /// [`Claim::max_contents_bytes`].
    pub(super) async fn check_contents(
        &self,
        revision: Revision,
        ours: &ResultContents,
    ) -> Result<u64> {
        let (theirs, max_bytes) = self.record_contents(revision, ours).await?;
        let theirs: RecordedContents = self.client.decode(&layout::contents(revision), &theirs)?;
        let Some(key) = ours.difference(&theirs) else { return Ok(max_bytes) };
        let shown = format!("{key:.MAX_KEY_BYTES$}");
        if ours.objects.contains_key(key) {
            return Err(Error::Relabelled { object: self.location().join(&shown) });
        }
        Err(self.occupied(format!(
            "holds a result with {shown}, which --overwrite would replace: the source has lost \
             that coordinate"
        )))
    }
}
