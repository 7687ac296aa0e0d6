//! The formats that files can have, and the extensions that they are named with.

use std::{fmt, path::Path};

/// The files of a folder that are read, and the objects that are taken for files of a set.
const EXTENSIONS: [(FileFormat, &[&str]); 2] = [
    (FileFormat::NetCdf, &["nc", "nc4", "nc3", "cdf", "netcdf"]),
    (FileFormat::Grib, &["grib", "grib1", "grib2", "grb", "grb1", "grb2"]),
];

/// Files whose contents alone tell their format.
const CONTAINER_EXTENSIONS: [&str; 4] = ["zip", "h5", "hdf5", "he5"];
/// What a compressor adds to a file's name.
const COMPRESSED_EXTENSIONS: [&str; 6] = ["gz", "bz2", "xz", "zst", "z", "zip"];

/// What the files of a source hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileFormat {
    NetCdf,
    Grib,
    /// One file of Kerchunk's references.
    Json,
    /// A Zarr store in each zip file.
    ZippedZarr,
}

impl FileFormat {
    pub(super) fn by_extension(name: &str) -> Option<Self> {
        EXTENSIONS.iter().find(|(_, known)| has_extension(name, known)).map(|(format, _)| *format)
    }
}

impl fmt::Display for FileFormat {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::NetCdf => "NetCDF",
            Self::Grib => "GRIB",
            Self::Json => "JSON",
            Self::ZippedZarr => "Zarr",
        })
    }
}

/// Whether a file of this `name` holds data, even if it must be unpacked first.
pub(super) fn is_named_as_data(name: &str) -> bool {
    let is_data = |name| {
        FileFormat::by_extension(name).is_some() || has_extension(name, &CONTAINER_EXTENSIONS)
    };
    is_data(name) || without_compression(name).is_some_and(is_data)
}

/// Whether a folder of this `name` is a store.
pub(super) fn is_named_as_store(name: &str) -> bool {
    has_extension(name, &["zarr", "icechunk"])
}

/// The name of the file from which a compressor made the file `name`, if one did.
pub(super) fn without_compression(name: &str) -> Option<&str> {
    Some(name.rsplit_once('.').filter(|_| has_extension(name, &COMPRESSED_EXTENSIONS))?.0)
}

/// Whether `name` ends in one of the `known` extensions, in any case.
pub(super) fn has_extension(name: &str, known: &[&str]) -> bool {
    let extension = Path::new(name).extension();
    extension.is_some_and(|own| known.iter().any(|known| own.eq_ignore_ascii_case(known)))
}
