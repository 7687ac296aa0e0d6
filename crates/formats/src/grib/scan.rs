//! Finding the fields in a GRIB file. Only their headers are read.

use std::{collections::BTreeMap, ops::Range};

use gridshift_storage::{ByteSpan, Error as StorageError, ObjectReader, Version, with_retries};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    grid::Grid,
    keys::Keys,
    product::{Outline, Product, Timing},
};
use crate::{
    Error, Result, SourceError,
    codec::{Octets, edition_1_bytes},
    files::{FileBlocks, FileFormat, FileIndex, Indexer, Part, stat, zip},
};

/// A read covers the end of one message and the headers of the next.
const BLOCK_BYTES: u64 = 4 << 10;
/// The size of a request to an object store, while messages are small enough that it holds many.
const WIDE_BLOCK_BYTES: u64 = 1 << 20;
/// A longer header section is taken for damage.
const MAX_SECTION_BYTES: u64 = 1 << 20;
/// The shortest message: a constant field of edition 1.
const MIN_MESSAGE_BYTES: u64 = 84;
/// ECMWF pads each message of edition 1 to a multiple of this length.
const PADDED_TO_BYTES: u64 = 120;

/// The fields of one file.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    pub grids: Vec<Grid>,
    pub kinds: Vec<Kind>,
    pub fields: Vec<Field>,
    /// The first run of zeros that could have been a message.
    pub extra_bytes: Option<Range<u64>>,
}

/// What many fields of a file have in common.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Kind {
    pub edition: u8,
    pub product: Product,
    /// The index of the fields' grid in [`Contents::grids`], or why they cannot be read.
    pub grid: Result<usize, String>,
    /// What is known of the fields, if their product cannot be read.
    pub outline: Option<Outline>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Field {
    /// An index into [`Contents::kinds`].
    pub kind: u32,
    /// A hash of all that the field says of its product, also what is not understood.
    pub header_hash: u32,
    pub timing: Timing,
    /// What the codec needs of the file.
    pub bytes: Range<u64>,
}

/// The [`Indexer`] of GRIB files.
#[derive(Clone)]
pub(super) struct GribIndexer;

impl Indexer for GribIndexer {
    type File = (Version, Contents);

    fn format(&self) -> String {
        "GRIB 6".into()
    }

    async fn index(&self, objects: &ObjectReader, key: &str) -> Result<FileIndex> {
        with_retries(|| async {
            let (version, file_bytes) = stat(objects, key).await?;
            let (block, contents, kinds) = Default::default();
            let (block_start, block_bytes) = (0, BLOCK_BYTES);
            let mut scan = Scan {
                objects,
                key,
                version,
                file_bytes,
                block,
                block_start,
                block_bytes,
                contents,
                kinds,
            };
            if matches!(scan.bytes(0, 4).await, Ok(b"GRIB")) {
                scan.all_messages(0..file_bytes).await?;
            } else {
                let file = FileBlocks::open(objects, key).await?;
                for (_, bytes) in zip::pieces(&file, FileFormat::Grib).await? {
                    scan.all_messages(bytes).await?;
                }
            }
            Ok(FileIndex { version, parts: vec![Part::of(&scan.contents)] })
        })
        .await
    }

    fn load(&self, _: &ObjectReader, _: &str, index: &FileIndex) -> Option<Self::File> {
        Some((index.version, index.parts.first()?.decode()?))
    }
}

/// A pass over one version of a file.
struct Scan<'a> {
    objects: &'a ObjectReader,
    key: &'a str,
    version: Version,
    /// Where the file ends, or the member of a zip file that is being read.
    file_bytes: u64,
    /// The bytes that were read last.
    block: Vec<u8>,
    block_start: u64,
    block_bytes: u64,
    contents: Contents,
    /// The number of each kind, by its encoding.
    kinds: BTreeMap<Vec<u8>, u32>,
}

/// A field's product and timing, or why they cannot be read and what is known all the same.
type Described = Result<(Product, Timing), (String, Outline)>;

/// Why a message cannot be scanned.
enum Fault {
    Damaged(&'static str),
    Other(Error),
}

impl From<&'static str> for Fault {
    fn from(problem: &'static str) -> Self {
        Self::Damaged(problem)
    }
}

impl From<StorageError> for Fault {
    fn from(error: StorageError) -> Self {
        Self::Other(error.into())
    }
}

