//! Results are written by the encoder, and read back by zarrs.

use std::sync::Arc;

use futures::FutureExt;
use gridshift_grid::{Period, Tile};
use gridshift_plan::{AbsentChunks, Codec, Layout, LogicalPlan, PhysicalPlan, RequestFlags};
use gridshift_reduce::OutputArray;
use gridshift_storage::{Location, OsStores};
use serde_json::{Value, json};
use zarrs::{
    array::{Array, ArrayBytes, ArraySubset},
    storage::{StoreKey, WritableStorageTraits, store::MemoryStore},
};

use crate::{Catalog, ResultEncoder, open_catalog, request_hash, result_metadata};

const SOURCE: &str = "synth://?years=2018..2021&grid=41x53&seed=7";

fn request(sel: &str, chunks: &str, reduce: &str) -> RequestFlags {
    RequestFlags {
        sel: sel.split_whitespace().map(|word| word.parse().unwrap()).collect(),
        chunks: chunks.split_whitespace().map(|word| word.parse().unwrap()).collect(),
        reduce: reduce.split_whitespace().map(|word| word.parse().unwrap()).collect(),
        ..RequestFlags::default()
    }
}

async fn planned(request: &RequestFlags) -> (Box<dyn Catalog>, PhysicalPlan, Location) {
    let request = &request.to_plan().unwrap();
    let source = SOURCE.parse().unwrap();
    let catalog = open_catalog(&OsStores, &source, &request.into()).await.unwrap();
    let plan = PhysicalPlan::new(catalog.dataset(), request).unwrap();
    (catalog, plan, source)
}

/// A result in which each element holds its own place, were the result one array in C order.
struct Written {
    store: Arc<MemoryStore>,
    plan: PhysicalPlan,
}

impl Written {
    async fn new(request: &RequestFlags) -> Self {
        let (catalog, plan, source) = planned(request).await;
        let written = Self { store: Arc::default(), plan };
        // Boxed, as a coordinator needs it to be, which holds only if it is `Send`.
        let objects =
            result_metadata(&*catalog, &written.plan, &source).boxed().await.unwrap().objects;
        assert_eq!(objects.last().unwrap().0, "zarr.json");
        for (key, bytes) in objects {
            written.store.set(&StoreKey::new(key).unwrap(), bytes).unwrap();
        }
        (0..written.plan.sub_shuffles()).for_each(|index| written.write_sub_shuffle(index));
        written
    }

    fn write_sub_shuffle(&self, index: u64) {
        let sub_shuffle = self.plan.sub_shuffle(index);
        let wire = postcard::to_stdvec(&ResultEncoder::new(&self.plan, &sub_shuffle)).unwrap();
        let encoder: ResultEncoder = postcard::from_bytes(&wire).unwrap();
        let variable = &self.plan.stages()[0];
        let part = &variable.outputs[0].parts[sub_shuffle.part];
        for (number, (field, _)) in variable.pipeline.outputs().iter().enumerate() {
            for shard in (0..sub_shuffle.shards()).map(|shard| sub_shuffle.shard(shard)) {
                let (mut file, mut lengths) = (Vec::new(), Vec::new());
                for (tile, place) in &shard.tiles {
                    let tile = sub_shuffle.tile(*tile);
                    let origin = (0..place.len()).map(|axis| {
                        let chunk = shard.index[axis] * part.chunks_per_shard[axis] + place[axis];
                        part.chunks[axis].range(chunk).start
                    });
                    let chunk = places(field, &tile, origin.collect(), &part.shape);
                    let mut out = vec![0xaa; encoder.encoded_bound(chunk.len() as u64) as usize];
                    let len = encoder.encode(number, &tile, &chunk, &mut out).unwrap();
                    file.extend(&out[..len]);
                    lengths.push(len as u64);
                }
                let index = encoder.shard_index(number, &shard, &lengths);
                assert_eq!(index.len() as u64, encoder.index_bytes());
                let key = StoreKey::new(encoder.key(number, &shard)).unwrap();
                self.store.set(&key, [file, index].concat().into()).unwrap();
            }
        }
    }

    fn array(&self, path: &str) -> Array<MemoryStore> {
        Array::open(Arc::clone(&self.store), &format!("/{path}")).unwrap()
    }

    fn metadata(&self, path: &str) -> Value {
        json!(self.array(path).metadata())
    }

    #[track_caller]
    fn assert_in_place(&self, path: &str, shape: &[u64]) {
        let array = self.array(path);
        assert_eq!(array.shape(), shape);
        let width = array.data_type().fixed_size().unwrap();
        let bytes: ArrayBytes = array.retrieve_array_subset(&array.subset_all()).unwrap();
        for (place, element) in bytes.into_fixed().unwrap().chunks(width).enumerate() {
            assert_eq!(element, &place.to_le_bytes()[..width], "{path}, element {place}");
        }
    }
}

fn places(field: &OutputArray, tile: &Tile, origin: Vec<u64>, shape: &[u64]) -> Vec<u8> {
    let chunk = ArraySubset::new_with_start_shape(origin, tile.chunk_shape.clone()).unwrap();
    let mut bytes = Vec::new();
    for level in 0..field.layers {
        for at in &chunk.indices() {
            let place = at.iter().zip(shape).fold(level, |place, (at, len)| place * len + at);
            bytes.extend(&place.to_le_bytes()[..field.dtype.bytes()]);
        }
    }
    bytes
}

