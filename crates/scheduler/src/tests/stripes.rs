//! Jobs with hundreds of sub-shuffles give each a small gang, and leave no node idle (journal 4131).

use std::fs;

use serde_json::json;

use super::*;

/// The main job on so many `years` of the full-size archive, whose chunks can be read in parts. Only
/// its metadata exists.
async fn striped_job(folder: &tempfile::TempDir, years: u64) -> Job {
    let array = json!({
        "zarr_format": 3,
        "node_type": "array",
        "shape": [8760 * years, 11250, 22500],
        "data_type": "float32",
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": [1, 11250, 22500] } },
        "chunk_key_encoding": { "name": "default" },
        "fill_value": "NaN",
        "codecs": [{ "name": "bytes", "configuration": { "endian": "little" } }],
        "dimension_names": ["time", "lat", "lon"],
    });
    let hours = 8760 * years;
    let mut time = array.clone();
    (time["shape"], time["dimension_names"]) = (json!([hours]), json!(["time"]));
    (time["data_type"], time["fill_value"]) = (json!("int64"), json!(-1));
    time["chunk_grid"]["configuration"]["chunk_shape"] = json!([hours]);
    time["attributes"] = json!({ "units": "hours since 1980-01-01", "calendar": "noleap" });
    let group = json!({ "zarr_format": 3, "node_type": "group" });
    for (name, document) in [("", group), ("t2m", array), ("time", time)] {
        fs::create_dir_all(folder.path().join(name).join("c")).unwrap();
        fs::write(folder.path().join(name).join("zarr.json"), document.to_string()).unwrap();
    }
    fs::remove_dir(folder.path().join("c")).unwrap();
    let labels: Vec<_> = (0..hours).flat_map(u64::to_le_bytes).collect();
    fs::write(folder.path().join("time/c/0"), labels).unwrap();
    let source = folder.path().to_str().unwrap().parse().unwrap();
    job_reading(source, 1, "ada", &yearly_p90("1980..2024")).await
}

const LARGE_NODE: Capacity =
    Capacity { memory_bytes: 16 << 30, scratch_bytes: 1000 << 30, threads: 1 };

impl TestCluster {
    fn widest_gang(&self) -> usize {
        self.scheduler.state.attempts.iter().map(|running| running.gang.len()).max().unwrap_or(0)
    }

    fn busy_nodes(&self) -> usize {
        let members = self.scheduler.state.attempts.iter().flat_map(|running| &running.gang);
        members.collect::<BTreeSet<_>>().len()
    }
}

#[tokio::test]
async fn hundreds_of_stripes_run_on_single_nodes_and_the_last_ones_are_helped() {
    let (folder, mut cluster) =
        (tempfile::tempdir().unwrap(), TestCluster::of(Queueing::Fair, 20, 1, LARGE_NODE));
    cluster.add([striped_job(&folder, 10).await]);
    while let Some(first) = cluster.first() {
        let (id, left) = (first.attempt.id, cluster.job(1).uncommitted());
        assert!(left < 40 || cluster.widest_gang() == 1, "{left} are left");
        assert!(cluster.busy_nodes() >= if left > 1 { 20 } else { 16 }, "{left} are left");
        cluster.commit(id);
    }
    assert_eq!((cluster.ended, cluster.shuffles), (vec![1], 300));
}

#[tokio::test]
async fn two_years_of_stripes_share_all_of_a_large_cluster() {
    let (folder, mut cluster) =
        (tempfile::tempdir().unwrap(), TestCluster::of(Queueing::Fair, 256, 1, LARGE_NODE));
    cluster.add([striped_job(&folder, 2).await]);
    assert_eq!(cluster.scheduler.state.attempts.iter().count(), 60);
    assert_eq!((cluster.widest_gang(), cluster.busy_nodes()), (5, 255));
}

#[tokio::test]
async fn a_gang_is_widened_until_its_owners_have_the_memory_for_their_tiles() {
    let node = Capacity { memory_bytes: 400 << 20, ..LARGE_NODE };
    let (folder, mut cluster) =
        (tempfile::tempdir().unwrap(), TestCluster::of(Queueing::Fair, 32, 1, node));
    cluster.add([striped_job(&folder, 2).await]);
    assert!((2..=16).contains(&cluster.first().unwrap().gang.len()));
}
