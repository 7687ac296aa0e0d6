//! What a result records of its origin, so that an update loses nothing (journals 1740, 2206).
//!
//! ```text
//!   request ──► sources.rs ──► coverage.rs ══ stored with the result ══► losses.rs ◄── the next request's sources
//!                              labels and absent chunks
//! ```
//!
//! **Invariant.** An update drops only what its sources could give again, and no attribute that a user has set.

mod absences;
mod coverage;
mod first_coverage;
mod label_set;
mod losses;
mod result_labels;
mod runs;
mod series;
mod sources;

use std::collections::BTreeSet;

use gridshift_plan::{LogicalPlan, PhysicalPlan};
use gridshift_storage::{
    Destination, Error, Location, ReadAccess, ResultMetadata, StoreProvider, UnknownGaps,
    UpdateBase,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

pub use self::absences::ChunkLookups;
use self::{
    absences::ChunkSurvey, coverage::Coverage, first_coverage::FirstCoverage, sources::Sources,
};
use crate::{
    Catalog, Repository, Result, metadata_format,
    zarr::write::user_attributes::{UserAttributes, attribute_hashes},
};

/// The record that [`ResultMetadata::provenance`] holds.
#[derive(Serialize, Deserialize)]
struct Provenance {
    #[serde(rename = "elements")]
    coverage: Option<Coverage>,
    #[serde(rename = "coverage", skip_serializing)]
    first_coverage: Option<FirstCoverage>,
    /// The hash of each attribute that the job itself has given the result.
    attributes: BTreeSet<u32>,
}

/// A request that has been planned on its sources.
pub struct PlannedResult<'a> {
    /// The request's sources.
    pub catalog: &'a dyn Catalog,
    /// The request.
    pub request: &'a LogicalPlan,
    /// The request's plan.
    pub plan: &'a PhysicalPlan,
    /// What a stored result may refer to.
    pub access: &'a ReadAccess,
    /// A folder for tables of references.
    pub tables: &'a Location,
}

fn refusal(dest: &Destination, problem: String) -> crate::Error {
    Error::Occupied { dest: dest.location().clone(), problem }.into()
}

impl Provenance {
    fn parse(text: &str, dest: &Destination) -> Result<Self> {
        let damaged = "has a damaged record of its sources, so it needs --overwrite";
        serde_json::from_str(text).map_err(|_| refusal(dest, damaged.into()))
    }
}

/// The `planned` provenance with the elements and absences of one that was `surveyed` later, if they differ.
pub fn with_elements_of(planned: &str, surveyed: &str) -> Option<String> {
    #[derive(Serialize, Deserialize)]
    struct Parts<'a> {
        #[serde(borrow)]
        elements: &'a RawValue,
        #[serde(borrow)]
        attributes: &'a RawValue,
    }
    let planned: Parts = serde_json::from_str(planned).ok()?;
    let Parts { elements, .. } = serde_json::from_str(surveyed).ok()?;
    let differs = elements.get() != planned.elements.get();
    serde_json::to_string(&Parts { elements, ..planned }).ok().filter(|_| differs)
}

/// Adds the attributes that users have set in `base` to `metadata`. Describes one that would be lost.
fn keep_attributes(
    base: &UpdateBase,
    dest: &Destination,
    metadata: &mut ResultMetadata,
) -> Result<Option<String>> {
    let revisions = [base].into_iter().chain(base.outgoing.as_deref());
    let mut written = BTreeSet::new();
    for UpdateBase { provenance, documents, .. } in
        revisions.filter(|own| !own.provenance.is_empty())
    {
        written.extend(Provenance::parse(provenance, dest)?.attributes);
        if let Err(loss) = UserAttributes::among(documents, &written).add_to(metadata, documents) {
            return Ok(Some(loss));
        }
    }
    Ok(None)
}

