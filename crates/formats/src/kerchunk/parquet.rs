//! References in Parquet files. `.zmetadata` has all the documents, and `ARRAY/refs.N.parq` has
//! `record_size` chunks of an array in C order. Only the files of the chunks that a job reads are opened.

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use gridshift_storage::{ObjectReader, key_in, panics};
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, Row},
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    Result, SourceError,
    files::read_whole,
    lru::SingleFlightLru,
    virtual_zarr::{ChunkName, Reference, References, Target, VirtualStore},
};

const METADATA_KEY: &str = ".zmetadata";

#[derive(Deserialize)]
struct Metadata {
    metadata: BTreeMap<String, Box<RawValue>>,
    /// Zarr's own consolidated metadata has none.
    record_size: Option<NonZeroU64>,
}

#[derive(Deserialize)]
struct Grid {
    shape: Vec<u64>,
    chunks: Vec<NonZeroU64>,
}

struct ParquetReferences {
    objects: ObjectReader,
    group: String,
    record_size: u64,
    /// The chunk grid of each array, by its path.
    grids: BTreeMap<String, Grid>,
    /// The rows of the file that was read last, by its key.
    last_file: SingleFlightLru<String, Vec<Option<Reference>>>,
}

/// The `group` of the references that `objects` holds, if it holds any.
pub(crate) async fn open(objects: &ObjectReader, group: &str) -> Result<Option<VirtualStore>> {
    let Some(text) = read_whole(objects, METADATA_KEY).await? else { return Ok(None) };
    let malformed =
        |problem: String| SourceError::malformed(&objects.address(METADATA_KEY), problem);
    let Metadata { metadata, record_size } =
        crate::json::parse(&text).map_err(|error| malformed(error.to_string()))?;
    let Some(record_size) = record_size.map(NonZeroU64::get) else { return Ok(None) };
    let (mut documents, mut grids) = (Vec::new(), BTreeMap::new());
    for (key, value) in metadata {
        let text = super::document(&value).map_err(malformed)?;
        if let (Some(array), Ok(grid)) = (key.strip_suffix("/.zarray"), crate::json::parse(&text)) {
            grids.insert(array.to_owned(), grid);
        }
        documents.push((key, text));
    }
    let (folder, last_file) = (objects.address(""), SingleFlightLru::new(1));
    let references = ParquetReferences {
        objects: objects.clone(),
        group: group.into(),
        record_size,
        grids,
        last_file,
    };
    let store = VirtualStore::of_group((folder.clone(), &folder), group, documents, references);
    Ok(Some(VirtualStore { is_kerchunk: true, ..store }))
}

#[async_trait]
impl References for ParquetReferences {
    async fn find(&self, chunk: ChunkName<'_>) -> Result<Option<Reference>> {
        let array = key_in(&self.group, chunk.array);
        let number = self.grids.get(&array).and_then(|Grid { shape, chunks }| {
            let counts = shape.iter().zip(chunks).map(|(len, step)| len.div_ceil(step.get()));
            let mut axes = chunk.index.iter().zip(counts);
            axes.try_fold(0_u64, |number, (&at, count)| number.checked_mul(count)?.checked_add(at))
        });
        let problem = "its chunks cannot be numbered";
        let number = number
            .ok_or_else(|| SourceError::unsupported(self.objects.address(&array), problem))?;
        let key = format!("{array}/refs.{}.parq", number / self.record_size);
        let cell = self.last_file.cell(key.clone());
        let rows = cell.get_or_try_init(|| self.read(&key)).await?;
        let row = rows.get((number % self.record_size) as usize);
        // An absent chunk has a row too. Without it, the later rows are those of other chunks.
        if row.is_none() && !rows.is_empty() {
            return Err(SourceError::file(self.objects.address(&key), "it has too few rows"));
        }
        Ok(row.cloned().flatten())
    }
}

impl ParquetReferences {
    /// The rows of the file `key`. No file is written for chunks that are all absent.
    async fn read(&self, key: &str) -> Result<Vec<Option<Reference>>> {
        let Some(bytes) = read_whole(&self.objects, key).await? else { return Ok(Vec::new()) };
        let parsed = panics::catch(|| parse(bytes.into()));
        parsed.unwrap_or_else(|_| Err("its parser panicked".into())).map_err(|error| {
            let problem = format!("it is truncated, corrupt or not Kerchunk's Parquet ({error})");
            SourceError::file(self.objects.address(key), problem)
        })
    }
}

fn parse(file: Bytes) -> Result<Vec<Option<Reference>>, Box<dyn std::error::Error>> {
    let (file, mut last) = (SerializedFileReader::new(file)?, None);
    if file.metadata().file_metadata().num_rows() == 0 {
        return Err("it has too few rows".into());
    }
    file.get_row_iter(None)?.map(|row| Ok(reference(&row?, &mut last)?)).collect()
}

/// The reference in `row`. It shares the `last` target if that is the same.
fn reference(row: &Row, last: &mut Option<Arc<Target>>) -> Result<Option<Reference>, String> {
    let field = |name| row.get_column_iter().find(|column| column.0 == name).map(|column| column.1);
    let url = match (field("raw"), field("path")) {
        (Some(Field::Bytes(raw)), _) => {
            return Ok(Some(Reference::Inline(super::inline(raw.data())?)));
        }
        // Only a file of nothing but inline chunks needs no paths.
        (Some(Field::Null), None) if field("size").or(field("offset")).is_none() => {
            return Ok(None);
        }
        (None | Some(Field::Null), None) => return Err("it has no column `path`".into()),
        (None | Some(Field::Null), Some(Field::Null)) => return Ok(None),
        (None | Some(Field::Null), Some(Field::Str(url))) => url,
        _ => return Err("its columns have other types".into()),
    };
    let number = |name| match field(name) {
        Some(&Field::Long(number)) => u64::try_from(number).ok(),
        Some(&Field::ULong(number)) => Some(number),
        _ => None,
    };
    let (offset, len) = number("offset").zip(number("size")).ok_or("a range is not valid")?;
    let is_same =
        |target: &Arc<Target>| matches!(&**target, Target::Url { url: it, .. } if it == url);
    let new = || Arc::new(Target::Url { url: url.clone(), checksum: None });
    let target = last.take().filter(is_same).unwrap_or_else(new);
    let range = ((offset, len) != (0, 0)).then(|| offset..offset.saturating_add(len));
    Ok(Some(Reference::Object(Arc::clone(last.insert(target)), range)))
}
