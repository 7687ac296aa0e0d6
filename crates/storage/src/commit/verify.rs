//! Verifying a result against its manifests. This needs only DEST, and not the source.

use std::fmt;

use serde::Serialize;

use super::{
    Counts, Destination, ManifestLimits, MetadataFormat, RecordBudget, Staged,
    claim::ClaimRecord,
    client::{concurrency_share, each},
    close::FilledSlots,
    ownership::{Documents, Expected, Found},
    records::{
        contents::{RecordedContents, ResultContents},
        layout::{self, Revision, SlotId},
    },
};
use crate::{Error, Result, commit::client::CONCURRENT_COMMIT_REQUESTS};

/// The most bytes that are held at once for their checksums.
const CHECKED_BYTES: u32 = 512 << 20;
/// The most labels or keys that one line of a printed report names.
const MAX_LISTED: usize = 10;

const OLD_RESULT_WARNING: &str = "Gridshift 0.6.0 or older began this result, and gave wrong answers \
    to some requests. See in docs/wrong-answers.md whether to run this one again, with --overwrite.";
const UNRECORDED_WARNING: &str = "Gridshift 0.1.0 recorded no checksums of this result's metadata \
    and coordinates, so only their presence was checked.";

/// What [`Destination::verify`] found.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct VerifyReport {
    /// Whether every sub-shuffle is committed and published, and nothing is wrong.
    pub complete: bool,
    /// Set if an update has begun, and has not ended.
    pub unfinished_update: Option<UnfinishedUpdate>,
    /// Whether checksums were compared, or only lengths.
    pub deep: bool,
    /// The source and the request.
    pub description: String,
    /// Every sub-shuffle of the plan, in order.
    pub sub_shuffles: Vec<SubShuffleReport>,
    /// The labels of the sub-shuffles that are not committed.
    pub missing: Vec<String>,
    /// Objects that are not as committed.
    #[serde(rename = "findings")]
    pub problems: Vec<Problem>,
    /// The number of files that the manifests name.
    pub files: u64,
    /// The elements that the manifests account for.
    pub counts: Counts,
    /// Reasons to doubt the values, even if every file is as it was committed.
    pub warnings: Vec<&'static str>,
}

/// How far an update has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum UnfinishedUpdate {
    /// The update has changed nothing that readers see. The report is about the earlier result.
    Computing,
    /// Some files are old and some are new. None is verified.
    Publishing,
}

/// The state of one sub-shuffle.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SubShuffleReport {
    /// The sub-shuffle's index in the plan.
    pub index: u64,
    /// The sub-shuffle's label, such as "2019".
    pub label: String,
    /// Whether the sub-shuffle has a manifest.
    pub committed: bool,
    /// Whether all the sub-shuffle's files are intact at their keys. Only then does a NaN in it mean
    /// missing data.
    pub published: bool,
}

/// An object that is not as committed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Problem {
    /// The object's key in DEST.
    pub key: String,
    /// What is wrong with the object.
    #[serde(rename = "flaw")]
    pub kind: ProblemKind,
}

/// What can be wrong with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ProblemKind {
    /// The object is not at its key yet. Running the request again puts it there.
    Unpublished,
    /// The object is neither at its key nor in staging.
    Lost,
    /// The object's length or checksum is wrong, or it is metadata that describes other data.
    Damaged,
}

impl VerifyReport {
    /// Whether the whole result is there, as committed.
    pub fn is_complete(&self) -> bool {
        self.complete
    }
}

/// The outcome of verifying one manifest's files.
#[derive(Default)]
struct ManifestCheck {
    files: u64,
    counts: Counts,
    problems: Vec<Problem>,
}

impl Destination {
    /// Whether DEST holds a result that a release with known wrong answers began. Fails with
    /// [`Error::UnfinishedUpdate`] if it holds the chunks of two revisions.
    pub async fn is_old(&self) -> Result<bool> {
        let Some(record) = self.claim_record().await? else { return Ok(false) };
        if record.is_old() {
            return Ok(true);
        }
        // An abort record has changed no chunk, and a guest's claim is deleted only once its edit has ended.
        let history = self.history(record.id).await?;
        if history.incoming.is_some_and(|incoming| incoming != history.current)
            && (!record.is_guest || self.is_live(record.id).await?)
        {
            return Err(self.unfinished("some chunks are old, and some are new"));
        }
        Ok(false)
    }

    /// Compares DEST with its records: all metadata, the presence and length of every chunk, and if
    /// `deep` their checksums too.
    pub async fn verify(&self, deep: bool, format: &dyn MetadataFormat) -> Result<VerifyReport> {
        let this = self.clone().copying_within(RecordBudget::new(CHECKED_BYTES));
        this.verify_within_budget(deep, format).await
    }