impl PlannedResult<'_> {
    /// Notes in `metadata` what the plan reads, and which attributes it writes. If it `updates` a result, refuses
    /// to lose any part of that, and adds what must be kept of it. Writes nothing to DEST.
    ///
    /// Looking up the chunks of a long archive can take several calls. Each returns the `lookups` for the next.
    pub async fn record_provenance(
        &self,
        stores: &dyn StoreProvider,
        metadata: &mut ResultMetadata,
        updates: Option<&Destination>,
        lookups: ChunkLookups,
    ) -> Result<Option<ChunkLookups>> {
        let sources = Sources::new(self.catalog, self.request, self.plan).await?;
        let mut survey = ChunkSurvey::new(self.catalog, stores, self.tables, lookups);
        let provenance = Provenance {
            coverage: Some(Coverage::of(&sources, &mut survey).await?),
            first_coverage: None,
            attributes: attribute_hashes(&metadata.objects),
        };
        metadata.provenance = serde_json::to_string(&provenance).expect("it is plain data");
        let Some(dest) = updates else { return Ok(survey.unfinished()) };
        let base = dest.update_base(metadata_format()).await?;
        metadata.checked_base = Some(base.checked(None));
        if base.provenance.is_empty() {
            return Ok(survey.unfinished());
        }
        let last_job = Provenance::parse(&base.provenance, dest)?;
        let lost_attribute = keep_attributes(&base, dest, metadata)?;
        let mut gaps = None;
        let loss = self
            .first_loss((stores, dest, metadata), last_job, &sources, (&mut survey, &mut gaps))
            .await?;
        metadata.checked_base = Some(base.checked(gaps));
        if let Some(lookups) = survey.unfinished() {
            return Ok(Some(lookups));
        }
        loss.or(lost_attribute).map_or(Ok(None), |loss| {
            Err(refusal(dest, format!(
                "is not updated, because it would lose data: {loss:.1200}\n  Nothing was changed. Restore \
                 the source, or use --overwrite to replace the result with what the source has now."
            )))
        })
    }

    /// Describes a part of the result in `dest` that `sources` cannot give again. Notes any `unknown` gaps,
    /// which only the update's counts can judge.
    async fn first_loss(
        &self,
        (stores, dest, metadata): (&dyn StoreProvider, &Destination, &ResultMetadata),
        mut provenance: Provenance,
        sources: &Sources<'_>,
        (survey, unknown): (&mut ChunkSurvey<'_>, &mut Option<UnknownGaps>),
    ) -> Result<Option<String>> {
        let mut is_exact = true;
        // The main branch may have been reset to the snapshot of another job than the last.
        if let Some(repository) = Repository::of(dest) {
            match repository.provenance().await? {
                Some(own) => provenance = Provenance::parse(&own, dest)?,
                None => is_exact = false,
            }
        }
        // A run that has failed for an absent chunk has recorded none, though it never had that one.
        let is_unsurveyed = provenance.coverage.as_ref().is_some_and(Coverage::fills_nothing)
            && sources.variables.iter().any(|variable| variable.fills)
            && dest.is_first_run_unfinished().await?;
        let mut doubtful = Vec::new();
        let loss = match (&provenance.coverage, &provenance.first_coverage) {
            (Some(coverage), _) => {
                losses::first_loss((coverage, is_unsurveyed), sources, survey, &mut doubtful)
                    .await?
                    .or_else(|| series::first_loss(coverage, sources))
            }
            (None, Some(first)) => {
                doubtful = first.readings(sources);
                first.first_loss(sources)
            }
            (None, None) => None,
        };
        if loss.is_none()
            && let Some(gaps) = survey.gaps(&doubtful).await?
        {
            if !is_unsurveyed
                && (gaps.may_roll || gaps.shares.exceed(dest.counts_with_filling().await?))
            {
                return Ok(Some("its source lacks chunks that it seems to have had".into()));
            }
            *unknown = Some(UnknownGaps { is_base_unfinished: is_unsurveyed, ..gaps.shares });
        }
        if loss.is_some() || is_exact && provenance.coverage.is_some() {
            return Ok(loss);
        }
        Box::pin(result_labels::first_loss(stores, (dest.location(), metadata), (self, sources)))
            .await
    }
}
