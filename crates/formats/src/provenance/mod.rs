//! What a result records of its origin, so that an update loses nothing (journals 1740, 2206).
//!
//! ```text
//!   request ──► sources.rs ──► coverage.rs ══ stored with the result ══► losses.rs ◄── the next request's sources
//!                              labels and absent chunks
//! ```
//!
//! That is checked as an update is planned. Once it is complete, [`comparison`] checks its values.
//!
//! **Invariant.** An update drops only what its sources could give again, and no attribute that a user has set.

mod absences;
mod comparison;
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
    Destination, Error, Location, ReadAccess, ResultMetadata, StoreProvider, UpdateBase,
};
use serde::{Deserialize, Serialize};

pub use self::{
    absences::ChunkLookups,
    comparison::{EarlierInputs, UpdateComparison},
};
use self::{
    absences::ChunkSurvey, coverage::Coverage, first_coverage::FirstCoverage, sources::Sources,
};
use crate::{
    Catalog, Repository, Result, metadata_format,
    zarr::write::{
        earlier_readers::{self, HeldArray},
        user_attributes::{UserAttributes, attribute_hashes},
    },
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
    /// Whether this update has found a gap that may have moved since its base was computed. Counts would not
    /// show that, so the update may then change no value.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_unexplained_gap: bool,
    /// The arrays of earlier revisions that a reader may still hold.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    retired: Vec<HeldArray>,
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
    /// Whether an update may drop what its sources have lost.
    pub allows_loss: bool,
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

/// See [`EarlierInputs::spans`], for a result with the `old` provenance and its update with the `new` one.
fn earlier_spans(old: Option<Provenance>, new: Option<Provenance>) -> Option<Vec<[f64; 3]>> {
    let Provenance { coverage, first_coverage, .. } = old?;
    let mut spans = match coverage {
        Some(coverage) => coverage.spans_within(&new?.coverage?)?,
        None => first_coverage?
            .ends()
            .into_iter()
            .map(|end| [f64::NEG_INFINITY, end, f64::INFINITY])
            .collect(),
    };
    spans.sort_by(|one, other| other[1].total_cmp(&one[1]));
    spans.dedup();
    Some(spans)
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
        let mut provenance = Provenance {
            coverage: Some(Coverage::of(&sources, &mut survey).await?),
            first_coverage: None,
            has_unexplained_gap: false,
            attributes: attribute_hashes(&metadata.objects),
            retired: Vec::new(),
        };
        metadata.provenance = serde_json::to_string(&provenance).expect("it is plain data");
        let Some(dest) = updates else { return Ok(survey.unfinished()) };
        let base = dest.update_base(metadata_format()).await?;
        metadata.checked_base = Some(base.checked());
        if base.provenance.is_empty() {
            return Ok(survey.unfinished());
        }
        let mut last_job = Provenance::parse(&base.provenance, dest)?;
        let retired = std::mem::take(&mut last_job.retired);
        let lost_attribute = keep_attributes(&base, dest, metadata)?;
        let mut loss = None;
        if !self.allows_loss {
            loss =
                self.first_loss((stores, dest, metadata), last_job, &sources, &mut survey).await?;
        }
        provenance.has_unexplained_gap = survey.has_unexplained_gap;
        metadata.provenance = serde_json::to_string(&provenance).expect("it is plain data");
        if let Some(lookups) = survey.unfinished() {
            return Ok(Some(lookups));
        }
        let (loss, remedy) = match (loss, lost_attribute) {
            (Some(loss), _) => {
                (loss, "Restore the source, or accept that with --allow-loss. With --overwrite")
            }
            (None, Some(loss)) => (loss, "With --overwrite"),
            (None, None) => {
                provenance.retired =
                    earlier_readers::check(dest, &base, retired, &metadata.objects)?;
                metadata.provenance = serde_json::to_string(&provenance).expect("it is plain data");
                return Ok(None);
            }
        };
        Err(refusal(
            dest,
            format!(
                "is not updated, because it would lose data: {loss:.1200}\n  Nothing was changed. {remedy} the \
             result is replaced as a whole."
            ),
        ))
    }

    /// Describes a part of the result in `dest` that `sources` cannot give again.
    async fn first_loss(
        &self,
        (stores, dest, metadata): (&dyn StoreProvider, &Destination, &ResultMetadata),
        mut provenance: Provenance,
        sources: &Sources<'_>,
        survey: &mut ChunkSurvey<'_>,
    ) -> Result<Option<String>> {
        let mut is_exact = true;
        // The main branch may have been reset to the snapshot of another job than the last.
        if let Some(repository) = Repository::of(dest) {
            match repository.provenance().await? {
                Some(own) => provenance = Provenance::parse(&own, dest)?,
                None => is_exact = false,
            }
        }
        let fills = sources.variables.iter().any(|variable| variable.fills);
        let has_read_every_input = fills && dest.has_read_every_input().await?;
        let loss = match (&provenance.coverage, &provenance.first_coverage) {
            (Some(coverage), _) => {
                losses::first_loss((coverage, has_read_every_input), sources, survey)
                    .await?
                    .or_else(|| series::first_loss(coverage, sources))
            }
            (None, Some(first)) => match first.first_loss(sources) {
                None => first.first_hidden_absence(sources, survey).await?,
                loss => loss,
            },
            (None, None) => None,
        };
        if loss.is_some() || is_exact && provenance.coverage.is_some() {
            return Ok(loss);
        }
        Box::pin(result_labels::first_loss(stores, (dest.location(), metadata), (self, sources)))
            .await
    }
}