impl Scan<'_> {
    /// Adds the messages in these `bytes`, of which there must be one. Only zeros may lie between them:
    /// to search for the next one would hide a damaged one.
    async fn all_messages(&mut self, bytes: Range<u64>) -> Result<()> {
        let (mut at, mut previous) = (bytes.start, bytes.start..bytes.start);
        self.file_bytes = bytes.end;
        while at < self.file_bytes || previous.is_empty() {
            let next = match self.bytes(at, 1).await {
                Ok([0]) => Ok(at + 1),
                Ok(_) => {
                    self.note_zeros(&previous, at);
                    self.message(at).await.inspect(|&end| previous = at..end)
                }
                Err(fault) => Err(fault),
            };
            at = next.map_err(|fault| match fault {
                Fault::Other(error) => error,
                Fault::Damaged(problem) => {
                    let problem = format!("as to the GRIB message at byte {at}, {problem}");
                    SourceError::file(self.objects.address(self.key), problem)
                }
            })?;
        }
        self.note_zeros(&previous, self.file_bytes);
        Ok(())
    }

    /// Notes the zeros from the `previous` message to `end`, if they could have been a message and
    /// are not its padding (journal 1141).
    fn note_zeros(&mut self, previous: &Range<u64>, end: u64) {
        let padded_bytes = (previous.end - previous.start).next_multiple_of(PADDED_TO_BYTES);
        if end - previous.end >= MIN_MESSAGE_BYTES && end - previous.start != padded_bytes {
            self.contents.extra_bytes.get_or_insert(previous.end..end);
        }
    }

    /// Adds the fields of the message at `start`, and returns its end.
    async fn message(&mut self, start: u64) -> Result<u64, Fault> {
        let indicator = self.bytes(start, 16).await?.to_vec();
        let end = match (indicator.starts_with(b"GRIB"), indicator[7]) {
            (true, 1) => self.edition_1(start, Octets(&indicator).unsigned(5, 7)?).await?,
            (true, 2) => {
                let end = start.saturating_add(Octets(&indicator).unsigned(9, 16)?);
                self.edition_2(start..end, indicator[6]).await?;
                end
            }
            _ => return Err("it does not start as one of edition 1 or 2 does".into()),
        };
        let is_wide = self.objects.are_remote() && end - start < WIDE_BLOCK_BYTES / 4;
        self.block_bytes = if is_wide { WIDE_BLOCK_BYTES } else { BLOCK_BYTES };
        if self.bytes(end - 4, 4).await? == b"7777" { Ok(end) } else { Err("it has no end".into()) }
    }

    /// Adds the field of the message at `start`, which states this `length`. Returns its end.
    async fn edition_1(&mut self, start: u64, length: u64) -> Result<u64, Fault> {
        let product = self.section(start + 8, 3).await?;
        let (product, mut at) = (Octets(&product), start + 8 + product.len() as u64);
        let mut grid = Err("its GRIB 1 grid is a catalogued one, which is not supported".into());
        if product.byte(8)? & 0x80 != 0 {
            let section = self.section(at, 3).await?;
            (grid, at) = (Grid::of_edition_1(Octets(&section)), at + section.len() as u64);
        }
        if product.byte(8)? & 0x40 != 0 {
            at += Octets(self.bytes(at, 3).await?).unsigned(1, 3)?;
        }
        let data = Octets(self.bytes(at, 4).await?);
        let (data_bytes, flags) = (data.unsigned(1, 3)?, data.byte(4)?);
        let length = edition_1_bytes(length, data_bytes);
        if at + 15 > start + length {
            return Err("its sections pass its end".into());
        }
        if flags & 0xd0 != 0 {
            grid = grid.and(Err("its GRIB 1 packing, grid_second_order, is not supported".into()));
        }
        let described = Product::of_edition_1(product)
            .map_err(|problem| (problem, Outline::of_edition_1(product)));
        let described =
            (Product::parameter_of_edition_1(product)?, Keys::of_edition_1(product), described);
        self.add(1, described, grid, xxh3_64(product.0), start..start + length);
        Ok(start + length)
    }

    /// Adds the fields of the `message`, whose parameters belong to this `discipline`.
    async fn edition_2(&mut self, message: Range<u64>, discipline: u8) -> Result<(), Fault> {
        let (mut at, mut sections, mut last) = (message.start + 16, <[Vec<u8>; 6]>::default(), 0);
        // Where the next field's bytes begin, and where the last bitmap does.
        let (mut first, mut bitmap) = (message.start, None);
        while last != 7 || at.saturating_add(4) != message.end {
            let header = Octets(self.bytes(at, 6).await?);
            let (len, number) = (header.unsigned(1, 4)?, header.byte(5)?);
            let is_next = number == last + 1 || matches!((last, number), (1, 3) | (7, 2..=4));
            if !is_next || number > 7 || len < 5 || at + len + 4 > message.end {
                return Err("its sections are out of order, or pass its end".into());
            }
            match (number, header.byte(6)?) {
                (6, 0) => bitmap = Some(at),
                (6, 254) => {
                    first = first.min(bitmap.ok_or("a field shares a bitmap that is not there")?);
                }
                (6, _) => {}
                (7, _) => {
                    self.add_of_edition_2(discipline, &sections, first..at + len)?;
                    first = at + len;
                }
                _ => sections[usize::from(number)] = self.section(at, 4).await?,
            }
            (at, last) = (at + len, number);
        }
        Ok(())
    }

    fn add_of_edition_2(
        &mut self,
        discipline: u8,
        sections: &[Vec<u8>; 6],
        bytes: Range<u64>,
    ) -> Result<(), Fault> {
        let [_, identification, local, grid, product, packing] =
            sections.each_ref().map(|section| Octets(section));
        let unsupported = |name: &str| Err(format!("its GRIB 2 packing, {name}, is not supported"));
        let packing = match packing.unsigned(10, 11)? {
            0 | 2 | 3 | 42 => Ok(()),
            4 => unsupported("grid_ieee"),
            40 => unsupported("grid_jpeg"),
            41 => unsupported("grid_png"),
            other => unsupported(&format!("of template 5.{other}")),
        };
        let grid = Grid::of_edition_2(grid).and_then(|grid| packing.map(|()| grid));
        let parameter = Product::parameter_of_edition_2(discipline, identification, product)?;
        let keys = Keys::of_edition_2(discipline, [identification, local, product]);
        let described = Product::of_edition_2((parameter.clone(), keys), identification, product)
            .map_err(|problem| (problem, Outline::of_edition_2(identification, product)));
        let hash = |seed, section: Octets| xxh3_64_with_seed(section.0, seed);
        let hash = [identification, local, product].into_iter().fold(0, hash);
        self.add(2, (parameter, keys, described), grid, hash, bytes);
        Ok(())
    }

    fn add(
        &mut self,
        edition: u8,
        (parameter, keys, described): (String, Keys, Described),
        grid: Result<Grid, String>,
        header_hash: u64,
        bytes: Range<u64>,
    ) {
        let grids = &mut self.contents.grids;
        let grid = grid.map(|grid| {
            grids.iter().rposition(|known| *known == grid).unwrap_or_else(|| {
                grids.push(grid);
                grids.len() - 1
            })
        });
        let (kind, timing) = match described {
            Ok((product, timing)) => (Kind { edition, product, grid, outline: None }, timing),
            Err((problem, outline)) => {
                let product = Product::unknown(parameter, keys);
                (Kind { edition, product, grid: Err(problem), outline: Some(outline) }, (0, 0))
            }
        };
        let Contents { kinds, fields, .. } = &mut self.contents;
        let encoded = postcard::to_stdvec(&kind).expect("a kind is plain data");
        let kind = *self.kinds.entry(encoded).or_insert_with(|| {
            kinds.push(kind);
            kinds.len() as u32 - 1
        });
        fields.push(Field { kind, header_hash: header_hash as u32, timing, bytes });
    }

    /// The section at `start`, whose length takes so many `octets`.
    async fn section(&mut self, start: u64, octets: usize) -> Result<Vec<u8>, Fault> {
        let len = Octets(self.bytes(start, octets as u64).await?).unsigned(1, octets)?;
        if len > MAX_SECTION_BYTES {
            return Err("one of its sections is too long".into());
        }
        Ok(self.bytes(start, len).await?.to_vec())
    }

    async fn bytes(&mut self, start: u64, len: u64) -> Result<&[u8], Fault> {
        if start.saturating_add(len) > self.file_bytes {
            return Err("the file is truncated".into());
        }
        if start < self.block_start || start + len > self.block_start + self.block.len() as u64 {
            let span = ByteSpan::Range(start..start + len.max(self.block_bytes));
            let body = self.objects.get(self.key, span).await?;
            let body = body.filter(|body| body.version == self.version);
            let body =
                body.ok_or_else(|| StorageError::Changing(self.objects.address(self.key)))?;
            (self.block, self.block_start) = (body.read().await?, start);
        }
        Ok(&self.block[(start - self.block_start) as usize..][..len as usize])
    }
}