    async fn verify_within_budget(
        &self,
        deep: bool,
        format: &dyn MetadataFormat,
    ) -> Result<VerifyReport> {
        let unclaimed = || Error::NoResult { dest: self.location().clone() };
        let claim_record = self.claim_record().await?.ok_or_else(unclaimed)?;
        if claim_record.is_deleted {
            return Err(Error::PartlyDeleted { dest: self.location().clone() });
        }
        let history = self.history(claim_record.id).await?;
        let current = history.current;
        if history.incoming.is_none() {
            let report = self.verify_revision(&claim_record, current, deep, format).await;
            if self.successor(current).await?.is_none() {
                let unfinished_update =
                    history.awaits_update().then_some(UnfinishedUpdate::Computing);
                let report = report?;
                let complete = report.complete && unfinished_update.is_none();
                return Ok(VerifyReport { complete, unfinished_update, ..report });
            }
        }
        let unfinished_update = Some(UnfinishedUpdate::Publishing);
        Ok(VerifyReport { unfinished_update, deep, ..VerifyReport::default() })
    }

    async fn verify_revision(
        &self,
        claim_record: &ClaimRecord,
        revision: Revision,
        deep: bool,
        format: &dyn MetadataFormat,
    ) -> Result<VerifyReport> {
        let (ResultContents { labels, limits, .. }, mut problems) =
            self.verify_contents(revision, deep, format).await?;
        let FilledSlots { slots, surplus } = self.filled_slots(revision, &limits).await?;
        // Without the record of the contents, there is no telling which manifests belong.
        let surplus = surplus.filter(|_| limits.sub_shuffles > 0);
        problems.extend(
            surplus
                .map(|slot| Problem { key: slot.record().to_string(), kind: ProblemKind::Damaged }),
        );
        let concurrency = concurrency_share(slots.len());
        let checks = each(&slots, CONCURRENT_COMMIT_REQUESTS, |&slot| {
            self.verify_slot(slot, &limits, deep, concurrency)
        })
        .await?;

        let mut sub_shuffles: Vec<_> = (0..)
            .zip(labels)
            .map(|(index, label)| SubShuffleReport {
                index,
                label,
                committed: false,
                published: false,
            })
            .collect();
        let mut total = ManifestCheck { problems, ..ManifestCheck::default() };
        for (slot, check) in slots.iter().zip(checks) {
            if let Some(state) = sub_shuffles.get_mut(slot.sub_shuffle as usize) {
                (state.committed, state.published) = (true, check.problems.is_empty());
            }
            total.files += check.files;
            total.counts += check.counts;
            total.problems.extend(check.problems);
        }
        let ManifestCheck { files, counts, problems } = total;
        let missing: Vec<_> =
            sub_shuffles.iter().filter(|s| !s.committed).map(|s| s.label.clone()).collect();
        let complete = missing.is_empty() && problems.is_empty();
        let warnings = [
            (claim_record.is_old(), OLD_RESULT_WARNING),
            (claim_record.result_format == 1, UNRECORDED_WARNING),
        ];
        let warnings =
            warnings.iter().filter_map(|&(applies, text)| applies.then_some(text)).collect();
        let description = self.request_of(claim_record, revision).await?.description;
        Ok(VerifyReport {
            complete,
            unfinished_update: None,
            deep,
            description,
            sub_shuffles,
            missing,
            problems,
            files,
            counts,
            warnings,
        })
    }

    /// Reads the record of the result's contents, and verifies its metadata and coordinates.
    async fn verify_contents(
        &self,
        revision: Revision,
        deep: bool,
        format: &dyn MetadataFormat,
    ) -> Result<(ResultContents, Vec<Problem>)> {
        let key = layout::contents(revision);
        let Some(mut contents) = self.contents(revision).await? else {
            return Ok((
                ResultContents::default(),
                vec![Problem { key: key.to_string(), kind: ProblemKind::Unpublished }],
            ));
        };
        let objects = std::mem::take(&mut contents.objects);
        let recorded =
            RecordedContents { objects, has_second_digests: contents.has_second_digests };
        let problems = self.verify_metadata(&Documents::new(&recorded, format), deep).await?;
        Ok((contents, problems))
    }

    /// The metadata and coordinates that are absent or not as in `documents`. Unless `deep`, only
    /// the lengths of coordinates are compared.
    pub(super) async fn verify_metadata(
        &self,
        documents: &Documents<'_>,
        deep: bool,
    ) -> Result<Vec<Problem>> {
        let objects: Vec<_> = documents.all().collect();
        let problems = each(&objects, CONCURRENT_COMMIT_REQUESTS, |&(key, expected)| async move {
            let path = self.final_key(key)?;
            let is_intact = match expected {
                Expected::File { len, checksum, .. } => match self.client.len(&path).await? {
                    Some(_) if deep => {
                        Some(self.client.checksum(&path, len).await? == Some(checksum))
                    }
                    found => found.map(|found| found == len),
                },
                document => match self.look(&path, document).await? {
                    Found::Nothing => None,
                    found => Some(matches!(found, Found::Own(_))),
                },
            };
            let kind = match is_intact {
                None if documents.is_optional(key) => return Ok(None),
                None => ProblemKind::Unpublished,
                Some(true) => return Ok(None),
                Some(false) => ProblemKind::Damaged,
            };
            Ok(Some(Problem { key: key.to_owned(), kind }))
        });
        Ok(problems.await?.into_iter().flatten().collect())
    }

