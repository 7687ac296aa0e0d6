//! Seeing that the source is still what the plan took it for. The plan may be days old.

use std::sync::Arc;

use gridshift_formats::{Source, SourceArray};
use serde::{Deserialize, Serialize};

use super::Outcome;
use crate::{Errand, Errands, Host, Question, Undone, site::Site};

/// To read an array's metadata and labels again, and compare them with the plan's.
#[derive(Serialize, Deserialize)]
pub struct Rereading(SourceArray);

impl Question for Rereading {
    const TOPIC: u8 = 21;
    type Answer = Result<(), Outcome>;
}

impl Errand for Rereading {
    fn is_confined(&self) -> bool {
        self.0.location().is_confined()
    }

    async fn carry_out(&self) -> Self::Answer {
        Ok(self.0.check_premises().await?)
    }

    fn is_doubtful(answer: &Self::Answer) -> bool {
        matches!(answer, Err(Outcome::Failed(_)))
    }
}

/// Fails unless the premises of `array`, which is open as `source`, still hold.
pub(super) async fn check(
    site: &Arc<Site>,
    host: &dyn Host,
    array: &SourceArray,
    source: &dyn Source,
) -> Result<(), Outcome> {
    if source.premises_are_untouched().await? {
        return Ok(());
    }
    Errands(site.clone()).run(host, &Rereading(array.clone())).await.map_err(|undone| {
        let why = format!(
            "the metadata or the labels of {} were written to after the job was accepted, and \
             cannot be read again: {undone}\n  Run the same command again.",
            array.location()
        );
        match undone {
            Undone::TooLarge(_) => Outcome::Failed(why),
            Undone::Crowded | Undone::Process(_) => Outcome::Resigned(why),
        }
    })?
}
