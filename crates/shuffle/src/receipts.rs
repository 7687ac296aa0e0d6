//! The exactly-once check before a commit.
//!
//! Readers summarise each block that they make, and owners add the summaries to their own counts in a
//! [`Receipt`] for each shard (a task's commit message, in Spark's terms). The leader can make a
//! manifest only by passing all receipts to [`seal`], which compares them with the plan.

use std::ops::AddAssign;

use gridshift_grid::Region;
use gridshift_plan::SubShuffle;
use gridshift_reduce::TileCounts;
use gridshift_storage::{Costs, Counts, Manifest, MissingValues, Staged, Version, VersionDigest};
use serde::{Deserialize, Serialize};

use crate::{Attempt, appends::PartlyFilledHashes, version_hash::version_hash};

/// What a reader counted in a block. Summaries add up.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    bytemuck::Pod,
    bytemuck::Zeroable,
)]
#[repr(C)]
pub(crate) struct ReadSummary {
    pub elements: u64,
    pub valid: u64,
    /// The sum of the [`version_hash`]s of its pieces. It changes if a piece is left out, is counted
    /// twice, or comes from another version of its input.
    pub version_hashes: u64,
    pub partly_filled: PartlyFilledHashes,
    /// The [missing values](crate::stored_values) of the inputs whose first tile this is.
    pub missing: MissingValues,
}

impl AddAssign for ReadSummary {
    fn add_assign(&mut self, other: Self) {
        self.elements += other.elements;
        self.valid += other.valid;
        self.missing = self.missing + other.missing;
        self.version_hashes = self.version_hashes.wrapping_add(other.version_hashes);
        self.partly_filled = self.partly_filled + other.partly_filled;
    }
}

/// An owner's statement that a shard is staged, with the counts of what it was made from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub shard: u32,
    /// The sum of the readers' summaries.
    pub read: ReadSummary,
    /// The elements in the blocks that the owner's receiver finished its tiles from.
    pub received: u64,
    /// The valid elements of each tile, as that receiver counted them in the values themselves.
    pub valid: Vec<u64>,
    pub files: Vec<Staged>,
}

impl Receipt {
    /// Adds the shard's next tile, as its readers and its owner's receiver counted it.
    pub fn add_tile(&mut self, read: ReadSummary, finished: TileCounts) {
        self.read += read;
        self.received += finished.elements;
        self.valid.push(finished.valid);
    }
}

/// How receipts differ from the plan.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unsealed {
    #[error("shard {0} has no receipt, or more than one")]
    Receipts(u32),
    #[error("shard {shard} should have {planned} elements: {read} were read, {received} received")]
    Elements { shard: u32, planned: u64, read: u64, received: u64 },
    #[error("shard {shard} had {read} valid elements at its readers but {received} at its owner")]
    Valid { shard: u32, read: u64, received: u64 },
    #[error("an input chunk of shard {0} changed while it was being read")]
    Versions(u32),
}

/// Receipts that equal the plan. There is no other way to a manifest.
#[derive(Debug)]
pub(crate) struct Sealed {
    counts: Counts,
    missing: MissingValues,
    valid_by_period: Vec<u64>,
    files: Vec<Staged>,
}

/// Checks `receipts`, in the order of their shards, against the plan and the inputs' `versions`.
pub(crate) fn seal(
    sub_shuffle: &SubShuffle,
    receipts: Vec<Receipt>,
    versions: &[Version],
) -> Result<Sealed, Unsealed> {
    let (mut counts, mut valid_by_period, mut files) = (Counts::default(), Vec::new(), Vec::new());
    let missing = receipts.iter().map(|receipt| receipt.read.missing).sum();
    let mut receipts = receipts.into_iter();
    let mut version_hashes = PerInputBox::default();
    for shard in 0..sub_shuffle.shards() {
        let receipt = receipts.next().filter(|r| r.shard == shard);
        let Receipt { read, received, valid, files: staged, .. } =
            receipt.ok_or(Unsealed::Receipts(shard))?;

        let mut planned = ReadSummary::default();
        for (&(tile, _), valid) in sub_shuffle.shard(shard).tiles.iter().zip(&valid) {
            let period = sub_shuffle.period_of(tile);
            valid_by_period.resize(valid_by_period.len().max(period + 1), 0);
            valid_by_period[period] += valid;

            let version_hashes = *version_hashes.get(sub_shuffle, tile, || {
                let version_hashes =
                    sub_shuffle.inputs_of(tile).map(|i| version_hash(i, versions[i as usize]));
                version_hashes.fold(0, u64::wrapping_add)
            });
            let elements = sub_shuffle.tile(tile).region.elements();
            planned += ReadSummary { elements, version_hashes, ..ReadSummary::default() };
        }
        if (read.elements, received) != (planned.elements, planned.elements) {
            let (planned, read) = (planned.elements, read.elements);
            return Err(Unsealed::Elements { shard, planned, read, received });
        }
        // An input that changed between two reads can also explain different counts of valid values.
        if read.version_hashes != planned.version_hashes {
            return Err(Unsealed::Versions(shard));
        }
        let valid = valid.iter().sum();
        if read.valid != valid {
            return Err(Unsealed::Valid { shard, read: read.valid, received: valid });
        }
        counts += Counts { planned: planned.elements, read: read.elements, received, valid };
        files.extend(staged);
    }
    if let Some(extra) = receipts.next() {
        return Err(Unsealed::Receipts(extra.shard));
    }
    Ok(Sealed { counts, missing, valid_by_period, files })
}