    async fn verify_slot(
        &self,
        slot: SlotId,
        limits: &ManifestLimits,
        deep: bool,
        concurrency: usize,
    ) -> Result<ManifestCheck> {
        let committed = match self.read_slot(slot, limits).await {
            Err(Error::DamagedResult { .. }) => None,
            content => content?.committed(),
        };
        let Some(mut manifest) = committed.map(|committed| committed.manifest) else {
            let problem = Problem { key: slot.record().to_string(), kind: ProblemKind::Damaged };
            return Ok(ManifestCheck { problems: vec![problem], ..ManifestCheck::default() });
        };
        // The stages that read an intermediate file have compared its checksum.
        manifest.files.retain(|file| !file.is_intermediate());
        // Until a slot is published, a file at one of its keys may be another program's.
        let deep = deep || self.client.len(&slot.intent()).await?.is_some();
        let problems = each(&manifest.files, concurrency, |file| async {
            let kind = self.verify_file(slot, file, deep).await?;
            Ok(kind.map(|kind| Problem { key: file.key.clone(), kind }))
        });
        let problems = problems.await?.into_iter().flatten().collect();
        Ok(ManifestCheck { files: manifest.files.len() as u64, counts: manifest.counts, problems })
    }

    pub(super) async fn verify_file(
        &self,
        slot: SlotId,
        file: &Staged,
        deep: bool,
    ) -> Result<Option<ProblemKind>> {
        let key = self.published_key(slot.revision.claim, file)?;
        let mut len = self.client.len(&key).await?;
        if len.is_none() {
            if self.client.len(&layout::staged(&slot.staging(), file)).await?.is_some() {
                return Ok(Some(ProblemKind::Unpublished));
            }
            // A publisher may have moved it between the two looks.
            len = self.client.len(&key).await?;
        }
        let Some(len) = len else { return Ok(Some(ProblemKind::Lost)) };
        let sound = len == file.len
            && (!deep || self.client.checksum(&key, len).await? == Some(file.checksum));
        Ok((!sound).then_some(ProblemKind::Damaged))
    }
}

impl fmt::Display for VerifyReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, files) = (self.sub_shuffles.len(), self.files);
        let state = if self.complete { "complete" } else { "incomplete" };
        for warning in &self.warnings {
            writeln!(f, "warning: {warning}")?;
        }
        if let Some(update) = self.unfinished_update {
            let state = match update {
                UnfinishedUpdate::Computing => "It has not changed the earlier result yet",
                UnfinishedUpdate::Publishing => "Some chunks are old, and some are new",
            };
            write!(f, "incomplete: an update is unfinished. {state}.")?;
            list(f, "lost or damaged", self.problems.iter().map(|problem| &problem.key))?;
            return write!(f, "\n  Unless it is still running, run it again to finish it.");
        }
        write!(f, "{state}: {} of {all} sub-shuffles are committed", all - self.missing.len())?;
        if self.complete {
            let compared = if self.deep { "checksums" } else { "lengths" };
            return write!(f, ", and all {files} files have the {compared} of their manifests");
        }
        list(f, "not committed", self.missing.iter())?;
        let keys = |kind| self.problems.iter().filter(move |x| x.kind == kind).map(|x| &x.key);
        list(f, "not published", keys(ProblemKind::Unpublished))?;
        list(f, "lost", keys(ProblemKind::Lost))?;
        list(f, "damaged", keys(ProblemKind::Damaged))?;
        if self.problems.iter().all(|problem| problem.kind == ProblemKind::Unpublished) {
            return write!(f, "\n  Run the same request again to finish it.");
        }
        if keys(ProblemKind::Damaged).next().is_some() {
            write!(
                f,
                "\n  A change by another program, such as an append, looks the same. If that was meant, keep \
                 this store, and read it with xarray. If not:"
            )?;
        }
        write!(
            f,
            "\n  Restore those files, or remove the result (`gridshift delete --force`) and run the request again."
        )
    }
}

/// Writes a line that names the first few of `items`, if there are any.
fn list<'a>(
    f: &mut fmt::Formatter<'_>,
    heading: &str,
    mut items: impl Iterator<Item = &'a String>,
) -> fmt::Result {
    let shown: Vec<_> = items.by_ref().take(MAX_LISTED).map(String::as_str).collect();
    if !shown.is_empty() {
        write!(f, "\n  {heading}: {}", shown.join(", "))?;
    }
    match items.count() {
        0 => Ok(()),
        more => write!(f, " and {more} more"),
    }
}
