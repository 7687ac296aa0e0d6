//! A fuzz target for what the API parses of a call. `protocol::fuzz` goes on from a parsed plan.

use gridshift_fuzz::{for_each_input, hold};
use gridshift_plan::RequestFlags;
use http::{Method, Uri};

use super::{
    call::parse,
    jobs::JobBody,
    query::{Query, QueryKind},
    results::part_of,
    route::Route,
};

#[test]
fn calls() {
    let plan = RequestFlags { vars: vec!["t2m".into()], ..RequestFlags::default() };
    let plan = plan.to_plan().unwrap();
    let job = format!(r#"{{"source":"/a/*.nc","plan":{plan},"dest":"s3://b/c","mode":"update"}}"#);
    let submission = |body: &[u8]| parse::<JobBody>(body)?.into_submission("/t".parse()?);
    submission(job.as_bytes()).unwrap();
    let schema = format!(r#"{{"source":"/a","plan":{plan},"options":{{"recipes":true}}}}"#);
    let queries = [
        (
            "describe",
            r#"{"source":"gs://a/b","options":{"no_dates":true,"extra_bytes":"padding"}}"#,
        ),
        ("schema", &schema),
        ("snapshot", r#"{"dest":"/a.icechunk","options":{"at":"1","manifest":null}}"#),
        ("spell-units", r#"{"options":{"units":["K","m s-1"]}}"#),
    ]
    .map(|(name, body)| (QueryKind::named(name).unwrap(), body.as_bytes()));
    assert!(queries.iter().all(|(kind, body)| Query::parse(*kind, body).is_ok()));
    let targets = [
        "/v1/jobs/00000000000000ff?wait=2.5",
        "/v1/queries/plan?submission=%30",
        "/v1/results/file?dest=s3%3A%2F%2Fb%2Fc&version=ff-2&key=t2m/c/0",
    ];
    for_each_input!(|input: &[u8]| {
        for target in targets {
            hold(input, target.as_bytes(), 256 << 10, |bytes| {
                let Ok(uri) = Uri::try_from(&*bytes) else { return };
                for method in [Method::GET, Method::PUT, Method::POST, Method::DELETE] {
                    Route::parse(&method, &uri).ok();
                }
            });
        }
        for (kind, body) in queries {
            hold(input, body, 1 << 20, |bytes| drop(Query::parse(kind, bytes)));
        }
        let open = br#"{"dest":"/a","job":"00000000000000ff","partial":true}"#;
        hold(input, open, 1 << 20, |bytes| drop(Query::parse(QueryKind::Open, bytes)));
        hold(input, b"bytes=3-70", 64 << 10, |bytes| {
            assert!(
                part_of(bytes, 50).ok().is_none_or(|part| part.start < part.end && part.end <= 50)
            );
        });
        hold(input, job.as_bytes(), 4 << 20, |bytes| drop(submission(bytes)));
    });
}
