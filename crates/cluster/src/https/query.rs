//! The subprocess's side of a query: it parses the body, applies the policy, and makes the report.
//!
//! **Invariant.** A query opens only what the planner would open for a job of the same user: each
//! source passes [`Policy::permit_read`], what it refers to passes the user's
//! [`ReadAccess`](gridshift_storage::ReadAccess), and no private result of another's is entered. The
//! client has no Unix account here, so nothing that is shared with an account is open to it.

use std::time::Duration;

use bytes::Bytes;
use gridshift_failure::{Failure, FailureKind};
use gridshift_plan::LogicalPlan;
use gridshift_runtime::{Rpc, SandboxCall};
use gridshift_scheduler::{Forecast, ForecastRequest};
use gridshift_storage::{Location, StoreProvider, WithoutPrivateResults};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::call::{location, parse};
use crate::{
    Caller, Error, Policy, Precomputed,
    coordinator::jobs::PlanError,
    reports::{self, DescribeOptions, PlannedRequest, Reporter},
    results::{OpenBody, OpenResult, ReadError, check_may_verify, permit_reading},
};

/// A result's coordinates may take the answer's limit divided by this, and so may its chunks. Base64 adds a third.
const UNASKED_DIVISOR: u64 = 4;

/// The commands that can be asked as queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum QueryKind {
    Describe,
    Schema,
    Plan,
    Verify,
    Snapshot,
    FindGaps,
    SpellUnits,
    /// Opens a result. It is no command, and has a route of its own.
    Open,
}

impl QueryKind {
    pub fn named(name: &str) -> Option<Self> {
        serde_json::from_value(name.into()).ok().filter(|kind| *kind != Self::Open)
    }
}

