//! The main job at full size, derived from precomputed statistics. No data is needed to count its reads.

use gridshift_formats::{ResultEncoder, open_catalog};
use gridshift_grid::Period;
use gridshift_plan::{PhysicalPlan, RequestFlags};
use gridshift_reduce::Reduction;
use gridshift_storage::{
    CacheKey, Counts, DeclarationId, Location, OsStores, RecentSince, VersionDigest,
};

use super::*;
use crate::{
    Declaration,
    staging::{batches, split},
};

/// The task of a global p90 of 2020 in square tiles of this `side`, and that of its statistics.
fn request_and_statistics(side: u64) -> (Task, Task) {
    let source: Location = "synth://?years=2020&grid=11250x22500".parse().unwrap();
    let flags = RequestFlags {
        chunks: ["lat", "lon"].map(|dim| format!("{dim}={side}").parse().unwrap()).into(),
        reduce: vec![Reduction::quantile([0.9])],
        by: Some(Period::Year.into()),
        ..RequestFlags::default()
    };
    let request = flags.to_plan().unwrap();
    let catalog =
        futures::executor::block_on(open_catalog(&OsStores, &source, &(&request).into())).unwrap();
    let plan = PhysicalPlan::new(catalog.dataset(), &request).unwrap();
    let sub_shuffle = plan.sub_shuffle(0);
    let task = Task {
        pipeline: plan.pipeline_of(&sub_shuffle),
        arrays: vec![catalog.array("t2m")],
        encoder: ResultEncoder::new(&plan, &sub_shuffle),
        upstream: None,
        sub_shuffle,
    };
    let declaration = Declaration {
        id: DeclarationId(1),
        real_source: source.clone(),
        source,
        variable: "t2m".into(),
        period: Period::Year,
        reductions: Declaration::usual_reductions(),
        space_bytes: u64::MAX,
    };
    let statistics = declaration.task(&plan, &task, true, None).unwrap();
    (task, statistics)
}

#[test]
fn a_global_request_fetches_two_of_the_arrays_and_the_usual_one_nearly_each_file_once() {
    // The usual tiles line up with those of the statistics.
    for (side, max_times_read) in [(75, 1.05), (100, 2.1), (256, 2.1), (1000, 2.1)] {
        let (task, statistics) = request_and_statistics(side);
        let key = CacheKey::new(0, Some(DeclarationId(1)));
        let entry = CacheEntry {
            key,
            versions: VersionDigest::of(&[], RecentSince::NEVER),
            job: 0,
            counts: Counts::default(),
            stored: None,
            valid_by_period: Vec::new(),
            files: vec![(0, 0); statistics.result_files() as usize],
        };
        let description = ResultDescription::under(key, &statistics).unwrap();
        let derivation = Derivation::new(&task, vec![(entry, description)], 2 << 30).unwrap();

        let groups = batches(&task).flat_map(|batch| split(batch, derivation.shards_per_group));
        let files: Vec<_> = groups.flat_map(|group| derivation.cached_files(group)).collect();
        let arrays: BTreeSet<_> = files.iter().map(|file| file.array).collect();
        let times_read = files.len() as f64 / 2.0 / f64::from(statistics.sub_shuffle.shards());
        assert!(arrays.len() == 2 && times_read <= max_times_read, "tiles of {side}: {times_read}");
        assert!(batches(&task).count() >= 100, "the work cannot be spread over the nodes");
    }
}