impl Sealed {
    pub fn into_manifest(
        self,
        attempt: &Attempt,
        versions: VersionDigest,
        write_id: u64,
        costs: Costs,
    ) -> Manifest {
        let Self { counts, missing, valid_by_period, files } = self;
        let SubShuffle { index, label, .. } = &attempt.task.sub_shuffle;
        let (sub_shuffle, label) = (*index, label.clone());
        Manifest {
            renamed_by: None,
            sub_shuffle,
            label,
            job: attempt.job,
            write_id,
            counts,
            valid_by_period,
            costs,
            versions,
            hashed_with: Vec::new(),
            may_have_filled: attempt.task.pipeline.fills_absent_chunks(),
            absent_elements: None,
            stored: Some(attempt.task.stored_counts(counts, missing)),
            recipe: attempt.task.manifest_recipe(),
            kept_from: None,
            files,
            references: Vec::new(),
        }
    }
}

/// A cache with one entry, keyed by a tile's box of inputs, which adjacent tiles usually share.
/// Without it, a full-size year would take a step for each of 45,000 tiles times 8,760 inputs.
pub(crate) struct PerInputBox<T>(Option<(Vec<Region>, T)>);

impl<T> Default for PerInputBox<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> PerInputBox<T> {
    pub fn get(&mut self, sub_shuffle: &SubShuffle, tile: u32, make: impl FnOnce() -> T) -> &T {
        let inputs = sub_shuffle.input_boxes(tile);
        self.0.take_if(|(last, _)| *last != inputs);
        &self.0.get_or_insert_with(|| (inputs, make())).1
    }
}

#[cfg(test)]
mod tests {
    use gridshift_formats::open_catalog;
    use gridshift_grid::{Dtype, Encoding, Tile};
    use gridshift_plan::{PhysicalPlan, RequestFlags};
    use gridshift_reduce::{
        BlockInputs, Blocks, Chunk, Computation, ExchangeOptions, Received, Reduction,
    };
    use gridshift_storage::OsStores;

    use super::*;

    /// Three hours of two by two cells, in two shards; and the receipts that they should have.
    async fn intact() -> (SubShuffle, Vec<Receipt>, Vec<Version>) {
        let request = RequestFlags {
            isel: vec!["time=0:3".parse().unwrap()],
            chunks: vec!["time=all".parse().unwrap(), "lat=1".parse().unwrap()],
            ..RequestFlags::default()
        }
        .to_plan()
        .unwrap();
        let source = "synth://?years=2019&grid=2x2".parse().unwrap();
        let catalog = open_catalog(&OsStores, &source, &(&request).into()).await.unwrap();
        let sub_shuffle = PhysicalPlan::new(catalog.dataset(), &request).unwrap().sub_shuffle(0);
        let version_hashes = [0, 1, 2].map(|input| version_hash(input, Version(7)));
        let version_hashes = version_hashes.into_iter().fold(0, u64::wrapping_add);
        let receipt = |shard| Receipt {
            shard,
            read: ReadSummary { elements: 6, valid: 5, version_hashes, ..ReadSummary::default() },
            received: 6,
            valid: vec![5],
            files: vec![Staged { key: format!("c/{shard}"), writer: 1, len: 24, checksum: 0 }],
        };
        (sub_shuffle, vec![receipt(0), receipt(1)], vec![Version(7); 3])
    }

