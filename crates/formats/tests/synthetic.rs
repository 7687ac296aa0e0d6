//! The synthetic source, read as the engine reads it.

use std::sync::Arc;

use gridshift_formats::{
    Catalog, CatalogQuery, Result, SynthOptions, Synthetic, open_catalog, write_synthetic,
};
use gridshift_grid::{Input, Labels, Region};
use gridshift_plan::AbsentChunks;
use gridshift_storage::{Location, OsStores};
use zarrs::{array::Array, filesystem::FilesystemStore};

async fn open(location: &str) -> Result<Box<dyn Catalog>> {
    let location: Location = location.parse()?;
    let opening =
        tokio::spawn(
            async move { open_catalog(&OsStores, &location, &CatalogQuery::default()).await },
        );
    opening.await.expect("opening does not panic")
}

/// The bits of `t2m` in these hours of the source.
async fn read(location: &str, hours: impl Iterator<Item = u64>) -> Result<Vec<u32>> {
    let catalog = open(location).await?;
    let shape = &catalog.dataset().variables["t2m"].shape;
    let region = |hour| Region(vec![hour..hour + 1, 0..shape[1], 0..shape[2]]);
    let input = |hour| Input { index: vec![hour, 0, 0], region: region(hour) };
    let inputs: Vec<Input> = hours.map(input).collect();
    let cells = (shape[1] * shape[2]) as usize;
    let mut bits = vec![0; inputs.len() * cells];
    let source = catalog.array("t2m").open(&OsStores, AbsentChunks::Error)?;
    let versions = gridshift_formats::read_chunks(
        &*source,
        &inputs,
        bytemuck::cast_slice_mut(&mut bits),
        4 * cells,
    )?;
    assert_eq!(versions, source.versions(&inputs).await?);
    Ok(bits)
}

#[tokio::test]
async fn the_full_size_has_real_calendar_years() {
    let catalog = open("synth://?years=1980..2024&grid=11250x22500&seed=7").await.unwrap();
    assert_eq!(catalog.dataset().variables["t2m"].shape, [394_488, 11250, 22500]);
    let Labels::Times(times) = &catalog.dataset().labels["time"] else { panic!("not times") };
    assert_eq!([times.label(0), times.label(394_487)], ["1980-01-01 00:00", "2024-12-31 23:00"]);
}

#[tokio::test]
async fn a_year_is_the_same_in_any_range_and_differs_by_seed() {
    let alone = read("synth://?years=1970&grid=9x20&seed=7", 0..50).await.unwrap();
    let among = read("synth://?years=1969..1971&grid=9x20&seed=7", 8760..8810).await.unwrap();
    assert_eq!(alone, among);
    assert_ne!(alone, read("synth://?years=1970&grid=9x20&seed=8", 0..50).await.unwrap());
}

/// The sum comes from `tests/support/data/synthetic_reference.py`, and holds on every processor.
#[tokio::test]
async fn the_bits_are_those_of_the_reference() {
    let bits = read("synth://?years=2019&grid=31x2700&seed=7", (0..8760).step_by(173)).await;
    assert_eq!(bits.unwrap().into_iter().map(u64::from).sum::<u64>(), 4_880_979_626_658_505);
}

#[tokio::test]
async fn it_looks_like_a_climate() {
    let mean_of_row = async |row: usize, hours| {
        let bits = read("synth://?years=2019&grid=7x200&seed=7", hours).await.unwrap();
        let cells =
            bits.chunks(200).skip(row).step_by(7).flatten().map(|&word| f32::from_bits(word));
        let (missing, valid): (Vec<f32>, Vec<f32>) = cells.partition(|value| value.is_nan());
        assert!((90..110).contains(&(valid.len() / missing.len())), "about 1% are NaN");
        valid.iter().copied().map(f64::from).sum::<f64>() / valid.len() as f64
    };
    let (january, july) = (0..744, 4344..5088);
    assert!(mean_of_row(1, july.clone()).await > mean_of_row(1, january.clone()).await + 15.0);
    assert!(mean_of_row(5, january).await > mean_of_row(5, july.clone()).await + 15.0);
    assert!(mean_of_row(3, july.clone()).await > mean_of_row(0, july).await + 20.0);
}

#[tokio::test]
async fn malformed_addresses_are_refused() {
    for query in ["years=2019", "years=2020..2019&grid=2x2", "years=2019&grid=0x2", "yaers=2019"] {
        assert!(open(&format!("synth://?{query}")).await.err().unwrap().is_refusal(), "{query}");
    }
}

#[tokio::test]
async fn what_is_written_is_what_is_made_as_it_is_read() {
    let made = read("synth://?years=2020&grid=3x5&seed=7", 0..8784).await.unwrap();
    let spec = Synthetic { years: 2020..=2020, grid: (3, 5), seed: 7 };
    for codec in ["none", "zstd"] {
        let folder = tempfile::tempdir().unwrap();
        let dest: Location = folder.path().to_str().unwrap().parse().unwrap();
        let chunks = ["time=1000", "lon=2"].map(|rule| rule.parse().unwrap()).into();
        let options = SynthOptions { chunks, codec: codec.parse().unwrap() };
        write_synthetic(&dest, &spec, &options, |done, due| assert!(done <= due)).await.unwrap();

        let store = Arc::new(FilesystemStore::new(folder.path()).unwrap());
        let t2m = Array::open(store, "/t2m").unwrap();
        assert_eq!(t2m.chunk_grid_shape(), [9, 1, 3]);
        let stored: Vec<f32> = t2m.retrieve_array_subset(&t2m.subset_all()).unwrap();
        assert!(bytemuck::cast_slice::<_, u32>(&stored) == made, "{codec}");

        let stored = open(&dest.to_string()).await.unwrap();
        let made = open("synth://?years=2020&grid=3x5&seed=7").await.unwrap();
        let describe = |catalog: &dyn Catalog| {
            let mut schema = catalog.schema().clone();
            for variable in schema.dataset.variables.values_mut() {
                (variable.chunks, variable.parts) = (Vec::new(), None);
            }
            format!("{schema:?}")
        };
        assert_eq!(describe(&*stored), describe(&*made));

        let again = write_synthetic(&dest, &spec, &options, |_, _| ()).await;
        assert!(again.unwrap_err().is_refusal());
    }
}
