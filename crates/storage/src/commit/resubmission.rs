//! Deciding between a job's repeated submission and the taking back of an earlier one (journal 923).
//!
//! Both are for the same generation, and either may come late. So each takes the generation's next
//! *turn*, by put-if-absent. A repeat writes its coordinator's term there, and a taking back writes
//! nothing. No turn follows a taking back, and no taking back follows a later coordinator's turn.

use bytes::Bytes;

use super::{
    Claim, Destination, MetadataFormat,
    records::{envelope, layout},
};
use crate::Result;

/// How often one job may be submitted.
const MAX_TURNS: u32 = 256;
/// The largest record of a turn that is read. A true one holds only a term.
const MAX_TURN_BYTES: u64 = 256;

impl Destination {
    /// Closes the claim of a job that was never accepted. Unlike one that has ended, that job gets a
    /// new claim if it is submitted again. False if a later coordinator has [kept](Self::keep) it.
    pub async fn take_back(&self, claim: Claim, format: &dyn MetadataFormat) -> Result<bool> {
        for turn in 0..MAX_TURNS {
            let key = layout::turn(claim, turn);
            let held = self.client.create(&key, Bytes::new(), MAX_TURN_BYTES).await?;
            if held.is_empty() {
                return self.close_with(claim, "taken back".into(), format).await.map(|_| true);
            }
            if self.client.decode::<u64>(&key, &held)? > self.term {
                break;
            }
        }
        Ok(false)
    }

    /// Makes sure that no taking back of `claim` that has begun takes effect. False if one has.
    pub async fn keep(&self, claim: Claim) -> Result<bool> {
        if self.has_note_of_taking_back(claim).await? {
            return Ok(false);
        }
        let ours = envelope::encode(&self.term);
        for turn in 0..MAX_TURNS {
            let key = layout::turn(claim, turn);
            match self.client.create_or_read(&key, &ours, MAX_TURN_BYTES).await? {
                Some(held) if held.is_empty() => return Ok(false),
                Some(_) => {}
                None => break,
            }
        }
        Ok(true)
    }

    /// Whether `claim` was [taken back](Self::take_back), and no job has come since.
    pub async fn is_taken_back(&self, claim: Claim) -> Result<bool> {
        let next = layout::generation(claim.id, claim.generation.saturating_add(1));
        Ok(self.has_note_of_taking_back(claim).await? && self.client.len(&next).await?.is_none())
    }

    async fn has_note_of_taking_back(&self, claim: Claim) -> Result<bool> {
        Ok(self.client.len(&layout::closed(claim)).await?.is_some_and(|len| len > 0))
    }
}