    async fn seal_after(tamper: impl FnOnce(&mut Vec<Receipt>)) -> Result<Sealed, Unsealed> {
        let (sub_shuffle, mut receipts, versions) = intact().await;
        tamper(&mut receipts);
        seal(&sub_shuffle, receipts, &versions)
    }

    #[tokio::test]
    async fn receipts_that_equal_the_plan_are_added_up() {
        let Sealed { counts, files, .. } = seal_after(|_| ()).await.unwrap();
        assert_eq!(counts, Counts { planned: 12, read: 12, received: 12, valid: 10 });
        assert_eq!(files.iter().map(|file| &file.key).collect::<Vec<_>>(), ["c/0", "c/1"]);
    }

    #[tokio::test]
    async fn every_shard_needs_exactly_one_receipt() {
        type Tamper = fn(&mut Vec<Receipt>);
        let tamperings: [(Tamper, _); 4] = [
            (|all| all.truncate(1), 1),
            (|all| all[1].shard = 0, 1),
            (|all| all.reverse(), 0),
            (|all| all.push(all[1].clone()), 1),
        ];
        for (tamper, shard) in tamperings {
            assert_eq!(seal_after(tamper).await.err(), Some(Unsealed::Receipts(shard)));
        }
    }

    #[tokio::test]
    async fn readers_owner_and_plan_must_count_alike() {
        for (read, received) in [(4, 6), (6, 8), (8, 8)] {
            let sealed =
                seal_after(|all| (all[1].read.elements, all[1].received) = (read, received));
            let unsealed = Unsealed::Elements { shard: 1, planned: 6, read, received };
            assert_eq!(sealed.await.err(), Some(unsealed));
        }
        let unsealed = Unsealed::Valid { shard: 0, read: 5, received: 4 };
        assert_eq!(seal_after(|all| all[0].valid = vec![4]).await.err(), Some(unsealed));
    }

    /// What a receiver counts when it takes the maximum of these hours of two cells.
    fn finish(hours: u64) -> TileCounts {
        let region = Region(vec![0..hours, 0..1, 0..2]);
        let (chunk_shape, groups) = (vec![1, 1, 2], vec![Some(vec![hours]), None, None]);
        let tile = Tile::new(region.clone(), groups, chunk_shape);
        let exchange = Computation::new(&Encoding::plain(Dtype::F32), &[Reduction::of("max")])
            .exchange(ExchangeOptions::default());
        let values = vec![1.0_f32; region.elements() as usize];
        let chunks = [Chunk { region: &region, bytes: bytemuck::cast_slice(&values) }];
        let mut block = vec![0; 1024];
        let len = exchange
            .clone()
            .sender(&tile)
            .write(&BlockInputs::whole_batch(0, &chunks), &mut [], &mut block)
            .len;
        let (mut answers, mut counts) = ([0_u64; 2], [0_u64; 2]);
        let mut out =
            [&mut answers, &mut counts].map(|array| bytemuck::cast_slice_mut(&mut array[..]));
        let blocks = Blocks::Resident(&[&block[..len]]);
        let received = Received { blocks, feedback: None, work_bytes: 1 << 20 };
        exchange.receiver(&tile).finish(received, &(0..1).collect(), &mut out).unwrap()
    }

    #[tokio::test]
    async fn an_owner_whose_receiver_saw_less_than_its_readers_vouched_for_is_refused() {
        let short = Unsealed::Elements { shard: 1, planned: 6, read: 6, received: 4 };
        for (hours, refusal) in [(3, None), (2, Some(short))] {
            let sealed = seal_after(|all| {
                let read = ReadSummary { valid: 2 * hours, ..all[1].read };
                all[1] = Receipt { shard: 1, ..Receipt::default() };
                all[1].add_tile(read, finish(hours));
            });
            assert_eq!(sealed.await.err(), refusal);
        }
    }

    #[tokio::test]
    async fn the_right_count_from_the_wrong_inputs_is_refused() {
        // Instead of input 2: another version of it, and input 1 a second time.
        for wrong in [version_hash(2, Version(8)), version_hash(1, Version(7))] {
            let shift = wrong.wrapping_sub(version_hash(2, Version(7)));
            let sealed = seal_after(|all| {
                all[1].read.version_hashes = all[1].read.version_hashes.wrapping_add(shift);
            });
            assert_eq!(sealed.await.err(), Some(Unsealed::Versions(1)));
        }
    }
}
