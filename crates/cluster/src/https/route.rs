//! Parses a call's method, path and parameters.

use std::{collections::BTreeMap, str::FromStr, time::Duration};

use gridshift_failure::Message;
use http::{Method, StatusCode, Uri};

use super::{query::QueryKind, response::Rejection, results::FileRequest};
use crate::JobId;

/// The longest that a call may wait for a job. Proxies commonly give up after a minute.
const MAX_WAIT: Duration = Duration::from_secs(30);

/// What a call asks for.
#[derive(Debug, PartialEq)]
pub(super) enum Route {
    Greeting,
    Status,
    Libraries,
    Query(QueryKind),
    Submit { id: JobId, wait: Duration },
    Attach(JobId),
    Watch { job: JobId, wait: Duration },
    Cancel { job: JobId, submission: Option<JobId> },
    File(FileRequest),
    Identify,
    Delete,
    Share,
}

impl Route {
    /// No error quotes a value, since a user may have put their token there.
    pub fn parse(method: &Method, uri: &Uri) -> Result<Self, Rejection> {
        let segments: Vec<_> = uri.path().splitn(6, '/').skip(1).collect();
        let mut parameters = Parameters::of(uri)?;
        let only = |allowed: Method| (*method == allowed).then_some(()).ok_or_else(wrong_method);
        let route = match segments[..] {
            ["v1"] | ["v1", ""] => only(Method::GET).map(|()| Self::Greeting)?,
            ["v1", "status"] => only(Method::GET).map(|()| Self::Status)?,
            ["v1", "libraries"] => only(Method::GET).map(|()| Self::Libraries)?,
            ["v1", "queries", name] => {
                let kind = QueryKind::named(name).ok_or_else(no_route)?;
                only(Method::POST).map(|()| Self::Query(kind))?
            }
            ["v1", "jobs", id] => match (method, job_id(id)?) {
                (&Method::PUT, id) => Self::Submit { id, wait: parameters.wait()? },
                (&Method::GET, job) => Self::Watch { job, wait: parameters.wait()? },
                (&Method::DELETE, job) => {
                    Self::Cancel { job, submission: parameters.take("submission")? }
                }
                _ => return Err(wrong_method()),
            },
            ["v1", "jobs", id, "attachments"] => {
                only(Method::PUT).and(job_id(id).map(Self::Attach))?
            }
            ["v1", "results", "file"] => {
                only(Method::GET)?;
                Self::File(FileRequest {
                    dest: parameters.require("dest")?,
                    version: parameters.require("version")?,
                    key: parameters.require("key")?,
                })
            }
            ["v1", "results", action] => {
                let route = match action {
                    "open" => Self::Query(QueryKind::Open),
                    "identify" => Self::Identify,
                    "delete" => Self::Delete,
                    "share" => Self::Share,
                    _ => return Err(no_route()),
                };
                only(Method::POST).map(|()| route)?
            }
            _ => return Err(no_route()),
        };
        if parameters.0.is_empty() { Ok(route) } else { Err(invalid("a parameter is unknown")) }
    }
}

/// The parameters of a URL that have not been taken yet.
struct Parameters(BTreeMap<String, String>);

impl Parameters {
    const MAX_COUNT: usize = 16;

    fn of(uri: &Uri) -> Result<Self, Rejection> {
        let mut all = BTreeMap::new();
        for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
            if all.insert(name.into(), value.into()).is_some() || all.len() > Self::MAX_COUNT {
                return Err(invalid("a parameter is given twice, or there are too many"));
            }
        }
        Ok(Self(all))
    }

    fn take<T: FromStr>(&mut self, name: &str) -> Result<Option<T>, Rejection> {
        let value = self.0.remove(name).map(|text| text.parse()).transpose();
        value.map_err(|_| invalid(format!("the parameter `{name}` is malformed")))
    }

    fn require<T: FromStr>(&mut self, name: &str) -> Result<T, Rejection> {
        self.take(name)?.ok_or_else(|| invalid(format!("the parameter `{name}` is missing")))
    }

    fn wait(&mut self) -> Result<Duration, Rejection> {
        let wait = Duration::try_from_secs_f64(self.take("wait")?.unwrap_or(0.0)).ok();
        wait.filter(|wait| *wait <= MAX_WAIT)
            .ok_or_else(|| invalid(format!("`wait` is from 0 to {} seconds", MAX_WAIT.as_secs())))
    }
}

fn job_id(text: &str) -> Result<JobId, Rejection> {
    text.parse().map_err(|_| invalid("a job's id is 16 hexadecimal digits"))
}

fn invalid(problem: impl Into<Message>) -> Rejection {
    Rejection::invalid(StatusCode::BAD_REQUEST, problem)
}

fn no_route() -> Rejection {
    Rejection::invalid(StatusCode::NOT_FOUND, "this cluster's API has no such route")
}

fn wrong_method() -> Rejection {
    Rejection::invalid(StatusCode::METHOD_NOT_ALLOWED, "this route takes another method")
}
