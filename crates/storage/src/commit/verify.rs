//! Checking a result against its manifests, with nothing but DEST at hand.

use std::fmt;

use serde::Serialize;

use super::{
    Counts, Destination, ManifestLimits, MetadataFormat, Staged,
    client::{IN_FLIGHT, each, share_of},
    close::FilledSlots,
    records::{
        contents::ResultContents,
        layout::{self, SlotId},
    },
};
use crate::{Error, Result};

/// The most labels or findings that are spelt out for people.
const SHOWN: usize = 10;

/// The state of a result.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct VerifyReport {
    /// Whether every sub-shuffle is committed and published, and nothing is wrong.
    pub complete: bool,
    /// Whether checksums were compared, or only lengths.
    pub deep: bool,
    /// The source and the request.
    pub description: String,
    /// Every sub-shuffle of the plan, in order.
    pub sub_shuffles: Vec<SubShuffleReport>,
    /// The labels of those that are not committed.
    pub missing: Vec<String>,
    /// Objects that are not as committed.
    pub findings: Vec<Problem>,
    /// The files that the manifests name.
    pub files: u64,
    /// The elements that the manifests account for.
    pub counts: Counts,
}

/// The state of one sub-shuffle.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SubShuffleReport {
    /// Its index in the plan.
    pub index: u64,
    /// Its name for people.
    pub label: String,
    /// Whether it has a manifest.
    pub committed: bool,
    /// Whether all its files are at their keys and sound. Only then is a NaN in it a true NaN.
    pub published: bool,
}

/// An object that is not as committed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    /// Its key in DEST.
    pub key: String,
    /// What is wrong.
    pub flaw: ProblemKind,
}

/// What can be wrong with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ProblemKind {
    /// It is not at its key yet. Running the request again puts it there.
    Unpublished,
    /// It is neither at its key nor in staging.
    Lost,
    /// Its length or checksum is wrong, or it is metadata that describes other data.
    Damaged,
}

impl VerifyReport {
    /// Whether the whole result is there, as committed.
    pub fn is_complete(&self) -> bool {
        self.complete
    }
}

/// What was found of one manifest.
#[derive(Default)]
struct ManifestCheck {
    files: u64,
    counts: Counts,
    findings: Vec<Problem>,
}

impl Destination {
    /// Compares DEST with its records: all metadata, the presence and length of every chunk, and if
    /// `deep` their checksums too.
    pub async fn verify(&self, deep: bool, format: &dyn MetadataFormat) -> Result<VerifyReport> {
        let unclaimed = || Error::NoResult { dest: self.location().clone() };
        let holder = self.holder().await?.ok_or_else(unclaimed)?;
        let (ResultContents { labels, limits, .. }, mut findings) =
            self.audit_contents(holder.id, deep, format).await?;
        let FilledSlots { slots, surplus } = self.filled_slots(holder.id, &limits).await?;
        // Without the record of the contents, there is no telling which manifests belong.
        let surplus = surplus.filter(|_| limits.sub_shuffles > 0);
        findings.extend(
            surplus
                .map(|slot| Problem { key: slot.record().to_string(), flaw: ProblemKind::Damaged }),
        );
        let width = share_of(slots.len());
        let audits =
            each(&slots, IN_FLIGHT, |&slot| self.audit(slot, &limits, deep, width)).await?;

        let mut sub_shuffles: Vec<_> = (0..)
            .zip(labels)
            .map(|(index, label)| SubShuffleReport {
                index,
                label,
                committed: false,
                published: false,
            })
            .collect();
        let mut total = ManifestCheck { findings, ..ManifestCheck::default() };
        for (slot, audit) in slots.iter().zip(audits) {
            if let Some(state) = sub_shuffles.get_mut(slot.sub_shuffle as usize) {
                (state.committed, state.published) = (true, audit.findings.is_empty());
            }
            total.files += audit.files;
            total.counts += audit.counts;
            total.findings.extend(audit.findings);
        }
        let ManifestCheck { files, counts, findings } = total;
        let missing: Vec<_> =
            sub_shuffles.iter().filter(|s| !s.committed).map(|s| s.label.clone()).collect();
        let complete = missing.is_empty() && findings.is_empty();
        let description = holder.description;
        Ok(VerifyReport {
            complete,
            deep,
            description,
            sub_shuffles,
            missing,
            findings,
            files,
            counts,
        })
    }