/// The body of a query. Each kind needs some of the fields, and refuses the others.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryBody<'a> {
    source: Option<String>,
    dest: Option<String>,
    #[serde(borrow)]
    plan: Option<&'a RawValue>,
    #[serde(borrow)]
    options: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoOptions {}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SchemaOptions {
    recipes: bool,
    files: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct VerifyOptions {
    quick: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SnapshotOptions {
    at: Option<String>,
    manifest: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct UnitsOptions {
    units: Vec<String>,
}

/// A query whose plan is still text.
pub(super) enum Query<'a> {
    Describe(Location, DescribeOptions),
    Schema(Location, &'a str, SchemaOptions),
    Plan(Location, &'a str),
    Verify(Location, VerifyOptions),
    Snapshot(Location, SnapshotOptions),
    FindGaps(&'a str),
    SpellUnits(UnitsOptions),
    Open(OpenBody),
}

impl<'a> Query<'a> {
    pub fn parse(kind: QueryKind, body: &'a [u8]) -> Result<Self, Error> {
        if kind == QueryKind::Open {
            return parse(body).map(Self::Open);
        }
        let QueryBody { source, dest, plan, options } = parse(body)?;
        let (plan, options) = (plan.map(RawValue::get), options.map_or("{}", RawValue::get));
        let options = options.as_bytes();
        Ok(match (kind, source, dest, plan) {
            (QueryKind::Describe, Some(source), None, None) => {
                Self::Describe(location(&source)?, parse(options)?)
            }
            (QueryKind::Schema, Some(source), None, Some(plan)) => {
                Self::Schema(location(&source)?, plan, parse(options)?)
            }
            (QueryKind::Plan, Some(source), None, Some(plan)) => {
                parse::<NoOptions>(options)?;
                Self::Plan(location(&source)?, plan)
            }
            (QueryKind::Verify, None, Some(dest), None) => {
                Self::Verify(location(&dest)?, parse(options)?)
            }
            (QueryKind::Snapshot, None, Some(dest), None) => {
                Self::Snapshot(location(&dest)?, parse(options)?)
            }
            (QueryKind::FindGaps, None, None, Some(seams)) => {
                parse::<NoOptions>(options)?;
                Self::FindGaps(seams)
            }
            (QueryKind::SpellUnits, None, None, None) => Self::SpellUnits(parse(options)?),
            _ => {
                let fields = match kind {
                    QueryKind::Describe => "`source`",
                    QueryKind::Schema | QueryKind::Plan => "`source`, `plan`",
                    QueryKind::Verify | QueryKind::Snapshot | QueryKind::Open => "`dest`",
                    QueryKind::FindGaps => "`plan`",
                    QueryKind::SpellUnits => "nothing",
                };
                let problem = format!("beside its options, this query takes exactly {fields}");
                return Err(Error::refused(FailureKind::InvalidRequest, problem));
            }
        })
    }
}

/// The call to a subprocess that answers one query.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnswerQuery {
    pub(super) kind: QueryKind,
    pub body: Bytes,
    pub user: String,
    pub cluster: Location,
    /// See [`Policy::grants_json`].
    pub grants: String,
    /// The longest answer for which the node has reserved memory.
    pub max_answer_bytes: u64,
    /// Lets a further call go on indexing the same set of files.
    pub id: u64,
    /// The nodes' `--settle-time`.
    pub settle_time: Duration,
    /// For `plan`, the source's statistics.
    pub precomputed: Vec<Precomputed>,
    /// For `plan`, the answer to [`QueryOutcome::NeedsForecast`].
    pub forecast: Option<Forecast>,
}

/// What one call to a subprocess has achieved.
#[derive(Serialize, Deserialize)]
pub(crate) enum QueryOutcome {
    /// The report, as JSON.
    Answer(Bytes),
    /// The report has this many bytes, which are too many.
    TooLong(u64),
    /// Another call must bring the coordinator's answer to this.
    NeedsForecast(ForecastRequest),
    /// The result that was asked for has been replaced.
    Replaced(Failure),
}

impl Rpc for AnswerQuery {
    const METHOD: u8 = 53;
    /// The outcome, and the processor time that the subprocess has taken.
    type Response = (Result<QueryOutcome, PlanError>, Duration);
}

impl SandboxCall for AnswerQuery {
    fn is_confined(&self) -> bool {
        true
    }

    async fn execute(&self, stores: &dyn StoreProvider) -> Self::Response {
        let outcome = Box::pin(self.answer(stores)).await.map_err(PlanError::from);
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        let response = (outcome, cpu);
        // An error can be long too, if it quotes the source.
        let bytes = Self::encode_response(&response).len() as u64;
        if bytes > self.max_answer_bytes {
            (Ok(QueryOutcome::TooLong(bytes)), cpu)
        } else {
            response
        }
    }

    fn may_be_out_of_memory((outcome, _): &Self::Response) -> bool {
        outcome.as_ref().is_err_and(PlanError::may_be_out_of_memory)
    }
}

impl AnswerQuery {
    async fn answer(&self, stores: &dyn StoreProvider) -> Result<QueryOutcome, Error> {
        let caller = Caller::User(self.user.clone());
        let policy = &Policy::from_json(&self.cluster, &self.grants)?;
        let requester = policy.requester(&self.user, None, Some(Vec::new()));
        let reporter = Reporter {
            stores: &WithoutPrivateResults(stores, &requester),
            access: policy.read_access(&caller, stores).await?,
            indexes_in_rounds: Some(self.id),
            settle_time: self.settle_time,
        };
        let permit = async |source: Location, plan: &str| {
            let mut request = LogicalPlan::from_saved_json(plan)?;
            let source = policy.permit_request(&caller, &source, &mut request, stores).await?;
            Ok::<_, Error>((source, request))
        };
        let result_at = async |dest: Location| {
            let (dest, _) = permit_reading(policy, &self.user, &dest, stores).await?;
            requester.check(&dest)?;
            check_may_verify(policy, &self.user, &dest).await?;
            Ok::<_, Error>(stores.destination(&dest)?)
        };
        Ok(match Query::parse(self.kind, &self.body)? {
            Query::Describe(source, options) => {
                let source = match policy.temporary(&caller, &source, stores).await? {
                    Some(own) => own.dest().confined(),
                    None => policy.permit_read(&caller, &source, stores).await?,
                };
                answer(&reporter.describe(&source, options).await?)
            }
            Query::Schema(source, plan, options) => {
                let (source, request) = permit(source, plan).await?;
                answer(&match (options.recipes, options.files) {
                    (false, false) => reporter.schema(&source, &request).await?,
                    (true, false) => reporter.recipes(&source, &request).await?,
                    (false, true) => reporter.files(&source, &request).await?,
                    (true, true) => {
                        let problem = "ask for `recipes` or for `files`";
                        return Err(Error::refused(FailureKind::InvalidRequest, problem));
                    }
                })
            }
            Query::Plan(source, plan) => {
                let (source, request) = permit(source, plan).await?;
                let planning = PlannedRequest::new(&reporter, &source, &request, &self.precomputed);
                match (planning.await?, &self.forecast) {
                    (planned, Some(forecast)) => answer(&planned.report(forecast, None)?),
                    (planned, None) => QueryOutcome::NeedsForecast(planned.question),
                }
            }
            Query::Verify(dest, VerifyOptions { quick }) => {
                let dest = result_at(dest).await?;
                answer(&reports::verify(&dest, quick).await?)
            }
            Query::Snapshot(dest, SnapshotOptions { at, manifest }) => {
                let dest = result_at(dest).await?;
                answer(&reports::snapshot(&dest, at.as_deref(), manifest.as_deref()).await?)
            }
            Query::Open(OpenBody { dest, job, partial }) => {
                let (dest, requester) =
                    permit_reading(policy, &self.user, &location(&dest)?, stores).await?;
                check_may_verify(policy, &self.user, &dest).await?;
                let max_unasked_bytes = self.max_answer_bytes / UNASKED_DIVISOR;
                let request = OpenResult { dest, requester, job, partial, max_unasked_bytes };
                match Box::pin(request.open(stores)).await {
                    Ok(opened) => answer(&opened),
                    Err(ReadError::Replaced(failure)) => QueryOutcome::Replaced(failure),
                    Err(ReadError::Missing(failure)) => return Err(Error::Failed(failure)),
                    Err(ReadError::Other(error)) => return Err(*error),
                }
            }
            Query::FindGaps(seams) => answer(&reports::gaps(seams)?),
            Query::SpellUnits(UnitsOptions { units }) => answer(&reports::spelled_units(&units)),
        })
    }
}

fn answer(report: &impl Serialize) -> QueryOutcome {
    QueryOutcome::Answer(serde_json::to_vec(report).expect("reports have string keys").into())
}
