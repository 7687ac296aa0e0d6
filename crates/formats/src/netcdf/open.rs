//! Opening a set of NetCDF files.

use async_trait::async_trait;
use gridshift_grid::{Region, Variable};
use gridshift_plan::ValidRange;
use gridshift_storage::{ObjectReader, StoreProvider};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    NetCdfArray, digests,
    index::{NetCdfFile, NetCdfIndexer},
    segments::{self, stored},
};
use crate::{
    Attributes, Catalog, CatalogQuery, Result, SourceArray, SourceError,
    cf::valid_range,
    files::{FileList, FileSource, index_files},
    join::{DataFile, Digests, FileFormat, FileSetCatalog, FileVariable, Part, Sequence},
    references::read_region,
};

/// Planning takes at least this much memory for each file.
const MIN_BYTES_PER_FILE: usize = 4 << 10;

struct NetCdfFiles {
    source: FileSource,
    objects: ObjectReader,
}

/// Reads the header and the coordinates of every file in `list`, and joins the files.
pub(crate) async fn open(
    stores: &dyn StoreProvider,
    FileList { source, keys }: FileList,
    query: &CatalogQuery,
) -> Result<FileSetCatalog> {
    // A subprocess with too little memory is run again with more. This makes it fail at once,
    // and not after most of the work (journal 123).
    drop(std::hint::black_box(Vec::<u8>::with_capacity(keys.len() * MIN_BYTES_PER_FILE)));
    let (objects, indexer) = (source.reader(stores)?, NetCdfIndexer::new(&keys[0], &source.group));
    let files = index_files(&objects, &keys, indexer, query).await?;
    for file in files.iter().flatten().filter(|_| !query.has_padding()) {
        check_has_no_extra_bytes(file)?;
    }
    let old = files.iter().flatten().find(|file| file.notes.is_old_result);
    if let Some(file) = old.filter(|_| query.refuses_old_results()) {
        return Err(SourceError::OldResult(file.contents.address.clone()).into());
    }
    let groups = files[0][0].notes.groups.clone();
    let files = files.into_iter().flatten().map(|file| file.contents).collect();
    let mut catalog = FileSetCatalog::new(&NetCdfFiles { source, objects }, files, query).await?;
    if catalog.schema().dataset.variables.is_empty() {
        for group in groups {
            let reason =
                format!("{group} is a group, which is read as SOURCE/{group}, or with group=");
            catalog.leave_out(&group, format!("{reason}{group:?}"));
        }
    }
    Ok(catalog)
}

fn check_has_no_extra_bytes(file: &NetCdfFile) -> Result<()> {
    let Some(bytes) = file.notes.extra_bytes else { return Ok(()) };
    let problem = format!(
        "it has {bytes} bytes past the records that its header counts, as a file that was never \
         closed has"
    );
    Err(SourceError::ExtraBytes { file: file.contents.address.clone(), problem }.into())
}

#[async_trait]
impl FileFormat for NetCdfFiles {
    fn has_sequences(&self) -> bool {
        true
    }

    fn array(
        &self,
        (name, number): (&str, usize),
        sequence: &Sequence,
        warnings: &[String],
        query: &CatalogQuery,
    ) -> Result<(Variable, Attributes, SourceArray, u128)> {
        let mut way = ValidRange::Ignore;
        for (Part { variable: FileVariable { encoding, attributes, .. }, .. }, _) in &sequence.parts
        {
            way = valid_range::requested(query, name, encoding, attributes)?;
        }
        let (mut variable, mut attributes, mut array) = segments::describe(name, sequence)?;
        array.resolve_valid_range(&mut variable.encoding, &mut attributes, way);
        let source = self.source.clone();
        let array =
            NetCdfArray { source, variable: name.into(), number, array, warnings: warnings.into() };
        let storage_hash = xxh3_128(array.storage().to_string().as_bytes());
        Ok((variable, attributes, SourceArray::NetCdf(array.into()), storage_hash))
    }

    async fn read(&self, part: Part<'_>, name: &str, region: &Region) -> Result<Vec<u8>> {
        let read = read_region(&self.objects, &part.file.key, name, stored(part.variable), region);
        Ok(read.await?.values)
    }

    async fn digests(
        &self,
        files: &[&DataFile],
        variable: (&str, Option<usize>),
        query: &CatalogQuery,
    ) -> Result<Digests> {
        digests::read((&self.objects, &self.source.group), files, variable, query).await
    }
}