    /// What the result consists of, and what is wrong with its metadata and coordinates.
    async fn audit_contents(
        &self,
        id: u64,
        deep: bool,
        format: &dyn MetadataFormat,
    ) -> Result<(ResultContents, Vec<Problem>)> {
        let key = layout::contents(id);
        let Some(contents) = self.contents(id).await? else {
            return Ok((
                ResultContents::default(),
                vec![Problem { key: key.to_string(), flaw: ProblemKind::Unpublished }],
            ));
        };
        let findings = self.audit_outline(&contents, deep, format).await?;
        Ok((contents, findings))
    }

    async fn audit(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
        deep: bool,
        width: usize,
    ) -> Result<ManifestCheck> {
        let committed = match self.read_slot(slot, limits).await {
            Err(Error::DamagedResult { .. }) => None,
            content => content?.committed(),
        };
        let Some(manifest) = committed.map(|committed| committed.manifest) else {
            let finding = Problem { key: slot.record().to_string(), flaw: ProblemKind::Damaged };
            return Ok(ManifestCheck { findings: vec![finding], ..ManifestCheck::default() });
        };
        let findings = each(&manifest.files, width, |file| async {
            let flaw = self.flaw(slot, file, deep).await?;
            Ok(flaw.map(|flaw| Problem { key: file.key.clone(), flaw }))
        });
        let findings = findings.await?.into_iter().flatten().collect();
        Ok(ManifestCheck { files: manifest.files.len() as u64, counts: manifest.counts, findings })
    }

    async fn flaw(&self, slot: SlotId, file: &Staged, deep: bool) -> Result<Option<ProblemKind>> {
        let key = self.zarr_key(&file.key)?;
        let mut len = self.objects.len(&key).await?;
        if len.is_none() {
            if self.objects.len(&layout::staged(&slot.staging(), file)).await?.is_some() {
                return Ok(Some(ProblemKind::Unpublished));
            }
            // A publisher may have moved it between the two looks.
            len = self.objects.len(&key).await?;
        }
        let Some(len) = len else { return Ok(Some(ProblemKind::Lost)) };
        let sound =
            len == file.len && (!deep || self.objects.checksum(&key, len).await? == file.checksum);
        Ok((!sound).then_some(ProblemKind::Damaged))
    }
}

impl fmt::Display for VerifyReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, files) = (self.sub_shuffles.len(), self.files);
        let state = if self.complete { "complete" } else { "incomplete" };
        write!(f, "{state}: {} of {all} sub-shuffles are committed", all - self.missing.len())?;
        if self.complete {
            let compared = if self.deep { "checksums" } else { "lengths" };
            return write!(f, ", and all {files} files have the {compared} of their manifests");
        }
        list(f, "not committed", self.missing.iter())?;
        let keys = |flaw| self.findings.iter().filter(move |x| x.flaw == flaw).map(|x| &x.key);
        list(f, "not published", keys(ProblemKind::Unpublished))?;
        list(f, "lost", keys(ProblemKind::Lost))?;
        list(f, "damaged", keys(ProblemKind::Damaged))?;
        if self.findings.iter().all(|finding| finding.flaw == ProblemKind::Unpublished) {
            write!(f, "\n  Run the same request again to finish it.")
        } else {
            write!(f, "\n  Restore those files, or remove the result and run the request again.")
        }
    }
}

/// A line that names the first few of `items`, if there are any.
fn list<'a>(
    f: &mut fmt::Formatter<'_>,
    heading: &str,
    mut items: impl Iterator<Item = &'a String>,
) -> fmt::Result {
    let shown: Vec<_> = items.by_ref().take(SHOWN).map(String::as_str).collect();
    if !shown.is_empty() {
        write!(f, "\n  {heading}: {}", shown.join(", "))?;
    }
    match items.count() {
        0 => Ok(()),
        more => write!(f, " and {more} more"),
    }
}
