//! Fuzz targets for requests, messages and manifests, which any user with a token can supply.

use std::panic::AssertUnwindSafe;

use futures::executor::block_on;
use gridshift_formats::{Catalog, Synthetic, open_catalog};
use gridshift_fuzz::{for_each_input, hold};
use gridshift_grid::{Isel, Period, Sel};
use gridshift_plan::{ChunkRule, Codec, LogicalPlan, PhysicalPlan, RequestFlags};
use gridshift_reduce::Reduction;
use gridshift_runtime::{Capacity, Rpc};
use gridshift_scheduler::{CoordinatorCommand, Heartbeat, JobPlan};
use gridshift_shuffle::{Assignment, Attempt};
use gridshift_storage::{Location, Manifest, OsStores, RecentSince, Staged, Version};

use crate::{
    JobId, JobStatus, Submission,
    coordinator::jobs::estimate_on,
    dashboard::thumbnails::layout::ThumbnailLayout,
    protocol::{ClientRequest, ClientResponse},
};

const MIB: u64 = 1 << 20;
/// Serde preallocates up to a megabyte for a declared length, at each level of nesting.
const MESSAGE_BYTES: u64 = 4 * MIB;

fn request() -> LogicalPlan {
    RequestFlags {
        vars: vec!["t2m".into()],
        sel: vec!["time=2019-02..2019-04-03T12".parse().unwrap(), "lat=71..-33".parse().unwrap()],
        isel: vec!["lon=1:-1".parse().unwrap()],
        chunks: ["time=month", "lat=2", "lon=all"].map(|rule| rule.parse().unwrap()).into(),
        reduce: vec![Reduction::quantile([0.1, 0.9]), Reduction::of("mean")],
        by: Some(Period::Month.into()),
        over: vec!["time".into()],
        ..RequestFlags::default()
    }
    .to_plan()
    .unwrap()
}

fn synthetic(grid: &str) -> Location {
    format!("synth://?years=2019&grid={grid}").parse().unwrap()
}

fn catalog(grid: &str) -> Box<dyn Catalog> {
    block_on(open_catalog(&OsStores, &synthetic(grid), &(&request()).into())).unwrap()
}

#[test]
fn control_messages() {
    let (source, dest) = (synthetic("4x6"), "s3://bucket/dest".parse().unwrap());
    let submission = Submission {
        source,
        dest,
        request: request(),
        user: Some("ada".into()),
        sink: false,
        trace: false,
        fill: false,
        mode: gridshift_storage::WriteMode::Resume,
        allows_loss: false,
        allows_feedback: true,
        reuse: true,
    };
    let plan = JobPlan::new(&*catalog("4x6"), &request(), &OsStores).unwrap();
    let task = postcard::to_stdvec(&plan.task_at(0)).unwrap();
    let submit = postcard::to_extend(
        &ClientRequest::Submit(
            JobId(1),
            submission.into(),
            Some(super::Account { uid: 1000, passes: vec![7] }),
            Vec::new(),
        ),
        vec![ClientRequest::METHOD],
    );
    let status =
        ClientRequest::encode_response(&Some(ClientResponse::Job(JobStatus::default().into())));
    let intact = [submit.unwrap(), status.into(), task];
    for_each_input!(|input: &[u8]| {
        for intact in &intact {
            hold(input, intact, MESSAGE_BYTES, |bytes| {
                drop((ClientRequest::decode_request(bytes), Heartbeat::decode_request(bytes)));
                postcard::from_bytes::<Option<ClientResponse>>(bytes).ok();
                postcard::from_bytes::<Option<CoordinatorCommand>>(bytes).ok();
                postcard::from_bytes::<gridshift_shuffle::Task>(bytes).ok();
                postcard::from_bytes::<(Attempt, Assignment)>(bytes).ok();
            });
        }
    });
}

/// A request on the wire has passed none of the command line's checks.
#[test]
fn requests() {
    let intact = postcard::to_stdvec(&request()).unwrap();
    let [full_size, small] = ["11250x22500", "4x6"].map(catalog).map(AssertUnwindSafe);
    let node = Capacity { memory_bytes: 1 << 30, scratch_bytes: 1 << 30, threads: 2 };
    for_each_input!(|input: &[u8]| {
        hold(input, &intact, 16 * MIB, |bytes| {
            let Ok(request) = postcard::from_bytes::<LogicalPlan>(bytes) else { return };
            if PhysicalPlan::new(full_size.dataset(), &request).is_ok()
                && let Ok(plan) = JobPlan::new(&**small, &request, &OsStores)
            {
                estimate_on(&plan, &OsStores, 3, node, gridshift_tuning::Tuning::default()).ok();
                let (plan, dest) = (&plan.physical, synthetic("4x6"));
                plan.result_periods(0)
                    .next()
                    .map(|period| ThumbnailLayout::new(plan, 0, &period, &dest));
            }
        });
    });
}

#[test]
fn options() {
    let intact = ["time=2000-02-29T13..2001", "lat=-5:150", "quantile:0.1,0.9", "blosc:zstd:3"];
    let addresses = ["s3://anonymous@b/a%20/*.nc?region=x", "synth://?years=2019..2020&grid=4x6"];
    for_each_input!(|input: &[u8]| {
        for intact in intact.into_iter().chain(addresses) {
            hold(input, intact.as_bytes(), 64 << 10, |bytes| {
                let text = String::from_utf8_lossy(bytes);
                drop((text.parse::<Sel>(), text.parse::<Isel>(), text.parse::<ChunkRule>()));
                drop((text.parse::<Reduction>(), text.parse::<Codec>()));
                if let Ok(location) = text.parse::<Location>() {
                    drop((location.split_glob(), location.split_name(), Synthetic::at(&location)));
                }
            });
        }
    });
}

/// The user who owns DEST can write any manifest there.
#[test]
fn manifests() {
    let file = Staged { key: "t2m/c/0".into(), writer: 1, len: 2, checksum: 3 };
    let versions =
        gridshift_storage::VersionDigest::of(&[Version(4), Version::ABSENT], RecentSince::NEVER);
    let intact = Manifest { files: vec![file], versions, ..Manifest::default() };
    let record = serde_json::to_vec(&intact).unwrap();
    let stored = |record: &[u8]| {
        let checksum = xxhash_rust::xxh3::xxh3_64(record);
        [format!(r#"{{"format":3,"checksum":{checksum},"record":"#).as_bytes(), record, b"}"]
            .concat()
    };
    assert_eq!(Manifest::decode(&stored(&record)), Ok(intact));
    for_each_input!(|input: &[u8]| {
        hold(input, &record, 4 << 10, |bytes| {
            Manifest::decode(bytes).ok();
            if let Ok(manifest) = Manifest::decode(&stored(bytes)) {
                assert_eq!(Manifest::decode(&manifest.encode()), Ok(manifest));
            }
        });
    });
}