#[tokio::test]
async fn ragged_shards_read_back_in_every_codec() {
    for codec in ["none", "zstd", "gzip", "blosc", "blosc:zstd:9:bitshuffle", "zlib"] {
        let request = request("time=2019-11..2020-01", "lat=2 lon=1", "mean quantile:0.1,0.5,0.9");
        let (by, codec) = (Some(Period::Month), Some(codec.parse().unwrap()));
        let written =
            Written::new(&RequestFlags { by: by.map(Into::into), codec, ..request }).await;
        assert!(!written.plan.stages()[0].outputs[0].parts[0].is_coalesced);
        assert_eq!(written.metadata("t2m_mean")["codecs"][0]["name"], "sharding_indexed");
        written.assert_in_place("t2m_mean", &[3, 41, 53]);
        written.assert_in_place("t2m_quantile", &[3, 3, 41, 53]);
        written.assert_in_place("t2m_count", &[3, 41, 53]);
    }
}

#[tokio::test]
async fn sub_chunked_tiles_read_back_in_chunks_of_the_size_asked_for() {
    let sub_chunked = async |request: RequestFlags, chunk: &[u64]| {
        let written = Written::new(&request).await;
        assert!(written.plan.stages()[0].outputs[0].parts[0].is_coalesced);
        let sharding = &written.metadata("t2m")["codecs"][0]["configuration"];
        assert_eq!(sharding["chunk_shape"], json!(chunk));
        written
    };
    for codec in ["none", "zstd", "gzip", "blosc", "zlib"].map(|name| Some(name.parse().unwrap())) {
        let request = request("time=2019..2020", "lat=2 lon=1", "quantile:0.1,0.5,0.9");
        let written = sub_chunked(
            RequestFlags { by: Some(Period::Year.into()), codec, ..request },
            &[3, 1, 2, 1],
        )
        .await;
        written.assert_in_place("t2m", &[3, 2, 41, 53]);
        written.assert_in_place("t2m_count", &[2, 41, 53]);
    }
    let series =
        sub_chunked(request("time=2019-01", "time=all lat=1 lon=1", ""), &[744, 1, 1]).await;
    series.assert_in_place("t2m", &[744, 41, 53]);
}

#[tokio::test]
async fn unequal_months_read_back_in_both_layouts() {
    let request = request("time=2020-01-31..2020-03", "time=month lat=4", "");
    let groups = Written::new(&request).await;
    for (month, hours) in [("2020-01", 24), ("2020-02", 29 * 24), ("2020-03", 31 * 24)] {
        groups.assert_in_place(&format!("{month}/t2m"), &[hours, 41, 53]);
        assert_eq!(groups.array(&format!("{month}/time")).shape(), [hours]);
    }
    let rectilinear = Written::new(&RequestFlags { layout: Layout::Rectilinear, ..request }).await;
    rectilinear.assert_in_place("t2m", &[61 * 24, 41, 53]);
}

#[tokio::test]
async fn collapsed_dimensions_vanish() {
    let over = ["time", "lat", "lon"].map(String::from).to_vec();
    let written = Written::new(&RequestFlags { over, ..request("", "", "quantile:0.9") }).await;
    written.assert_in_place("t2m", &[]);
    written.assert_in_place("t2m_count", &[]);
    assert_eq!(written.array("quantile").retrieve_chunk::<Vec<f64>>(&[]).unwrap(), [0.9]);
    assert!(Array::open(Arc::clone(&written.store), "/lat").is_err());
}

#[tokio::test]
async fn a_lone_count_keeps_the_name() {
    let written = Written::new(&request("time=2019", "", "count")).await;
    written.assert_in_place("t2m", &[41, 53]);
    assert_eq!(written.metadata("t2m")["fill_value"], -1);
    assert!(Array::open(Arc::clone(&written.store), "/t2m_count").is_err());
}

#[tokio::test]
async fn an_integer_result_is_masked_only_if_a_cell_may_have_none() {
    for (min_count, mask) in
        [("0", None), ("1", Some(json!(i64::MIN))), ("all", Some(json!(i64::MIN)))]
    {
        let request = json!({"version": 3, "operators": [
            {"op": "scan"},
            {"op": "map", "inputs": [0], "expr": [{"input": 0}, {"constant": "273"}, {"call": ["less", [0, 1]]}]},
            {"op": "aggregate", "inputs": [1], "functions": [{"name": "sum"}], "min_count": min_count},
            {"op": "write", "outputs": [{"input": 2}]},
        ]});
        let (request, source) =
            (&LogicalPlan::from_json(&request.to_string()).unwrap(), SOURCE.parse().unwrap());
        let catalog = open_catalog(&OsStores, &source, &request.into()).await.unwrap();
        let plan = PhysicalPlan::new(catalog.dataset(), request).unwrap();
        let objects = result_metadata(&*catalog, &plan, &source).await.unwrap().objects;
        let (_, document) = objects.iter().find(|(key, _)| key == "t2m/zarr.json").unwrap();
        let found = &serde_json::from_slice::<Value>(document).unwrap()["attributes"];
        assert_eq!((found.get("_FillValue"), &found["units"]), (mask.as_ref(), &json!("1")));
    }
}

#[tokio::test]
async fn only_the_same_result_has_the_same_hash() {
    let hash = async |request: RequestFlags| {
        let (catalog, plan, source) = planned(&request).await;
        request_hash(&*catalog, &plan, &source)
    };
    let base = || request("time=2019", "lat=3 lon=4", "mean");
    let ours = hash(base()).await;
    assert_eq!(ours, hash(request("time=2019", "lon=4 lat=3", "mean")).await);
    assert_eq!(ours, hash(RequestFlags { absent_chunks: AbsentChunks::Fill, ..base() }).await);
    assert_ne!(ours, hash(request("time=2018", "lat=3 lon=4", "mean")).await);
    assert_ne!(ours, hash(request("time=2019", "lat=3 lon=4", "sum")).await);
    assert_ne!(ours, hash(RequestFlags { codec: Some(Codec::None), ..base() }).await);
}
