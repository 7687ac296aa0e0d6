//! Tells a client the versions of the libraries that run xarray's own methods here (journal 4630).
//!
//! The client names those in its plan, and each node that runs a tile checks that it has them. So an
//! answer that is outdated, or holds only for this node, fails the job and changes no number.

use std::time::Duration;

use gridshift_failure::FailureKind;
use gridshift_runtime::library_versions;
use serde_json::{Value, json};
use tokio::{sync::Mutex, time::Instant};

use super::response::{self, Rejection, Response};
use crate::Error;

/// However many clients ask, a node starts Python only once in this time.
const MAX_AGE: Duration = Duration::from_secs(10);

/// What Python has last answered, and when.
#[derive(Default)]
pub(super) struct Libraries(Mutex<Option<(Result<Value, String>, Instant)>>);

impl Libraries {
    pub async fn answer(&self) -> Result<Response, Rejection> {
        let mut latest = self.0.lock().await;
        let fresh = if let Some(known) = latest.take().filter(|(_, at)| at.elapsed() < MAX_AGE) {
            known
        } else {
            let found = library_versions().await.map(|versions| json!(versions));
            (found.map_err(|error| error.to_string()), Instant::now())
        };
        match &latest.insert(fresh).0 {
            Ok(versions) => Ok(response::json(versions)),
            Err(error) => {
                let problem = format!(
                    "the nodes cannot start Python: {error}\n  \
                     Their operator can set GRIDSHIFT_PYTHON to one that has xarray."
                );
                Err(Error::refused(FailureKind::InvalidRequest, problem).into())
            }
        }
    }
}
